//! Settling conflicts, also at two sites at once.

use hawser_sim::history::Act;
use hawser_tree::Resolution::{self, Dismiss, KeepBoth, KeepCopy, KeepOriginal, Redo};

use crate::story::*;

fn resolve(path: &str, how: Resolution) -> Act {
    Act::Resolve(path.into(), Resolution::ALL.iter().position(|it| *it == how).unwrap())
}

fn two_edits() -> Story {
    Race { before: &[write("f", "old")], skarv: &[write("f", "skarv")], terne: &[write("f", "terne")] }.run()
}

#[test]
fn either_version_can_be_kept_and_two_sites_may_choose_the_same() {
    for (how, kept) in [(KeepOriginal, "f=skarv"), (KeepCopy, "f=terne")] {
        let choice = [resolve("f", how)];
        two_edits().commit(&[SKARV, TERNE]).at(LUNDE, &choice).settle().ends_with(&[kept], &[]);
        let twice = two_edits().commit(&[SKARV, TERNE]).at(LUNDE, &choice).at(TERNE, &choice);
        twice.settle().ends_with(&[kept], &[]);
    }
}

/// Skarv hears of the commits. Terne and Lunde know only the tentative order, which is the reverse.
fn each_site_has_another_original() -> Story {
    let story = two_edits().meet(TERNE, LUNDE).meet(SKARV, LUNDE);
    let holds_skarvs = story.0.shown(LUNDE).listing().contains(&"f=skarv".to_owned());
    let (first, second) = if holds_skarvs { (TERNE, SKARV) } else { (SKARV, TERNE) };
    let story = story.meet(first, BERGEN).meet(second, BERGEN);
    assert_ne!(story.0.shown(LUNDE).listing(), story.0.shown(BERGEN).listing());
    story
}

#[test]
fn whatever_two_sites_choose_each_still_has_what_it_kept() {
    let choices = [KeepOriginal, KeepCopy, KeepBoth(None)];
    for (ashore, aboard) in choices.iter().flat_map(|a| choices.iter().map(move |b| (a, b))) {
        for story in [two_edits().commit(&[SKARV, TERNE]), each_site_has_another_original()] {
            let story =
                story.at(BERGEN, &[resolve("f", ashore.clone())]).at(LUNDE, &[resolve("f", aboard.clone())]);
            let bodies = |story: &Story, site| -> Vec<_> {
                story.0.shown(site).nodes().map(|node| node.item.body.clone()).collect()
            };
            let kept = [bodies(&story, BERGEN), bodies(&story, LUNDE)].concat();
            assert!(
                story.0.view(BERGEN).conflicts().is_empty() && story.0.view(LUNDE).conflicts().is_empty()
            );
            let left = bodies(&story.settle(), BERGEN);
            assert!(kept.iter().all(|body| left.contains(body)), "{ashore:?} against {aboard:?}");
        }
    }
}

#[test]
fn a_skipped_move_can_be_made_or_dismissed() {
    let race = Race { before: &[write("f", "x")], skarv: &[mv("f", "a")], terne: &[mv("f", "b")] };
    race.skarv_first().at(LUNDE, &[resolve("a", Redo)]).settle().ends_with(&["b=x"], &[]);
    race.skarv_first().at(LUNDE, &[resolve("a", Dismiss)]).settle().ends_with(&["a=x"], &[]);
}

#[test]
fn an_undone_delete_can_be_made_or_dismissed() {
    let race = Race { before: &[write("f", "x")], skarv: &[write("f", "y")], terne: &[rm("f")] };
    race.skarv_first().at(LUNDE, &[resolve("f", Redo)]).settle().ends_with(&[], &[]);
    race.terne_first().at(LUNDE, &[resolve("f", Dismiss)]).settle().ends_with(&["f=y"], &[]);
}

#[test]
fn a_kept_directory_whose_record_is_dismissed_outlives_its_contents() {
    let race = Race { before: &[mkdir("d")], skarv: &[write("d/f", "x")], terne: &[rmdir("d")] };
    let story =
        race.skarv_first().at(LUNDE, &[resolve("d", Dismiss)]).settle().ends_with(&["d/", "d/f=x"], &[]);
    story.at(BERGEN, &[rm("d/f")]).settle().ends_with(&["d/"], &[]);
}
