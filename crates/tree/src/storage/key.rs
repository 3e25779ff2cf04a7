//! Keys that sort as their parts do.

use std::borrow::Borrow;

use hawser_model::{ObjectId, Origin, SiteId, VersionId};
use smallvec::SmallVec;

/// A key under construction. No part but the last may be of free length.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(SmallVec<[u8; 32]>);

impl Key {
    /// The empty key.
    pub fn new() -> Self {
        Self::default()
    }

    /// The key of an object, and the prefix of what belongs to it.
    #[inline]
    pub fn of(object: ObjectId) -> Self {
        Self::new().version(object.0)
    }

    /// Appends a number, as its length and then its significant bytes.
    #[inline]
    pub fn number(mut self, number: u64) -> Self {
        let zeros = number.leading_zeros() as usize / 8;
        self.0.push((8 - zeros) as u8);
        number.to_be_bytes()[zeros..].iter().for_each(|digit| self.0.push(*digit));
        self
    }

    /// Appends an origin.
    #[inline]
    pub fn origin(self, origin: Origin) -> Self {
        self.bytes(&(u64::from(origin.site.0) << 32 | u64::from(origin.nonce)).to_be_bytes())
    }

    /// Appends a version.
    #[inline]
    pub fn version(self, version: VersionId) -> Self {
        self.origin(version.origin).number(version.serial)
    }

    /// Appends raw bytes.
    #[inline]
    pub fn bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    /// The least key that is greater than this one.
    pub fn successor(self) -> Self {
        self.bytes(&[0])
    }

    /// Splits off the number that `key` starts with.
    pub fn split_number(key: &[u8]) -> (u64, &[u8]) {
        let (digits, rest) = key[1..].split_at(key[0].into());
        (digits.iter().fold(0, |number, &digit| number << 8 | u64::from(digit)), rest)
    }

    /// Splits off the origin that `key` starts with.
    pub fn split_origin(key: &[u8]) -> (Origin, &[u8]) {
        let word = |at: usize| u32::from_be_bytes([key[at], key[at + 1], key[at + 2], key[at + 3]]);
        (Origin { site: SiteId(word(0)), nonce: word(4) }, &key[8..])
    }

    /// Splits off the object that `key` starts with.
    pub fn split_object(key: &[u8]) -> (ObjectId, &[u8]) {
        let (origin, rest) = Self::split_origin(key);
        let (serial, rest) = Self::split_number(rest);
        (ObjectId(VersionId { origin, serial }), rest)
    }
}

impl AsRef<[u8]> for Key {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Borrow<[u8]> for Key {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

impl From<&[u8]> for Key {
    fn from(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_sort_and_read_back() {
        let numbers = [0, 1, 255, 256, 65_535, 65_536, u64::MAX];
        let keys = numbers.map(|number| Key::new().number(number).bytes(b"rest"));
        assert!(keys.is_sorted());
        for (number, key) in numbers.iter().zip(&keys) {
            assert_eq!(Key::split_number(key.as_ref()), (*number, &b"rest"[..]));
        }
    }
}
