//! The rows that hold the logs. Each is a *segment*: what one step added, up to a bound.
//!
//! A row for each entry and each commit would be most of what catching up writes and reads. A segment
//! is stored under its last position, so the first row at or after a position is the one that has it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use hawser_model::{Csn, Entry, EntryId, Origin};
use hawser_tree::storage::{Key, Rows, Table, Txn, decode_row, load};
use serde::{Deserialize, Serialize};

use crate::batch::Load;
use crate::{Chain, Signature, StateHash, Term};

/// Consecutive entries of one origin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entries {
    /// The origin's chain before the first.
    pub chain: Chain,
    /// The run that they arrived in, if they arrived tentative.
    pub run: Option<u64>,
    /// When they came, by this site's clock, in seconds since 1970. Not known if they came with another site's state.
    pub arrived: Option<i64>,
    /// As they are hashed.
    pub encoded: Vec<Bytes>,
}

/// One entry of a segment.
pub(crate) struct Held {
    pub id: EntryId,
    pub encoded: Bytes,
    /// Its origin's chain before it, and after it.
    pub before: Chain,
    pub chain: Chain,
    /// See [`Entries::run`].
    pub run: Option<u64>,
}

/// Consecutive commits.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Commits {
    /// The first entry of each stretch of one origin, and how long that is.
    stretches: Vec<(EntryId, u64)>,
    /// The commit chain after the last.
    pub chain: Chain,
    /// If a batch ended here. The primary stores none of its own, since it can sign again.
    pub signature: Option<(Signature, Term)>,
    /// See [`crate::Claim::state`].
    pub state: Option<StateHash>,
}

/// Reads given entries, whose origins may alternate, and no segment more than once.
#[derive(Default)]
pub(crate) struct Reader(BTreeMap<Origin, Wanted>);

#[derive(Default)]
struct Wanted {
    last: u64,
    ahead: VecDeque<Held>,
}

impl Entries {
    pub fn store(&self, txn: &mut Txn, last: EntryId) {
        txn.put(Table::Log, Self::key(last), self);
    }

    /// The segments of an origin, from the one that has `from`, without the entries before it.
    pub fn scan(rows: &dyn Rows, from: EntryId) -> impl Iterator<Item = impl Iterator<Item = Held>> {
        let origin = from.origin;
        let rows = rows.scan(Table::Log, Key::new().origin(origin).as_ref(), Self::key(from).as_ref());
        rows.map(move |(key, value)| {
            let Self { mut chain, run, encoded, .. } = decode_row(Table::Log, &value);
            let first = Key::split_number(Key::split_origin(&key).1).0 + 1 - encoded.len() as u64;
            let entries = encoded.into_iter().zip(first..).map(move |(encoded, seq)| {
                let before = chain;
                chain = chain.with_entry(&encoded);
                Held { id: EntryId { origin, seq }, encoded, before, chain, run }
            });
            entries.filter(move |held| held.id.seq >= from.seq)
        })
    }

    /// An origin's entries from the first that arrived at or after `seconds`. It reads them all, since a clock may go back.
    pub fn since(rows: &dyn Rows, origin: Origin, seconds: i64) -> impl Iterator<Item = Entry> {
        let prefix = Key::new().origin(origin);
        let rows = rows.scan(Table::Log, prefix.as_ref(), prefix.as_ref());
        let segments = rows.map(|(_, value)| decode_row::<Self>(Table::Log, &value));
        let recent = segments.skip_while(move |segment| segment.arrived < Some(seconds));
        recent.flat_map(|segment| segment.encoded).map(|encoded| decode_row(Table::Log, &encoded))
    }

    /// Deletes the segments that end among `count` entries from `first` on.
    pub fn delete(txn: &mut Txn, first: EntryId, count: u64) {
        let end = Self::key(EntryId { seq: first.seq + count, ..first });
        let segments =
            txn.scan(Table::Log, Key::new().origin(first.origin).as_ref(), Self::key(first).as_ref());
        for (key, value) in Vec::from_iter(segments.take_while(|(key, _)| &key[..] < end.as_ref())) {
            let Self { encoded, .. } = decode_row(Table::Log, &value);
            let timestamp = |entry: &Bytes| decode_row::<Entry>(Table::Log, entry).lamport;
            if let Some((oldest, newest)) = encoded.first().zip(encoded.last()) {
                super::former::Former::forget(txn, first.origin, timestamp(oldest)..=timestamp(newest));
            }
            txn.delete(Table::Log, key);
        }
    }

    /// Has the entries from `first` to `last` belong to `run`.
    pub fn move_to_run(txn: &mut Txn, first: EntryId, last: u64, run: u64) {
        for (end, piece) in Self::cut_out(txn, first, last) {
            Self { run: Some(run), ..piece }.store(txn, end);
        }
    }

    /// Deletes exactly those of the entries from `first` to `last` that are held. Returns how many.
    pub fn remove(txn: &mut Txn, first: EntryId, last: u64) -> u64 {
        Self::cut_out(txn, first, last).iter().map(|(_, piece)| piece.encoded.len() as u64).sum()
    }

    /// Takes those entries out of their segments, and returns each piece with its last entry.
    fn cut_out(txn: &mut Txn, first: EntryId, last: u64) -> Vec<(EntryId, Self)> {
        let rows = txn.scan(Table::Log, Key::new().origin(first.origin).as_ref(), Self::key(first).as_ref());
        let segments = rows.map(|(key, value)| {
            let (end, segment) =
                (Key::split_number(Key::split_origin(&key).1).0, decode_row::<Self>(Table::Log, &value));
            (end + 1 - segment.encoded.len() as u64, key, segment)
        });
        let segments: Vec<_> = segments.take_while(|(start, ..)| first.seq.max(*start) <= last).collect();
        let (mut pieces, is_inside) =
            (Vec::new(), |(seq, _): &(u64, Bytes)| (first.seq..=last).contains(seq));
        for (start, key, Self { mut chain, run, arrived, encoded }) in segments {
            txn.delete(Table::Log, key);
            for piece in Vec::from_iter((start..).zip(encoded)).chunk_by(|a, b| is_inside(a) == is_inside(b))
            {
                let end = EntryId { seq: piece[piece.len() - 1].0, ..first };
                let segment = Self {
                    chain,
                    run,
                    arrived,
                    encoded: piece.iter().map(|(_, entry)| entry.clone()).collect(),
                };
                chain = segment.encoded.iter().fold(chain, |chain, entry| chain.with_entry(entry));
                if is_inside(&piece[0]) { pieces.push((end, segment)) } else { segment.store(txn, end) }
            }
        }
        pieces
    }

    fn key(id: EntryId) -> Key {
        Key::new().origin(id.origin).number(id.seq)
    }
}

impl Held {
    pub fn entry(&self) -> Entry {
        decode_row(Table::Log, &self.encoded)
    }
}

impl Commits {
    pub fn push(&mut self, id: EntryId, chain: Chain) {
        self.chain = chain;
        match self.stretches.last_mut() {
            Some((first, count)) if first.origin == id.origin => *count += 1,
            _ => self.stretches.push((id, 1)),
        }
    }

    pub fn store(&self, txn: &mut Txn, last: Csn) {
        txn.put(Table::Commits, Key::new().number(last.0), self);
    }

    pub fn ending_at(rows: &dyn Rows, last: Csn) -> Option<Self> {
        load(rows, Table::Commits, Key::new().number(last.0))
    }

    /// The segments from the one that has `from`, each with the CSN before its first.
    pub fn scan(rows: &dyn Rows, from: Csn) -> impl Iterator<Item = (Csn, Self)> {
        rows.scan(Table::Commits, &[], Key::new().number(from.0).as_ref()).map(|(key, value)| {
            let segment: Self = decode_row(Table::Commits, &value);
            (Csn(Key::split_number(&key).0 - segment.count()), segment)
        })
    }

    pub fn count(&self) -> u64 {
        self.stretches().map(|(_, count)| count).sum()
    }

    pub fn stretches(&self) -> impl Iterator<Item = (EntryId, u64)> {
        self.stretches.iter().copied()
    }

    pub fn entries(&self) -> impl Iterator<Item = EntryId> {
        let stretches = self.stretches.iter();
        stretches.flat_map(|&(first, count)| (0..count).map(move |n| EntryId { seq: first.seq + n, ..first }))
    }
}

impl Reader {
    /// For reading no further than the entries in `last`.
    pub fn up_to(last: impl IntoIterator<Item = EntryId>) -> Self {
        let mut reader = Self::default();
        last.into_iter().for_each(|id| reader.0.entry(id.origin).or_default().last = id.seq);
        reader
    }

    /// For an entry that another row says is held.
    pub fn read(&mut self, rows: &dyn Rows, id: EntryId) -> Held {
        let Wanted { last, ahead } = self.0.entry(id.origin).or_default();
        if ahead.front().is_none_or(|held| held.id != id) {
            let mut load = Load::default();
            ahead.clear();
            for segment in Entries::scan(rows, id) {
                ahead.extend(segment.inspect(|held| load.add(&held.encoded)));
                if load.is_full() || ahead.back().is_some_and(|held| held.id.seq >= *last) {
                    break;
                }
            }
        }
        let held = ahead.pop_front().filter(|held| held.id == id);
        held.unwrap_or_else(|| panic!("entry {id} is missing from the log"))
    }
}
