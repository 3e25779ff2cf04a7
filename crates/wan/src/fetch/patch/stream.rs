//! Stored content and other threads, as readers and writers.

use std::io::{self, BufRead, Read, Write};
use std::ops::Range;
use std::sync::mpsc;
use std::thread::Scope;

use hawser_content::Store;
use hawser_model::Content;

/// Enough for the store to take it for a pass over the file, and leave its cache alone.
const PIECE_BYTES: usize = 1 << 20;

/// Reads what comes piece by piece.
pub struct Pieces<'a> {
    pieces: Box<dyn Iterator<Item = io::Result<Vec<u8>>> + 'a>,
    current: io::Cursor<Vec<u8>>,
}

impl<'a> Pieces<'a> {
    pub fn of(store: &'a Store, content: Content, range: Range<u64>) -> Self {
        let end = range.end.min(content.size);
        let read = move |offset: u64| {
            store
                .read(content, offset, (end - offset).min(PIECE_BYTES as u64) as usize)
                .map_err(io::Error::other)
        };
        Self {
            pieces: Box::new((range.start..end).step_by(PIECE_BYTES).map(read)),
            current: Default::default(),
        }
    }

    pub fn none() -> Self {
        Self { pieces: Box::new(std::iter::empty()), current: Default::default() }
    }

    /// What `write` writes, on a thread that keeps a little ahead, and ends when this is dropped.
    pub fn written_by<'scope>(
        scope: &'scope Scope<'scope, '_>,
        write: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'scope,
    ) -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(2);
        std::thread::Builder::new().spawn_scoped(scope, move || {
            let send = |bytes: &[u8]| sender.send(Ok(bytes.to_vec())).map_err(io::Error::other);
            let mut out = io::BufWriter::with_capacity(PIECE_BYTES, Sink(send));
            if let Err(error) = contained(|| write(&mut out)).and_then(|()| out.flush()) {
                let _ = sender.send(Err(error));
            }
        })?;
        Ok(Self { pieces: Box::new(receiver.into_iter()), current: Default::default() })
    }
}

impl BufRead for Pieces<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        while self.current.fill_buf()?.is_empty()
            && let Some(piece) = self.pieces.next()
        {
            self.current = io::Cursor::new(piece?);
        }
        self.current.fill_buf()
    }

    fn consume(&mut self, count: usize) {
        self.current.consume(count);
    }
}

impl Read for Pieces<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.current.read(buffer)
    }
}

/// A panic costs one file's patch, and not the node.
pub fn contained<T>(work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    hawser_contain::catch(work).unwrap_or_else(|| Err(io::Error::other("it met a bug")))
}

/// Gives all that is written to a function.
pub struct Sink<F: FnMut(&[u8]) -> io::Result<()>>(pub F);

impl<F: FnMut(&[u8]) -> io::Result<()>> Write for Sink<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
