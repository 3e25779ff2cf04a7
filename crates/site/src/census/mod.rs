//! Who and what takes the room. Each node counts for itself, and no command does any of the work.
//!
//! Invariant: a [`Ward`] that has changed since it was counted is marked before any view shows that change. So after a
//! morning's saves in one project, an answer needs that project's few wards read again, and not the other 30 million files.

mod quotas;
mod shelf;
mod sums;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::mpsc::Sender;
use std::time::Duration;

use hawser_tree::storage::Changes;
use hawser_tree::{Digest, Ward, WardCount};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{Position, Site, View, blocking};
pub use quotas::{Growing, OverQuota, Quota};
use shelf::Shelf;
pub use sums::{Breakdown, Sums};

const MAX_THREADS: usize = 32;
const WARDS_PER_TURN: usize = 16;

/// A tree with more is counted ahead, while the site has nothing to catch up with. A smaller one takes a second or so.
const LARGE_TREE_ITEMS: u64 = 1_000_000;
/// With more than this, the counts are [kept on disk](shelf).
const SHELVED_TREE_ITEMS: u64 = 100_000;
const CALM_FOR: Duration = Duration::from_secs(60);
/// So many files may come or go in that time.
const CALM_FILES: u64 = 1000;
const COUNT_AHEAD_EVERY: Duration = Duration::from_secs(900);
const THREADS_AHEAD: usize = 2;

#[derive(Default)]
pub(crate) struct Census {
    /// `None` until somebody needs them.
    sums: Mutex<Option<Sums>>,
    books: Mutex<quotas::Books>,
}

/// What has to be counted again.
pub(crate) struct Marks {
    /// Each with the position of its last change. `None` stands for every ward.
    wards: Mutex<BTreeMap<Option<Ward>, Position>>,
    shelf: Shelf,
    /// Set once the shelf is in use.
    remover: OnceLock<Sender<Ward>>,
}

impl Marks {
    /// For the node with this data directory.
    pub fn new(data: &Path) -> Self {
        let shelf = Shelf::new(data);
        let remover = if shelf.exists() { shelf.remover().into() } else { OnceLock::new() };
        Self { wards: Mutex::default(), shelf, remover }
    }

    pub fn note(&self, position: Position, changes: &Changes) {
        let mut marks = self.wards.lock();
        let newly = Ward::changed_by(changes).filter(|ward| marks.insert(Some(*ward), position).is_none());
        newly.for_each(|ward| self.unshelve(ward));
    }

    pub fn note_all(&self, position: Position) {
        *self.wards.lock() = BTreeMap::from([(None, position)]);
    }

    fn unshelve(&self, ward: Ward) {
        self.remover.get().inspect(|remover| _ = remover.send(ward));
    }

    /// The shelf, unless a tree of so many `items` is too small to need one.
    fn shelf_for(&self, items: u64) -> Option<&Shelf> {
        if items >= SHELVED_TREE_ITEMS {
            self.shelf.create();
            self.remover.get_or_init(|| self.shelf.remover());
        }
        self.remover.get().map(|_| &self.shelf)
    }

    /// For whoever is about to count the view at `position`. Later changes stay marked.
    fn take(&self, position: Position) -> Option<Vec<Ward>> {
        let mut marks = self.wards.lock();
        let wards = marks.keys().copied().collect();
        marks.retain(|_, changed_at| *changed_at > position);
        wards
    }
}

impl Site {
    /// Counts what has changed, and shows `look` the sums with the view that they are of. It blocks.
    pub fn with_sums<T>(&self, look: impl FnOnce(&Sums, &View) -> T) -> T {
        self.count(std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS), look)
    }

    /// The threads are its own, since the store's readers are for whoever executes commands.
    fn count<T>(&self, threads: usize, look: impl FnOnce(&Sums, &View) -> T) -> T {
        let mut kept = self.0.census.sums.lock();
        let rows = &self.view();
        let (marks, totals) = (&self.0.published.marks, rows.tree().totals());
        let shelf = marks.shelf_for(totals.items);
        let count = |ward: Ward| {
            let count = ward.count(rows);
            shelf.inspect(|shelf| shelf.put(ward, &count));
            count
        };
        let sums = match kept.take().zip(marks.take(rows.position)) {
            Some((mut sums, wards)) => {
                recount(&mut sums, &wards, threads, count);
                sums
            }
            None => {
                let (mut sums, wards) = (Sums::default(), Ward::all(rows));
                let recall = |ward| shelf.and_then(|shelf| shelf.get(ward)).unwrap_or_else(|| count(ward));
                if recount(&mut sums, &wards, threads, recall) != totals.digest && shelf.is_some() {
                    tracing::info!(
                        "the kept counts of this node's files are out of date, so it counts all again"
                    );
                    recount(&mut sums, &wards, threads, count);
                }
                sums
            }
        };
        // These have changed since the view was taken, perhaps before their counts were put there.
        marks.wards.lock().keys().flatten().for_each(|ward| marks.unshelve(*ward));
        look(kept.insert(sums), rows)
    }

    /// For a node that is ready. Never returns.
    pub(crate) async fn count_ahead(self) {
        loop {
            let then = self.view().tree().totals();
            sleep(CALM_FOR).await;
            let (now, site) = (self.view().tree().totals(), self.clone());
            let moved = now.items.abs_diff(then.items) + now.incoming_files.abs_diff(then.incoming_files);
            if moved < CALM_FILES && now.items >= LARGE_TREE_ITEMS {
                blocking(move || site.count(THREADS_AHEAD, |_, _| ())).await;
                sleep(COUNT_AHEAD_EVERY).await;
            }
        }
    }
}

/// Replaces what `sums` have of `wards`. Returns those wards' part of the tree's digest.
fn recount(
    sums: &mut Sums,
    wards: &[Ward],
    threads: usize,
    count: impl Fn(Ward) -> WardCount + Sync,
) -> Digest {
    wards.iter().for_each(|ward| sums.strike(ward));
    std::thread::scope(|scope| {
        let (counted, counts) = std::sync::mpsc::sync_channel(threads * WARDS_PER_TURN);
        let (threads, count) = (threads.min(wards.len().div_ceil(WARDS_PER_TURN)), &count);
        let mut without_thread = Vec::<Ward>::new();
        for (first, counted) in std::iter::repeat_n(counted, threads).enumerate() {
            let share = wards.iter().skip(first).step_by(threads);
            let mut handed = share.clone();
            let work = move || handed.all(|ward| counted.send((*ward, count(*ward))).is_ok());
            if std::thread::Builder::new().spawn_scoped(scope, work).is_err() {
                without_thread.extend(share.copied());
            }
        }
        let mut digest = 0_u128;
        for (ward, count) in
            counts.into_iter().chain(without_thread.into_iter().map(|ward| (ward, count(ward))))
        {
            digest = digest.wrapping_add(count.digest);
            sums.enter(ward, count);
        }
        Digest(digest)
    })
}
