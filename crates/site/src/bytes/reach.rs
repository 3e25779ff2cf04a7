//! Bytes that a node has open and does not hold.
//!
//! A pin keeps bytes only on its own node. If this one is full, or has not yet fetched them, the
//! neighbours would reclaim them as soon as the file is replaced or deleted, so it pins them there.

use hawser_model::Content;

use super::RETRY;
use super::pull::Trouble;
use super::serve::Give;
use crate::Site;

impl Site {
    /// For a content that the caller has pinned here: makes sure that this node or a neighbour keeps it.
    /// False if it is lost, or has been reclaimed since the caller found it in a view.
    ///
    /// A neighbour keeps it while the caller does, until two minutes after it was last asked for any of it.
    pub async fn keep_within_reach(&self, content: Content) -> bool {
        let held = match self.0.keeper.direct_reads.try_acquire() {
            Ok(_direct) => self.content().holds(content),
            Err(_) => self.with_store(move |store| store.holds(content)).await,
        };
        if held.unwrap_or(false) {
            return true;
        }
        loop {
            match self.ask_any(None, &Give::Pin(content), |holds: bool| holds.then_some(())).await {
                Err(Trouble::Unreachable) => tokio::time::sleep(RETRY).await,
                pinned => return pinned.is_ok(),
            }
        }
    }
}
