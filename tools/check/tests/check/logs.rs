//! Files that stay open, and are never synced.

use hawser_check::history::FaultKind::*;
use hawser_check::history::*;
use hawser_check::promises::Promise::*;

use crate::story::*;

const LOG: &str = "own/ship/logs/1";
const ENOTCONN: i32 = 107;

fn append(story: &mut Story, at: f64, item: u64, outcome: Outcome) {
    story.call(at, "ship-1", Op::Append(LOG.into(), item), outcome);
}

/// A line is written at 1 s, and is gone after its node has ended.
fn lose_a_line(story: &mut Story, ending: FaultKind, at: f64) {
    append(story, 1.0, 7, Outcome::Done);
    story.fault(ending, &["ship-1"], at, at + 2.0);
    append(story, at + 0.5, 8, failure(ENOTCONN));
}

#[test]
fn a_line_outlasts_a_crash_after_30_seconds() {
    only_if_guilty(WrittenIsSoonSafe, |story, guilty| {
        lose_a_line(story, PowerLoss, if guilty { 32.0 } else { 30.0 })
    });
}

#[test]
fn those_seconds_count_only_while_its_node_can_save() {
    only_if_guilty(WrittenIsSoonSafe, |story, guilty| {
        story.fault(Pause, if guilty { &["ship-2"] } else { &["ship-2", "ship-3"] }, 15.0, 20.0);
        lose_a_line(story, PowerLoss, 40.0);
    });
}

#[test]
fn a_line_outlasts_a_clean_stop() {
    only_if_guilty(WrittenIsSoonSafe, |story, guilty| {
        lose_a_line(story, if guilty { Stop } else { Kill }, 3.0)
    });
}

#[test]
fn a_line_is_at_other_sites_after_a_minute() {
    only_if_guilty(WrittenIsSoonSafe, |story, guilty| {
        append(story, 1.0, 7, Outcome::Done);
        story.call(if guilty { 62.0 } else { 60.0 }, "tug-1", Op::Items(LOG.into()), Outcome::Items(vec![]));
        story.call(90.0, "ship-1", Op::Close(LOG.into()), Outcome::Done);
        story.holds(LOG, &[7]);
    });
}

#[test]
fn a_line_that_is_not_saved_is_not_committed() {
    only_if_guilty(NoEarlyCommit, |story, guilty| {
        append(story, 0.8, 6, Outcome::Done);
        let state = if guilty { "committed" } else { "tentative" };
        story.call(0.9, "ship-1", Op::State(LOG.into()), Outcome::State(state.into()));
        lose_a_line(story, Kill, 3.0);
    });
}

#[test]
fn lines_keep_their_order_and_come_once() {
    for wrong in [&[8, 7][..], &[7, 7, 8], &[7, 8, 9]] {
        only_if_guilty(WholeVersions, |story, guilty| {
            append(story, 1.0, 7, Outcome::Done);
            append(story, 2.0, 8, Outcome::Done);
            story.holds(LOG, if guilty { wrong } else { &[7, 8] });
        });
    }
}
