//! Keeps the housekeeping of an LSM store out of the way of its readers.
//!
//! Fjall drops a flushed memtable, and deletes compacted tables, while it holds a lock that every read and
//! write needs. Freeing 32 MB row by row takes 45 ms, and a site's nodes all come to it at about the same time.
//! Whoever lets go last does the work, so a thread here holds on a little longer than fjall does.
//!
//! This uses parts of fjall that are public but undocumented. Only time depends on it.
//!
//! [`check_before_opening`] and [`check_in_use`] make up for gaps in fjall's recovery.

mod check;
mod journals;
mod manifests;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use fjall::{AbstractTree, AnyTree, Keyspace};

pub use check::{check_before_opening, check_file, check_in_use, check_table};

/// What comes and goes between two rounds is missed, and what has gone keeps its space for two more.
const ROUND: Duration = Duration::from_millis(100);

/// Disposes of what a keyspace has finished with. Drop it before the keyspace.
pub struct Undertaker(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl Undertaker {
    /// Starts its thread.
    pub fn start(keyspace: &Keyspace) -> io::Result<Self> {
        let (mut round, (running, stopped)) = (rounds(keyspace.tree.clone()), mpsc::channel());
        round();
        let work = move || {
            while stopped.recv_timeout(ROUND) == Err(RecvTimeoutError::Timeout) {
                round();
            }
        };
        Ok(Self(Some((running, thread::Builder::new().name("lsm-undertaker".into()).spawn(work)?))))
    }
}

impl Drop for Undertaker {
    fn drop(&mut self) {
        if let Some((running, thread)) = self.0.take() {
            drop(running);
            thread.join().ok();
        }
    }
}

/// Each call takes hold of what the tree is using, and lets go of what it no longer is.
fn rounds(tree: AnyTree) -> impl FnMut() {
    let (mut memtables, mut versions, mut oldest_in_use) = (BTreeMap::new(), BTreeMap::new(), 0);
    move || {
        let memtable = tree.active_memtable();
        memtables.insert(memtable.id(), memtable);
        memtables.retain(|_, memtable| Arc::strong_count(memtable) > 1);

        // A version is a list of tables. It is held for one round more, in case a read is still using it.
        let version = tree.current_version();
        versions.retain(|&id, _| id >= oldest_in_use);
        oldest_in_use = version.id().saturating_sub(tree.version_free_list_len() as u64);
        versions.insert(version.id(), version);
    }
}

#[cfg(test)]
mod tests {
    use fjall::{Database, KeyspaceCreateOptions};

    use super::*;

    #[test]
    fn memtables_and_tables_outlive_their_use_until_a_round_disposes_of_them() {
        let dir = tempfile::tempdir().unwrap();
        let database = Database::builder(dir.path()).worker_threads_unchecked(0).open().unwrap();
        let tree = database.keyspace("rows", KeyspaceCreateOptions::default).unwrap().tree.clone();
        let mut round = rounds(tree.clone());
        let flush = |row: u64| {
            tree.insert("key", "value", row);
            tree.flush_active_memtable(u64::MAX).unwrap();
        };
        let tables = || dir.path().join("keyspaces/1/tables").read_dir().unwrap().count();

        let memtable = Arc::downgrade(&tree.active_memtable());
        round();
        (1..=2).for_each(flush);
        assert_eq!(memtable.strong_count(), 1);
        round();
        assert_eq!(memtable.strong_count(), 0);

        tree.major_compact(u64::MAX, u64::MAX).unwrap();
        assert_eq!((tree.table_count(), tables()), (1, 3));
        (0..2).for_each(|_| round());
        assert_eq!(tables(), 1);
    }
}
