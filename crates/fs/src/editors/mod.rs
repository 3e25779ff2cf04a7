//! Which version each process last read or saved under each name.
//!
//! An editor loads a file and closes it. If it saves an hour later, over a version that has come from
//! another site since, no handle says that it never saw that version. This table does. The editor
//! may outlive the node's process, so the table is also kept in [a file](crate::editors::editors_file).
//!
//! Only what this node has itself seen a process read or save is proof. All else is [marked as a guess](Basis::may_be_outdated).
//! So an entry that is wrong or forgotten turns a conflict copy into [a lasting record](hawser_tree::Unread), and loses nothing.
//! Each process counts for itself alone. Only a file that is renamed into place is the save of whoever wrote it.
//!
//! An editor behind Samba also outlives its connection, and with it the process that acts for it. A new connection
//! therefore starts from what its user last saw through Samba. It may come to another node, or after a reboot, so that table is
//! passed on to the neighbours, and kept in the data directory.

pub(crate) mod editors_file;
pub(crate) mod perusal;
mod rereadings;
pub(crate) mod strays;

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use hawser_model::{Kind, Name, Seen, codec};
use hawser_site::View;
use hawser_tree::{At, Basis, Ino, Item, Remover};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::FileSystem;
use crate::callers::process::Process;
use crate::editors::editors_file::{EditorsFile, Opened};
use crate::editors::perusal::Parts;
use crate::editors::rereadings::Rereadings;
use crate::recent::Recent;

/// Kept for each process apart, so that one which reads the whole tree displaces only its own. Most names count twice: see [`Address`].
const NAMES_PER_PROCESS: usize = 1 << 19;
/// Beyond this many in all, the readers with the most are forgotten.
const MAX_NAMES: usize = 1 << 21;
/// For how many new files it is known who made them.
const MAKERS: usize = 1 << 16;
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
#[derive(Clone, Copy)]
pub(crate) struct Address {
    in_directory: NameKey,
    by_path: Option<NameKey>,
}

impl Address {
    pub fn new(rows: &View, at: &At) -> Self {
        let view = rows.tree();
        let key = |name: &Name| hash(view.genesis().names.key(name.as_bytes()));
        let above = rows.path(at.dir).filter(|_| at.dir != Ino::ROOT);
        let by_path = above.map(|above| NameKey(hash(Vec::from_iter(above.iter().map(key))), key(&at.name)));
        Self { in_directory: NameKey(hash(view.owner_of(at.dir)), key(&at.name)), by_path }
    }

    /// The surer first.
    pub fn keys(self) -> impl Iterator<Item = NameKey> {
        [self.in_directory].into_iter().chain(self.by_path)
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
    tie: Tie,
}

impl Sighting {
    /// Whether the process has known no version there before `seen`, and has not read all of that.
    fn is_first_look_at(self, seen: Seen) -> bool {
        self.tie == Tie::Opened && self.basis.seen == seen
    }
}

/// What a process has had to do with a name.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Tie {
    /// It has read or saved a file there.
    Used,
    /// It has only renamed a file to that, perhaps as a backup. The basis is what it had read under the old name.
    Renamed,
    /// It has opened a file there, and has not read all of it.
    Opened,
    /// It has made or read a symbolic link there, which says nothing of the file that this leads to.
    Link,
}

/// A file that has been renamed.
#[derive(Clone, Copy)]
pub(crate) struct Moved {
    pub from: Address,
    pub to: Address,
    pub ino: Ino,
    pub before: Seen,
    pub after: Seen,
    /// Another site saved it, or what it was made from.
    pub is_foreign: bool,
}

fn guess(seen: Seen) -> Basis {
    Basis { seen, may_be_outdated: true }
}

pub(crate) struct Editors {
    pub processes: Table<Process>,
    pub samba_users: Table<u32>,
    pub rereadings: Rereadings,
    parts: Parts,
    /// See [`Self::keeps_unread_bytes`].
    saving_unread: Recent<(Process, NameKey), ()>,
    /// For each file that may be the temporary one of a save, who has created it and who has filled it while it was empty. With `mktemp` those differ.
    makers: Recent<Ino, [Option<Editor>; 2]>,
    /// The file that each process has created last.
    last_made: Recent<Process, Ino>,
    /// The records that `samba_users` has gained on this node, and that the neighbours have yet to be sent.
    news: Vec<u8>,
}

impl Editors {
    pub fn new() -> Self {
        Self {
            processes: Table::new(Process::may_be_running),
            samba_users: Table::new(|_| true),
            rereadings: Rereadings::new(),
            parts: Parts::new(),
            saving_unread: Recent::new(MAKERS),
            makers: Recent::new(MAKERS),
            last_made: Recent::new(MAKERS),
            news: Vec::new(),
        }
    }

    /// What a save by `editor` to `name` is based on.
    pub fn basis(&self, editor: Option<Editor>, name: Address) -> Option<Basis> {
        self.sighting(editor?, name).map(|sighting| sighting.basis)
    }

    /// `editor`, as it is about to take `present` from `name`. A guess never passes for having read that.
    pub fn remover(&self, editor: Editor, name: Address, present: Seen) -> Option<Remover> {
        self.basis(Some(editor), name)
            .filter(|basis| *basis != guess(present))
            .map(|it| Remover::new(it.seen))
    }

    /// Whether `process` itself has opened or saved a file under `name`.
    pub fn has_used(&self, process: Process, name: Address) -> bool {
        self.processes.find(process, name).is_some()
    }

    /// Whose save it is if `mover` renames `file` to `name`: its own, unless it does not know that name, and the file's maker does.
    /// A maker that has ended is in the middle of no save, so it counts only if the rename itself `replaces` a file.
    pub fn saver(&self, mover: Editor, file: Ino, name: Address, replaces: bool) -> Editor {
        let makers = self.makers.get(&file).into_iter().flatten().flatten().rev().copied();
        let makers = makers.filter(|maker| replaces || maker.process.may_be_running());
        [mover].into_iter().chain(makers).find(|it| self.sighting(*it, name).is_some()).unwrap_or(mover)
    }

    /// Whether `process` has created `file` or written it from empty, and has yet to put it in a document's place.
    pub fn is_maker(&self, process: Process, file: Ino) -> bool {
        self.makers.get(&file).is_some_and(|makers| makers.iter().flatten().any(|it| it.process == process))
    }

    /// `editor` has saved the first bytes of `file`.
    pub fn gave_first_bytes(&mut self, editor: Editor, file: Ino) {
        let creator = self.makers.get(&file).and_then(|[creator, _]| *creator);
        self.makers.insert(file, [creator, Some(editor)]);
    }

    /// The process is saving a file of which it has [read only a part](perusal). To save the rest is no proof of having seen it.
    fn keeps_unread_bytes(&mut self, editor: Editor, name: Address) {
        self.saving_unread.insert((editor.process, name.in_directory), ());
    }

    /// For a save that has left `present` unchanged: whether the process had proof of that already. If not, the save counts for nothing.
    pub fn saves_knowingly(&mut self, editor: Editor, name: Address, present: Seen) -> bool {
        self.saving_unread.remove(&(editor.process, name.in_directory));
        self.basis(Some(editor), name) == Some(present.into())
    }

    /// Notes what the process has had to do with `seen`.
    pub fn saw(&mut self, editor: Option<Editor>, name: Address, seen: Seen, tie: Tie) {
        let Some(editor) = editor else { return };
        let has_unread = self.saving_unread.remove(&(editor.process, name.in_directory)).is_some();
        let basis = Basis { seen, may_be_outdated: tie == Tie::Opened || has_unread };
        if tie == Tie::Used {
            self.saves(editor, name, seen);
        }
        self.note(editor, name, Sighting { basis, tie });
    }

    /// The version that the process has saved has got another id.
    pub fn renumbered(&mut self, editor: Editor, name: Address, was: Seen, seen: Seen) {
        if let Some(it) = self.processes.find(editor.process, name).filter(|it| it.basis.seen == was) {
            self.note(editor, name, Sighting { basis: Basis { seen, ..it.basis }, tie: Tie::Used });
        }
    }

    /// The process has [read](perusal) a version. Behind Samba that may have been for a preview, and the editor then still has what was read before.
    pub fn read(&mut self, editor: Editor, name: Address, mut basis: Basis) {
        let earlier = self.sighting(editor, name);
        let has_other = |it: Sighting| it.tie != Tie::Opened && it.basis != basis.seen.into();
        basis.may_be_outdated |= editor.process.is_samba() && earlier.is_some_and(has_other);
        let is_first_look =
            basis.may_be_outdated && earlier.is_some_and(|it| it.is_first_look_at(basis.seen));
        self.note(editor, name, Sighting { basis, tie: if is_first_look { Tie::Opened } else { Tie::Used } });
    }

    pub fn made(&mut self, editor: Option<Editor>, name: Address, file: &Item) {
        self.saw(
            editor,
            name,
            file.seen,
            if file.body.kind() == Kind::Symlink { Tie::Link } else { Tie::Used },
        );
        if let Some(Editor { process, .. }) = editor {
            self.makers.insert(file.ino, [editor, None]);
            if file.body.kind() == Kind::File {
                self.last_made.insert(process, file.ino);
            }
        }
    }

    /// What `editor` knows of a file follows it through a rename, or two through an exchange. To move a version is not to read it.
    pub fn renamed(&mut self, editor: Editor, files: &[Moved]) {
        let known =
            Vec::from_iter(files.iter().map(|it| [it.from, it.to].map(|name| self.sighting(editor, name))));
        for (file, [at_from, at_to]) in files.iter().zip(known) {
            let (is_maker, tie) =
                (self.is_maker(editor.process, file.ino), at_to.map_or(Tie::Renamed, |it| it.tie));
            // The name is a document's if the process has used it, or if the site has taken the rename for a save.
            let is_in_place = tie != Tie::Renamed || file.after.object != file.before.object;
            let (basis, tie) = match (at_from, at_to) {
                (_, Some(_)) if is_maker && is_in_place => {
                    self.makers.remove(&file.ino);
                    self.saves(editor, file.to, file.after);
                    (
                        file.after.into(),
                        at_from.filter(|it| it.tie == Tie::Link).map_or(Tie::Used, |it| it.tie),
                    )
                }
                (Some(it), _) if it.basis.seen == file.before => {
                    (Basis { seen: file.after, ..it.basis }, tie)
                }
                (Some(it), _) if file.is_foreign || it.tie == Tie::Renamed => (it.basis, tie),
                (_, Some(it)) if !file.is_foreign || it.basis.seen.object != file.before.object => {
                    (guess(file.after), tie)
                }
                _ => continue,
            };
            self.note(editor, file.to, Sighting { basis, tie });
        }
    }

    /// What `editor` goes by in moving `file` to `name`, where `present` is. Each backup replaces the last unread, whoever made that.
    pub fn basis_of_move(
        &self,
        editor: Editor,
        file: &Item,
        name: Address,
        present: Option<Seen>,
        is_its_backups_name: bool,
    ) -> Option<Basis> {
        let Sighting { basis, tie } = self.sighting(editor, name)?;
        // That is no save, but the settling of a conflict.
        if file.is_copy && (present.is_none() || file.seen == basis.seen) {
            return None;
        }
        if file.body.kind() == Kind::File && self.is_maker(editor.process, file.ino) && !is_its_backups_name {
            return Some(basis);
        }
        let is_backup = tie == Tie::Renamed && present.is_none_or(|it| it.object != basis.seen.object);
        (!is_backup).then_some(guess(basis.seen))
    }

    fn sighting(&self, editor: Editor, name: Address) -> Option<Sighting> {
        // An account may be in use on several machines.
        let of_account = || self.samba_users.find(editor.samba_user()?, name);
        let second_hand = |it: Sighting| Sighting { basis: guess(it.basis.seen), ..it };
        let own = self.processes.find(editor.process, name);
        if editor.process.is_nfs_server() {
            own.map(second_hand)
        } else {
            own.or_else(|| of_account().map(second_hand))
        }
    }

    /// Call it before noting the sighting of a save. A server saves for many programs, so its saves say nothing of any one.
    fn saves(&mut self, Editor { process, .. }: Editor, name: Address, seen: Seen) {
        if !process.is_samba() && !process.is_nfs_server() {
            self.processes.own_saves.insert((process, name.in_directory), seen);
        }
    }

    fn note(&mut self, editor: Editor, name: Address, sighting: Sighting) {
        for key in name.keys() {
            self.processes.note(editor.process, key, sighting);
            if let Some(user) = editor.samba_user()
                && self.samba_users.note(user, key, sighting)
                && self.news.len() < MAX_NEWS_BYTES
            {
                self.news.extend(encode(user, key, sighting, None));
            }
        }
    }
}

impl FileSystem {
    /// What the site is to be told of `editor`, which is about to take the file `at` from its name.
    pub(crate) async fn remover(&self, editor: Option<Editor>, at: &At, name: Address) -> Option<Remover> {
        let (editor, file) = editor.zip(self.item_at(at))?;
        self.review_rereading(editor, name).await;
        self.0.editors.lock().remover(editor, name, file.seen)
    }

    /// What Samba's users have read or saved on this node since the last call, for [`Self::add_sightings`] on the others.
    pub fn take_sightings(&self) -> Vec<u8> {
        std::mem::take(&mut self.0.editors.lock().news)
    }

    /// All that this node knows Samba's users to have seen, in batches like [`Self::take_sightings`].
    pub fn all_sightings(&self) -> Vec<Vec<u8>> {
        self.0.editors.lock().samba_users.batches()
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
    /// The sightings that are of the reader's own save. It has had those versions, even once a restart has made them guesses.
    own_saves: HashMap<(R, NameKey), Seen>,
    may_return: fn(R) -> bool,
    until_sweep: usize,
    file: Option<EditorsFile>,
    /// How many more records the file takes before it is written afresh.
    until_rewrite: usize,
}

impl<R: Copy + Eq + Hash + Serialize + DeserializeOwned> Table<R> {
    fn new(may_return: fn(R) -> bool) -> Self {
        let (readers, own_saves) = Default::default();
        Self { readers, own_saves, may_return, until_sweep: SWEEP_EVERY, file: None, until_rewrite: 0 }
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
        while let Ok((reader, name, seen, (saved, _), tie)) = codec::take_field::<Record<R>>(&mut records) {
            if replaces || self.get(reader, name).is_none() {
                // Later records may never have come.
                self.note(reader, name, Sighting { basis: guess(seen), tie });
                if saved == Some(seen) {
                    self.own_saves.insert((reader, name), seen);
                }
            }
        }
    }

    fn batches(&self) -> Vec<Vec<u8>> {
        let mut batches = Vec::<Vec<u8>>::new();
        for (reader, names) in &self.readers {
            for record in names
                .iter()
                .map(|(name, it)| encode(*reader, *name, *it, self.own_saves.get(&(*reader, *name)).copied()))
            {
                match batches.last_mut().filter(|batch| batch.len() < BATCH_BYTES) {
                    Some(batch) => batch.extend(record),
                    None => batches.push(record),
                }
            }
        }
        batches
    }

    fn rewrite_file(&mut self) {
        self.until_rewrite = SWEEP_EVERY + self.readers.values().map(Recent::len).sum::<usize>();
        self.file.iter().for_each(|file| file.replace(self.batches().concat()));
    }

    fn get(&self, reader: R, name: NameKey) -> Option<Sighting> {
        self.readers.get(&reader)?.get(&name).copied()
    }

    fn find(&self, reader: R, name: Address) -> Option<Sighting> {
        name.keys().find_map(|key| self.get(reader, key))
    }

    /// Whether `reader` itself has saved `seen` under `name`.
    fn has_saved(&self, reader: R, name: Address, seen: Seen) -> bool {
        self.own_saves.get(&(reader, name.in_directory)) == Some(&seen)
    }

    /// Returns whether that is news.
    fn note(&mut self, reader: R, name: NameKey, sighting: Sighting) -> bool {
        let names = self.readers.entry(reader).or_insert_with(|| Recent::new(NAMES_PER_PROCESS));
        let earlier = names.insert(name, sighting);
        let saved = self.own_saves.remove(&(reader, name)).filter(|seen| sighting.basis == (*seen).into());
        self.own_saves.extend(saved.map(|seen| ((reader, name), seen)));
        if earlier.is_none() {
            self.until_sweep -= 1;
        }
        if self.until_sweep == 0 {
            self.sweep();
        }
        let is_news = earlier != Some(sighting);
        if let Some(file) = self.file.as_ref().filter(|_| is_news) {
            file.append(encode(reader, name, sighting, saved));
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
        self.own_saves
            .retain(|(reader, name), _| self.readers.get(reader).is_some_and(|it| it.get(name).is_some()));
        while self.readers.values().map(Recent::len).sum::<usize>() > MAX_NAMES {
            let largest = self.readers.iter().max_by_key(|(_, names)| names.len());
            let largest = *largest.expect("somebody has those names").0;
            self.readers.remove(&largest);
        }
    }
}

/// A sighting as it is stored and sent. The fourth field has its version again if the reader saved that, and an unused flag.
type Record<R> = (R, NameKey, Seen, (Option<Seen>, bool), Tie);

fn encode<R: Serialize>(
    reader: R,
    name: NameKey,
    Sighting { basis, tie }: Sighting,
    saved: Option<Seen>,
) -> Vec<u8> {
    let (record, mut bytes): (Record<R>, _) = ((reader, name, basis.seen, (saved, false), tie), Vec::new());
    codec::put_field(&mut bytes, &record);
    bytes
}
