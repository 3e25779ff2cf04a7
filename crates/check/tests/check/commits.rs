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
    let status =
        Status { committed_csn: csn, tentative_entries, incoming_bytes: 0, tree_digest: digest.into() };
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
