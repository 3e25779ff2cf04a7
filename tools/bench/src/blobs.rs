//! One node's content store with as many blobs as a large tree has, each of a few bytes so that they fit.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use hawser_content::{Effort, Store};
use hawser_model::{Content, ContentId};

use crate::measure::{Latencies, at_most, each_at_once, stage};

const WRITERS: u64 = 3;
const SAMPLES: u64 = 20_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many blobs. Each takes about 100 bytes of disk.
    #[arg(long, default_value_t = 30_000_000)]
    count: u64,
    /// Fills this directory, says so, and goes on until it is killed.
    #[arg(long, hide = true)]
    fill: Option<PathBuf>,
}

pub fn run(&Arguments { count, ref fill }: &Arguments) -> Result<()> {
    if let Some(dir) = fill {
        return keep_filling(dir, count);
    }
    let dir = tempfile::tempdir()?;
    let mut filler = Command::new(std::env::current_exe()?);
    filler.args(["blobs", "--count", &count.to_string(), "--fill"]).arg(dir.path());
    let mut filler = filler.stdout(Stdio::piped()).spawn()?;
    let lines = BufReader::new(filler.stdout.take().context("no output")?).lines();
    let report = lines.map_while(Result::ok).find(|line| line.starts_with("filled"));
    filler.kill()?;
    filler.wait()?;
    println!("{}", report.context("the store could not be filled")?);

    let started = Instant::now();
    let store = Store::open(dir.path(), Default::default())?;
    let seconds = started.elapsed().as_millis() as f64 / 1e3;
    println!("open after kill -9: {seconds} s {}", at_most(seconds, 5.0));
    println!("index: {} bytes a blob", size_of_all(&dir.path().join("index"))? / count);

    let (mut reads, mut saves) = (Latencies::default(), Latencies::default());
    for sample in 0..SAMPLES {
        let number = rand::random_range(0..count);
        ensure!(reads.time(|| store.read(content(number), 0, 8))? == number.to_le_bytes(), "wrong bytes");
        drop(saves.time(|| store.save(&(u64::MAX - sample).to_le_bytes()))?);
    }
    println!("read a blob: {reads}\nsave one, without the flush: {saves}");

    let is_kept = |number: &u64| !number.is_multiple_of(10);
    let waste = stage("a sweep that drops a tenth", || {
        Ok(store.sweep(Effort::Thorough, |keep| {
            (0..count).filter(is_kept).map(content).for_each(keep);
            Ok(())
        })?)
    })?;
    let mut left = 0;
    for number in (0..count).step_by(101) {
        let holds = store.holds(content(number))?;
        ensure!(holds || !is_kept(&number), "a blob that was named is gone");
        left += u64::from(holds && !is_kept(&number));
    }
    println!("{} blobs went; {left} of a sample of {} that could have stayed", waste.blobs, count / 1010);
    println!("peak memory: {} MB", peak_memory_mb()?);
    Ok(())
}

fn keep_filling(dir: &Path, count: u64) -> Result<()> {
    let (store, started) = (Store::open(dir, Default::default())?, Instant::now());
    let save = |number: u64| Ok(store.save(&number.to_le_bytes()).map(drop)?);
    each_at_once(0..WRITERS, |first| (first..count).step_by(WRITERS as usize).try_for_each(save))?;
    store.sync()?;
    let rate = count as f64 / started.elapsed().as_secs_f64();
    println!("filled at {rate:.0} blobs a second, in {} MB of memory", peak_memory_mb()?);
    (count..).try_for_each(save)
}

fn content(number: u64) -> Content {
    Content { id: ContentId(blake3::hash(&number.to_le_bytes()).into()), size: 8 }
}

fn size_of_all(path: &Path) -> Result<u64> {
    match path.is_dir() {
        true => std::fs::read_dir(path)?.map(|entry| size_of_all(&entry?.path())).sum(),
        false => Ok(path.metadata().map_or(0, |file| file.len())),
    }
}

fn peak_memory_mb() -> Result<u64> {
    crate::measure::peak_memory_of(std::process::id())
}
