//! A slice of log on its way from one site to another.

use hawser_model::{Csn, Entry, EntryError, EntryId, SiteId};
use hawser_rules::Inapplicable;
use serde::{Deserialize, Serialize};

use crate::chain::Statement;
use crate::{Chain, Point, Signature, StateHash, Term};

/// A sender stops adding to a batch at this many entries or notices. A batch is applied as one step,
/// so this bounds how long a local save can queue behind it.
pub(crate) const TARGET_ENTRIES: u64 = 64;

/// A sender also stops at this many bytes of entries.
pub(crate) const TARGET_BYTES: usize = 16 * 1024;

/// A relay can end a batch only where it has a signature, so it may pass the target, but never by this much.
pub(crate) const MAX_ENTRIES: u64 = 4 * TARGET_ENTRIES;

/// The most batches that one command takes in.
pub const MAX_BATCHES: usize = 64;

/// What a peer lacked, in an order in which each entry follows all that its author had seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The next part of the commit order.
    pub commits: Option<Commits>,
    /// Entries that the sender does not know to be committed.
    pub tentative: Vec<Run>,
}

/// Consecutive commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commits {
    /// The CSN of the first.
    pub first: Csn,
    /// The commits, grouped by origin.
    pub runs: Vec<CommitRun>,
    /// The primary's, on the commit chain after the last.
    pub signature: Signature,
    /// See [`crate::Claim::state`].
    pub state: Option<StateHash>,
    /// In which that was made.
    pub term: Term,
}

/// Consecutive commits of consecutive entries of one origin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRun {
    /// The first entry.
    pub first: EntryId,
    /// How many of them the receiver holds already. For those, this number is all that is sent.
    pub held: u64,
    /// The rest.
    pub entries: Vec<Entry>,
}

/// Consecutive tentative entries of one origin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The entries.
    pub entries: Vec<Entry>,
    /// Their site's, on its chain after the last. With `salvage`, a primary's.
    pub signature: Signature,
    /// For entries whose commits have been taken back.
    pub salvage: Option<Salvage>,
    /// For a site that has been revoked: a second signature, with the key of its sender's generation.
    #[serde(with = "hawser_model::Added::<4907>")]
    pub endorsement: Option<Signature>,
}

/// What leads from an entry to a primary's signature on commits that have since been taken back.
///
/// A site keeps no other signature on a committed entry, and its author may be gone for good.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvage {
    /// The commit chain before the entry.
    pub before: Chain,
    /// For each later commit up to the signature, its entry's chain.
    pub after: Vec<Chain>,
    /// The last of those commits.
    pub csn: Csn,
    /// See [`crate::Claim::state`].
    pub state: Option<StateHash>,
    /// In which it was signed.
    pub term: Term,
}

impl Salvage {
    /// What was signed, if the entry's chain is `entry`.
    pub(crate) fn statement(&self, entry: Chain) -> Statement {
        let chain =
            self.after.iter().fold(self.before.with_commit(entry), |chain, next| chain.with_commit(*next));
        Statement::Commits(Point { csn: self.csn, chain }, self.state, self.term)
    }
}

/// Why a batch was refused. None of it has been applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BatchError {
    /// See the message.
    #[error("the batch has an empty run or more than {MAX_ENTRIES} entries, or is one of too many")]
    Size,
    /// See [`EntryError`].
    #[error("entry {0} is malformed: {1}")]
    Malformed(EntryId, EntryError),
    /// See the message.
    #[error("entry {0} is out of order: it does not follow the last one of its origin")]
    OutOfOrder(EntryId),
    /// See [`Inapplicable`].
    #[error("entry {0} cannot be applied: {1}")]
    Inapplicable(EntryId, Inapplicable),
    /// See the message.
    #[error("the commits start at CSN {}, and this site has only {}", .first.0, .held.0)]
    CommitGap {
        /// Where the batch starts.
        first: Csn,
        /// Where this site's commit log ends.
        held: Csn,
    },
    /// See the message.
    #[error("entry {0} is from a site that is not a member of this fleet")]
    Stranger(EntryId),
    /// See the message.
    #[error("entry {0} says what only the primary site may say")]
    NotPrimary(EntryId),
    /// See the message.
    #[error("entry {0} admits a site whose id or name is taken, or is not that of its key")]
    BadAdmission(EntryId),
    /// See the message.
    #[error("entries said to be from site {0} do not match its signature: they were altered or forged")]
    ForgedEntries(SiteId),
    /// See the message.
    #[error(
        "the commits do not match the primary's signature: they were altered, or the commit log has forked"
    )]
    ForgedCommits,
    /// See the message.
    #[error(
        "the peer has commits that this site, the primary, has no record of making: the commit log has forked"
    )]
    Forked,
    /// See the message.
    #[error("the fleet has gone on to {0}, which not every node of the receiving site knows")]
    UnknownLevel(hawser_model::Level),
}

/// How full a batch, or a segment of the log, is.
#[derive(Default)]
pub(crate) struct Load {
    pub entries: u64,
    bytes: usize,
}

impl Load {
    pub fn add(&mut self, encoded: &[u8]) {
        self.entries += 1;
        self.bytes += encoded.len();
    }

    pub fn is_full(&self) -> bool {
        self.entries >= TARGET_ENTRIES || self.bytes >= TARGET_BYTES
    }
}

impl Batch {
    /// The entries that it carries, as opposed to notices.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        let committed = self.commits.iter().flat_map(|commits| &commits.runs).flat_map(|run| &run.entries);
        committed.chain(self.tentative.iter().flat_map(|run| &run.entries))
    }

    /// How many entries and notices it has.
    pub fn weight(&self) -> u64 {
        let commits = self.commits.iter().flat_map(|commits| &commits.runs).map(CommitRun::count);
        commits.chain(self.tentative.iter().map(|run| run.entries.len() as u64)).fold(0, u64::saturating_add)
    }
}

/// Whether `batches` have only commits, or only tentative entries of one origin. Those are numbered, so each is refused until
/// all before it are in. Otherwise only the order of the batches keeps an entry behind all that its author had seen.
pub fn are_one_sequence(batches: &[Batch]) -> bool {
    let mut sequences = batches.iter().flat_map(|batch| {
        let origins = batch.tentative.iter().flat_map(|run| &run.entries).map(|entry| Some(entry.id.origin));
        batch.commits.iter().map(|_| None).chain(origins)
    });
    sequences.next().is_none_or(|first| sequences.all(|other| other == first))
}

impl Commits {
    /// The CSN of the last.
    pub(crate) fn last(&self) -> Csn {
        Csn(self.runs.iter().map(CommitRun::count).fold(self.first.0, u64::saturating_add).saturating_sub(1))
    }
}

impl CommitRun {
    pub(crate) fn count(&self) -> u64 {
        self.held.saturating_add(self.entries.len() as u64)
    }

    pub(crate) fn last(&self) -> EntryId {
        EntryId { seq: self.first.seq.saturating_add(self.count()).saturating_sub(1), ..self.first }
    }
}
