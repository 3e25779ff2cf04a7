//! A `user.` attribute or a stream is work, and outlives a delete whose author had not seen it.

use hawser_model::Name;
use hawser_sim::history::{Act, Step};
use hawser_tree::Ino;

use crate::story::*;

fn set(path: &str, name: &str, value: Option<&str>) -> Act {
    Act::Xattr(path.into(), name.into(), value.map(Into::into))
}

fn note(path: &str) -> Act {
    set(path, "user.note", Some("cracked"))
}

#[test]
fn a_value_outlives_a_delete() {
    Race { before: &[write("hull", "a")], skarv: &[note("hull")], terne: &[rm("hull")] }
        .either_way_ends_with(&["hull=a"], &["keep-delete hull: Terne"]);
}

#[test]
fn whoever_has_seen_it_deletes_the_file() {
    let story = Story::after(&[write("hull", "a")]).at(SKARV, &[note("hull")]).settle();
    story.at(TERNE, &[rm("hull")]).settle().ends_with(&[], &[]);
}

#[test]
fn other_changes_of_attributes_bring_nothing_back() {
    let changes = [
        set("hull", "user.note", None),
        set("hull", "user.DOSATTRIB", Some("archive")),
        Act::Chmod("hull".into(), 0o600),
        Act::Touch("hull".into(), 7),
    ];
    Race { before: &[write("hull", "a"), note("hull")], skarv: &changes, terne: &[rm("hull")] }
        .either_way_ends_with(&[], &[]);
}

#[test]
fn a_file_that_was_deleted_before_its_folder_was_opened_comes_back_closed() {
    let chmod = |path: &str, mode| Act::Chmod(path.into(), mode);
    let story =
        Story::after(&[mkdir("pay"), chmod("pay", 0o700), write("pay/list", "a"), chmod("pay/list", 0o644)]);
    let story = story.at(BERGEN, &[rm("pay/list")]).at(BERGEN, &[chmod("pay", 0o755)]);
    let story = story.at(SKARV, &[note("pay/list")]).step(Step::Settle);
    let view = story.0.view(TERNE);
    let find = |dir, name: &str| view.lookup(dir, &Name::new(name).unwrap()).unwrap();
    assert_eq!(find(find(Ino::ROOT, "pay").ino, "list").attrs.mode & 0o077, 0);
}
