//! SQLite databases, which are several files that are right only together.
//!
//! Whoever opens a database and finds a journal or a write-ahead log beside it takes that for the remains
//! of a crash, and writes it into the database: even a program that only reads. So other sites are never
//! sent these [companions](Companion) while the database is in use. They get the database alone, whole:
//! after each transaction if it has a journal, and every few seconds with its log's commits copied in.
//! A transaction ends when its journal is removed or voided. No `fsync` ends it, not even SQLite's own.
//! `journal/locks-and-other-sites.md` has the reasons.

mod backoff;
mod closing;
mod copied;
mod index;
mod journal;
mod outdated;
mod pages;
mod removal;
mod slots;
mod steps;
mod unsynced;
mod wal;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hawser_file_state::Event;
use hawser_model::Content;
use hawser_site::Family;
use hawser_tree::{Companion, Ino, Item};

pub(crate) use self::backoff::Backoff;
pub(crate) use self::closing::clear_up_after_dead_nodes;
pub(crate) use self::index::{Index, IndexMemory};
pub(crate) use self::removal::LastCommits;
pub(crate) use self::slots::{Slots, Taken};
pub(crate) use self::steps::is_header_for_journal;
use crate::error::Cause;
use crate::locks::lost::lock_is_lost;
use crate::open::file::{OpenFile, State};
use crate::open::handles::Handle;
use crate::{Errno, FileSystem, LockRequest, Result};

/// They are at the same offsets in every database, as part of its documented format.
const SHARED_BYTES: RangeInclusive<u64> = 0x4000_0002..=0x4000_01ff;

/// A commit waits this long for others to go with it.
const SHARE_AFTER: Duration = Duration::from_secs(2);

/// However long the log, reading it takes no more than one part in so many of the time.
const REST_PER_WORK: u32 = 10;

/// What a file is to a database, and what follows for its saves.
#[derive(Clone, Copy, Default)]
pub(crate) struct Role {
    /// The locked file whose companion it is. Or itself, if it is locked and has a companion.
    pub database: Option<Ino>,
    /// Which companion it is.
    pub companion: Option<Companion>,
    /// It is an index, which SQLite can make again.
    pub is_disposable: bool,
    /// Not even an `fsync` lets other sites see it.
    pub stays_here: bool,
    /// It holds this site's transactions. A site that has only cleared up after another's crash must not
    /// take the name from that, and a conflict copy that is used as such stays one.
    pub claims: bool,
}

impl Role {
    /// What an `fsync` through `handle` means, if the file is a database or a companion.
    pub fn sync(self, handle: &Handle, state: &State) -> Option<Event> {
        // A database's writer may have been killed, and its journal has yet to be rolled back.
        let is_bystander = !handle.has_part_in(state);
        if !(self.stays_here || is_bystander && state.is_database_itself()) {
            return state.database.map(|_| Event::FinishAll);
        }
        Some(if is_bystander && state.unsaved.is_some() { Event::Flush } else { handle.closing(state) })
    }
}

/// Whether this is the lock that SQLite holds on a database for as long as it reads.
pub(crate) fn is_on_database(request: &LockRequest) -> bool {
    request.family == Family::Posix && request.range == SHARED_BYTES
}

impl State {
    /// Whether it has been written as a database, and not as a companion.
    pub fn is_database_itself(&self) -> bool {
        self.database == Some(self.item.ino)
    }
}

impl FileSystem {
    pub(crate) fn role_of(&self, file: &Item) -> Role {
        let rows = self.0.site.view();
        let view = rows.tree();
        // A lock that this node has lost counts too, so that its holder's writes can be refused.
        let is_locked = |ino| view.is_locked(ino) || self.0.site.is_locked_here(ino);
        let Some(place) = view.shown_place(file) else { return Role::default() };
        // SQLite locks a database before it touches a companion. Beside any other file, such a name is chance.
        let is_sqlites = |ino| self.0.files.get(ino).is_some_and(|it| it.is_database.load(Ordering::Relaxed));
        let is_in_use = |ino| is_locked(ino) && view.numbers_of(ino).into_iter().chain([ino]).any(is_sqlites);
        if let Some((kind, database)) = view.database_of(&place).filter(|(_, it)| is_in_use(it.ino)) {
            let (claims, is_disposable) = (kind != Companion::Index, kind == Companion::Index);
            return Role {
                database: Some(database.ino),
                companion: Some(kind),
                is_disposable,
                stays_here: true,
                claims,
            };
        }
        // What lies beside the name of a version that has been replaced is not its own.
        if !is_in_use(file.ino) || view.stat(file.ino).is_err() {
            return Role::default();
        }
        let [journal, wal] = [Companion::Journal, Companion::Wal].map(|it| view.companion_of(&place, it));
        // One that SQLite has voided and closed is held for as long as the lock is.
        let may_roll_back = |it: &Item| {
            it.body.bytes_apart().is_some()
                && view.is_being_written(it.ino)
                && !self.0.handles.those(|handle| handle.file.ino == it.ino).is_empty()
        };
        Role {
            database: journal.as_ref().or(wal.as_ref()).map(|_| file.ino),
            companion: None,
            is_disposable: false,
            stays_here: wal.is_some() || journal.as_ref().is_some_and(may_roll_back),
            claims: place == file.place
                && journal.iter().chain(&wal).any(|companion| companion.author == view.site()),
        }
    }

    /// An index is shared by all who use it, so it is out of date if any of them has lost its lock.
    pub(crate) fn check_index(&self, index: &Handle, database: Ino) -> Result<()> {
        if self.0.site.lost_locks().iter().any(|lost| lost.file == index.file.ino) {
            return Err(lock_is_lost());
        }
        self.check_locks_of(index.opener(), Some(database))
    }

    /// A program that has lost its lock may not finish a query, whose later pages could be another transaction's.
    pub(crate) fn check_lock_for_reading(&self, handle: &Handle, file: &Item) -> Result<()> {
        self.check_read_by_connection(handle, file)?;
        let database = match handle.locks_database.load(Ordering::Relaxed) {
            true => Some(handle.file.ino),
            false => Companion::of(&file.place.name).and_then(|_| self.role_of(file).database),
        };
        let Some(database) = database else { return Ok(()) };
        let locks_it = |other: &Handle| {
            (other.file.ino, other.process) == (database, handle.process)
                && other.locks_database.load(Ordering::Relaxed)
        };
        let is_stopped =
            self.is_stopped([handle.opener()], Some(database)) && !self.0.handles.those(locks_it).is_empty();
        // SQLite would report `EIO` as a corrupt database.
        if is_stopped { Err(Errno::NOLCK) } else { Ok(()) }
    }

    pub(crate) async fn is_wal_in_use(&self, file: &OpenFile) -> bool {
        self.database_using(file).await.is_some()
    }

    /// The database whose log this is, if it is locked, and open on this node.
    async fn database_using(&self, file: &OpenFile) -> Option<Arc<OpenFile>> {
        let state = file.state.lock().await;
        Companion::of(&state.item.place.name)?;
        let role = self.role_of(&state.item);
        let database = role.database.filter(|_| role.companion == Some(Companion::Wal) && state.shown)?;
        self.0.files.get(database)
    }

    /// If it is time, lets other sites see the database with the commits that are in its log, `wal`.
    pub(crate) async fn share_commits(&self, wal: &OpenFile, now: Instant) {
        let state = wal.state.lock().await;
        let is_due = state.unshared_since.is_some_and(|since| since + SHARE_AFTER <= now)
            || state.unsaved.as_ref().is_some_and(|unsaved| unsaved.due <= now);
        drop(state);
        let Some(database) = self.database_using(wal).await.filter(|_| is_due) else {
            return;
        };
        let began = Instant::now();
        let shared = self.try_to_share_commits(&database, wal, false).await;
        if let Err(error) = shared {
            tracing::warn!(ino = database.ino.0, "a database's latest commits wait for other sites: {error}");
        }
        let mut state = wal.state.lock().await;
        if state.unshared_since.is_some() || shared.is_err() {
            state.unshared_since = Some(began + began.elapsed() * REST_PER_WORK);
        }
    }

    /// The same at once, if `file` is a database that is in use with a log, or that log.
    pub(crate) async fn share_all_commits(&self, file: &OpenFile) -> Result<()> {
        let beside = self.open_companion(file.ino, Companion::Wal);
        let wal = beside.as_deref().unwrap_or(file);
        let Some(database) = self.database_using(wal).await else { return Ok(()) };
        self.try_to_share_commits(&database, wal, false).await
    }

    async fn try_to_share_commits(&self, database: &OpenFile, wal: &OpenFile, are_last: bool) -> Result<()> {
        let site = &self.0.site;
        // With both turns neither file changes, so they are saved as a killed program would leave them.
        let (turn, wal_turn) = (database.turn.lock().await, wal.turn.lock().await);
        self.save_if_written(wal, &wal_turn).await?;
        self.save_if_written(database, &turn).await?;
        let (old, log) = (database.state.lock().await.base(), wal.state.lock().await.base());
        let _pins = [old, log].map(|content| site.content().pin(content));
        wal.state.lock().await.unshared_since = None;
        let committer = wal.state.lock().await.saver;
        drop(wal_turn);

        let mut state = database.state.lock().await;
        if !state.progress.is_held() && log.size == 0 {
            return Ok(());
        }
        state.saver = committer.or(state.saver);
        drop(state);
        let checkpointed =
            self.build_on(&[old, log], move |store| wal::checkpointed(store, old, log)).await?;
        if let Some(checkpointed) = &checkpointed {
            site.secure(checkpointed).await.map_err(Cause::errno)?;
        }
        // Its last program may have closed it meanwhile, and others have gone on with it on another node.
        if !self.is_wal_in_use(wal).await || !site.is_locked_here(database.ino) {
            return Ok(());
        }
        let public = checkpointed.as_ref().map_or(old, |saved| saved.content);
        self.show_instead(database, &turn, Some(public), false).await?;
        if are_last || database.last_commits.lock().is_some() {
            let without = database.state.lock().await.item.clone();
            *database.last_commits.lock() = (public != old).then(|| LastCommits::new(site, without, public));
        }

        // A log that other sites got after a crash would corrupt the database that they get now.
        let wal_turn = wal.turn.lock().await;
        let state = wal.state.lock().await;
        let was_sent = !site.view().tree().readable_of(state.item.seen.object).is_empty();
        let has_more = state.base() != log;
        drop(state);
        self.show_instead(wal, &wal_turn, was_sent.then_some(Content::EMPTY), has_more).await
    }
}
