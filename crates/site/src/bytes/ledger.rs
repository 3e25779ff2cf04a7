//! The sums behind a node's [grants](super::grants). It has no clock or socket.
//!
//! Two totals only grow: what writes have *taken*, and what of that has been *settled*, by being stored or thrown away.
//! An offer covers what was unsettled when it was asked for. So it lets the first total run that far ahead of what the
//! second was then, however late it arrives, and whatever has been stored in the meantime.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use hawser_model::NodeId;
use serde::{Deserialize, Serialize};

/// A node keeps this part of a disk at hand, within these bounds, and the second part for mappings at most.
const AT_HAND_PART: u64 = 256;
const AT_HAND_BYTES: RangeInclusive<u64> = 1 << 20..=64 << 20;
const MAPPED_PART: u64 = 16;

/// Whether a change may use what was set aside before a disk filled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnFullDisk {
    /// It adds bytes, and its program can be told.
    Fails,
    /// It cuts a file short or punches a hole, or it is a page of a mapping.
    GoesOn,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Ask {
    pub used_bytes: u64,
    /// Includes those.
    pub wanted_bytes: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Offer {
    pub bytes: u64,
    /// The disk has no room but what is set aside.
    pub is_full: bool,
}

/// What had been settled when a node was asked.
#[derive(Clone, Copy)]
pub(super) struct AsOf(u64);

#[derive(Default)]
pub(super) struct Ledger {
    taken: u64,
    settled: u64,
    /// For each node, how far `taken` may go, and whether its disk is full.
    limits: HashMap<NodeId, (u64, bool)>,
    /// Both totals together, when a node was last asked.
    turnover_at_ask: u64,
    at_hand_bytes: u64,
    /// What writes are waiting for.
    pub awaited_bytes: u64,
    pub mapped_bytes: u64,
}

impl Ledger {
    /// How much more `node` would have to offer for `bytes` to be taken.
    pub fn lacking(&self, node: NodeId, bytes: u64, on_full_disk: OnFullDisk) -> u64 {
        let (limit, is_full) = self.limits.get(&node).copied().unwrap_or((self.settled, false));
        (self.taken + bytes).saturating_sub(limit).max((is_full && on_full_disk == OnFullDisk::Fails).into())
    }

    /// Takes `bytes`, if the nodes that have offered so much are enough.
    pub fn take(
        &mut self,
        bytes: u64,
        on_full_disk: OnFullDisk,
        is_enough: impl Fn(&[NodeId]) -> bool,
    ) -> bool {
        let nodes = self.limits.keys().copied().filter(|node| self.lacking(*node, bytes, on_full_disk) == 0);
        let is_taken = is_enough(&Vec::from_iter(nodes));
        self.taken += if is_taken { bytes } else { 0 };
        is_taken
    }

    pub fn settle(&mut self, bytes: u64) {
        self.settled += bytes;
    }

    /// Whether much has been taken or settled since the last request.
    pub fn needs_renewal(&self) -> bool {
        self.taken + self.settled - self.turnover_at_ask > self.at_hand_bytes / 2
    }

    /// The next request to `node`. That may free the rest at once, so from now on no more is counted on.
    pub fn ask(&mut self, node: NodeId, disk_bytes: u64) -> (Ask, AsOf) {
        self.at_hand_bytes = (disk_bytes / AT_HAND_PART).clamp(*AT_HAND_BYTES.start(), *AT_HAND_BYTES.end());
        self.turnover_at_ask = self.taken + self.settled;
        let used_bytes = self.taken - self.settled;
        let mapped_bytes = self.mapped_bytes.min(disk_bytes / MAPPED_PART);
        let wanted_bytes = used_bytes + self.awaited_bytes + self.at_hand_bytes + mapped_bytes;
        self.limits.entry(node).and_modify(|(limit, _)| *limit = (self.settled + wanted_bytes).min(*limit));
        (Ask { used_bytes, wanted_bytes }, AsOf(self.settled))
    }

    pub fn note(&mut self, node: NodeId, AsOf(settled): AsOf, offer: Offer) {
        self.limits.insert(node, (settled.saturating_add(offer.bytes), offer.is_full));
    }
}

#[cfg(test)]
mod tests {
    use super::OnFullDisk::{Fails, GoesOn};
    use super::*;

    const MIB: u64 = 1 << 20;

    fn offer(ledger: &mut Ledger, node: u64, bytes: u64, is_full: bool) {
        let (_, as_of) = ledger.ask(NodeId(node), 0);
        ledger.note(NodeId(node), as_of, Offer { bytes, is_full });
    }

    fn two(nodes: &[NodeId]) -> bool {
        nodes.len() >= 2
    }

    #[test]
    fn no_more_is_taken_than_enough_nodes_have_offered() {
        let mut ledger = Ledger::default();
        [(1, 100), (2, 60), (3, 10)]
            .into_iter()
            .for_each(|(node, bytes)| offer(&mut ledger, node, bytes, false));
        assert_eq!([50, 11, 10, 1].map(|bytes| ledger.take(bytes, Fails, two)), [true, false, true, false]);
    }

    #[test]
    fn what_was_stored_while_an_offer_was_on_its_way_has_used_it_up() {
        let mut ledger = Ledger::default();
        offer(&mut ledger, 1, 100, false);
        let (_, as_of) = ledger.ask(NodeId(1), 0);
        assert!(ledger.take(70, Fails, |nodes| !nodes.is_empty()));
        ledger.settle(70);
        ledger.note(NodeId(1), as_of, Offer { bytes: 100, is_full: false });
        assert_eq!(ledger.lacking(NodeId(1), 100, Fails), 70);
    }

    #[test]
    fn room_that_is_being_given_back_is_not_counted_on() {
        let mut ledger = Ledger::default();
        offer(&mut ledger, 1, 9 * MIB, false);
        let (ask, _) = ledger.ask(NodeId(1), 0);
        assert_eq!((ask.wanted_bytes, ledger.lacking(NodeId(1), 3 * MIB, Fails)), (MIB, 2 * MIB));
    }

    #[test]
    fn on_a_full_disk_the_rest_is_for_changes_that_must_go_on() {
        let mut ledger = Ledger::default();
        (1..=2).for_each(|node| offer(&mut ledger, node, 100, node == 2));
        assert_eq!([Fails, GoesOn].map(|on_full_disk| ledger.take(10, on_full_disk, two)), [false, true]);
    }
}
