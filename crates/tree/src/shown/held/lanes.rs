//! Which entries an entry follows.
//!
//! Entries that touch the same file, name or unit are in one *lane*. A receiver can tell which of one origin's come first,
//! and keeps the *tip* of each lane while that is held. It cannot tell what an author was shown of other origins' entries:
//! a timestamp proves nothing. So each site remembers the last that it has *witnessed* in a lane, and names it in its next.

use std::collections::BTreeSet;

use hawser_model::{Entry, EntryRef, Lamport, ObjectId, Origin, Place, Unit, codec};
use serde::{Deserialize, Serialize};

use super::{HeldEntry, Step};
use crate::storage::{Key, Table, decode_row, load};
use crate::{Tree, View};

/// These begin the rows of `Table::Locked` that have the tips, and what has been witnessed.
const TIP_ROW: &[u8] = b"T";
const WITNESSED_ROW: &[u8] = b"S";

/// Files and names share so many rows for what has been witnessed. An entry that has been pushed out is long past.
const WITNESSED_SLOTS: u64 = 1 << 18;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(super) enum Lane {
    Object(ObjectId),
    /// A directory, and the key of a name.
    Name(ObjectId, Vec<u8>),
    Unit(Unit),
}

/// An origin's last held entry in a lane.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Tip {
    pub last: Lamport,
    /// The entry up to which the lane is [being fetched](super::cut).
    pub cut: Option<Lamport>,
}

/// The entries that a site's next in a lane must follow: at most one of each origin.
#[derive(Default, Serialize, Deserialize)]
struct Witnessed {
    /// Of the lane, which may share its row with others.
    hash: u64,
    entries: Vec<EntryRef>,
}

impl Lane {
    pub(super) fn tip_key(&self, origin: Origin) -> Key {
        let key = Key::new().bytes(TIP_ROW).origin(origin);
        match self {
            Self::Object(id) => key.bytes(b"o").version(id.0),
            Self::Name(directory, name) => key.bytes(b"n").version(directory.0).bytes(name),
            Self::Unit(unit) => key.bytes(b"u").number(unit.0),
        }
    }

    /// The row for what has been witnessed, and the lane's hash.
    fn slot(&self) -> (Key, u64) {
        let (key, hash) = (Key::new().bytes(WITNESSED_ROW), codec::short_hash(self));
        match self {
            Self::Unit(unit) => (key.bytes(b"u").number(unit.0), hash),
            _ => (key.number(hash % WITNESSED_SLOTS), hash),
        }
    }
}

impl View<'_> {
    pub(super) fn lanes_of(&self, steps: &[Step], units: &[Unit]) -> BTreeSet<Lane> {
        let objects = steps.iter().map(|step| Lane::Object(step.seen().object));
        let names = steps.iter().flat_map(Step::places).map(|place| self.lane_at(place));
        objects.chain(names).chain(units.iter().copied().map(Lane::Unit)).collect()
    }

    /// The held entries that one which has just arrived follows, oldest first.
    pub(super) fn predecessors(&self, held: &HeldEntry) -> Vec<EntryRef> {
        if self.header.totals.held_entries == 0 {
            return Vec::new();
        }
        let origin = held.at.origin;
        let lanes = self.lanes_of(&held.steps, &held.after.units);
        let mut tips = Vec::from_iter(lanes.iter().filter_map(|lane| self.tip(lane, origin)));
        // A directory goes after all that has left it.
        for step in held.steps.iter().filter(|step| matches!(step, Step::Removes(..))) {
            let id = step.seen().object;
            if step.seen().version == id.0
                && self.decoded(id).object.as_ref().is_none_or(|it| it.is_directory())
            {
                let prefix = Lane::Name(id, Vec::new()).tip_key(origin);
                let rows = self.rows.scan(Table::Locked, prefix.as_ref(), prefix.as_ref());
                tips.extend(rows.map(|(_, row)| decode_row::<Tip>(Table::Locked, &row)));
            }
        }
        let own = tips.into_iter().map(|tip| EntryRef { lamport: tip.last, origin });
        // Entries that followed each other in a circle would wait for ever.
        let named = held.after.entries.iter().filter(|it| it.lamport < held.at.lamport && self.is_held(**it));
        BTreeSet::from_iter(own.chain(named.copied())).into_iter().collect()
    }

    /// Reads the rows that taking in `entry` will begin with, so that a store which has a cache has them at hand.
    pub fn read_ahead(&self, entry: &Entry) {
        entry
            .changes()
            .for_each(|(_, op)| drop(self.rows.get(Table::Objects, Key::of(op.seen.object).as_ref())));
        if self.header.totals.held_entries > 0 {
            for lane in self.lanes_of(&Vec::from_iter(entry.ops.iter().filter_map(Step::of)), &[]) {
                self.tip(&lane, entry.id.origin);
            }
        }
    }

    pub(super) fn tip(&self, lane: &Lane, origin: Origin) -> Option<Tip> {
        load(self.rows, Table::Locked, lane.tip_key(origin))
    }

    fn lane_at(&self, place: &Place) -> Lane {
        Lane::Name(place.parent, self.key(&place.name).into_owned())
    }

    fn witnessed(&self, lane: &Lane) -> Vec<EntryRef> {
        let (key, hash) = lane.slot();
        let row = load::<Witnessed>(self.rows, Table::Locked, key);
        row.filter(|row| row.hash == hash).unwrap_or_default().entries
    }

    /// The lanes in which any entry may have to wait for these `steps`. In the others only their versions matter.
    fn lanes_changed(&self, steps: &[Step]) -> BTreeSet<Lane> {
        let objects =
            steps.iter().filter(|step| step.made().is_none()).map(|step| Lane::Object(step.seen().object));
        objects.chain(steps.iter().filter_map(Step::left).map(|place| self.lane_at(place))).collect()
    }
}

impl Tree<'_> {
    pub(super) fn join_lanes(&mut self, held: &HeldEntry) {
        let lanes = self.view().lanes_of(&held.steps, &held.after.units);
        let cut = (!held.follows.is_empty()).then(|| self.view().cut_of(&lanes, held.at.origin)).flatten();
        for lane in lanes {
            self.txn.put(Table::Locked, lane.tip_key(held.at.origin), &Tip { last: held.at.lamport, cut });
        }
    }

    pub(super) fn leave_lanes(&mut self, held: &HeldEntry) {
        for lane in self.view().lanes_of(&held.steps, &held.after.units) {
            if self.view().tip(&lane, held.at.origin).is_some_and(|tip| tip.last == held.at.lamport) {
                self.txn.retract(Table::Locked, lane.tip_key(held.at.origin).as_ref());
            }
        }
    }

    /// Call it when another origin's entry comes to be shown.
    pub(super) fn note_witnessed(&mut self, held: &HeldEntry) {
        for lane in held.after.units.iter().copied().map(Lane::Unit) {
            let mut entries = self.view().witnessed(&lane);
            entries.retain(|it| {
                !held.after.entries.contains(it) && (it.origin != held.at.origin || *it > held.at)
            });
            entries.extend(entries.iter().all(|it| it.origin != held.at.origin).then_some(held.at));
            self.put_witnessed(&lane, entries);
        }
        if held.after != Default::default() || !held.needs().is_empty() {
            self.view()
                .lanes_changed(&held.steps)
                .iter()
                .for_each(|lane| self.put_witnessed(lane, vec![held.at]));
        }
    }

    /// The entries that this site's next one, `own`, must name. It stands for them from then on.
    pub(crate) fn take_witnessed(&mut self, own: EntryRef, steps: &[Step], units: &[Unit]) -> Vec<EntryRef> {
        let (changed, mut named) = (self.view().lanes_changed(steps), BTreeSet::new());
        let mut lanes = self.view().lanes_of(steps, units);
        // Nobody else can have touched what is new, nor any name in a new directory.
        let mut directories = BTreeSet::from_iter(steps.iter().flat_map(Step::places).map(|it| it.parent));
        directories
            .retain(|id| id.0.origin == own.origin && self.txn.adds(Table::Objects, Key::of(*id).as_ref()));
        lanes.retain(|lane| {
            changed.contains(lane) || !matches!(lane, Lane::Name(id, _) if directories.contains(id))
        });
        for step in steps.iter().filter(|step| matches!(step, Step::Creates(..))) {
            let lane = Lane::Object(step.seen().object);
            if !changed.contains(&lane) {
                lanes.remove(&lane);
            }
        }
        for lane in lanes {
            let mut entries = self.view().witnessed(&lane);
            entries.retain(|it| it.origin != own.origin);
            // The site's next life is another origin.
            if !entries.is_empty() || changed.contains(&lane) || matches!(lane, Lane::Unit(_)) {
                self.put_witnessed(&lane, vec![own]);
            }
            named.extend(entries);
        }
        named.into_iter().collect()
    }

    fn put_witnessed(&mut self, lane: &Lane, entries: Vec<EntryRef>) {
        let (key, hash) = lane.slot();
        self.txn.put(Table::Locked, key, &Witnessed { hash, entries });
    }
}
