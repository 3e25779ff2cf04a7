//! What has been asked of one peer, and what is waiting to be.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use hawser_content::BlobId;

use super::class::{ByClass, Class, Order, Way};
use super::job::Key;
use super::message::{Ask, FileTag, MAX_ASKS, Ticket};
use crate::hubs::Rank;

/// The bytes that one file may have asked for and not received. They are counted before compression and deltas,
/// which can be a hundredth of that on the wire. So the window grows to what has come in about the last second.
const FILE_WINDOW_BYTES: u64 = 16 << 20;
const MAX_WINDOW_BYTES: u64 = 256 << 20;

/// The same for a class whose files come one after another. Asking further ahead would only fix
/// versions that may yet be superseded.
const CLASS_WINDOW_BYTES: u64 = 64 << 20;

/// A peer that has answered nothing for this long is passed over until it does. Each time that it
/// turns out only to have been slow, it gets twice as long.
const MAX_SILENCE: Duration = Duration::from_secs(30);
const MAX_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub struct Peer {
    /// The jobs that may have something to ask of it, by turn.
    pub ready: ByClass<BTreeSet<(u64, Key)>>,
    pub is_silent: bool,
    /// When it last answered or said that it would, and when it last answered in bulk. Fresh saves never stop in a large fleet.
    pub heard_at: Duration,
    pub answered_at: Duration,
    asked: HashMap<Ticket, (Ask, Class, u64)>,
    /// Each with the rank by which it may be kept waiting.
    asked_ids: HashMap<BlobId, Rank>,
    /// For each file whose asks were withdrawn, the first ticket after that.
    withdrawn: HashMap<FileTag, Ticket>,
    doublings: u32,
    load: ByClass<Load>,
    next_ticket: Ticket,
    /// The bytes of what has been answered, each counting for less as the seconds pass, and when that was reckoned.
    lately: (f64, Duration),
}

#[derive(Default)]
struct Load {
    asks: usize,
    bytes: u64,
}

impl Peer {
    pub fn file_window_bytes(&self) -> u64 {
        (self.lately.0 as u64).clamp(FILE_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    /// How many more blobs, and bytes, may be asked for.
    pub fn room(&self, class: Class) -> Option<(usize, u64)> {
        let Load { asks, bytes } = self.load[class];
        let window = if class.order() == Order::InTurn {
            u64::MAX
        } else {
            CLASS_WINDOW_BYTES.max(self.file_window_bytes())
        };
        (asks < MAX_ASKS && bytes < window).then(|| (MAX_ASKS - asks, window - bytes))
    }

    pub fn asked_bytes(&self) -> u64 {
        Class::ALL.into_iter().map(|class| self.load[class].bytes).sum()
    }

    pub fn has_been_asked(&self, id: BlobId) -> bool {
        self.asked_ids.contains_key(&id)
    }

    pub fn rank_of_ask(&self, id: BlobId) -> Option<Rank> {
        self.asked_ids.get(&id).copied()
    }

    #[cfg(test)]
    pub fn asked(&self, ticket: Ticket) -> Option<&Ask> {
        self.asked.get(&ticket).map(|(ask, ..)| ask)
    }

    /// Notes an ask. They must reach the peer in the order in which they are noted.
    pub fn ask(&mut self, now: Duration, ask: Ask, class: Class, bytes: u64) {
        if self.asked.is_empty() {
            self.heard_at = now;
            self.withdrawn.clear();
        }
        self.asked_ids.insert(ask.id, ask.relayed.map_or(Rank::FIRST, |relayed| relayed.rank));
        self.asked.insert(self.next_ticket.take(), (ask, class, bytes));
        self.load[class].asks += 1;
        self.load[class].bytes += bytes;
    }

    /// Notes an answer, and returns what was asked.
    pub fn answer(&mut self, now: Duration, ticket: Ticket) -> Option<Ask> {
        let (ask, class, bytes) = self.asked.remove(&ticket)?;
        self.load[class].asks -= 1;
        self.load[class].bytes -= bytes;
        self.asked_ids.remove(&ask.id);
        let (earlier, at) = self.lately;
        self.lately = (earlier * (-now.saturating_sub(at).as_secs_f64()).exp() + bytes as f64, now);
        self.doublings = MAX_DOUBLINGS.min(self.doublings + u32::from(self.is_silent));
        (self.heard_at, self.is_silent) = (now, false);
        if class.way() == Way::Bulk {
            self.answered_at = now;
        }
        Some(ask)
    }

    /// It is being told to answer no more for `file`.
    pub fn withdraw(&mut self, file: FileTag) {
        self.withdrawn.insert(file, self.next_ticket);
    }

    /// Then it says that it lacks the blob, whether it does or not.
    pub fn was_withdrawn(&self, file: FileTag, ticket: Ticket) -> bool {
        self.withdrawn.get(&file).is_some_and(|next| next.0.wrapping_sub(ticket.0).cast_signed() > 0)
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        !self.is_silent
            && !self.asked.is_empty()
            && now >= self.heard_at + MAX_SILENCE * (1 << self.doublings)
    }
}
