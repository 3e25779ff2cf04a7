//! The parts of a shapefile that nobody has touched are only carried along.

use std::collections::{BTreeMap, BTreeSet};

use hawser_replica::Log;
use hawser_sim::history::{Act, SiteIndex, Step};
use hawser_sim::shown::describe;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::story::*;

const PARTS: [&str; 3] = ["w.dbf", "w.shp", "w.shx"];

fn first_layer() -> [Act; 3] {
    PARTS.map(|part| write(part, part))
}

/// The bytes of each layer's parts, by its stem.
fn layers(story: &Story, site: SiteIndex) -> BTreeMap<String, String> {
    let mut parts = Vec::from_iter(story.0.shown(site).nodes().skip(1).map(|it| (&it.path, &it.item.body)));
    parts.sort_by_key(|(path, _)| *path);
    let mut layers = BTreeMap::<String, String>::new();
    for (path, body) in parts {
        *layers.entry(path.rsplit_once('.').unwrap().0.to_owned()).or_default() += &describe(body);
    }
    layers
}

#[test]
fn the_first_to_be_committed_keeps_the_names_however_late_the_other_was_saved() {
    let busy = [write("w.shp", "a"), write("w.shp", "b"), write("w.shp", "shapes")];
    let story = busy
        .iter()
        .fold(Story::after(&first_layer()), |story, act| story.at(SKARV, std::slice::from_ref(act)));
    let story = story.at(BERGEN, &[write("w.dbf", "rows")]).settle();
    assert_eq!(layers(&story, SKARV)["w"], "=rows=w.shp=w.shx");
}

#[test]
fn an_untouched_part_stays_committed_and_an_index_saves_no_other() {
    let story =
        Story::after(&first_layer()).at(SKARV, &[write("w.shp", "a")]).at(SKARV, &[write("w.shp", "b")]);
    let is_committed =
        |part| Log::new(story.0.rows(SKARV)).is_committed(story.0.shown(SKARV).find(part).unwrap().item.ino);
    assert_eq!(PARTS.map(is_committed), [Ok(true), Ok(false), Ok(true)]);

    let story = story.settle().at(SKARV, &[write("w.qix", "index")]).at(BERGEN, &[write("w.dbf", "rows")]);
    story.commit(&[SKARV]).ends_with(&["w.dbf=rows", "w.qix=index", "w.shp=b", "w.shx=w.shx"], &[]);
}

/// Two vessels change parts of one layer and meet other sites, in any order.
fn edit_apart(seed: u64) {
    let (mut rng, mut story) = (ChaCha8Rng::seed_from_u64(seed), Story::after(&first_layer()));
    let mut had = BTreeSet::from_iter(layers(&story, BERGEN).into_values());
    for round in 0..8 {
        let site = *[SKARV, TERNE].choose(&mut rng).unwrap();
        if rng.random_ratio(1, 3) {
            story = story.step(Step::Meet(site, *[BERGEN, LUNDE].choose(&mut rng).unwrap()));
        } else {
            story = story.at(site, &[write(PARTS.choose(&mut rng).unwrap(), &format!("v{round}"))]);
            had.insert(layers(&story, site)["w"].clone());
        }
    }
    let shown = layers(&story.settle(), BERGEN);
    assert!(had.contains(&shown["w"]), "seed {seed}: all show {shown:?}, and sites had only {had:?}");
}

#[test]
fn the_layer_under_the_name_is_one_that_somebody_had() {
    (0..200).into_par_iter().for_each(edit_apart);
}
