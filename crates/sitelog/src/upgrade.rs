//! Commands that an earlier release logged.
//!
//! **What one release has applied is never sent to another node as commands.** A command may do something else in a later
//! release, so at its first start that release drops all that it has applied from the log, and then marks the log as its own.
//!
//! For example, a node is down for a day, and its site is upgraded meanwhile. Nobody has that day's commands any more, so the
//! node is sent a snapshot.

use std::{fs, io};

use crate::node::Node;
use crate::wal::{Record, sync_dir};

/// Raise the number in every release in which a command does something else than before.
const MARK: &str = "commands-2";

impl Node {
    /// Runs before Raft starts, on a log that continues from what has been applied.
    pub async fn drop_earlier_releases_commands(&self) -> io::Result<()> {
        let dir = self.config.dir.clone();
        if dir.join(MARK).try_exists()? {
            return Ok(());
        }
        let applied = self.machine.progress.borrow().applied;
        let purged = self.store.log().head.purged;
        if let Some(applied) = applied.filter(|_| applied > purged) {
            // A full disk must not keep the node from serving. Its next start tries again.
            if !self.machine.can_sync().await {
                return Ok(());
            }
            self.machine.sync().await?;
            self.store.write(vec![Record::Purge(applied)]).await?;
        }
        let mark = move || fs::File::create(dir.join(MARK)).and_then(|_| sync_dir(&dir));
        if let Err(error) = tokio::task::spawn_blocking(mark).await? {
            tracing::warn!("cannot mark the site log as this release's: {error}");
        }
        Ok(())
    }
}
