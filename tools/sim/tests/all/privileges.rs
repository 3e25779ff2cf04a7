//! A set-id bit is for the bytes that its author saw.

use hawser_model::Body;
use hawser_sim::history::Act;
use hawser_tree::Item;

use crate::story::*;

/// Each has another length.
const BYTES: [&str; 3] = ["seen", "unseen", "own"];

fn chmod(mode: u16) -> Act {
    Act::Chmod("tool".into(), mode)
}

/// The modes of the tool and its copies, by their bytes, for each order in which the two sites' work is committed.
fn modes(before: &[Act], skarv: &[Act], terne: &[Act]) -> [Vec<(String, u16)>; 2] {
    [[SKARV, TERNE], [TERNE, SKARV]].map(|order| {
        let story = Story::after(&[write("tool", "seen"), chmod(0o775)]).at(BERGEN, before).settle();
        let story = skarv.chunks(1).fold(story, |story, act| story.at(SKARV, act));
        let story = story.at(TERNE, terne).commit(&order).settle();
        let shown = story.0.shown(BERGEN);
        let is =
            |item: &Item, bytes: &str| matches!(item.body, Body::File(it) if it.size == bytes.len() as u64);
        let labelled =
            |item: &Item| Some((BYTES.iter().find(|it| is(item, it))?.to_string(), item.attrs.mode));
        let mut modes = Vec::from_iter(shown.nodes().filter_map(|node| labelled(&node.item)));
        modes.sort();
        modes
    })
}

#[track_caller]
fn assert_both(found: [Vec<(String, u16)>; 2], wanted: &[(&str, u16)]) {
    let wanted = Vec::from_iter(wanted.iter().map(|(bytes, mode)| (bytes.to_string(), *mode)));
    assert_eq!(found, [wanted.clone(), wanted]);
}

#[test]
fn a_save_that_its_author_had_not_seen_does_not_get_it() {
    assert_both(modes(&[], &[chmod(0o6775)], &[write("tool", "unseen")]), &[("unseen", 0o775)]);
}

#[test]
fn nor_does_a_conflict_copy() {
    let found = modes(&[], &[chmod(0o4775), write("tool", "own")], &[write("tool", "unseen")]);
    assert!(found.iter().all(|modes| modes.contains(&("unseen".into(), 0o775))), "{found:?}");
    assert!(found.iter().all(|modes| modes.contains(&("own".into(), 0o4775))), "{found:?}");
}

#[test]
fn a_mode_that_repeats_it_does_not_bring_it_back() {
    let found = modes(&[chmod(0o4775)], &[chmod(0o4755)], &[chmod(0o775), write("tool", "unseen")]);
    assert!(found.iter().flatten().all(|(_, mode)| mode & 0o4000 == 0), "{found:?}");
}

#[test]
fn a_save_that_keeps_it_undoes_no_removal() {
    assert_both(modes(&[chmod(0o4775)], &[write("tool", "own")], &[]), &[("own", 0o4775)]);
    assert_both(modes(&[chmod(0o4775)], &[write("tool", "own")], &[chmod(0o775)]), &[("own", 0o775)]);
}

#[test]
fn it_does_not_pass_to_a_group_or_a_user_that_its_author_had_not_seen() {
    assert_both(modes(&[], &[chmod(0o6775)], &[Act::Chgrp("tool".into(), 7)]), &[("seen", 0o4775)]);
    assert_both(modes(&[], &[chmod(0o4775)], &[Act::Chown("tool".into(), 1)]), &[("seen", 0o775)]);
}

#[test]
fn whoever_changes_the_group_can_set_it_again() {
    let regroup = [Act::Chgrp("tool".into(), 7), chmod(0o2775)];
    assert_both(modes(&[chmod(0o2775)], &[], &regroup), &[("seen", 0o2775)]);
}

#[test]
fn one_that_did_nothing_does_not_begin_to_work_for_a_new_group() {
    let found = modes(&[chmod(0o2664)], &[chmod(0o2674)], &[Act::Chgrp("tool".into(), 7)]);
    assert!(found.iter().all(|modes| modes.len() == 1 && modes[0].1 & 0o2010 != 0o2010), "{found:?}");
}
