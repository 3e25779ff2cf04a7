//! The last few records that a thread has decoded.
//!
//! Invariant: one is used again only for a row with the very same bytes. So nothing here can be stale, whichever rows are read.
//!
//! For example, creating a file reads its directory's row a dozen times. The first decodes it, and the others compare 150 bytes.

use std::cell::{OnceCell, RefCell};
use std::ops::Deref;
use std::rc::Rc;

use hawser_model::ObjectId;

use super::face::Face;
use super::record::Record;
use crate::View;
use crate::storage::{Key, Table, decode_object_row};

/// Enough for a call's files and the directories above them.
const KEPT: usize = 16;
const LONGEST_ROW_BYTES: usize = 2048;

thread_local! {
    /// The latest first.
    static RECENT: RefCell<Vec<Rc<Decoded>>> = const { RefCell::new(Vec::new()) };
}

/// A record that is only to be read.
pub(crate) struct Decoded {
    id: ObjectId,
    row: Vec<u8>,
    record: Record,
    faces: OnceCell<Vec<Face>>,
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

    fn recall(id: ObjectId, row: &[u8]) -> Option<Rc<Self>> {
        RECENT.with_borrow_mut(|recent| {
            let at = recent.iter().position(|it| it.id == id && it.row == row)?;
            recent[..=at].rotate_right(1);
            Some(recent[0].clone())
        })
    }

    fn keep(id: ObjectId, row: Vec<u8>, record: Record) -> Rc<Self> {
        // The large values of one that has forked are in other rows.
        let is_small = row.len() <= LONGEST_ROW_BYTES && !record.has_forked();
        let decoded = Rc::new(Self { id, row, record, faces: OnceCell::new() });
        if is_small {
            RECENT.with_borrow_mut(|recent| {
                recent.retain(|it| it.id != id);
                recent.truncate(KEPT - 1);
                recent.insert(0, decoded.clone());
            });
        }
        decoded
    }
}

impl View<'_> {
    /// An unknown object has an empty record.
    pub(crate) fn record(&self, id: ObjectId) -> Record {
        let row = self.object_row(id);
        Decoded::recall(id, &row).map_or_else(|| self.decode(id, &row), |known| known.record.clone())
    }

    /// Like [`Self::record`], and cheap to repeat.
    pub(crate) fn decoded(&self, id: ObjectId) -> Rc<Decoded> {
        let row = self.object_row(id);
        Decoded::recall(id, &row).unwrap_or_else(|| {
            let record = self.decode(id, &row);
            Decoded::keep(id, row, record)
        })
    }

    /// Spares the next reader the decoding of a record that has just been stored.
    pub(super) fn note_stored(&self, id: ObjectId, record: Record) {
        let row = self.object_row(id);
        debug_assert!(
            record.has_forked() || row.len() > LONGEST_ROW_BYTES || self.decode(id, &row) == record
        );
        Decoded::keep(id, row, record);
    }

    /// Empty if there is none.
    fn object_row(&self, id: ObjectId) -> Vec<u8> {
        self.rows.get(Table::Objects, Key::of(id).as_ref()).unwrap_or_default()
    }

    fn decode(&self, id: ObjectId, row: &[u8]) -> Record {
        if row.is_empty() { Record::default() } else { decode_object_row(self.rows, Table::Objects, id, row) }
    }
}
