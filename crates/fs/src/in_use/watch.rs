//! Which files this node's programs have open for editing.
//!
//! Invariant: opens and closes pay nothing for this. The handles and lock files are looked at a few times a second, and only
//! what has been there at several looks in a row gets a notice. So a drawing that is open does, and a compiler's output does not.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use hawser_model::{Document, Kind, Name, Notice};
use hawser_site::{Family, Lock, Mode, View};
use hawser_tree::{At, Companion, Ino};

use crate::FileSystem;
use crate::callers::process::Process;
use crate::file_system::now;
use crate::locks::lock_files::{document_of, is_shortened_mark_of};
use crate::open::handles::Handle;

/// How often to [look](Watch::look).
pub const LOOK_EVERY: Duration = Duration::from_millis(200);
const LOOKS_BEFORE_NOTICE: u64 = 3;
/// After so many looks it is found anew which file a sign stands for, since that may have been renamed or replaced.
const LOOKS_BETWEEN_LOOKUPS: u64 = 5;

const MAX_PER_USER: usize = 512;
/// How far a directory is read for the document of a lock file that has only part of its name.
const SEARCHED_NAMES: usize = 4096;

/// What shows that a file is being edited.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Sign {
    Handle(Ino),
    LockFile(At),
}

struct Sighting {
    since: u32,
    looks: u64,
    /// What a search of the directory has found for a lock file.
    full_name: Option<Name>,
    document: Option<Document>,
    /// By an administrator.
    is_ended: bool,
}

/// Follows the signs of editing on one node, for each user.
#[derive(Default)]
pub struct Watch(HashMap<(Sign, u32), Sighting>);

impl Watch {
    /// This node's notices. It may read the disk.
    pub fn look(&mut self, fs: &FileSystem) -> BTreeSet<Notice> {
        let handles = fs.0.handles.those(|_| true).into_iter().filter(|handle| is_editing(fs, handle));
        let mut signs = Vec::from_iter(handles.map(|handle| (Sign::Handle(handle.file.ino), handle.uid)));
        signs.extend(fs.0.lock_files.all().into_iter().map(|(at, uid)| (Sign::LockFile(at), uid)));
        let (rows, since, mut before) =
            (fs.0.site.view(), now().parts().0 as u32, std::mem::take(&mut self.0));
        for key in signs {
            self.0.entry(key).or_insert_with_key(|key| {
                let new = Sighting { since, looks: 0, full_name: None, document: None, is_ended: false };
                let mut sighting = before.remove(key).unwrap_or(new);
                sighting.looks += 1;
                if sighting.looks % LOOKS_BETWEEN_LOOKUPS == LOOKS_BEFORE_NOTICE {
                    sighting.document = sighting.file(fs, &rows, &key.0).and_then(|it| document(&rows, it));
                }
                sighting
            });
        }
        self.notices()
    }

    /// Gives `notice` no more, until its file is opened anew.
    pub fn end(&mut self, notice: Notice) {
        for ((_, uid), sighting) in &mut self.0 {
            sighting.is_ended |= *uid == notice.uid && sighting.document == Some(notice.document);
        }
    }

    fn notices(&self) -> BTreeSet<Notice> {
        let mut users = HashMap::<u32, HashMap<Document, u32>>::new();
        for ((_, uid), it) in self.0.iter().filter(|(_, it)| !it.is_ended) {
            let Some(document) = it.document else { continue };
            let since = users.entry(*uid).or_default().entry(document).or_insert(it.since);
            *since = it.since.min(*since);
        }
        let latest = |(uid, documents): (u32, HashMap<Document, u32>)| {
            let mut all = Vec::from_iter(documents.into_iter().map(|(document, since)| Notice {
                document,
                uid,
                since,
            }));
            all.sort_unstable_by_key(|notice| Reverse((notice.since, notice.document)));
            all.into_iter().take(MAX_PER_USER)
        };
        users.into_iter().flat_map(latest).collect()
    }
}

impl Sighting {
    fn file(&mut self, fs: &FileSystem, rows: &View, sign: &Sign) -> Option<Ino> {
        let (at, view) = match sign {
            Sign::Handle(file) => return Some(*file),
            Sign::LockFile(at) => (at, rows.tree()),
        };
        if !fs.0.lock_files.is_in_force(&fs.0.site, at) {
            return None;
        }
        let name = document_of(&at.name)?;
        if self.looks == LOOKS_BEFORE_NOTICE && view.lookup(at.dir, &name).is_err() {
            let mut names = view.list_all(at.dir).take(SEARCHED_NAMES).map(|listed| listed.name);
            self.full_name = names.find(|name| is_shortened_mark_of(&at.name, name));
        }
        Some(view.lookup(at.dir, self.full_name.as_ref().unwrap_or(&name)).ok()?.ino)
    }
}

/// To append to a log is not to edit it. `flock` takes its lock through a handle that only reads.
fn is_editing(fs: &FileSystem, handle: &Handle) -> bool {
    // It keeps a file open long after the workstation has closed it.
    if handle.process.is_some_and(Process::is_nfs_server) {
        return false;
    }
    let has_exclusive_lock = || {
        let (file, family, mode) = (handle.file.ino, Family::Flock, Mode::Shared);
        let reader = Lock { file, place: None, family, owner: 0, pid: 0, uid: 0, range: 0..=u64::MAX, mode };
        let has_lock = handle.file.lock_owners.lock().contains_key(&(family, handle.id.0));
        has_lock && fs.0.site.seen_in_the_way(&reader).is_some()
    };
    handle.access.write && !handle.access.append || has_exclusive_lock()
}

/// What notices call a file, unless it is one that programs keep beside a document.
pub fn document(rows: &View, file: Ino) -> Option<Document> {
    let view = rows.tree();
    let (item, name) = (view.stat(file).ok()?, view.locate(file)?.name);
    let is_aside = document_of(&name).is_some() || Companion::of(&name).is_some();
    (item.body.kind() == Kind::File && !is_aside).then(|| Document::new(item.seen.object, &name))
}
