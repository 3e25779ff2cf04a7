//! Settling conflicts, also at two sites at once.

use hawser_sim::history::{Act, Step};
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
fn the_original_is_kept_although_another_sites_choice_of_a_copy_is_on_its_way() {
    let story = two_edits().at(LUNDE, &[write("f", "lunde")]).meet(SKARV, BERGEN).meet(TERNE, BERGEN);
    let story = story.meet(BERGEN, SKARV).meet(LUNDE, BERGEN);
    // Skarv has Terne's copy and not Lunde's, whose bytes it still lacks when it hears that Bergen has kept them.
    let story =
        story.at(BERGEN, &[resolve("f (conflict from Lunde)", KeepCopy)]).step(Step::Talk(BERGEN, SKARV));
    let story = story.at(SKARV, &[resolve("f", KeepOriginal)]).shows(SKARV, &["f=skarv"]).settle();
    story.shows(BERGEN, &["f=lunde", "f (conflict from Skarv)=skarv"]);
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

/// Terne's editor saves, and then reads Skarv's version, which has taken the name. Skarv does `act` without having
/// heard of Terne's, so the name goes back to that.
fn the_name_comes_back(before: &[Act], act: Act) -> Story {
    let story = Story::after(before).at(TERNE, &[write("f", "terne")]).at(SKARV, &[write("f", "skarv")]);
    let story = story.meet(SKARV, BERGEN).meet(TERNE, BERGEN).begin(TERNE, &[Act::Load("f".into())]);
    let story = story.at(SKARV, &[act]).meet(SKARV, TERNE);
    assert!(story.0.shown(TERNE).listing().contains(&"f=terne".to_owned()));
    story.at(TERNE, &[write("f", "later")]).settle()
}

#[test]
fn an_editor_keeps_its_sites_other_version_when_another_site_takes_away_the_one_that_it_read() {
    for (before, act) in [(&[write("f", "old")][..], rm("f")), (&[], rm("f")), (&[], mv("f", "g"))] {
        let shown = the_name_comes_back(before, act).0.shown(BERGEN).listing();
        let has = |text| shown.iter().any(|line| line.ends_with(text));
        assert!(has("=terne") && has("=later"), "{shown:?}");
    }
}
