//! A database that is deleted or replaced while it is in use.
//!
//! **Its last version has all its commits.** The history never gets a write-ahead log, so what that holds is copied
//! into a version before either file loses its name. If the log goes first, and its programs end without copying it in, that version stays.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hawser_model::Content;
use hawser_replica::Command;
use hawser_site::{Site, SitePin};
use hawser_tree::{At, Call, Companion, Ino, Item, Plan, Save};

use crate::file_system::now;
use crate::open::file::OpenFile;
use crate::open::file::Turn;
use crate::open::handles::Handle;
use crate::{Caller, FileSystem, ToSave};

/// How long a removal waits for the log of a program that has just died to be copied in.
const CLEARING_UP_LIMIT: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// A database as its programs see it, and with the commits of its log.
pub(crate) struct LastCommits {
    without: Item,
    with: Content,
    _pin: SitePin,
}

impl LastCommits {
    pub(super) fn new(site: &Site, without: Item, with: Content) -> Self {
        Self { without, with, _pin: site.pin(with) }
    }
}

impl FileSystem {
    /// Call it before whatever is `at` a name is removed. True if that is a database or its log, and SQLite has not done with the log.
    pub(crate) async fn keep_commits(&self, caller: Caller, at: &At) -> bool {
        let site = &self.0.site;
        let Some((database, wal)) = self.database_and_log(caller, at) else {
            self.keep_commits_without_log(at).await;
            return false;
        };
        if site.is_locked_here(database) {
            self.share_commits_now(wal).await;
            site.fresh().await;
        } else if let Some(ask) = self.0.ask_neighbours.get() {
            ask(ToSave::File(wal)).await;
            site.fresh().await;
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
        true
    }

    async fn keep_commits_without_log(&self, at: &At) {
        let Some(file) = self.item_at(at).and_then(|it| self.0.files.get(it.ino)) else { return };
        if file.last_commits.lock().is_some() {
            self.keep_commits_of_removed_log(&file, &file.turn.lock().await).await;
        }
    }

    /// Call it before a hold on `file` ends, which would make its bytes without those commits the last version.
    pub(crate) async fn keep_commits_of_removed_log(&self, file: &OpenFile, turn: &Turn<'_>) {
        let last = file.last_commits.lock().as_ref().map(|it| (it.without.clone(), it.with));
        let Some((without, with)) = last else { return };
        if file.state.lock().await.unsaved.is_some() {
            return;
        }
        let site = &self.0.site;
        let unchanged = || {
            let rows = site.view();
            let (view, item) = (rows.tree(), rows.stat(without.ino).ok()?);
            let has_log = view.companion_of(&view.shown_place(&item)?, Companion::Wal).is_some();
            let is_same =
                (&item.body, item.mtime, item.ctime) == (&without.body, without.mtime, without.ctime);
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
            && let Err(error) = self.try_to_share_commits(&database, &wal, true).await
        {
            tracing::warn!(ino = database.ino.0, "the history lacks a database's latest commits: {error}");
        }
    }
}
