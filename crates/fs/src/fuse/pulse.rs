//! Tells the gate's [sentry](crate::gate::sentry) that the node is running, and of which files the kernel has pages.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use hawser_tree::Ino;
use tokio::sync::Mutex;

use crate::gate::sentry::{Beat, Paged};
use crate::open::file::OpenFile;
use crate::{FileSystem, Gate};

/// A third of the silence at which the sentry acts.
const BEAT_EVERY: Duration = Duration::from_millis(50);

/// How programs and libraries begin.
const ELF_MAGIC: &[u8] = b"\x7fELF";

pub(super) struct Pulse {
    fs: FileSystem,
    gate: Arc<Gate>,
    /// The files that the sentry knows, each with whether it is code. It is locked until the sentry has been told of any change.
    told: Mutex<BTreeMap<Ino, Arc<OnceLock<bool>>>>,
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
        if let Entry::Vacant(entry) = told.entry(file) {
            entry.insert(self.look_for_code(file));
            self.tell(Beat::OneMore(file)).await;
        }
    }

    async fn keep_beating(pulse: Weak<Self>) {
        while let Some(pulse) = pulse.upgrade() {
            let mut told = pulse.told.lock().await;
            let all = if pulse.fs.has_neighbours() { outdatable(&pulse.fs) } else { Vec::new() };
            if !all.is_empty() || !told.is_empty() {
                let known = |file| (file, told.remove(&file).unwrap_or_else(|| pulse.look_for_code(file)));
                *told = all.into_iter().map(known).collect();
                let all = told.iter().map(|(&file, it)| Paged { file, is_code: it.get() == Some(&true) });
                pulse.tell(Beat::All(all.collect())).await;
            }
            drop(told);
            tokio::time::sleep(BEAT_EVERY).await;
        }
    }

    /// The answer comes later, since no beat may wait for a read.
    fn look_for_code(&self, file: Ino) -> Arc<OnceLock<bool>> {
        let (fs, is_code) = (self.fs.clone(), Arc::new(OnceLock::new()));
        let answer = is_code.clone();
        tokio::spawn(async move {
            let base = fs.0.files.get(file)?.state.lock().await.base();
            let start = fs.0.site.read(base, 0, base.size.min(ELF_MAGIC.len() as u64) as usize).await.ok()?;
            answer.set(start == ELF_MAGIC).ok()
        });
        is_code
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
