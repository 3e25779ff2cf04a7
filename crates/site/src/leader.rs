//! Executes batches of orders for the site log, on the node that leads.
//!
//! **Nothing that is done here is stored or shown.** It all goes into an [outcome](crate::outcome), which the log may yet refuse.
//! For example, a save changes the rows [ahead](crate::ahead), so that the next batch finds the file. Readers find it only once a majority
//! has the outcome, and the [machine](crate::machine) has applied it.

use std::io;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hawser_contain::{Fault, Worker};
use hawser_model::codec;
use hawser_replica::Command;
use hawser_sitelog::{Executor, Index, Work};
use hawser_tree::storage::{Changed, Changes, Rows, Txn};

use crate::ahead::Ahead;
use crate::changes::Published;
use crate::order::{self, Answer, Stamped, Step};
use crate::outcome::{self, Outcome, Summary};
use crate::poison::{self, Attempt, Ended, Evidence, Neighbours, PATIENCE, StepId};
use crate::{View, digests};

pub(crate) struct Leader {
    ahead: Ahead,
    published: Arc<Published>,
    neighbours: Arc<Neighbours>,
    worker: Worker,
}

impl Leader {
    pub fn new(base: View, published: Arc<Published>, neighbours: Arc<Neighbours>) -> Self {
        Self { ahead: Ahead::of(base), published, neighbours, worker: Worker::default() }
    }
}

impl Executor for Leader {
    fn execute(&mut self, &Work { index, era, elapsed_ms, ref commands }: &Work) -> io::Result<Bytes> {
        self.ahead.rebase(self.published.view());
        let summary =
            Summary { elapsed_ms, began_with: self.ahead.read(digests::of_tree), ..Summary::default() };
        let mut round = Round { leader: self, index, steps_taken: 0, changes: Arc::default(), summary };
        if let Some(era) = era {
            round.take_own_step(Step::Begin(era))?;
        }
        let (mut steps, mut cargoes) = (Vec::new(), Vec::new());
        let needs_ticks =
            |rows: &dyn Rows| hawser_replica::is_started(rows) && hawser_tree::View::new(rows).needs_ticks();
        if elapsed_ms > 0 && round.read(needs_ticks) {
            steps.push((Arc::new(Step::Own(Command::Tick { elapsed_ms })), Bytes::new()));
        }
        let ticks = steps.len();
        for command in commands {
            let stamped: Stamped = outcome::decode(command)?;
            if !stamped.cargo.is_empty() {
                cargoes.push((stamped.cargo.clone(), stamped.order.call().cloned()));
            }
            steps.push((Arc::new(Step::Order(index.0, stamped)), command.clone()));
        }
        let replies = round.take_steps(&steps)?[ticks..].iter().map(|it| codec::encode(it).into()).collect();
        let Round { changes, summary, .. } = round;
        let summary = Summary { replies, ..summary };
        let outcome = self.ahead.read(|before| Outcome::encode(before, &summary, &changes, cargoes));
        self.ahead.push(index, changes);
        Ok(outcome)
    }
}

/// The batch that is being executed.
struct Round<'a> {
    leader: &'a mut Leader,
    index: Index,
    steps_taken: u32,
    changes: Arc<Changes>,
    summary: Summary,
}

impl Round<'_> {
    fn read<T>(&self, reader: impl FnOnce(&dyn Rows) -> T) -> T {
        self.leader.ahead.read(|rows| reader(&Changed::resume(rows, &*self.changes)))
    }

    /// Executes steps, and skips those that are poison. With each is the command as it was submitted, if it was.
    fn take_steps(&mut self, steps: &[(Arc<Step>, Bytes)]) -> io::Result<Vec<Answer>> {
        let mut answers = Vec::new();
        while answers.len() < steps.len() {
            let rest = steps[answers.len()..].iter().map(|(step, _)| step.clone()).collect();
            let (ended, fault) = self.run(rest, false, PATIENCE);
            self.steps_taken += ended.len() as u32;
            answers.extend(ended);
            if fault.is_some() {
                let (step, command) = &steps[answers.len()];
                answers.push(self.take_step(step, command, fault)?);
            }
        }
        Ok(answers)
    }

    fn take_own_step(&mut self, step: Step) -> io::Result<()> {
        self.take_step(&Arc::new(step), &Bytes::new(), None).map(drop)
    }

    /// Like [`Self::take_steps`] for one, which may have met a `fault` already.
    fn take_step(&mut self, step: &Arc<Step>, command: &Bytes, fault: Option<Fault>) -> io::Result<Answer> {
        if let Some(answer) = self.attempt((step, false), command, fault)? {
            return Ok(answer);
        }
        // One draft that cannot be sealed must not hold the others up.
        match step.command() {
            Some(Command::Tick { .. } | Command::Seal | Command::ReviewDrafts { .. }) => {
                let drafts = self.read(|rows| hawser_tree::View::new(rows).drafts());
                for draft in drafts.into_iter().filter(|draft| draft.timed || draft.is_in_doubt) {
                    self.take_own_step(Step::Own(Command::SealDraft(draft.id)))?;
                }
            }
            Some(Command::SealDraft(draft)) => self.take_own_step(Step::Own(Command::MarkStuck(*draft)))?,
            _ => {}
        }
        Ok(self.attempt((step, true), command, None)?.unwrap_or(Answer::POISON))
    }

    /// Returns `None`, and changes only the list of poison commands, if the step fails here and passes on no other node.
    fn attempt(
        &mut self,
        (step, skips_replica): (&Arc<Step>, bool),
        command: &Bytes,
        met: Option<Fault>,
    ) -> io::Result<Option<Answer>> {
        let id = StepId { index: self.index.0, ordinal: self.steps_taken, era: self.read(order::era) };
        self.steps_taken += 1;
        let fault = match met {
            Some(fault) => fault,
            None => match self.run(vec![step.clone()], skips_replica, PATIENCE) {
                (_, Some(fault)) => fault,
                (mut answers, None) => return Ok(answers.pop()),
            },
        };
        let mut rows = self.leader.ahead.clone();
        rows.push(self.index, self.changes.clone());
        if self.leader.neighbours.can_execute(rows, id, step, skips_replica) {
            tracing::error!(%id, "a command fails on this node alone: {fault}");
            // A node that is merely slower than another gets a second chance.
            return match self.run(vec![step.clone()], skips_replica, 30 * PATIENCE) {
                (mut answers, None) => Ok(answers.pop()),
                (_, Some(_)) => Err(self.leader.neighbours.doubt_own_rows()),
            };
        }
        let changes = self.read(|rows| {
            let mut txn = Txn::new(rows);
            poison::record(&mut txn, id, step);
            txn.into_changes()
        });
        Arc::make_mut(&mut self.changes).absorb(changes);
        self.summary.skipped.push(Evidence::new(id, &fault, step, command.clone()));
        Ok(None)
    }

    /// See [`Attempt::run`].
    fn run(
        &mut self,
        steps: Vec<Arc<Step>>,
        skips_replica: bool,
        patience: Duration,
    ) -> (Vec<Answer>, Option<Fault>) {
        let (rows, neighbours) = (self.leader.ahead.clone(), self.leader.neighbours.clone());
        let attempt = Attempt { rows, steps, skips_replica, is_trial: false, neighbours };
        let (Ended { answers, changes, effects, .. }, fault) =
            attempt.run(take(&mut self.changes), &mut self.leader.worker, patience);
        self.changes = changes;
        self.summary.effects.absorb(effects);
        (answers, fault)
    }
}
