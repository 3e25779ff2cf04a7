//! Keeping the logs, the old versions and the deleted files within bounds.
//!
//! 1. Each site [acknowledges](pledge) the commits that it is done with. That is an entry in its own log, so it
//!    follows all else that the site had done by then, and is signed and relayed like any other.
//! 2. The primary *truncates* what all members have acknowledged, once that is as old as the fleet's
//!    retention. The entries that go say which versions they superseded and which files they deleted, so
//!    it has those forgotten without looking at the tree.
//! 3. Each site *sweeps* its log up to where the primary has truncated.
//!
//! A site that turns out to be older than the log needs a [`crate::transfer`].

mod ages;
mod frontier;
mod pledge;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Action, Csn, Entry, EntryId, FleetChange, Member, Op, Origin, Seen, SiteId, Time};
use hawser_tree::Tree;
use hawser_tree::storage::{Key, Rows, Table, Txn, load};
use serde::{Deserialize, Serialize};

pub(crate) use ages::Ages;
pub use ages::Now;
pub use frontier::Frontier;

use crate::charter::Charter;
use crate::log::segment::{Commits, Entries, Reader};

use crate::writer::Writer;
use crate::{Chain, Claim, Command, Log, Point, transfer};

const AGREED_KEY: &[u8] = b"reclaim";
const FLOOR_KEY: &[u8] = b"floor";

/// Reclaiming an entry takes about as long as redoing this many operations.
const EFFORT_PER_ENTRY: u64 = 2;

/// What the commits say about reclaiming.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Agreed {
    pub acknowledged: BTreeMap<SiteId, Point>,
    pub truncated: Point,
}

/// Where this site's log begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Floor {
    /// It has the commits after this one.
    pub point: Point,
    /// The primary's there, if this site has one.
    pub claim: Option<Claim>,
}

impl Agreed {
    pub fn load(rows: &dyn Rows) -> Self {
        load(rows, Table::Meta, AGREED_KEY).unwrap_or_default()
    }

    pub fn store(&self, txn: &mut Txn) {
        txn.put(Table::Meta, AGREED_KEY, self);
    }
}

impl Floor {
    pub fn load(rows: &dyn Rows) -> Self {
        load(rows, Table::Meta, FLOOR_KEY).unwrap_or_default()
    }

    pub fn store(&self, txn: &mut Txn) {
        txn.put(Table::Meta, FLOOR_KEY, self);
    }
}

impl Log<'_> {
    /// The last commit that has left this log. A peer that lacks it cannot catch up from here.
    pub fn floor(&self) -> Csn {
        Floor::load(self.rows).point.csn
    }

    /// The last commit that has left this log or is about to, and so cannot be taken back.
    pub fn truncated(&self) -> Point {
        std::cmp::max_by_key(Agreed::load(self.rows).truncated, Floor::load(self.rows).point, |point| {
            point.csn
        })
    }

    /// What there is to do in the background at `now`. Ask again when it is done.
    pub fn chore(&self, now: Now, effort: u64) -> Option<Command> {
        if self.is_adopting() {
            return Some(Command::Ingest { batches: Vec::new(), effort });
        }
        let is_due = self.next_ages(now).is_some()
            || self.next_pledge(now.time).is_some()
            || self.truncatable(now).next().is_some()
            || self.sweepable().next().is_some()
            || transfer::is_abandoned(self.rows);
        is_due.then_some(Command::Reclaim { effort, elapsed_ms: now.elapsed_ms })
    }

    /// The members that have yet to acknowledge commits which are old enough to go.
    pub fn holding_back(&self, now: Time) -> Vec<SiteId> {
        let (agreed, retention) = (Agreed::load(self.rows), self.view.retention());
        let members = self.view.members().into_iter().map(|member| member.id);
        members.filter(|site| self.has_owed(self.acknowledged(&agreed, *site), retention, now)).collect()
    }

    /// The last commit that `site` is known to have had. It says so about daily.
    pub fn acknowledged_by(&self, site: SiteId) -> Csn {
        self.acknowledged(&Agreed::load(self.rows), site)
    }

    /// Tells whether an entry of this site's comes after the deletes of all files that have been forgotten. This site
    /// had acknowledged each of those, if only in a future that it has lost.
    pub(crate) fn is_after_forgetting(&self) -> impl Fn(EntryId) -> bool + use<> {
        let done = self.truncated().csn.max(self.acknowledged_by(self.view.site()));
        let first = self.first_commits_after(done);
        let (committed, held) = (self.committed(), self.held());
        move |EntryId { origin, seq }| {
            (first.get(&origin).copied().unwrap_or(committed.get(origin) + 1)..=held.get(origin))
                .contains(&seq)
        }
    }

    /// For each origin, the sequence number of its first entry that was committed after `csn`.
    fn first_commits_after(&self, csn: Csn) -> BTreeMap<Origin, u64> {
        let mut first = BTreeMap::new();
        for (before, segment) in Commits::scan(self.rows, csn.next()) {
            for id in segment.entries().skip(csn.0.saturating_sub(before.0) as usize) {
                first.entry(id.origin).or_insert(id.seq);
            }
        }
        first
    }

    fn acknowledged(&self, agreed: &Agreed, site: SiteId) -> Csn {
        agreed.acknowledged.get(&site).filter(|at| self.counts(**at)).map_or(Csn(0), |at| at.csn)
    }

    /// A commit can be taken back, and then what was said of it counts for nothing.
    fn counts(&self, at: Point) -> bool {
        at.csn < self.floor() || self.has(at)
    }

    /// Whether a site that is `done` so far has owed an acknowledgement for `span`. None is owed for others.
    fn has_owed(&self, done: Csn, span: Duration, now: Time) -> bool {
        done < self.head.last_change && (done < self.floor() || self.has_aged_since(done, span, now))
    }

    /// The commits that the primary may truncate, a segment at a time.
    fn truncatable(&self, now: Now) -> impl Iterator<Item = Vec<(Csn, EntryId)>> {
        let (agreed, from) = (Agreed::load(self.rows), self.truncated().csn);
        let aged = if self.is_committing() { self.aged(self.view.retention(), now) } else { from };
        let members = (aged > from).then(|| self.view.members()).into_iter().flatten();
        let horizon = members.map(|member| self.acknowledged(&agreed, member.id).min(aged)).min();
        let segments = (horizon > Some(from)).then(|| Commits::scan(self.rows, from.next()));
        segments.into_iter().flatten().map_while(move |(before, segment)| {
            let commits = (before.0 + 1..).map(Csn).zip(segment.entries());
            let commits: Vec<_> = commits.filter(|(csn, _)| *csn > from && Some(*csn) <= horizon).collect();
            (!commits.is_empty()).then_some(commits)
        })
    }

    /// The segments that may go, each with its last CSN.
    fn sweepable(&self) -> impl Iterator<Item = (Csn, Commits)> {
        let (floor, end) = (self.floor(), self.truncated().csn);
        let segments = (floor < end).then(|| Commits::scan(self.rows, floor.next()));
        let ends = segments.into_iter().flatten().map(|(before, it)| (Csn(before.0 + it.count()), it));
        ends.take_while(move |(last, _)| *last <= end)
    }

    /// What nobody can name any more, now that all are done with `entry`.
    fn outlived(&self, entry: &Entry, csn: Csn) -> impl Iterator<Item = Seen> {
        let is_outlived = move |op: &&Op| match &op.action {
            Action::Write { .. } => true,
            // It may have been kept or brought back, and then deleted by a later entry.
            Action::Delete { from } => self.view.object(op.seen.object).is_some_and(|object| {
                let is_by_entry = |removal: hawser_tree::Dismissal| removal.lamport == entry.lamport;
                let mut deleted = object.branches.iter().filter(|it| it.removal().is_some_and(is_by_entry));
                !object.is_directory()
                    && deleted.any(|branch| {
                        branch.head.id == op.seen.version
                            && branch.is_at(from)
                            && branch.arrival.csn <= Some(csn)
                    })
            }),
            Action::Absorb => self.view.object(op.seen.object).is_some_and(|object| {
                object.branches.iter().any(|it| it.head.id == op.seen.version && it.removal().is_some())
            }),
            // Its record has kept it beyond its time.
            Action::Reviewed => self.view.unread_record(op.seen).is_some_and(|it| it.is_overdue),
            _ => false,
        };
        let mut outlived = Vec::new();
        for op in entry.ops.iter().filter(is_outlived) {
            let mut missing = self.view.once_missing(op.seen.object);
            let was_missing = missing.extract_if(.., |it| *it == op.seen.version).count() > 0;
            if let Action::Delete { .. } | Action::Absorb = op.action {
                outlived.extend(self.leftovers(op.seen));
                // What was kept to stand in for another branch's version has been deleted with this one.
                let kept = self.view.superseded(op.seen.object).take_while(|_| !missing.is_empty());
                outlived.extend(kept.filter(|old| self.view.is_made_from(op.seen.version, *old)));
            } else if missing.iter().any(|missing| self.view.is_made_from(*missing, op.seen)) {
                continue;
            } else if was_missing {
                let older = self.view.superseded(op.seen.object);
                outlived.extend(older.filter(|old| {
                    self.view.is_made_from(op.seen.version, *old)
                        && !missing.iter().any(|other| self.view.is_made_from(*other, *old))
                }));
            }
            outlived.push(op.seen);
        }
        outlived.into_iter()
    }

    /// The old versions on a deleted branch, which must not outlast it. There are none unless some primary
    /// adopted a state, and so never read the entries that superseded them.
    fn leftovers(&self, head: Seen) -> Vec<Seen> {
        let Some(object) = self.view.object(head.object) else { return Vec::new() };
        let branch = |seen: Seen| self.view.find(&object, seen).map(|found| found.branch);
        self.view.superseded(head.object).filter(|old| branch(*old) == branch(head)).collect()
    }
}

/// Executes [`Command::Reclaim`].
pub(crate) fn step(tree: &mut Tree, writer: &mut Writer, effort: u64, elapsed_ms: u64) {
    Ages::count(tree.txn(), elapsed_ms);
    let (now, limit) = (Now { time: tree.now(), elapsed_ms: 0 }, effort.div_ceil(EFFORT_PER_ENTRY));
    if transfer::is_adopting(tree.rows()) {
        return;
    }
    if transfer::is_abandoned(tree.rows()) {
        transfer::clear(tree.txn(), effort);
    }
    // A slice of each, so that none can starve the others. The log is read before anything is added to it.
    sweep(tree, limit);
    Log::new(tree.rows()).next_ages(now).into_iter().for_each(|ages| ages.store(tree.txn()));
    let pledge = Log::new(tree.rows()).next_pledge(now.time);
    truncate(tree, writer, now, limit);
    pledge.into_iter().for_each(|pledge| pledge.store(tree, writer));
}

fn truncate(tree: &mut Tree, writer: &mut Writer, now: Now, limit: u64) {
    let log = Log::new(tree.rows());
    let commits: Vec<_> = log.truncatable(now).flatten().take(limit as usize).collect();
    if commits.is_empty() {
        return;
    }
    let (mut reader, mut known) = (Reader::up_to(commits.iter().map(|(_, id)| *id)), BTreeSet::new());
    let (mut ops, mut work, mut last) = (Vec::new(), 0, Csn(0));
    for (csn, id) in commits {
        let entry = reader.read(log.rows, id).entry();
        let outlived = log.outlived(&entry, csn).filter(|seen| known.insert(*seen));
        ops.extend(outlived.map(|seen| Op { seen, action: Action::Forget }));
        (work, last) = (work + entry.ops.len() as u64, csn);
        if work >= limit {
            break;
        }
    }
    let Chain(chain) = log.chain_at(last).expect("it has just been read");
    writer.write_all(tree, &ops);
    writer.write(tree, 0, Vec::new(), Some(FleetChange::Truncate { csn: last, chain }));
}

fn sweep(tree: &mut Tree, limit: u64) {
    let mut count = 0;
    let has_room = |(_, segment): &(Csn, Commits)| {
        count += segment.count();
        count - segment.count() < limit
    };
    let segments: Vec<_> = Log::new(tree.rows()).sweepable().take_while(has_room).collect();
    for (csn, segment) in segments {
        segment.stretches().for_each(|(first, count)| Entries::delete(tree.txn(), first, count));
        tree.forget_repeats(|origin| segment.stretches().any(|(first, _)| first.origin == origin));
        tree.txn().delete(Table::Commits, Key::new().number(csn.0));
        let (point, state) = (Point { csn, chain: segment.chain }, segment.state);
        let claim = segment.signature.map(|(signature, term)| Claim { point, state, term, signature });
        Floor { point, claim }.store(tree.txn());
    }
}

/// Notes what `entry`, which is the next commit, says about reclaiming and the age of this site.
pub(crate) fn note_commit(tree: &mut Tree, writer: &mut Writer, entry: &Entry) {
    let mut is_change = entry.fleet.is_some();
    match entry.fleet {
        Some(FleetChange::Admit(Member { id: site, .. }) | FleetChange::Found { site, .. })
            if site == tree.view().site() =>
        {
            writer.head.founded = writer.head.lamport;
        }
        Some(FleetChange::Retain { .. }) => {
            tree.set_retention(Charter::load(tree.rows()).retention_after(entry, &tree.view()))
        }
        Some(FleetChange::Acknowledge { csn, chain }) => {
            let mut agreed = Agreed::load(tree.rows());
            agreed.acknowledged.insert(entry.id.origin.site, Point { csn, chain: Chain(chain) });
            agreed.store(tree.txn());
            is_change = false;
        }
        Some(FleetChange::Truncate { csn, chain }) => {
            // If its first commit was taken back, it may speak of an order that is not this one.
            writer.tail.flush_up_to(tree.txn(), csn);
            let (truncated, agreed) = (Point { csn, chain: Chain(chain) }, Agreed::load(tree.rows()));
            if csn > agreed.truncated.csn && Log::new(tree.rows()).counts(truncated) {
                Agreed { truncated, ..agreed }.store(tree.txn());
            }
            is_change = false;
        }
        _ => {}
    }
    for op in &entry.ops {
        match op.action {
            Action::Forget => {
                writer.tail.forget(tree.rows(), op.seen.version);
                writer.tail.forget(tree.rows(), op.seen.object.0);
            }
            _ => is_change = true,
        }
    }

    if is_change {
        writer.head.last_change = writer.head.csn.next();
    }
}
