//! Everyday commands on a source tree: on the plain disk, through bindfs, on GlusterFS, and on three nodes of Hawser.
//!
//! bindfs shows what FUSE itself costs. The systems take turns, each turn has new data, and every answer is checked.
//! Hawser is used through a follower. `TMPDIR` chooses the disk.

mod peers;
mod share;

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hawser_lab::{Lab, Options, Site, Topology};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::peers::Mounted;
use crate::Run;
use crate::measure::Latencies;
use crate::workload::write_durably;

const SITE: &str = "office";
const FILES_PER_DIRECTORY: usize = 30;

#[derive(clap::Args)]
pub struct Arguments {
    /// The columns.
    #[arg(value_enum, default_values = ["plain", "bindfs", "glusterfs", "hawser"])]
    systems: Vec<System>,
    /// The size of the tree.
    #[arg(long, default_value_t = 3000)]
    files: usize,
    /// How many turns each system has.
    #[arg(long, default_value_t = 3)]
    turns: usize,
    /// Meanwhile a program on each of Hawser's other nodes saves ten files a second.
    #[arg(long)]
    busy: bool,
    /// Goes through Samba instead, with a folder of this many files among the rest. Only for `plain` and `hawser`.
    #[arg(long, value_name = "ENTRIES")]
    samba: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum System {
    Plain,
    Bindfs,
    Glusterfs,
    Hawser,
}

/// Each row's times, by system.
#[derive(Default)]
struct Table(Vec<(&'static str, [Latencies; 4])>);

impl Table {
    fn time<T>(&mut self, row: &'static str, system: System, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.cell(row, system).time(work).with_context(|| format!("{row} on {system:?}"))
    }

    fn cell(&mut self, row: &'static str, system: System) -> &mut Latencies {
        let at = self.0.iter().position(|(name, _)| *name == row).unwrap_or_else(|| {
            self.0.push((row, Default::default()));
            self.0.len() - 1
        });
        &mut self.0[at].1[system as usize]
    }

    fn print(&self, systems: &[System]) {
        let line = |name: &str, cell: &dyn Fn(&System) -> String| {
            println!("{name:24}{}", String::from_iter(systems.iter().map(|it| format!("{:>17}", cell(it)))))
        };
        line("seconds: median (worst)", &|system| format!("{system:?}"));
        for (name, times) in &self.0 {
            line(name, &|system| {
                let [median, worst] = [0.5, 1.0].map(|it| times[*system as usize].quantile_ms(it) / 1e3);
                format!("{median:.3} ({worst:.2})")
            });
        }
    }
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let office = Site::new(SITE).nodes(3);
    let topology = if arguments.samba.is_some() { share::with_desk(office) } else { Topology::new([office]) };
    let lab = Lab::up(&topology, Options::new(&run.hawser))?;
    let (leader, mut others) = (lab.leader(SITE)?, lab.nodes(SITE));
    let node = others.remove(usize::from(others[0] == leader));
    let (mut table, mut random) = (Table::default(), ChaCha8Rng::seed_from_u64(run.seed));
    let mount = |system: &System| Mounted::new(*system, &lab, &node, scratch.path());
    let mounts = arguments.systems.iter().map(mount).collect::<Result<Vec<_>>>()?;
    let shares =
        arguments.samba.map(|entries| share::Shares::new(&lab, &node, &mounts, entries)).transpose()?;

    let mut take_turns = || {
        for turn in 0..arguments.turns {
            let work = Work::new(scratch.path(), turn, arguments.files, &mut random)?;
            for mount in &mounts {
                match &shares {
                    Some(shares) => shares.take_turn(&work, mount.system, &mut table)?,
                    None => work.take_turn(mount, &mut table)?,
                }
            }
        }
        anyhow::Ok(())
    };
    let is_over = AtomicBool::new(!arguments.busy);
    thread::scope(|scope| {
        let savers = Vec::from_iter(others.iter().map(|it| scope.spawn(|| keep_saving(&lab, it, &is_over))));
        let outcome = take_turns();
        is_over.store(true, Relaxed);
        savers.into_iter().try_for_each(|saver| saver.join().expect("no panic")).and(outcome)
    })?;
    ensure!(lab.crashed().is_empty(), "these nodes crashed: {:?}", lab.crashed());
    table.print(&arguments.systems);
    Ok(())
}

fn keep_saving(lab: &Lab, node: &str, is_over: &AtomicBool) -> Result<()> {
    let dir = lab.mount(node).join(node);
    fs::create_dir(&dir)?;
    for count in (0u64..).take_while(|_| !is_over.load(Relaxed)) {
        write_durably(&dir.join((count % 50).to_string()), &count.to_be_bytes().repeat(2048))?;
        thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}

/// One turn's data.
struct Work {
    name: String,
    /// It has `tree` and `tree.tar`.
    source: PathBuf,
    files: usize,
    large: Vec<u8>,
}

impl Work {
    fn new(scratch: &Path, turn: usize, files: usize, random: &mut ChaCha8Rng) -> Result<Self> {
        let name = format!("turn-{turn}");
        let source = scratch.join(&name);
        for file in 0..files {
            let dir = file / FILES_PER_DIRECTORY;
            let dir = source.join(format!("tree/part-{}/unit-{}", dir / 10, dir % 10));
            // From 0.7 to 44 KB, and 12 on average.
            let lines = 16 << (random.next_u32() % 7);
            let text =
                (0..lines).map(|line| format!("static const long k{line} = 0x{:016x};\n", random.next_u64()));
            fs::create_dir_all(&dir)?;
            fs::write(dir.join(format!("{file}.h")), String::from_iter(text) + "// the end\n")?;
        }
        shell(&source, "tar cf tree.tar tree")?;
        let mut large = vec![0; 320 << 20];
        random.fill_bytes(&mut large);
        Ok(Self { name, source, files, large })
    }

    fn take_turn(&self, mount: &Mounted, table: &mut Table) -> Result<()> {
        let (system, dir) = (mount.system, mount.top.join(&self.name));
        fs::create_dir(&dir)?;
        let mut step = |row, command: &str, lines: usize| {
            let said = table.time(row, system, || shell(&dir, command))?;
            let found = said.lines().filter(|line| line.contains(".h")).count();
            ensure!(found == lines, "{row} on {system:?} named {found} files");
            Ok(())
        };
        let source = self.source.display();
        step("tar x", &format!("tar xf '{source}/tree.tar'"), 0)?;
        step("ls -lR", "ls -lR tree", self.files)?;
        step("grep -r", "grep -r 'the end' tree", self.files)?;
        step("cp -a", "cp -a tree copy", 0)?;
        shell(&dir, &format!("diff -r copy '{source}/tree' && git init -q"))?;
        step("rm -rf", "rm -rf copy", 0)?;
        step("git add", "git add tree", 0)?;
        step("git status", "git status --porcelain", self.files)?;

        let (first, rest) = self.large.split_at(64 << 20);
        for (row, bytes, piece) in
            [("64 MiB by 4 KiB", first, 4 << 10), ("256 MiB by 128 KiB", rest, 128 << 10)]
        {
            let path = dir.join(format!("large-{piece}"));
            write_durably(&path, bytes)?;
            table.time(row, system, || {
                let (mut file, mut read) = (File::open(&path)?, vec![0; piece]);
                bytes.chunks(piece).try_for_each(|expected| {
                    file.read_exact(&mut read)?;
                    ensure!(read == expected, "wrong bytes");
                    Ok(())
                })
            })?;
            fs::remove_file(path)?;
        }
        Ok(())
    }
}

fn shell(dir: &Path, command: &str) -> Result<String> {
    output_of(Command::new("sh").args(["-ec", command]).current_dir(dir))
}

fn output_of(command: &mut Command) -> Result<String> {
    let done = command.output().with_context(|| format!("{command:?}; try scripts/install-bench-tools"))?;
    let [said, complaint] = [&done.stdout, &done.stderr].map(|it| String::from_utf8_lossy(it));
    ensure!(done.status.success(), "{command:?} failed: {complaint}{}", said.lines().last().unwrap_or(""));
    Ok(said.into_owned())
}
