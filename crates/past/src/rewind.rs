//! The tree with some of its changes undone.
//!
//! Invariant: changes are passed newest first, and each is either undone or kept. What a kept change has set, no earlier
//! one takes back. If Ola renames and overwrites a drawing and Kari then saves it, undoing Ola's changes gives her version
//! the old name.

use std::collections::{BTreeMap, HashSet};

use hawser_model::{AttrChange, Attrs, Barrier, Barriers, Body, Name, ObjectId, Place, Seen, VersionId};
use hawser_replica::Undo;
use hawser_tree::{Branch, Item, Object, Reader, Stamp, Version, View};

use crate::changes::{Change, Changes, What};
use crate::route::is_set_aside;

const SEARCH: u16 = 0o1;
const BROWSE: u16 = 0o5;

/// A file or directory: an object, and which of its branches.
pub(crate) type Line = (ObjectId, usize);

/// What a line is at some point.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct State {
    pub exists: bool,
    pub place: Place,
    pub version: Version,
    pub attrs: Attrs,
}

/// A line that a change has named.
pub(crate) struct Rewound {
    pub state: State,
    /// The bytes that it would have, but for a later save that is kept.
    pub overtaken: Option<Body>,
    pub has_forgotten_version: bool,
    pub has_unknown_attrs: bool,
    /// A change that is kept has given it its bytes or its place.
    pub has_moved_on: bool,
    has_kept_change: bool,
    stays_deleted: bool,
    kept_fields: Vec<AttrChange>,
    /// What has been undone of attributes, by the version that each change named.
    undone_fields: Vec<(Seen, Vec<AttrChange>)>,
}

/// The logged tree, with some of its changes undone.
pub struct Rewind<'a> {
    pub(crate) view: &'a View<'a>,
    pub(crate) changes: &'a Changes,
    pub(crate) lines: BTreeMap<Line, Rewound>,
}

impl Changes {
    /// The tree without those of the changes whose author `is_undone`.
    pub fn undo<'a>(&'a self, view: &'a View<'a>, is_undone: impl Fn(Stamp) -> bool) -> Rewind<'a> {
        let mut rewind = Rewind::new(view, self);
        for change in &self.list {
            // That is half a step of a restore, which may have been interrupted.
            let is_passing = matches!(&change.what, What::Moved { from, to } if is_set_aside(from, to));
            rewind.pass(change, is_passing || is_undone(change.by));
        }
        rewind
    }
}

impl State {
    pub fn of(branch: &Branch) -> Self {
        let Branch { place, head, attrs, .. } = branch.clone();
        Self { exists: branch.removal().is_none(), place, version: head, attrs }
    }
}

impl<'a> Rewind<'a> {
    pub(crate) fn new(view: &'a View<'a>, changes: &'a Changes) -> Self {
        Self { view, changes, lines: BTreeMap::new() }
    }

    /// The line that a change was to, or that this [goes on as](crate::renamed), and the object that the change names.
    pub(crate) fn subject(&self, change: &Change) -> Option<(Line, Object)> {
        let version = if let What::Saved(version) = change.what { version } else { change.seen.version };
        let (line, object) = self.line_of(Seen { version, ..change.seen })?;
        Some((self.changes.continued.get(&line).copied().unwrap_or(line), object))
    }

    pub(crate) fn line_of(&self, seen: Seen) -> Option<(Line, Object)> {
        let object = self.view.object(seen.object)?;
        let found = object.has_forked().then(|| self.view.find(&object, seen)).flatten();
        Some(((seen.object, found.map_or(0, |it| it.branch)), object))
    }

    pub(crate) fn pass(&mut self, change: &Change, is_undone: bool) {
        let Some((line, object)) = self.subject(change) else { return };
        if !self.lines.contains_key(&line) {
            self.lines.extend(self.branch(line).map(|branch| (line, Rewound::new(&branch))));
        }
        let Some(rewound) = self.lines.get_mut(&line) else { return };
        match (&change.what, is_undone) {
            (What::Saved(version), true) => rewound.undo_save(self.view, &object, change.seen, *version),
            (_, true) => rewound.undo(change),
            (What::Pinned { .. }, false) => {}
            (what, false) => rewound.keep(what),
        }
    }

    pub(crate) fn state(&self, line: Line) -> Option<State> {
        self.lines.get(&line).map(|it| it.state.clone()).or_else(|| Some(State::of(&self.branch(line)?)))
    }

    pub(crate) fn branch(&self, (id, branch): Line) -> Option<Branch> {
        self.view.object(id)?.branches.into_iter().nth(branch)
    }

    /// What this site shows of a line now.
    pub(crate) fn shown(&self, line: Line) -> Option<Item> {
        let head = Seen { object: line.0, version: self.branch(line)?.head.id };
        self.view.stat(self.view.shown_after(head)?).ok()
    }

    /// The lines that show as `item`. One that is only a draft is `None`.
    pub(crate) fn lines_of(&self, item: &Item) -> Vec<Option<Line>> {
        let members = self.view.members_of(item.ino).unwrap_or_default().into_iter();
        members
            .map(|(seen, _)| Some(self.line_of(self.view.base_of_draft(seen).unwrap_or(seen))?.0))
            .collect()
    }

    /// `dir` and the directories above it. `None` if the moves that are kept put it inside itself.
    fn lineage(&self, mut dir: ObjectId) -> Option<Vec<(ObjectId, State)>> {
        let (mut lineage, mut passed) = (Vec::new(), HashSet::new());
        while passed.insert(dir) {
            let state = self.state((dir, 0))?;
            lineage.push((std::mem::replace(&mut dir, state.place.parent), state));
        }
        (dir == ObjectId::ROOT).then_some(lineage)
    }

    /// What keeps people out of a directory.
    pub(crate) fn barriers(&self, dir: ObjectId) -> Barriers {
        self.lineage(dir).into_iter().flatten().filter_map(|(_, state)| state.attrs.barrier()).collect()
    }

    /// Those of them that work in it relies on.
    pub(crate) fn barriers_needed(&self, dir: ObjectId) -> Barriers {
        let lineage = self.lineage(dir).unwrap_or_default();
        &self.barriers(dir) - &Barrier::idle_along(lineage.iter().rev().map(|(_, state)| &state.attrs))
    }

    /// A directory's path, and whether `reader` could list it, both at this point and now. On the way to the path that they have
    /// asked about, it is enough that they could pass.
    pub(crate) fn whereabouts(&self, dir: ObjectId, reader: Reader) -> Option<Whereabouts> {
        let lineage = self.lineage(dir)?;
        let may = |(id, state): &(ObjectId, State), rights| {
            let grants = |attrs: &Attrs| attrs.grants(reader.uid, reader.groups, rights);
            reader.uid == 0
                || grants(&state.attrs) && self.branch((*id, 0)).is_some_and(|now| grants(&now.attrs))
        };
        let path = Vec::from_iter(lineage.iter().rev().skip(1).map(|(_, state)| state.place.name.clone()));
        let is_reachable = lineage.iter().rev().enumerate().all(|(depth, dir)| {
            let is_typed = path.get(..=depth).is_none_or(|inner| self.starts_with(&self.changes.path, inner));
            may(dir, if is_typed { SEARCH } else { BROWSE })
        });
        Some(Whereabouts { is_reachable, is_listable: is_reachable && may(&lineage[0], BROWSE), path })
    }

    /// The path of something at `place` in `dir`, and whether the reader may be told that.
    pub(crate) fn path_in(&self, dir: &Whereabouts, id: ObjectId, place: &Place) -> (Vec<Name>, bool) {
        let name = (id != ObjectId::ROOT).then(|| place.name.clone());
        let path = Vec::from_iter(dir.path.iter().cloned().chain(name));
        let is_known = dir.is_listable || dir.is_reachable && self.starts_with(&self.changes.path, &path);
        (path, is_known)
    }

    /// By the fleet's rules for names.
    pub(crate) fn starts_with(&self, path: &[Name], start: &[Name]) -> bool {
        let rules = self.view.genesis().names;
        start.len() <= path.len() && path.iter().zip(start).all(|(a, b)| rules.same(a, b))
    }

    /// What is shown at the path that was asked about.
    pub(crate) fn shown_at_path(&self) -> Option<Item> {
        let root = self.view.stat(hawser_tree::Ino::ROOT).ok()?;
        self.changes.path.iter().try_fold(root, |dir, name| self.view.lookup(dir.ino, name).ok())
    }
}

/// See [`Rewind::whereabouts`].
#[derive(Clone)]
pub(crate) struct Whereabouts {
    pub path: Vec<Name>,
    is_reachable: bool,
    pub is_listable: bool,
}

impl Rewound {
    pub fn new(branch: &Branch) -> Self {
        Self {
            state: State::of(branch),
            overtaken: None,
            has_forgotten_version: false,
            has_unknown_attrs: false,
            has_moved_on: false,
            has_kept_change: false,
            stays_deleted: false,
            kept_fields: Vec::new(),
            undone_fields: Vec::new(),
        }
    }

    fn keep(&mut self, what: &What) {
        self.has_kept_change = true;
        match what {
            What::Deleted | What::DeletedCopy => self.stays_deleted = !self.state.exists,
            What::Attributes(Some(Undo { changes: fields, .. })) => {
                self.kept_fields.retain(|kept| !fields.iter().any(|it| it.is_of_same_field(kept)));
                self.kept_fields.extend_from_slice(fields);
            }
            What::Made | What::Saved(_) | What::SavedWhileOpen | What::Moved { .. } => {
                self.has_moved_on = true
            }
            What::Attributes(None) | What::Pinned { .. } => {}
        }
    }

    pub fn undo(&mut self, change: &Change) {
        let state = &mut self.state;
        match &change.what {
            What::Made => state.exists &= self.has_kept_change,
            What::SavedWhileOpen => self.has_forgotten_version = true,
            What::Deleted | What::DeletedCopy => state.exists |= !self.stays_deleted,
            // Otherwise the move has lost to another, or a later one is kept.
            What::Moved { from, to } | What::Pinned { from, to } if state.place == *to => {
                state.place = from.clone()
            }
            What::Moved { .. } | What::Pinned { .. } | What::Saved(_) => {}
            What::Attributes(None) => self.has_unknown_attrs = true,
            What::Attributes(Some(Undo { changes, in_newest })) => {
                self.undone_fields.push((change.seen, changes.clone()));
                let is_kept = |it: &AttrChange| self.kept_fields.iter().any(|kept| kept.is_of_same_field(it));
                // A copy may go only if its value gets the name back.
                let keeps_copies = changes.iter().chain(in_newest).any(is_kept);
                for field in changes.iter().chain(in_newest).filter(|it| !is_kept(it)) {
                    let is_copy = |(name, _)| state.attrs.xattr_copies().any(|(copy, _)| copy == name);
                    if keeps_copies && field.xattr().is_some_and(is_copy) {
                        continue;
                    }
                    let mtime = state.attrs.apply(field).filter(|_| state.version.id == change.seen.version);
                    state.version.mtime = mtime.unwrap_or(state.version.mtime);
                }
            }
        }
    }

    fn undo_save(&mut self, view: &View, object: &Object, base: Seen, version: VersionId) {
        let saved = view.find(object, Seen { version, ..base });
        let (Some(base), Some(saved)) = (view.find(object, base), saved) else {
            return self.has_forgotten_version = true;
        };
        let state = &mut self.state;
        if saved.version.body != state.version.body {
            return self.overtaken = Some(base.version.body);
        }
        // A save that began a conflict copy is that copy's making.
        state.exists &= base.branch == saved.branch || self.has_kept_change;
        // A site that had not seen the save may have changed the attributes of its base afterwards.
        let mut had = object.attrs_of(&base);
        self.undone_fields.retain(|(named, _)| {
            view.find(object, *named).is_some_and(|it| object.descends(base.position(), it.position()))
        });
        self.undone_fields.iter().for_each(|(_, former)| _ = had.apply_all(former));
        let is_unknown = std::mem::take(&mut self.has_unknown_attrs);
        state.attrs =
            if self.kept_fields.is_empty() || is_unknown { had } else { state.attrs.no_wider_than(&had) };
        (state.version, self.overtaken) = (base.version, None);
    }
}
