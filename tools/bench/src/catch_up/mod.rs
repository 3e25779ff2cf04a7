//! The catch-up benchmark. `journal/main-job.md` says what it measures and why.

pub mod fleet;
pub mod notes;
pub mod people;
mod seeding;

use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_lab::{Link, Site, Wire};

use crate::measure::{each_at_once, peak_memory_mb, stage};
use crate::testbed::{PATIENCE, System, Testbed};
use crate::workload::{Archive, SHORE, Workload};
use crate::{Run, size};
use people::Experience;
use seeding::Seeding;

/// Enough threads for a busy office, however few cores the machine has.
const CLIENTS: usize = 32;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many files and operations.
    #[arg(long, value_enum, default_value = "standard")]
    size: Size,
    /// Starts from this tree, made by `size --stock`, and seeds the vessels from a copy.
    #[arg(long, value_name = "DIR")]
    stock: Option<PathBuf>,
    /// Each side's net change in bytes, from an earlier run with the same seed. At full size they take long to find.
    #[arg(long, value_delimiter = ',', requires = "seed")]
    floors: Vec<u64>,
    /// Nodes at each site.
    #[arg(long, default_value_t = 1)]
    nodes: usize,
    /// Vessels that return together. Each makes all of the size's operations at sea.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    vessels: u8,
    /// Each vessel's link, in Mbit/s.
    #[arg(long, default_value_t = 2.0)]
    mbit: f64,
    /// Its round trip.
    #[arg(long, default_value_t = 600)]
    round_trip_ms: u64,
    /// Its loss, each way.
    #[arg(long, default_value_t = 1.0)]
    loss_percent: f64,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Size {
    /// 15,000 files; 7,500 operations on shore and 1,500 at sea. Its floor is too short for a fair ratio.
    Quick,
    /// 100,000 files; 50,000 operations on shore and 10,000 at sea.
    Standard,
    /// 400,000 files beside the stock's 30 million, if there is one; 1,000,000 operations on shore and 200,000 at sea.
    Full,
}

struct Counts {
    projects: usize,
    files: usize,
    shore_operations: usize,
    vessel_operations: usize,
    quiet: Duration,
}

impl Size {
    fn counts(self) -> Counts {
        let (projects, files, shore_operations, vessel_operations, quiet_seconds) = match self {
            Self::Quick => (64, 15_000, 7_500, 1_500, 20),
            Self::Standard => (64, 100_000, 50_000, 10_000, 40),
            Self::Full => (1_280, 400_000, 1_000_000, 200_000, 40),
        };
        Counts {
            projects,
            files,
            shore_operations,
            vessel_operations,
            quiet: Duration::from_secs(quiet_seconds),
        }
    }
}

/// The fleet. Its sites are in the order of the workload's sides.
struct Fleet {
    bed: Testbed,
    sites: Vec<String>,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    rayon::ThreadPoolBuilder::new().num_threads(CLIENTS).build_global()?;
    let (counts, vessels) = (arguments.size.counts(), usize::from(arguments.vessels));
    let mut workload = Workload::new(run.seed, counts.projects, counts.files, vessels);
    let fleet = Fleet::start(run, arguments)?;
    let Fleet { bed: bed @ Testbed { lab, .. }, sites } = &fleet;

    let stocked = arguments
        .stock
        .as_ref()
        .map(|stock| Seeding::begin(run, lab, &sites[SHORE], stock, &workload, arguments.nodes));
    let (archive, seeding) = stocked.transpose()?.unzip();
    if archive.is_none() {
        stage("writing the tree", || workload.populate(&lab.mount(&sites[SHORE])))?;
        stage("copying it to the vessels", || bed.prepare().and_then(|()| bed.deliver_all()))?;
    }
    lab.reshape(&sites[SHORE], Link::new(arguments.mbit.max(20.0), 150, 0.0))?;
    for vessel in fleet.vessels() {
        lab.cut(vessel)?;
        lab.reshape(vessel, Link::new(arguments.mbit, arguments.round_trip_ms, arguments.loss_percent))?;
    }
    let operations = |side| if side == SHORE { counts.shore_operations } else { counts.vessel_operations };
    let sides: Vec<_> =
        sites.iter().enumerate().map(|(side, site)| (vec![lab.mount(site)], operations(side))).collect();
    let ready = |side: usize| {
        seeding.iter().filter(|_| side != SHORE).try_for_each(|seeding| seeding.start(&sites[side]))
    };
    stage("working apart", || workload.work(&sides, ready))?;
    drop(seeding);
    let floor =
        |side| arguments.floors.get(side).map_or_else(|| workload.floor_bytes(side), |known| Ok(*known));
    if run.system != System::Hawser {
        return compare(&fleet, &workload, &each_at_once(0..sites.len(), floor)?, arguments.mbit, &counts);
    }
    let mut old = workload.untouched(20_000);
    if let Some(archive) = &archive {
        old.extend(archive.sample(20_000));
        each_at_once(sites, |site| size::report(lab, site, archive.files() + counts.files))?;
    }

    // At full size the floors can take longer than all the rest. They wait only for what is timed.
    let (floors, measured) = thread::scope(|scope| {
        let (timing, timed) = mpsc::channel::<()>();
        let floors = scope.spawn(move || {
            timed.recv().ok();
            each_at_once(0..sites.len(), floor)
        });
        let measured = measure(&fleet, &workload, archive.as_ref(), &old, &counts, timing);
        (floors.join().expect("no panic"), measured)
    });
    let (elapsed, wire) = measured?;
    report(arguments.mbit, &counts, &floors?, &wire, elapsed);
    Ok(())
}

/// Catches up while people work, and checks the result.
fn measure(
    fleet: &Fleet,
    workload: &Workload,
    archive: Option<&Archive>,
    old: &[(PathBuf, Vec<u8>)],
    counts: &Counts,
    timing: mpsc::Sender<()>,
) -> Result<(Duration, Vec<Wire>)> {
    let Fleet { bed: Testbed { lab, .. }, sites } = fleet;
    // Quiet comes first and has files of its own, so that neither finds what it opens in a cache.
    let [quiet_files, busy_files] =
        [0, 1].map(|half| Vec::from_iter(old.iter().skip(half).step_by(2).cloned()));
    thread::sleep(counts.quiet / 4);
    let ((), quiet) = fleet.with_people("quiet", &quiet_files, || {
        thread::sleep(counts.quiet);
        Ok(())
    })?;
    let ((elapsed, wire), busy) =
        fleet.with_people("busy", &busy_files, || stage("catching up", || fleet.catch_up()))?;
    drop(timing);

    // The links are cut again, so nothing that arrives from here on can hide a wait that ended too soon.
    let copies = stage("checking every byte", || {
        fleet.mounts().map(|mount| workload.check(&mount)).try_fold(0, |_, n| n)
    })?;
    lab.heal_all()?;
    lab.settle(PATIENCE)?;
    fleet
        .mounts()
        .try_for_each(|mount| busy.iter().chain(&quiet).try_for_each(|people| people.check(&mount)))?;
    ensure!(lab.crashed().is_empty(), "these nodes crashed: {:?}", lab.crashed());

    for side in [SHORE, 1] {
        let site = &sites[side];
        println!("{site} save  catching up: {}   quiet: {}", busy[side].saves, quiet[side].saves);
        println!("{site} open  catching up: {}   quiet: {}", busy[side].opens, quiet[side].opens);
        println!("{site} peak memory: {} MB", peak_memory_mb(lab, site)?);
    }
    println!("conflict copies: {copies}, all expected");
    if let Some(archive) = archive {
        println!(
            "wire: {} bytes to the first vessel, {} from it",
            wire[1].received_bytes, wire[1].sent_bytes
        );
        each_at_once(sites, |site| size::report(lab, site, archive.files() + counts.files))?;
        sites.iter().try_for_each(|site| lab.stop(site))?;
        let nodes = sites.iter().flat_map(|site| lab.nodes(site));
        stage("checking the archive", || {
            each_at_once(nodes, |node| archive.check_stored(&lab.data_dir(&node)))
        })?;
    }
    Ok((elapsed, wire))
}

/// Another system's catch-up. Its users work on a plain disk, so they are left out, and its rules for
/// conflicts differ, so a tree other than Hawser's is reported and is no error.
fn compare(fleet: &Fleet, workload: &Workload, floors: &[u64], mbit: f64, counts: &Counts) -> Result<()> {
    stage("scanning, before the link returns", || fleet.bed.prepare())?;
    let (elapsed, wire) = fleet.catch_up()?;
    match fleet.mounts().try_for_each(|mount| workload.check(&mount).map(drop)) {
        Ok(()) => println!("every site has the expected tree"),
        Err(error) => println!("NOT the expected tree; the first difference: {error:#}"),
    }
    report(mbit, counts, floors, &wire, elapsed);
    Ok(())
}

/// Prints each vessel's figures. All are given the time that the whole fleet took, so the worst ratio is
/// that of the lowest floor. It comes last.
fn report(mbit: f64, counts: &Counts, floors: &[u64], wire: &[Wire], elapsed: Duration) {
    let (all, seconds) = (floors.iter().sum::<u64>(), elapsed.as_secs_f64());
    let per_operation =
        all / (counts.shore_operations + (floors.len() - 1) * counts.vessel_operations) as u64;
    let mut vessels: Vec<_> =
        floors.iter().zip(wire).skip(1).map(|(&up, wire)| (up, all - up, wire)).collect();
    vessels.sort_by_key(|&(up, down, _)| std::cmp::Reverse(up.max(down)));
    for (up, down, wire) in vessels {
        let floor_seconds = up.max(down) as f64 * 8.0 / (mbit * 1e6);
        println!("net change: {down} bytes to the vessel, {up} from it, {per_operation} for each operation");
        println!("wire: {} bytes to the vessel, {} from it", wire.received_bytes, wire.sent_bytes);
        println!("catch-up {seconds:.1} s, floor {floor_seconds:.1} s, ratio {:.3}", seconds / floor_seconds);
    }
}

impl Fleet {
    /// Links start unshaped, to stand in for seeding from a disk.
    fn start(run: &Run, arguments: &Arguments) -> Result<Self> {
        let vessels = (1..=arguments.vessels).map(|n| format!("vessel{n}"));
        let sites: Vec<String> = ["shore".to_owned()].into_iter().chain(vessels).collect();
        ensure!(arguments.stock.is_none() || run.system == System::Hawser, "only Hawser can use a stock");
        let plan = |(side, site): (usize, &String)| {
            let at_first =
                if arguments.stock.is_some() { usize::from(side == SHORE) } else { arguments.nodes };
            Site::new(site).nodes(at_first).spares(arguments.nodes - at_first)
        };
        Ok(Self { bed: Testbed::start_in_port(run, sites.iter().enumerate().map(plan).collect())?, sites })
    }

    fn vessels(&self) -> &[String] {
        &self.sites[1..]
    }

    fn mounts(&self) -> impl Iterator<Item = PathBuf> {
        self.sites.iter().flat_map(|site| self.bed.lab.nodes(site)).map(|node| self.bed.lab.mount(&node))
    }

    /// Brings the links up until every site has everything, and returns the time and each site's traffic.
    fn catch_up(&self) -> Result<(Duration, Vec<Wire>)> {
        let wire = || self.sites.iter().map(|site| self.bed.lab.wire(site));
        let (before, start): (Vec<Wire>, _) = (wire().collect(), Instant::now());
        self.bed.heal()?;
        self.bed.deliver_all()?;
        let measured = (start.elapsed(), wire().zip(before).map(|(after, before)| after - before).collect());
        self.vessels().iter().try_for_each(|vessel| self.bed.lab.cut(vessel))?;
        Ok(measured)
    }

    /// Runs `task` while people work at every site.
    fn with_people<T>(
        &self,
        label: &str,
        old: &[(PathBuf, Vec<u8>)],
        task: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Vec<Experience>)> {
        people::while_working(&self.bed.lab, &self.sites, label, old, task)
    }
}
