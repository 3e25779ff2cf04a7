//! Making what was appended durable, and then indexing it.
//!
//! A save waits only for the first. A thread does both whenever enough has gathered, so that no append
//! waits for the disk, and a start after a crash has little to read again.

use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::packs::Backlog;
use crate::store::{InOutage, Shared};
use crate::{Result, Store};

/// The thread sets to work at this. A small save shares its flush with whatever else was written.
const DUE: Backlog = Backlog { bytes: 4 << 20, blobs: 4096 };

/// Only what is in the index is missed if it is damaged while the node is down.
const AT_THE_LATEST: Duration = Duration::from_secs(30);

/// Whoever writes in bulk waits at this.
const MOST: Backlog = Backlog { bytes: 48 << 20, blobs: 1 << 16 };

/// Dropping it waits for the thread, so that the store's files are closed with its last clone.
pub struct Flusher {
    wake: Option<SyncSender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Flusher {
    pub fn start(shared: Arc<Shared>) -> Result<Self> {
        let (store, (wake, woken)) = (Store(shared, None, InOutage::Waits), sync_channel(1));
        // A failure is no reason to stop: the next save meets it too, and the packs are the truth.
        let work = move || loop {
            match woken.recv_timeout(AT_THE_LATEST) {
                Err(RecvTimeoutError::Disconnected) => return,
                Ok(()) if !store.0.packs.backlog().reaches(DUE) => {}
                _ => drop((store.store_frail(), store.sync_index())),
            }
        };
        let thread = thread::Builder::new().name("content-flush".into()).spawn(work)?;
        Ok(Self { wake: Some(wake), thread: Some(thread) })
    }

    pub fn notice(&self, backlog: Backlog) {
        if let Some(wake) = self.wake.as_ref().filter(|_| backlog.reaches(DUE)) {
            let _ = wake.try_send(());
        }
    }
}

impl Drop for Flusher {
    fn drop(&mut self) {
        self.wake = None;
        self.thread.take().map(JoinHandle::join);
    }
}

impl Store {
    /// Makes everything that has been written durable. Callers that overlap share one flush.
    pub fn sync(&self) -> Result<()> {
        let wanted = self.0.packs.end();
        let mut durable = self.0.durable.lock();
        if *durable < wanted {
            *self.0.flush_began.lock() = Some(Instant::now());
            let flushed = self.0.packs.flush();
            *self.0.flush_began.lock() = None;
            *durable = flushed?;
        }
        Ok(())
    }

    /// How long the flush that is under way has taken.
    pub fn flushing_for(&self) -> Duration {
        self.0.flush_began.lock().map_or(Duration::ZERO, |began| began.elapsed())
    }

    /// Like [`Self::sync`], and puts it all in the index.
    pub(crate) fn sync_index(&self) -> Result<()> {
        let Shared { packs, index, indexed, .. } = &*self.0;
        let wanted = packs.end();
        let mut indexed = indexed.lock();
        if *indexed >= wanted {
            return Ok(());
        }
        let unindexed = packs.unindexed();
        self.sync()?;
        let entries = &unindexed.entries;
        index.write(packs, entries.len(), |index| index.insert(entries, Some(unindexed.through)))?;
        packs.indexed(&unindexed);
        *indexed = unindexed.through;
        Ok(())
    }

    /// Holds back a writer that is faster than the disk.
    pub(crate) fn keep_pace(&self) -> Result<()> {
        self.keep_within(MOST)
    }

    /// Holds back a writer of small files that is faster than the index, and not for another's large one.
    pub(crate) fn keep_pace_with_index(&self) -> Result<()> {
        self.keep_within(Backlog { bytes: u64::MAX, ..MOST })
    }

    fn keep_within(&self, limit: Backlog) -> Result<()> {
        if self.0.packs.backlog().reaches(limit) {
            // Most often the round that is under way is enough.
            drop(self.0.indexed.lock());
            if self.0.packs.backlog().reaches(limit) && self.sync_index().is_err() {
                return self.sync();
            }
        }
        Ok(())
    }
}
