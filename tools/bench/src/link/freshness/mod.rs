//! How long a small save takes to be readable elsewhere, whatever else the links are carrying.

mod link_up;
mod manners;

use std::fs;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::VESSEL;
use crate::Run;
use crate::files::{self, KB, MB, noise};
use crate::measure::{Latencies, at_most, each_at_once};
use crate::testbed::{System, Testbed, firm};

const PRIMARY: &str = "office1";
const AUTHOR: &str = "office2";

/// Each with its target at the 95th percentile, in seconds.
const READERS: [(&str, f64); 2] = [("office3", 1.0), (VESSEL, 5.0)];

const SAVE_BYTES: usize = 20 * KB;

/// Time for the backlog's names to arrive, and for its bytes to fill every queue.
const HEAD_START: Duration = Duration::from_secs(30);

/// A save that has not arrived by then is counted as taking this long.
const GIVE_UP: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Arguments {
    /// Saves in each situation, about one a second.
    #[arg(long, default_value_t = 100)]
    saves: usize,
    /// The size of the large file, and of the backlog. Each must outlast the saves.
    #[arg(long, default_value_t = 3000)]
    megabytes: usize,
    /// The size of each file in the backlog.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(1..))]
    backlog_file_kb: u16,
    /// The backlog in each direction when a vessel returns, in files of 16 KB.
    #[arg(long, default_value_t = 60)]
    return_megabytes: usize,
    /// The length of a long log from the shore. The vessel's is a tenth of it.
    #[arg(long, default_value_t = 200_000)]
    entries: usize,
    /// Makes the long log of changes to attributes instead of saves, which is several times as quick. Their entries are about as long.
    #[arg(long)]
    attributes: bool,
    /// What else is going on.
    #[arg(long, value_enum, num_args = 1.., default_values = ["quiet", "primary-cut-off", "large-file", "backlog", "return", "return-behind-log", "work-behind-log"])]
    situations: Vec<Situation>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Situation {
    Quiet,
    PrimaryCutOff,
    /// The same site has just saved one large file.
    LargeFile,
    /// It has just saved as much in many files.
    Backlog,
    /// A vessel's link has just come up, with a backlog of content each way.
    Return,
    /// And a long log before that.
    ReturnBehindLog,
    /// The same, with saves in folders that the log makes or moves, by replacement, and in answer to the other end's.
    WorkBehindLog,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let lines = each_at_once(&arguments.situations, |&situation| measure(run, arguments, situation))?;
    lines.into_iter().flatten().for_each(|line| println!("{line}"));
    Ok(())
}

fn measure(run: &Run, arguments: &Arguments, situation: Situation) -> Result<Vec<String>> {
    if matches!(situation, Situation::Return | Situation::ReturnBehindLog | Situation::WorkBehindLog) {
        return link_up::measure(run, arguments, situation);
    }
    let bed = Testbed::start(run, firm(3, 1, 2.0))?;
    let (root, bytes) = (bed.root(AUTHOR), arguments.megabytes * MB);
    let file_bytes = usize::from(arguments.backlog_file_kb) * KB;
    bed.follow(AUTHOR)?;
    match situation {
        Situation::Quiet | Situation::Return | Situation::ReturnBehindLog | Situation::WorkBehindLog => {}
        Situation::PrimaryCutOff => bed.lab.cut(PRIMARY)?,
        Situation::LargeFile => fs::write(root.join("large"), noise(run.seed, bytes))?,
        Situation::Backlog => (0..bytes / file_bytes).into_par_iter().try_for_each(|n| {
            fs::write(root.join(format!("backlog-{n}")), noise(run.seed ^ n as u64, file_bytes))
        })?,
    }
    let behind = matches!(situation, Situation::LargeFile | Situation::Backlog);
    sleep(if behind { HEAD_START } else { Duration::ZERO });

    let times = save_and_watch(&bed, AUTHOR, READERS.map(|(site, _)| site), !run.seed, arguments.saves)?;
    let mut lines = Vec::new();
    for ((site, target), times) in READERS.into_iter().zip(times) {
        if behind && run.system == System::Hawser {
            ensure!(
                bed.lab.status(site)?.incoming_bytes > 0,
                "{site} ran out of backlog: give more megabytes"
            );
        }
        let [p50, p95, max] = [0.5, 0.95, 1.0].map(|share| times.quantile_ms(share) / 1e3);
        lines.push(format!(
            "{situation:?}, at {site}: p50 {p50:.2} max {max:.2} p95 {p95:.2} s {}",
            at_most(p95, target)
        ));
    }
    Ok(lines)
}

/// For each reader, the times from the return of a save until it can be read there.
fn save_and_watch<const N: usize>(
    bed: &Testbed,
    author: &str,
    readers: [&str; N],
    seed: u64,
    saves: usize,
) -> Result<[Latencies; N]> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    thread::scope(|scope| {
        let mut watchers = Vec::new();
        for n in 0..saves {
            let (name, bytes) = (format!("note-{n}-by-{author}"), noise(rng.random(), SAVE_BYTES));
            fs::write(bed.root(author).join(&name), &bytes)?;
            watchers.push(readers.map(|site| {
                let (path, bytes) = (bed.root(site).join(&name), bytes.clone());
                scope.spawn(move || files::arrival(&path, &bytes, GIVE_UP))
            }));
            sleep(Duration::from_millis(rng.random_range(500..1500)));
        }
        let (mut times, mut in_order) =
            (readers.map(|_| Latencies::default()), readers.map(|_| String::new()));
        for (reader, watcher) in watchers.into_iter().flat_map(|pair| pair.into_iter().enumerate()) {
            let time = watcher.join().expect("no panic")?.unwrap_or(GIVE_UP);
            in_order[reader] += &format!(" {:.1}", time.as_secs_f64());
            times[reader].push(time);
        }
        for (reader, seconds) in readers.iter().zip(in_order) {
            println!("Seconds for each save, {author} to {reader}:{seconds}");
        }
        Ok(times)
    })
}
