//! How what the state machine has applied reaches the rest of the node.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use hawser_model::NodeId;
use hawser_tree::Event;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, broadcast, watch};

use crate::digests::Digests;
use crate::{Position, View};

/// A subscriber that is this many batches behind gets [`Change::Missed`].
const QUEUED_BATCHES: usize = 1024;

/// One batch of the site log, which [`crate::Site::view`] already includes.
#[derive(Debug)]
pub struct Applied {
    /// Where the batch ends.
    pub position: Position,
    /// What changed. With each, the node whose call it was; `None` if no local call did it.
    pub events: Vec<(Option<NodeId>, Event)>,
}

/// News for a subscriber.
#[derive(Clone, Debug)]
pub enum Change {
    /// These things changed.
    Applied(Arc<Applied>),
    /// Anything may have changed: the subscriber fell behind, or the node did and was sent all rows.
    Missed,
}

/// A subscription to changes.
pub struct Changes(broadcast::Receiver<Change>);

impl Changes {
    /// The next change. Cancel-safe.
    pub async fn next(&mut self) -> Change {
        match self.0.recv().await {
            Ok(change) => change,
            Err(broadcast::error::RecvError::Lagged(_)) => Change::Missed,
            Err(broadcast::error::RecvError::Closed) => std::future::pending().await,
        }
    }
}

/// A copy of what the site shows that answers without asking it: the kernel's.
pub trait Cache: Send + Sync {
    /// Drops what `change`, which [`crate::Site::view`] already shows, has made wrong. The site log
    /// waits for this, so it must not wait for any call.
    fn changed(&self, change: &Change);

    /// Called just before [`Self::changed`], with the view that `applied` has replaced. It must not wait either.
    fn replaced(&self, _before: &View, _applied: &Applied) {}

    /// Ends once it has dropped what [`Self::changed`] could only begin to, for the changes after `since`. Other nodes' calls wait for this.
    fn caught_up(&self, _since: Position) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        Box::pin(async {})
    }

    /// Whether it has anything that no lease limits. Other nodes' calls then wait for this node even if it is no tenant.
    fn outlasts_leases(&self) -> bool {
        false
    }

    /// No majority has answered for a whole lease, so calls may be returning without this node. It must not wait.
    fn lost_touch(&self) {}
}

/// Written by the state machine, and read by everyone.
pub(crate) struct Published {
    view: RwLock<View>,
    positions: watch::Sender<Position>,
    changes: broadcast::Sender<Change>,
    cache: RwLock<Option<Weak<dyn Cache>>>,
    pub digests: Digests,
    /// Notified when the view may hold fewer locks than before.
    pub locks_changed: Notify,
    /// When a program's call was last made on this node, or applied from any.
    pub called_at: Mutex<Option<Instant>>,
    /// When the log last brought time with it.
    pub time_passed_at: Mutex<Instant>,
    /// How much it has brought in this run. It falls behind the clock whenever the site stalls.
    pub time_passed: Mutex<Duration>,
    pub retired: crate::bytes::Retired,
    pub lately: crate::bytes::Lately,
    pub marks: crate::census::Marks,
    pub row_feeds: Mutex<crate::row_feed::RowFeeds>,
}

impl Published {
    pub fn new(data: &std::path::Path) -> Self {
        Self {
            view: RwLock::default(),
            positions: watch::Sender::default(),
            changes: broadcast::Sender::new(QUEUED_BATCHES),
            cache: RwLock::default(),
            digests: Digests::default(),
            locks_changed: Notify::new(),
            called_at: Mutex::default(),
            time_passed_at: Instant::now().into(),
            time_passed: Mutex::default(),
            retired: Default::default(),
            lately: Default::default(),
            marks: crate::census::Marks::new(data),
            row_feeds: Mutex::default(),
        }
    }

    pub fn view(&self) -> View {
        self.view.read().clone()
    }

    pub fn positions(&self) -> watch::Receiver<Position> {
        self.positions.subscribe()
    }

    pub fn changes(&self) -> Changes {
        Changes(self.changes.subscribe())
    }

    pub fn attach(&self, cache: Weak<dyn Cache>) {
        *self.cache.write() = Some(cache);
    }

    pub fn cache(&self) -> Option<Arc<dyn Cache>> {
        self.cache.read().as_ref().and_then(Weak::upgrade)
    }

    pub fn publish(&self, view: View, change: Option<Change>) {
        let position = view.position;
        // Dropped outside the lock, since the last view of a replaced store removes its files.
        let previous = std::mem::replace(&mut *self.view.write(), view);
        if let (Some(cache), Some(change)) = (self.cache(), &change) {
            if let Change::Applied(applied) = change {
                cache.replaced(&previous, applied);
            }
            cache.changed(change);
        }
        self.positions.send_replace(position);
        if let Some(change) = change {
            let _ = self.changes.send(change);
        }
        drop(previous);
    }
}
