//! What every fault needs: a record of its phases, the cuts in force, and a way to find the leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_lab::{Lab, Status};
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::SliceRandom;

use super::gate::Gate;
use super::harm::Harm;
use super::plan::{Planned, Scope};
use super::{Clients, PATIENCE};
use crate::history::{Fault, FaultKind, NEVER, Recorder};
use crate::layout::Fleet;

/// How long after the last fault the nodes are still given to come back.
const LAST_CHANCE: Duration = Duration::from_secs(75);

pub struct Injector<'a> {
    pub lab: &'a Lab,
    pub fleet: &'a Fleet,
    pub clients: &'a Clients<'a>,
    pub sites: Vec<SiteState>,
    /// The site that commits, but for a change that has not finished.
    pub primary: AtomicUsize,
    /// Held by whoever is changing the primary.
    pub succession: Mutex<()>,
    /// How many takeovers have begun, and how many of those are over.
    pub takeovers: [AtomicUsize; 2],
    pub retired: OnceLock<usize>,
    deadline: Mutex<Instant>,
    /// How many faults are in force that the deadline does not end, and when one last ended.
    overtime: Mutex<(usize, Instant)>,
    recorder: Recorder,
    numbers: AtomicUsize,
    cuts: Mutex<BTreeMap<usize, Vec<(String, String)>>>,
}

#[derive(Default)]
pub struct SiteState {
    pub gate: Gate,
    pub harm: Mutex<Harm>,
    /// The finales for which all its disks have been copied, each with the harm that is in the copy.
    pub backups: Mutex<BTreeMap<FaultKind, Harm>>,
    /// Those of them whose copy is from before the site was rebuilt or recovered.
    pub superseded: Mutex<BTreeSet<FaultKind>>,
}

/// A fault in progress.
pub struct Ongoing<'a> {
    injector: &'a Injector<'a>,
    number: usize,
    pub fault: Fault,
}

impl<'a> Injector<'a> {
    pub fn new(lab: &'a Lab, fleet: &'a Fleet, clients: &'a Clients, recorder: Recorder) -> Self {
        recorder.injecting();
        let sites = fleet.0.iter().map(|_| SiteState::default()).collect();
        let deadline = Instant::now().into();
        Self {
            lab,
            fleet,
            clients,
            sites,
            primary: 0.into(),
            succession: Mutex::default(),
            takeovers: Default::default(),
            retired: OnceLock::new(),
            deadline,
            overtime: (0, Instant::now()).into(),
            recorder,
            numbers: 0.into(),
            cuts: Mutex::default(),
        }
    }

    pub fn begin(&'a self, kind: FaultKind, targets: &[String], detail: impl Into<String>) -> Ongoing<'a> {
        self.takeovers[0].fetch_add(usize::from(kind == FaultKind::Takeover), Relaxed);
        let (targets, detail, began) = (targets.to_vec(), detail.into(), self.recorder.now());
        let fault = Fault { kind, targets, detail, began, in_force: NEVER, lifted: NEVER, over: NEVER };
        let ongoing = Ongoing { injector: self, number: self.numbers.fetch_add(1, Relaxed), fault };
        ongoing.record();
        ongoing
    }

    /// The sites that have not been retired.
    pub fn members(&self) -> Vec<usize> {
        (0..self.fleet.0.len()).filter(|site| self.retired.get() != Some(site)).collect()
    }

    /// The members other than this one.
    pub fn others(&self, site: usize) -> Vec<usize> {
        self.members().into_iter().filter(|&other| other != site).collect()
    }

    pub fn names(&self, sites: &[usize]) -> Vec<String> {
        sites.iter().map(|&site| self.fleet.0[site].name.clone()).collect()
    }

    pub fn nodes(&self, sites: &[usize]) -> Vec<String> {
        sites.iter().flat_map(|&site| self.fleet.0[site].node_names()).collect()
    }

    /// Waits until every member has everything. Nobody may be working.
    pub fn settle(&self) -> Result<()> {
        self.lab.settle_among(&self.names(&self.members()), PATIENCE)?;
        self.recorder.settled();
        Ok(())
    }

    /// When faults stop.
    pub fn deadline(&self) -> Instant {
        *self.deadline.lock()
    }

    /// Lets faults go on for this long from now.
    pub fn prolong(&self, duration: Duration) {
        *self.deadline.lock() = Instant::now() + duration;
    }

    /// Sleeps, but not past the deadline.
    pub fn rest(&self, duration: Duration) {
        sleep(duration.min(self.deadline().saturating_duration_since(Instant::now())));
    }

    /// Runs a fault that lasts until its client has done, which may be long after the deadline.
    pub fn regardless_of_deadline<T>(&self, fault: impl FnOnce() -> T) -> T {
        self.overtime.lock().0 += 1;
        let result = fault();
        let mut overtime = self.overtime.lock();
        *overtime = (overtime.0 - 1, Instant::now());
        result
    }

    pub fn is_hopeless(&self) -> bool {
        let (in_force, ended) = *self.overtime.lock();
        in_force == 0 && Instant::now() > self.deadline().max(ended) + LAST_CHANCE
    }

    /// The nodes that a fault is aimed at, and then the site's other nodes.
    pub fn aim(&self, planned: &Planned, rng: &mut impl Rng) -> (Vec<String>, Vec<String>) {
        let mut nodes = self.fleet.0[planned.site].node_names();
        nodes.shuffle(rng);
        if matches!(planned.scope, Scope::Leader | Scope::Follower) {
            let leader = nodes.iter().find(|node| self.role(node).as_deref() == Some("leader")).cloned();
            nodes.sort_by_key(|node| (Some(node) == leader.as_ref()) != (planned.scope == Scope::Leader));
        }
        let others = nodes.split_off(match planned.scope {
            Scope::Leader | Scope::Follower => 1,
            Scope::Majority => nodes.len() / 2 + 1,
            Scope::All => nodes.len(),
        });
        (nodes, others)
    }

    /// What a node says that it is, if it answers soon.
    fn role(&self, node: &str) -> Option<String> {
        let output = self.lab.hawser_within(node, &["status", "--json"], Duration::from_secs(2)).ok()?;
        let status: Status =
            serde_json::from_slice(&output.stdout).ok().filter(|_| output.status.success())?;
        let address = self.lab.address(node).to_string();
        let listed = status.nodes.into_iter().filter(|listed| listed.address == address);
        listed.map(|listed| listed.role).find(|role| role != "down")
    }

    fn serves(&self, node: &str) -> bool {
        matches!(self.role(node).as_deref(), Some("leader" | "follower"))
    }
}

impl Ongoing<'_> {
    /// Adds these one-way cuts to those of other faults, or takes them away again.
    pub fn cut(&self, from_to: Vec<(String, String)>) -> Result<()> {
        let mut cuts = self.injector.cuts.lock();
        cuts.insert(self.number, from_to);
        Ok(self.injector.lab.set_cuts(&cuts.values().flatten().cloned().collect::<Vec<_>>())?)
    }

    /// The fault is in force for as long as `meanwhile` takes, and is about to be undone.
    pub fn lasts<T>(&mut self, meanwhile: impl FnOnce() -> T) -> T {
        self.fault.in_force = self.injector.recorder.now();
        self.record();
        let result = meanwhile();
        self.lift();
        result
    }

    /// The fault has been in force until now.
    pub fn lift(&mut self) {
        self.fault.lifted = self.injector.recorder.now();
        self.record();
    }

    /// Ends the fault, once the nodes that it disabled serve again.
    pub fn finish(mut self) {
        for node in self.fault.targets.iter().filter(|_| self.fault.kind.disables_nodes()) {
            while !self.injector.serves(node) {
                if self.injector.is_hopeless() {
                    return self.give_up();
                }
                sleep(Duration::from_millis(200));
            }
        }
        self.fault.over = self.injector.recorder.now();
        self.record();
    }

    /// Ends the fault now, because another has taken its nodes over.
    pub fn end(mut self) {
        self.lasts(|| ());
        self.fault.over = self.fault.lifted;
        self.record();
    }

    fn give_up(&self) {
        let over = self.injector.recorder.now();
        let detail = format!("GIVEN UP {}", self.fault.detail);
        self.injector.recorder.fault(self.number, &Fault { over, detail, ..self.fault.clone() });
    }

    fn record(&self) {
        self.injector.recorder.fault(self.number, &self.fault);
    }
}
