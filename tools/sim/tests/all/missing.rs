//! Versions whose bytes no site within reach has.

use hawser_model::{Name, ObjectId};
use hawser_replica::Log;
use hawser_sim::history::{Act, Step};
use hawser_sim::shown::content;

use crate::story::*;

const RECORD: &[&str] = &["lost-save f: Skarv"];

/// The entry of Skarv's save reaches the primary, and its bytes do not.
fn a_save_is_missing() -> Story {
    Story::after(&[write("f", "old")])
        .at(SKARV, &[write("f", "lost")])
        .step(Step::Talk(SKARV, BERGEN))
        .step(Step::Retire(SKARV))
        .settle()
        .ends_with(&["f=old"], RECORD)
}

fn reclaim_all(story: Story) -> Story {
    let round = |story: Story, _| {
        [BERGEN, TERNE, LUNDE]
            .repeat(4)
            .into_iter()
            .fold(story, |story, site| story.step(Step::Tidy(site, 100)))
            .settle()
    };
    (0..4).fold(story.step(Step::KeepNothing).settle(), round)
}

#[test]
fn it_lands_when_any_site_finds_the_bytes_and_its_record_ends() {
    a_save_is_missing().step(Step::Unearth(LUNDE)).ends_with(&["f=lost"], &[]);
}

#[test]
fn work_on_its_stand_in_goes_on_under_the_name_and_is_kept_when_it_turns_up() {
    let story =
        a_save_is_missing().at(TERNE, &[write("f", "again")]).settle().ends_with(&["f=again"], RECORD);
    let story = story.step(Step::Unearth(LUNDE));
    story.ends_with(&["f=again", "f (conflict from Skarv)=lost"], &["edit-edit f: Skarv"]);
}

#[test]
fn a_stand_in_that_is_deleted_can_be_restored_and_takes_nothing_unseen_with_it() {
    let story = a_save_is_missing().at(TERNE, &[rm("f")]).settle().ends_with(&[], RECORD);
    let (view, name) = (story.0.view(BERGEN), Name::new("f").unwrap());
    let deleted = view.remains(ObjectId::ROOT, Some(&name)).map(|it| it.branch.head.body.bytes_apart());
    assert_eq!(Vec::from_iter(deleted), [Some(content("old"))]);
    story.step(Step::Unearth(LUNDE)).ends_with(&["f=lost"], &["edit-delete f: Terne"]);
}

#[test]
fn its_record_outlives_its_directory() {
    let story =
        Story::after(&[mkdir("d")]).at(SKARV, &[write("d/f", "lost")]).step(Step::Talk(SKARV, BERGEN));
    let story = story.at(BERGEN, &[rmdir("d")]).step(Step::Retire(SKARV)).settle();
    story.ends_with(&[], &["lost-save d: Skarv"]);
}

#[test]
fn it_holds_up_no_reclaiming_which_spares_its_stand_in_until_that_is_needless() {
    let story = a_save_is_missing();
    let floor = |story: &Story| Log::new(story.0.rows(BERGEN)).floor();
    let (csn, file) =
        (Log::new(story.0.rows(BERGEN)).csn(), story.0.shown(BERGEN).find("f").unwrap().item.seen);
    let story = reclaim_all(story).ends_with(&["f=old"], RECORD);
    assert!(floor(&story) >= csn);

    let story = story.step(Step::Unearth(TERNE)).ends_with(&["f=lost"], &[]);
    let story = reclaim_all(story.at(BERGEN, &[write("f", "new"), Act::DismissUnread]));
    assert_eq!(story.0.view(BERGEN).superseded(file.object).count(), 0);
}

#[test]
fn a_file_that_was_put_aside_for_it_and_deleted_there_comes_back() {
    let story =
        Story::after(&[write("f", "old")]).at(SKARV, &[write("g", "lost")]).at(SKARV, &[mv("f", "aside")]);
    let story = story.at(SKARV, &[mv("g", "f")]).at(SKARV, &[rm("aside")]).step(Step::Talk(SKARV, BERGEN));
    story.step(Step::Retire(SKARV)).settle().shows(BERGEN, &["aside=old"]);
}

#[test]
fn a_directory_lists_every_new_file_that_it_has_lost_however_many() {
    let writes = Vec::from_iter((0..260).map(|n| write(&format!("d/{n}"), &format!("lost {n}"))));
    let story = Story::after(&[mkdir("d")]).at(SKARV, &writes).step(Step::Talk(SKARV, BERGEN));
    let story = story.step(Step::Retire(SKARV)).settle();
    assert_eq!(story.0.view(BERGEN).conflicts().len(), writes.len());
    story.at(BERGEN, &[rmdir("d")]).settle().ends_with(&[], &["lost-save d: Skarv"]);
}
