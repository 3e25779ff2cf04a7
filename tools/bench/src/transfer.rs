//! What it costs a site to catch up when the log no longer goes back far enough.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hawser_lab::Site;

use crate::Run;
use crate::files;
use crate::measure::{peak_memory_mb, poll, stage};
use crate::testbed::{PATIENCE, Testbed};

const FILES_PER_DIRECTORY: u64 = 100;
const FILES_PER_IMPORT: u64 = 100_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many files the tree has. They are empty, so that only metadata counts.
    #[arg(long, default_value_t = 1_000_000)]
    files: u64,
    /// How many of them, evenly spread, are saved after the vessel's backup.
    #[arg(long, default_value_t = 1000)]
    changed: u64,
}

pub fn run(run: &Run, &Arguments { files: count, changed }: &Arguments) -> Result<()> {
    let bed = Testbed::start_in_port(run, vec![Site::new("office"), Site::new("vessel")])?;
    let hawser = |site, args: &[&str]| {
        let done = bed.lab.hawser_within(site, args, PATIENCE)?;
        ensure!(done.status.success(), "{args:?} failed: {}", String::from_utf8_lossy(&done.stderr));
        Ok(())
    };
    let path = |number: u64| PathBuf::from(format!("{}/{number}.txt", number / FILES_PER_DIRECTORY));
    let import = |first: u64| {
        let (source, numbers) = (tempfile::tempdir()?, first..count.min(first + FILES_PER_IMPORT));
        files::write_all(source.path(), &numbers.map(|number| (path(number), Vec::new())).collect())?;
        hawser("office", &["import", &source.path().to_string_lossy()])
    };
    let catch_up = |what: &str| {
        let cost = bed.cost(|| {
            bed.lab.start("vessel")?;
            bed.deliver("office")
        })?;
        let digests = ["office", "vessel"].map(|site| bed.lab.status(site).map(|status| status.tree_digest));
        ensure!(matches!(&digests, [Ok(a), Ok(b)] if a == b), "the trees differ");
        let memory = peak_memory_mb(&bed.lab, "vessel")?;
        println!(
            "{what}: {:.1} s, {} bytes on the wire, {memory} MB of memory",
            cost.seconds, cost.wire_bytes
        );
        Ok(())
    };
    bed.deliver_all()?;
    bed.lab.snapshot_disk("vessel", "empty")?;
    bed.lab.stop("vessel")?;
    stage("importing", || (0..count).step_by(FILES_PER_IMPORT as usize).try_for_each(import))?;
    catch_up("the whole tree, by the log")?;

    bed.lab.snapshot_disk("vessel", "old")?;
    let saves = (0..count).step_by((count / changed.max(1)).max(1) as usize);
    files::write_all(&bed.root("office"), &saves.map(|number| (path(number), b"new".to_vec())).collect())?;
    bed.deliver_all()?;
    let csn = bed.lab.status("office")?.committed_csn;
    hawser("office", &["retention", "0s", "--yes"])?;
    let is_truncated = || Ok(bed.lab.status("office")?.raw["truncated_csn"].as_u64() >= Some(csn));
    stage("truncating", || poll(PATIENCE, is_truncated)?.context("the log is never truncated"))?;
    for (backup, what) in
        [("old", "the changed files, by a transfer"), ("empty", "the whole tree, by a transfer")]
    {
        bed.lab.roll_back("vessel", backup)?;
        catch_up(what)?;
    }
    Ok(())
}
