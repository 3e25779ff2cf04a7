//! Commits that SQLite does not sync, because `synchronous` is below `full`.
//!
//! A node that loses its locks throws staged writes away, though nothing has crashed. So a log is saved when its write lock
//! is given up, and a database before it is renamed.

use std::ops::RangeInclusive;
use std::sync::Arc;

use hawser_tree::{Companion, Ino};

use super::index::WRITE_LOCK_BYTE;
use crate::open::file::OpenFile;
use crate::{FileSystem, Result};

impl FileSystem {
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
        if wal.state.lock().await.unsaved.is_none() || wal.is_kept().await {
            return Ok(());
        }
        let saved = self.save_if_written(&wal, &self.turn_to_save(&wal).await).await;
        if wal.is_kept().await { Ok(()) } else { saved }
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
