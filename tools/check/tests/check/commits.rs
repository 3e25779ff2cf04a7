//! `committed`, and the order of commits.

use hawser_check::history::Pattern::*;
use hawser_check::history::*;
use hawser_check::promises::Promise::*;

use crate::story::*;

#[test]
fn after_a_handover_committed_means_at_the_heir() {
    only_if_guilty(NoEarlyCommit, |story, guilty| {
        story.fault(FaultKind::Handover, &["tug"], 2.0, 3.0);
        story.save_own_twice(Pattern::Fsync);
        story.probe(6.0, "ship-2", OWN, 2, "committed");
        story.read(8.0, if guilty { "tug-1" } else { "shore-1" }, OWN, whole(1));
    });
}

#[test]
fn wait_covers_appends() {
    const LOG: &str = "own/ship/log";
    only_if_guilty(WaitMeansHere, |story, guilty| {
        story.call(5.0, "ship-1", Op::Add(LOG.into(), 7), Outcome::Done);
        story.call(if guilty { 6.0 } else { 4.0 }, "shore-1", Op::Wait, Outcome::Done);
        story.call(7.0, "shore-2", Op::Items(LOG.into()), Outcome::Items(vec![]));
        story.tree.insert(LOG.into(), Entry { items: Some(vec![Some(7)]), ..Entry::default() });
    });
}

#[test]
fn the_primary_shows_what_is_committed() {
    only_if_guilty(NoEarlyCommit, |story, guilty| {
        story.save_own_twice(Truncate);
        story.probe(6.0, "ship-2", OWN, 2, if guilty { "committed" } else { "tentative" });
        story.read(7.0, "shore-3", OWN, whole(1));
    });
}

#[test]
fn nothing_commits_across_a_cut() {
    only_if_guilty(NoEarlyCommit, |story, guilty| {
        story.fault(FaultKind::Partition, &["shore"], if guilty { 4.0 } else { 5.5 }, 9.0);
        story.save_own_twice(Truncate);
        story.probe(6.0, "ship-2", OWN, 2, "committed");
    });
}

#[test]
fn a_site_does_not_take_a_commit_back() {
    only_if_guilty(CommitIsFinal, |story, guilty| {
        story.save_own_twice(Truncate);
        story.probe(6.0, "ship-2", OWN, 2, "committed");
        story.probe(7.0, if guilty { "ship-3" } else { "shore-1" }, OWN, 2, "tentative");
    });
}

fn status(story: &mut Story, at: f64, node: &str, csn: u64, tentative_entries: u64, digest: &str) {
    let status = Status {
        committed_csn: csn,
        tentative_entries,
        incoming_bytes: 0,
        tree_digest: digest.into(),
        alarms: vec![],
    };
    story.call(at, node, Op::Status, Outcome::Status(status));
}

#[test]
fn the_commit_log_only_grows() {
    only_if_guilty(CommitIsFinal, |story, guilty| {
        status(story, 1.0, "ship-1", 7, 0, "a");
        status(story, 2.0, "ship-1", if guilty { 6 } else { 8 }, 0, "b");
    });
}

#[test]
fn one_csn_is_one_tree() {
    only_if_guilty(SameOrder, |story, guilty| {
        status(story, 1.0, "shore-1", 7, 0, "a");
        status(story, 2.0, "ship-1", 7, u64::from(!guilty), "b");
    });
}

#[test]
fn during_a_handover_nothing_commits_apart_from_both_sites() {
    only_if_guilty(NoEarlyCommit, |story, guilty| {
        story.fault(FaultKind::Handover, &["tug"], 2.0, 30.0);
        story.fault(FaultKind::Partition, if guilty { &["ship"] } else { &["ship", "tug"] }, 4.0, 9.0);
        story.save_own_twice(Truncate);
        story.probe(6.0, "ship-2", OWN, 2, "committed");
    });
}

#[test]
fn a_takeover_takes_commits_back_only_while_it_lasts() {
    let take_over = |story: &mut Story, guilty| {
        story.fault(FaultKind::Takeover, &["tug"], 2.0, if guilty { 5.5 } else { 6.8 });
    };
    only_if_guilty(CommitIsFinal, |story, guilty| {
        take_over(story, guilty);
        story.save_own_twice(Truncate);
        story.probe(6.0, "ship-2", OWN, 2, "committed");
        story.probe(7.0, "ship-3", OWN, 2, "tentative");
    });
    only_if_guilty(SameOrder, |story, guilty| {
        take_over(story, guilty);
        status(story, 1.0, "tug-1", 7, 0, "c");
        status(story, 6.0, "shore-1", 7, 0, "a");
        status(story, 7.0, "ship-1", 7, 0, "b");
    });
}

#[test]
fn a_bundle_crosses_a_cut() {
    only_if_guilty(NoEarlyCommit, |story, guilty| {
        story.fault(FaultKind::Partition, &["ship"], 3.0, 9.0);
        story.fault(FaultKind::Bundle, &["shore", "ship"], 3.0, if guilty { 4.0 } else { 5.8 });
        story.save_own_twice(Truncate);
        story.probe(6.0, "ship-2", OWN, 2, "committed");
    });
}

#[test]
fn a_bundle_brings_what_was_saved_before_its_export() {
    only_if_guilty(BundlesDeliver, |story, guilty| {
        story.save_own_twice(Truncate);
        let exported = micros(if guilty { 11.0 } else { 7.0 });
        story.call(12.0, "tug-1", Op::Apply("ship".into(), exported), Outcome::Done);
        story.read(13.0, "tug-1", OWN, whole(1));
    });
}

#[test]
fn a_site_that_has_heard_of_a_takeover_calls_no_abandoned_commit_committed() {
    only_if_guilty(NoEarlyCommit, |story, guilty| {
        story.fault(FaultKind::Takeover, &["tug"], 2.0, if guilty { 5.5 } else { 6.8 }).over = micros(20.0);
        story.save_own_twice(Truncate);
        story.probe(6.0, "ship-2", OWN, 2, "committed");
        story.read(8.0, "tug-1", OWN, whole(1));
    });
}

#[test]
fn a_bundle_that_stays_on_one_side_of_a_cut_does_not_cross_it() {
    only_if_guilty(NoEarlyCommit, |story, guilty| {
        story.fault(FaultKind::Partition, &["ship"], 3.0, 9.0);
        story.fault(FaultKind::Bundle, &["shore", if guilty { "tug" } else { "ship" }], 3.0, 5.8);
        story.save_own_twice(Truncate);
        story.probe(6.0, "ship-2", OWN, 2, "committed");
    });
}

#[test]
fn only_after_forgetting_may_a_bundle_say_that_it_brings_no_save() {
    only_if_guilty(BundlesDeliver, |story, guilty| {
        story.fault(if guilty { FaultKind::Verify } else { FaultKind::Forget }, &[], 0.6, 0.7);
        story.fault(FaultKind::Bundle, &["tug", "ship"], 11.0, 12.5);
        story.save_own_twice(Truncate);
        story.call(12.0, "tug-1", Op::Apply("ship".into(), 0), Outcome::Done);
        story.read(13.0, "tug-1", OWN, whole(1));
    });
    only_if_guilty(BundlesDeliver, |story, guilty| {
        story.fault(FaultKind::Forget, &[], 0.6, 0.7);
        story.save_own_twice(Truncate);
        story.call(
            12.0,
            "tug-1",
            Op::Apply("ship".into(), if guilty { micros(11.0) } else { 0 }),
            Outcome::Done,
        );
        story.read(13.0, "tug-1", OWN, whole(1));
    });
}
