//! Commands that meet a bug: they panic, overflow the stack or never end.
//!
//! Such a *poison* command would stop one leader after another. Instead each step is executed [under watch](watched). One that
//! fails is skipped, and [kept](evidence), unless it [passes on another node](neighbours). Then the fault is the leader's own, and
//! it takes a new copy of the rows.
//!
//! From then on, commands of the same sort get a *trial* on a copy of the rows before they go to the leader. So a
//! program or a peer that sends one again and again holds nobody else up.

mod evidence;
mod neighbours;
#[cfg(debug_assertions)]
mod planted;
mod watched;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hawser_contain::Worker;
use hawser_model::Time;
use hawser_replica::Command;
use hawser_tree::storage::{Rows, Table, Txn, load};
use serde::{Deserialize, Serialize};

pub(crate) use evidence::Evidence;
pub use evidence::POISON_DIR;
pub(crate) use neighbours::Neighbours;
pub(crate) use watched::{Attempt, Ended, PATIENCE};

use crate::Site;
use crate::ahead::Ahead;
use crate::order::{Order, Row, Stamped, Step};

/// How many poison commands the rows remember.
const REMEMBERED: usize = 256;

/// Names one step of the site log, the same on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StepId {
    pub(crate) index: u64,
    /// Its place among the steps of that entry.
    pub(crate) ordinal: u32,
    /// The nonce of its era. After a recovery, an index may stand for another entry.
    pub(crate) era: u64,
}

/// Commands that are likely to meet the same bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sort {
    /// One user's calls.
    Call(u32),
    /// Entries or a state from other sites.
    Intake,
    /// Showing versions whose bytes have come.
    Landing,
    /// Turning saves into entries.
    Sealing,
    /// All else.
    Upkeep,
}

/// A command that was skipped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poison {
    /// Also the name of its files under [`POISON_DIR`].
    pub id: StepId,
    /// What it was.
    pub sort: Sort,
    /// About when.
    pub at: Time,
    /// Not used any more.
    is_confirmed: bool,
    /// An administrator has seen it.
    is_cleared: bool,
}

impl fmt::Display for StepId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{:016x}", self.index, self.ordinal, self.era)
    }
}

impl Sort {
    pub(crate) fn of(command: &Command) -> Self {
        match command {
            Command::Call { uid, .. } | Command::CarryOut { uid, .. } => Self::Call(*uid),
            Command::Ingest { .. } | Command::Transfer { .. } => Self::Intake,
            Command::Land(_) | Command::LandDelivered(_) => Self::Landing,
            Command::Tick { .. } | Command::Seal | Command::SealDraft(_) | Command::ReviewDrafts { .. } => {
                Self::Sealing
            }
            _ => Self::Upkeep,
        }
    }
}

fn all(rows: &dyn Rows) -> Vec<Poison> {
    load(rows, Table::Host, Row::Poison.key()).unwrap_or_default()
}

fn update(txn: &mut Txn, change: impl FnOnce(&mut Vec<Poison>)) {
    let mut list = all(txn);
    change(&mut list);
    list.drain(..list.len().saturating_sub(REMEMBERED));
    txn.put(Table::Host, Row::Poison.key(), &list);
}

/// Notes that a step has been skipped.
pub(crate) fn record(txn: &mut Txn, id: StepId, step: &Step) {
    let sort = step.command().map_or(Sort::Upkeep, Sort::of);
    let at = match step {
        Step::Order(_, stamped) => stamped.at,
        _ => load(txn, Table::Host, Row::Clock.key()).unwrap_or_default(),
    };
    update(txn, |list| list.push(Poison { id, sort, at, is_confirmed: true, is_cleared: false }));
}

pub(crate) fn clear(txn: &mut Txn) {
    update(txn, |list| list.iter_mut().for_each(|poison| poison.is_cleared = true));
}

impl Site {
    /// The commands that have been skipped since an administrator last cleared the list, oldest first.
    pub fn poison(&self) -> Vec<Poison> {
        all(&self.view()).into_iter().filter(|poison| !poison.is_cleared).collect()
    }

    /// Empties that list, and tries once more to seal the drafts that could not be.
    pub async fn clear_poison(&self) {
        self.submit(Order::ClearPoison).await;
        for draft in self.view().tree().drafts().into_iter().filter(|draft| draft.is_stuck) {
            _ = self.execute(Command::SealDraft(draft.id)).await;
        }
    }

    /// Whether commands of this sort need a trial.
    pub fn suspects(&self, sort: Sort) -> bool {
        self.poison().iter().any(|poison| poison.sort == sort)
    }

    /// Hands `stamped` back, unless it needs a trial and fails that.
    pub(crate) async fn try_out(&self, stamped: Stamped) -> Option<Stamped> {
        if !stamped.order.command().is_some_and(|command| self.suspects(Sort::of(command))) {
            return Some(stamped);
        }
        let (view, neighbours) = (self.view(), self.0.neighbours.clone());
        let step = Arc::new(Step::Order(view.position.0 + 1, stamped));
        let attempt = Attempt {
            rows: Ahead::of(view),
            steps: vec![step.clone()],
            skips_replica: false,
            is_trial: true,
            neighbours: neighbours.clone(),
        };
        let (passed, is_lost) = crate::blocking(move || {
            let mut worker = Worker::default();
            (attempt.run(Arc::default(), &mut worker, PATIENCE).1.is_none(), worker.is_lost())
        })
        .await;
        // A lost thread keeps its memory, so whoever insists waits ever longer.
        if is_lost {
            tokio::time::sleep(Duration::from_secs(neighbours.lost_threads.fetch_add(1, Relaxed))).await;
        }
        match Arc::into_inner(step) {
            Some(Step::Order(_, stamped)) if passed => Some(stamped),
            _ => None,
        }
    }
}
