//! A whole fleet in one thread, running the production replica and anti-entropy.
//!
//! A seed gives a [`History`]. A [`World`] lives through it, and after every command that any site
//! executes, one checker for each [`Promise`] looks at the result. `docs/simulator.md` says how to
//! run it, and what it does and does not cover.

mod check;
mod generate;
pub mod history;
pub mod hostile;
mod life;
mod metered;
pub mod programs;
mod reference;
pub mod shown;
mod shrink;
mod tally;
mod world;

use std::fmt;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

pub use check::{Checked, Promise, Violation};
pub use generate::{
    APPEND_SEEDS, FEEDER_SEEDS, GROUP_SEEDS, Generator, HUB_SEEDS, LATER_SEEDS, LOG_SEEDS, REVISION_SEEDS,
    SMALL_FLEET_SEEDS, THEFT_SEEDS, UNIT_SEEDS, UPGRADE_SEEDS,
};
use history::History;
use life::{TIME_LIMIT, live};
pub use metered::Metered;
pub use shrink::shrink;
pub use tally::Tally;
pub use world::{World, signing_key};

/// A seed that breaks a promise.
#[derive(Debug)]
pub struct Failure {
    /// The seed.
    pub seed: u64,
    /// What happened, up to the step that broke it.
    pub history: History,
    /// What was broken.
    pub violation: Violation,
}

impl Failure {
    /// The same failure, with as few steps as possible.
    pub fn shrunk(self) -> Self {
        let (history, violation) = shrink(self.history, self.violation);
        Self { seed: self.seed, history, violation }
    }
}

/// The text of a failure is a history that can be replayed.
impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let violation = self.violation.to_string().replace('\n', "\n// ");
        write!(f, "// Seed {}: {violation}\n{}", self.seed, self.history)
    }
}

/// What came of a range of seeds.
#[derive(Debug, Default)]
pub struct Report {
    /// What happened in the seeds that passed.
    pub tally: Tally,
    /// The seeds that did not, in order, and not yet shrunk.
    pub failures: Vec<Failure>,
}

/// Runs the history of one seed.
pub fn run_seed(seed: u64) -> Result<Tally, Box<Failure>> {
    let mut generator = Generator::new(seed);
    let (history, outcome) =
        live(format!("seed {seed}"), generator.setup(), TIME_LIMIT, move |world| generator.next(world));
    outcome.map(World::into_tally).map_err(|violation| Box::new(Failure { seed, history, violation }))
}

/// Runs `seeds` on all cores, and stops early after `patience` failures.
pub fn run_seeds(seeds: Range<u64>, patience: usize) -> Report {
    let (next, report) = (AtomicU64::new(seeds.start), Mutex::new(Report::default()));
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed))
        {
            let outcome = run_seed(seed);
            let mut report = report.lock().expect("panics are caught");
            match outcome {
                Ok(tally) => report.tally.add(&tally),
                Err(failure) => {
                    eprintln!("seed {seed} breaks {:?}", failure.violation.promise);
                    report.failures.push(*failure);
                }
            }
            if report.failures.len() >= patience {
                return;
            }
        }
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..cores).for_each(|_| drop(scope.spawn(work))));
    let mut report = report.into_inner().expect("panics are caught");
    report.failures.sort_by_key(|failure| failure.seed);
    report
}

/// Runs a history, and returns the fleet once it has settled.
pub fn replay(history: &History) -> Checked<World> {
    let mut steps = history.steps.clone().into_iter();
    live("a replay".into(), history.setup, TIME_LIMIT, move |_| steps.next()).1
}
