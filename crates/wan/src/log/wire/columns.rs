//! Fields sorted by kind. A compressor models one kind well, and a mixture badly.

use hawser_model::codec::{self, DecodeError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::malformed;

/// A kind of field.
#[derive(Clone, Copy)]
pub(super) enum Column {
    /// Counts, tags and small steps: nearly constant.
    Shape,
    /// Serial numbers of objects and versions.
    Ids,
    /// Sizes of files, and steps in their times.
    Numbers,
    Names,
    /// Attributes and other things that are seldom new.
    Rest,
    /// Hashes and signatures, which do not compress unless they repeat.
    Random,
}

const COLUMNS: usize = Column::Random as usize + 1;

#[derive(Default)]
pub(super) struct Writer([Vec<u8>; COLUMNS]);

pub(super) struct Reader<'a>([&'a [u8]; COLUMNS]);

impl Writer {
    pub fn put<T: Serialize + ?Sized>(&mut self, column: Column, field: &T) {
        codec::put_field(&mut self.0[column as usize], field);
    }

    /// A header that starts with `mark`, and then the columns.
    pub fn into_parts(self, mark: u8) -> Vec<Vec<u8>> {
        let mut header = vec![mark];
        self.0[..COLUMNS - 1].iter().for_each(|column| codec::put_field(&mut header, &column.len()));
        [header].into_iter().chain(self.0).collect()
    }
}

impl<'a> Reader<'a> {
    /// `bytes` are all that follows the mark.
    pub fn new(mut bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let lengths: [usize; COLUMNS - 1] = codec::take_field(&mut bytes)?;
        let mut columns = [&[][..]; COLUMNS];
        for (column, length) in columns.iter_mut().zip(lengths) {
            *column = bytes.split_off(..length).ok_or_else(|| malformed("a column is cut short"))?;
        }
        columns[COLUMNS - 1] = bytes;
        Ok(Self(columns))
    }

    pub fn take<T: DeserializeOwned>(&mut self, column: Column) -> Result<T, DecodeError> {
        codec::take_field(&mut self.0[column as usize])
    }

    pub fn finish(self) -> Result<(), DecodeError> {
        if self.0.iter().all(|column| column.is_empty()) {
            Ok(())
        } else {
            Err(malformed("bytes follow its end"))
        }
    }
}
