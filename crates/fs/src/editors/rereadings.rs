//! Tells an editor's reload from the reading that it does to make a backup.
//!
//! A process that knew an earlier version reads another site's newer one. Only what it then does with the bytes says why.
//! So the reading is reviewed when the process next opens the file to read it, or is about to replace or remove it:
//!
//! - the thread that read them has copied them to another file, which it is not working on: it still has the earlier version, and its save leaves a copy;
//! - it has written enough outside the mount to have done so, or that cannot be known: its save leaves a record;
//! - otherwise the reading stands.

use hawser_model::{Body, Content, Seen};
use hawser_tree::{Basis, Item};

use crate::FileSystem;
use crate::callers::inquiry::Inquiry;
use crate::callers::outputs::Outputs;
use crate::callers::process::Process;
use crate::editors::{Address, Editor, Sighting, guess};
use crate::open::handles::Handle;
use crate::recent::Recent;

/// How many readings can wait for their review.
const UNREVIEWED: usize = 1 << 16;

struct Rereading {
    earlier: Sighting,
    content: Content,
    thread: u32,
    /// As the reading began.
    outputs: Option<Outputs>,
    /// Whether the thread had written as many bytes when the file was closed. By the review it may have ended, or left the saving to another.
    was_written_at_close: Option<bool>,
}

pub(crate) struct Rereadings {
    unreviewed: Recent<(Process, Seen), Box<Rereading>>,
    /// Whether the process has since saved those very bytes in the tree.
    is_copied: Recent<(Process, Content), bool>,
    /// How much each of those processes has written to the mount.
    written: Recent<Process, u64>,
}

impl Rereadings {
    pub fn new() -> Self {
        Self {
            unreviewed: Recent::new(UNREVIEWED),
            is_copied: Recent::new(UNREVIEWED),
            written: Recent::new(UNREVIEWED),
        }
    }

    pub fn note_written(&mut self, process: Process, bytes: u64) {
        self.written.get_mut(&process).into_iter().for_each(|written| *written += bytes);
    }

    pub fn note_saved(&mut self, process: Process, content: Content) {
        self.is_copied.get_mut(&(process, content)).into_iter().for_each(|is_copied| *is_copied = true);
    }
}

impl FileSystem {
    /// Call it before `editor` reads the first bytes of `file`, which `thread` has opened.
    pub(super) async fn begin_rereading(&self, editor: Editor, thread: u32, name: Address, file: &Item) {
        let earlier = {
            let editors = self.0.editors.lock();
            // A process that saved this very version has no earlier one, whatever it reads it for.
            let is_own = editors.processes.has_saved(editor.process, name, file.seen);
            editors.sighting(editor, name).filter(|it| !is_own && !it.is_first_look_at(file.seen))
        };
        if let (Some(earlier), &Body::File(content)) = (earlier, &file.body)
            && self.0.site.view().tree().may_hold_foreign_work(file)
        {
            let outputs = self.outputs_of(editor.process, thread).await;
            let Rereadings { unreviewed, is_copied, .. } = &mut self.0.editors.lock().rereadings;
            let rereading = Rereading { earlier, content, thread, outputs, was_written_at_close: None };
            unreviewed.insert((editor.process, file.seen), rereading.into());
            is_copied.insert((editor.process, content), false);
        }
    }

    /// Call it when a descriptor of `handle` is closed.
    pub(crate) async fn end_rereading(&self, handle: &Handle) {
        let may_be_for_backup = |(editor, name): (Editor, Address)| {
            let editors = self.0.editors.lock();
            let key = (editor.process, editors.sighting(editor, name)?.basis.seen);
            let it = editors.rereadings.unreviewed.get(&key).filter(|it| it.thread == handle.thread)?;
            (it.was_written_at_close.is_none() && !it.outputs.as_ref()?.empty.is_empty()).then_some(key)
        };
        if let Some(key) = handle.editor().zip(handle.name()).and_then(may_be_for_backup)
            && let Some(now) = self.outputs_of(key.0, handle.thread).await
            && let Some(rereading) = self.0.editors.lock().rereadings.unreviewed.get_mut(&key)
        {
            let has_written = |before| has_thread_written(rereading.content.size, before, &now);
            rereading.was_written_at_close = rereading.outputs.as_ref().map(has_written);
        }
    }

    /// Reviews what `editor` last read under `name`. Returns its basis, if that has changed.
    pub(crate) async fn review_rereading(&self, editor: Editor, name: Address) -> Option<Basis> {
        let (process, now) = (editor.process, self.0.editors.lock().sighting(editor, name)?);
        let Rereading { earlier, content, thread, outputs, was_written_at_close } =
            *self.0.editors.lock().rereadings.unreviewed.remove(&(process, now.basis.seen))?;
        let is_copied = self.0.editors.lock().rereadings.is_copied.get(&(process, content)) == Some(&true);
        let unproven = Sighting { basis: guess(now.basis.seen), ..now };
        let sighting = match outputs.zip(self.outputs_of(process, thread).await) {
            _ if is_copied => earlier,
            Some((before, after)) => {
                let written = after.bytes.saturating_sub(before.bytes);
                // Another thread's new file is no backup of this reading.
                let is_by_reader =
                    was_written_at_close == Some(true) || has_thread_written(content.size, &before, &after);
                let backups = Vec::from_iter(before.empty.iter().filter(|it| !after.worked_on.contains(it)));
                // As a lock file is.
                let is_too_small =
                    |file| after.sizes.iter().any(|(it, size)| it == file && *size < content.size);
                match (written >= content.size, !backups.is_empty()) {
                    (true, true) if is_by_reader && !backups.into_iter().all(is_too_small) => earlier,
                    (true, _) => unproven,
                    // It may be compressed.
                    (false, true) if written > 0 => unproven,
                    (false, _) => return None,
                }
            }
            None => unproven,
        };
        self.0.editors.lock().note(editor, name, sighting);
        Some(sighting.basis)
    }

    /// Without what it has written to the mount. A server's say nothing of its clients.
    async fn outputs_of(&self, process: Process, thread: u32) -> Option<Outputs> {
        if process.is_samba() || process.is_nfs_server() {
            return None;
        }
        let all: Outputs =
            self.look_at_process(|device| Inquiry::Outputs { pid: process.pid(), thread, device }).await?;
        let written = &mut self.0.editors.lock().rereadings.written;
        let here = written.get(&process).copied().unwrap_or_default();
        written.insert(process, here);
        // Other threads may have written more there than this one has at all. Only differences count.
        let threads_bytes = all.threads_bytes.map(|bytes| bytes.wrapping_sub(here));
        Some(Outputs { bytes: all.bytes.saturating_sub(here), threads_bytes, ..all })
    }
}

fn has_thread_written(bytes: u64, before: &Outputs, after: &Outputs) -> bool {
    let counts = before.threads_bytes.zip(after.threads_bytes);
    counts.is_some_and(|(before, after)| after.wrapping_sub(before).cast_signed() >= bytes.cast_signed())
}
