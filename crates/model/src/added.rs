//! Fields that were added to a type after a release had stored or sent it. See `docs/formats.md`.
//!
//! Invariant: a record whose added fields all have their defaults has exactly the bytes that it had before they existed.
//!
//! Postcard marks neither the start nor the end of a struct, so an added field takes no bytes in its own place. Those
//! that are set follow the whole record in a *trailer*, each under its field's number and the count of that field's
//! earlier occurrences. If only the third version in a row has field 4711, the trailer is `{(4711, 2): value}`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use serde::de::{DeserializeOwned, Error};
use serde::{Deserializer, Serialize, Serializer};

use crate::codec::{self, DecodeError};

/// Marks a field as added. `NUMBER` is any that no other field in the workspace has, and never changes.
///
/// ```
/// use hawser_model::{Added, codec};
///
/// #[derive(serde::Serialize, serde::Deserialize)]
/// struct Version {
///     size: u64,
///     #[serde(with = "Added::<4711>")]
///     reviewer: Option<u32>,
/// }
/// assert_eq!(codec::encode(&Version { size: 9, reviewer: None }), codec::encode(&9u64));
/// ```
pub struct Added<const NUMBER: u16>;

/// Encoded values, by field number and occurrence.
type Trailer = BTreeMap<(u16, u64), Vec<u8>>;

/// The record that a thread is encoding or decoding.
struct Scope {
    occurrences: Vec<(u16, u64)>,
    trailer: Trailer,
}

thread_local! {
    /// Serde has no other way to hand state down to a field.
    static SCOPE: RefCell<Option<Scope>> = const { RefCell::new(None) };
    static SKIPS_UNKNOWN: Cell<bool> = const { Cell::new(false) };
}

impl<const NUMBER: u16> Added<NUMBER> {
    /// Called by serde. In JSON the field is an ordinary one.
    ///
    /// # Panics
    /// If the field is set and goes through [`codec::put_field`], which has no trailer and would lose it.
    pub fn serialize<T, S>(value: &T, serializer: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        if serializer.is_human_readable() {
            return value.serialize(serializer);
        }
        let key = SCOPE.with_borrow_mut(|scope| scope.as_mut().map(|scope| scope.next_key(NUMBER)));
        if *value != T::default() {
            let (key, mut bytes) = (key.expect("only a whole record can have added fields"), Vec::new());
            put_record(&mut bytes, value);
            SCOPE.with_borrow_mut(|scope| scope.as_mut().map(|scope| scope.trailer.insert(key, bytes)));
        }
        serializer.serialize_unit()
    }

    /// Called by serde.
    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
    where
        T: DeserializeOwned + Default,
        D: Deserializer<'de>,
    {
        if deserializer.is_human_readable() {
            return T::deserialize(deserializer);
        }
        match SCOPE.with_borrow_mut(|scope| scope.as_mut()?.take(NUMBER)) {
            None => Ok(T::default()),
            Some(bytes) => take_record(&bytes).inspect_err(codec::explain).map_err(D::Error::custom),
        }
    }
}

impl Scope {
    fn next_key(&mut self, number: u16) -> (u16, u64) {
        let Some(last) = self.occurrences.iter_mut().find(|(field, _)| *field == number) else {
            self.occurrences.push((number, 0));
            return (number, 0);
        };
        last.1 += 1;
        *last
    }

    fn take(&mut self, number: u16) -> Option<Vec<u8>> {
        let key = (!self.trailer.is_empty()).then(|| self.next_key(number))?;
        self.trailer.remove(&key)
    }
}

/// Appends `record` and its trailer. Returns whether it has one.
pub(crate) fn put_record<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, record: &T) -> bool {
    let ((), trailer) = in_scope(Trailer::new(), || codec::put_field(bytes, record));
    if !trailer.is_empty() {
        codec::put_field(bytes, &trailer);
    }
    !trailer.is_empty()
}

/// Undoes [`put_record`]. Only decoding a record shows where its trailer begins, so one that has any is decoded twice.
pub(crate) fn take_record<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, DecodeError> {
    let malformed = |reason: &str| DecodeError::Malformed(reason.to_owned());
    let mut rest = bytes;
    // Outside any scope added fields have their defaults too, and making one costs as much as decoding a small row.
    let record = match SCOPE.with_borrow(Option::is_some) {
        true => in_scope(Trailer::new(), || codec::take_field(&mut rest)).0?,
        false => codec::take_field(&mut rest)?,
    };
    if rest.is_empty() {
        return Ok(record);
    }
    drop(record);
    let trailer = codec::take_field::<Trailer>(&mut rest).ok().filter(|it| !it.is_empty() && rest.is_empty());
    let trailer = trailer.ok_or_else(|| malformed("bytes follow its end"))?;
    let (record, unclaimed) = in_scope(trailer, || codec::take_field(&mut bytes));
    // To skip a field would change the record's hash, and lose the field when the record is next written.
    (unclaimed.is_empty() || SKIPS_UNKNOWN.get())
        .then_some(record?)
        .ok_or_else(|| malformed("it has a field that this release does not know"))
}

/// Has `decode` pass over the fields that this release does not know.
pub(crate) fn skipping_unknown<T>(decode: impl FnOnce() -> T) -> T {
    let before = SKIPS_UNKNOWN.replace(true);
    let decoded = decode();
    SKIPS_UNKNOWN.set(before);
    decoded
}

/// Returns what `work` leaves of `trailer`. Scopes nest, since an added value is a record of its own.
fn in_scope<T>(trailer: Trailer, work: impl FnOnce() -> T) -> (T, Trailer) {
    /// A thread may outlive a panic.
    struct Restore(Option<Scope>);
    impl Drop for Restore {
        fn drop(&mut self) {
            SCOPE.set(self.0.take());
        }
    }
    let _outer = Restore(SCOPE.replace(Some(Scope { occurrences: Vec::new(), trailer })));
    (work(), SCOPE.take().expect("it was just set").trailer)
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;
    use crate::bulky::{self, Bulky};

    type Old = (u32, String);

    #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
    struct New {
        size: u32,
        #[serde(with = "Added::<1>")]
        note: String,
        name: String,
        #[serde(with = "Added::<2>")]
        inner: Option<Box<New>>,
    }

    impl bulky::Value for New {}

    fn noted(note: &str) -> New {
        New { size: 7, name: "hull".into(), note: note.into(), inner: None }
    }

    #[test]
    fn old_bytes_decode_and_encode_as_they_were() {
        let old = codec::encode(&vec![(7u32, "hull"); 3]);
        assert_eq!(codec::decode(&old), Ok(vec![noted(""); 3]));
        assert_eq!(codec::encode(&vec![noted(""); 3]), old);
    }

    #[test]
    fn each_value_comes_back_in_its_own_place() {
        let nested = New { inner: Some(Box::new(noted("inner"))), ..noted("") };
        let record = vec![noted(""), noted("second"), nested, noted("fourth")];
        assert_eq!(codec::decode(&codec::encode(&record)), Ok(record));
    }

    #[test]
    fn the_trailer_keeps_its_layout() {
        let bytes = codec::encode(&[noted(""), noted("x")]);
        assert_eq!(bytes, b"\x29\x07\x04hull\x07\x04hull\x01\x01\x01\x02\x01x");
    }

    #[test]
    fn a_release_that_lacks_a_field_refuses_a_record_that_sets_it() {
        let error = codec::decode::<Old>(&codec::encode(&noted("set"))).unwrap_err();
        assert!(error.to_string().contains("does not know"), "{error}");
    }

    #[test]
    fn a_trailer_that_is_empty_cut_short_or_padded_is_refused() {
        let (plain, set) = (codec::encode(&noted("")), codec::encode(&noted("set")));
        assert!((plain.len() + 1..set.len()).all(|length| codec::decode::<New>(&set[..length]).is_err()));
        assert!([plain, set].iter().all(|it| codec::decode::<New>(&[it, &[0][..]].concat()).is_err()));
    }

    #[test]
    fn added_fields_survive_inside_and_beside_bulky_values() {
        let record =
            (["small", &"large".repeat(999), ""].map(|note| Bulky::from(noted(note))), noted("beside"));
        let (bytes, parts) = bulky::split(&record);
        let joined = bulky::join(&bytes, parts).unwrap();
        assert_eq!(codec::encode(&joined), codec::encode(&record));
        assert_eq!(record, joined);
    }

    #[test]
    #[should_panic = "only a whole record"]
    fn a_set_field_is_never_dropped_silently() {
        codec::put_field(&mut Vec::new(), &noted("set"));
    }
}
