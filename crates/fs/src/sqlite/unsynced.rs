//! Commits that SQLite does not sync, because `synchronous` is below `full`.
//!
//! A node that loses its locks throws staged writes away, though nothing has crashed. And a connection need never unlock. So **the write
//! that makes a commit saves it**: the one after which a log's checksums reach a commit frame, or that voids a journal. The database is saved
//! before a log or journal is voided, and before it is renamed. A log is also saved when its write lock is given up.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use hawser_file_state::Event;
use hawser_model::Content;
use hawser_tree::{Companion, Ino};

use super::index::WRITE_LOCK_BYTE;
use super::wal;
use crate::open::file::{OpenFile, State};
use crate::open::handles::Handle;
use crate::open::stage::Stage;
use crate::{Edit, FileSystem, Result};

/// What an edit of a log or journal means for its database.
#[derive(Default)]
struct Step {
    /// The database that has to do without the file's present bytes from then on.
    voids_for: Option<Ino>,
    commits: bool,
    /// What it writes of a log, whose bytes then say whether it has committed.
    in_log: Option<Range<u64>>,
}

impl FileSystem {
    /// Runs `stage`, which makes a program's `edit` of any file. The caller must not have the turn.
    pub(crate) async fn saving_commits(
        &self,
        handle: &Handle,
        edit: &Edit,
        stage: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let step = self.step_of(handle, edit).await;
        let database = step.voids_for.and_then(|it| self.0.files.get(it));
        if let Some(database) = &database
            && database.state.lock().await.unsaved.is_some()
        {
            self.save_if_written(database, &self.turn_to_save(database).await).await?;
        }
        stage.await?;
        let commits = match step.in_log {
            Some(written) => self.has_committed(&handle.file, written).await,
            None => step.commits,
        };
        if !commits {
            return Ok(());
        }
        self.save_commit(&handle.file).await?;
        // They may have been thrown away just before that.
        handle.file.state.lock().await.abandoned.get(&handle.id).map_or(Ok(()), |error| Err(*error))?;
        if let Some(database) = database.filter(|_| step.commits) {
            self.tell(&database, &database.turn.lock().await, Event::FinishAll).await?;
        }
        Ok(())
    }

    async fn step_of(&self, handle: &Handle, edit: &Edit) -> Step {
        let state = handle.file.state.lock().await;
        if !matches!(Companion::of(&state.item.place.name), Some((Companion::Wal | Companion::Journal, _))) {
            return Step::default();
        }
        let role = self.role_of(&state.item);
        let (voids, commits) = match (role.companion, edit) {
            (Some(Companion::Wal), Edit::Truncate(0) | Edit::Write { offset: 0, .. }) => (true, false),
            (Some(Companion::Journal), Edit::Truncate(0)) => (true, true),
            (Some(Companion::Journal), Edit::Write { offset: 0, data }) if data.iter().all(|it| *it == 0) => {
                (true, true)
            }
            _ => (false, false),
        };
        let writes_log = role.companion == Some(Companion::Wal) && matches!(edit, Edit::Write { .. });
        Step {
            voids_for: role.database.filter(|_| voids),
            commits,
            in_log: writes_log.then(|| edit.range(0)),
        }
    }

    /// Whether what has just been `written` to a log has completed a transaction. What cannot be read may have.
    async fn has_committed(&self, log: &OpenFile, written: Range<u64>) -> bool {
        let mut state = log.state.lock().await;
        let (base, size) = (state.base(), state.size());
        let State { unsaved: Some(unsaved), log_dead_end, .. } = &mut *state else { return true };
        let read = |at: Range<u64>| self.read_log(base, &unsaved.stage, at);
        let header = match unsaved.log_header.take() {
            Some((of, header)) if of == base && written.start >= wal::HEADER_BYTES as u64 => Some(header),
            _ => read(0..wal::HEADER_BYTES as u64).await,
        };
        let Some(header) = header else { return true };
        unsaved.log_header = Some((base, header.clone()));
        wal::reaches_commit(&header, size, written, log_dead_end, read).await.unwrap_or(true)
    }

    async fn read_log(&self, base: Content, stage: &Stage, at: Range<u64>) -> Option<Bytes> {
        self.read_staged(base, stage, at.start, (at.end - at.start) as usize).await.ok()?.ok()
    }

    async fn save_commit(&self, file: &OpenFile) -> Result<()> {
        if file.state.lock().await.unsaved.is_none() {
            return Ok(());
        }
        self.save_if_written(file, &self.turn_to_save(file).await).await
    }

    /// Call it before `range` of `file` is unlocked. If that ends a transaction in a log, this saves the log.
    pub(crate) async fn save_log_behind(&self, file: &OpenFile, range: &RangeInclusive<u64>) -> Result<()> {
        if *range != (WRITE_LOCK_BYTE..=WRITE_LOCK_BYTE) {
            return Ok(());
        }
        let state = file.state.lock().await;
        let database = state.index.as_ref().and(state.database);
        drop(state);
        let Some(wal) = database.and_then(|it| self.open_companion(it, Companion::Wal)) else {
            return Ok(());
        };
        self.save_commit(&wal).await
    }

    /// Whoever asks for a save, a database's new pages must not be durable before the journal that undoes them.
    pub(crate) fn journal_to_save_first(&self, state: &State) -> Option<Arc<OpenFile>> {
        self.open_companion(state.database.filter(|_| state.is_database_itself())?, Companion::Journal)
    }

    /// Saves a database after what could repair it. It cannot change in between.
    pub(crate) async fn save_with_companions(&self, database: &OpenFile) -> Result<()> {
        let turn = self.turn_to_save(database).await;
        for kind in [Companion::Journal, Companion::Wal] {
            if let Some(companion) = self.open_companion(database.ino, kind) {
                self.save_if_written(&companion, &companion.turn.lock().await).await?;
            }
        }
        self.save_if_written(database, &turn).await
    }

    pub(super) fn open_companion(&self, database: Ino, kind: Companion) -> Option<Arc<OpenFile>> {
        let rows = self.0.site.view();
        let place = rows.tree().shown_place(&rows.stat(database).ok()?)?;
        self.0.files.get(rows.tree().companion_of(&place, kind)?.ino)
    }
}
