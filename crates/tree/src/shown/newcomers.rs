//! The last few thousand files that were heard of before their bytes, among which a delete looks for its [revision](super::revisions).
//!
//! **This is only a hint, and costs a file no row of its own.** The list is a ring of pages, which a command fills at its end. Nothing
//! is taken off it: `hull_v2.dwg` stays listed after it has landed, until its page is used again, and its record says what is true.

use hawser_model::{ObjectId, Place, SiteId, codec};
use hawser_rules::split_extension;
use serde::{Deserialize, Serialize};

use crate::shown::record::Record;
use crate::storage::{Key, Table, load};
use crate::{Branch, Tree, View};

/// This begins the rows of `Table::Locked` that hold the pages. By itself it has the number of the one being filled.
const ROW: &[u8] = b"n";

const PAGES: u64 = 128;
const PAGE_LENGTH: usize = 32;

/// A hash of what a file and its revision have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Family([u8; 6]);

/// One entry of the list.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Newcomer {
    pub id: ObjectId,
    pub families: [Family; 2],
}

impl Family {
    /// Those of a file that `site` has saved or deleted at `place`: one for its name, and one for its folder and extension.
    pub fn of(site: SiteId, place: &Place) -> [Self; 2] {
        let name = place.name.as_bytes().to_ascii_lowercase();
        [(None, &name[..]), (Some(place.parent), split_extension(&name).1)].map(|shared| {
            let hash = blake3::hash(&codec::encode(&(site, shared)));
            Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
        })
    }
}

impl Newcomer {
    /// The entry for another site's file that has just come to lack its first bytes, or has moved without them.
    pub fn of(here: SiteId, id: ObjectId, old: &Record, new: &Record) -> Option<Self> {
        let Branch { place, head, .. } = new.without_bytes().filter(|it| it.head.by.site != here)?;
        let is_listed = old.without_bytes().is_some_and(|old| old.place == *place);
        (!is_listed).then(|| Self { id, families: Family::of(head.by.site, place) })
    }
}

impl Record {
    /// Its trunk, if that has bytes and none of its versions' have ever landed. Some programs first save an empty file.
    pub(super) fn without_bytes(&self) -> Option<&Branch> {
        let trunk = self.object.as_ref()?.trunk();
        trunk.head.body.bytes_apart()?;
        (!self.head_is_here(trunk) && self.last_bytes().is_none()).then_some(trunk)
    }
}

impl View<'_> {
    /// The oldest first.
    pub(super) fn newcomers(&self) -> impl Iterator<Item = Newcomer> {
        let last = self.last_page();
        ((last + 1).saturating_sub(PAGES)..=last).flat_map(|page| self.page(page))
    }

    fn last_page(&self) -> u64 {
        load(self.rows, Table::Locked, ROW).unwrap_or(0)
    }

    fn page(&self, number: u64) -> Vec<Newcomer> {
        load(self.rows, Table::Locked, key(number)).unwrap_or_default()
    }
}

impl Tree<'_> {
    /// Lists those that the command has met so far.
    pub(super) fn list_newcomers(&mut self) {
        let mut added = std::mem::take(&mut self.touched.newcomers);
        if added.is_empty() {
            return;
        }
        // Threads have met them in any order.
        added.sort_by_key(|it| it.id);
        let first = self.view().last_page();
        let all = [self.view().page(first), added].concat();
        for (number, page) in (first..).zip(all.chunks(PAGE_LENGTH)) {
            self.txn.put(Table::Locked, key(number), &page);
            if number > first {
                self.txn.put(Table::Locked, ROW, &number);
            }
        }
    }
}

fn key(page: u64) -> Key {
    Key::new().bytes(ROW).number(page % PAGES)
}
