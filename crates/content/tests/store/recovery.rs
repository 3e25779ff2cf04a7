//! Crashes and damage.

use hawser_content::Error;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

#[test]
fn what_the_index_missed_is_found_in_the_packs() {
    let (dir, store) = new_store();
    let files = [noise(1, 5 * MIB), noise(2, 10), noise(3, MIB)];
    let first = store.save(&files[0]).unwrap().content;
    store.sync().unwrap();
    let contents = [first, store.save(&files[1]).unwrap().content, store.save(&files[2]).unwrap().content];
    drop(store);
    for lose_index in [false, true] {
        if lose_index {
            fs::remove_dir_all(dir.path().join("index")).unwrap();
        }
        let store = open(dir.path());
        contents.iter().zip(&files).for_each(|(&content, bytes)| assert_reads(&store, content, bytes));
    }
}

/// Power loss may drop any of the pages that were not flushed, not only the last.
#[test]
fn after_power_loss_a_file_is_held_whole_or_not_at_all() {
    for seed in 0..20 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (dir, store) = new_store();
        let files: Vec<_> = (0..6).map(|file| noise(file, 300 * KIB)).collect();
        let mut contents = vec![store.save(&files[0]).unwrap().content];
        store.sync().unwrap();
        let flushed = pack_bytes(dir.path());
        contents.extend(files[1..].iter().map(|bytes| store.save(bytes).unwrap().content));
        drop(store);

        let pack = &packs(dir.path())[0];
        let mut bytes = fs::read(pack).unwrap();
        let page = random.random_range(flushed..bytes.len() - 4096);
        bytes[page..page + 4096].fill(0);
        bytes.truncate(random.random_range(page + 1..bytes.len()));
        fs::write(pack, bytes).unwrap();

        let store = open(dir.path());
        assert!(store.holds(contents[0]).unwrap());
        for (&content, bytes) in contents.iter().zip(&files) {
            if !store.holds(content).unwrap() {
                store.save(bytes).unwrap();
            }
            assert_reads(&store, content, bytes);
        }
    }
}

#[test]
fn a_flipped_byte_is_an_error_until_a_good_copy_is_put() {
    let ((_a, good), (dir, store)) = (new_store(), new_store());
    let bytes = noise(4, MIB);
    let content = good.save(&bytes).unwrap().content;
    store.save(&bytes).unwrap();
    store.sync().unwrap();
    // A header, a chunk, and the list at the top.
    for offset in [7, 500 * KIB, pack_bytes(dir.path()) - 1] {
        flip(&packs(dir.path())[0], offset);
        let Err(Error::Damaged(id)) = store.read(content, 0, MIB) else { panic!("not noticed at {offset}") };
        assert_eq!((store.damaged(), store.verify(content).unwrap()), (vec![id], vec![id]));
        feed(&mut Assembly::repair(&store, id).unwrap(), &good, usize::MAX);
        assert_reads(&store, content, &bytes);
        assert_eq!(store.damaged(), []);
        assert!(store.damage_found() > 0, "a repair does not take it back");
    }
    drop(store);
    assert_reads(&open(dir.path()), content, &bytes);
}

#[test]
fn scrubbing_finds_damage_that_nobody_has_read() {
    let (dir, store) = new_store();
    let content = store.save(&noise(7, 5 * MIB)).unwrap().content;
    store.sync().unwrap();
    flip(&packs(dir.path())[1], MIB);
    let mut after = None;
    while let Some(last) = store.scrub(after, 1 << 20).unwrap().last {
        after = Some(last);
    }
    let found = store.damaged();
    assert_eq!((found.len(), found), (1, store.verify(content).unwrap()));
}

#[test]
fn a_save_does_not_rest_on_a_damaged_copy() {
    let (dir, store) = new_store();
    let bytes = noise(5, 1000);
    store.save(&bytes).unwrap();
    flip(&packs(dir.path())[0], 500);
    assert_reads(&store, store.save(&bytes).unwrap().content, &bytes);
}

#[test]
fn a_damaged_index_is_made_again() {
    fn files_under(dir: &Path) -> Vec<PathBuf> {
        let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
        paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
    }
    let (dir, store) = new_store();
    let bytes = noise(6, MIB);
    let content = store.save(&bytes).unwrap().content;
    store.sync().unwrap();
    drop(store);
    let index = dir.path().join("index");
    drop(open(dir.path()));
    for turn in 0..files_under(&index).len() {
        let mut files = files_under(&index);
        files.sort();
        let file = &files[turn % files.len()];
        let length = file.metadata().unwrap().len() as usize;
        if length > 0 {
            flip(file, length.min(600) / 2);
        }
        assert_reads(&open(dir.path()), content, &bytes);
    }
}

#[test]
fn a_second_opening_is_refused() {
    let (dir, _store) = new_store();
    let error = Store::open(dir.path(), Options::default()).err().unwrap();
    assert!(error.to_string().contains("in use"), "{error}");
}

#[test]
fn an_index_that_is_made_again_keeps_the_rest_of_a_file_with_a_bad_chunk() {
    let (dir, store) = new_store();
    let bytes = noise(8, 5 * MIB);
    let content = store.save(&bytes).unwrap().content;
    drop(store);
    let pack = packs(dir.path()).remove(0);
    flip(&pack, 300 * KIB);
    fs::remove_dir_all(dir.path().join("index")).unwrap();
    let store = open(dir.path());
    assert_eq!(damage_in(&store, content).len(), 1);
    assert!(store.read(content, MIB as u64, usize::MAX).unwrap() == bytes[MIB..]);
    flip(&pack, 300 * KIB);
    assert_reads(&store, content, &bytes);
}

#[test]
fn damage_is_found_in_a_file_that_several_threads_read() {
    let (dir, store) = new_store();
    let content = store.save(&noise(8, 65 * MIB)).unwrap().content;
    store.sync().unwrap();
    assert_eq!(damage_in(&store, content), []);
    for pack in &packs(dir.path())[..3] {
        (1..=3).for_each(|n| flip(pack, n * 300 * KIB));
    }
    let mut found = damage_in(&store, content);
    found.sort();
    assert_eq!((found.len(), found), (9, store.verify(content).unwrap()));
}

#[test]
fn what_a_large_file_that_has_just_come_shares_with_an_older_one_is_read() {
    let ((_a, from), (dir, store)) = (new_store(), new_store());
    let bytes = noise(8, 65 * MIB);
    let (content, _older) = (from.save(&bytes).unwrap().content, store.save(&bytes[..MIB]).unwrap());
    let mut assembly = Assembly::new(&store, content, Purpose::Incoming).unwrap();
    feed(&mut assembly, &from, usize::MAX);
    let _pin = assembly.finish();
    flip(&packs(dir.path())[0], 300 * KIB);
    assert_eq!(damage_in(&store, content).len(), 1);
}

#[test]
fn a_copy_does_without_a_chunk_that_nobody_has_until_it_is_repaired() {
    let ((_a, from), (dir, store)) = (new_store(), new_store());
    let bytes = noise(9, 2 * MIB);
    let saved = from.save(&bytes).unwrap();
    let (lost, mut copy) = (saved.fresh[0], Assembly::new(&store, saved.content, Purpose::Save).unwrap());
    while let [id] = copy.request(1, u64::MAX)[..] {
        if id == lost { copy.do_without(id) } else { copy.accept(&from.get(id).unwrap()) }.unwrap();
    }
    drop((copy, store));
    fs::remove_dir_all(dir.path().join("index")).unwrap();
    let store = open(dir.path());
    assert!(matches!(store.get(lost), Err(Error::Damaged(_))));
    assert!(store.read(saved.content, MIB as u64, MIB).unwrap() == bytes[MIB..]);
    feed(&mut Assembly::repair(&store, lost).unwrap(), &from, usize::MAX);
    assert_reads(&store, saved.content, &bytes);
}

#[test]
fn an_index_that_is_made_again_keeps_what_is_under_a_list_that_cannot_be_read() {
    let (dir, store) = new_store();
    let bytes = noise(10, MIB);
    let content = store.save(&bytes).unwrap().content;
    drop(store);
    let flip_the_top = || flip(&packs(dir.path())[0], pack_bytes(dir.path()) - 1);
    flip_the_top();
    fs::remove_dir_all(dir.path().join("index")).unwrap();
    let store = open(dir.path());
    let name = |keep: &mut dyn FnMut(Content)| {
        keep(content);
        Ok(())
    };
    store.sweep(hawser_content::Effort::Thorough, name).unwrap_err();
    flip_the_top();
    assert_reads(&store, content, &bytes);
}

/// A store with one file, of which a chunk has rotted while it was closed.
fn rotted(is_index_lost: bool) -> (tempfile::TempDir, Content, Vec<u8>) {
    let (dir, store) = new_store();
    let bytes = noise(11, MIB);
    let content = store.save(&bytes).unwrap().content;
    store.sync().unwrap();
    drop(store);
    flip(&packs(dir.path())[0], 300 * KIB);
    if is_index_lost {
        fs::remove_dir_all(dir.path().join("index")).unwrap();
    }
    (dir, content, bytes)
}

#[test]
fn a_file_in_which_recovery_has_seen_damage_is_not_held_until_it_is_fetched_again() {
    for is_index_lost in [false, true] {
        let ((dir, content, bytes), (_a, good)) = (rotted(is_index_lost), new_store());
        good.save(&bytes).unwrap();
        drop(open(dir.path()));
        let store = open(dir.path());
        assert!(!store.holds(content).unwrap());
        feed(&mut Assembly::new(&store, content, Purpose::Repair).unwrap(), &good, usize::MAX);
        assert_reads(&store, content, &bytes);
        assert!(store.written_bytes() < 300 * KIB as u64 && store.damaged().is_empty());
    }
}

#[test]
fn the_rest_of_such_a_file_outlasts_sweeps_and_restarts_and_its_damage_stays_known() {
    for is_index_lost in [false, true] {
        let (dir, content, bytes) = rotted(is_index_lost);
        drop(open(dir.path()));
        for _ in 0..2 {
            let store = open(dir.path());
            let name = |keep: &mut dyn FnMut(Content)| {
                keep(content);
                Ok(())
            };
            let mut waste = store.sweep(hawser_content::Effort::Thorough, name).unwrap();
            while store.compact(&mut waste).unwrap().is_some() {}
            assert!(store.read(content, 600 * KIB as u64, MIB).unwrap() == bytes[600 * KIB..]);
            assert_eq!(store.damaged().len(), 1);
        }
        assert_eq!(open(dir.path()).damaged().len(), 1);
    }
}

#[test]
fn a_torn_file_that_nobody_names_is_no_damage_and_is_swept_away() {
    let (dir, content, _) = rotted(true);
    let store = open(dir.path());
    assert_eq!(store.scrub(None, u64::MAX).unwrap().damaged, []);
    store.sweep(hawser_content::Effort::Thorough, |_| Ok(())).unwrap();
    assert!(!store.is_stored(content.into()).unwrap() && store.damaged().is_empty());
}
