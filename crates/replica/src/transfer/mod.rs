//! Catching up without the log, for a site whose state is older than the log that is kept.
//!
//! The site [compares](compare) its committed [`state`] with another's, as that was at one moment, and
//! *stages* the differences beside its own. Nothing shown changes meanwhile, and a transfer that is cut
//! short leaves less for the next to find. When all are there it [adopts](adopt) them, and redoes its
//! tentative entries on top. The same comparison finds the entries behind a digest that differs.

mod adopt;
mod compare;
mod state;
mod summit;

use hawser_model::Csn;
use hawser_tree::Tree;
use hawser_tree::storage::{Rows, Table, Txn, load};
use serde::{Deserialize, Serialize};

pub(crate) use adopt::{go_on, is_adopting};
use compare::{Comparison, Range, Verdict};
pub use state::{Difference, Piece, Spot};
pub use summit::Summit;

use crate::log::Head;
use crate::writer::Writer;
use crate::{ExchangeError, Log};

const STAGING_KEY: &[u8] = b"staging";

/// The most differences that one command stages.
const MAX_STAGED: usize = 256;

/// What a site asks of another. It waits for each answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Where do your commits end? Until I say that I am done, answer from that state.
    Open,
    /// What do you have here?
    Ranges(Vec<Range>),
    /// I am done. This has no answer.
    Close,
}

/// The answer to a [`Question`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// To `Open`. There is none while the site is adopting a state itself.
    Summit(Option<Box<Summit>>),
    /// To `Ranges`.
    Verdicts(Vec<Verdict>),
}

/// One step of a transfer, for [`crate::Command::Transfer`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Voids any earlier transfer, and keeps what that had staged.
    Begin,
    /// Sets differences aside.
    Stage(Vec<Difference>),
    /// All differences are staged. [`Log::is_adopting`] until they are shown.
    Adopt(Box<Summit>),
}

/// Why a step of a transfer changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum TransferError {
    /// See the message.
    #[error("this site's commits have moved on since the transfer began")]
    Overtaken,
    /// See the message.
    #[error("this site has commits that the other lacks: the commit log has forked")]
    Forked,
    /// See the message.
    #[error("the other site cannot prove that it has commits which this one lacks")]
    Unproven,
}

/// Which transfer is under way.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Staging {
    /// Random, so that a deposed gateway cannot add to its successor's.
    id: u64,
    /// The staged rows are differences from the commits up to here.
    from: Csn,
    chain: crate::Chain,
}

/// The asker's side of one conversation. Its rows must be the same in every call.
#[derive(Clone)]
pub struct Inquiry {
    summit: Option<Box<Summit>>,
    comparison: Comparison,
}

/// Answers from `rows`, which must be the same from a [`Question::Open`] to the next.
pub fn answer(rows: &dyn Rows, question: &Question) -> Option<Answer> {
    match question {
        Question::Open => {
            Some(Answer::Summit((!is_adopting(rows)).then(|| Summit::of(&Log::new(rows)).into())))
        }
        Question::Ranges(ranges) => Some(Answer::Verdicts(compare::judge(rows, ranges))),
        Question::Close => None,
    }
}

impl Inquiry {
    /// For a transfer, from the rows as they are after [`Step::Begin`]. It reads all of them.
    pub fn for_transfer(rows: &dyn Rows) -> Self {
        Self { summit: None, comparison: Comparison::new(rows, true) }
    }

    /// For only looking.
    pub fn for_audit(rows: &dyn Rows) -> Self {
        Self { summit: None, comparison: Comparison::new(rows, false) }
    }

    /// What to ask next.
    pub fn question(&self) -> Question {
        match (&self.summit, self.comparison.question()) {
            (None, _) => Question::Open,
            (Some(_), ranges) if ranges.is_empty() => Question::Close,
            (Some(_), ranges) => Question::Ranges(ranges),
        }
    }

    /// Takes the answer to the last question, and returns the differences that it shows.
    pub fn hear(&mut self, rows: &dyn Rows, answer: Answer) -> Result<Vec<Difference>, ExchangeError> {
        match (answer, self.summit.is_some()) {
            (Answer::Summit(summit), false) => {
                self.summit = summit;
                Ok(Vec::new())
            }
            (Answer::Verdicts(verdicts), true) => self.comparison.hear(rows, verdicts),
            _ => Err(ExchangeError::Protocol),
        }
    }

    /// Where the other side's commits end, once it has said.
    pub fn summit(&self) -> Option<&Summit> {
        self.summit.as_deref()
    }
}

impl Step {
    /// The steps that stage `differences`.
    pub fn staging(differences: &[Difference]) -> impl Iterator<Item = Self> {
        differences.chunks(MAX_STAGED).map(|some| Self::Stage(some.to_vec()))
    }
}

impl Log<'_> {
    /// Whether the tree has yet to show all of a state that the site has adopted.
    pub fn is_adopting(&self) -> bool {
        is_adopting(self.rows)
    }
}

/// Executes [`crate::Command::Transfer`].
pub(crate) fn step(tree: &mut Tree, writer: &mut Writer, id: u64, step: &Step) -> Result<(), TransferError> {
    let staging = Staging { id, from: writer.head.csn, chain: writer.head.chain };
    match step {
        Step::Begin => tree.txn().put(Table::Meta, STAGING_KEY, &staging),
        _ if load(tree.rows(), Table::Meta, STAGING_KEY) != Some(staging) => {
            return Err(TransferError::Overtaken);
        }
        Step::Stage(differences) => {
            differences.iter().for_each(|staged| tree.txn().put(Table::Staged, staged.0.key(), staged));
        }
        Step::Adopt(summit) if !summit.is_credible(&Log::new(tree.rows())) => {
            return Err(TransferError::Unproven);
        }
        // This site has commits of entries that the other has never heard of. It must get them back as tentative.
        Step::Adopt(summit)
            if summit.leaves_out(&Log::new(tree.rows())) && Log::new(tree.rows()).can_retreat() =>
        {
            writer.head.retreat = Some(Csn(0));
        }
        Step::Adopt(summit) => {
            adopt::begin(tree, writer, summit)?;
            tree.txn().delete(Table::Meta, STAGING_KEY);
        }
    }
    Ok(())
}

/// Whether rows are staged that no transfer will use, since the site has found a log to catch up from.
pub(crate) fn is_abandoned(rows: &dyn Rows) -> bool {
    load(rows, Table::Meta, STAGING_KEY).is_some_and(|staging: Staging| staging.from != Head::load(rows).csn)
}

/// Clears some of those.
pub(crate) fn clear(txn: &mut Txn, limit: u64) {
    let keys: Vec<_> = txn.scan(Table::Staged, &[], &[]).map(|(key, _)| key).take(limit as usize).collect();
    keys.iter().for_each(|key| txn.delete(Table::Staged, key));
    if keys.is_empty() {
        txn.delete(Table::Meta, STAGING_KEY);
    }
}
