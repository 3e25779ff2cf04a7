//! Reading a file through its tree.

use std::collections::HashSet;
use std::ops::{ControlFlow, Range};

use hawser_model::Content;

use crate::blob::Node;
use crate::list::{self, Child};
use crate::{BlobId, Error, Result, Store};

/// A read of this much is taken for part of a pass over the whole file.
const BULK_READ_BYTES: usize = 512 << 10;

/// A subtree at its place in a file.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Placed {
    pub child: Child,
    pub offset: u64,
    pub level: u8,
}

impl Placed {
    pub fn end(&self) -> u64 {
        self.offset + self.child.size
    }

    /// The rest of a chunk, from an offset in the file.
    fn bytes_from(&self, node: Node, offset: u64) -> Result<bytes::Bytes> {
        match node {
            Node::Chunk(bytes) => Ok(bytes.slice((offset - self.offset) as usize..)),
            Node::List(_) => Err(wrong_level(self.child.id)),
        }
    }

    pub fn is_hole(&self) -> bool {
        list::zeros(self.child.id).is_some()
    }
}

impl Store {
    /// Fills `buffer` from `offset`, and returns how much it filled: less only at the end of the file.
    pub fn read_at(&self, content: Content, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let length = content.size.saturating_sub(offset).min(buffer.len() as u64) as usize;
        let mut filled = 0;
        while filled < length {
            let bytes = self.bytes_from(content, offset + filled as u64)?;
            let count = bytes.len().min(length - filled);
            buffer[filled..][..count].copy_from_slice(&bytes[..count]);
            filled += count;
        }
        Ok(length)
    }

    /// Up to `length` bytes from `offset`.
    pub fn read(&self, content: Content, offset: u64, length: usize) -> Result<Vec<u8>> {
        let length = content.size.saturating_sub(offset).min(length as u64) as usize;
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let (next, wanted) = (offset + bytes.len() as u64, length - bytes.len());
            let leaf = self.leaf(content, next)?;
            // The next read needs only the chunks at this one's ends, and a long file would flush the cache.
            let is_passing =
                length >= BULK_READ_BYTES && leaf.offset == next && leaf.child.size <= wanted as u64;
            let node = if is_passing { self.node_once(leaf.child)? } else { self.node(leaf.child)? };
            let more = leaf.bytes_from(node, next)?;
            bytes.extend_from_slice(&more[..more.len().min(wanted)]);
        }
        Ok(bytes)
    }

    /// The bytes from `offset`, which is inside the file, to the end of their chunk.
    pub(crate) fn bytes_from(&self, content: Content, offset: u64) -> Result<bytes::Bytes> {
        let leaf = self.leaf(content, offset)?;
        leaf.bytes_from(self.node(leaf.child)?, offset)
    }

    pub(crate) fn leaf(&self, content: Content, offset: u64) -> Result<Placed> {
        Ok(self.path(content, offset)?.pop().expect("a path has at least its root"))
    }

    /// The subtrees that hold the byte at `offset`, from the whole file down to its chunk.
    pub(crate) fn path(&self, content: Content, offset: u64) -> Result<Vec<Placed>> {
        let child = Child::from(content);
        let mut at = Placed { child, offset: 0, level: self.node(child)?.level() };
        let mut path = vec![at];
        while at.level > 0 {
            let list = self.list(at.child, at.level)?;
            let found = list.placed(at.offset).find(|(start, child)| offset < start + child.size);
            let (start, child) = found.expect("the offset is inside the file");
            at = Placed { child, offset: start, level: at.level - 1 };
            path.push(at);
        }
        Ok(path)
    }

    fn list(&self, child: Child, level: u8) -> Result<std::sync::Arc<list::List>> {
        match self.node(child)? {
            Node::List(list) if list.level() == level => Ok(list),
            _ => Err(wrong_level(child.id)),
        }
    }

    /// The first offset from `offset` on that is not in a hole, or the file's size.
    pub fn next_data(&self, content: Content, mut offset: u64) -> Result<u64> {
        while offset < content.size {
            match self.path(content, offset)?.into_iter().find(Placed::is_hole) {
                Some(hole) => offset = hole.end(),
                None => return Ok(offset),
            }
        }
        Ok(content.size)
    }

    /// The first offset from `offset` on that is in a hole, or the file's size. A run of zeros
    /// counts as a hole only where it fills whole chunks.
    pub fn next_hole(&self, content: Content, offset: u64) -> Result<u64> {
        let found = self.walk(content, &mut |at| match at {
            _ if at.end() <= offset => ControlFlow::Continue(Step::Over),
            _ if at.is_hole() => ControlFlow::Break(at.offset.max(offset)),
            _ => ControlFlow::Continue(Step::Into),
        })?;
        Ok(found.unwrap_or(content.size))
    }

    /// The blobs of `content`, children first, unless there are more than `limit`.
    pub fn blobs(&self, content: Content, limit: usize) -> Result<Option<Vec<BlobId>>> {
        self.blobs_beyond(content, None, limit)
    }

    /// Like [`Self::blobs`], less any that this node knows to be in `base` too.
    pub fn blobs_beyond(
        &self,
        content: Content,
        base: Option<Content>,
        limit: usize,
    ) -> Result<Option<Vec<BlobId>>> {
        let Some(mut found) = self.placed_beyond(content, base, limit)? else { return Ok(None) };
        found.sort_by_key(|at| at.level);
        Ok(Some(found.iter().map(|at| at.child.id).collect()))
    }

    /// The chunks among [`Self::blobs_beyond`], in order, each with its first place in the file.
    pub fn chunks_beyond(
        &self,
        content: Content,
        base: Option<Content>,
        limit: usize,
    ) -> Result<Option<impl Iterator<Item = (Range<u64>, BlobId)> + use<>>> {
        let chunk = |at: Placed| (at.level == 0).then_some((at.offset..at.end(), at.child.id));
        Ok(self.placed_beyond(content, base, limit)?.map(|found| found.into_iter().filter_map(chunk)))
    }

    fn placed_beyond(
        &self,
        content: Content,
        base: Option<Content>,
        limit: usize,
    ) -> Result<Option<Vec<Placed>>> {
        let mut found = Vec::new();
        let known = base.and_then(|base| self.blobs(base, limit).ok()).flatten();
        let mut seen = HashSet::<BlobId>::from_iter(known.into_iter().flatten());
        let too_many = self.walk(content, &mut |at| {
            if at.is_hole() || !seen.insert(at.child.id) {
                return ControlFlow::Continue(Step::Over);
            }
            found.push(at);
            if found.len() > limit { ControlFlow::Break(()) } else { ControlFlow::Continue(Step::Into) }
        })?;
        Ok(too_many.is_none().then_some(found))
    }

    /// Reads all of `content` from the disk, and returns the blobs that are damaged or missing.
    pub fn verify(&self, content: Content) -> Result<Vec<BlobId>> {
        let mut bad = Vec::new();
        let mut lists = HashSet::new();
        let mut stack = Vec::from_iter((content != Content::EMPTY).then(|| BlobId::from(content)));
        while let Some(id) = stack.pop() {
            match self.load(id) {
                Ok(Node::List(list)) if lists.insert(id) => {
                    let children = list.children().iter().map(|child| child.id);
                    stack.extend(children.filter(|&id| list::zeros(id).is_none()));
                }
                Ok(_) => {}
                Err(Error::Missing(_) | Error::Damaged(_)) => bad.push(id),
                Err(error) => return Err(error),
            }
        }
        bad.sort();
        bad.dedup();
        Ok(bad)
    }

    /// Visits subtrees in the order of the file, each before its children. Reads no chunk but a root.
    pub(crate) fn walk<T>(
        &self,
        content: Content,
        visit: &mut dyn FnMut(Placed) -> ControlFlow<T, Step>,
    ) -> Result<Option<T>> {
        if content == Content::EMPTY {
            return Ok(None);
        }
        let child = Child::from(content);
        let mut stack = vec![Placed { child, offset: 0, level: self.node(child)?.level() }];
        while let Some(at) = stack.pop() {
            match visit(at) {
                ControlFlow::Break(found) => return Ok(Some(found)),
                ControlFlow::Continue(Step::Into) if at.level > 0 => {
                    let (list, level, first) = (self.list(at.child, at.level)?, at.level - 1, stack.len());
                    stack.extend(list.placed(at.offset).map(|(offset, child)| Placed {
                        child,
                        offset,
                        level,
                    }));
                    stack[first..].reverse();
                }
                ControlFlow::Continue(_) => {}
            }
        }
        Ok(None)
    }
}

/// Where a walk goes from a subtree.
pub(crate) enum Step {
    Into,
    Over,
}

fn wrong_level(blob: BlobId) -> Error {
    Error::Invalid { blob, reason: "it is not one level below its parent" }
}
