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

use super::{Office, SITE, content, rounded};
use crate::files;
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
    /// A few folders get most of the saves, from all nodes, and half of the saves replace a recent file.
    #[arg(long)]
    skewed: bool,
    /// A follower is paused for so many seconds from the start of each run, and the clients use the other two nodes.
    #[arg(long)]
    away: Option<u64>,
}

/// Each file of a client, with the path that its last bytes were made from.
type Saved = Vec<(PathBuf, PathBuf)>;

pub(super) fn run(office: &Office, arguments: &Arguments) -> Result<()> {
    let (present, third) = office.roles()?;
    let mut mounts = Vec::from(present.map(|(_, mount)| mount));
    mounts.extend(arguments.away.is_none().then(|| office.lab.mount(&third)));
    let mount = |client: usize| &mounts[client % mounts.len()];
    let (clients, length) = (0..arguments.clients, Duration::from_secs(arguments.seconds));
    for (run, &rate) in arguments.rates.iter().enumerate() {
        let folder = format!("crowd-{run}");
        clients
            .clone()
            .try_for_each(|client| fs::create_dir_all(mount(client).join(dir_of(&folder, client))))?;
        let before = Spent::so_far(&office.lab, SITE)?;
        let start = Instant::now() + LEAD_TIME;
        let (seed, span) = (office.seed, start..start + length);
        let crowd = Crowd { folder, clients: arguments.clients, skewed: arguments.skewed, rate, seed, span };
        let (done, answered_after) = std::thread::scope(|scope| {
            let absence = arguments.away.map(|it| (&third, start + Duration::from_secs(it)));
            let absence = absence.map(|(node, until)| scope.spawn(move || keep_away(office, node, until)));
            let done = each_at_once(clients.clone(), |client| {
                crowd.save_on_time(client, mount(client), |_, _| Ok(()))
            });
            let elapsed = start.elapsed().max(length);
            (done.map(|done| (done, elapsed)), absence.map(|it| it.join().expect("it does not panic")))
        });
        let (done, elapsed) = done?;

        let mut times = Latencies::default();
        done.iter().for_each(|(its_times, _)| times.absorb(its_times.clone()));
        let saves = times.count();
        let achieved = (saves as f64 / elapsed.as_secs_f64()).round();
        let verdict =
            if rate > 0.0 { at_most(rounded(times.quantile_ms(0.99)), 50.0) } else { String::new() };
        println!(
            "{} clients, {achieved} saves a second (asked {rate}): {times} {verdict}",
            arguments.clients
        );
        println!("  each took {}, on all nodes", Spent::so_far(&office.lab, SITE)?.for_each(saves, &before));
        if let Some(wait) = answered_after.transpose()? {
            let seconds = rounded(wait.as_secs_f64());
            println!("  the node that was away saved after {seconds} s {}", at_most(seconds, 5.0));
        }
        each_at_once(done.iter().enumerate(), |(client, (_, saved))| {
            let root = if arguments.away.is_some() { &office.lab.mount(&third) } else { mount(client + 1) };
            saved
                .iter()
                .try_for_each(|(path, source)| files::check(&root.join(path), &office.content(source)))
        })?;
    }
    println!("peak memory: {} MB", peak_memory_mb(&office.lab, SITE)?);
    Ok(())
}

/// A number below `count`, by Zipf's law.
fn mostly_low(count: usize, rng: &mut impl Rng) -> usize {
    ((count as f64 + 1.0).powf(rng.random()) as usize).clamp(1, count) - 1
}

/// Pauses a node, and returns how long its first save afterwards takes.
fn keep_away(office: &Office, node: &str, until: Instant) -> Result<Duration> {
    office.lab.pause(node)?;
    sleep(until.saturating_duration_since(Instant::now()));
    office.lab.resume(node)?;
    let back = Instant::now();
    write_durably(&office.lab.mount(node).join("note"), b"at work")?;
    Ok(back.elapsed())
}

/// A client's own directory.
pub fn dir_of(folder: &str, client: usize) -> PathBuf {
    format!("{folder}/team-{}/user-{client}", client / 20).into()
}

/// One run. Its clients' directories must exist.
pub struct Crowd {
    pub folder: String,
    pub clients: usize,
    pub skewed: bool,
    pub rate: f64,
    pub seed: u64,
    pub span: std::ops::Range<Instant>,
}

impl Crowd {
    /// Saves once in each of the client's gaps, at a random moment of it. `note` is told of each save once it has returned.
    pub fn save_on_time(
        &self,
        client: usize,
        mount: &Path,
        note: impl Fn(&Path, &Path) -> std::io::Result<()>,
    ) -> Result<(Latencies, Saved)> {
        let (mut times, mut saved) = (Latencies::default(), Saved::new());
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed.wrapping_add(client as u64));
        let gap = (self.rate > 0.0).then(|| Duration::from_secs_f64(self.clients as f64 / self.rate));
        loop {
            let due = match gap {
                Some(gap) => self.span.start + gap.mul_f64(times.count() as f64 + rng.random::<f64>()),
                None => self.span.start.max(Instant::now()),
            };
            if due >= self.span.end {
                return Ok((times, saved));
            }
            let owner = if self.skewed { mostly_low(self.clients, rng) } else { client };
            let source = dir_of(&self.folder, owner).join(format!("{client}-{}.dwg", times.count()));
            let path = match self.skewed && !saved.is_empty() && rng.random() {
                true => saved.remove(saved.len() - 1 - mostly_low(saved.len(), rng)).0,
                false => source.clone(),
            };
            let bytes = content(self.seed, &source);
            sleep(due.saturating_duration_since(Instant::now()));
            write_durably(&mount.join(&path), &bytes)?;
            times.push(due.elapsed());
            note(&path, &source)?;
            saved.push((path, source));
        }
    }
}
