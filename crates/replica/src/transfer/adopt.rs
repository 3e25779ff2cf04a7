//! Making what is staged this site's log and committed state.
//!
//! That goes in slices, with local calls in between. Other sites' work waits. First the end of the log is
//! replaced, which changes nothing that is shown. Then each object gets its new state, and in the same step
//! the operations that were taken back, so no save is ever out of sight. An object is adopted only after
//! the directories above it, so the tree is whole throughout.

use std::collections::BTreeSet;

use hawser_model::{EntryId, ObjectId, Seen};
use hawser_tree::storage::{Key, Rows, Table, decode_row, load};
use hawser_tree::{Object, Tree};
use serde::{Deserialize, Serialize};

use super::history::Page;
use super::state::{self, Difference, Piece, Spot};
use super::{StagedLog, Summit, load_summit, rescue, take_back};
use crate::log::segment::{Commits, Entries};
use crate::reclaim::{Ages, Floor};
use crate::replay::{Adopter, Queued, Replay, TakenBack, committed_state};
use crate::writer::Writer;
use crate::{Frontier, Log};

const KEY: &[u8] = b"adoption";

/// Begins a row for each state that has been adopted, with when that was and what the site held before.
const ARRIVALS: &[u8] = b"state arrived";

/// Adopting an object takes about as long as redoing this many operations.
const EFFORT_PER_OBJECT: u64 = 8;

/// And so does moving a commit into the log or out of it.
const EFFORT_PER_COMMIT: u64 = 2;

#[derive(Serialize, Deserialize)]
struct Adoption {
    log: StagedLog,
    /// The staged log goes on from this site's own, and does not replace all of it.
    is_joined: bool,
    /// How many commits the site had taken back before.
    taken_back: u64,
    /// The transfer's, which is random.
    id: u64,
    phase: Phase,
}

#[derive(Serialize, Deserialize)]
enum Phase {
    /// Emptying the log, back to where the staged one begins.
    TakingBack,
    /// Adding the staged log, from this page on.
    Appending(u64),
    /// Adopting the staged stamps, from this key on.
    Stamping(Vec<u8>),
    /// Adopting the staged objects, from this key on.
    Staged(Vec<u8>),
    /// Going through the other objects that have tentative operations, some of which may be committed now.
    Tentative(Vec<u8>),
}

pub(crate) fn is_adopting(rows: &dyn Rows) -> bool {
    rows.get(Table::Meta, KEY).is_some()
}

impl Log<'_> {
    /// When this site last exchanged what it had for another site's state, in seconds since 1970.
    pub fn last_state_arrived(&self) -> Option<i64> {
        let last = self.rows.scan(Table::Meta, ARRIVALS, ARRIVALS).last();
        last.map(|(_, row)| decode_row::<(i64, Frontier)>(Table::Meta, &row).0)
    }

    /// What this site held before the first state that it has adopted since `seconds` after 1970. All else has come since.
    pub fn held_before_states(&self, seconds: i64) -> Option<Frontier> {
        let rows = self.rows.scan(Table::Meta, ARRIVALS, ARRIVALS);
        let mut arrivals = rows.map(|(_, row)| decode_row::<(i64, Frontier)>(Table::Meta, &row));
        arrivals.find(|(at, _)| *at >= seconds).map(|(_, held)| held)
    }
}

pub(super) fn begin(tree: &mut Tree, writer: &mut Writer, log: StagedLog, id: u64) {
    let ours = Log::new(tree.rows());
    let is_joined = ours.has(log.start)
        && (log.start.csn == ours.floor() || Commits::ending_at(tree.rows(), log.start.csn).is_some());
    // What was done before a site began is no news to it.
    if writer.head.csn.0 > 0 {
        let row = (tree.now().parts().0, ours.frontier());
        tree.txn().put(Table::Meta, Key::new().bytes(ARRIVALS).number(writer.head.adoptions), &row);
    }
    let adoption =
        Adoption { log, is_joined, taken_back: writer.head.taken_back, id, phase: Phase::TakingBack };
    tree.txn().put(Table::Meta, KEY, &adoption);
    crate::ashore::forget_words(tree);
    writer.head.fence = writer.head.fence.max(writer.head.term);
}

/// Does one slice.
pub(crate) fn go_on(tree: &mut Tree, writer: &mut Writer, effort: u64) {
    let mut adoption: Adoption = load(tree.rows(), Table::Meta, KEY).expect("it is adopting");
    let (commits, objects) = (effort.div_ceil(EFFORT_PER_COMMIT), effort.div_ceil(EFFORT_PER_OBJECT));
    if tree.view().totals().held_entries > 0 {
        let let_through = tree.admit_regardless(objects as usize);
        return Replay::show_admitted(tree, let_through);
    }
    let queued = if writer.head.taken_back > adoption.taken_back { Queued::Restore } else { Queued::Keep };
    let next = match &adoption.phase {
        Phase::TakingBack => Some(adoption.take_back(tree, writer, commits)),
        Phase::Appending(page) => Some(adoption.append(tree, writer, *page, commits)),
        Phase::Stamping(from) => Some(adoption.stamp(tree, from, effort)),
        Phase::Staged(from) => {
            let rest = adopt_some(tree, writer, (Table::Staged, from), objects, queued);
            Some(rest.map_or(Phase::Tentative(Vec::new()), Phase::Staged))
        }
        Phase::Tentative(from) => {
            adopt_some(tree, writer, (Table::Bases, from), objects, Queued::Keep).map(Phase::Tentative)
        }
    };
    if let Some(phase) = next {
        adoption.phase = phase;
        tree.txn().put(Table::Meta, KEY, &adoption);
    } else {
        tree.txn().delete(Table::Meta, KEY);

        writer.head.adoptions += 1;
    }
}

impl Adoption {
    fn take_back(&self, tree: &mut Tree, writer: &mut Writer, limit: u64) -> Phase {
        let (summit, floor) = (load_summit(tree.rows()), Log::new(tree.rows()).floor());
        let (keep, theirs) = (if self.is_joined { self.log.start.csn } else { floor }, summit.committed());
        let mut count = 0;
        while writer.head.csn > keep && count < limit {
            count += take_back::last_commits(tree, writer, keep, &theirs);
        }
        if count > 0 {
            return Phase::TakingBack;
        }
        if theirs.covers(&Log::new(tree.rows()).committed()) {
            self.switch(tree, writer, &summit);
        } else {
            let work = rescue::set_aside(tree, writer, &summit, self.id as u32);
            self.switch(tree, writer, &summit);
            for table in [Table::Staged, Table::Bases] {
                adopt_some(tree, writer, (table, &[]), u64::MAX, Queued::Drop);
            }
            work.repeat(tree, writer, &summit);
        }
        Phase::Appending(0)
    }

    fn switch(&self, tree: &mut Tree, writer: &mut Writer, summit: &Summit) {
        summit.take_over(tree, writer);
        Ages::keep_up_to(tree.txn(), writer.head.csn);
        if !self.is_joined {
            // Sweeping leaves the beginning of a segment until its end goes too.
            for last in summit.committed().heads() {
                Entries::remove(tree.txn(), EntryId { seq: 1, ..last }, last.seq);
            }
            Floor {
                point: self.log.start,
                claim: Some(summit.end).filter(|end| end.point == self.log.start),
            }
            .store(tree.txn());
            (writer.head.csn, writer.head.chain) = (self.log.start.csn, self.log.start.chain);
        }
    }

    fn append(&self, tree: &mut Tree, writer: &mut Writer, first: u64, limit: u64) -> Phase {
        let mut count = 0;
        for number in first..self.log.pages {
            if count >= limit {
                return Phase::Appending(number);
            }
            let (table, key) = Page::key(number);
            let page: Page = load(tree.rows(), table, &key).expect("it has been staged");
            tree.txn().delete(table, key);
            count += page.store(tree.txn());
            (writer.head.csn, writer.head.chain) = (page.end.point.csn, page.end.point.chain);
        }
        Phase::Stamping(Vec::new())
    }

    /// Those that an earlier transfer has staged may be another site's.
    fn stamp(&self, tree: &mut Tree, from: &[u8], limit: u64) -> Phase {
        let mut rows: Vec<_> =
            tree.rows().scan(Table::StagedStamps, &[], from).take(limit as usize).collect();
        for (key, value) in &rows {
            tree.txn().delete(Table::StagedStamps, key);
            match decode_row::<(u64, Option<Piece>)>(Table::StagedStamps, value) {
                (id, _) if id != self.id => {}
                (_, Some(Piece::Stamp(stamp))) => tree.txn().put(Table::Stamps, key, &stamp),
                _ => tree.txn().delete(Table::Stamps, key),
            }
        }
        rows.pop().map_or(Phase::Staged(Vec::new()), |(last, _)| Phase::Stamping(last))
    }
}

/// Adopts about `limit` of the objects that `table` has from some key on. Returns where to go on, if there are more.
fn adopt_some(
    tree: &mut Tree,
    writer: &mut Writer,
    (table, from): (Table, &[u8]),
    limit: u64,
    queued: Queued,
) -> Option<Vec<u8>> {
    let (mut adopter, mut adopted, mut next) = (Adopter::default(), BTreeSet::new(), Some(from.to_vec()));
    let mut here = Vec::new();
    while let Some(from) = next.take_if(|_| (adopted.len() as u64) < limit) {
        let Some((key, _)) = tree.rows().scan(table, &[], &from).next() else { break };
        let id = Key::split_object(&key).0;
        let mut due = vec![id];
        while let Some(id) = due.pop() {
            for id in with_staged_ancestors(tree, id, &adopted).into_iter().rev() {
                if adopted.insert(id) {
                    let heirs = state::sharing_bytes_with(&tree.view(), tree.rows(), id);
                    due.extend(heirs.iter().map(|heir| heir.object));
                    here.extend(heirs);
                    due.extend(state::staged_alike(tree.rows(), id));
                    let committed = unstage(tree, id);
                    adopter.adopt(tree, id, committed, queued);
                }
            }
        }
        next = Some(Key::of(id).successor().as_ref().to_vec());
    }
    adopter.show(tree);
    here.into_iter().for_each(|version| tree.land_unless_outdated(version));

    tree.note_adopted(adopted.iter().copied());
    for id in adopted {
        tree.prune_unread(id);
        tree.land_uncovered(id);
        let branches = tree.view().object(id).into_iter().flat_map(|object| object.branches);
        let heads: Vec<_> = branches.map(|branch| branch.head).collect();
        writer.perhaps_lost.extend(heads.iter().any(|head| head.dropped).then_some(id));
        let bytesless = heads.iter().filter(|head| head.body.bytes_apart().is_none());
        bytesless.for_each(|head| _ = tree.land(Seen { object: id, version: head.id }));
    }
    next
}

/// `id`, and those of the directories above it in the new state that have yet to be adopted, innermost first.
fn with_staged_ancestors(tree: &Tree, id: ObjectId, adopted: &BTreeSet<ObjectId>) -> Vec<ObjectId> {
    let staged = |id| load::<Difference>(tree.rows(), Table::Staged, Key::of(id));
    let parents = |id| -> Vec<ObjectId> {
        let object = match staged(id) {
            Some((_, Some(Piece::Object(object)))) => Some(object),
            Some(_) => return Vec::from_iter(TakenBack::made_in(tree.rows(), id)),
            None => committed_state(&tree.view(), tree.rows(), id),
        };
        object.into_iter().flat_map(|object| object.branches).map(|branch| branch.place.parent).collect()
    };
    let mut chain = vec![id];
    for mut above in parents(id) {
        let mut passed = BTreeSet::new();
        while above != ObjectId::ROOT && !adopted.contains(&above) && passed.insert(above) {
            chain.extend(staged(above).is_some().then_some(above));
            above = parents(above).first().copied().unwrap_or(ObjectId::ROOT);
        }
    }
    chain
}

/// Puts an object's staged old versions in place, and returns its new committed state.
fn unstage(tree: &mut Tree, id: ObjectId) -> Option<Object> {
    let old = committed_state(&tree.view(), tree.rows(), id);
    // The rows of tentative versions would pass for committed ones below a newer head. Redoing writes them again.
    if tree.view().object_and_status(id).1 {
        let rows = hawser_tree::View::old_versions_from(tree.rows(), id, None);
        let tentative = rows.filter(|row| old.as_ref().is_none_or(|old| !old.has_superseded(row)));
        let tentative: Vec<_> = tentative.map(|row| row.version.id).collect();
        tentative.into_iter().for_each(|version| tree.forget_old_version(Seen { object: id, version }));
    }
    let (staged, mut new) =
        (Vec::from_iter(state::staged(tree.rows(), Key::of(id).as_ref(), Spot::of(id))), old);
    for (spot, piece) in staged {
        match (spot.version, piece) {
            (_, Some(Piece::Object(object))) => new = Some(object),
            (_, Some(Piece::Version(old))) => tree.keep_old_version(id, &old),
            (Some(version), None) => tree.forget_old_version(Seen { object: id, version }),
            (None, None) => new = None,
            (_, Some(Piece::Stamp(_))) => {}
        }
        tree.txn().delete(Table::Staged, spot.key());
    }
    new
}
