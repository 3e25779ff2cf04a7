//! The site log's state machine: orders in, batches of rows to the store, views out.

use std::io;
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_contain::{Fault, Worker};
use hawser_content::{Pin, Purpose};
use hawser_model::{Body, codec};
use hawser_replica::Command;
use hawser_sitelog::{Chore, Era, Index, Notes, Pieces, StateMachine};
use hawser_store::Store;
use hawser_tree::Call;
use hawser_tree::storage::{Changed, Changes, Rows, Txn};

use crate::changes::Published;
use crate::order::{self, Answer, Effects, Stamped, Step};
use crate::poison::{self, Attempt, Evidence, Jury, Outcome, PATIENCE, StepId, Verdict};
use crate::{Applied, Change, View};

pub(crate) struct Machine {
    store: Store,
    content: hawser_content::Store,
    published: Arc<Published>,
    /// What has been executed since the last commit.
    changes: Arc<Changes>,
    effects: Effects,
    /// On the bytes that came with it.
    pins: Vec<Pin>,
    /// The rows have changed in a way that no events describe. Until the next commit, readers keep
    /// the view that they had.
    replaced: bool,
    /// Where the latest commit, made or tried, ends.
    position: Index,
    /// The entry that is being executed, and how many of its steps have been.
    steps: (Index, u32),
    worker: Worker,
    jury: Arc<Jury>,
    evidence: Evidence,
    /// The rows differ from those of the other nodes, and are to be replaced.
    is_astray: bool,
    /// While they are being made again, readers keep their view until the rows have come this far.
    hidden_to: Option<Index>,
}

impl Machine {
    pub fn new(
        store: Store,
        content: hawser_content::Store,
        published: Arc<Published>,
        jury: Arc<Jury>,
    ) -> Self {
        let (changes, effects, pins, position, steps, worker) = Default::default();
        let (evidence, replaced, is_astray) = (Evidence::open(&jury.dir), true, false);
        Self {
            store,
            content,
            published,
            changes,
            effects,
            pins,
            replaced,
            position,
            steps,
            worker,
            jury,
            evidence,
            is_astray,
            hidden_to: None,
        }
    }

    fn rows(&self) -> impl Rows {
        Changed::resume(self.store.snapshot(), &*self.changes)
    }

    /// The name that the step which is `ahead` of the next will have.
    fn step_id(&self, index: Index, ahead: usize) -> StepId {
        let taken = if self.steps.0 == index { self.steps.1 } else { 0 };
        StepId { index: index.0, ordinal: taken + ahead as u32, era: order::era(&self.rows()) }
    }

    fn count_steps(&mut self, index: Index, count: usize) {
        self.steps = (index, if self.steps.0 == index { self.steps.1 } else { 0 } + count as u32);
    }

    /// Executes steps, and skips those that are poison. With each is the command as the log has it, if it does.
    fn take_steps(&mut self, index: Index, steps: &[(Arc<Step>, &[u8])]) -> io::Result<Vec<Answer>> {
        let mut answers = Vec::new();
        while let rest @ [(first, logged), ..] = &steps[answers.len()..] {
            let is_known = |ahead| !self.evidence.is_empty() && self.evidence.has(self.step_id(index, ahead));
            let unknown = rest.iter().enumerate().take_while(|(ahead, _)| !is_known(*ahead));
            let unknown = Vec::from_iter(unknown.map(|(_, (step, _))| step.clone()));
            if unknown.is_empty() {
                answers.push(self.take_step(index, first, logged, None)?);
                continue;
            }
            let (ended, fault) = self.run(index, unknown, false, PATIENCE)?;
            self.count_steps(index, ended.len());
            answers.extend(ended);
            if fault.is_some() {
                let (step, logged) = &steps[answers.len()];
                answers.push(self.take_step(index, step, logged, fault)?);
            }
        }
        Ok(answers)
    }

    fn take_own_step(&mut self, index: Index, step: Step) -> io::Result<()> {
        self.take_step(index, &Arc::new(step), &[], None).map(drop)
    }

    /// Like [`Self::take_steps`] for one, which may have met a `fault` already.
    fn take_step(
        &mut self,
        index: Index,
        step: &Arc<Step>,
        logged: &[u8],
        fault: Option<Fault>,
    ) -> io::Result<Answer> {
        if let Some(answer) = self.attempt(index, (step, false), logged, fault)? {
            return Ok(answer);
        }
        // One draft that cannot be sealed must not hold the others up.
        match step.command() {
            Some(Command::Tick { .. } | Command::Seal | Command::ReviewDrafts { .. }) => {
                let drafts = hawser_tree::View::new(&self.rows()).drafts();
                for draft in drafts.into_iter().filter(|draft| draft.timed || draft.is_in_doubt) {
                    self.take_own_step(index, Step::Own(Command::SealDraft(draft.id)))?;
                }
            }
            Some(Command::SealDraft(draft)) => {
                self.take_own_step(index, Step::Own(Command::MarkStuck(*draft)))?
            }
            _ => {}
        }
        Ok(self.attempt(index, (step, true), logged, None)?.unwrap_or(Answer::POISON))
    }

    /// Returns `None`, and changes only the list of poison commands, if the step fails on a majority of the nodes.
    fn attempt(
        &mut self,
        index: Index,
        (step, skips_replica): (&Arc<Step>, bool),
        logged: &[u8],
        mut met: Option<Fault>,
    ) -> io::Result<Option<Answer>> {
        let id = self.step_id(index, 0);
        self.count_steps(index, 1);
        // A node that is merely slower than another gets a second chance.
        for patience in [PATIENCE, 30 * PATIENCE] {
            if self.evidence.has(id) {
                break;
            }
            let fault = match met.take() {
                Some(fault) => fault,
                None => match self.run(index, vec![step.clone()], skips_replica, patience)? {
                    (_, Some(fault)) => fault,
                    (mut answers, None) => return Ok(answers.pop()),
                },
            };
            match self.jury.deliberate(id) {
                Some(Verdict::Poison) => {
                    tracing::error!(%id, "ALARM: a command meets a bug in Hawser, and is skipped: {fault}");
                    self.evidence.keep(
                        id,
                        &format!("Skipped, because {fault}\n\n{}\n", step.describe()),
                        logged,
                    );
                }
                Some(Verdict::OwnFault) => {
                    tracing::error!(%id, "a command fails on this node alone: {fault}")
                }
                None => {
                    return Err(io::Error::other(format!(
                        "a command fails, and too few nodes say whether it does on theirs: {fault}"
                    )));
                }
            }
        }
        if !self.evidence.has(id) {
            return Err(self.go_astray(index));
        }
        let rows = self.rows();
        let mut txn = Txn::new(&rows);
        poison::record(&mut txn, id, step);
        let changes = txn.into_changes();
        drop(rows);
        Arc::make_mut(&mut self.changes).absorb(changes);
        self.effects.has_skipped = true;
        Ok(None)
    }

    /// See [`Attempt::run`].
    fn run(
        &mut self,
        index: Index,
        steps: Vec<Arc<Step>>,
        skips_replica: bool,
        patience: Duration,
    ) -> io::Result<(Vec<Answer>, Option<Fault>)> {
        let (snapshot, jury) = (self.store.snapshot().clone(), self.jury.clone());
        let attempt = Attempt { snapshot, steps, skips_replica, is_trial: false, jury };
        let (Outcome { answers, changes, effects, .. }, fault) =
            attempt.run(take(&mut self.changes), &mut self.worker, patience);
        if let Some(id) = effects.misstep.filter(|_| self.jury.has_neighbours()) {
            self.evidence.keep(id, "Skipped, because it failed on the other nodes.\n", &[]);
            return Err(self.go_astray(index));
        }
        self.changes = changes;
        self.effects.absorb(effects);
        Ok((answers, fault))
    }

    fn go_astray(&mut self, index: Index) -> io::Error {
        (self.is_astray, self.hidden_to) = (true, self.hidden_to.max(Some(index)));
        io::Error::other("its metadata differs from that of the other nodes, and will be made again")
    }

    fn publish(&mut self) {
        let position = self.position;
        if Some(position) < self.hidden_to {
            return self.effects = Effects::default();
        }
        let (Effects { events, locks_changed, called, has_skipped, .. }, replaced) =
            (take(&mut self.effects), take(&mut self.replaced));
        let change = match replaced {
            true => Some(Change::Missed),
            false => (!events.is_empty()).then(|| Change::Applied(Arc::new(Applied { position, events }))),
        };
        let view = View { rows: self.store.snapshot().clone(), position };
        if let Some(change) = &change {
            self.published.retired.count(change, [&self.published.view(), &view], &self.content);
        }
        self.published.publish(view, change);
        self.pins.clear();
        if has_skipped {
            self.jury.skipped.notify_one();
        }
        if called {
            *self.published.called_at.lock() = Some(Instant::now());
        }
        if locks_changed || replaced {
            self.published.locks_changed.notify_waiters();
        }
    }

    fn discard(&mut self) {
        (self.changes, self.effects, self.steps) = Default::default();
    }
}

impl StateMachine for Machine {
    fn open(&mut self) -> io::Result<Notes> {
        self.discard();
        if self.is_astray {
            self.clear()?;
            self.is_astray = false;
            return Ok(Notes::new());
        }
        let before = self.store.notes();
        self.store.recover()?;
        let notes = self.store.notes();
        // The commit that failed has been made after all, and the log will not repeat it.
        if notes != before {
            self.replaced = true;
            self.publish();
        }
        Ok(notes)
    }

    fn begin(&mut self, index: Index, era: Era) -> io::Result<()> {
        self.take_own_step(index, Step::Begin(era))
    }

    fn recall(&mut self, command: &[u8]) -> io::Result<()> {
        let Stamped { order, cargo, .. } = decode(command)?;
        // What a full disk lacks it has most likely reclaimed, so only a file that is shown gets the reserve.
        let is_shown = |call: &Call| {
            let tree = hawser_tree::View::new(self.store.snapshot());
            matches!(call, Call::Save(save) if tree.stat(save.ino).is_ok_and(|item| item.body == Body::File(save.content)))
        };
        match cargo.unload(&self.content, Purpose::Incoming) {
            Err(_)
                if hawser_replica::is_started(self.store.snapshot())
                    && order.call().is_some_and(is_shown) =>
            {
                cargo.unload(&self.content, Purpose::Logged).map(drop).map_err(io::Error::other)
            }
            _ => Ok(()),
        }
    }

    fn execute(&mut self, index: Index, elapsed_ms: u64, commands: &[Bytes]) -> io::Result<Vec<Bytes>> {
        let mut steps = Vec::new();
        if elapsed_ms > 0 {
            if hawser_replica::is_started(&self.rows()) && hawser_tree::View::new(&self.rows()).needs_ticks()
            {
                steps.push((Arc::new(Step::Own(Command::Tick { elapsed_ms })), &[][..]));
            }
            *self.published.time_passed_at.lock() = Instant::now();
            *self.published.time_passed.lock() += Duration::from_millis(elapsed_ms);
        }
        let ticks = steps.len();
        for command in commands {
            let order = decode(command)?;
            self.pins.extend(order.cargo.unload(&self.content, Purpose::Logged).map_err(io::Error::other)?);
            steps.push((Arc::new(Step::Order(index.0, order)), command));
        }
        Ok(self.take_steps(index, &steps)?[ticks..]
            .iter()
            .map(|answer| codec::encode(answer).into())
            .collect())
    }

    fn commit(&mut self, position: Index, notes: &[(u64, Option<Bytes>)]) -> io::Result<()> {
        self.position = position;
        self.store.commit(Arc::unwrap_or_clone(take(&mut self.changes)), notes)?;
        if self.effects.has_skipped {
            self.store.sync()?;
        }
        self.published.digests.note(position, self.store.snapshot());
        self.publish();
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.store.sync()
    }

    fn can_sync(&mut self) -> bool {
        self.store.can_sync()
    }

    fn finish_sync(&mut self) -> Chore {
        let content = self.content.clone();
        Box::new(move || content.sync().map_err(io::Error::other))
    }

    fn checkpoint(&mut self) -> Chore {
        Box::new(self.store.checkpoint())
    }

    fn export(&mut self) -> io::Result<Pieces> {
        Ok(Box::new(self.store.snapshot().export().map(Ok)))
    }

    fn clear(&mut self) -> io::Result<()> {
        self.discard();
        self.replaced = true;
        self.published.digests.forget();
        self.store.clear()
    }

    fn import(&mut self, piece: &[u8]) -> io::Result<()> {
        self.store.import(piece)
    }
}

fn decode(command: &[u8]) -> io::Result<Stamped> {
    codec::decode(command).map_err(|error| {
        io::Error::other(format!("cannot read the site log: {error}; run one version on all nodes"))
    })
}
