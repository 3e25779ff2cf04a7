//! Consistent reads, and copying all rows to another node.

use std::io;
use std::ops::Bound::{self, Excluded, Included};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use fjall::{Readable, Slice};
use hawser_model::codec;
use hawser_tree::storage::{Key, Rows, Scan, Table};

use crate::generation::Generation;
use crate::hot::Commit;
use crate::{AMPLE_FREE_BYTES, FAR_BEHIND_BYTES, MOST_BYTES_BEHIND, NOTES, full_key, readers, size_of_rows};

/// A piece of an export ends with the row that takes it past this.
const PIECE_BYTES: usize = 1 << 20;

/// A value under its full key, which begins with its table.
pub type Row = (Vec<u8>, Vec<u8>);

/// Rows to put and to delete, under their full keys and in the order of those.
pub(crate) type Writes = Arc<[(Vec<u8>, Option<Vec<u8>>)]>;

/// The rows as of one commit. Cheap to clone. While it lives, overwritten rows keep their space.
#[derive(Clone, Default)]
pub struct Snapshot(Option<Arc<Taken>>);

struct Taken {
    disk: fjall::Snapshot,
    commit: Commit,
    /// A commit that `disk` lacks, because it was still being written.
    unwritten: Writes,
    resident: Resident,
    generation: Arc<Generation>,
}

/// A copy in memory of the tables that are small and change all the time.
///
/// An LSM store remembers each deleted row until a compaction, and a scan must step over them all.
/// Every save passes through these tables, so on disk their scans would slow down save by save.
#[derive(Clone, Default)]
pub(crate) struct Resident(imbl::OrdMap<Arc<[u8]>, Arc<[u8]>>);

impl Resident {
    const TABLES: [Table; 5] = [Table::Meta, Table::Origins, Table::Drafts, Table::Due, Table::Vacancies];

    /// Also fills the generation's filter, since no snapshot can be taken without both.
    pub fn load(generation: &Generation) -> fjall::Result<Self> {
        generation.filter.fill(&generation.rows)?;
        let mut resident = Self::default();
        for row in Self::TABLES.iter().flat_map(|&table| generation.rows.prefix([table as u8])) {
            let (key, value) = row.into_inner()?;
            resident.apply(&key, Some(&value));
        }
        Ok(resident)
    }

    /// Returns false if the row is known to be like that already.
    pub fn apply(&mut self, key: &[u8], value: Option<&[u8]>) -> bool {
        if !Self::TABLES.iter().any(|&table| table as u8 == key[0]) {
            return true;
        }
        match value {
            _ if self.0.get(key).map(|old| &old[..]) == value => return false,
            Some(value) => self.0.insert(key.into(), value.into()),
            None => self.0.remove(key),
        };
        true
    }
}

impl Snapshot {
    pub(crate) fn take(generation: Arc<Generation>, resident: Resident) -> Self {
        Self::take_ahead(generation, resident, Writes::default())
    }

    /// As the rows will be once `unwritten` has been written.
    pub(crate) fn take_ahead(generation: Arc<Generation>, resident: Resident, unwritten: Writes) -> Self {
        let (disk, commit) = (generation.database.snapshot(), generation.hot.last());
        Self(Some(Arc::new(Taken { disk, commit, unwritten, resident, generation })))
    }

    pub(crate) fn parts(&self) -> Option<(&Arc<Generation>, &Resident)> {
        self.0.as_ref().map(|taken| (&taken.generation, &taken.resident))
    }

    pub(crate) fn scan_disk(&self, table: u8, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        let Some(taken) = &self.0 else { return Box::new(std::iter::empty()) };
        let (_, end) = fjall::util::prefix_to_range(&full_key(table, prefix));
        Box::new(
            taken.range(full_key(table, from), end).map(|(key, value)| (key[1..].to_vec(), value.to_vec())),
        )
    }

    /// How many more bytes of large rows could wait in memory. `None` if the disk has so much available that none need to.
    pub fn room_behind(&self, available_bytes: u64) -> Option<u64> {
        (available_bytes < AMPLE_FREE_BYTES).then(|| {
            let waiting = self.0.as_ref().map_or(0, |taken| size_of_rows(&taken.unwritten));
            // A quarter is left for small rows, such as those of the deletes that make room.
            if waiting > FAR_BEHIND_BYTES { 0 } else { (MOST_BYTES_BEHIND / 4 * 3 - waiting) as u64 }
        })
    }

    /// The directory of the database, for whoever keeps room ahead of its journal.
    pub fn database_dir(&self) -> Option<&Path> {
        self.parts().map(|(generation, _)| generation.path())
    }

    /// All rows, without the notes, in pieces for [`crate::Store::import`].
    pub fn export(&self) -> Export {
        Export { snapshot: self.clone(), from: vec![0] }
    }
}

impl Taken {
    fn range(&self, from: Vec<u8>, end: Bound<Slice>) -> impl Iterator<Item = (Slice, Slice)> {
        let unwritten = &self.unwritten[self.unwritten.partition_point(|(key, _)| *key < from)..];
        let within =
            unwritten.partition_point(|(key, _)| !matches!(&end, Excluded(end) if key[..] >= end[..]));
        let mut unwritten = unwritten[..within].iter().peekable();
        let disk = self.disk.range(&self.generation.rows, (Included(from.into()), end));
        let mut disk =
            disk.map(|row| row.into_inner().unwrap_or_else(|error| self.generation.stop(error))).peekable();
        std::iter::from_fn(move || {
            while let Some((key, value)) =
                unwritten.next_if(|(key, _)| disk.peek().is_none_or(|(written, _)| key[..] <= written[..]))
            {
                disk.next_if(|(replaced, _)| replaced[..] == key[..]);
                if let Some(value) = value {
                    return Some((key[..].into(), value[..].into()));
                }
            }
            disk.next()
        })
    }
}

impl Rows for Snapshot {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        let Taken { disk, commit, unwritten, resident, generation } = self.0.as_deref()?;
        let key = Key::new().bytes(&[table as u8]).bytes(key);
        let key = key.as_ref();
        if Resident::TABLES.contains(&table) {
            return resident.0.get(key).map(|value| value.to_vec());
        }
        if let Ok(at) = unwritten.binary_search_by(|(changed, _)| changed[..].cmp(key)) {
            return unwritten[at].1.clone();
        }
        if generation.filter.rules_out(key) {
            return None;
        }
        generation.hot.get(key, *commit, || {
            let value = disk.get(&generation.rows, key).unwrap_or_else(|error| generation.stop(error));
            value.map(|value| value.to_vec())
        })
    }

    fn share_out(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        readers::share_out(count, job);
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        let Some(taken) = self.0.as_ref().filter(|_| Resident::TABLES.contains(&table)) else {
            return self.scan_disk(table as u8, prefix, from);
        };
        let prefix = full_key(table as u8, prefix);
        let rows = taken.resident.0.range(Arc::<[u8]>::from(full_key(table as u8, from))..);
        let rows = rows.take_while(move |(key, _)| key.starts_with(&prefix));
        Box::new(rows.map(|(key, value)| (key[1..].to_vec(), value.to_vec())))
    }
}

/// The pieces of a [`Snapshot::export`]: each about 1 MiB, and ending in its checksum.
pub struct Export {
    snapshot: Snapshot,
    from: Vec<u8>,
}

impl Iterator for Export {
    type Item = Bytes;

    fn next(&mut self) -> Option<Bytes> {
        let (mut rows, mut bytes) = (Vec::<Row>::new(), 0);
        for (key, value) in self.snapshot.0.as_deref()?.range(self.from.clone(), Excluded([NOTES].into())) {
            rows.push((key.to_vec(), value.to_vec()));
            bytes += key.len() + value.len();
            if bytes >= PIECE_BYTES {
                break;
            }
        }
        self.from = [&rows.last()?.0[..], &[0]].concat();
        Some(pack(&rows).into())
    }
}

/// Makes a piece of an export.
pub fn pack(rows: &[Row]) -> Vec<u8> {
    let mut piece = codec::encode(rows);
    piece.extend(blake3::hash(&piece).as_bytes());
    piece
}

/// Checks a piece of an export, and returns its rows under their full keys.
pub fn unpack(piece: &[u8]) -> io::Result<Vec<Row>> {
    let invalid =
        |reason: &str| io::Error::new(io::ErrorKind::InvalidData, format!("a piece of metadata {reason}"));
    let checked = piece.split_last_chunk().filter(|(record, sum)| blake3::hash(record) == **sum);
    let (record, _) = checked.ok_or_else(|| invalid("fails its checksum"))?;
    let rows: Vec<Row> =
        codec::decode(record).map_err(|error| invalid(&format!("is unreadable: {error}")))?;
    let in_a_table = |key: &[u8]| key.first().is_some_and(|&table| usize::from(table) < Table::ALL.len());
    match rows.iter().all(|(key, _)| in_a_table(key) && key.len() <= u16::MAX.into()) {
        true => Ok(rows),
        false => Err(invalid("has a key of no known table")),
    }
}
