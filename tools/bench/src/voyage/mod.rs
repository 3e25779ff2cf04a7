//! A vessel's return from three real weeks. `journal/voyage.md` says what it measures and why.

mod backlog;
mod history;
mod project;
mod report;
mod stock;

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hawser_lab::{Lab, Link, Profile};
use serde::{Deserialize, Serialize};

use crate::Run;
use crate::catch_up::notes::Notes;
use crate::catch_up::people::{self, Experience};
use crate::measure::{confine, each_at_once, peak_memory_mb, poll, stage};
use crate::testbed::{PATIENCE, Testbed};
use report::{Figures, Times};
use stock::{Stock, nodes};

/// In the order of the backlog's sides.
const SITES: [&str; 2] = ["shore", "vessel"];

const CORES_PER_NODE: usize = 8;
const NOTE_EVERY: Duration = Duration::from_secs(1);
const OLD_FILES_OPENED: usize = 5_000;
const PROJECTS_WITH_HISTORY_CHECKED: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many files and operations.
    #[arg(long, value_enum, default_value = "small")]
    size: Size,
    /// The vessel returns once on each, with the same backlog.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "port,low-orbit,geostationary")]
    links: Vec<Profile>,
    /// Nodes at each site.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    nodes: u8,
    /// Keeps the backlog in this directory, or takes it from there. On TMPDIR's disk, its copies share its space.
    #[arg(long, value_name = "DIR")]
    stock: Option<PathBuf>,
    /// Only prepares the backlog.
    #[arg(long, requires = "stock", conflicts_with = "links")]
    prepare: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Size {
    /// 3,000 files; 2,000 operations ashore and 400 at sea. It only shows that the benchmark works.
    Tiny,
    /// 300,000 files; 100,000 operations ashore and 2,000 at sea.
    Small,
    /// 3 million files; a million operations ashore and 20,000 at sea.
    Middle,
    /// 30 million files; ten million operations ashore and 200,000 at sea.
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Counts {
    nodes: usize,
    files: usize,
    /// At each site.
    operations: [usize; 2],
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let (files, operations, quiet_seconds) = match arguments.size {
        Size::Tiny => (3_000, [2_000, 400], 2),
        Size::Small => (300_000, [100_000, 2_000], 15),
        Size::Middle => (3_000_000, [1_000_000, 20_000], 40),
        Size::Full => (30_000_000, [10_000_000, 200_000], 40),
    };
    let (counts, scratch) =
        (Counts { nodes: arguments.nodes.into(), files, operations }, tempfile::tempdir()?);
    let stock = Stock::obtain(run, arguments.stock.as_deref().unwrap_or(scratch.path()), counts)?;
    for &link in arguments.links.iter().filter(|_| !arguments.prepare) {
        let bed = stage("starting from the stock", || stock.start(run))?;
        let figures = come_back(run, &bed, &stock, link, Duration::from_secs(quiet_seconds));
        report::print(&stock, link, &figures.inspect_err(|_| bed.lab.keep_logs())?);
    }
    Ok(())
}

/// Catches up while people work, and checks the result.
fn come_back(run: &Run, bed: &Testbed, stock: &Stock, link: Profile, quiet: Duration) -> Result<Figures> {
    let (lab, [shore, vessel]) = (&bed.lab, SITES);
    confine(lab, CORES_PER_NODE, &SITES)?;
    let with_people = |label, task: &mut dyn FnMut() -> Result<()>| -> Result<Vec<Experience>> {
        Ok(people::while_working(lab, &SITES, label, &stock.archive.sample(OLD_FILES_OPENED), task)?.1)
    };
    thread::sleep(quiet / 4);
    let quiet = with_people("quiet", &mut || {
        thread::sleep(quiet);
        Ok(())
    })?;

    let (schedule, notes) = (link.schedule(run.seed), Notes::new(lab, shore, vessel));
    let (before, mut times) = (lab.wire(vessel), Times::default());
    let busy = with_people("busy", &mut || {
        lab.reshape(vessel, schedule.clone())?;
        times = notes.while_saving(Some(NOTE_EVERY), || catch_up(bed))?;
        // So nothing that arrives from here on can hide a wait that ended too soon.
        Ok(lab.cut(vessel)?)
    })?;
    let wire = lab.wire(vessel) - before;
    let memory_mb = peak_memory_mb(lab, shore)?.max(peak_memory_mb(lab, vessel)?);
    println!("not checked yet: {times:.1?}");

    let check = |node: String| stock.backlog.check(&lab.mount(&node));
    stage("checking the projects on every node", || each_at_once(nodes(lab), check))?;
    lab.reshape(vessel, Link::UNSHAPED)?;
    lab.heal_all()?;
    lab.settle(PATIENCE)?;
    for mount in nodes(lab).iter().map(|node| lab.mount(node)) {
        notes.check(&mount)?;
        busy.iter().chain(&quiet).try_for_each(|people| people.check(&mount))?;
    }
    let versions = stage("sampling the history", || sample_history(lab, stock))?;
    ensure!(lab.crashed().is_empty(), "these nodes crashed: {:?}", lab.crashed());
    each_at_once(SITES, |site| Ok(lab.stop(site)?))?;
    let check = |node: String| stock.archive.check_stored(&lab.data_dir(&node));
    stage("checking the archive on every node", || each_at_once(nodes(lab), check))?;
    Ok(Figures { schedule, times, wire, notes: notes.waits(), quiet, busy, memory_mb, versions })
}

/// Brings the link up until both sites have all that was saved before.
fn catch_up(bed: &Testbed) -> Result<Times> {
    let (lab, [shore, vessel]) = (&bed.lab, SITES);
    let (ashore, aboard) = (lab.status(shore)?, lab.status(vessel)?);
    let entries = ashore.committed_csn - aboard.committed_csn + aboard.tentative_entries;
    let start = Instant::now();
    bed.heal()?;
    let when = |holds: &dyn Fn() -> Result<bool>| {
        poll(PATIENCE, holds)?.map(|_| start.elapsed()).context("the vessel never caught up")
    };
    let log = || {
        let first_entry = when(&|| Ok(lab.status(vessel)?.committed_csn > aboard.committed_csn))?;
        when(&|| Ok(lab.status(vessel)?.committed_csn >= ashore.committed_csn))?;
        let log = when(&|| Ok(lab.path_status(vessel, &last(vessel))?.state == "committed"))?;
        anyhow::Ok((first_entry, log))
    };
    thread::scope(|scope| {
        let log = scope.spawn(log);
        let all = bed.deliver_all().map(|()| start.elapsed())?;
        let (first_entry, log) = log.join().expect("no panic")?;
        Ok(Times { entries, first_entry, log, all })
    })
}

/// A site's last operation makes this file. When it is committed there, so is all before it.
fn last(site: &str) -> String {
    format!("last-{site}")
}

/// Returns how many versions both sites list, and how many they would if no saves had counted as one.
fn sample_history(lab: &Lab, stock: &Stock) -> Result<[usize; 2]> {
    let counts = each_at_once(stock.backlog.histories(PROJECTS_WITH_HISTORY_CHECKED), |(path, saved)| {
        let listed = each_at_once(SITES, |site| history::check(lab, site, &path, &saved))?;
        ensure!(listed[0] == listed[1], "the sites list {listed:?} versions of {path:?}");
        Ok([listed[0], saved.len()])
    })?;
    Ok([0, 1].map(|n| counts.iter().map(|count| count[n]).sum()))
}
