//! Makes and deletes the log's files on another thread, so that no round waits for that.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::{io, thread};

use hawser_reserve::{Ballast, PIECE_BYTES, is_full};

use super::{path, sync_dir};

/// So that one can be made of a piece of ballast.
pub(super) const SEGMENT_BYTES: usize = PIECE_BYTES as usize;

/// Files are filled in small pieces, or the kernel would cache them in large ones, and go through a whole one for each frame.
pub(super) const CACHED_PIECE_BYTES: usize = 16 << 10;

/// At most one waits for each segment, and two for the next.
enum Job {
    Make(usize, mpsc::Sender<io::Result<File>>),
    Delete(u64),
}

/// The file that is to be the next segment.
pub(super) struct Spare {
    pub path: PathBuf,
    ordered: Option<mpsc::Receiver<io::Result<File>>>,
    maker: Option<(mpsc::Sender<Job>, thread::JoinHandle<()>)>,
}

impl Spare {
    pub fn start(dir: &Path, ballast: Ballast) -> io::Result<Self> {
        let ((jobs, queue), dir, path) = (mpsc::channel(), dir.to_owned(), dir.join("next"));
        let (spare, mut purged) = (path.clone(), Vec::new());
        let thread = thread::Builder::new().name("sitelog-files".into()).spawn(move || {
            for job in queue {
                match job {
                    Job::Make(bytes, made) => drop(made.send(make(&spare, bytes, &ballast))),
                    Job::Delete(segment) => purged.push(segment),
                }
                delete(&dir, &mut purged);
            }
            fs::remove_file(spare).ok();
        })?;
        Ok(Self { path, ordered: None, maker: Some((jobs, thread)) })
    }

    /// Has a segment deleted, after all that were discarded before it.
    pub fn discard(&self, segment: u64) {
        self.send(Job::Delete(segment));
    }

    /// Begins to make the file, unless that is under way or done.
    pub fn prepare(&mut self) {
        if self.ordered.is_none() {
            self.ordered = Some(self.order(SEGMENT_BYTES));
        }
    }

    /// A file of `bytes` durable zeros, at [`Self::path`].
    pub fn take(&mut self, bytes: usize) -> io::Result<File> {
        let ordered = self.ordered.take().filter(|_| bytes == SEGMENT_BYTES);
        ordered.unwrap_or_else(|| self.order(bytes)).recv().map_err(io::Error::other)?
    }

    fn order(&self, bytes: usize) -> mpsc::Receiver<io::Result<File>> {
        let (made, file) = mpsc::channel();
        self.send(Job::Make(bytes, made));
        file
    }

    fn send(&self, job: Job) {
        self.maker.as_ref().and_then(|(jobs, _)| jobs.send(job).ok());
    }
}

impl Drop for Spare {
    fn drop(&mut self) {
        if let Some((jobs, thread)) = self.maker.take() {
            drop(jobs);
            thread.join().ok();
        }
    }
}

fn make(path: &Path, bytes: usize, ballast: &Ballast) -> io::Result<File> {
    match File::create(path).and_then(|file| zeros(file, path, bytes)) {
        // One that is larger than a piece also needs what the disk has left.
        Err(error) if is_full(&error) => zeros(ballast.hand_over(path)?, path, bytes),
        result => result,
    }
}

/// Real zeros, not a hole: later syncs then touch no metadata, and need no free space.
fn zeros(file: File, path: &Path, bytes: usize) -> io::Result<File> {
    const PIECE: [u8; CACHED_PIECE_BYTES] = [0; _];
    let mut pieces = (0..bytes).step_by(PIECE.len());
    let written =
        pieces.try_for_each(|at| file.write_all_at(&PIECE[..PIECE.len().min(bytes - at)], at as u64));
    if let Err(error) = written.and_then(|()| file.sync_all()) {
        fs::remove_file(path).ok();
        return Err(error);
    }
    Ok(file)
}

/// Oldest first, and one at a time, so that a crash leaves no gap.
fn delete(dir: &Path, segments: &mut Vec<u64>) {
    while let Some(&oldest) = segments.first() {
        let removed = fs::remove_file(path(dir, oldest)).or_else(|error| match error.kind() {
            io::ErrorKind::NotFound => Ok(()),
            _ => Err(error),
        });
        if let Err(error) = removed.and_then(|()| sync_dir(dir)) {
            return tracing::warn!("cannot delete an old file of the site log: {error}");
        }
        segments.remove(0);
    }
}
