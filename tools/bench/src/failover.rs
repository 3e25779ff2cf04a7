//! What the people on the other nodes feel when one node of three fails at peak load, when it comes
//! back, and while an empty one is rebuilt.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_lab::{Lab, Options, Site, Topology};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::Run;
use crate::measure::{Latencies, stage};
use crate::workload::write_durably;

const SITE: &str = "office";
const FILES_PER_CLIENT: u64 = 20;
const SAVE_BYTES: usize = 4 << 10;
const LARGE_BYTES: usize = 4 << 20;
/// A rebuild is measured at a load that leaves the site idle time, or nothing would be quiet.
const THINKING: Duration = Duration::from_millis(20);
const RECOVERY: Duration = Duration::from_secs(1800);

#[derive(clap::Args)]
pub struct Arguments {
    /// Clients on each node. At peak load they save and open without a pause.
    #[arg(long, default_value_t = 8)]
    clients: usize,
    /// How long each fault lasts.
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    /// How often each fault is repeated.
    #[arg(long, default_value_t = 1)]
    repeats: usize,
    /// Small files for the empty node to copy.
    #[arg(long, default_value_t = 20_000)]
    files: u64,
    /// Further megabytes for it to copy, in large files.
    #[arg(long, default_value_t = 400)]
    megabytes: u64,
}

type Fault = fn(&Lab, &str) -> hawser_lab::Result<()>;

/// Each with what ends it.
const FAULTS: [(&str, Fault, Fault); 3] = [
    ("killed", Lab::kill, Lab::launch),
    ("paused", Lab::pause, Lab::resume),
    ("cut off", Lab::isolate, Lab::heal),
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Load {
    /// Clients on every node, without a pause.
    Peak,
    /// Clients on all nodes but the victim, who think between saves.
    Steady,
}

struct Office<'a> {
    lab: Lab,
    arguments: &'a Arguments,
    seeds: AtomicU64,
}

/// What some clients went through.
#[derive(Default)]
struct Experience {
    saves: Latencies,
    opens: Latencies,
    /// The seed of each file's last acknowledged save.
    saved: BTreeMap<PathBuf, u64>,
}

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let lab = Lab::up(&Topology::new([Site::new(SITE).nodes(3)]), Options::new(&run.hawser))?;
    let office = Office { lab, arguments, seeds: (run.seed >> 1).into() };
    let worst_ms = office.fail_over()?;
    let ratio = office.rebuild()?;
    ensure!(office.lab.crashed().is_empty(), "{:?} crashed", office.lab.crashed());
    println!("worst call on a surviving node: {worst_ms:.0} ms (target: at most 2000)");
    println!("save p99 during a rebuild: {ratio:.2} times quiet (target: at most 2)");
    Ok(())
}

impl Office<'_> {
    fn pick(&self, leader: bool) -> Result<String> {
        let current = self.lab.leader(SITE)?;
        Ok(self.lab.nodes(SITE).into_iter().find(|node| (*node == current) == leader).expect("three nodes"))
    }

    /// Returns the worst call, in milliseconds.
    fn fail_over(&self) -> Result<f64> {
        let (lab, length) = (&self.lab, Duration::from_secs(self.arguments.seconds));
        self.phase("no fault", &self.pick(false)?, Load::Peak, || {
            sleep(length);
            Ok(())
        })?;
        let mut worst_ms = 0f64;
        for (fate, begin, end) in FAULTS.repeat(self.arguments.repeats) {
            for (role, leader) in [("leader", true), ("follower", false)] {
                let victim = self.pick(leader)?;
                let felt = self.phase(&format!("{role} {fate}"), &victim, Load::Peak, || {
                    sleep(Duration::from_secs(1));
                    begin(lab, &victim)?;
                    sleep(length);
                    end(lab, &victim)?;
                    lab.wait_ready(SITE, RECOVERY)?;
                    sleep(Duration::from_secs(1));
                    Ok(())
                })?;
                worst_ms = worst_ms.max(felt.saves.quantile_ms(1.0)).max(felt.opens.quantile_ms(1.0));
            }
        }
        Ok(worst_ms)
    }

    /// Returns the p99 of saves during the rebuild, over that just before it.
    fn rebuild(&self) -> Result<f64> {
        let (lab, &Arguments { files, megabytes, .. }) = (&self.lab, self.arguments);
        let count = files + megabytes * 1_000_000 / LARGE_BYTES as u64;
        let first_seed = self.seeds.fetch_add(count, SeqCst);
        let path = |node: &str, file: u64| lab.mount(node).join(format!("archive/{}/{file}", file / 500));
        let content = |file| noise(first_seed + file, if file < files { SAVE_BYTES } else { LARGE_BYTES });
        stage("filling the tree", || {
            (0..count).into_par_iter().try_for_each(|file| {
                fs::create_dir_all(path(SITE, file).parent().expect("files are in directories"))?;
                Ok(fs::write(path(SITE, file), content(file))?)
            })
        })?;
        lab.settle(RECOVERY)?;

        // The node is already gone while it is quiet, so that the rebuild is the only difference.
        let victim = &self.pick(false)?;
        lab.wipe(victim)?;
        sleep(Duration::from_secs(3));
        let idle = || {
            sleep(Duration::from_secs(3 * self.arguments.seconds));
            Ok(())
        };
        let quiet = self.phase("quiet", victim, Load::Steady, idle)?;
        let rebuilding = self.phase("rebuilding", victim, Load::Steady, || {
            stage("rebuilding an empty node", || {
                lab.launch(victim)?;
                Ok(lab.wait_ready(victim, RECOVERY)?)
            })
        })?;
        // For comparison: how much of the difference is only that there are three nodes again.
        self.phase("rebuilt", victim, Load::Steady, idle)?;
        stage("reading it all on that node", || {
            (0..count).into_par_iter().try_for_each(|file| {
                ensure!(fs::read(path(victim, file))? == content(file), "file {file} is wrong at {victim}");
                Ok(())
            })
        })?;
        Ok(rebuilding.saves.quantile_ms(0.99) / quiet.saves.quantile_ms(0.99))
    }

    /// Runs clients for as long as `event` takes. Those on `victim` only add to the load.
    fn phase(
        &self,
        name: &str,
        victim: &str,
        load: Load,
        event: impl FnOnce() -> Result<()>,
    ) -> Result<Experience> {
        let (lab, done, started) = (&self.lab, &AtomicBool::new(false), Instant::now());
        let (mut all, mut nodes) = (Experience::default(), lab.nodes(SITE));
        nodes.retain(|node| load == Load::Peak || node != victim);
        let thinking = if load == Load::Peak { Duration::ZERO } else { THINKING };
        thread::scope(|scope| {
            let mut clients = Vec::new();
            for node in &nodes {
                for number in 0..self.arguments.clients {
                    let folder = PathBuf::from(format!("{node}-{number}"));
                    let client = scope.spawn(move || self.client(&lab.mount(node), &folder, thinking, done));
                    clients.extend((node != victim).then_some(client));
                }
            }
            let happened = event();
            done.store(true, SeqCst);
            if happened.is_err() {
                // Calls may be waiting for a majority.
                lab.kill(SITE)?;
                return happened;
            }
            for client in clients {
                let felt = client.join().expect("clients do not panic")?;
                all.saves.absorb(felt.saves);
                all.opens.absorb(felt.opens);
                all.saved.extend(felt.saved);
            }
            Ok(())
        })?;
        let seconds = started.elapsed().as_secs_f64();
        println!("{name:17}{seconds:5.1} s   save {}   open {}", all.saves, all.opens);
        for node in lab.nodes(SITE).iter().filter(|node| lab.is_running(node)) {
            for (path, seed) in &all.saved {
                ensure!(
                    fs::read(lab.mount(node).join(path))? == noise(*seed, SAVE_BYTES),
                    "{node} lost {path:?}"
                );
            }
        }
        Ok(all)
    }

    /// A save is timed whole, from open to close, though that is several calls.
    fn client(
        &self,
        mount: &Path,
        folder: &Path,
        thinking: Duration,
        done: &AtomicBool,
    ) -> Result<Experience> {
        let mut felt = Experience::default();
        fs::create_dir_all(mount.join(folder))?;
        for round in (0..).take_while(|_| !done.load(SeqCst)) {
            let (path, seed) =
                (folder.join((round % FILES_PER_CLIENT).to_string()), self.seeds.fetch_add(1, SeqCst));
            let bytes = noise(seed, SAVE_BYTES);
            felt.saves.time(|| write_durably(&mount.join(&path), &bytes))?;
            ensure!(felt.opens.time(|| fs::read(mount.join(&path)))? == bytes, "{path:?} is not as saved");
            felt.saved.insert(path, seed);
            sleep(thinking);
        }
        Ok(felt)
    }
}
