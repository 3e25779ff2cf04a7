//! Pins for the time between storing some bytes and applying the call that names them, and for bytes
//! that a neighbour is [reading](super::reach).

use std::collections::{HashSet, VecDeque};

use hawser_content::{BlobId, Pin};
use hawser_model::{Content, NodeId};

use crate::Site;

/// They last this many seconds of a working site, whether or not that call ever comes.
const LIFE_SECONDS: u64 = 120;

#[derive(Default)]
pub(super) struct AwaitingNames {
    /// Oldest first.
    held: VecDeque<Held>,
    seconds: u64,
    serial: Serial,
}

/// Tells an earlier sending of a blob from a later one.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(super) struct Serial(u64);

struct Held {
    pin: Pin,
    from: NodeId,
    serial: Serial,
    since_seconds: u64,
}

impl AwaitingNames {
    pub fn keep(&mut self, from: NodeId, pins: Vec<Pin>) {
        self.serial.0 += 1;
        let (serial, since_seconds) = (self.serial, self.seconds);
        self.held.extend(pins.into_iter().map(|pin| Held { pin, from, serial, since_seconds }));
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn age_one_second(&mut self) {
        self.seconds += 1;
        let expired = self.held.partition_point(|held| held.since_seconds + LIFE_SECONDS < self.seconds);
        self.held.drain(..expired);
    }

    /// The oldest `limit` blobs from `node`, and the moment at which that was so.
    pub fn sent_by(&self, node: NodeId, limit: usize) -> (Vec<BlobId>, Serial) {
        let sent = self.held.iter().filter(|held| held.from == node);
        (sent.take(limit).map(|held| held.pin.id()).collect(), self.serial)
    }

    /// Lets go of `ids` as `node` had sent them by the moment `as_of`.
    pub fn release(&mut self, node: NodeId, as_of: Serial, ids: &HashSet<BlobId>) {
        self.held.retain(|held| held.from != node || held.serial > as_of || !ids.contains(&held.pin.id()));
    }
}

/// Pins a content while a call that names it is under way. A caller that gives up waiting drops
/// its own pin, but the call may still take effect, so then this one lives on.
pub(crate) struct Naming<'a>(&'a Site, Option<Pin>);

impl Site {
    pub(crate) fn naming(&self, content: Content) -> Naming<'_> {
        Naming(self, Some(self.content().pin(content)))
    }
}

impl Naming<'_> {
    /// The call has been applied, or never will be.
    pub fn settle(mut self) {
        self.1 = None;
    }
}

impl Drop for Naming<'_> {
    fn drop(&mut self) {
        if let Some(pin) = self.1.take() {
            self.0.0.keeper.awaiting_names.lock().keep(self.0.node(), vec![pin]);
        }
    }
}
