//! Inodes that have left the tree while the kernel still has them.
//!
//! A program may hold one without any handle here: a named pipe, an `O_PATH` descriptor, its working directory.

use std::collections::HashMap;

use hawser_tree::{Ino, Item};

#[derive(Default)]
pub(crate) struct Nameless {
    /// How many answers with each inode the kernel has not yet forgotten.
    lookups: HashMap<Ino, u64>,
    /// As they last were.
    items: HashMap<Ino, Item>,
}

impl Nameless {
    pub fn note_lookup(&mut self, ino: Ino) {
        *self.lookups.entry(ino).or_default() += 1;
    }

    pub fn forget(&mut self, ino: Ino, lookups: u64) {
        match self.lookups.get_mut(&ino) {
            Some(left) if *left > lookups => *left -= lookups,
            _ => drop((self.lookups.remove(&ino), self.items.remove(&ino))),
        }
    }

    pub fn is_in_kernel(&self, ino: Ino) -> bool {
        self.lookups.contains_key(&ino)
    }

    pub fn keep(&mut self, ino: Ino, item: Item) {
        if self.is_in_kernel(ino) {
            self.items.insert(ino, item);
        }
    }

    pub fn get(&self, ino: Ino) -> Option<Item> {
        self.items.get(&ino).cloned()
    }
}
