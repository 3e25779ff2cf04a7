//! From a name to its conflict copies.

use hawser_model::Name;

use super::{Directory, Item, Thing, View};
use crate::shown::index::name_key;
use crate::storage::{Key, Table};
use crate::{CallError, Ino, shown::conflict_name};

impl View<'_> {
    /// The conflict copies of a name, each under its own.
    pub fn copies_of(&self, dir: Ino, name: &Name) -> Result<Vec<(Name, Item)>, CallError> {
        let copies = self.copies(&self.directory(dir)?, name);
        Ok(copies.iter().map(|copy| (copy.name.clone(), self.item(copy))).collect())
    }

    /// Without the logs of other versions, which are no alternative to what has the name.
    pub(crate) fn copies(&self, dir: &Directory, name: &Name) -> Vec<Thing> {
        let (key, keys) = (self.key(name), self.keys_of_copies(dir, name));
        let things = keys.iter().flat_map(|key| self.things(dir, key)).filter(|it| !it.is_kept_away);
        things.filter(|thing| thing.original_name().is_some_and(|of| self.key(of) == key)).collect()
    }

    /// The places where they may be.
    pub(super) fn keys_of_copies(&self, dir: &Directory, name: &Name) -> Vec<Vec<u8>> {
        let key = self.key(name);
        let mut keys = vec![key.to_vec()];
        let starts = conflict_name::starts_of_copies(&key);
        for prefix in
            dir.members.iter().flat_map(|member| starts.iter().map(|start| name_key(*member, start)))
        {
            let rows = self.rows.scan(Table::Names, prefix.as_ref(), prefix.as_ref());
            let names = rows.map(|(key, _)| Key::split_object(&key).1.to_vec());
            keys.extend(names.filter(|name| conflict_name::parse(name).is_some()));
        }
        keys.sort();
        keys.dedup();
        keys
    }
}
