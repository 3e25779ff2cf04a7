//! The id that a file would have, without storing it.

use std::io::{self, Read};

use hawser_model::Content;

use crate::BlobId;
use crate::cut::{self, MAX_CHUNK_BYTES};
use crate::list::{Child, List};

/// For each level, the subtrees that have no parent yet.
#[derive(Default)]
struct Levels(Vec<Vec<Child>>);

/// What a [`crate::Writer`] would make of all that `file` yields. `go_on` is asked before each chunk.
pub fn identify(mut file: impl Read, go_on: impl Fn() -> io::Result<()>) -> io::Result<Content> {
    let (mut levels, mut buffer) = (Levels::default(), Vec::new());
    loop {
        go_on()?;
        file.by_ref().take((MAX_CHUNK_BYTES - buffer.len()) as u64).read_to_end(&mut buffer)?;
        if buffer.is_empty() {
            return Ok(levels.root());
        }
        let end = cut::chunk_end(&buffer).unwrap_or(buffer.len());
        levels.push(0, Child { id: BlobId::of(0, &buffer[..end]), size: end as u64 });
        buffer.drain(..end);
    }
}

impl Levels {
    fn push(&mut self, level: usize, child: Child) {
        self.0.resize_with(self.0.len().max(level + 1), Vec::new);
        self.0[level].push(child);
        if cut::list_ends(self.0[level].len(), child.id) {
            self.end_list(level);
        }
    }

    fn end_list(&mut self, level: usize) {
        let children = std::mem::take(&mut self.0[level]);
        let id = BlobId::of(level as u8 + 1, &List::encode(&children));
        self.push(level + 1, Child { id, size: children.iter().map(|child| child.size).sum() });
    }

    fn root(mut self) -> Content {
        let mut level = 0;
        while level < self.0.len() {
            match self.0[level][..] {
                [root] if level + 1 == self.0.len() => return root.into(),
                [] => {}
                _ => self.end_list(level),
            }
            level += 1;
        }
        Content::EMPTY
    }
}
