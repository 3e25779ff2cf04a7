//! What the kernel may remember: attributes, for as long as this node's lease runs. Never names.
//!
//! Taking attributes back does not block, so it is done before the change can be acknowledged. Taking
//! a name back needs the kernel's lock on its directory, which a waiting call may hold. Two nodes
//! could then wait for each other, and a node killed just then could never finish dying.

use std::collections::HashMap;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use fuser::{INodeNo, Notifier};
use hawser_site::{Cache, Change, Position, Site};
use hawser_tree::{Event, Ino};
use parking_lot::Mutex;

/// A loan is remembered for far longer than it runs, since the kernel starts its timer late when busy.
/// So the loans number at most the inodes that the kernel asks about in twice this time.
const REMEMBERED: Duration = Duration::from_secs(2);

pub(super) struct KernelCache {
    site: Site,
    /// Set as soon as the session exists, before it reads any request.
    pub notifier: OnceLock<Notifier>,
    loans: Mutex<Loans>,
}

struct Loans {
    /// When each inode's attributes were last lent.
    lent: HashMap<Ino, Instant>,
    pruned: Instant,
}

/// Taken before attributes are read, to tell afterwards whether they may already be out of date.
#[derive(Clone, Copy)]
pub(super) struct Reading(Position);

impl KernelCache {
    pub fn new(site: Site) -> Self {
        let loans = Mutex::new(Loans { lent: HashMap::new(), pruned: Instant::now() });
        Self { site, notifier: OnceLock::new(), loans }
    }

    pub fn begin(&self) -> Reading {
        Reading(self.site.view().position())
    }

    /// How long the kernel may keep the answer to its question about an inode. If the inode changes
    /// while the answer is on its way, the kernel itself discards it.
    pub fn lend(&self, ino: Ino, reading: Reading) -> Duration {
        let lease = self.site.lease_left();
        if lease.is_zero() {
            return Duration::ZERO;
        }
        let (now, mut loans) = (Instant::now(), self.loans.lock());
        if now - loans.pruned > REMEMBERED {
            loans.lent.retain(|_, lent| now - *lent < REMEMBERED);
            loans.pruned = now;
        }
        loans.lent.insert(ino, now);
        drop(loans);
        // In this order, a change either shows here or finds the loan.
        if self.site.view().position() == reading.0 { lease } else { Duration::ZERO }
    }

    /// The same for the answer to a lookup. The kernel ignores news of an inode that it does not have
    /// yet, so this lends only what it is known to have.
    pub fn lend_again(&self, ino: Ino, reading: Reading) -> Duration {
        let known = self.loans.lock().lent.contains_key(&ino);
        if known { self.lend(ino, reading) } else { Duration::ZERO }
    }

    /// The kernel has dropped the inode.
    pub fn forget(&self, ino: Ino) {
        self.loans.lock().lent.remove(&ino);
    }
}

impl Cache for KernelCache {
    fn changed(&self, change: &Change) {
        let loans = self.loans.lock();
        let touched = |(_, event): &(_, Event)| match event {
            Event::Inode(ino) | Event::Unlinked(ino) | Event::Listing(ino) => Some(*ino),
            Event::Name(at) => Some(at.dir),
            Event::Reshuffled | Event::Wants(_) => None,
        };
        let mut wrong: Vec<_> = match change {
            Change::Applied(applied)
                if applied.events.iter().all(|(_, event)| *event != Event::Reshuffled) =>
            {
                applied.events.iter().filter_map(touched).filter(|ino| loans.lent.contains_key(ino)).collect()
            }
            _ => loans.lent.keys().copied().collect(),
        };
        drop(loans);
        wrong.sort();
        wrong.dedup();
        for ino in wrong {
            // A negative offset leaves the pages alone: the kernel drops those on seeing new attributes.
            // This fails only once the mount is gone.
            let _ = self.notifier.wait().inval_inode(INodeNo(ino.0), -1, 0);
        }
    }
}
