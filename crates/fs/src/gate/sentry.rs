//! The *sentry* has the kernel drop the pages of mappings when the node's [pulse](crate::fuse::pulse) stops, or the node ends.
//!
//! The processor reads those pages without asking anybody, so they would miss other nodes' saves. Once they are gone, a read
//! of them waits for the node, or fails with it. A false alarm costs only the time to read them again.
//!
//! The kernel takes no such order once the connection has ended. So the sentry keeps that open beyond the node's end, and then aborts it.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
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
use crate::fuse::page_drops;
use crate::fuse::watchdog::abort_switch;

/// Half of the time for which a save waits for a silent node. The other half is for dropping the pages.
const SILENCE: Duration = Duration::from_millis(150);

/// The node is running, and the kernel has pages of these files.
#[derive(Serialize, Deserialize)]
pub(crate) enum Beat {
    All(Vec<Paged>),
    OneMore(Ino),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Paged {
    pub file: Ino,
    /// A program or a library. It keeps its pages when the node ends, so that what runs from the mount outlives a restart.
    pub is_code: bool,
}

/// Two of the node's descriptors.
#[derive(Serialize, Deserialize)]
pub(crate) struct Posts {
    /// For `/dev/fuse`.
    pub queue: i32,
    /// The [watchdog](crate::fuse::watchdog) writes to it when the node begins to end, and waits for it to be closed.
    pub watchdog: i32,
}

enum News {
    Beat(Beat),
    /// The sender is dropped once the connection has been aborted.
    Ended(mpsc::Sender<()>),
}

#[derive(Clone)]
pub(super) struct Sentry(mpsc::Sender<News>);

impl Sentry {
    pub fn start(device: Device, posts: Posts) -> io::Result<Self> {
        let node = rustix::process::getppid().ok_or(io::ErrorKind::NotFound)?.as_raw_nonzero().get();
        let (abort, mut watchdog) = (abort_switch(device)?, File::from(borrow(node, posts.watchdog)?));
        hold_namespace()?;
        let queue = File::from(borrow(node, posts.queue)?);
        let found = queue.metadata()?;
        // The node is not root, and must not have root write anywhere else.
        if !found.file_type().is_char_device() || found.rdev() != makedev(10, 229) {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        let (sender, news) = mpsc::channel();
        thread::Builder::new().name("sentry".into()).spawn(move || watch(&news, queue.into(), abort))?;
        let sentry = Self(sender.clone());
        thread::Builder::new().spawn(move || {
            // If the node has no watchdog, nothing is ever written.
            if watchdog.read_exact(&mut [0]).is_ok() {
                sentry.end_connection()
            }
        })?;
        Ok(Self(sender))
    }

    pub fn hear(&self, beat: Beat) {
        drop(self.0.send(News::Beat(beat)))
    }

    /// For when the node has ended.
    pub fn end_connection(&self) {
        let (done, is_done) = mpsc::channel();
        drop(self.0.send(News::Ended(done)));
        let _ = is_done.recv();
    }
}

fn watch(news: &mpsc::Receiver<News>, queue: Arc<File>, mut abort: File) {
    // It is for this thread and those that it starts. Failing that, they may be late on a busy machine.
    let _ = rustix::process::setpriority_process(None, -20);
    // The list outlasts an alarm: the node may wake, give out pages and die before its next beat.
    let (mut files, mut is_armed) = (Vec::new(), false);
    let _done = loop {
        let heard = news.recv_timeout(if is_armed && !files.is_empty() { SILENCE } else { Duration::MAX });
        is_armed = heard.is_ok();
        match heard {
            Ok(News::Beat(Beat::All(all))) => files = all,
            Ok(News::Beat(Beat::OneMore(file))) => files.push(Paged { file, is_code: false }),
            Err(RecvTimeoutError::Timeout) => drop_pages(&queue, &files),
            Ok(News::Ended(done)) => break Some(done),
            Err(RecvTimeoutError::Disconnected) => break None,
        }
    };
    files.retain(|it| !it.is_code);
    drop_pages(&queue, &files);
    // The threads that are stuck at a page then go on. It fails only if the mount is gone.
    let _ = abort.write_all(b"1");
}

fn drop_pages(queue: &Arc<File>, files: &[Paged]) {
    let (queue, files) = (queue.clone(), Vec::from_iter(files.iter().map(|it| it.file)));
    // It fails only if the file or the mount is gone.
    page_drops::drop_pages(&files, move |file, range| _ = (&*queue).write(&notice(file, range)))
}

/// `FUSE_NOTIFY_INVAL_INODE`: its length and code, no request's number, the inode, and the range's start and length.
fn notice(file: Ino, range: Range<u64>) -> Vec<u8> {
    let body = [0, file.0, range.start, range.end - range.start].map(u64::to_ne_bytes);
    [&40u32.to_ne_bytes()[..], &2i32.to_ne_bytes(), body.as_flattened()].concat()
}

#[test]
fn at_a_nodes_end_only_code_keeps_its_pages() {
    use std::collections::BTreeSet;
    use std::os::fd::OwnedFd;

    let (sender, news) = mpsc::channel();
    let all = [(1, false), (2, true)].map(|(file, is_code)| Paged { file: Ino(file), is_code });
    for beat in [Beat::All(all.into()), Beat::OneMore(Ino(3))] {
        sender.send(News::Beat(beat)).unwrap();
    }
    sender.send(News::Ended(mpsc::channel().0)).unwrap();
    let [(mut kernel, queue), (mut switch, abort)] = [(); 2].map(|()| io::pipe().unwrap());
    let [queue, abort] = [queue, abort].map(|it| File::from(OwnedFd::from(it)));
    thread::spawn(move || watch(&news, queue.into(), abort));
    let mut notices = Vec::new();
    kernel.read_to_end(&mut notices).unwrap();
    let files = notices.chunks(40).map(|it| u64::from_ne_bytes(it[16..24].try_into().unwrap()));
    assert_eq!(BTreeSet::from_iter(files), [1, 3].into());
    assert_eq!(io::read_to_string(&mut switch).unwrap(), "1");
}
