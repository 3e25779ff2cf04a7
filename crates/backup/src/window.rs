//! One object of a bucket, read like a file. It fetches little after a jump, and ever more while reads follow each other.

use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::sync::Arc;
use std::time::Duration;

use hawser_content::Bucket;
use rustix::io::Errno;

const LEAST_BYTES: u64 = 128 << 10;
const MOST_BYTES: u64 = 1 << 20;

/// How long to wait before each further try. One lost connection must not end a day's work.
const PAUSES: [Duration; 3] = [Duration::from_millis(100), Duration::from_secs(1), Duration::from_secs(5)];

pub(crate) struct Window {
    bucket: Arc<dyn Bucket>,
    name: String,
    position: u64,
    /// Where `held` lies.
    start: u64,
    held: Vec<u8>,
}

impl Window {
    pub fn new(bucket: Arc<dyn Bucket>, name: &str) -> Self {
        Self { bucket, name: name.to_owned(), position: 0, start: 0, held: Vec::new() }
    }

    /// The bucket's own failures get the kind `Other`, so that none is taken for damage.
    fn fetch(&self, bytes: u64) -> io::Result<Option<Vec<u8>>> {
        patiently(|| self.bucket.get(&self.name, Some(self.position..self.position + bytes)))
            .map_err(|error| if is_bad_sector(&error) { error } else { io::Error::other(error) })
    }
}

/// Whether a disk, or a file system's checksum, has failed for these bytes.
pub(crate) fn is_bad_sector(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

/// Repeats a request to a bucket whose failure may pass.
pub(crate) fn patiently<T>(request: impl Fn() -> io::Result<T>) -> io::Result<T> {
    use ErrorKind::{
        BrokenPipe, ConnectionAborted, ConnectionRefused, ConnectionReset, Other, TimedOut, UnexpectedEof,
    };
    let passing =
        [BrokenPipe, ConnectionAborted, ConnectionRefused, ConnectionReset, Other, TimedOut, UnexpectedEof];
    for pause in PAUSES {
        match request() {
            Err(error) if passing.contains(&error.kind()) => std::thread::sleep(pause),
            outcome => return outcome,
        }
    }
    request()
}

impl Read for Window {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let end = self.start + self.held.len() as u64;
        if !(self.start..end).contains(&self.position) {
            let ahead = if self.position == end { 2 * self.held.len() as u64 } else { 0 };
            let got = match self.fetch(ahead.clamp(LEAST_BYTES, MOST_BYTES)) {
                // That may lie beyond what is needed.
                Err(error) if is_bad_sector(&error) => self.fetch(buffer.len() as u64),
                got => got,
            }?;
            // A bucket answers alike for no object, and for a range beyond its end.
            self.held = got.or((self.position > 0).then(Vec::new)).ok_or(ErrorKind::NotFound)?;
            self.start = self.position;
        }
        let count = (&self.held[(self.position - self.start) as usize..]).read(buffer)?;
        self.position += count as u64;
        Ok(count)
    }
}

impl Seek for Window {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let (base, step) = match to {
            SeekFrom::Start(position) => (position, 0),
            SeekFrom::Current(step) => (self.position, step),
            SeekFrom::End(step) => {
                let listed = patiently(|| self.bucket.list(&self.name)).map_err(io::Error::other)?;
                (listed.first().ok_or(ErrorKind::NotFound)?.1, step)
            }
        };
        self.position = base.checked_add_signed(step).ok_or(ErrorKind::InvalidData)?;
        Ok(self.position)
    }
}
