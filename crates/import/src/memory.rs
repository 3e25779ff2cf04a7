//! What the source has said so far. It is kept by a secret hash of the path, since there may be many millions.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, Hash, Hasher, RandomState};

use hawser_model::{Attrs, Body, Name};
use hawser_tree::Protection;

/// How the source protects each of its directories.
pub(crate) struct Directories {
    /// `None` for whatever was left out.
    known: HashMap<u64, Option<Protection>>,
    /// Those that have had something put in them, and are not known.
    undescribed: BTreeSet<Vec<Name>>,
    /// Those that the tree did not have when the source described them.
    new: HashSet<u64>,
    /// See [`Self::conclude`].
    concluded: HashSet<u64>,
    /// How many names of a path lead to the source's top.
    top: usize,
    secret: RandomState,
}

impl Directories {
    pub fn new(top: usize) -> Self {
        let (known, undescribed, new, concluded, secret) = Default::default();
        Self { known, undescribed, new, concluded, top, secret }
    }

    /// `None` says that it was left out.
    pub fn note(&mut self, path: &[Name], protection: Option<Protection>) {
        self.known.insert(self.key(path), protection);
        self.undescribed.remove(path);
    }

    pub fn note_new(&mut self, path: &[Name]) {
        self.new.insert(self.key(path));
    }

    pub fn is_new(&self, path: &[Name]) -> bool {
        self.new.contains(&self.key(path))
    }

    pub fn is_known(&self, path: &[Name]) -> bool {
        self.known.contains_key(&self.key(path))
    }

    /// Whether the source has it, or anything beneath it.
    pub fn has(&self, path: &[Name]) -> bool {
        self.is_known(path) || self.undescribed.contains(path)
    }

    /// True only once for a path, and only with the protection that was noted for it.
    pub fn conclude(&mut self, path: &[Name], protection: Protection) -> bool {
        let key = self.key(path);
        self.known.get(&key) == Some(&Some(protection)) && self.concluded.insert(key)
    }

    /// What to expect of each directory of `path`, unless one of them was left out.
    pub fn along(&mut self, path: &[Name]) -> Option<Vec<Protection>> {
        let mut protections = Vec::new();
        for (length, key) in self.keys(path).into_iter().enumerate() {
            protections.push(match self.known.get(&key) {
                Some(known) => (*known)?,
                None if length < self.top => Protection::Any,
                None => {
                    self.undescribed.insert(path[..length].to_vec());
                    Protection::Unknown
                }
            });
        }
        // The root has no name.
        Some(protections.split_off(1))
    }

    pub fn take_undescribed(&mut self) -> BTreeSet<Vec<Name>> {
        std::mem::take(&mut self.undescribed)
    }

    fn key(&self, path: &[Name]) -> u64 {
        self.keys(path)[path.len()]
    }

    /// Of the root, and of each step from there.
    fn keys(&self, path: &[Name]) -> Vec<u64> {
        let mut hasher = self.secret.build_hasher();
        let root = hasher.finish();
        let below = path.iter().map(|name| {
            name.as_bytes().hash(&mut hasher);
            hasher.finish()
        });
        [root].into_iter().chain(below).collect()
    }
}

/// A fingerprint of the content and the rights of all but the directories.
#[derive(Default)]
pub(crate) struct Originals {
    prints: BTreeMap<u64, u32>,
    secret: RandomState,
}

impl Originals {
    /// `None` says that it was left out. It `is_new` if its name in the tree was free.
    pub fn note(&mut self, path: &[Name], thing: Option<(&Body, &Attrs)>, is_new: bool) {
        self.prints.insert(self.secret.hash_one(path), self.print(thing, is_new));
    }

    pub fn has(&self, path: &[Name]) -> bool {
        self.prints.contains_key(&self.secret.hash_one(path))
    }

    pub fn is(&self, path: &[Name], body: &Body, attrs: &Attrs) -> bool {
        self.is_new(path, body, attrs) || self.matches(path, body, attrs, false)
    }

    /// Like [`Self::is`], for what this very import has put in the tree.
    pub fn is_new(&self, path: &[Name], body: &Body, attrs: &Attrs) -> bool {
        self.matches(path, body, attrs, true)
    }

    fn matches(&self, path: &[Name], body: &Body, attrs: &Attrs, is_new: bool) -> bool {
        self.prints.get(&self.secret.hash_one(path)) == Some(&self.print(Some((body, attrs)), is_new))
    }

    fn print(&self, thing: Option<(&Body, &Attrs)>, is_new: bool) -> u32 {
        self.secret.hash_one((thing.map(|(body, attrs)| (body, attrs.access_hash())), is_new)) as u32
    }
}
