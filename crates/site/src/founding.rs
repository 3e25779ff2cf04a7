//! Whether this set of nodes is still the one that the fleet takes for the site, and the site still a member.

use hawser_model::{Founding, SiteId, Tenure};
use hawser_replica::Command;
use hawser_tree::Call;

use crate::Site;
use crate::order::Order;

impl Site {
    /// Whether the fleet, or the site's other nodes, have gone on without these. They then take no changes and hold no links.
    pub async fn is_superseded(&self) -> bool {
        self.0.log.outdated_by().is_some() || self.superseded_by().await.is_some()
    }

    /// The later life of this site that the fleet has, if it has one.
    pub async fn superseded_by(&self) -> Option<Founding> {
        let (known, position) = {
            let rows = self.view();
            let view = hawser_replica::is_started(&rows).then(|| rows.tree())?;
            (view.founding_of(view.site())?.founding, rows.position)
        };
        if known > self.0.log.founding() {
            // The rows are shown a moment before the log says that it has applied them.
            let _ = self.0.log.applied().wait_for(|applied| *applied >= position).await;
        }
        (known > self.0.log.founding()).then_some(known)
    }

    /// Records the other sites of which two copies are running, so that the knowledge outlasts the gateway.
    pub async fn note_twins(&self, sites: Vec<SiteId>) {
        self.submit(Order::Twins(sites)).await;
    }

    /// Whether this site has been told that it is retired. It then takes no changes. A later primary may
    /// know nothing of that, so the word lapses when this site hears of one, or becomes it.
    pub fn is_retired(&self) -> bool {
        let rows = self.view();
        rows.retired_in()
            .is_some_and(|told| hawser_replica::is_started(&rows) && told >= rows.tree().regime().tenure)
    }

    /// Records that word, with the tenure that its sender knew of, or takes it back.
    pub async fn note_retirement(&self, told: Option<Tenure>) {
        self.submit(Order::Retired(told)).await;
    }
}

impl Order {
    /// Whether it is new work, and not the letting go of earlier work.
    pub(crate) fn changes_the_tree(&self) -> bool {
        match self.command() {
            Some(Command::Call { call, .. }) => !matches!(call, Call::Release { .. } | Call::Break { .. }),
            // A database's log must not be delivered: it would be copied into the fleet's version.
            Some(Command::CarryOut { plan, .. }) => !plan.clears_up,
            command => matches!(command, Some(Command::Import { .. })),
        }
    }
}
