//! Which version each process last read or saved under each name.
//!
//! An editor loads a file and closes it. If it saves an hour later, over a version that has come from
//! another site since, no handle says that it never saw that version. This table does. The editor
//! may outlive the node's process, so the table is also kept in [a file](crate::editors::editors_file).
//!
//! An editor behind Samba also outlives its connection, and with it the process that acts for it. A new connection
//! therefore starts from what its user last saw through Samba. It may come to another node, or after a reboot, so that table is
//! passed on to the neighbours, and kept in the data directory.

pub(crate) mod deputies;
pub(crate) mod editors_file;
pub(crate) mod links;
pub(crate) mod removals;

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use hawser_model::{Name, NodeId, Seen, codec};
use hawser_tree::{At, Basis, Ino, Item, Remover, View};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::FileSystem;
use crate::callers::process::Process;
use crate::editors::editors_file::{EditorsFile, Opened};
use crate::recent::Recent;

/// Kept for each process apart, so that one which reads the whole tree displaces only its own. Most names count twice: see [`Address`].
const NAMES_PER_PROCESS: usize = 1 << 19;
/// Beyond this many in all, the readers with the most are forgotten.
const MAX_NAMES: usize = 1 << 21;
/// For how many new files it is known who made them.
const MAKERS: usize = 1 << 16;
/// How many renames are remembered that may yet turn out to have made a backup. To forget one risks a needless copy.
const MOVES: usize = 4096;
/// Ended processes are swept out after this many new names. A sweep holds up opens, so keep it short.
const SWEEP_EVERY: usize = 2048;
/// The most news that waits to be passed on.
const MAX_NEWS_BYTES: usize = 1 << 20;
/// A whole table is passed on in batches of about this size.
const BATCH_BYTES: usize = 256 << 10;

/// A directory and a name, both hashed: the table is large, and never needs either back.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct NameKey(u64, u64);

/// The ways in which a program can come back to a name: by its directory, wherever that has been moved, and by its path,
/// whichever directory that leads to by then. Neither has an inode number, since those change when a site is rebuilt.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Address {
    in_directory: NameKey,
    by_path: Option<NameKey>,
    /// The path as the program gave it, if that has [a symbolic link](crate::editors::links) in it.
    by_link: Option<NameKey>,
}

impl Address {
    /// `way_to` gives the program's own path for the real one.
    pub fn new(view: &View, at: &At, way_to: impl FnOnce(&[Name]) -> Option<Vec<Name>>) -> Self {
        let key = |name: &Name| hash(view.genesis().names.key(name.as_bytes()));
        let in_directory = |dir, name| NameKey(hash(view.owner_of(dir)), key(name));
        let path = view.path(at.dir).map(|above| [above, vec![at.name.clone()]].concat());
        let way = path.as_deref().and_then(way_to);
        let [by_path, by_link] = [&path, &way].map(|path| match path.as_ref()?.split_last()? {
            (name, []) => Some(in_directory(Ino::ROOT, name)),
            (name, above) => Some(NameKey(hash(Vec::from_iter(above.iter().map(key))), key(name))),
        });
        let by_path = by_path.filter(|_| at.dir != Ino::ROOT);
        Self { in_directory: in_directory(at.dir, &at.name), by_path, by_link }
    }

    /// The surest first.
    pub fn keys(self) -> impl Iterator<Item = NameKey> {
        [self.in_directory].into_iter().chain(self.by_path).chain(self.by_link)
    }
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// A process, and the user for whom it is acting.
#[derive(Clone, Copy)]
pub(crate) struct Editor {
    process: Process,
    uid: u32,
}

impl Editor {
    /// `None` if the process is hidden.
    pub fn new(process: Option<Process>, uid: u32) -> Option<Self> {
        Some(Self { process: process?, uid })
    }

    pub fn process(self) -> Process {
        self.process
    }

    pub fn uid(self) -> u32 {
        self.uid
    }

    fn samba_user(self) -> Option<u32> {
        self.process.is_samba().then_some(self.uid)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Sighting {
    basis: Basis,
    /// The process made the file under this name, so it may be the temporary file of a save.
    made: bool,
    /// The version that it has since renamed from there.
    removed: Option<Seen>,
    tie: Tie,
}

impl Sighting {
    fn new(basis: impl Into<Basis>, tie: Tie) -> Self {
        Self { basis: basis.into(), made: false, removed: None, tie }
    }
}

/// What a process has had to do with a name.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Tie {
    /// It has read or saved a file there.
    Used,
    /// It has renamed its document to that, and the basis is what it had read under the old name.
    Renamed,
    /// It has then saved under the old name again, so this is a backup. The basis is the version that it moved, and says
    /// nothing of any other file under this name.
    Backup,
}

/// A file just before it was renamed.
#[derive(Clone, Copy)]
pub(crate) struct Moved {
    pub seen: Seen,
    /// Another site saved it, or what it was made from.
    pub is_foreign: bool,
    /// The user who renames it saved it, at this site.
    pub is_own: bool,
}

pub(crate) struct Editors {
    pub processes: Table<Process>,
    pub samba_users: Table<u32>,
    /// For each file, who has created it and who has filled it while it was empty. With `mktemp` those differ.
    makers: Recent<Ino, [Option<Process>; 2]>,
    /// The new name of a file that a process has [renamed](Tie::Renamed), by its old one, and the version that was moved.
    moves: Recent<(Process, NameKey), (Address, Seen)>,
    /// The records that `samba_users` has gained on this node, and that the neighbours have yet to be sent.
    news: Vec<u8>,
}

impl Editors {
    pub fn new() -> Self {
        Self {
            processes: Table::new(Process::may_be_running),
            samba_users: Table::new(|_| true),
            makers: Recent::new(MAKERS),
            moves: Recent::new(MOVES),
            news: Vec::new(),
        }
    }

    /// What a save by `editor` to `name` is based on, now that `present` is there.
    pub fn basis(&self, editor: Option<Editor>, name: Address, present: Option<Seen>) -> Option<Basis> {
        let applies = |it: &Sighting| {
            it.tie != Tie::Backup || present.is_some_and(|file| file.object == it.basis.seen.object)
        };
        self.sighting(editor, name).filter(applies).map(|sighting| sighting.basis)
    }

    /// `editor`, on `node`, as it is about to take `present` from `name`.
    pub fn remover(
        &self,
        editor: Option<Editor>,
        node: NodeId,
        name: Address,
        present: Option<Seen>,
    ) -> Option<Remover> {
        let process = Some(editor?.process).filter(|process| !process.is_samba());
        Some(Remover {
            read: self.basis(editor, name, present)?.seen,
            node,
            process: process.map(Process::life),
        })
    }

    /// The running processes, other than Samba's, that have read or saved a file under `name`.
    pub fn readers(&self, name: Address) -> Vec<Process> {
        let knows = |process: &Process| name.keys().any(|key| self.processes.get(*process, key).is_some());
        let readers = self.processes.readers.keys().copied().filter(knows);
        readers.filter(|process| !process.is_samba() && process.may_be_running()).collect()
    }

    /// Whether `editor` has created the file that has `name`.
    pub fn has_made(&self, editor: Editor, name: Address) -> bool {
        self.sighting(Some(editor), name).is_some_and(|it| it.made && it.removed.is_none())
    }

    /// Whether `process` has created `file` or written it from empty, whatever names that has had since. `None` if this node knows no maker.
    pub fn is_maker(&self, process: Process, file: Ino) -> Option<bool> {
        Some(self.makers.get(&file)?.contains(&Some(process)))
    }

    /// Whether a process of this node is known to have put the bytes into `file`.
    pub fn was_filled_here(&self, file: Ino) -> bool {
        self.makers.get(&file).is_some_and(|[_, writer]| writer.is_some())
    }

    /// `editor` has saved the first bytes of `file`.
    pub fn gave_first_bytes(&mut self, editor: Editor, file: Ino) {
        let creator = self.makers.get(&file).and_then(|[creator, _]| *creator);
        self.makers.insert(file, [creator, Some(editor.process)]);
    }

    /// The process read or saved `seen`.
    pub fn saw(&mut self, editor: Option<Editor>, name: Address, seen: Seen) {
        let made = self.sighting(editor, name).is_some_and(|sighting| sighting.made);
        self.note(editor, name, Sighting { made, ..Sighting::new(seen, Tie::Used) });
    }

    pub fn made(&mut self, editor: Option<Editor>, name: Address, file: &Item) {
        self.note(editor, name, Sighting { made: true, ..Sighting::new(file.seen, Tie::Used) });
        self.filled(editor, name, !file.body.is_directory());
        editor.into_iter().for_each(|editor| _ = self.makers.insert(file.ino, [Some(editor.process), None]));
    }

    /// Moving one's own file into place is a save. Moving the original aside is not a save of the
    /// backup, and leaves the original's name as it was, for the file that will take it.
    ///
    /// Nobody has seen a version by moving it: `source`, if that is another site's, or only comes back.
    pub fn renamed(&mut self, editor: Option<Editor>, [from, to]: [Address; 2], source: Moved, seen: Seen) {
        let (at_from, at_to) = (self.sighting(editor, from), self.sighting(editor, to));
        let at_to = at_to.filter(|it| it.tie != Tie::Backup);
        let comes_back = at_to.is_some_and(|it| it.removed == Some(source.seen));
        let has_read = at_from.is_some_and(|it| it.tie != Tie::Backup && it.basis.seen == source.seen);
        let is_known = has_read || !comes_back && !source.is_foreign;
        self.removed(editor, from, source.seen);
        self.filled(editor, to, source.is_own);
        match (at_from, at_to) {
            _ if is_known && (at_from.is_some_and(|it| it.made) || at_to.is_some()) => {
                self.note(editor, to, Sighting::new(seen, Tie::Used))
            }
            (Some(Sighting { tie: Tie::Backup, .. }), None) => {
                self.note(editor, to, Sighting::new(seen, Tie::Backup))
            }
            (Some(known), None) => self.follow(editor, [from, to], known.basis, source.seen, seen),
            _ => {}
        }
    }

    /// The same for an exchange, which has also taken the file at `to` to `from`. That one's versions before and after are `other`.
    pub fn exchanged(
        &mut self,
        editor: Option<Editor>,
        [from, to]: [Address; 2],
        source: Moved,
        seen: Seen,
        other: [Seen; 2],
    ) {
        let known = [from, to].map(|name| self.sighting(editor, name).filter(|it| it.tie != Tie::Backup));
        self.renamed(editor, [from, to], source, seen);
        if let [None, Some(known)] = known {
            self.follow(editor, [to, from], known.basis, other[0], other[1]);
            self.filled(editor, to, source.is_own);
        }
    }

    /// What the process has read follows the file that it has renamed, which was the version `before`.
    fn follow(
        &mut self,
        editor: Option<Editor>,
        [from, to]: [Address; 2],
        read: Basis,
        before: Seen,
        seen: Seen,
    ) {
        let basis = if read.seen == before { seen.into() } else { read };
        self.note(editor, to, Sighting::new(basis, Tie::Renamed));
        for key in editor.iter().flat_map(|it| from.keys().map(|key| (it.process, key))) {
            self.moves.insert(key, (to, seen));
        }
    }

    /// The process has put something under `name`. If that is a save, the file that it has renamed from there is a backup, and the
    /// site has made a copy of that if it was unseen. Another site's edit may still follow it, and be removed with it.
    /// So it was if the process has taken it back. But after a renumbering there is no copy, and the file is still its document.
    fn filled(&mut self, editor: Option<Editor>, name: Address, is_save: bool) {
        for key in editor.iter().flat_map(|it| name.keys().map(|key| (it.process, key))) {
            if let Some((backup, moved)) = self.moves.remove(&key)
                && self
                    .sighting(editor, backup)
                    .is_some_and(|it| it.tie == Tie::Renamed && (is_save || it.removed.is_some()))
            {
                self.note(editor, backup, Sighting::new(moved, Tie::Backup));
            }
        }
    }

    /// The process has had `moved` put under `name`, in place of the version that it knew there.
    pub fn replaced(&mut self, editor: Editor, name: Address, moved: Seen) {
        self.note(Some(editor), name, Sighting::new(moved, Tie::Used));
    }

    /// The process has renamed `removed` away from `name`.
    fn removed(&mut self, editor: Option<Editor>, name: Address, removed: Seen) {
        if let Some(sighting) = self.sighting(editor, name) {
            self.note(editor, name, Sighting { removed: Some(removed), ..sighting });
        }
    }

    fn sighting(&self, editor: Option<Editor>, name: Address) -> Option<Sighting> {
        let editor = editor?;
        let own = name.keys().find_map(|key| self.processes.get(editor.process, key));
        own.or_else(|| name.keys().find_map(|key| self.samba_users.get(editor.samba_user()?, key)))
    }

    fn note(&mut self, editor: Option<Editor>, name: Address, sighting: Sighting) {
        let Some(editor) = editor else { return };
        for key in name.keys() {
            self.processes.note(editor.process, key, sighting);
            if let Some(user) = editor.samba_user()
                && self.samba_users.note(user, key, sighting)
                && self.news.len() < MAX_NEWS_BYTES
            {
                put_record(&mut self.news, user, key, sighting);
            }
        }
    }
}

impl FileSystem {
    /// What Samba's users have read or saved on this node since the last call, for [`Self::add_sightings`] on the others.
    pub fn take_sightings(&self) -> Vec<u8> {
        std::mem::take(&mut self.0.editors.lock().news)
    }

    /// All that this node knows Samba's users to have seen, in batches like [`Self::take_sightings`].
    pub fn all_sightings(&self) -> Vec<Vec<u8>> {
        let mut batches = Vec::<Vec<u8>>::new();
        for (user, names) in &self.0.editors.lock().samba_users.readers {
            for (name, sighting) in names.iter() {
                if batches.last().is_none_or(|batch| batch.len() >= BATCH_BYTES) {
                    batches.push(Vec::new());
                }
                put_record(batches.last_mut().expect("there is one by now"), *user, *name, *sighting);
            }
        }
        batches
    }

    /// Takes in any number of another node's [`Self::take_sightings`], joined.
    pub fn add_sightings(&self, records: &[u8]) {
        self.0.editors.lock().samba_users.add(records, true);
    }

    /// Takes in a batch of another node's [`Self::all_sightings`]. What this node knows of a name may be newer, and stays.
    pub fn fill_in_sightings(&self, records: &[u8]) {
        self.0.editors.lock().samba_users.add(records, false);
    }
}

/// The sightings of one kind of reader.
pub(crate) struct Table<R> {
    readers: HashMap<R, Recent<NameKey, Sighting>>,
    may_return: fn(R) -> bool,
    until_sweep: usize,
    file: Option<EditorsFile>,
    /// How many more records the file takes before it is written afresh.
    until_rewrite: usize,
}

impl<R: Copy + Eq + Hash + Serialize + DeserializeOwned> Table<R> {
    fn new(may_return: fn(R) -> bool) -> Self {
        Self { readers: HashMap::new(), may_return, until_sweep: SWEEP_EVERY, file: None, until_rewrite: 0 }
    }

    /// Takes over what the node's last process left in the file, and keeps the table there from now on.
    pub fn keep_in(&mut self, file: Opened) {
        let (file, records) = EditorsFile::start(file);
        self.add(&records, true);
        self.sweep();
        self.file = Some(file);
        self.rewrite_file();
    }

    fn add(&mut self, mut records: &[u8], replaces: bool) {
        while let Ok((reader, dir, hash, seen, removed, made, is_backup)) = codec::take_field(&mut records) {
            // Later records may never have come.
            let basis = Basis { seen, may_be_outdated: true };
            let tie = if is_backup { Tie::Backup } else { Tie::Used };
            if replaces || self.get(reader, NameKey(dir, hash)).is_none() {
                self.note(reader, NameKey(dir, hash), Sighting { basis, made, removed, tie });
            }
        }
    }

    fn rewrite_file(&mut self) {
        let mut records = Vec::new();
        for (reader, names) in &self.readers {
            names.iter().for_each(|(name, sighting)| put_record(&mut records, *reader, *name, *sighting));
        }
        self.until_rewrite = SWEEP_EVERY + self.readers.values().map(Recent::len).sum::<usize>();
        self.file.iter().for_each(|file| file.replace(std::mem::take(&mut records)));
    }

    fn get(&self, reader: R, name: NameKey) -> Option<Sighting> {
        self.readers.get(&reader)?.get(&name).copied()
    }

    /// Returns whether that is news.
    fn note(&mut self, reader: R, name: NameKey, sighting: Sighting) -> bool {
        let names = self.readers.entry(reader).or_insert_with(|| Recent::new(NAMES_PER_PROCESS));
        let earlier = names.insert(name, sighting);
        if earlier.is_none() {
            self.until_sweep -= 1;
        }
        if self.until_sweep == 0 {
            self.sweep();
        }
        let is_news = earlier != Some(sighting);
        if let Some(file) = self.file.as_ref().filter(|_| is_news) {
            let mut record = Vec::new();
            put_record(&mut record, reader, name, sighting);
            file.append(record);
            self.until_rewrite -= 1;
            if self.until_rewrite == 0 {
                self.rewrite_file();
            }
        }
        is_news
    }

    fn sweep(&mut self) {
        self.until_sweep = SWEEP_EVERY;
        self.readers.retain(|reader, _| (self.may_return)(*reader));
        while self.readers.values().map(Recent::len).sum::<usize>() > MAX_NAMES {
            let largest = self.readers.iter().max_by_key(|(_, names)| names.len());
            let largest = *largest.expect("somebody has those names").0;
            self.readers.remove(&largest);
        }
    }
}

fn put_record(
    records: &mut Vec<u8>,
    reader: impl Serialize,
    NameKey(dir, hash): NameKey,
    sighting: Sighting,
) {
    let Sighting { basis: Basis { seen, .. }, made, removed, tie } = sighting;
    codec::put_field(records, &(reader, dir, hash, seen, removed, made, tie == Tie::Backup));
}
