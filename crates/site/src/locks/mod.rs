//! Advisory locks, atomic across the nodes of a site.
//!
//! Only its own node ever adds to what an owner holds. So that node works out the new ranges, and the
//! site log merely swaps them in if nothing is in the way. Locking, unlocking and undoing an abandoned
//! lock are all that one order, and waiting is only trying again when the [queue] says so.

mod limits;
pub(crate) mod losses;
mod queue;
mod spare;
mod table;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use hawser_model::{NodeId, Place};
use hawser_tree::Ino;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex as Turn, OwnedMutexGuard, oneshot};

use crate::order::{Answer, Life, Order, life};
use crate::{Site, or_wait};
pub use losses::Fence;
pub(crate) use queue::{Queue, Ticket, Usher, Waiter};
use spare::Held;
pub use spare::{Foresight, Span};
pub(crate) use table::{Holding, release, replace};

/// The kinds of lock. As on Linux, none sees another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Family {
    /// From `fcntl`, on a range of bytes.
    Posix,
    /// From `flock`, on the whole file.
    Flock,
    /// Taken only by nodes of earlier releases: the node has writes to the file, or to its companions, that it cannot save yet.
    /// Until it has, programs on other nodes get no more locks on them.
    Unsaved,
    /// Stands for a mapping that is shared and writable. It is only ever shared.
    Mapping,
    /// Taken by no program: a node whose save keeps being overtaken asks the others to wait for it. So does
    /// one that sets an attribute depending on whether it is there, or whose scripts may lock a directory, on other bytes.
    RightOfWay,
    /// Taken by no program, and only ever shared: the node may have unsaved writes over bytes that not everybody may read.
    /// A node that is given up may still save those, so this lasts until it stops or starts.
    Overwrite,
    /// Taken by no program, and only ever shared: the file is being run, so other nodes do not open it for writing.
    /// On the root, it says that Samba runs on the node.
    Running,
}

/// Whom a lock keeps out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// Exclusive lockers.
    Shared,
    /// All other lockers.
    Exclusive,
}

/// A lock that is held or wanted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    /// On what.
    pub file: Ino,
    /// Where its handles last saw that. If another site has put a new file there, the lock is on both.
    pub place: Option<Place>,
    /// Which kind.
    pub family: Family,
    /// Tells owners on one node apart. An owner's locks replace each other and never conflict.
    pub owner: u64,
    /// The process, or 0 if it is on another node.
    pub pid: u32,
    /// The user.
    pub uid: u32,
    /// The bytes. Not empty.
    pub range: RangeInclusive<u64>,
    /// Whom it keeps out.
    pub mode: Mode,
}

/// A program that holds a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holder {
    /// Where it runs.
    pub node: NodeId,
    /// Its user.
    pub uid: u32,
    /// Its process id there.
    pub pid: u32,
}

/// A lock that was released when this node was given up for dead, and that its owner has yet to give up.
/// Taking more does not make up for it: the program still trusts what it read under the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostLock {
    /// On what.
    pub file: Ino,
    /// Which kind.
    pub family: Family,
    /// See [`Lock::owner`].
    pub owner: u64,
    /// The process that took it.
    pub pid: u32,
    /// Its user.
    pub uid: u32,
}

type Owner = (Ino, Family, u64);

/// What the owners on this node believe that they hold.
#[derive(Default)]
pub(crate) struct Holdings(Mutex<BTreeMap<Owner, Belief>>, Mutex<limits::Counts>);

struct Belief {
    /// Locked while a change is in the log, so that one owner's changes never overlap.
    held: Arc<Turn<Held>>,
    since: Option<Since>,
}

/// When, and as whom, an owner last went from holding nothing to holding something.
#[derive(Clone, Copy)]
struct Since {
    life: Life,
    pid: u32,
    uid: u32,
}

/// The sole right to change what one owner holds.
struct OwnersTurn {
    site: Site,
    owner: Owner,
    held: OwnedMutexGuard<Held>,
}

/// A lock that its caller has not heard of yet. If it never does, the lock is undone.
struct Grant(Option<(OwnersTurn, Holding)>);

/// A wait that may have a place in its file's queue, and gives that up if it is broken off.
struct Wait<'a>(&'a Site, Option<(Owner, Ticket)>);

impl Site {
    /// Takes `lock`, or returns one that is in its way. It gives way to no waiter. Afterwards [`Self::view`] is fresh.
    pub async fn try_lock(&self, lock: Lock) -> Result<(), Lock> {
        self.try_lock_with(lock, None).await
    }

    /// Like [`Self::try_lock`], for an owner whose next step may be foreseen.
    pub async fn try_lock_with(&self, lock: Lock, foresight: Option<Foresight>) -> Result<(), Lock> {
        self.attempt(lock, None, foresight).await
    }

    async fn attempt(
        &self,
        lock: Lock,
        ticket: Option<Ticket>,
        foresight: Option<Foresight>,
    ) -> Result<(), Lock> {
        let waiter =
            ticket.map(|ticket| Waiter { ticket, place: lock.place.clone(), asks: self.only(&lock) });
        let mut turn = self.turn_of((lock.file, lock.family, lock.owner)).await;
        // In a task of its own, which sees the order through even if this future is dropped.
        let (answer, answered) = oneshot::channel();
        self.spawn(async move {
            let before = turn.asked().clone();
            let wanted =
                Holding { pid: lock.pid, uid: lock.uid, ..before.with(&lock.range, Some(lock.mode)) };
            let result = match waiter {
                Some(_) => turn.replace(lock.place, wanted, waiter).await,
                None => turn.take(lock.place, wanted, foresight).await,
            };
            // As on Linux; otherwise two holders of a shared lock who both upgrade would wait for ever.
            if result.is_err() && lock.family == Family::Flock {
                turn.reduce(before.with(&(0..=u64::MAX), None)).await;
            }
            let _ = answer.send(result.map(|()| Grant(Some((turn, before)))));
        });
        or_wait(answered.await).await.map(|mut grant| grant.0 = None)
    }

    /// Takes `lock` once nothing is in its way. Waiters go in the order of asking. Deadlocks are not detected.
    pub async fn lock(&self, lock: Lock) {
        let ticket = Ticket::draw();
        let mut wait = Wait(self, Some(((lock.file, lock.family, lock.owner), ticket)));
        while self.attempt(lock.clone(), Some(ticket), None).await.is_err() {
            self.until_called(lock.file, ticket).await;
            self.until_free(&lock).await;
        }
        wait.1 = None;
    }

    /// Whether its user may hold as many ranges as there would be with `lock`, or with its range unlocked.
    pub async fn has_room_for(&self, lock: &Lock, unlocks: bool) -> bool {
        let has_room = |more| self.0.holdings.1.lock().has_room(lock.uid, lock.file, more);
        let held = self.0.holdings.1.lock().on_file(lock.uid, lock.file);
        // A change of mode in the middle of a range makes three of it.
        has_room(2) && held <= limits::FEW_RANGES || {
            let turn = self.turn_of((lock.file, lock.family, lock.owner)).await;
            let after = turn.asked().with(&lock.range, (!unlocks).then_some(lock.mode));
            // They are all written again, which on a full disk comes out of the user's allowance.
            let is_free = held <= limits::FEW_RANGES || after.ranges.is_empty();
            has_room(after.ranges.len().saturating_sub(turn.asked().ranges.len()))
                && (is_free || self.admit_change(lock.uid, held * limits::RANGE_BYTES).is_ok())
        }
    }

    /// Whether nothing is in the way of `lock`, as far as this node knows. It asks nobody.
    pub fn seems_free(&self, lock: &Lock) -> bool {
        self.seen_in_the_way(lock).is_none()
    }

    /// A lock that is in the way of `lock`, as far as this node knows. It may have ended.
    pub fn seen_in_the_way(&self, lock: &Lock) -> Option<Lock> {
        table::in_the_way(&self.view(), lock.file, lock.place.as_ref(), &self.only(lock)).next()
    }

    /// Waits until `lock` [seems free](Self::seems_free).
    pub async fn until_free(&self, lock: &Lock) {
        self.watch_locks(|| self.seems_free(lock)).await
    }

    /// Waits until `is_over`, which is asked again whenever the locks change.
    pub async fn watch_locks(&self, is_over: impl Fn() -> bool) {
        loop {
            let changed = pin!(self.0.published.locks_changed.notified());
            if is_over() {
                return;
            }
            changed.await;
        }
    }

    /// A lock that is in the way of `lock`.
    pub async fn test_lock(&self, lock: Lock) -> Option<Lock> {
        table::in_the_way(&self.confirmed().await, lock.file, lock.place.as_ref(), &self.only(&lock)).next()
    }

    /// Likewise, among those that programs have asked for.
    pub async fn test_for_programs_lock(&self, lock: Lock) -> Option<Lock> {
        let (rows, wanted) = (self.confirmed().await, self.only(&lock));
        table::in_the_way(&rows, lock.file, lock.place.as_ref(), &wanted).find(|it| it.family == lock.family)
    }

    /// Whether `owner` has, or is taking, any lock of that family on `file`.
    pub fn is_locking(&self, file: Ino, family: Family, owner: u64) -> bool {
        self.0.holdings.0.lock().contains_key(&(file, family, owner))
    }

    /// Whether another node has a lock of that family on `file`, as far as this node knows.
    pub fn is_locked_elsewhere(&self, file: Ino, family: Family) -> bool {
        self.view().nodes_holding(file, family).iter().any(|node| *node != self.node())
    }

    /// Whether any program on this node has, or is taking, a lock on `file`.
    pub fn is_locked_here(&self, file: Ino) -> bool {
        let owners = (file, Family::Posix, 0)..=(file, Family::Mapping, u64::MAX);
        self.0.holdings.0.lock().range(owners).next().is_some()
    }

    /// Releases what `owner` holds in `range`, even if the future is dropped after its first poll.
    /// It costs nothing if that is nothing, which matters because every `close` asks.
    pub async fn unlock(&self, file: Ino, family: Family, owner: u64, range: RangeInclusive<u64>) {
        self.unlock_with(file, family, owner, range, None).await
    }

    /// Like [`Self::unlock`], for an owner whose next step may be foreseen.
    pub async fn unlock_with(
        &self,
        file: Ino,
        family: Family,
        owner: u64,
        range: RangeInclusive<u64>,
        foresight: Option<Foresight>,
    ) {
        if !self.is_locking(file, family, owner) {
            return;
        }
        let (site, (answer, answered)) = (self.clone(), oneshot::channel());
        self.spawn(async move {
            let mut turn = site.turn_of((file, family, owner)).await;
            turn.give_up(turn.asked().with(&range, None), foresight).await;
            drop(turn);
            let _ = answer.send(());
        });
        or_wait(answered.await).await
    }

    /// Take it before asking what this node has lost, and give it to [`Self::call_fenced`].
    pub fn fence(&self) -> Fence {
        losses::of(&self.view(), self.node()).fence
    }

    /// The locks that this node knows it has lost. A mapping keeps nobody out, and so is not among them.
    pub fn lost_locks(&self) -> Vec<LostLock> {
        let holdings = self.0.holdings.0.lock();
        let mut beliefs = holdings.iter().filter(|((_, family, _), _)| *family <= Family::Unsaved).peekable();
        let life = beliefs.peek().and_then(|_| life(&self.view(), self.node()));
        let lost = |(&(file, family, owner), belief): (_, &Belief)| {
            let Since { pid, uid, .. } = belief.since.filter(|since| Some(since.life) != life)?;
            Some(LostLock { file, family, owner, pid, uid })
        };
        beliefs.filter_map(lost).collect()
    }

    /// The last locks that this node has lost, also before it was started. Their owners may be long gone.
    ///
    /// A machine that joins again with an empty disk is a new node, but its programs live on. So the locks of each
    /// node that has left, or has this one's address, count too. It may not have been given up yet.
    pub fn locks_lost_earlier(&self) -> Vec<LostLock> {
        let (rows, members) = (self.view(), Vec::from_iter(self.nodes().into_iter().map(|it| it.member)));
        let address = |id: NodeId| members.iter().find(|it| it.id == id).map(|it| &it.address);
        let was_here = |id: NodeId| address(id).is_none() || address(id) == address(self.node());
        let mut locks = losses::released_from(&rows, was_here);
        locks.extend(table::held_on(&rows, |id| id != self.node() && was_here(id)));
        locks
    }

    /// The files that this node had created and not saved when it was given up, and whose names have been taken since.
    pub fn lost_names(&self) -> Vec<Ino> {
        losses::of(&self.view(), self.node()).names
    }

    fn only(&self, &Lock { family, owner, pid, uid, ref range, mode, .. }: &Lock) -> Holding {
        Holding { node: self.node(), family, owner, pid, uid, ranges: vec![(range.clone(), mode)] }
    }

    async fn turn_of(&self, owner: Owner) -> OwnersTurn {
        self.ready().await;
        let nothing = Holding {
            node: self.node(),
            family: owner.1,
            owner: owner.2,
            pid: 0,
            uid: 0,
            ranges: Vec::new(),
        };
        let belief =
            || Belief { held: Arc::new(Turn::new(Held { logged: nothing, less: None })), since: None };
        let held = self.0.holdings.0.lock().entry(owner).or_insert_with(belief).held.clone();
        OwnersTurn { site: self.clone(), owner, held: held.lock_owned().await }
    }
}

impl OwnersTurn {
    async fn replace(
        &mut self,
        place: Option<Place>,
        wanted: Holding,
        waiter: Option<Waiter>,
    ) -> Result<(), Lock> {
        let order = match waiter {
            Some(waiter) => Order::HoldInTurn(self.owner.0, wanted.clone(), waiter),
            None => Order::Hold(self.owner.0, place, wanted.clone()),
        };
        match self.site.submit(order).await {
            Answer::Granted(life) => {
                self.believe(wanted, Some(life));
                Ok(())
            }
            Answer::InTheWay(lock) => Err(lock),
            // Not its turn, or poison. As if somebody else held it all.
            Answer::Refused | Answer::Replica(_) => Err(Lock {
                file: self.owner.0,
                place: None,
                family: wanted.family,
                owner: 0,
                pid: 0,
                uid: 0,
                range: 0..=u64::MAX,
                mode: Mode::Exclusive,
            }),
            _ => unreachable!("no owner has ranges enough to fill a log entry"),
        }
    }

    /// Nothing is in the way of holding less, unless the locks were lost already.
    async fn reduce(&mut self, less: Holding) {
        if less != self.held.logged && self.replace(None, less.clone(), None).await.is_err() {
            self.believe(less, None);
        }
    }

    fn believe(&mut self, holding: Holding, life: Option<Life>) {
        if let Some(belief) = self.site.0.holdings.0.lock().get_mut(&self.owner) {
            let since = life.map(|life| Since { life, pid: holding.pid, uid: holding.uid });
            belief.since = belief.since.or(since).filter(|_| !holding.ranges.is_empty());
        }
        let count = |holding: &Holding| (holding.uid, holding.ranges.len());
        self.site.0.holdings.1.lock().exchange(self.owner.0, count(&self.held.logged), count(&holding));
        *self.held = Held { logged: holding, less: None };
    }
}

impl Drop for OwnersTurn {
    fn drop(&mut self) {
        let mut holdings = self.site.0.holdings.0.lock();
        let nobody_waits = Arc::strong_count(OwnedMutexGuard::mutex(&self.held)) == 2;
        if self.held.logged.ranges.is_empty() && nobody_waits {
            holdings.remove(&self.owner);
        }
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        let (site, Some((owner @ (file, ..), ticket))) = (self.0.clone(), self.1) else { return };
        self.0.spawn(async move {
            // Its last attempt may still be in the log.
            drop(site.turn_of(owner).await);
            if Queue::of(&site.view(), file).find(ticket).is_some() {
                site.submit(Order::LeaveQueue(file, ticket)).await;
            }
        });
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        if let Some((mut turn, before)) = self.0.take() {
            turn.site.clone().spawn(async move { drop(turn.replace(None, before, None).await) });
        }
    }
}
