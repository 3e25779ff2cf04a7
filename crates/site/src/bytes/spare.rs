//! How much room the neighbours have, for a writer that must hear of a full disk before it saves.
//!
//! It is only a hint: no write is refused on it, and a neighbour that does not answer is not taken for full.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hawser_model::{NodeId, codec};
use hawser_net::{NodeAddr, Service};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::room::NEIGHBOUR_DEADLINE;
use super::serve::Give;
use crate::{Role, Site, address_of};

const ANSWER_HOLDS_FOR: Duration = Duration::from_millis(100);

/// So that a silent neighbour delays few writes.
const SILENCE_HOLDS_FOR: Duration = Duration::from_secs(3);

/// What each neighbour last said of its free bytes, and when to ask again.
#[derive(Default)]
pub(super) struct Spare(Mutex<HashMap<NodeId, (Option<u64>, Instant)>>);

impl Site {
    /// Whether neighbours' full disks may keep a save of `bytes` from a majority.
    pub async fn majority_may_lack(&self, bytes: u64) -> bool {
        let mut neighbours = self.nodes();
        neighbours.retain(|node| node.voter);
        let (mut needed, mut is_any_full) = (neighbours.len() / 2, false);
        neighbours.retain(|node| node.member.id != self.node() && node.role != Role::Down);
        let mut answers = FuturesUnordered::new();
        for node in &neighbours {
            answers.push(self.free_bytes_at(address_of(node)));
        }
        while needed > 0
            && let Some(answer) = answers.next().await
        {
            needed -= usize::from(answer.is_some_and(|free| free >= bytes));
            is_any_full |= answer.is_some_and(|free| free < bytes);
        }
        needed > 0 && is_any_full
    }

    async fn free_bytes_at(&self, node: NodeAddr) -> Option<u64> {
        let Spare(said) = &self.0.keeper.spare;
        let last = said.lock().get(&node.id).copied();
        if let Some((free, _)) = last.filter(|(_, until)| Instant::now() < *until) {
            return free;
        }
        let answer = self.ask(&node, Service::Content, codec::encode(&Give::FreeBytes).into());
        let free = timeout(2 * NEIGHBOUR_DEADLINE, answer).await.ok().flatten();
        let holds_for = if free.is_some() { ANSWER_HOLDS_FOR } else { SILENCE_HOLDS_FOR };
        said.lock().insert(node.id, (free, Instant::now() + holds_for));
        free
    }
}
