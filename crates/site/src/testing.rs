//! Real sites inside a test's own process: real disks, and real connections on loopback.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use hawser_model::{Genesis, NameRules, NodeId};
use hawser_net::{Net, NodeAddr, Service};
use hawser_trust::Credentials;
use tempfile::TempDir;

use crate::order::{self, Order};
use crate::{Config, Site};

/// Long enough for a busy machine. Reaching it means that something is stuck.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// The nodes of one site, numbered from 0.
pub struct Group {
    credentials: Credentials,
    genesis: Genesis,
    nodes: Vec<(NodeAddr, Option<Site>)>,
    /// A loopback address of its own, so that nobody takes a stopped node's port.
    host: String,
    dir: TempDir,
}

impl Group {
    /// Starts the primary site of a new fleet, and waits until all its nodes vote.
    pub async fn start(nodes: usize) -> Self {
        Self::start_as(Credentials::found_fleet("bergen".parse().expect("a valid name")), None, nodes).await
    }

    /// Starts another site of this fleet. The primary has yet to admit it.
    pub async fn start_other(&self, name: &str, nodes: usize) -> Self {
        let credentials = self.credentials.for_site(&name.parse().expect("a valid name"));
        Self::start_as(credentials.expect("only the primary adds sites"), Some(self.genesis.clone()), nodes)
            .await
    }

    async fn start_as(credentials: Credentials, genesis: Option<Genesis>, nodes: usize) -> Self {
        let genesis = genesis.unwrap_or_else(|| Genesis {
            fleet: credentials.fleet(),
            names: NameRules::default(),
            primary: credentials.member(Vec::new()),
            root_owner: (0, 0),
            tag_format: None,
            level: hawser_model::Release::THIS.highest,
        });
        let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255u8));
        let dir = tempfile::tempdir().expect("a temporary directory");
        let mut group =
            Self { credentials, genesis, nodes: Vec::new(), host: format!("127.{a}.{b}.{c}"), dir };
        for _ in 0..nodes {
            group.add_node().await;
        }
        group
    }

    /// Adds a node with an empty disk, and waits until it votes.
    pub async fn add_node(&mut self) -> usize {
        let number = self.launch_node().await;
        self.until_it_votes(number).await;
        number
    }

    /// Adds a node with an empty disk, and does not wait for it.
    pub async fn launch_node(&mut self) -> usize {
        let (number, id) = (self.nodes.len(), NodeId(rand::random()));
        let net =
            Net::bind(&format!("{}:0", self.host), self.credentials.identity(id)).await.expect("a port");
        let me = NodeAddr { id, address: net.local_addr().to_string() };
        self.nodes.push((me.clone(), None));
        std::fs::create_dir(self.dir(number)).expect("a directory");
        if number == 0 {
            crate::found(&self.dir(0), &me).expect("a new site");
        }
        self.nodes[number].1 = Some(Site::start(self.config(number), net).await.expect("a new node"));
        number
    }

    /// Waits until every running node counts this one toward the majority.
    pub async fn until_it_votes(&self, number: usize) {
        let id = self.nodes[number].0.id;
        let votes = |site: &Site| site.nodes().iter().any(|node| node.member.id == id && node.voter);
        until("the new node votes", async || self.running().all(votes)).await;
        self.site(number).ready().await;
    }

    /// A node that is running.
    pub fn site(&self, node: usize) -> Site {
        self.nodes[node].1.clone().expect("the node is running")
    }

    /// That node's port.
    pub fn net(&self, node: usize) -> Net {
        self.site(node).0.net.clone()
    }

    /// The numbers of all nodes.
    pub fn all(&self) -> Range<usize> {
        0..self.nodes.len()
    }

    /// What the site's nodes share.
    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// A node's data directory.
    pub fn dir(&self, node: usize) -> PathBuf {
        self.dir.path().join(node.to_string())
    }

    /// Waits until a running node leads.
    pub async fn leader(&self) -> usize {
        let leads = |&node: &usize| self.nodes[node].1.as_ref().is_some_and(|site| *site.leading().borrow());
        let mut leader = None;
        until("a node leads", async || {
            leader = self.all().find(leads);
            leader.is_some()
        })
        .await;
        leader.expect("found above")
    }

    /// Stops a node without a word to the others.
    pub async fn stop(&mut self, node: usize) {
        let site = self.nodes[node].1.take().expect("the node is running");
        site.0.net.shutdown();
        site.halt().await;
    }

    /// Makes a node ignore the site log's messages, or heed them again. It can still send.
    pub fn deafen(&self, node: usize, deaf: bool) {
        match deaf {
            true => self.net(node).serve(Service::Raft, |_, _| async { Default::default() }),
            false => self.site(node).serve_log(),
        }
    }

    /// Gives a node up for dead at once, as the leader does when it has been silent for long enough.
    pub async fn give_up(&self, node: usize) {
        let site = self.site(node);
        let before = site.fence();
        while site.fence() == before {
            let era = order::era(&site.view());
            site.submit_and_show(Order::GiveUp { node: site.node(), era }, Default::default()).await;
        }
    }

    /// Likewise, but keeps the node out of the site log until the others have done `work`. Otherwise it is back at once.
    pub async fn give_up_during<T>(&self, node: usize, work: impl Future<Output = T>) -> T {
        let (silent, other) = (self.site(node), self.site((node + 1) % self.nodes.len()));
        let (id, before) = (silent.node(), silent.fence());
        for site in self.running() {
            let log = site.0.log.clone();
            site.0.net.serve(Service::Raft, move |from, request| {
                let log = log.clone();
                async move { if from == id { Default::default() } else { log.handle(from, request).await } }
            });
        }
        self.deafen(node, true);
        while crate::locks::losses::of(&other.view(), id).fence == before {
            let era = order::era(&other.view());
            other.submit_and_show(Order::GiveUp { node: id, era }, Default::default()).await;
        }
        let outcome = work.await;
        self.running().for_each(Site::serve_log);
        until("the node hears that it was given up", async || silent.fence() != before).await;
        outcome
    }

    /// Keeps file bytes from reaching a node, or lets them again. It still follows the site log.
    pub fn starve(&self, node: usize, starved: bool) {
        self.running().for_each(Site::serve_bytes);
        if !starved {
            return;
        }
        for service in [Service::Site, Service::Pieces] {
            self.net(node).serve(service, |_, _| async { Default::default() });
        }
        let node = self.site(node).node();
        for site in self.running() {
            let giver = site.clone();
            site.0.net.serve(Service::Content, move |from, request| {
                let giver = giver.clone();
                async move { if from == node { Default::default() } else { giver.give(from, request).await } }
            });
        }
    }

    /// Has a node reclaim all that it can, as on a full disk.
    pub async fn reclaim(&self, node: usize) {
        self.site(node).reclaim_everything().await;
    }

    /// Starts a node again, without waiting for it to catch up. Drop its old [`Site`]s first.
    pub async fn restart(&mut self, node: usize) {
        if self.nodes[node].1.is_some() {
            self.stop(node).await;
        }
        let (me, mut started) = (&self.nodes[node].0, None);
        // The port and the files are let go in the background.
        until("the node starts again", async || {
            let Ok(net) = Net::bind(&me.address, self.credentials.identity(me.id)).await else {
                return false;
            };
            started =
                Site::start(self.config(node), net).await.inspect_err(|error| eprintln!("{error}")).ok();
            started.is_some()
        })
        .await;
        self.nodes[node].1 = started;
    }

    fn running(&self) -> impl Iterator<Item = &Site> {
        self.nodes.iter().filter_map(|(_, site)| site.as_ref())
    }

    fn config(&self, node: usize) -> Config {
        let me = &self.nodes[node].0;
        Config {
            dir: self.dir(node),
            address: me.address.clone(),
            seeds: self.nodes.iter().map(|(other, _)| other.clone()).filter(|other| other != me).collect(),
            genesis: self.genesis.clone(),
            site: self.credentials.member(Vec::new()),
            tenure: None,
            remote: None,
        }
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        for site in self.running() {
            site.0.net.shutdown();
            site.0.tasks.lock().abort_all();
        }
    }
}

/// Waits until `holds`.
///
/// # Panics
/// After [`PATIENCE`], saying `what` was expected.
pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, poll).await.unwrap_or_else(|_| panic!("waited in vain until {what}"));
}
