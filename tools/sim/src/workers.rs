//! Runs seeds in child processes, so that one which overflows its stack or spins for ever fails like any other.

use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::process::{Command, Stdio};
use std::sync::Mutex;

use anyhow::{Context, Result};
use hawser_sim::{Promise, Tally};

/// What a child says of each seed, as one line. A failure is the text of a history.
type Outcome = Result<Tally, String>;

#[derive(Default)]
pub struct Totals {
    pub tally: Tally,
    pub failures: usize,
}

/// Runs `seeds` on all cores, and prints each failure as it comes. Stops early after `patience` of them.
pub fn supervise(seeds: Range<u64>, patience: usize) -> Result<Totals> {
    let (cores, totals) =
        (std::thread::available_parallelism().map_or(1, usize::from), Mutex::new(Totals::default()));
    // Returns whether to go on.
    let note = |outcome: Outcome| {
        let mut totals = totals.lock().expect("nothing panics here");
        match outcome {
            Ok(tally) => totals.tally.add(&tally),
            Err(failure) => {
                println!("{failure}");
                totals.failures += 1;
            }
        }
        totals.failures < patience
    };
    std::thread::scope(|scope| {
        let shares = (0..cores as u64).map(|core| seeds.start.saturating_add(core)..seeds.end);
        let threads =
            Vec::from_iter(shares.map(|share| scope.spawn(move || run_share(share, cores as u64, note))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("nothing panics here"))
    })?;
    Ok(totals.into_inner().expect("nothing panics here"))
}

fn run_share(mut seeds: Range<u64>, stride: u64, note: impl Fn(Outcome) -> bool) -> Result<()> {
    while !seeds.is_empty() {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("work").args([seeds.start, seeds.end, stride].map(|number| number.to_string()));
        let mut child = command.stdout(Stdio::piped()).spawn().context("starting a child process")?;
        for line in BufReader::new(child.stdout.take().expect("it is piped")).lines() {
            seeds.start = seeds.start.saturating_add(stride);
            if !note(ron::from_str(&line?)?) {
                child.kill()?;
                return Ok(child.wait().map(drop)?);
            }
        }
        let (status, seed) = (child.wait()?, seeds.start);
        if !status.success() {
            seeds.start = seed.saturating_add(stride);
            if !note(Err(format!(
                "// Seed {seed}: {}\n",
                Promise::NoPanic.broken(format!("its process ended with {status}"))
            ))) {
                break;
            }
        }
    }
    Ok(())
}

/// A child's part. It ends after a seed that hangs, since only that stops the thread.
pub fn work(seeds: Range<u64>, stride: usize) -> Result<()> {
    for seed in seeds.step_by(stride) {
        let outcome = hawser_sim::run_seed(seed);
        let hangs = outcome.as_ref().is_err_and(|failure| failure.violation.promise == Promise::Terminates);
        let outcome: Outcome = outcome.map_err(|failure| {
            eprintln!("seed {seed} breaks {:?}", failure.violation.promise);
            // A panic has been printed once, and shrinking would repeat it hundreds of times.
            std::panic::set_hook(Box::new(|_| {}));
            let shrunk = failure.shrunk().to_string();
            drop(std::panic::take_hook());
            shrunk
        });
        println!("{}", ron::to_string(&outcome)?);
        if hangs {
            break;
        }
    }
    Ok(())
}
