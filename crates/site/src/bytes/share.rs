//! Passing the parts of a large file on to the neighbours, while it is still coming from another site.
//!
//! **Nothing relies on it**: a neighbour that is asked to hold the file pulls whatever it has missed. Each has a queue of its own.
//! For example, while one follower is paused the other keeps up with the link, and the file lands as soon as its last part has come.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use hawser_content::{Blob, BlobId, MAX_BLOB_BYTES};
use hawser_model::codec;
use hawser_net::{NodeAddr, Service};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::MESSAGE_BYTES;
use super::pull::Trouble;
use super::serve::{self, Keep};
use crate::{Role, Site, address_of};

/// What is shared while so much waits for a neighbour does not go to that one.
const MAX_QUEUED: usize = 4096;

/// One batch at a time is read, sent, hashed and written at less than a gigabit.
const BATCHES_AT_ONCE: usize = 6;
const BLOBS_PER_BATCH: usize = MESSAGE_BYTES / MAX_BLOB_BYTES;

/// A neighbour that takes longer over a batch misses all that had gathered with it.
const DEADLINE: Duration = Duration::from_secs(10);

/// The longest that a file waits for parts to be passed on, since they may be other files'.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Queues(Mutex<HashMap<NodeAddr, mpsc::Sender<Queued>>>);

enum Queued {
    Blobs(Vec<BlobId>),
    /// Dropped once all before it has been passed on, or given up.
    Mark(oneshot::Sender<()>),
}

impl Site {
    /// Copies blobs of unfinished files to the neighbours in the background, children before their
    /// lists. Whichever node next talks to other sites then carries on from there. A finished list must be
    /// shared too: this node no longer pins its chunks, so a neighbour that is short of room keeps them only by that list.
    pub fn share(&self, blobs: Vec<BlobId>) {
        let mut neighbours = self.nodes();
        neighbours.retain(|node| node.member.id != self.node() && node.role != Role::Down);
        let neighbours = Vec::from_iter(neighbours.iter().map(address_of));
        let mut queues = self.0.keeper.shares.0.lock();
        queues.retain(|node, _| neighbours.contains(node));
        for node in neighbours {
            let queue = queues.entry(node).or_insert_with_key(|node| {
                let (queue, queued) = mpsc::channel(MAX_QUEUED);
                let runtime = hawser_net::bulk::runtime();
                let _entered = runtime.enter();
                self.spawn(self.clone().forward(node.clone(), queued));
                queue
            });
            let _ = queue.try_send(Queued::Blobs(blobs.clone()));
        }
    }

    /// Waits a little for what has been [shared](Self::share) to reach a majority. A neighbour that was asked for
    /// the whole file any sooner would get those parts twice.
    pub async fn finish_sharing(&self) {
        let mark = |queue: &mpsc::Sender<Queued>| {
            let (mark, passed) = oneshot::channel();
            let _ = queue.try_send(Queued::Mark(mark));
            passed
        };
        let marks = FuturesUnordered::from_iter(self.0.keeper.shares.0.lock().values().map(mark));
        let _ = timeout(PATIENCE, marks.take(self.nodes().len() / 2).count()).await;
    }

    async fn forward(self, node: NodeAddr, mut queued: mpsc::Receiver<Queued>) {
        while let Some(first) = queued.recv().await {
            let (mut ids, mut next) = (Vec::new(), Some(first));
            let _mark = loop {
                match next {
                    Some(Queued::Blobs(more)) => ids.extend(more),
                    Some(Queued::Mark(mark)) => break Some(mark),
                    None => break None,
                }
                next = queued.try_recv().ok();
            };
            let _ = self.pass_on(&node, &ids).await;
        }
    }

    async fn pass_on(&self, node: &NodeAddr, ids: &[BlobId]) -> Result<(), Trouble> {
        let request = |blobs| Bytes::from(codec::encode(&Keep::Parts(blobs)));
        let send = |request| async move {
            let reply = timeout(DEADLINE, self.ask(node, Service::Pieces, request)).await;
            reply.ok().flatten().unwrap_or(Err::<(), _>(Trouble::Unreachable))
        };
        let send_chunks = |ids: Vec<BlobId>| async move {
            let load = self.with_store(move |store| {
                let blobs = serve::load(store, &ids, usize::MAX);
                let (chunks, lists): (Vec<_>, _) = blobs.into_iter().partition(|blob| blob.level() == 0);
                (request(chunks), lists)
            });
            let (chunks, lists) = load.await;
            send(chunks).await.map(|()| lists)
        };
        let batches = stream::iter(Vec::from_iter(ids.chunks(BLOBS_PER_BATCH).map(<[_]>::to_vec)));
        let mut lists: Vec<Blob> =
            batches.map(send_chunks).buffer_unordered(BATCHES_AT_ONCE).try_concat().await?;
        // A store refuses a list that comes before its children.
        lists.sort_by_key(Blob::level);
        for lists in lists.chunks(BLOBS_PER_BATCH) {
            send(request(lists.to_vec())).await?;
        }
        Ok(())
    }
}
