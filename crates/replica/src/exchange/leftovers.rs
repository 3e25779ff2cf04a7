//! What superseded nodes hold beyond the fleet, as tentative entries.
//!
//! If they were the primary, their commits count for nothing. So no commit is sent as one, and none is compared.

use hawser_model::{Csn, EntryId};

use super::feed::{Feed, Keys};
use crate::batch::{Batch, Load, Run};
use crate::log::segment::{Commits, Held, Reader};
use crate::{Log, Vector};

/// How far the sending has come. Here `csn` is the last commit that has been looked at.
pub struct Leftovers(Feed);

/// Why a site cannot be sent the entries that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Undeliverable {
    /// See the message.
    #[error("it lacks entries that are no longer kept here")]
    Dropped,
    /// This site has kept no signature on another's entries, once they were committed.
    #[error("it has yet to catch up with the rest of the fleet")]
    Behind,
    /// See the message.
    #[error("this site is in the middle of rejoining")]
    Adopting,
}

impl Leftovers {
    /// For a site that has `held`.
    pub fn new(held: Vector) -> Self {
        let mut feed = Feed::default();
        feed.held = held;
        Self(feed)
    }

    /// Whether all that `log` holds has been sent, or was there already.
    pub fn are_sent(&self, log: &Log) -> bool {
        self.0.held.covers(&log.held())
    }

    /// The next entries, each after all that its author had seen.
    pub fn next_batch(&mut self, log: &Log, keys: Keys) -> Result<Option<Batch>, Undeliverable> {
        if log.is_adopting() {
            return Err(Undeliverable::Adopting);
        }
        let (feed, committed) = (&mut self.0, log.committed());
        let is_kept =
            |last: EntryId| log.entry(EntryId { seq: feed.held.get(last.origin) + 1, ..last }).is_some();
        let tentative = if feed.held.covers(&committed) {
            feed.tentative(log, keys, &mut Load::default())
        } else if committed.beyond(&feed.held).all(is_kept) {
            self.committed(log, keys)?
        } else {
            return Err(Undeliverable::Dropped);
        };
        match tentative.is_empty() {
            false => Ok(Some(Batch { commits: None, tentative })),
            true if self.are_sent(log) => Ok(None),
            true => Err(Undeliverable::Behind),
        }
    }

    fn committed(&mut self, log: &Log, keys: Keys) -> Result<Vec<Run>, Undeliverable> {
        let Feed { csn, held, .. } = &mut self.0;
        let first = (*csn).max(log.floor()).next();
        let commits = Commits::scan(log.rows, first)
            .flat_map(|(before, segment)| Vec::from_iter((before.0 + 1..).map(Csn).zip(segment.entries())));
        let (mut entries, mut reader, mut load) = (Vec::<Held>::new(), Reader::default(), Load::default());
        for (at, id) in commits.filter(|(at, id)| *at >= first && id.seq > held.get(id.origin)) {
            let entry = reader.read(log.rows, id);
            load.add(&entry.encoded);
            entries.push(entry);
            *csn = at;
            if load.is_full() {
                break;
            }
        }
        let run = |entries: &[Held]| {
            let last = entries.last().expect("a chunk is not empty");
            let (signature, salvage) = keys.sign_entries(log, last).ok_or(Undeliverable::Behind)?;
            held.insert(last.id);
            Ok(Run {
                entries: entries.iter().map(Held::entry).collect(),
                signature,
                salvage,
                endorsement: keys.endorse(log, last),
            })
        };
        entries.chunk_by(|a, b| a.id.origin == b.id.origin).map(run).collect()
    }
}
