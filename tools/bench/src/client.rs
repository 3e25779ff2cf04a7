//! The work of `local` and `fast-links`, for a fleet whose nodes are on separate machines. Each machine needs the same seed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::catch_up::people;
use crate::fast_links::work::Kind;
use crate::files;
use crate::local::crowd::{Crowd, dir_of};
use crate::local::{content, save_in_turns};
use crate::measure::{Latencies, each_at_once};

const CHECKERS: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    mount: PathBuf,
    /// The folder in which to work.
    folder: String,
    #[command(subcommand)]
    part: Part,
}

#[derive(clap::Subcommand)]
enum Part {
    /// One client saves files of 16 KB, in turn with a directory on the plain disk.
    Save { plain: PathBuf, files: usize },
    /// Makes the directories for a crowd of so many.
    Desks { clients: usize },
    /// The clients numbered from `first` to before `end`, of a crowd of so many.
    Crowd {
        first: usize,
        end: usize,
        clients: usize,
        /// Each save is added to this file as soon as it has returned.
        record: PathBuf,
        #[arg(long)]
        seconds: u64,
        /// Of the whole crowd. At 0, each client saves again at once.
        #[arg(long, default_value_t = 0.0)]
        rate: f64,
        #[arg(long)]
        skewed: bool,
    },
    /// Compares every byte of the saves in a crowd's record.
    Check { record: PathBuf },
    /// One step with a backlog of so many units.
    Backlog { step: Step, kind: Kind, units: usize },
    /// People save and open files until the standard input ends.
    People,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// Writes what both sites have beforehand.
    Prepare,
    Work,
    Check,
}

pub fn run(seed: u64, Arguments { mount, folder, part }: Arguments) -> Result<()> {
    let root = mount.join(&folder);
    match part {
        Part::Save { plain, files } => {
            let paths = Vec::from_iter((0..files).map(|file| PathBuf::from(format!("{folder}/{file}.dwg"))));
            [plain.join(&folder), root].iter().try_for_each(fs::create_dir_all)?;
            let [plain, ours] = save_in_turns(seed, [&plain, &mount], &paths)?;
            paths.iter().try_for_each(|path| files::check(&mount.join(path), &content(seed, path)))?;
            println!("{ours}, plain disk {plain}");
        }
        Part::Desks { clients } => {
            (0..clients).try_for_each(|client| fs::create_dir_all(mount.join(dir_of(&folder, client))))?;
        }
        Part::Crowd { first, end, clients, record, seconds, rate, skewed } => {
            ensure!(first < end && end <= clients, "those are not clients of that crowd");
            let (start, length) = (Instant::now(), Duration::from_secs(seconds));
            let crowd = Crowd { folder, clients, skewed, rate, seed, span: start..start + length };
            let record = File::options().create(true).append(true).open(record)?;
            let note = |path: &Path, source: &Path| {
                (&record).write_all(format!("{}\t{}\n", path.display(), source.display()).as_bytes())
            };
            let mut times = Latencies::default();
            for (its_times, _) in each_at_once(first..end, |client| crowd.save_on_time(client, &mount, note))?
            {
                times.absorb(its_times);
            }
            let rate = times.count() as f64 / start.elapsed().max(length).as_secs_f64();
            println!("{rate:.0} saves a second, {times}");
        }
        Part::Check { record } => {
            let record = fs::read_to_string(record)?;
            let saves = record.lines().map(|line| line.split_once('\t').context("that is no record"));
            let latest = Vec::from_iter(saves.collect::<Result<BTreeMap<_, _>>>()?);
            let check = |(path, source): &(&str, &str)| {
                files::check(&mount.join(path), &content(seed, source.as_ref()))
            };
            each_at_once(latest.chunks(latest.len() / CHECKERS + 1), |some| some.iter().try_for_each(check))?;
            println!("{} files are right", latest.len());
        }
        Part::Backlog { step, kind, units } => {
            let work = kind.make(seed, units);
            match step {
                Step::Prepare => files::write_all(&root, &work.before)?,
                Step::Work => work.carry_out(&root, |new| files::write_all(&root, new))?,
                Step::Check => {
                    files::check_all(&root, &work.after)?;
                    println!("{} files are right", work.after.len());
                }
            }
        }
        Part::People => {
            let (stop, old) =
                (AtomicBool::new(false), [(format!("{folder}.txt").into(), b"notice".to_vec())]);
            files::write_all(&mount, &old.clone().into())?;
            let experience = std::thread::scope(|scope| {
                scope.spawn(|| {
                    let _ = io::copy(&mut io::stdin(), &mut io::sink());
                    stop.store(true, Relaxed);
                });
                people::work(&mount, &folder, &old, &stop)
            })?;
            experience.check(&mount)?;
            println!("saves {}, opens {}", experience.saves, experience.opens);
        }
    }
    Ok(())
}
