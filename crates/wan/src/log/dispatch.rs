//! Asks the exchange for the messages of all links, on one thread.
//!
//! A link that has room leaves an order. Each round takes the exchange's lock once, and fills the orders of
//! the peers that are [due](Exchange::due). So a hundred links that wait cost no thread, and next to no time.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::SiteId;
use hawser_replica::{Exchange, Log, Message};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

/// A second poll shows whether the first has emptied the link's backlog.
const POLLS: usize = 2;

/// Messages that must be sent, in this order, or else the link dropped.
pub(super) struct Portion {
    pub(super) messages: Vec<Message>,
    /// Nothing more was waiting.
    pub(super) is_all: bool,
}

#[derive(Default)]
pub(super) struct Dispatch {
    orders: Mutex<BTreeMap<SiteId, oneshot::Sender<Portion>>>,
    stirred: Notify,
}

impl Dispatch {
    /// Waits for messages to `peer`. It may be cancelled only with the link.
    pub(super) async fn order(&self, peer: SiteId) -> Option<Portion> {
        let (order, portion) = oneshot::channel();
        self.orders.lock().insert(peer, order);
        self.stir();
        portion.await.ok()
    }

    /// Asks for a round.
    pub(super) fn stir(&self) {
        self.stirred.notify_one();
    }

    pub(super) async fn stirred(&self) {
        self.stirred.notified().await;
    }

    pub(super) fn round(&self, exchange: &mut Exchange, now: Duration, log: &Log) {
        for peer in exchange.due(now, log) {
            // An order that a lost link has left must not take the next link's messages.
            let Some(order) = self.orders.lock().remove(&peer).filter(|order| !order.is_closed()) else {
                continue;
            };
            let messages =
                Vec::from_iter(std::iter::from_fn(|| exchange.poll_message(now, log, peer)).take(POLLS));
            if messages.is_empty() {
                // A new link orders only after it has had the exchange's lock.
                self.orders.lock().insert(peer, order);
            } else {
                let _ = order.send(Portion { is_all: messages.len() < POLLS, messages });
            }
        }
    }
}
