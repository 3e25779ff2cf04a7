//! Blobs: the unit that is named, stored and sent.

use std::cell::RefCell;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use hawser_model::{Content, ContentId};
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::cut::MAX_CHUNK_BYTES;
use crate::list::{Child, List};
use crate::{Error, Result};

/// The most bytes in a blob, compressed or not.
pub const MAX_BLOB_BYTES: usize = MAX_CHUNK_BYTES;

/// Saves wait for compression, so it has to be quick.
const ZSTD_LEVEL: i32 = 3;

/// Lists are hashed under a key, so that no file's bytes can be mistaken for a list.
const LIST_KEY: [u8; 32] = *b"hawser content list, version 1.\0";

/// The hash that names a chunk or a list. A file's [`ContentId`] is that of its top blob.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId(pub [u8; 32]);

impl BlobId {
    /// Names the uncompressed bytes of a blob at `level`.
    pub(crate) fn of(level: u8, plain: &[u8]) -> Self {
        if level == 0 {
            return Self(blake3::hash(plain).into());
        }
        Self(blake3::Hasher::new_keyed(&LIST_KEY).update(&[level]).update(plain).finalize().into())
    }

    /// The first eight bytes, for uses where a rare confusion costs only time or space.
    pub fn prefix(self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|byte| self.0[byte]))
    }
}

impl From<Content> for BlobId {
    fn from(content: Content) -> Self {
        Self(content.id.0)
    }
}

impl fmt::Display for BlobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        ContentId(self.0).fmt(f)
    }
}

impl fmt::Debug for BlobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A blob as it is stored and sent. Nothing about it is believed until it is checked against `id`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    /// Its name.
    pub id: BlobId,
    /// 0 for a chunk, and one more than its children's for a list.
    pub(crate) level: u8,
    pub(crate) compressed: bool,
    pub(crate) data: Bytes,
}

/// A [`Blob`] less its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nameless {
    level: u8,
    compressed: bool,
    data: Bytes,
}

impl Nameless {
    /// The blob, if `id` is its name.
    pub fn named(self, id: BlobId) -> Blob {
        Blob { id, level: self.level, compressed: self.compressed, data: self.data }
    }

    /// See [`Blob::plain_bytes`].
    pub fn plain_bytes(&self) -> usize {
        self.clone().named(BlobId([0; 32])).plain_bytes()
    }
}

/// A blob that is known to have its name, so that one thread can hash it and another store it.
#[derive(Clone)]
pub struct Checked {
    pub(crate) blob: Blob,
    pub(crate) node: Node,
    /// If [`crate::Store::put_chunks`] has stored it.
    pub(crate) pin: Option<crate::Pin>,
}

impl Checked {
    /// Checks `plain` against `id`, and compresses it.
    pub(crate) fn seal(id: BlobId, level: u8, plain: Bytes) -> Result<Self> {
        let node = Node::check(id, level, plain.clone())?;
        Ok(Self { blob: Blob::seal_shared(id, level, &plain), node, pin: None })
    }

    /// As it is stored and sent.
    pub fn blob(&self) -> &Blob {
        &self.blob
    }

    /// How many of the file's bytes it stands for.
    pub fn size(&self) -> u64 {
        self.node.size()
    }

    /// 0 for a chunk, and one more than its children's for a list.
    pub fn level(&self) -> u8 {
        self.node.level()
    }

    /// The file's bytes, if it is a chunk.
    pub fn chunk(&self) -> Option<&[u8]> {
        if let Node::Chunk(bytes) = &self.node { Some(bytes) } else { None }
    }

    /// The parts of the file that a list names, in order.
    pub fn children(&self) -> impl Iterator<Item = Content> {
        let children = if let Node::List(list) = &self.node { list.children() } else { &[] };
        children.iter().map(|&child| child.into())
    }
}

/// A blob that has been checked and taken apart.
#[derive(Clone)]
pub(crate) enum Node {
    Chunk(Bytes),
    List(Arc<List>),
}

impl Node {
    fn check(id: BlobId, level: u8, plain: Bytes) -> Result<Self> {
        let invalid = |reason| Error::Invalid { blob: id, reason };
        if plain.is_empty() || BlobId::of(level, &plain) != id {
            return Err(invalid("its bytes do not have that hash"));
        }
        if level == 0 {
            return Ok(Self::Chunk(plain));
        }
        let list = List::decode(level, &plain).ok_or(invalid("it is not a well-formed list"))?;
        Ok(Self::List(Arc::new(list)))
    }

    /// How many of the file's bytes it stands for.
    pub fn size(&self) -> u64 {
        match self {
            Self::Chunk(bytes) => bytes.len() as u64,
            Self::List(list) => list.size(),
        }
    }

    pub fn level(&self) -> u8 {
        match self {
            Self::Chunk(_) => 0,
            Self::List(list) => list.level(),
        }
    }
}

thread_local! {
    // Setting a context up costs more than compressing a small file.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

impl Blob {
    /// Zero for a chunk. A list is one above its children.
    pub fn level(&self) -> u8 {
        self.level
    }

    /// A chunk, and what it stands for. This and [`Self::of_children`] let tests and benchmarks build trees of any shape.
    pub fn of_bytes(plain: &[u8]) -> (Self, Content) {
        let id = BlobId::of(0, plain);
        (Self::seal(id, 0, plain), Child { id, size: plain.len() as u64 }.into())
    }

    /// A list, and what it stands for.
    pub fn of_children(level: u8, children: &[Content]) -> (Self, Content) {
        let plain = List::encode(&Vec::from_iter(children.iter().map(|&child| Child::from(child))));
        let (id, size) = (BlobId::of(level, &plain), children.iter().map(|child| child.size).sum());
        (Self::seal(id, level, &plain), Child { id, size }.into())
    }

    /// What is stored in place of a chunk that no node can read, so that the lists above it can be. It
    /// reads as damaged, until a good copy replaces it.
    pub(crate) fn stand_in(id: BlobId) -> Self {
        Self { id, level: 0, compressed: false, data: Bytes::new() }
    }

    /// No real chunk is empty.
    pub(crate) fn is_stand_in(&self) -> bool {
        self.data.is_empty()
    }

    /// Compresses `plain`, if that makes it smaller.
    pub(crate) fn seal(id: BlobId, level: u8, plain: &[u8]) -> Self {
        Self::compress(id, level, plain).unwrap_or_else(|| Self {
            id,
            level,
            compressed: false,
            data: Bytes::copy_from_slice(plain),
        })
    }

    /// Like [`Self::seal`], without copying what does not compress.
    pub(crate) fn seal_shared(id: BlobId, level: u8, plain: &Bytes) -> Self {
        Self::compress(id, level, plain).unwrap_or_else(|| Self {
            id,
            level,
            compressed: false,
            data: plain.clone(),
        })
    }

    fn compress(id: BlobId, level: u8, plain: &[u8]) -> Option<Self> {
        let packed = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(plain)).ok()?;
        (packed.len() < plain.len()).then(|| Self { id, level, compressed: true, data: packed.into() })
    }

    /// The bytes that it takes on a disk or a wire, headers aside.
    #[expect(clippy::len_without_is_empty, reason = "no valid blob is empty")]
    pub fn len(&self) -> usize {
        self.data.len()
    }

    /// Whether compressing it alone gained anything.
    pub fn is_compressed(&self) -> bool {
        self.compressed
    }

    /// For sending to someone who knows the name already.
    pub fn without_name(self) -> Nameless {
        Nameless { level: self.level, compressed: self.compressed, data: self.data }
    }

    /// Checks it against its name. Safe on hostile input.
    pub(crate) fn open(&self) -> Result<Node> {
        Node::check(self.id, self.level, self.plain()?)
    }

    /// Checks it against its name, once and for all.
    pub fn check(self) -> Result<Checked> {
        Ok(Checked { node: self.open()?, blob: self, pin: None })
    }

    /// The most that it can take when it is not compressed.
    pub fn plain_bytes(&self) -> usize {
        self.plain_len().unwrap_or(0).min(MAX_BLOB_BYTES as u64) as usize
    }

    pub(crate) fn plain(&self) -> Result<Bytes> {
        let plain = if self.compressed { self.decompress() } else { Some(self.data.clone()) };
        plain
            .filter(|_| self.data.len() <= MAX_BLOB_BYTES)
            .ok_or(Error::Invalid { blob: self.id, reason: "it is too long, or does not decompress" })
    }

    /// Its length when it is not compressed, by its own word.
    pub(crate) fn plain_len(&self) -> Option<u64> {
        match self.compressed {
            true => zstd::zstd_safe::get_frame_content_size(&self.data).ok()?,
            false => Some(self.data.len() as u64),
        }
    }

    fn decompress(&self) -> Option<Bytes> {
        let size = usize::try_from(self.plain_len()?).ok().filter(|&size| size <= MAX_BLOB_BYTES)?;
        DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(&self.data, size)).ok().map(Bytes::from)
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "blob {} at level {}, {} bytes", self.id, self.level, self.len())
    }
}
