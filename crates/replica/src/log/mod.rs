//! The logs as they are stored, and reading them.
//!
//! An entry is stored once, in its origin's log. The commit log only names it. Tentative entries are
//! also listed in the order in which they arrived, which is the order to pass them on in.

pub(crate) mod former;
pub(crate) mod landings;
pub(crate) mod segment;
pub(crate) mod stops;
pub(crate) mod tail;
mod times;

use std::collections::BTreeSet;

use ed25519_dalek::SigningKey;
use hawser_model::{
    Absence, Action, Csn, Entry, EntryId, Lamport, ObjectId, Op, Origin, Sealed, SiteId, Tenure, VersionId,
};
use hawser_tree::storage::{Key, Rows, Table, Txn, decode_row, load};
use hawser_tree::{Hindsight, View};
use serde::{Deserialize, Serialize};

use crate::reclaim::Floor;
use crate::{Batch, Chain, Claim, Point, Salvage, Signature, StateHash, Sum, Term, Vector};
use segment::{Commits, Entries, Reader};

pub(crate) const HEAD_KEY: &[u8] = b"log";

const RETURNED_KEY: &[u8] = b"own entries returned";

/// The number of a site's first run. Entries whose commits are taken back go before it.
pub(crate) const FIRST_RUN: u64 = 1 << 40;

/// Where the logs end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub csn: Csn,
    pub chain: Chain,
    /// In which the last commit was signed, or will be.
    pub term: Term,
    /// The greatest term that this site has had proof of. As the primary, it opens a greater one.
    pub fence: Term,
    /// Its committed state was not the one that a primary had signed, when the two were last compared.
    pub has_diverged: bool,
    /// How often it has adopted another site's state.
    pub adoptions: u64,
    /// How many commits it has ever taken back.
    pub taken_back: u64,
    /// How far the primary has come in comparing what it holds with what it is said to.
    pub surveyed: Option<ObjectId>,
    pub epoch: u64,
    /// The greatest tenure whose primary has opened an epoch, and so has said which bytes it lacks.
    pub opened_in: Option<Tenure>,
    /// This is the primary site, and its epoch is open.
    pub committing: bool,
    /// The greatest timestamp held.
    pub lamport: Lamport,
    /// The greatest timestamp held when this site's admission, or its latest founding, was committed.
    pub founded: Lamport,
    /// The last commit that was not only about reclaiming.
    pub last_change: Csn,
    pub tentative_entries: u64,
    /// No run has a lower number. Scans start here, to pass no deleted rows.
    pub first_run: u64,
    pub next_run: u64,
}

/// How much of one origin's log is here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OriginRow {
    pub held: u64,
    pub committed: u64,
    /// After the last entry held, and after the last committed.
    pub tip: Tip,
    pub committed_tip: Tip,
    /// None of its versions with a greater serial has been forgotten.
    pub forgotten: u64,
}

/// What an origin's entries up to some point come to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tip {
    /// Of the last.
    pub lamport: Lamport,
    pub chain: Chain,
    /// No version that they make has a greater serial.
    pub serial: u64,
    /// What they say of their site's drafts.
    pub sealed: Sealed,
    /// Of the last that gave up a version for lost.
    pub last_loss: Lamport,
}

/// Tentative entries of one origin that arrived together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RunRow {
    pub last: EntryId,
    /// `None` for entries which this site can sign anywhere: its own, or any if it has the fleet's authority.
    pub signature: Option<Signature>,
    /// See [`crate::Run::salvage`].
    pub salvage: Option<Salvage>,
    /// See [`crate::Run::endorsement`].
    #[serde(with = "hawser_model::Added::<4908>")]
    pub endorsement: Option<Signature>,
}

/// A site's logs, in one consistent state.
pub struct Log<'a> {
    pub(crate) rows: &'a dyn Rows,
    pub(crate) view: View<'a>,
    pub(crate) head: Head,
}

impl<'a> Log<'a> {
    /// Reads the logs in `rows`.
    ///
    /// # Panics
    /// Before [`crate::Command::Start`].
    pub fn new(rows: &'a dyn Rows) -> Self {
        Self { rows, view: View::new(rows), head: Head::load(rows) }
    }

    /// The highest CSN held.
    pub fn csn(&self) -> Csn {
        self.head.csn
    }

    /// The greatest timestamp of any entry held.
    pub fn lamport(&self) -> Lamport {
        self.head.lamport
    }

    /// How many entries are held and not known to be committed. Drafts are not entries yet.
    pub fn tentative_entries(&self) -> u64 {
        self.head.tentative_entries
    }

    /// Whether this is the primary site.
    pub fn is_primary(&self) -> bool {
        self.view.is_primary()
    }

    /// Whether this is the primary site, and it has opened an epoch since it last started cold.
    pub fn is_committing(&self) -> bool {
        self.head.committing
    }

    /// How often the primary is known to have started cold.
    pub fn epoch(&self) -> u64 {
        self.head.epoch
    }

    /// How many commits this site has had to take back, in all. Only a disaster at the primary causes any.
    pub fn commits_taken_back(&self) -> u64 {
        self.head.taken_back
    }

    /// Goes up whenever this site gets entries of its own from another, which means that it had forgotten them.
    pub fn own_entries_returned(&self) -> u64 {
        load(self.rows, Table::Meta, RETURNED_KEY).unwrap_or(0)
    }

    /// In which the last commit was signed.
    pub fn term(&self) -> Term {
        self.head.term
    }

    /// The hash of all its commits.
    pub fn chain(&self) -> Chain {
        self.head.chain
    }

    /// The origin of this site's next entry.
    pub fn origin(&self) -> Origin {
        self.view.origin()
    }

    /// The entries held.
    pub fn held(&self) -> Vector {
        self.origins().map(|(origin, row)| EntryId { origin, seq: row.held }).collect()
    }

    /// The entries known to be committed.
    pub fn committed(&self) -> Vector {
        self.origins().map(|(origin, row)| EntryId { origin, seq: row.committed }).collect()
    }

    /// What the entries held say of the drafts of `site`.
    pub fn hindsight(&self, site: SiteId) -> Hindsight {
        let rows = Vec::from_iter(self.origins());
        let own = || rows.iter().filter(|(origin, _)| origin.site == site);
        Hindsight {
            sealed: own().map(|(origin, row)| (*origin, row.tip.sealed)).collect(),
            forgotten: own()
                .map(|(origin, row)| VersionId { origin: *origin, serial: row.forgotten })
                .collect(),
            last_loss: rows.iter().map(|(_, row)| row.tip.last_loss).max().unwrap_or_default(),
        }
    }

    /// One entry.
    pub fn entry(&self, id: EntryId) -> Option<Entry> {
        Entries::scan(self.rows, id).flatten().next().filter(|held| held.id == id).map(|held| held.entry())
    }

    /// The authors and timestamps of the deletes that have reached this site since `seconds` after 1970, by its own clock.
    /// What was deleted before this site was founded was never news to it, and does not count.
    pub fn deletes_since(&self, seconds: i64) -> BTreeSet<(SiteId, Lamport)> {
        let deletes = |entry: &Entry| entry.ops.iter().any(|op| matches!(op.action, Action::Delete { .. }));
        let entries = self.origins().flat_map(|(origin, _)| Entries::since(self.rows, origin, seconds));
        let news = entries.filter(|entry| entry.lamport > self.head.founded && deletes(entry));
        news.map(|entry| (entry.id.origin.site, entry.lamport)).collect()
    }

    /// The entry committed at `csn`.
    pub fn commit_at(&self, csn: Csn) -> Option<EntryId> {
        let (before, segment) = Commits::scan(self.rows, csn).next()?;
        segment.entries().nth(csn.0.checked_sub(before.0 + 1)? as usize)
    }

    /// Whether nothing in `batch` is new.
    pub(crate) fn has_all_of(&self, batch: &Batch) -> bool {
        let mut lasts = batch.tentative.iter().filter_map(|run| run.entries.last());
        batch.commits.iter().all(|commits| commits.last() <= self.csn())
            && lasts.all(|last| last.id.seq <= OriginRow::load(self.rows, last.id.origin).held)
    }

    /// Whether the commits pass through `point`, as far as the log goes back.
    pub(crate) fn has(&self, point: Point) -> bool {
        self.chain_at(point.csn) == Some(point.chain)
    }

    /// A primary's word on the last commit. A site that has the `authority` gives its own, with the state that it has.
    pub(crate) fn claim(&self, authority: Option<&SigningKey>) -> Option<Claim> {
        if authority.is_some() {
            return self.claim_at(self.head.end(), Some(Sum::load(self.rows).hash()), None, authority);
        }
        let floor = || Floor::load(self.rows).claim.filter(|claim| claim.point == self.head.end());
        Commits::ending_at(self.rows, self.csn())
            .map_or_else(floor, |last| self.claim_at(self.head.end(), last.state, last.signature, None))
    }

    /// Like [`Self::claim`], for a point at which this site may have `kept` a signature.
    pub(crate) fn claim_at(
        &self,
        point: Point,
        state: Option<StateHash>,
        kept: Option<(Signature, Term)>,
        authority: Option<&SigningKey>,
    ) -> Option<Claim> {
        let anew = || Some(Claim::sign(self.view.genesis().fleet, authority?, point, state, self.head.term));
        kept.map(|(signature, term)| Claim { point, state, term, signature }).or_else(anew)
    }

    /// The commit chain after `csn`, if the log is that long and goes back that far.
    pub(crate) fn chain_at(&self, csn: Csn) -> Option<Chain> {
        let floor = Some(Floor::load(self.rows).point).filter(|floor| floor.csn <= csn)?;
        let at_end = |csn| match csn {
            _ if csn == floor.csn => Some(floor.chain),
            _ => Commits::ending_at(self.rows, csn).map(|segment| segment.chain),
        };
        at_end(csn).or_else(|| {
            let (before, segment) = Commits::scan(self.rows, csn).next()?;
            let entries = || segment.entries().take((csn.0 - before.0) as usize);
            let mut reader = Reader::up_to(entries());
            Some(
                entries()
                    .fold(at_end(before)?, |chain, id| chain.with_commit(reader.read(self.rows, id).chain)),
            )
        })
    }

    pub(crate) fn origins(&self) -> impl Iterator<Item = (Origin, OriginRow)> {
        let rows = self.rows.scan(Table::Origins, &[], &[]);
        rows.map(|(key, value)| (Key::split_origin(&key).0, decode_row(Table::Origins, &value)))
    }
}

/// See [`Log::own_entries_returned`].
pub(crate) fn note_own_entries_returned(txn: &mut Txn) {
    let count: u64 = load(txn, Table::Meta, RETURNED_KEY).unwrap_or(0);
    txn.put(Table::Meta, RETURNED_KEY, &(count + 1));
}

impl Head {
    /// Where the commits end.
    pub fn end(&self) -> Point {
        Point { csn: self.csn, chain: self.chain }
    }

    pub fn load(rows: &dyn Rows) -> Self {
        load(rows, Table::Meta, HEAD_KEY).unwrap_or_default()
    }
}

impl Tip {
    /// After one more entry, which leaves the origin's chain at `chain`.
    pub fn with(self, entry: &Entry, chain: Chain) -> Self {
        let serials = entry.ops.iter().filter_map(Op::made).map(|made| made.version.serial);
        let sealed = Sealed { after: self.sealed.after.or(entry.sealed.after), ..entry.sealed };
        let is_loss = |op: &Op| matches!(op.action, Action::Abandon | Action::Absent(Absence::Everywhere));
        let last_loss = if entry.ops.iter().any(is_loss) { entry.lamport } else { self.last_loss };
        Self { lamport: entry.lamport, chain, serial: serials.fold(self.serial, u64::max), sealed, last_loss }
    }
}

impl OriginRow {
    /// As it would be without the tentative entries.
    pub fn as_committed(self) -> Self {
        Self { held: self.committed, tip: self.committed_tip, ..self }
    }

    pub fn load(rows: &dyn Rows, origin: Origin) -> Self {
        load(rows, Table::Origins, Key::new().origin(origin)).unwrap_or_default()
    }
}

impl RunRow {
    pub fn load(rows: &dyn Rows, number: u64) -> Option<Self> {
        load(rows, Table::Runs, Key::new().number(number))
    }

    /// The runs from `first` on, with their numbers.
    pub fn scan(rows: &dyn Rows, first: u64) -> impl Iterator<Item = (u64, Self)> {
        let rows = rows.scan(Table::Runs, &[], Key::new().number(first).as_ref());
        rows.map(|(key, value)| (Key::split_number(&key).0, decode_row(Table::Runs, &value)))
    }
}
