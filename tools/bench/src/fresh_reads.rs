//! What it costs to keep reads fresh on every node of a site: quietly, flat out, and as nodes fail.
//!
//! Clients on all three nodes open and save the same few popular files. Every read is checked against
//! the last save that had returned when it began.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};
use hawser_lab::{Lab, Options, Site, Topology};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Zipf};

use crate::Run;
use crate::measure::{Latencies, stage};

const SITE: &str = "office";
const FILES: usize = 1000;
const FILE_BYTES: usize = 16 << 10;
const THINKING: Duration = Duration::from_millis(5);
const RECOVERY: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Arguments {
    /// How long each phase lasts.
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Clients on each node.
    #[arg(long, default_value_t = 4)]
    clients: usize,
    /// The share of calls that are saves, in percent.
    #[arg(long, default_value_t = 5)]
    saves: u32,
}

struct Office<'a> {
    lab: Lab,
    arguments: &'a Arguments,
    /// For each file, the number of its last acknowledged save, and the right to make the next.
    files: Vec<(AtomicU64, Mutex<()>)>,
    seeds: AtomicU64,
}

type Fault = fn(&Lab, &str) -> hawser_lab::Result<()>;

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let lab = Lab::up(&Topology::new([Site::new(SITE).nodes(3)]), Options::new(&run.hawser))?;
    let files = (0..FILES).map(|_| Default::default()).collect();
    let office = Office { lab, arguments, files, seeds: run.seed.into() };
    let (lab, nodes) = (&office.lab, office.lab.nodes(SITE));
    stage("filling the tree", || {
        for path in (0..FILES).map(|file| lab.mount(SITE).join(path_of(file))) {
            fs::create_dir_all(path.parent().expect("files are in directories"))?;
            fs::write(path, [0; FILE_BYTES])?;
        }
        Ok(())
    })?;

    office.phase("steady", &nodes, THINKING, || Ok(()))?;
    office.phase("flat out", &nodes, Duration::ZERO, || Ok(()))?;
    let faults: [(&str, Fault, Fault); 2] =
        [("killed", Lab::kill, Lab::launch), ("paused", Lab::pause, Lab::resume)];
    for (fate, fail, restore) in faults {
        for role in ["follower", "leader"] {
            let leader = lab.leader(SITE)?;
            let victim =
                nodes.iter().find(|node| (**node == leader) == (role == "leader")).expect("three nodes");
            let survivors: Vec<_> = nodes.iter().filter(|node| *node != victim).cloned().collect();
            office.phase(&format!("{role} {fate}"), &survivors, THINKING, || Ok(fail(lab, victim)?))?;
            restore(lab, victim)?;
            lab.wait_ready(SITE, RECOVERY)?;
        }
    }
    Ok(())
}

/// Three directories deep.
fn path_of(file: usize) -> PathBuf {
    format!("hulls/h-{}/deck-{}/{file}.dwg", file % 10, file / 10 % 10).into()
}

impl Office<'_> {
    /// Runs clients on `nodes`, with `event` half-way.
    fn phase(
        &self,
        name: &str,
        nodes: &[String],
        thinking: Duration,
        event: impl Fn() -> Result<()>,
    ) -> Result<()> {
        let (done, half) = (&AtomicBool::new(false), Duration::from_secs(self.arguments.seconds) / 2);
        let (mut opens, mut saves) = (Latencies::default(), Latencies::default());
        thread::scope(|scope| {
            let mounts = nodes.iter().flat_map(|node| vec![self.lab.mount(node); self.arguments.clients]);
            let clients: Vec<_> =
                mounts.map(|mount| scope.spawn(move || self.client(&mount, thinking, done))).collect();
            sleep(half);
            let happened = event();
            sleep(half);
            done.store(true, SeqCst);
            for client in clients {
                let (its_opens, its_saves) = client.join().expect("clients do not panic")?;
                opens.absorb(its_opens);
                saves.absorb(its_saves);
            }
            happened
        })?;
        println!("{name:16} open {opens}   save {saves}");
        Ok(())
    }

    fn client(&self, mount: &Path, thinking: Duration, done: &AtomicBool) -> Result<(Latencies, Latencies)> {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seeds.fetch_add(1, SeqCst));
        let popularity = Zipf::new(FILES as f64, 1.0)?;
        let (mut opens, mut saves, mut bytes) = (Latencies::default(), Latencies::default(), [0; FILE_BYTES]);
        while !done.load(SeqCst) {
            let file = popularity.sample(&mut rng) as usize - 1;
            let (path, (acknowledged, turn)) = (mount.join(path_of(file)), &self.files[file]);
            if rng.random_ratio(self.arguments.saves, 100)
                && let Ok(_turn) = turn.try_lock()
            {
                let number = acknowledged.load(SeqCst) + 1;
                rng.fill_bytes(&mut bytes);
                bytes[..8].copy_from_slice(&number.to_le_bytes());
                saves.time(|| {
                    let mut file = File::options().write(true).open(&path)?;
                    file.write_all(&bytes).and_then(|()| file.sync_all())
                })?;
                acknowledged.store(number, SeqCst);
            } else {
                let (at_least, mut number) = (acknowledged.load(SeqCst), [0; 8]);
                opens.time(|| File::open(&path)?.read_exact_at(&mut number, 0))?;
                let number = u64::from_le_bytes(number);
                ensure!(
                    number >= at_least,
                    "{} showed save {number} after {at_least} had returned",
                    path.display()
                );
            }
            sleep(thinking);
        }
        Ok((opens, saves))
    }
}
