//! Sites that append to one file.

use hawser_sim::APPEND_SEEDS;
use hawser_sim::history::Act;

use crate::story::*;

#[test]
fn two_sites_that_keep_appending_at_once_leave_one_copy_and_every_line() {
    let append = |text: &str| [Act::Append("log".into(), text.into())];
    let rounds = [["a", "1"], ["b", "2"], ["c", "3"], ["d", "4"], ["e", "5"]];
    let story = rounds.iter().fold(Story::after(&[write("log", "-")]), |story, [ashore, aboard]| {
        story.at(BERGEN, &append(ashore)).at(SKARV, &append(aboard)).meet(SKARV, BERGEN)
    });
    let listing = story.settle().0.shown(BERGEN).listing();
    let mut texts = Vec::from_iter(listing.iter().map(|line| line.split_once('=').unwrap().1));
    texts.sort();
    assert_eq!(texts, ["-12345", "-abcde"]);
}

#[test]
fn seeds_in_which_sites_append_keep_every_promise() {
    let report = hawser_sim::run_seeds(APPEND_SEEDS.start..APPEND_SEEDS.start + 200, 1);
    if let Some(failure) = report.failures.into_iter().next() {
        panic!("{}", failure.shrunk());
    }
    assert!(report.tally.get("call: an append goes to its own side") > 0);
}
