//! A site that sails with its bytes, and is then lost, takes nobody else's work with it.

use std::collections::BTreeSet;

use hawser_model::ObjectId;
use hawser_sim::history::{Act, SiteIndex, Step};
use hawser_sim::programs::Program;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::story::*;
use crate::units::mark;

const FILES: [&str; 6] = ["u/a.dwg", "u/b.dwg", "u/d/c.dwg", "hull_v1.dwg", "hull_v2.dwg", "deck.dwg"];

fn files(story: &Story, site: SiteIndex) -> BTreeSet<ObjectId> {
    let files = story.0.shown(site).nodes().filter(|node| !node.item.body.is_directory());
    files.flat_map(|node| &node.members).map(|seen| seen.object).collect()
}

/// Sites save, move and delete while entries and bytes spread unevenly. Then Skarv does some more, of which only word leaves.
fn sail(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (mut story, mut history) = (Story::after(&[mkdir("u"), mkdir("u/d"), mark("u")]), String::new());
    let mut writer = SKARV;
    for round in 0..36 {
        let [file, other] = [(); 2].map(|()| *FILES.choose(&mut rng).unwrap());
        let [site, peer] = [(); 2].map(|()| rng.random_range(BERGEN..=LUNDE));
        let is_sailing = round >= 30;
        writer = if is_sailing { SKARV } else { writer };
        let by = |acts: Vec<Act>| {
            let steps = acts.into_iter().map(|act| Step::Do(writer, 0, act));
            Vec::from_iter(steps.chain([Step::Wait(writer, 5_000)]))
        };
        let steps = match rng.random_range(0..if is_sailing { 7 } else { 13 }) {
            0..4 => by(Program::ALL.choose(&mut rng).unwrap().save(file, &format!("v{round}"))),
            4 | 5 => by(vec![rm(file)]),
            6 => by(vec![mv(file, other)]),
            _ if site == peer => Vec::new(),
            7..10 if site != writer => vec![Step::Meet(std::mem::replace(&mut writer, site), site)],
            7..11 => vec![Step::Talk(site, peer), Step::Cut(site, peer)],
            _ => vec![Step::Fetch(site, peer, rng.random()), Step::Land(site)],
        };
        for step in steps {
            history += &format!("{step:?}\n");
            story = story.step(step);
        }
    }
    story = story.step(Step::Talk(SKARV, BERGEN));
    if let Err(violation) = story.0.settle_without(SKARV) {
        panic!("seed {seed}: {violation}, after\n{history}");
    }
    let (shown, tree) = (files(&story, BERGEN), story.0.shown(BERGEN).to_string());
    story = story.step(Step::Retire(SKARV)).settle();
    let left = story.0.shown(BERGEN);
    assert!(
        shown.is_subset(&files(&story, BERGEN)),
        "seed {seed}: {tree} has become {left}, after\n{history}"
    );
}

#[test]
fn the_others_show_all_that_they_have_between_them_and_keep_it_when_it_is_retired() {
    let seeds = std::env::var("SAILINGS").map_or(300, |count| count.parse().expect("SAILINGS is a number"));
    (0..seeds).into_par_iter().for_each(sail);
}

#[test]
fn loose_objects_outlive_a_pack_that_is_lost() {
    let story = Story::after(&[mkdir("r.git"), write("r.git/loose", "commit")]);
    let story =
        story.at(SKARV, &[write("r.git/pack", "pack"), rm("r.git/loose")]).step(Step::Talk(SKARV, BERGEN));
    story.step(Step::Retire(SKARV)).settle().shows(BERGEN, &["r.git/", "r.git/loose=commit"]);
}

#[test]
fn so_do_those_that_only_a_neighbour_has_while_it_is_away_from_the_primary() {
    let story =
        Story::after(&[mkdir("r.git")]).at(SKARV, &[write("r.git/loose", "commit")]).meet(SKARV, TERNE);
    let story =
        story.at(SKARV, &[write("r.git/pack", "pack"), rm("r.git/loose")]).step(Step::Talk(SKARV, BERGEN));
    let story = story.step(Step::Retire(SKARV)).step(Step::Doubt(BERGEN)).step(Step::Doubt(BERGEN));
    story.settle().shows(BERGEN, &["r.git/", "r.git/loose=commit"]);
}
