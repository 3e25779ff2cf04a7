//! Turning a stream of bytes, zeros and pieces of other files into a tree.
//!
//! The result depends on the bytes alone. Copying is cheap because cuts are local: once the writer
//! cuts where the old file was cut, it would go on doing so, and can take whole subtrees unread.

use std::ops::Range;

use hawser_model::Content;

use crate::cut::{self, LOOKAHEAD_BYTES, MAX_CHUNK_BYTES};
use crate::list::{Child, List, ZEROS};
use crate::read::Placed;
use crate::{Blob, BlobId, Error, Pin, Purpose, Result, Store};

const MAX_FRESH: usize = 1024;

/// A file that has been written to the store, though not yet made durable.
#[derive(Clone, Debug)]
pub struct Saved {
    /// Its name and size.
    pub content: Content,
    /// Keep this until the tree names the content.
    pub pin: Pin,
    /// The first 1,024 blobs that were new to this node, children first: what a neighbour likely lacks.
    pub fresh: Vec<BlobId>,
}

/// Writes one file from start to end, in bounded memory. After an error it can only be dropped.
pub struct Writer {
    store: Store,
    purpose: Purpose,
    /// The bytes since the last cut.
    buffer: Vec<u8>,
    /// Zeros that follow the buffer. They are only counted until something else comes.
    zeros: u64,
    /// For each level, the subtrees that have no parent yet.
    levels: Vec<Vec<(Child, Pin)>>,
    fresh: Vec<BlobId>,
}

impl Store {
    /// Begins a new file.
    pub fn writer(&self, purpose: Purpose) -> Writer {
        Writer {
            store: self.clone(),
            purpose,
            buffer: Vec::new(),
            zeros: 0,
            levels: Vec::new(),
            fresh: Vec::new(),
        }
    }

    /// Stores a file that is all in memory.
    pub fn save(&self, bytes: &[u8]) -> Result<Saved> {
        let mut writer = self.writer(Purpose::Save);
        writer.write(bytes)?;
        writer.finish()
    }
}

impl Writer {
    /// Appends `bytes`.
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.settle_zeros()?;
        for piece in bytes.chunks(MAX_CHUNK_BYTES) {
            self.buffer.extend_from_slice(piece);
            while self.buffer.len() >= MAX_CHUNK_BYTES {
                self.store.keep_pace()?;
                self.cut()?;
            }
        }
        Ok(())
    }

    /// Appends `count` zeros, at a cost that grows only with the logarithm of `count`.
    pub fn write_zeros(&mut self, count: u64) {
        self.zeros += count;
    }

    /// Appends `range` of another file. Only the chunks near its two ends are read.
    pub fn copy(&mut self, base: Content, range: Range<u64>) -> Result<()> {
        if range.is_empty() {
            return Ok(());
        }
        if range.end > base.size {
            return Err(Error::Invalid { blob: base.into(), reason: "a range beyond its end was asked for" });
        }
        let _pin = self.store.pin(base);
        if !self.store.holds(base)? {
            return Err(Error::Missing(base.into()));
        }
        let mut next = range.start;
        while next < range.end {
            if let Some(hole) = self.store.path(base, next)?.into_iter().find(Placed::is_hole) {
                let end = hole.end().min(range.end);
                self.write_zeros(end - next);
                next = end;
                continue;
            }
            self.settle_zeros()?;
            // The last cut, as an offset in the base, if all bytes since then are from this copy.
            let last_cut = next.checked_sub(self.buffer.len() as u64).filter(|&at| at >= range.start);
            if let Some(subtree) =
                last_cut.map(|at| self.reusable(base, at..range.end)).transpose()?.flatten()
            {
                self.buffer.clear();
                self.push(subtree.level, subtree.child, self.store.pin_blob(subtree.child.id))?;
                next = subtree.end();
            } else if !self.cut()? {
                let bytes = self.store.bytes_from(base, next)?;
                let count = (bytes.len() as u64).min(range.end - next);
                self.buffer.extend_from_slice(&bytes[..count as usize]);
                next += count;
            }
        }
        Ok(())
    }

    /// The largest subtree of `base` that starts `range`, and that this writer would make itself.
    fn reusable(&self, base: Content, range: Range<u64>) -> Result<Option<Placed>> {
        Ok(self.store.path(base, range.start)?.into_iter().find(|subtree| {
            subtree.offset == range.start
                && subtree.end() + LOOKAHEAD_BYTES <= range.end
                && self.is_between(subtree.level)
        }))
    }

    /// Whether a subtree of `level` could start here, given that a chunk could.
    fn is_between(&self, level: u8) -> bool {
        self.levels.iter().take(level.into()).all(Vec::is_empty)
    }

    /// Ends the file.
    pub fn finish(mut self) -> Result<Saved> {
        self.store.keep_pace_with_index()?;
        self.settle_zeros()?;
        while self.cut()? {}
        if !self.buffer.is_empty() {
            self.emit_chunk(self.buffer.len())?;
        }
        let mut level = 0;
        while level < self.levels.len() {
            if level + 1 == self.levels.len() && self.levels[level].len() == 1 {
                let (root, pin) = self.levels[level].remove(0);
                return Ok(Saved { content: root.into(), pin, fresh: self.fresh });
            }
            if !self.levels[level].is_empty() {
                self.emit_list(level as u8)?;
            }
            level += 1;
        }
        Ok(Saved { content: Content::EMPTY, pin: self.store.pin(Content::EMPTY), fresh: Vec::new() })
    }

    /// Turns the counted zeros into bytes as far as the next cut, and into shared subtrees beyond.
    fn settle_zeros(&mut self) -> Result<()> {
        let mut count = std::mem::take(&mut self.zeros);
        let mut buffered = 0;
        while count > 0 && self.buffer.len() as u64 > buffered {
            let more = count.min(MAX_CHUNK_BYTES.saturating_sub(self.buffer.len()) as u64);
            self.buffer.resize(self.buffer.len() + more as usize, 0);
            (count, buffered) = (count - more, buffered + more);
            if self.buffer.len() >= MAX_CHUNK_BYTES {
                self.cut()?;
            }
        }
        if count == 0 {
            return Ok(());
        }
        count += self.buffer.len() as u64;
        let fits = |writer: &Self, count| {
            ZEROS.iter().rfind(|zeros| zeros.child.size <= count && writer.is_between(zeros.node.level()))
        };
        while let Some(zeros) = fits(self, count) {
            self.push(zeros.node.level(), zeros.child, self.store.pin_blob(zeros.child.id))?;
            count -= zeros.child.size;
        }
        self.buffer.resize(count as usize, 0);
        Ok(())
    }

    /// Cuts one chunk off the buffer, if its end is certain.
    fn cut(&mut self) -> Result<bool> {
        let end = cut::chunk_end(&self.buffer);
        end.map_or(Ok(false), |end| self.emit_chunk(end).map(|()| true))
    }

    fn emit_chunk(&mut self, length: usize) -> Result<()> {
        let mut buffer = std::mem::take(&mut self.buffer);
        self.emit(0, &buffer[..length], length as u64)?;
        buffer.drain(..length);
        self.buffer = buffer;
        Ok(())
    }

    /// Gives the waiting subtrees of `level` their parent.
    fn emit_list(&mut self, level: u8) -> Result<()> {
        let (children, _pins): (Vec<Child>, Vec<Pin>) = self.levels[usize::from(level)].drain(..).unzip();
        self.emit(level + 1, &List::encode(&children), children.iter().map(|child| child.size).sum())
    }

    fn emit(&mut self, level: u8, plain: &[u8], size: u64) -> Result<()> {
        let id = BlobId::of(level, plain);
        let pin = self.store.pin_blob(id);
        let is_here = if level > 0 { Store::has_copy_at_hand } else { Store::has_sound_copy };
        if !is_here(&self.store, id)? {
            self.store.append(&[Blob::seal(id, level, plain)], self.purpose)?;
            if self.fresh.len() < MAX_FRESH {
                self.fresh.push(id);
            }
        }
        self.push(level, Child { id, size }, pin)
    }

    pub(crate) fn push(&mut self, level: u8, child: Child, pin: Pin) -> Result<()> {
        if self.levels.len() <= level.into() {
            self.levels.resize_with(usize::from(level) + 1, Vec::new);
        }
        let waiting = &mut self.levels[usize::from(level)];
        waiting.push((child, pin));
        if cut::list_ends(waiting.len(), child.id) { self.emit_list(level) } else { Ok(()) }
    }
}
