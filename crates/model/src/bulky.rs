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

use serde::de::value::SeqAccessDeserializer;
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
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

/// What a [`Bulky`] can hold. It may have a shorter way to the encoding that it has anyway.
pub trait Value: Serialize + DeserializeOwned {
    /// Like [`Serialize::serialize`].
    fn put<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.serialize(serializer)
    }

    /// Like [`Deserialize::deserialize`].
    fn take<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::deserialize(deserializer)
    }
}

impl<T: Serialize + DeserializeOwned> Value for Vec<T> {}

/// Each old version has its attributes in its row, and serde would go through them a byte at a time.
impl Value for BTreeMap<Vec<u8>, Vec<u8>> {
    fn put<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter().map(|(name, value)| (name, Run(&value[..]))))
    }

    fn take<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let runs = BTreeMap::<Vec<u8>, Run<Vec<u8>>>::deserialize(deserializer)?;
        Ok(runs.into_iter().map(|(name, Run(value))| (name, value)).collect())
    }
}

/// Bytes that are copied all at once.
struct Run<B>(B);

impl Serialize for Run<&[u8]> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl<'de> Deserialize<'de> for Run<Vec<u8>> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Run<Vec<u8>> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("bytes")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Self, E> {
        Ok(Self(bytes.to_vec()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, bytes: A) -> Result<Self, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(bytes)).map(Self)
    }
}

/// Has serde go by [`Value`].
struct Coded<T>(T);

impl<T: Value> Serialize for Coded<&T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.put(serializer)
    }
}

impl<'de, T: Value> Deserialize<'de> for Coded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::take(deserializer).map(Self)
    }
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

impl<T: Value> Serialize for Bulky<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !is_in_parts() {
            return (**self).put(serializer);
        }
        let (id, bytes) = match &self.0 {
            Form::Part(part) => (part.id, part.bytes.clone()),
            Form::Plain(value) => match encode(&Coded(value)) {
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

impl<'de, T: Value> Deserialize<'de> for Bulky<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !is_in_parts() {
            return T::take(deserializer).map(Self::from);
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

impl<T: Value> Deref for Bulky<T> {
    type Target = T;

    fn deref(&self) -> &T {
        match &self.0 {
            Form::Plain(value) => value,
            Form::Part(part) => part
                .value
                .get_or_init(|| take_record::<Coded<T>>(&part.bytes).expect("this program wrote it").0),
        }
    }
}

impl<T: Value + Clone> DerefMut for Bulky<T> {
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

impl<T: Value + PartialEq> PartialEq for Bulky<T> {
    fn eq(&self, other: &Self) -> bool {
        match (&self.0, &other.0) {
            (Form::Part(one), Form::Part(other)) => one.id == other.id,
            _ => **self == **other,
        }
    }
}

impl<T: Value + Eq> Eq for Bulky<T> {}

impl<T: Value + Hash> Hash for Bulky<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl<T: Value + Debug> Debug for Bulky<T> {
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
    fn attributes_are_encoded_like_any_other_map() {
        let map = BTreeMap::from([(vec![1], Vec::new()), (vec![200], Vec::from_iter(0..=255_u8))]);
        let (bytes, bulky) = (codec::encode(&map), Bulky::<BTreeMap<Vec<u8>, _>>::from(map));
        assert_eq!((&codec::encode(&bulky), &codec::decode(&bytes).unwrap()), (&bytes, &bulky));
        assert_eq!(split(&bulky).1.into_values().next().as_deref(), Some(&bytes[1..]));
    }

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
