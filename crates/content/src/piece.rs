//! Going through packs from end to end, with no look at the index.
//!
//! **A record belongs to the piece in which it begins.** Its checksum covers its place, so a reader finds the first
//! one of a piece without having seen the piece before, and several pieces can be on their way at once.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::blob::Node;
use crate::record::{self, Location, PackId, Position};
use crate::{Blob, Error, Purpose, Result, Store};

const PIECE_BYTES: u32 = 4 << 20;

/// A few megabytes of one node's packs. The default is the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PackPiece(Position);

impl PackPiece {
    pub(crate) fn all_of(pack: PackId, length: u32) -> impl Iterator<Item = Self> {
        (0..length).step_by(PIECE_BYTES as usize).map(move |offset| Self(Position { pack, offset }))
    }

    pub(crate) fn pack(self) -> PackId {
        self.0.pack
    }

    pub(crate) fn start(self) -> Position {
        self.0
    }

    /// Where in the pack its records can lie.
    pub(crate) fn reach(self) -> Range<u64> {
        self.0.offset.into()..self.0.offset.saturating_add(PIECE_BYTES + record::MAX_BYTES).into()
    }

    /// Its sound records, given the bytes within its reach.
    pub(crate) fn records(self, bytes: Bytes) -> impl Iterator<Item = (Location, Blob)> {
        record::scan(bytes, self.0).take_while(move |(it, _)| it.at.offset - self.0.offset < PIECE_BYTES)
    }
}

/// The blobs of another node's piece that have the names they claim.
pub struct CheckedPiece(Vec<(Blob, Node)>);

impl CheckedPiece {
    /// Hashes them, which any thread can do.
    pub fn new(blobs: Vec<Blob>) -> Self {
        let check = |blob: Blob| match blob.open().ok()? {
            // Storing does not need its plain bytes, which may be thousands of times as many.
            Node::Chunk(_) => Some((blob, Node::Chunk(Bytes::new()))),
            list => Some((blob, list)),
        };
        Self(blobs.into_iter().filter_map(check).collect())
    }
}

impl Store {
    /// About what the packs take, or more.
    pub fn rough_bytes(&self) -> u64 {
        self.0.packs.rough_bytes()
    }

    /// The next pieces of the closed packs on this disk, up to `limit`.
    pub fn pieces(&self, after: Option<PackPiece>, limit: usize) -> Result<Vec<PackPiece>> {
        let (packs, mut pieces, mut from) = (&self.0.packs, Vec::new(), after.unwrap_or_default().pack());
        while pieces.len() < limit
            && let Some(pack) = packs.first_from(from).filter(|&pack| pack < packs.end().pack)
        {
            let length = if packs.is_remote(pack) { 0 } else { packs.length(pack)? as u32 };
            pieces.extend(PackPiece::all_of(pack, length).filter(|&piece| Some(piece) > after));
            from = PackId(pack.0 + 1);
        }
        pieces.truncate(limit);
        Ok(pieces)
    }

    /// The blobs of a piece that are on this disk and can be read, whether or not they are still needed.
    pub fn read_piece(&self, piece: PackPiece) -> Result<Vec<Blob>> {
        let bytes = self.0.packs.read_local_piece(piece)?.unwrap_or_default();
        Ok(piece.records(bytes).map(|(_, blob)| blob).filter(|blob| !blob.is_stand_in()).collect())
    }

    /// Stores the blobs of another node's piece, but for the lists that lack a child.
    pub fn put_piece(&self, piece: &CheckedPiece) -> Result<()> {
        self.keep_pace()?;
        for (blob, node) in &piece.0 {
            match self.put_opened(blob, node, Purpose::Incoming) {
                Ok(_) | Err(Error::Missing(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
