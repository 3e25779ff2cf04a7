//! Logs and journals that reach other sites: those that are copied in, and those that a killed program has left for good.
//!
//! Each gets a [note](hawser_tree::LogNote) of the version beside it, and the tree shows it only beside that.
//! **SQLite is told that a database is busy while it would misjudge one.**

use std::sync::atomic::Ordering::Relaxed;

use super::outdated::begins_use;
use crate::open::handles::Handle;
use crate::{FileSystem, LockRequest};

impl FileSystem {
    /// Call it once a close has saved a file.
    pub(crate) async fn note_log_at_close(&self, handle: &Handle) {
        if !handle.locks_database.load(Relaxed) {
            let file = handle.file.state.lock().await.item.clone();
            self.0.site.note_logs(handle.uid, &file).await;
        }
    }

    /// Whether `request` is SQLite's first, and must be refused for that reason.
    pub(crate) fn would_misjudge_log(&self, handle: &Handle, request: &LockRequest) -> bool {
        begins_use(request) && {
            let (rows, ino) = (self.0.site.view(), handle.file.ino);
            rows.tree().has_wrong_log(ino) || rows.tree().is_undecided(ino)
        }
    }
}
