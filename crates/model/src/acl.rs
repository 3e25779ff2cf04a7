//! POSIX access control lists, kept as extended attributes in Linux's own encoding.
//!
//! A list repeats the mode in its entries for the owner, the mask and others. Sites may change the
//! list and the mode at the same time, so those three entries are always taken from the mode.

use std::collections::BTreeMap;

use crate::{AttrChange, Attrs};

/// The extended attribute that says who may use a file or directory.
pub const ACCESS_ACL: &[u8] = b"system.posix_acl_access";
/// The extended attribute of a directory from which new things in it take their lists.
pub const DEFAULT_ACL: &[u8] = b"system.posix_acl_default";

const VERSION: [u8; 4] = 2u32.to_le_bytes();
const RIGHTS: u16 = 0o777;

const OWNER: u16 = 0x01;
const USER: u16 = 0x02;
const OWN_GROUP: u16 = 0x04;
const GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHERS: u16 = 0x20;

/// A list that Linux would accept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acl(Vec<Rule>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Rule {
    tag: u16,
    rights: u16,
    id: u32,
}

impl Acl {
    /// `None` if `bytes` are not a list.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (rules, []) = bytes.strip_prefix(&VERSION)?.as_chunks::<8>() else { return None };
        let rule = |&[t0, t1, r0, r1, id @ ..]: &[u8; 8]| Rule {
            tag: u16::from_le_bytes([t0, t1]),
            rights: u16::from_le_bytes([r0, r1]),
            id: u32::from_le_bytes(id),
        };
        let rules: Vec<Rule> = rules.iter().map(rule).collect();
        let count = |tag| rules.iter().filter(|rule| rule.tag == tag).count();
        let (named, masks) = (count(USER) + count(GROUP), count(MASK));
        let valid = [OWNER, OWN_GROUP, OTHERS].map(count) == [1; 3]
            && rules.len() == 3 + named + masks
            && (masks == 1 || masks + named == 0)
            && rules.is_sorted_by_key(|rule| rule.tag)
            && rules.iter().all(|rule| rule.rights <= 0o7);
        valid.then_some(Self(rules))
    }

    /// Reads the text that star and bsdtar write, such as `user::rw-,user:kari:r--:7001,group::---,mask::r--,other::---`.
    /// `None` if it is no list, or gives somebody only by name.
    pub fn from_text(text: &str) -> Option<Self> {
        let rule = |text: &str| {
            let (tag, rights, id) = match text.split(':').collect::<Vec<_>>()[..] {
                ["user", "", rights] => (OWNER, rights, u32::MAX),
                ["group", "", rights] => (OWN_GROUP, rights, u32::MAX),
                ["mask", "", rights] => (MASK, rights, u32::MAX),
                ["other", "", rights] => (OTHERS, rights, u32::MAX),
                ["user", id, rights] | ["user", _, rights, id] => (USER, rights, id.parse().ok()?),
                ["group", id, rights] | ["group", _, rights, id] => (GROUP, rights, id.parse().ok()?),
                _ => return None,
            };
            let rights = ["---", "--x", "-w-", "-wx", "r--", "r-x", "rw-", "rwx"]
                .iter()
                .position(|it| *it == rights)?;
            Some(Rule { tag, rights: rights as u16, id })
        };
        let mut rules: Vec<Rule> = text.split(',').map(rule).collect::<Option<_>>()?;
        rules.sort_by_key(|rule| (rule.tag, rule.id));
        Self::decode(&Self(rules).encode())
    }

    /// The value of the extended attribute.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = VERSION.to_vec();
        for Rule { tag, rights, id } in &self.0 {
            bytes.extend(tag.to_le_bytes().into_iter().chain(rights.to_le_bytes()).chain(id.to_le_bytes()));
        }
        bytes
    }

    /// What gives this list to something that has `mode`. A list that a mode can express is not kept.
    pub fn changes(&self, mode: u16) -> [AttrChange; 2] {
        let value = (self.0.len() > 3).then(|| self.encode());
        [
            AttrChange::Mode(mode & !RIGHTS | self.mode()),
            AttrChange::Xattr { name: ACCESS_ACL.to_vec(), value },
        ]
    }

    /// Without the users and groups that `other` does not name with the same rights.
    pub fn shared_with(mut self, other: &Self) -> Self {
        self.0.retain(|rule| ![USER, GROUP].contains(&rule.tag) || other.0.contains(rule));
        self
    }

    /// Where in the mode the rules with `tag` are repeated.
    fn shift(&self, tag: u16) -> Option<u16> {
        match tag {
            OWNER => Some(6),
            MASK => Some(3),
            OWN_GROUP if self.0.len() == 3 => Some(3),
            OTHERS => Some(0),
            _ => None,
        }
    }

    /// The bits of a mode that it repeats.
    pub fn mode(&self) -> u16 {
        self.0.iter().filter_map(|rule| Some(rule.rights << self.shift(rule.tag)?)).sum()
    }

    fn with_mode(&self, mode: u16) -> Self {
        let rights = |rule: &Rule| self.shift(rule.tag).map_or(rule.rights, |shift| mode >> shift & 0o7);
        Self(self.0.iter().map(|rule| Rule { rights: rights(rule), ..*rule }).collect())
    }
}

impl Attrs {
    /// Its access list, if it has a valid one.
    pub fn acl(&self) -> Option<Acl> {
        Some(Acl::decode(self.xattrs.get(ACCESS_ACL)?)?.with_mode(self.mode))
    }

    /// Clears the rights in the mode that the stored access list does not give. That is for attributes from
    /// elsewhere, where a `chmod` changes both. Returns false if the list is not valid.
    #[must_use]
    pub fn limit_mode_to_list(&mut self) -> bool {
        let Some(bytes) = self.xattrs.get(ACCESS_ACL) else { return true };
        Acl::decode(bytes).map(|list| self.mode &= list.mode() | !RIGHTS).is_some()
    }

    /// Narrows the mode that a program asked for: by the parent's default list, or else by the umask.
    pub fn inherit(&mut self, parent: &Self, umask: u16, is_directory: bool) {
        let Some(default) = parent.xattrs.get(DEFAULT_ACL).and_then(|bytes| Acl::decode(bytes)) else {
            self.mode &= !umask;
            return;
        };
        for change in default.with_mode(default.mode() & self.mode).changes(self.mode) {
            let _ = self.apply(&change);
        }
        self.xattrs.extend(is_directory.then(|| (DEFAULT_ACL.to_vec(), default.encode())));
    }

    /// Whether its access list may deny any of `rights` to somebody whom the mode alone would give it.
    pub fn list_withholds(&self, rights: u16) -> bool {
        let Some(Acl(rules)) = self.acl() else { return self.xattrs.contains_key(ACCESS_ACL) };
        let (mask, others) = (self.mode >> 3 & 0o7, self.mode & 0o7);
        rules.iter().any(|rule| {
            let by_mode = match rule.tag {
                USER if rule.id != self.uid => mask | others,
                OWN_GROUP => mask,
                GROUP if rule.id != self.gid => others,
                _ => 0,
            };
            by_mode & rights & !(rule.rights & mask) != 0
        })
    }

    /// Whether it surely gives `rights` to everybody to whom `other` does, whatever their groups. The owner of `other` is not asked about.
    pub fn admits_all_of(&self, other: &Self, rights: u16) -> bool {
        self.gives_to_all_of(rights, other, rights)
    }

    /// Likewise for everybody who has `their_rights` from `other`.
    pub(crate) fn gives_to_all_of(&self, rights: u16, other: &Self, their_rights: u16) -> bool {
        let (Some(own), Some(theirs)) = (self.verdicts(rights), other.verdicts(their_rights)) else {
            return false;
        };
        let admits_unnamed = own.iter().all(|(&(tag, _), &is_admitted)| tag == USER || is_admitted);
        let other_admits_unnamed = theirs.iter().any(|(&(tag, _), &is_admitted)| tag != USER && is_admitted);
        // Windows lists can be compared only as a whole.
        (self.nt_acl().is_none() || self.nt_acl() == other.nt_acl())
            && own.keys().chain(theirs.keys()).all(|whom| match (whom.0, own.get(whom), theirs.get(whom)) {
                (USER, ..) if whom.1 == other.uid => true,
                // Some of that group may come in by another, but that one is then admitted here too.
                (_, Some(true), _) | (_, _, Some(false)) => true,
                (_, None, _) => admits_unnamed,
                (_, Some(false), Some(true)) => false,
                (USER, Some(false), None) => !other_admits_unnamed,
                (_, Some(false), None) => !theirs[&(OTHERS, 0)],
            })
    }

    /// Whether it gives `rights` to each user and group that it names, and to the others. `None` if its list is not valid.
    fn verdicts(&self, rights: u16) -> Option<BTreeMap<(u16, u32), bool>> {
        let (enough, mask) = (|granted: u16| granted & rights == rights, self.mode >> 3 & 0o7);
        let mut verdicts =
            BTreeMap::from([((USER, self.uid), enough(self.mode >> 6)), ((OTHERS, 0), enough(self.mode))]);
        let has_list = mask != 0 && self.xattrs.contains_key(ACCESS_ACL);
        for rule in if has_list { self.acl()?.0 } else { vec![Rule { tag: OWN_GROUP, rights: mask, id: 0 }] }
        {
            let is_admitted = enough(rule.rights & mask);
            match rule.tag {
                USER => _ = verdicts.entry((USER, rule.id)).or_insert(is_admitted),
                OWN_GROUP => *verdicts.entry((GROUP, self.gid)).or_default() |= is_admitted,
                GROUP => *verdicts.entry((GROUP, rule.id)).or_default() |= is_admitted,
                _ => {}
            }
        }
        Some(verdicts)
    }

    /// Whether Linux would give all of `rights` (4 read, 2 write, 1 execute) to a user without privileges.
    pub fn grants(&self, uid: u32, groups: &[u32], rights: u16) -> bool {
        let enough = |granted: u16| granted & rights == rights;
        let (mask, in_own_group) = (self.mode >> 3 & 0o7, groups.contains(&self.gid));
        if uid == self.uid {
            return enough(self.mode >> 6);
        }
        if mask == 0 || !self.xattrs.contains_key(ACCESS_ACL) {
            return enough(if in_own_group { mask } else { self.mode });
        }
        let Some(Acl(rules)) = self.acl() else { return false };
        if let Some(rule) = rules.iter().find(|rule| rule.tag == USER && rule.id == uid) {
            return enough(rule.rights & mask);
        }
        let applies = |rule: &&Rule| {
            rule.tag == OWN_GROUP && in_own_group || rule.tag == GROUP && groups.contains(&rule.id)
        };
        let by_group = rules.iter().filter(applies).map(|rule| enough(rule.rights & mask));
        by_group.reduce(|one, other| one || other).unwrap_or(enough(self.mode))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(rules: &[(u16, u16, u32)]) -> Vec<u8> {
        Acl(rules.iter().map(|&(tag, rights, id)| Rule { tag, rights, id }).collect()).encode()
    }

    const SHARED: [(u16, u16, u32); 7] = [
        (OWNER, 7, 0),
        (USER, 0, 11),
        (USER, 7, 12),
        (OWN_GROUP, 0, 0),
        (GROUP, 5, 30),
        (MASK, 7, 0),
        (OTHERS, 4, 0),
    ];

    #[test]
    fn only_whole_lists_in_order_decode() {
        assert!(Acl::decode(&list(&SHARED)).is_some());
        let without = |tag| list(&Vec::from_iter(SHARED.into_iter().filter(|rule| rule.0 != tag)));
        let mut reversed = SHARED;
        reversed.reverse();
        for bad in [without(MASK), without(OWNER), list(&reversed), list(&SHARED)[..59].to_vec(), Vec::new()]
        {
            assert_eq!(Acl::decode(&bad), None);
        }
    }

    #[test]
    fn a_list_withholds_a_right_only_if_somebody_has_less_than_by_the_mode() {
        for bits in 0..32 {
            let [user, own_group, group, mask, others] = [0, 1, 2, 3, 4].map(|at| bits >> at & 1 | 4);
            let plain = Attrs::new(0o700 | mask << 3 | others, 10, 20);
            let mut listed = plain.clone();
            let named = [(USER, user, 11), (OWN_GROUP, own_group, 0), (GROUP, group, 30)];
            listed.xattrs.insert(ACCESS_ACL.to_vec(), list(&[&SHARED[..1], &named, &SHARED[5..]].concat()));
            let has_less = |uid| {
                let groups = [&[][..], &[20], &[30], &[20, 30]];
                groups.iter().any(|groups| plain.grants(uid, groups, 1) && !listed.grants(uid, groups, 1))
            };
            assert_eq!(listed.list_withholds(1), (10..13).any(has_less), "{bits:05b}");
        }
    }

    #[test]
    fn what_admits_all_of_another_keeps_out_nobody_whom_that_lets_in() {
        let attrs = |bits: u16| {
            let [user, own_group, group, mask, others] = [0, 1, 2, 3, 4].map(|at| (bits >> at & 1) * 4);
            let (uid, gid) = (10 + u32::from(bits >> 5 & 1), 20 + u32::from(bits >> 6 & 1));
            let mut attrs = Attrs::new(0o600 | mask << 3 | others, uid, gid);
            let named = [(USER, user, 11), (OWN_GROUP, own_group, 0), (GROUP, group, 21)];
            let named = [&named[..0], &named[..2], &named[1..], &named][usize::from(bits >> 7)];
            let rules = (!named.is_empty()).then(|| list(&[&SHARED[..1], named, &SHARED[5..]].concat()));
            attrs.xattrs.extend(rules.map(|it| (ACCESS_ACL.to_vec(), it)));
            attrs
        };
        let people = (10..13).flat_map(|uid| [&[][..], &[20], &[21], &[20, 21]].map(|groups| (uid, groups)));
        let all = Vec::from_iter((0..512).map(attrs));
        for wide in &all {
            assert!(wide.admits_all_of(wide, 4));
            for narrow in all.iter().filter(|it| wide.admits_all_of(it, 4)) {
                for (uid, groups) in people.clone().filter(|(uid, _)| *uid != narrow.uid) {
                    assert!(
                        wide.grants(uid, groups, 4) || !narrow.grants(uid, groups, 4),
                        "{wide:?} {narrow:?}"
                    );
                }
            }
        }
    }

    #[test]
    fn the_most_specific_rule_decides_within_the_mode() {
        let mut attrs = Attrs::new(0o774, 10, 20);
        attrs.xattrs.insert(ACCESS_ACL.to_vec(), list(&SHARED));
        assert!(attrs.grants(12, &[], 7) && attrs.grants(13, &[20, 30], 5) && attrs.grants(13, &[], 4));
        assert!(!attrs.grants(11, &[30], 4) && !attrs.grants(13, &[20], 4) && !attrs.grants(13, &[30], 2));
        attrs.mode = 0o740;
        assert!(attrs.grants(12, &[], 4) && !attrs.grants(12, &[], 2) && !attrs.grants(13, &[], 4));
        attrs.xattrs.insert(ACCESS_ACL.to_vec(), b"damaged".to_vec());
        assert!(attrs.grants(10, &[], 7) && !attrs.grants(13, &[20], 4));
    }
}
