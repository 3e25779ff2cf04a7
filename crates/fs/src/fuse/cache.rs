//! What the kernel may remember: attributes, for as long as this node's lease runs. Never names.
//!
//! Taking attributes back does not block, so it is done before the change can be acknowledged. Taking
//! a name back needs the kernel's lock on its directory, which a waiting call may hold. Two nodes
//! could then wait for each other, and a node killed just then could never finish dying.

use std::collections::HashMap;
use std::io;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use fuser::{INodeNo, Notifier};
use hawser_model::Kind;
use hawser_site::{Cache, Change, Position, Site};
use hawser_tree::{Event, Ino};
use parking_lot::Mutex;

use crate::Metadata;

/// A loan is remembered for far longer than it runs, since the kernel starts its timer late when busy.
/// So the loans number at most the inodes that the kernel asks about in twice this time.
const REMEMBERED: Duration = Duration::from_secs(2);

/// Enough for the system call that looked a file up to check its mode without asking again.
const FIRST_LOAN: Duration = Duration::from_millis(5);

pub(super) struct KernelCache {
    site: Site,
    /// Set as soon as the session exists, before it reads any request.
    pub notifier: OnceLock<Notifier>,
    loans: Mutex<Loans>,
}

struct Loans {
    lent: HashMap<Ino, Loan>,
    pruned: Instant,
}

/// The last time that an inode's attributes were lent.
struct Loan {
    at: Instant,
    borrower: Borrower,
    /// Taking a loan back also makes the kernel discard any answer that is on its way, and go on with
    /// the size that it had. So that is done only while it may have something to give back.
    is_out: bool,
}

/// The kernel ignores news of an inode that it does not have yet.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Borrower {
    HasInode,
    /// The answer that introduces the inode may still be on its way.
    MayLackInode,
    /// The inode changed at such a time, so the news must be repeated.
    MayHaveMissedNews,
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
        self.lend_to(Borrower::HasInode, ino, reading)
    }

    fn lend_to(&self, borrower: Borrower, ino: Ino, reading: Reading) -> Duration {
        let lease = self.site.lease_left();
        if lease.is_zero() {
            return Duration::ZERO;
        }
        let (now, mut loans) = (Instant::now(), self.loans.lock());
        if now - loans.pruned > REMEMBERED {
            loans.lent.retain(|_, loan| now - loan.at < REMEMBERED);
            loans.pruned = now;
        }
        let missed_news =
            loans.lent.get(&ino).map(|loan| loan.borrower).filter(|it| *it == Borrower::MayHaveMissedNews);
        loans.lent.insert(ino, Loan { at: now, borrower: missed_news.unwrap_or(borrower), is_out: true });
        drop(loans);
        // In this order, a change either shows here or finds the loan.
        if self.site.view().position() == reading.0 { lease } else { Duration::ZERO }
    }

    /// The same for the answer to a lookup, which may be the first that the kernel hears of the inode.
    pub fn lend_with_name(&self, found: &Metadata, reading: Reading) -> Duration {
        let borrower = self.loans.lock().lent.get(&found.ino).map(|loan| loan.borrower);
        match (borrower, found.kind) {
            (Some(Borrower::HasInode), _) => self.lend(found.ino, reading),
            // Every later use of a file begins with another lookup, or with an open.
            (_, Kind::File) => self.lend_to(Borrower::MayLackInode, found.ino, reading).min(FIRST_LOAN),
            _ => Duration::ZERO,
        }
    }

    /// The kernel is opening the inode, so it has it.
    pub fn opened(&self, ino: Ino) {
        // Under the lock, so that a second open cannot return first.
        if let Some(Loan { borrower, .. }) = self.loans.lock().lent.get_mut(&ino)
            && std::mem::replace(borrower, Borrower::HasInode) == Borrower::MayHaveMissedNews
        {
            self.take_back(ino);
        }
    }

    pub fn take_back(&self, ino: Ino) {
        // A negative offset leaves the pages alone: the kernel drops those on seeing new attributes.
        // This fails only once the mount is gone.
        let _ = self.notifier.wait().inval_inode(INodeNo(ino.0), -1, 0);
    }

    /// Takes back the pages too. It waits for reads and write-backs in progress.
    pub fn take_back_all(&self, id: INodeNo) -> io::Result<()> {
        self.loans
            .lock()
            .lent
            .entry(Ino(id.0))
            .and_modify(|loan| loan.is_out &= loan.borrower != Borrower::HasInode);
        self.notifier.wait().inval_inode(id, 0, 0)
    }

    /// The kernel has dropped the inode, though a later lookup may have been answered already.
    pub fn forget(&self, ino: Ino) {
        if let Some(Loan { borrower: borrower @ Borrower::HasInode, .. }) =
            self.loans.lock().lent.get_mut(&ino)
        {
            *borrower = Borrower::MayLackInode;
        }
    }
}

impl Cache for KernelCache {
    fn changed(&self, change: &Change) {
        let mut loans = self.loans.lock();
        let touched = |(_, event): &(_, Event)| match event {
            Event::Inode(ino) | Event::Unlinked(ino) | Event::Listing(ino) => Some(*ino),
            Event::Name(at) => Some(at.dir),
            Event::Reshuffled | Event::Wants(_) | Event::Ashore(_) => None,
        };
        let mut wrong: Vec<_> = match change {
            Change::Applied(applied)
                if applied.events.iter().all(|(_, event)| *event != Event::Reshuffled) =>
            {
                applied.events.iter().filter_map(touched).filter(|ino| loans.lent.contains_key(ino)).collect()
            }
            _ => loans.lent.keys().copied().collect(),
        };
        let now = Instant::now();
        wrong.retain(|ino| {
            let loan = loans.lent.get_mut(ino).expect("only loans were listed");
            if loan.borrower == Borrower::MayLackInode {
                loan.borrower = Borrower::MayHaveMissedNews;
            }
            std::mem::replace(&mut loan.is_out, loan.borrower != Borrower::HasInode)
                && now - loan.at < REMEMBERED
        });
        drop(loans);
        wrong.sort();
        wrong.dedup();
        wrong.into_iter().for_each(|ino| self.take_back(ino));
    }
}
