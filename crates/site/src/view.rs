//! Reading the site's metadata.

use std::collections::HashMap;
use std::sync::Arc;

use hawser_model::{Founding, Name, NodeId, SiteId, Tenure};
use hawser_store::Snapshot;
use hawser_tree::storage::{Rows, Scan, Table, load};
use hawser_tree::{CallError, Ino, Item};
use parking_lot::Mutex;

use crate::Position;
use crate::order::{Life, Row};

/// Enough for the paths and files of the system calls that are under way.
const KEPT_ITEMS: usize = 128;
const KEPT_XATTR_BYTES: usize = 4096;

/// By inode, or by directory and name.
type Items = HashMap<(Ino, Option<Name>), Result<Item, CallError>>;
type PathOf = (Ino, Vec<Name>);

/// The site's metadata at one position of its log. Cheap to clone; do not keep one for minutes,
/// since the store cannot free what it still shows.
#[derive(Clone, Default)]
pub struct View {
    pub(crate) rows: Snapshot,
    pub(crate) position: Position,
    /// Which life of the site these nodes are, and whether they have run apart from its others. The rows know neither.
    pub(crate) life: Option<(Founding, bool)>,
    /// One system call asks about the same file many times, and decoding it costs more than the rest of a request.
    items: Arc<Mutex<Items>>,
    last_path: Arc<Mutex<Option<PathOf>>>,
}

impl View {
    pub(crate) fn new(rows: Snapshot, position: Position) -> Self {
        Self { rows, position, life: None, items: Arc::default(), last_path: Arc::default() }
    }

    /// [`hawser_tree::View::stat`], which is cheap to repeat.
    pub fn stat(&self, ino: Ino) -> Result<Item, CallError> {
        self.kept((ino, None), || self.tree().stat(ino))
    }

    /// Likewise [`hawser_tree::View::lookup`].
    pub fn lookup(&self, dir: Ino, name: &Name) -> Result<Item, CallError> {
        self.kept((dir, Some(name.clone())), || self.tree().lookup(dir, name))
    }

    /// Likewise [`hawser_tree::View::path`].
    pub fn path(&self, ino: Ino) -> Option<Vec<Name>> {
        if let Some((_, path)) = self.last_path.lock().as_ref().filter(|(of, _)| *of == ino) {
            return Some(path.clone());
        }
        self.tree().path(ino).inspect(|path| *self.last_path.lock() = Some((ino, path.clone())))
    }

    fn kept(
        &self,
        key: (Ino, Option<Name>),
        find: impl FnOnce() -> Result<Item, CallError>,
    ) -> Result<Item, CallError> {
        if let Some(found) = self.items.lock().get(&key) {
            return found.clone();
        }
        let found = find();
        if !found.as_ref().is_ok_and(|item| item.attrs.xattr_bytes() > KEPT_XATTR_BYTES) {
            let mut items = self.items.lock();
            if items.len() >= KEPT_ITEMS {
                items.clear();
            }
            // The kernel's next question is about what it has found.
            if let (Some(_), Ok(item)) = (&key.1, &found) {
                items.insert((item.ino, None), found.clone());
            }
            items.insert(key, found.clone());
        }
        found
    }

    /// Orders views: one with a later position includes all that this does.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Random, and new whenever the site as a whole may have forgotten something: a restore looks like any restart.
    pub fn cold_start(&self) -> u64 {
        load(self, Table::Host, Row::ColdStart.key()).unwrap_or_default()
    }

    /// All rows, in pieces.
    pub fn export(&self) -> hawser_store::Export {
        self.rows.export()
    }

    /// What the site shows.
    pub fn tree(&self) -> hawser_tree::View<'_> {
        hawser_tree::View::new(&self.rows)
    }

    /// The entries that the site holds, and their commit order.
    pub fn log(&self) -> hawser_replica::Log<'_> {
        hawser_replica::Log::new(&self.rows)
    }

    /// Like [`hawser_replica::Log::may_give_way`]. A retired site hears of a later primary only by being refused,
    /// and the commits of a primary's superseded nodes count for nothing.
    pub fn may_give_way(&self) -> bool {
        self.retired_in() > Some(self.tree().regime().tenure)
            || self.log().may_give_way()
            || self.tree().is_primary() && self.is_superseded()
    }

    /// Like [`crate::Site::is_superseded`]. It may also hold for an instant while the site grows.
    pub fn is_superseded(&self) -> bool {
        let known = self.tree().founding_of(self.tree().site()).map(|known| known.founding);
        self.life.is_some_and(|(founding, has_run_apart)| has_run_apart || known > Some(founding))
    }

    /// Like [`hawser_replica::Log::is_committed`], and likewise.
    pub fn is_committed(&self, ino: Ino) -> Result<bool, CallError> {
        Ok(self.log().is_committed(ino)? && !self.may_give_way())
    }

    /// The nodes that may have files open: those that have neither stopped nor been given up.
    pub fn living_nodes(&self) -> Vec<NodeId> {
        Row::Life.all::<Life>(self).into_iter().map(|(node, _)| NodeId(node)).collect()
    }

    /// See [`crate::Site::trust_disks`].
    pub fn trusts_disks(&self) -> bool {
        load(self, Table::Host, Row::TrustDisks.key()).unwrap_or_default()
    }

    /// See [`crate::Site::note_twins`].
    pub fn twins(&self) -> Vec<SiteId> {
        load(self, Table::Host, Row::Twins.key()).unwrap_or_default()
    }

    /// The tenure known to whoever told this site that it is retired.
    pub(crate) fn retired_in(&self) -> Option<Tenure> {
        load(self, Table::Host, Row::Retired.key()).flatten()
    }
}

impl Rows for View {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.rows.get(table, key)
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        self.rows.scan(table, prefix, from)
    }
}
