//! Holding this site's entries back while they depend on grafts, and dropping layers once the log has caught up.
//!
//! Steps are logged in the order in which they were made. Other entries pass them only if that exposes nothing:
//! Kari cleans a file that she has seen early and then opens its folder, so the opening waits too.

use std::collections::BTreeSet;

use hawser_model::{Action, AttrChange, Lamport, ObjectId, Op, Seen, SiteId, VersionId};
use hawser_rules::{Arrival, Stamp};
use serde::{Deserialize, Serialize};

use super::{Glimpse, Graft, Moves, STEP_ROW, Step, Tips, covers_all, include, key};
use crate::storage::Table;
use crate::{Journal, Tree, View};

/// With more steps than this in all, or on one object, the site stops waiting for the log.
const MAX_STEPS: u64 = 4096;
const MAX_LAYERS: usize = 256;

/// How many layers one command drops, of each kind.
const SLICE: usize = 256;

/// Whether the entry that is being written waits as a step.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Gate {
    IfItMust,
    /// It has waited already.
    Open,
    /// It is a part of a draft that must.
    Shut,
}

/// How far the log has come.
pub struct Reached {
    /// The entries that it holds.
    pub held: Tips,
    /// For each origin, the greatest serial of a version that has been forgotten.
    pub forgotten: Vec<VersionId>,
    /// No more of this site's own entries are expected to come back.
    pub has_heard: bool,
}

/// What a site's log will come to have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prospect {
    /// The entries that it holds, or shows early.
    tips: Tips,
    /// The versions that its steps make.
    unlogged: BTreeSet<VersionId>,
}

impl Reached {
    /// Whether every site would take an entry that names this version, though none knows it.
    fn has_forgotten(&self, glimpse: &Glimpse) -> bool {
        !glimpse.branch.head.body.is_directory() && self.may_have_forgotten(glimpse.seen())
    }

    fn may_have_forgotten(&self, seen: Seen) -> bool {
        self.is_old(seen.version) && self.is_old(seen.object.0)
    }

    fn is_old(&self, id: VersionId) -> bool {
        self.forgotten.iter().any(|last| last.origin == id.origin && last.serial >= id.serial)
    }
}

/// The directories into which an operation puts something.
fn target(op: &Op) -> Option<ObjectId> {
    match &op.action {
        Action::Create { place, .. } | Action::Move { to: place, .. } | Action::Guard { place, .. } => {
            Some(place.parent)
        }
        _ => None,
    }
}

/// Whether an operation on a directory can change who reaches what is in it.
fn may_expose(op: &Op) -> bool {
    match &op.action {
        Action::SetAttrs(changes) => changes.iter().any(|it| !matches!(it, AttrChange::Mtime(_))),
        Action::Move { .. } | Action::SetAccess(_) | Action::ReplaceAttrs(_) | Action::Delete { .. } => true,
        _ => false,
    }
}

impl View<'_> {
    /// See [`Prospect`]. The log has the entries `held`.
    pub fn prospect(&self, mut held: Tips) -> Prospect {
        for (_, Graft { needs, knows, .. }) in self.grafts() {
            // Only what their sources held, or two sites could wait for ever on each other's word.
            let sure = needs.into_iter().filter(|(origin, lamport)| super::covers(&knows, *origin, *lamport));
            sure.for_each(|(origin, lamport)| include(&mut held, origin, lamport));
        }
        let made = self.steps().flat_map(|(_, step)| step.ops).filter_map(|op| op.made());
        Prospect { tips: held, unlogged: made.map(|seen| seen.version).collect() }
    }

    /// The grafts from `source`, up to the number `last`, whose entries it no longer has, by its later `prospect`.
    pub fn lost_grafts(&self, (source, last): (SiteId, u64), prospect: &Prospect, held: &Tips) -> Vec<u64> {
        let mut both = prospect.tips.clone();
        held.iter().for_each(|(origin, lamport)| include(&mut both, *origin, *lamport));
        let its_own =
            Tips::from_iter(prospect.tips.clone().into_iter().filter(|(origin, _)| origin.site == source));
        let has_come_whole = covers_all(held, &its_own);
        let is_lost = |Graft { glimpse, needs, .. }: &Graft| {
            let (head, is_logged) = (&glimpse.branch.head, self.is_logged(glimpse.seen()));
            if glimpse.is_unlogged && !is_logged {
                return has_come_whole && !prospect.unlogged.contains(&head.id);
            }
            // Its own entry may be on its way, though another of its preview's is lost.
            let has = |tips| super::covers(tips, head.id.origin, head.lamport);
            !covers_all(&both, needs) && (is_logged || has(held) || !has(&its_own))
        };
        let earlier = self.grafts().take_while(|(number, _)| *number <= last);
        earlier
            .filter(|(_, graft)| graft.source == source && is_lost(graft))
            .map(|(number, _)| number)
            .collect()
    }

    /// Some of the grafts that the log has caught up with, unless [`Tree::release`] would do nothing.
    pub fn due_grafts(&self, reached: &Reached) -> Option<Vec<u64>> {
        let has_come = |it: &Graft| self.is_due(it, reached) || self.reissue_of(it, &reached.held).is_some();
        let due = self.grafts().filter(|(_, graft)| has_come(graft)).map(|(number, _)| number);
        let due = Vec::from_iter(due.take(SLICE));
        (!due.is_empty()
            || self.ready_step(reached).is_some()
            || self.due_echoes().next().is_some()
            || self.due_suspects(&reached.held).next().is_some())
        .then_some(due)
    }

    /// The grafts for which steps are waiting.
    pub fn awaited_grafts(&self) -> Vec<(u64, SiteId)> {
        let named = BTreeSet::from_iter(self.steps().flat_map(|(_, step)| self.named_by(&step.ops)));
        named
            .into_iter()
            .flat_map(|id| self.grafts_of(id))
            .map(|(number, graft)| (number, graft.source))
            .collect()
    }

    /// Whether so many steps are waiting that their grafts should be adopted.
    pub fn has_too_many_steps(&self) -> bool {
        self.lead().steps > MAX_STEPS
            || BTreeSet::from_iter(self.objects_with_steps())
                .into_iter()
                .any(|id| self.layers_of(id).len() > MAX_LAYERS)
    }

    fn is_due(&self, Graft { glimpse, needs, .. }: &Graft, reached: &Reached) -> bool {
        // A version that still waits at its source may seem forgotten, since later ones pass it.
        covers_all(&reached.held, needs) && (!glimpse.is_unlogged || self.is_logged(glimpse.seen()))
    }

    /// The objects of `ops`, and the others that they depend on.
    fn named_by(&self, ops: &[Op]) -> BTreeSet<ObjectId> {
        let rivals = ops.iter().flat_map(|op| self.rivals_ahead(op));
        ops.iter().map(|op| op.seen.object).chain(self.directories_of(ops)).chain(rivals).collect()
    }

    /// The objects with layers from which `op` claims a name. The later claim wins, so it must follow their entries.
    fn rivals_ahead(&self, Op { seen, action }: &Op) -> Vec<ObjectId> {
        let claims = matches!(action, Action::Claim { .. });
        let faces = claims.then(|| self.record(seen.object).faces(seen.object)).into_iter().flatten();
        let claimed = faces.filter(|face| face.seen == *seen && self.is_rooted(face.place.parent));
        let tenants = claimed.flat_map(|face| self.tenants_at(&face.place)).map(|it| it.object);
        tenants.filter(|id| self.is_ahead(*id)).collect()
    }

    /// The directories whose places `ops` depend on.
    fn directories_of(&self, ops: &[Op]) -> BTreeSet<ObjectId> {
        let mut named = BTreeSet::new();
        for op in ops {
            named.extend(target(op));
            let moves_directory = matches!(op.action, Action::Move { .. })
                && self.object(op.seen.object).is_some_and(|it| it.is_directory());
            let above = target(op).filter(|_| moves_directory).into_iter().flat_map(|it| self.lineage(it));
            named.extend(above.map(|(id, _)| id));
        }
        named
    }

    /// A step, and the rest of its draft, which is cut around another user's deletes. Only those have adjacent numbers.
    pub(super) fn with_later_parts(&self, first: (u64, Step)) -> impl Iterator<Item = (u64, Step)> {
        std::iter::successors(Some(first), |(number, step)| {
            let next = self.step(number + 1).filter(|next| next.arrival.by.uid != step.arrival.by.uid)?;
            Some((number + 1, next))
        })
    }

    fn ready_step(&self, reached: &Reached) -> Option<(u64, Step)> {
        self.steps().next().filter(|first @ (number, step)| {
            // A later graft may itself wait for this step, so that counts only if the entry could not do without it.
            let waits = |(_, Step { ops, .. }): (u64, Step)| {
                self.named_by(&ops).into_iter().any(|id| {
                    let is_lacked = ops.iter().any(|op| op.seen.object == id || target(op) == Some(id))
                        && self.logged().object(id).is_none()
                        && id.0.origin.site != self.site();
                    self.grafts_of(id).any(|(graft, _)| graft < *number || is_lacked)
                })
            };
            (reached.has_heard || step.arrival.origin == self.origin())
                && !self.with_later_parts((*first).clone()).any(waits)
        })
    }

    /// A step's operations. If a file was adopted whole after some versions of it had been forgotten, no site would take
    /// those under its new id. A save on one is then made on the file's first version, and anything else is left out.
    fn loggable(&self, step: &Step) -> Vec<Op> {
        let (mut ops, mut made) = (step.ops.clone(), Vec::new());
        ops.retain_mut(|op| {
            made.extend(op.made());
            let is_void = op.seen.object.0.origin == self.origin()
                && !made.contains(&op.seen)
                && !self.is_logged(op.seen);
            if is_void {
                op.seen.version = op.seen.object.0;
            }
            !is_void || op.made().is_some()
        });
        ops
    }

    /// Whether an entry of `ops` must wait.
    fn must_wait(&self, ops: &[Op]) -> bool {
        let differs = |seen: Seen| {
            let facts = |view: &View| {
                let directory = view.branch_of(seen).filter(|it| it.head.body.is_directory())?;
                directory.removal().is_none().then_some((directory.place, directory.attrs))
            };
            self.record(seen.object).ahead.is_some()
                && (self.has_steps(seen.object)
                    || facts(self).is_none()
                    || facts(self) != facts(&self.logged()))
        };
        // Grafts that come to nothing just now may not once the log has the directory elsewhere.
        let wakes_grafts = |op: &Op| {
            matches!(op.action, Action::Move { .. } | Action::Delete { .. })
                && self.grafts_of(op.seen.object).next().is_some()
        };
        let directories = &self.directories_of(ops) - &ops.iter().map(|op| op.seen.object).collect();
        ops.iter().any(|op| differs(op.seen) || wakes_grafts(op) || !self.rivals_ahead(op).is_empty())
            || directories.into_iter().any(|id| {
                // A file may go into a directory that has only been moved early, since that has crossed no barrier.
                let moves = ops.iter().any(|op| matches!(op.action, Action::Move { .. }));
                let seen = Seen { object: id, version: id.0 };
                self.is_early(seen) || moves && differs(seen)
            })
            || self.lead().steps > 0 && ops.iter().any(|op| self.bears_on_steps(op))
    }

    /// Whether `op` is beneath a directory that a step has changed, or may expose what a step has changed.
    fn bears_on_steps(&self, op: &Op) -> bool {
        let parents = |id| self.object(id).into_iter().flat_map(|it| it.branches).map(|it| it.place.parent);
        let mut above = target(op).into_iter().chain(parents(op.seen.object)).flat_map(|it| self.lineage(it));
        let is_directory = || self.object(op.seen.object).is_some_and(|it| it.is_directory());
        let has_steps_beneath = || {
            let logged = self.logged();
            let states = BTreeSet::from_iter(self.objects_with_steps())
                .into_iter()
                .flat_map(|id| [self.object(id), logged.object(id)]);
            let parents =
                BTreeSet::from_iter(states.flatten().flat_map(|it| it.branches).map(|it| it.place.parent));
            parents.into_iter().any(|parent| self.lies_in(parent, op.seen.object))
        };
        above.any(|(id, _)| self.has_steps(id)) || may_expose(op) && is_directory() && has_steps_beneath()
    }
}

impl Tree<'_> {
    /// Keeps `ops` as a step if the log cannot take them yet, and otherwise returns them. Its greatest timestamp is `latest`.
    pub fn hold_back_entry(&mut self, uid: u32, ops: Vec<Op>, latest: Lamport) -> Option<Vec<Op>> {
        if self.gate_for(&ops) != Gate::Shut {
            return Some(ops);
        }
        let (origin, lamport) = (self.header.origin, Lamport(latest.max(self.header.lead.lamport).0 + 1));
        let by = Stamp { site: origin.site, uid, seconds: self.now.parts().0 };
        let step = Step { ops, arrival: Arrival { csn: None, lamport, origin, index: 0, by } };
        let moves = step.ops.iter().filter(|op| matches!(op.action, Action::Move { .. }));
        moves.for_each(|op| self.drop_moves_taken_back(op.seen.object));
        let number = self.header.next_serial();
        self.txn.put(Table::Meta, key(STEP_ROW, number), &step);
        (self.header.lead.steps, self.header.lead.lamport) = (self.header.lead.steps + 1, lamport);
        for id in step.objects() {
            self.edit_layers(id, |ahead| ahead.layers.push(number));
            self.refold(id);
        }
        self.break_cycles();
        None
    }

    /// A directory whose steps had closed a cycle is being moved again, from where it is shown. That move replaces theirs.
    fn drop_moves_taken_back(&mut self, id: ObjectId) {
        let Some(ahead) = self.view().record(id).ahead.filter(|it| it.moves == Moves::None) else { return };
        for number in ahead.layers {
            let Some(mut step) = self.view().step(number) else { continue };
            let mut is_moved = false;
            step.ops.retain(|op| match op.action {
                _ if op.seen.object != id => true,
                Action::Move { .. } => {
                    is_moved = true;
                    false
                }
                Action::Guard { .. } => !is_moved,
                _ => true,
            });
            self.txn.put(Table::Meta, key(STEP_ROW, number), &step);
            if !step.objects().contains(&id) {
                self.edit_layers(id, |ahead| ahead.layers.retain(|it| *it != number));
            }
        }
        self.edit_layers(id, |ahead| ahead.moves = Moves::Steps);
    }

    /// The gate for all parts of a draft that has `ops`.
    pub(crate) fn gate_for(&self, ops: &[Op]) -> Gate {
        let asks = self.gate == Gate::IfItMust && self.header.lead.has_layers();
        if asks && self.view().must_wait(ops) { Gate::Shut } else { self.gate }
    }

    pub(super) fn log_at_once(&mut self, uid: u32, ops: Vec<Op>, journal: &mut dyn Journal) {
        let gate = std::mem::replace(&mut self.gate, Gate::Open);
        journal.append(self, uid, ops);
        self.gate = gate;
    }

    /// Drops those of `grafts` that the log has caught up with, and logs the steps that no longer wait.
    /// Returns the versions that have landed early, and that the log now has.
    pub fn release(&mut self, grafts: &[u64], reached: &Reached, journal: &mut dyn Journal) -> Vec<Seen> {
        let mut landed = Vec::new();
        self.follow_reissued(grafts, &reached.held);
        for &number in grafts {
            let view = self.view();
            let Some(graft) = view.graft(number).filter(|graft| view.is_due(graft, reached)) else {
                continue;
            };
            let seen = graft.glimpse.seen();
            if view.is_logged(seen) && !graft.is_latch {
                landed.extend(
                    view.record(seen.object)
                        .landed
                        .iter()
                        .any(|it| it.version == seen.version)
                        .then_some(seen),
                );
                self.remove_graft(number, seen.object);
            } else if graft.is_latch || reached.has_forgotten(&graft.glimpse) {
                self.remove_graft(number, seen.object);
            } else {
                // It was not true.
                self.adopt(&[number], false, journal);
            }
            self.break_cycles();
        }
        self.log_steps(reached, SLICE, journal);
        self.settle_suspects(&reached.held, SLICE, journal);
        self.silence_echoes(SLICE, journal);
        landed
    }

    /// Of `grafts` that no longer wait at their source, drops those that may have been logged and then forgotten.
    /// What has been worked on here stays, since its version may never have been logged.
    pub fn drop_forgotten(&mut self, grafts: &[u64], reached: &Reached) {
        for &number in grafts {
            let view = self.view();
            let Some(Graft { glimpse, needs, .. }) = view.graft(number) else { continue };
            if covers_all(&reached.held, &needs)
                && reached.has_forgotten(&glimpse)
                && !view.has_steps(glimpse.object)
                && view.record(glimpse.object).draft().is_none()
            {
                self.remove_graft(number, glimpse.object);
                self.break_cycles();
            }
        }
    }

    /// Logs all steps now, adopting whatever they wait for. With `every_graft`, nothing is left ahead of the log.
    pub fn flush_steps(&mut self, every_graft: bool, journal: &mut dyn Journal) {
        let view = self.view();
        let grafts = if every_graft { view.graft_sources().collect() } else { view.awaited_grafts() };
        self.adopt(&Vec::from_iter(grafts.into_iter().map(|(number, _)| number)), true, journal);
        let reached = Reached { held: Tips::new(), forgotten: Vec::new(), has_heard: true };
        self.log_steps(&reached, usize::MAX, journal);
    }

    fn log_steps(&mut self, reached: &Reached, most: usize, journal: &mut dyn Journal) {
        for _ in 0..most {
            let Some((number, step)) = self.view().ready_step(reached) else { return };
            if step.arrival.origin == self.header.origin {
                let waited = self.now.parts().0.abs_diff(step.arrival.by.seconds);
                let is_late = waited >= self.view().retention().as_secs();
                self.reissue_directories(&step, |id| is_late || reached.is_old(id));
                let step = self.view().step(number).expect("it has only been given other ids");
                self.end_step(number, &step, Some(journal));
                continue;
            }
            // These rows may be a backup, and the life that made the steps may have logged some.
            self.follow_own_steps(&reached.held);
            let view = self.view();
            let is_back = |step: &Step| step.ops.iter().filter_map(Op::made).any(|made| view.is_logged(made));
            let last_back = view.steps().filter(|(_, step)| is_back(step)).last().map(|(number, _)| number);
            let earlier = Vec::from_iter(view.steps().take_while(|(number, _)| Some(*number) <= last_back));
            let mut uncovered = BTreeSet::new();
            for (number, step) in earlier.into_iter().rev() {
                // One whose versions have come back under other ids is repeated, if anything depends on these.
                let view = self.view();
                let is_back = step.ops.iter().filter_map(Op::made).any(|made| view.is_logged(made));
                let is_known = |made| view.is_logged(made) || is_back && reached.may_have_forgotten(made);
                let is_needed = |made: Seen| !is_known(made) && view.is_in_use(made, number);
                if !step.ops.iter().filter_map(Op::made).any(is_needed) {
                    self.end_step(number, &step, None);
                    uncovered.extend(step.objects());
                }
            }
            uncovered.into_iter().for_each(|id| self.land_uncovered(id));
            self.reissue_steps();
        }
    }

    fn end_step(&mut self, number: u64, step: &Step, journal: Option<&mut dyn Journal>) {
        self.txn.delete(Table::Meta, key(STEP_ROW, number));
        for id in step.objects() {
            self.edit_layers(id, |ahead| ahead.layers.retain(|it| *it != number));
        }
        if let Some(journal) = journal {
            self.log_at_once(step.arrival.by.uid, self.view().loggable(step), journal);
        }
        step.objects().into_iter().for_each(|id| self.refold(id));
        self.count(|lead| lead.steps -= 1);
        self.break_cycles();
    }
}
