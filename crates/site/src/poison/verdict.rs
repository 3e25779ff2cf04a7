//! Whether a step that has failed here is poison, or this node is the one that is wrong.

use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{OnceLock, Weak};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hawser_model::{NodeId, codec};
use hawser_net::Service;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::{PATIENCE, REMEMBERED, StepId, all};
use crate::{Shared, Site, address_of};

const ASK_EVERY: Duration = Duration::from_millis(20);
const ANSWER_WITHIN: Duration = Duration::from_millis(500);

/// Without a majority by then, the site log is told of an error, and comes to the step again later.
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);

/// What one node knows of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Testimony {
    Pending,
    Failed,
    Executed,
    Skipped,
}

/// What a node on which a step has failed is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Skip it, like the others.
    Poison,
    /// Another node has executed it.
    OwnFault,
}

/// The state machine's way to the other nodes.
pub(crate) struct Jury {
    /// The node's data directory.
    pub dir: PathBuf,
    /// How many threads trials have cost.
    pub lost_threads: AtomicU64,
    /// Fires when a step that was skipped has been committed.
    pub skipped: Notify,
    /// The latest steps to have failed here.
    failed: Mutex<Vec<StepId>>,
    site: OnceLock<Weak<Shared>>,
    runtime: Handle,
}

impl Jury {
    pub fn new(dir: PathBuf) -> Self {
        let (lost_threads, skipped, failed, site) = Default::default();
        Self { dir, lost_threads, skipped, failed, site, runtime: Handle::current() }
    }

    /// Whether there is another node to take a copy of the rows from.
    pub fn has_neighbours(&self) -> bool {
        self.site().is_some_and(|site| site.nodes().len() > 1)
    }

    /// Notes that a step has failed here, and blocks until the other nodes have come to it too. `None` if too few do.
    pub fn deliberate(&self, id: StepId) -> Option<Verdict> {
        let mut failed = self.failed.lock();
        let too_many = failed.len().saturating_sub(REMEMBERED);
        failed.drain(..too_many);
        failed.push(id);
        drop(failed);
        let (began, mut majority_since) = (Instant::now(), None);
        while began.elapsed() < GIVE_UP_AFTER || majority_since.is_some() {
            let site = self.site()?;
            let heard =
                self.runtime.block_on(async { tokio::join!(site.hear_nodes(id), sleep(ASK_EVERY)).0 });
            let says = |what| heard.iter().any(|(_, said)| *said == what);
            let failed = heard.iter().filter(|(_, said)| *said == Testimony::Failed).map(|(node, _)| *node);
            let failed: Vec<NodeId> = failed.chain([site.node()]).collect();
            if says(Testimony::Skipped) {
                return Some(Verdict::Poison);
            } else if says(Testimony::Executed) {
                return Some(Verdict::OwnFault);
            } else if !site.log().group().borrow().is_majority(&failed) {
                majority_since = None;
            // One that is still at it may yet succeed, and tell a program so.
            } else if !says(Testimony::Pending)
                || majority_since.get_or_insert(Instant::now()).elapsed() > PATIENCE / 2
            {
                return Some(Verdict::Poison);
            }
        }
        None
    }

    fn site(&self) -> Option<Site> {
        self.site.get()?.upgrade().map(Site)
    }
}

impl Site {
    pub(crate) fn serve_testimony(&self) {
        self.0.jury.site.get_or_init(|| std::sync::Arc::downgrade(&self.0));
        let site = self.clone();
        self.0.net.serve(Service::Poison, move |_, request| {
            let testimony = codec::decode(&request).map(|id| site.testify(id));
            async move { testimony.map(|it| codec::encode(&it).into()).unwrap_or_default() }
        });
    }

    fn testify(&self, id: StepId) -> Testimony {
        let view = self.view();
        if all(&view).iter().any(|poison| poison.id == id) {
            Testimony::Skipped
        } else if view.position.0 >= id.index {
            Testimony::Executed
        } else if self.0.jury.failed.lock().contains(&id) {
            Testimony::Failed
        } else {
            Testimony::Pending
        }
    }

    /// What those of the other nodes say that answer.
    async fn hear_nodes(&self, id: StepId) -> Vec<(NodeId, Testimony)> {
        let others: Vec<_> =
            self.nodes().iter().map(address_of).filter(|node| node.id != self.node()).collect();
        let heard = others.iter().map(|node| async move {
            let asked = self.ask(node, Service::Poison, codec::encode(&id).into());
            Some((node.id, timeout(ANSWER_WITHIN, asked).await.ok()??))
        });
        join_all(heard).await.into_iter().flatten().collect()
    }
}
