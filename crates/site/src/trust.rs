//! The administrator's promise that no disk of this site is put back unannounced.
//!
//! The promise is a row, so it reaches nodes that are down or join later. Each node copies it to its own log, which must
//! know it before any row can be read.

use std::time::Duration;

use crate::Site;
use crate::order::Order;

const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Site {
    /// Makes that promise, or takes it back.
    pub async fn trust_disks(&self, trusts: bool) {
        self.submit(Order::TrustDisks(trusts)).await;
    }

    /// For a node that is ready. Never returns.
    pub(crate) async fn follow_trust(self) {
        let mut has_failed = false;
        loop {
            let trusts = self.view().trusts_disks();
            let outcome = self.0.log.trust_disk(trusts).await;
            if let (Err(error), false) = (&outcome, has_failed) {
                tracing::warn!(%error, "cannot record whether this node's disk is trusted");
            }
            has_failed = outcome.is_err();
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}
