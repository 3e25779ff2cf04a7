//! Commit order, relaying and status.

use hawser_replica::Log;
use hawser_sim::history::{Act, SiteIndex, Step};

use crate::story::*;

fn is_committed(story: &Story, site: SiteIndex, path: &str) -> bool {
    Log::new(story.0.rows(site)).is_committed(story.0.shown(site).find(path).unwrap().item.ino).unwrap()
}

#[test]
fn a_file_is_committed_only_when_its_bytes_and_all_its_names_are_ashore() {
    let story = Story::after(&[mkdir("d")]).at(SKARV, &[write("d/f", "new")]);
    assert!(!is_committed(&story, SKARV, "d/f"));
    let story = story.step(Step::Talk(SKARV, BERGEN));
    assert_eq!(Log::new(story.0.rows(SKARV)).tentative_entries(), 0);
    assert!(!is_committed(&story, SKARV, "d/f"), "the primary lacks its bytes");
    let story = story.meet(SKARV, BERGEN);
    assert!(is_committed(&story, SKARV, "d/f"));
    let story = story.at(SKARV, &[mv("d", "e")]);
    assert!(!is_committed(&story, SKARV, "e/f"), "its parent's name is tentative");
}

#[test]
fn entries_and_commits_reach_a_site_that_never_meets_their_author_or_the_primary() {
    let story = Story::after(&[]).at(SKARV, &[write("f", "skarv")]).meet(SKARV, TERNE).meet(TERNE, LUNDE);
    let story = story.shows(LUNDE, &["f=skarv"]).meet(LUNDE, BERGEN).meet(LUNDE, TERNE).meet(TERNE, SKARV);
    assert!(is_committed(&story, SKARV, "f"));
}

#[test]
fn a_long_log_travels_in_slices_and_resumes_where_it_was_cut() {
    let saves: Vec<_> = (0..300).map(|save| Act::Fsync(format!("save {save}"))).collect();
    let held = |story: &Story, site| Log::new(story.0.rows(site)).tentative_entries();
    let mut story = Story::after(&[write("f", "old")])
        .begin(SKARV, &[Act::Open("f".into())])
        .at(SKARV, &saves)
        .at(BERGEN, &[write("f", "bergen")]);
    story = story.step(Step::Connect(SKARV, TERNE)).step(Step::Wait(TERNE, 5_000));
    while held(&story, TERNE) == 0 {
        story = story.step(Step::Deliver(TERNE, SKARV, 1)).step(Step::Deliver(SKARV, TERNE, 1));
    }
    assert!(held(&story, TERNE) < held(&story, SKARV));
    // The first slice commits by way of Terne, and the rest by way of Lunde.
    let story = story.step(Step::Cut(SKARV, TERNE)).meet(SKARV, LUNDE).step(Step::Restart(BERGEN));
    story
        .commit(&[TERNE, LUNDE])
        .ends_with(&["f=bergen", "f (conflict from Skarv)=save 299"], &["edit-edit f: Skarv"]);
}

/// Half-way through Skarv's last batch, `a` is still shown in `b`, and `b` is in `a` already.
#[test]
fn a_move_is_not_redone_through_directories_that_are_half_way_through_replay() {
    let story = Story::after(&[mkdir("x"), mkdir("a"), mkdir("b"), mkdir("c")]);
    let story = story.at(SKARV, &[mv("a", "c/a")]).at(BERGEN, &[mv("a", "b/a")]);
    let story = story.meet(BERGEN, TERNE).meet(TERNE, SKARV).shows(SKARV, &["b/", "b/a/", "c/", "x/"]);
    let story = story.at(BERGEN, &[mv("b/a", "a"), mv("b", "a/b")]).meet(BERGEN, LUNDE);
    let story = story.at(LUNDE, &[mv("x", "a/b/x")]).meet(LUNDE, SKARV);
    story.shows(SKARV, &["c/", "c/a/", "c/a/b/", "c/a/b/x/"]).settle();
}

#[test]
fn a_long_replay_goes_in_slices_and_shows_nothing_until_it_is_whole() {
    let saves: Vec<_> = (0..60).map(|save| write("f", &format!("save {save}"))).collect();
    let story = Story::after(&[write("f", "old")])
        .at(SKARV, &[Act::Load("f".into())])
        .at(SKARV, &saves)
        .at(BERGEN, &[write("f", "bergen")]);
    let mut story = story.meet(BERGEN, TERNE).step(Step::Throttle(SKARV, 5));
    story = story.step(Step::Connect(SKARV, TERNE)).step(Step::Wait(SKARV, 5_000));
    while story.0.replaying().is_none() {
        story = story.step(Step::Deliver(SKARV, TERNE, 1)).step(Step::Deliver(TERNE, SKARV, 1));
    }
    let (before, mut slices) = (Log::new(story.0.rows(SKARV)).csn(), 0);
    while Log::new(story.0.rows(SKARV)).csn() == before {
        slices += 1;
        let text = format!("meanwhile {slices}");
        story = story.at(SKARV, &[write("f", &text)]).step(Step::Deliver(TERNE, SKARV, 1));
        story = story.shows(SKARV, &[&format!("f={text}")]);
    }
    assert_eq!(slices, 15, "each slice redoes five saves, and one more is made");
    story.settle().ends_with(&["f=bergen", "f (conflict from Skarv)=meanwhile 15"], &["edit-edit f: Skarv"]);
}
