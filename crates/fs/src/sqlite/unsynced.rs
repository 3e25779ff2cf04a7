//! Commits that SQLite does not sync, because `synchronous` is below `full`.
//!
//! A node that loses its locks throws staged writes away, though nothing has crashed. And a connection need never unlock. So **the write
//! that makes a commit saves it**: the one that ends a commit frame in a log, or that voids a journal. The database is saved
//! before a log or journal is voided, and before it is renamed. A log is also saved when its write lock is given up.

use std::ops::RangeInclusive;
use std::sync::Arc;

use hawser_tree::{Companion, Ino};

use super::index::WRITE_LOCK_BYTE;
use super::pages::{Pages, word};
use super::wal::FRAME_HEADER_BYTES;
use crate::open::file::OpenFile;
use crate::open::handles::Handle;
use crate::open::save::Turn;
use crate::{Edit, FileSystem, Result};

/// Whether a write to a log completes a commit `frame`. SQLite writes a frame's header and its page apart.
/// After a transaction that wrote a page twice, the headers are written again, with their checksums.
fn ends_commit(frame: &mut Option<u64>, offset: u64, data: &[u8]) -> bool {
    if data.len() != FRAME_HEADER_BYTES {
        let page = frame.map(|header| header + FRAME_HEADER_BYTES as u64).filter(|page| *page <= offset);
        return page.is_some_and(|page| Pages::is_size(offset + data.len() as u64 - page));
    }
    if word(data, 1) > 0 {
        return frame.replace(offset) == Some(offset);
    }
    frame.take_if(|header| *header <= offset);
    false
}

/// What an edit of a log or journal means for its database.
#[derive(Default)]
struct Step {
    /// The database that has to do without the file's present bytes from then on.
    voids_for: Option<Ino>,
    commits: bool,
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
        if !step.commits {
            return Ok(());
        }
        self.save_commit(&handle.file).await?;
        // They may have been thrown away just before that.
        handle.file.state.lock().await.abandoned.get(&handle.id).map_or(Ok(()), |error| Err(*error))?;
        if let Some(database) = database {
            self.call_whole(&database, &database.turn.lock().await).await;
        }
        Ok(())
    }

    async fn step_of(&self, handle: &Handle, edit: &Edit) -> Step {
        let state = handle.file.state.lock().await;
        if !matches!(Companion::of(&state.item.place.name), Some((Companion::Wal | Companion::Journal, _))) {
            return Step::default();
        }
        let (role, frame) = (self.role_of(&state.item), &mut handle.habit.lock().commit_frame);
        let (voids, commits) = match (role.companion, edit) {
            (Some(Companion::Wal), Edit::Truncate(0) | Edit::Write { offset: 0, .. }) => {
                *frame = None;
                (true, false)
            }
            (Some(Companion::Wal), Edit::Write { offset, data }) => {
                (false, ends_commit(frame, *offset, data))
            }
            (Some(Companion::Journal), Edit::Truncate(0)) => (true, true),
            (Some(Companion::Journal), Edit::Write { offset: 0, data }) if data.iter().all(|it| *it == 0) => {
                (true, true)
            }
            _ => (false, false),
        };
        Step { voids_for: role.database.filter(|_| voids), commits }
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

    /// Call it before any save. Whoever asks for that, a database's new pages must not be durable before the journal that undoes them.
    pub(crate) async fn save_journal_of(&self, file: &OpenFile, _: &Turn<'_>) -> Result<()> {
        let state = file.state.lock().await;
        let database = state.database.filter(|_| state.is_database_itself() && state.unsaved.is_some());
        drop(state);
        let Some(journal) = database.and_then(|it| self.open_companion(it, Companion::Journal)) else {
            return Ok(());
        };
        Box::pin(self.save_if_written(&journal, &journal.turn.lock().await)).await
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
