//! `--compare`: reads the source anew, and holds each thing against the tree and its history.
//!
//! Invariant: the memory only says where to look. A thing passes if the tree shows it as the source has it, or if the
//! history proves that the tree had it so, and that it was changed there afterwards. All else is a difference.
//!
//! It looks at the tree as a rehearsed pass has left it, so what that has listed is not named twice.

use std::cell::OnceCell;
use std::collections::{BTreeSet, HashMap};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use hawser_model::{AttrChange, Attrs, Body, Content, Name, ObjectId, Seen, Time};
use hawser_tree::{Branch, Ino, Item, Reader, View};

use super::Pass;
use super::memory::{TOP, Thing};
use super::stage::identify;
use super::walk::Source;
use crate::directory::{self, Steady};
use crate::handle::Handle;
use crate::report::{Extent, Finding};
use crate::{Error, attributes};

const BUFFER_BYTES: u64 = 1 << 20;

const ROOT: Reader = Reader { uid: 0, groups: &[] };

const DELETED: &str = "it was deleted in the tree";
const NEVER_HAD: &str =
    "the tree does not have it as the source does, and the history does not show that it ever did";
const HIDDEN_CHANGE: &str =
    "it has changed at the source, though its times have not; the next pass brings it over";
const MISPLACED: &str = "it is elsewhere in the tree, and nobody has moved it there";
const OTHER_ATTRIBUTES: &str = "it has other rights or attributes in the tree, and the history does not show that it ever had the source's";

/// A directory of the source that has yet to be read.
struct Pending {
    path: PathBuf,
    /// In the memory.
    id: Option<u64>,
    shown: Option<Ino>,
}

struct Comparison<'a> {
    source: &'a Source,
    pass: &'a mut Pass,
    pending: Vec<Pending>,
    /// The values that logged changes of attributes have replaced.
    replaced: OnceCell<HashMap<ObjectId, Vec<AttrChange>>>,
}

pub(super) fn compare(source: &Source, pass: &mut Pass) -> Result<(), Error> {
    let twin = pass.memory.get(TOP)?.and_then(|top| top.twin);
    let shown = twin.and_then(|(top, _)| pass.stage.view().tree().inodes_of(top).first().copied());
    let shown = shown.or_else(|| Some(pass.destination(pass.mirror.to.len())?.ino));
    let pending = vec![Pending { path: PathBuf::new(), id: Some(TOP), shown }];
    let mut comparison = Comparison { source, pass, pending, replaced: OnceCell::new() };
    while let Some(directory) = comparison.pending.pop() {
        let outcome = comparison.list(&directory);
        comparison.pass.excuse(&directory.path, outcome)?;
        comparison.pass.show_progress()?;
    }
    Ok(())
}

impl Comparison<'_> {
    fn list(&mut self, directory: &Pending) -> Result<(), Error> {
        let handle = self.source.reach(&directory.path)?;
        let names = BTreeSet::from_iter(handle.names()?);
        for name in &names {
            let path = directory.path.join(name);
            if !self.pass.ledger.is_left_out(path.as_os_str().as_bytes()) {
                let outcome = self.visit(&path, directory, &handle, name);
                self.pass.excuse(&path, outcome)?;
            }
        }
        if let Some(shown) = directory.shown {
            self.pass.list_surplus(&directory.path, shown, |name| names.contains(name));
        }
        Ok(())
    }

    fn visit(
        &mut self,
        path: &Path,
        parent: &Pending,
        directory: &Handle,
        name: &OsStr,
    ) -> Result<(), Error> {
        let handle = directory.child(name)?;
        self.source.bounds.check(&handle).map_err(io::Error::other)?;
        let name = Name::new(name.as_bytes()).map_err(io::Error::other)?;
        let body = match directory::body(&handle)? {
            Some(body) => body,
            None => Body::File(identify(Steady::open(&handle)?, || self.pass.caller.is_closed())?),
        };
        let mut attrs = directory::describe(path, &handle)?.attrs;
        attributes::adapt(&mut attrs, &body).map_err(io::Error::other)?;
        let hint = parent.id.map(|id| self.pass.memory.named(id, &name)).transpose()?.flatten();
        let twin = hint.as_ref().and_then(|it| Some(it.twin.as_ref()?.0));

        let rows = self.pass.stage.view();
        let view = rows.tree();
        let there = parent.shown.and_then(|dir| view.lookup(dir, &name).ok());
        let sides = twin.into_iter().flat_map(|it| view.inodes_of(it)).flat_map(|ino| view.stat(ino));
        let sides = Vec::from_iter(sides);
        let is_there = |item: &Item| there.as_ref().is_some_and(|it| it.ino == item.ino);
        let equals = sides.iter().chain(&there).filter(|it| it.body == body);
        let equal = equals.min_by_key(|it| (!sides.contains(it), !is_there(it)));
        if body.is_directory() {
            let (id, shown) = (hint.as_ref().map(|it| it.id), equal.map(|it| it.ino));
            self.pending.push(Pending { path: path.to_owned(), id, shown });
        }
        // A save by replacement may have left it to another object of that name.
        let was_in_tree = || {
            let dir = parent.shown.and_then(|dir| view.stat(dir).ok());
            let deleted = dir.iter().flat_map(|dir| view.restorable(dir.seen.object, Some(&name)));
            // A delete of the last seconds is still a draft, and not yet restorable.
            let leaving = dir.iter().flat_map(|dir| view.vacated_by(dir.seen.object, &name));
            let gone = deleted.map(|it| it.seen.object).chain(leaving);
            let namesakes = gone.chain(there.as_ref().map(|it| it.seen.object));
            twin.into_iter().chain(namesakes).any(|it| has_had(&view, it, &body))
        };
        let verdict = match equal {
            // Somebody has deleted it, and made its like.
            Some(item)
                if sides.is_empty()
                    && !item.attrs.same_access(&attrs)
                    && twin.is_some_and(|it| has_had(&view, it, &body)) =>
            {
                Ok(Some(DELETED))
            }
            Some(item) => {
                self.read_through(item)?;
                let place =
                    if is_there(item) { Ok(None) } else { judge_place(&view, item, parent.shown, &name) };
                place.and_then(|moved| Ok(moved.or(self.judge_attrs(&view, item, twin, &attrs)?)))
            }
            None if was_in_tree() => {
                Ok(Some(if sides.is_empty() { DELETED } else { "it was saved in the tree" }))
            }
            None => Err(self.blame(hint.as_ref(), &body)?),
        };
        match verdict {
            Ok(remark) => remark.into_iter().for_each(|it| self.pass.note(path, Finding::Remark(it))),
            Err(difference) => self.pass.note(path, Finding::Short(Extent::Part, difference.into())),
        }
        Ok(())
    }

    /// Why the tree has never had `body`.
    fn blame(&self, hint: Option<&Thing>, body: &Body) -> Result<&'static str, Error> {
        match hint.filter(|it| it.body != *body && it.body.kind() == body.kind()) {
            Some(known) => self.pass.memory.distrust(known).map(|()| HIDDEN_CHANGE),
            None => Ok(NEVER_HAD),
        }
    }

    /// The store checks each chunk against its hash as it reads it.
    fn read_through(&self, item: &Item) -> Result<(), Error> {
        let (&Body::File(content @ Content { size, .. }), true) = (&item.body, self.pass.stage.is_real(item))
        else {
            return Ok(());
        };
        let mut buffer = vec![0; size.min(BUFFER_BYTES) as usize];
        for offset in (0..size).step_by(BUFFER_BYTES as usize) {
            let part = &mut buffer[..(size - offset).min(BUFFER_BYTES) as usize];
            self.pass.stage.site.content().read_at(content, offset, part).map_err(|error| {
                io::Error::other(format!("this node cannot read the tree's bytes: {error}"))
            })?;
            if self.pass.caller.is_closed() {
                return Err(Error::Abandoned);
            }
        }
        Ok(())
    }

    /// Each of the source's values must have been in the tree. But where both sides have changed the rights, a pass leaves
    /// narrower ones than either has.
    fn judge_attrs(&self, view: &View, item: &Item, twin: Option<ObjectId>, wanted: &Attrs) -> Verdict {
        let mut lacking = item.attrs.clone().without_membership().changes_to(wanted);
        if lacking.is_empty() {
            return Ok(None);
        }
        for object in twin.into_iter().chain([item.seen.object]) {
            let replaced = self.replaced.get_or_init(|| self.read_replaced()).get(&object);
            lacking.retain(|it| replaced.is_none_or(|values| !values.contains(it)));
            for past in branches(view, object).flat_map(|(head, _)| view.versions(head, ROOT)) {
                let others = past.attrs.changes_to(wanted);
                lacking.retain(|it| others.contains(it));
            }
        }
        let is_content =
            |it: &AttrChange| matches!(it, AttrChange::Xattr { name, .. } if name.starts_with(b"user."));
        let is_narrower = [0o4, 0o2, 0o1].into_iter().all(|right| wanted.admits_all_of(&item.attrs, right));
        match lacking.is_empty() || is_narrower && !lacking.iter().any(is_content) {
            true => Ok(Some("it has other attributes in the tree")),
            false => Err(OTHER_ATTRIBUTES),
        }
    }

    fn read_replaced(&self) -> HashMap<ObjectId, Vec<AttrChange>> {
        let (rows, mut replaced) = (self.pass.stage.view(), HashMap::<_, Vec<_>>::new());
        let log = rows.log();
        for (entry, _) in log.entries_after(Time(0), SystemTime::now().into()) {
            for (index, op) in entry.ops.iter().enumerate().filter(|(_, op)| op.action.changes_attributes()) {
                replaced
                    .entry(op.seen.object)
                    .or_default()
                    .extend(log.former_attributes(&entry, index).into_iter().flat_map(|undo| undo.changes));
            }
        }
        replaced
    }
}

/// What was done in the tree, or else a difference that nothing accounts for.
type Verdict = Result<Option<&'static str>, &'static str>;

/// For an `item` that does not have `name` in `dir`.
fn judge_place(view: &View, item: &Item, dir: Option<Ino>, name: &Name) -> Verdict {
    let is_unmoved = |(_, it): (Seen, Branch)| {
        it.place == item.place
            && it.former_places.is_empty()
            && it.fork.is_none()
            && !(item.body.is_directory() && it.arrival.lamport != it.head.lamport)
    };
    // Something else had the name.
    let is_beside = view.locate(item.ino).map(|at| at.dir) == dir
        && dir.is_some_and(|dir| {
            view.lookup(dir, name).is_ok() || item.place.name.to_string().contains(" (from ")
        });
    let mut way_up = std::iter::successors(dir, |it| Some(view.locate(*it)?.dir));
    let would_close_loop = way_up.any(|it| it == item.ino);
    // A save that leaves a conflict copy begins a new object, wherever the other had been moved to.
    let has_rival = view
        .locate(item.ino)
        .is_some_and(|at| view.copies_of(at.dir, &at.name).is_ok_and(|it| !it.is_empty()))
        || view.restorable(item.place.parent, Some(&item.place.name)).next().is_some();
    match is_beside || would_close_loop || has_rival || !branches(view, item.seen.object).any(is_unmoved) {
        true => Ok(Some("it was moved in the tree")),
        false => Err(MISPLACED),
    }
}

/// Whether the history has a version of `object` with `body`, other than one whose bytes are missing.
pub(super) fn has_had(view: &View, object: ObjectId, body: &Body) -> bool {
    branches(view, object).any(|(head, branch)| {
        let is_missing = |version| version == head.version && branch.is_missing();
        view.versions(head, ROOT).any(|it| it.version.body == *body && !is_missing(it.version.id))
    })
}

/// Each with its newest version.
fn branches(view: &View, object: ObjectId) -> impl Iterator<Item = (Seen, Branch)> + use<> {
    let branches = view.object(object).into_iter().flat_map(|it| it.branches);
    branches.map(move |branch| (Seen { object, version: branch.head.id }, branch))
}
