//! The encoding of every record, on disk and on the wire: a fixed label, then postcard.
//!
//! These bytes are stored, hashed and signed, so a value's encoding never changes. A type grows by a variant at its end
//! or by an [added field](crate::Added). See `docs/formats.md`.

use std::cell::Cell;
use std::fmt::Display;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::added;

/// The first byte of every record. It was once a version. Hashes and signatures cover it, so it never changes again.
pub const LABEL: u8 = 41;

/// Why some bytes are not the record that was expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// Written before data format 55, or not by Hawser.
    #[error("the record begins with {0}, not {LABEL}: it is from before data format 55, or is not Hawser's")]
    Label(u8),
    /// Cut short, too long, or with an impossible value.
    #[error("the record is malformed: {0}")]
    Malformed(String),
}

/// Encodes `record`.
pub fn encode<T: Serialize + ?Sized>(record: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    bytes.push(LABEL);
    added::put_record(&mut bytes, record);
    bytes
}

/// Eight bytes of a hash of `record`, for keys among which a collision costs only time.
pub fn short_hash<T: Serialize + ?Sized>(record: &T) -> u64 {
    u64::from_be_bytes(crate::barrier::hash(&record))
}

/// Whether any [added field](crate::Added) in `record` is set, so that [`put_field`] cannot carry it.
pub fn has_added_fields<T: Serialize + ?Sized>(record: &T) -> bool {
    added::put_record(&mut Vec::new(), record)
}

/// Decodes exactly one record. Safe on hostile input: it allocates in proportion to `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        None => Err(DecodeError::Malformed("it is empty".to_owned())),
        Some((&LABEL, rest)) => added::take_record(rest),
        Some((&label, _)) => Err(DecodeError::Label(label)),
    }
}

/// Like [`decode`], for a record that is only shown to somebody. It skips the fields that a later release has added.
pub fn decode_for_display<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    added::skipping_unknown(|| decode(bytes))
}

/// Appends part of a record, for a format that lays its fields out by itself.
///
/// # Panics
/// If it [has added fields](has_added_fields).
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
