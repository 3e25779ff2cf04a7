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
