//! Other sites' entries that are in the log, and are not shown until the bytes which go with them are here.
//!
//! **An entry waits only for bytes that its own author had, or for what has replaced them.** So a vessel that sails
//! with its bytes hides nobody else's work. An entry is *held* until it is *admitted*, which is for good.
//!
//! | An entry | Is admitted |
//! |---|---|
//! | Any | With or after its origin's earlier entries on the same files, names and [units](hawser_model::Unit), and those that it [names](After::entries) |
//! | One that moves or removes something, is in a unit, or [names versions](After::versions) | Also, once each version that it makes, moves or names is *there*, unless it removes that itself |
//! | One in a git directory, a marked folder or a shapefile | Also, once no [lock](locks) would keep a part of it from showing |
//!
//! A version is there if it has landed, or a later one has whose entry is admitted too. It is also there if the entry
//! that deleted it is admitted too, or if it is missing or forgotten. Entries that need each other are admitted together,
//! or if they are many, in [`stages`].
//!
//! Of a held entry a site shows no version, no move of a file, and no removal. All else applies at once: rights, and what
//! makes or moves a directory. So does the removal of a directory that a held entry has made in a unit, since a program
//! may take its being there for a sign, as git does with `rebase-merge`. The log and the objects go on as ever, so commits know nothing of this.
//! What a held entry replaces or removes stays [alive](super::alive).
//!
//! For example, `git gc` saves a pack and then deletes the loose objects. All those entries are in one unit, so the
//! deletes follow the pack's entry, which needs its bytes. A plain save is never held: it shows when it has landed.
//!
//! Each held entry [watches](watch) what is in its way, and is looked at only when that changes.

mod cut;
mod early;
mod lanes;
mod locks;
mod report;
mod search;
mod stages;
mod stuck;
mod watch;

use std::collections::{BTreeSet, VecDeque};

use hawser_model::{Action, After, Entry, EntryRef, Lamport, Level, ObjectId, Op, Place, Seen, SiteId};
use hawser_rules::{Branch, Dismissal, Version};
use serde::{Deserialize, Serialize};

use crate::storage::{Key, Table, decode_row, load};
use crate::{Admitted, Object, Tree, View};
pub(crate) use early::Early;
pub use report::Held;
use search::Found;
pub(crate) use stuck::Stuck;
use watch::{Blocker, Due};

/// This begins the rows of `Table::Locked` that have the held entries.
const ENTRY_ROW: &[u8] = b"H";

/// One command looks at held entries with so many steps, besides those that it has brought. Ticks go on with the rest.
const STEPS_PER_COMMAND: usize = 512;

/// What an operation does that a site may have to put off.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Step {
    Creates(Seen, Place),
    /// The version seen, and the new one.
    Saves(Seen, Seen),
    Moves(Seen, Place, Place),
    Removes(Seen, Option<Place>),
}

/// The row of a held entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct HeldEntry {
    at: EntryRef,
    steps: Vec<Step>,
    after: After,
    /// Those that it follows and that were held when it was last looked at, oldest first.
    follows: Vec<EntryRef>,
    /// What it watches.
    blockers: Vec<Blocker>,
    /// The superseded versions that are [fetched for its sake](cut).
    pins: Vec<Seen>,
}

/// What a command has done that may let entries through.
#[derive(Default)]
pub(crate) struct Stirred {
    arrived: Vec<EntryRef>,
    /// What it costs to look at each of those once.
    arrived_cost: usize,
    /// Objects with a version that may have come to be there.
    pub objects: BTreeSet<ObjectId>,
    /// Held entries of which some bytes have landed.
    pub stocked: BTreeSet<EntryRef>,
    /// Objects that an entry moves or removes which has been admitted.
    let_through: BTreeSet<ObjectId>,
}

/// What a command has come to show, where the log does not say when or instead of what.
#[derive(Default)]
pub struct Latecomers {
    /// The held entries that it has admitted.
    pub admitted: Vec<EntryRef>,
    /// Versions that have landed though the one before them has not, each with the depth of the last that has.
    pub overtaking: Vec<(Version, Option<u64>)>,
}

impl Stirred {
    pub fn absorb(&mut self, part: Self) {
        self.objects.extend(part.objects);
        self.stocked.extend(part.stocked);
    }
}

impl Step {
    pub fn of(Op { seen, action }: &Op) -> Option<Self> {
        Some(match action {
            Action::Create { place, .. } => Self::Creates(*seen, place.clone()),
            Action::Write { version, .. } => Self::Saves(*seen, Seen { version: *version, ..*seen }),
            Action::Move { from, to, .. } => Self::Moves(*seen, from.clone(), to.clone()),
            Action::Delete { from } => Self::Removes(*seen, Some(from.clone())),
            Action::Absorb => Self::Removes(*seen, None),
            _ => return None,
        })
    }

    /// Those of `steps` that are not for a file which they both make and remove. That is only for the history.
    pub fn lasting(steps: &[Self]) -> Vec<&Self> {
        let removed = steps.iter().filter(|step| matches!(step, Self::Removes(..))).map(Self::seen);
        let mut fleeting = BTreeSet::from_iter(removed.map(|seen| seen.object));
        if !fleeting.is_empty() {
            let created = steps.iter().filter(|step| matches!(step, Self::Creates(..)));
            fleeting = created.map(|step| step.seen().object).filter(|id| fleeting.contains(id)).collect();
        }
        steps.iter().filter(|step| !fleeting.contains(&step.seen().object)).collect()
    }

    pub fn seen(&self) -> Seen {
        let (Self::Creates(seen, _) | Self::Saves(seen, _) | Self::Moves(seen, ..) | Self::Removes(seen, _)) =
            self;
        *seen
    }

    pub fn made(&self) -> Option<Seen> {
        match self {
            Self::Creates(made, _) | Self::Saves(_, made) => Some(*made),
            Self::Moves(..) | Self::Removes(..) => None,
        }
    }

    /// The place that it takes something from.
    pub fn left(&self) -> Option<&Place> {
        match self {
            Self::Moves(_, from, _) | Self::Removes(_, Some(from)) => Some(from),
            _ => None,
        }
    }

    /// That, and the one that it brings something to.
    pub fn places(&self) -> impl Iterator<Item = &Place> {
        let taken = match self {
            Self::Creates(_, place) | Self::Moves(_, _, place) => Some(place),
            _ => None,
        };
        self.left().into_iter().chain(taken)
    }
}

impl HeldEntry {
    /// What a look at it takes from a command's budget.
    fn cost(&self) -> usize {
        1 + self.steps.len()
    }

    /// The versions that must be there.
    fn needs(&self) -> BTreeSet<Seen> {
        let steps = Step::lasting(&self.steps);
        let is_plain = self.after.units.is_empty()
            && self.after.versions.is_empty()
            && steps.iter().all(|step| step.made().is_some());
        if is_plain {
            return BTreeSet::new();
        }
        let (removals, others): (Vec<_>, Vec<_>) =
            steps.into_iter().partition(|step| matches!(step, Step::Removes(..)));
        let own = others.into_iter().map(|step| step.made().unwrap_or(step.seen()));
        let mut needs = BTreeSet::from_iter(own.chain(self.after.versions.iter().copied()));
        removals.into_iter().for_each(|step| _ = needs.remove(&step.seen()));
        needs
    }
}

impl View<'_> {
    /// Whether an entry is in the log, and has yet to be admitted.
    pub fn is_held(&self, entry: EntryRef) -> bool {
        self.header.totals.held_entries > 0 && self.rows.get(Table::Locked, key(entry).as_ref()).is_some()
    }

    /// Whether an entry is held, and changes a unit.
    pub fn is_held_in_unit(&self, entry: EntryRef) -> bool {
        self.held_entry(entry).is_some_and(|held| !held.after.units.is_empty())
    }

    /// The oldest entry of a site that is held, of those from `since` on.
    pub fn first_held(&self, site: SiteId, since: Lamport) -> Option<EntryRef> {
        self.held_of(site, since).next().map(|held| held.at)
    }

    /// Whether a version, or one made from it, is shown or has been seen to be deleted. Only such a one is forgotten.
    pub fn has_shown(&self, seen: Seen) -> bool {
        let record = self.decoded(seen.object);
        let Some(object) = record.admitted_object() else { return true };
        let position = self.find(object, seen).map(|found| found.position());
        position.is_none_or(|position| record.has_admitted(position) || object.is_dismissed(position))
    }

    /// The branch that a version is on, without the moves and removals that are held. Users here act on that.
    pub fn admitted_branch_of(&self, seen: Seen) -> Option<Branch> {
        let record = self.decoded(seen.object);
        let object = record.admitted_object()?;
        Some(object.branches[self.find(object, seen)?.branch].clone())
    }

    /// What [`Tree::replace`] takes to show `id` as `object`. Call it before any object is replaced, since
    /// directories may be inside each other until all have been.
    pub fn admitted_as(&self, id: ObjectId, object: Object) -> Admitted {
        let old = self.decoded(id);
        let mut behind = old.admitted.as_ref().map(|it| it.behind.clone()).unwrap_or_default();
        behind.extend(old.shown().iter().flat_map(|face| self.barriers(face.place.parent)));
        Admitted { object, behind }
    }

    fn held_entry(&self, at: EntryRef) -> Option<HeldEntry> {
        load(self.rows, Table::Locked, key(at))
    }

    fn held_of(&self, site: SiteId, since: Lamport) -> impl Iterator<Item = HeldEntry> {
        let (prefix, is_any) = (site_prefix(site), self.header.totals.held_entries > 0);
        let from = prefix.clone().number(since.0);
        let rows = is_any.then(|| self.rows.scan(Table::Locked, prefix.as_ref(), from.as_ref()));
        rows.into_iter().flatten().map(|(_, row)| decode_row(Table::Locked, &row))
    }

    /// The entry that has made `delete` of the object `id`, if that is held. Two lives of a site may have used its timestamp.
    pub(super) fn held_delete(&self, id: ObjectId, delete: Dismissal) -> Option<EntryRef> {
        let prefix = site_prefix(delete.by.site).number(delete.lamport.0);
        let rows = self.rows.scan(Table::Locked, prefix.as_ref(), prefix.as_ref());
        let removes_it = |step: &Step| matches!(step, Step::Removes(seen, _) if seen.object == id);
        let mut entries = rows.map(|(_, row)| decode_row::<HeldEntry>(Table::Locked, &row));
        entries.find(|held| held.steps.iter().any(removes_it)).map(|held| held.at)
    }

    fn is_plainly_there(&self, seen: Seen) -> bool {
        let record = self.decoded(seen.object);
        let found = record.object.as_ref().and_then(|object| self.find(object, seen));
        found.is_some_and(|found| record.has_admitted(found.position()))
    }
}

impl Tree<'_> {
    /// Call it for each entry of another origin, before that is applied. [`Self::admit`] must follow.
    pub fn hold_if_early(&mut self, entry: &Entry) {
        let (at, steps) = (EntryRef::from(entry), Vec::from_iter(entry.ops.iter().filter_map(Step::of)));
        let after = entry.after().cloned().unwrap_or_default();
        let (follows, blockers, pins) = Default::default();
        let mut held = HeldEntry { at, steps, after, follows, blockers, pins };
        let (view, needs) = (self.view(), held.needs());
        let waiting = self.header.totals.held_entries + self.header.totals.frozen;
        let is_plain = needs.is_empty() && entry.after().is_none() && waiting == 0;
        if is_plain && self.touched.early.is_empty() || held.steps.is_empty() {
            return;
        } else if view.level() < Level::ARRIVALS {
            return self.touched.early.push(Early { site: at.origin.site, steps: held.steps, needs });
        }
        held.follows = view.predecessors(&held);
        let is_new = |seen: &Seen| held.steps.iter().any(|step| step.made() == Some(*seen));
        if held.follows.is_empty()
            && needs.iter().all(|seen| !is_new(seen) && view.is_plainly_there(*seen))
            && view.lock_in_way_of(&held).is_none()
        {
            return self.note_witnessed(&held);
        }
        self.join_lanes(&held);
        self.put_held(&held);
        self.header.totals.held_entries += 1;
        self.touched.stirred.arrived.push(at);
        self.touched.stirred.arrived_cost += held.cost();
    }

    /// Admits what the command has let through, and if it `may_catch_up`, some of what earlier ones had no time for.
    /// Returns the objects whose moves and removals must now be worked out again.
    pub fn admit(&mut self, may_catch_up: bool) -> BTreeSet<ObjectId> {
        let Stirred { arrived, arrived_cost, objects, stocked, .. } =
            std::mem::take(&mut self.touched.stirred);
        let watched =
            self.view().map(&Vec::from_iter(objects), |view, id| view.watchers_of(Blocker::Object(*id)));
        let mut due = VecDeque::from_iter(arrived.iter().copied().map(Due::Entry));
        due.extend(watched.into_iter().flatten());
        let (budget, mut spent) = (STEPS_PER_COMMAND + 2 * (arrived_cost + due.len()), 0);
        while spent < budget
            && let Some(next) = due.pop_front().or_else(|| may_catch_up.then(|| self.take_overdue())?)
        {
            spent += self.entry_of(next, &mut due).map_or(1, |entry| self.look_at(entry, &mut due));
        }
        self.put_off(due);
        self.keep_cuts(&arrived, &stocked);
        // Admitting stirs objects too, but whoever could gain by that has been woken, or waits for something else as well.
        std::mem::take(&mut self.touched.stirred).let_through
    }

    /// Admits up to `limit` entries, whatever they wait for. A state that is being adopted has no entries to keep in order with.
    /// Returns the same as [`Self::admit`].
    pub fn admit_regardless(&mut self, limit: usize) -> BTreeSet<ObjectId> {
        let rows = self.rows().scan(Table::Locked, ENTRY_ROW, ENTRY_ROW).take(limit);
        let entries = Vec::from_iter(rows.map(|(_, row)| decode_row(Table::Locked, &row)));
        for held in entries {
            let HeldEntry { steps, after, .. } = &held;
            self.note_adopted(
                steps.iter().map(Step::seen).chain(after.versions.clone()).map(|seen| seen.object),
            );
            self.let_through(held, &mut VecDeque::new());
        }
        std::mem::take(&mut self.touched.stirred.let_through)
    }

    /// Returns what that has cost.
    fn look_at(&mut self, at: EntryRef, due: &mut VecDeque<Due>) -> usize {
        let view = self.view();
        let Some(mut held) = view.held_entry(at) else { return 1 };
        let mut spent = held.cost();
        while held.follows.pop_if(|earlier| !view.is_held(*earlier)).is_some() {}
        // Should the two need each other, the earlier one finds that out.
        let blockers = match held.follows.last() {
            Some(earlier) => vec![Blocker::Entry(*earlier)],
            None => match view.search(at, &mut spent) {
                Found::Group(group) => {
                    group.into_iter().for_each(|held| self.let_through(held, due));
                    return spent;
                }
                Found::TooMany(met) => self.begin_stage(&mut held, &met),
                Found::Lack(want) => {
                    want.stranded.into_iter().for_each(|seen| self.pin(seen, &mut held));
                    let locks = want.locks.into_iter().map(Blocker::Lock);
                    want.objects.into_iter().map(Blocker::Object).chain(locks).collect()
                }
            },
        };
        self.watch(&mut held, blockers);
        self.put_held(&held);
        spent
    }

    fn let_through(&mut self, mut held: HeldEntry, due: &mut VecDeque<Due>) {
        self.txn.retract(Table::Locked, key(held.at).as_ref());
        self.watch(&mut held, Vec::new());
        self.leave_lanes(&held);
        self.note_witnessed(&held);
        self.unpin(&held);
        due.extend(self.view().watchers_of(Blocker::Entry(held.at)));
        for step in &held.steps {
            step.made().into_iter().for_each(|made| self.show_landed(made));
            let id = step.seen().object;
            let is_kept_now = || {
                let record = self.view().decoded(id);
                record.admitted.is_some() && record.is_removed_directory()
            };
            if step.made().is_none() || is_kept_now() {
                self.touched.stirred.let_through.insert(id);
            }
        }
        self.header.totals.held_entries -= 1;
        self.touched.latecomers.admitted.push(held.at);
    }

    /// Call it after [`Self::admit`].
    pub fn take_latecomers(&mut self) -> Latecomers {
        std::mem::take(&mut self.touched.latecomers)
    }

    fn show_landed(&mut self, made: Seen) {
        let old = self.view().decoded(made.object);
        if let Some(held) = old.landed.iter().find(|it| it.version == made.version && it.is_held) {
            let mut record = super::record::Record::clone(&old);
            record.admit(made.version);
            // One that [puts back](Self::land_again) what was shown has its number, which a save here may have taken along since.
            let rivals = if old.sketch.is_some() { &old.landed } else { &record.landed };
            if rivals.iter().any(|it| it.ino == held.ino && it.version != held.version) {
                let admitted = record.landed.iter_mut().filter(|it| it.version == held.version);
                admitted.for_each(|it| it.ino = self.header.next_ino());
            }
            self.exchange(made.object, &old, record);
        }
    }

    fn put_held(&mut self, held: &HeldEntry) {
        self.txn.put(Table::Locked, key(held.at), held);
    }
}

fn site_prefix(site: SiteId) -> Key {
    Key::new().bytes(ENTRY_ROW).bytes(&site.0.to_be_bytes())
}

fn key(EntryRef { lamport, origin }: EntryRef) -> Key {
    site_prefix(origin.site).number(lamport.0).bytes(&origin.nonce.to_be_bytes())
}
