//! Sends a state machine of any size to a node that the log no longer reaches back to.
//!
//! The pieces are framed into one stream, which the receiver spools to a nameless file. It keeps
//! its old state until it has all of the new, so a sender that dies costs it nothing.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use openraft::alias::SnapshotOf;

use crate::group::Member;
use crate::link::{Link, QUICK};
use crate::machine::Pieces;
use crate::peers::DOWN_AFTER;
use crate::types::{Types, Vote};
use crate::wire::{Request, Response, SnapshotPart};

/// Small enough that a heartbeat never waits long behind one.
const CHUNK_BYTES: usize = 512 << 10;
const CHUNK_PATIENCE: Duration = Duration::from_secs(2);
const CHUNK_TRIES: usize = 5;
/// A spool that has not grown for this long has lost its sender.
pub(crate) const ABANDONED_AFTER: Duration = Duration::from_secs(60);

/// Returns the receiver's vote once it has installed the snapshot, or refused it.
pub(crate) async fn send(
    link: &Link,
    to: &Member,
    vote: Vote,
    snapshot: SnapshotOf<Types, Pieces>,
) -> Option<Vote> {
    let is_up = || {
        let mut peers = link.peers.lock();
        peers.snapshot_active = Some(Instant::now());
        peers.answered_within(to.id.0, DOWN_AFTER)
    };
    let transfer = rand::random();
    let (mut stream, mut offset) = (Framer::new(snapshot.snapshot), 0);
    loop {
        if !is_up() {
            return None;
        }
        let chunk;
        (chunk, stream) = tokio::task::spawn_blocking(|| (stream.chunk(), stream)).await.ok()?;
        let bytes = chunk.inspect_err(|error| tracing::error!("cannot read a snapshot: {error}")).ok()?;
        if bytes.is_empty() {
            break;
        }
        let length = bytes.len() as u64;
        send_chunk(
            link,
            to,
            &Request::Snapshot { run: link.run, transfer, part: SnapshotPart::Chunk { offset, bytes } },
        )
        .await?;
        offset += length;
    }

    tracing::info!("sent node {} a snapshot of {offset} bytes", to.id);
    let part = SnapshotPart::Install { bytes: offset, vote, meta: snapshot.meta };
    let request = Request::Snapshot { run: link.run, transfer, part };
    // Installing takes as long as it takes, so ask until it is done.
    while is_up() {
        match link.call(to, &request, CHUNK_PATIENCE).await {
            Some(Response::Follows(vote)) => return Some(vote),
            Some(_) => break,
            None => tokio::time::sleep(QUICK).await,
        }
    }
    None
}

async fn send_chunk(link: &Link, to: &Member, request: &Request) -> Option<()> {
    for _ in 0..CHUNK_TRIES {
        if let Some(response) = link.call(to, request, CHUNK_PATIENCE).await {
            return matches!(response, Response::Done).then_some(());
        }
    }
    None
}

/// Turns pieces into a stream of: length, hash, bytes.
pub(crate) struct Framer {
    pieces: Pieces,
    buffer: BytesMut,
}

impl Framer {
    pub fn new(pieces: Pieces) -> Self {
        Self { pieces, buffer: BytesMut::new() }
    }

    /// Empty at the end.
    pub fn chunk(&mut self) -> io::Result<Bytes> {
        while self.buffer.len() < CHUNK_BYTES {
            let Some(piece) = self.pieces.next().transpose()? else {
                self.pieces = Box::new(std::iter::empty());
                break;
            };
            self.buffer.extend_from_slice(&(piece.len() as u64).to_le_bytes());
            self.buffer.extend_from_slice(blake3::hash(&piece).as_bytes());
            self.buffer.extend_from_slice(&piece);
        }
        Ok(self.buffer.split_to(CHUNK_BYTES.min(self.buffer.len())).freeze())
    }
}

fn read_piece(file: &mut BufReader<File>) -> io::Result<Option<Bytes>> {
    if file.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let (mut length, mut hash, mut piece) = ([0; 8], [0; blake3::OUT_LEN], Vec::new());
    file.read_exact(&mut length)?;
    file.read_exact(&mut hash)?;
    file.take(u64::from_le_bytes(length)).read_to_end(&mut piece)?;
    if blake3::hash(&piece) != hash {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a spooled snapshot was damaged"));
    }
    Ok(Some(piece.into()))
}

/// The one snapshot that a node is receiving.
#[derive(Default)]
pub(crate) enum Spool {
    #[default]
    Empty,
    Filling {
        transfer: u64,
        file: File,
        bytes: u64,
        touched: Instant,
    },
    /// Remembered, because the sender asks again if the installation outlasts its patience.
    Installed {
        transfer: u64,
        follows: Vote,
    },
}

impl Spool {
    /// Returns whether the chunk fits what came before. A first chunk displaces any other transfer.
    pub fn add(&mut self, dir: &Path, id: u64, offset: u64, chunk: &[u8]) -> io::Result<bool> {
        if offset == 0 && !matches!(self, Self::Filling { transfer, .. } if *transfer == id) {
            let file = tempfile::tempfile_in(dir)?;
            *self = Self::Filling { transfer: id, file, bytes: 0, touched: Instant::now() };
        }
        match self {
            Self::Filling { transfer, file, bytes, touched } if *transfer == id && offset <= *bytes => {
                let written = file.write_all_at(chunk, offset);
                *bytes = (offset + chunk.len() as u64).max(*bytes);
                *touched = Instant::now();
                written.map(|()| true).inspect_err(|_| *self = Self::Empty)
            }
            _ => Ok(false),
        }
    }

    /// The pieces of a transfer that is complete.
    pub fn take(&mut self, id: u64, length: u64) -> Option<Pieces> {
        match std::mem::take(self) {
            Self::Filling { transfer, mut file, bytes, .. } if transfer == id && bytes == length => {
                file.rewind().ok()?;
                let mut file = BufReader::new(file);
                Some(Box::new(std::iter::from_fn(move || read_piece(&mut file).transpose())))
            }
            other => {
                *self = other;
                None
            }
        }
    }

    pub fn drop_if_abandoned(&mut self) {
        if matches!(self, Self::Filling { touched, .. } if touched.elapsed() > ABANDONED_AFTER) {
            *self = Self::Empty;
        }
    }
}
