//! Folding an object's layers on top of its logged state.
//!
//! The result depends only on that state and the layers, and reads no other object. A graft overrides only what its
//! source had seen: a version that the source lacked stays as a fork, and a move that it lacked stands.

use hawser_model::{Action, Attrs, ObjectId, Op, Passage, Seen, VersionId};
use hawser_rules::{self as rules, Arrival, Branch, Context, Object, OldVersion, Surroundings, Version};

use super::{Ahead, Graft, Moves, Step, covers, moved_key};
use crate::storage::Table;
use crate::{Tree, View};

/// How many of a file's old versions are searched for the one that a graft forks from.
pub(super) const MOST_SEARCHED: usize = 1024;

struct Fold<'a> {
    id: ObjectId,
    object: Option<Object>,
    versions: Versions<'a>,
    is_tentative: bool,
    moves: Moves,
    carried: Vec<(ObjectId, ObjectId)>,
    /// The versions that the steps so far have made, if there has been any step.
    own: Option<Vec<VersionId>>,
    /// Those that other sites' steps have made. Their timestamps are no entry's, so they do not tell who has had them.
    unlogged: Vec<VersionId>,
    has_step_moved: bool,
    /// What the last graft has come to.
    ops: Vec<Op>,
}

struct Versions<'a> {
    logged: View<'a>,
    old: Vec<OldVersion>,
}

impl Surroundings for Versions<'_> {
    fn old_version(&self, seen: Seen) -> Option<OldVersion> {
        let early = self.old.iter().find(|old| old.version.id == seen.version);
        early.cloned().or_else(|| self.logged.old_version(seen))
    }

    fn keep_old_version(&mut self, _: ObjectId, old: OldVersion) {
        self.old.retain(|other| other.version.id != old.version.id);
        self.old.push(old);
    }

    fn forget_old_version(&mut self, _: Seen) {}

    /// The tree need not be whole just now, so [`Tree::break_cycles`] finds any cycle afterwards.
    fn parent_of(&mut self, _: ObjectId) -> Option<ObjectId> {
        Some(ObjectId::ROOT)
    }
}

/// The attributes for a version that `author` saved with `theirs`, if this site has `ours`, which may be earlier or later.
/// They let in nobody whom either keeps out. There are none if that would shut out people whom both let in.
pub(super) fn common_attrs(ours: &Attrs, theirs: &Attrs, author: u32) -> Option<Attrs> {
    // Whoever replaces a file owns the new one.
    let uid = if theirs.uid == author { author } else { ours.uid };
    if (Attrs { uid, mode: theirs.mode, ..ours.clone() }).same_access(theirs) {
        Some(theirs.no_wider_than(&Attrs { mode: ours.mode, ..theirs.clone() }))
    } else {
        ours.file_barrier().is_none().then(|| theirs.clone())
    }
}

impl<'a> Fold<'a> {
    fn new(view: &View<'a>, id: ObjectId, ahead: &Ahead, is_tentative: bool) -> Self {
        let versions = Versions { logged: view.logged(), old: Vec::new() };
        let (carried, own, unlogged, has_step_moved, ops) = Default::default();
        let (object, moves) = (ahead.logged.clone(), ahead.moves);
        Self { id, object, versions, is_tentative, moves, carried, own, unlogged, has_step_moved, ops }
    }

    fn add(&mut self, number: u64, logged: Option<&Object>) {
        let (view, id) = (self.versions.logged.logged(), self.id);
        let is_logged =
            |version| logged.is_some_and(|it| view.find(it, Seen { object: id, version }).is_some());
        self.ops.clear();
        if let Some(graft) = view.graft(number) {
            self.add_graft(&graft, is_logged);
        } else if let Some(step) = view.step(number) {
            self.add_step(&step, is_logged);
        }
    }

    fn find(&self, version: VersionId) -> Option<OldVersion> {
        self.object.as_ref()?.find(version, || self.versions.old_version(Seen { object: self.id, version }))
    }

    /// The branch of which `version` is the newest.
    fn branch(&mut self, version: VersionId) -> Option<&mut Branch> {
        self.object.as_mut()?.branches.iter_mut().find(|branch| branch.head.id == version)
    }

    fn apply(&mut self, version: VersionId, action: Action, arrival: Arrival) {
        let op = Op { seen: Seen { object: self.id, version }, action };
        _ = rules::apply(&mut self.object, &op, &Context { arrival, ashore: false }, &mut self.versions);
        self.ops.push(op);
    }

    fn add_step(&mut self, step: &Step, is_logged: impl Fn(VersionId) -> bool) {
        let id = self.id;
        let ops = || (0..).zip(&step.ops).filter(|(_, op)| op.seen.object == id);
        let made = || ops().filter_map(|(_, op)| op.made()).map(|seen| seen.version);
        // These rows are a backup, and the step has come back from the life that logged it.
        if made().any(is_logged) {
            return;
        }
        self.own.get_or_insert_default().extend(made());
        for (index, Op { seen, action }) in ops() {
            let may_move = matches!(action, Action::Move { .. } | Action::Guard { .. });
            if !may_move || self.moves != Moves::None {
                self.has_step_moved |= may_move;
                self.apply(seen.version, action.clone(), Arrival { index, ..step.arrival });
            }
        }
    }

    fn add_graft(&mut self, graft: &Graft, is_logged: impl Fn(VersionId) -> bool) {
        let theirs = &graft.glimpse.branch;
        let (version, is_directory) = (theirs.head.id, theirs.head.body.is_directory());
        if self.object.as_ref().is_some_and(|object| object.is_directory() != is_directory) {
            return;
        }
        if graft.is_latch {
            return self.branch(version).into_iter().for_each(|it| graft.narrow(&mut it.attrs));
        }
        if self.find(version).is_none() {
            self.add_version(graft, &is_logged);
            self.unlogged.extend(graft.glimpse.is_unlogged.then_some(version));
        }
        let is_trusted = graft.is_informed && !self.is_tentative && self.own.is_none();
        let may_move = self.moves == Moves::All && !self.has_step_moved;
        let Some(branch) = self.branch(version) else { return };
        if !is_logged(version) || is_directory && graft.is_new {
            branch.attrs = match is_trusted {
                true => theirs.attrs.clone(),
                false => common_attrs(&branch.attrs, &theirs.attrs, theirs.head.by.uid)
                    .unwrap_or_else(|| branch.attrs.no_wider_than(&theirs.attrs)),
            };
        }
        let from = branch.place.clone();
        if from != theirs.place {
            if !may_move || !covers(&graft.knows, branch.arrival.origin, branch.arrival.lamport) {
                return;
            }
            let left = &branch.guarding.relied_on | &graft.glimpse.barriers.0;
            let passage = Passage { left, entered: graft.glimpse.barriers.0.clone() };
            self.carried
                .extend((from.parent != theirs.place.parent).then_some((from.parent, theirs.place.parent)));
            self.apply(
                version,
                Action::Move { from, to: theirs.place.clone(), pin: false, passage },
                theirs.arrival,
            );
            self.settle_in(theirs);
        }
        if let Some(removal) = theirs.removal() {
            let arrival = Arrival { lamport: removal.lamport, by: removal.by, ..theirs.arrival };
            self.apply(version, Action::Delete { from: theirs.place.clone() }, arrival);
        }
    }

    fn add_version(&mut self, graft: &Graft, is_logged: impl Fn(VersionId) -> bool) {
        let theirs @ Branch { head, place, .. } = &graft.glimpse.branch;
        let arrival =
            Arrival { csn: None, lamport: head.lamport, origin: head.id.origin, index: 0, by: head.by };
        let (body, mtime, is_living) = (head.body.clone(), head.mtime, theirs.removal().is_none());
        if self.object.is_none() && is_living && graft.is_new {
            let attrs = theirs.attrs.clone();
            self.apply(head.id, Action::Create { place: place.clone(), body, mtime, attrs }, arrival);
            self.settle_in(theirs);
        } else if let Some(base) = self.base_of(graft, is_logged).filter(|_| head.id != self.id.0) {
            self.apply(base, Action::Write { version: head.id, body, mtime }, arrival);
        }
        let is_alone = self.object.as_ref().is_some_and(|it| !it.has_forked());
        let holds_name = graft.glimpse.holds_name && graft.is_informed && is_alone;
        let Some(branch) = self.branch(head.id) else { return };
        branch.trail.take_if(|_| branch.place == *place);
        // Other files may pass through the name in the backlog, and its directories may be open for a while.
        let claim = if holds_name { head.lamport.max(theirs.arrival.lamport) } else { head.claim };
        let mut confined_to = &head.confined_to | &graft.glimpse.barriers.0;
        confined_to.extend(graft.glimpse.barriers.1);
        let Version { depth, stored, .. } = branch.head;
        branch.head = Version { depth, stored, dropped: false, claim, confined_to, ..head.clone() };
    }

    /// Has a branch that has just come to its place be there as it is at the source.
    fn settle_in(&mut self, theirs: &Branch) {
        if let Some(branch) = self.branch(theirs.head.id) {
            (branch.arrival, branch.trail) = (theirs.arrival, None);
            (branch.pinned_from, branch.guarding) = (theirs.pinned_from.clone(), theirs.guarding.clone());
        }
    }

    /// The newest version here that a graft's was made from. One that has been deleted begins no fork.
    fn base_of(&self, graft: &Graft, is_logged: impl Fn(VersionId) -> bool) -> Option<VersionId> {
        let glimpse = &graft.glimpse;
        let Some(object) = &self.object else {
            return glimpse.branch.removal().is_none().then_some(self.id.0);
        };
        let is_ancestor = |Version { id, lamport, .. }: &Version| {
            let is_step = self.own.iter().flatten().chain(&self.unlogged).any(|made| made == id);
            let is_known = !is_step && covers(&graft.knows, id.origin, *lamport)
                || id.origin.site == graft.source && !is_logged(*id);
            glimpse.early.contains(id) || is_known && !glimpse.others.contains(id)
        };
        let heads = object.branches.iter().map(|branch| branch.head.clone());
        let head = heads.filter(is_ancestor).max_by_key(|it| it.depth);
        if head.is_some() || glimpse.branch.removal().is_some() {
            return head.map(|it| it.id);
        }
        let logged = View::old_versions_from(self.versions.logged.rows, self.id, None).take(MOST_SEARCHED);
        let old = logged.chain(self.versions.old.iter().cloned()).filter(|old| object.has_superseded(old));
        let newest = old.map(|old| old.version).filter(is_ancestor).max_by_key(|it| it.depth);
        // It has been forgotten, and the rules know what to do about that.
        Some(newest.map_or(self.id.0, |it| it.id))
    }
}

impl Tree<'_> {
    /// What is to be shown of an object that has come to be `logged`. If it has no layer left, it is no longer ahead.
    pub(crate) fn fold_layers(
        &mut self,
        id: ObjectId,
        (logged, is_tentative): (Option<Object>, bool),
        was: Option<&Ahead>,
    ) -> (Option<Object>, Option<Box<Ahead>>) {
        let Some(was) = was else { return (logged, None) };
        let ahead = Ahead { logged, layers: was.layers.clone(), moves: was.moves, ..Ahead::default() };
        let mut fold = Fold::new(&self.view(), id, &ahead, is_tentative);
        ahead.layers.iter().for_each(|number| fold.add(*number, ahead.logged.as_ref()));
        let Fold { object, versions: Versions { old, .. }, carried, has_step_moved, .. } = fold;
        if !carried.is_empty() || has_step_moved && object.as_ref().is_some_and(Object::is_directory) {
            self.txn.put(Table::Meta, moved_key(id), &());
        } else if self.rows().get(Table::Meta, moved_key(id).as_ref()).is_some() {
            self.txn.delete(Table::Meta, moved_key(id));
        }
        (object, Some(Box::new(Ahead { old, carried, ..ahead })).filter(|ahead| !ahead.layers.is_empty()))
    }
}

impl View<'_> {
    /// The operations that do what the graft of this `number` does, on top of the layers before it.
    pub(super) fn ops_of_graft(&self, number: u64, seen: Seen) -> Vec<Op> {
        let record = self.record(seen.object);
        let Some(ahead) = &record.ahead else { return Vec::new() };
        let mut fold = Fold::new(self, seen.object, ahead, record.tentative);
        let layers = ahead.layers.iter().take_while(|it| **it <= number);
        layers.for_each(|number| fold.add(*number, ahead.logged.as_ref()));
        let mut ops = std::mem::take(&mut fold.ops);
        let is_made = ops.first().is_some_and(|op| op.made().is_some());
        if let Some(Branch { attrs, head, .. }) = fold.branch(seen.version).filter(|_| is_made) {
            let is_confined = !head.confined_to.is_empty() && !head.body.is_directory();
            let confine = is_confined.then(|| Action::Confine(head.confined_to.clone()));
            let actions = [Action::ReplaceAttrs(attrs.clone())].into_iter().chain(confine);
            ops.splice(1..1, actions.map(|action| Op { seen, action }));
        }
        ops
    }
}
