//! Carries a site's account of itself to another site that asks. What it says is the node's business.

use hawser_model::{Level, SiteId};
use tokio::sync::{mpsc, oneshot};

use super::mark::Topic;
use crate::Wan;

/// An earlier release would drop the link that carried the question.
const LEVEL: Level = Level(3);

/// Where a node is asked for its site's summary.
pub type Inquiries = mpsc::Sender<oneshot::Sender<Vec<u8>>>;

pub(crate) async fn own(inquiries: &Inquiries) -> Vec<u8> {
    let (answer, answered) = oneshot::channel();
    let _ = inquiries.send(answer).await;
    answered.await.unwrap_or_default()
}

impl Wan {
    /// What `site` says of itself, however long it takes to reach it. `None` until the fleet's level allows the question.
    pub async fn summary_of(&self, site: SiteId) -> Option<Vec<u8>> {
        let may_ask = self.0.site.view().tree().level() >= LEVEL;
        if may_ask { Some(self.report_of(site, Topic::Summary).await) } else { None }
    }
}
