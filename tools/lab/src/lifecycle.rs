//! Founding the fleet, and starting and stopping its nodes.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use crate::client::retry;
use crate::error::{Error, Result};
use crate::lab::Lab;
use crate::node::Node;

/// How long a node may take to join, start or stop. Generous, for slow links and busy machines.
const PATIENCE: Duration = Duration::from_secs(120);

impl Lab {
    pub(crate) fn found_fleet(&self) -> Result<()> {
        let (founder, primary) = (&self.nodes[0], &self.topology.sites[0].name);
        let listen = founder.listen.clone();
        let data = founder.disk.data();
        let mut init = vec!["init", "--data", path_str(&data)?, "--site", primary, "--listen", &listen];
        init.extend(self.topology.case_insensitive.then_some("--case-insensitive"));
        let mut invitations = Vec::new();
        if self.is_here(primary) {
            self.ask(founder, &init, PATIENCE)?;
            self.start(&founder.name)?;
            for site in self.sites().into_iter().filter(|site| !self.is_here(site)) {
                invitations.push((self.invite(self.first(&site))?, site));
            }
        }
        let invitations = self.gather("invitations", invitations)?.concat();

        // Sites form side by side, each one node at a time.
        let form = |site: &String| {
            if let Some((token, _)) = invitations.iter().find(|(_, invited)| invited == site) {
                self.enrol(self.first(site), token, None)?;
            }
            self.nodes(site).iter().try_for_each(|node| self.start(node))
        };
        let sites = self.sites_here();
        thread::scope(|scope| {
            let forming: Vec<_> = sites.iter().map(|site| scope.spawn(|| form(site))).collect();
            forming.into_iter().try_for_each(|site| site.join().expect("forming a site does not panic"))
        })
    }

    /// Starts those of `who` that are not running, without waiting for them.
    ///
    /// A node with an empty disk is first invited, and joins.
    pub fn launch(&self, who: &str) -> Result<()> {
        let mut nodes = self.members(who)?;
        // Those that need an invitation may need it from the others.
        nodes.sort_by_key(|node| node.disk.is_blank());
        for node in nodes {
            if node.disk.is_blank() {
                self.enrol(node, &self.invite(node)?, None)?;
            }
            let mut serve = self.hawser_command(node, None)?;
            serve.args(["serve", "--data"]).arg(node.disk.data()).arg("--mount").arg(&node.mount);
            serve.args(&self.options.serve_args).args(&self.topology.sites[node.site].serve_args);
            self.give_bucket(node.site, &mut serve);
            node.spawn(serve, &self.launcher)?;
        }
        Ok(())
    }

    /// Gives a node, or all of a site's, another program. As with a package, one that is running goes on with the old.
    pub fn install(&self, who: &str, program: &std::path::Path) -> Result<()> {
        self.nodes[self.group(who)?].iter().for_each(|node| *node.program.lock() = Some(program.to_owned()));
        Ok(())
    }

    /// Has a node with an empty disk join from a seed, without starting it.
    pub fn join_from_seed(&self, node: &str, seed: &std::path::Path) -> Result<()> {
        self.enrol(self.first(node), &self.invite(self.first(node))?, Some(path_str(seed)?))
    }

    fn invite(&self, node: &Node) -> Result<String> {
        let site = &self.topology.sites[node.site].name;
        retry(&format!("an invitation for {}", node.name), PATIENCE, || {
            let neighbours = self.nodes.iter().filter(|other| other.site == node.site);
            let primary = self.nodes.iter().filter(|other| other.site == 0 && node.site != 0);
            let mut answer = Err(Error::Invalid("no node that could invite it is running".into()));
            for sponsor in neighbours.chain(primary).filter(|sponsor| sponsor.is_awake()) {
                answer = answer.or_else(|_| self.ask(sponsor, &["invite", "--site", site], PATIENCE / 4));
            }
            answer
        })
    }

    fn enrol(&self, node: &Node, token: &str, seed: Option<&str>) -> Result<()> {
        let (data, listen) = (node.disk.data(), node.listen.clone());
        let mut join = vec!["join", "--data", path_str(&data)?, "--listen", &listen, "--token", token.trim()];
        let is_lost = self.nodes.iter().filter(|other| other.site == node.site).all(|it| it.disk.is_blank());
        join.extend(is_lost.then_some("--rebuild"));
        join.extend(seed.into_iter().flat_map(|seed| ["--seed", seed]));
        if let Err(error) = self.ask(node, &join, if seed.is_some() { 30 * PATIENCE } else { PATIENCE }) {
            node.disk.wipe()?;
            return Err(error);
        }
        node.member.store(true, Relaxed);
        Ok(())
    }

    /// Waits until each node's mount is usable and the node has caught up with its site.
    pub fn wait_ready(&self, who: &str, timeout: Duration) -> Result<()> {
        self.members(who)?.into_iter().try_for_each(|node| {
            let outcome = retry(&format!("{} to be ready", node.name), timeout, || {
                if node.pid().is_none() {
                    return Ok(Err(node.failure()));
                }
                match self.status(&node.name)?.role_of(&node.listen) {
                    Some("leader" | "follower") => Ok(Ok(())),
                    role => Err(Error::Invalid(format!("its role is {}", role.unwrap_or("not listed")))),
                }
            });
            outcome.inspect_err(|_| eprintln!("lab: {}", node.log_tail()))?
        })
    }

    /// [`Self::launch`], then [`Self::wait_ready`].
    pub fn start(&self, who: &str) -> Result<()> {
        self.launch(who)?;
        self.wait_ready(who, PATIENCE)
    }

    /// [`Self::kill`], then [`Self::start`].
    pub fn restart(&self, who: &str) -> Result<()> {
        self.kill(who)?;
        self.start(who)
    }

    /// Sends SIGKILL to all of `who` at once. Their dead mounts are left for the nodes to clear.
    pub fn kill(&self, who: &str) -> Result<()> {
        self.signal(who, libc::SIGKILL)?.into_iter().try_for_each(Node::await_death)
    }

    /// Sends SIGTERM, and fails unless each running node then exits with success.
    pub fn stop(&self, who: &str) -> Result<()> {
        self.signal(who, libc::SIGTERM)?.into_iter().try_for_each(|node| node.await_clean_exit(PATIENCE))
    }

    /// Lets the running nodes end by themselves without counting as crashed.
    pub fn expect_exit(&self, who: &str) -> Result<()> {
        self.signal(who, 0).map(drop)
    }

    /// Freezes the processes. Their connections stay open, and their kernels still acknowledge packets.
    pub fn pause(&self, who: &str) -> Result<()> {
        self.signal(who, libc::SIGSTOP)?.into_iter().try_for_each(Node::await_pause)
    }

    /// Lets paused processes run again.
    pub fn resume(&self, who: &str) -> Result<()> {
        self.signal(who, libc::SIGCONT).map(drop)
    }

    /// Signals those of `who` that are running, and returns them.
    fn signal(&self, who: &str, signal: libc::c_int) -> Result<Vec<&Node>> {
        let mut nodes = self.members(who)?;
        nodes.retain(|node| node.pid().is_some());
        nodes.iter().try_for_each(|node| node.signal(signal))?;
        Ok(nodes)
    }

    /// The id of a running node's process.
    pub fn pid(&self, node: &str) -> Option<u32> {
        self.first(node).pid()
    }

    /// Whether the node has a process, even a paused one.
    pub fn is_running(&self, node: &str) -> bool {
        self.pid(node).is_some()
    }

    /// The nodes that have at any time ended without being told to.
    pub fn crashed(&self) -> Vec<String> {
        self.nodes.iter().filter(|node| node.has_crashed()).map(|node| node.name.clone()).collect()
    }
}

pub(crate) fn path_str(path: &std::path::Path) -> Result<&str> {
    path.to_str().ok_or_else(|| Error::Invalid(format!("{} is not valid UTF-8", path.display())))
}
