//! Changes of names and attributes.

use hawser_check::history::*;
use hawser_check::promises::Promise::*;

use crate::story::*;

const DIAL: &str = "own/ship/dials/1-name";

/// It shows 7 from 5 s on.
fn turn(story: &mut Story) {
    story.call(5.0, "ship-1", Op::Turn(DIAL.into(), 7), Outcome::Done);
    ends_at(story, 7);
}

fn ends_at(story: &mut Story, number: u64) {
    story.tree.insert(DIAL.into(), Entry { items: Some(vec![Some(number)]), ..Entry::default() });
}

fn look(story: &mut Story, at: f64, node: &str, numbers: &[u64]) {
    let numbers = numbers.iter().copied().map(Some).collect();
    story.call(at, node, Op::Items(DIAL.into()), Outcome::Items(numbers));
}

#[test]
fn a_rename_is_never_lost() {
    only_if_guilty(NoLostSave, |story, guilty| {
        turn(story);
        ends_at(story, if guilty { 0 } else { 7 });
    });
}

#[test]
fn a_rename_shows_at_once_at_its_own_site() {
    only_if_guilty(FreshReads, |story, guilty| {
        turn(story);
        look(story, 5.2, if guilty { "ship-2" } else { "shore-2" }, &[0]);
    });
}

#[test]
fn another_site_does_not_take_a_rename_back() {
    only_if_guilty(FreshReads, |story, guilty| {
        turn(story);
        look(story, 6.0, "shore-1", &[7]);
        look(story, if guilty { 6.5 } else { 6.3 }, "shore-2", &[0]);
    });
}

#[test]
fn a_renamed_file_has_one_name() {
    for wrong in [&[][..], &[0, 7], &[8]] {
        only_if_guilty(ValidTree, |story, guilty| {
            turn(story);
            look(story, 6.0, "shore-1", if guilty { wrong } else { &[7] });
        });
    }
}

#[test]
fn wait_covers_renames() {
    only_if_guilty(WaitMeansHere, |story, guilty| {
        turn(story);
        story.call(if guilty { 6.0 } else { 4.0 }, "shore-1", Op::Wait, Outcome::Done);
        look(story, 7.0, "shore-2", &[0]);
    });
}

#[test]
fn a_committed_name_is_at_the_primary() {
    for cut_off in [false, true] {
        only_if_guilty(NoEarlyCommit, |story, guilty| {
            turn(story);
            let state = if guilty { "committed" } else { "tentative" };
            story.call(6.0, "ship-2", Op::State(format!("{DIAL}/7")), Outcome::State(state.into()));
            if cut_off {
                story.fault(FaultKind::Partition, &["ship"], 4.0, 8.0);
            } else {
                look(story, 7.0, "shore-2", &[0]);
            }
        });
    }
}

#[test]
fn a_clerk_that_is_started_again_carries_on_from_the_last() {
    only_if_guilty(NoLostSave, |story, guilty| {
        story.call(9.0, "ship-1", Op::Turn(DIAL.into(), 8), Outcome::Done).client = "second".into();
        turn(story);
        ends_at(story, if guilty { 7 } else { 8 });
    });
}

#[test]
fn changes_arrive_out_of_order_only_while_a_state_is_adopted() {
    const STOCK: &str = "own/ship/dials/1-stock";
    only_if_guilty(ValidTree, |story, guilty| {
        story.fault(FaultKind::Takeover, &["tug"], 2.0, if guilty { 5.5 } else { 7.0 });
        story.call(5.0, "ship-1", Op::Turn(STOCK.into(), 7), Outcome::Done);
        story.call(6.0, "shore-1", Op::Items(STOCK.into()), Outcome::Items(vec![]));
        story.holds(STOCK, &[7]);
    });
}

#[test]
fn a_site_never_loses_sight_of_its_own_stock() {
    const STOCK: &str = "own/ship/dials/1-stock";
    only_if_guilty(ValidTree, |story, guilty| {
        story.fault(FaultKind::Takeover, &["tug"], 2.0, 9.0);
        story.call(5.0, "ship-1", Op::Turn(STOCK.into(), 7), Outcome::Done);
        story.holds(STOCK, &[7]);
        story.call(
            6.0,
            if guilty { "ship-2" } else { "shore-1" },
            Op::Items(STOCK.into()),
            Outcome::Items(vec![]),
        );
    });
}
