//! What a site shows while bytes are on their way.

use hawser_sim::history::Step;

use crate::story::*;

#[test]
fn a_fork_that_is_still_at_sea_hides_no_third_sites_move_or_delete() {
    let story = Story::after(&[write("f", "one"), write("g", "two")])
        .at(TERNE, &[write("f", "f2"), write("g", "g2")])
        .meet(TERNE, BERGEN)
        .at(SKARV, &[write("f", "f3"), write("g", "g3")])
        .step(Step::Talk(SKARV, BERGEN));
    story.at(TERNE, &[mv("f", "moved"), rm("g")]).meet(TERNE, BERGEN).shows(BERGEN, &["moved=f2"]).settle();
}

/// Terne has Skarv's version, which has the name, and its own as the copy. Bergen has only the bytes of the copy.
fn with_both_sides_at_terne() -> Story {
    let story =
        Story::after(&[write("f", "one")]).at(SKARV, &[write("f", "f2")]).at(TERNE, &[write("f", "f3")]);
    let story = story.step(Step::Talk(SKARV, BERGEN)).step(Step::Cut(SKARV, BERGEN));
    story.meet(TERNE, BERGEN).meet(TERNE, SKARV).at(TERNE, &[mv("f (conflict from Terne)", "mine")])
}

#[test]
fn a_copy_that_is_renamed_beside_its_original_leaves_no_name_empty() {
    let story = with_both_sides_at_terne().step(Step::Talk(TERNE, BERGEN)).shows(BERGEN, &["f=f3"]);
    story.meet(TERNE, BERGEN).shows(BERGEN, &["f=f2", "mine=f3"]).settle();
}

#[test]
fn but_does_not_wait_for_a_later_version_that_is_still_at_sea() {
    let story = with_both_sides_at_terne().step(Step::Talk(TERNE, BERGEN)).at(SKARV, &[write("f", "f4")]);
    story.step(Step::Talk(SKARV, BERGEN)).shows(BERGEN, &["mine=f3"]).settle();
}
