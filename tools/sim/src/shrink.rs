//! Makes a failing history as short as it can be while it breaks the same promise.

use crate::history::History;
use crate::{Promise, Violation, replay};

/// Drops ever smaller runs of steps, until no single step can go.
pub fn shrink(mut history: History, mut violation: Violation) -> (History, Violation) {
    // Each try that still hung would take the whole time limit, and a core for good.
    if violation.promise == Promise::Terminates {
        return (history, violation);
    }
    let mut run = history.steps.len().div_ceil(2).max(1);
    loop {
        let length = history.steps.len();
        for start in (0..length).step_by(run).rev() {
            let mut shorter = history.clone();
            shorter.steps.drain(start..(start + run).min(history.steps.len()));
            if let Err(again) = replay(&shorter)
                && again.promise == violation.promise
            {
                (history, violation) = (shorter, again);
            }
        }
        if run == 1 && history.steps.len() == length {
            return (history, violation);
        }
        run = run.div_ceil(2);
    }
}
