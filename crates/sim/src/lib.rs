//! A whole fleet in one thread, running the production replica and anti-entropy.
//!
//! A seed gives a [`History`]. A [`World`] lives through it, and after every command that any site
//! executes, one checker for each [`Promise`] looks at the result. `docs/simulator.md` says how to
//! run it, and what it does and does not cover.

mod check;
mod generate;
pub mod history;
pub mod hostile;
mod metered;
pub mod programs;
mod reference;
pub mod shown;
mod shrink;
mod tally;
mod world;

use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

pub use check::{Checked, Promise, Violation};
use generate::Generator;
use history::{History, Step};
pub use metered::Metered;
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
        let (history, violation) = shrink::shrink(self.history, self.violation);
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
    let mut history = History { setup: generator.setup(), steps: Vec::new() };
    let outcome =
        live(history.setup, |world| generator.next(world).inspect(|step| history.steps.push(step.clone())));
    outcome
        .map(|world| world.into_tally())
        .map_err(|violation| Box::new(Failure { seed, history, violation }))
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
    let mut steps = history.steps.iter().cloned();
    live(history.setup, |_| steps.next())
}

fn live(setup: history::Setup, mut next: impl FnMut(&World) -> Option<Step>) -> Checked<World> {
    let life = AssertUnwindSafe(|| {
        let mut world = World::new(setup)?;
        while let Some(step) = next(&world) {
            world.step(&step)?;
        }
        world.step(&Step::Settle)?;
        Ok(world)
    });
    catch_unwind(life).unwrap_or_else(|panic| {
        let message =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(Promise::NoPanic.broken(message.unwrap_or_default()))
    })
}
