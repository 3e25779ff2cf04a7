//! A delete that comes ahead of the bytes of the file's revision.

use hawser_sim::REVISION_SEEDS;
use hawser_sim::history::{Act, Step};

use crate::story::*;

/// Bergen acts, and Skarv gets the entries without the bytes.
fn hears(story: Story, acts: &[Act]) -> Story {
    story.at(BERGEN, acts).step(Step::Talk(SKARV, BERGEN))
}

fn revised() -> Story {
    let story = Story::after(&[write("hull1.dwg", "one"), write("notes.txt", "n")]);
    hears(story, &[write("hull2.dwg", "two"), rm("hull1.dwg"), rm("notes.txt")])
}

#[test]
fn only_the_old_revision_stays_and_only_until_the_new_has_landed() {
    revised().shows(SKARV, &["hull1.dwg=one"]).meet(SKARV, BERGEN).shows(SKARV, &["hull2.dwg=two"]);
}

#[test]
fn it_outlasts_revisions_that_never_came() {
    let story = hears(revised(), &[write("hull3.dwg", "three"), rm("hull2.dwg")]);
    let story = story.shows(SKARV, &["hull1.dwg=one"]).step(Step::Talk(TERNE, BERGEN));
    story.shows(TERNE, &["hull1.dwg=one"]).settle().ends_with(&["hull3.dwg=three"], &[]);
}

#[test]
fn deleting_it_here_too_leaves_its_folders_in_sight_for_now_and_revives_none() {
    let story = Story::after(&[mkdir("a"), mkdir("a/b"), write("a/b/hull.dwg", "one")]);
    let story = hears(story, &[write("hull.dwg", "two"), rm("a/b/hull.dwg"), rmdir("a/b"), rmdir("a")]);
    let story = story.at(SKARV, &[rm("a/b/hull.dwg")]).shows(SKARV, &["a/", "a/b/"]);
    story.at(SKARV, &[rmdir("a/b")]).shows(SKARV, &["a/"]).settle().ends_with(&["hull.dwg=two"], &[]);
}

#[test]
fn an_edit_of_it_outlives_the_delete() {
    let story = revised().at(SKARV, &[write("hull1.dwg", "mine")]).settle();
    story.ends_with(&["hull1.dwg=mine", "hull2.dwg=two"], &["edit-delete hull1.dwg: Bergen"]);
}

#[test]
fn a_file_that_wants_its_name_waits_with_the_delete() {
    let story = hears(revised(), &[write("hull1.dwg", "")]).shows(SKARV, &["hull1.dwg=one"]);
    story.meet(SKARV, BERGEN).shows(SKARV, &["hull1.dwg=", "hull2.dwg=two"]);
}

#[test]
fn a_folder_that_is_replaced_keeps_its_files_and_never_takes_the_new_ones_name() {
    let story = Story::after(&[mkdir("pkg"), write("pkg/manual", "old")]);
    let story = hears(story, &[mkdir("new"), write("new/manual", "new"), rm("pkg/manual"), rmdir("pkg")]);
    let story = hears(story, &[mv("new", "pkg")]).shows(SKARV, &["pkg/", "pkg/manual=old"]);
    assert_eq!(story.0.view(SKARV).conflicts(), []);
    let story = hears(story, &[Act::Chmod("pkg".into(), 0o700)]);
    let story =
        story.shows(SKARV, &["pkg/", "pkg (conflict from Bergen)/", "pkg (conflict from Bergen)/manual=old"]);
    story.settle().ends_with(&["pkg/", "pkg/manual=new"], &[]);
}

#[test]
fn seeds_with_revisions_keep_every_promise() {
    let report = hawser_sim::run_seeds(REVISION_SEEDS.start..REVISION_SEEDS.start + 300, 1);
    if let Some(failure) = report.failures.into_iter().next() {
        panic!("{}", failure.shrunk());
    }
    assert!(report.tally.get("shown: a deleted file, until its revision lands") > 0);
}
