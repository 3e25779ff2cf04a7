//! Random saves, deletes, cuts and changes of gateway. Once they stop, everything must arrive.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::world::*;
use crate::fetch::puller::Puller;

const SITES: usize = 5;
const FILES: u64 = 6;
const SEEDS: u64 = 30;

fn storm(seed: u64) {
    let (mut random, mut world) = (StdRng::seed_from_u64(seed), World::unlinked(SITES, None));
    for site in &mut world.sites {
        site.rate_bytes = [40_000, 400_000][random.random_range(0..2)];
        site.round_trip_ms = [150, 600][random.random_range(0..2)];
    }
    world.connect_all();
    let mut files = vec![Vec::new(); FILES as usize];
    for _ in 0..80 {
        let (file, site) = (random.random_range(0..FILES), random.random_range(0..SITES));
        let other = (site + random.random_range(1..SITES)) % SITES;
        match random.random_range(0..12) {
            // Few kinds of piece, so that files share blobs and whole contents.
            0..3 => {
                let piece =
                    noise(random.random_range(0..3), [900, 40_000, 400_000][random.random_range(0..3)]);
                let bytes = &mut files[file as usize];
                bytes.truncate(random.random_range(0..2) * random.random_range(0..=bytes.len()));
                bytes.extend(piece);
                world.save_for_all(file, bytes);
            }
            3 => world.sites.iter_mut().for_each(|site| {
                site.tree.0.remove(&object(file));
                site.puller.handle_changed(object(file));
            }),
            4 | 5 => world.cut(site, other),
            6 | 7 => world.connect(site, other),
            8 => world.sites[site].puller.handle_urgent(vec![object(file)]),
            9 => {
                (0..SITES).for_each(|other| world.cut(site, other));
                world.sites[site].puller = Puller::new(world.sites[site].store.clone());
                world.connect(site, other);
            }
            _ => world.run(random.random_range(0..40)),
        }
        world.run(random.random_range(0..2));
    }
    // Whatever other links there are, only a line through all sites is sure to be there.
    for site in 1..SITES {
        if !world.is_linked(site - 1, site) {
            world.connect(site - 1, site);
        }
    }
    world.finish_within(3000);
}

#[test]
fn every_version_arrives_once_the_weather_clears() {
    for seed in 0..SEEDS {
        println!("seed {seed}");
        storm(seed);
    }
}
