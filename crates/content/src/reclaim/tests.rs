//! Sweeps within limits so small that a store of a few thousand blobs is treated as one of many terabytes.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{Blob, Options, Pin, Purpose};

const TINY: Limits = Limits { leaves_bytes: 128..=128, lists_per_part: 1, large_from_blobs: 0 };

fn open(dir: &Path) -> Store {
    Store::open(dir, Options { cache_bytes: 0, reserve_bytes: Some(0) }).unwrap()
}

fn sweep(store: &Store, effort: Effort, roots: impl FnOnce() -> Vec<Content>) -> Result<Waste> {
    store.sweep_within(&TINY, effort, |keep| {
        roots().into_iter().for_each(keep);
        Ok(())
    })
}

/// Trees of four levels that share their parts at random. Any part can be a file.
struct Forest {
    parts: Vec<Content>,
    blobs: HashMap<Content, (Blob, Vec<Content>)>,
}

impl Forest {
    fn grow(rng: &mut impl Rng) -> Self {
        let (mut parts, mut blobs, mut below) = (Vec::new(), HashMap::new(), Vec::<Content>::new());
        for level in 0..4 {
            let part = |number: u32| {
                let children = Vec::from_iter(below.choose_multiple(rng, 3).copied());
                let (blob, content) = match level {
                    0 => Blob::of_bytes(&number.to_le_bytes()),
                    _ => Blob::of_children(level, &children),
                };
                blobs.insert(content, (blob, children));
                content
            };
            below = (0..1600 >> level).map(part).collect();
            parts.extend(&below[..200]);
        }
        Self { parts, blobs }
    }

    /// As a transfer does: it takes a list that is here for the whole tree under it.
    fn put(&self, store: &Store, content: Content) -> Pin {
        let (pin, (blob, children)) = (store.pin(content), &self.blobs[&content]);
        if !store.holds(content).unwrap() {
            let _pins = Vec::from_iter(children.iter().map(|&child| self.put(store, child)));
            drop(store.put(blob, Purpose::Save).unwrap());
        }
        pin
    }

    #[track_caller]
    fn assert_whole(&self, store: &Store, roots: &[Content]) {
        roots.iter().for_each(|&root| assert_eq!(store.verify(root).unwrap(), []));
        let is_stored = |content: &Content| store.is_stored((*content).into()).unwrap();
        for (list, (_, children)) in &self.blobs {
            assert!(!is_stored(list) || children.iter().all(is_stored), "a list has outlived a child");
        }
    }
}

fn copy(from: &Path, to: &Path) {
    drop(fs::remove_dir_all(to));
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).into_iter().flatten().map(io::Result::unwrap) {
        match entry.path().is_dir() {
            true => copy(&entry.path(), &to.join(entry.file_name())),
            false => _ = fs::copy(entry.path(), to.join(entry.file_name())).unwrap(),
        }
    }
}

fn spoil_outlines(dir: &Path, rng: &mut impl Rng) {
    let mut other = Vec::new();
    for file in fs::read_dir(dir.join(outline::DIR)).into_iter().flatten().map(|it| it.unwrap().path()) {
        let mut bytes = fs::read(&file).unwrap();
        let Some(at) = (0..bytes.len()).choose(rng) else { continue };
        match rng.random_range(0..4) {
            0 => bytes[at] ^= 1 << rng.random_range(0..8),
            1 => bytes.truncate(at),
            2 => bytes[at..].fill(0),
            _ => std::mem::swap(&mut bytes, &mut other),
        }
        fs::write(file, bytes).unwrap();
    }
}

#[test]
fn no_old_disk_or_lost_or_damaged_note_costs_a_byte_that_is_named() {
    let seeds = std::env::var("HAWSER_SWEEP_SEEDS").map_or(2, |text| text.parse().unwrap());
    for seed in 0..seeds {
        let (top, rng) = (tempfile::tempdir().unwrap(), &mut ChaCha8Rng::seed_from_u64(seed));
        let (dir, backup, forest) = (top.path().join("now"), top.path().join("old"), Forest::grow(rng));
        let (mut roots, mut old_roots, mut dropped) = (Vec::new(), Vec::new(), 0);
        for _ in 0..16 {
            let store = open(&dir);
            forest.assert_whole(&store, &roots);
            roots.retain(|_| rng.random_bool(0.6));
            roots.extend(forest.parts.choose_multiple(rng, 20).inspect(|&&it| drop(forest.put(&store, it))));
            let mut waste = sweep(&store, Effort::Thorough, || roots.clone()).unwrap();
            while rng.random_bool(0.8) && store.compact(&mut waste).unwrap().is_some() {}
            dropped += waste.blobs;
            forest.assert_whole(&store, &roots);
            drop(store);
            match rng.random_range(0..6) {
                0 => (_, old_roots) = (copy(&dir, &backup), roots.clone()),
                1 => copy(&backup.join(outline::DIR), &dir.join(outline::DIR)),
                // The outlines stay, and are of a future that has not happened.
                2 => {
                    ["packs", "index"].iter().for_each(|name| copy(&backup.join(name), &dir.join(name)));
                    roots.clone_from(&old_roots);
                }
                3 => fs::remove_dir_all(dir.join("index")).unwrap(),
                4 => spoil_outlines(&dir, rng),
                _ => {}
            }
        }
        assert!(dropped > 500, "seed {seed} dropped only {dropped}");
    }
}

#[test]
fn files_that_come_back_during_a_sweep_are_whole() {
    let (dir, forest) = (tempfile::tempdir().unwrap(), Forest::grow(&mut ChaCha8Rng::seed_from_u64(1)));
    let (store, tree, is_done) = (open(dir.path()), Mutex::new([Content::EMPTY; 16]), AtomicBool::new(false));
    let save = |slots: std::ops::Range<usize>| {
        for slot in slots.cycle().take_while(|_| !is_done.load(Relaxed)) {
            let (old, new) = (tree.lock()[slot], *forest.parts.choose(&mut rand::rng()).unwrap());
            assert_eq!(store.verify(old).unwrap(), []);
            let pin = forest.put(&store, new);
            tree.lock()[slot] = new;
            drop(pin);
            std::thread::sleep(Duration::from_micros(300));
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| save(0..8));
        scope.spawn(|| save(8..16));
        let swept = (0..20).try_for_each(|_| {
            let mut waste = sweep(&store, Effort::Thorough, || tree.lock().to_vec())?;
            store.compact(&mut waste).map(drop)
        });
        is_done.store(true, Relaxed);
        swept.unwrap();
    });
    forest.assert_whole(&store, &*tree.lock());
}

#[test]
fn a_sweep_reads_no_list_that_an_earlier_one_has_read_and_one_that_breaks_off_does_no_harm() {
    let (dir, forest) = (tempfile::tempdir().unwrap(), Forest::grow(&mut ChaCha8Rng::seed_from_u64(2)));
    let (store, pack) = (open(dir.path()), dir.path().join("packs/0000000001.pack"));
    forest.parts.iter().for_each(|&part| drop(forest.put(&store, part)));
    sweep(&store, Effort::Routine, || forest.parts.clone()).unwrap();
    drop(store);
    let (store, bytes) = (open(dir.path()), fs::read(&pack).unwrap());
    fs::write(&pack, b"").unwrap();
    assert!(sweep(&store, Effort::Routine, || forest.parts[700..].to_vec()).unwrap().blobs > 100);
    (128..=255).for_each(|byte| drop(fs::remove_file(dir.path().join(format!("outlines/1-{byte:02x}")))));
    sweep(&store, Effort::Routine, || forest.parts[750..].to_vec()).unwrap_err();
    fs::write(&pack, bytes).unwrap();
    forest.assert_whole(&store, &forest.parts[750..]);
}

#[test]
fn a_large_store_with_room_is_swept_once_a_hundredth_of_it_has_been_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let (store, mut noise) = (open(dir.path()), blake3::Hasher::new().finalize_xof());
    let files = Vec::from_iter((0..1000).map(|_| {
        let mut bytes = [0; 2000];
        noise.fill(&mut bytes);
        store.save(&bytes).unwrap().content
    }));
    let dropped = |effort, deleted: usize| sweep(&store, effort, || files[deleted..].to_vec()).unwrap().blobs;
    assert_eq!([0, 4, 8, 12, 16].map(|it| dropped(Effort::Sparing(Duration::ZERO), it)), [0, 0, 0, 12, 0]);
    assert_eq!(dropped(Effort::Routine, 16), 4);
}

#[test]
fn a_store_with_too_many_chunks_for_its_marks_is_swept_clean() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), Default::default()).unwrap();
    let [kept, dead] = [b"kept", b"dead"].map(|seed| {
        let mut bytes = vec![0; 24 << 20];
        blake3::Hasher::new().update(seed).finalize_xof().fill(&mut bytes);
        store.save(&bytes).unwrap().content
    });
    let dead = store.blobs(dead, usize::MAX).unwrap().unwrap();
    store.sync_index().unwrap();
    sweep(&store, Effort::Thorough, || vec![kept]).unwrap();
    assert_eq!(store.verify(kept).unwrap(), []);
    let left = dead.iter().filter(|&&id| store.is_stored(id).unwrap()).count();
    assert!(left * 20 < dead.len(), "{left} of {} dead blobs are left", dead.len());
}

#[test]
fn a_blob_that_is_pinned_between_its_verdict_and_its_removal_stays() {
    let (dir, marks) = (tempfile::tempdir().unwrap(), &Arc::new(Marks::new(0)));
    let store = &open(dir.path());
    let files = [b"hull", b"deck"].map(|bytes| store.save(bytes).unwrap().content);
    store.sync_index().unwrap();
    store.0.pins.lock().start_marking(marks);
    let (leaves, (is_large, generation, end, spared, removed, live_bytes)) =
        (Leaves::new(0, &LEAVES_BYTES), Default::default());
    let sweep =
        Sweep { store, limits: &TINY, is_large, marks, leaves, generation, end, spared, removed, live_bytes };
    let (mut dead, mut kept) = (store.page(0..=u8::MAX, None).unwrap(), Vec::new());
    drop(store.pin(files[0]));
    let keep = |(id, _)| {
        kept.push(id);
        Ok(())
    };
    sweep.remove(&mut dead, keep).unwrap();
    assert_eq!((kept, files.map(|file| store.holds(file).unwrap())), (vec![files[0].into()], [true, false]));
}
