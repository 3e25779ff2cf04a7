//! The files that have changed lately, whose bytes this node may lack.
//!
//! **Only what is lacking is looked up in the store.** An outcome has the whole record of every object that it changes, so a copy
//! of those rows says which contents have come to be shown. For example, 2,000 versions land, and a follower that has been sent
//! their bytes reads no row at all.

use std::mem::take;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hawser_content::{self as content, Store};
use hawser_model::{Content, NodeId, ObjectId};
use hawser_tree::storage::{Changes, Key, Table};
use hawser_tree::{Event, View};
use parking_lot::Mutex;

use crate::Applied;

/// With more than this waiting, the rest is left to a sweep.
const MOST_BYTES: usize = 64 << 20;

/// A longer row is read again, rather than copied at each change.
const LONGEST_ROW: usize = 2048;

/// Filled by the state machine, and emptied by whoever fetches the bytes.
#[derive(Default)]
pub(crate) struct Lately(Mutex<Changed>);

/// The records that one commit has written. A long one is `None`.
#[derive(Default)]
pub(crate) struct Records(Vec<(ObjectId, Option<Vec<u8>>)>);

/// Some commits, oldest first.
#[derive(Default)]
pub(super) struct Changed {
    commits: Vec<(Arc<Applied>, Records)>,
    bytes: usize,
}

impl Records {
    /// Those among `changes`, unless the `events` that go with them say that no file looks any different.
    pub fn of(changes: &Changes, events: &[(Option<NodeId>, Event)]) -> Self {
        if !events.iter().any(|(_, event)| matches!(event, Event::Inode(_))) {
            return Self(Vec::new());
        }
        let records =
            changes.rows().filter(|(table, ..)| *table == Table::Objects).filter_map(|(_, key, row)| {
                Some((
                    Key::split_object(key).0,
                    Some(row?).filter(|row| row.len() <= LONGEST_ROW).map(<[u8]>::to_vec),
                ))
            });
        Self(records.collect())
    }
}

impl Lately {
    /// Call it once the view shows `applied`.
    pub fn note(&self, applied: Arc<Applied>, records: Records) {
        let mut changed = self.0.lock();
        if !records.0.is_empty() && changed.is_complete() {
            changed.bytes += size_of_val(&applied.events[..]) + size_of_val(&records.0[..]);
            changed.bytes += records.0.iter().flat_map(|(_, row)| row).map(Vec::len).sum::<usize>();
            changed.commits.push((applied, records));
        }
    }

    pub(super) fn take(&self) -> Changed {
        take(&mut self.0.lock())
    }
}

impl Changed {
    /// False if later commits may have been left out.
    pub fn is_complete(&self) -> bool {
        self.bytes < MOST_BYTES
    }

    /// The contents that `store` lacks and `tree` still shows, of the files that anybody but `node` has changed.
    pub fn lacking(&self, node: NodeId, tree: &View, store: &Store) -> content::Result<Vec<Content>> {
        let mut lacking = Vec::new();
        for (content, objects) in self.shown(node, tree) {
            let shows = |&id: &ObjectId| tree.contents_shown(id, None).any(|(_, it)| it == content);
            if !store.holds(content)? && objects.iter().any(shows) {
                lacking.push(content);
            }
        }
        Ok(lacking)
    }

    /// What those files showed after their last change here, each content with its objects.
    fn shown(&self, node: NodeId, tree: &View) -> HashMap<Content, Vec<ObjectId>> {
        let events = self.commits.iter().flat_map(|(applied, _)| &applied.events);
        let inodes = HashSet::from_iter(events.filter_map(|(by, event)| match event {
            Event::Inode(ino) if *by != Some(node) => Some(*ino),
            _ => None,
        }));
        let (mut seen, mut shown) = (HashSet::default(), HashMap::<_, Vec<_>>::default());
        let latest_first = self.commits.iter().rev().flat_map(|(_, records)| &records.0);
        for (id, row) in latest_first.filter(|(id, _)| !inodes.is_empty() && seen.insert(*id)) {
            for (_, content) in
                tree.contents_shown(*id, row.as_deref()).filter(|(ino, _)| inodes.contains(ino))
            {
                shown.entry(content).or_default().push(*id);
            }
        }
        shown
    }
}
