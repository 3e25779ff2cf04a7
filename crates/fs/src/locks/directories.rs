//! Makes a script's `flock` on a directory hold across the site.
//!
//! Linux grants such a lock by itself, and tells the node only of the open. So while a script has a directory open, its node holds a
//! [`Permit`] in the site's table, and the gate takes a *stand-in* lock in the kernel that leaves programs no more than that.
//! The table always has at least what the kernel allows: a permit is taken before its stand-in goes, and given up after that is back.
//!
//! Say two nodes run `flock DIR job`. The first takes the exclusive permit. The second puts a stand-in in its script's way, and
//! asks. The first keeps trying to take a stand-in itself, succeeds once its job has ended, and gives the permit up.
//! A script that locks long after its open asks again, [as it starts `flock`](crate::gate).
//!
//! Other programs open directories to list or sync them, which must take no round, so their locks hold on their own node only.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_site::{Family, Fence, Lock, Mode};
use hawser_tree::Ino;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::callers::inquiry::Inquiry;
use crate::gate::stand_ins::awaited_locks;
use crate::locks::claims::Claim;
use crate::locks::lost::Program;
use crate::{Caller, FileSystem, Gate, HandleId};

/// How long a node keeps a permit for a script that is about to use it.
const TIME_TO_LOCK: Duration = Duration::from_millis(200);
/// How long an open waits for a permit that another node says it is using, and for one of which it says nothing.
const PATIENCE: Duration = Duration::from_millis(600);
const PATIENCE_WITH_SILENCE: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(25);

/// The bytes of [`Family::RightOfWay`] that stand for the permit, for asking for it, and for refusing it. Each is also its lock's owner.
const PERMIT: u64 = 2;
const REQUEST: u64 = 3;
const REFUSAL: u64 = 4;

/// The strongest lock that a node's programs may have on a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Permit {
    Nothing,
    Shared,
    Exclusive,
}

/// The directories that scripts on this node have open.
pub(crate) struct DirectoryLocks {
    fs: FileSystem,
    gate: Arc<Gate>,
    keepers: Mutex<HashMap<Ino, mpsc::UnboundedSender<Event>>>,
}

enum Event {
    /// The open returns when the sender is dropped. The gate's own has no script.
    Opened(HandleId, Option<Program>, oneshot::Sender<()>),
    Released(HandleId),
}

impl DirectoryLocks {
    pub fn new(fs: FileSystem, gate: Arc<Gate>) -> Arc<Self> {
        Arc::new(Self { fs, gate, keepers: Mutex::default() })
    }

    /// If the caller is a script, or is hidden and so may be one, it can from now on take no lock that conflicts with another node's. [`Self::released`] must follow.
    pub async fn opened(self: &Arc<Self>, caller: Caller, dir: Ino, handle: HandleId) {
        let (shared, inquiry) = (self.fs.0.clone(), Inquiry::IsShellOrFlock { thread: caller.thread });
        let is_gate = self.gate.has_thread(caller.thread);
        if !is_gate && hawser_site::blocking(move || shared.inquire(inquiry)).await == Some(false) {
            return;
        }
        let script = (!is_gate).then(|| Program::of(caller.uid, self.fs.0.threads.process_of(caller.thread)));
        let (ready, is_ready) = oneshot::channel();
        let start = || {
            let (sender, events) = mpsc::unbounded_channel();
            tokio::spawn(Keeper::new(self.clone(), dir).run(events));
            sender
        };
        let _ =
            self.keepers.lock().entry(dir).or_insert_with(start).send(Event::Opened(handle, script, ready));
        let _ = is_ready.await;
    }

    pub fn released(&self, dir: Ino, handle: HandleId) {
        self.keepers.lock().get(&dir).inspect(|keeper| _ = keeper.send(Event::Released(handle)));
    }
}

/// The task that has one directory's permit.
struct Keeper {
    locks: Arc<DirectoryLocks>,
    dir: Ino,
    /// Each with the claim that stops it if it [loses its lock](super::lost).
    scripts: HashMap<HandleId, (Program, Claim)>,
    /// The opens that have not returned, each with when it began.
    opening: Vec<(Instant, oneshot::Sender<()>)>,
    /// What the site's table has, as of `fence`.
    permit: Permit,
    fence: Fence,
    /// What the kernel allows.
    limit: Permit,
    keep_until: Instant,
    /// Which of [`REQUEST`] and [`REFUSAL`] it has locked.
    said: HashSet<u64>,
}

impl Keeper {
    fn new(locks: Arc<DirectoryLocks>, dir: Ino) -> Self {
        let (fence, keep_until, (scripts, opening)) =
            (locks.fs.0.site.fence(), Instant::now(), Default::default());
        let (permit, limit) = (Permit::Nothing, Permit::Exclusive);
        Self { locks, dir, scripts, opening, permit, fence, limit, keep_until, said: HashSet::new() }
    }

    async fn run(mut self, mut events: mpsc::UnboundedReceiver<Event>) {
        let (site, mut batch) = (self.locks.fs.0.site.clone(), Vec::new());
        loop {
            let is_at_rest = || {
                self.permit == Permit::Exclusive
                    && self.said.is_empty()
                    && !self.is_asked()
                    && site.fence() == self.fence
            };
            let next_look = async {
                tokio::time::sleep(LOOK_EVERY).await;
                site.watch_locks(|| !is_at_rest() || !self.opening.is_empty()).await
            };
            tokio::select! {
                _ = events.recv_many(&mut batch, usize::MAX) => {}
                () = next_look => {}
            }
            batch.drain(..).for_each(|event| self.note(event));
            if !self.scripts.is_empty() {
                self.step().await;
                continue;
            }
            self.opening.clear();
            self.set_limit(Permit::Exclusive).await;
            self.hold(Permit::Nothing).await;
            self.fall_silent().await;
            let mut keepers = self.locks.keepers.lock();
            if events.is_empty() {
                keepers.remove(&self.dir);
                return;
            }
        }
    }

    fn note(&mut self, event: Event) {
        match event {
            Event::Opened(handle, script, ready) => {
                let shared = &self.locks.fs.0;
                let claim = |script| shared.claims.record_under(shared.site.fence(), self.dir, script);
                self.scripts.extend(script.map(|script| (handle, (script, claim(script)))));
                self.opening.push((Instant::now(), ready));
            }
            Event::Released(handle) => drop(self.scripts.remove(&handle)),
        }
    }

    async fn step(&mut self) {
        let site = self.locks.fs.0.site.clone();
        site.fresh().await;
        if site.fence() != self.fence {
            self.lose_permit().await;
        }
        let (now, before, is_asked) = (Instant::now(), self.permit, self.is_asked());
        let gives_way = is_asked && self.keep_until <= now;
        if gives_way {
            self.set_limit(Permit::Nothing).await;
            self.hold(self.limit.min(before)).await;
        }
        self.say(REFUSAL, gives_way && self.permit > Permit::Nothing).await;
        let patience = if self.hears(REFUSAL) || self.said.contains(&REFUSAL) {
            PATIENCE
        } else {
            PATIENCE_WITH_SILENCE
        };
        let is_due = |began: &Instant| *began + patience <= now;
        // Having given way, it lets the asker go first.
        if self.permit == before {
            self.take_what_is_needed(self.opening.iter().any(|(began, _)| is_due(began))).await;
        }
        self.set_limit(self.permit).await;

        // A stream of scripts must not keep the permit from a node that asks.
        let is_ready = self.permit == Permit::Exclusive && (!is_asked || self.permit > before);
        let returned = self.opening.extract_if(.., |(began, _)| is_ready || is_due(began)).count();
        if self.permit > before || returned > 0 && !is_asked {
            self.keep_until = Instant::now() + TIME_TO_LOCK;
        }
    }

    async fn take_what_is_needed(&mut self, an_open_is_due: bool) {
        if self.permit == Permit::Exclusive {
            return;
        }
        // An open does not say which lock will follow, so it makes do with a shared permit only at last.
        let mut needs = Vec::from_iter(self.opening.first().map(|_| Permit::Exclusive));
        needs.extend(an_open_is_due.then_some(Permit::Shared));
        if let Some(&device) = self.locks.fs.0.device.get().filter(|_| self.limit < Permit::Exclusive) {
            let dir = self.dir;
            needs.extend(hawser_site::blocking(move || awaited_locks(device, dir)).await);
        }
        for permit in [Permit::Exclusive, Permit::Shared] {
            // What nobody else wants is taken too, since a lock that does not wait leaves no trace.
            if permit > self.permit && (needs.contains(&permit) || !self.is_asked()) {
                self.hold(permit).await;
            }
        }
        self.say(REQUEST, needs.iter().any(|need| *need > self.permit)).await;
    }

    /// The site has given this node up.
    async fn lose_permit(&mut self) {
        let fs = self.locks.fs.clone();
        self.fence = fs.0.site.fence();
        self.set_limit(Permit::Nothing).await;
        // If no program held a lock, none has lost one.
        if self.limit == Permit::Nothing {
            for (script, claim) in self.scripts.values_mut() {
                *claim = fs.0.claims.record_under(self.fence, self.dir, *script);
            }
        }
        self.hold(Permit::Nothing).await;
        self.fall_silent().await;
    }

    /// The limit stays higher if a program holds more.
    async fn set_limit(&mut self, limit: Permit) {
        if limit == self.limit {
            return;
        }
        let (gate, dir) = (self.locks.gate.clone(), self.dir);
        let path = self.locks.fs.0.site.view().tree().path(dir).unwrap_or_default();
        // It fails if the directory has gone, or has just moved. The next step tries again.
        self.limit = hawser_site::blocking(move || gate.limit(path, dir, limit)).await.unwrap_or(self.limit);
    }

    /// Does nothing if another node's permit is in the way.
    async fn hold(&mut self, permit: Permit) {
        let site = &self.locks.fs.0.site;
        let lock = self.lock(PERMIT, if permit == Permit::Shared { Mode::Shared } else { Mode::Exclusive });
        if permit == Permit::Nothing {
            site.unlock(self.dir, Family::RightOfWay, PERMIT, byte(PERMIT)).await;
        } else if permit == self.permit || !site.seems_free(&lock) || site.try_lock(lock).await.is_err() {
            return;
        }
        self.permit = permit;
    }

    async fn say(&mut self, word: u64, is_so: bool) {
        let site = &self.locks.fs.0.site;
        if is_so && self.said.insert(word) {
            site.lock(self.lock(word, Mode::Shared)).await;
        } else if !is_so && self.said.remove(&word) {
            site.unlock(self.dir, Family::RightOfWay, word, byte(word)).await;
        }
    }

    async fn fall_silent(&mut self) {
        self.say(REQUEST, false).await;
        self.say(REFUSAL, false).await;
    }

    fn hears(&self, word: u64) -> bool {
        !self.locks.fs.0.site.seems_free(&self.lock(word, Mode::Exclusive))
    }

    fn is_asked(&self) -> bool {
        self.hears(REQUEST)
    }

    fn lock(&self, owner: u64, mode: Mode) -> Lock {
        Lock {
            file: self.dir,
            place: None,
            family: Family::RightOfWay,
            owner,
            pid: 0,
            uid: 0,
            range: byte(owner),
            mode,
        }
    }
}

fn byte(offset: u64) -> RangeInclusive<u64> {
    offset..=offset
}
