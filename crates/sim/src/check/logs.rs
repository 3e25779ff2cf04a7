//! All sites hold parts of one log: the same entry under each name, and one order of commits.

use std::collections::BTreeMap;

use hawser_model::{Action, Body, Csn, Entry, EntryId, Op, Origin, Seen};
use hawser_replica::Log;

use super::{Checked, Promise::OneOrder, ensure};

/// How much of the log one site holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Held {
    entries: BTreeMap<Origin, u64>,
    commits: usize,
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
    commits: Vec<EntryId>,
}

impl Archive {
    /// Checks what a site's log has gained against what all others hold, and returns its new entries.
    pub fn absorb(&mut self, log: &Log, held: &mut Held) -> Checked<Vec<Entry>> {
        if log.floor().0 as usize > held.commits {
            held.commits = log.floor().0 as usize;
            ensure!(
                held.commits <= self.commits.len(),
                OneOrder,
                "a site has adopted commits that were never made"
            );
            for id in &self.commits[..held.commits] {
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
        ensure!(csn >= held.commits, OneOrder, "a site went back from commit {} to {csn}", held.commits);
        for index in held.commits..csn {
            let id = log.commit_at(Csn(index as u64 + 1)).filter(|id| held.contains(*id));
            let id = id.ok_or_else(|| OneOrder.broken(format!("commit {} has no entry", index + 1)))?;
            if index == self.commits.len() {
                ensure!(log.is_primary(), OneOrder, "{id} was committed by a site that is not the primary");
                ensure!(!self.commits.contains(&id), OneOrder, "{id} is committed twice");
                self.commits.push(id);
            }
            ensure!(
                self.commits[index] == id,
                OneOrder,
                "commit {} is {} and {id}",
                index + 1,
                self.commits[index]
            );
        }
        held.commits = csn;
        let tentative = held.entries.values().sum::<u64>() - csn as u64;
        ensure!(
            log.tentative_entries() == tentative,
            OneOrder,
            "{tentative} tentative entries are miscounted"
        );
        Ok(gained)
    }

    /// The entries that a site knows to be committed, in their order.
    pub fn committed(&self, held: &Held) -> impl Iterator<Item = &Entry> {
        self.commits[..held.commits].iter().map(|id| &self.entries[id])
    }

    /// The other entries that a site holds, in no order.
    pub fn tentative<'a>(&'a self, held: &'a Held) -> impl Iterator<Item = &'a Entry> {
        let mut committed = BTreeMap::new();
        committed.extend(self.commits[..held.commits].iter().map(|id| (id.origin, id.seq)));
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
