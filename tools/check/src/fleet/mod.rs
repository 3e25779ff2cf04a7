//! One run: a lab, clients on every node, a seed's faults, and a history of it all.

mod chores;
mod disks;
mod faults;
mod finale;
mod gate;
mod harm;
mod injector;
mod plan;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hawser_lab::{Lab, Link, Options, Site, Topology};

use self::injector::Injector;
use crate::client::Role;
use crate::history::{Clock, Fault, FaultKind, History, Recorder};
use crate::layout::{Fleet, SitePlan, site_of};
use crate::promises::ever_forks;

/// Each node's file system. Its image is sparse.
const DISK_MIB: u64 = 2048;
/// How long a healed fleet may take to settle, and a client to end.
const PATIENCE: Duration = Duration::from_secs(180);

/// Where in a run's directory the administrator keeps a backup of the primary's `identity`.
const AUTHORITY: &str = "authority";

/// What to run.
#[derive(Clone, Debug)]
pub struct Run {
    /// The program under test.
    pub hawser: PathBuf,
    /// This checker's own program, which the clients are.
    pub checker: PathBuf,
    /// An empty directory. The history is left in `history/`, and the nodes' logs in `lab/logs/`.
    pub dir: PathBuf,
    /// Decides the faults, the clients' choices and which packets are lost.
    pub seed: u64,
    /// For how long clients work and faults come.
    pub length: Duration,
    /// From 1 to [`SITE_NAMES`]`.len()`.
    pub sites: usize,
    /// Nodes at each site.
    pub nodes: usize,
    /// The sites keep their content in S3 buckets.
    pub buckets: bool,
    /// The kinds of fault that the seed may choose from.
    pub faults: Vec<FaultKind>,
    /// How many finales it may have.
    pub finales: usize,
    /// The clients that run on every node.
    pub roles: Vec<Role>,
}

/// The primary, and then the others. The last two that a run uses are its vessels.
pub const SITE_NAMES: [&str; 6] = ["bergen", "oslo", "skarv", "terne", "lomvi", "alke"];

fn link(site: usize, sites: usize) -> Link {
    match sites - site {
        1 if site > 0 => Link::new(2.0, 600, 1.0),
        2 if site > 0 => Link::new(4.0, 300, 0.5),
        _ => Link::new(20.0, 150, 0.0),
    }
}

impl Run {
    /// Makes the history. An error means that the fleet did not start or settle, that a node panicked
    /// or raised an alarm, or that the lab failed.
    pub fn record(&self) -> Result<()> {
        let worked = self.work();
        // A panic on one thread need not end a node, so no client may have noticed it.
        let history = History::load(&[self.dir.join("history")], 0).ok();
        let may_fork = history.as_ref().is_some_and(ever_forks);
        for log in fs::read_dir(self.dir.join("lab/logs")).into_iter().flatten() {
            let path = log?.path();
            let mut log = String::from_utf8_lossy(&fs::read(&path)?).into_owned();
            let node = path.file_stem().unwrap_or_default().to_string_lossy();
            if history.as_ref().is_some_and(|history| is_superseded(history, &node)) {
                log = log.replace("ALARM: the fleet has gone on with other nodes as this site", "");
            }
            let retires_it = |fault: &Fault| fault.kind == FaultKind::Retire && fault.hits(site_of(&node));
            if history.as_ref().is_some_and(|history| history.faults().iter().any(retires_it)) {
                log = log.replace("ALARM: this site has been retired", "");
            }
            if let Some(outcry) = first_outcry(&log, may_fork) {
                return worked.and(Err(anyhow!("{}: {outcry}", path.display())));
            }
        }
        worked
    }

    fn work(&self) -> Result<()> {
        let plan = |name: &&str| SitePlan { name: name.to_string(), nodes: self.nodes };
        let fleet = Fleet(SITE_NAMES.iter().take(self.sites).map(plan).collect());
        let lab = self.start_lab(&fleet).context("the fleet did not start")?;
        let clients = Clients { run: self, lab: &lab, started: 0.into() };
        fs::copy(lab.data_dir(fleet.primary()).join("identity"), self.dir.join(AUTHORITY))?;

        let nodes = fleet.nodes();
        let mut prepare = clients.command(&nodes[0], "prepare");
        prepare.args(fleet.0.iter().map(|site| format!("--site={}={}", site.name, site.nodes)));
        clients.await_all(vec![prepare.spawn()?], PATIENCE)?;
        lab.settle(PATIENCE).context("the fleet did not settle before any fault")?;

        let injector = Injector::new(&lab, &fleet, &clients, clients.recorder("lab", "faults")?);
        let finales = plan::finales(self.seed, &fleet, &self.faults, self.length, self.finales);
        // Half of the backups at rest are older than all the work. The finale makes the others.
        if let Some(finale) = finales.iter().find(|it| it.kind == FaultKind::OldSite && it.seed % 2 == 0) {
            injector.prolong(PATIENCE);
            injector.back_up(finale)?;
        }

        let working = clients.start_steady(&nodes, self.length)?;
        injector.prolong(self.length);
        let worked = self.supervise(&injector, || {
            self.inject_all(&injector, &finales)?;
            // A bookkeeper may just have begun a row of 40 commits. `NoWaiting` judges each of them.
            let roles = self.roles.iter().cycle();
            let (bookkeepers, others): (Vec<_>, Vec<_>) =
                working.into_iter().zip(roles).partition(|(_, role)| **role == Role::Bookkeeper);
            for (working, patience) in [(others, PATIENCE / 6), (bookkeepers, PATIENCE)] {
                clients.await_all(working.into_iter().map(|(client, _)| client).collect(), patience)?;
            }
            injector.settle().context("the healed fleet did not settle")?;
            for finale in &finales {
                injector.finale(finale).with_context(|| format!("in the finale {:?}", finale.kind))?;
                injector
                    .settle()
                    .with_context(|| format!("the fleet did not settle after {:?}", finale.kind))?;
            }
            let nodes = injector.nodes(&injector.members());
            let surveys = nodes.iter().map(|node| clients.command(node, "survey").spawn());
            clients.await_all(surveys.collect::<Result<_, _>>()?, PATIENCE)
        });
        worked.inspect_err(|_| self.note_statuses(&lab))
    }

    /// Keeps what each site says of itself, since a fleet that is stuck often tells why.
    fn note_statuses(&self, lab: &Lab) {
        let ask = |site: &String| match lab.hawser_within(site, &["status"], Duration::from_secs(5)) {
            Ok(output) => [output.stdout, output.stderr, b"\n".into()].concat(),
            Err(error) => format!("{error}\n\n").into_bytes(),
        };
        _ = fs::write(self.dir.join("status.txt"), lab.sites().iter().flat_map(ask).collect::<Vec<_>>());
    }

    fn start_lab(&self, fleet: &Fleet) -> Result<Lab> {
        let site = |(index, plan): (usize, &SitePlan)| {
            let site = Site::new(&plan.name).nodes(plan.nodes).link(link(index, self.sites));
            Site { bucket: self.buckets, ..site.disk_mib(DISK_MIB) }
        };
        let mut topology = Topology::new(fleet.0.iter().enumerate().map(site));
        topology.adjustable_clocks = true;
        let options =
            Options { dir: Some(self.dir.join("lab")), seed: self.seed, ..Options::new(&self.hawser) };
        let lab = Lab::up(&topology, options)?;
        ensure!(lab.is_shaped(), "the checker needs root, to shape and cut links");
        Ok(lab)
    }

    fn inject_all<'a>(&self, injector: &'a Injector<'a>, finales: &[plan::Planned]) -> Result<()> {
        let started = injector.deadline() - self.length;
        let mut plan = plan::plan(self.seed, injector.fleet, &self.faults, self.length);
        plan.extend(finales.iter().filter(|finale| finale.kind == FaultKind::BusyBackup).cloned());
        plan.extend(plan::chores(self.seed, injector.fleet, &self.faults, self.length));
        plan.sort_by_key(|planned| planned.at);
        thread::scope(|scope| {
            let start = |planned| {
                let &plan::Planned { at, kind, .. } = planned;
                sleep((started + at).saturating_duration_since(Instant::now()));
                scope.spawn(move || injector.inject(planned).with_context(|| format!("{kind:?} at {at:?}")))
            };
            let faults: Vec<_> = plan.iter().map(start).collect();
            injector.rest(self.length);
            faults.into_iter().try_for_each(|fault| fault.join().expect("a fault does not panic"))
        })
    }

    /// Runs `work`, and meanwhile records and restarts any node that ends by itself.
    fn supervise<'a>(
        &self,
        injector: &'a Injector<'a>,
        work: impl FnOnce() -> Result<()> + Send,
    ) -> Result<()> {
        thread::scope(|scope| {
            let mut tasks = vec![scope.spawn(work)];
            while !tasks[0].is_finished() {
                for (site, plan) in injector.fleet.0.iter().enumerate().filter(|_| !injector.is_hopeless()) {
                    for node in plan.node_names() {
                        let pass = injector.find_exit(site, &node);
                        tasks.extend(pass.map(|pass| scope.spawn(move || injector.revive(&node, pass))));
                    }
                }
                sleep(Duration::from_millis(20));
            }
            tasks.into_iter().try_for_each(|task| task.join().expect("no task panics"))
        })
    }
}

/// Starts client processes on the lab's machines. They end with the lab at the latest.
struct Clients<'a> {
    run: &'a Run,
    lab: &'a Lab,
    /// How many have been, so that no two make the same choices.
    started: AtomicU64,
}

impl Clients<'_> {
    fn recorder(&self, node: &str, role: &str) -> Result<Recorder> {
        Recorder::create(&self.run.dir.join("history"), node, role, Clock::Monotonic, false)
    }

    /// Node by node, each in the order of the run's roles.
    fn start_steady(&self, nodes: &[String], length: Duration) -> Result<Vec<Child>> {
        nodes
            .iter()
            .flat_map(|node| self.run.roles.iter().map(|&role| self.start(node, role, length)))
            .collect()
    }

    fn command(&self, node: &str, verb: &str) -> Command {
        let mut command = self.lab.command(node, &self.run.checker);
        command.args([verb, "--clock=monotonic", "--node", node]).arg("--mount").arg(self.lab.mount(node));
        command.arg("--record").arg(self.run.dir.join("history")).arg("--hawser").arg(&self.run.hawser);
        command.stdin(Stdio::null());
        command
    }

    fn start(&self, node: &str, role: Role, length: Duration) -> Result<Child> {
        let mut command = self.command(node, "work");
        let seed = self.run.seed.wrapping_mul(10_000).wrapping_add(self.started.fetch_add(1, Relaxed));
        command.args(["--role", &role.name(), "--seed", &seed.to_string()]);
        command.args(["--seconds", &length.as_secs().to_string()]);
        command.spawn().context("cannot start a client")
    }

    fn run(&self, node: &str, role: Role) -> Result<()> {
        self.await_all(vec![self.start(node, role, self.run.length)?], PATIENCE)
    }

    fn await_all(&self, clients: Vec<Child>, patience: Duration) -> Result<()> {
        let deadline = Instant::now() + patience;
        for mut client in clients {
            while client.try_wait()?.is_none() {
                if Instant::now() > deadline {
                    bail!("a client's call has not returned after {patience:?}");
                }
                sleep(Duration::from_millis(50));
            }
            ensure!(client.wait()?.success(), "a client failed");
        }
        Ok(())
    }
}

/// Whether the site of `node` was put back from a backup, after it had been rebuilt or recovered.
fn is_superseded(history: &History, node: &str) -> bool {
    use FaultKind::{BusyBackup, LostMajority, LostMinority, LostSite, OldSite};
    let began = |kinds: &'static [FaultKind]| {
        let is_here = |target: &String| site_of(target) == site_of(node);
        let faults = history.faults().iter();
        faults.filter(move |it| kinds.contains(&it.kind) && it.targets.iter().any(is_here)).map(|it| it.began)
    };
    let founded = began(&[LostSite, LostMajority, LostMinority]).min();
    founded.is_some() && founded < began(&[OldSite, BusyBackup]).max()
}

/// The first panic or alarm in a log. One about a fork is right if a fault may have caused one.
fn first_outcry(log: &str, may_fork: bool) -> Option<String> {
    let tells_of_fork = |line: &str| line.contains("has forked") || line.contains("tentative again");
    let is_calm = |line: &&str| {
        !line.contains("panicked") && (!line.contains("ALARM") || may_fork && tells_of_fork(line))
    };
    let lines: Vec<_> = log.lines().skip_while(is_calm).take(2).collect();
    (!lines.is_empty()).then(|| lines.join(" "))
}

/// Empties and makes the directory for a run.
pub fn fresh_directory(dir: &Path) -> Result<PathBuf> {
    if dir.exists() {
        ensure!(dir.join("lab").exists(), "{} is not from an earlier run; choose another", dir.display());
        fs::remove_dir_all(dir).with_context(|| format!("cannot empty {}", dir.display()))?;
    }
    fs::create_dir_all(dir.join("lab")).with_context(|| format!("cannot make {}", dir.display()))?;
    Ok(dir.canonicalize()?)
}

#[cfg(test)]
mod tests {
    #[test]
    fn panics_and_alarms_are_found() {
        assert_eq!(super::first_outcry("serving\nstopping\n", false), None);
        let found = super::first_outcry("serving\nthread 'a' panicked at b:\nwhy\nstopping\n", true);
        assert_eq!(found.as_deref(), Some("thread 'a' panicked at b: why"));
        assert!(super::first_outcry("ALARM: that log has forked\n", false).is_some());
        assert!(super::first_outcry("ALARM: that log has forked\n", true).is_none());
        assert!(super::first_outcry("ALARM: that site shows another tree\n", true).is_some());
    }
}
