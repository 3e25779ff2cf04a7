//! A connection to a version that has lost its name is kept from the log and the journal beside that name.
//!
//! SQLite holds its database by a descriptor, but finds those by name. It has no lock until its first query, or with a journal
//! between two, so another version may take the name meanwhile. The connection can still read its own. But its commits would go
//! into the other's log, and it would read that log, or roll back and remove that journal, as if they were its own.

use std::sync::Arc;

use hawser_site::Family;
use hawser_tree::{At, Companion, Ino, Item};

use super::steps::PENDING_BYTE;
use super::{Backoff, is_on_database};
use crate::callers::process::Process;
use crate::editors::Address;
use crate::open::handles::Handle;
use crate::samba::is_among;
use crate::{Caller, Errno, FileSystem, LockRequest, Result};

/// Of an index.
const CHECKPOINT_BYTE: u64 = 121;

/// Whether SQLite begins with this lock. It takes the pending byte first, unless it keeps the database to itself.
pub(super) fn begins_use(request: &LockRequest) -> bool {
    is_on_database(request) || request.family == Family::Posix && request.range == PENDING_BYTE
}

impl FileSystem {
    /// If it was reached by the name of a log or a journal: which, and the database's name.
    fn log_opened_by(&self, handle: &Handle) -> Option<(Companion, Address)> {
        self.log_at(&self.reached_by(&self.0.site.view(), handle.file.ino)?.0)
    }

    fn log_at(&self, at: &At) -> Option<(Companion, Address)> {
        self.companion_at(at).filter(|(kind, _)| *kind != Companion::Index)
    }

    fn companion_at(&self, at: &At) -> Option<(Companion, Address)> {
        let (kind, name) = Companion::of(&at.name)?;
        Some((kind, Address::new(&self.0.site.view(), &At { dir: at.dir, name })))
    }

    /// If `index` was reached by an index's name, the version that its process has locked and that has lost the database's.
    pub(super) fn outdated_database_of(&self, index: &Handle) -> Option<Ino> {
        let (at, _) = self.reached_by(&self.0.site.view(), index.file.ino)?;
        let (_, name) = self.companion_at(&at).filter(|(kind, _)| *kind == Companion::Index)?;
        let has_lost_it = |it: &Handle| is_among(name, it.backoff.lock().lost_name.as_slice());
        Some(self.0.handles.those(|it| it.process == index.process && has_lost_it(it)).first()?.file.ino)
    }

    /// The name that it was opened by, if it no longer has that.
    fn lost_name(&self, database: &Handle) -> Option<Address> {
        let (rows, ino) = (self.0.site.view(), database.file.ino);
        let address = |at: At| Address::new(&rows, &at);
        let opened = database.name().or_else(|| Some(address(self.reached_by(&rows, ino)?.0)))?;
        (!is_among(opened, rows.tree().locate(ino).map(address).as_slice())).then_some(opened)
    }

    /// Call it once its owner's first lock has been granted, after which no other site's version can take the name.
    pub(crate) fn note_if_outdated(&self, handle: &Handle, request: &LockRequest) {
        if begins_use(request) {
            let lost = self.lost_name(handle);
            let mut connection = handle.backoff.lock();
            (connection.lost_name, connection.may_write) = (lost, false);
        }
    }

    /// Whether `request` would let an outdated connection at a log that another of its process is using. Their locks
    /// have one owner, so it would take itself for the first, and wipe the index.
    ///
    /// Or let it make a checkpoint. That goes by the index alone, which is the other version's, and would call the database malformed.
    pub(crate) async fn would_intrude(&self, handle: &Handle, request: &LockRequest) -> bool {
        if request.family == Family::Posix && request.range == (CHECKPOINT_BYTE..=CHECKPOINT_BYTE) {
            return self.outdated_database_of(handle).is_some();
        }
        let is_first = || !self.0.site.is_locking(handle.file.ino, request.family, request.owner);
        if begins_use(request)
            && is_first()
            && let Some(name) = self.lost_name(handle)
        {
            for (kind, log) in self.logs_open_beside(handle.process, name) {
                if kind == Companion::Wal && log.file.state.lock().await.size() > 0 {
                    return true;
                }
            }
        }
        false
    }

    fn logs_open_beside(&self, process: Option<Process>, database: Address) -> Vec<(Companion, Arc<Handle>)> {
        let as_log = |handle: Arc<Handle>| {
            let (kind, name) = self.log_opened_by(&handle)?;
            is_among(name, &[database]).then_some((kind, handle))
        };
        self.0.handles.those(|it| it.process == process).into_iter().filter_map(as_log).collect()
    }

    /// A journal may be read, since that is how SQLite learns that it is not hot. No query is answered from it.
    pub(crate) fn check_read_by_connection(&self, handle: &Handle, file: &Item) -> Result<()> {
        match Companion::of(&file.place.name).and_then(|_| self.log_opened_by(handle)) {
            Some((Companion::Wal, database)) => {
                self.refuse_if_outdated(handle.process, (Companion::Wal, database))
            }
            _ => Ok(()),
        }
    }

    /// The old version itself may be written, as through any old handle, unless that could be from another's journal.
    pub(crate) fn check_write_by_connection(&self, handle: &Handle, file: &Item) -> Result<()> {
        let log = Companion::of(&file.place.name).and_then(|_| self.log_opened_by(handle));
        let lost = handle.backoff.lock().lost_name;
        let recovered = lost.filter(|name| !self.logs_open_beside(handle.process, *name).is_empty());
        let log = log.or(recovered.map(|database| (Companion::Wal, database)));
        log.map_or(Ok(()), |log| self.refuse_if_outdated(handle.process, log))
    }

    /// An empty log or journal is no database's.
    pub(crate) fn check_removal_by_connection(&self, caller: Caller, at: &At) -> Result<()> {
        let has_bytes = || self.item_at(at).is_some_and(|it| it.body.bytes_apart().is_some());
        match self.log_at(at).filter(|_| has_bytes()) {
            Some(log) => self.refuse_if_outdated(self.0.threads.process_of(caller.thread), log),
            None => Ok(()),
        }
    }

    /// Nothing tells which of a process's connections makes a call, so all are refused while an outdated one has its lock.
    /// But SQLite changes no journal under a shared lock, so that is another connection's doing.
    fn refuse_if_outdated(
        &self,
        process: Option<Process>,
        (kind, database): (Companion, Address),
    ) -> Result<()> {
        let may_be_caller = |it: &Backoff| {
            is_among(database, it.lost_name.as_slice()) && (it.may_write || kind != Companion::Journal)
        };
        let outdated = self.0.handles.those(|it| it.process == process && may_be_caller(&it.backoff.lock()));
        let has_lock = |handle: &Arc<Handle>| {
            let owners = handle.file.lock_owners.lock().clone();
            owners.into_iter().any(|((_, owner), through)| {
                through == handle.id && self.0.site.is_locking(handle.file.ino, Family::Posix, owner)
            })
        };
        // SQLite would report `EIO` as a corrupt database.
        if outdated.iter().any(has_lock) { Err(Errno::STALE) } else { Ok(()) }
    }
}
