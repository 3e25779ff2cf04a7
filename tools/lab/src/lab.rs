//! Bringing a lab up and down, and finding things in it.

use std::ffi::OsStr;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::clock::{self, Clock};
use crate::disk::Disk;
use crate::error::{Doing, Error, Result};
use crate::hosts::{Hosts, Table};
use crate::janitor::Workspace;
use crate::launcher::Launcher;
use crate::net::{Group, NameServer, Network, host_name};
use crate::node::Node;
use crate::topology::Topology;

/// Every node has an address to itself, so all use one port.
const PORT: u16 = 7400;

/// A lab holds nothing of value, and is to run on any kernel and in containers. Each node logs the risks that it has.
const ALL_RISKS: &str = "lost-sync,mixed-reads,unguarded-copies,hidden-programs,outside-programs";

/// How to run a lab.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The program to run on each node. Without one the lab is only a network, for other programs.
    pub hawser: Option<PathBuf>,
    /// Where to keep mounts, disks and logs. By default, a fresh temporary directory.
    pub dir: Option<PathBuf>,
    /// Further arguments for `hawser serve`.
    pub serve_args: Vec<String>,
    /// Further environment for everything that runs on a node.
    pub env: Vec<(String, String)>,
    /// Decides which packets are lost, and the rates in low orbit.
    pub seed: u64,
    /// Spreads the sites over several real machines.
    pub hosts: Option<Hosts>,
    // Gains, for root, the lab that a user without privileges gets; there is no figure for that. Off because
    // links can then be neither shaped nor cut. Turn it on to test that fallback. See journal/lab-shaping.md
    // and journal/fresh-machine.md.
    /// Run on loopback even if namespaces are available.
    pub unshaped: bool,
}

impl Options {
    /// A fleet that runs this `hawser` program.
    pub fn new(hawser: impl Into<PathBuf>) -> Self {
        Self { hawser: Some(hawser.into()), ..Self::default() }
    }

    /// The machines and links alone.
    pub fn network_only() -> Self {
        Self::default()
    }
}

/// A running fleet. Dropping it ends its processes and removes its mounts and data.
///
/// Methods that return no `Result` panic on a name that is not in the topology.
pub struct Lab {
    pub(crate) topology: Topology,
    pub(crate) options: Options,
    /// Site by site, in the topology's order.
    pub(crate) nodes: Vec<Node>,
    /// `None` on loopback.
    pub(crate) network: Option<Network>,
    pub(crate) name_server: Option<NameServer>,
    pub(crate) table: Option<Table>,
    pub(crate) launcher: Launcher,
    pub(crate) s3_gateway: parking_lot::Mutex<Option<Child>>,
    workspace: Workspace,
    janitor: Child,
    keep_logs: AtomicBool,
    _places: Vec<fs::File>,
}

impl Lab {
    /// Starts the fleet, and returns once every mount is usable and every node has caught up.
    pub fn up(topology: &Topology, mut options: Options) -> Result<Self> {
        topology.check()?;
        if let Some(program) = &mut options.hawser {
            *program = fs::canonicalize(&program).doing(format_args!("find {}", program.display()))?;
        }
        if options.hosts.as_ref().is_some_and(|hosts| hosts.addresses.len() > topology.sites.len()) {
            return Err(Error::Invalid("there are more hosts than sites".into()));
        }
        let table = options.hosts.as_ref().map(Table::join).transpose()?;
        let launcher = Launcher::start();
        let workspace = Workspace::claim(options.dir.as_deref(), &launcher)?;
        let network = network_if_permitted(topology, &options);
        let nodes = topology.sites.iter().map(|site| site.nodes + site.spares).sum();
        // Only root has a network, or may use fanotify.
        let _places = if network.is_some() { crate::budget::take(nodes)? } else { Vec::new() };
        let machines = network.iter().flat_map(|network| &network.machines);
        let mut namespaces: Vec<_> = machines.map(|machine| machine.namespace.path()).collect();
        namespaces.extend(network.iter().map(|network| network.switches.path()));
        let janitor = workspace.start_janitor(&namespaces, &launcher)?;

        // From here on, a failure drops the lab, which cleans up and keeps the logs.
        let (topology, keep_logs) = (topology.clone(), AtomicBool::new(true));
        let mut lab = Self {
            topology,
            options,
            nodes: vec![],
            network,
            name_server: None,
            table,
            launcher,
            s3_gateway: None.into(),
            workspace,
            janitor,
            keep_logs,
            _places,
        };
        if let Some(network) = &lab.network {
            network.connect(&lab.launcher)?;
        }
        if lab.topology.names {
            lab.name_server = Some(lab.network()?.start_name_server(&lab.launcher)?);
        }
        lab.nodes = lab.build_machines()?;
        lab.make_buckets()?;
        if lab.options.hawser.is_some() {
            lab.found_fleet()?;
        }
        lab.keep_logs.store(lab.options.dir.is_some(), Relaxed);
        Ok(lab)
    }

    fn build_machines(&self) -> Result<Vec<Node>> {
        let homes = self.dir().join("nodes");
        fs::create_dir(&homes).doing("make the nodes' directory")?;
        let clock_library = self
            .topology
            .adjustable_clocks
            .then(|| clock::build_library(&homes, &self.launcher))
            .transpose()?;
        // On loopback, labs keep apart by taking a random block of addresses and a random port.
        let (block, port) = (rand::random_range(1..255), rand::random_range(10_000..30_000));

        let mut nodes = Vec::new();
        for (site, plan) in self.topology.sites.iter().enumerate() {
            for (index, name) in plan.node_names().enumerate() {
                let address = match &self.network {
                    Some(network) => (network.machines[nodes.len()].address, PORT),
                    None => (Ipv4Addr::new(127, block, site as u8 + 1, index as u8 + 1), port),
                };
                let host = if self.topology.names { host_name(&name) } else { address.0.to_string() };
                let (home, mount) = (homes.join(&name), self.dir().join("mnt").join(&name));
                fs::create_dir_all(&mount).doing("make a mount point")?;
                nodes.push(Node {
                    site,
                    address: address.into(),
                    listen: format!("{host}:{}", address.1),
                    mount,
                    log: self.dir().join(format!("logs/{name}.log")),
                    disk: Disk::create(&home, plan.disk_mib, &self.launcher)?,
                    clock: clock_library
                        .as_ref()
                        .map(|path| Clock::new(path, home.join("clock")))
                        .transpose()?,
                    member: AtomicBool::new(index < plan.nodes),
                    process: Default::default(),
                    program: Default::default(),
                    name,
                });
            }
        }
        Ok(nodes)
    }

    /// False if the lab fell back to loopback, where links can be neither shaped, cut nor counted.
    pub fn is_shaped(&self) -> bool {
        self.network.is_some()
    }

    /// The lab's directory.
    pub fn dir(&self) -> &Path {
        &self.workspace.dir
    }

    /// Leaves the logs behind when the lab ends. A panic does this too.
    pub fn keep_logs(&self) {
        self.keep_logs.store(true, Relaxed);
    }

    /// The names of the sites that have nodes, the primary first.
    pub fn sites(&self) -> Vec<String> {
        let names = self.topology.sites.iter().map(|site| site.name.clone());
        names.filter(|name| !self.nodes(name).is_empty()).collect()
    }

    /// The names of a site's nodes, without spares that never joined.
    pub fn nodes(&self, who: &str) -> Vec<String> {
        known(self.members(who)).iter().map(|node| node.name.clone()).collect()
    }

    /// The name of a node's site.
    pub fn site_of(&self, node: &str) -> &str {
        &self.topology.sites[self.first(node).site].name
    }

    /// Where a node, or a site's first node, shows the tree. Any process on the host can use it.
    ///
    /// While a node starts, and after it stops, this is an ordinary empty directory.
    pub fn mount(&self, at: &str) -> PathBuf {
        self.first(at).mount.clone()
    }

    /// A node's `--data` directory.
    pub fn data_dir(&self, at: &str) -> PathBuf {
        self.first(at).disk.data()
    }

    /// The root of a node's disk, where a large file takes room from it.
    pub fn disk_dir(&self, at: &str) -> PathBuf {
        self.first(at).disk.root()
    }

    /// Everything that a node has printed, over all its restarts.
    pub fn log(&self, at: &str) -> PathBuf {
        self.first(at).log.clone()
    }

    /// A node's numeric address, which can be reached only from inside the lab.
    pub fn address(&self, at: &str) -> SocketAddr {
        self.first(at).address
    }

    /// A command that runs on a node's machine: in its network namespace, and by its clock.
    ///
    /// The process closes its copies of the caller's open files as it starts, and so waits for any
    /// node on whose mount the caller has a file open.
    pub fn command(&self, at: &str, program: impl AsRef<OsStr>) -> Command {
        self.command_on(known(self.group(at)).start, program.as_ref())
    }

    /// Runs `work` on a node's network. Sockets that it returns stay there.
    pub fn enter<T: Send>(&self, at: &str, work: impl FnOnce() -> T + Send) -> Result<T> {
        let machine = self.group(at)?.start;
        match &self.network {
            Some(network) => network.machines[machine].namespace.enter(work).doing("enter a namespace"),
            None => Ok(work()),
        }
    }

    pub(crate) fn command_on(&self, machine: usize, program: &OsStr) -> Command {
        let mut command = Command::new("nsenter");
        if let Some(network) = &self.network {
            command.arg(format!("--net={}", network.machines[machine].namespace.path().display()));
        } else {
            command = Command::new("env");
        }
        let node = &self.nodes[machine];
        command.env("HAWSER_ACCEPT_RISKS", ALL_RISKS);
        command.arg("--").arg(program).envs(self.options.env.iter().cloned());
        command.env("HAWSER_DATA", node.disk.data());
        node.clock.iter().for_each(|clock| clock.apply(&mut command));
        command
    }

    /// The machines that `who` names, spares included.
    pub(crate) fn group(&self, who: &str) -> Result<Group> {
        let named = |node: &Node| node.name == who || self.topology.sites[node.site].name == who;
        match (self.nodes.iter().position(named), self.nodes.iter().rposition(named)) {
            (Some(first), Some(last)) => Ok(first..last + 1),
            _ => {
                let sites: Vec<_> = self.topology.sites.iter().map(|site| site.name.as_str()).collect();
                Err(Error::Invalid(format!("no site or node is called {who}; try {}", sites.join(", "))))
            }
        }
    }

    /// The nodes that `who` names. A spare is among them only by its own name, or once it has joined.
    pub(crate) fn members(&self, who: &str) -> Result<Vec<&Node>> {
        Ok(self.nodes[self.group(who)?].iter().filter(|node| node.is_member() || node.name == who).collect())
    }

    pub(crate) fn site(&self, name: &str) -> Result<usize> {
        let site = self.topology.sites.iter().position(|site| site.name == name);
        site.ok_or_else(|| Error::Invalid(format!("no site is called {name}")))
    }

    pub(crate) fn first(&self, at: &str) -> &Node {
        &self.nodes[known(self.group(at)).start]
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        // First, so that the logs record any node that had ended by itself.
        self.nodes.iter().for_each(|node| drop(node.signal(libc::SIGKILL)));
        let _ = self.kill_s3();
        self.launcher.stop();
        let _ = self.janitor.wait();
        self.nodes.iter().for_each(|node| drop(node.await_death()));

        if self.keep_logs.load(Relaxed) || std::thread::panicking() {
            eprintln!("lab: the nodes' logs are in {}", self.dir().join("logs").display());
        } else {
            let _ = fs::remove_dir_all(self.dir());
        }
    }
}

fn network_if_permitted(topology: &Topology, options: &Options) -> Option<Network> {
    let reason =
        match (!options.unshaped).then(|| Network::create(topology, options.seed, options.hosts.as_ref())) {
            Some(Ok(network)) => return Some(network),
            Some(Err(error)) => format!("network namespaces and /dev/net/tun need root: {error}"),
            None => "as asked".into(),
        };
    eprintln!("lab: running UNSHAPED on loopback, with no rate, delay, loss or cuts ({reason})");
    None
}

/// For lookups whose only failure is a mistake in the calling code.
#[track_caller]
pub(crate) fn known<T>(lookup: Result<T>) -> T {
    lookup.unwrap_or_else(|error| panic!("{error}"))
}
