//! A backup has drafts, which the site went on to seal. After a restore they must not be sealed again, nor ever be lost.

use hawser_sim::history::{Act, Step};
use hawser_sim::programs::Program;

use crate::story::*;

/// `site` is backed up after `caught`, goes on with `then`, and is restored when all have heard of that.
fn restored(site: usize, caught: &[Act], then: &[Act]) -> Story {
    let story = Story::after(&[write("a", "old")]).begin(site, caught).step(Step::Backup(site));
    story.at(site, then).settle().step(Step::Restore(site))
}

#[test]
fn nothing_that_was_done_after_a_backup_is_undone_by_its_drafts() {
    let open = |path: &str, text: &str| vec![Act::Open(path.into()), Act::Close(text.into())];
    let stories = [
        (vec![mv("a", "b")], vec![mv("b", "c")]),
        (vec![mv("a", "b")], vec![rm("b")]),
        (vec![mv("a", "b")], vec![mv("b", "a"), mkdir("d")]),
        (vec![mv("a", "a~")], vec![write("a", "new"), rm("a~")]),
        (vec![rm("a")], vec![write("a", "new")]),
        (vec![write("f", "new")], vec![rm("f"), write("g", "other")]),
        (vec![write("f", "new")], vec![mv("f", "a")]),
        (vec![write("f", "new")], vec![write("f", "newer")]),
        (open("f", "half"), vec![Act::Close("whole".into()), Act::Release]),
        (open("a", "half"), vec![Act::Close("whole".into()), Act::Release]),
        (open("f", "half"), vec![Act::Release, mv("f", "g")]),
    ];
    for (caught, then) in stories {
        for pause_ms in [0, 60_000] {
            let plain = Story::after(&[write("a", "old")]).begin(SKARV, &caught).at(SKARV, &then).settle();
            let expected = plain.0.shown(BERGEN).listing();
            let expected: Vec<&str> = expected.iter().map(String::as_str).collect();
            println!("{caught:?}, then {then:?}");
            restored(SKARV, &caught, &then)
                .step(Step::Wait(SKARV, pause_ms))
                .settle()
                .ends_with(&expected, &[]);
            restored(BERGEN, &caught, &then).meet(BERGEN, TERNE).settle().ends_with(&expected, &[]);
        }
    }
}

#[test]
fn a_backup_at_any_step_of_any_save_leaves_no_trace() {
    for program in Program::ALL {
        let save = program.save("a", "new");
        for step in 0..=save.len() {
            let then = [&save[step..], &program.save("a", "newer")].concat();
            let backup = program.backup("a").map(|name| name + "=new");
            let tree = Vec::from_iter(["a=newer"].into_iter().chain(backup.as_deref()));
            println!("{program:?} after {step} steps");
            restored(SKARV, &save[..step], &then).settle().ends_with(&tree, &[]);
        }
    }
}

#[test]
fn a_draft_is_known_although_it_was_sealed_after_a_crash_or_under_another_leader() {
    for fault in [Step::Restart(SKARV), Step::NewLeader(SKARV)] {
        let story =
            Story::after(&[write("a", "old")]).begin(SKARV, &[mv("a", "b")]).step(Step::Backup(SKARV));
        let story = story.step(fault).settle().at(TERNE, &[rm("b")]).settle();
        story.step(Step::Restore(SKARV)).step(Step::Restart(SKARV)).settle().ends_with(&[], &[]);
    }
}

#[test]
fn a_draft_that_never_reached_another_site_is_sealed_although_later_entries_did() {
    for caught in [vec![write("f", "new")], vec![Act::Open("f".into()), Act::Close("new".into())]] {
        let story = Story::after(&[]).begin(SKARV, &caught).step(Step::Backup(SKARV));
        let story = story.step(Step::Do(SKARV, 1, mkdir("d"))).meet(SKARV, BERGEN);
        story.step(Step::Restore(SKARV)).settle().ends_with(&["d/", "f=new"], &[]);
    }
}

#[test]
fn an_open_file_keeps_its_save_through_a_crash_although_its_rename_has_been_sealed() {
    let calls = [mv("a", "b"), Act::Open("b".into()), Act::Close("new".into())];
    let story = Story::after(&[write("a", "old")]).at(SKARV, &calls).meet(SKARV, BERGEN);
    story.step(Step::Restart(SKARV)).settle().ends_with(&["b=new"], &[]);
}

#[test]
fn a_draft_is_kept_if_the_save_that_replaced_it_is_lost() {
    let story = Story::after(&[]).begin(SKARV, &[write("f", "first")]).step(Step::Backup(SKARV));
    let story = story.at(SKARV, &[write("f", "second")]).step(Step::Talk(SKARV, BERGEN));
    let shown = story.step(Step::Lose(SKARV)).settle().0.shown(BERGEN).listing();
    assert_eq!(shown, ["f=first"]);
}

#[test]
fn a_name_that_a_draft_left_before_a_crash_is_soon_free_for_another_file() {
    let story = Story::after(&[write("a", "old")]).at(TERNE, &[write("a", "terne")]);
    let story = story.begin(SKARV, &[mv("a", "b")]).step(Step::Restart(SKARV)).at(SKARV, &[]);
    story.at(SKARV, &[write("a", "other")]).settle().ends_with(&["a=other", "b=terne"], &[]);
}

#[test]
fn a_draft_stays_in_sight_until_the_backup_that_another_site_has_made_of_it_lands() {
    let story = Story::after(&[]).begin(SKARV, &[write("f", "new")]).step(Step::Backup(SKARV)).settle();
    let story = story.step(Step::Restore(SKARV)).at(BERGEN, &[mv("f", "f.bak")]);
    story.step(Step::Talk(SKARV, BERGEN)).shows(SKARV, &["f=new"]).settle().ends_with(&["f.bak=new"], &[]);
}

#[test]
fn a_draft_is_known_although_a_life_in_between_logged_nothing() {
    let story = Story::after(&[]).begin(SKARV, &[write("f", "new")]).step(Step::Backup(SKARV));
    let story = story.step(Step::Restart(SKARV)).begin(SKARV, &[rm("f")]).step(Step::Restart(SKARV));
    let story = story.settle().at(SKARV, &[mkdir("d")]).settle();
    story.step(Step::Restore(SKARV)).settle().ends_with(&["d/"], &[]);
}

#[test]
fn a_draft_that_is_replaced_or_removed_before_other_sites_are_heard_does_not_come_back() {
    let afterwards = [
        (vec![write("f", "newer")], vec!["a=old", "f=newer"]),
        (vec![write("f", "newer"), write("f", "newest")], vec!["a=old", "f=newest"]),
        (vec![write("t", "newer"), mv("t", "f")], vec!["a=old", "f=newer"]),
        (vec![rm("f")], vec!["a=old"]),
        (vec![mv("f", "g")], vec!["a=old", "g=new"]),
    ];
    for (acts, tree) in afterwards {
        println!("{acts:?}");
        restored(SKARV, &[write("f", "new")], &[]).at(SKARV, &acts).settle().ends_with(&tree, &[]);
    }
    let open = [Act::Open("a".into()), Act::Close("new".into())];
    let story = restored(SKARV, &open, &[Act::Release]).at(SKARV, &[write("a", "newer")]);
    story.settle().ends_with(&["a=newer"], &[]);
}

/// The fleet loses what came of a draft, and then the only backup that has that draft is restored.
#[test]
fn a_draft_is_kept_wherever_the_save_that_came_of_it_was_lost() {
    for then in [vec![mv("f", "d/g"), write("d/g", "second")], vec![mv("f", "d/a")]] {
        let story = Story::after(&[mkdir("d"), write("d/a", "old")]);
        let story = story.begin(SKARV, &[write("f", "first")]).step(Step::Backup(SKARV)).at(SKARV, &then);
        let story = story.step(Step::Talk(SKARV, BERGEN)).step(Step::Lose(SKARV)).settle();
        let story = story.step(Step::Restore(SKARV)).settle();
        assert!(story.0.shown(BERGEN).listing().iter().any(|line| line.ends_with("=first")), "{then:?}");
    }
}
