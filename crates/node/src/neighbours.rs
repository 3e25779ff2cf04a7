//! What a node keeps of its site and fleet outside its rows and log, for the day when it has lost those.
//! It is also how nodes find each other with no list for anybody to edit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_model::{Founding, SiteId, Tenure};
use hawser_net::{Names, Net, NodeAddr};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::home::{Home, Identity};
use crate::serve::Node;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// How things stood when the node last ran. A node that cannot keep this current removes it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Surroundings {
    /// The site's other nodes.
    pub(crate) nodes: Vec<NodeAddr>,
    /// The addresses of those that vote. Only they are sure to hold all that the site does.
    pub(crate) voters: Vec<String>,
    pub(crate) founding: Founding,
    pub(crate) tenure: Tenure,
    /// The site is the primary, or has been named to follow it and may be by now.
    pub(crate) may_be_primary: bool,
    /// The other sites' addresses.
    pub(crate) sites: BTreeMap<SiteId, Vec<String>>,
}

/// Fails if this node already runs where it last did, or where a copy took its place. This start would stop that one.
/// It must be called before the port is bound.
pub(crate) async fn refuse_twin(
    home: &Home,
    identity: &Identity,
    keys: &hawser_trust::Identity,
) -> Result<(), Error> {
    let is_alone =
        home.surroundings().map_or(identity.neighbour_addresses.is_empty(), |known| known.nodes.is_empty());
    let names = hawser_net::Names::new(home.names());
    let addresses = [identity.addresses.advertise.clone()].into_iter().chain(home.later_start());
    for address in addresses.filter(|_| !is_alone) {
        if hawser_net::identify(keys, &names, &address).await.ok() == Some(identity.node) {
            return Err(Error::Refused(format!(
                "this is a copy of the node that is running at {address}\nhint: to move that node, stop it first. To try out \
                 a backup, use a machine that cannot reach the site"
            )));
        }
    }
    Ok(())
}

/// Some other nodes of this site, to ask for the rest. A node that has never run waits until one answers.
pub(crate) async fn find(home: &Home, identity: &mut Identity, net: &Net) -> Result<Vec<NodeAddr>, Error> {
    if let Some(founding) = identity.to_found {
        return found_unless_called(home, identity, founding, net).await;
    } else if let Some(known) = home.surroundings() {
        // Nodes without a vote cannot give the only voter back what it has lost.
        return Ok(if known.voters.is_empty() { Vec::new() } else { known.nodes });
    }
    let has_run = home.dir().join(hawser_site::LOG_DIR).exists();
    let mut first_try = true;
    loop {
        let mut found = net.strays();
        for address in &identity.neighbour_addresses {
            found.extend(net.identify(address).await.map(|id| NodeAddr { id, address: address.clone() }));
        }
        if !found.is_empty() || identity.neighbour_addresses.is_empty() || has_run {
            return Ok(found);
        }
        if std::mem::take(&mut first_try) {
            tracing::info!(addresses = ?identity.neighbour_addresses, "waiting for another node of this site");
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// The disk that was reset may have been an old copy, which knew nothing of the nodes that the site has now.
async fn found_unless_called(
    home: &Home,
    identity: &mut Identity,
    founding: Founding,
    net: &Net,
) -> Result<Vec<NodeAddr>, Error> {
    let began = Instant::now();
    while net.strays().is_empty() && began.elapsed() < hawser_sitelog::LISTEN_ALONE {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    let callers = net.strays();
    if callers.is_empty() {
        let me = NodeAddr { id: identity.node, address: identity.addresses.advertise.clone() };
        match hawser_site::found_as(home.dir(), &me, founding) {
            Ok(()) | Err(hawser_site::StartError::Log(hawser_sitelog::OpenError::Exists(_))) => {}
            Err(error) => return Err(crate::error::at(home.dir())(std::io::Error::other(error))),
        }
    } else {
        tracing::info!(?callers, "this site has other nodes after all, so this one joins them");
        home.forget_surroundings();
    }
    identity.neighbour_addresses = callers.iter().map(|node| node.address.clone()).collect();
    identity.to_found = None;
    home.set_identity(identity).map(|()| callers)
}

/// Writes down what names stand for, whenever that changes. Never returns.
pub(crate) async fn remember_names(home: Arc<Home>, names: Names) {
    let mut written = home.names();
    loop {
        let known = names.remembered();
        if known != written {
            match tokio::task::block_in_place(|| home.set_names(&known)) {
                Ok(()) => written = known,
                Err(error) => {
                    tracing::warn!(%error, "cannot record other nodes' addresses");
                    tokio::time::sleep(Duration::from_secs(10)).await;
                }
            }
        }
        tokio::time::sleep(LOOK_EVERY / 2).await;
    }
}

impl Node {
    /// Looks up every name of the fleet before it is needed: any node may come to lead with no name server. Never returns.
    pub(crate) async fn learn_names(self: Arc<Self>) {
        let names = self.net.names();
        loop {
            names.keep_fresh(&Vec::from_iter(self.members().map(|member| member.address)));
            names.keep_fresh(&self.identity.primary_addresses);
            if let Some(Some(known)) = self.surroundings.try_lock().as_deref() {
                names.keep_fresh(known.sites.values().flatten());
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// The site's nodes, this one included.
    pub(crate) fn members(&self) -> impl Iterator<Item = hawser_sitelog::Member> + use<> {
        self.site.nodes().into_iter().map(|node| node.member)
    }

    /// Writes the surroundings down whenever they change. Never returns.
    pub(crate) async fn remember_surroundings(&self, home: &Home) {
        loop {
            let pause = if self.record_surroundings(home) { LOOK_EVERY / 2 } else { Duration::from_secs(10) };
            tokio::time::sleep(pause).await;
        }
    }

    /// Returns whether what is on the disk is current.
    pub(crate) fn record_surroundings(&self, home: &Home) -> bool {
        tokio::task::block_in_place(|| {
            let (mut recorded, rows) = (self.surroundings.lock(), self.site.view());
            if !hawser_replica::is_started(&rows) {
                return true;
            }
            let current = self.look_around(&rows.tree());
            if recorded.as_ref() != Some(&current) {
                let written = home.set_surroundings(&current);
                if let Err(error) = &written {
                    tracing::warn!(%error, "cannot record this site's nodes");
                    home.forget_surroundings();
                }
                *recorded = written.ok().map(|()| current);
            }
            recorded.is_some()
        })
    }

    pub(crate) fn look_around(&self, view: &hawser_tree::View) -> Surroundings {
        let mut others = self.site.nodes();
        others.retain(|node| node.member.id != self.identity.node);
        let (regime, me) = (view.regime(), view.site());
        // A site that is refilling has yet to read of those that it knew before.
        let mut sites = BTreeMap::from_iter(self.identity.other_sites.iter().cloned());
        sites.extend(view.members().into_iter().map(|member| (member.id, member.addresses)));
        sites.retain(|site, _| *site != me && !view.is_retired(*site));
        Surroundings {
            voters: others.iter().filter(|node| node.voter).map(|node| node.member.address.clone()).collect(),
            nodes: others
                .into_iter()
                .map(|it| NodeAddr { id: it.member.id, address: it.member.address })
                .collect(),
            founding: self.site.log().founding(),
            tenure: regime.tenure,
            may_be_primary: view.is_primary() || regime.heir == Some(me),
            sites,
        }
    }

    /// What `hawser recover` would do. Besides a lost majority, it mends a site that has been superseded, and one
    /// whose every node has been reset.
    pub(crate) async fn plan_recovery(&self) -> Result<hawser_sitelog::RecoveryPlan, String> {
        let log = self.site.log();
        let plan = match self.site.superseded_by().await {
            Some(later) => log.plan_founding(later).await,
            None => log.plan_recovery().await,
        };
        let known = self.surroundings.lock().clone();
        let plan = match (plan, known) {
            (Err(hawser_sitelog::RecoverError::NothingLeft), Some(known)) if known.may_be_primary => {
                return Err("no reachable node holds any of the site's log, and the primary site cannot be refilled from \
                    others\nhint: start a node that has its data, or stop one and move what is in its `set-aside-` \
                    directory back. Or run `hawser primary take-over` at another site"
                    .to_owned());
            }
            (Err(hawser_sitelog::RecoverError::NothingLeft), Some(known)) => {
                log.plan_founding(known.founding).await
            }
            (plan, _) => plan,
        };
        plan.map_err(|error| error.to_string())
    }
}
