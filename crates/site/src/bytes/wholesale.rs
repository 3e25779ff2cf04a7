//! A head start for a node that lacks nearly everything: it copies a neighbour's packs in the order in which they lie.
//!
//! **This only saves time.** Each blob is checked and stored as any other is, and the [sweep of the tree](super::fill)
//! that follows decides whether the node has what it needs. For example, a list that came before its chunks is left
//! out here, and that sweep fetches it.

use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use hawser_content::{Blob, CheckedPiece, PackPiece, Store};
use hawser_model::{NodeId, codec};
use hawser_net::{NodeAddr, Service};
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::blocking;
use super::history::room_for_history;
use super::serve::Give;
use crate::{Role, Site, address_of};

/// Less is copied soon enough file by file, which brings no waste along.
const WORTHWHILE_BYTES: u64 = 1 << 30;

/// A node that has more than this part of what its neighbour has would be sent too much again.
const NEARLY_NOTHING: u64 = 8;

/// Pieces that are being read, sent or checked while one is stored.
const PIECES_AHEAD: usize = 4;

/// A bookmark is set after so many pieces.
pub(super) const PIECES_PER_BATCH: usize = 64;
const BOOKMARK: &str = "fill";

const DEADLINE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_secs(2);
const TRIES: u32 = 5;

impl Site {
    /// Copies a neighbour's packs if that is worth it, or goes on from before a restart.
    pub(super) async fn copy_packs(&self) {
        if let Some((source, after)) = self.choose_source().await {
            self.copy_packs_from(&source, after).await;
        }
        self.with_store(|store| store.set_bookmark(BOOKMARK, None::<()>)).await;
    }

    async fn copy_packs_from(&self, source: &NodeAddr, mut after: Option<PackPiece>) {
        tracing::info!(from = source.address, resumed = after.is_some(), "copying a neighbour's packs");
        let (id, mut failures) = (source.id, 0);
        while failures < TRIES {
            let before = after;
            let is_copied = self.copy_batch(source, &mut after).await.is_some();
            let mark =
                move |store: &Store| store.sync().map(|()| store.set_bookmark(BOOKMARK, Some((id, after))));
            let has_room = self.content().space().is_ok_and(|space| room_for_history(&space) > 0);
            if self.with_store(mark).await.is_err() || !has_room || is_copied && after == before {
                break;
            }
            failures = if after == before { failures + 1 } else { 0 };
            if !is_copied {
                sleep(PAUSE).await;
            }
        }
    }

    async fn choose_source(&self) -> Option<(NodeAddr, Option<PackPiece>)> {
        let bookmark = self.with_store(|store| store.bookmark::<(NodeId, _)>(BOOKMARK)).await;
        let own_bytes = self.content().rough_bytes();
        // An ordinary restart waits for no answers.
        (bookmark.is_some() || !self.votes() || own_bytes == 0).then_some(())?;
        // Packs have waste and history too, which must not take the room of the files.
        let room_bytes = room_for_history(&self.content().space().ok()?);
        let fitting = WORTHWHILE_BYTES.max(own_bytes * NEARLY_NOTHING)..=room_bytes;
        let place_in = |id| bookmark.filter(|(source, _)| *source == id).map(|(_, after)| after);

        // All are asked, since a node that has just started may take its neighbours to be down.
        let mut nodes = self.nodes();
        nodes.retain(|node| node.member.id != self.node() && node.voter);
        // The leader has the most to do already.
        nodes.sort_by_key(|node| (place_in(node.member.id).is_none(), node.role == Role::Leader));
        let offer = async |node: NodeAddr| {
            let bytes: u64 = self.ask_within(DEADLINE / 2, &node, Give::PackBytes).await?;
            let after = place_in(node.id).or(fitting.contains(&bytes).then_some(None))?;
            Some((node, after))
        };
        join_all(nodes.iter().map(address_of).map(offer)).await.into_iter().flatten().next()
    }

    /// Stores the next pieces, and moves `after` on. `None` if it broke off.
    async fn copy_batch(&self, source: &NodeAddr, after: &mut Option<PackPiece>) -> Option<()> {
        let pieces: Vec<PackPiece> = self.ask_within(DEADLINE, source, Give::Pieces(*after)).await?;
        let fetch = |piece| {
            let (site, source) = (self.clone(), source.clone());
            let (send, fetched) = tokio::sync::oneshot::channel();
            self.spawn(async move { _ = send.send((piece, site.fetch_piece(&source, piece).await)) });
            fetched
        };
        let mut fetched = stream::iter(pieces).map(fetch).buffered(PIECES_AHEAD);
        while let Some(next) = fetched.next().await {
            let (piece, Some(blobs)) = next.ok()? else { return None };
            self.with_store(move |store| store.put_piece(&blobs)).await.ok()?;
            *after = Some(piece);
        }
        Some(())
    }

    async fn fetch_piece(&self, source: &NodeAddr, piece: PackPiece) -> Option<CheckedPiece> {
        let blobs: Vec<Blob> = self.ask_within(DEADLINE, source, Give::Piece(piece)).await?;
        Some(blocking(move || CheckedPiece::new(blobs)).await)
    }

    async fn ask_within<R: DeserializeOwned>(
        &self,
        limit: Duration,
        node: &NodeAddr,
        what: Give,
    ) -> Option<R> {
        timeout(limit, self.ask(node, Service::Content, codec::encode(&what).into())).await.ok()?
    }
}
