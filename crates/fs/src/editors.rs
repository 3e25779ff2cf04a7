//! Which version each process last read or saved under each name.
//!
//! An editor loads a file and closes it. If it saves an hour later, over a version that has come from
//! another site since, no handle says that it never saw that version. This table does. The editor
//! may outlive the node's process, so the table is also kept in [a file](crate::editors_file).

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use hawser_model::{NameRules, Seen, codec};
use hawser_tree::{At, Basis, Ino};

use crate::editors_file::{EditorsFile, Opened};
use crate::process::Process;
use crate::recent::Recent;

/// Kept for each process apart, so that one which reads the whole tree displaces only its own.
const NAMES_PER_PROCESS: usize = 1 << 18;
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

#[derive(Clone, Copy, PartialEq, Eq)]
struct Sighting {
    basis: Basis,
    /// The process made the file under this name, so it may be the temporary file of a save.
    made: bool,
}

/// A file just before it was renamed.
#[derive(Clone, Copy)]
pub(crate) struct Moved {
    pub seen: Seen,
    /// Another site saved it.
    pub is_foreign: bool,
}

pub(crate) struct Editors {
    processes: HashMap<Process, Recent<NameKey, Sighting>>,
    until_sweep: usize,
    file: Option<EditorsFile>,
    /// How many more records the file takes before it is written afresh.
    until_rewrite: usize,
}

impl Editors {
    pub fn new() -> Self {
        Self { processes: HashMap::new(), until_sweep: SWEEP_EVERY, file: None, until_rewrite: 0 }
    }

    /// Takes over what the node's last process left in the file, and keeps the table there from now on.
    pub fn keep_in(&mut self, file: Opened) {
        let (file, records) = EditorsFile::start(file);
        let mut records = &records[..];
        while let Ok((process, dir, hash, seen, removed, made)) = codec::take_field(&mut records) {
            // Later records may never have reached the file.
            let basis = Basis { seen, may_be_outdated: true, removed };
            self.note(Some(Process::from_parts(process)), NameKey(dir, hash), Sighting { basis, made });
        }
        self.sweep();
        self.file = Some(file);
        self.rewrite_file();
    }

    fn rewrite_file(&mut self) {
        let mut records = Vec::new();
        for (process, names) in &self.processes {
            names.iter().for_each(|(name, sighting)| put_record(&mut records, *process, *name, *sighting));
        }
        self.until_rewrite = SWEEP_EVERY + self.processes.values().map(Recent::len).sum::<usize>();
        self.file.iter().for_each(|file| file.replace(std::mem::take(&mut records)));
    }

    /// What a save by `process` to `name` is based on.
    pub fn basis(&self, process: Option<Process>, name: NameKey) -> Option<Basis> {
        self.sighting(process, name).map(|sighting| sighting.basis)
    }

    /// The process read or saved `seen`.
    pub fn saw(&mut self, process: Option<Process>, name: NameKey, seen: Seen) {
        let made = self.sighting(process, name).is_some_and(|sighting| sighting.made);
        self.note(process, name, Sighting { basis: seen.into(), made });
    }

    pub fn made(&mut self, process: Option<Process>, name: NameKey, seen: Seen) {
        self.note(process, name, Sighting { basis: seen.into(), made: true });
    }

    /// Moving one's own file into place is a save. Moving the original aside is not a save of the
    /// backup, and leaves the original's name as it was, for the file that will take it.
    ///
    /// Nobody has seen a version by moving it: `source`, if that is another site's, or only comes back.
    pub fn renamed(&mut self, process: Option<Process>, [from, to]: [NameKey; 2], source: Moved, seen: Seen) {
        let (at_from, at_to) = (self.sighting(process, from), self.sighting(process, to));
        let comes_back = at_to.is_some_and(|it| it.basis.removed == Some(source.seen));
        let is_known =
            !comes_back && !source.is_foreign || at_from.is_some_and(|it| it.basis.seen == source.seen);
        self.removed(process, from, source.seen);
        if is_known && (at_from.is_some_and(|sighting| sighting.made) || at_to.is_some()) {
            self.note(process, to, Sighting { basis: seen.into(), made: false });
        }
    }

    /// The process has deleted `removed`, or renamed it away from `name`. That may be the first step of a save.
    pub fn removed(&mut self, process: Option<Process>, name: NameKey, removed: Seen) {
        if let Some(mut sighting) = self.sighting(process, name) {
            sighting.basis.removed = Some(removed);
            self.note(process, name, sighting);
        }
    }

    fn sighting(&self, process: Option<Process>, name: NameKey) -> Option<Sighting> {
        self.processes.get(&process?)?.get(&name).copied()
    }

    fn note(&mut self, process: Option<Process>, name: NameKey, sighting: Sighting) {
        let Some(process) = process else { return };
        let names = self.processes.entry(process).or_insert_with(|| Recent::new(NAMES_PER_PROCESS));
        let earlier = names.insert(name, sighting);
        if earlier.is_none() {
            self.until_sweep -= 1;
        }
        if self.until_sweep == 0 {
            self.sweep();
        }
        if let Some(file) = self.file.as_ref().filter(|_| earlier != Some(sighting)) {
            let mut record = Vec::new();
            put_record(&mut record, process, name, sighting);
            file.append(record);
            self.until_rewrite -= 1;
            if self.until_rewrite == 0 {
                self.rewrite_file();
            }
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

fn put_record(records: &mut Vec<u8>, process: Process, NameKey(dir, hash): NameKey, sighting: Sighting) {
    let Sighting { basis: Basis { seen, removed, .. }, made } = sighting;
    codec::put_field(records, &(process.parts(), dir, hash, seen, removed, made));
}
