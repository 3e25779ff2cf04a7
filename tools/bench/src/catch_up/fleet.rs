//! Catch-up in a fleet of any size, with a backlog from every office and every site at work.
//!
//! The clock runs from link-up until `hawser wait`, begun at every site at that moment, has returned everywhere.

use std::path::PathBuf;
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
const WORTH_LISTING_BYTES: u64 = 50_000;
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
    let mut workload = Workload::new(run.seed, PROJECTS, arguments.files, away.len());
    stage("writing the tree", || workload.populate(&lab.mount(&fleet.offices[0])))?;
    Notes::prepare(lab)?;
    stage("copying it everywhere", || bed.prepare().and_then(|()| bed.deliver_all()))?;

    away.iter().try_for_each(|vessel| lab.cut(vessel))?;
    let at_sea = arguments.vessel_operations.unwrap_or(arguments.operations / 5);
    let mut sides = vec![(fleet.offices.iter().map(|site| lab.mount(site)).collect(), arguments.operations)];
    sides.extend(away.iter().map(|vessel| (vec![lab.mount(vessel)], at_sea)));
    stage("working apart", || workload.work(&sides, |_| Ok(())))?;
    let floors =
        stage("finding the floor", || each_at_once(0..sides.len(), |side| workload.floor_bytes(side)))?;
    stage("leaving port", || bed.leave_port_without(away))?;

    let rate = |mbit: f64| mbit * 1e6 / 8.0;
    let (down_rate, up_rate) = (rate(arguments.mbit), rate(arguments.up_mbit.unwrap_or(arguments.mbit)));
    let all: u64 = floors.iter().sum();
    let floor_of = |up: &u64| f64::max((all - up) as f64 / down_rate, *up as f64 / up_rate);
    let floor = floors[SHORE + 1..].iter().map(floor_of).fold(0.0, f64::max);

    let notes = Notes::new(lab, &fleet.offices[fleet.offices.len() - 1], &away[0]);
    let save_every = (run.system == System::Hawser).then_some(Duration::from_millis(arguments.save_every_ms));
    let (seconds, wire, outage) = notes.while_saving(save_every, || {
        thread::scope(|scope| {
            let after = Duration::from_secs_f64(floor / 3.0);
            let outage =
                arguments.cut_hub.then(|| scope.spawn(move || cut_hub(lab, &away[0], after, down_rate)));
            let (seconds, wire) = fleet.catch_up(arguments)?;
            Ok((seconds, wire, outage.map(|outage| outage.join().expect("no panic")).transpose()?))
        })
    })?;
    let memory = save_every.map(|_| fleet.memory()).transpose()?;
    fleet.check(&workload, &notes, arguments)?;
    if arguments.idle_seconds > 0 {
        idle(lab, &away[0], Duration::from_secs(arguments.idle_seconds));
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
fn cut_hub(lab: &Lab, vessel: &str, after: Duration, rate: f64) -> Result<String> {
    let sites = Vec::from_iter(lab.sites().into_iter().filter(|site| site != vessel));
    let sent = || Vec::from_iter(sites.iter().map(|site| lab.wire_between(site, vessel).sent_bytes));
    let before = sent();
    sleep(after);
    let since = sent().into_iter().zip(before).map(|(now, before)| now - before);
    let (_, hub) = since.zip(&sites).max().expect("there is another site");
    let before = lab.wire(vessel);
    lab.cut(hub)?;
    sleep(OUTAGE);
    let used = (lab.wire(vessel) - before).received_bytes as f64 / rate;
    lab.heal(hub)?;
    Ok(format!("cutting off {hub} cost {:.1} s", OUTAGE.as_secs_f64() - used))
}

fn idle(lab: &Lab, vessel: &str, watch: Duration) {
    sleep(OUTAGE);
    let before = lab.wire(vessel);
    sleep(watch);
    let wire = lab.wire(vessel) - before;
    let daily = (wire.sent_bytes + wire.received_bytes) as f64 / watch.as_secs_f64() * 86_400.0 / 1e6;
    println!("idle: {daily:.1} MB a day {}", at_most(daily, 7.0));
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
        self.bed.deliver_among(&self.timed(arguments))?;
        for (site, [up, down]) in sites.iter().zip(by_peer).filter(|(site, _)| *site != vessel) {
            let [up, down] = [both_ways(site)[0] - up, both_ways(site)[1] - down];
            if up.sent_bytes + down.sent_bytes > WORTH_LISTING_BYTES {
                println!("{vessel} to {site}: {} bytes, and back: {}", up.sent_bytes, down.sent_bytes);
            }
        }
        let wire = wire().into_iter().zip(before).map(|(after, before)| after - before);
        Ok((start.elapsed().as_secs_f64(), wire.collect()))
    }

    fn memory(&self) -> Result<String> {
        let most = |sites: &[String]| {
            sites.iter().try_fold(0, |most, site| anyhow::Ok(peak_memory_mb(&self.bed.lab, site)?.max(most)))
        };
        let (vessel, primary, office) =
            (most(self.away())?, most(&self.offices[..1])?, most(&self.offices[1..])?);
        Ok(format!("peak memory: a vessel {vessel} MB, the primary {primary}, another office {office}"))
    }

    /// Every link is cut first, so nothing that arrives late can hide a wait that ended too soon.
    fn check(&self, workload: &Workload, notes: &Notes, arguments: &Arguments) -> Result<()> {
        let lab = &self.bed.lab;
        lab.sites().iter().try_for_each(|site| lab.cut(site))?;
        let mounts = |sites: Vec<String>| Vec::<PathBuf>::from_iter(sites.iter().map(|site| lab.mount(site)));
        let checked = stage("checking every byte", || {
            mounts(self.timed(arguments)).iter().try_for_each(|mount| workload.check(mount).map(drop))
        });
        lab.heal_all()?;
        if self.bed.system != System::Hawser {
            // Its rules for conflicts and deletes differ.
            checked
                .unwrap_or_else(|error| println!("NOT the expected tree; the first difference: {error:#}"));
            return Ok(());
        }
        checked?;
        lab.settle(PATIENCE)?;
        mounts(lab.sites()).iter().try_for_each(|mount| notes.check(mount))?;
        ensure!(lab.crashed().is_empty(), "these nodes crashed: {:?}", lab.crashed());
        Ok(())
    }
}
