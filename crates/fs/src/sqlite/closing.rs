//! The end of a transaction, and of a database's use at this site.

use std::sync::{Arc, Weak};
use std::time::Duration;

use hawser_content::{Saved, Store};
use hawser_file_state::Event;
use hawser_model::{Body, Content};
use hawser_replica::{Command, Refusal};
use hawser_tree::{At, Call, CallError, Companion, Ino, Item, NO_NODE, Plan, Save};
use tokio::time::sleep;

use super::{journal, wal};
use crate::error::Cause;
use crate::file_system::{Shared, now};
use crate::open::file::{OpenFile, Turn};
use crate::open::handles::Handle;
use crate::{Errno, FileSystem, Result};

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// A database, and what lies beside its name. That alone does not make the log its own.
struct Files {
    database: Item,
    /// Its log, or else its journal.
    log: Item,
    kind: Companion,
    index: Option<Item>,
    /// It is shown under the name that it wants.
    holds_place: bool,
}

impl Files {
    fn all(&self) -> impl Iterator<Item = &Item> {
        [&self.database, &self.log].into_iter().chain(&self.index)
    }
}

/// Who has left a database's files behind.
#[derive(Clone, Copy)]
enum LeftBy {
    /// A program on this node, which had locked that version.
    Program(Ino),
    /// The result then claims no name, since this site may have been restored from a backup.
    DeadNode,
}

impl FileSystem {
    /// Runs the `removal` of whatever is `at` a name. SQLite removes a log or journal once the database is whole without it.
    ///
    /// Other sites must then get the database first, if they have that log. But a journal that has been written here has
    /// never left, and until it has gone its transaction may be rolled back.
    pub(crate) async fn completing_database(
        &self,
        at: &At,
        removal: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let locked = Companion::of_log(&at.name).and_then(|(kind, name)| {
            let database = self.item_at(&At { dir: at.dir, name })?.ino;
            Some((kind, self.0.files.get(database).filter(|_| self.0.site.is_locked_here(database))?))
        });
        let Some((kind, database)) = locked else { return removal.await };
        let is_held = |log: Item| self.0.site.view().tree().is_held_for_database(log.ino);
        let finish = async || self.tell(&database, &database.turn.lock().await, Event::FinishAll).await;
        if kind != Companion::Journal || !self.item_at(at).is_some_and(is_held) {
            finish().await?;
            return removal.await;
        }
        self.save_if_written(&database, &database.turn.lock().await).await?;
        removal.await?;
        // The transaction is committed, whatever becomes of this. If it fails, the hold ends with the handle.
        let _ = finish().await;
        Ok(())
    }

    /// Call it before a close gives up the locks on a database or its index. Whoever comes next must find all
    /// that was written, and the companion is closed only afterwards: by SQLite, or by the kernel after a kill.
    pub(crate) async fn hand_over_database(&self, file: &OpenFile) -> Result<()> {
        let item = file.state.lock().await.item.clone();
        let Some(Files { database, log, .. }) = self.database_with_companion(&item) else { return Ok(()) };
        let mut saved = Ok(());
        for file in [log, database].into_iter().filter_map(|item| self.0.files.get(item.ino)) {
            saved = saved.and(self.save_for_others(&file, None).await);
        }
        saved
    }

    /// Call it when a lock or a hold has ended. Once SQLite has done with a database, whoever writes it next has no journal to repair it.
    pub(crate) async fn forget_idle_database(&self, file: &OpenFile) {
        let mut state = file.state.lock().await;
        let is_whole = state.is_database_itself() && !state.progress.is_held() && state.unsaved.is_none();
        if is_whole && !self.0.site.is_locked_here(file.ino) {
            state.database = None;
        }
    }

    /// The database that `file` is or belongs to, if that has a log or a journal.
    fn database_with_companion(&self, file: &Item) -> Option<Files> {
        let rows = self.0.site.view();
        // It may have got another name since its handle last looked.
        let file = rows.stat(file.ino).unwrap_or_else(|_| file.clone());
        let view = rows.tree();
        let database = view.database_of(&view.shown_place(&file)?).map_or(file, |(_, it)| it);
        let place = view.shown_place(&database)?;
        let find = |kind| Some((kind, view.companion_of(&place, kind)?));
        let (kind, log) = find(Companion::Wal).or_else(|| find(Companion::Journal))?;
        let index = view.companion_of(&place, Companion::Index).filter(|_| kind == Companion::Wal);
        Some(Files { holds_place: place == database.place, database, log, kind, index })
    }

    /// If the release of `handle` would let other sites see a part of a database that is in use, puts that off until
    /// it no longer is, and returns true.
    pub(crate) async fn let_go_with_database(&self, handle: &Arc<Handle>, _: &Turn<'_>) -> bool {
        let state = handle.file.state.lock().await;
        // Files that are only being copied here must stay just as they are.
        let Some(locked) = state.database else { return false };
        if !state.progress.holders().eq([handle.id]) || self.database_with_companion(&state.item).is_none() {
            return false;
        }
        let (fs, handle, ino) = (self.clone(), handle.clone(), state.item.ino);
        tokio::spawn(async move {
            loop {
                fs.0.site.watch_locks(|| !fs.is_in_use(ino)).await;
                if fs.clear_up(ino, LeftBy::Program(locked)).await {
                    break;
                }
                sleep(TRY_AGAIN_AFTER).await;
            }
            fs.let_go(&handle, &handle.file.turn.lock().await).await
        });
        true
    }

    /// Whether the database that `file` is or belongs to has a companion, and any of them is locked. It is found anew each
    /// time, since another site's version may take its name as soon as it is not.
    fn is_in_use(&self, file: Ino) -> bool {
        let rows = self.0.site.view();
        let found = rows.stat(file).ok().and_then(|file| self.database_with_companion(&file));
        found.is_some_and(|files| files.all().any(|it| rows.tree().is_locked(it.ino)))
    }

    /// Does what the next program to open the database of `part` would: rolls back the transaction in its journal, or copies
    /// in the commits in its log, and removes those. They are left by a program that is killed or may only read,
    /// and by two that close at once. Otherwise the first reader at each other site would make a version of its own.
    ///
    /// Returns false if it must be tried again, since a program has come meanwhile or the disk is full.
    async fn clear_up(&self, part: Ino, left_by: LeftBy) -> bool {
        !matches!(self.try_to_clear_up(part, left_by).await, Err(Errno::AGAIN | Errno::NOSPC))
    }

    /// Whether the log is known to have been written under a lock on this version of the database.
    async fn is_own_log(&self, Files { database, log, .. }: &Files, left_by: LeftBy) -> bool {
        let written_under = match self.0.files.get(log.ino) {
            Some(log) => log.state.lock().await.database,
            None => None,
        };
        let rows = self.0.site.view();
        let is_database = |locked| rows.stat(locked).is_ok_and(|it| it.ino == database.ino);
        // What has come from another site is that site's to go on with.
        log.author == rows.tree().site()
            && written_under.is_none_or(is_database)
            && match left_by {
                LeftBy::Program(locked) => is_database(locked),
                LeftBy::DeadNode => rows.tree().was_left_with_log(database.ino),
            }
    }

    /// Stores what a log or journal in `dir` makes of a database, if that differs. `None` if it is to be left alone.
    async fn recovered(
        &self,
        kind: Companion,
        dir: Ino,
        old: Content,
        pages: Content,
    ) -> Result<Option<Option<Saved>>> {
        let fs = self.clone();
        let is_there = move |path: &[u8]| journal::has_super_journal(&fs.0.site.view().tree(), dir, path);
        let recover = move |store: &Store| match kind {
            Companion::Wal if wal::is_sqlite(store, old, pages)? => {
                wal::checkpointed(store, old, pages).map(Some)
            }
            Companion::Journal => journal::rolled_back(store, old, pages, is_there),
            _ => Ok(None),
        };
        self.build_on(&[old, pages], recover).await
    }

    async fn try_to_clear_up(&self, part: Ino, left_by: LeftBy) -> Result<()> {
        let (site, rows) = (&self.0.site, self.0.site.view());
        let found = rows.stat(part).ok().and_then(|file| self.database_with_companion(&file));
        let Some(files @ &Files { ref database, ref log, kind, .. }) = found.as_ref() else { return Ok(()) };
        let (&Body::File(old), &Body::File(pages)) = (&database.body, &log.body) else { return Ok(()) };
        let premises =
            Vec::from_iter(files.all().filter_map(|it| Some((rows.tree().locate(it.ino)?, it.clone()))));
        let _pins = [old, pages].map(|content| site.content().pin(content));
        drop(rows);
        if pages != Content::EMPTY && !self.is_own_log(files, left_by).await {
            return Ok(());
        }

        let dir = premises.first().map_or(Ino::ROOT, |(at, _)| at.dir);
        let Some(recovered) = self.recovered(kind, dir, old, pages).await? else {
            // Its hold is about to end, and another site's version may then take the name.
            return site.note_own_log(database.attrs.uid, log).await.then_some(()).ok_or(Errno::AGAIN);
        };
        let mut calls = Vec::new();
        if let Some(saved) = &recovered {
            site.secure(saved).await.map_err(Cause::errno)?;
            let claim = files.holds_place && matches!(left_by, LeftBy::Program(_));
            calls.push(Call::Save(Save { claim, ..Save::new(database.ino, saved.content, now()) }));
        }
        // The log goes last, since that lets through what other sites have done to the index.
        calls.extend(premises.iter().skip(1).rev().map(|(at, _)| Call::Unlink(at.clone(), None)));
        let unlocked = files.all().map(|file| file.ino).collect();
        let plan = Plan { premises, unlocked, calls, clears_up: true, ..Plan::default() };
        match site.execute(Command::CarryOut { uid: database.attrs.uid, plan }).await {
            Err(Refusal::Call(CallError::Changed)) => Err(Errno::AGAIN),
            _ => Ok(()),
        }
    }
}

/// Has the leader clear up the databases that were open on a node which has died or stopped.
pub(crate) async fn clear_up_after_dead_nodes(shared: Weak<Shared>) {
    loop {
        sleep(TRY_AGAIN_AFTER).await;
        let Some(fs) = shared.upgrade().map(FileSystem) else { continue };
        let site = &fs.0.site;
        if !*site.leading().borrow() {
            continue;
        }
        site.ready().await;
        let held = site.view().tree().held_by(NO_NODE);
        for ino in held {
            let Ok(file) = site.view().stat(ino) else { continue };
            if !fs.is_in_use(ino) && fs.clear_up(ino, LeftBy::DeadNode).await {
                // It can fail only if the file is gone, and its hold with it.
                drop(site.call(file.attrs.uid, Call::Release { ino, node: NO_NODE }).await);
            }
        }
    }
}
