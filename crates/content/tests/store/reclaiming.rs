//! Giving space back.

use std::sync::atomic::{AtomicBool, Ordering};

use hawser_content::{Effort, Waste};
use parking_lot::Mutex;

use super::*;

/// Returns the bytes that were freed.
fn compact(store: &Store, waste: &mut Waste) -> u64 {
    std::iter::from_fn(|| store.compact(waste).unwrap()).sum()
}

fn sweep(store: &Store, roots: &[Content]) -> Waste {
    let name = |keep: &mut dyn FnMut(Content)| {
        roots.iter().for_each(|&content| keep(content));
        Ok(())
    };
    store.sweep(Effort::Thorough, name).unwrap()
}

fn reclaim(store: &Store, roots: &[Content]) -> u64 {
    compact(store, &mut sweep(store, roots))
}

#[test]
fn a_sweep_says_how_much_compacting_will_free() {
    let (_dir, store) = new_store();
    let [kept, _] = [1, 2].map(|seed| store.save(&noise(seed, 3 * MIB)).unwrap().content);
    let mut waste = sweep(&store, &[kept]);
    let promised = waste.bytes();
    assert!(promised >= 3 << 20);
    assert_eq!((compact(&store, &mut waste), waste.bytes()), (promised, 0));
}

#[test]
fn a_disk_with_room_spares_what_was_written_lately() {
    const DAY: std::time::Duration = std::time::Duration::from_secs(86_400);
    let (dir, store) = new_store();
    let [old, shared] = [1, 2].map(|seed| store.save(&noise(seed, 3 * MIB)).unwrap().content);
    drop(store);
    for pack in packs(dir.path()) {
        fs::File::open(pack).unwrap().set_modified(std::time::SystemTime::now() - 2 * DAY).unwrap();
    }
    let (store, bytes) = (open(dir.path()), [noise(2, 3 * MIB), noise(3, MIB)].concat());
    let new = store.save(&bytes).unwrap().content;
    compact(&store, &mut store.sweep(Effort::Sparing(DAY), |_| Ok(())).unwrap());
    assert!(!store.holds(old).unwrap() && !store.holds(shared).unwrap());
    assert_reads(&store, new, &bytes);
}

#[test]
fn only_what_is_named_or_pinned_stays() {
    let (dir, store) = new_store();
    let files = [noise(1, 3 * MIB), noise(2, 3 * MIB), [noise(1, 2 * MIB), noise(3, 5 * MIB)].concat()];
    let [named, pinned, dead] = [0, 1, 2].map(|file| store.save(&files[file]).unwrap().content);
    let pin = store.pin(pinned);
    assert!(reclaim(&store, &[named]) >= 5 << 20);
    assert!(pack_bytes(dir.path()) < 6 * MIB + 100 * KIB);
    assert_reads(&store, pinned, &files[1]);
    drop(pin);
    reclaim(&store, &[named]);
    drop(store);

    let store = open(dir.path());
    assert_reads(&store, named, &files[0]);
    assert!(!store.holds(pinned).unwrap() && !store.holds(dead).unwrap());
    reclaim(&store, &[]);
    assert_eq!(pack_bytes(dir.path()), 0);
}

#[test]
fn a_save_and_a_transfer_that_are_under_way_keep_what_they_have() {
    let ((_a, from), (_b, store)) = (new_store(), new_store());
    let (written, sent) = (noise(1, 12 * MIB), noise(2, 12 * MIB));
    let content = from.save(&sent).unwrap().content;
    let mut assembly = Assembly::new(&store, content, Purpose::Save).unwrap();
    let mut writer = store.writer(Purpose::Save);
    for piece in written.chunks(MIB) {
        writer.write(piece).unwrap();
        feed(&mut assembly, &from, MIB / 2);
        assert_eq!(sweep(&store, &[]).blobs, 0);
    }
    feed(&mut assembly, &from, usize::MAX);
    assert_reads(&store, content, &sent);
    assert_reads(&store, writer.finish().unwrap().content, &written);
}

#[test]
fn a_file_that_enters_the_tree_after_the_tree_was_read_stays() {
    let (_dir, store) = new_store();
    let bytes = noise(1, MIB);
    let content = store.save(&bytes).unwrap().content;
    let saved_meanwhile = |_: &mut dyn FnMut(Content)| {
        assert_eq!(store.save(&bytes).unwrap().fresh, []);
        Ok(())
    };
    compact(&store, &mut store.sweep(Effort::Thorough, saved_meanwhile).unwrap());
    assert_reads(&store, content, &bytes);
}

#[test]
fn nothing_goes_if_the_roots_cannot_be_read() {
    let (_dir, store) = new_store();
    let content = store.save(b"hull").unwrap().content;
    store.sweep(Effort::Thorough, |_| Err(std::io::Error::other("no tree"))).unwrap_err();
    assert_reads(&store, content, b"hull");
}

/// Writers keep returning to a few files, so that they meet blobs which are being swept or moved.
#[test]
fn saving_and_reading_race_safely_with_reclaiming() {
    let (_dir, store) = new_store();
    let files: Vec<_> =
        (0..24).map(|file| [noise(file % 5, 200 * KIB), noise(file, 200 * KIB)].concat()).collect();
    let tree = Mutex::new([Content::EMPTY; 3]);
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for slot in 0..3 {
            let (store, files, tree, done) = (&store, &files, &tree, &done);
            scope.spawn(move || {
                for bytes in
                    files.iter().skip(slot).step_by(3).cycle().take_while(|_| !done.load(Ordering::Relaxed))
                {
                    let saved = store.save(bytes).unwrap();
                    tree.lock()[slot] = saved.content;
                    drop(saved.pin);
                    for _ in 0..20 {
                        assert_reads(store, saved.content, bytes);
                    }
                }
            });
        }
        let name = |keep: &mut dyn FnMut(Content)| {
            let roots = *tree.lock();
            roots.into_iter().for_each(keep);
            Ok(())
        };
        let rounds = std::iter::repeat_with(|| {
            let mut waste = store.sweep(Effort::Thorough, name)?;
            while store.compact(&mut waste)?.is_some() {}
            Ok::<_, hawser_content::Error>(waste.blobs)
        });
        let busy_rounds = rounds.filter(|round| !matches!(round, Ok(0)));
        let result: Result<Vec<_>, _> = busy_rounds.take(100).collect();
        done.store(true, Ordering::Relaxed);
        result.unwrap();
    });
}

#[test]
fn nothing_goes_from_under_a_list_that_cannot_be_read() {
    let (dir, store) = new_store();
    let bytes = noise(1, MIB);
    let content = store.save(&bytes).unwrap().content;
    let flip_the_top = || flip(&packs(dir.path())[0], pack_bytes(dir.path()) - 1);
    flip_the_top();
    let name = |keep: &mut dyn FnMut(Content)| {
        keep(content);
        Ok(())
    };
    store.sweep(Effort::Thorough, name).unwrap_err();
    flip_the_top();
    assert_reads(&store, content, &bytes);

    // The node believes its disk again without a restart.
    assert!(Assembly::repair(&store, content.into()).unwrap().is_complete());
    assert!(store.holds(content).unwrap());

    flip_the_top();
    assert!(reclaim(&store, &[]) >= 1 << 20, "once its file has gone, the list holds nothing up");
}

#[test]
fn a_pack_stays_while_a_blob_in_it_cannot_be_copied() {
    let (dir, store) = new_store();
    let bytes = noise(1, 300 * KIB);
    let [kept, _] = [&bytes, &noise(2, MIB)].map(|bytes| store.save(bytes).unwrap().content);
    let pack = packs(dir.path()).remove(0);
    flip(&pack, 5000);
    assert_eq!((reclaim(&store, &[kept]), store.damaged().len()), (0, 1));
    flip(&pack, 5000);
    assert_reads(&store, kept, &bytes);
    reclaim(&store, &[kept]);
    assert!(!pack.exists());
    assert_reads(&store, kept, &bytes);
}
