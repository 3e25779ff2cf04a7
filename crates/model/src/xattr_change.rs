//! The change of a user's extended attribute that fleets at level 4 log. Later ones log a [`crate::ValueChange`].
//!
//! It ends only the value that its author saw. Any other stays, as `NAME (conflict 1)` if the name is needed, while there is room.

use serde::{Deserialize, Serialize};

use crate::barrier::hash;
use crate::xattr_values::marked;
use crate::{Attrs, Level};

/// Below this level none is written.
pub(crate) const FIRST_LEVEL: Level = Level(4);
/// Of one attribute. Programs that keep setting one at two sites must not make the file unusable.
const MOST_COPIES: usize = 16;
/// No copy takes a file's attributes past what a program may set, so that it can still be copied with all of them.
const ROOM_BYTES: usize = 128 * 1024;
/// Nor their names past what Linux can list.
const LIST_BYTES: usize = 65_536;

/// A new value, with the one that it replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct XattrChange {
    /// The attribute's name.
    pub name: Vec<u8>,
    /// Its value, or `None` to remove it.
    pub value: Option<Vec<u8>>,
    /// A hash of the value that the author saw.
    seen: Option<[u8; 8]>,
    /// The author keeps a copy with that value.
    keeps_copy: bool,
}

impl XattrChange {
    /// The change of `name` by an author who has turned `seen` into `wanted`.
    pub(crate) fn new(name: &[u8], seen: &Attrs, wanted: &Attrs) -> Self {
        let seen = seen.xattrs.get(name).map(hash);
        let keeps_copy = seen.is_some_and(|seen| wanted.copy_with(name, seen).is_some());
        Self { name: name.to_vec(), value: wanted.xattrs.get(name).cloned(), seen, keeps_copy }
    }

    pub(crate) fn apply_to(&self, attrs: &mut Attrs) {
        let Self { name, value, seen, keeps_copy } = self;
        let is_as_seen = attrs.xattrs.get(name).map(hash) == *seen;
        // A stream is written in steps, and two sites' steps may alternate. Each would leave a copy.
        if !is_as_seen
            && !keeps_copy
            && let Some(copy) = seen.and_then(|seen| attrs.copy_with(name, seen))
        {
            attrs.xattrs.remove(&copy);
        }
        match value {
            Some(value) => match attrs.xattrs.insert(name.clone(), value.clone()) {
                Some(other) if !is_as_seen && other != *value => attrs.keep_copy(name, other),
                _ => {}
            },
            None if is_as_seen => drop(attrs.xattrs.remove(name)),
            None => {}
        }
    }
}

impl Attrs {
    /// The copy of the attribute `name` whose value has this hash.
    fn copy_with(&self, name: &[u8], hashed: [u8; 8]) -> Option<Vec<u8>> {
        copy_names(name).find(|copy| self.xattrs.get(copy).map(hash) == Some(hashed))
    }

    fn keep_copy(&mut self, name: &[u8], value: Vec<u8>) {
        let listed: usize = self.xattrs.keys().map(|name| name.len() + 1).sum();
        if self.copy_with(name, hash(&value)).is_none()
            && let Some(copy) = copy_names(name).find(|copy| !self.xattrs.contains_key(copy))
            && self.xattr_bytes() + copy.len() + value.len() <= ROOM_BYTES
            && listed + copy.len() < LIST_BYTES
        {
            self.xattrs.insert(copy, value);
        }
    }
}

fn copy_names(name: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (1..=MOST_COPIES).map(move |number| marked(name, &format!(" (conflict {number})")))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An empty value is none.
    fn attrs(name: &str, value: &str) -> Attrs {
        let mut attrs = Attrs::default();
        attrs.xattrs.extend((!value.is_empty()).then(|| (name.into(), value.into())));
        attrs
    }

    /// What becomes of `old` by changes from one value to another, as `name=value`.
    fn meet(name: &str, steps: &[(&str, &str)]) -> Vec<String> {
        let mut met = attrs(name, "old");
        for (seen, wanted) in steps.iter().map(|(from, to)| (attrs(name, from), attrs(name, to))) {
            let mut changes = seen.changes_to(&wanted);
            seen.name_replaced_values(&mut changes, &wanted, FIRST_LEVEL);
            met.apply_all(&changes);
        }
        assert!(met.is_valid() && met.xattr_bytes() <= ROOM_BYTES);
        met.xattrs
            .iter()
            .map(|(name, value)| String::from_utf8([name, &b"="[..], value].concat()).unwrap())
            .collect()
    }

    #[test]
    fn only_a_value_that_was_seen_ends() {
        let meet = |steps: &[_]| meet("user.n", steps).join(", ");
        assert_eq!(meet(&[("old", "a"), ("a", "b")]), "user.n=b");
        assert_eq!(meet(&[("old", "a"), ("old", "a")]), "user.n=a");
        assert_eq!(meet(&[("old", "a"), ("old", "b")]), "user.n=b, user.n (conflict 1)=a");
        assert_eq!(meet(&[("old", "a"), ("old", "")]), "user.n=a");
        assert_eq!(meet(&[("old", ""), ("old", "a")]), "user.n=a");
        assert_eq!(meet(&[("old", ""), ("old", "")]), "");
        let in_turns = [("old", "a"), ("old", "b"), ("a", "aa"), ("b", "bb")];
        assert_eq!(meet(&in_turns), "user.n=bb, user.n (conflict 1)=aa");
    }

    #[test]
    fn copies_have_usable_names_and_are_bounded() {
        let both = [("old", "a"), ("old", "b")];
        assert_eq!(meet("user.DosStream.n:$DATA", &both)[0], "user.DosStream.n (conflict 1):$DATA=a");
        for name in ["user.DOSATTRIB", "security.NTACL"] {
            assert_eq!(meet(name, &both), [format!("{name}=b")]);
        }
        for letters in 75..=83 {
            assert_eq!(meet(&format!("user.{}", "船".repeat(letters)), &both).len(), 2);
        }
        for (size, kept) in [(2, MOST_COPIES + 1), (60_000, 2)] {
            let values = Vec::from_iter((0..40).map(|number| format!("{number:size$}")));
            assert_eq!(meet("user.n", &Vec::from_iter(values.iter().map(|it| ("old", &it[..])))).len(), kept);
        }
    }

    #[test]
    fn an_earlier_level_logs_what_it_always_did() {
        let (seen, wanted) = (attrs("user.n", "old"), attrs("user.n", "new"));
        let mut changes = seen.changes_to(&wanted);
        seen.name_replaced_values(&mut changes, &wanted, Level(3));
        assert_eq!(changes, seen.changes_to(&wanted));
    }
}
