//! The fuzz targets, on seeded input. `scripts/fuzz` runs the same ones guided by coverage.

use hawser_sim::hostile::{corpus, fuzz_decoders, fuzz_entries};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

#[test]
fn mutated_messages_are_refused_or_harmless() {
    let (corpus, mut rng) = (corpus(), ChaCha8Rng::seed_from_u64(0));
    let mutate = |_| {
        let mut bytes = corpus.choose(&mut rng).unwrap().clone();
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..=bytes.len());
            let end = (at + rng.random_range(0..3)).min(bytes.len());
            match rng.random_range(0..5) {
                0 => bytes.truncate(at),
                // The largest length or counter that the encoding has.
                1 => drop(bytes.splice(at..end, [0xff; 9].into_iter().chain([1]))),
                2 => drop(bytes.splice(at..end, [rng.random_range(0..4)])),
                _ => bytes[at..end].iter_mut().for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
            }
        }
        bytes
    };
    Vec::from_iter((0..20_000).map(mutate)).par_iter().for_each(|bytes| fuzz_decoders(bytes));
}

#[test]
fn a_member_that_lies_cannot_break_or_split_the_tree() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let lie = |_| (0..rng.random_range(1..80)).map(|_| rng.random()).collect::<Vec<u8>>();
    let accepted = Vec::from_iter((0..1_000).map(lie)).par_iter().filter(|lie| fuzz_entries(lie)).count();
    assert!((200..950).contains(&accepted), "{accepted} lies were accepted, so one side is hardly tested");
}
