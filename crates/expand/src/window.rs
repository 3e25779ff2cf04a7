//! The part of a file that is in memory. What it shows depends on the file alone, never on how reads are cut.

use std::io::{self, Read};

pub struct Window<'a> {
    file: &'a mut dyn Read,
    bytes: Vec<u8>,
    start: usize,
    has_ended: bool,
    /// How much has been read so far.
    pub read: u64,
}

impl<'a> Window<'a> {
    pub fn new(file: &'a mut dyn Read) -> Self {
        Self { file, bytes: Vec::new(), start: 0, has_ended: false, read: 0 }
    }

    /// Reads on until it holds `wanted` bytes, or the rest of the file.
    pub fn fill(&mut self, wanted: usize) -> io::Result<()> {
        if self.rest().len() < wanted && !self.has_ended {
            self.bytes.drain(..std::mem::take(&mut self.start));
            let missing = (wanted + wanted / 4 - self.bytes.len()) as u64;
            let read = (&mut self.file).take(missing).read_to_end(&mut self.bytes)? as u64;
            self.read += read;
            self.has_ended = read < missing;
        }
        Ok(())
    }

    /// Moves on by `length` or to the end, and hands over each piece of `size` with its place in the file.
    pub fn pieces(
        &mut self,
        mut length: u64,
        size: usize,
        mut take: impl FnMut(&[u8], u64) -> io::Result<()>,
    ) -> io::Result<()> {
        loop {
            self.fill(size)?;
            let size = length.min(size.min(self.rest().len()) as u64) as usize;
            if size == 0 {
                return Ok(());
            }
            take(&self.rest()[..size], self.offset())?;
            self.advance(size);
            length -= size as u64;
        }
    }

    /// How far it has moved on.
    pub fn offset(&self) -> u64 {
        self.read - self.rest().len() as u64
    }

    pub fn rest(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    pub fn advance(&mut self, bytes: usize) {
        self.start += bytes;
    }
}
