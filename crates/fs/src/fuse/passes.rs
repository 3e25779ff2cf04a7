//! Spares a program that reads on and on the stop at the [gate](crate::gate).
//!
//! A file may have a *pass* only while every handle that can read it has `O_DIRECT`, which the gate sets. Through such a
//! handle `sendfile` and `splice` come to the node by themselves. `copy_file_range` still goes by the kernel's idea of the
//! size, so the gate ends a pass before this node's lease ends, whatever has become of the node.
//!
//! Say `cat` has made eight reads. The ninth is answered once the gate ignores that file, for up to 100 ms. A server
//! that now opens the file waits until the gate has ended the pass, and its `sendfile` is stopped as ever.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tokio::runtime::Handle as Runtime;

use super::loans::{LEASE_NEEDED, TERM};
use crate::gate::since_boot;
use crate::open::file::OpenFile;
use crate::open::handles::Handle;
use crate::{FileSystem, Gate, HandleId};

/// Getting a pass costs as much as stopping two or three reads.
const READS_BEFORE_PASS: u32 = 8;

/// `/proc` can wait for a process that is in `exec`, and that for this very read.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// One file's pass. It is locked while the gate is being asked about it.
#[derive(Default)]
pub(crate) struct Pass {
    stopped_reads: u32,
    /// By [`since_boot`].
    until: Duration,
    /// [`Passes::endings`] when it was asked for. `None` if it has surely been ended since.
    after: Option<u64>,
}

impl OpenFile {
    pub(super) fn may_have_pass(&self) -> bool {
        !self.pass.try_lock().is_ok_and(|pass| pass.after.is_none())
    }
}

pub(super) struct Passes {
    fs: FileSystem,
    gate: Arc<Gate>,
    runtime: Runtime,
    /// The gate can end passes only all at once.
    endings: AtomicU64,
}

impl Passes {
    pub fn new(fs: FileSystem, gate: Arc<Gate>) -> Arc<Self> {
        Arc::new(Self { fs, gate, runtime: Runtime::current(), endings: 0.into() })
    }

    /// `thread` waits for a read that bypasses the kernel's cache.
    pub async fn note_read(&self, thread: u32, handle: HandleId, is_direct: bool) {
        let Ok(handle) = self.fs.0.handles.get(handle) else { return };
        handle.is_direct.store(is_direct, SeqCst);
        let Ok(mut pass) = handle.file.pass.clone().try_lock_owned() else { return };
        let (now, endings) = (since_boot(), self.endings.load(SeqCst));
        pass.stopped_reads += u32::from(pass.until <= now || pass.after != Some(endings));
        if pass.stopped_reads <= READS_BEFORE_PASS || !self.fs.0.can_bypass.load(SeqCst) {
            return;
        }
        pass.stopped_reads = 0;
        let needs_gate = |it: &Handle| {
            it.file.ino == handle.file.ino
                && it.id != handle.id
                && it.can_read()
                && !it.is_direct.load(SeqCst)
        };
        let may_pass =
            self.fs.0.site.lease_left() >= LEASE_NEEDED && self.fs.0.handles.those(needs_gate).is_empty();
        if !may_pass && is_direct {
            return;
        }
        // Passes end at the same moments, so that none cuts another short.
        pass.until = now + TERM - Duration::from_nanos((now.as_nanos() % TERM.as_nanos()) as u64);
        pass.after = Some(endings);
        let (gate, file) = (self.gate.clone(), handle.file.ino);
        let asking = hawser_site::blocking(move || gate.pass(thread, file, may_pass.then_some(pass.until)));
        drop(tokio::time::timeout(LONGEST_WAIT, asking).await);
    }

    /// Calls `then` once the gate stops reads through a new handle.
    pub fn guard(self: &Arc<Self>, handle: HandleId, then: impl FnOnce() + Send + 'static) {
        match self.fs.0.handles.get(handle) {
            Ok(handle) if handle.can_read() => self.end(&handle.file, then),
            _ => then(),
        }
    }

    /// Calls `then` once any pass that `file` has now is ended.
    pub fn end(self: &Arc<Self>, file: &OpenFile, then: impl FnOnce() + Send + 'static) {
        if !file.may_have_pass() {
            return then();
        }
        let (passes, pass) = (self.clone(), file.pass.clone());
        self.runtime.spawn(async move {
            let mut pass = pass.lock().await;
            if pass.after.take().is_some() {
                let gate = passes.gate.clone();
                hawser_site::blocking(move || gate.end_passes()).await;
                passes.endings.fetch_add(1, SeqCst);
            }
            then()
        });
    }
}
