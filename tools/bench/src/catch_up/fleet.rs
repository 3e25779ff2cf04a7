//! Catch-up in a fleet of any size, with a backlog from every office and every site at work.
//!
//! The clock runs from link-up until `hawser wait`, begun at every site at that moment, has returned everywhere.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_lab::{Lab, Link, Site, Wire};

use super::notes::Notes;
use crate::Run;
use crate::measure::{at_most, each_at_once, peak_memory_mb, stage};
use crate::testbed::{PATIENCE, System, Testbed};
use crate::workload::{SHORE, Workload};

const PROJECTS: usize = 64;
/// About what an operation adds to the floor.
const OPERATION_BYTES: f64 = 630.0;
const WORTH_LISTING_BYTES: u64 = 150_000;
const READ_EVERY: Duration = Duration::from_secs(4);
const OUTAGE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// Offices and vessels together.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u8).range(2..))]
    sites: u8,
    /// How many of them are vessels [default: three in ten]
    #[arg(long)]
    vessels: Option<usize>,
    /// How many vessels have been away, and return together. The others are at sea, and in touch.
    #[arg(long, default_value_t = 1)]
    returning: usize,
    /// The size of the tree.
    #[arg(long, default_value_t = 15_000)]
    files: usize,
    /// What the offices do meanwhile, together. Each leaves about 800 bytes.
    #[arg(long, default_value_t = 50_000)]
    operations: usize,
    /// What each returning vessel has done [default: a fifth of that]
    #[arg(long)]
    vessel_operations: Option<usize>,
    /// Cuts the offices off from each other too while they work, and joins them before the vessel returns.
    // Gains a set-up that is several times shorter, since only each file's last version goes to every site. Off because
    // offices do not work so. Turn it on where the fleet has less than a core for each site. See journal/return-to-a-fleet.md.
    #[arg(long)]
    offices_apart: bool,
    /// Each vessel's link, in Mbit/s.
    #[arg(long, default_value_t = 2.0)]
    mbit: f64,
    /// The rate at which it sends, if that differs.
    #[arg(long)]
    up_mbit: Option<f64>,
    /// Its round trip.
    #[arg(long, default_value_t = 600)]
    round_trip_ms: u64,
    /// Its loss, each way.
    #[arg(long, default_value_t = 1.0)]
    loss_percent: f64,
    /// Each office's link, in Mbit/s, at 150 ms.
    #[arg(long, default_value_t = 20.0)]
    office_mbit: f64,
    /// Gives the second office this rate instead. The clock does not wait for it.
    #[arg(long)]
    slow_office_mbit: Option<f64>,
    /// How often each site saves a note during the catch-up.
    #[arg(long, default_value_t = 2000)]
    save_every_ms: u64,
    /// A third of the way through, cuts off for 30 s the site that has sent the first vessel the most.
    #[arg(long)]
    cut_hub: bool,
    /// Kills that site instead, and starts it again afterwards.
    #[arg(long, conflicts_with = "cut_hub")]
    kill_hub: bool,
    /// Afterwards, watches the first vessel's idle link for so long.
    #[arg(long, default_value_t = 0)]
    idle_seconds: u64,
    /// Leaves the nodes' logs behind.
    #[arg(long)]
    keep_logs: bool,
}

struct Fleet {
    bed: Testbed,
    offices: Vec<String>,
    /// Those that return come first.
    vessels: Vec<String>,
    returning: usize,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    rayon::ThreadPoolBuilder::new().num_threads(super::CLIENTS).build_global()?;
    let fleet = stage("starting", || Fleet::start(run, arguments))?;
    let (bed, lab, away) = (&fleet.bed, &fleet.bed.lab, fleet.away());
    let projects = PROJECTS.max(fleet.offices.len());
    let mut workload = Workload::new(run.seed, projects, arguments.files, away.len());
    if lab.is_here(&fleet.offices[0]) {
        stage("writing the tree", || workload.populate(&lab.mount(&fleet.offices[0])))?;
        Notes::prepare(lab)?;
    }
    // Every host must know the outcome, so it does the work of the others' sites too, in a plain directory.
    let roots = |sites: &[String]| {
        let stand_in = lab.dir().join("nodes").join(format!("for-{}", sites[0]));
        if !sites.iter().all(|site| lab.is_here(site)) {
            workload.populate(&stand_in)?;
        }
        let root = |site: &String| if lab.is_here(site) { lab.mount(site) } else { stand_in.clone() };
        anyhow::Ok(Vec::from_iter(sites.iter().map(root)))
    };
    let at_sea = arguments.vessel_operations.unwrap_or(arguments.operations / 5);
    let mut sides = vec![(roots(&fleet.offices)?, arguments.operations)];
    for vessel in away.chunks(1) {
        sides.push((roots(vessel)?, at_sea));
    }
    lab.meet()?;
    stage("copying it everywhere", || bed.prepare().and_then(|()| bed.deliver_all()))?;

    let parted = if arguments.offices_apart { lab.sites() } else { away.to_vec() };
    parted.iter().try_for_each(|site| lab.cut(site))?;
    stage("working apart", || workload.work(&sides, |_| Ok(())).and_then(|()| Ok(lab.meet()?)))?;
    parted.iter().filter(|site| !away.contains(site)).try_for_each(|site| lab.heal(site))?;

    // Finding the floors takes about as long as the catch-up, so it goes on meanwhile.
    let finders = Vec::from_iter(lab.sites().into_iter().rev());
    let own_sides = (0..sides.len()).filter(|&side| lab.is_here(&finders[side]));
    let find = || each_at_once(own_sides, |side| Ok((side, workload.floor_bytes(side)?)));
    let rate = |mbit: f64| mbit * 1e6 / 8.0;
    let (down_rate, up_rate) = (rate(arguments.mbit), rate(arguments.up_mbit.unwrap_or(arguments.mbit)));

    let notes = Notes::new(lab, &fleet.offices[fleet.offices.len() - 1], &away[0]);
    let save_every = (run.system == System::Hawser).then_some(Duration::from_millis(arguments.save_every_ms));
    let ((seconds, wire, outage), floors) = thread::scope(|scope| {
        let floors = scope.spawn(|| stage("finding the floor", find));
        stage("leaving port", || bed.leave_port_without(away))?;
        let third = Duration::from_secs_f64(arguments.operations as f64 * OPERATION_BYTES / down_rate / 3.0);
        let kills = arguments.kill_hub.then_some(&notes);
        let measured = notes.while_saving(save_every, || {
            let fail = || scope.spawn(move || fail_hub(lab, &away[0], third, down_rate, kills));
            let outage = (arguments.cut_hub || arguments.kill_hub).then(fail);
            let (seconds, wire) = fleet.catch_up(arguments)?;
            Ok((seconds, wire, outage.map(|outage| outage.join().expect("no panic")).transpose()?))
        })?;
        anyhow::Ok((measured, floors.join().expect("no panic")?))
    })?;
    let floors = BTreeSet::from_iter(lab.gather("floors", floors)?.concat());
    let floors = Vec::from_iter(floors.into_iter().map(|(_, bytes)| bytes));
    let all: u64 = floors.iter().sum();
    let floor_of = |up: &u64| f64::max((all - up) as f64 / down_rate, *up as f64 / up_rate);
    let floor = floors[SHORE + 1..].iter().map(floor_of).fold(0.0, f64::max);
    println!("not checked yet: {seconds:.1} s, floor {floor:.1} s");
    let memory = save_every.map(|_| fleet.memory()).transpose()?;
    fleet.check(&workload, &notes, arguments)?;
    if arguments.idle_seconds > 0 {
        idle(lab, &away[0], Duration::from_secs(arguments.idle_seconds))?;
    }

    let busiest = wire[..fleet.offices.len()].iter().map(|wire| wire.sent_bytes).max().unwrap_or(0);
    println!("offices sent: the primary {} bytes, the busiest {busiest}", wire[0].sent_bytes);
    let mut upload: f64 = 0.0;
    for ((vessel, up), wire) in away.iter().zip(&floors[SHORE + 1..]).zip(&wire[fleet.offices.len()..]) {
        let Wire { sent_bytes, received_bytes, .. } = *wire;
        let allowed = (1.3 * *up as f64 + 0.04 * received_bytes as f64) as u64;
        println!(
            "{vessel}: down {received_bytes} for a change of {}, up {sent_bytes} for {up} {}",
            all - up,
            at_most(sent_bytes, allowed)
        );
        upload = upload.max(sent_bytes as f64 / *up as f64);
    }
    outage
        .into_iter()
        .chain(memory)
        .chain(save_every.map(|_| notes.report()))
        .for_each(|line| println!("{line}"));
    println!("upload {upload:.2} times the net change");
    println!("catch-up {seconds:.1} s, floor {floor:.1} s, ratio {:.3}", seconds / floor);
    Ok(())
}

/// Says what the outage cost, as the time for which the vessel's link might as well have been down.
/// If it `kills` the hub, it first stops the notes there.
fn fail_hub(lab: &Lab, vessel: &str, after: Duration, rate: f64, kills: Option<&Notes>) -> Result<String> {
    let sites = Vec::from_iter(lab.sites().into_iter().filter(|site| site != vessel));
    let sent = || Vec::from_iter(sites.iter().map(|site| lab.wire_between(site, vessel).received_bytes));
    let before = sent();
    sleep(after);
    let since = sent().into_iter().zip(before).map(|(now, before)| now - before);
    let most = lab.gather("the hub", since.zip(sites.clone()).max())?;
    let (_, hub) = &most.into_iter().flatten().max().expect("there is another site");
    let (_no_saves, before) = (kills.map(|notes| notes.hold(hub)), lab.wire(vessel));
    match kills {
        None => lab.cut(hub)?,
        Some(_) => lab.kill(hub)?,
    }
    sleep(OUTAGE);
    let received = lab.gather("the outage", (lab.wire(vessel) - before).received_bytes)?;
    let used = received.iter().sum::<u64>() as f64 / rate;
    lab.heal(hub)?;
    if kills.is_some() && lab.is_here(hub) {
        lab.start(hub)?;
    }
    let cost = ((OUTAGE.as_secs_f64() - used) * 10.0).round() / 10.0;
    Ok(format!("losing {hub} cost {cost} s {}", at_most(cost, 10.0)))
}

/// Runs `task`, and prints how full the vessel's link was meanwhile.
fn watch_link(lab: &Lab, vessel: &str, task: impl FnOnce() -> Result<()>) -> Result<()> {
    let (running, ended) = mpsc::channel::<()>();
    let watch = move || {
        let mut readings = vec![lab.wire(vessel)];
        while ended.recv_timeout(READ_EVERY) == Err(RecvTimeoutError::Timeout) {
            readings.push(lab.wire(vessel));
        }
        let rates = |bytes: fn(Wire) -> u64| {
            let rate = |pair: &[Wire]| u128::from(bytes(pair[1] - pair[0])) / READ_EVERY.as_millis();
            Vec::from_iter(readings.windows(2).map(|pair| rate(pair).to_string())).join(" ")
        };
        println!("kB/s down, each {READ_EVERY:?}: {}", rates(|wire| wire.received_bytes));
        println!("and up: {}", rates(|wire| wire.sent_bytes));
    };
    thread::scope(|scope| {
        if lab.is_here(vessel) {
            scope.spawn(watch);
        }
        let _running = running;
        task()
    })
}

fn idle(lab: &Lab, vessel: &str, watch: Duration) -> Result<()> {
    sleep(OUTAGE);
    let before = lab.wire(vessel);
    sleep(watch);
    let wire = lab.wire(vessel) - before;
    let bytes = lab.gather("idle bytes", wire.sent_bytes + wire.received_bytes)?;
    let daily = bytes.iter().sum::<u64>() as f64 / watch.as_secs_f64() * 86_400.0 / 1e6;
    println!("idle: {daily:.1} MB a day {}", at_most(daily, 7.0));
    Ok(())
}

impl Fleet {
    fn start(run: &Run, arguments: &Arguments) -> Result<Self> {
        let (sites, returning) = (usize::from(arguments.sites), arguments.returning);
        let vessels = arguments.vessels.unwrap_or((sites * 3 / 10).max(returning));
        ensure!((1..=vessels).contains(&returning), "1 to {vessels} vessels can return");
        ensure!(vessels < sites, "at least one site must be an office");
        ensure!(
            arguments.slow_office_mbit.is_none() || sites - vessels > 2,
            "a slow office needs two others"
        );
        let names = |kind, count| Vec::from_iter((1..=count).map(|n| format!("{kind}{n}")));
        let (offices, vessels) = (names("office", sites - vessels), names("vessel", vessels));
        let office = |(n, name): (usize, &String)| {
            let mbit = arguments.slow_office_mbit.filter(|_| n == 1).unwrap_or(arguments.office_mbit);
            Site::new(name).link(Link::new(mbit, 150, 0.0))
        };
        let at_sea = Link::new(arguments.mbit, arguments.round_trip_ms, arguments.loss_percent);
        let vessel = |name| Site::new(name).link(Link { up_mbit: arguments.up_mbit, ..at_sea });
        let plan = offices.iter().enumerate().map(office).chain(vessels.iter().map(vessel));
        let bed = Testbed::start_in_port(run, plan.collect())?;
        if arguments.keep_logs {
            bed.lab.keep_logs();
            println!("logs in {}", bed.lab.dir().display());
        }
        Ok(Self { bed, offices, vessels, returning })
    }

    fn away(&self) -> &[String] {
        &self.vessels[..self.returning]
    }

    /// The sites that the clock waits for.
    fn timed(&self, arguments: &Arguments) -> Vec<String> {
        let is_timed = |site: &String| arguments.slow_office_mbit.is_none() || *site != self.offices[1];
        self.bed.lab.sites().into_iter().filter(is_timed).collect()
    }

    /// Returns the seconds, and each site's traffic.
    fn catch_up(&self, arguments: &Arguments) -> Result<(f64, Vec<Wire>)> {
        let wire = || Vec::from_iter(self.bed.lab.sites().iter().map(|site| self.bed.lab.wire(site)));
        let (sites, vessel) = (self.bed.lab.sites(), &self.vessels[0]);
        let both_ways =
            |site: &String| [(vessel, site), (site, vessel)].map(|(a, b)| self.bed.lab.wire_between(a, b));
        let (by_peer, before, start) = (Vec::from_iter(sites.iter().map(both_ways)), wire(), Instant::now());
        self.bed.heal()?;
        let deliver = || self.bed.deliver_among(&self.timed(arguments));
        // The wait at a site that is killed fails, and is begun again.
        let deliver = || deliver().or_else(|error| if arguments.kill_hub { deliver() } else { Err(error) });
        watch_link(&self.bed.lab, vessel, deliver)?;
        let seconds = start.elapsed().as_secs_f64();
        for (site, [up, down]) in sites.iter().zip(by_peer).filter(|(site, _)| *site != vessel) {
            let [up, down] = [both_ways(site)[0] - up, both_ways(site)[1] - down];
            if self.bed.lab.is_here(vessel) && up.sent_bytes + down.received_bytes > WORTH_LISTING_BYTES {
                println!("{vessel} to {site}: {} bytes, and back: {}", up.sent_bytes, down.received_bytes);
            }
        }
        let wire = wire().into_iter().zip(before).map(|(after, before)| after - before);
        let counts = self.bed.lab.gather("bytes", Vec::from_iter(wire))?;
        let total = |site| counts.iter().fold(Wire::default(), |sum, host: &Vec<Wire>| sum + host[site]);
        Ok((seconds, (0..sites.len()).map(total).collect()))
    }

    fn memory(&self) -> Result<String> {
        let lab = &self.bed.lab;
        let most = |sites: &[String]| {
            let peaks = sites.iter().filter(|site| lab.is_here(site)).map(|site| peak_memory_mb(lab, site));
            let peaks = lab.gather("memory", peaks.collect::<Result<Vec<_>>>()?)?;
            anyhow::Ok(peaks.into_iter().flatten().max().unwrap_or(0))
        };
        let (vessel, primary, office) =
            (most(self.away())?, most(&self.offices[..1])?, most(&self.offices[1..])?);
        Ok(format!("peak memory: a vessel {vessel} MB, the primary {primary}, another office {office}"))
    }

    /// Every link is cut first, so nothing that arrives late can hide a wait that ended too soon.
    fn check(&self, workload: &Workload, notes: &Notes, arguments: &Arguments) -> Result<()> {
        let lab = &self.bed.lab;
        lab.sites().iter().try_for_each(|site| lab.cut(site))?;
        let checked = stage("checking every byte", || {
            let mut sites = self.timed(arguments).into_iter().filter(|site| lab.is_here(site));
            sites.try_for_each(|site| workload.check(&lab.mount(&site)).map(drop))
        });
        lab.meet()?;
        lab.heal_all()?;
        if self.bed.system != System::Hawser {
            // Its rules for conflicts and deletes differ.
            checked
                .unwrap_or_else(|error| println!("NOT the expected tree; the first difference: {error:#}"));
            return Ok(());
        }
        checked?;
        let sites = lab.sites_here();
        stage("settling", || Ok(lab.settle_among(&sites, PATIENCE)?))?;
        stage("checking the notes", || each_at_once(&sites, |site| notes.check(&lab.mount(site))))?;
        lab.meet()?;
        let digests = lab.gather("digests", lab.status(&sites[0])?.tree_digest)?;
        ensure!(digests.iter().all(|digest| *digest == digests[0]), "the hosts' trees differ: {digests:?}");
        ensure!(lab.crashed().is_empty(), "these nodes crashed: {:?}", lab.crashed());
        Ok(())
    }
}
