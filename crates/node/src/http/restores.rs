//! The restores that the console has begun.
//!
//! Invariant: a restore belongs to the node, and not to the request that began it. So a page that is reloaded half-way
//! through ten thousand files finds the restore still running, and later its outcome.

use std::sync::Arc;
use std::time::SystemTime;

use hawser_model::{Name, Time};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::watch;

use crate::access::Caller;
use crate::serve::Node;
use crate::status::spell;
use crate::{Restore, RestoreReport};

/// How many outcomes are remembered.
const MAX_FINISHED: usize = 10;

const BROKEN_OFF: &str = "the restore was broken off; see the node's log";

type Outcome = Result<RestoreReport, String>;

struct Job {
    path: Vec<Name>,
    version: Option<String>,
    began: Time,
    outcome: watch::Receiver<Option<Outcome>>,
}

/// A restore is running while it has neither a report nor an error.
#[derive(Serialize)]
pub(super) struct JobReport {
    path: String,
    began: String,
    report: Option<RestoreReport>,
    error: Option<String>,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct Restores(Mutex<Vec<Job>>);

impl Job {
    fn spawn(node: Arc<Node>, path: Vec<Name>, version: Option<String>) -> Self {
        let (done, outcome) = watch::channel(None);
        let (target, what) =
            (path.clone(), version.clone().map_or(Restore::Deleted { since: None }, Restore::Version));
        tokio::spawn(async move {
            done.send_replace(Some(
                node.restore(&Caller::ROOT, &target, &what, &watch::Sender::default()).await,
            ));
        });
        Self { path, version, began: SystemTime::now().into(), outcome }
    }

    fn outcome(&self) -> Option<Outcome> {
        let has_ended = self.outcome.has_changed().is_err();
        self.outcome.borrow().clone().or(has_ended.then(|| Err(BROKEN_OFF.to_owned())))
    }
}

impl Restores {
    /// Begins a restore, unless the same is running, and waits for it. It goes on if this is dropped.
    pub(super) async fn run(&self, node: Arc<Node>, path: Vec<Name>, version: Option<String>) -> Outcome {
        let mut outcome = {
            let mut jobs = self.0.lock();
            let is_same =
                |job: &&Job| (&job.path, &job.version) == (&path, &version) && job.outcome().is_none();
            jobs.iter().find(is_same).map(|job| job.outcome.clone()).unwrap_or_else(|| {
                let finished = jobs.iter().filter(|job| job.outcome().is_some()).count();
                let excess = (finished + 1).saturating_sub(MAX_FINISHED);
                jobs.extract_if(.., |job| job.outcome().is_some()).take(excess).for_each(drop);
                jobs.push(Job::spawn(node, path, version));
                jobs[jobs.len() - 1].outcome.clone()
            })
        };
        let outcome = outcome.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        outcome.unwrap_or(Err(BROKEN_OFF.to_owned()))
    }

    /// Newest first.
    pub(super) fn recent(&self) -> Vec<JobReport> {
        let describe = |job: &Job| {
            let outcome = job.outcome();
            let (report, error) = (outcome.clone().and_then(Result::ok), outcome.and_then(Result::err));
            JobReport { path: spell(&job.path), began: job.began.to_string(), report, error }
        };
        self.0.lock().iter().rev().map(describe).collect()
    }
}
