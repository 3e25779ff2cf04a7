//! Saves aboard, while shore's moves of many files over others wait there for their bytes.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use crate::Run;
use crate::files::{self, Files, noise};
use crate::measure::{Latencies, at_most, poll, stage};
use crate::testbed::{PATIENCE, Testbed, firm};
use crate::workload::write_durably;

const SHORE: &str = "office1";
const VESSEL: &str = "vessel1";

const FILES_PER_DIRECTORY: usize = 100;

/// So 100,000 files take a quarter of an hour to cross, and nearly all wait throughout.
const FILE_BYTES: usize = 2_000;

const SAVING_FOR: Duration = Duration::from_secs(20);
const SAVE_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Arguments {
    /// Files that are moved over others.
    #[arg(long, default_value_t = 100_000)]
    files: usize,
}

pub fn run(run: &Run, &Arguments { files: count }: &Arguments) -> Result<()> {
    let bed = Testbed::start_in_port(run, firm(1, 1, 2.0))?;
    let (shore, vessel) = (bed.root(SHORE), bed.root(VESSEL));
    // The kernel lets only one rename between directories run at a time.
    let path = |top: &str, n: usize| PathBuf::from(format!("{}/{top}-{n}.dat", n / FILES_PER_DIRECTORY));
    let bytes =
        |top: &str, n: usize| noise(run.seed ^ (2 * n + usize::from(top == "new")) as u64, FILE_BYTES);
    let import = |top: &str| {
        let source = tempfile::tempdir()?;
        let all: Files = (0..count).into_par_iter().map(|n| (path(top, n), bytes(top, n))).collect();
        files::write_all(source.path(), &all)?;
        let done = bed.lab.hawser_within(SHORE, &["import", &source.path().to_string_lossy()], PATIENCE)?;
        ensure!(done.status.success(), "cannot import: {}", String::from_utf8_lossy(&done.stderr));
        Ok(())
    };
    stage("importing", || import("old").and_then(|()| bed.leave_port()))?;
    let quiet = save_for_a_while(&vessel.join("quiet"))?;

    bed.lab.cut(VESSEL)?;
    stage("importing again", || import("new"))?;
    let replace = |n| Ok(fs::rename(shore.join(path("new", n)), shore.join(path("old", n)))?);
    stage("moving", || (0..count).into_par_iter().try_for_each(replace))?;
    // The last moves are drafts for two seconds.
    std::thread::sleep(Duration::from_secs(3));
    fs::create_dir(shore.join("end"))?;
    bed.heal()?;
    let has_heard = || Ok(vessel.join("end").exists());
    stage("sending the log", || poll(PATIENCE, has_heard)?.context("the log has not arrived"))?;

    let waiting = || Ok::<_, anyhow::Error>(bed.lab.status(VESSEL)?.incoming_bytes as usize / FILE_BYTES);
    let (before, busy, after) = (waiting()?, save_for_a_while(&vessel.join("busy"))?, waiting()?);
    println!("quiet saves: {quiet}\nbeside {before} to {after} incoming files: {busy}");
    let ratio = busy.quantile_ms(0.5) / quiet.quantile_ms(0.5);
    println!("median over quiet: {ratio:.2} {}", at_most(ratio, 2.0));
    for n in (0..count).step_by(97) {
        let shown = fs::read(vessel.join(path("old", n))).with_context(|| format!("file {n} is missing"))?;
        ensure!(shown == bytes("old", n) || shown == bytes("new", n), "file {n} has the wrong bytes");
    }
    Ok(())
}

fn save_for_a_while(folder: &Path) -> Result<Latencies> {
    fs::create_dir(folder)?;
    let (mut saves, began) = (Latencies::default(), Instant::now());
    while began.elapsed() < SAVING_FOR {
        let (path, bytes) = (folder.join(saves.count().to_string()), noise(saves.count() as u64, 800));
        saves.time(|| write_durably(&path, &bytes))?;
        std::thread::sleep(SAVE_EVERY);
    }
    Ok(saves)
}
