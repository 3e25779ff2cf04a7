//! Consistent reads, and copying all rows to another node.

use std::io;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use bytes::Bytes;
use fjall::Readable;
use hawser_model::codec;
use hawser_tree::storage::{Rows, Scan, Table};

use crate::generation::Generation;
use crate::{NOTES, full_key, readers};

/// A piece of an export ends with the row that takes it past this.
const PIECE_BYTES: usize = 1 << 20;

type Row = (Vec<u8>, Vec<u8>);

/// The rows as of one commit. Cheap to clone. While it lives, overwritten rows keep their space.
#[derive(Clone, Default)]
pub struct Snapshot(Option<Arc<Taken>>);

struct Taken {
    disk: fjall::Snapshot,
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
    const TABLES: [Table; 4] = [Table::Meta, Table::Drafts, Table::Due, Table::Vacancies];

    pub fn load(generation: &Generation) -> fjall::Result<Self> {
        let mut resident = Self::default();
        for row in Self::TABLES.iter().flat_map(|&table| generation.rows.prefix([table as u8])) {
            let (key, value) = row.into_inner()?;
            resident.apply(&key, Some(&value));
        }
        Ok(resident)
    }

    pub fn apply(&mut self, key: &[u8], value: Option<&[u8]>) {
        if Self::TABLES.iter().any(|&table| table as u8 == key[0]) {
            match value {
                Some(value) => self.0.insert(key.into(), value.into()),
                None => self.0.remove(key),
            };
        }
    }
}

impl Snapshot {
    pub(crate) fn take(generation: Arc<Generation>, resident: Resident) -> Self {
        Self(Some(Arc::new(Taken { disk: generation.database.snapshot(), resident, generation })))
    }

    pub(crate) fn parts(&self) -> Option<(&Arc<Generation>, &Resident)> {
        self.0.as_ref().map(|taken| (&taken.generation, &taken.resident))
    }

    pub(crate) fn scan_disk(&self, table: u8, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        let Some(taken) = &self.0 else { return Box::new(std::iter::empty()) };
        let (_, end) = fjall::util::prefix_to_range(&full_key(table, prefix));
        let rows = taken.disk.range(&taken.generation.rows, (Included(full_key(table, from).into()), end));
        Box::new(rows.map(|row| {
            let (key, value) = row.into_inner().unwrap_or_else(|error| taken.generation.stop(error));
            (key[1..].to_vec(), value.to_vec())
        }))
    }

    /// All rows, without the notes, in pieces for [`crate::Store::import`].
    pub fn export(&self) -> Export {
        Export { snapshot: self.clone(), from: vec![0] }
    }
}

impl Rows for Snapshot {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        let Taken { disk, resident, generation } = self.0.as_deref()?;
        let key = full_key(table as u8, key);
        if Resident::TABLES.contains(&table) {
            return resident.0.get(&key[..]).map(|value| value.to_vec());
        }
        disk.get(&generation.rows, key)
            .unwrap_or_else(|error| generation.stop(error))
            .map(|value| value.to_vec())
    }

    fn get_all(&self, keys: &[(Table, &[u8])]) -> Vec<Option<Vec<u8>>> {
        readers::get_all(self, keys)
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
        let Taken { disk, generation, .. } = self.snapshot.0.as_deref()?;
        let (mut rows, mut bytes) = (Vec::<Row>::new(), 0);
        for row in
            disk.range::<&[u8], _>(&generation.rows, (Included(&self.from[..]), Excluded(&[NOTES][..])))
        {
            let (key, value) = row.into_inner().unwrap_or_else(|error| generation.stop(error));
            rows.push((key.to_vec(), value.to_vec()));
            bytes += key.len() + value.len();
            if bytes >= PIECE_BYTES {
                break;
            }
        }
        self.from = [&rows.last()?.0[..], &[0]].concat();
        let mut piece = codec::encode(&rows);
        piece.extend(blake3::hash(&piece).as_bytes());
        Some(piece.into())
    }
}

/// Checks a piece of an export, and returns its rows under their full keys.
pub(crate) fn unpack(piece: &[u8]) -> io::Result<Vec<Row>> {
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
