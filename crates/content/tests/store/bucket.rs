//! Packs in a bucket, which here is a map that can be told to misbehave.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hawser_content::{Bucket, BucketAccess, BucketState, Cutter, Effort, Error, Purpose, RemoteOptions};
use parking_lot::Mutex;

use super::*;

#[derive(Debug, Default)]
struct Map {
    objects: Mutex<BTreeMap<String, Vec<u8>>>,
    fault: Mutex<Option<Fault>>,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Garbles,
    DoesNotList,
    Full,
}

impl Bucket for Map {
    fn put(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        let bytes = match *self.fault.lock() {
            Some(Fault::Full) => return Err(io::ErrorKind::StorageFull.into()),
            Some(Fault::Garbles) => bytes.iter().map(|byte| !byte).collect(),
            Some(Fault::DoesNotList) | None => bytes.to_vec(),
        };
        self.objects.lock().insert(key.into(), bytes);
        Ok(())
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        let Range { start, end } = range.unwrap_or(0..u64::MAX);
        let part = |bytes: &Vec<u8>| bytes[start as usize..bytes.len().min(end as usize)].to_vec();
        Ok(self.objects.lock().get(key).map(part))
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        if let Some(Fault::DoesNotList) = *self.fault.lock() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let objects = self.objects.lock();
        let objects = objects.iter().filter(|(key, _)| key.starts_with(prefix));
        Ok(objects.map(|(key, bytes)| (key.clone(), bytes.len() as u64)).collect())
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        self.objects.lock().remove(key);
        Ok(())
    }
}

fn open_on(dir: &Path, bucket: &Arc<Map>) -> Store {
    let remote = RemoteOptions { bucket: bucket.clone(), prefix: "node".into(), linger: Duration::ZERO };
    Store::open_with(dir, Options { cache_bytes: 0, reserve_bytes: Some(32 << 20) }, Some(remote)).unwrap()
}

#[test]
fn packs_in_a_bucket_are_read_indexed_again_and_compacted() {
    let (dir, bucket) = (TempDir::new().unwrap(), Arc::default());
    let store = open_on(dir.path(), &bucket);
    let [kept, _] = [1, 2].map(|seed| store.save(&noise(seed, 3 * MIB)).unwrap().content);
    assert!(store.is_offloading() && store.offload().unwrap() > 1 && !store.is_offloading());
    assert_eq!(pack_bytes(dir.path()), 0);
    drop(store);

    assert!(
        Store::open(dir.path(), Options::default()).is_err_and(|error| error.to_string().contains("bucket"))
    );
    fs::remove_dir_all(dir.path().join("index")).unwrap();
    let store = open_on(dir.path(), &bucket);
    let mut waste = store
        .sweep(Effort::Thorough, |keep| {
            keep(kept);
            Ok(())
        })
        .unwrap();
    while store.compact(&mut waste).unwrap().is_some() {}
    store.offload().unwrap();
    assert!(bucket.objects.lock().values().map(Vec::len).sum::<usize>() < 3 * MIB + 100 * KIB);
    assert_reads(&store, kept, &noise(1, 3 * MIB));
}

#[test]
fn pieces_are_joined_without_the_bucket_even_if_it_had_their_bytes_already() {
    let (dir, bucket) = (TempDir::new().unwrap(), Arc::<Map>::default());
    let (store, bytes) = (open_on(dir.path(), &bucket), noise(1, 12 * MIB));
    let store_pieces = || {
        let mut cutter = Cutter::default();
        let piece = |part: &[u8]| store.save_chunks(&cutter.cut([part.to_vec().into()])).unwrap().0;
        Vec::from_iter(bytes.chunks(4 * MIB).map(piece))
    };
    let mut contents = Vec::new();
    for _new_and_then_known in 0..2 {
        let (stay, pieces) = (store.stay(), store_pieces());
        store.offload().unwrap();
        let objects = std::mem::take(&mut *bucket.objects.lock());
        let mut writer = store.without_waiting().writer(Purpose::Save);
        pieces.iter().for_each(|piece| writer.copy(piece.content, 0..piece.content.size).unwrap());
        contents.push(writer.finish().unwrap().content);
        *bucket.objects.lock() = objects;
        drop(stay);
        store.offload().unwrap();
        assert_eq!(pack_bytes(dir.path()), 0);
    }
    assert_eq!(contents[0], contents[1]);
    assert_reads(&store, contents[1], &bytes[..contents[1].size as usize]);
}

#[test]
fn packs_do_not_stay_when_their_room_is_wanted() {
    let (dir, bucket) = (TempDir::new().unwrap(), Arc::<Map>::default());
    let store = open_on(dir.path(), &bucket);
    let (_stay, _saved) = (store.stay(), store.save(&noise(1, MIB)).unwrap());
    assert_eq!(store.offload().unwrap(), 0);
    store.hurry_offload();
    assert_eq!(store.offload().unwrap(), 1);
}

#[test]
fn a_pack_stays_on_the_disk_until_the_bucket_has_it_intact() {
    let (dir, bucket) = (TempDir::new().unwrap(), Arc::<Map>::default());
    let store = open_on(dir.path(), &bucket);
    let content = store.save(&noise(1, MIB)).unwrap().content;
    for (fault, state) in [(Fault::Garbles, BucketState::Down), (Fault::Full, BucketState::Full)] {
        *bucket.fault.lock() = Some(fault);
        assert!(store.offload().is_err() && pack_bytes(dir.path()) > MIB);
        assert_eq!(store.bucket_state(), Some(state));
    }
    *bucket.fault.lock() = None;
    assert_eq!((store.offload().unwrap(), store.bucket_state()), (1, Some(BucketState::Up)));
    assert_reads(&store, content, &noise(1, MIB));
}

#[test]
fn the_wrong_bucket_is_waited_out_and_not_taken_for_a_loss() {
    let (dir, bucket) = (TempDir::new().unwrap(), Arc::<Map>::default());
    let store = open_on(dir.path(), &bucket);
    let content = store.save(&noise(1, MIB)).unwrap().content;
    store.offload().unwrap();
    let objects = std::mem::take(&mut *bucket.objects.lock());
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| assert_reads(&store, content, &noise(1, MIB)));
        while store.bucket_state() != Some(BucketState::Down) && !reader.is_finished() {
            std::thread::sleep(Duration::from_millis(10));
        }
        *bucket.objects.lock() = objects;
    });
    assert_eq!(store.damaged(), []);

    bucket.objects.lock().retain(|key, _| !key.ends_with(".pack"));
    assert!(matches!(store.read(content, 0, 1), Err(hawser_content::Error::Damaged(_))));
}

#[test]
fn a_disk_from_a_backup_takes_in_the_later_packs_and_overwrites_none() {
    let (dir, backup, bucket) = (TempDir::new().unwrap(), TempDir::new().unwrap(), Arc::<Map>::default());
    drop(open_on(dir.path(), &bucket));
    let copy = std::process::Command::new("cp").arg("-aT").args([dir.path(), backup.path()]).status();
    assert!(copy.unwrap().success());
    let store = open_on(dir.path(), &bucket);
    let later = store.save(&noise(1, 3 * MIB)).unwrap().content;
    store.offload().unwrap();
    drop(store);

    *bucket.fault.lock() = Some(Fault::DoesNotList);
    let (store, before) = (open_on(backup.path(), &bucket), bucket.objects.lock().clone());
    let new = store.save(&noise(2, MIB)).unwrap().content;
    assert!(store.offload().is_err() && *bucket.objects.lock() == before);
    drop(store);

    *bucket.fault.lock() = None;
    assert_reads(&open_on(backup.path(), &bucket), new, &noise(2, MIB));
    for path in packs(backup.path()) {
        fs::remove_file(path).unwrap();
    }
    fs::remove_dir_all(backup.path().join("index")).unwrap();
    assert_reads(&open_on(backup.path(), &bucket), later, &noise(1, 3 * MIB));
}

#[test]
fn a_disk_from_a_backup_that_starts_in_an_outage_loses_neither_old_files_nor_new() {
    let (dir, backup, bucket) = (TempDir::new().unwrap(), TempDir::new().unwrap(), Arc::<Map>::default());
    let store = open_on(dir.path(), &bucket);
    let [old, _] =
        [(1, MIB / 8), (2, MIB / 2)].map(|(seed, bytes)| store.save(&noise(seed, bytes)).unwrap().content);
    store.offload().unwrap();
    drop(store);
    let copy = std::process::Command::new("cp").arg("-aT").args([dir.path(), backup.path()]).status();
    assert!(copy.unwrap().success());
    let store = open_on(dir.path(), &bucket);
    let roots = |keep: &mut dyn FnMut(Content)| {
        keep(old);
        Ok(())
    };
    let mut waste = store.sweep(Effort::Thorough, roots).unwrap();
    assert!(store.compact(&mut waste).unwrap().is_some());
    store.offload().unwrap();
    drop(store);

    fs::remove_dir_all(dir.path()).unwrap();
    fs::rename(backup.path(), dir.path()).unwrap();
    *bucket.fault.lock() = Some(Fault::DoesNotList);
    let store = open_on(dir.path(), &bucket);
    let new = store.save(&noise(3, MIB)).unwrap().content;
    store.sync().unwrap();
    *bucket.fault.lock() = None;
    let early = store.without_waiting().get(old.into()).map(drop);
    drop(store);

    for _ in 0..2 {
        let store = open_on(dir.path(), &bucket);
        assert_reads(&store, old, &noise(1, MIB / 8));
        assert_reads(&store, new, &noise(3, MIB));
        store.offload().unwrap();
        assert_eq!(pack_bytes(dir.path()), 0);
    }
    assert!(
        matches!(early, Err(Error::BucketDown)),
        "until it is taken in, it must not pass for lost: {early:?}"
    );
}

fn copy_files(from: &Path, to: &Path) {
    assert!(std::process::Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

fn save_to_bucket(store: &Store, seed: u64) -> Content {
    let content = store.save(&noise(seed, MIB)).unwrap().content;
    store.offload().unwrap();
    content
}

/// Reclaims as a node would whose tree names nothing. Returns whether any object was deleted or replaced.
fn harms(store: &Store, bucket: &Map) -> bool {
    let before = bucket.objects.lock().clone();
    let mut waste = store.sweep(Effort::Thorough, |_| Ok(())).unwrap();
    while !matches!(store.compact(&mut waste), Ok(None)) {}
    before.iter().any(|(key, bytes)| bucket.objects.lock().get(key) != Some(bytes))
}

#[test]
fn a_copy_elsewhere_only_reads_until_it_takes_over_and_then_the_original_does() {
    let (dir, spare, bucket) = (TempDir::new().unwrap(), TempDir::new().unwrap(), Arc::<Map>::default());
    let old = save_to_bucket(&open_on(dir.path(), &bucket), 1);
    copy_files(dir.path(), spare.path());
    let [original, copy] = [&dir, &spare].map(|dir| open_on(dir.path(), &bucket));
    let before = bucket.objects.lock().clone();
    let new = save_to_bucket(&copy, 2);
    assert_reads(&copy, old, &noise(1, MIB));
    assert_reads(&copy, new, &noise(2, MIB));
    assert!(!harms(&copy, &bucket) && *bucket.objects.lock() == before);

    original.offload().unwrap();
    copy.take_over_bucket().unwrap();
    assert!(!harms(&original, &bucket));
    assert_eq!(original.bucket_access(), Some(BucketAccess::ReadOnly));
    assert!(harms(&copy, &bucket));
}

#[test]
fn a_running_copy_that_the_owner_has_outrun_reports_no_loss_and_takes_nothing_over_until_it_restarts() {
    for reads_first in [true, false] {
        let (dir, spare, bucket) = (TempDir::new().unwrap(), TempDir::new().unwrap(), Arc::<Map>::default());
        let store = open_on(dir.path(), &bucket);
        let old = store.save(&noise(1, MIB / 8)).unwrap().content;
        save_to_bucket(&store, 2);
        drop(store);
        copy_files(dir.path(), spare.path());
        let [original, copy] = [&dir, &spare].map(|dir| open_on(dir.path(), &bucket));
        copy.offload().unwrap();
        let roots = |keep: &mut dyn FnMut(Content)| {
            keep(old);
            Ok(())
        };
        let mut waste = original.sweep(Effort::Thorough, roots).unwrap();
        while original.compact(&mut waste).unwrap().is_some() {}

        if reads_first {
            let read = copy.without_waiting().get(old.into()).map(drop);
            assert!(matches!(read, Err(Error::BucketDown)), "{read:?}");
        }
        let refusal = copy.take_over_bucket().unwrap_err().to_string();
        assert!(refusal.contains("restart the node"), "{refusal}");
        drop(copy);
        let copy = open_on(spare.path(), &bucket);
        copy.take_over_bucket().unwrap();
        assert_reads(&copy, old, &noise(1, MIB / 8));
    }
}

#[test]
fn an_old_image_of_the_same_machine_adds_packs_and_deletes_none_however_often_it_starts() {
    let (dir, image, bucket) = (TempDir::new().unwrap(), TempDir::new().unwrap(), Arc::<Map>::default());
    save_to_bucket(&open_on(dir.path(), &bucket), 1);
    copy_files(dir.path(), image.path());
    save_to_bucket(&open_on(dir.path(), &bucket), 2);
    // The directory itself stays, so it has the owner's path and inode.
    ["packs", "index"].iter().for_each(|name| fs::remove_dir_all(dir.path().join(name)).unwrap());
    copy_files(image.path(), dir.path());
    for seed in 3..5 {
        let store = open_on(dir.path(), &bucket);
        save_to_bucket(&store, seed);
        assert!(pack_bytes(dir.path()) == 0 && !harms(&store, &bucket));
    }
    open_on(dir.path(), &bucket).take_over_bucket().unwrap();
    assert!(harms(&open_on(dir.path(), &bucket), &bucket));
}

#[test]
fn an_owner_that_finds_a_pack_of_its_twins_stops_deleting() {
    let (dir, bucket) = (TempDir::new().unwrap(), Arc::<Map>::default());
    let store = open_on(dir.path(), &bucket);
    save_to_bucket(&store, 1);
    bucket.put("node/0000000900.pack", b"from a running image of this machine").unwrap();
    assert!(!harms(&store, &bucket));
}

#[test]
fn packs_without_an_owner_are_only_read_until_a_disk_takes_over() {
    for (owner, fault) in [(None, None), (Some(b"garbled"), None), (None, Some(Fault::Full))] {
        let (dir, spare, bucket) = (TempDir::new().unwrap(), TempDir::new().unwrap(), Arc::<Map>::default());
        let old = save_to_bucket(&open_on(dir.path(), &bucket), 1);
        copy_files(dir.path(), spare.path());
        bucket.delete("node/owner").unwrap();
        owner.into_iter().for_each(|text| bucket.put("node/owner", text).unwrap());
        *bucket.fault.lock() = fault;
        let before = bucket.objects.lock().clone();
        let [copy, original] = [&spare, &dir].map(|dir| open_on(dir.path(), &bucket));
        for store in [&copy, &original] {
            save_to_bucket(store, 2);
            assert_reads(store, old, &noise(1, MIB));
            assert!(!harms(store, &bucket) && *bucket.objects.lock() == before);
        }
        *bucket.fault.lock() = None;
        original.take_over_bucket().unwrap();
        assert!(!harms(&copy, &bucket) && harms(&original, &bucket));
    }
}

#[test]
fn a_copy_from_before_the_first_pack_moved_claims_nothing() {
    let (dir, spare, bucket) = (TempDir::new().unwrap(), TempDir::new().unwrap(), Arc::<Map>::default());
    let store = open_on(dir.path(), &bucket);
    store.save(&noise(1, MIB / 8)).unwrap();
    store.sync().unwrap();
    drop(store);
    copy_files(dir.path(), spare.path());
    assert_eq!(open_on(dir.path(), &bucket).offload().unwrap(), 1);
    bucket.delete("node/owner").unwrap();
    let copy = open_on(spare.path(), &bucket);
    copy.offload().unwrap();
    assert!(!harms(&copy, &bucket));
}
