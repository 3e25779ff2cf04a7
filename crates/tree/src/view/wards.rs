//! The tree in parts that can be counted one by one.
//!
//! An object is in one *ward* for good: that of the objects which its site made at about the same time. A ward's rows lie
//! together, so counting it is one short scan, and a changed row tells by its key alone which count is out of date.

use std::collections::BTreeMap;

use hawser_model::{ObjectId, Origin};
use serde::{Deserialize, Serialize};

use crate::shown::record::Record;
use crate::storage::{Changes, Key, Rows, Table, decode_object_row};

/// A count takes a few milliseconds, and 30 million files make some 15,000 wards.
const SERIALS: u64 = 2048;

/// Some neighbouring objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ward(Origin, u64);

/// What a site shows of one ward.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WardCount {
    /// Those of all wards add up to [`crate::Totals::digest`].
    pub digest: u128,
    /// Each directory but the root, with its parent.
    pub directories: Vec<(ObjectId, ObjectId)>,
    /// All else, by directory and owner.
    pub files: Vec<((ObjectId, u32), Amount)>,
}

/// Some files. Sums wrap, so that absurd sizes cannot stop a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    /// Their lengths.
    pub bytes: u64,
    /// Their number.
    pub files: u64,
}

impl std::ops::AddAssign for Amount {
    fn add_assign(&mut self, more: Self) {
        *self =
            Self { bytes: self.bytes.wrapping_add(more.bytes), files: self.files.wrapping_add(more.files) };
    }
}

impl std::ops::Neg for Amount {
    type Output = Self;

    fn neg(self) -> Self {
        Self { bytes: self.bytes.wrapping_neg(), files: self.files.wrapping_neg() }
    }
}

impl std::fmt::Display for Ward {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}-{}", self.0, self.1)
    }
}

impl Ward {
    fn of(key: &[u8]) -> Self {
        let ObjectId(first) = Key::split_object(key).0;
        Self(first.origin, first.serial / SERIALS * SERIALS)
    }

    /// Every ward that has an object.
    pub fn all(rows: &dyn Rows) -> Vec<Self> {
        let first_from = |key: Key| Some(Self::of(&rows.scan(Table::Objects, &[], key.as_ref()).next()?.0));
        let next =
            |ward: &Self| first_from(Key::new().origin(ward.0).number(ward.1 + (SERIALS - 1)).successor());
        std::iter::successors(first_from(Key::new()), next).collect()
    }

    /// Those in which something changes, each once.
    pub fn changed_by(changes: &Changes) -> impl Iterator<Item = Self> {
        let mut last = None;
        changes.keys(Table::Objects).map(Self::of).filter(move |ward| last.replace(*ward) != Some(*ward))
    }

    /// Reads all of its objects.
    pub fn count(self, rows: &dyn Rows) -> WardCount {
        let (mut directories, mut files) = (Vec::new(), BTreeMap::<_, Amount>::new());
        let mut digest = 0_u128;
        let from_first = rows.scan(Table::Objects, &[], Key::new().origin(self.0).number(self.1).as_ref());
        for (key, row) in from_first.take_while(|(key, _)| Self::of(key) == self) {
            let id = Key::split_object(&key).0;
            for face in decode_object_row::<Record>(rows, Table::Objects, id, &row).faces(id) {
                digest = digest.wrapping_add(face.hash());
                if !face.is_directory() {
                    let bytes = face.body.bytes_apart().map_or(0, |content| content.size);
                    *files.entry((face.place.parent, face.attrs.uid)).or_default() +=
                        Amount { bytes, files: 1 };
                } else if id != ObjectId::ROOT {
                    directories.push((id, face.place.parent));
                }
            }
        }
        WardCount { digest, directories, files: Vec::from_iter(files) }
    }
}
