use std::fs;

use bytes::Bytes;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, StorageError};
use tempfile::TempDir;

use super::*;
use crate::applier::Machine;
use crate::machine::{Executor, Index, Notes, Pieces, StateMachine, Work};
use crate::types::{LeaderId, Payload};
use crate::wal::{self, Found};

/// Openraft's suite looks only at what this crate keeps for the machine.
pub(crate) struct Rowless;

impl Executor for Rowless {
    fn execute(&mut self, work: &Work) -> io::Result<Bytes> {
        Ok(vec![0; work.commands.len()].into())
    }
}

impl StateMachine for Rowless {
    fn open(&mut self) -> io::Result<Notes> {
        Ok(Notes::new())
    }
    fn executor(&mut self, _: Index) -> Box<dyn Executor> {
        Box::new(Self)
    }
    fn apply(&mut self, outcome: &[u8]) -> io::Result<Vec<Bytes>> {
        Ok(vec![Bytes::new(); outcome.len()])
    }
    fn commit(&mut self, _: Index, _: &[(u64, Option<Bytes>)]) -> io::Result<()> {
        Ok(())
    }
    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
    fn export(&mut self) -> io::Result<Pieces> {
        Ok(Box::new(std::iter::empty()))
    }
    fn clear(&mut self) -> io::Result<()> {
        Ok(())
    }
    fn import(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

fn new_store() -> (TempDir, Store) {
    let dir = TempDir::new().unwrap();
    let store =
        Store::start(dir.path(), Log::default(), Files::default(), Default::default(), |_| false).unwrap();
    (dir, store)
}

struct Builder;

impl StoreBuilder<Types, Store, Machine, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, Store, Machine), StorageError<Types>> {
        let ((dir, store), machine) = (new_store(), Machine::new(1, Box::new(Rowless)));
        machine.open().await.unwrap();
        Ok((dir, store, machine))
    }
}

#[tokio::test]
async fn openraft_storage_suite() {
    Suite::test_all(Builder).await.unwrap();
}

fn id(term: u64, index: u64) -> LogId {
    LogId::new(LeaderId { term, node_id: 1 }, index)
}

async fn append(store: &Store, term: u64, indexes: std::ops::Range<u64>) {
    append_bytes(store, term, indexes, 300_000).await;
}

async fn append_bytes(store: &Store, term: u64, indexes: std::ops::Range<u64>, bytes: usize) {
    for index in indexes {
        let part = Payload::Part(Bytes::from(vec![0xee; bytes]));
        let entry = Entry { log_id: id(term, index), payload: EntryPayload::Normal(part) };
        store.write(vec![Record::Append(entry)]).await.unwrap();
    }
}

fn reopen(dir: &TempDir) -> Result<Store, String> {
    match wal::read(dir.path()).unwrap() {
        Found::Sound(log, files) => {
            Ok(Store::start(dir.path(), log, files, Default::default(), |_| false).unwrap())
        }
        Found::Unusable(reason) => Err(reason),
    }
}

fn segments(dir: &TempDir) -> Vec<std::path::PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().path()).collect();
    paths.sort();
    paths
}

#[tokio::test]
async fn votes_truncations_and_purges_outlive_the_files_that_held_them() {
    let (dir, mut store) = new_store();
    store.save_vote(&Vote::new(2, 1)).await.unwrap();
    append(&store, 1, 0..20).await;
    store.truncate_after(Some(id(1, 16))).await.unwrap();
    append(&store, 2, 17..19).await;
    let before = segments(&dir).len();
    store.purge(id(1, 14)).await.unwrap();
    drop(store);
    assert!(segments(&dir).len() < before);

    let store = reopen(&dir).unwrap();
    let log = store.log();
    assert_eq!((log.head.vote, log.head.purged), (Some(Vote::new(2, 1)), Some(id(1, 14))));
    let ids: Vec<_> = log.entries.values().map(|entry| entry.log_id).collect();
    assert_eq!(ids, [id(1, 15), id(1, 16), id(2, 17), id(2, 18)]);
}

#[tokio::test]
async fn a_torn_write_is_dropped_and_leaves_nothing_behind() {
    let (dir, store) = new_store();
    append(&store, 1, 0..2).await;
    drop(store);
    let path = &segments(&dir)[0];
    let mut bytes = fs::read(path).unwrap();
    bytes[100 * 4096..101 * 4096].fill(0);
    fs::write(path, bytes).unwrap();

    let mut store = reopen(&dir).unwrap();
    assert_eq!(store.log().last(), Some(id(1, 0)));
    store.save_vote(&Vote::new(3, 1)).await.unwrap();
    drop(store);
    assert_eq!(reopen(&dir).unwrap().log().head.vote, Some(Vote::new(3, 1)));
}

#[tokio::test]
async fn missing_and_shortened_files_are_damage() {
    let (dir, store) = new_store();
    append(&store, 1, 0..15).await;
    drop(store);
    let paths = segments(&dir);
    for path in &paths {
        let bytes = fs::read(path).unwrap();
        fs::write(path, &bytes[..bytes.len() / 2]).unwrap();
        assert!(reopen(&dir).is_err(), "{path:?} was cut short");
        // Without its last file, a log is just an older log: a case for the restart rule.
        if Some(path) != paths.last() {
            fs::remove_file(path).unwrap();
            assert!(reopen(&dir).is_err(), "{path:?} was deleted");
        }
        fs::write(path, bytes).unwrap();
    }
    assert_eq!(reopen(&dir).unwrap().log().last(), Some(id(1, 14)));
}

#[tokio::test]
async fn whatever_byte_is_damaged_the_log_goes_on_exactly_if_all_that_it_lost_was_applied() {
    let (dir, store) = new_store();
    for index in 0..6 {
        append_bytes(&store, 1, index..index + 1, 20).await;
    }
    store.mark_end().await.unwrap();
    drop(store);
    let path = segments(&dir).remove(0);
    let sound = fs::read(&path).unwrap();
    let used = sound.iter().rposition(|&byte| byte != 0).unwrap() + 1;
    let places = (0..used).step_by(20).chain([used - 1]);

    let mut outcomes = Vec::new();
    for (at, applied) in places.flat_map(|at| [(at, 5), (at, 2)]) {
        let dir = TempDir::new().unwrap();
        let mut damaged = sound.clone();
        damaged[at] ^= 4;
        fs::write(dir.path().join(path.file_name().unwrap()), damaged).unwrap();
        assert!(reopen(&dir).is_err());
        let salvage = crate::wal::Salvage::find(dir.path(), id(1, applied)).unwrap();
        assert!(salvage.is_some() || applied < 5, "byte {at}");
        outcomes.extend((applied == 2).then_some(salvage.is_some()));
        let Some(salvage) = salvage else { continue };
        salvage.replace_files(dir.path()).unwrap();
        let store = reopen(&dir).unwrap();
        assert!(
            store.log().continues(Some(id(1, applied))) && store.log().last() == Some(id(1, 5)),
            "byte {at}"
        );
    }
    // The entries that were applied, those that were not, and the mark.
    outcomes.dedup();
    assert_eq!(outcomes, [true, false, true]);
}
