//! The fleet's setting for how long history is kept.

use std::time::{Duration, SystemTime};

use hawser_model::FleetChange;
use hawser_replica::Command;

use crate::serve::Node;

/// The names of the sites that reclaiming is waiting for.
pub(crate) fn holding_back(rows: &hawser_site::View) -> Vec<String> {
    let sites = rows.log().holding_back(SystemTime::now().into());
    let members = sites.into_iter().filter_map(|site| rows.tree().member(site));
    let mut names: Vec<_> = members.map(|member| member.name.to_string()).collect();
    names.sort();
    names
}

impl Node {
    pub(crate) async fn retention(&self) -> Result<Duration, String> {
        Ok(self.fresh().await?.tree().retention())
    }

    pub(crate) async fn release_history(&self, user: Option<u32>) -> Result<(), String> {
        self.fresh().await?;
        self.site.release_history(user).await;
        Ok(())
    }

    pub(crate) async fn retain(&self, period: Duration) -> Result<(), String> {
        self.fresh().await?;
        let set = self.site.execute(Command::Fleet(FleetChange::Retain { seconds: period.as_secs() })).await;
        set.map(drop).map_err(|refusal| format!("{refusal}\nhint: `hawser status` names the primary"))
    }
}
