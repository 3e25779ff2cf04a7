//! The long actions that the console has begun.
//!
//! Invariant: a job belongs to the node, and not to the request that began it. So a page that is reloaded half-way
//! through a restore of ten thousand files finds it still running, and later its outcome.

use std::sync::Once;
use std::time::SystemTime;

use hawser_model::Time;
use hawser_wan::Waiting;
use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use serde_json::Value;
use tokio::sync::watch;
use tokio::task::block_in_place;

use super::unfinished::Note;
use crate::serve::Starting;

/// How many outcomes are remembered.
const MAX_FINISHED: usize = 10;

const BROKEN_OFF: &str = "it was broken off; see the node's log";

type Outcome = Result<Value, String>;

/// What a job is to do. An equal one that is running is not begun again.
#[derive(Clone, PartialEq, Serialize)]
pub(super) struct Order {
    /// `restore` or `resolve`.
    pub kind: &'static str,
    /// A path, or a number of conflicts, in words.
    pub subject: String,
    /// All that was asked, exactly.
    #[serde(skip)]
    pub request: Vec<u8>,
}

struct Job {
    order: Order,
    began: Time,
    progress: watch::Receiver<Waiting>,
    outcome: watch::Receiver<Option<Outcome>>,
}

/// A job is running while it has neither a report nor an error.
#[derive(Serialize)]
pub(super) struct JobReport {
    #[serde(flatten)]
    order: Order,
    began: String,
    waiting_for: Option<String>,
    report: Option<Value>,
    error: Option<String>,
}

pub(super) struct Jobs {
    node: Starting,
    /// Oldest first.
    all: Mutex<Vec<Job>>,
    recalled: Once,
}

impl Job {
    fn outcome(&self) -> Option<Outcome> {
        let has_ended = self.outcome.has_changed().is_err();
        self.outcome.borrow().clone().or(has_ended.then(|| Err(BROKEN_OFF.to_owned())))
    }
}

impl Jobs {
    pub(super) fn new(node: Starting) -> Self {
        Self { node, all: Mutex::default(), recalled: Once::new() }
    }

    /// They begin with those that the node's last life did not finish.
    fn all(&self) -> MutexGuard<'_, Vec<Job>> {
        let failed = |Note { kind, subject, began }| {
            let kind = if kind == "resolve" { "resolve" } else { "restore" };
            let order = Order { kind, subject, request: Vec::new() };
            let error = format!(
                "{}: not finished when the node stopped, so only a part may be done. Look at what is there now before you repeat it.",
                order.subject
            );
            let (progress, outcome) =
                (watch::channel(Waiting::default()).1, watch::channel(Some(Err(error))).1);
            Job { order, began, progress, outcome }
        };
        let mut all = self.all.lock();
        if let Some(node) = self.node.get() {
            self.recalled.call_once(|| all.extend(Note::take_all(&node.data).into_iter().map(failed)));
        }
        all
    }

    /// Begins `work`, unless the same is running, and waits for it. It goes on if this is dropped.
    pub(super) async fn run<T: Serialize, F: Future<Output = Result<T, String>> + Send + 'static>(
        &self,
        order: Order,
        work: impl FnOnce(watch::Sender<Waiting>) -> F,
    ) -> Outcome {
        let mut outcome = {
            let mut jobs = self.all();
            let same = jobs.iter().find(|job| job.order == order && job.outcome().is_none());
            same.map(|job| job.outcome.clone()).unwrap_or_else(|| {
                let finished = jobs.iter().filter(|job| job.outcome().is_some()).count();
                let excess = (finished + 1).saturating_sub(MAX_FINISHED);
                jobs.extract_if(.., |job| job.outcome().is_some()).take(excess).for_each(drop);
                let ((done, outcome), (tell, progress)) =
                    (watch::channel(None), watch::channel(Waiting::default()));
                let (work, began) = (work(tell), SystemTime::now().into());
                let note = Note { kind: order.kind.to_owned(), subject: order.subject.clone(), began };
                let (request, node) = (order.request.clone(), self.node.get().cloned());
                tokio::spawn(async move {
                    let note = block_in_place(|| node.as_ref().map(|node| note.leave(&node.data, &request)));
                    let outcome = work.await.map(|it| serde_json::json!(it));
                    // A refusal is an end like any other. But the node's own stop makes a job fail half-way.
                    let is_cut_short = outcome.is_err() && node.is_some_and(|node| node.is_stopping());
                    block_in_place(|| note.filter(|_| !is_cut_short).map(std::fs::remove_file));
                    done.send_replace(Some(outcome))
                });
                jobs.push(Job { order, began, progress, outcome: outcome.clone() });
                outcome
            })
        };
        let outcome = outcome.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        outcome.unwrap_or(Err(BROKEN_OFF.to_owned()))
    }

    /// Newest first.
    pub(super) fn recent(&self) -> Vec<JobReport> {
        let describe = |job: &Job| {
            let (outcome, progress) = (job.outcome(), job.progress.borrow());
            let waiting_for = (outcome.is_none() && progress.has_changed()).then(|| progress.to_string());
            let (report, error) = (outcome.clone().and_then(Result::ok), outcome.and_then(Result::err));
            JobReport { order: job.order.clone(), began: job.began.to_string(), waiting_for, report, error }
        };
        self.all().iter().rev().map(describe).collect()
    }
}
