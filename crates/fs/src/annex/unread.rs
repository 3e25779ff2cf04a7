//! `.hawser/unread`, as one user finds it: each version that a lasting record keeps, in the folder that its file is in.

use std::collections::BTreeMap;
use std::sync::Arc;

use hawser_model::{Content, Kind, Name, NameRules, Time};

use super::inodes::Exhibit;

/// A version that was replaced or deleted unread.
#[derive(PartialEq, Eq)]
pub struct UnreadFile {
    /// Where it is beneath `.hawser/unread`. No other version has that name.
    pub path: Vec<Name>,
    /// Its bytes.
    pub content: Content,
    /// Its modification time.
    pub mtime: Time,
}

/// A name as the fleet's rules compare it.
type NameKey = Vec<u8>;

pub(super) struct UnreadTree {
    rules: NameRules,
    /// What is in each folder.
    folders: BTreeMap<Vec<NameKey>, BTreeMap<NameKey, Arc<Exhibit>>>,
}

impl UnreadTree {
    pub fn new(rules: NameRules, uid: u32, files: Vec<UnreadFile>) -> Self {
        let mut tree = Self { rules, folders: BTreeMap::new() };
        for file in files.into_iter().map(Arc::new) {
            let keys = tree.keys(&file.path);
            for (depth, key) in keys.iter().enumerate() {
                let exhibit = || match depth + 1 == keys.len() {
                    true => Arc::new(Exhibit::UnreadFile(uid, file.clone())),
                    false => Arc::new(Exhibit::UnreadFolder(file.path[..=depth].to_vec())),
                };
                let folder = tree.folders.entry(keys[..depth].to_vec()).or_default();
                folder.entry(key.clone()).or_insert_with(exhibit);
            }
        }
        tree
    }

    pub fn lookup(&self, folder: &[Name], name: &[u8]) -> Option<Arc<Exhibit>> {
        self.folders.get(&self.keys(folder))?.get(&self.rules.key(name)[..]).cloned()
    }

    pub fn list(&self, folder: &[Name]) -> Vec<(Vec<u8>, Kind)> {
        let exhibits = self.folders.get(&self.keys(folder)).into_iter().flat_map(BTreeMap::values);
        let entry = |it: &Arc<Exhibit>| {
            let kind = if matches!(**it, Exhibit::UnreadFile(..)) { Kind::File } else { Kind::Directory };
            Some((it.name()?.as_bytes().to_vec(), kind))
        };
        exhibits.filter_map(entry).collect()
    }

    pub fn has(&self, file: &UnreadFile) -> bool {
        let found = file.path.split_last().and_then(|(name, folder)| self.lookup(folder, name.as_bytes()));
        matches!(found.as_deref(), Some(Exhibit::UnreadFile(_, it)) if **it == *file)
    }

    fn keys(&self, path: &[Name]) -> Vec<NameKey> {
        path.iter().map(|name| self.rules.key(name.as_bytes()).to_vec()).collect()
    }
}
