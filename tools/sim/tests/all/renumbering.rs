//! Only a new file that takes a name is a new version of what was there. Other files stay the files that they were.

use hawser_sim::history::{Act, Step};

use crate::story::*;

fn sheets() -> [Act; 2] {
    [write("s1", "hull"), write("s2", "engine")]
}

fn swap(a: &str, b: &str) -> Act {
    Act::Swap(a.into(), b.into())
}

#[test]
fn an_edit_follows_its_sheet_through_a_renumbering() {
    let skarv = &[mv("s2", "s3"), mv("s1", "s2"), write("s1", "cover")];
    Race { before: &sheets(), skarv, terne: &[write("s2", "engine 2")] }
        .either_way_ends_with(&["s1=cover", "s2=hull", "s3=engine 2"], &[]);
    Race { before: &sheets(), skarv: &skarv[..2], terne: &[write("s1", "hull 2"), write("s2", "engine 2")] }
        .either_way_ends_with(&["s2=hull 2", "s3=engine 2"], &[]);
}

#[test]
fn a_rename_meets_a_renumbering_on_its_own_sheet() {
    let race = Race { before: &sheets(), skarv: &[mv("s2", "s3"), mv("s1", "s2")], terne: &[mv("s2", "e")] };
    race.skarv_first().ends_with(&["s2=hull", "s3=engine"], &["move-move s3: Terne wanted e"]);
    race.terne_first().ends_with(&["s2=hull", "e=engine"], &["move-move e: Skarv wanted s3"]);
}

#[test]
fn edits_follow_sheets_that_are_swapped() {
    let terne = &[write("s1", "hull 2"), write("s2", "engine 2")];
    for skarv in [&[mv("s1", "t.tmp"), mv("s2", "s1"), mv("t.tmp", "s2")][..], &[swap("s1", "s2")]] {
        Race { before: &sheets(), skarv, terne }.either_way_ends_with(&["s1=engine 2", "s2=hull 2"], &[]);
    }
}

#[test]
fn a_sheet_that_is_moved_over_another_takes_its_edits_along_and_not_the_others() {
    for skarv in [&[mv("s1", "s2")][..], &[rm("s2"), mv("s1", "s2")]] {
        Race { before: &sheets(), skarv, terne: &[write("s1", "hull 2")] }
            .either_way_ends_with(&["s2=hull 2"], &[]);
        Race { before: &sheets(), skarv, terne: &[mv("s2", "e")] }
            .either_way_ends_with(&["s2=hull", "e=engine"], &["move-delete e: Skarv"]);
    }
}

#[test]
fn where_the_calls_could_be_either_every_concurrent_change_leaves_a_record() {
    let ways = [
        &[mv("s1", "s2"), write("s1", "cover")][..],
        &[write("t", "cover"), mv("s1", "s2"), mv("t", "s1")],
        &[write("s2", "cover"), swap("s2", "s1")],
    ];
    for skarv in ways {
        let before = &[write("s1", "hull")];
        Race { before, skarv, terne: &[mv("s1", "h")] }
            .either_way_ends_with(&["h=cover", "s2=hull"], &["change-replace h: Skarv wanted s2"]);
        Race { before, skarv, terne: &[Act::Chmod("s1".into(), 0o600)] }
            .either_way_ends_with(&["s1=cover", "s2=hull"], &["change-replace s1: Skarv wanted s2"]);
        Race { before, skarv, terne: &[rm("s1")] }
            .either_way_ends_with(&["s1=cover", "s2=hull"], &["edit-delete s1: Terne"]);
        Race { before, skarv, terne: &[write("s1", "hull 2")] }
            .skarv_first()
            .ends_with(&["s1=cover", "s1 (conflict from Terne)=hull 2", "s2=hull"], &["edit-edit s1: Terne"]);
        let story = Story::after(before).at(SKARV, skarv).settle();
        story.at(TERNE, &[mv("s1", "c")]).settle().ends_with(&["c=cover", "s2=hull"], &[]);
    }
}

/// Skarv puts `t` over `f` after these steps, while Terne renames `f`. A save follows that rename, and a move does not.
fn is_a_save(steps: &[Step]) -> bool {
    let story = steps.iter().cloned().fold(Story::after(&[write("f", "old")]), Story::step);
    let story = story.begin(SKARV, &[mv("t", "f")]).at(TERNE, &[mv("f", "g")]).settle();
    let shown = story.0.shown(BERGEN).listing();
    assert!(shown == ["g=new"] || shown == ["f=new", "g=old"], "{shown:?}");
    shown.len() == 1
}

#[test]
fn a_file_is_new_while_its_maker_has_only_just_closed_it_however_long_the_writing_took() {
    let (act, wait) = (|act| Step::Do(SKARV, 0, act), |ms| Step::Wait(SKARV, ms));
    let (open, new) = (act(Act::Open("t".into())), || "new".to_owned());
    assert!(is_a_save(&[act(write("t", "new")), wait(1_500)]));
    assert!(is_a_save(&[open.clone(), act(Act::Close(new())), wait(60_000), act(Act::Release), wait(1_500)]));
    assert!(is_a_save(&[open, act(Act::Fsync(new())), wait(60_000)]));
    assert!(is_a_save(&[act(write("t", "")), wait(60_000), act(write("t", "new"))]));

    assert!(!is_a_save(&[act(write("t", "new")), wait(5_000)]));
    assert!(!is_a_save(&[Step::Do(SKARV, 1, write("t", "new"))]));
    assert!(!is_a_save(&[act(write("u", "new")), act(mv("u", "t"))]));
    assert!(!is_a_save(&[Step::Do(LUNDE, 0, write("t", "")), Step::Settle, act(write("t", "new"))]));
}

#[test]
fn a_file_that_has_just_been_moved_over_another_can_be_saved_by_replacement() {
    let skarv = &[mv("s1", "s2"), mv("s2", "s2.bak"), write("s2", "hull 2")];
    Race {
        before: &sheets(),
        skarv,
        terne: &[Act::Xattr("s1".into(), "user.note".into(), Some("1".into()))],
    }
    .either_way_ends_with(&["s2=hull 2", "s2.bak=hull"], &[]);
}

#[test]
fn a_stale_editor_that_moves_an_old_file_into_place_keeps_the_version_that_it_had_not_seen() {
    let story = Story::after(&sheets()).at(SKARV, &[Act::Load("s2".into())]);
    let story = story.at(TERNE, &[write("s2", "engine 2")]).settle().at(SKARV, &[mv("s1", "s2")]).settle();
    story.shows(BERGEN, &["s2=hull", "s2 (conflict from Terne)=engine 2"]);
}

#[test]
fn a_stale_editor_that_dawdles_before_its_renames_keeps_the_version_that_it_had_not_seen() {
    let word = [mv("s2", "~WRL1.tmp"), mv("t", "s2"), rm("~WRL1.tmp")];
    for steps in [&word[..], &[rm("s2"), mv("t", "s2")]] {
        let story = Story::after(&sheets()).at(SKARV, &[Act::Load("s2".into())]);
        let story = story.at(TERNE, &[write("s2", "engine 2")]).settle().at(SKARV, &[write("t", "mine")]);
        let story = story.at(SKARV, steps).settle();
        story.shows(BERGEN, &["s1=hull", "s2=mine", "s2 (conflict from Terne)=engine 2"]);
    }
}

#[test]
fn a_name_shows_what_it_did_until_the_file_that_was_moved_over_it_has_landed() {
    let story = Story::after(&[write("hull", "built")]).at(BERGEN, &[write("next", "revised")]);
    let story =
        story.at(BERGEN, &[mv("next", "hull")]).step(Step::Talk(BERGEN, SKARV)).shows(SKARV, &["hull=built"]);
    let story = story
        .at(BERGEN, &[write("hull", "again")])
        .step(Step::Talk(BERGEN, SKARV))
        .shows(SKARV, &["hull=built"]);
    story.settle().shows(SKARV, &["hull=again"]).ends_with(&["hull=again"], &[]);
}

#[test]
fn so_it_does_if_a_second_file_is_moved_over_the_first() {
    let mut story = Story::after(&[write("hull", "built")]);
    for text in ["revised", "final"] {
        story = story.at(BERGEN, &[write("next", text)]).at(BERGEN, &[mv("next", "hull")]);
        story = story.step(Step::Talk(BERGEN, SKARV)).shows(SKARV, &["hull=built"]);
    }
    story.settle().shows(SKARV, &["hull=final"]);
}
