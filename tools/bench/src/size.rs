//! What the size of the tree costs: importing it, and then a node's disk, memory and restart.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use hawser_lab::{Lab, Site};

use crate::Run;
use crate::files::noise;
use crate::measure::{Latencies, at_most, peak_memory_mb, stage};
use crate::testbed::Testbed;
use crate::workload::{self, Archive};

/// In a stock: the archive's seed, and its number of files.
const RECIPE: &str = "recipe";

const SAMPLES: usize = 5_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many files to import.
    #[arg(long, default_value_t = 30_000_000)]
    files: usize,
    /// Keeps the tree in this new directory, for `catch-up --stock`. On TMPDIR's disk, its copies share its space.
    #[arg(long, value_name = "DIR")]
    stock: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Stocks {
    /// Trees that were kept by `size --stock`.
    #[arg(required = true)]
    stocks: Vec<PathBuf>,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let (archive, bed) =
        (Archive::new(run.seed, arguments.files), Testbed::start(run, vec![Site::new("shore")])?);
    let (lab, data, start) = (&bed.lab, bed.lab.data_dir("shore"), Instant::now());
    stage("importing", || workload::import(&run.hawser, &data, |tar| archive.write(tar)))?;
    println!("{:.0} files a second", archive.files() as f64 / start.elapsed().as_secs_f64());
    let io = fs::read_to_string(format!("/proc/{}/io", lab.pid("shore").context("the node has stopped")?))?;
    let written: usize =
        io.lines().find_map(|line| line.strip_prefix("wchar: ")).context("no wchar")?.parse()?;
    println!("{} bytes written for each", written / archive.files());
    report(lab, "shore", archive.files())?;
    for which in ["first", "second"] {
        let start = Instant::now();
        // An older release has no such command.
        if lab.hawser("shore", &["usage"])?.status.success() {
            println!("{:.2} s for the {which} `hawser usage`", start.elapsed().as_secs_f64());
        }
    }
    lab.stop("shore")?;
    if let Some(stock) = &arguments.stock {
        copy_stopped(&data, &stock.join("data"))?;
        fs::write(stock.join(RECIPE), format!("{} {}", run.seed, archive.files()))?;
        return Ok(());
    }
    stage("checking every byte", || archive.check_stored(&data))
}

/// Opens and saves in each stock's tree in turn, so that all meet the same load on the machine.
pub fn compare(run: &Run, Stocks { stocks }: &Stocks) -> Result<()> {
    let mut trees = Vec::new();
    for stock in stocks {
        let bed = Testbed::start(run, vec![Site::new("shore")])?;
        let archive = restock(&bed.lab, "shore", stock)?;
        trees.push((bed, archive.sample(SAMPLES), archive.files(), [(); 3].map(|()| Latencies::default())));
    }
    for n in 0..SAMPLES {
        for (bed, sample, _, [first, again, saves]) in &mut trees {
            let (path, bytes) = (bed.root("shore").join(&sample[n].0), &sample[n].1);
            for opens in [first, again] {
                ensure!(opens.time(|| fs::read(&path))? == *bytes, "{path:?} has wrong bytes");
            }
            let (beside, new) = (path.with_file_name(format!("new-{n}")), noise(n as u64, 16 << 10));
            saves.time(|| workload::write_durably(&beside, &new))?;
        }
    }
    for (_, _, files, [first, again, saves]) in &trees {
        println!(
            "{files} files\n  any file, opened and read: {first}\n  the same again: {again}\n  a save beside it: {saves}"
        );
    }
    Ok(())
}

/// Prints what a site with so many `files` costs, and kills and restarts it.
pub fn report(lab: &Lab, site: &str, files: usize) -> Result<()> {
    let mut status = Latencies::default();
    (0..20).try_for_each(|_| status.time(|| lab.status(site)).map(drop))?;
    let (memory, start) = (peak_memory_mb(lab, site)?, Instant::now());
    lab.restart(site)?;
    let restart = start.elapsed().as_secs_f64();
    let bytes = |part: &str| disk_bytes(&lab.data_dir(site).join(part));
    let (rows, log, index) = (bytes("rows"), bytes("log"), bytes("content/index"));
    let each = (rows + log + index) / files as u64;
    println!("{site} metadata: {rows} bytes of rows, {log} of site log, {index} of content index");
    println!("{site} metadata: {each} bytes for each of {files} files {}", at_most(each, 250));
    println!("{site} peak memory: {memory} MB {}", at_most(memory, 2000));
    println!("{site} status: {status} {}", at_most(status.quantile_ms(0.5), 100.0));
    println!("{site} serves {restart:.2} s after kill -9 {}", at_most(restart, 5.0));
    Ok(())
}

/// Gives the running first node of a fleet the tree in `stock`, and with it that tree's fleet.
pub fn restock(lab: &Lab, node: &str, stock: &Path) -> Result<Archive> {
    let recipe =
        fs::read_to_string(stock.join(RECIPE)).context("no stock there: make one with `size --stock`")?;
    let (seed, files) = recipe.split_once(' ').context("the stock's recipe is damaged")?;
    ensure!(lab.sites().len() == 1, "other sites have joined already");
    lab.stop(node)?;
    lab.wipe(node)?;
    copy_stopped(&stock.join("data"), &lab.data_dir(node))?;
    lab.start(node)?;
    Ok(Archive::new(seed.parse()?, files.parse()?))
}

/// Copies the data directory of a stopped node. Files that never change are linked, if they can be.
pub fn copy_stopped(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let (source, copy) = entry.map(|entry| (entry.path(), to.join(entry.file_name())))?;
        let is_final = hawser_store::is_final(&source) || hawser_content::is_final(&source);
        if source.is_dir() {
            copy_stopped(&source, &copy)?;
        } else if source.is_file() && !(is_final && fs::hard_link(&source, &copy).is_ok()) {
            fs::copy(&source, &copy)?;
        }
    }
    Ok(())
}

/// Of a running node, whose files come and go.
pub fn disk_bytes(path: &Path) -> u64 {
    let inside = fs::read_dir(path).into_iter().flatten().flatten().map(|entry| disk_bytes(&entry.path()));
    path.metadata().map_or(0, |file| file.blocks() * 512) + inside.sum::<u64>()
}
