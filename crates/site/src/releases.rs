//! A site knows a [level](hawser_model::Level) only if all its nodes do.
//!
//! Nodes learn each other's releases from their greetings, and the leader logs the oldest for the fleet. So if two nodes
//! of three have been upgraded, the fleet still hears of the old release, and stays at its level.

use std::time::{Duration, Instant};

use hawser_model::{FleetChange, Level, NodeId, Release};
use hawser_replica::Command;
use tokio::time::sleep;

use crate::Site;
use crate::order::Order;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A node that starts has been greeted by all that run within this time.
const HEARD_FROM_ALL: Duration = Duration::from_secs(5);

/// Two running copies of a site may contradict each other, and each word is kept for good.
const INSIST_EVERY: Duration = Duration::from_secs(600);

/// A site's rows are of a level that this program does not know, so it may misread them.
#[derive(Debug, thiserror::Error)]
#[error(
    "this node's site has gone on to {0}, and Hawser {this} knows only up to {known}\nhint: install the release that its other nodes run",
    this = Release::THIS,
    known = Release::THIS.highest
)]
pub struct UnknownLevel(pub(crate) Level);

impl Site {
    /// What one of the site's nodes ran when this one last heard from it.
    pub fn release_of(&self, node: NodeId) -> Option<Release> {
        if node == self.node() { Some(Release::THIS) } else { self.0.net.release_of(node) }
    }

    /// Keeps older nodes away from rows that they cannot read. Returns if this is such a node.
    pub async fn follow_level(&self) -> UnknownLevel {
        let began = Instant::now();
        loop {
            let level = hawser_tree::level(&self.view());
            self.0.net.require_level(level);
            let is_shut_out = !*self.0.ready.borrow() && began.elapsed() > HEARD_FROM_ALL;
            let needed = if is_shut_out { level.max(self.0.net.level_of_neighbours()) } else { level };
            if needed > Release::THIS.highest {
                return UnknownLevel(needed);
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// The leader's duty. Never returns.
    pub(crate) async fn publish_release(&self) {
        let mut last_said = None::<(Release, Instant)>;
        loop {
            let published = {
                let rows = self.view();
                rows.tree().release_of(rows.tree().site())
            };
            // A node that has not been heard from is taken to run what it did.
            let nodes = self.nodes().into_iter().map(|node| self.release_of(node.member.id).or(published));
            if let Some(oldest) = nodes.min().flatten().map(|oldest| Release { lowest: Level(0), ..oldest })
                && published != Some(oldest)
                && last_said.is_none_or(|(said, at)| said != oldest || at.elapsed() >= INSIST_EVERY)
                && !self.is_retired()
                && !self.is_superseded().await
            {
                self.submit(Order::Replica(Command::Fleet(FleetChange::Runs(oldest)))).await;
                last_said = Some((oldest, Instant::now()));
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
