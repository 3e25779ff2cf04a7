//! Runs the simulator by hand.

mod workers;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;
use hawser_sim::World;
use hawser_sim::history::{History, PRIMARY, Step};
use hawser_sim::shown::{Node, describe};
use workers::Totals;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Checks Hawser's promises in simulated fleets.
#[derive(Parser)]
enum Arguments {
    /// Runs a range of seeds on all cores, and prints each failure as a shrunk history.
    Run {
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many seeds to run.
        #[arg(long, default_value_t = 3000)]
        seeds: u64,
        /// Stop after this many failures.
        #[arg(long, default_value_t = 1)]
        failures: usize,
    },
    /// One core's share of `run`.
    #[command(hide = true)]
    Work { from: u64, until: u64, stride: usize },
    /// Runs a history from a file, and prints the tree that the fleet settles on, or the shrunk failure.
    Replay {
        /// A failure as `run` printed it.
        file: PathBuf,
        /// First prints each step, the entries that it logs, and what it changes at any site.
        #[arg(long)]
        trace: bool,
    },
    /// Writes real messages and entries as files, for a fuzzer to start from.
    Corpus {
        /// Where.
        directory: PathBuf,
    },
}

fn main() -> anyhow::Result<ExitCode> {
    match Arguments::parse() {
        Arguments::Run { from, seeds, failures } => {
            let Totals { tally, failures: failed } =
                workers::supervise(from..from.saturating_add(seeds), failures)?;
            if failed == 0 {
                print!("{}", tally);
            }
            println!("{} passed, {failed} failed", tally.seeds());
            Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
        }
        Arguments::Work { from, until, stride } => {
            workers::work(from..until, stride).map(|()| ExitCode::SUCCESS)
        }
        Arguments::Corpus { directory } => {
            std::fs::create_dir_all(&directory)?;
            for (index, bytes) in hawser_sim::hostile::corpus().iter().enumerate() {
                std::fs::write(directory.join(format!("start-{index}")), bytes)?;
            }
            Ok(ExitCode::SUCCESS)
        }
        Arguments::Replay { file, trace } => {
            let text =
                std::fs::read_to_string(&file).with_context(|| format!("reading {}", file.display()))?;
            let history: History = text.parse()?;
            if trace {
                print_steps(&history)?;
            }
            match hawser_sim::replay(&history) {
                Ok(world) => println!("{}", world.shown(PRIMARY)),
                Err(violation) => {
                    std::panic::set_hook(Box::new(|_| {}));
                    let (history, violation) = hawser_sim::shrink(history, violation);
                    println!("// {}\n{history}", violation.to_string().replace('\n', "\n// "));
                    return Ok(ExitCode::FAILURE);
                }
            }
            Ok(ExitCode::SUCCESS)
        }
    }
}

/// Stops after the step that breaks a promise.
fn print_steps(history: &History) -> anyhow::Result<()> {
    let (mut world, mut last) = (World::new(history.setup)?, vec![Vec::new(); history.setup.sites]);
    let mut logged = std::collections::HashSet::<_>::from_iter(world.entries().map(|entry| entry.id));
    for step in history.steps.iter().chain([&Step::Settle]) {
        println!("{step:?}");
        let outcome = world.step(step);
        for entry in world.entries().filter(|entry| logged.insert(entry.id)) {
            println!("    entry {} at {}", entry.id, entry.lamport.0);
            entry.ops.iter().for_each(|op| println!("        {} {:?}", op.seen.version, op.action));
        }
        for (site, last) in last.iter_mut().enumerate() {
            let line = |it: &Node| {
                format!("{}{} {} {:?}", it.path, describe(&it.item.body), it.item.ino.0, it.members)
            };
            let now: Vec<String> = world.shown(site).nodes().skip(1).map(line).collect();
            last.iter().filter(|it| !now.contains(it)).for_each(|it| println!("    site {site}: - {it}"));
            now.iter().filter(|it| !last.contains(it)).for_each(|it| println!("    site {site}: + {it}"));
            *last = now;
        }
        if outcome.is_err() {
            break;
        }
    }
    Ok(())
}
