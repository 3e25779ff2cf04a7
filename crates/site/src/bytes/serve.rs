//! What neighbours ask of each other.
//!
//! Serving a [`Keep`] may need a [`Give`] in the other direction. The two have separate connections,
//! or nodes with full queues of the first would wait on each other for ever.

use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_content::{Blob, BlobId, Error, PackPiece, Purpose, Store};
use hawser_model::{Content, NodeId, codec};
use hawser_net::Service;
use serde::{Deserialize, Serialize};

use super::last_copies::sound_among;
use super::pull::{Goal, Trouble};
use super::stranded::Roots;
use super::wholesale::PIECES_PER_BATCH;
use super::{BytesError, MESSAGE_BYTES, grants, room};
use crate::Site;

/// A thousand blobs from a bucket or a spinning disk can take longer than the asker waits. It would then
/// ask for the same again, for ever.
const LOAD_FOR: Duration = Duration::from_secs(1);

/// Asks a node to store something. The reply is `Result<(), Trouble>`.
#[derive(Serialize, Deserialize)]
pub(super) enum Keep {
    /// Hold these durably. `offered` saves asking for a small file's blobs.
    Whole { contents: Vec<Content>, purpose: Purpose, offered: Vec<Blob> },
    /// Parts of files that are still coming from another site.
    Parts(Vec<Blob>),
    /// A piece of a file that is still being written. It need not be durable yet.
    Piece { content: Content, offered: Vec<Blob> },
}

/// Asks a node for what it has.
#[derive(Serialize, Deserialize)]
pub(super) enum Give {
    /// The reply is `Vec<Blob>`: those that it has, as many as fit a message.
    Blobs(Vec<BlobId>),
    /// The reply is `Option<Bytes>`. It counts as a [`Give::Pin`] too.
    Range { content: Content, offset: u64, length: usize },
    /// The reply is `Vec<BlobId>`: those on which it has no pin.
    Unpinned(Vec<BlobId>),
    /// The reply is `bool`: whether it has room for other sites' work.
    Room,
    /// Keep this for as long as I pin it. The reply is `bool`: whether it holds it.
    Pin(Content),
    /// The reply is `bool`: whether the reserve of its disk is low.
    Reserve,
    /// The reply is `Vec<bool>`: whether it has each, damaged or not.
    Census(Vec<Content>),
    /// The reply is `Vec<Content>`: what it has secured and may yet name. It knows of the latest proposal by then.
    Unnamed,
    /// Prepare for this proposal. The reply is [`Filling`](super::Filling).
    Filling(u64),
    /// To the leader: no node has a good copy of this, so get it from another site. The reply is `()`.
    Repair(BlobId),
    /// The reply is `Vec<Content>`: what it has open and lacks.
    Borrowed,
    /// The reply is `Option<u32>`: the user who is saving this there.
    Saver(Content),
    /// The reply is `u64`: about what its packs take.
    PackBytes,
    /// The reply is `Vec<PackPiece>`: the next few of its packs, after this one.
    Pieces(Option<PackPiece>),
    /// The reply is `Vec<Blob>`.
    Piece(PackPiece),
    /// The reply is `Vec<bool>`: whether each is [proven](Store::prove) there.
    Sound(Vec<Content>),
    /// This proposal removes a node. The reply is `bool`: from that node, whether it has saved all writes, and takes no more.
    /// From another, whether that node is down.
    LastWrites(u64),
    /// The reply is `(Option<ObjectId>, Vec<Content>)`: where a page of objects ends, and what must be kept for them.
    Roots(Roots),
    /// The reply is `u64`: how much it has room to save.
    FreeBytes,
    /// About the room that it keeps for the asker's writes.
    Grant(grants::Request),
}

impl Site {
    pub(crate) fn serve_bytes(&self) {
        self.serve_scrubs();
        for service in [Service::Site, Service::Pieces] {
            let site = self.clone();
            self.0.net.serve(service, move |from, request| site.clone().keep(from, request));
        }
        let site = self.clone();
        self.0.net.serve(Service::Content, move |from, request| site.clone().give(from, request));
    }

    async fn keep(self, from: NodeId, request: Bytes) -> Bytes {
        let decoded = codec::decode(&request);
        drop(request);
        let pins = match decoded {
            Ok(Keep::Whole { contents, purpose, offered }) => {
                let bytes = contents.iter().fold(0, |sum, content| content.size.saturating_add(sum));
                let mut pulled = self.vouch(&contents, purpose, offered, from).await;
                let saver = match (&pulled, &contents[..]) {
                    (Err(Trouble::Local(BytesError::Full)), &[content]) => {
                        self.ask_saver(from, content).await
                    }
                    _ => None,
                };
                // Only a program's save has a user.
                let is_granted = saver.is_some() && self.0.keeper.grants.has_room_for(from);
                let may_search = purpose == Purpose::Save;
                let purpose = if is_granted && may_search { Purpose::Granted } else { purpose };
                if purpose == Purpose::Granted {
                    pulled = self.vouch(&contents, purpose, Vec::new(), from).await;
                }
                let mut room = self.search_for_room(saver, bytes);
                while may_search
                    && matches!(pulled, Err(Trouble::Local(BytesError::Full)))
                    && room.find().await
                {
                    pulled = self.vouch(&contents, purpose, Vec::new(), from).await;
                }
                pulled
            }
            Ok(Keep::Parts(blobs)) => Ok(self.with_store(|store| store.put_all(blobs)).await),
            // It may never be saved, so it leaves the last of the disk to what has been.
            Ok(Keep::Piece { content, offered }) => {
                self.pull(vec![Goal::Hold(content, Purpose::Incoming)], offered, Some(from)).await
            }
            Err(_) => return Bytes::new(),
        };
        let reply: Result<(), Trouble> =
            pins.map(|pins| self.0.keeper.awaiting_names.lock().keep(from, pins));
        codec::encode(&reply).into()
    }

    pub(crate) async fn give(self, from: NodeId, request: Bytes) -> Bytes {
        let request = codec::decode(&request);
        match request {
            Ok(Give::LastWrites(proposal)) => {
                return codec::encode(&self.save_last_writes(proposal).await).into();
            }
            Ok(Give::Roots(roots)) => {
                return self.list_roots(roots).await.map(|it| codec::encode(&it)).unwrap_or_default().into();
            }
            Ok(Give::Grant(request)) => return self.serve_grant(from, request).await.into(),
            Ok(Give::Unnamed | Give::Sound(_)) => drop(self.confirmed().await),
            _ => {}
        }
        let site = self.clone();
        let lend = |site: &Site, from, content| {
            site.0.keeper.awaiting_names.lock().keep(from, vec![site.content().pin(content)]);
        };
        // A store that fails has not said that it lacks anything, so the asker gets no answer.
        let answer = move |store: &Store| match request {
            Ok(Give::Blobs(ids)) => {
                try_load(store, &ids, MESSAGE_BYTES).map(|blobs| codec::encode(&blobs)).unwrap_or_default()
            }
            Ok(Give::Range { content, offset, length }) => {
                lend(&site, from, content);
                match store.read(content, offset, length.min(MESSAGE_BYTES)) {
                    Err(Error::Io(_) | Error::BucketDown) => Vec::new(),
                    read => codec::encode(&read.ok().map(Bytes::from)),
                }
            }
            Ok(Give::Census(contents)) => {
                let has = contents.into_iter().map(|content| store.is_stored(content.into()));
                has.collect::<Result<Vec<_>, _>>().map(|has| codec::encode(&has)).unwrap_or_default()
            }
            Ok(Give::Sound(contents)) => {
                sound_among(store, &contents).map(|has| codec::encode(&has)).unwrap_or_default()
            }
            Ok(Give::Unnamed) => codec::encode(&site.0.keeper.secured.lock().list(store)),
            Ok(Give::Filling(proposal)) => codec::encode(&site.prepare_for(proposal)),
            Ok(Give::Unpinned(mut ids)) => {
                ids.retain(|&id| !store.is_pinned(id));
                codec::encode(&ids)
            }
            Ok(Give::Repair(id)) => {
                store.note_loss(id);
                codec::encode(&())
            }
            Ok(Give::Saver(content)) => codec::encode(&site.0.keeper.room.savers.of(content)),
            Ok(Give::PackBytes) => codec::encode(&store.rough_bytes()),
            Ok(Give::Pieces(after)) => {
                store.pieces(after, PIECES_PER_BATCH).map(|it| codec::encode(&it)).unwrap_or_default()
            }
            Ok(Give::Piece(piece)) => {
                store.read_piece(piece).map(|it| codec::encode(&it)).unwrap_or_default()
            }
            Ok(Give::Room) => codec::encode(&room::has_room(store)),
            Ok(Give::FreeBytes) => store.space().map(|it| codec::encode(&it.free_bytes)).unwrap_or_default(),
            Ok(Give::Reserve) => codec::encode(&super::allowance::is_low(store)),
            Ok(Give::Borrowed) => codec::encode(&site.0.keeper.reach.borrowed(store)),
            Ok(Give::Pin(content)) => {
                site.0.keeper.reach.lend(store, from, content);
                lend(&site, from, content);
                store.holds(content).map(|holds| codec::encode(&holds)).unwrap_or_default()
            }
            Ok(Give::LastWrites(_) | Give::Roots(_) | Give::Grant(_)) | Err(_) => Vec::new(),
        };
        self.with_store(move |store| answer(&store.without_waiting())).await.into()
    }
}

/// Those of `ids` that the store has, in order, until they come to `max_bytes` or time is up.
pub(super) fn load(store: &Store, ids: &[BlobId], max_bytes: usize) -> Vec<Blob> {
    try_load(store, ids, max_bytes).unwrap_or_default()
}

/// Like [`load`]. It fails if it found none, and could not look for some.
fn try_load(store: &Store, ids: &[BlobId], max_bytes: usize) -> Result<Vec<Blob>, Error> {
    let mut failure = None;
    let get = |&id: &BlobId| match store.get(id) {
        Ok(blob) => Some(blob),
        Err(Error::Missing(_) | Error::Damaged(_)) => None,
        Err(error) => {
            failure = Some(error);
            None
        }
    };
    let blobs = some_of(ids.iter().filter_map(get), max_bytes, LOAD_FOR);
    failure.filter(|_| blobs.is_empty()).map_or(Ok(blobs), Err)
}

fn some_of(all: impl Iterator<Item = Blob>, max_bytes: usize, limit: Duration) -> Vec<Blob> {
    let (started, mut blobs, mut bytes) = (Instant::now(), Vec::new(), 0);
    for blob in all {
        bytes += blob.len();
        blobs.push(blob);
        if bytes >= max_bytes || started.elapsed() >= limit {
            break;
        }
    }
    blobs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_store_sends_what_it_has_when_time_is_up() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Default::default()).unwrap();
        let blob = store.get(store.save(b"hull").unwrap().content.into()).unwrap();
        let slowly =
            std::iter::repeat_n(blob, 1000).inspect(|_| std::thread::sleep(Duration::from_millis(10)));
        assert!((1..=5).contains(&some_of(slowly, usize::MAX, Duration::from_millis(50)).len()));
    }
}
