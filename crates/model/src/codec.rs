//! The encoding of every record, on disk and on the wire: a version byte, then postcard.
//!
//! Postcard cannot skip a field that it does not know, so any change of shape needs a new version.

use std::cell::Cell;
use std::fmt::Display;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The version that this program writes, and the newest that it reads.
pub const VERSION: u8 = 41;

/// Why some bytes are not the record that was expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// Written by another version of Hawser, or not by Hawser.
    #[error("the record has format version {0}, and this program reads version {VERSION}")]
    Version(u8),
    /// Cut short, too long, or with an impossible value.
    #[error("the record is malformed: {0}")]
    Malformed(String),
}

/// Encodes `record`.
pub fn encode<T: Serialize + ?Sized>(record: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    bytes.push(VERSION);
    put_field(&mut bytes, record);
    bytes
}

/// Decodes exactly one record. Safe on hostile input: it allocates in proportion to `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let malformed = |reason: &str| DecodeError::Malformed(reason.to_owned());
    match bytes.split_first() {
        None => Err(malformed("it is empty")),
        Some((&VERSION, mut rest)) => {
            let record = take_field(&mut rest)?;
            if rest.is_empty() { Ok(record) } else { Err(malformed("bytes follow its end")) }
        }
        Some((&version, _)) => Err(DecodeError::Version(version)),
    }
}

/// Appends part of a record, for a format that lays its fields out by itself.
pub fn put_field<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, field: &T) {
    postcard::serialize_with_flavor(field, Append(bytes))
        .expect("lengths are known, and a Vec cannot fill up");
}

/// Postcard's own way onto the end of a `Vec` goes through an iterator for every byte.
struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Most are numbers of a few bytes, for which a call to `memcpy` is the slow way.
        match bytes.len() {
            ..=10 => bytes.iter().for_each(|byte| self.0.push(*byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Takes what [`put_field`] wrote off the front of `bytes`.
pub fn take_field<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, DecodeError> {
    let (field, rest) = postcard::take_from_bytes(bytes).map_err(|error| {
        let reason = REASON.take().filter(|_| error == postcard::Error::SerdeDeCustom);
        DecodeError::Malformed(reason.unwrap_or_else(|| error.to_string()))
    })?;
    *bytes = rest;
    Ok(field)
}

thread_local! {
    static REASON: Cell<Option<String>> = const { Cell::new(None) };
}

/// Postcard drops the message of a failed validation, so validators leave it here for [`decode`].
pub(crate) fn explain(reason: &impl Display) {
    REASON.set(Some(reason.to_string()));
}
