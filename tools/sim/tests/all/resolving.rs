//! Settling conflicts, also at two sites at once.

use hawser_model::Time;
use hawser_replica::{Command, execute};
use hawser_sim::history::{Act, Step};
use hawser_tree::Resolution::{self, Dismiss, KeepBoth, KeepCopy, KeepOriginal, Redo};
use hawser_tree::View;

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

/// Settles Lunde's one conflict in one command, as a node does. Returns whether a backup would then hold a draft.
fn leaves_a_draft(story: &Story, how: &Resolution) -> bool {
    let (view, mut rows) = (story.0.view(LUNDE), story.0.rows(LUNDE).clone());
    let plan = view.plan(&view.conflicts()[0], how).unwrap();
    let executed = execute(&rows, Time::default(), &Command::CarryOut { uid: 0, plan });
    executed.reply.unwrap();
    rows.apply(executed.changes);
    assert!(View::new(&rows).conflicts().is_empty());
    View::new(&rows).has_drafts()
}

#[test]
fn settling_leaves_no_draft_for_a_restored_backup_to_repeat() {
    let story = two_edits().commit(&[SKARV, TERNE]);
    for how in [KeepOriginal, KeepCopy, KeepBoth(None)] {
        assert!(!leaves_a_draft(&story, &how), "{how:?}");
    }
}

#[test]
fn settling_does_not_seal_another_programs_unfinished_save() {
    let story = two_edits().at(BERGEN, &[write("g", "old")]).commit(&[SKARV, TERNE]);
    assert!(leaves_a_draft(&story.begin(LUNDE, &[mv("g", "g~")]), &KeepOriginal));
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
    // Bergen has moved Terne's copy aside, which Skarv had not been shown when it deleted that.
    story.shows(BERGEN, &["f=lunde", "f (conflict from Skarv)=skarv", "f (conflict from Terne)=terne"]);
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

/// Skarv's and Terne's versions of a name, as two edits of one file and as two new files.
fn conflicts_of(name: &str) -> [Story; 2] {
    let (skarv, terne) = (&[write(name, "skarv")], &[write(name, "terne")]);
    [&[write(name, "old")][..], &[]].map(|before| Race { before, skarv, terne }.run())
}

/// The path under which a site shows these bytes.
fn path_of(story: &Story, site: usize, text: &str) -> String {
    let body = hawser_model::Body::File(hawser_sim::shown::content(text));
    story.0.shown(site).nodes().find(|node| node.item.body == body).unwrap().path.clone()
}

fn remove(story: Story, site: usize, text: &str) -> Story {
    let path = path_of(&story, site, text);
    story.at(site, &[rm(&path)])
}

/// The bytes of all files once the fleet has settled.
fn left(story: &Story) -> Vec<String> {
    let listing = story.0.shown(BERGEN).listing();
    let mut texts = Vec::from_iter(listing.iter().map(|line| line.rsplit('=').next().unwrap().to_owned()));
    texts.sort();
    texts
}

#[test]
fn two_sites_that_each_delete_one_side_by_hand_each_keep_the_other() {
    for (name, order) in [("f", [SKARV, LUNDE]), ("f", [LUNDE, SKARV]), (&"n".repeat(255), [LUNDE, SKARV])] {
        for is_pinned in [false, true] {
            for story in conflicts_of(name) {
                let mut story = story.commit(&[SKARV, TERNE]);
                if is_pinned {
                    let copy = path_of(&story, TERNE, "terne");
                    story = story.at(TERNE, &[write(&copy, "more"), write(&copy, "terne")]).settle();
                }
                let story = remove(remove(story, SKARV, "terne"), LUNDE, "skarv").commit(&order);
                assert_eq!(left(&story), ["skarv", "terne"]);
                assert_eq!(story.0.view(BERGEN).conflicts().len(), 3);
            }
        }
    }
}

#[test]
fn so_do_two_that_disagree_on_which_is_the_copy() {
    let story = remove(remove(each_site_has_another_original(), BERGEN, "skarv"), LUNDE, "terne");
    assert_eq!(left(&story.settle()), ["skarv", "terne"]);
    let story = remove(remove(each_site_has_another_original(), BERGEN, "terne"), LUNDE, "skarv");
    assert_eq!(left(&story.settle()), ["skarv", "terne"]);
}

#[test]
fn deleting_a_copy_is_no_conflict_with_the_same_choice_with_an_edit_or_with_a_later_delete() {
    let settled = || remove(two_edits().commit(&[SKARV, TERNE]), LUNDE, "terne");
    remove(settled(), SKARV, "terne").settle().ends_with(&["f=skarv"], &[]);
    settled().at(SKARV, &[write("f", "more")]).settle().ends_with(&["f=more"], &[]);
    settled().settle().at(SKARV, &[rm("f")]).settle().ends_with(&[], &[]);
    let both = remove(settled().at(LUNDE, &[rm("f")]), SKARV, "terne").at(SKARV, &[rm("f")]);
    both.settle().ends_with(&[], &[]);
}

/// Skarv's entries reach the primary and its bytes do not. Then it is lost.
fn skarv_is_lost(story: Story) -> Story {
    story.step(Step::Talk(SKARV, BERGEN)).step(Step::Retire(SKARV)).settle()
}

#[test]
fn what_gave_way_to_a_lost_save_comes_back() {
    let start = || Story::after(&[write("f", "first")]);
    let stale =
        || start().begin(SKARV, &[Act::Load("f".into())]).at(BERGEN, &[write("f", "second")]).settle();
    for settle in [resolve("f", KeepOriginal), rm("f (conflict from Bergen)")] {
        let story = stale().at(SKARV, &[write("f", "lost")]).at(SKARV, &[settle]);
        skarv_is_lost(story).ends_with(&["f=second"], &["lost-save f: Skarv"]);
    }
    let moved_over = start().at(SKARV, &[write("new", "lost")]).at(SKARV, &[mv("new", "f")]);
    skarv_is_lost(moved_over).ends_with(&["f=first"], &["lost-save f: Skarv"]);
    let moved_on =
        start().at(SKARV, &[write("new", "lost")]).at(SKARV, &[mv("new", "f")]).at(SKARV, &[mv("f", "g")]);
    skarv_is_lost(moved_on).ends_with(&["f=first"], &["lost-save f: Skarv", "lost-save g: Skarv"]);
}

#[test]
fn so_does_a_copy_whose_lost_edit_was_put_in_its_originals_place() {
    let copy = "f (conflict from Terne)";
    let story = two_edits().commit(&[SKARV, TERNE]).at(SKARV, &[write(copy, "lost")]);
    let path = path_of(&story, SKARV, "lost");
    assert_eq!(left(&skarv_is_lost(story.at(SKARV, &[mv(&path, "f")]))), ["skarv", "terne"]);
}

#[test]
fn what_was_deleted_before_the_lost_file_was_made_stays_deleted() {
    let story = Story::after(&[write("f", "first")]).at(SKARV, &[rm("f")]).at(SKARV, &[write("f", "lost")]);
    skarv_is_lost(story).ends_with(&[], &["lost-save f: Skarv"]);
}

#[test]
fn each_lost_new_file_has_a_record_of_its_own() {
    let story =
        Story::after(&[mkdir("d")]).at(SKARV, &[write("d/f", "one")]).at(SKARV, &[write("d/g", "two")]);
    let story = skarv_is_lost(story.at(SKARV, &[write("h", "three")]))
        .ends_with(&["d/"], &["lost-save d/f: Skarv", "lost-save d/g: Skarv", "lost-save h: Skarv"]);
    let story = story.at(TERNE, &[resolve("d", Dismiss), resolve("", Dismiss)]).settle();
    story.ends_with(&["d/"], &["lost-save d/g: Skarv"]);
}
