//! The narrow interface through which all of a site's metadata is read and written.
//!
//! It has no errors. Every node of a site must have the same rows, so a node that
//! cannot read one has nothing safe to do but stop, and be repaired from its neighbours.

mod key;
mod memory;
mod parts;
mod remembered;
mod txn;

use std::sync::{Arc, OnceLock};

use hawser_model::codec;
use serde::de::DeserializeOwned;

pub use key::Key;
pub use memory::MemoryRows;
pub use parts::{Forked, load_object_row};
pub(crate) use parts::{decode_object_row, decode_unsplit_row, length_with_parts, object_row_bytes};
pub use remembered::Remembered;
pub use txn::{Changed, Changes, Txn};

/// A separately ordered set of rows. The numbers are part of the format on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Table {
    /// A few named rows of counters and settings.
    Meta = 0,
    /// Site → its name, key and addresses.
    Members = 1,
    /// Object → its replicated state, and what this site has of it.
    Objects = 2,
    /// (Object, version) → a version that has been superseded.
    Versions = 3,
    /// (Directory, name) → the shown things that want that place.
    Names = 4,
    /// Inode number → the object that shows it.
    Inodes = 5,
    /// Directory → when its listing last changed here, and whether a time that was set on it stands.
    Listed = 6,
    /// A bounded memory of inode numbers that were unlinked here.
    Unlinked = 7,
    /// Draft → the objects in it.
    Drafts = 8,
    /// (Deadline, draft).
    Due = 9,
    /// (Directory, name, object): names that a draft has vacated.
    Vacancies = 10,
    /// Objects with bytes on their way here.
    Incoming = 11,
    /// Objects with bytes that the primary does not hold yet.
    Unstored = 12,
    /// Objects with a conflict record.
    Noted = 13,
    /// Keys of `Names` that several things want.
    Contested = 14,
    /// Object → its committed state, while it has tentative operations.
    Bases = 15,
    /// (Object, position) → a tentative operation.
    Pending = 16,
    /// Position → the directory that a tentative operation moves.
    Moves = 17,
    /// (Origin, sequence number) → an entry.
    Log = 18,
    /// Origin → how much of its log is here.
    Origins = 19,
    /// CSN → the entry committed there.
    Commits = 20,
    /// Order of arrival → a run of tentative entries.
    Runs = 21,
    /// Not used by the replica: for whoever runs it to keep state in the same transactions.
    Host = 22,
    /// Directory → when a tentative move last depended on where it is.
    Crossed = 23,
    /// (Object, version) of a draft → the ids that it took when the origin changed.
    Reissued = 24,
    /// Objects whose draft hides bytes that another site has given them.
    Hiding = 25,
    /// Objects with bytes on their way here that their author has lost.
    Doubted = 26,
    /// Object → how far a long replay has come with it.
    Folds = 27,
    /// Like `Versions`, as a long replay will leave them.
    Rehearsed = 28,
    /// Directory → how many levels lie below each of the directories in it.
    Heights = 29,
    /// Object or version → what another site has there, until this one adopts it.
    Staged = 30,
    /// (Directory, name, object): things that have been deleted, by the place that they last had.
    Deleted = 31,
    /// (Object, position) → an operation whose commit has been taken back, until the object is adopted.
    TakenBack = 32,
    /// Number → a piece of another site's log, until this one adopts it.
    StagedLog = 33,
    /// (Content, version) → a version in `Staged` that has these bytes.
    StagedBytes = 34,
    /// What is not shown yet, and why: locks, frozen objects and held entries.
    Locked = 35,
    /// Bucket of objects → the commit chain at the last commit that touched one of them.
    Stamps = 36,
    /// Like `Staged`, for `Stamps`.
    StagedStamps = 37,
    /// (Object, hash) → a large value that has been taken out of its row in `Objects` or `Bases`.
    Parts = 38,
    /// (Origin, timestamp, index) → what undoes that operation on attributes.
    Former = 39,
    /// Object → the entry that last changed each of its attributes.
    EditedAttrs = 40,
}

impl Table {
    /// Every table, in the order of their numbers.
    pub const ALL: [Self; 41] = {
        use Table::*;
        [
            Meta,
            Members,
            Objects,
            Versions,
            Names,
            Inodes,
            Listed,
            Unlinked,
            Drafts,
            Due,
            Vacancies,
            Incoming,
            Unstored,
            Noted,
            Contested,
            Bases,
            Pending,
            Moves,
            Log,
            Origins,
            Commits,
            Runs,
            Host,
            Crossed,
            Reissued,
            Hiding,
            Doubted,
            Folds,
            Rehearsed,
            Heights,
            Staged,
            Deleted,
            TakenBack,
            StagedLog,
            StagedBytes,
            Locked,
            Stamps,
            StagedStamps,
            Parts,
            Former,
            EditedAttrs,
        ]
    };
}

/// Keys and values, in the order of the keys.
pub type Scan<'a> = Box<dyn Iterator<Item = (Vec<u8>, Vec<u8>)> + 'a>;

/// A consistent state of all tables.
pub trait Rows: Sync {
    /// The value of one row.
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>>;

    /// Likewise, for a large row. [`Remembered`] gives it again without a copy.
    fn get_shared(&self, table: Table, key: &[u8]) -> Option<Arc<[u8]>> {
        self.get(table, key).map(Arc::from)
    }

    /// Does `job` once for each number below `count`: in any order, and side by side if there are threads to spare.
    fn share_out(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        (0..count).for_each(job);
    }

    /// Lazily, the rows whose keys start with `prefix` and are not less than `from`.
    /// `from` itself starts with `prefix`.
    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_>;
}

/// What `job` makes of each of `items`, in order. They are worked on side by side if `rows` have threads to spare.
pub fn side_by_side<T: Sync, U: Send + Sync>(
    rows: &dyn Rows,
    items: &[T],
    job: impl Fn(&T) -> U + Sync,
) -> Vec<U> {
    if items.len() <= 1 {
        return items.iter().map(job).collect();
    }
    let results = Vec::from_iter(items.iter().map(|_| OnceLock::new()));
    rows.share_out(items.len(), &|index| _ = results[index].set(job(&items[index])));
    results.into_iter().map(|result| result.into_inner().expect("every job has been run")).collect()
}

/// Reads and decodes one row.
pub fn load<T: DeserializeOwned>(rows: &dyn Rows, table: Table, key: impl AsRef<[u8]>) -> Option<T> {
    rows.get(table, key.as_ref()).map(|value| decode_row(table, &value))
}

/// Decodes a value read from `table`.
///
/// # Panics
/// If it does not decode. The store has checked its checksum, so this program wrote it wrongly.
pub fn decode_row<T: DeserializeOwned>(table: Table, value: &[u8]) -> T {
    codec::decode(value).unwrap_or_else(|error| panic!("a row of {table:?} cannot be read: {error}"))
}
