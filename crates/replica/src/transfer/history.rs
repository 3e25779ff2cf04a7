//! The part of the other site's log that comes with its state.
//!
//! It is not replayed, since the state has its effect. But a site needs it in order to pass commits on, to
//! find what they have outdated, and to take them back if it has to give way in its turn.

use ed25519_dalek::SigningKey;
use hawser_model::{Csn, EntryId, codec};
use hawser_tree::storage::{Key, Table, Txn};
use serde::{Deserialize, Serialize};

use super::TransferError;
use crate::batch::{Load, MAX_ENTRIES};
use crate::exchange::next_commits;
use crate::log::segment::{Commits, Entries};
use crate::{Chain, Claim, Log, Point};

/// An answer ends with the page that takes it past this.
const ANSWER_BYTES: usize = 256 << 10;

/// Consecutive commits, up to a signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Each stretch of one origin, with its first entry.
    stretches: Vec<(EntryId, Entries)>,
    pub(super) end: Claim,
}

/// The first few pages after `csn`.
pub(super) fn pages(log: &Log, authority: Option<&SigningKey>, mut csn: Csn) -> Vec<Page> {
    let (mut pages, mut bytes) = (Vec::new(), 0);
    while bytes < ANSWER_BYTES
        && (log.floor()..log.csn()).contains(&csn)
        && let Some((entries, end)) = next_commits(log, csn.next(), authority, &mut Load::default())
    {
        let stretches = entries.chunk_by(|a, b| a.id.origin == b.id.origin).map(|stretch| {
            let encoded = stretch.iter().map(|held| held.encoded.clone()).collect();
            (stretch[0].id, Entries { chain: stretch[0].before, run: None, arrived: None, encoded })
        });
        let page = Page { stretches: stretches.collect(), end };
        (csn, bytes) = (end.point.csn, bytes + codec::encode(&page).len());
        pages.push(page);
    }
    pages
}

impl Page {
    /// Checks that it follows `start`, and that a primary has signed it. So its entries need no other check.
    pub(super) fn check(&self, log: &Log, start: Point) -> Result<(), TransferError> {
        let mut end = start;
        for (first, entries) in &self.stretches {
            let mut chain = entries.chain;
            for (encoded, n) in entries.encoded.iter().zip(0..) {
                let id = EntryId { seq: first.seq.saturating_add(n), ..*first };
                // An entry begins with its id.
                encoded.starts_with(&codec::encode(&id)).then_some(()).ok_or(TransferError::Unproven)?;
                chain = chain.with_entry(encoded);
                end = Point { csn: end.csn.next(), chain: end.chain.with_commit(chain) };
            }
        }
        let is_sound = (1..=MAX_ENTRIES).contains(&(end.csn.0 - start.csn.0))
            && self
                .stretches
                .iter()
                .all(|(_, it)| !it.encoded.is_empty() && (it.run, it.arrived) == (None, None))
            && end == self.end.point
            && self.end.is_signed(log.view.genesis());
        is_sound.then_some(()).ok_or(TransferError::Unproven)
    }

    /// Adds it to the rows of the logs. Returns how many commits it has.
    pub(super) fn store(&self, txn: &mut Txn) -> u64 {
        let mut commits = Commits::default();
        for (first, entries) in &self.stretches {
            let count = entries.encoded.len() as u64;
            (0..count).for_each(|n| commits.push(EntryId { seq: first.seq + n, ..*first }, Chain::default()));
            // What is left of a segment that has been swept in part may overlap.
            Entries::remove(txn, *first, first.seq + count - 1);
            entries.store(txn, EntryId { seq: first.seq + count - 1, ..*first });
        }
        let Claim { point, state, term, signature } = self.end;
        (commits.chain, commits.signature, commits.state) = (point.chain, Some((signature, term)), state);
        commits.store(txn, point.csn);
        commits.count()
    }

    /// Of `Table::StagedLog`.
    pub(super) fn key(number: u64) -> (Table, Key) {
        (Table::StagedLog, Key::new().number(number))
    }
}
