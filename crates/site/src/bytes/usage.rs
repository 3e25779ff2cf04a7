//! Who has filled a tight disk, as its last sweep found.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hawser_content::Store;
use hawser_model::Content;
use hawser_tree::Holding;

use super::guarantee::Protection;
use super::history::{Horizon, shortfall};
use super::room::is_pressed;
use crate::Site;

/// Sizes are those of the files, before compression and whatever they share.
#[derive(Clone, Default)]
pub(super) struct Usage {
    pub users: BTreeMap<u32, UserUsage>,
    /// See [`Horizon::is_roots_turnover`].
    pub roots_turnover_bytes: u64,
    protected_bytes: u64,
    /// History that can still give way to anybody.
    unprotected_bytes: u64,
}

#[derive(Clone, Default)]
pub(super) struct UserUsage {
    /// What they have saved this week, and is shown or kept.
    saved_bytes: u64,
    /// What they have [cleared up](Horizon::is_cleared_up), and the second in which they last did.
    pub cleared_bytes: u64,
    pub last_cleared: Option<i64>,
    /// What they have saved at other sites, and has yet to come.
    pub incoming_bytes: u64,
}

/// A disk that is nearly full, and has nothing left that it may give up.
#[derive(Clone, Debug)]
pub struct FullDisk {
    /// The users who have saved the most in the last week, in that order, and how many bytes.
    pub writers: Vec<(u32, u64)>,
    /// The size of the old versions and deleted files that it must keep.
    pub protected_bytes: u64,
}

fn add(sum: &mut u64, content: Content) {
    *sum = sum.saturating_add(content.size);
}

impl Usage {
    pub fn count(&mut self, holding: &Holding, horizon: &Horizon, store: &Store) {
        let mut kept = Vec::from_iter(holding.shown().chain(holding.incoming()));
        for (content, by) in holding.incoming() {
            add(&mut self.users.entry(by.uid).or_default().incoming_bytes, content);
        }
        for past in &holding.past {
            if horizon.is_roots_turnover(past) {
                add(&mut self.roots_turnover_bytes, past.content);
            }
            if horizon.is_cleared_up(past) {
                let user = self.users.entry(past.saved.uid).or_default();
                add(&mut user.cleared_bytes, past.content);
                user.last_cleared = user.last_cleared.max(Some(past.ended.seconds));
            } else if horizon.keeps(past) && store.holds(past.content).unwrap_or(false) {
                kept.push((past.content, past.saved));
                match horizon.guarantee.protection(past) {
                    Protection::None => add(&mut self.unprotected_bytes, past.content),
                    _ => add(&mut self.protected_bytes, past.content),
                }
            }
        }
        for (content, by) in kept.into_iter().filter(|(_, by)| horizon.guarantee.is_this_week(by.seconds)) {
            add(&mut self.users.entry(by.uid).or_default().saved_bytes, content);
        }
    }
}

impl Site {
    /// Whether this node's disk needs an administrator, and why.
    pub fn full_disk(&self) -> Option<FullDisk> {
        let space = self.content().space().ok().filter(|space| shortfall(space).is_some())?;
        let usage = self.0.keeper.room.usage.lock().clone()?;
        (is_pressed(&space) || usage.unprotected_bytes == 0).then_some(())?;
        let mut writers = Vec::from_iter(usage.users.iter().map(|(uid, user)| (*uid, user.saved_bytes)));
        writers.retain(|(_, bytes)| *bytes > 0);
        writers.sort_by_key(|(_, bytes)| Reverse(*bytes));
        Some(FullDisk { writers, protected_bytes: usage.protected_bytes })
    }
}
