//! The order in which waiters get a lock.
//!
//! **A waiter gives way to an earlier one that conflicts with it and has nothing held in its way.** Those are *called*.
//! Nobody gives way to a waiter that is itself blocked, so the queue adds no deadlock. It only ever delays an attempt:
//! whether a lock is granted is still for the [table](super::table) to say.
//!
//! For example, A holds a lock, and B and C ask for it in that order. A unlocks and asks again at once, and is queued
//! behind C. Only B is called, so only B's node sends an order. If that node has died, the others pass it over.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use hawser_model::{NodeId, Place};
use hawser_tree::Ino;
use hawser_tree::storage::{Rows, Table, Txn, load};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use tokio::time::{MissedTickBehavior, interval};

use super::table::{self, Holding};
use crate::Site;
use crate::order::{Order, Row};

/// Each change rewrites a file's queue. Waiters beyond this many have no place in it, and try when the lock seems free.
const MAX_WAITERS: usize = 1024;

/// A called waiter's node loses its places after this many ticks. They are counted, so that a node's own pause is one.
const PATIENCE_TICKS: u32 = 20;
const TICK: Duration = Duration::from_millis(100);

/// Names one wait. Random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Ticket(u64);

impl Ticket {
    pub(super) fn draw() -> Self {
        Self(rand::random())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Waiter {
    pub ticket: Ticket,
    pub place: Option<Place>,
    /// The one range that it asks for.
    pub(super) asks: Holding,
}

/// Those who wait for locks on one file, earliest first.
pub(crate) struct Queue {
    file: Ino,
    waiters: Vec<Waiter>,
}

impl Queue {
    pub fn of(rows: &dyn Rows, file: Ino) -> Self {
        Self { file, waiters: load(rows, Table::Host, Row::Queue.key().number(file.0)).unwrap_or_default() }
    }

    fn store(&self, txn: &mut Txn) {
        match &self.waiters[..] {
            [] => txn.delete(Table::Host, Row::Queue.key().number(self.file.0)),
            waiters => txn.put(Table::Host, Row::Queue.key().number(self.file.0), &waiters),
        }
    }

    pub(super) fn find(&self, ticket: Ticket) -> Option<&Waiter> {
        self.waiters.iter().find(|waiter| waiter.ticket == ticket)
    }

    fn held(&self, rows: &dyn Rows) -> Vec<Holding> {
        if self.waiters.is_empty() { Vec::new() } else { table::holdings(rows, self.file) }
    }

    /// Each costs a reading of all that is held, so they are worked out only as they are taken.
    fn called<'a>(&'a self, rows: &'a dyn Rows) -> impl Iterator<Item = &'a Waiter> {
        let (held, mut called) = (self.held(rows), Vec::new());
        self.waiters.iter().filter(move |&waiter| {
            // The first test reads no row, and as a rule leaves one waiter for the second.
            let is_called = is_clear_of(held.iter().chain(called.iter().copied()), waiter)
                && table::in_the_way(rows, self.file, waiter.place.as_ref(), &waiter.asks).next().is_none();
            called.extend(is_called.then_some(&waiter.asks));
            is_called
        })
    }

    /// Whether `waiter` must let an earlier one go first.
    pub fn is_ahead_of(&self, rows: &dyn Rows, waiter: &Waiter) -> bool {
        let before = self.waiters.iter().take_while(|earlier| earlier.ticket != waiter.ticket).count();
        // This runs in the site log. Only those matter from whom a chain of conflicts leads to `waiter`.
        let (held, mut waiters) = (self.held(rows), Vec::<Waiter>::new());
        for earlier in self.waiters[..before].iter().rev() {
            if [waiter].into_iter().chain(&waiters).any(|later| earlier.asks.blocks(&later.asks).is_some())
                && is_clear_of(&held, earlier)
            {
                waiters.push(earlier.clone());
            }
        }
        waiters.reverse();
        Self { file: self.file, waiters }
            .called(rows)
            .any(|called| called.asks.blocks(&waiter.asks).is_some())
    }

    /// Puts `waiter` last, unless it has a place.
    pub fn join(mut self, txn: &mut Txn, waiter: &Waiter) {
        if self.find(waiter.ticket).is_none() && self.waiters.len() < MAX_WAITERS {
            self.waiters.push(waiter.clone());
            self.store(txn);
        }
    }

    pub fn leave(self, txn: &mut Txn, ticket: Ticket) {
        self.remove(txn, |waiter| waiter.ticket == ticket);
    }

    /// Removes all the waiters of the node whose `ticket` is still called.
    pub fn pass_over(self, txn: &mut Txn, ticket: Ticket) {
        let late = self.called(txn).find(|it| it.ticket == ticket).map(|it| it.asks.node);
        self.remove(txn, |waiter| Some(waiter.asks.node) == late);
    }

    fn remove(mut self, txn: &mut Txn, is_gone: impl Fn(&Waiter) -> bool) {
        if self.waiters.extract_if(.., |waiter| is_gone(waiter)).count() > 0 {
            self.store(txn);
        }
    }

    /// Removes the waiters of `node` from every queue.
    pub fn release(txn: &mut Txn, node: NodeId) {
        for (file, waiters) in Row::Queue.all(txn) {
            Self { file: Ino(file), waiters }.remove(txn, |waiter| waiter.asks.node == node);
        }
    }
}

fn is_clear_of<'a>(ahead: impl IntoIterator<Item = &'a Holding>, waiter: &Waiter) -> bool {
    ahead.into_iter().all(|other| other.blocks(&waiter.asks).is_none())
}

/// This node's waiters. One task reads each queue for all of them, and wakes only those that are called.
#[derive(Default)]
pub(crate) struct Usher {
    sleepers: Mutex<HashMap<Ino, HashMap<Ticket, oneshot::Sender<()>>>>,
    has_new_sleeper: Notify,
}

impl Site {
    /// Waits until `ticket` is called, or has no place in the queue.
    pub(super) async fn until_called(&self, file: Ino, ticket: Ticket) {
        let (usher, (wake, woken)) = (&self.0.usher, oneshot::channel());
        usher.sleepers.lock().entry(file).or_default().insert(ticket, wake);
        usher.has_new_sleeper.notify_one();
        _ = woken.await;
    }

    /// Never returns.
    pub(crate) async fn usher(self) {
        let (mut ticks, mut lateness, mut has_ticked) = (interval(TICK), HashMap::new(), false);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let changed = self.0.published.locks_changed.notified();
            let earlier = std::mem::take(&mut lateness);
            for (file, ticket) in self.wake_called() {
                let late = earlier.get(&ticket).map_or(0, |late| late + u32::from(has_ticked));
                lateness.insert(ticket, late % PATIENCE_TICKS);
                if late == PATIENCE_TICKS {
                    let site = self.clone();
                    self.spawn(async move { drop(site.submit(Order::PassOver(file, ticket)).await) });
                }
            }
            has_ticked = tokio::select! {
                _ = ticks.tick(), if !lateness.is_empty() => true,
                () = changed => false,
                () = self.0.usher.has_new_sleeper.notified() => false,
            };
        }
    }

    /// Returns who is called, on any node, in the queues in which this one still has a sleeper.
    fn wake_called(&self) -> Vec<(Ino, Ticket)> {
        let (mut sleepers, mut awaited) = (self.0.usher.sleepers.lock(), Vec::new());
        // After the lock, so that it shows the joining of every sleeper.
        let rows = self.view();
        sleepers.retain(|&file, sleepers| {
            let queue = Queue::of(&rows, file);
            let called = Vec::from_iter(queue.called(&rows).map(|waiter| waiter.ticket));
            let mut waiting = HashSet::<Ticket>::from_iter(queue.waiters.iter().map(|waiter| waiter.ticket));
            called.iter().for_each(|ticket| _ = waiting.remove(ticket));
            // Dropping the sender wakes.
            sleepers.retain(|ticket, wake| waiting.contains(ticket) && !wake.is_closed());
            awaited.extend(called.into_iter().filter(|_| !sleepers.is_empty()).map(|ticket| (file, ticket)));
            !sleepers.is_empty()
        });
        awaited
    }
}

impl crate::View {
    /// How many programs have a place in the queue for locks on `file`.
    pub fn lock_waiters(&self, file: Ino) -> usize {
        Queue::of(self, file).waiters.len()
    }
}
