//! How fast a site takes in small files when the link is not the limit.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use hawser_lab::Site;
use rayon::prelude::*;

use crate::Run;
use crate::files;
use crate::measure::{peak_memory_mb, stage};
use crate::testbed::{PATIENCE, Testbed};
use crate::workload::Writer;

const FILES_PER_DIRECTORY: u64 = 100;
const FILES_PER_IMPORT: u64 = 100_000;

/// Text of this size compresses to about 800 bytes, as an operation of the catch-up does.
const FILE_BYTES: usize = 1500;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many files.
    #[arg(long, default_value_t = 1_000_000)]
    files: u64,
    /// The nodes of the site that receives them.
    #[arg(long, default_value_t = 1)]
    nodes: usize,
}

pub fn run(run: &Run, &Arguments { files: count, nodes }: &Arguments) -> Result<()> {
    let bed = Testbed::start_in_port(run, vec![Site::new("office"), Site::new("vessel").nodes(nodes)])?;
    bed.deliver_all()?;
    bed.lab.cut("vessel")?;
    let writer = Writer::new(run.seed);
    let path = |number: u64| PathBuf::from(format!("{}/{number}.txt", number / FILES_PER_DIRECTORY));
    let bytes = |number: u64| writer.content(run.seed ^ number, FILE_BYTES, true);
    let import = |first: u64| {
        let (source, numbers) = (tempfile::tempdir()?, first..count.min(first + FILES_PER_IMPORT));
        let batch = numbers.into_par_iter().map(|number| (path(number), bytes(number))).collect();
        files::write_all(source.path(), &batch)?;
        let done =
            bed.lab.hawser_within("office", &["import", &source.path().to_string_lossy()], PATIENCE)?;
        ensure!(done.status.success(), "cannot import: {}", String::from_utf8_lossy(&done.stderr));
        Ok(())
    };
    stage("importing", || (0..count).step_by(FILES_PER_IMPORT as usize).try_for_each(import))?;

    bed.heal()?;
    let vessel = bed.root("vessel");
    let cost = bed.cost(|| bed.deliver("office"))?;
    let seconds = cost.seconds;
    let (rate, mbit) = (count as f64 / seconds, cost.wire_bytes as f64 * 8e-6 / seconds);
    println!("all readable after {seconds:.1} s: {rate:.0} files a second, {mbit:.0} Mbit/s");
    println!("peak memory: {} MB", peak_memory_mb(&bed.lab, "vessel")?);
    let mut sample = (0..count).step_by(97);
    sample.try_for_each(|number| files::check(&vessel.join(path(number)), &bytes(number)))
}
