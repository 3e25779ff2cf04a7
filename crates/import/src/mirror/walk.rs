//! Reads the source from the top down, and says which remembered thing each of its things is.
//!
//! Invariant: a name that is still there is still the same thing, whatever its inode. So a save by replacement is an edit,
//! and a move goes only from a name that is now vacant to one that was. What is neither is removed, after all else.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsStr;
use std::io::{self, ErrorKind, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use hawser_model::{Body, Content, ContentId, Name, NameRules, ObjectId, Place, Time};
use hawser_tree::{Companion, LOG_MAGIC};

use super::clearing::Remains;
use super::memory::{SourceInode, TOP, Thing};
use super::steps::Effect;
use super::tally::Trust;
use super::{Mode, Pass};
use crate::directory::{self, Bounds, Steady};
use crate::handle::Handle;
use crate::packer::{self, Found, MAX_PATH_BYTES};
use crate::report::{Extent, Finding, HARD_LINK};
use crate::{Error, Loan, attributes};

/// The coarsest step of any file system's times.
const TIME_STEP: Duration = Duration::from_secs(2);

/// Stands for bytes that have not been read.
const UNREAD: ContentId = ContentId([0; 32]);

const OPEN_DATABASE: &str =
    "it is part of a database that is in use; close that at the source, or open and close it once";

const NO_MEMORY: &str = "this node remembers no pass into this directory, so all that it lacks counts as new, and nothing is removed";

pub(super) struct Source {
    pub top: Handle,
    pub bounds: Bounds,
}

struct Walk<'a> {
    source: &'a Source,
    pass: &'a mut Pass,
    rules: NameRules,
    unlisted: Vec<(PathBuf, Thing)>,
    /// What is no longer at its path.
    missing: BTreeMap<u64, PathBuf>,
    /// Those of the directory that is being read, by their names as the tree compares them.
    missing_here: HashMap<Vec<u8>, Thing>,
    remains: Remains,
    /// Directories whose times are set at the end.
    undated: Vec<(PathBuf, u64, Time)>,
}

impl Source {
    pub fn open(path: &Path, loan: Option<Loan>, data: &Path) -> io::Result<Self> {
        directory::open(path, loan, data).map(|(top, bounds)| Self { top, bounds })
    }

    /// Follows no link.
    pub fn reach(&self, path: &Path) -> io::Result<Handle> {
        path.iter().try_fold(self.top.child(OsStr::new("."))?, |dir, name| dir.child(name))
    }
}

pub(super) fn walk(source: &Source, pass: &mut Pass) -> Result<(), Error> {
    let (unlisted, missing, missing_here, remains, undated) = Default::default();
    let rules = pass.stage.view().tree().genesis().names;
    let mut walk = Walk { source, pass, rules, unlisted, missing, missing_here, remains, undated };
    let (path, known) = (Path::new(""), walk.pass.memory.get(TOP)?);
    let top = Thing { id: TOP, ..walk.describe(path, None, &source.top)? };
    if known.as_ref().is_some_and(|it| identity(it) != identity(&top)) && walk.is_unfamiliar()? {
        return Err(Error::OtherSource);
    }
    let destination = walk.pass.destination(walk.pass.mirror.to.len()).filter(|_| known.is_none());
    if destination.is_some_and(|it| walk.pass.stage.view().tree().list_all(it.ino).next().is_some()) {
        walk.pass.note(path, Finding::Remark(NO_MEMORY));
    }
    walk.enter(path, top, known)?;
    walk.pass.flush()?;
    walk.pass.memory.follow_destination()?;
    while let Some((path, directory)) = walk.unlisted.pop() {
        let outcome = walk.list(&path, &directory);
        walk.pass.excuse(&path, outcome)?;
    }
    walk.pass.flush()?;
    source.top.check_loan()?;
    walk.pass.emptied = walk.remains.cleared();
    for (id, path) in &walk.missing {
        walk.pass.remove(path, *id)?;
    }
    walk.pass.flush()?;
    // One whose move has failed is still there.
    walk.pass.openings.outdated.extend(walk.missing.into_values());
    walk.pass.open_directories()?;
    walk.undated.into_iter().try_for_each(|(path, id, time)| walk.pass.date(&path, id, time))?;
    walk.pass.flush()
}

impl Walk<'_> {
    fn list(&mut self, path: &Path, directory: &Thing) -> Result<(), Error> {
        if self.pass.memory.get(directory.id)?.is_none() {
            self.pass.flush()?;
            if self.pass.memory.get(directory.id)?.is_none() {
                return Ok(());
            }
        }
        let handle = self.source.reach(path)?;
        let again = self.describe(path, None, &handle)?;
        if (again.inode.number, &again.attrs) != (directory.inode.number, &directory.attrs) {
            return Err(io::Error::other("it changed while it was read").into());
        }
        // In order, so that a pass takes the steps of its rehearsal.
        let names = BTreeSet::from_iter(handle.names()?);
        let within = self.pass.memory.within(directory.id)?;
        self.remains.note(directory.id, &within, |name| names.contains(name));
        self.missing_here.clear();
        for known in within {
            if let Some(name) = os_name(&known).filter(|name| !names.contains(*name)) {
                self.missing.insert(known.id, path.join(name));
                self.missing_here.insert(self.key(name.as_bytes()), known);
            }
        }
        for (count, name) in names.iter().enumerate() {
            let path = path.join(name);
            let outcome = self.visit(&path, directory.id, &handle, name);
            self.pass.excuse(&path, outcome)?;
            if count % 256 == 0 {
                self.pass.show_progress()?;
            }
        }
        if self.pass.trust != Trust::Sound
            && self.pass.mirror.mode != Mode::Compare
            && let Some(shown) = self.pass.shown(directory)?
        {
            let known = self.pass.memory.within(directory.id)?;
            let known = BTreeSet::from_iter(known.iter().filter_map(os_name));
            self.pass.list_surplus(path, shown.ino, |name| names.contains(name) || known.contains(name));
        }
        Ok(())
    }

    fn visit(&mut self, path: &Path, parent: u64, directory: &Handle, name: &OsStr) -> Result<(), Error> {
        let handle = directory.child(name)?;
        self.source.bounds.check(&handle).map_err(io::Error::other)?;
        let name = Name::new(name.as_bytes()).map_err(io::Error::other)?;
        if handle.stat.is_file() && is_of_open_database(directory, &name) {
            return Err(io::Error::other(OPEN_DATABASE).into());
        }
        let mut known = self.pass.memory.named(parent, &name)?;
        let mut thing = self.describe(path, Some((parent, name)), &handle)?;
        if let Some(other) = known.take_if(|known| !may_go_on_as(known, &thing)) {
            self.pass.remove(path, other.id)?;
            self.pass.flush()?;
            if self.pass.memory.get(other.id)?.is_some() {
                return Err(io::Error::other("what had its name could not be removed").into());
            }
        } else if known.is_none() {
            known = self.former_self(&thing, &handle)?.or_else(|| self.other_spelling(&thing));
            handle.check_loan()?;
            if let Some(known) = &mut known {
                self.pass.moved.insert(known.id);
                // What is not shown could not be moved.
                self.pass.bring_back_if_lost(path, known, &handle)?;
                if self.pass.follow_move(path, known, &thing, &handle)? {
                    return Ok(());
                }
            }
        }
        thing.id = known.as_ref().map_or_else(|| self.pass.memory.new_id(), |known| known.id);
        if thing.body.is_directory() {
            self.enter(path, thing, known)
        } else {
            self.pass.merge_file(path, thing, known, &handle)
        }
    }

    fn enter(&mut self, path: &Path, thing: Thing, known: Option<Thing>) -> Result<(), Error> {
        // Its time is remembered only once it has been set.
        let mtime = known.as_ref().map_or(Time::from_parts(0, 1), |it| it.mtime);
        let undated = (mtime != thing.mtime).then(|| (path.to_owned(), thing.id, thing.mtime));
        let (attrs, mut thing) = (thing.attrs.clone(), Thing { mtime, ..thing });
        let effect = match &known {
            Some(known) if self.pass.put_off_opening(path, &mut thing, known)? => Effect::Uncounted,
            _ => Effect::Changed,
        };
        let thing = Thing { attrs, ..self.pass.merge_directory(path, thing, known, effect)? };
        self.undated.extend(undated);
        self.unlisted.push((path.to_owned(), thing));
        Ok(())
    }

    fn describe(&mut self, path: &Path, place: Option<(u64, Name)>, handle: &Handle) -> io::Result<Thing> {
        if path.as_os_str().len() > MAX_PATH_BYTES {
            return Err(io::Error::other(format!("its path is longer than {MAX_PATH_BYTES} bytes")));
        }
        let (Found { mtime, mut attrs, mut losses, .. }, stat) =
            (directory::describe(path, handle)?, &handle.stat);
        let body = directory::body(handle)?.unwrap_or(Body::File(Content { id: UNREAD, size: stat.len() }));
        losses.extend(attributes::adapt(&mut attrs, &body).map_err(io::Error::other)?);
        packer::check_size(&body, &attrs).map_err(io::Error::other)?;
        if !losses.is_empty() {
            self.pass.note(path, Finding::Short(Extent::Part, losses.join("; ")));
        }
        if handle.is_hard_link() {
            self.pass.note(path, HARD_LINK);
        }
        let changed = Time::from_parts(stat.ctime(), stat.ctime_nsec() as u32);
        let changed = (changed < Time::from(SystemTime::now() - TIME_STEP)).then_some(changed);
        let inode = SourceInode { number: stat.ino(), born: stat.created().ok().map(Time::from), changed };
        Ok(Thing { id: TOP, place, inode, body, mtime, attrs, twin: None })
    }

    /// What `thing` was remembered as, if it has been moved. Inode numbers are used again, so they alone prove nothing.
    fn former_self(&self, thing: &Thing, handle: &Handle) -> Result<Option<Thing>, Error> {
        let memory = &self.pass.memory;
        // Of two hard links, only one can be what has moved.
        let may_be_it =
            |known: &Thing| known.body.kind() == thing.body.kind() && !self.pass.moved.contains(&known.id);
        let Some(known) = memory.numbered(thing.inode.number)?.filter(may_be_it) else { return Ok(None) };
        let is_same = match (thing.inode.born, &thing.body) {
            (Some(born), _) => known.inode.born == Some(born),
            (None, Body::Directory) => self.remnants(known.id, handle)?.any(|is_untouched| is_untouched),
            (None, _) => known.mtime == thing.mtime,
        };
        let path = PathBuf::from_iter(memory.ancestry(&known)?.iter().rev().filter_map(os_name));
        let is_gone =
            |error: io::Error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory);
        let is_vacant = self.missing.contains_key(&known.id) || self.source.reach(&path).is_err_and(is_gone);
        let is_above = memory.ancestry(thing)?[1..].iter().any(|above| above.id == known.id);
        Ok((is_same && is_vacant && !is_above).then_some(known))
    }

    /// What `thing` has replaced, if the tree takes their names for the same. Some programs save `Hull.dwg` as `HULL.DWG`.
    fn other_spelling(&mut self, thing: &Thing) -> Option<Thing> {
        let key = self.key(os_name(thing)?.as_bytes());
        self.missing_here
            .remove(&key)
            .filter(|it| may_go_on_as(it, thing) && !self.pass.moved.contains(&it.id))
    }

    fn key(&self, name: &[u8]) -> Vec<u8> {
        self.rules.key(name).into_owned()
    }

    /// Whether the source has none of the remembered names, or none of the remembered files. A directory's name proves
    /// little, since every disk may have a `lost+found`.
    fn is_unfamiliar(&self) -> Result<bool, Error> {
        let (memory, mut pending, mut had_files) = (&self.pass.memory, vec![(PathBuf::new(), TOP)], false);
        if self.remnants(TOP, &self.source.top)?.next().is_none() {
            return Ok(!memory.within(TOP)?.is_empty());
        }
        while let Some((directory, id)) = pending.pop() {
            for known in memory.within(id)? {
                let path = directory.join(os_name(&known).unwrap_or_default());
                if known.body.is_directory() {
                    pending.push((path, known.id));
                } else if self.source.reach(&path).is_ok() {
                    return Ok(false);
                } else {
                    had_files = true;
                }
            }
            self.pass.show_progress()?;
        }
        Ok(had_files)
    }

    /// For each name of the remembered directory `id` that `handle` has too, whether it has the same number and time.
    fn remnants<'h>(
        &self,
        id: u64,
        handle: &'h Handle,
    ) -> Result<impl Iterator<Item = bool> + use<'h>, Error> {
        Ok(self.pass.memory.within(id)?.into_iter().filter_map(|known| {
            let stat = &handle.child(os_name(&known)?).ok()?.stat;
            Some((stat.ino(), stat.mtime()) == (known.inode.number, known.mtime.parts().0))
        }))
    }
}

/// The tops of two file systems often have the same number.
fn identity(thing: &Thing) -> (u64, Option<Time>) {
    (thing.inode.number, thing.inode.born)
}

/// Another directory with other rights must not get what people have put into the tree's.
fn may_go_on_as(known: &Thing, thing: &Thing) -> bool {
    match (&known.body, &thing.body) {
        (Body::Directory, Body::Directory) => {
            identity(known) == identity(thing) || known.attrs.same_access(&thing.attrs)
        }
        (Body::File(_), Body::File(_)) => true,
        (was, is) => was == is,
    }
}

pub(super) fn os_name(thing: &Thing) -> Option<&OsStr> {
    thing.place.as_ref().map(|(_, name)| OsStr::from_bytes(name.as_bytes()))
}

/// Whether `name` is a database that has a log, or one of its companions. Copied at different moments, they would not fit together.
///
/// Ask after the file's times have been taken. A transaction that begins later changes them, and so fails the reading.
fn is_of_open_database(directory: &Handle, name: &Name) -> bool {
    let is_log = |name: &OsStr| {
        let mut start = [0; 4];
        let log = directory.child(name).ok().filter(|it| it.stat.is_file());
        log.is_some_and(|log| Steady::open(&log).and_then(|mut it| it.read_exact(&mut start)).is_ok())
            && LOG_MAGIC.contains(&start)
    };
    let has_log = |name: Name| {
        let database = Place { parent: ObjectId::ROOT, name };
        let logs = [Companion::Wal, Companion::Journal].map(|kind| kind.place_beside(&database));
        logs.iter().flatten().any(|log| is_log(OsStr::from_bytes(log.name.as_bytes())))
    };
    has_log(name.clone()) || Companion::of(name).is_some_and(|(_, database)| has_log(database))
}
