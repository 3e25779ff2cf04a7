//! Lends the kernel the names and attributes of busy directories, so that a path does not cost two requests a step.
//!
//! No call returns, on any node, while the kernel has a loan that it has made wrong. Attributes are taken back. A name cannot
//! be, without a lock that the call may hold, so it is waited out. A silent node's loans end before its lease does.
//! Only the gate's *keeper* is ever lent anything, since the kernel's timer starts when the asker wakes. `journal/loans.md` has the reasons.
//!
//! Say `ls -l hull` has asked about `hull` eight times. The keeper looks at it, and for 100 ms nobody need ask. If another
//! node renames it meanwhile, this one confirms that only when those 100 ms are over, and then lends nothing for 2 s.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use hawser_site::{Change, Site, View};
use hawser_tree::{At, Event, Ino};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use super::node_ids::{Directories, Place, ino};
use crate::Gate;
use crate::samba::stand_ins::with_stand_ins;

pub(super) const TERM: Duration = Duration::from_millis(100);
/// The kernel's timer may be two of its longest ticks late.
const TICKS: Duration = Duration::from_millis(20);
/// What this leaves beyond the term is for a keeper that is late, on a node that then falls silent.
pub(super) const LEASE_NEEDED: Duration = Duration::from_millis(190);
/// A visit that takes longer shows a machine on which that cannot be relied on.
const SLOW_VISIT: Duration = Duration::from_millis(50);
/// A gate that takes longer to report a visit has been stopped, which delays no timer.
const LONGEST_VISIT: Duration = Duration::from_secs(2);
/// For how long nothing is lent after a slow visit, or after a name had to be waited out.
const RESPITE: Duration = Duration::from_secs(2);

/// Within one term. A visit costs about as much.
const QUESTIONS_BEFORE_LOAN: u32 = 8;
const MOST_LOANS: usize = 256;

pub(super) struct Loans {
    site: Site,
    directories: Arc<Mutex<Directories>>,
    keeper: OnceLock<Keeper>,
    book: Mutex<Book>,
}

struct Keeper {
    thread: u32,
    wanted: mpsc::SyncSender<Ino>,
    notifier: Notifier,
}

struct Book {
    loans: HashMap<Ino, Loan>,
    /// How often programs have asked about each directory since `counted_from`.
    questions: HashMap<Ino, u32>,
    counted_from: Instant,
    lends_from: Instant,
}

/// It is in the book from before the keeper's visit, so that it misses no change.
struct Loan {
    /// `None` during the visit.
    ends: watch::Receiver<Option<Instant>>,
    name: Option<At>,
    attributes_of: Option<INodeNo>,
    has_old_name: bool,
    has_old_attributes: bool,
}

impl Loans {
    pub fn new(site: Site, directories: Arc<Mutex<Directories>>) -> Arc<Self> {
        let ((loans, questions), now) = (Default::default(), Instant::now());
        let book = Book { loans, questions, counted_from: now, lends_from: now }.into();
        Arc::new(Self { site, directories, keeper: OnceLock::new(), book })
    }

    /// Nothing is lent before this. It blocks.
    pub fn start(self: &Arc<Self>, gate: Arc<Gate>, notifier: Notifier) {
        let Some(thread) = gate.start_keeper() else {
            return tracing::info!("no thread may have nice -20, so paths will be followed more slowly");
        };
        let ((wanted, visits), loans) = (mpsc::sync_channel(MOST_LOANS), Arc::downgrade(self));
        let lend = move || visits.iter().try_for_each(|dir| loans.upgrade().map(|it| it.lend(&gate, dir)));
        if thread::Builder::new().name("loans".into()).spawn(lend).is_ok() {
            self.keeper.get_or_init(|| Keeper { thread, wanted, notifier });
        }
    }

    fn lend(&self, gate: &Gate, dir: Ino) {
        let Some(path) = self.site.view().tree().path(dir) else { return };
        let (began, (end, ends), mut book) = (Instant::now(), watch::channel(None), self.book.lock());
        book.drop_ended();
        if !book.may_lend(dir, began) || book.loans.len() >= MOST_LOANS {
            return;
        }
        // The kernel may still have what it was lent last.
        let (name, attributes_of) =
            book.loans.remove(&dir).map(|it| (it.name, it.attributes_of)).unwrap_or_default();
        book.loans
            .insert(dir, Loan { ends, name, attributes_of, has_old_name: false, has_old_attributes: false });
        drop(book);
        gate.visit(path);

        let mut book = self.book.lock();
        if began.elapsed() > SLOW_VISIT {
            book.rest();
        }
        let loan = book.loans.get_mut(&dir).expect("it has not ended");
        let is_lent = loan.name.is_some() || loan.attributes_of.is_some();
        self.take_back_old_attributes(loan);
        end.send_replace(Some(if is_lent { Instant::now() + TERM + TICKS } else { began }));
    }

    /// For how long `thread` may be told that the directory `id` is at `place`.
    pub fn term_of_name(&self, thread: u32, place: &Place, id: INodeNo) -> Duration {
        self.term(thread, id, |loan| {
            let rows = self.site.view();
            let is_asked = |at: &At| at.dir == ino(place.0) && at.name.as_bytes() == place.1;
            let at = rows.tree().locate(ino(id)).filter(|at| is_asked(at) && is_at(&rows, ino(id), at));
            // Samba means another directory by some names.
            let is_lent = at.is_some()
                && (loan.name.is_none() || loan.name == at)
                && with_stand_ins(&place.1) == place.1
                && !self.directories.lock().is_being_moved(ino(id));
            if is_lent {
                loan.name = at;
                self.directories.lock().note_loan(place.clone(), id);
            }
            is_lent
        })
    }

    /// Likewise for its attributes, which have been read since `thread` asked.
    pub fn term_of_attributes(&self, thread: u32, id: INodeNo) -> Duration {
        self.term(thread, id, |loan| {
            self.directories.lock().confirm_loan(id);
            // Changes to directories that have merged are told under one of their numbers only.
            let is_lent = !loan.has_old_attributes
                && loan.attributes_of.is_none_or(|lent| lent == id)
                && self.site.view().stat(ino(id)).is_ok_and(|dir| dir.ino == ino(id));
            if is_lent {
                loan.attributes_of = Some(id);
            }
            is_lent
        })
    }

    fn term(&self, thread: u32, id: INodeNo, grant: impl FnOnce(&mut Loan) -> bool) -> Duration {
        let Some(keeper) = self.keeper.get() else { return Duration::ZERO };
        let mut book = self.book.lock();
        if self.site.lease_left() < LEASE_NEEDED {
            return Duration::ZERO;
        }
        if thread != keeper.thread && book.note_question(ino(id)) {
            let _ = keeper.wanted.try_send(ino(id));
        }
        let is_lent = thread == keeper.thread && book.being_visited(ino(id)).is_some_and(grant);
        if is_lent { TERM } else { Duration::ZERO }
    }

    /// See [`hawser_site::Cache::changed`].
    pub fn changed(&self, change: &Change) {
        let mut book = self.book.lock();
        book.drop_ended();
        if book.loans.is_empty() {
            return;
        }
        let everything = [(None, Event::Reshuffled)];
        let events = if let Change::Applied(applied) = change { &applied.events[..] } else { &everything };
        // `None` stands for all directories. With each, whether only this node's calls have touched it.
        let mut touched = HashMap::new();
        for (by, event) in events {
            let dir = match event {
                Event::Inode(dir) | Event::Listing(dir) | Event::Name(At { dir, .. }) => Some(*dir),
                Event::Reshuffled => None,
                _ => continue,
            };
            *touched.entry(dir).or_insert(true) &= *by == Some(self.site.node());
        }
        let (rows, mut has_broken_name) = (self.site.view(), false);
        for (dir, loan) in &mut book.loans {
            let [all, own] = [None, Some(*dir)].map(|key| touched.get(&key));
            loan.has_old_attributes |= all.or(own).is_some();
            if let Some(at) = &loan.name {
                let causes = [all, own, touched.get(&Some(at.dir))];
                // The kernel drops the name by itself, before that `rmdir` or `rename` returns.
                let is_being_removed = || {
                    !causes.contains(&Some(&false))
                        && rows.tree().locate(*dir).is_none()
                        && rows.lookup(at.dir, &at.name).is_err()
                        && self.directories.lock().is_going(*dir)
                };
                if causes != [None; 3] && !is_at(&rows, *dir, at) {
                    loan.has_old_attributes = true;
                    loan.has_old_name |= !is_being_removed();
                    has_broken_name |= loan.has_old_name;
                }
            }
            if loan.ends.borrow().is_some() {
                self.take_back_old_attributes(loan);
            }
        }
        if has_broken_name {
            book.rest();
        }
    }

    /// Only after the visit: the kernel would take an inode's first answer even after this message.
    fn take_back_old_attributes(&self, loan: &mut Loan) {
        if let Some(id) = loan.attributes_of.take_if(|_| loan.has_old_attributes) {
            // With this offset it drops no pages, and so does not wait. It fails only if the inode or the mount is gone.
            let _ = self.keeper.wait().notifier.inval_inode(id, -1, 0);
        }
    }

    /// For about how much longer the kernel may have a name that is wrong.
    pub fn old_names_last(&self) -> Duration {
        let left = |loan: &Loan| loan.ends.borrow().map_or(TERM + TICKS, |end| end - Instant::now());
        self.book.lock().loans.values().filter(|loan| loan.has_old_name).map(left).max().unwrap_or_default()
    }

    /// Ends once the kernel has no loan that is wrong by now. If this node has no lease, that is any.
    pub fn recalled(&self) -> impl Future<Output = ()> + Send + use<> {
        let book = self.book.lock();
        let has_no_lease = self.site.lease_left().is_zero();
        let awaited = |loan: &Loan| {
            let must_end = loan.has_old_name || has_no_lease;
            (must_end || loan.has_old_attributes && loan.attributes_of.is_some())
                .then(|| (loan.ends.clone(), must_end))
        };
        let awaited = Vec::from_iter(book.loans.values().filter_map(awaited));
        async {
            for (mut ends, must_end) in awaited {
                let visited = async { ends.wait_for(Option::is_some).await.ok().and_then(|end| *end) };
                if let Some(end) = timeout(LONGEST_VISIT, visited).await.ok().flatten().filter(|_| must_end) {
                    sleep_until(end).await;
                }
            }
        }
    }
}

impl Book {
    /// Returns whether the keeper is to visit `dir`.
    fn note_question(&mut self, dir: Ino) -> bool {
        let now = Instant::now();
        if self.counted_from + TERM < now {
            self.questions.clear();
            self.counted_from = now;
        }
        if !self.may_lend(dir, now) {
            return false;
        }
        let questions = self.questions.entry(dir).or_default();
        // One that is asked about as soon as its term is over is still busy.
        *questions += if self.loans.get(&dir).is_some_and(|it| it.lasts_until(now)) {
            QUESTIONS_BEFORE_LOAN
        } else {
            1
        };
        *questions == QUESTIONS_BEFORE_LOAN
    }

    /// A loan can be renewed after its term, unless somebody is waiting for its end.
    fn may_lend(&self, dir: Ino, now: Instant) -> bool {
        let is_in_the_way = |it: &Loan| it.lasts_until(if it.has_old_name { now } else { now + TICKS });
        self.lends_from <= now && !self.loans.get(&dir).is_some_and(is_in_the_way)
    }

    /// The keeper also passes directories on its way to others. Their loans have an end already, and must not grow.
    fn being_visited(&mut self, dir: Ino) -> Option<&mut Loan> {
        self.loans.get_mut(&dir).filter(|loan| loan.ends.borrow().is_none())
    }

    fn drop_ended(&mut self) {
        let now = Instant::now();
        self.loans.retain(|_, loan| loan.lasts_until(now));
    }

    fn rest(&mut self) {
        self.lends_from = Instant::now() + RESPITE;
    }
}

impl Loan {
    fn lasts_until(&self, time: Instant) -> bool {
        self.ends.borrow().is_none_or(|end| time < end)
    }
}

fn is_at(rows: &View, dir: Ino, at: &At) -> bool {
    rows.lookup(at.dir, &at.name).is_ok_and(|found| found.ino == dir)
        && rows.tree().locate(dir).as_ref() == Some(at)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_added_to_a_loan_whose_end_is_known() {
        let ((end, ends), now) = (watch::channel(None), Instant::now());
        let loan =
            Loan { ends, name: None, attributes_of: None, has_old_name: false, has_old_attributes: false };
        let mut book = Book {
            loans: [(Ino(9), loan)].into(),
            questions: HashMap::new(),
            counted_from: now,
            lends_from: now,
        };
        assert!(book.being_visited(Ino(9)).is_some());
        end.send_replace(Some(now + TERM));
        assert!(book.being_visited(Ino(9)).is_none());

        let after_term = now + TERM - TICKS;
        assert!(!book.may_lend(Ino(9), now) && book.may_lend(Ino(9), after_term));
        book.loans.get_mut(&Ino(9)).unwrap().has_old_name = true;
        assert!(!book.may_lend(Ino(9), after_term));
    }
}
