//! Lists: the inner nodes of a file's tree, and the subtrees of zeros that stand for holes.

use std::sync::{Arc, LazyLock};

use hawser_model::{Content, ContentId};
use serde::{Deserialize, Serialize};

use crate::blob::Node;
use crate::cut::{self, MAX_CHILDREN, MAX_CHUNK_BYTES};
use crate::{Blob, BlobId};

/// More than a file of 2^63 bytes could need, and so the bound on every recursion over a tree.
pub const MAX_LEVEL: u8 = 32;

/// Apart from the version of other records, because it is hashed into the names of files.
const FORMAT: u8 = 1;

/// A subtree, as its parent names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Child {
    pub id: BlobId,
    /// How many of the file's bytes are under it.
    pub size: u64,
}

impl From<Content> for Child {
    fn from(content: Content) -> Self {
        Self { id: content.into(), size: content.size }
    }
}

impl From<Child> for Content {
    fn from(child: Child) -> Self {
        Self { id: ContentId(child.id.0), size: child.size }
    }
}

/// Consecutive subtrees of one level.
pub struct List {
    level: u8,
    children: Vec<Child>,
    size: u64,
}

impl List {
    /// The bytes that are hashed and stored for a list of `children`.
    pub fn encode(children: &[Child]) -> Vec<u8> {
        postcard::to_extend(children, vec![FORMAT]).expect("a Vec cannot fill up")
    }

    pub fn decode(level: u8, plain: &[u8]) -> Option<Self> {
        let (children, []) = postcard::take_from_bytes::<Vec<Child>>(plain.strip_prefix(&[FORMAT])?).ok()?
        else {
            return None;
        };
        let size = children.iter().try_fold(0_u64, |sum, child| sum.checked_add(child.size))?;
        let largest = if level == 1 { MAX_CHUNK_BYTES as u64 } else { u64::MAX };
        let sound = level <= MAX_LEVEL
            && (1..=MAX_CHILDREN).contains(&children.len())
            && children.iter().all(|child| (1..=largest).contains(&child.size));
        sound.then_some(Self { level, children, size })
    }

    pub fn level(&self) -> u8 {
        self.level
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn children(&self) -> &[Child] {
        &self.children
    }

    /// Each child with its offset in the file, given the list's own.
    pub fn placed(&self, offset: u64) -> impl Iterator<Item = (u64, Child)> + '_ {
        self.children.iter().scan(offset, |next, &child| {
            *next += child.size;
            Some((*next - child.size, child))
        })
    }
}

/// A whole subtree of zeros. Every node knows these, so they are never stored or sent.
pub struct Zeros {
    pub child: Child,
    pub node: Node,
    pub blob: Blob,
}

/// One for each level, as far as sizes go.
pub static ZEROS: LazyLock<Vec<Zeros>> = LazyLock::new(|| {
    let bytes = vec![0; MAX_CHUNK_BYTES];
    let id = BlobId::of(0, &bytes);
    let chunk = Zeros {
        child: Child { id, size: bytes.len() as u64 },
        blob: Blob::seal(id, 0, &bytes),
        node: Node::Chunk(bytes.into()),
    };
    let list_of = |below: &Zeros| {
        let level = below.node.level() + 1;
        let count = (1..=MAX_CHILDREN).find(|&count| cut::list_ends(count, below.child.id))?;
        let plain = List::encode(&vec![below.child; count]);
        let list = List::decode(level, &plain)?;
        let id = BlobId::of(level, &plain);
        let child = Child { id, size: list.size };
        Some(Zeros { child, blob: Blob::seal(id, level, &plain), node: Node::List(Arc::new(list)) })
    };
    std::iter::successors(Some(chunk), list_of).collect()
});

/// The subtree of zeros with this name, if there is one.
pub fn zeros(id: BlobId) -> Option<&'static Zeros> {
    ZEROS.iter().find(|zeros| zeros.child.id == id)
}
