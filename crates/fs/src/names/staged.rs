//! What a rename or a delete means for a file's staged writes.
//!
//! **A name moves only with its bytes**, so they are saved before the file is renamed. And a file that is removed takes with it
//! only the writes that its remover could have read, or that came later. Any other brings it back.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use hawser_model::{Body, Content};
use hawser_replica::Command;
use hawser_site::{Role, Site};
use hawser_tree::{At, Ino, is_lock_name};

use crate::callers::process::lineage;
use crate::open::file::{OpenFile, State};
use crate::open::progress::SAVE_AFTER;
use crate::{Caller, Errno, FileSystem, Result, ToSave};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

/// A node that has failed to save for this long, and does not count as down, is waiting for room.
const SILENCE_SHOWS_WITHIN: Duration = Duration::from_secs(4);

/// How an open file has lost its name. Each field is one of its numbers, since a save may bring it back under a greater one.
#[derive(Default)]
pub(crate) struct Removal {
    by_any_node: AtomicU64,
    /// Set already while the call is under way.
    by_this_node: AtomicU64,
}

impl OpenFile {
    pub fn mark_unlinked(&self, number: Ino) {
        self.removal.by_any_node.fetch_max(number.0, SeqCst);
    }

    /// Whether a call at this site is known to have deleted or replaced it.
    fn is_removed(&self, site: &Site, state: &State) -> bool {
        let number = state.item.ino;
        let is_marked = self.removal.by_any_node.load(SeqCst) == number.0;
        // A stale editor that deletes a file and makes it anew brings it back, as a conflict copy.
        (is_marked || !state.shown && site.view().tree().was_unlinked(number))
            && site.view().tree().kept_as(number).is_none()
    }

    /// A database's files are removed under its lock, and a lock file holds nobody's work.
    fn has_writes_unknown_to_remover(&self, state: &State) -> bool {
        state.unsaved.as_ref().is_some_and(|unsaved| unsaved.may_precede_removal)
            && self.removal.by_this_node.load(SeqCst) != state.item.ino.0
            && state.database.is_none()
            && !is_lock_name(&state.item.place.name)
    }

    /// Whether it has been removed, and its next save is to bring it back.
    pub fn outlives_removal(&self, site: &Site, state: &State) -> bool {
        self.is_removed(site, state) && self.has_writes_unknown_to_remover(state)
    }

    /// Whether it has been removed for good, so that saves have nowhere to go.
    pub fn is_unlinked(&self, site: &Site, state: &State) -> bool {
        self.is_removed(site, state) && !self.has_writes_unknown_to_remover(state)
    }

    /// Whether a write that is made now comes before any removal.
    pub fn is_linked(&self, site: &Site, state: &State) -> bool {
        !self.is_removed(site, state) && !site.view().tree().was_unlinked(state.item.ino)
    }
}

impl FileSystem {
    /// Runs a `call` that may remove whatever is `at` a name.
    pub(super) async fn removing<T>(&self, at: &At, call: impl Future<Output = T>) -> T {
        let files = self.item_at(at).map_or(Vec::new(), |item| self.open_as(item.ino));
        files.iter().for_each(|(number, file)| file.removal.by_this_node.store(number.0, SeqCst));
        let outcome = call.await;
        for (_, file) in files.iter().filter(|(number, _)| !self.0.site.view().tree().was_unlinked(*number)) {
            file.removal.by_this_node.store(0, SeqCst);
        }
        outcome
    }

    /// `fsync` of a directory: see [`Command::SyncDir`].
    pub async fn sync_dir(&self, caller: Caller, dir: Ino) -> Result<()> {
        let site = &self.0.site;
        let rows = site.fresh().await;
        let successors = self.successors_of(caller, dir);
        if rows.tree().level() < hawser_model::Level::DIRECTORY_SYNCS
            || successors.is_empty() && rows.tree().unsynced_removals(caller.uid, dir).is_empty()
        {
            return Ok(());
        }
        site.execute(Command::SyncDir { uid: caller.uid, dir, successors })
            .await
            .map(drop)
            .map_err(|_| Errno::IO)
    }

    /// The open files that the caller, or a process that started it, has created in place of others in `dir`.
    /// A rewrite may take hours, and must not lose its last whole version to a sync by any other program.
    fn successors_of(&self, caller: Caller, dir: Ino) -> Vec<Ino> {
        let mut made = self.0.handles.those(|it| it.access.truncate && it.uid == caller.uid);
        made.retain(|it| self.0.site.view().tree().follows_unsynced_removal(it.file.ino, dir));
        let lineage = if made.is_empty() { Vec::new() } else { lineage(caller.thread) };
        made.retain(|it| it.process.is_some_and(|by| !by.is_nfs_server() && lineage.contains(&by.pid())));
        made.iter().map(|it| it.file.ino).collect()
    }

    /// What is open here of the file that is shown as `ino`, each under the number that the site knows it by.
    fn open_as(&self, ino: Ino) -> Vec<(Ino, Arc<OpenFile>)> {
        let numbers = self.0.site.view().tree().numbers_of(ino).into_iter();
        let files = |number| self.0.files.saved_as(number).into_iter().map(move |file| (number, file));
        numbers.flat_map(files).collect()
    }

    /// Saves, as unfinished, what programs on this node have written to a file.
    async fn save_written(&self, ino: Ino) -> Result<()> {
        for (_, file) in self.open_as(ino) {
            let database = file.state.lock().await.database;
            if let Some(database) = database.and_then(|it| self.0.files.get(it)) {
                self.save_with_companions(&database).await?;
            } else if database.is_none() {
                self.collect_mapped_pages(&file).await;
                if file.state.lock().await.unsaved.is_some() {
                    self.save_unless_refused(&file, &self.turn_to_save(&file).await).await?;
                }
            }
        }
        Ok(())
    }

    /// The same, for another node that is about to rename the file. If that fails, the file is held.
    pub(crate) async fn save_staged(&self, ino: Ino) -> Result<()> {
        let Err(error) = self.save_written(ino).await else { return Ok(()) };
        for (_, file) in self.open_as(ino) {
            self.hold_for_unsaved(&file, &file.turn.lock().await).await?;
        }
        Err(error)
    }

    /// Call it before the file at `from` takes the name `to`.
    pub(super) async fn bring_bytes_along(&self, caller: Caller, from: &At, to: &At) -> Result<()> {
        let Some(file) = self.item_at(from).filter(|it| !it.body.is_directory()) else { return Ok(()) };
        let (site, ino) = (&self.0.site, file.ino);
        self.note_no_write_under_way(ino);
        // A name that has just been vacated may cease to count while the save looks for room.
        let was_taken = self.follows_another(to);
        if let Err(error) = self.save_written(ino).await
            && (was_taken || self.follows_another(to))
        {
            return Err(error);
        }

        let Some(ask) = self.0.ask_neighbours.get() else { return Ok(()) };
        let (began, writers) = (Instant::now(), || site.view().tree().writers_elsewhere(ino, site.node()));
        // The site does not know who has opened a file again, or has written on after a sync.
        let is_empty = self.item_at(from).is_some_and(|it| it.body == Body::File(Content::EMPTY));
        let is_callers_work = !is_empty && self.has_just_closed(caller, from);
        if !is_callers_work && writers().is_empty() && self.follows_another(to) {
            ask(ToSave::File(ino)).await;
            site.fresh().await;
        }
        while !writers().is_empty() {
            let have_saved = ask(ToSave::File(ino)).await;
            let is_only_created = site.fresh().await.tree().is_only_created(ino);
            let needs_all = self.follows_another(to);
            let is_up = |node| site.nodes().iter().any(|it| it.member.id == node && it.role != Role::Down);
            let is_refused = writers().into_iter().any(|node| !have_saved.contains(&node) && is_up(node));
            let may_go = match is_only_created {
                true => !needs_all && is_refused && began.elapsed() > SILENCE_SHOWS_WITHIN,
                false => !needs_all || !is_refused,
            };
            // By then a node has saved of its own accord, or has been given up.
            if may_go || began.elapsed() > 2 * SAVE_AFTER {
                return if may_go || !needs_all { Ok(()) } else { Err(Errno::BUSY) };
            }
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
        }
        Ok(())
    }

    /// Whether a file that takes that name would pass for the next version of another.
    fn follows_another(&self, to: &At) -> bool {
        let rows = self.0.site.view();
        rows.tree().is_or_was_just_taken(to) || rows.tree().was_just_left_by_new_file(to)
    }
}
