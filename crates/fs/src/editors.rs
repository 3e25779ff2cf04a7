//! Which version each process last read or saved under each name.
//!
//! An editor loads a file and closes it. If it saves an hour later, over a version that has come from
//! another site since, no handle says that it never saw that version. This table does.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use hawser_model::{NameRules, Seen};
use hawser_tree::{At, Ino};

use crate::process::Process;
use crate::recent::Recent;

/// Kept for each process apart, so that one which reads the whole tree displaces only its own.
const NAMES_PER_PROCESS: usize = 8192;
/// Beyond this many in all, the processes with the most are forgotten.
const MAX_NAMES: usize = 1 << 20;
/// Ended processes are swept out after this many new names. A sweep holds up opens, so keep it short.
const SWEEP_EVERY: usize = 2048;

/// A name in a directory, hashed: the table is large, and never needs the name back.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct NameKey(Ino, u64);

impl NameKey {
    pub fn new(rules: NameRules, at: &At) -> Self {
        Self(at.dir, BuildHasherDefault::<DefaultHasher>::default().hash_one(rules.key(at.name.as_bytes())))
    }
}

#[derive(Clone, Copy)]
struct Sighting {
    seen: Seen,
    /// The process made the file under this name, so it may be the temporary file of a save.
    made: bool,
}

pub(crate) struct Editors {
    processes: HashMap<Process, Recent<NameKey, Sighting>>,
    until_sweep: usize,
}

impl Editors {
    pub fn new() -> Self {
        Self { processes: HashMap::new(), until_sweep: SWEEP_EVERY }
    }

    /// What a save by `process` to `name` is based on.
    pub fn basis(&self, process: Option<Process>, name: NameKey) -> Option<Seen> {
        self.sighting(process, name).map(|sighting| sighting.seen)
    }

    /// The process read or saved `seen`.
    pub fn saw(&mut self, process: Option<Process>, name: NameKey, seen: Seen) {
        let made = self.sighting(process, name).is_some_and(|sighting| sighting.made);
        self.note(process, name, Sighting { seen, made });
    }

    pub fn made(&mut self, process: Option<Process>, name: NameKey, seen: Seen) {
        self.note(process, name, Sighting { seen, made: true });
    }

    /// Moving one's own file into place is a save. Moving the original aside is not a save of the
    /// backup, and leaves the original's name as it was, for the file that will take it.
    pub fn renamed(&mut self, process: Option<Process>, from: NameKey, to: NameKey, seen: Seen) {
        let own = self.sighting(process, from).is_some_and(|sighting| sighting.made);
        if own || self.sighting(process, to).is_some() {
            self.note(process, to, Sighting { seen, made: false });
        }
    }

    fn sighting(&self, process: Option<Process>, name: NameKey) -> Option<Sighting> {
        self.processes.get(&process?)?.get(&name).copied()
    }

    fn note(&mut self, process: Option<Process>, name: NameKey, sighting: Sighting) {
        let Some(process) = process else { return };
        let names = self.processes.entry(process).or_insert_with(|| Recent::new(NAMES_PER_PROCESS));
        if names.insert(name, sighting).is_none() {
            self.until_sweep -= 1;
        }
        if self.until_sweep == 0 {
            self.sweep();
        }
    }

    fn sweep(&mut self) {
        self.until_sweep = SWEEP_EVERY;
        self.processes.retain(|process, _| process.may_be_running());
        while self.processes.values().map(Recent::len).sum::<usize>() > MAX_NAMES {
            let largest = self.processes.iter().max_by_key(|(_, names)| names.len());
            let largest = *largest.expect("some process has those names").0;
            self.processes.remove(&largest);
        }
    }
}
