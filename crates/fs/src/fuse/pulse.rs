//! Tells the gate's [sentry](crate::gate::sentry) that the node is running, and of which files the kernel has pages.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use hawser_tree::Ino;
use tokio::sync::Mutex;

use crate::gate::sentry::Beat;
use crate::open::file::OpenFile;
use crate::{FileSystem, Gate};

/// A third of the silence at which the sentry acts.
const BEAT_EVERY: Duration = Duration::from_millis(50);

pub(super) struct Pulse {
    fs: FileSystem,
    gate: Arc<Gate>,
    /// The files that the sentry knows. It is locked until the sentry has been told of any change.
    told: Mutex<BTreeSet<Ino>>,
}

impl Pulse {
    /// It beats until it is dropped.
    pub fn start(fs: FileSystem, gate: Arc<Gate>) -> Arc<Self> {
        let pulse = Arc::new(Self { fs, gate, told: Mutex::default() });
        tokio::spawn(Self::keep_beating(Arc::downgrade(&pulse)));
        pulse
    }

    /// Call it before the kernel is given a page of `file`.
    pub async fn before_paging(&self, file: Ino) {
        if !self.fs.has_neighbours() || !self.fs.0.files.get(file).is_some_and(|it| can_be_outdated(&it)) {
            return;
        }
        let mut told = self.told.lock().await;
        if told.insert(file) {
            self.tell(Beat::OneMore(file)).await;
        }
    }

    async fn keep_beating(pulse: Weak<Self>) {
        while let Some(pulse) = pulse.upgrade() {
            let mut told = pulse.told.lock().await;
            let all = if pulse.fs.has_neighbours() { outdatable(&pulse.fs) } else { Vec::new() };
            if !all.is_empty() || !told.is_empty() {
                *told = all.iter().copied().collect();
                pulse.tell(Beat::All(all)).await;
            }
            drop(told);
            tokio::time::sleep(BEAT_EVERY).await;
        }
    }

    async fn tell(&self, beat: Beat) {
        let gate = self.gate.clone();
        hawser_site::blocking(move || gate.beat(beat)).await
    }
}

/// The files whose pages another node's save would make wrong.
pub(super) fn outdatable(fs: &FileSystem) -> Vec<Ino> {
    fs.0.files.all().iter().filter(|file| can_be_outdated(file)).map(|file| file.ino).collect()
}

/// SQLite's shared index is this node's alone.
fn can_be_outdated(file: &OpenFile) -> bool {
    file.has_pages.load(Relaxed) && !file.state.try_lock().is_ok_and(|state| state.index.is_some())
}
