//! Values that may be large, and that a record can name by their hash instead of holding them.
//!
//! A file's record has all its forks, each with up to 128 KB of extended attributes. [`split`] takes those out as
//! *parts*, and [`join`] puts them back without decoding them. So to copy, compare or write a record again costs
//! the same however large they are. In any other encoding a [`Bulky`] value is just the value.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::{self, Debug};
use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::added::{put_record, take_record};
use crate::codec::DecodeError;

/// A value that encodes to no more than this stays in its record.
const MOST_BYTES_INLINE: usize = 256;

/// The hash of a part.
pub type PartId = [u8; 32];

/// Encoded values, by their hash.
pub type Parts = BTreeMap<PartId, Arc<[u8]>>;

/// See the [module](self). It is used as the `T` that it holds.
#[derive(Clone)]
pub struct Bulky<T>(Form<T>);

#[derive(Clone)]
enum Form<T> {
    Plain(T),
    Part(Arc<Part<T>>),
}

struct Part<T> {
    id: PartId,
    bytes: Arc<[u8]>,
    value: OnceLock<T>,
}

/// A value in a record that has been split.
#[derive(Serialize, Deserialize)]
enum Stub<T> {
    Inline(T),
    Part(PartId),
}

thread_local! {
    /// Those of the record that this thread is splitting or joining. Serde has no other way to hand them down.
    static PARTS: RefCell<Option<Parts>> = const { RefCell::new(None) };
}

/// Encodes `record` without its label and its large values, and returns those values too.
pub fn split<T: Serialize>(record: &T) -> (Vec<u8>, Parts) {
    with_parts(Parts::new(), || encode(record))
}

/// Undoes [`split`]. The parts are trusted, so they must not come from a peer.
pub fn join<T: DeserializeOwned>(bytes: &[u8], parts: Parts) -> Result<T, DecodeError> {
    with_parts(parts, || take_record(bytes)).0
}

fn with_parts<T>(parts: Parts, work: impl FnOnce() -> T) -> (T, Parts) {
    /// A thread may outlive a panic.
    struct Reset;
    impl Drop for Reset {
        fn drop(&mut self) {
            PARTS.set(None);
        }
    }
    let _reset = Reset;
    PARTS.set(Some(parts));
    (work(), PARTS.take().expect("they were just set"))
}

fn is_in_parts() -> bool {
    PARTS.with_borrow(Option::is_some)
}

fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    put_record(&mut bytes, value);
    bytes
}

impl<T: Serialize + DeserializeOwned> Serialize for Bulky<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !is_in_parts() {
            return (**self).serialize(serializer);
        }
        let (id, bytes) = match &self.0 {
            Form::Part(part) => (part.id, part.bytes.clone()),
            Form::Plain(value) => match encode(value) {
                bytes if bytes.len() <= MOST_BYTES_INLINE => {
                    return Stub::Inline(value).serialize(serializer);
                }
                bytes => (blake3::hash(&bytes).into(), bytes.into()),
            },
        };
        PARTS.with_borrow_mut(|parts| parts.as_mut().map(|parts| parts.insert(id, bytes)));
        Stub::<&T>::Part(id).serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Bulky<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !is_in_parts() {
            return T::deserialize(deserializer).map(Self::from);
        }
        match Stub::deserialize(deserializer)? {
            Stub::Inline(value) => Ok(Self(Form::Plain(value))),
            Stub::Part(id) => {
                let bytes = PARTS.with_borrow(|parts| parts.as_ref()?.get(&id).cloned());
                let bytes = bytes.ok_or_else(|| D::Error::custom("a part is missing"))?;
                Ok(Self(Form::Part(Arc::new(Part { id, bytes, value: OnceLock::new() }))))
            }
        }
    }
}

impl<T: DeserializeOwned> Deref for Bulky<T> {
    type Target = T;

    fn deref(&self) -> &T {
        match &self.0 {
            Form::Plain(value) => value,
            Form::Part(part) => {
                part.value.get_or_init(|| take_record(&part.bytes).expect("this program wrote it"))
            }
        }
    }
}

impl<T: DeserializeOwned + Clone> DerefMut for Bulky<T> {
    fn deref_mut(&mut self) -> &mut T {
        if let Form::Part(_) = self.0 {
            *self = T::clone(self).into();
        }
        let Form::Plain(value) = &mut self.0 else { unreachable!("it was just made plain") };
        value
    }
}

impl<T> From<T> for Bulky<T> {
    fn from(value: T) -> Self {
        Self(Form::Plain(value))
    }
}

impl<T: Default> Default for Bulky<T> {
    fn default() -> Self {
        T::default().into()
    }
}

impl<T: DeserializeOwned + PartialEq> PartialEq for Bulky<T> {
    fn eq(&self, other: &Self) -> bool {
        match (&self.0, &other.0) {
            (Form::Part(one), Form::Part(other)) => one.id == other.id,
            _ => **self == **other,
        }
    }
}

impl<T: DeserializeOwned + Eq> Eq for Bulky<T> {}

impl<T: DeserializeOwned + Hash> Hash for Bulky<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl<T: DeserializeOwned + Debug> Debug for Bulky<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        (**self).fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    type Record = Vec<Bulky<Vec<u8>>>;

    #[test]
    fn a_record_is_the_same_after_it_has_been_split_and_joined() {
        let values = [vec![1; 9], vec![2; 9_000], vec![2; 9_000], vec![3; 9_000]];
        let record = Record::from_iter(values.iter().cloned().map(Bulky::from));
        let (bytes, parts) = split(&record);
        assert!(bytes.len() < 200 && parts.len() == 2);

        let mut joined: Record = join(&bytes, parts.clone()).unwrap();
        assert_eq!((&joined, split(&joined)), (&record, (bytes.clone(), parts)));
        assert_eq!(codec::encode(&joined), codec::encode(&values[..]));
        joined[1].push(4);
        assert!(joined[1] != joined[2] && joined[2] == record[2] && split(&joined).1.len() == 3);
        assert!(join::<Record>(&bytes, Parts::new()).is_err());
    }
}
