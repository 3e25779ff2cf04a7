//! The lab's network. Nothing connects it to the host's.
//!
//! ```text
//!  bergen-1 ─ lan0 ─┬─ bridge      Inside a site the kernel carries packets, with no delay.
//!  bergen-2 ─ lan0 ─┘
//!  every machine ─ wan0 ─ shaper   Between sites, a thread of the lab does.
//! ```

mod cuts;
mod names;
mod namespace;
mod shaper;
mod trunk;
mod wan;
#[cfg(test)]
mod wan_tests;

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

use parking_lot::Mutex;

pub use self::cuts::{Cut, Cuts, Group};
pub use self::names::{NameServer, host_name};
pub use self::namespace::Namespace;
use self::shaper::Shaper;
use self::trunk::Trunk;
use self::wan::Wan;
pub use self::wan::Wire;
use crate::error::Result;
use crate::hosts::Hosts;
use crate::launcher::Launcher;
use crate::sys;
use crate::topology::Topology;

pub struct Network {
    pub shaper: Shaper,
    pub machines: Vec<Machine>,
    /// Holds each site's bridge.
    pub switches: Namespace,
    /// The (sender, receiver) pairs inside sites whose route now leads to the shaper, which drops them.
    diverted: Mutex<BTreeSet<(usize, usize)>>,
}

pub struct Machine {
    pub namespace: Namespace,
    pub address: Ipv4Addr,
    name: String,
    site: usize,
}

impl Network {
    /// Makes the namespaces and the shaper, which is the part that needs privileges.
    pub fn create(topology: &Topology, seed: u64, hosts: Option<&Hosts>) -> io::Result<Self> {
        let switches = Namespace::new()?;
        let mut machines = Vec::new();
        let mut devices: Vec<File> = Vec::new();
        for (site, plan) in topology.sites.iter().enumerate() {
            for (number, name) in (1..).zip(plan.node_names()) {
                let namespace = Namespace::new()?;
                devices.push(namespace.enter(|| sys::open_tun("wan0"))??);
                let address = Ipv4Addr::new(10, 42, site as u8 + 1, number);
                machines.push(Machine { namespace, address, name, site });
            }
        }
        let links: Vec<_> = topology
            .sites
            .iter()
            .enumerate()
            .map(|(index, site)| site.link_schedule(seed_of_site(seed, index)))
            .collect();
        let site_of = Vec::from_iter(machines.iter().map(|machine| machine.site));
        let trunk = hosts.map(|hosts| Trunk::open(hosts, &site_of)).transpose()?;
        let mut wan = Wan::new(site_of, &links, seed);
        if let Some(trunk) = &trunk {
            wan.elsewhere = (0..machines.len()).filter(|&machine| trunk.leads_to(machine)).collect();
            devices.push(trunk.inlet()?);
        }
        let addresses: Vec<_> = machines.iter().map(|machine| machine.address).collect();
        let shaper = Shaper::start(wan, devices, &addresses, trunk);
        Ok(Self { shaper, machines, switches, diverted: Mutex::default() })
    }

    /// Plugs every machine in.
    pub fn connect(&self, launcher: &Launcher) -> Result<()> {
        let mut switches = String::new();
        for site in self.machines.iter().map(|machine| machine.site).collect::<BTreeSet<_>>() {
            // A bridge that snoops sends IGMP reports of its own, which would show in the nodes' counters.
            switches += &format!("link add site{site} up type bridge mcast_snooping 0\n");
        }
        for (port, Machine { namespace, site, .. }) in self.machines.iter().enumerate() {
            let peer = format!("peer name lan0 netns {}", namespace.path().display());
            switches += &format!("link add port{port} up master site{site} type veth {peer}\n");
        }
        self.switches.configure(&switches, launcher)?;

        for Machine { namespace, address, .. } in &self.machines {
            // The device's own queue is long, so that only the shaper decides what is dropped.
            let lines = format!(
                "link set lo up
                 address add {address}/24 dev lan0
                 link set lan0 up
                 link set wan0 up mtu 1500 txqueuelen 20000
                 route add 10.42.0.0/16 dev wan0 src {address}"
            );
            namespace.configure(&lines, launcher)?;
        }
        Ok(())
    }

    /// Needs [`Self::connect`] first.
    pub fn start_name_server(&self, launcher: &Launcher) -> Result<NameServer> {
        NameServer::start(&self.machines, self.shaper.reaches(0), launcher)
    }

    /// Changes the cuts, given the shaper's time, and puts the result into effect.
    pub fn change_cuts(&self, launcher: &Launcher, change: impl FnOnce(&mut Cuts, Duration)) -> Result<()> {
        let mut diverted = self.diverted.lock();
        let now = self.shaper.now();
        let wanted: BTreeSet<_> = {
            let mut wan = self.shaper.wan();
            change(&mut wan.cuts, now);
            self.neighbours().filter(|&(sender, receiver)| wan.cuts.blocks(now, sender, receiver)).collect()
        };
        // A blackhole route would give the sender an error at once. A real cut gives it silence.
        for pair in &wanted ^ &diverted {
            let (sender, receiver) = (&self.machines[pair.0], &self.machines[pair.1]);
            let verb = if wanted.contains(&pair) { "add" } else { "delete" };
            let line = format!("route {verb} {}/32 dev wan0 src {}", receiver.address, sender.address);
            sender.namespace.configure(&line, launcher)?;
            if !diverted.remove(&pair) {
                diverted.insert(pair);
            }
        }
        Ok(())
    }

    fn neighbours(&self) -> impl Iterator<Item = (usize, usize)> {
        let all = || 0..self.machines.len();
        let pairs = all().flat_map(move |a| all().map(move |b| (a, b)));
        pairs.filter(|&(a, b)| a != b && self.machines[a].site == self.machines[b].site)
    }
}

/// Two vessels do not see the same satellites.
pub fn seed_of_site(seed: u64, site: usize) -> u64 {
    seed.rotate_left(8) ^ site as u64
}
