//! Has the kernel move a directory that it keeps under the wrong parent, so that `..` is right for whoever stands in it.
//!
//! The node looks the new path up on its own mount, and answers that lookup alone with the [id](super::node_ids) that
//! the kernel has. Unlike a program's call, this one can be tried again until the kernel gets its locks.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fuser::INodeNo;
use hawser_site::Site;
use hawser_tree::Ino;
use parking_lot::Mutex;

use super::cache::look_up;
use super::errands::{Errand, beneath};
use super::node_ids::{Directories, ino};
use crate::Gate;
use crate::callers::process::is_idle;

/// The kernel gets its locks only while no call is changing the old parent. After the quick tries the move is overdue.
const QUICK_TRIES: usize = 200;
const QUICK_PAUSE: Duration = Duration::from_millis(25);
const SLOW_TRIES: usize = 100_000;
const SLOW_PAUSE: Duration = Duration::from_millis(250);

/// How long a thread that has been answered may wait for a processor. One that is hidden is taken to get one soon.
const LONGEST_QUEUEING: Duration = Duration::from_secs(2);
const USUAL_QUEUEING: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(super) struct Mover {
    pub site: Site,
    pub mountpoint: PathBuf,
    /// Set if this node has given up root.
    pub gate: Option<Arc<Gate>>,
    pub directories: Arc<Mutex<Directories>>,
}

impl Mover {
    pub fn run_errand(&self, errand: Errand) -> impl Future<Output = io::Result<bool>> + use<> {
        let (mountpoint, gate) = (self.mountpoint.clone(), self.gate.clone());
        hawser_site::blocking(move || errand.run(&mountpoint, gate.as_deref()))
    }

    /// Takes the ids of `dir` that the kernel has under the wrong parent. Each must be given to [`Self::run`].
    pub fn take_misplaced(&self, dir: Ino) -> Vec<INodeNo> {
        let ids = self.directories.lock().parents(dir);
        ids.into_iter()
            .filter(|(id, parent)| self.take_if_misplaced(*id, *parent))
            .map(|(id, _)| id)
            .collect()
    }

    fn take_if_misplaced(&self, id: INodeNo, parent: INodeNo) -> bool {
        let rows = self.site.view();
        // Directories that have merged go by one number.
        let number = |id| rows.stat(ino(id)).ok().map(|dir| dir.ino);
        rows.tree().locate(ino(id)).is_some_and(|at| Some(at.dir) != number(parent))
            && self.directories.lock().begin_move(id, parent)
    }

    /// Drops `awaited` once the move is made or overdue.
    pub async fn run(self, id: INodeNo, awaited: impl Send) {
        let (mut ids, mut awaited) = (vec![id], Some(awaited));
        while let Some(id) = ids.pop() {
            let position = self.site.view().position();
            let mut has_moved = self.keep_trying(id, QUICK_TRIES, QUICK_PAUSE).await;
            if has_moved.is_none() {
                self.directories.lock().note_overdue(id);
                drop(awaited.take());
                has_moved = self.keep_trying(id, SLOW_TRIES, SLOW_PAUSE).await;
            }
            self.directories.lock().end_move(id, has_moved == Some(true));
            // It may have moved again.
            if self.site.view().position() != position {
                ids.extend(self.take_misplaced(ino(id)));
            }
        }
    }

    async fn keep_trying(&self, id: INodeNo, tries: usize, pause: Duration) -> Option<bool> {
        for _ in 0..tries {
            let mover = self.clone();
            match hawser_site::blocking(move || mover.try_once(id)).await {
                None => tokio::time::sleep(pause).await,
                has_moved => return has_moved,
            }
        }
        None
    }

    /// Whether the kernel has moved it, or `None` if another try may do better.
    fn try_once(&self, id: INodeNo) -> Option<bool> {
        let rows = self.site.view();
        let path = rows.stat(ino(id)).ok().zip(rows.tree().path(ino(id)));
        drop(rows);
        let Some((dir, path)) = path.filter(|_| self.directories.lock().is_to_be_moved(id)) else {
            return Some(false);
        };
        // A lookup that found it in the old parent would move it back, or fail with `ESTALE`.
        let under_way = self.directories.lock().under_way(id);
        if under_way.into_iter().any(|(thread, answered)| may_yet_act(thread, answered)) {
            return None;
        }
        let mover = OnceLock::new();
        let found = look_up(&beneath(&self.mountpoint, &path), |thread| {
            self.directories.lock().add_mover(*mover.get_or_init(|| thread), id, dir.ino)
        });
        if self.directories.lock().remove_mover(*mover.get()?, found.is_ok()) {
            return Some(true);
        }
        // This node's user may not look there.
        found.is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied).then_some(false)
    }
}

/// For a thread that has asked nothing since. Its call may as well have ended with that lookup.
pub(super) fn may_yet_act(thread: u32, answered: Option<Instant>) -> bool {
    answered.is_none_or(|answered| match is_idle(thread) {
        Some(is_idle) => !is_idle && answered.elapsed() < LONGEST_QUEUEING,
        None => answered.elapsed() < USUAL_QUEUEING,
    })
}
