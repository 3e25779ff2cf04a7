//! Keeps what is derived from many rows, in pages of a few dozen.
//!
//! Invariant: a page is stale from the moment that a row changes which it has read, or which lies in its range of keys. So whoever
//! derives a page need not know what it depends on. To settle one conflict of a million outdates one page or two, and to rename a
//! folder outdates those beneath it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use foldhash::HashMap;

use super::reads::{ChangedKeys, Reads, Watched, mark, watched_as};
use crate::View;
use crate::header::Header;
use crate::history::versions::Overlay;
use crate::storage::{Key, Remembered, Rows, Table, side_by_side};

/// A page with more than twice as many keys is divided.
const KEYS_PER_PAGE: usize = 48;
const PAGES_PER_STEP: usize = 32;

pub(super) type PageId = u32;

/// The rows of a table that begin with any of some prefixes, in the order of what follows.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct Section {
    pub table: Table,
    pub prefixes: Vec<Key>,
}

/// What follows the prefix in a row's key, and how many of the section's prefixes have such a row.
pub(super) type Suffix = (Vec<u8>, usize);

/// What is made of pages.
pub(super) trait Index: Sync {
    type Page: Send + Sync;

    /// Reads a page, and names any further sections that are to be read. `None` if its whole section has ceased to matter.
    fn derive(&self, view: &View, at: (&Section, PageId), keys: &[Suffix]) -> Option<Derived<Self::Page>>;

    fn enter(&mut self, id: PageId, page: Self::Page);

    /// Takes back what the page has entered, if it has.
    fn strike(&mut self, id: PageId);
}

pub(super) type Derived<T> = (T, Vec<Section>);

struct Page {
    section: Arc<Section>,
    /// It ends where the section's next page starts.
    start: Vec<u8>,
    marks: Vec<u32>,
}

enum Outcome<T> {
    /// It has grown, and these are to start new pages.
    Divided(Vec<Vec<u8>>),
    Emptied,
    Derived(Derived<T>, Reads),
    Obsolete,
}

pub(super) struct Pages<I> {
    pub index: I,
    pages: HashMap<PageId, Page>,
    last_id: PageId,
    /// The pages of each, by their starts. The first starts at the empty key.
    sections: HashMap<Arc<Section>, BTreeMap<Vec<u8>, PageId>>,
    by_prefix: HashMap<(Table, Key), Vec<Arc<Section>>>,
    /// Each page, by all that it has read.
    readers: BTreeSet<(u32, PageId)>,
    /// Of the sections' prefixes, and of those that pages have scanned.
    prefix_lengths: BTreeSet<(Table, usize)>,
    stale: BTreeSet<PageId>,
    overlay: Overlay,
}

impl<I: Index> Pages<I> {
    pub fn new(index: I, first: impl IntoIterator<Item = Section>) -> Self {
        let (pages, last_id, sections, by_prefix, readers, prefix_lengths, stale, overlay) =
            Default::default();
        let mut new =
            Self { index, pages, last_id, sections, by_prefix, readers, prefix_lengths, stale, overlay };
        first.into_iter().for_each(|section| new.add(section));
        new
    }

    fn add(&mut self, section: Section) {
        if self.sections.contains_key(&section) {
            return;
        }
        let section = Arc::new(section);
        for prefix in &section.prefixes {
            self.prefix_lengths.insert((section.table, prefix.as_ref().len()));
            self.by_prefix.entry((section.table, prefix.clone())).or_default().push(section.clone());
        }
        self.add_page(section, Vec::new());
    }

    pub fn note(&mut self, changed: &ChangedKeys) {
        changed.iter().for_each(|(table, key)| self.note_row(watched_as(table), key));
    }

    pub fn step(&mut self, rows: &dyn Rows) -> bool {
        let mut header = View::new(rows).header;
        // The header is no read of any page. So none may take the short cut for a tree without merged directories.
        header.shared_places = header.shared_places.max(1);
        if std::mem::replace(&mut self.overlay, header.overlay) != header.overlay {
            rows.scan(Table::Rehearsed, &[], &[]).for_each(|(key, _)| self.note_row(Table::Versions, &key));
        }
        let ids = Vec::from_iter(self.stale.iter().copied().take(PAGES_PER_STEP));
        let outcomes = side_by_side(rows, &ids, |id| self.read(rows, header, *id));
        ids.into_iter().zip(outcomes).for_each(|(id, outcome)| self.install(id, outcome));
        self.stale.is_empty()
    }

    fn note_row(&mut self, table: Table, key: &[u8]) {
        let readers = |key| self.readers.range((mark(table, key), 0)..=(mark(table, key), PageId::MAX));
        self.stale.extend(readers(key).map(|(_, id)| id));
        for (_, length) in self.prefix_lengths.range((table, 0)..=(table, key.len())) {
            let (prefix, suffix) = key.split_at(*length);
            self.stale.extend(readers(prefix).map(|(_, id)| id));
            for section in self.by_prefix.get(&(table, prefix.into())).into_iter().flatten() {
                let mut before = self.sections[section].range::<[u8], _>((Unbounded, Included(suffix)));
                self.stale.extend(before.next_back().map(|(_, id)| id));
            }
        }
    }

    fn read(&self, rows: &dyn Rows, header: Header, id: PageId) -> Outcome<I::Page> {
        let page = &self.pages[&id];
        let keys = self.keys_of(rows, page);
        if keys.len() > 2 * KEYS_PER_PAGE {
            let starts = keys.into_iter().step_by(KEYS_PER_PAGE).skip(1);
            return Outcome::Divided(starts.map(|(key, _)| key).collect());
        } else if keys.is_empty() && !page.start.is_empty() {
            return Outcome::Emptied;
        }
        let watched = Watched::new(rows);
        let remembered = Remembered::new(&watched);
        let view = View::with_header(&remembered, header).for_many_lookups();
        let derived = self.index.derive(&view, (&page.section, id), &keys);
        drop(view);
        drop(remembered);
        derived.map_or(Outcome::Obsolete, |derived| Outcome::Derived(derived, watched.into_reads()))
    }

    fn keys_of(&self, rows: &dyn Rows, Page { section, start, .. }: &Page) -> Vec<Suffix> {
        let mut later = self.sections[section].range::<Vec<u8>, _>((Excluded(start), Unbounded));
        let (end, mut keys) = (later.next().map(|(start, _)| start), BTreeMap::new());
        for prefix in &section.prefixes {
            let found = rows.scan(section.table, prefix.as_ref(), prefix.clone().bytes(start).as_ref());
            let suffixes = found.map(|(mut key, _)| key.split_off(prefix.as_ref().len()));
            for suffix in suffixes.take_while(|it| end.is_none_or(|end| it < end)) {
                *keys.entry(suffix).or_default() += 1;
            }
        }
        keys.into_iter().collect()
    }

    fn install(&mut self, id: PageId, outcome: Outcome<I::Page>) {
        // Its section may have gone in this very step.
        let Some(section) = self.pages.get(&id).map(|page| page.section.clone()) else { return };
        match outcome {
            Outcome::Divided(starts) => starts.into_iter().for_each(|it| self.add_page(section.clone(), it)),
            Outcome::Emptied => {
                let start = self.take_page(id).start;
                self.sections.entry(section).or_default().remove(&start);
            }
            Outcome::Derived((value, further), Reads { marks, scans }) => {
                let page = self.take_page(id);
                self.readers.extend(marks.iter().map(|mark| (*mark, id)));
                self.prefix_lengths.extend(scans);
                self.pages.insert(id, Page { marks, ..page });
                self.index.enter(id, value);
                further.into_iter().for_each(|section| self.add(section));
            }
            Outcome::Obsolete => self.remove(&section),
        }
    }

    fn add_page(&mut self, section: Arc<Section>, start: Vec<u8>) {
        self.last_id = self.last_id.wrapping_add(1);
        while self.pages.contains_key(&self.last_id) {
            self.last_id = self.last_id.wrapping_add(1);
        }
        self.sections.entry(section.clone()).or_default().insert(start.clone(), self.last_id);
        self.pages.insert(self.last_id, Page { section, start, marks: Vec::new() });
        self.stale.insert(self.last_id);
    }

    /// Forgets all about a page but its place in its section.
    fn take_page(&mut self, id: PageId) -> Page {
        let page = self.pages.remove(&id).expect("only pages that exist are listed");
        page.marks.iter().for_each(|mark| _ = self.readers.remove(&(*mark, id)));
        self.stale.remove(&id);
        self.index.strike(id);
        page
    }

    fn remove(&mut self, section: &Arc<Section>) {
        for (_, id) in self.sections.remove(section).unwrap_or_default() {
            self.take_page(id);
        }
        for key in section.prefixes.iter().map(|prefix| (section.table, prefix.clone())) {
            let mut others = self.by_prefix.remove(&key).unwrap_or_default();
            others.retain(|other| !Arc::ptr_eq(other, section));
            self.by_prefix.extend((!others.is_empty()).then_some((key, others)));
        }
    }
}
