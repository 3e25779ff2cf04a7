//! What is deleted or replaced while it is only a draft reaches the history.

use hawser_model::{Name, ObjectId};
use hawser_sim::history::{Act, Step};
use hawser_sim::shown::describe;
use hawser_tree::{Ino, Reader, Remains};

use crate::story::*;

fn deleted(story: &Story, name: &str) -> Vec<Remains> {
    let name = Name::new(name).unwrap();
    let mut all = Vec::from_iter(story.0.view(BERGEN).restorable(ObjectId::ROOT, Some(&name)));
    all.sort_by_key(|it| std::cmp::Reverse(it.order()));
    all
}

/// As Bergen lists it, newest first.
fn history(story: &Story, name: &str) -> Vec<String> {
    let view = story.0.view(BERGEN);
    let shown = view.lookup(Ino::ROOT, &Name::new(name).unwrap()).map(|it| it.seen);
    let files = shown.into_iter().chain(deleted(story, name).into_iter().map(|it| it.seen));
    let versions = files.flat_map(|seen| view.versions(seen, Reader { uid: 0, groups: &[] }));
    versions.map(|it| describe(&it.version.body)).collect()
}

fn job(path: &str) -> Vec<Act> {
    vec![Act::Open(path.into()), Act::Close("lines".into())]
}

#[test]
fn a_deleted_draft_is_the_last_holder_of_its_name() {
    for name in ["f", "new"] {
        for save in [job(name), vec![write(name, "lines")], vec![write("t", "lines"), mv("t", name)]] {
            let story =
                Story::after(&[write("f", "old")]).begin(SKARV, &save).at(SKARV, &[rm(name)]).settle();
            assert_eq!(
                history(&story, name),
                ["=lines", "=old"][..if name == "f" { 2 } else { 1 }],
                "{save:?}"
            );
        }
    }
}

#[test]
fn a_replaced_draft_stays_in_the_history() {
    for save in [job("f"), vec![write("t", "lines"), mv("t", "f")]] {
        for end in
            [vec![rm("f"), write("f", "next")], vec![write("u", "next"), mv("u", "f")], vec![mv("g", "f")]]
        {
            let story = Story::after(&[write("f", "old"), write("g", "next")]).begin(SKARV, &save);
            let story = end.iter().fold(story, |story, act| story.step(Step::Do(SKARV, 1, act.clone())));
            let mut versions = history(&story.settle(), "f");
            versions.sort();
            assert_eq!(versions, ["=lines", "=next", "=old"], "{save:?}, then {end:?}");
        }
    }
}

#[test]
fn the_history_tells_who_saved_a_draft_from_who_deleted_it() {
    let story = Story::after(&[]).begin(SKARV, &job("f")).step(Step::Do(SKARV, 1, rm("f"))).settle();
    let Remains { branch, by, .. } = &deleted(&story, "f")[0];
    assert_eq!(branch.head.by.uid, branch.attrs.uid);
    assert_ne!(branch.head.by.uid, by.uid);
}

#[test]
fn a_move_elsewhere_brings_back_the_whole_version_and_not_the_deleted_half() {
    Race { before: &[write("f", "old")], skarv: &[job("f"), vec![rm("f")]].concat(), terne: &[mv("f", "g")] }
        .skarv_first()
        .shows(BERGEN, &["g=old"]);
}

#[test]
fn a_file_is_deleted_from_where_it_was_last_and_a_restored_site_does_not_undo_that() {
    let story = Story::after(&[write("f", "old")]).begin(SKARV, &[mv("f", "g")]).step(Step::Backup(SKARV));
    let story = story.at(SKARV, &[rm("g")]).meet(SKARV, BERGEN);
    assert_eq!(history(&story, "g"), ["=old"]);
    let story = story.step(Step::Restore(SKARV)).step(Step::Seal(SKARV)).meet(SKARV, TERNE);
    story.meet(TERNE, BERGEN).shows(BERGEN, &[]);
}
