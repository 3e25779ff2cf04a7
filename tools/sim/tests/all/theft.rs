//! Skarv has been revoked or retired, and its entries come ashore by way of Terne, which had not heard.

use hawser_sim::THEFT_SEEDS;
use hawser_sim::history::{Act, Step};

use crate::story::*;

fn chmod(path: &str, mode: u16) -> Act {
    Act::Chmod(path.into(), mode)
}

fn mode(story: &Story, path: &str) -> u16 {
    story.0.shown(BERGEN).nodes().find(|node| node.path == path).unwrap().item.attrs.mode
}

fn fleet() -> Story {
    Story::after(&[mkdir("d"), mkdir("e"), write("d/hull", "built"), write("keel", "laid")])
}

/// The settled fleets in which Skarv did `acts`: revoked or retired, and with a primary that was committing or had just started.
fn thefts(acts: &[Act]) -> impl Iterator<Item = Story> {
    let ways = [(Step::Revoke(SKARV), false), (Step::Revoke(SKARV), true), (Step::Expel(SKARV), false)];
    ways.into_iter().map(|(verdict, restarts)| {
        let story =
            acts.chunks(1).fold(fleet().step(verdict), |story, act| story.at(SKARV, act)).meet(SKARV, TERNE);
        if restarts { story.step(Step::Restart(BERGEN)) } else { story }.commit(&[TERNE])
    })
}

#[test]
fn however_many_saves_make_one_copy() {
    for story in
        thefts(&[write("keel", "one"), write("keel", "two"), write("new", "three"), write("new", "four")])
    {
        story.ends_with(
            &["d/", "e/", "d/hull=built", "keel=laid", "keel (conflict from Skarv)=two", "new=four"],
            &["edit-edit keel: Skarv"],
        );
    }
}

#[test]
fn a_save_that_claims_the_name_does_not_get_it() {
    let append = |text: &str| [Act::Append("log".into(), text.into())];
    for restarts in [Step::Seal(BERGEN), Step::Restart(BERGEN)] {
        let story = Story::after(&[write("log", "-")]).at(BERGEN, &append("a")).at(SKARV, &append("1"));
        let story = story.settle().step(Step::Revoke(SKARV));
        // Skarv's timestamps run ahead of the primary's.
        let story = (0..8).fold(story, |story, _| story.at(SKARV, &[mkdir("d")]).at(SKARV, &[rmdir("d")]));
        let story = story.at(SKARV, &append("2")).meet(SKARV, TERNE).step(restarts).commit(&[TERNE]);
        let listing = story.settle().0.shown(BERGEN).listing();
        assert!(listing.iter().any(|line| line == "log=-a"), "{listing:?}");
        assert!(listing.iter().any(|line| line.ends_with("=-12")), "{listing:?}");
    }
}

#[test]
fn deletes_leave_only_records() {
    for story in thefts(&[rm("d/hull"), rmdir("d")]) {
        story.ends_with(
            &["d/", "e/", "d/hull=built", "keel=laid"],
            &["keep-delete d/hull: Skarv", "directory-kept d: Skarv"],
        );
    }
}

#[test]
fn nothing_new_takes_a_name() {
    let ways = [
        vec![rm("keel"), mkdir("keel")],
        vec![mkdir("new"), rm("keel"), mv("new", "keel")],
        vec![mv("keel", "e/keel"), mkdir("keel"), write("keel/inside", "void")],
        vec![write("new", "void"), mv("keel", "e/keel"), mv("new", "keel")],
    ];
    for story in ways.iter().flat_map(|acts| thefts(acts)) {
        let listing = story.settle().0.shown(BERGEN).listing();
        assert!(listing.iter().any(|line| line == "keel=laid"), "{listing:?}");
        assert!(listing.iter().any(|line| line.starts_with("keel (conflict from Skarv")), "{listing:?}");
    }
}

#[test]
fn a_removed_directory_that_comes_back_takes_no_name() {
    let story = fleet().step(Step::Revoke(SKARV)).at(BERGEN, &[rmdir("e")]).at(BERGEN, &[write("e", "file")]);
    let story = story.at(SKARV, &[write("e/inside", "void")]).meet(SKARV, TERNE).commit(&[TERNE]);
    let listing = story.settle().0.shown(BERGEN).listing();
    assert!(listing.iter().any(|line| line == "e=file"), "{listing:?}");
    assert!(listing.iter().any(|line| line.ends_with("/inside=void")), "{listing:?}");
}

#[test]
fn nor_does_what_a_new_primary_had_gathered() {
    let story = fleet().at(SKARV, &[rm("keel")]).at(SKARV, &[mkdir("keel")]).meet(SKARV, TERNE);
    let story = story.step(Step::TakeOver(TERNE)).step(Step::Revoke(SKARV)).meet(TERNE, BERGEN);
    let listing = story.settle().0.shown(TERNE).listing();
    assert!(listing.iter().any(|line| line == "keel=laid"), "{listing:?}");
}

#[test]
fn a_shield_that_is_taken_back_stops_no_link() {
    for act in [mkdir("e/new"), rmdir("e"), mv("e", "f")] {
        let story = fleet().at(SKARV, &[act]).meet(SKARV, TERNE).step(Step::TakeOver(TERNE));
        let story = story.step(Step::Revoke(SKARV)).step(Step::TakeOver(SKARV)).settle();
        assert_eq!(story.0.shown(BERGEN).listing(), story.0.shown(TERNE).listing());
    }
}

#[test]
fn moves_and_rights_are_undone() {
    for story in thefts(&[chmod("keel", 0o777), mv("keel", "e/keel"), mv("d", "e/d")]) {
        assert_eq!(mode(&story, "keel"), mode(&fleet(), "keel"));
        story.ends_with(&["d/", "e/", "d/hull=built", "keel=laid"], &[]);
    }
}

#[test]
fn what_has_been_closed_stays_closed() {
    for story in thefts(&[chmod("e", 0o700), mv("keel", "e/keel"), chmod("d/hull", 0o006)]) {
        assert_eq!((mode(&story, "e"), mode(&story, "d/hull")), (0o700, 0o604));
        story.ends_with(&["d/", "e/", "d/hull=built", "e/keel=laid"], &[]);
    }
}

#[test]
fn an_honest_save_on_top_of_a_void_one_is_kept() {
    let story = fleet().step(Step::Revoke(SKARV)).at(SKARV, &[write("keel", "void")]).meet(SKARV, TERNE);
    let story = story.at(TERNE, &[write("keel", "honest")]).commit(&[TERNE]);
    story.shows(BERGEN, &["d/", "e/", "d/hull=built", "keel=laid", "keel (conflict from Terne)=honest"]);
}

#[test]
fn new_keys_endorse_unsent_work_even_through_a_site_that_has_not_heard() {
    for restarts in [Step::Seal(BERGEN), Step::Restart(BERGEN)] {
        let story = fleet().at(SKARV, &[write("keel", "honest"), rm("d/hull")]).step(Step::Revoke(SKARV));
        let story = story.step(Step::Rekey(SKARV)).at(SKARV, &[mv("e", "f")]).meet(SKARV, TERNE);
        story.step(restarts).commit(&[TERNE]).ends_with(&["d/", "f/", "keel=honest"], &[]);
    }
}

#[test]
fn a_second_revocation_voids_the_second_keys() {
    let story = fleet().step(Step::Revoke(SKARV)).settle().step(Step::Revoke(SKARV));
    let story = story.at(SKARV, &[rm("keel")]).meet(SKARV, TERNE).commit(&[TERNE]);
    story.shows(BERGEN, &["d/", "e/", "d/hull=built", "keel=laid"]);
}

#[test]
fn seeds_with_thieves_keep_every_promise() {
    let mut report = hawser_sim::run_seeds(THEFT_SEEDS.start..THEFT_SEEDS.start + 150, 1);
    if let Some(failure) = report.failures.pop() {
        panic!("{}", failure.shrunk());
    }
    assert!(report.tally.get("keys: the primary follows a void entry with its own") > 0);
}
