//! Names that are not UTF-8, which Samba would leave out of its listings.
//!
//! Samba alone is shown a private-use character, U+F080 to U+F0FF, in place of each stray byte. A name that has
//! such a character itself is shown with the stand-ins of that character's three bytes, so no two names look alike.

use std::borrow::Cow;

use crate::{Caller, FileSystem};

const FIRST: u32 = 0xf000;

impl FileSystem {
    /// How `caller` is shown a name.
    pub(crate) fn name_for<'n>(&self, caller: Caller, name: &'n [u8]) -> Cow<'n, [u8]> {
        let is_plain = str::from_utf8(name).is_ok_and(|text| text.chars().all(|c| stray(c).is_none()));
        if !is_plain && self.is_samba(caller) { with_stand_ins(name).into() } else { name.into() }
    }

    /// The name that `caller` means.
    pub(crate) fn name_from<'n>(&self, caller: Caller, name: &'n [u8]) -> Cow<'n, [u8]> {
        without_stand_ins(name).filter(|_| self.is_samba(caller)).map_or(name.into(), Cow::Owned)
    }
}

pub(crate) fn with_stand_ins(name: &[u8]) -> Vec<u8> {
    let stand_in = |byte: u8| char::from_u32(FIRST + u32::from(byte));
    let mut shown = String::new();
    for chunk in name.utf8_chunks() {
        for c in chunk.valid().chars() {
            match stray(c) {
                Some(_) => shown.extend(c.to_string().bytes().filter_map(stand_in)),
                None => shown.push(c),
            }
        }
        shown.extend(chunk.invalid().iter().copied().filter_map(stand_in));
    }
    shown.into()
}

/// The byte that `c` stands for, if it is a stand-in.
fn stray(c: char) -> Option<u8> {
    u8::try_from(u32::from(c).checked_sub(FIRST)?).ok().filter(|byte| !byte.is_ascii())
}

/// The other name that would be shown as `shown`, if there is one.
pub(crate) fn without_stand_ins(shown: &[u8]) -> Option<Vec<u8>> {
    let text = str::from_utf8(shown).ok().filter(|text| text.chars().any(|c| stray(c).is_some()))?;
    let bytes = |c: char| stray(c).map_or_else(|| c.to_string().into_bytes(), |byte| vec![byte]);
    let name: Vec<u8> = text.chars().flat_map(bytes).collect();
    (with_stand_ins(&name) == shown).then_some(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_has_a_stand_in_is_told_from_one_with_the_stray_byte() {
        let names = ["\u{f0b7} notes".as_bytes(), b"\xb7 notes"];
        assert_ne!(with_stand_ins(names[0]), with_stand_ins(names[1]));
        for name in names {
            assert_eq!(without_stand_ins(&with_stand_ins(name)).unwrap(), name);
        }
    }

    #[test]
    fn only_bytes_that_are_not_utf8_have_stand_ins() {
        let shown = "\u{c5}s Troms\u{f0f8}".as_bytes();
        assert_eq!(with_stand_ins(b"\xc3\x85s Troms\xf8"), shown);
        assert_eq!(without_stand_ins(shown).unwrap(), b"\xc3\x85s Troms\xf8");
        // Plain, a slash as Macs send it, and what would be a second spelling of a valid name.
        for other in ["Troms\u{f8}", "a\u{f02f}b", "\u{f0c3}\u{f085}"] {
            assert_eq!(without_stand_ins(other.as_bytes()), None);
        }
    }
}
