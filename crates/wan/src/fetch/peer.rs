//! What has been asked of one peer, and what is waiting to be.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use hawser_content::BlobId;

use super::job::Key;
use super::message::{ByClass, Class, MAX_ASKS};

/// The bytes that each class may have asked for and not received. It must exceed what the longest
/// and fastest link holds, 1.5 MB, even for blobs that compress to a fifth of their size.
const WINDOW_BYTES: u64 = 16 << 20;

/// A peer that has answered nothing for this long is passed over until it does.
const MAX_SILENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Peer {
    /// The jobs that may have something to ask of it, by turn.
    pub ready: ByClass<BTreeSet<(u64, Key)>>,
    pub is_silent: bool,
    asked: HashMap<BlobId, (Class, u64)>,
    load: ByClass<Load>,
    heard_at: Duration,
}

#[derive(Default)]
struct Load {
    asks: usize,
    bytes: u64,
}

impl Peer {
    /// How many more blobs, and bytes, may be asked for.
    pub fn room(&self, class: Class) -> Option<(usize, u64)> {
        let Load { asks, bytes } = self.load[class];
        (asks < MAX_ASKS && bytes < WINDOW_BYTES).then(|| (MAX_ASKS - asks, WINDOW_BYTES - bytes))
    }

    pub fn asked_bytes(&self) -> u64 {
        Class::ALL.into_iter().map(|class| self.load[class].bytes).sum()
    }

    /// Notes an ask, and returns whether it is a new one.
    pub fn ask(&mut self, now: Duration, id: BlobId, class: Class, bytes: u64) -> bool {
        if self.asked.is_empty() {
            self.heard_at = now;
        } else if self.asked.contains_key(&id) {
            return false;
        }
        self.asked.insert(id, (class, bytes));
        self.load[class].asks += 1;
        self.load[class].bytes += bytes;
        true
    }

    /// Notes an answer, and returns whether it was asked for.
    pub fn answer(&mut self, now: Duration, id: BlobId) -> bool {
        let Some((class, bytes)) = self.asked.remove(&id) else { return false };
        self.load[class].asks -= 1;
        self.load[class].bytes -= bytes;
        (self.heard_at, self.is_silent) = (now, false);
        true
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        !self.is_silent && !self.asked.is_empty() && now >= self.heard_at + MAX_SILENCE
    }
}
