//! However a program saves, other sites get one new version of the same file.

use hawser_model::ObjectId;
use hawser_replica::{Command, execute};
use hawser_sim::history::{Act, Step};
use hawser_sim::programs::Program;
use hawser_tree::View;

use crate::story::*;

/// Runs `test` with what each program does to save `f.dwg`, and the backup that it leaves.
fn for_each_program(test: impl Fn(&[Act], &[&str])) {
    for program in Program::ALL {
        println!("{program:?}");
        let backup = program.backup("f.dwg").map(|name| name + "=old");
        test(&program.save("f.dwg", "new"), backup.as_deref().as_slice());
    }
}

#[test]
fn a_save_forks_against_a_concurrent_edit_under_the_real_name() {
    for_each_program(|save, backup| {
        let race = Race { before: &[write("f.dwg", "old")], skarv: save, terne: &[write("f.dwg", "terne")] };
        let tree = [&["f.dwg=new", "f (conflict from Terne).dwg=terne"], backup].concat();
        race.skarv_first().ends_with(&tree, &["edit-edit f.dwg: Terne"]);
        let tree = [&["f.dwg=terne", "f (conflict from Skarv).dwg=new"], backup].concat();
        race.terne_first().ends_with(&tree, &["edit-edit f.dwg: Skarv"]);
    });
}

#[test]
fn a_save_follows_a_concurrent_rename() {
    for_each_program(|save, backup| {
        Race { before: &[write("f.dwg", "old")], skarv: save, terne: &[mv("f.dwg", "g.dwg")] }
            .either_way_ends_with(&[&["g.dwg=new"], backup].concat(), &[]);
    });
}

#[test]
fn a_save_survives_a_concurrent_delete() {
    for_each_program(|save, backup| {
        Race { before: &[write("f.dwg", "old")], skarv: save, terne: &[rm("f.dwg")] }
            .either_way_ends_with(&[&["f.dwg=new"], backup].concat(), &["edit-delete f.dwg: Terne"]);
    });
}

#[test]
fn other_sites_never_see_the_name_missing_or_half_written() {
    for_each_program(|save, _| {
        let mut story = Story::after(&[write("f.dwg", "old")]);
        for act in save {
            story =
                story.begin(SKARV, std::slice::from_ref(act)).step(Step::Wait(SKARV, 100)).meet(SKARV, TERNE);
            let shown = story.0.shown(TERNE).listing();
            assert!(
                shown.iter().any(|line| line == "f.dwg=old" || line == "f.dwg=new"),
                "after {act:?}: {shown:?}"
            );
        }
    });
}

#[test]
fn a_save_is_sent_with_the_previous_version_as_its_base() {
    for_each_program(|save, _| {
        let story = Story::after(&[write("f.dwg", "old")]).at(SKARV, save).step(Step::Talk(SKARV, TERNE));
        let want =
            story.0.view(TERNE).wants(None).find(|want| want.place.name.as_bytes() == b"f.dwg").unwrap();
        assert_eq!(want.base, Some(hawser_sim::shown::content("old")));
    });
}

#[test]
fn a_stale_editor_takes_the_name_and_keeps_the_version_that_it_had_not_seen() {
    for_each_program(|save, backup| {
        let story = Story::after(&[write("f.dwg", "old")])
            .at(SKARV, &[Act::Load("f.dwg".into())])
            .at(TERNE, &[write("f.dwg", "terne")])
            .settle()
            .at(SKARV, save)
            .settle();
        let shown = story.0.shown(BERGEN).listing();
        let kept = shown.iter().filter(|line| !line.starts_with("f.dwg.bak")).collect::<Vec<_>>();
        assert_eq!(kept, ["f (conflict from Terne).dwg=terne", "f.dwg=new"]);
        assert_eq!(shown.len(), 2 + backup.len());
    });
}

#[test]
fn a_save_through_an_old_handle_is_a_concurrent_edit() {
    let opened = || Story::after(&[write("f", "old")]).begin(SKARV, &[Act::Open("f".into())]);
    let save = [Act::Close("skarv".into()), Act::Release];
    let story = opened().at(TERNE, &[write("f", "terne")]).meet(SKARV, TERNE).at(SKARV, &save).settle();
    story.ends_with(&["f=skarv", "f (conflict from Terne)=terne"], &["edit-edit f: Terne"]);
    let story = opened().at(TERNE, &[rm("f")]).meet(SKARV, TERNE).at(SKARV, &save).settle();
    story.ends_with(&["f=skarv"], &["edit-delete f: Terne"]);
}

#[test]
fn two_editors_that_keep_saving_make_one_copy_between_them() {
    let load = [Act::Load("f".into())];
    for program in [Program::InPlace, Program::Git, Program::Word, Program::Vim] {
        let mut story = Story::after(&[write("f", "old")]).at(SKARV, &load).at(TERNE, &load);
        for round in 1..=5 {
            story = story.at(SKARV, &program.save("f", &format!("skarv {round}"))).settle();
            story = story.at(TERNE, &program.save("f", &format!("terne {round}"))).settle();
        }
        story.shows(BERGEN, &["f=terne 5", "f (conflict from Skarv)=skarv 5"]);
    }
}

#[test]
fn a_name_shows_what_it_did_until_a_stale_editors_bytes_arrive() {
    let load = [Act::Load("f".into())];
    let story = Story::after(&[write("f", "old")]).at(SKARV, &load).at(TERNE, &load);
    let story = story.at(TERNE, &[write("f", "terne 1")]).settle().at(SKARV, &[write("f", "skarv 1")]);
    let story = story.step(Step::Talk(SKARV, TERNE)).shows(TERNE, &["f=terne 1"]).settle();

    // Now the two trade places, and the name must not fall back to Terne's first save.
    let before = ["f=skarv 1", "f (conflict from Terne)=terne 1"];
    let story =
        story.at(TERNE, &[write("f", "terne 2")]).step(Step::Talk(SKARV, TERNE)).shows(SKARV, &before);
    let story = story.at(SKARV, &[write("f", "skarv 2")]).shows(SKARV, &["f=skarv 2", before[1]]);
    // Both second saves claimed the name, and Skarv's site had the entry of the other.
    story.settle().shows(SKARV, &["f=skarv 2", "f (conflict from Terne)=terne 2"]);
}

#[test]
fn an_editor_that_loaded_one_side_of_a_conflict_does_not_replace_the_other_though_its_own_site_saved_it() {
    let load = [Act::Load("f".into())];
    let story = Story::after(&[write("f", "old")]);
    let story =
        story.step(Step::Do(TERNE, 1, Act::Load("f".into()))).at(BERGEN, &[write("f", "bergen")]).settle();
    // One of Terne's users loads Bergen's version, and then another takes the name from it.
    let story = story.at(TERNE, &load).step(Step::Do(TERNE, 1, write("f", "colleague"))).settle();
    story
        .at(TERNE, &[write("f", "editor")])
        .settle()
        .shows(BERGEN, &["f=editor", "f (conflict from Terne)=colleague"]);
}

#[test]
fn a_save_that_forks_from_a_pinned_copy_is_still_its_editors_own_copy() {
    let load = [Act::Load("f".into())];
    let story = Story::after(&[write("f", "old")]).at(SKARV, &load).at(LUNDE, &load);
    let story = story
        .at(TERNE, &[write("f", "terne")])
        .meet(TERNE, BERGEN)
        .meet(BERGEN, LUNDE)
        .at(LUNDE, &[write("f", "lunde")]);
    // A change to Lunde's version pins Terne's, which is the trunk. Skarv's save then forks from that.
    let story = story.meet(LUNDE, BERGEN).at(BERGEN, &[Act::Chmod("f".into(), 0o600)]);
    let story =
        story.at(SKARV, &[write("f", "skarv 1")]).settle().at(SKARV, &[write("f", "skarv 2")]).settle();
    let shown = story.0.shown(BERGEN).listing();
    assert!(
        shown.contains(&"f=skarv 2".into()) && !shown.iter().any(|line| line.ends_with("skarv 1")),
        "{shown:?}"
    );
}

#[test]
fn three_stale_editors_that_save_at_once_leave_the_name_filled_and_one_version_each() {
    let load = [Act::Load("f".into())];
    let mut story = Story::after(&[write("f", "old")]).at(BERGEN, &load).at(SKARV, &load).at(TERNE, &load);
    for round in 1..=4 {
        for (site, name) in [(BERGEN, "bergen"), (SKARV, "skarv"), (TERNE, "terne")] {
            story = story.at(site, &[write("f", &format!("{name} {round}"))]);
        }
        story = story.settle();
        let shown = story.0.shown(BERGEN).listing();
        assert_eq!(shown.len(), 3, "{shown:?}");
        assert!(shown.iter().any(|line| line.starts_with("f=")), "{shown:?}");
        assert!(shown.iter().all(|line| line.ends_with(&format!(" {round}"))), "{shown:?}");
    }
}

#[test]
fn an_open_file_is_published_by_fsync_release_or_the_death_of_its_node() {
    let closed = || {
        let story = Story::after(&[]).at(SKARV, &[Act::Open("f".into()), Act::Close("half".into())]);
        story.meet(SKARV, TERNE).shows(TERNE, &[])
    };
    closed().at(SKARV, &[Act::Fsync("synced".into())]).meet(SKARV, TERNE).shows(TERNE, &["f=synced"]);
    for end in [Step::Do(SKARV, 0, Act::Release), Step::NodeDies(SKARV, 0), Step::Restart(SKARV)] {
        closed().step(end).at(SKARV, &[]).meet(SKARV, TERNE).shows(TERNE, &["f=half"]);
    }
}

#[test]
fn a_site_restored_from_an_old_disk_gets_back_what_it_had_sent() {
    Story::after(&[write("f", "old")])
        .step(Step::Backup(SKARV))
        .at(SKARV, &[write("sent", "first life")])
        .meet(SKARV, TERNE)
        .step(Step::Restore(SKARV))
        .at(SKARV, &[write("later", "second life")])
        .commit(&[SKARV, TERNE])
        .ends_with(&["f=old", "sent=first life", "later=second life"], &[]);
}

#[test]
fn an_editor_whose_save_was_a_draft_when_the_leader_changed_still_replaces_it() {
    let save = [Act::Load("f".into()), Act::Open("f".into()), Act::Close("skarv 1".into())];
    let story = Story::after(&[write("f", "old")]).at(TERNE, &[Act::Load("f".into())]).begin(SKARV, &save);
    let story = story.step(Step::NewLeader(SKARV)).at(SKARV, &[Act::Release]).settle();
    let story = story.at(TERNE, &[write("f", "terne")]).settle().at(SKARV, &[write("f", "skarv 2")]).settle();
    story.shows(BERGEN, &["f=skarv 2", "f (conflict from Terne)=terne"]);
}

#[test]
fn a_file_that_arrives_between_the_steps_of_a_save_does_not_split_it() {
    for_each_program(|save, backup| {
        for step in 0..save.len() {
            // Terne has not heard of the drawing. Its file wants the same name, and is not in Skarv's draft.
            let story = Story::after(&[])
                .at(BERGEN, &[write("f.dwg", "old")])
                .meet(BERGEN, SKARV)
                .at(TERNE, &[write("f.dwg", "terne")])
                .at(BERGEN, &[write("f.dwg", "bergen")]);
            let story =
                story.begin(SKARV, &save[..step]).meet(SKARV, TERNE).at(SKARV, &save[step..]).settle();
            let shown = story.0.shown(BERGEN).listing();
            let (drawings, rest): (Vec<_>, Vec<_>) = shown.iter().partition(|line| line.contains(".dwg="));
            let mut texts: Vec<_> = drawings.iter().filter_map(|line| line.split('=').nth(1)).collect();
            texts.sort();
            assert_eq!(texts, ["bergen", "new", "terne"], "after {step} steps: {shown:?}");
            assert_eq!(rest, backup, "after {step} steps");
        }
    });
}

#[test]
fn a_save_stays_in_sight_when_another_site_renames_it_over_a_file_that_is_open_here() {
    let story = Story::after(&[]).at(BERGEN, &[write("f", "old")]).at(SKARV, &[write("f", "skarv")]).settle();
    story
        .begin(SKARV, &[Act::Open("f".into()), Act::Close("open".into())])
        .at(TERNE, &[mv("f (conflict from Skarv)", "f")])
        .meet(SKARV, TERNE)
        .at(SKARV, &[])
        .shows(SKARV, &["f=open", "f (conflict from Skarv)=skarv"])
        .at(SKARV, &[Act::Release])
        .commit(&[TERNE, SKARV])
        .shows(SKARV, &["f=open", "f (conflict from Terne)=skarv"]);
}

#[test]
fn a_plain_file_stays_in_sight_when_another_site_renames_it_over_a_file_that_is_open_here() {
    let story = Story::after(&[write("f", "old")]).at(SKARV, &[write("g", "skarv")]).settle();
    story
        .begin(SKARV, &[Act::Open("f".into()), Act::Close("open".into())])
        .at(TERNE, &[mv("g", "f")])
        .meet(SKARV, TERNE)
        .at(SKARV, &[])
        .shows(SKARV, &["f=open", "f (conflict from Terne)=skarv"])
        .at(SKARV, &[Act::Release])
        .commit(&[TERNE, SKARV])
        .shows(SKARV, &["f=skarv", "f (conflict from Skarv)=open"]);
}

/// Skarv saves `f` twice and makes `g`. Terne gets the first save, and only the entries of the rest.
fn skarv_is_about_to_lose_its_disks() -> Story {
    Story::after(&[write("f", "old")])
        .step(Step::Backup(SKARV))
        .at(SKARV, &[write("f", "first")])
        .meet(SKARV, TERNE)
        .at(SKARV, &[write("f", "second"), write("g", "new")])
        .step(Step::Talk(SKARV, TERNE))
}

#[test]
fn a_save_whose_bytes_are_lost_gives_way_to_the_newest_version_that_any_site_has() {
    skarv_is_about_to_lose_its_disks()
        .step(Step::Lose(SKARV))
        .settle()
        .ends_with(&["f=first"], &["lost-save f: Skarv", "lost-save g: Skarv"]);
}

#[test]
fn a_save_is_not_given_up_while_an_absent_site_may_have_its_bytes() {
    let mut story = skarv_is_about_to_lose_its_disks().meet(SKARV, LUNDE).step(Step::Lose(SKARV));
    for site in [SKARV, TERNE, BERGEN].repeat(4) {
        story = story.meet(BERGEN, TERNE).meet(BERGEN, SKARV).step(Step::Doubt(site));
    }
    story.shows(BERGEN, &["f=first"]).settle().ends_with(&["f=second", "g=new"], &[]);
}

#[test]
fn a_later_backup_does_not_replace_a_version_that_once_passed_through_the_backups_name() {
    let load = |path: &str| [Act::Load(path.into())];
    let backs_up = |text| Program::AutoCad.save("f.dwg", text);
    // Skarv's editor moves Terne's version to the backup's name without having read it.
    let story = Story::after(&[write("f.dwg", "old"), write("f.dwg.bak", "older")])
        .at(SKARV, &[load("f.dwg"), load("f.dwg.bak")].concat())
        .at(TERNE, &[write("f.dwg", "terne"), rm("f.dwg.bak")])
        .settle()
        .at(SKARV, &backs_up("skarv 1"))
        .settle()
        .at(BERGEN, &[write("f.dwg.bak", "bergen")])
        .settle()
        .at(SKARV, &backs_up("skarv 2"))
        .settle();
    let shown = story.0.shown(BERGEN).listing();
    assert!(shown.contains(&"f (conflict from Terne).dwg=terne".into()), "{shown:?}");
}

#[test]
fn a_backup_taken_in_the_middle_of_a_save_leaves_one_drawing_under_its_own_name() {
    for_each_program(|save, _| {
        // The forgotten entries come back before the site has sealed its drafts again, or after.
        for (step, pause_ms) in (0..=save.len()).flat_map(|step| [(step, 0), (step, 5_000)]) {
            let story = Story::after(&[write("f.dwg", "old")])
                .begin(SKARV, &save[..step])
                .step(Step::Backup(SKARV))
                .at(SKARV, &save[step..])
                .settle()
                .step(Step::Restore(SKARV))
                .step(Step::Wait(SKARV, pause_ms))
                .step(if pause_ms > 0 { Step::Seal(SKARV) } else { Step::Wait(SKARV, 0) })
                .meet(SKARV, BERGEN)
                .settle();
            let shown = story.0.shown(BERGEN).listing();
            let drawings: Vec<_> = shown.iter().filter(|line| line.contains(".dwg=")).collect();
            assert_eq!(drawings, ["f.dwg=new"], "after {step} steps");
        }
    });
}

#[test]
fn a_crash_in_the_middle_of_a_save_keeps_every_call_that_returned() {
    for_each_program(|save, _| {
        for step in 0..=save.len() {
            let story = Story::after(&[write("f.dwg", "old")]).begin(SKARV, &save[..step]);
            let mut shown = story.0.shown(SKARV).listing();
            // A file that has only been opened is not durable yet. If it was to replace the drawing, that is back.
            if let Some(Act::Open(path)) = save[..step].last() {
                shown.retain(|line| *line != format!("{path}="));
                if path == "f.dwg" && !shown.contains(&"f.dwg=old".into()) {
                    shown.push("f.dwg=old".into());
                    shown.sort();
                }
            }
            assert_eq!(story.step(Step::Restart(SKARV)).settle().0.shown(BERGEN).listing(), shown);
        }
    });
}

#[test]
fn a_rename_just_before_a_crash_still_takes_another_sites_edit_along() {
    let story = Story::after(&[write("a", "old")]).at(TERNE, &[write("a", "terne")]);
    story.begin(SKARV, &[mv("a", "b")]).step(Step::Restart(SKARV)).settle().ends_with(&["b=terne"], &[]);
}

#[test]
fn a_save_that_was_a_draft_on_a_backup_is_shown_once() {
    for_each_program(|save, backup| {
        let story =
            Story::after(&[write("f.dwg", "old")]).begin(SKARV, save).begin(SKARV, &[write("g", "new")]);
        let story = story
            .step(Step::Backup(SKARV))
            .settle()
            .step(Step::Restore(SKARV))
            .step(Step::Seal(SKARV))
            .settle();
        story.ends_with(&[&["f.dwg=new", "g=new"], backup].concat(), &[]);
    });
}

#[test]
fn a_draft_on_a_backup_that_was_saved_over_leaves_at_most_one_copy() {
    for (first, second) in
        Program::ALL.into_iter().flat_map(|first| Program::ALL.map(|second| (first, second)))
    {
        let story = Story::after(&[write("f.dwg", "old")])
            .begin(SKARV, &first.save("f.dwg", "first"))
            .step(Step::Backup(SKARV))
            .at(SKARV, &second.save("f.dwg", "second"))
            .settle()
            .step(Step::Restore(SKARV))
            .step(Step::Seal(SKARV))
            .settle();
        let mut shown = story.0.shown(BERGEN).listing();
        shown.retain(|line| line.contains(".dwg="));
        let with_copy = ["f (conflict from Skarv).dwg=first", "f.dwg=second"];
        assert!(shown == with_copy || shown == with_copy[1..], "{first:?}, then {second:?}: {shown:?}");
    }
}

#[test]
fn a_backup_taken_in_the_middle_of_a_save_leaves_no_empty_copy() {
    for_each_program(|save, _| {
        // The forgotten entries come back before the site has sealed its drafts again, or after.
        for (step, pause_ms) in (0..=save.len()).flat_map(|step| [(step, 0), (step, 5_000)]) {
            let story = Story::after(&[write("f.dwg", "old")])
                .begin(SKARV, &save[..step])
                .step(Step::Backup(SKARV))
                .at(SKARV, &save[step..])
                .settle()
                .step(Step::Restore(SKARV))
                .step(Step::Wait(SKARV, pause_ms))
                .meet(SKARV, BERGEN)
                .settle();
            let shown = story.0.shown(BERGEN).listing();
            let drawings: Vec<_> = shown.iter().filter(|line| line.contains(".dwg=")).collect();
            assert_eq!(drawings, ["f.dwg=new"], "after {step} steps: {shown:?}");
        }
    });
}

#[test]
fn a_draft_on_a_backup_that_was_saved_over_at_once_leaves_no_copy() {
    for (first, second) in
        Program::ALL.into_iter().flat_map(|first| Program::ALL.map(|second| (first, second)))
    {
        let story = Story::after(&[write("f.dwg", "old")])
            .begin(SKARV, &first.save("f.dwg", "first"))
            .step(Step::Backup(SKARV))
            .at(SKARV, &second.save("f.dwg", "second"))
            .settle()
            .step(Step::Restore(SKARV))
            .settle();
        let shown = story.0.shown(BERGEN).listing();
        let drawings: Vec<_> = shown.iter().filter(|line| line.contains(".dwg=")).collect();
        assert_eq!(drawings, ["f.dwg=second"], "{first:?}, then {second:?}: {shown:?}");
    }
}

#[test]
fn a_rename_on_a_backup_that_was_renamed_again_leaves_the_last_name_and_no_record() {
    for (heard_by, pause_ms) in [(BERGEN, 0), (BERGEN, 5_000), (TERNE, 0), (TERNE, 5_000)] {
        let restored = || {
            let story =
                Story::after(&[write("a", "old")]).begin(SKARV, &[mv("a", "b")]).step(Step::Backup(SKARV));
            let story = story.at(SKARV, &[mv("b", "c")]).meet(SKARV, heard_by).step(Step::Restore(SKARV));
            story.step(Step::Wait(SKARV, pause_ms))
        };
        for story in [restored(), restored().meet(SKARV, heard_by)] {
            story.commit(&[SKARV, TERNE]).ends_with(&["c=old"], &[]);
        }
    }
}

#[test]
fn nor_does_one_whose_later_renames_come_back_one_by_one() {
    for heard_by in [BERGEN, TERNE] {
        let story =
            Story::after(&[write("a", "old")]).begin(SKARV, &[mv("a", "b")]).step(Step::Backup(SKARV));
        let mut story = story.at(SKARV, &[]).meet(SKARV, LUNDE);
        for (from, to) in [("b", "c"), ("c", "d")] {
            story = story.at(SKARV, &[mv(from, to)]);
        }
        let story = story.meet(SKARV, heard_by).step(Step::Restore(SKARV)).at(SKARV, &[]);
        story.meet(SKARV, LUNDE).commit(&[SKARV, TERNE]).ends_with(&["d=old"], &[]);
    }
}

#[test]
fn a_rename_on_a_backup_does_not_bring_back_a_file_that_was_deleted_afterwards() {
    let endings = [
        vec![rm("b")],
        vec![mv("b", "c"), rm("c")],
        vec![mv("b", "c"), write("c", "new"), rm("c")],
        vec![write("a", "new"), rm("b"), rm("a")],
    ];
    for (ending, heard_by) in endings.iter().flat_map(|ending| [(ending, BERGEN), (ending, TERNE)]) {
        for (at_once, pause_ms) in (1..=ending.len()).flat_map(|at_once| [(at_once, 0), (at_once, 5_000)]) {
            let restored = || {
                let story = Story::after(&[write("a", "old")]).begin(SKARV, &[mv("a", "b")]);
                let story = story.step(Step::Backup(SKARV)).at(SKARV, &ending[..at_once]).meet(SKARV, LUNDE);
                let story = story.at(SKARV, &ending[at_once..]).meet(SKARV, heard_by);
                story.step(Step::Restore(SKARV)).step(Step::Wait(SKARV, pause_ms))
            };
            println!("{ending:?}, {at_once} at once, heard by {heard_by}, {pause_ms} ms");
            // If the file was saved too, Skarv must first meet a site that has heard. That is the known issue
            // `restored-site-repeats-renamed-file`, and this goes with its fix.
            let is_reminded = heard_by != BERGEN && ending.iter().any(|act| matches!(act, Act::Write(..)));
            let story = if is_reminded { restored().meet(SKARV, heard_by) } else { restored() };
            story.commit(&[SKARV, TERNE]).ends_with(&[], &[]);
            restored().meet(SKARV, heard_by).commit(&[SKARV, TERNE]).ends_with(&[], &[]);
            restored().meet(SKARV, LUNDE).commit(&[TERNE, SKARV]).ends_with(&[], &[]);
        }
    }
}

#[test]
fn a_save_on_a_backup_is_not_made_twice_when_its_file_was_later_renamed_or_deleted() {
    for (later, tree) in [(vec![], &["g=new"][..]), (vec![rm("g")], &[])] {
        let story = Story::after(&[write("f", "old")]).begin(SKARV, &Program::Word.save("f", "new"));
        let story = story.step(Step::Backup(SKARV)).at(SKARV, &[]).meet(SKARV, LUNDE);
        let story = story.at(SKARV, &[mv("f", "g")]).at(SKARV, &later).meet(SKARV, BERGEN);
        let story = story.step(Step::Restore(SKARV)).at(SKARV, &[]).meet(SKARV, LUNDE);
        story.commit(&[SKARV]).ends_with(tree, &[]);
    }
}

#[test]
fn a_new_file_that_was_a_draft_on_a_backup_stays_deleted() {
    Story::after(&[])
        .begin(SKARV, &[write("f", "new")])
        .step(Step::Backup(SKARV))
        .settle()
        .at(BERGEN, &[rm("f")])
        .step(Step::Restore(SKARV))
        .settle()
        .ends_with(&[], &[]);
}

#[test]
fn a_rename_that_has_to_be_sealed_again_undoes_nothing_that_followed_it() {
    let restored = |then: &[Act]| {
        let story =
            Story::after(&[write("a", "old")]).begin(SKARV, &[mv("a", "b")]).step(Step::Backup(SKARV));
        story.at(SKARV, then).settle().step(Step::Restore(SKARV)).step(Step::Seal(SKARV)).settle()
    };
    restored(&[]).ends_with(&["b=old"], &[]);
    restored(&[mv("b", "c")]).ends_with(&["c=old"], &[]);
    restored(&[rm("b")]).ends_with(&[], &[]);
}

#[test]
fn a_save_that_was_given_up_after_its_first_rename_leaves_no_record_when_a_backup_repeats_that() {
    Story::after(&[write("f.dwg", "old")])
        .begin(SKARV, &[mv("f.dwg", "f.dwg~")])
        .step(Step::Backup(SKARV))
        .settle()
        .step(Step::Restore(SKARV))
        .step(Step::Seal(SKARV))
        .settle()
        .ends_with(&["f.dwg~=old"], &[]);
}

#[test]
fn an_editor_at_a_restored_site_does_not_overwrite_a_save_that_came_back_meanwhile() {
    for program in [Program::InPlace, Program::Git, Program::Word] {
        let story = Story::after(&[write("f", "old")])
            .step(Step::Backup(SKARV))
            .at(SKARV, &[write("f", "first life")]);
        let story = story
            .settle()
            .step(Step::Restore(SKARV))
            .begin(SKARV, &[Act::Load("f".into())])
            .meet(SKARV, BERGEN);
        let story = story.at(SKARV, &program.save("f", "second life")).settle();
        story.shows(BERGEN, &["f=second life", "f (conflict from Skarv)=first life"]);
    }
}

#[test]
fn a_committed_version_stays_committed_while_it_keeps_a_name_for_an_incoming_fork() {
    let story = Story::after(&[write("f", "old")]).at(BERGEN, &[write("f", "bergen")]);
    let story = story.at(SKARV, &[write("f", "skarv")]).step(Step::Talk(BERGEN, SKARV));
    let story = story.step(Step::Fetch(SKARV, BERGEN, 0xff)).step(Step::Land(SKARV));
    let copy = story.0.shown(SKARV).nodes().find(|node| node.item.is_copy).unwrap().path.clone();
    let story = story.at(SKARV, &[mv("f", "g")]).at(SKARV, &[mv(&copy, "f")]).step(Step::Talk(BERGEN, SKARV));
    let story = story.shows(BERGEN, &["f=bergen"]);
    let ino = story.0.shown(BERGEN).nodes().find(|node| node.path == "f").unwrap().item.ino;
    assert_eq!(hawser_replica::Log::new(story.0.rows(BERGEN)).is_committed(ino), Ok(true));
}

#[test]
fn a_draft_that_is_renamed_after_a_restore_has_only_its_new_name() {
    let story = Story::after(&[]).begin(SKARV, &[write("f", "new")]).step(Step::Backup(SKARV)).settle();
    let story = story.step(Step::Restore(SKARV)).at(SKARV, &[mv("f", "g")]);
    story.settle().ends_with(&["g=new"], &[]);
}

#[test]
fn a_save_on_many_merged_forks_follows_a_rename_and_leaves_none_of_them_behind() {
    for order in [[SKARV, TERNE], [TERNE, SKARV]] {
        let mut story = Story::after(&[write("f", "old")]);
        for text in ["three forks", "nine forks"] {
            story = [SKARV, TERNE, LUNDE]
                .iter()
                .fold(story, |it, site| it.at(*site, &[write("f", text)]))
                .settle();
        }
        let story = story.at(SKARV, &[write("f", "new")]).at(TERNE, &[mv("f", "g")]);
        story.commit(&order).ends_with(&["g=new"], &[]);
    }
}

#[test]
fn a_handle_goes_on_saving_when_a_stale_editor_has_made_its_file_a_conflict_copy() {
    use Program::*;
    for program in [Git, Hasty, Install, Excel, Word, Vim] {
        let story = Story::after(&[write("f", "old")]).at(SKARV, &[Act::Load("f".into())]);
        let story = story.at(BERGEN, &[write("f", "bergen")]).settle();
        let story = story.step(Step::Do(SKARV, 1, Act::Open("f".into())));
        let story = story.at(SKARV, &program.save("f", "kari"));
        let story = story.step(Step::Do(SKARV, 1, Act::Fsync("ola".into())));
        story.settle().shows(BERGEN, &["f=ola", "f (conflict from Skarv)=kari"]);
    }
}

#[test]
fn rotating_a_log_leaves_its_conflict_copy() {
    let story = Story::after(&[write("log", "")]).at(SKARV, &[Act::Load("log".into())]);
    let story = story.at(SKARV, &[write("log", "skarv")]).at(BERGEN, &[write("log", "bergen")]).settle();
    let story = story.at(SKARV, &[mv("log", "log.1"), write("log", "next")]).settle();
    let shown = story.0.shown(BERGEN).listing();
    for text in ["=skarv", "log.1=bergen", "log=next"] {
        assert!(shown.iter().any(|line| line.ends_with(text)), "{shown:?}");
    }
}

#[test]
fn an_edit_never_follows_a_drawing_to_its_backup_however_slow_the_program_is() {
    for program in [Program::Word, Program::AutoCad, Program::Emacs, Program::Vim] {
        for order in [[SKARV, TERNE], [TERNE, SKARV]] {
            let story = Story::after(&[write("f.dwg", "old")]).at(TERNE, &[write("f.dwg", "terne")]);
            let story = program.save("f.dwg", "new").into_iter().fold(story, |it, act| it.at(SKARV, &[act]));
            let shown = story.commit(&order).0.shown(BERGEN).listing();
            for text in [".dwg=new", ".dwg=terne"] {
                assert!(shown.iter().any(|line| line.ends_with(text)), "{program:?}: {shown:?}");
            }
        }
    }
}

/// Bergen has saved over Skarv's drawing and renamed it to a backup's name. Skarv has heard so, but has no bytes.
fn backed_up_before_its_bytes_came(backup: &str) -> Story {
    let story = Story::after(&[mkdir("d")]).at(SKARV, &[write("f", "own")]).settle();
    story.at(BERGEN, &[write("f", "later")]).at(BERGEN, &[mv("f", backup)]).step(Step::Talk(SKARV, BERGEN))
}

#[test]
fn a_file_that_has_become_a_backup_is_shown_until_its_bytes_come() {
    backed_up_before_its_bytes_came("f.bak")
        .shows(SKARV, &["d/", "f=own"])
        .at(SKARV, &[write("f", "next")])
        .shows(SKARV, &["d/", "f=next"])
        .settle()
        .ends_with(&["d/", "f=next", "f.bak=later"], &["edit-delete f: Bergen"]);
    backed_up_before_its_bytes_came("d/f.bak")
        .shows(SKARV, &["d/", "f=own"])
        .settle()
        .ends_with(&["d/", "d/f.bak=later"], &[]);
}

#[test]
fn what_is_done_to_a_file_that_waits_for_its_backup_loses_nothing() {
    let after = |act: Act| backed_up_before_its_bytes_came("f.bak").at(SKARV, &[act]).settle();
    after(rm("f")).shows(BERGEN, &["d/", "f.bak=later"]);
    after(write("f", "edit")).shows(BERGEN, &["d/", "f=edit", "f.bak=later"]);
    after(mv("f", "g")).shows(BERGEN, &["d/", "g=later", "f.bak=later"]);
    after(write("f.bak", "edit")).shows(BERGEN, &["d/", "f (conflict from Skarv).bak=edit", "f.bak=later"]);
}

/// Skarv's editor has moved the drawing from `from` to `to` and written a new one, and has not seen Terne's edit that followed it.
fn edit_has_followed(from: &str, to: &str, mover: usize) -> Story {
    let story = Story::after(&[mkdir("old"), write(from, "as built")]).at(TERNE, &[write(from, "at sea")]);
    let story = story.at(mover, &[mv(from, to)]).meet(mover, SKARV).at(SKARV, &[Act::Load(to.into())]);
    story.settle().at(SKARV, &[write(from, "ashore")])
}

#[test]
fn an_edit_that_is_deleted_with_an_editors_backup_stays_in_sight_of_its_author() {
    let story = edit_has_followed("f.dwg", "old/f.dwg", SKARV).at(SKARV, &[rm("old/f.dwg")]);
    let story = story.step(Step::Talk(SKARV, TERNE)).shows(TERNE, &["old/", "old/f.dwg=at sea"]);
    story.settle().shows(BERGEN, &["old/", "f.dwg=ashore", "f (conflict from Terne).dwg=at sea"]);
}

#[test]
fn an_unseen_edit_is_a_copy_of_no_name_that_its_file_was_not_moved_aside_from() {
    for (from, mover) in [("~WRD0.tmp", SKARV), ("sketch.dwg", LUNDE)] {
        let story = edit_has_followed(from, "f.dwg", mover).at(SKARV, &[rm("f.dwg")]);
        let story = story.at(SKARV, &[mv(from, "f.dwg")]).settle();
        let shown = story.0.shown(BERGEN).listing();
        assert!(shown[0].starts_with("f (conflict from ") && shown[0].ends_with(").dwg=at sea"), "{shown:?}");
        assert_eq!(shown[1..], ["f.dwg=ashore", "old/"]);
    }
}

#[test]
fn the_copy_of_a_strayed_edit_does_not_make_its_author_the_one_who_deleted_it() {
    let story = Story::after(&[write("f", "old"), write("g", "other")]).at(TERNE, &[write("f", "at sea")]);
    let story = story.at(SKARV, &[mv("f", "aside")]).at(SKARV, &[write("f", "ashore")]).settle();
    let story = story.step(Step::Do(SKARV, 7, mv("g", "aside")));
    let (mut rows, now) =
        (story.0.rows(SKARV).clone(), story.0.shown(SKARV).find("aside").unwrap().item.ctime);
    let strays = View::new(&rows).strays(now);
    assert_eq!(strays.len(), 1);
    for command in [Command::CopyStrays(strays), Command::Seal] {
        rows.apply(execute(&rows, now, &command).changes);
    }
    let deleters = Vec::from_iter(View::new(&rows).remains(ObjectId::ROOT, None).map(|it| it.by.uid));
    assert_eq!(deleters, [7]);
}

#[test]
fn no_inode_number_is_given_out_again_when_a_power_cut_has_undone_its_create() {
    let number = |story: &Story, name: &str| {
        let name = hawser_model::Name::new(name).unwrap();
        story.0.view(SKARV).lookup(hawser_tree::Ino::ROOT, &name).unwrap().ino
    };
    let story = Story::after(&[]).step(Step::Backup(SKARV)).begin(SKARV, &[Act::Open("soundings".into())]);
    let undone = number(&story, "soundings");
    let story = story.step(Step::Restore(SKARV)).at(SKARV, &[write("hull", "lines")]);
    assert!(number(&story, "hull") > undone);
}
