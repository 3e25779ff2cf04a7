//! The way back for a site that the log cannot serve: its commits differ from the fleet's, or are older than
//! the log that is kept.
//!
//! The site [compares](compare) its committed [`state`] with another's, as that was at one moment, and *stages*
//! the differences beside its own, with the other's [log](history) since they parted. Nothing shown changes
//! meanwhile, and a transfer that is cut short leaves less for the next to find. When all is there, and
//! gives the [state that a primary has signed](crate::sum), it [adopts](adopt) it. Whatever it held that the other has not committed is then tentative on top of that
//! state, whoever made it, and travels on as usual.
//!
//! The same comparison finds the entries behind a digest that differs.

mod adopt;
mod compare;
mod history;
mod rescue;
pub(crate) mod stamps;
mod state;
mod summit;
mod take_back;

use std::collections::BTreeSet;

use ed25519_dalek::SigningKey;
use hawser_model::{Csn, ObjectId, codec};
use hawser_tree::Tree;
use hawser_tree::storage::{Rows, Table, Txn, load};
use serde::{Deserialize, Serialize};

pub(crate) use adopt::{go_on, is_adopting};
use compare::{Comparison, EVERYTHING, Layer, Range, SLICE_BYTES, Verdict};
pub use history::Page;
pub(crate) use state::sum_of_objects;
pub use state::{Difference, Piece, Spot};
pub use summit::Summit;

use crate::charter::Charter;
use crate::log::Head;
use crate::log::segment::Commits;
use crate::reclaim::Floor;
use crate::replay::committed_state;
use crate::sum::{Addend, Sum};
use crate::writer::Writer;
use crate::{ExchangeError, Log, Point, Term};

const STAGING_KEY: &[u8] = b"staging";
const SUMMIT_KEY: &[u8] = b"summit";
const SLICES_KEY: &[u8] = b"staged slices";

/// The most differences that one command stages.
const MAX_STAGED: usize = 256;

/// The most pages that one command stages. Each has a signature to check.
const MAX_PAGES: usize = 32;

/// One for each power of two, the floor, and the end of what is staged.
const MAX_LANDMARKS: usize = u64::BITS as usize + 2;

/// What a site asks of another. It waits for each answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Where do your commits end? Until I say that I am done, answer from that state.
    Open {
        /// Points of my log, newest first, so that you can find where yours parts from it.
        landmarks: Vec<Point>,
        /// See [`Log::truncated`].
        truncated: Point,
    },
    /// What have you committed after this?
    Log(Csn),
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
    /// To `Log`.
    Pages(Vec<Page>),
    /// To `Ranges`.
    Verdicts(Vec<Verdict>),
}

/// One step of a transfer, for [`crate::Command::Transfer`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Gives way to the site that has this. It voids any earlier transfer, and keeps what that had staged.
    Begin(Box<Summit>),
    /// Sets the next part of that site's log aside.
    StageLog(Vec<Page>),
    /// Sets differences aside.
    Stage(Vec<Difference>),
    /// Sets one difference aside that is too long for a command, a slice of its encoding at a time.
    StageSlice {
        /// The slice.
        bytes: Vec<u8>,
        /// Whether it ends the difference.
        is_last: bool,
    },
    /// Sets differences in the [`stamps`] aside.
    StageStamps(Vec<Difference>),
    /// All is staged, and gives this state. [`Log::is_adopting`] until it is shown.
    Adopt(Sum),
}

/// Why a step of a transfer changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum TransferError {
    /// See the message.
    #[error("the commits of one of the two sites have moved on since the transfer was due")]
    Overtaken,
    /// See the message.
    #[error("the other site's state is not one that a primary has signed")]
    Unproven,
    /// See the message.
    #[error("the state that results is not the one that a primary has signed")]
    Mismatch,
    /// See the message.
    #[error("the other site's state is of a level that not every node of this site knows")]
    UnknownLevel,
}

/// Which transfer is under way.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Staging {
    /// Random, so that a deposed gateway cannot add to its successor's.
    id: u64,
    /// The staged rows are differences from the commits up to here.
    from: Point,
    /// That of the other site's commits.
    term: Term,
    log: StagedLog,
}

/// What is in `Table::StagedLog`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct StagedLog {
    start: Point,
    end: Point,
    pages: u64,
}

/// The asker's side of one conversation, once that has been opened. Its rows must be the same in every call.
#[derive(Clone)]
pub struct Inquiry {
    /// The commits that have yet to be asked for.
    log: std::ops::Range<Csn>,
    /// Until the stamps have been compared, the buckets that must be.
    buckets: Option<BTreeSet<ObjectId>>,
    comparison: Comparison,
    is_thorough: bool,
}

/// Answers from `rows`, which must be the same from a [`Question::Open`] to the next. A site that has the
/// `authority` needs it here, since it keeps no signatures of its own.
pub fn answer(rows: &dyn Rows, authority: Option<&SigningKey>, question: &Question) -> Option<Answer> {
    let log = Log::new(rows);
    match question {
        Question::Open { .. } if log.is_adopting() => Some(Answer::Summit(None)),
        Question::Open { landmarks, truncated } => {
            let landmarks = &landmarks[..landmarks.len().min(MAX_LANDMARKS)];
            Some(Answer::Summit(Summit::of(&log, authority, landmarks, *truncated).map(Box::new)))
        }
        Question::Log(_) if log.is_adopting() => Some(Answer::Pages(Vec::new())),
        Question::Log(after) => Some(Answer::Pages(history::pages(&log, authority, *after))),
        Question::Ranges(ranges) => Some(Answer::Verdicts(compare::judge(rows, ranges))),
        Question::Close => None,
    }
}

impl Question {
    /// The first of a conversation. Its landmarks lie at doubling distances, so at most twice as much of the
    /// log is sent as must be. Each is where this site could still pass its log on, if that ended there.
    pub fn open(log: &Log) -> Self {
        let (floor, can_sign) = (Floor::load(log.rows).point, log.view.has_authority(log.view.site()));
        let signed_from = |csn| {
            let mut segments = Commits::scan(log.rows, Csn(csn));
            let (before, segment) = segments.find(|(_, segment)| can_sign || segment.signature.is_some())?;
            Some(Point { csn: Csn(before.0 + segment.count()), chain: segment.chain })
        };
        let back = |power: u32| log.csn().0.checked_sub((1 << power) - 1).filter(|csn| *csn > floor.csn.0);
        let staged = Staging::load(log.rows).filter(|it| it.log.pages > 0 && it.from == log.head.end());
        let own = (0..u64::BITS).map_while(back).filter_map(signed_from).chain([floor]);
        let mut landmarks: Vec<Point> = staged.map(|it| it.log.end).into_iter().chain(own).collect();
        landmarks.dedup();
        Self::Open { landmarks, truncated: log.truncated() }
    }
}

impl Inquiry {
    /// For a transfer, from the rows as they are after [`Step::Begin`] with `summit`. If it `is_thorough` it
    /// reads all objects, and relies on nothing that this site has noted of them. That is for after a mismatch.
    pub fn for_transfer(rows: &dyn Rows, summit: &Summit, is_thorough: bool) -> Self {
        // What an earlier transfer has staged may be from another site.
        let staged = state::staged(rows, &[], Spot::FIRST).map(|(spot, _)| stamps::bucket_of(spot.object));
        let comparison = Comparison::new(rows, Layer::Stamps, EVERYTHING, false);
        Self { log: summit.since.csn..summit.csn(), buckets: Some(staged.collect()), comparison, is_thorough }
    }

    /// For only looking. It reads all of `rows`.
    pub fn for_audit(rows: &dyn Rows) -> Self {
        let comparison = Comparison::new(rows, Layer::Objects, EVERYTHING, false);
        Self { log: Csn(0)..Csn(0), buckets: None, comparison, is_thorough: true }
    }

    /// What to ask next.
    pub fn question(&self) -> Question {
        match self.comparison.question() {
            _ if !self.log.is_empty() => Question::Log(self.log.start),
            ranges if ranges.is_empty() => Question::Close,
            ranges => Question::Ranges(ranges),
        }
    }

    /// Takes the answer to the last question, and returns the steps that stage what it shows.
    pub fn hear(&mut self, rows: &dyn Rows, answer: Answer) -> Result<Vec<Step>, ExchangeError> {
        match answer {
            Answer::Pages(pages) if !self.log.is_empty() => {
                self.log.start = pages.last().ok_or(ExchangeError::Protocol)?.end.point.csn;
                Ok(pages.chunks(MAX_PAGES).map(|some| Step::StageLog(some.to_vec())).collect())
            }
            Answer::Verdicts(verdicts) if self.log.is_empty() => {
                let differences = self.comparison.hear(rows, verdicts)?;
                let stage = if self.buckets.is_some() { Step::StageStamps } else { Step::Stage };
                self.buckets
                    .iter_mut()
                    .for_each(|buckets| buckets.extend(differences.iter().map(|(spot, _)| spot.object)));
                if let Some(buckets) = self.buckets.take_if(|_| self.comparison.question().is_empty()) {
                    let spans = if self.is_thorough {
                        EVERYTHING.to_vec()
                    } else {
                        stamps::spans(rows, buckets.into_iter())
                    };
                    self.comparison = Comparison::new(rows, Layer::Objects, &spans, true);
                }
                let (long, short): (Vec<_>, Vec<_>) =
                    differences.into_iter().partition(|it| codec::encode(it).len() > SLICE_BYTES);
                let steps = short.chunks(MAX_STAGED).map(|some| stage(some.to_vec()));
                Ok(steps.chain(long.iter().flat_map(Step::in_slices)).collect())
            }
            _ => Err(ExchangeError::Protocol),
        }
    }

    /// The last step, once there is nothing more to ask. These `rows` must have all that has been staged.
    pub fn conclude(&self, rows: &dyn Rows, summit: &Summit) -> Step {
        let mut sum = if self.is_thorough { sum_of_objects(rows, true) } else { Sum::load(rows) };
        if !self.is_thorough {
            let log = Log::new(rows);
            sum.subtract(log.origins().filter_map(|(origin, row)| Addend::origin(origin, row)));
            sum.subtract(Charter::load(rows).addends());
            for (Spot { object: id, .. }, new) in
                state::staged(rows, &[], Spot::FIRST).filter(|(spot, _)| spot.version.is_none())
            {
                sum.subtract(Addend::object(id, committed_state(&log.view, rows, id).as_ref()));
                sum.add(Addend::object(id, new.as_ref().and_then(Piece::object)));
            }
        }
        summit.add_to(&mut sum);
        Step::Adopt(sum)
    }
}

impl Step {
    fn in_slices(difference: &Difference) -> Vec<Self> {
        let whole = codec::encode(difference);
        let slices = whole.chunks(SLICE_BYTES).zip((0..whole.len().div_ceil(SLICE_BYTES)).rev());
        slices.map(|(bytes, more)| Self::StageSlice { bytes: bytes.to_vec(), is_last: more == 0 }).collect()
    }

    /// Those that it stages, unless in slices.
    pub fn differences(&self) -> &[Difference] {
        if let Self::Stage(differences) = self { differences } else { &[] }
    }
}

impl Log<'_> {
    /// Whether the site has yet to show all of a state that it has adopted.
    pub fn is_adopting(&self) -> bool {
        is_adopting(self.rows)
    }
}

impl Staging {
    fn load(rows: &dyn Rows) -> Option<Self> {
        load(rows, Table::Meta, STAGING_KEY)
    }
}

fn load_summit(rows: &dyn Rows) -> Summit {
    load(rows, Table::Meta, SUMMIT_KEY).expect("a transfer begins with one")
}

/// Executes [`crate::Command::Transfer`].
pub(crate) fn step(tree: &mut Tree, writer: &mut Writer, id: u64, step: &Step) -> Result<(), TransferError> {
    let (earlier, from) =
        (Staging::load(tree.rows()).filter(|it| it.from == writer.head.end()), writer.head.end());
    let term = if let Step::Begin(summit) = step {
        summit.end.term
    } else {
        earlier.map(|it| it.term).unwrap_or_default()
    };
    let log = match (step, earlier.filter(|earlier| earlier.id == id).map(|earlier| earlier.log)) {
        (Step::Begin(summit), _) => {
            summit.check(&Log::new(tree.rows()))?;
            writer.recognise(tree, summit.end);
            writer.head.committing = false;
            tree.txn().put(Table::Meta, SUMMIT_KEY, summit);
            tree.txn().delete(Table::Meta, SLICES_KEY);
            let goes_on = earlier.map(|earlier| earlier.log).filter(|log| log.end == summit.since);
            goes_on.unwrap_or(StagedLog { start: summit.since, end: summit.since, pages: 0 })
        }
        (_, None) => return Err(TransferError::Overtaken),
        (Step::StageLog(pages), Some(mut log)) => {
            for page in pages {
                page.check(&Log::new(tree.rows()), log.end)?;
                let (table, key) = Page::key(log.pages);
                tree.txn().put(table, key, page);
                (log.end, log.pages) = (page.end.point, log.pages + 1);
            }
            log
        }
        (Step::Stage(differences), Some(log)) => {
            differences.iter().for_each(|difference| state::stage(tree, difference));
            log
        }
        (Step::StageSlice { bytes, is_last }, Some(log)) => {
            let mut slices: Vec<u8> = load(tree.rows(), Table::Meta, SLICES_KEY).unwrap_or_default();
            slices.extend(bytes);
            if *is_last {
                state::stage(tree, &codec::decode(&slices).map_err(|_| TransferError::Mismatch)?);
                tree.txn().delete(Table::Meta, SLICES_KEY);
            } else {
                tree.txn().put(Table::Meta, SLICES_KEY, &slices);
            }
            log
        }
        (Step::StageStamps(differences), Some(log)) => {
            differences
                .iter()
                .for_each(|(spot, stamp)| tree.txn().put(Table::StagedStamps, spot.key(), &(id, stamp)));
            log
        }
        (Step::Adopt(sum), Some(log)) => {
            let end = load_summit(tree.rows()).end;
            (log.end == end.point).then_some(()).ok_or(TransferError::Unproven)?;
            end.state
                .is_none_or(|signed| signed == sum.hash())
                .then_some(())
                .ok_or(TransferError::Mismatch)?;
            sum.store(tree.txn());
            adopt::begin(tree, writer, log, id);
            log
        }
    };
    tree.txn().put(Table::Meta, STAGING_KEY, &Staging { id, from, term, log });
    Ok(())
}

/// Whether the site has begun a transfer that may take commits back: one from a log that ends in a greater term
/// than its own, or any at all if it `is_primary`.
pub(crate) fn may_take_back(rows: &dyn Rows, is_primary: bool) -> bool {
    Staging::load(rows).is_some_and(|staging| {
        let head = Head::load(rows);
        staging.from == head.end() && (staging.term > head.term || is_primary)
    })
}

/// Whether rows are staged that no transfer will use, since the site's commits have moved on.
/// An adoption leaves some too.
pub(crate) fn is_abandoned(rows: &dyn Rows) -> bool {
    Staging::load(rows).is_some_and(|staging| staging.from != Head::load(rows).end())
}

/// Clears some of those.
pub(crate) fn clear(txn: &mut Txn, limit: u64) {
    let keys = |table| txn.scan(table, &[], &[]).map(move |(key, _)| (table, key));
    let keys: Vec<_> = [Table::Staged, Table::StagedLog, Table::StagedBytes, Table::StagedStamps]
        .into_iter()
        .flat_map(keys)
        .take(limit as usize)
        .collect();
    keys.iter().for_each(|(table, key)| txn.delete(*table, key));
    if keys.is_empty() {
        txn.delete(Table::Meta, SUMMIT_KEY);
        txn.delete(Table::Meta, SLICES_KEY);
        txn.delete(Table::Meta, STAGING_KEY);
    }
}
