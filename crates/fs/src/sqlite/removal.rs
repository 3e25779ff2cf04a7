//! A database that is deleted or replaced while it is in use.
//!
//! **The history gets all its commits.** What its write-ahead log holds is copied into a version before either file loses its name.
//! If the log goes first, and its programs end without copying it in, that version stays.
//! Where there is no room for one, the history gets the database and the log as they are.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hawser_model::{Content, Level};
use hawser_replica::Command;
use hawser_site::{Holder, Site, SitePin};
use hawser_tree::{At, Call, Companion, Ino, Item, LastSaves, Plan, Save};

use crate::file_system::now;
use crate::open::file::{OpenFile, Turn};
use crate::open::handles::Handle;
use crate::{Caller, Errno, FileSystem, Result, ToSave};

/// How long a removal waits for the log of a program that has just died to be copied in.
const CLEARING_UP_LIMIT: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// A node that keeps its locks for longer than this is alive, and only this one cannot reach it.
const SILENCE_LIMIT: Duration = Duration::from_secs(60);
const ASK_EVERY: Duration = Duration::from_millis(250);

/// A database as its programs see it, and with the commits of its log.
pub(crate) struct LastCommits {
    without: Item,
    with: Content,
    /// They tell whether somebody has set the database back since, with the very bytes that it had.
    saves: LastSaves,
    _pin: SitePin,
}

impl LastCommits {
    pub(super) fn new(site: &Site, without: Item, with: Content) -> Self {
        Self { saves: site.view().tree().last_saves(without.ino), without, with, _pin: site.pin(with) }
    }
}

impl FileSystem {
    /// Call it before whatever is `at` a name is removed. True if that is a database or its log, and SQLite has not done with the log.
    pub(crate) async fn keep_commits(&self, caller: Caller, at: &At) -> Result<bool> {
        let site = &self.0.site;
        let Some((database, wal)) = self.database_and_log(caller, at) else {
            self.keep_commits_without_log(at).await;
            return Ok(false);
        };
        if site.is_locked_here(database) {
            self.share_commits_now(wal).await;
            site.fresh().await;
        } else {
            self.ask_for_commits(database, wal).await?;
        }
        let is_left_behind = || {
            let rows = site.view();
            let view = rows.tree();
            view.is_held_for_database(wal) && !view.is_locked(database)
        };
        let began = Instant::now();
        while is_left_behind() && began.elapsed() < CLEARING_UP_LIMIT {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Ok(true)
    }

    /// Has the node that uses a database copy in its log. If that is silent, this waits until it has lost its locks.
    async fn ask_for_commits(&self, database: Ino, wal: Ino) -> Result<()> {
        let Some(ask) = self.0.ask_neighbours.get() else { return Ok(()) };
        let (site, began) = (&self.0.site, Instant::now());
        loop {
            let have_answered = ask(ToSave::File(wal)).await;
            let rows = site.fresh().await;
            let is_silent = |it: &Holder| it.node != site.node() && !have_answered.contains(&it.node);
            if !rows.tree().is_held_for_database(wal) || !rows.lock_holders(database).iter().any(is_silent) {
                return Ok(());
            } else if began.elapsed() > SILENCE_LIMIT {
                return Err(Errno::BUSY);
            }
            drop(rows);
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    async fn keep_commits_without_log(&self, at: &At) {
        let Some(file) = self.item_at(at).and_then(|it| self.0.files.get(it.ino)) else { return };
        if file.last_commits.lock().is_some() {
            self.keep_commits_of_removed_log(&file, &file.turn.lock().await).await;
        }
    }

    /// Call it before a hold on `file` ends, which would make its bytes without those commits the last version.
    pub(crate) async fn keep_commits_of_removed_log(&self, file: &OpenFile, turn: &Turn<'_>) {
        let last = file.last_commits.lock().as_ref().map(|it| (it.without.clone(), it.with, it.saves));
        let Some((without, with, saves)) = last else { return };
        if file.state.lock().await.unsaved.is_some() {
            return;
        }
        let site = &self.0.site;
        let unchanged = || {
            let rows = site.view();
            let (view, item) = (rows.tree(), rows.stat(without.ino).ok()?);
            let has_log = view.companion_of(&view.shown_place(&item)?, Companion::Wal).is_some();
            let is_same = item.body == without.body && view.last_saves(item.ino) == saves;
            Some((view.locate(item.ino)?, item)).filter(|_| is_same && !has_log)
        };
        let Some((at, item)) = unchanged() else { return };
        if site.is_locked_here(file.ino) {
            let _ = self.show_instead(file, turn, Some(with), false).await;
            return;
        }
        let (uid, ino) = (item.attrs.uid, item.ino);
        let calls = vec![Call::Save(Save { claim: !item.is_copy, ..Save::new(ino, with, now()) })];
        let plan = Plan {
            premises: vec![(at, item)],
            unlocked: vec![ino],
            calls,
            clears_up: true,
            ..Plan::default()
        };
        // It fails if somebody has gone on with the database as it is.
        drop(site.execute(Command::CarryOut { uid, plan }).await);
    }

    fn database_and_log(&self, caller: Caller, at: &At) -> Option<(Ino, Ino)> {
        let rows = self.0.site.view();
        let (view, file) = (rows.tree(), rows.lookup(at.dir, &at.name).ok()?);
        let owner = view.database_of(&view.shown_place(&file)?).filter(|(kind, _)| *kind == Companion::Wal);
        let database = owner.as_ref().map_or(&file, |(_, database)| database);
        let place = view.shown_place(database)?;
        let wal = view.companion_of(&place, Companion::Wal)?;
        // SQLite closes the log and removes the index, before it removes the log.
        let process = self.0.threads.process_of(caller.thread);
        let is_connection = |it: &Handle| (it.file.ino, it.process) == (database.ino, process);
        let keeps_log = |it: &Handle| {
            (it.file.ino, it.process) == (wal.ino, process) && !it.closed_since_lock.load(Relaxed)
        };
        let is_closing = owner.is_some()
            && view.companion_of(&place, Companion::Index).is_none()
            && !self.0.handles.those(is_connection).is_empty()
            && self.0.handles.those(keeps_log).is_empty();
        (!is_closing).then_some((database.ino, wal.ino))
    }

    /// Does nothing unless `wal` is the log of a database that is in use on this node. A full disk must not stop a delete, so it cannot fail.
    pub(crate) async fn share_commits_now(&self, wal: Ino) {
        if let Some(wal) = self.0.files.get(wal)
            && let Some(database) = self.database_using(&wal).await
            && self.try_to_share_commits(&database, &wal, true).await.is_err()
            && let Err(error) = self.share_with_log(&database, &wal).await
        {
            tracing::warn!(ino = database.ino.0, "the history lacks a database's latest commits: {error}");
        }
    }

    /// Lets other sites and the history have both files, which takes no room.
    async fn share_with_log(&self, database: &OpenFile, wal: &OpenFile) -> Result<()> {
        let site = &self.0.site;
        if site.view().tree().level() < Level::LOGS_NAME_VERSIONS {
            return Err(Errno::NOSPC);
        }
        let (turn, wal_turn) = (database.turn.lock().await, wal.turn.lock().await);
        let (old, state) = (database.state.lock().await.base(), wal.state.lock().await);
        let (log, pages) = (state.item.clone(), state.base());
        drop(state);
        if !site.note_own_log(log.attrs.uid, &log).await {
            return Err(Errno::AGAIN);
        }
        self.show_instead(wal, &wal_turn, Some(pages), false).await?;
        self.show_instead(database, &turn, Some(old), false).await
    }
}
