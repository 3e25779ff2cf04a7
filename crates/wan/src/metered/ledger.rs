//! What a site's link has carried in one calendar month, by UTC.
//!
//! The totals are packets, as a carrier bills them. The folders' and users' parts are the content that was fetched for them,
//! as it is stored. A delta may have brought that in fewer bytes, so where the parts exceed the total they are scaled down.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Further folders and users count only toward the totals.
const MAX_LINES: usize = 1000;

/// Bytes, by direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carried {
    /// From the site.
    pub sent: u64,
    /// To it.
    pub received: u64,
}

/// One month of one site's link.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// With the log and all headers.
    pub total: Carried,
    /// The part of that, both ways together, which counts toward the budget.
    pub metered_bytes: u64,
    /// By the first two names of the path.
    pub folders: BTreeMap<String, Carried>,
    /// By who saved it.
    pub users: BTreeMap<u32, Carried>,
}

impl Carried {
    /// Both directions together.
    pub fn sum(self) -> u64 {
        self.sent.saturating_add(self.received)
    }

    pub(super) fn add(&mut self, more: Self) {
        self.sent = self.sent.saturating_add(more.sent);
        self.received = self.received.saturating_add(more.received);
    }
}

impl Ledger {
    pub(super) fn enter(&mut self, folder: String, user: u32, bytes: Carried) {
        fn enter<K: Ord>(lines: &mut BTreeMap<K, Carried>, key: K, bytes: Carried) {
            if lines.len() < MAX_LINES || lines.contains_key(&key) {
                lines.entry(key).or_default().add(bytes);
            }
        }
        enter(&mut self.folders, folder, bytes);
        enter(&mut self.users, user, bytes);
    }

    pub(super) fn scale_parts(&mut self) {
        for lines in [Vec::from_iter(self.folders.values_mut()), Vec::from_iter(self.users.values_mut())] {
            let mut all = Carried::default();
            lines.iter().for_each(|line| all.add(**line));
            let scaled = |part: u64, all: u64, total: u64| {
                (u128::from(part) * u128::from(all.min(total)) / u128::from(all.max(1))) as u64
            };
            for line in lines {
                line.sent = scaled(line.sent, all.sent, self.total.sent);
                line.received = scaled(line.received, all.received, self.total.received);
            }
        }
    }
}
