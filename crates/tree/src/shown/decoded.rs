//! The last few records that have been decoded.
//!
//! Invariant: one is used again only for a row with the very same bytes, which name its parts by their hashes. So nothing here can be
//! stale, whichever rows are read.
//!
//! For example, creating a file reads its directory's row a dozen times. The first decodes it, and the others compare 150 bytes.

use std::cell::RefCell;
use std::ops::Deref;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use hawser_model::ObjectId;

use super::face::Face;
use super::record::Record;
use crate::View;
use crate::storage::{Key, Table, decode_object_row, length_with_parts};

/// Enough for a call's files and the directories above them.
const KEPT: usize = 16;
const KEPT_BYTES: usize = 16 << 20;

/// So many states of one object are kept, however long: a command compares what it has made with what was there.
const STATES: usize = 2;

/// Each thread keeps its own records up to this length. All share the longer ones, which bounds their memory.
const SHORT_BYTES: usize = 2048;

/// The latest first.
type Recent = Vec<Arc<Decoded>>;

thread_local! {
    static SHORT: RefCell<Recent> = const { RefCell::new(Vec::new()) };
}
static LONG: Mutex<Recent> = Mutex::new(Vec::new());

/// A record that is only to be read.
pub(crate) struct Decoded {
    id: ObjectId,
    row: Vec<u8>,
    /// Those of the row and its parts.
    bytes: usize,
    record: Record,
    faces: OnceLock<Vec<Face>>,
}

impl Deref for Decoded {
    type Target = Record;

    fn deref(&self) -> &Record {
        &self.record
    }
}

impl Decoded {
    /// [`Record::faces`], worked out once.
    pub fn shown(&self) -> &[Face] {
        self.faces.get_or_init(|| self.record.faces(self.id))
    }

    fn recall(id: ObjectId, row: &[u8]) -> Option<Arc<Self>> {
        with_recent(length_with_parts(Table::Objects, row), |recent| {
            let at = recent.iter().position(|it| it.id == id && it.row == row)?;
            recent[..=at].rotate_right(1);
            Some(recent[0].clone())
        })
    }

    fn keep(id: ObjectId, row: Vec<u8>, record: Record) -> Arc<Self> {
        let bytes = length_with_parts(Table::Objects, &row);
        let decoded = Arc::new(Self { id, row, bytes, record, faces: OnceLock::new() });
        let _freed_outside_the_lock = with_recent(bytes, |recent| {
            let states = recent.iter().enumerate().filter(|(_, it)| it.id == id);
            let outdated = states.map(|(at, _)| at).nth(STATES - 1).map(|at| recent.remove(at));
            recent.insert(0, decoded.clone());
            let mut sum = 0;
            let fitting = recent.iter().take(KEPT).take_while(|it| {
                sum += it.bytes;
                sum <= KEPT_BYTES
            });
            let kept = fitting.count().max(STATES).min(recent.len());
            (outdated, recent.split_off(kept))
        });
        decoded
    }
}

/// Lends `work` the list that has the records of this length.
fn with_recent<T>(bytes: usize, work: impl FnOnce(&mut Recent) -> T) -> T {
    match bytes <= SHORT_BYTES {
        true => SHORT.with_borrow_mut(work),
        false => work(&mut LONG.lock().unwrap_or_else(PoisonError::into_inner)),
    }
}

impl View<'_> {
    /// An unknown object has an empty record.
    pub(crate) fn record(&self, id: ObjectId) -> Record {
        let row = self.object_row(id);
        Decoded::recall(id, &row).map_or_else(|| self.decode(id, &row), |known| known.record.clone())
    }

    /// Like [`Self::record`], and cheap to repeat.
    pub(crate) fn decoded(&self, id: ObjectId) -> Arc<Decoded> {
        let row = self.object_row(id);
        Decoded::recall(id, &row).unwrap_or_else(|| {
            let record = self.decode(id, &row);
            Decoded::keep(id, row, record)
        })
    }

    /// Spares the next reader the decoding of a record that has just been stored. One that has forked is better decoded,
    /// since its large values are then known by their hashes.
    pub(super) fn note_stored(&self, id: ObjectId, record: Record) {
        let row = self.object_row(id);
        if row.len() <= SHORT_BYTES && !record.has_forked() {
            debug_assert!(self.decode(id, &row) == record);
            Decoded::keep(id, row, record);
        }
    }

    /// Empty if there is none.
    fn object_row(&self, id: ObjectId) -> Vec<u8> {
        self.rows.get(Table::Objects, Key::of(id).as_ref()).unwrap_or_default()
    }

    fn decode(&self, id: ObjectId, row: &[u8]) -> Record {
        if row.is_empty() { Record::default() } else { decode_object_row(self.rows, Table::Objects, id, row) }
    }
}
