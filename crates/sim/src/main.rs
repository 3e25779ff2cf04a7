//! Runs the simulator by hand.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;
use hawser_sim::history::{History, PRIMARY};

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
    /// Runs a history from a file, and prints the tree that the fleet settles on, or the shrunk failure.
    Replay {
        /// A failure as `run` printed it.
        file: PathBuf,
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
            let report = hawser_sim::run_seeds(from..from.saturating_add(seeds), failures);
            let (passed, failed) = (report.tally.seeds(), report.failures.len());
            // A panic has been printed once, and shrinking would repeat it hundreds of times.
            std::panic::set_hook(Box::new(|_| {}));
            std::thread::scope(|scope| {
                let shrinking = report
                    .failures
                    .into_iter()
                    .take(failures)
                    .map(|failure| scope.spawn(|| failure.shrunk()));
                for failure in shrinking.collect::<Vec<_>>() {
                    println!("{}", failure.join().expect("panics are caught"));
                }
            });
            if failed == 0 {
                print!("{}", report.tally);
            }
            println!("{passed} passed, {failed} failed");
            Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
        }
        Arguments::Corpus { directory } => {
            std::fs::create_dir_all(&directory)?;
            for (index, bytes) in hawser_sim::hostile::corpus().iter().enumerate() {
                std::fs::write(directory.join(format!("start-{index}")), bytes)?;
            }
            Ok(ExitCode::SUCCESS)
        }
        Arguments::Replay { file } => {
            let text =
                std::fs::read_to_string(&file).with_context(|| format!("reading {}", file.display()))?;
            let history: History = text.parse()?;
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
