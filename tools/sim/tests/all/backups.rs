//! A backup has drafts, which the site went on to seal. After a restore they must not be sealed again, nor ever be lost.

use hawser_model::{Body, Lamport, Time};
use hawser_replica::{Command, execute};
use hawser_sim::history::{Act, Step};
use hawser_sim::programs::Program;
use hawser_sim::shown::{Tree, describe};
use hawser_tree::storage::Txn;
use hawser_tree::{Call, Save, View};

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

/// The disks go just after word of one more file has left, as they nearly always do.
fn restored_after_a_loss(caught: &[Act], then: &[Act], forgets: bool) -> Story {
    let story = Story::after(&[write("a", "old")]).begin(SKARV, caught).step(Step::Backup(SKARV));
    let story = story.at(SKARV, then).settle();
    let story = if forgets { story.step(Step::KeepNothing).settle().forget(true) } else { story };
    story.at(SKARV, &[write("note", "lost")]).step(Step::Talk(SKARV, BERGEN)).step(Step::Lose(SKARV))
}

#[test]
fn the_loss_of_another_file_is_no_reason_to_repeat_a_save() {
    let replace = |text: &str| vec![write("t", text), mv("t", "a")];
    let stories = [
        (vec![write("f", "new")], vec![], vec!["a=old", "f=new"]),
        (vec![write("f", "new")], vec![write("f", "newer")], vec!["a=old", "f=newer"]),
        (vec![write("f", "new")], vec![mv("f", "g")], vec!["a=old", "g=new"]),
        (replace("new"), replace("newer"), vec!["a=newer"]),
        (vec![Act::Open("a".into()), Act::Close("new".into())], vec![Act::Release], vec!["a=new"]),
    ];
    for (caught, then, tree) in stories {
        for (forgets, cannot_wait) in [(false, false), (true, false), (false, true)] {
            println!("{caught:?}, then {then:?}; forgets: {forgets}, cannot wait: {cannot_wait}");
            let story = restored_after_a_loss(&caught, &then, forgets);
            let story = if cannot_wait { story.step(Step::Seal(SKARV)) } else { story };
            story.settle().shows(BERGEN, &tree).shows(SKARV, &tree);
        }
    }
}

#[test]
fn nor_to_bring_back_a_file_that_has_been_deleted_and_forgotten() {
    for (caught, name) in [(vec![write("f", "new")], "f"), (vec![write("t", "new"), mv("t", "a")], "a")] {
        let tree: &[&str] = if name == "a" { &[] } else { &["a=old"] };
        let story = Story::after(&[write("a", "old")]).begin(SKARV, &caught).step(Step::Backup(SKARV));
        let story = story.settle().at(SKARV, &[rm(name), write("z", "later")]).settle();
        let story = story
            .at(SKARV, &[rm("z")])
            .settle()
            .step(Step::KeepNothing)
            .settle()
            .forget(true)
            .at(SKARV, &[write("note", "lost")]);
        story.step(Step::Talk(SKARV, BERGEN)).step(Step::Lose(SKARV)).settle().shows(BERGEN, tree);
    }
}

/// The bytes are moved to another file, which is lost, and their name is used again. An empty file cannot be lost.
#[test]
fn a_draft_is_kept_if_its_bytes_were_lost_in_another_file_while_its_own_went_on() {
    for (to, is_logged_first, is_changed) in [
        ("a", true, false),
        ("a", false, true),
        ("g", false, false),
        ("g", false, true),
        ("f.bak", false, true),
    ] {
        let story = Story::after(&[write("a", "old")]).begin(SKARV, &[write("f", "first")]);
        let story = story.step(Step::Backup(SKARV));
        let story = if is_logged_first { story.at(SKARV, &[]) } else { story };
        let mut then = vec![mv("f", to), write("f", "")];
        then.extend(is_changed.then(|| write(to, "second")));
        let story = story.at(SKARV, &then).step(Step::Talk(SKARV, BERGEN)).step(Step::Lose(SKARV)).settle();
        let shown = story.0.shown(BERGEN).listing();
        assert!(shown.iter().any(|line| line.ends_with("=first")), "{then:?}: {shown:?}");
    }
}

/// Like [`restored`], but the site seals its drafts before it hears that it had done so. Lunde knows nothing of that.
fn repeated(site: usize, caught: &[Act], then: &[Act]) -> Story {
    let story = Story::after(&[write("a", "old")]).begin(site, caught).step(Step::Backup(site));
    story.at(site, then).meet(site, TERNE).step(Step::Restore(site)).step(Step::Seal(site)).meet(site, LUNDE)
}

#[test]
fn a_new_file_that_is_sealed_twice_does_not_outlive_its_delete() {
    let open = |path: &str| vec![Act::Open(path.into()), Act::Close("half".into())];
    let stories = [
        (open("f"), vec![Act::Release, rm("f"), mkdir("d")], vec!["a=old", "d/"]),
        (open("t"), vec![Act::Close("whole".into()), Act::Release, mv("t", "a")], vec!["a=whole"]),
        (open("f"), vec![Act::Release], vec!["a=old", "f=half"]),
        (open("a"), vec![Act::Release], vec!["a=half"]),
    ];
    for (caught, then, tree) in stories {
        for (site, first) in [(SKARV, TERNE), (SKARV, LUNDE), (BERGEN, TERNE)] {
            println!("{caught:?}, then {then:?} at {site}, and {first} first");
            repeated(site, &caught, &then).commit(&[first]).ends_with(&tree, &[]);
        }
    }
    let story = Story::after(&[]).begin(SKARV, &[write("f", "new")]).step(Step::Backup(SKARV)).settle();
    let story = story.at(TERNE, &[rm("f")]).step(Step::Restore(SKARV)).step(Step::Seal(SKARV));
    story.meet(TERNE, BERGEN).settle().ends_with(&[], &[]);
}

#[test]
fn a_repeat_stays_if_anybody_has_chosen_or_changed_it() {
    let caught = [Act::Open("f".into()), Act::Close("half".into())];
    let (deleted, saved) = ([Act::Release, rm("f"), mkdir("d")], [Act::Close("whole".into()), Act::Release]);
    let is_left = |story: Story, text: &str| {
        story.settle().0.shown(BERGEN).listing().iter().any(|it| it.ends_with(text))
    };
    for is_heard in [false, true] {
        let hear = |story: Story| story.meet(if is_heard { LUNDE } else { TERNE }, SKARV);
        for (act, text) in [(mv("f", "g"), "g=half"), (write("f", "other"), "=other")] {
            assert!(is_left(hear(repeated(SKARV, &caught, &deleted).at(LUNDE, &[act])), text));
        }
        // Lunde sees both sides while Skarv is away, and deletes the newer.
        let story = repeated(SKARV, &caught, &saved).meet(LUNDE, TERNE);
        let newer =
            story.0.shown(LUNDE).nodes().find(|it| describe(&it.item.body) == "=whole").unwrap().path.clone();
        assert!(is_left(hear(story.at(LUNDE, &[rm(&newer)])), "=half"));
        // The same, where the file has gone on under another name. Unless Skarv has heard of that delete, the repeat follows it there.
        let story = repeated(SKARV, &[write("f", "new")], &[mv("f", "g")]).meet(LUNDE, TERNE);
        assert!(is_left(hear(story.at(LUNDE, &[rm("g")])), if is_heard { "f=new" } else { "g=new" }));
    }
}

#[test]
fn a_new_file_that_is_sealed_twice_follows_its_renames() {
    let stories = [
        (vec![write("f", "new")], vec![mv("f", "g")], vec!["a=old", "g=new"]),
        (vec![write("f", "new")], vec![mv("f", "g"), mv("g", "h")], vec!["a=old", "h=new"]),
        (vec![write("f", "new")], vec![mkdir("d"), mv("f", "d/f")], vec!["a=old", "d/", "d/f=new"]),
        (vec![mkdir("d")], vec![mv("d", "e")], vec!["a=old", "e/"]),
    ];
    for (caught, then, tree) in stories {
        for (site, first) in [(SKARV, TERNE), (SKARV, LUNDE), (BERGEN, TERNE)] {
            println!("{caught:?}, then {then:?} at {site}, and {first} first");
            repeated(site, &caught, &then).commit(&[first]).ends_with(&tree, &[]);
        }
    }
}

#[test]
fn and_a_delete_after_those_unless_some_deleter_has_seen_both() {
    let renamed = || repeated(SKARV, &[write("f", "new")], &[mv("f", "g")]).meet(TERNE, BERGEN);
    renamed().at(TERNE, &[rm("g")]).meet(TERNE, SKARV).settle().ends_with(&["a=old"], &[]);
    let story = renamed().meet(BERGEN, LUNDE).at(LUNDE, &[rm("g")]).at(TERNE, &[rm("g")]);
    story.meet(TERNE, SKARV).shows(SKARV, &["a=old"]).settle().shows(BERGEN, &["a=old", "f=new"]);
}

#[test]
fn a_repeat_is_not_taken_back_for_a_save_that_is_lost() {
    let story = Story::after(&[]).begin(SKARV, &[write("f", "first")]).step(Step::Backup(SKARV));
    let story = story.at(SKARV, &[write("f", "second")]).step(Step::Talk(SKARV, BERGEN));
    story.step(Step::Lose(SKARV)).step(Step::Seal(SKARV)).settle().shows(BERGEN, &["f=first"]);
}

#[test]
fn a_save_or_rename_that_is_sealed_twice_is_taken_back() {
    let open = |path: &str| vec![Act::Open(path.into()), Act::Close("half".into())];
    let finish = |then: &[Act]| [&[Act::Close("whole".into()), Act::Release], then].concat();
    let stories = [
        (open("f"), finish(&[]), vec!["a=old", "f=whole"]),
        (open("a"), finish(&[]), vec!["a=whole"]),
        (open("a"), finish(&[rm("a")]), vec![]),
        (open("a"), vec![Act::Release, write("a", "later")], vec!["a=later"]),
        (open("a"), vec![rm("a"), Act::Release], vec![]),
        (vec![mv("a", "b")], vec![mv("b", "c")], vec!["c=old"]),
        (vec![mv("a", "b")], vec![rm("b")], vec![]),
        (vec![rm("a")], vec![write("a", "new")], vec!["a=new"]),
    ];
    for (caught, then, tree) in stories {
        for (site, first) in [(SKARV, TERNE), (SKARV, LUNDE), (BERGEN, TERNE)] {
            println!("{caught:?}, then {then:?} at {site}, and {first} first");
            repeated(site, &caught, &then).commit(&[first]).ends_with(&tree, &[]);
        }
    }
}

#[test]
fn so_is_one_whose_original_a_site_changes_later_without_having_heard_of_it() {
    let caught = [Act::Open("f".into()), Act::Close("first".into())];
    let story = repeated(SKARV, &caught, &[Act::Release]).meet(TERNE, BERGEN).meet(BERGEN, SKARV);
    story.at(TERNE, &[write("f", "second")]).settle().ends_with(&["a=old", "f=second"], &[]);
}

#[test]
fn a_file_stays_in_sight_until_the_version_for_which_its_repeat_was_taken_back_lands() {
    let caught = [Act::Open("a".into()), Act::Close("half".into())];
    let story = repeated(BERGEN, &caught, &[Act::Close("whole".into()), Act::Release]);
    let story = story.step(Step::Wait(BERGEN, 7_000)).meet(BERGEN, TERNE).shows(BERGEN, &["a=whole"]);
    let story = story.step(Step::Talk(BERGEN, SKARV)).shows(SKARV, &["a=old"]);
    story.step(Step::Talk(BERGEN, LUNDE)).shows(LUNDE, &["a=half"]).settle().ends_with(&["a=whole"], &[]);
}

#[test]
fn a_repeated_rename_is_not_taken_back_for_a_delete_that_the_first_would_have_outlived() {
    for order in [[SKARV, TERNE, LUNDE], [TERNE, LUNDE, SKARV], [LUNDE, SKARV, TERNE]] {
        let story = Story::after(&[write("a", "old")]).at(LUNDE, &[rm("a")]).at(SKARV, &[write("a", "new")]);
        let story = story.begin(SKARV, &[mv("a", "b")]).step(Step::Backup(SKARV)).at(SKARV, &[mv("b", "c")]);
        let story = story.meet(SKARV, TERNE).step(Step::Restore(SKARV)).step(Step::Seal(SKARV));
        story.commit(&order).shows(BERGEN, &["c=new"]);
    }
}

#[test]
fn a_databases_save_that_a_cold_start_has_caught_claims_no_name() {
    let story = Story::after(&[]).begin(SKARV, &[write("db", "rows")]);
    let file = story.0.shown(SKARV).find("db").unwrap().item.clone();
    let Body::File(content) = file.body else { panic!("it is a file") };
    for cold in [false, true] {
        let call = Call::Save(Save { claim: true, ..Save::new(file.ino, content, file.mtime) });
        let mut rows = Txn::new(story.0.rows(SKARV));
        for command in [Command::Call { uid: 0, call }, Command::Restart { nonce: 7, cold }, Command::Seal] {
            rows.absorb(execute(&rows, Time(0), &command).changes);
        }
        let view = View::new(&rows);
        let seen = Tree::read(&view).unwrap().find("db").unwrap().item.seen;
        assert_eq!(view.branch_of(seen).unwrap().head.claim == Lamport(0), cold);
    }
}
