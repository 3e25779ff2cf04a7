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
    /// As [`Self::Windows`], but by Unicode's full case folding, in which `ß` is `ss`. No new fleet has it.
    Folded,
    /// Also names that differ only by Unicode form, or by case letter for letter, as on Windows. The spelling is kept.
    Windows,
}

impl NameRules {
    /// Bytes that are equal exactly for names that are the same. Bytes that are not UTF-8 stay as they are.
    pub fn key(self, name: &[u8]) -> Cow<'_, [u8]> {
        let fold: fn(&str) -> String = match self {
            Self::Exact => return Cow::Borrowed(name),
            _ if name.is_ascii() => return Cow::Owned(name.to_ascii_lowercase()),
            Self::Folded => |text| text.nfd().default_case_fold().nfd().collect(),
            Self::Windows => fold_as_windows,
        };
        let mut key = Vec::with_capacity(name.len());
        for chunk in name.utf8_chunks() {
            key.extend(fold(chunk.valid()).bytes());
            key.extend(chunk.invalid());
        }
        Cow::Owned(key)
    }

    /// Whether `a` and `b` are the same name.
    pub fn same(self, a: &Name, b: &Name) -> bool {
        a == b || self.key(&a.0) == self.key(&b.0)
    }

    /// Likewise, for each name of two paths.
    pub fn same_path(self, a: &[Name], b: &[Name]) -> bool {
        a.len() == b.len() && a.iter().zip(b).all(|(a, b)| self.same(a, b))
    }

    /// Whether two names that are the same by these rules are different ones to people, as `Maße` and `Masse` are.
    /// One directory cannot have both, and neither may be taken for the other.
    pub fn confuse(self, a: &Name, b: &Name) -> bool {
        self == Self::Folded && !Self::Windows.same(a, b)
    }
}

fn fold_as_windows(text: &str) -> String {
    // Decomposing would replace these by other characters, as the ohm sign by omega, and one kanji by another.
    // No system does that to a name, and on Windows they are different names.
    let stays =
        |c| matches!(c, '\u{2000}'..='\u{2fff}' | '\u{f900}'..='\u{faff}' | '\u{2f800}'..='\u{2faff}');
    let mut folded = String::with_capacity(text.len());
    for piece in text.split_inclusive(stays) {
        let before = piece.trim_end_matches(stays);
        folded.extend(before.nfd().chain(piece[before.len()..].chars()).map(small_letter));
    }
    folded
}

/// Windows pairs two letters only if each is the other's one counterpart, and was so when its table was made.
fn small_letter(letter: char) -> char {
    let is_unknown = matches!(
        u32::from(letter),
        0x37f | 0x524..=0x52f | 0x10c7..=0x1cbf | 0x2c2f | 0x2c70 | 0x2c7e | 0x2c7f | 0x2ceb..=0x2cf2
            | 0xa660 | 0xa698..=0xa69b | 0xa78d..=0xa7ff | 0x10000..
    );
    let is_its_pair = |small: &char| !is_unknown && small.to_uppercase().eq([letter]);
    letter.to_lowercase().next().filter(is_its_pair).unwrap_or(letter)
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

    #[test]
    fn windows_compares_letter_for_letter() {
        let same = |a: &str, b: &str| NameRules::Windows.same(&Name::new(a).unwrap(), &Name::new(b).unwrap());
        for (a, b) in
            [("Hull.DWG", "hull.dwg"), ("ÅLESUND", "a\u{30a}lesund"), ("Maße", "MAßE"), ("Ⅷ Киль", "ⅷ КИЛЬ")]
        {
            assert!(same(a, b), "{a} {b}");
        }
        for (a, b) in [
            ("Maße", "Masse"),
            ("ß", "ẞ"),
            ("\u{fb01}n", "fin"),
            ("sıra", "SIRA"),
            ("İ", "i"),
            ("5 \u{b5}m", "5 \u{3bc}m"),
            ("\u{2126}", "\u{3c9}"),
            ("\u{212a}", "k"),
            ("\u{fa19}", "\u{795e}"),
            ("\u{10400}", "\u{10428}"),
            ("\u{1c92}\u{1c94}\u{1c9b}\u{1c98}", "გემი"),
            ("\u{13a0}", "\u{ab70}"),
            ("\u{a7b4}", "\u{a7b5}"),
        ] {
            assert!(!same(a, b), "{a} {b}");
        }
    }

    /// Keys are stored. If a newer compiler or Unicode library changes one, its file can no longer be found.
    #[test]
    fn no_characters_key_has_changed() {
        let all = String::from_iter('\0'..=char::MAX);
        let hashes = [NameRules::Folded, NameRules::Windows]
            .map(|rules| blake3::hash(&rules.key(all.as_bytes())).to_hex()[..16].to_owned());
        assert_eq!(hashes, ["91c0f530f32f9ed6", "2590d859183e5f71"]);
    }
}
