//! Fresh reads: asks the leader how far the log is committed, once for all who are waiting.

use std::sync::Arc;

use tokio::sync::{mpsc, oneshot};

use crate::machine::Index;
use crate::node::Node;
use crate::wire::{Request, Response};

/// Callers beyond this many wait their turn.
pub(crate) const QUEUE_READERS: usize = 4096;

pub(crate) async fn run(node: Arc<Node>, mut queue: mpsc::Receiver<oneshot::Sender<Index>>) {
    let mut readers = Vec::new();
    // A reader may share only a question that is asked after it came.
    while queue.recv_many(&mut readers, QUEUE_READERS).await > 0 {
        let index = loop {
            if let Response::ReadIndex(index) = node.ask_leader(&Request::ReadIndex).await {
                break index;
            }
        };
        for reader in readers.drain(..) {
            reader.send(index).ok();
        }
    }
}
