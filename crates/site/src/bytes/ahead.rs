//! Sending the pieces of a large file to the neighbours while it is still being written.
//!
//! No save relies on it: each asks for the whole file as always, and finds most of it there.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hawser_content::{Blob, Saved};
use hawser_model::{NodeId, codec};
use hawser_net::Service;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::pull::Trouble;
use super::serve::{self, Keep};
use crate::{Role, Site, address_of};

/// A neighbour that has so many pieces unanswered is sent no more, and pulls them at the save.
const MAX_UNANSWERED: usize = 16;

/// The longest that a write is held up for neighbours.
const PATIENCE: Duration = Duration::from_secs(1);

/// For each neighbour, how many more pieces it may be sent.
#[derive(Default)]
pub(super) struct Windows(Mutex<HashMap<NodeId, Arc<Semaphore>>>);

impl Site {
    /// Offers the neighbours a `piece` whose new chunks are `fresh`. The call may wait for the disk.
    /// The future ends once a majority has answered, so that a writer does not get far ahead of them. It says
    /// whether a majority has the piece, which then needs no [grant](super::grants).
    pub fn send_ahead(&self, piece: &Saved, mut fresh: Vec<Blob>) -> impl Future<Output = bool> + use<> {
        let request = (self.nodes().len() > 1).then(|| {
            fresh.extend(serve::load(self.content(), &piece.fresh, usize::MAX));
            Bytes::from(codec::encode(&Keep::Piece { content: piece.content, offered: fresh }))
        });
        self.clone().offer_piece(request)
    }

    async fn offer_piece(self, request: Option<Bytes>) -> bool {
        let Some(request) = request else { return true };
        let mut neighbours = self.nodes();
        // A new node is busy copying. Pieces would queue up on its way in, and it would pull them all again.
        neighbours.retain(|node| node.voter);
        let needed = neighbours.len() / 2;
        neighbours.retain(|node| node.member.id != self.node() && node.role != Role::Down);
        let answers = FuturesUnordered::new();
        for node in neighbours.iter().map(address_of) {
            let mut windows = self.0.keeper.windows.0.lock();
            let window = windows.entry(node.id).or_insert_with(|| Semaphore::new(MAX_UNANSWERED).into());
            let Ok(place) = window.clone().try_acquire_owned() else { continue };
            let (site, request, (answered, answer)) = (self.clone(), request.clone(), oneshot::channel());
            self.spawn(async move {
                let answer = site.ask::<Result<(), Trouble>>(&node, Service::Pieces, request).await;
                drop(place);
                _ = answered.send(answer == Some(Ok(())));
            });
            answers.push(answer);
        }
        drop(request);
        let holders = answers.take(needed).filter(|has_it| std::future::ready(*has_it == Ok(true)));
        tokio::time::timeout(PATIENCE, holders.count()).await == Ok(needed)
    }
}
