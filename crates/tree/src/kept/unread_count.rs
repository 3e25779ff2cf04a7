//! The number of lasting records of unread work.

use foldhash::HashMap;

use super::pages::{Derived, Index, PageId, Pages, Section, Suffix};
use super::{ChangedKeys, Refresh};
use crate::View;
use crate::local::LASTING;
use crate::storage::{Key, Rows, Table};

/// How many records [`View::lasting_unread`] gives.
pub struct UnreadCount(Pages<HashMap<PageId, u64>>);

/// The rows that list the objects with lasting records.
pub(super) fn lasting_section() -> Section {
    Section { table: Table::Meta, prefixes: vec![LASTING.into()] }
}

impl Default for UnreadCount {
    fn default() -> Self {
        Self(Pages::new(HashMap::default(), [lasting_section()]))
    }
}

impl UnreadCount {
    /// The number.
    pub fn get(&self) -> u64 {
        self.0.index.values().sum()
    }
}

impl Refresh for UnreadCount {
    fn note(&mut self, changed: &ChangedKeys) {
        self.0.note(changed);
    }

    fn step(&mut self, rows: &dyn Rows) -> bool {
        self.0.step(rows)
    }
}

impl Index for HashMap<PageId, u64> {
    type Page = u64;

    fn derive(&self, view: &View, _: (&Section, PageId), keys: &[Suffix]) -> Option<Derived<u64>> {
        let counts = keys.iter().map(|(key, _)| view.lasting_unread_of(Key::split_object(key).0).len());
        Some((counts.sum::<usize>() as u64, Vec::new()))
    }

    fn enter(&mut self, id: PageId, count: u64) {
        self.insert(id, count);
    }

    fn strike(&mut self, id: PageId) {
        self.remove(&id);
    }
}
