//! A disk that the administrator has promised not to put back unannounced.
//!
//! **While the mark exists, the log's files hold all that this node has ever acknowledged, or it knows that they do
//! not.** The mark is made only once the node has caught up. From then on every entry is synced and mirrored, as on a
//! site's only node. Whoever puts an old copy back [removes the mark](distrust_disk).
//!
//! For example, three marked nodes lose power, and one never starts again. The other two have forgotten nothing, so
//! they elect a leader as in plain Raft. `journal/blackout.md` says why no node can know that without the promise.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::{fs, io};

use crate::admission::Standing;
use crate::node::Node;
use crate::wal::sync_dir;

const MARK: &str = "trusted";

pub(crate) fn is_marked(dir: &Path) -> io::Result<bool> {
    dir.join(MARK).try_exists()
}

/// Says that the log in `dir`, which is not running, may be an old copy.
pub fn distrust_disk(dir: &Path) -> io::Result<()> {
    match fs::remove_file(dir.join(MARK)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| sync_dir(dir)),
    }
}

pub(crate) fn mark(dir: &Path) -> io::Result<()> {
    fs::File::create(dir.join(MARK))?.sync_all()?;
    sync_dir(dir)
}

impl Node {
    /// See [`SiteLog::trust_disk`](crate::SiteLog::trust_disk).
    pub async fn trust_disk(&self, trusts: bool) -> io::Result<()> {
        let is_too_early = trusts && self.standing() != Standing::Trusted;
        if is_too_early || trusts == self.is_marked.load(Ordering::Relaxed) {
            return Ok(());
        }
        let dir = self.config.dir.clone();
        if trusts {
            self.store.writer().keep_all(true);
            self.store.write(Vec::new()).await?;
            tokio::task::spawn_blocking(move || mark(&dir)).await??;
        } else {
            tokio::task::spawn_blocking(move || distrust_disk(&dir).and_then(|()| sync_dir(&dir))).await??;
            self.store.writer().keep_all(false);
        }
        self.is_marked.store(trusts, Ordering::Relaxed);
        Ok(())
    }
}
