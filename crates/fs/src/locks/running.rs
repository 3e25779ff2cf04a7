//! A file cannot be run and written at once. Linux does not see to that where the [gate](crate::gate) stops reads,
//! and knows nothing of the site's other nodes.

use std::sync::atomic::Ordering;

use hawser_site::{Family, Lock, Mode, Site};
use hawser_tree::Ino;
use tokio::runtime::Handle as Runtime;
use tokio::time::Instant;

use crate::open::file::OpenFile;
use crate::open::handles::{Handle, LAST_RELEASE_WITHIN};
use crate::{Access, Errno, FileSystem, Result};

/// Tells the other nodes that a file is being run here, until it is dropped.
pub(crate) struct Running {
    site: Site,
    runtime: Runtime,
    file: Ino,
    owner: u64,
}

impl Drop for Running {
    fn drop(&mut self) {
        let (site, file, owner) = (self.site.clone(), self.file, self.owner);
        self.runtime.spawn(async move { site.unlock(file, Family::Running, owner, 0..=0).await });
    }
}

impl FileSystem {
    /// Fails with `ETXTBSY` for a writer of a file that runs on any node, or for running one that is being written on this node.
    pub(crate) async fn check_not_busy(&self, file: &OpenFile, access: Access) -> Result<()> {
        let was_run = file.was_run.fetch_or(access.execute, Ordering::Relaxed);
        if !(access.execute || access.write || access.truncate) {
            return Ok(());
        }
        let is_in_the_way = |other: &Handle| {
            other.file.ino == file.ino
                && if access.execute { other.access.write } else { other.access.execute }
        };
        let is_busy = || {
            (access.execute || was_run) && !self.0.handles.those(is_in_the_way).is_empty()
                || !access.execute && self.0.site.is_locked_elsewhere(file.ino, Family::Running)
        };
        let until = Instant::now() + LAST_RELEASE_WITHIN;
        while is_busy() {
            if Instant::now() > until {
                return Err(Errno::TXTBSY);
            }
            tokio::time::sleep(LAST_RELEASE_WITHIN / 200).await;
        }
        Ok(())
    }

    /// Once this returns, no other node opens the file for writing.
    pub(crate) async fn announce_running(&self, file: Ino, uid: u32) -> Running {
        let (site, owner) = (self.0.site.clone(), rand::random());
        let (family, mode) = (Family::Running, Mode::Shared);
        // It is only ever shared, so nothing is in its way.
        let _ =
            site.try_lock(Lock { file, place: None, family, owner, pid: 0, uid, range: 0..=0, mode }).await;
        let running = Running { site, runtime: Runtime::current(), file, owner };
        running.site.settle().await;
        running
    }
}
