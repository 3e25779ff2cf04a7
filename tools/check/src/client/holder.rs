//! A program that edits a document under its lock, while other sites' versions keep arriving.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use rustix::fs::{FlockOperation::NonBlockingLockExclusive, flock};
use rustix::io::Errno;

use super::content::{Content, recognise};
use super::session::{Loaded, Session};
use crate::history::{Held, Op, Outcome, Pattern};
use crate::layout::{LOCKED_DOCUMENTS, locked_document};

/// Returns the mean pause after it, in ms.
pub fn step(session: &mut Session) -> u64 {
    let path = locked_document(session.rng.random_range(0..LOCKED_DOCUMENTS));
    let (clock, length) = (session.post.clock, Duration::from_millis(session.rng.random_range(0..1500)));
    let (asked, mut loaded) = (session.now(), None);
    session.call(Op::Hold(path.clone()), |top| {
        let path = top.join(&path);
        let mut file = File::options().read(true).write(true).open(&path)?;
        flock(&file, NonBlockingLockExclusive)?;
        // As on any file system, the file may have been replaced between the open and the lock.
        if file.metadata()?.ino() != fs::metadata(&path)?.ino() {
            return Err(Errno::AGAIN.into());
        }
        let (from, mut bytes, mut later) = (clock.now(), Vec::new(), Vec::new());
        file.read_to_end(&mut bytes)?;
        sleep(length);
        let mut again = File::open(&path)?;
        again.read_to_end(&mut later)?;
        let was_shared = flock(&again, NonBlockingLockExclusive).is_ok();
        let seen = [recognise(&bytes), recognise(&later)];
        loaded = Some(Loaded { seen: seen[0], bytes, handle: Some(file), locked: Some(asked) });
        Ok(Outcome::Held(Held { from, to: clock.now(), seen, was_shared }))
    });
    if let Some(loaded) = loaded.filter(|_| session.rng.random()) {
        let content = Content::edited(&mut session.rng, &loaded.bytes);
        session.save(&path, Some(loaded), &content, Pattern::Patch);
    }
    1200
}
