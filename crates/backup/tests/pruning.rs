//! Seeded runs of backups, prunings, flipped bits and interruptions, against a model that maps each backup to its bytes.
//!
//! A pruning that succeeds leaves every backup equal to its model, one that is refused removes nothing, and only damage
//! refuses one. `BACKUP_SEEDS=1000` makes a longer run.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::{fs, io};

use hawser_backup::{Directory, Error, Mark, Opening, Result, Source, Supply, Vault, Watcher};
use hawser_content::{BlobId, Bucket, Purpose, Store};
use hawser_model::{
    Attrs, Body, Content, FleetId, Genesis, Member, Name, NameRules, Release, SiteId, SiteKey, Time,
};
use hawser_replica::{Command, execute};
use hawser_tree::storage::{MemoryRows, Rows, Table};
use hawser_tree::{At, Call, Ino};
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

const KIB: u64 = 1 << 10;
/// A hole of this size is one full list of chunks.
const LIST_BYTES: u64 = 64 << 20;

/// A hole, and then some bytes that depend only on their number. So files often share their last chunk.
#[derive(Clone, Copy, Debug)]
struct File {
    hole_bytes: u64,
    tail_bytes: u64,
}

impl File {
    /// Both parts end at or beside the limits of a chunk or a list.
    fn random(rng: &mut ChaCha8Rng) -> Self {
        let holes = [0, 0, 256 * KIB, 1024 * KIB, LIST_BYTES - 1, LIST_BYTES, LIST_BYTES, 2 * LIST_BYTES];
        let tails = [1, 512, 16 * KIB, 16 * KIB, 16 * KIB + 1, 256 * KIB, 256 * KIB + 1];
        Self { hole_bytes: *holes.choose(rng).unwrap(), tail_bytes: *tails.choose(rng).unwrap() }
    }

    fn tail(self) -> Vec<u8> {
        let mut bytes = vec![0; self.tail_bytes as usize];
        ChaCha8Rng::seed_from_u64(self.tail_bytes).fill_bytes(&mut bytes);
        bytes
    }

    fn is_at(self, path: &Path) -> bool {
        let (file, mut tail) = (fs::File::open(path).unwrap(), vec![0; self.tail_bytes as usize]);
        file.read_exact_at(&mut tail, self.hole_bytes).unwrap();
        file.metadata().unwrap().len() == self.hole_bytes + self.tail_bytes && tail == self.tail()
    }
}

/// A site of one node.
struct Site {
    store: Store,
    rows: MemoryRows,
    has_sent_rows: bool,
    /// A blob of which it has no trace.
    vanished: Option<BlobId>,
}

impl Site {
    fn new(dir: &Path) -> Self {
        let store = Store::open(&dir.join("content"), Default::default()).unwrap();
        Self { store, rows: MemoryRows::default(), has_sent_rows: false, vanished: None }
    }

    /// Starts afresh, so that it has no history, and each name is the object that it was.
    fn show(&mut self, files: &[File]) -> Vec<Content> {
        let (name, key) = ("bergen".parse().unwrap(), SiteKey([0; 32]));
        let site = Member { id: SiteId(1), name, key, addresses: Vec::new() };
        let (fleet, names, level) = (FleetId([7; 16]), NameRules::Folded, Release::THIS.highest);
        let genesis =
            Genesis { fleet, names, primary: site.clone(), root_owner: (0, 0), tag_format: None, level };
        self.rows = MemoryRows::default();
        self.execute(&Command::Start { genesis, site, nonce: 1, tenure: None });
        let make = |(number, file): (usize, &File)| {
            let mut writer = self.store.writer(Purpose::Save);
            writer.write_zeros(file.hole_bytes);
            writer.write(&file.tail()).unwrap();
            let content = writer.finish().unwrap().content;
            let attrs = Attrs { mode: 0o644, ..Attrs::default() };
            self.call(Call::Create {
                at: at(number),
                body: Body::File(content),
                attrs,
                held_by: None,
                basis: None,
            });
            content
        };
        files.iter().enumerate().map(make).collect()
    }

    fn call(&mut self, call: Call) {
        self.execute(&Command::Call { uid: 0, call });
        self.execute(&Command::Seal);
    }

    fn execute(&mut self, command: &Command) {
        let executed = execute(&self.rows, Time(0), command);
        executed.reply.unwrap();
        self.rows.apply(executed.changes);
    }
}

fn at(number: usize) -> At {
    At { dir: Ino::ROOT, name: Name::new(number.to_string().as_str()).unwrap() }
}

impl Source for Site {
    fn begin(&mut self, _: Option<&Mark>) -> Result<Opening> {
        self.has_sent_rows = false;
        let (fleet, site, mark) = (FleetId([7; 16]), "bergen".parse().unwrap(), Mark::of(&self.rows));
        Ok(Opening { fleet, site, estate: Vec::new(), mark, is_unchanged: false })
    }

    fn rows(&mut self) -> Result<Option<Vec<u8>>> {
        let of = |table| {
            self.rows
                .scan(table, &[], &[])
                .map(move |(key, value)| ([vec![table as u8], key].concat(), value))
        };
        let piece = hawser_store::pack(&Vec::from_iter(Table::ALL.into_iter().flat_map(of)));
        Ok((!std::mem::replace(&mut self.has_sent_rows, true)).then_some(piece))
    }

    fn blobs(&mut self, ids: &[BlobId]) -> Result<Supply> {
        let held = ids.iter().filter(|id| Some(**id) != self.vanished);
        Ok(Supply { blobs: held.map(|id| self.store.get(*id).unwrap()).collect(), damaged: Vec::new() })
    }
}

/// A disk that takes only so many more changes.
#[derive(Debug)]
struct Disk(Directory, AtomicI64);

impl Disk {
    fn change(&self) -> io::Result<&Directory> {
        if self.1.fetch_sub(1, Relaxed) > 0 {
            Ok(&self.0)
        } else {
            Err(io::ErrorKind::PermissionDenied.into())
        }
    }
}

impl Bucket for Disk {
    fn put(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        self.change()?.put_new(key, bytes)
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        self.0.get(key, range)
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        self.0.list(prefix)
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        self.change()?.delete(key)
    }
}

#[derive(Default)]
struct Heard {
    complaints: Vec<String>,
    remarks: Vec<String>,
}

impl Watcher for Heard {
    fn advance(&mut self, _: u64) {}

    fn complain(&mut self, what: &str, why: &str) {
        self.complaints.push(format!("{what}: {why}"));
    }

    fn remark(&mut self, what: &str, remark: &str) {
        self.remarks.push(format!("{what}: {remark}"));
    }
}

struct Place(tempfile::TempDir);

impl Place {
    fn new() -> Self {
        let place = Self(tempfile::tempdir().unwrap());
        Vault::open_or_make(Arc::new(Directory::for_writing(place.path()).unwrap()), None).unwrap();
        place
    }

    fn path(&self) -> PathBuf {
        self.0.path().join("backups")
    }

    fn directory(&self) -> Directory {
        Directory::for_writing(self.path()).unwrap()
    }

    /// It is interrupted after so many `changes`, if any are given.
    fn vault(&self, changes: Option<i64>) -> Vault {
        Vault::open(Arc::new(Disk(self.directory(), changes.unwrap_or(i64::MAX).into())), None).unwrap()
    }

    fn objects(&self) -> BTreeSet<String> {
        self.directory().list("").unwrap().into_iter().map(|(name, _)| name).collect()
    }

    fn gives_back(&self, number: u64, files: &[File]) -> bool {
        let (vault, out, heard) =
            (self.vault(None), tempfile::tempdir_in(&self.0).unwrap(), &mut Heard::default());
        let read = vault.backup(Some(number)).and_then(|backup| {
            backup.verify(heard)?;
            backup.extract(&[], out.path(), heard)
        });
        let is_same = |(number, file): (usize, &File)| file.is_at(&out.path().join(number.to_string()));
        read.is_ok() && heard.complaints.is_empty() && files.iter().enumerate().all(is_same)
    }

    /// Returns the object's name.
    fn flip_a_bit(&self, rng: &mut ChaCha8Rng) -> Option<String> {
        // Packs have random names, which must not decide what a seed does.
        let mut objects = self.directory().list("").unwrap();
        objects.retain(|(name, _)| name.contains('/'));
        objects.sort_by_key(|(name, bytes)| (name[..2].to_owned(), *bytes));
        let (which, place) = (rng.random::<f64>(), rng.random::<f64>());
        let (name, length) = objects.get((which * objects.len() as f64) as usize)?;
        let mut bytes = fs::read(self.path().join(name)).unwrap();
        bytes[(place * *length as f64) as usize] ^= 4;
        fs::write(self.path().join(name), bytes).unwrap();
        Some(name.clone())
    }
}

fn play(seed: u64) {
    let (place, rng) = (Place::new(), &mut ChaCha8Rng::seed_from_u64(seed));
    let (mut site, mut files) = (Site::new(place.0.path()), [(); 2].map(|()| File::random(rng)));
    let (mut model, mut has_rot) = (BTreeMap::new(), false);
    for step in 0..24 {
        let (changes, heard) = (rng.random_bool(0.2).then(|| rng.random_range(0..4)), &mut Heard::default());
        let (vault, context) = (place.vault(changes), format!("seed {seed}, step {step}"));
        match rng.random_range(0..12) {
            0..7 => {
                let (changed, new) = (&mut files[rng.random_range(0..2)], File::random(rng));
                *changed =
                    if rng.random_bool(0.6) { File { tail_bytes: changed.tail_bytes, ..new } } else { new };
                site.show(&files);
                let repairs = rng.random_bool(0.5) && has_rot;
                match vault.back_up(&mut site, repairs, heard) {
                    Ok((made, _)) => {
                        model.insert(made.number, files);
                        assert!(has_rot && !repairs || place.gives_back(made.number, &files), "{context}");
                    }
                    Err(Error::Damaged(..)) if has_rot && !repairs => {}
                    Err(error) => assert!(changes.is_some(), "{context}: {error}"),
                }
            }
            7..11 => {
                let (keep, before) = (rng.random_range(1..=2), place.objects());
                let kept = Vec::from_iter(model.clone().into_iter().rev().take(keep));
                let are_sound = || kept.iter().all(|(number, files)| place.gives_back(*number, files));
                match vault.plan_pruning(keep, heard) {
                    Ok(plan) => {
                        assert!(plan.carry_out().is_ok() || changes.is_some(), "{context}");
                        assert!(are_sound(), "{context}: a backup that stays is not as it was made");
                    }
                    Err(error) => {
                        assert!(has_rot && !are_sound(), "{context}: {error}");
                        assert_eq!(place.objects(), before, "{context}");
                    }
                }
                let listed = vault.numbers().unwrap();
                model.retain(|number, _| listed.contains(number));
            }
            _ => has_rot |= place.flip_a_bit(rng).is_some_and(|name| !name.starts_with("pruned/")),
        }
    }
}

#[test]
fn pruning_leaves_each_backup_that_stays_as_it_was_made() {
    (0..std::env::var("BACKUP_SEEDS").map_or(24, |seeds| seeds.parse().unwrap())).for_each(play);
}

#[test]
fn an_old_version_of_which_its_own_site_has_no_trace_is_named() {
    let (place, heard) = (Place::new(), &mut Heard::default());
    let mut site = Site::new(place.0.path());
    let contents = site.show(&[File { hole_bytes: 0, tail_bytes: 512 * KIB }]);
    site.call(Call::Unlink(at(0), None));
    site.vanished = Some(contents[0].into());
    place.vault(None).back_up(&mut site, false, heard).unwrap();
    assert!(matches!(&heard.remarks[..], [only] if only.contains("left out")), "{:?}", heard.remarks);
}
