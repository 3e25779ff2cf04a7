//! A whole office saving at once.
//!
//! Each client has its own timetable, and a save's time counts from when it was due. So a stall shows
//! in every save that it delayed, and not only in the one that met it.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Office, SITE, rounded};
use crate::measure::{Latencies, Spent, at_most, each_at_once, peak_memory_mb};
use crate::workload::write_durably;

/// For all clients to be waiting when the first save is due.
const LEAD_TIME: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[group(id = "crowd")]
pub struct Arguments {
    /// The clients in the crowd, spread over the nodes.
    #[arg(long, default_value_t = 600)]
    clients: usize,
    /// Its saves a second: one run at each rate. At 0, each client saves again at once.
    #[arg(long, value_delimiter = ',', default_value = "2000")]
    rates: Vec<f64>,
    /// How long each run lasts. At 2,000 a second the three nodes take 100 MB of disk a second.
    #[arg(long, default_value_t = 300)]
    seconds: u64,
}

pub(super) fn run(office: &Office, arguments: &Arguments) -> Result<()> {
    let mounts = Vec::from_iter(office.lab.nodes(SITE).iter().map(|node| office.lab.mount(node)));
    let mount = |client: usize| &mounts[client % mounts.len()];
    let (clients, length) = (0..arguments.clients, Duration::from_secs(arguments.seconds));
    for (run, &rate) in arguments.rates.iter().enumerate() {
        let dir = |client| PathBuf::from(format!("crowd-{run}/team-{}/user-{client}", client / 20));
        clients.clone().try_for_each(|client| fs::create_dir_all(mount(client).join(dir(client))))?;
        let before = Spent::so_far(&office.lab, SITE)?;
        let start = Instant::now() + LEAD_TIME;
        let gap = (rate > 0.0).then(|| Duration::from_secs_f64(arguments.clients as f64 / rate));
        let done = each_at_once(clients.clone(), |client| {
            let rng = ChaCha8Rng::seed_from_u64(office.seed.wrapping_add(client as u64));
            save_on_time(office, mount(client), &dir(client), start..start + length, gap, rng)
        })?;
        let elapsed = start.elapsed().max(length);

        let (mut times, mut saves) = (Latencies::default(), 0);
        done.iter().for_each(|(its_times, _)| times.absorb(its_times.clone()));
        done.iter().for_each(|(_, paths)| saves += paths.len());
        let achieved = (saves as f64 / elapsed.as_secs_f64()).round();
        let verdict = gap.map(|_| at_most(rounded(times.quantile_ms(0.99)), 50.0)).unwrap_or_default();
        println!(
            "{} clients, {achieved} saves a second (asked {rate}): {times} {verdict}",
            arguments.clients
        );
        println!("  each took {}, on all nodes", Spent::so_far(&office.lab, SITE)?.for_each(saves, &before));
        each_at_once(done.iter().enumerate(), |(client, (_, paths))| {
            paths.iter().try_for_each(|path| office.check(mount(client + 1), path))
        })?;
    }
    println!("peak memory: {} MB", peak_memory_mb(&office.lab, SITE)?);
    Ok(())
}

/// Saves once in each `gap`, at a random moment of it.
fn save_on_time(
    office: &Office,
    mount: &Path,
    dir: &Path,
    span: std::ops::Range<Instant>,
    gap: Option<Duration>,
    mut rng: impl Rng,
) -> Result<(Latencies, Vec<PathBuf>)> {
    let (mut times, mut paths) = (Latencies::default(), Vec::new());
    loop {
        let path = dir.join(format!("{}.dwg", paths.len()));
        let bytes = office.content(&path);
        let due = match gap {
            Some(gap) => span.start + gap.mul_f64(paths.len() as f64 + rng.random::<f64>()),
            None => span.start.max(Instant::now()),
        };
        if due >= span.end {
            return Ok((times, paths));
        }
        sleep(due.saturating_duration_since(Instant::now()));
        write_durably(&mount.join(&path), &bytes)?;
        times.push(due.elapsed());
        paths.push(path);
    }
}
