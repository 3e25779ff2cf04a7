//! From a name to its conflict copies.

use hawser_model::Name;

use super::{Item, View};
use crate::index::name_key;
use crate::storage::{Key, Table};
use crate::{CallError, Ino, conflict_name};

impl View<'_> {
    /// The conflict copies of a name, each under its own. Pinned ones whose names were shortened are missed.
    pub fn copies_of(&self, dir: Ino, name: &Name) -> Result<Vec<(Name, Item)>, CallError> {
        let (dir, key) = (self.directory(dir)?, self.key(name));
        let mut keys = vec![key.to_vec()];
        for member in &dir.members {
            let prefix = name_key(*member, &conflict_name::start_of_copies(&key));
            let rows = self.rows.scan(Table::Names, prefix.as_ref(), prefix.as_ref());
            keys.extend(rows.map(|(key, _)| Key::split_object(&key).1.to_vec()));
        }
        keys.sort();
        keys.dedup();
        let things = keys.iter().flat_map(|key| self.things(&dir, key));
        let copies = things.filter(|thing| thing.original_name().is_some_and(|of| self.key(of) == key));
        Ok(copies.map(|copy| (copy.name.clone(), self.item(&copy))).collect())
    }
}
