//! A store that keeps parity loses nothing to one bad sector.

use std::os::unix::fs::FileExt;

use hawser_content::{Effort, SEAL_BYTES};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const SECTOR: usize = 4 * KIB;

type Files = Vec<(Content, Vec<u8>)>;

fn open_alone(dir: &Path) -> Store {
    let store = open(dir);
    store.keep_parity(true);
    store
}

fn save(store: &Store, seed: u64, length: usize) -> (Content, Vec<u8>) {
    let bytes = noise(seed, length);
    (store.save(&bytes).unwrap().content, bytes)
}

/// Files of all sizes in one pack, with a flush after some. The last is only appended, as before a kill.
fn fill(store: &Store, dice: &mut ChaCha8Rng) -> Files {
    let mut files = Vec::new();
    for most in [20, 5000, 200 * KIB, 100, SECTOR, 150 * KIB, 9000] {
        if dice.random() {
            store.sync().unwrap();
        }
        files.push(save(store, dice.random(), dice.random_range(most / 2..most)));
    }
    files
}

fn spoil(pack: &Path, sector: usize, dice: &mut ChaCha8Rng) {
    let file = fs::File::options().write(true).open(pack).unwrap();
    let length = SECTOR.min(file.metadata().unwrap().len() as usize - sector * SECTOR);
    let bytes = if dice.random() { vec![0; length] } else { noise(dice.random(), length) };
    file.write_all_at(&bytes, (sector * SECTOR) as u64).unwrap();
}

/// Returns how much it has stored again.
fn scrub(store: &Store) -> u64 {
    let done = store.scrub(None, u64::MAX).unwrap();
    assert!(done.last.is_none() && done.damaged.is_empty());
    done.rescued
}

#[track_caller]
fn assert_all_read(store: &Store, files: &[(Content, Vec<u8>)]) {
    files.iter().for_each(|(content, bytes)| assert_reads(store, *content, bytes));
    assert_eq!(store.damaged(), []);
}

/// A store that has only this pack, and no index.
fn dir_with(pack: &[u8]) -> TempDir {
    let dir = TempDir::new().unwrap();
    fs::create_dir(dir.path().join("packs")).unwrap();
    fs::write(dir.path().join("packs/0000000001.pack"), pack).unwrap();
    dir
}

#[test]
fn a_read_mends_each_single_sector() {
    for seed in 0..20 {
        let (dir, mut dice) = (TempDir::new().unwrap(), ChaCha8Rng::seed_from_u64(seed));
        let files = fill(&open_alone(dir.path()), &mut dice);
        // With no room, nothing is stored again, and so each read goes to the damaged pack.
        let store =
            Store::open(dir.path(), Options { cache_bytes: 0, reserve_bytes: Some(u64::MAX) }).unwrap();
        let pack = &packs(dir.path())[0];
        let good = fs::read(pack).unwrap();
        for (sector, bytes) in good.chunks(SECTOR).enumerate() {
            spoil(pack, sector, &mut dice);
            assert_all_read(&store, &files);
            let file = fs::File::options().write(true).open(pack).unwrap();
            file.write_all_at(bytes, (sector * SECTOR) as u64).unwrap();
        }
    }
}

#[test]
fn a_start_mends_each_single_sector_and_after_a_scrub_another_may_go() {
    let (first, mut dice) = (TempDir::new().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let files = fill(&open_alone(first.path()), &mut dice);
    let good = fs::read(&packs(first.path())[0]).unwrap();
    for sector in 0..good.len().div_ceil(SECTOR) {
        let dir = dir_with(&good);
        let pack = &packs(dir.path())[0];
        spoil(pack, sector, &mut dice);
        let store = open_alone(dir.path());
        assert_all_read(&store, &files);
        scrub(&store);
        assert_eq!(scrub(&store), 0, "sector {sector}");
        spoil(pack, sector.checked_sub(1).unwrap_or(1), &mut dice);
        assert_all_read(&store, &files);
    }
}

#[test]
fn a_torn_tail_costs_nothing_that_was_flushed_nor_its_parity() {
    for seed in 0..40 {
        let (first, mut dice) = (TempDir::new().unwrap(), ChaCha8Rng::seed_from_u64(seed));
        let store = open_alone(first.path());
        let flushed = fill(&store, &mut dice);
        store.sync().unwrap();
        let pack = &packs(first.path())[0];
        let durable = fs::read(pack).unwrap();
        // Each later sector reaches the disk as it was at any moment, or not at all.
        let (mut later, mut moments) = (Vec::new(), vec![durable.clone()]);
        for most in [3000, 100, 90 * KIB, 9000] {
            later.push(save(&store, dice.random(), dice.random_range(most / 2..most)));
            moments.push(fs::read(pack).unwrap());
        }
        let length = dice.random_range(durable.len()..=moments[4].len());
        moments.iter_mut().for_each(|moment| moment.resize(length, 0));
        let sector = |at: usize| &moments[dice.random_range(0..5)][at..length.min(at + SECTOR)];
        let dir = dir_with(&Vec::from_iter((0..length).step_by(SECTOR).map(sector)).concat());
        spoil(&packs(dir.path())[0], dice.random_range(0..durable.len().div_ceil(SECTOR)), &mut dice);

        let store = open_alone(dir.path());
        assert_all_read(&store, &flushed);
        for (content, bytes) in &later {
            assert!(
                store.read(*content, 0, usize::MAX).ok().is_none_or(|read| read == *bytes),
                "seed {seed}"
            );
            assert_reads(&store, store.save(bytes).unwrap().content, bytes);
        }
    }
}

#[test]
fn two_bad_sectors_in_a_stripe_are_damage_and_never_other_bytes() {
    let (dir, mut dice) = (TempDir::new().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let store = open_alone(dir.path());
    let (content, _) = save(&store, 1, 300 * KIB);
    [1, 2].into_iter().for_each(|sector| spoil(&packs(dir.path())[0], sector, &mut dice));
    assert!(store.read(content, 0, usize::MAX).is_err());
    assert_eq!(damage_in(&store, content).len(), 1);
}

#[test]
fn a_sweep_takes_no_parity_for_waste_and_compaction_mends_what_it_copies() {
    let (dir, mut dice) = (TempDir::new().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let store = open_alone(dir.path());
    let files = vec![save(&store, 1, 300 * KIB), save(&store, 2, 9 * MIB)];
    let sweep = |kept: &[(Content, Vec<u8>)]| {
        let roots = |keep: &mut dyn FnMut(Content)| {
            kept.iter().for_each(|(content, _)| keep(*content));
            Ok(())
        };
        store.sweep(Effort::Thorough, roots).unwrap()
    };
    assert_eq!((sweep(&files).bytes(), scrub(&store)), (0, 0));
    assert!(pack_bytes(dir.path()) < (300 * KIB + 9 * MIB) / 15 * 16);

    let first = packs(dir.path()).remove(0);
    spoil(&first, 10, &mut dice);
    let mut waste = sweep(&files[..1]);
    while store.compact(&mut waste).unwrap().is_some() {}
    assert!(!first.exists() && sweep(&files[..1]).bytes() == 0);
    spoil(&packs(dir.path())[0], 10, &mut dice);
    assert_all_read(&store, &files[..1]);
}

#[test]
fn a_flush_writes_nothing_and_parity_may_end_and_begin_within_a_pack() {
    let (dir, mut dice) = (TempDir::new().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let store = open_alone(dir.path());
    let mut files = vec![save(&store, 1, 1000)];
    let before = pack_bytes(dir.path());
    store.sync().unwrap();
    assert!(pack_bytes(dir.path()) == before && before > SEAL_BYTES as usize);
    for (seed, has_parity) in [(2, true), (3, false), (4, true)] {
        store.keep_parity(has_parity);
        files.push(save(&store, seed, 10_000));
    }
    assert_eq!(scrub(&store), 0);
    let (pack, length) = (&packs(dir.path())[0], pack_bytes(dir.path()));
    for sector in [2, (length - 2 * SEAL_BYTES as usize) / SECTOR] {
        spoil(pack, sector, &mut dice);
    }
    assert_all_read(&store, &files);
}
