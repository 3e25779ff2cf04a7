//! All sites hold parts of one log: the same entry under each name, and one order of commits.

use std::collections::BTreeMap;

use hawser_model::{Action, Body, Csn, Entry, EntryId, Op, Origin, Seen};
use hawser_replica::Log;

use super::{Checked, Promise::OneOrder, ensure};

/// How much of the log one site holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Held {
    entries: BTreeMap<Origin, u64>,
    commits: Vec<EntryId>,
}

impl Held {
    /// Whether the site holds an entry.
    pub fn contains(&self, id: EntryId) -> bool {
        self.entries.get(&id.origin).is_some_and(|last| id.seq <= *last)
    }

    /// Reads the entries of `origins` that `log` has gained since the last call.
    pub fn advance(&mut self, log: &Log, origins: &[Origin]) -> Vec<Entry> {
        let mut gained = Vec::new();
        for &origin in origins {
            let last = self.entries.get(&origin).copied().unwrap_or_default();
            gained.extend((last + 1..).map_while(|seq| log.entry(EntryId { origin, seq })));
        }
        self.entries.extend(gained.iter().map(|entry| (entry.id.origin, entry.id.seq)));
        gained
    }
}

/// Every entry and commit that any site has ever held.
#[derive(Default)]
pub struct Archive {
    /// Every life of every site.
    pub origins: Vec<Origin>,
    entries: BTreeMap<EntryId, Entry>,
    /// Every order of commits, as a tree: for each node, and the entry committed after it, the next node.
    orders: BTreeMap<(usize, EntryId), usize>,
    /// The commits of every log that a site has had, by its chain.
    ends: BTreeMap<[u8; 32], Vec<EntryId>>,
    /// A primary has been restored or replaced by force since the fleet last settled, so the order may fork.
    pub may_fork: bool,
    /// It has.
    pub has_forked: bool,
}

impl Archive {
    /// Checks what a site's log has gained against what all others hold, and returns its new entries.
    pub fn absorb(&mut self, log: &Log, held: &mut Held, may_commit: bool) -> Checked<Vec<Entry>> {
        if log.floor().0 as usize > held.commits.len() {
            let adopted = self.ends.get(&log.chain().0);
            let adopted =
                adopted.ok_or_else(|| OneOrder.broken("a site has adopted commits that were never made"))?;
            held.commits = adopted.clone();
            for id in &held.commits {
                let last = held.entries.entry(id.origin).or_default();
                *last = id.seq.max(*last);
            }
        }
        let gained = held.advance(log, &self.origins);
        for entry in &gained {
            let first = self.entries.entry(entry.id).or_insert_with(|| entry.clone());
            ensure!(first == entry, OneOrder, "one name for two entries: {first:?} and {entry:?}");
            ensure!(entry.check().is_ok(), OneOrder, "{entry:?} is malformed: {:?}", entry.check());
        }
        let csn = log.csn().0 as usize;
        let had = held.commits.len();
        ensure!(csn >= had || self.has_forked, OneOrder, "a site went back from commit {had} to {csn}");
        held.commits.truncate(csn);
        for index in held.commits.len()..csn {
            let id = log.commit_at(Csn(index as u64 + 1)).filter(|id| held.contains(*id));
            let id = id.ok_or_else(|| OneOrder.broken(format!("commit {} has no entry", index + 1)))?;
            ensure!(!held.commits.contains(&id), OneOrder, "{id} is committed twice");
            held.commits.push(id);
        }
        if csn > had {
            self.follow(&held.commits, may_commit)?;
        }
        self.ends.entry(log.chain().0).or_insert_with(|| held.commits.clone());
        let tentative = held.entries.values().sum::<u64>() - csn as u64;
        ensure!(
            log.tentative_entries() == tentative,
            OneOrder,
            "{tentative} tentative entries are miscounted"
        );
        Ok(gained)
    }

    /// Checks that `commits` are the beginning of an order that a primary has made.
    fn follow(&mut self, commits: &[EntryId], may_commit: bool) -> Checked {
        let mut node = 0;
        for (index, &id) in commits.iter().enumerate() {
            if !self.orders.contains_key(&(node, id)) {
                ensure!(may_commit, OneOrder, "{id} was committed by a site that is not the primary");
                let rival = self.orders.keys().find(|(before, _)| *before == node).map(|(_, rival)| *rival);
                ensure!(
                    rival.is_none() || self.may_fork,
                    OneOrder,
                    "commit {} is {rival:?} and {id}",
                    index + 1
                );
                self.has_forked |= rival.is_some();
                self.orders.insert((node, id), self.orders.len() + 1);
            }
            node = self.orders[&(node, id)];
        }
        Ok(())
    }

    /// The entries that a site knows to be committed, in their order.
    pub fn committed(&self, held: &Held) -> impl Iterator<Item = &Entry> {
        held.commits.iter().map(|id| &self.entries[id])
    }

    /// The other entries that a site holds, in no order.
    pub fn tentative<'a>(&'a self, held: &'a Held) -> impl Iterator<Item = &'a Entry> {
        let mut committed = BTreeMap::new();
        committed.extend(held.commits.iter().map(|id| (id.origin, id.seq)));
        held.entries.iter().flat_map(move |(&origin, &last)| {
            let first = committed.get(&origin).map_or(1, |seq| seq + 1);
            (first..=last).map(move |seq| &self.entries[&EntryId { origin, seq }])
        })
    }

    /// Forgets the entries that no site holds any more.
    pub fn keep(&mut self, held: impl Fn(EntryId) -> bool) {
        self.entries.retain(|id, _| held(*id));
    }

    /// Every version that has been logged.
    pub fn versions(&self) -> impl Iterator<Item = (Seen, &Body)> {
        self.entries.values().flat_map(|entry| &entry.ops).filter_map(version_made)
    }

    /// How many versions hold `body`.
    pub fn versions_with(&self, body: &Body) -> usize {
        self.versions().filter(|(_, made)| *made == body).count()
    }
}

/// The version that an operation makes, if any.
pub fn version_made(op: &Op) -> Option<(Seen, &Body)> {
    match &op.action {
        Action::Create { body, .. } => Some((op.seen, body)),
        Action::Write { version, body, .. } => Some((Seen { version: *version, ..op.seen }, body)),
        _ => None,
    }
}
