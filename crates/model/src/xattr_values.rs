//! The set of values that a user's extended attribute or Windows stream holds.
//!
//! **A value leaves the set only by a change whose author has seen it.** One value has the attribute's name. Each other is a
//! *copy*, `NAME (conflict 48213907)`, whose number comes from the value's hash. So a value has the same copy at every site and
//! in every order, to merge two sets is to take the union of their names, and programs see copies as ordinary attributes.

use serde::{Deserialize, Serialize};

use crate::barrier::hash;
use crate::{Attrs, MAX_XATTR_NAME_BYTES};

/// How Samba ends the name of a stream.
const STREAM: &[u8] = b":$DATA";
/// Samba's own flags and rights, which are nobody's work.
const SAMBAS: [&[u8]; 2] = [b"user.DOSATTRIB", b"user.SAMBA_PAI"];

/// Tells one value of an attribute from the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueId(pub(crate) [u8; 8]);

/// A new value, with the one that its author ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueChange {
    /// The attribute's name, or a copy's.
    pub name: Vec<u8>,
    /// Its value, or `None` to remove it.
    pub value: Option<Vec<u8>>,
    /// The value that the author saw under that name.
    pub seen: Option<ValueId>,
    /// The author has that value under the attribute's other name too, and keeps it there.
    is_kept: bool,
}

impl ValueId {
    /// That of `value`.
    pub fn of(value: &[u8]) -> Self {
        Self(hash(&value))
    }

    fn mark(self) -> String {
        format!(" (conflict {:08})", u64::from_be_bytes(self.0) % 100_000_000)
    }
}

impl ValueChange {
    /// The change of `name` by an author who has turned `seen` into `wanted`.
    pub(crate) fn new(name: &[u8], seen: &Attrs, wanted: &Attrs) -> Self {
        let old = seen.xattrs.get(name);
        let is_kept = old.is_some_and(|old| wanted.has_under_other_name(name, old));
        let (value, seen) = (wanted.xattrs.get(name).cloned(), old.map(|old| ValueId::of(old)));
        Self { name: name.to_vec(), value, seen, is_kept }
    }

    /// Whether it would make a copy of another value in `attrs`.
    pub fn displaces(&self, attrs: &Attrs) -> bool {
        let both = attrs.xattrs.get(&self.name).zip(self.value.as_ref());
        both.is_some_and(|(met, new)| met != new && Some(ValueId::of(met)) != self.seen)
    }

    pub(crate) fn apply_to(&self, attrs: &mut Attrs) {
        let Self { name, value, seen, is_kept } = self;
        let is_seen = |value: &Vec<u8>| Some(ValueId::of(value)) == *seen;
        if let Some(met) = attrs.xattrs.get(name).filter(|met| is_seen(met)) {
            // The author relies on the value's other name, which another site may have removed or taken.
            let is_last = *is_kept && !attrs.has_under_other_name(name, met);
            if !is_last {
                attrs.xattrs.remove(name);
            }
        } else if let Some(copy) = seen.filter(|_| !is_kept).map(|id| copy_name(name, id))
            && attrs.xattrs.get(&copy).is_some_and(is_seen)
        {
            attrs.xattrs.remove(&copy);
        }
        if let Some(value) = value {
            attrs.add_value(name.clone(), value.clone());
        }
    }
}

impl Attrs {
    /// Adds the extended attributes of `other`, which has the [same access](Self::same_access). Of two values the greater
    /// has the name, so that the order of merging does not matter.
    pub fn merge_xattrs(&mut self, other: &Self) {
        for (name, value) in other.xattrs.iter() {
            let own = self.xattrs.get(name);
            if !holds_values(name) && own < Some(value) {
                self.xattrs.insert(name.clone(), value.clone());
            } else if holds_values(name) && own != Some(value) {
                let name = if own < Some(value) { name.clone() } else { copy_name(name, ValueId::of(value)) };
                self.add_value(name, value.clone());
            }
        }
    }

    /// Whether both have an attribute whose values differ, so that merging them makes a copy.
    pub fn has_other_value_than(&self, other: &Self) -> bool {
        let differs = |(name, value)| other.xattrs.get(name).is_some_and(|theirs| theirs != value);
        self.xattrs.iter().filter(|(name, _)| holds_values(name)).any(differs)
    }

    /// The copies, by name.
    pub fn xattr_copies(&self) -> impl Iterator<Item = (&Vec<u8>, &Vec<u8>)> {
        self.xattrs.iter().filter(|(name, value)| is_copy(name, value))
    }

    /// Gives `value` the name, and makes a copy of any other that had it.
    fn add_value(&mut self, mut name: Vec<u8>, mut value: Vec<u8>) {
        // A second turn is the last, unless somebody has written over that copy.
        while let Some(other) =
            self.xattrs.insert(name.clone(), value.clone()).filter(|other| *other != value)
        {
            (name, value) = (copy_name(&name, ValueId::of(&other)), other);
        }
    }

    /// Whether `value` has both its attribute's name and its copy's, or would if `name` had it too.
    fn has_under_other_name(&self, name: &[u8], value: &[u8]) -> bool {
        let id = ValueId::of(value);
        let mut equal = self.xattrs.iter().filter(|(other, theirs)| *theirs == value && *other != name);
        equal.any(|(other, _)| *other == copy_name(name, id) || copy_name(other, id) == name)
    }
}

/// Whether the attribute is somebody's work. Of two values of any other, such as an access list, one holds.
pub fn holds_values(name: &[u8]) -> bool {
    name.starts_with(b"user.") && !SAMBAS.contains(&name)
}

fn is_copy(name: &[u8], value: &[u8]) -> bool {
    let stem = name.strip_suffix(STREAM).unwrap_or(name);
    // Nearly every name is told without hashing its value.
    stem.ends_with(b")") && holds_values(name) && stem.ends_with(ValueId::of(value).mark().as_bytes())
}

fn copy_name(name: &[u8], id: ValueId) -> Vec<u8> {
    marked(name, &id.mark())
}

/// The name under which `value` is a copy of the attribute `name`.
pub fn xattr_copy_name(name: &[u8], value: &[u8]) -> Vec<u8> {
    copy_name(name, ValueId::of(value))
}

/// `name` with a short `mark`. A stream's copies are streams. A name that has to be cut gets a hash, so that no two attributes share a copy.
pub fn marked(name: &[u8], mark: &str) -> Vec<u8> {
    let (stem, ending) = name.strip_suffix(STREAM).map_or((name, &[][..]), |stem| (stem, STREAM));
    if name.len() + mark.len() <= MAX_XATTR_NAME_BYTES {
        return [stem, mark.as_bytes(), ending].concat();
    }
    let mark = format!("~{:016x}{mark}", u64::from_be_bytes(hash(&name)));
    let most = MAX_XATTR_NAME_BYTES - mark.len() - ending.len();
    let between_letters = (most - 3..=most).rev().find(|at| stem[*at] & 0xc0 != 0x80);
    [&stem[..between_letters.unwrap_or(most)], mark.as_bytes(), ending].concat()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{AttrChange, Level};

    const NAME: &[u8] = b"user.n";

    /// The first value has the name, unless it is empty, and the others are copies.
    fn set(name: &[u8], values: &[&str]) -> Attrs {
        let mut attrs = Attrs::default();
        for (at, value) in values.iter().enumerate().filter(|(_, value)| !value.is_empty()) {
            let name = if at == 0 { name.to_vec() } else { copy_name(name, ValueId::of(value.as_bytes())) };
            attrs.xattrs.insert(name, value.as_bytes().to_vec());
        }
        attrs
    }

    fn values(attrs: &Attrs) -> BTreeSet<Vec<u8>> {
        attrs.xattrs.values().cloned().collect()
    }

    fn logged(seen: &Attrs, wanted: &Attrs) -> Vec<AttrChange> {
        let mut changes = seen.changes_to(wanted);
        seen.name_replaced_values(&mut changes, wanted, Level::SETS_OF_VALUES);
        changes
    }

    /// Every way to have some of three values under the name and as copies.
    fn all_sets() -> Vec<Attrs> {
        let copies = |bits: usize| {
            [(1, "a"), (2, "b"), (4, "c")].map(|(bit, it)| if bits & bit > 0 { it } else { "" })
        };
        let with = |holder| (0..8).map(move |bits| set(NAME, &[&[holder][..], &copies(bits)].concat()));
        ["", "a", "b", "c"].into_iter().flat_map(with).collect()
    }

    #[test]
    fn a_change_ends_only_values_that_its_author_saw_and_gave_up() {
        let sets = all_sets();
        for (seen, wanted) in sets.iter().flat_map(|seen| sets.iter().map(move |wanted| (seen, wanted))) {
            let changes = logged(seen, wanted);
            let (ended, added) = (&values(seen) - &values(wanted), &values(wanted) - &values(seen));
            for met in &sets {
                let mut after = met.clone();
                after.apply_all(&changes);
                let kept = &(&values(met) - &ended) | &added;
                assert!(
                    kept.is_subset(&values(&after)),
                    "{seen:?} to {wanted:?} turns {met:?} into {after:?}"
                );
                assert!(met != seen || after == *wanted, "{seen:?} to {wanted:?} gives {after:?}");
            }
        }
    }

    #[test]
    fn steps_of_two_sites_leave_one_copy() {
        let mut met = set(NAME, &["old"]);
        for (from, to) in [("old", "a"), ("old", "b"), ("a", "aa"), ("b", "bb"), ("b", "bb")] {
            met.apply_all(&logged(&set(NAME, &[from]), &set(NAME, &[to])));
        }
        assert_eq!(met, set(NAME, &["bb", "aa"]));
    }

    #[test]
    fn merging_is_a_union_in_any_order() {
        let (sets, merged) = (all_sets(), |all: [&Attrs; 3]| {
            let mut attrs = all[0].clone();
            all[1..].iter().for_each(|other| attrs.merge_xattrs(other));
            attrs
        });
        for (a, b) in sets.iter().flat_map(|a| sets.iter().map(move |b| (a, b))) {
            for c in &sets {
                assert_eq!(values(&merged([a, b, c])), &(&values(a) | &values(b)) | &values(c));
                assert_eq!(merged([a, b, c]), merged([c, a, b]));
            }
        }
    }

    #[test]
    fn every_sites_value_is_kept_under_a_usable_name() {
        let long = (75..=83).map(|letters| format!("user.{}", "船".repeat(letters)));
        for name in long.chain(["user.DosStream.n:$DATA".into()]) {
            let (old, mut met) = (set(name.as_bytes(), &["old"]), Attrs::default());
            for site in 0..40 {
                met.apply_all(&logged(&old, &set(name.as_bytes(), &[&format!("{site:10000}")])));
            }
            assert!(met.is_valid() && values(&met).len() == 40 && met.xattr_copies().count() == 39);
            for copy in met.xattrs.keys() {
                assert_eq!(str::from_utf8(copy).unwrap().ends_with(":$DATA"), name.ends_with(":$DATA"));
            }
        }
    }

    #[test]
    fn a_copy_that_was_written_over_is_kept_too() {
        let mut met = set(NAME, &["a"]);
        met.xattrs.insert(copy_name(NAME, ValueId::of(b"a")), b"edited".into());
        met.apply_all(&logged(&Attrs::default(), &set(NAME, &["b"])));
        assert_eq!(values(&met).len(), 3);
    }
}
