//! The names of conflict copies: `hull (conflict from Skarv 2027-01-04 k3f9).dwg`.
//!
//! They are not stored, so a lookup has to get from such a name back to the place that it is a copy
//! of. Usually the name spells that out. A stem that had to be shortened ends in a hash of the whole
//! name instead, which also keeps apart the copies of two long names that begin alike.
//!
//! Git stops working if one of its references has a space in its name, so copies of those have `_` instead.

use hawser_model::{MAX_NAME_BYTES, Name, NameRules, Time, VersionId, codec};
use hawser_rules::split_extension;

/// With spaces, and without.
const MARKERS: [&[u8]; 2] = [b" (conflict from ", b"_(conflict_from_"];
const TAG_DIGITS: usize = 4;

/// How far below `refs` a reference is looked for.
const MAX_GIT_DEPTH: usize = 16;

/// So much of a stem is left in any conflict name, however long the site's name and the extension are.
const NEVER_CUT_BYTES: usize = 150;

/// Stands for [`codec::LABEL`] in what a tag is made from. Another value would rename every copy.
const TAG_FORMAT: u8 = 4;
const HASH_DIGITS: usize = 13;
const DIGITS: &[u8; 32] = b"0123456789abcdefghjkmnpqrstvwxyz";

/// What tells one copy from another.
pub(crate) struct Label<'a> {
    pub site: &'a str,
    pub time: Time,
    pub line: VersionId,
    /// See [`is_among_git_references`].
    pub avoids_spaces: bool,
    /// In place of [`TAG_FORMAT`].
    pub tag_format: Option<u8>,
}

/// Whether a file may be one of git's references, given the names of the directories above it, the nearest first.
/// A bare repository can have any name.
pub(crate) fn is_among_git_references(above: impl Iterator<Item = Name>) -> bool {
    above.take(MAX_GIT_DEPTH).any(|name| name.as_bytes() == b"refs")
}

/// The name for a copy of `wanted`. If it is taken, the next `attempt` gives another.
pub(crate) fn derive(rules: NameRules, wanted: &Name, label: &Label, attempt: u32) -> Name {
    let wanted = wanted.as_bytes();
    let (stem, extension) = split_extension(wanted);

    let mut source = codec::encode(&(label.line, attempt));
    source[0] = label.tag_format.unwrap_or(TAG_FORMAT);
    let tag = digits(&source, TAG_DIGITS);
    let (marker, gap) = if label.avoids_spaces { (MARKERS[1], '_') } else { (MARKERS[0], ' ') };
    let label = format!("{}{gap}{}{gap}", label.site, label.time.date());
    let tail = [marker, label.as_bytes(), &tag, b")", extension].concat();

    let name = if stem.len() + tail.len() <= MAX_NAME_BYTES && split_hash(&rules.key(stem)).is_none() {
        [stem, &tail].concat()
    } else {
        let key = rules.key(wanted);
        let room = stem.len().min(MAX_NAME_BYTES - tail.len() - 1 - HASH_DIGITS);
        let splits_character = |cut: usize| stem.get(cut).is_some_and(|byte| byte & 0xc0 == 0x80);
        let cut =
            (0..=room).rev().find(|&cut| !splits_character(cut) && key.starts_with(&rules.key(&stem[..cut])));
        [&stem[..cut.unwrap_or(0)], b"~", &digits(&key, HASH_DIGITS), &tail].concat()
    };
    Name::new(name).expect("it was cut to fit, and all its parts come from valid names")
}

/// The ways in which the keys of the copies of `key` may begin.
pub(crate) fn starts_of_copies(key: &[u8]) -> Vec<Vec<u8>> {
    match split_extension(key).0 {
        stem if stem.len() > NEVER_CUT_BYTES => vec![stem[..NEVER_CUT_BYTES].to_vec()],
        stem if split_hash(stem).is_some() => vec![stem.to_vec()],
        stem => MARKERS.map(|marker| [stem, marker].concat()).into(),
    }
}

/// `hull (from skarv 2027-01-04 10.33.25).dwg`: an ordinary name, for a version that is kept beside another.
pub fn attributed_name(name: &Name, site: &str, time: Time) -> Name {
    let (stem, extension) = split_extension(name.as_bytes());
    let time = time.to_string().replace('T', " ").replace(':', ".").replace('Z', "");
    let tail = [format!(" (from {site} {time})").as_bytes(), extension].concat();
    let splits_character = |cut: &usize| stem.get(*cut).is_some_and(|byte| byte & 0xc0 == 0x80);
    let cut = (0..=stem.len().min(MAX_NAME_BYTES - tail.len())).rev().find(|cut| !splits_character(cut));
    Name::new([&stem[..cut.unwrap_or(0)], &tail].concat()).expect("it was cut to fit")
}

/// The key of the name that a conflict name was derived from.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Original<'a> {
    Exactly(Vec<u8>),
    /// It starts with `prefix`; see [`has_hash`].
    Shortened {
        prefix: &'a [u8],
        hash: &'a [u8],
    },
}

/// Reads the key of a name as a conflict name, if it has that form.
pub(crate) fn parse(key: &[u8]) -> Option<Original<'_>> {
    let (stem, tail) =
        key.split_at(key.windows(MARKERS[0].len()).rposition(|window| MARKERS.contains(&window))?);
    let extension = &tail[tail.iter().position(|&byte| byte == b')')? + 1..];
    Some(match split_hash(stem) {
        Some((prefix, hash)) => Original::Shortened { prefix, hash },
        None => Original::Exactly([stem, extension].concat()),
    })
}

/// Whether `key` is the one that a shortened name stands for.
pub(crate) fn has_hash(key: &[u8], hash: &[u8]) -> bool {
    digits(key, HASH_DIGITS) == hash
}

fn split_hash(stem: &[u8]) -> Option<(&[u8], &[u8])> {
    let (prefix, hash) = stem.split_at(stem.len().checked_sub(HASH_DIGITS)?);
    Some((prefix.strip_suffix(b"~")?, hash)).filter(|_| hash.iter().all(|digit| DIGITS.contains(digit)))
}

fn digits(of: &[u8], count: usize) -> Vec<u8> {
    blake3::hash(of).as_bytes()[..count].iter().map(|byte| DIGITS[usize::from(byte % 32)]).collect()
}

#[cfg(test)]
mod tests {
    use hawser_model::ObjectId;

    use super::*;

    fn copy_of(rules: NameRules, name: &str) -> Name {
        let label = Label {
            tag_format: None,
            site: "Skarv",
            time: Time::from_parts(1_799_058_805, 0),
            line: ObjectId::ROOT.0,
            avoids_spaces: false,
        };
        derive(rules, &Name::new(name).unwrap(), &label, 0)
    }

    #[test]
    fn a_copy_keeps_its_extension_and_leads_back_to_its_original() {
        for (name, stem, extension) in
            [("hull.dwg", "hull", ".dwg"), (".profile", ".profile", ""), ("a.b.c", "a.b", ".c")]
        {
            let copy = copy_of(NameRules::Exact, name);
            assert!(
                copy.to_string().starts_with(&format!("{stem} (conflict from Skarv 2027-01-04 ")),
                "{copy}"
            );
            assert!(copy.to_string().ends_with(&format!("){extension}")), "{copy}");
            assert_eq!(parse(copy.as_bytes()), Some(Original::Exactly(name.into())));
        }
    }

    #[test]
    fn a_long_name_is_cut_between_characters_and_can_still_be_found() {
        for rules in [NameRules::Exact, NameRules::Folded, NameRules::Windows] {
            for name in
                ["\u{c5}".repeat(125) + "x.dwg", "A\u{30a}\u{323}".repeat(51), "x~0123456789abc".to_owned()]
            {
                let copy = copy_of(rules, &name);
                assert!(std::str::from_utf8(copy.as_bytes()).is_ok());
                let (key, original) = (rules.key(copy.as_bytes()), rules.key(name.as_bytes()));
                let Some(Original::Shortened { prefix, hash }) = parse(&key) else {
                    panic!("{copy} is not shortened")
                };
                assert!(!prefix.is_empty() && original.starts_with(prefix) && has_hash(&original, hash));
            }
        }
    }
}
