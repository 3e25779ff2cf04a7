//! A snapshot that a node asks for, while it runs no Raft. It does after [an upgrade](crate::upgrade), or if its rows turn out to differ.
//!
//! **A node lends to one other at a time**, since a crash in the middle of installing leaves the borrower with nothing.
//! For example, two nodes of three want the third's rows. The second is told to wait until the first reports that it has them.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::LogIdOptionExt;

use crate::node::Node;
use crate::snapshot::{ABANDONED_AFTER, Framer, Spool};
use crate::wire::{Request, Response};

/// The first chunk waits for a sync of the lender's machine.
const CHUNK_PATIENCE: Duration = Duration::from_secs(30);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

/// The others may need this node in order to elect one.
const WAIT_FOR_LEADER: Duration = Duration::from_secs(3);

/// The snapshot that this node is lending.
pub(crate) struct Loan {
    to: u64,
    transfer: u64,
    /// The last entry that it covers.
    index: u64,
    stream: Framer,
    offset: u64,
    touched: Instant,
}

impl Loan {
    pub fn is_abandoned(&self) -> bool {
        self.touched.elapsed() > ABANDONED_AFTER
    }
}

impl Node {
    /// Like [`Self::borrow_snapshot`], from the leader or else the node that has applied most.
    pub async fn borrow_leaders_snapshot(&self) -> io::Result<()> {
        let began = Instant::now();
        loop {
            let reports = self.link.peers.lock().reports().into_iter();
            match reports.filter_map(|(id, report)| Some((report.leading, report.point?.index, id))).max() {
                Some((false, ..)) if began.elapsed() < WAIT_FOR_LEADER => {
                    tokio::time::sleep(ASK_AGAIN_AFTER).await
                }
                Some((.., lender)) => return self.borrow_snapshot(lender).await,
                None => return Ok(()),
            }
        }
    }

    /// Replaces this node's machine by that of `lender`, or else changes nothing.
    pub async fn borrow_snapshot(&self, lender: u64) -> io::Result<()> {
        let Some(lender) = self.contacts().remove(&lender) else {
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
            return Ok(());
        };
        let covers = self.machine.progress.borrow().applied.index();
        let (transfer, mut offset, mut spool) = (rand::random(), 0, Spool::Empty);
        loop {
            let request = Request::Borrow { transfer, offset, covers };
            let Some(Response::Lent(chunk)) = self.link.call(&lender, &request, CHUNK_PATIENCE).await else {
                tokio::time::sleep(ASK_AGAIN_AFTER).await;
                return Ok(());
            };
            if chunk.is_empty() {
                break;
            }
            let (dir, length) = (self.config.dir.clone(), chunk.len() as u64);
            let add = move || spool.add(&dir, transfer, offset, &chunk).map(|_| spool);
            spool = tokio::task::spawn_blocking(add).await??;
            offset += length;
        }
        let Some(pieces) = spool.take(transfer, offset) else { return Ok(()) };
        tracing::info!("taking over a snapshot of {offset} bytes from node {}", lender.id);
        self.recall_unapplied().await?;
        self.machine.install(pieces).await
    }

    /// The chunk at `offset`, which is empty at the end. After any failure the borrower begins again.
    pub async fn lend(
        self: Arc<Self>,
        to: u64,
        transfer: u64,
        offset: u64,
        covers: Option<u64>,
    ) -> Option<Response> {
        let mut current = self.loan.lock().await;
        let is_in_use = |loan: &Loan| {
            let peers = self.link.peers.lock();
            peers.report(loan.to).is_some_and(|report| report.point.is_none_or(|at| at.index < loan.index))
        };
        if current.as_ref().is_some_and(|loan| loan.to != to && is_in_use(loan)) {
            return None;
        }
        let mut loan = match current.take().filter(|loan| loan.to == to) {
            Some(loan) if (loan.transfer, loan.offset) == (transfer, offset) => loan,
            None if offset == 0 => {
                let snapshot = self.machine.synced_snapshot().await.ok()?;
                let index = snapshot.meta.last_log_id.index().filter(|index| Some(*index) >= covers)?;
                let stream = Framer::new(snapshot.snapshot);
                Loan { to, transfer, index, stream, offset, touched: Instant::now() }
            }
            // One that has to begin again loses its turn.
            _ => return None,
        };
        let chunk;
        (chunk, loan) = tokio::task::spawn_blocking(|| (loan.stream.chunk(), loan)).await.ok()?;
        let chunk = chunk.inspect_err(|error| tracing::error!("cannot read a snapshot: {error}")).ok()?;
        self.link.peers.lock().snapshot_active = Some(Instant::now());
        *current = Some(Loan { offset: offset + chunk.len() as u64, touched: Instant::now(), ..loan });
        Some(Response::Lent(chunk))
    }
}
