//! What a site shows while bytes are late, before its fleet has the level at which entries are held.

use hawser_model::{Level, NameRules};
use hawser_sim::history::{Act, Setup, Step};
use hawser_sim::{UPGRADE_SEEDS, World};

use crate::story::*;
use crate::units::lands;

fn at_level_4(acts: &[Act]) -> Story {
    let setup = Setup { level: Level(4), ..Setup::new(4, NameRules::Exact) };
    Story(World::new(setup).unwrap()).at(BERGEN, acts).settle()
}

fn moved_over() -> Story {
    at_level_4(&[mkdir("in"), write("deck", "old")])
        .at(BERGEN, &[write("in/deck", "new")])
        .at(BERGEN, &[mv("in/deck", "deck")])
}

#[test]
fn a_file_stays_until_the_one_that_was_moved_over_it_has_landed() {
    let story = lands(moved_over(), &[]).shows(SKARV, &["deck=old", "in/"]);
    lands(story, &["new"]).shows(SKARV, &["deck=new", "in/"]).settle();
}

#[test]
fn later_entries_on_its_name_wait_with_it() {
    let story = at_level_4(&[write("log", "first")]).at(BERGEN, &[write("log", "second")]);
    let story = lands(story.at(BERGEN, &[mv("log", "closed")]), &[]).at(BERGEN, &[write("log", "third")]);
    let story = lands(story, &["third"]).shows(SKARV, &["log=first"]);
    lands(story, &["second"]).shows(SKARV, &["closed=second", "log=third"]).settle();
}

#[test]
fn a_file_outlasts_a_backup_that_never_came() {
    for is_heard_between in [false, true] {
        let story = at_level_4(&[write("hull", "a")]).at(BERGEN, &[write("hull", "b")]);
        let story = story.at(BERGEN, &[mv("hull", "hull.old")]);
        let story = if is_heard_between { lands(story, &[]) } else { story };
        let story = lands(story.at(BERGEN, &[mv("hull.old", "hull.bak")]), &[]).shows(SKARV, &["hull=a"]);
        lands(story, &["b"]).shows(SKARV, &["hull.bak=b"]).settle();
    }
}

#[test]
fn an_absent_vessel_hides_no_other_sites_change() {
    let story = at_level_4(&[write("deck", "old")]).at(TERNE, &[write("deck", "at sea"), mv("deck", "done")]);
    let story = story.step(Step::Talk(TERNE, SKARV)).shows(SKARV, &["deck=old"]);
    let story = lands(story.at(BERGEN, &[write("deck", "ashore")]), &["ashore"]);
    assert!(story.0.shown(SKARV).listing().iter().any(|line| line.ends_with("=ashore")));
    story.settle();
}

#[test]
fn seeds_below_the_level_keep_every_promise() {
    let report = hawser_sim::run_seeds(UPGRADE_SEEDS.start..UPGRADE_SEEDS.start + 200, 1);
    if let Some(failure) = report.failures.into_iter().next() {
        panic!("{}", failure.shrunk());
    }
}
