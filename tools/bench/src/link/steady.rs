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
const REST: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// Three in ten are vessels.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u8).range(4..))]
    sites: u8,
    /// How long each office saves a note every second, and each vessel every ten.
    #[arg(long, default_value_t = 30)]
    seconds: u64,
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
    stage("writing the tree", || files::write_all(&bed.root(&sites[0]), &tree))?;
    stage("copying it everywhere", || bed.leave_port())?;

    let watched = [("primary", &sites[0]), ("office", &sites[offices - 1]), ("vessel", &sites[offices])];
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
    let length = Duration::from_secs(arguments.seconds);
    let (writer, readers) = (&sites[1], [watched[1].1, watched[2].1]);
    let work = |(n, site): (usize, &String)| {
        let every = Duration::from_secs(if n < offices { 1 } else { 10 });
        save(lab, site, every, length, if site == writer { &readers } else { &[] })
    };
    let saved = thread::scope(|scope| {
        let savers = scope.spawn(|| each_at_once(sites.iter().enumerate(), work));
        watch("working", length)?;
        savers.join().expect("no panic")
    })?;
    stage("settling", || bed.deliver_all())?;
    for path in saved.iter().flat_map(|(paths, _)| paths) {
        ensure!(readers.iter().all(|site| is_readable(lab, site, path)), "{path:?} has not arrived");
    }
    ensure!(lab.crashed().is_empty(), "these nodes crashed: {:?}", lab.crashed());
    sleep(REST);
    watch("afterwards", REST)?;

    lines.iter().for_each(|line| println!("{line}"));
    for (role, waits) in ["another office", "a vessel"].iter().zip(&saved[1].1) {
        println!("an office's save at {role}: {waits}");
    }
    let peaks = Result::<Vec<_>>::from_iter(sites[..offices].iter().map(|site| peak_memory_mb(lab, site)))?;
    let most = peaks.into_iter().max().unwrap_or(0);
    println!("peak memory at any office: {most} MB {}", at_most(most, 250));
    Ok(())
}

/// Returns what it saved, and how long that took to reach each of `readers`.
fn save(
    lab: &Lab,
    site: &str,
    every: Duration,
    length: Duration,
    readers: &[&String],
) -> Result<(Vec<PathBuf>, Vec<Latencies>)> {
    let (start, mut paths) = (Instant::now(), Vec::new());
    let offset = every.mul_f64(rand::random());
    thread::scope(|scope| {
        let mut arrivals = Vec::new();
        for at in (0..).map(|n| offset + n * every).take_while(|_| start.elapsed() < length) {
            sleep(at.min(length).saturating_sub(start.elapsed()));
            let path = PathBuf::from(format!("notes/{site}-{}.txt", paths.len()));
            write_durably(&lab.mount(site).join(&path), &content(&path))?;
            for (n, reader) in readers.iter().enumerate() {
                let path = path.clone();
                arrivals
                    .push((n, scope.spawn(move || poll(PATIENCE, || Ok(is_readable(lab, reader, &path))))));
            }
            paths.push(path);
        }
        let mut waits = vec![Latencies::default(); readers.len()];
        for (n, arrival) in arrivals {
            waits[n].push(arrival.join().expect("no panic")?.unwrap_or(PATIENCE));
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
            "{threads} threads, {resident_mb} MB, {core:.1}% of a core, {sent:.2} kB/s out, {received:.2} in"
        )
    }
}
