//! What one three-node site feels like, against the disk that it runs on.
//!
//! The same calls are made on a mount and on a plain directory beside the nodes' data, in turns, so that
//! both meet the same disk in the same mood. `TMPDIR` chooses the disk.

pub mod crowd;

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use hawser_lab::{Lab, Options, Site, Topology};
use rand::seq::SliceRandom;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::Run;
use crate::measure::{self, Latencies, Spent, at_most, stage};
use crate::testbed::PATIENCE;
use crate::workload::write_durably;

const SITE: &str = "office";
const FILE_BYTES: usize = 16 << 10;
const SAVES_PER_TURN: usize = 50;
const LISTINGS: usize = 5;

#[derive(clap::Args)]
pub struct Arguments {
    /// What to measure.
    #[arg(value_enum, default_values = ["save", "open", "list", "crowd"])]
    parts: Vec<Part>,
    /// How many files are saved, and how many opened, on each of the leader and a follower.
    #[arg(long, default_value_t = 3000)]
    files: usize,
    /// The size of the directory that is listed.
    #[arg(long, default_value_t = 100_000)]
    entries: usize,
    // Gains next to nothing: with cores of their own, and disks in memory, three nodes took 4.7 ms for a
    // save, against 4.0 ms at best without. So it is off. Turn it on to rule out that the nodes compete for a
    // processor. See journal/small-saves.md.
    /// Gives each node processors of its own, as separate machines would have.
    #[arg(long)]
    apart: bool,
    #[command(flatten)]
    crowd: crowd::Arguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Part {
    /// One client creates, writes, syncs and closes files of 16 KB.
    Save,
    /// One client opens and reads files that its kernel has never seen.
    Open,
    /// A large directory is listed, with and without attributes.
    List,
    /// Many clients on all nodes save at a set rate.
    Crowd,
}

struct Office {
    lab: Lab,
    plain: TempDir,
    seed: u64,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let lab = Lab::up(&Topology::new([Site::new(SITE).nodes(3)]), Options::new(&run.hawser))?;
    let office = Office { lab, plain: tempfile::tempdir()?, seed: run.seed };
    if arguments.apart {
        measure::set_apart(&office.lab)?;
    }
    for part in &arguments.parts {
        match part {
            Part::Save => office.saves(arguments.files)?,
            Part::Open => office.opens(arguments.files)?,
            Part::List => office.listings(arguments.entries)?,
            Part::Crowd => crowd::run(&office, &arguments.crowd)?,
        }
    }
    ensure!(office.lab.crashed().is_empty(), "these nodes crashed: {:?}", office.lab.crashed());
    Ok(())
}

fn rounded(figure: f64) -> f64 {
    (figure * 100.0).round() / 100.0
}

/// Incompressible, and different for each path.
pub fn content(seed: u64, path: &Path) -> Vec<u8> {
    let name = path.as_os_str().as_encoded_bytes().iter();
    let seed = name.fold(seed, |seed, byte| seed.wrapping_mul(0x100_0000_01b3) ^ u64::from(*byte));
    let mut bytes = vec![0; FILE_BYTES];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// Saves each path under both roots.
pub fn save_in_turns(seed: u64, roots: [&Path; 2], paths: &[PathBuf]) -> Result<[Latencies; 2]> {
    let mut times = <[Latencies; 2]>::default();
    for turn in paths.chunks(SAVES_PER_TURN) {
        for (root, times) in roots.iter().zip(&mut times) {
            for path in turn {
                let (path, bytes) = (root.join(path), content(seed, path));
                times.time(|| write_durably(&path, &bytes))?;
            }
        }
    }
    Ok(times)
}

impl Office {
    /// The leader's mount, a follower's, and the other follower's name.
    fn roles(&self) -> Result<([(&'static str, PathBuf); 2], String)> {
        let leader = self.lab.leader(SITE)?;
        let mut followers = self.lab.nodes(SITE);
        followers.retain(|node| *node != leader);
        let mounts = [("leader", self.lab.mount(&leader)), ("follower", self.lab.mount(&followers[0]))];
        Ok((mounts, followers.remove(1)))
    }

    fn content(&self, path: &Path) -> Vec<u8> {
        content(self.seed, path)
    }

    fn check(&self, root: &Path, path: &Path) -> Result<()> {
        ensure!(fs::read(root.join(path))? == self.content(path), "{path:?} is wrong in {root:?}");
        Ok(())
    }

    /// Loads a directory of the plain disk into the tree, under the same name.
    fn import(&self, node: &str, name: &str) -> Result<()> {
        let source = self.plain.path().join(name);
        let done =
            self.lab.hawser_within(node, &["import", &source.to_string_lossy(), "--to", name], PATIENCE)?;
        ensure!(done.status.success(), "cannot import: {}", String::from_utf8_lossy(&done.stderr));
        self.lab.wait(SITE, &[], PATIENCE)?;
        // The slowest node is still fetching bytes.
        std::thread::sleep(Duration::from_secs(3));
        Ok(())
    }

    fn saves(&self, files: usize) -> Result<()> {
        let (mounts, witness) = self.roles()?;
        for (role, mount) in mounts {
            let dir = Path::new("saves").join(role).join("deck");
            let paths = Vec::from_iter((0..files).map(|file| dir.join(format!("{file}.dwg"))));
            let roots = [self.plain.path(), &mount];
            roots.iter().try_for_each(|root| fs::create_dir_all(root.join(&dir)))?;
            let before = Spent::so_far(&self.lab, SITE)?;
            let [plain, ours] = save_in_turns(self.seed, roots, &paths)?;
            let cost = Spent::so_far(&self.lab, SITE)?.for_each(files, &before);
            paths.iter().try_for_each(|path| self.check(&self.lab.mount(&witness), path))?;
            let ratio = rounded(ours.quantile_ms(0.99) / plain.quantile_ms(0.99));
            println!("save on {role:8} {ours}   plain disk {plain}   p99 {ratio}x {}", at_most(ratio, 3.0));
            println!("  each took {cost}, on all nodes");
        }
        Ok(())
    }

    fn opens(&self, files: usize) -> Result<()> {
        let (mounts, importer) = self.roles()?;
        let path = |file| PathBuf::from(format!("opens/h-{}/deck-{}/{file}.dwg", file % 10, file / 10 % 10));
        let mut paths = Vec::from_iter((0..files).map(path));
        for path in &paths {
            let full = self.plain.path().join(path);
            fs::create_dir_all(full.parent().expect("files are in directories"))?;
            fs::write(full, self.content(path))?;
        }
        self.import(&importer, "opens")?;
        paths.shuffle(&mut ChaCha8Rng::seed_from_u64(self.seed));
        for (role, mount) in mounts {
            let (mut times, mut bytes) = (Latencies::default(), vec![0; FILE_BYTES]);
            for path in &paths {
                let full = mount.join(path);
                times.time(|| {
                    File::open(full).and_then(|mut file| file.read_exact(&mut bytes).map(|()| file))
                })?;
                ensure!(bytes == self.content(path), "{path:?} is wrong on the {role}");
            }
            println!("cold open on {role:8} {times} {}", at_most(rounded(times.quantile_ms(0.99)), 1.0));
        }
        Ok(())
    }

    fn listings(&self, entries: usize) -> Result<()> {
        let ([_, (_, mount)], importer) = self.roles()?;
        let plain = self.plain.path().join("large");
        stage("making a large directory", || {
            fs::create_dir(&plain)?;
            (0..entries).try_for_each(|entry| fs::write(plain.join(format!("frame-{entry}.dwg")), ""))?;
            self.import(&importer, "large")
        })?;
        for (what, with_sizes) in [("names", false), ("names and sizes", true)] {
            let mut times = <[Latencies; 2]>::default();
            for _ in 0..LISTINGS {
                for (dir, times) in [&plain, &mount.join("large")].into_iter().zip(&mut times) {
                    let listed = times.time(|| list(dir, with_sizes))?;
                    ensure!(listed == entries, "{dir:?} lists {listed} entries");
                }
            }
            let [plain, ours] = times;
            let ratio = rounded(ours.quantile_ms(0.5) / plain.quantile_ms(0.5));
            let verdict = if with_sizes { String::new() } else { at_most(ratio, 2.0) };
            println!("listing {what}: {ours}   plain disk {plain}   p50 {ratio}x {verdict}");
        }
        Ok(())
    }
}

fn list(dir: &Path, with_sizes: bool) -> Result<usize> {
    fs::read_dir(dir)?.try_fold(0, |count, entry| {
        let entry = entry?;
        ensure!(!with_sizes || entry.metadata()?.len() == 0, "{entry:?} is not empty");
        Ok(count + 1)
    })
}
