//! How nodes find each other with no list for anybody to edit.

use std::time::Duration;

use hawser_net::{Net, NodeAddr};

use crate::home::{Home, Identity};
use crate::serve::Node;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Some other nodes of this site, to ask for the rest. A node that has never run waits until one answers.
pub(crate) async fn find(home: &Home, identity: &Identity, net: &Net) -> Vec<NodeAddr> {
    if let Some(known) = home.neighbours() {
        return known;
    }
    let mut first_try = true;
    loop {
        let mut found = Vec::new();
        for address in &identity.neighbour_addresses {
            found.extend(net.identify(address).await.map(|id| NodeAddr { id, address: address.clone() }));
        }
        if !found.is_empty() || identity.neighbour_addresses.is_empty() {
            return found;
        }
        if std::mem::take(&mut first_try) {
            tracing::info!(addresses = ?identity.neighbour_addresses, "waiting for another node of this site");
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

impl Node {
    /// The site's nodes, this one included.
    pub(crate) fn members(&self) -> impl Iterator<Item = hawser_sitelog::Member> + use<> {
        self.site.nodes().into_iter().map(|node| node.member)
    }

    /// Writes down who the site's other nodes are, for the day when this node has lost its log.
    pub(crate) async fn remember_neighbours(&self, home: &Home) {
        let mut remembered = home.neighbours();
        loop {
            let others = self.members().filter(|node| node.id != self.identity.node);
            let current: Vec<_> =
                others.map(|node| NodeAddr { id: node.id, address: node.address }).collect();
            if remembered.as_ref() != Some(&current) {
                match tokio::task::block_in_place(|| home.set_neighbours(&current)) {
                    Ok(()) => remembered = Some(current),
                    Err(error) => {
                        tracing::warn!(%error, "cannot record this site's nodes");
                        tokio::time::sleep(Duration::from_secs(10)).await;
                    }
                }
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}
