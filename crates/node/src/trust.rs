//! `hawser node trust-disks`, and `hawser node restored`.

use std::path::Path;
use std::time::Duration;

use hawser_site::Role;
use tokio::time::{Instant, sleep};

use crate::control::Response;
use crate::error::{Error, at};
use crate::home::Home;
use crate::serve::Node;

/// How long a change waits for the nodes that are up to record it.
const PATIENCE: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Says that the stopped node in `dir` may have an old copy of its disk.
pub fn announce_restore(dir: &Path) -> Result<(), Error> {
    Home::open(dir)?.distrust_disk()
}

impl Home {
    pub(crate) fn distrust_disk(&self) -> Result<(), Error> {
        let log = self.dir().join(hawser_site::LOG_DIR);
        hawser_sitelog::distrust_disk(&log).map_err(at(&log))
    }
}

impl Node {
    pub(crate) async fn trust_disks(&self, change: Option<bool>) -> Result<Response, String> {
        self.fresh().await?;
        if let Some(trusts) = change {
            self.site.trust_disks(trusts).await;
        }
        let (trusts, began) = (self.site.view().trusts_disks(), Instant::now());
        loop {
            let (recorded, mut nodes) = (self.site.log().disks_trusted(), self.site.nodes());
            nodes.retain(|node| recorded.get(&node.member.id) != Some(&trusts));
            let is_settled = change.is_none() || nodes.iter().all(|node| node.role == Role::Down);
            if is_settled || began.elapsed() > PATIENCE {
                let unconfirmed = nodes.into_iter().map(|node| node.member.address).collect();
                return Ok(Response::TrustDisks { trusts, unconfirmed });
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
