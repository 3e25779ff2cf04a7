//! Which slow sites that this one feeds are away, and what they have missed.
//!
//! A site is taken to have had all that was committed when its link last answered. So if `hull.dwg` has been saved
//! three times since, its base is the version that the first of those replaced. None of this outlasts a gateway.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hawser_model::{Action, Content, Csn, ObjectId, Op, Seen, SiteId};
use hawser_site::View;
use hawser_tree::Need;

use super::LEAST_BYTES;
use crate::hubs::Plan;

/// 50 Mbit/s. On a faster link, plain blobs come before a hard patch is undone.
const SLOW_BELOW_RATE: u64 = 6_250_000;
const AWAY_AFTER: Duration = Duration::from_secs(10);

/// A file is prepared once it has been left alone for this part of the absence, and so not for each of many saves.
const ABSENCE_PER_CALM: u32 = 20;

const MAX_FILES: usize = 1 << 16;
const COMMITS_AT_ONCE: u64 = 100_000;

/// For each, when its link last answered, and the last commit then.
#[derive(Default)]
pub struct Absences(BTreeMap<SiteId, (Instant, Csn)>);

impl Absences {
    pub fn handle_plan(&mut self, now: Instant, plan: &Plan, csn: Csn) {
        self.0.retain(|&site, _| {
            !plan.peers.contains_key(&site) && plan.root(site).is_none_or(|hub| hub == plan.me)
        });
        let fed = plan.peers.iter().filter(|(_, it)| it.hub.unwrap_or(plan.primary) == plan.me);
        let slow = fed.filter(|(_, it)| it.rate.min(plan.own.rate) < SLOW_BELOW_RATE);
        self.0.extend(slow.map(|(&site, _)| (site, (now, csn))));
    }

    /// The commits after which sites have gone away.
    pub fn since(&self, now: Instant) -> BTreeSet<Csn> {
        self.0.values().filter(|(at, _)| now >= *at + AWAY_AFTER).map(|(_, csn)| *csn).collect()
    }
}

/// The larger files that have been saved after some commit.
pub struct Missed {
    pub since: Csn,
    began: Instant,
    read_until: Csn,
    files: BTreeMap<ObjectId, Saved>,
}

struct Saved {
    base: Option<Content>,
    latest: (Seen, Content),
    noticed_at: Instant,
}

impl Missed {
    pub fn since(since: Csn) -> Self {
        Self { since, began: Instant::now(), read_until: since, files: BTreeMap::new() }
    }

    /// Reads on in the log. Returns the versions that are worth preparing, each with its base.
    pub fn versions(&mut self, rows: &View) -> Vec<(Seen, Option<Content>)> {
        let (log, tree, noticed_at) = (rows.log(), rows.tree(), Instant::now());
        let commits = self.read_until.0 + 1..=log.csn().0.min(self.read_until.0 + COMMITS_AT_ONCE);
        self.read_until = Csn(*commits.end());
        for Op { seen, action } in
            commits.filter_map(|csn| log.entry(log.commit_at(Csn(csn))?)).flat_map(|it| it.ops)
        {
            let (version, body) = match action {
                Action::Create { body, .. } => (seen.version, body),
                Action::Write { version, body, .. } => (version, body),
                _ => continue,
            };
            let Some(content) = body.bytes_apart().filter(|it| it.size >= LEAST_BYTES) else { continue };
            let base = match self.files.get(&seen.object) {
                Some(saved) => saved.base,
                None if self.files.len() >= MAX_FILES => continue,
                None => tree.content_of(seen).filter(|base| version != seen.version && base.size > 0),
            };
            self.files
                .insert(seen.object, Saved { base, latest: (Seen { version, ..seen }, content), noticed_at });
        }
        let calm = self.began.elapsed() / ABSENCE_PER_CALM;
        let is_due = |Saved { latest: (seen, content), noticed_at, .. }: &&Saved| {
            noticed_at.elapsed() >= calm && tree.retained_of(seen.object).contains(&(*content, Need::Shown))
        };
        self.files.values().filter(is_due).map(|saved| (saved.latest.0, saved.base)).collect()
    }
}
