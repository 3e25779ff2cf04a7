//! The log as openraft sees it: changes show in memory at once, and are acknowledged when durable.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::Arc;

use hawser_reserve::Ballast;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};

use crate::types::{Entry, LogId, Types, Vote, entry_bytes};
use crate::wal::{Files, Log, Record, Writer};

/// One request to a follower takes no more entries once it is this large.
const APPEND_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct Store {
    log: Arc<Mutex<Log>>,
    writer: Arc<Writer>,
    appended: Arc<Notify>,
}

impl Store {
    /// `is_only_voter` tells whether an entry is committed as soon as this node has it.
    pub fn start(
        dir: &Path,
        log: Log,
        files: Files,
        ballast: Ballast,
        is_only_voter: impl Fn(&Log) -> bool + Send + 'static,
    ) -> io::Result<Self> {
        let (head, log) = (log.head.clone(), Arc::new(Mutex::new(log)));
        let needs_mirror = Box::new({
            let log = log.clone();
            move || is_only_voter(&log.lock())
        });
        Ok(Self {
            log,
            appended: Arc::default(),
            writer: Arc::new(Writer::start(dir, head, files, ballast, needs_mirror)?),
        })
    }

    pub fn log(&self) -> MutexGuard<'_, Log> {
        self.log.lock()
    }

    pub fn writer(&self) -> &Writer {
        &self.writer
    }

    /// Ends when Raft next adds entries, which need not be durable by then.
    pub fn appended(&self) -> impl Future<Output = ()> {
        self.appended.notified()
    }

    fn enqueue(&self, records: Vec<Record>, done: impl FnOnce() + Send + 'static) {
        self.enqueue_under(self.log(), records, done);
    }

    /// The lock is held until they are queued, so that memory and disk see one order.
    fn enqueue_under(
        &self,
        mut log: MutexGuard<Log>,
        records: Vec<Record>,
        done: impl FnOnce() + Send + 'static,
    ) {
        records.iter().for_each(|record| log.play(record.clone()));
        self.writer.write(records, Box::new(done));
    }

    /// Notes in the files where the log ends. The future tells when that and all before it is durable.
    pub fn mark_end(&self) -> impl Future<Output = io::Result<()>> + use<> {
        let log = self.log();
        let end = Record::End(log.last().next_index());
        self.write_under(log, vec![end])
    }

    /// Makes a change now. The future tells when it is durable, and fails only at shutdown.
    pub fn write(&self, records: Vec<Record>) -> impl Future<Output = io::Result<()>> + use<> {
        self.write_under(self.log(), records)
    }

    fn write_under(
        &self,
        log: MutexGuard<Log>,
        records: Vec<Record>,
    ) -> impl Future<Output = io::Result<()>> + use<> {
        let (done, durable) = oneshot::channel();
        self.enqueue_under(log, records, move || done.send(()).unwrap_or(()));
        async { durable.await.map_err(|_| io::Error::other("the site log is closed")) }
    }
}

impl RaftLogReader<Types> for Store {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let from = (range.start_bound().cloned(), std::ops::Bound::Unbounded);
        let log = self.log();
        let entries = log.entries.range(from).take_while(|(index, _)| range.contains(index));
        Ok(entries.map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for (&index, entry) in self.log().entries.range(start..) {
            if index >= end || bytes >= APPEND_BYTES {
                break;
            }
            bytes += entry_bytes(entry);
            entries.push(entry.clone());
        }
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.log().head.vote)
    }
}

impl RaftLogStorage<Types> for Store {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = self.log();
        Ok(LogState { last_purged_log_id: log.head.purged, last_log_id: log.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write(vec![Record::Vote(*vote)]).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.enqueue(entries.into_iter().map(Record::Append).collect(), move || {
            callback.io_completed(Ok(()))
        });
        self.appended.notify_waiters();
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(vec![Record::Truncate(last.next_index())]).await
    }

    /// Raft is not kept waiting: if a crash undoes a purge, the log is merely longer.
    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.enqueue(vec![Record::Purge(last)], || {});
        Ok(())
    }
}

#[cfg(test)]
pub(crate) mod tests;
