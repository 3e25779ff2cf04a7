//! The thread that writes the log: everything that is waiting goes into one frame, with one sync.
//!
//! It never gives up. While the disk is full or failing, it keeps the round and tries again, so
//! the node acknowledges nothing, and carries on by itself afterwards.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use hawser_model::codec;
use hawser_reserve::Ballast;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;

use super::mirror::Mirror;
use super::spare::{SEGMENT_BYTES, Spare};
use super::{Files, Head, Opening, Record, Segment, frame, path, sync_dir};
use crate::delay::Delay;

/// A round takes no more jobs once it is this large.
const ROUND_BYTES: usize = 1 << 20;
/// Frames that needed no sync get one after this long without another round.
const SYNC_WHEN_IDLE: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Called once the records are durable. Dropped instead if the writer is closed first.
type Done = Box<dyn FnOnce() + Send>;

/// Whether the log is to have a [`Mirror`] just now.
type NeedsMirror = Box<dyn Fn() -> bool + Send>;

struct Job {
    records: Vec<Record>,
    done: Done,
}

#[derive(Default)]
struct Flags {
    stalled: AtomicBool,
    failing: AtomicBool,
    closed: AtomicBool,
    keeps_all: AtomicBool,
    delay: Delay,
}

pub(crate) struct Writer {
    /// The queue holds only what the log in memory also holds, and so shares its bound.
    running: Mutex<Option<(mpsc::Sender<Job>, thread::JoinHandle<()>)>>,
    flags: Arc<Flags>,
}

impl Writer {
    /// Carries on after `files`, whose records add up to `head`.
    pub fn start(
        dir: &Path,
        head: Head,
        files: Files,
        ballast: Ballast,
        needs_mirror: NeedsMirror,
    ) -> io::Result<Self> {
        let flags = Arc::<Flags>::default();
        let needs_mirror = Box::new({
            let flags = flags.clone();
            move || flags.keeps_all.load(Ordering::Relaxed) || needs_mirror()
        });
        let tail = Tail::open(dir, head, files, ballast, needs_mirror)?;
        let (jobs, queue) = mpsc::channel();
        let thread = thread::Builder::new().name("sitelog-writer".into()).spawn({
            let flags = flags.clone();
            move || run(tail, &queue, &flags)
        })?;
        Ok(Self { running: Mutex::new(Some((jobs, thread))), flags })
    }

    /// Makes a log of `records` in a directory that has none.
    pub fn create(dir: &Path, records: &[Record]) -> io::Result<()> {
        Tail::open(dir, Head::default(), Files::default(), Ballast::default(), Box::new(|| false))?
            .write(records, true)
    }

    pub fn write(&self, records: Vec<Record>, done: Done) {
        if let Some((jobs, _)) = &*self.running.lock() {
            jobs.send(Job { records, done }).ok();
        }
    }

    /// Has every later write synced and mirrored, whatever it holds.
    pub fn keep_all(&self, keeps: bool) {
        self.flags.keeps_all.store(keeps, Ordering::Relaxed);
    }

    /// Whether the disk is refusing the current round.
    pub fn is_stalled(&self) -> bool {
        self.flags.stalled.load(Ordering::Relaxed)
    }

    /// Whether it does so for another reason than lack of room.
    pub fn is_failing(&self) -> bool {
        self.flags.failing.load(Ordering::Relaxed)
    }

    /// How long its rounds take.
    pub fn delay(&self) -> &Delay {
        &self.flags.delay
    }

    /// Writes what is queued, if the disk allows, and waits for the thread.
    pub fn close(&self) {
        self.flags.closed.store(true, Ordering::Relaxed);
        let running = self.running.lock().take();
        if let Some((jobs, thread)) = running {
            drop(jobs);
            thread.join().ok();
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.close();
    }
}

fn run(mut tail: Tail, queue: &mpsc::Receiver<Job>, flags: &Flags) {
    loop {
        let first = match queue.recv_timeout(SYNC_WHEN_IDLE) {
            Ok(first) => first,
            Err(idle_or_closed) => {
                // If this fails, the next round tries again.
                flags.delay.time(false, || tail.sync()).ok();
                if idle_or_closed == mpsc::RecvTimeoutError::Timeout { continue } else { return }
            }
        };
        let (mut records, mut waiting, mut bytes, mut sync) = (Vec::new(), Vec::new(), 0, false);
        for job in std::iter::once(first).chain(queue.try_iter()) {
            bytes += job.records.iter().map(Record::bytes).sum::<usize>();
            sync |= job.records.is_empty() || job.records.iter().any(Record::needs_sync);
            records.extend(job.records);
            waiting.push(job.done);
            if bytes >= ROUND_BYTES {
                break;
            }
        }
        sync |= flags.keeps_all.load(Ordering::Relaxed);
        while let Err(error) = flags.delay.time(sync, || tail.write(&records, sync)) {
            flags.failing.store(!hawser_reserve::is_full(&error), Ordering::Relaxed);
            if !flags.stalled.swap(true, Ordering::Relaxed) {
                tracing::error!("cannot write the site log, and will keep trying: {error}");
            }
            if flags.closed.load(Ordering::Relaxed) {
                return;
            }
            thread::sleep(RETRY_AFTER);
        }
        flags.failing.store(false, Ordering::Relaxed);
        if flags.stalled.swap(false, Ordering::Relaxed) {
            tracing::info!("the site log can be written again");
        }
        waiting.into_iter().for_each(|done| done());
        tail.look_ahead();
    }
}

/// The length of a segment whose first round takes `frame_bytes`.
pub(super) fn segment_bytes(frame_bytes: usize) -> usize {
    const OPENING_BYTES: usize = 4096;
    SEGMENT_BYTES.max((OPENING_BYTES + frame_bytes).next_multiple_of(OPENING_BYTES))
}

/// The end of the log on disk.
struct Tail {
    dir: PathBuf,
    head: Head,
    segments: VecDeque<Segment>,
    /// The last segment and its length, once there is one.
    file: Option<(File, usize)>,
    end: usize,
    /// The frames since the last sync, which end at `end`. At most a segment.
    unsynced: Vec<u8>,
    spare: Spare,
    mirror: Mirror,
    needs_mirror: NeedsMirror,
}

impl Tail {
    fn open(
        dir: &Path,
        head: Head,
        Files { segments, end, torn }: Files,
        ballast: Ballast,
        needs_mirror: NeedsMirror,
    ) -> io::Result<Self> {
        let file =
            segments.back().map(|last| Self::reopen(&path(dir, last.number), end, torn)).transpose()?;
        if file.is_none() {
            fs::create_dir_all(dir)?;
            sync_dir(&dir.join(".."))?;
        }
        sync_dir(dir)?;
        Ok(Self {
            dir: dir.to_owned(),
            head,
            segments,
            file,
            end,
            unsynced: Vec::new(),
            spare: Spare::start(dir, ballast.clone())?,
            mirror: Mirror::open(dir, ballast)?,
            needs_mirror,
        })
    }

    /// Makes the last segment durable as it was read, and returns it with its length.
    fn reopen(path: &Path, end: usize, torn: bool) -> io::Result<(File, usize)> {
        let file = File::options().write(true).open(path)?;
        let file_bytes = file.metadata()?.len() as usize;
        if torn {
            tracing::info!("dropping an interrupted write from the end of the site log");
            file.write_all_at(&vec![0; file_bytes - end], end as u64)?;
        }
        // What was just read may have been in the page cache alone, if the last run was killed or failed a sync.
        hawser_reserve::write_anew(path)?;
        Ok((file, file_bytes))
    }

    /// After an error, call again with the same records.
    fn write(&mut self, records: &[Record], sync: bool) -> io::Result<()> {
        let body = codec::encode(records);
        let frame_bytes = frame::length(body.len());
        if self.file.as_ref().is_none_or(|(_, file_bytes)| self.end + frame_bytes > *file_bytes) {
            self.sync()?;
            self.add_segment(frame_bytes)?;
        }
        let number = self.segments.back().expect("a segment was just added").number;
        let frame = frame::encode(number, self.end, &body, !self.unsynced.is_empty());
        self.put(&frame, sync)?;
        let segment = self.segments.back_mut().expect("a segment was just added");
        for record in records {
            segment.last_index = segment.last_index.max(record.index());
            self.head.play(record);
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.unsynced.is_empty() { Ok(()) } else { self.put(&[], true) }
    }

    fn put(&mut self, frame: &[u8], sync: bool) -> io::Result<()> {
        let (file, _) = self.file.as_ref().expect("frames go into a segment");
        if sync {
            // All that it covers is written anew: the kernel may have forgotten the pages of a failed sync.
            file.write_all_at(&[&self.unsynced, frame].concat(), (self.end - self.unsynced.len()) as u64)?;
            file.sync_data()?;
            if let Some(last) = self.segments.back().filter(|_| (self.needs_mirror)()) {
                self.mirror.copy(last.number, self.end + frame.len())?;
            }
            self.unsynced.clear();
        } else {
            file.write_all_at(frame, self.end as u64)?;
            self.unsynced.extend(frame);
        }
        self.end += frame.len();
        Ok(())
    }

    fn add_segment(&mut self, frame_bytes: usize) -> io::Result<()> {
        let number = self.segments.back().map_or(1, |last| last.number + 1);
        let file_bytes = segment_bytes(frame_bytes);
        let opening = Opening { file_bytes, previous_end: self.end, head: self.head.clone() };
        let opening = frame::encode(number, 0, &codec::encode(&opening), false);
        let end = opening.len();

        let file = self.spare.take(file_bytes)?;
        file.write_all_at(&opening, 0)?;
        file.sync_data()?;
        fs::rename(&self.spare.path, path(&self.dir, number))?;
        sync_dir(&self.dir)?;
        self.segments.push_back(Segment { number, last_index: None });
        (self.file, self.end) = (Some((file, file_bytes)), end);
        Ok(())
    }

    fn look_ahead(&mut self) {
        while self.segments.len() > 1 && self.segments[0].last_index <= self.head.purged.index() {
            self.segments.pop_front().into_iter().for_each(|segment| self.spare.discard(segment.number));
        }
        if self.end > SEGMENT_BYTES / 8 {
            self.spare.prepare();
        }
    }
}
