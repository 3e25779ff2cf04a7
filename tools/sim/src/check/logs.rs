//! All sites hold parts of one log: the same entry under each name, and one order of commits.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Action, Body, Csn, Entry, EntryId, ObjectId, Op, Origin, Seen, SiteId};
use hawser_replica::{Chain, Log};

use super::Promise::{NoHalfWritten, OneOrder};
use super::holds::is_only_history;
use super::{Checked, ensure};

/// How much of the log one site holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Held {
    entries: BTreeMap<Origin, u64>,
    commits: Vec<EntryId>,
    /// The site is on its way to these, so its log is not compared until it has got there.
    is_adopting: bool,
}

impl Held {
    /// Whether the site holds an entry.
    pub fn contains(&self, id: EntryId) -> bool {
        self.entries.get(&id.origin).is_some_and(|last| id.seq <= *last)
    }

    /// Whether neither's commits lead up to the other's.
    pub fn contradicts(&self, other: &Self) -> bool {
        self.commits.iter().zip(&other.commits).any(|(ours, theirs)| ours != theirs)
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
    /// See [`is_only_history`].
    only_history: BTreeSet<ObjectId>,
    /// Every order of commits, as a tree: for each node, and the entry committed after it, the next node.
    orders: BTreeMap<(usize, EntryId), usize>,
    /// How many nodes there were when the fleet last settled, and how many commits it had. An order that had
    /// gone on from those was lost with every disk that held it.
    settled_nodes: usize,
    settled_commits: usize,
    /// The commits of every log that a site has had, by its chain.
    ends: BTreeMap<[u8; 32], Vec<EntryId>>,
    /// A primary has been restored or replaced by force since the fleet last settled, so the order may fork.
    pub may_fork: bool,
    /// That was so before the fleet last settled, which a restored site may live through again.
    pub may_have_forked: bool,
    /// It has, or a site has been restored to an order that was given up.
    pub has_forked: bool,
}

impl Archive {
    /// Notes that a site has begun to adopt the state of the commits that end in `chain`.
    pub fn adopt(&self, held: &mut Held, chain: Chain) -> Checked {
        let adopted = self.ends.get(&chain.0);
        let adopted = adopted.ok_or_else(|| OneOrder.broken("a site adopts commits that were never made"))?;
        ensure!(
            adopted.starts_with(&held.commits) || self.has_forked,
            OneOrder,
            "a site takes commits back for nothing"
        );
        (held.commits, held.is_adopting) = (adopted.clone(), true);
        for id in adopted {
            let last = held.entries.entry(id.origin).or_default();
            *last = id.seq.max(*last);
        }
        Ok(())
    }

    /// A site that has adopted a state has its log too, and has let go of no entry.
    fn check_adopted(&self, log: &Log, held: &Held) -> Checked {
        let entries: BTreeMap<_, _> = log.held().heads().map(|last| (last.origin, last.seq)).collect();
        ensure!(entries == held.entries, OneOrder, "a site holds {entries:?}, and not {:?}", held.entries);
        ensure!(log.csn().0 as usize == held.commits.len(), OneOrder, "a site has not adopted all commits");

        for (id, csn) in held.commits.iter().zip(1..).skip(log.floor().0 as usize) {
            ensure!(log.commit_at(Csn(csn)) == Some(*id), OneOrder, "commit {csn} has not been adopted");
            ensure!(log.entry(*id).as_ref() == self.entries.get(id), OneOrder, "{id} has not been adopted");
        }
        Ok(())
    }

    /// Checks what a site's log has gained against what all others hold, and returns its new entries.
    pub fn absorb(&mut self, log: &Log, held: &mut Held, may_commit: bool) -> Checked<Vec<Entry>> {
        let mut origins = self.origins.clone();
        // A primary has one more for the corrections that it makes while it opens an epoch.
        origins.extend(log.held().heads().map(|last| last.origin).filter(|it| !self.origins.contains(it)));
        let gained = held.advance(log, &origins);
        for entry in &gained {
            let first = self.entries.entry(entry.id).or_insert_with(|| entry.clone());
            ensure!(first == entry, OneOrder, "one name for two entries: {first:?} and {entry:?}");
            ensure!(entry.check().is_ok(), OneOrder, "{entry:?} is malformed: {:?}", entry.check());
            for op in &entry.ops {
                let may_show = op.action.may_revive() || matches!(op.action, Action::Write { .. });
                ensure!(
                    !(may_show && self.only_history.contains(&op.seen.object)),
                    NoHalfWritten,
                    "{op:?} shows what was only for the history"
                );
                self.only_history.extend(is_only_history(entry, op).then_some(op.seen.object));
            }
        }
        if log.is_adopting() {
            return Ok(gained);
        } else if std::mem::take(&mut held.is_adopting) {
            self.check_adopted(log, held)?;
        }
        let csn = log.csn().0 as usize;
        let had = held.commits.len();
        ensure!(csn >= had, OneOrder, "a site went back from commit {had} to {csn}");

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
                let rival = self
                    .orders
                    .iter()
                    .find(|((before, _), next)| {
                        *before == node && (**next > self.settled_nodes || index < self.settled_commits)
                    })
                    .map(|((_, rival), _)| *rival);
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

    /// The fleet has settled on the commits of `held`. From now on a second order takes a new disaster.
    pub fn settle(&mut self, held: &Held) {
        (self.settled_nodes, self.settled_commits) = (self.orders.len(), held.commits.len());
        self.may_have_forked |= self.may_fork;
        (self.may_fork, self.has_forked) = (false, false);
    }

    /// All that some site holds.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    /// One that some site holds.
    pub fn entry(&self, id: EntryId) -> &Entry {
        &self.entries[&id]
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

    /// Forgets the entries that no site holds any more, and says whether there were some.
    pub fn keep(&mut self, held: impl Fn(EntryId) -> bool) -> bool {
        self.entries.extract_if(.., |id, _| !held(*id)).count() > 0
    }

    /// Whether `site` holds another site's delete of `object`, or of one of its forks.
    pub fn has_foreign_delete(&self, held: &Held, site: SiteId, object: ObjectId) -> bool {
        let foreign =
            self.entries.values().filter(|entry| entry.id.origin.site != site && held.contains(entry.id));
        foreign
            .flat_map(|entry| &entry.ops)
            .any(|op| op.seen.object == object && matches!(op.action, Action::Delete { .. } | Action::Absorb))
    }

    /// See [`is_only_history`].
    pub fn is_only_history(&self, object: ObjectId) -> bool {
        self.only_history.contains(&object)
    }

    /// Every version that has been logged.
    pub fn versions(&self) -> impl Iterator<Item = (Seen, &Body)> {
        let ops = self.entries.values().flat_map(|entry| &entry.ops);
        ops.filter_map(version_made).filter(|(seen, _)| !self.only_history.contains(&seen.object))
    }

    /// Every version that a primary has had forgotten.
    pub fn forgotten(&self) -> impl Iterator<Item = Seen> {
        self.entries
            .values()
            .flat_map(|entry| &entry.ops)
            .filter(|op| op.action == Action::Forget)
            .map(|op| op.seen)
    }

    /// Whether a file has been deleted, and a later primary has said that it lacks this version. An heir fetches none that is deleted.
    pub fn was_revived_in_vain(&self, seen: Seen) -> bool {
        let ops =
            || self.entries.values().flat_map(|entry| &entry.ops).filter(|op| op.seen.object == seen.object);
        ops().any(|op| matches!(op.action, Action::Delete { .. } | Action::Absorb))
            && ops().any(|op| op.seen == seen && op.action == Action::Missing)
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
