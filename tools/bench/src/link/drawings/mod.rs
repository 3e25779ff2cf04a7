//! A backlog of files that are compressed inside, four in five of them edits, against its floor.

pub mod made;
pub mod repository;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Result, ensure};
use hawser_lab::{Link, Site};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{SHORE, VESSEL, crossing_seconds};
use crate::Run;
use crate::files::{self, Files, MB};
use crate::floor::{self, Change};
use crate::measure::{each_at_once, peak_memory_mb, poll, processor_seconds};
use crate::testbed::{PATIENCE, System, Testbed};
use crate::workload::Program;

/// Names all formats in one backlog.
const TOGETHER: &str = "together";

/// Names one large made-up file.
const ARCHIVE: &str = "archive";

#[derive(clap::Args)]
pub struct Arguments {
    /// Git repositories whose histories have such files. Without any, archives are made with `zip` and `gzip`.
    repositories: Vec<PathBuf>,
    /// Sends only these, as new files: soundings or photographs, say.
    #[arg(long, num_args = 1.., conflicts_with_all = ["repositories", "only"])]
    new: Vec<PathBuf>,
    /// The most of each format.
    #[arg(long, default_value_t = 12)]
    megabytes: usize,
    /// Which backlogs to send: formats by name, `together`, or one large `archive`. By default each format, and then all together.
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    /// The vessel's link.
    #[arg(long, default_value_t = 2.0)]
    mbit: f64,
    #[arg(long, default_value_t = 600)]
    round_trip_ms: u64,
    #[arg(long, default_value_t = 1.0)]
    loss_percent: f64,
    /// How long the link stays cut after the last save, which is time to prepare.
    #[arg(long, default_value_t = 0)]
    idle_seconds: u64,
    /// The office saves, and not the vessel.
    #[arg(long)]
    from_shore: bool,
    /// Sends all backlogs at once, each in its own fleet. That is quicker, but they share the processor.
    #[arg(long)]
    at_once: bool,
}

/// One file's part in a backlog.
#[derive(Clone)]
pub struct Save {
    pub path: PathBuf,
    pub old: Option<Vec<u8>>,
    pub new: Vec<u8>,
}

impl Save {
    /// Makes it under `root`. Saves take three programs in turn, by their `number`.
    pub fn make(&self, root: &Path, number: usize) -> Result<()> {
        let (path, programs) = (root.join(&self.path), [Program::Word, Program::Atomic, Program::Script]);
        let program = if self.old.is_some() { programs[number % programs.len()] } else { Program::Script };
        fs::create_dir_all(path.parent().expect("it is under the root"))?;
        Ok(program.save(&path, &self.new, 0..self.new.len())?)
    }
}

/// The files as they are before `saves`.
pub fn before(saves: &[Save]) -> Files {
    saves.iter().filter_map(|it| Some((it.path.clone(), it.old.clone()?))).collect()
}

/// The files as they are afterwards.
pub fn after(saves: &[Save]) -> Files {
    saves.iter().map(|it| (it.path.clone(), it.new.clone())).collect()
}

type ByFormat = BTreeMap<&'static str, Vec<Save>>;

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let (rng, most_bytes) = (&mut ChaCha8Rng::seed_from_u64(run.seed), arguments.megabytes * MB);
    let formats = match arguments.repositories.as_slice() {
        _ if arguments.only == [ARCHIVE] => [(ARCHIVE, vec![made::archive(most_bytes, rng)?])].into(),
        [] if !arguments.new.is_empty() => {
            let read = |path: &PathBuf| {
                Ok(Save {
                    path: path.file_name().unwrap_or_default().into(),
                    old: None,
                    new: fs::read(path)?,
                })
            };
            [("new", arguments.new.iter().map(read).collect::<Result<_>>()?)].into()
        }
        [] => made::saves(most_bytes, rng)?,
        repositories => repository::saves(repositories, most_bytes, rng)?,
    };
    let together = (TOGETHER, formats.values().flatten().cloned().collect::<Vec<_>>());
    let is_chosen = |name: &str| arguments.only.is_empty() || arguments.only.iter().any(|it| it == name);
    let mut backlogs =
        Vec::from_iter(formats.into_iter().chain(arguments.new.is_empty().then_some(together)));
    backlogs.retain(|(name, saves)| is_chosen(name) && !saves.is_empty());
    ensure!(!backlogs.is_empty(), "there are no edits of such files");
    backlogs.iter_mut().for_each(|(_, saves)| saves.sort_by(|a, b| a.path.cmp(&b.path)));

    let floors = each_at_once(&backlogs, |(name, saves)| {
        // `zstd -19` would take a quarter of an hour to find that it cannot shrink a gigabyte of this.
        if *name == ARCHIVE {
            return Ok(saves[0].new.len() as u64);
        }
        let change = |it: &Save| Change { old: it.old.clone().unwrap_or_default(), new: it.new.clone() };
        floor::compressed_bytes(saves.iter().map(change))
    })?;
    let rows = Vec::from_iter(backlogs.iter().zip(floors));
    for rows in rows.chunks(if arguments.at_once { rows.len() } else { 1 }) {
        let lines = each_at_once(rows, |((name, saves), floor)| {
            Ok(format!("{name}: {}", send(run, arguments, saves, *floor)?))
        })?;
        lines.iter().for_each(|line| println!("{line}"));
    }
    Ok(())
}

fn send(run: &Run, arguments: &Arguments, saves: &[Save], floor_bytes: u64) -> Result<String> {
    let link = Link::new(arguments.mbit, arguments.round_trip_ms, arguments.loss_percent);
    let bed = Testbed::start_in_port(run, vec![Site::new(SHORE), Site::new(VESSEL).link(link)])?;
    let (from, to) = if arguments.from_shore { (SHORE, VESSEL) } else { (VESSEL, SHORE) };
    let before = before(saves);
    files::write_all(&bed.root(from), &before)?;
    bed.leave_port()?;

    bed.lab.cut(VESSEL)?;
    if bed.system == System::Hawser {
        // Saves count as a backlog only if the link has ended.
        poll(PATIENCE, || Ok(bed.lab.status(from)?.peers.iter().all(|peer| !peer.connected)))?;
    }
    saves.iter().enumerate().try_for_each(|(number, save)| save.make(&bed.root(from), number))?;
    bed.prepare()?;
    thread::sleep(Duration::from_secs(arguments.idle_seconds));
    let catch_up = || bed.cost(|| bed.heal().and_then(|()| bed.deliver(from)));
    let (cost, loads) = bed.watch_link(to, arguments.mbit, Duration::from_secs(1), catch_up)?;
    println!("tenths of the link in use, each second: {loads}");
    files::check_all(&bed.root(to), &after(saves))?;

    let floor_seconds = crossing_seconds(floor_bytes as usize, arguments.mbit);
    let mut line = format!(
        "{} edits and {} new files of {:.1} MB; floor {:.1} MB, {floor_seconds:.0} s; wire {:.2} floors; {:.1} s, {:.2} floors",
        before.len(),
        saves.len() - before.len(),
        saves.iter().map(|it| it.new.len()).sum::<usize>() as f64 / 1e6,
        floor_bytes as f64 / 1e6,
        cost.wire_bytes as f64 / floor_bytes as f64,
        cost.seconds,
        cost.seconds / floor_seconds,
    );
    if bed.system == System::Hawser {
        let [sender, receiver] = [from, to].map(|site| processor_seconds(&bed.lab, site));
        let memory = peak_memory_mb(&bed.lab, from)?;
        line += &format!("; processor {:.0} s and {:.0} s, sender's memory {memory} MB", sender?, receiver?);
    }
    Ok(line)
}
