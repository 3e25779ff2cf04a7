//! The fleet's setting for how long history is kept.

use std::time::Duration;

use hawser_model::FleetChange;
use hawser_replica::Command;

use crate::serve::Node;

impl Node {
    pub(crate) async fn retention(&self) -> Result<Duration, String> {
        Ok(self.fresh().await?.tree().retention())
    }

    pub(crate) async fn retain(&self, period: Duration) -> Result<(), String> {
        self.fresh().await?;
        let set = self.site.execute(Command::Fleet(FleetChange::Retain { seconds: period.as_secs() })).await;
        set.map(drop).map_err(|refusal| format!("{refusal}\nhint: `hawser status` names the primary"))
    }
}
