//! How each fault is done and undone.

use std::fs;
use std::slice;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use hawser_lab::Link;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::disks;
use super::gate::Pass;
use super::injector::{Injector, Ongoing};
use super::plan::Planned;
use crate::client::Role;
use crate::history::FaultKind::{self, *};

/// How long a fault waits for its nodes before it is left out.
const TURN: Duration = Duration::from_secs(15);
/// For how long a disk stays full after a node is started on it.
const STILL_FULL: Duration = Duration::from_secs(3);
/// What a hoarder finds free.
const HOARDING_ROOM: u64 = 200 << 20;
const DAY: i64 = 86_400;

impl<'a> Injector<'a> {
    /// Does one fault, from beginning to end.
    pub fn inject(&'a self, planned: &Planned) -> Result<()> {
        let rng = &mut ChaCha8Rng::seed_from_u64(planned.seed);
        match planned.kind {
            Partition | CutBetween | Flap | BadLink => self.between_sites(planned, rng),
            Isolate | CutInside | Clock => self.around_nodes(planned, rng),
            Forget => self.forget(rng),
            Handover => self.hand_over(planned.site, rng),
            Verify => self.verify(planned.site, rng),
            Takeover => self.take_over(planned, rng),
            Bundle => self.carry_bundle(planned, rng),
            // The rest of it is the finale.
            BusyBackup => self.back_up(planned),
            EmptyDisk | OldDisk | Damage => self.to_data(planned, rng),
            _ => self.to_nodes(planned, &self.aim(planned, rng).0, rng),
        }
    }

    fn between_sites(&'a self, planned: &Planned, rng: &mut impl Rng) -> Result<()> {
        let mut others: Vec<_> = self.fleet.0.iter().map(|site| site.name.clone()).collect();
        let site = others.remove(planned.site);
        let Some(other) = others.choose(rng).cloned() else { return Ok(()) };
        let wait = || self.rest(planned.lasts);
        match planned.kind {
            Partition if others.len() > 2 && rng.random_ratio(1, 3) => {
                // The last two sites are vessels.
                let vessels: Vec<_> =
                    self.fleet.0.iter().rev().take(2).map(|site| site.name.clone()).collect();
                self.part(Partition, &if rng.random() { vessels } else { vec![site, other] }, wait)
            }
            Partition => self.part(Partition, &[site], wait),
            Flap => {
                let half_period = Duration::from_secs(*[30, 30, 15, 2].choose(rng).expect("some periods"));
                let end = self.deadline().min(Instant::now() + planned.lasts.min(10 * half_period));
                while Instant::now() < end {
                    self.part(Flap, slice::from_ref(&site), || self.rest(half_period))?;
                    self.rest(half_period);
                }
                Ok(())
            }
            CutBetween => {
                let (cuts, detail) = one_way_or_both(&site, &other, rng);
                while_cut(self.begin(CutBetween, &[site, other], detail), cuts, wait)
            }
            _ => {
                let link = Link::new(1.0, 900, 5.0);
                let mut ongoing = self.begin(BadLink, slice::from_ref(&site), link.to_string());
                self.lab.reshape(&site, link)?;
                ongoing.lasts(wait);
                self.lab.reshape(&site, super::link(planned.site, self.fleet.0.len()))?;
                ongoing.finish();
                Ok(())
            }
        }
    }

    /// Lets the sites of `side` reach only each other.
    pub fn part<T>(&'a self, kind: FaultKind, side: &[String], meanwhile: impl FnOnce() -> T) -> Result<T> {
        let others = self.fleet.0.iter().map(|site| site.name.clone()).filter(|site| !side.contains(site));
        while_cut(self.begin(kind, side, ""), both_ways(side, &others.collect::<Vec<_>>()), meanwhile)
    }

    fn around_nodes(&'a self, planned: &Planned, rng: &mut impl Rng) -> Result<()> {
        let (mut nodes, mut others) = self.aim(planned, rng);
        let wait = || self.rest(planned.lasts);
        match planned.kind {
            Isolate => {
                let wholly = rng.random();
                if wholly {
                    others = self.fleet.nodes().into_iter().filter(|node| !nodes.contains(node)).collect();
                }
                let detail = format!("{:?}, from {}", planned.scope, if wholly { "all" } else { "its site" });
                while_cut(self.begin(Isolate, &nodes, detail), both_ways(&nodes, &others), wait)
            }
            CutInside => {
                let (cuts, detail) = one_way_or_both(&nodes[0], &others[0], rng);
                nodes.push(others.remove(0));
                while_cut(self.begin(CutInside, &nodes, detail), cuts, wait)
            }
            _ => {
                let offsets = [(); 3].map(|()| rng.random_range(-9 * DAY..9 * DAY));
                let set = |offset| nodes.iter().try_for_each(|node| self.lab.set_clock(node, offset));
                let mut ongoing = self.begin(Clock, &nodes, format!("{offsets:?} s"));
                ongoing.lasts(|| {
                    offsets.into_iter().try_for_each(|it| set(it).map(|()| self.rest(planned.lasts / 3)))
                })?;
                // Some clocks stay wrong.
                if rng.random() {
                    set(0)?;
                }
                ongoing.finish();
                Ok(())
            }
        }
    }

    fn to_data(&'a self, planned: &Planned, rng: &mut impl Rng) -> Result<()> {
        let (harm, (aimed_at, _)) = (&self.sites[planned.site].harm, self.aim(planned, rng));
        let nodes = [harm.lock().begin(&aimed_at[0])];
        self.to_nodes(planned, &nodes, rng)?;
        // Half of the damage is looked for. Some files are read only at a start.
        if planned.kind == Damage
            && rng.random()
            && let Some(pass) = self.turn(planned.site, &nodes)
        {
            let kill = self.kill_and_start(&nodes[0], "to have it read all its files")?;
            drop(pass);
            kill.finish();
            if self.is_sound(planned.site, rng) {
                harm.lock().note_verified();
            }
        }
        harm.lock().end();
        Ok(())
    }

    fn turn(&self, site: usize, nodes: &[String]) -> Option<Pass<'_>> {
        self.sites[site].gate.enter(nodes, self.deadline().min(Instant::now() + TURN))
    }

    fn to_nodes(&'a self, planned: &Planned, nodes: &[String], rng: &mut impl Rng) -> Result<()> {
        let (lab, kind, harm) = (self.lab, planned.kind, &self.sites[planned.site].harm);
        let Some(pass) = self.turn(planned.site, nodes) else { return Ok(()) };
        match kind {
            Damage => harm.lock().note_damage(&nodes[0]),
            EmptyDisk => harm.lock().note_emptied(),
            _ => {}
        }
        // A whole site is hit in one instant.
        let whole = [self.fleet.0[planned.site].name.clone()];
        let groups = if nodes.len() == self.fleet.0[planned.site].nodes.max(2) { &whole[..] } else { nodes };
        let each = |act: &dyn Fn(&str) -> hawser_lab::Result<()>| groups.iter().try_for_each(|who| act(who));
        let wait = || self.rest(planned.lasts);

        let mut ongoing = self.begin(kind, nodes, format!("{:?}", planned.scope));
        let mut restart = None;
        match kind {
            Pause => {
                each(&|who| lab.pause(who))?;
                ongoing.lasts(wait);
                each(&|who| lab.resume(who))?;
            }
            FullDisk | Hoard => {
                let room =
                    if kind == Hoard { HOARDING_ROOM } else { *[0, 300_000].choose(rng).expect("some") };
                nodes.iter().try_for_each(|node| disks::fill(&lab.disk_dir(node), room))?;
                let hoard = || self.clients.run(nodes.choose(rng).expect("some nodes"), Role::Hoarder);
                if kind == Hoard {
                    ongoing
                        .lasts(|| self.regardless_of_deadline(|| self.part(Partition, &whole, hoard)))??;
                } else if rng.random_ratio(1, 3) {
                    restart = Some(ongoing.lasts(|| self.restart_while_full(planned, &nodes[0]))?);
                } else {
                    ongoing.lasts(wait);
                }
                nodes.iter().try_for_each(|node| disks::unfill(&lab.disk_dir(node)))?;
            }
            Damage if rng.random() => {
                ongoing.fault.detail = disks::damage(&lab.data_dir(&nodes[0]), rng)? + ", while it runs";
                ongoing.lasts(|| ());
            }
            _ => {
                self.take_down(&mut ongoing, groups, planned, rng)?;
                ongoing.lasts(wait);
                self.bring_up(nodes)?;
            }
        }
        drop(pass);
        ongoing.finish();
        restart.into_iter().for_each(Ongoing::finish);
        Ok(())
    }

    /// Once a full disk has had its time, kills a node and starts it there.
    fn restart_while_full(&'a self, planned: &Planned, node: &String) -> Result<Ongoing<'a>> {
        self.rest(planned.lasts);
        let kill = self.kill_and_start(node, "on a full disk")?;
        self.rest(STILL_FULL);
        Ok(kill)
    }

    fn kill_and_start(&'a self, node: &String, why: &str) -> Result<Ongoing<'a>> {
        let mut kill = self.begin(Kill, slice::from_ref(node), why);
        self.lab.kill(node)?;
        kill.lasts(|| ());
        self.bring_up(slice::from_ref(node)).map(|()| kill)
    }

    fn take_down(
        &'a self,
        ongoing: &mut Ongoing,
        groups: &[String],
        planned: &Planned,
        rng: &mut impl Rng,
    ) -> Result<()> {
        let (lab, first) = (self.lab, &groups[0]);
        match planned.kind {
            Stop => {
                ongoing.fault.targets.iter().filter_map(|node| lab.pid(node)).for_each(await_handler);
                for error in groups.iter().filter_map(|who| lab.stop(who).err()) {
                    // An exit that is not clean breaks a promise. The run goes on, to find what else.
                    let mut exit = self.begin(Exit, &ongoing.fault.targets, error.to_string());
                    exit.lasts(|| groups.iter().try_for_each(|who| lab.kill(who)))?;
                    exit.fault.over = exit.fault.lifted;
                    exit.lasts(|| ());
                }
            }
            PowerLoss => {
                let stall = Duration::from_millis(*[0, 200, 700].choose(rng).expect("some delays"));
                // The others then acknowledge saves that this one has written and will forget.
                let laggard = ongoing.fault.targets.choose(rng).expect("some nodes");
                if ongoing.fault.targets.len() > 1 && rng.random() {
                    lab.stall_syncs(laggard, true)?;
                    sleep(Duration::from_millis(600));
                }
                // A node that answers just before it syncs would otherwise be caught only by luck.
                groups.iter().try_for_each(|who| lab.stall_syncs(who, true))?;
                sleep(stall);
                groups.iter().try_for_each(|who| lab.pause(who))?;
                groups.iter().try_for_each(|who| lab.power_loss(who))?;
                groups.iter().try_for_each(|who| lab.stall_syncs(who, false))?;
            }
            EmptyDisk => lab.wipe(first)?,
            OldDisk => {
                lab.snapshot_disk(first, "old")?;
                self.rest(planned.lasts + Duration::from_secs(2));
                lab.roll_back(first, "old")?;
            }
            Damage => {
                lab.kill(first)?;
                ongoing.fault.detail = disks::damage(&lab.data_dir(first), rng)?;
            }
            _ => groups.iter().try_for_each(|who| lab.kill(who))?,
        }
        Ok(())
    }

    /// Starts nodes. One with an empty disk must join, which other faults may hinder for a while.
    pub fn bring_up(&self, nodes: &[String]) -> Result<()> {
        for node in nodes {
            while let Err(error) = self.lab.launch(node) {
                if self.is_hopeless() {
                    bail!("{node} cannot be started: {error}");
                }
                sleep(Duration::from_secs(1));
            }
        }
        Ok(())
    }

    /// A pass for a node that has ended by itself, if this one has.
    pub fn find_exit(&self, site: usize, node: &String) -> Option<Pass<'_>> {
        let pass = || self.sites[site].gate.enter(slice::from_ref(node), Instant::now());
        (!self.lab.is_running(node)).then(pass).flatten().filter(|_| !self.lab.is_running(node))
    }

    /// Does for a node that ended by itself what `docs/operations.md` tells an administrator to do.
    pub fn revive(&'a self, node: &String, pass: Pass) -> Result<()> {
        let log = fs::read(self.lab.log(node))?;
        let log = String::from_utf8_lossy(&log);
        let last_life = log.rsplit("--- lab: starting").next().unwrap_or_default();
        let last_words: Vec<_> = last_life.lines().rev().take(8).collect();
        let last_words = last_words.into_iter().rev().collect::<Vec<_>>().join("\n      ");

        let mut ongoing = self.begin(Exit, slice::from_ref(node), format!("\n      {last_words}"));
        let is_damaged = self.sites.iter().any(|site| site.harm.lock().damaged.contains(node));
        ongoing.lasts(|| {
            sleep(Duration::from_secs(1));
            let data = self.lab.data_dir(node);
            let reset = || self.lab.hawser(node, &["reset", "--data", &data.to_string_lossy()]);
            if is_damaged && last_words.contains("damaged") && !reset()?.status.success() {
                self.lab.wipe(node)?;
            }
            anyhow::Ok(())
        })?;
        self.bring_up(slice::from_ref(node))?;
        drop(pass);
        ongoing.finish();
        Ok(())
    }
}

/// Gives a process that has only just been started a fair time to prepare for SIGTERM.
fn await_handler(pid: u32) {
    const SIGTERM_BIT: u64 = 1 << 14;
    let is_ready = || {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        let caught =
            status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigCgt:\t")?, 16).ok());
        caught.is_none_or(|signals| signals & SIGTERM_BIT != 0)
    };
    let deadline = Instant::now() + Duration::from_secs(5);
    while !is_ready() && Instant::now() < deadline {
        sleep(Duration::from_millis(10));
    }
}

fn while_cut<T>(
    mut ongoing: Ongoing,
    cuts: Vec<(String, String)>,
    meanwhile: impl FnOnce() -> T,
) -> Result<T> {
    ongoing.cut(cuts)?;
    let result = ongoing.lasts(meanwhile);
    ongoing.cut(Vec::new())?;
    ongoing.finish();
    Ok(result)
}

fn both_ways(these: &[String], those: &[String]) -> Vec<(String, String)> {
    let pairs = these.iter().flat_map(|this| those.iter().map(move |that| (this.clone(), that.clone())));
    pairs.flat_map(|(this, that)| [(this.clone(), that.clone()), (that, this)]).collect()
}

fn one_way_or_both(a: &str, b: &str, rng: &mut impl Rng) -> (Vec<(String, String)>, String) {
    let mut cuts = both_ways(&[a.into()], &[b.into()]);
    if rng.random_ratio(2, 3) {
        cuts.remove(rng.random_range(0..2));
    }
    let detail = cuts.iter().map(|(from, to)| format!("{from} -/-> {to}")).collect::<Vec<_>>().join(", ");
    (cuts, detail)
}
