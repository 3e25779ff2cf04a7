//! Names in a directory, and when two of them are the same name.

use std::borrow::Cow;
use std::fmt;

use caseless::Caseless;
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

/// The longest name, as on other Linux file systems.
pub const MAX_NAME_BYTES: usize = 255;

/// One component of a path. It is checked when made and when decoded, so none can escape its directory.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<u8>")]
pub struct Name(Vec<u8>);

/// Why some bytes are not a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    /// No bytes.
    #[error("a name may not be empty")]
    Empty,
    /// `.` or `..`.
    #[error("a name may not be `.` or `..`")]
    Dots,
    /// It holds `/` or NUL.
    #[error("a name may not contain `/` or a NUL byte")]
    Separator,
    /// Over [`MAX_NAME_BYTES`].
    #[error("a name may not be longer than {MAX_NAME_BYTES} bytes")]
    TooLong,
}

impl Name {
    /// Checks `bytes`, which need not be UTF-8.
    pub fn new(bytes: impl Into<Vec<u8>>) -> Result<Self, NameError> {
        let bytes = bytes.into();
        match bytes.as_slice() {
            b"" => Err(NameError::Empty),
            b"." | b".." => Err(NameError::Dots),
            name if name.len() > MAX_NAME_BYTES => Err(NameError::TooLong),
            name if name.contains(&b'/') || name.contains(&0) => Err(NameError::Separator),
            _ => Ok(Self(bytes)),
        }
    }

    /// The name as its author spelt it.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl From<Name> for Vec<u8> {
    fn from(name: Name) -> Self {
        name.0
    }
}

impl TryFrom<Vec<u8>> for Name {
    type Error = NameError;

    fn try_from(bytes: Vec<u8>) -> Result<Self, NameError> {
        Self::new(bytes).inspect_err(crate::codec::explain)
    }
}

crate::id::formatted_as!(Name, |name| "{}", String::from_utf8_lossy(&name.0));

/// Which names count as the same. Fixed when a fleet is made, because the tree is indexed by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NameRules {
    /// Only equal bytes.
    #[default]
    Exact,
    /// Also names that differ only by case or Unicode form. The spelling is kept.
    Folded,
}

impl NameRules {
    /// Bytes that are equal exactly for names that are the same. Bytes that are not UTF-8 stay as they are.
    pub fn key(self, name: &[u8]) -> Cow<'_, [u8]> {
        match self {
            Self::Exact => Cow::Borrowed(name),
            Self::Folded if name.is_ascii() => Cow::Owned(name.to_ascii_lowercase()),
            Self::Folded => {
                let mut key = Vec::with_capacity(name.len());
                for chunk in name.utf8_chunks() {
                    key.extend(chunk.valid().nfd().default_case_fold().nfd().collect::<String>().bytes());
                    key.extend(chunk.invalid());
                }
                Cow::Owned(key)
            }
        }
    }

    /// Whether `a` and `b` are the same name.
    pub fn same(self, a: &Name, b: &Name) -> bool {
        a == b || self.key(&a.0) == self.key(&b.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn folding_ignores_case_and_unicode_form_only_when_asked() {
        let name = |text: &str| Name::new(text).unwrap();
        for (a, b) in
            [("Hull.DWG", "hull.dwg"), ("\u{c5}lesund", "a\u{30a}lesund"), ("Stra\u{df}e", "STRASSE")]
        {
            assert!(NameRules::Folded.same(&name(a), &name(b)));
            assert!(!NameRules::Exact.same(&name(a), &name(b)));
        }
        assert!(!NameRules::Folded.same(&name("\u{e5}"), &name("a")));
    }
}
