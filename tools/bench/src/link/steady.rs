//! What a fleet of any size costs at rest and at light work: threads, memory, processor time and bytes.

use std::path::{Path, PathBuf};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hawser_lab::{Lab, Wire};

use crate::Run;
use crate::catch_up::people::content;
use crate::files::{self, Files};
use crate::measure::{Latencies, at_most, each_at_once, peak_memory_mb, poll, processor_seconds, stage};
use crate::testbed::{System, Testbed, firm};
use crate::workload::write_durably;

/// A save that takes longer to arrive counts as having taken this.
const PATIENCE: Duration = Duration::from_secs(30);
/// Following a save to every site is work too, so it is done for about this many a second.
const FOLLOWED: usize = 4;
const REST: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// Three in ten are vessels.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u8).range(4..))]
    sites: u8,
    /// How long each office saves a note every second, and each vessel every ten.
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Each office saves so many notes a second, so that a few can stand for a hundred.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pace: u32,
    /// Cuts the primary off while people work.
    #[arg(long)]
    primary_away: bool,
    /// How long the idle fleet is watched afterwards.
    #[arg(long, default_value_t = 10)]
    idle_seconds: u64,
    /// The size of the tree.
    #[arg(long, default_value_t = 100)]
    files: usize,
}

/// What one node has used so far.
struct Usage {
    processor_seconds: f64,
    wire: Wire,
    threads: u64,
    resident_mb: u64,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    ensure!(run.system == System::Hawser, "only Hawser can do this benchmark's work");
    let vessels = usize::from(arguments.sites) * 3 / 10;
    let offices = usize::from(arguments.sites) - vessels;
    let bed = stage("starting", || Testbed::start_in_port(run, firm(offices, vessels, 2.0)))?;
    let (lab, sites) = (&bed.lab, bed.lab.sites());
    let file = |n: usize| (format!("notes/{}/note-{n}.txt", n / 100).into(), n.to_string().into_bytes());
    let tree: Files = (0..arguments.files.max(1)).map(file).collect();
    if lab.is_here(&sites[0]) {
        stage("writing the tree", || files::write_all(&bed.root(&sites[0]), &tree))?;
    }
    lab.meet()?;
    stage("copying it everywhere", || bed.leave_port())?;

    let watched = [("primary", &sites[0]), ("office", &sites[offices - 1]), ("vessel", &sites[offices])];
    let watched = Vec::from_iter(watched.into_iter().filter(|(_, site)| lab.is_here(site)));
    let mut lines = Vec::new();
    let mut watch = |phase: &str, length: Duration| {
        let usage = || Result::<Vec<_>>::from_iter(watched.iter().map(|(_, site)| Usage::of(lab, site)));
        let before = usage()?;
        sleep(length);
        for (((role, _), before), after) in watched.iter().zip(before).zip(usage()?) {
            lines.push(format!("{phase} {role}: {}", after.since(&before, length)));
        }
        anyhow::Ok(())
    };
    sleep(REST);
    watch("idle", REST)?;
    if arguments.primary_away {
        lab.cut(&sites[0])?;
        sleep(REST);
    }
    let length = Duration::from_secs(arguments.seconds);
    let here = |sites: &[String]| Vec::from_iter(sites.iter().filter(|site| lab.is_here(site)).cloned());
    let readers = [&sites[usize::from(arguments.primary_away)..offices], &sites[offices..]].map(here);
    let (readers, stride) =
        (readers.each_ref().map(Vec::as_slice), (offices * arguments.pace as usize).div_ceil(FOLLOWED));
    let work =
        |(n, site): (usize, &String)| {
            let every =
                if n < offices { Duration::from_secs(1) / arguments.pace } else { Duration::from_secs(10) };
            save(lab, site, every, length, |count| {
                if n < offices && (n + count) % stride == 0 { &readers } else { &[] }
            })
        };
    let saved = thread::scope(|scope| {
        let savers = scope
            .spawn(|| each_at_once(sites.iter().enumerate().filter(|(_, site)| lab.is_here(site)), work));
        watch("working", length)?;
        savers.join().expect("no panic")
    })?;
    bed.heal()?;
    let paths = lab.gather("notes", Vec::from_iter(saved.iter().flat_map(|(paths, _)| paths.clone())))?;
    stage("settling", || bed.deliver_all())?;
    for path in paths.iter().flatten() {
        ensure!(watched.iter().all(|(_, site)| is_readable(lab, site, path)), "{path:?} has not arrived");
    }
    ensure!(lab.crashed().is_empty(), "these nodes crashed: {:?}", lab.crashed());
    sleep(REST);
    watch("afterwards", Duration::from_secs(arguments.idle_seconds))?;

    lab.gather("lines", lines)?.iter().flatten().for_each(|line| println!("{line}"));
    for (n, place) in ["at every office", "everywhere"].iter().enumerate() {
        let mut waits = Latencies::default();
        saved.iter().for_each(|(_, its)| waits.absorb(its[n].clone()));
        let sample = if run.hosts.is_some() { " on this host" } else { "" };
        println!("an office's save {place}{sample}: {waits} {}", at_most(waits.quantile_ms(0.99), 5000.0));
    }
    let peaks =
        Result::<Vec<_>>::from_iter(here(&sites[..offices]).iter().map(|site| peak_memory_mb(lab, site)))?;
    let peaks = lab.gather("memory", peaks)?.concat();
    let (primary, other) = (peaks[0], peaks[1..].iter().copied().max().unwrap_or(0));
    println!(
        "peak memory: the primary {primary} MB, another office {other} {}",
        at_most(primary.max(other), 250)
    );
    Ok(())
}

/// Returns what it saved, and how long that took to reach all of the first of its `readers`, and then all of the second.
fn save<'a>(
    lab: &Lab,
    site: &str,
    every: Duration,
    length: Duration,
    readers: impl Fn(usize) -> &'a [&'a [String]],
) -> Result<(Vec<PathBuf>, [Latencies; 2])> {
    let (start, mut paths) = (Instant::now(), Vec::new());
    let offset = every.mul_f64(rand::random());
    thread::scope(|scope| {
        let mut arrivals = Vec::new();
        for at in (0..).map(|n| offset + n * every).take_while(|_| start.elapsed() < length) {
            sleep(at.min(length).saturating_sub(start.elapsed()));
            let path = PathBuf::from(format!("notes/{site}-{}.txt", paths.len()));
            write_durably(&lab.mount(site).join(&path), &content(&path))?;
            let (saved, followed, groups) = (Instant::now(), path.clone(), readers(paths.len()));
            let reach = move |sites: &&[String]| {
                for site in *sites {
                    poll(PATIENCE.saturating_sub(saved.elapsed()), || Ok(is_readable(lab, site, &followed)))?;
                }
                Ok(saved.elapsed())
            };
            if !groups.is_empty() {
                arrivals.push(scope.spawn(move || Result::<Vec<_>>::from_iter(groups.iter().map(reach))));
            }
            paths.push(path);
        }
        let mut waits = <[Latencies; 2]>::default();
        for arrival in arrivals {
            waits.iter_mut().zip(arrival.join().expect("no panic")?).for_each(|(all, wait)| all.push(wait));
        }
        Ok((paths, waits))
    })
}

fn is_readable(lab: &Lab, site: &str, path: &Path) -> bool {
    std::fs::read(lab.mount(site).join(path)).is_ok_and(|read| read == content(path))
}

impl Usage {
    fn of(lab: &Lab, site: &str) -> Result<Self> {
        let pid = lab.pid(&lab.nodes(site)[0]).with_context(|| format!("{site} is not running"))?;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
        let field = |name: &str| -> Result<u64> {
            let line = status.lines().find_map(|line| line.strip_prefix(name)).context("no such field")?;
            Ok(line.trim().trim_end_matches(" kB").parse()?)
        };
        Ok(Self {
            processor_seconds: processor_seconds(lab, site)?,
            wire: lab.wire(site),
            threads: field("Threads:")?,
            resident_mb: field("VmRSS:")? * 1024 / 1_000_000,
        })
    }

    fn since(&self, before: &Self, time: Duration) -> String {
        let (Self { threads, resident_mb, .. }, wire) = (self, self.wire - before.wire);
        let core = (self.processor_seconds - before.processor_seconds) / time.as_secs_f64() * 100.0;
        let [sent, received] =
            [wire.sent_bytes, wire.received_bytes].map(|bytes| bytes as f64 / time.as_secs_f64() / 1e3);
        format!(
            "{threads} threads, {resident_mb} MB, {core:.1}% of a core, {sent:.3} kB/s out, {received:.3} in"
        )
    }
}
