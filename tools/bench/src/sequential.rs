//! One large file written and read through a mount, against the disk that the nodes are on.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_lab::{Lab, Options, Site, Topology};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::Advice;

use crate::Run;
use crate::files::{MB, noise};
use crate::measure::{Latencies, at_least, at_most, each_at_once, peak_memory_mb};

const SITE: &str = "office";
const BLOCK: usize = 1 << 20;
const PAGE: usize = 4096;

#[derive(clap::Args)]
pub struct Arguments {
    /// The size of the file.
    #[arg(long, default_value_t = 3000)]
    megabytes: usize,
    /// The nodes of the site. All share one disk, which must then take every byte that many times.
    #[arg(long, default_value_t = 1)]
    nodes: usize,
    /// Writes bytes that compress to about half, instead of noise.
    #[arg(long)]
    compressible: bool,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let options = Options { hawser: Some(run.hawser.clone()), seed: run.seed, ..Options::default() };
    let lab = Lab::up(&Topology::new([Site::new(SITE).nodes(arguments.nodes)]), options)?;
    lab.settle(Duration::from_secs(60))?;
    let mut bytes = noise(run.seed, arguments.megabytes * MB);
    if arguments.compressible {
        bytes.iter_mut().for_each(|byte| *byte = b'0' + *byte % 16);
    }
    let (plain, ours) = (lab.disk_dir(SITE).join("plain"), lab.mount(SITE).join("hull.3dm"));
    let empty_caches = || lab.nodes(SITE).iter().try_for_each(|node| evict(&lab.disk_dir(node)));
    let compare = |what: &str, ours: Duration, plain: Duration| {
        let rate = |time: Duration| arguments.megabytes as f64 / time.as_secs_f64();
        let share = (100.0 * rate(ours) / rate(plain)).round();
        let verdict = at_least(share, 50.0);
        println!("{what}: {:.0} MB/s, the disk {:.0} MB/s, {share}% {verdict}", rate(ours), rate(plain));
    };

    // The first write may also pay for pages that a virtual machine has never touched.
    let first = write(&plain, &bytes)?;
    fs::remove_file(&plain)?;
    let plain_write = write(&plain, &bytes)?.min(first);
    empty_caches()?;
    let (plain_cold, plain_warm) = (read(&plain, &bytes)?, read(&plain, &bytes)?);
    fs::remove_file(&plain)?;
    let copies: Vec<_> = lab.nodes(SITE).iter().map(|node| lab.disk_dir(node).join("plain")).collect();
    let mut plain_copies = None;
    if copies.len() > 1 {
        plain_copies = each_at_once(&copies, |path| write(path, &bytes))?.into_iter().max();
        copies.iter().try_for_each(fs::remove_file)?;
    }
    rustix::fs::syncfs(File::open(lab.disk_dir(SITE))?)?;

    let our_write = write(&ours, &bytes)?;
    compare("write and fsync", our_write, plain_write);
    plain_copies
        .into_iter()
        .for_each(|time| compare("the same, against a copy for each node", our_write, time));
    println!("peak memory after writing: {} MB", peak_memory_mb(&lab, SITE)?);
    // The last node may still be writing its copy.
    std::thread::sleep(Duration::from_secs(if arguments.nodes > 1 { 5 } else { 0 }));
    empty_caches()?;
    evict(&ours)?;
    compare("read from the disk", read(&ours, &bytes)?, plain_cold);
    compare("read again", read(&ours, &bytes)?, plain_warm);

    let mut rng = ChaCha8Rng::seed_from_u64(!run.seed);
    // The kernel drops all its pages of a file whose time of change has moved.
    for (state, count) in [("after reading it all", 3), ("after that", 200)] {
        let mut saves = Latencies::default();
        for _ in 0..count {
            let offsets = [(); 5].map(|()| rng.random_range(0..bytes.len() - PAGE));
            offsets.iter().for_each(|&at| rng.fill(&mut bytes[at..at + PAGE]));
            saves.time(|| {
                let file = File::options().write(true).open(&ours)?;
                offsets.iter().try_for_each(|&at| file.write_all_at(&bytes[at..at + PAGE], at as u64))?;
                file.sync_all()
            })?;
        }
        println!("saving 5 ranges in place, {state}: {saves} {}", at_most(saves.quantile_ms(1.0), 100.0));
    }
    compare("rewrite with the same bytes", write(&ours, &bytes)?, plain_write);
    for node in lab.nodes(SITE) {
        let path = lab.mount(&node).join("hull.3dm");
        evict(&path)?;
        read(&path, &bytes)?;
    }
    println!("peak memory: {} MB", peak_memory_mb(&lab, SITE)?);
    Ok(())
}

fn write(path: &Path, bytes: &[u8]) -> Result<Duration> {
    let (start, mut file) = (Instant::now(), File::create(path)?);
    bytes.chunks(BLOCK).try_for_each(|block| file.write_all(block))?;
    file.sync_all()?;
    drop(file);
    Ok(start.elapsed())
}

/// Comparing is timed too, or a file system that reads ahead would work for free meanwhile.
fn read(path: &Path, bytes: &[u8]) -> Result<Duration> {
    let start = Instant::now();
    crate::files::check(path, bytes)?;
    Ok(start.elapsed())
}

/// Takes a file, or all under a directory, out of the kernel's cache.
fn evict(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| evict(&entry?.path()));
    }
    // A node deletes files as it pleases, and has a socket too.
    if let Ok(file) = File::open(path) {
        file.sync_data()?;
        rustix::fs::fadvise(&file, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}
