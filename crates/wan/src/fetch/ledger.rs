//! Whom this site has given each file to, so that later askers can be referred to them.
//!
//! Those who ask for a large file form a chain, in the order in which they asked, and each passes
//! blobs on as they come. The file then leaves every site once, and reaches the last almost as soon
//! as the first. A small file is sent to all who ask, which is quicker, unless this site's own link
//! has become the bottleneck.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::Duration;

use hawser_model::SiteId;
use hawser_net::FAR_AWAY;

use super::class::Class;
use super::message::{Approach, FileTag, MAX_REFERRALS};
use super::queue::Pending;

const MAX_FILES: usize = 1 << 16;

/// An ask that has waited this long shows a backlog. Backlogs to two peers at once point to this end.
const BACKLOG: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Ledger {
    takers: HashMap<FileTag, Vec<SiteId>>,
    /// The same files, oldest first.
    files: VecDeque<FileTag>,
    backlog_seen_at: HashMap<SiteId, Duration>,
    is_primary: bool,
    near: HashSet<SiteId>,
}

impl Ledger {
    pub fn new(is_primary: bool) -> Self {
        Self { is_primary, ..Self::default() }
    }

    pub fn handle_round_trip(&mut self, peer: SiteId, round_trip: Duration) {
        if round_trip < FAR_AWAY {
            self.near.insert(peer);
        } else {
            self.near.remove(&peer);
        }
    }

    /// Whom to refer `asker` to, for a blob that is here. If nobody, it is to be sent.
    pub fn refer(&mut self, now: Duration, asker: SiteId, pending: &Pending) -> Vec<SiteId> {
        let has_waited = now >= pending.since + BACKLOG;
        if has_waited {
            self.backlog_seen_at.insert(asker, now);
        }
        match pending.ask.approach {
            Approach::First => {}
            Approach::Referred => return Vec::new(),
            // It becomes the head of the chain, so that the old head, if it returns, follows it.
            Approach::Insisting => {
                let takers = self.takers_of(pending.ask.file());
                takers.retain(|&site| site != asker);
                takers.insert(0, asker);
                return Vec::new();
            }
        }
        let others_wait =
            self.backlog_seen_at.iter().any(|(&site, &at)| site != asker && now < at + 2 * BACKLOG);
        let takers = self.takers_of(pending.ask.file());
        let place = takers.iter().position(|&site| site == asker).unwrap_or_else(|| {
            takers.push(asker);
            takers.len() - 1
        });
        let earlier = takers[..place].to_vec();
        // Seen from the shore, vessels that wait are held up by their own links, and are no help to each other.
        let is_ashore = self.is_primary || !self.near.is_empty();
        let can_help = |site: &SiteId| has_waited && others_wait && (!is_ashore || self.near.contains(site));
        match pending.class {
            Class::Urgent | Class::FreshSmall => Vec::new(),
            Class::Small => earlier.into_iter().filter(can_help).take(1).collect(),
            _ => earlier[place.saturating_sub(MAX_REFERRALS)..].to_vec(),
        }
    }

    fn takers_of(&mut self, file: FileTag) -> &mut Vec<SiteId> {
        if !self.takers.contains_key(&file) {
            self.files.push_back(file);
            if self.files.len() > MAX_FILES {
                self.files.pop_front().map(|oldest| self.takers.remove(&oldest));
            }
        }
        self.takers.entry(file).or_default()
    }
}
