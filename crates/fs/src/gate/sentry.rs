//! The *sentry* has the kernel drop the pages of mappings when the node's [pulse](crate::fuse::pulse) stops.
//!
//! The processor reads those pages without asking anybody, so while the node is paused they would miss other nodes' saves.
//! Once they are gone, a read of them waits for the node. A false alarm costs only the time to read them again.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use hawser_tree::Ino;
use rustix::fs::makedev;
use serde::{Deserialize, Serialize};

use super::Device;
use super::reads::borrow;
use crate::fuse::connection::hold_namespace;
use crate::fuse::watchdog::abort_switch;

/// Half of the time for which a save waits for a silent node. The other half is for dropping the pages.
const SILENCE: Duration = Duration::from_millis(150);

/// To drop a page that is being read or written waits for the node, and holds up the other files of that thread.
const DROPPING_THREADS: usize = 64;

/// The node is running, and the kernel has pages of these files.
#[derive(Serialize, Deserialize)]
pub(crate) enum Beat {
    All(Vec<Ino>),
    OneMore(Ino),
}

pub(super) struct Sentry {
    beats: mpsc::Sender<Beat>,
    abort: File,
}

impl Sentry {
    /// `queue` is the node's descriptor for `/dev/fuse`.
    pub fn start(device: Device, queue: i32) -> io::Result<Self> {
        let (abort, (beats, heard)) = (abort_switch(device)?, mpsc::channel());
        let node = rustix::process::getppid().ok_or(io::ErrorKind::NotFound)?.as_raw_nonzero().get();
        let open_queue = move || {
            let queue = File::from(borrow(node, queue)?);
            let found = queue.metadata()?;
            // The node is not root, and must not have root write anywhere else.
            let is_fuse = found.file_type().is_char_device() && found.rdev() == makedev(10, 229);
            if is_fuse { Ok(queue) } else { Err(io::Error::from(io::ErrorKind::InvalidInput)) }
        };
        open_queue().and_then(|_| hold_namespace())?;
        let watch = move || {
            // It is for this thread and those that it starts. Failing that, they may be late on a busy machine.
            let _ = rustix::process::setpriority_process(None, -20);
            let mut files = Vec::new();
            loop {
                match heard.recv_timeout(if files.is_empty() { Duration::MAX } else { SILENCE }) {
                    Ok(Beat::All(all)) => files = all,
                    Ok(Beat::OneMore(file)) => files.push(file),
                    // It fails if the node has ended.
                    Err(RecvTimeoutError::Timeout) => {
                        let files = std::mem::take(&mut files);
                        let _ = open_queue().and_then(|queue| drop_pages(queue, &files));
                    }
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        };
        thread::Builder::new().name("sentry".into()).spawn(watch)?;
        Ok(Self { beats, abort })
    }

    pub fn hear(&self, beat: Beat) {
        drop(self.beats.send(beat))
    }

    /// For when the node has ended. A thread that waited for it would keep the mount open, and so wait for ever.
    pub fn end_waits(&self) {
        // It fails only if the mount is gone.
        let _ = (&self.abort).write_all(b"1");
    }
}

fn drop_pages(queue: File, files: &[Ino]) -> io::Result<()> {
    let queue = Arc::new(queue);
    for share in files.chunks(files.len().div_ceil(DROPPING_THREADS)) {
        let (share, queue) = (share.to_vec(), queue.clone());
        // It fails only if the file or the mount is gone.
        thread::Builder::new()
            .spawn(move || share.iter().for_each(|file| _ = (&*queue).write(&notice(*file))))?;
    }
    Ok(())
}

/// `FUSE_NOTIFY_INVAL_INODE` for all of a file: its length and code, no request's number, the inode, and an open range from 0.
fn notice(file: Ino) -> Vec<u8> {
    [&40u32.to_ne_bytes()[..], &2i32.to_ne_bytes(), &[0; 8], &file.0.to_ne_bytes(), &[0; 16]].concat()
}
