//! Committed files that are revived after the primary has let go of their bytes.

use hawser_sim::history::Step;

use crate::story::*;

/// Skarv and Lunde have a committed file. Skarv moves it to each of `names`, while Bergen deletes it.
fn moved_and_deleted(names: &[&str]) -> Story {
    let story = Story::after(&[]).at(BERGEN, &[write("f", "x")]).meet(SKARV, BERGEN).meet(LUNDE, BERGEN);
    let moves = std::iter::once(&"f").chain(names).zip(names);
    moves.fold(story, |story, (from, to)| story.at(SKARV, &[mv(from, to)])).at(BERGEN, &[rm("f")])
}

#[test]
fn a_file_that_is_back_in_its_place_waits_until_a_full_primary_has_it_again() {
    let story = moved_and_deleted(&["g", "f"]).meet(SKARV, LUNDE).step(Step::DiskFull(BERGEN));
    let story = story.step(Step::Talk(SKARV, BERGEN)).step(Step::Talk(LUNDE, BERGEN));
    let story = story.shows(SKARV, &[]).shows(LUNDE, &[]);
    story.meet(LUNDE, BERGEN).shows(LUNDE, &["f=x"]).settle().ends_with(&["f=x"], &["move-delete f: Bergen"]);
}

#[test]
fn one_that_has_gone_to_another_place_stays_in_sight() {
    let story = moved_and_deleted(&["g"]).meet(SKARV, LUNDE).step(Step::DiskFull(BERGEN));
    let story = story.step(Step::Talk(SKARV, BERGEN)).step(Step::Talk(LUNDE, BERGEN));
    story
        .shows(SKARV, &["g=x"])
        .shows(LUNDE, &["g=x"])
        .settle()
        .ends_with(&["g=x"], &["move-delete g: Bergen"]);
}

#[test]
fn a_file_that_was_deleted_during_a_handover_waits_until_the_heir_has_it() {
    let story =
        moved_and_deleted(&["g", "f"]).step(Step::HandOver(TERNE)).meet(TERNE, BERGEN).meet(TERNE, BERGEN);
    assert!(story.0.view(TERNE).is_primary());
    let story = story.step(Step::Talk(SKARV, TERNE)).shows(SKARV, &[]);
    story.meet(SKARV, TERNE).shows(SKARV, &["f=x"]).settle().ends_with(&["f=x"], &["move-delete f: Bergen"]);
}
