//! Whether a step that has failed on the leader is poison, or the leader is the one that is wrong.
//!
//! **No node has to agree, and no answer can make nodes differ**: the leader alone decides, and the log carries what it did. It only
//! has the others try the step first, on their own rows under its changes that are still ahead. For example, a row is damaged in the
//! leader's memory. The step passes on a neighbour, so the leader steps down, and copies the rows of the next, which executes it.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hawser_contain::Worker;
use hawser_model::codec;
use hawser_net::Service;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::{Attempt, StepId};
use crate::ahead::Ahead;
use crate::order::{self, Step};
use crate::outcome::{Outcome, Summary, decode};
use crate::{Position, Role, Shared, Site, View, address_of};

/// The whole site waits for a neighbour's trial, so a loop gets less time there than on the leader.
const TRIAL_PATIENCE: Duration = Duration::from_millis(500);
const ANSWER_WITHIN: Duration = Duration::from_secs(4);

/// The leader's way to the other nodes.
pub(crate) struct Neighbours {
    /// This node's data directory.
    pub dir: PathBuf,
    /// How many threads trials have cost.
    pub lost_threads: AtomicU64,
    /// This node's rows are to be replaced.
    is_astray: AtomicBool,
    site: OnceLock<Weak<Shared>>,
    runtime: Handle,
}

/// Asks whether a step passes.
#[derive(Serialize, Deserialize)]
struct Trial {
    id: StepId,
    step: Arc<Step>,
    skips_replica: bool,
    /// What the leader has applied, and the era there.
    base: (Position, u64),
    /// An outcome with all that it has changed since.
    ahead: Bytes,
}

impl Neighbours {
    pub fn new(dir: PathBuf) -> Self {
        let (lost_threads, is_astray, site) = Default::default();
        Self { dir, lost_threads, is_astray, site, runtime: Handle::current() }
    }

    /// Blocks until another node has executed `step` on the equal of `rows`, or none will.
    pub fn can_execute(&self, rows: Ahead, id: StepId, step: &Arc<Step>, skips_replica: bool) -> bool {
        let Some(site) = self.site.get().and_then(Weak::upgrade).map(Site) else { return false };
        let base = (rows.base.position, order::era(&rows.base));
        let ahead = Outcome::encode(&View::default(), &Summary::default(), &rows.flatten(), Vec::new());
        let trial = Bytes::from(codec::encode(&Trial { id, step: step.clone(), skips_replica, base, ahead }));
        let others =
            site.nodes().into_iter().filter(|it| it.role != Role::Down && it.member.id != site.node());
        let ask = async |node| timeout(ANSWER_WITHIN, site.ask(&node, Service::Poison, trial.clone())).await;
        let answers = FuturesUnordered::from_iter(others.map(|node| ask(address_of(&node))));
        self.runtime.block_on(answers.any(async |answer| answer == Ok(Some(true))))
    }

    /// Has the machine fail, and make its rows again.
    pub fn doubt_own_rows(&self) -> io::Error {
        self.is_astray.store(true, Relaxed);
        io::Error::other("its metadata differs from that of the other nodes, and will be made again")
    }

    pub fn check_own_rows(&self) -> io::Result<()> {
        if self.is_astray.load(Relaxed) { Err(self.doubt_own_rows()) } else { Ok(()) }
    }

    pub fn trust_own_rows(&self) {
        self.is_astray.store(false, Relaxed);
    }
}

impl Site {
    pub(crate) fn serve_trials(&self) {
        self.0.neighbours.site.get_or_init(|| Arc::downgrade(&self.0));
        let site = self.clone();
        self.0.net.serve(Service::Poison, move |_, request| {
            let trial = timeout(ANSWER_WITHIN, site.clone().try_for_leader(request));
            async move { codec::encode(&(trial.await == Ok(Some(())))).into() }
        });
    }

    /// `None` unless the step passes.
    async fn try_for_leader(self, request: Bytes) -> Option<()> {
        let Trial { id, step, skips_replica, base: (base, base_era), ahead } = decode(&request).ok()?;
        self.positions().wait_for(|position| *position >= base).await.ok()?;
        let view = self.view();
        // Otherwise another leader has written since.
        if view.position.0 >= id.index || ![base_era, id.era].contains(&order::era(&view)) {
            return None;
        }
        let (rows, neighbours) = (Ahead::of(view), self.0.neighbours.clone());
        let attempt = Attempt { rows, steps: vec![step], skips_replica, is_trial: true, neighbours };
        crate::blocking(move || {
            let (_, changes) = decode::<Outcome>(&ahead).ok()?.unpack(&View::default()).ok()??;
            attempt.run(Arc::new(changes), &mut Worker::default(), TRIAL_PATIENCE).1.is_none().then_some(())
        })
        .await
    }
}
