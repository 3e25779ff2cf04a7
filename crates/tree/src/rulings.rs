//! The administrator's [rules](Rule) that this site has heard of.
//!
//! On each subject the rule with the latest timestamp holds, in whatever order they arrive. So none waits for a commit, and
//! a vessel can pause its own link at sea.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Account, Action, Lamport, Level, LinkRules, ObjectId, Op, Rule, Seen, SiteId};

use crate::storage::{Rows, Table, decode_row, load};
use crate::{Call, Ino, Journal, RenameMode, Tree, View};

const EDITION_KEY: &[u8] = b"edition";
const PREFIX: &[u8] = b"ruling";

type Ruling = ((Lamport, SiteId), Rule);

/// Grows with each rule, and is zero while there has been none. It reads one small row, in memory.
pub fn edition_of_rules(rows: &dyn Rows) -> u64 {
    load(rows, Table::Meta, EDITION_KEY).unwrap_or(0)
}

impl View<'_> {
    /// Each with its limit in bytes. A folder may have been deleted since.
    pub fn quotas(&self) -> Vec<(Account, u64)> {
        let quota =
            |rule| if let Rule::Quota(account, limit) = rule { Some((account, limit?)) } else { None };
        self.rulings().filter_map(quota).collect()
    }

    /// The directory that the quota of `folder` holds for. Once that has been deleted, it is what a restore has made of it,
    /// or else whichever has its place, so that only an administrator ends a quota.
    pub fn under_quota_of(&self, folder: ObjectId) -> Option<Ino> {
        self.stand_ins(folder).pop()?.1
    }

    /// Whether a quota goes by the place of the deleted `folder`, so that a restore must say what has become of that.
    pub fn has_quota_by_place(&self, folder: ObjectId) -> bool {
        let ends_there = |(account, _): &(Account, u64)| {
            let Account::Folder(limited) = account else { return false };
            let way = self.way_down_to(*limited, false);
            way.len() > 1 && way.last().is_some_and(|(last, _)| *last == folder)
        };
        self.level() >= Level::RESTORED_FOLDERS && self.quotas().iter().any(ends_there)
    }

    /// The way down to `folder` from the last directory that is shown, with what stands for each on it.
    /// A directory that has its place goes before an heir, which may only have been moved out of the way.
    fn stand_ins(&self, folder: ObjectId) -> Vec<(ObjectId, Option<Ino>)> {
        let by_place = self.way_down_to(folder, false);
        if matches!(by_place.last(), Some((_, Some(_)))) { by_place } else { self.way_down_to(folder, true) }
    }

    fn way_down_to(&self, mut folder: ObjectId, by_heirs: bool) -> Vec<(ObjectId, Option<Ino>)> {
        let (mut deleted, mut passed) = (Vec::new(), BTreeSet::new());
        while passed.insert(folder) {
            if let Some(&shown) = self.inodes_of(folder).first() {
                let (mut dir, mut way) = (Some(shown), vec![(folder, Some(shown))]);
                for (folder, name) in deleted.into_iter().rev() {
                    let item = dir.and_then(|dir| self.lookup(dir, &name).ok());
                    dir = item.filter(|it| it.body.is_directory()).map(|it| it.ino);
                    way.push((folder, dir));
                }
                return way;
            }
            let successors =
                self.object(folder).map(|it| (it.trunk().restored_as.clone(), it.trunk().heir.clone()));
            let (remake, heir) = successors.unwrap_or_default();
            // One that never reached the log, or has been forgotten, leads nowhere.
            let remake = remake.filter(|it| !self.places_of(**it).is_empty());
            let heir = remake.into_iter().chain(heir.filter(|_| by_heirs)).find(|it| !passed.contains(&**it));
            folder = match (heir.map(|it| *it), self.places_of(folder).pop()) {
                (Some(heir), _) => heir,
                (None, Some(place)) => {
                    deleted.push((folder, place.name));
                    place.parent
                }
                (None, None) => break,
            };
        }
        Vec::new()
    }

    /// For each member whose link has any.
    pub fn link_rules(&self) -> BTreeMap<SiteId, LinkRules> {
        let mut links = BTreeMap::<_, LinkRules>::new();
        for rule in self.rulings() {
            if let Rule::Link(site, rule) = rule {
                links.entry(site).or_default().follow(rule);
            }
        }
        links.retain(|site, rules| *rules != LinkRules::default() && !self.is_retired(*site));
        links
    }

    fn rulings(&self) -> impl Iterator<Item = Rule> {
        self.rows.scan(Table::Meta, PREFIX, PREFIX).map(|(_, row)| decode_row::<Ruling>(Table::Meta, &row).1)
    }
}

impl Tree<'_> {
    /// Before `call` moves a directory that a quota finds only by its place, logs which folder it stands for.
    pub(crate) fn name_heirs(&mut self, uid: u32, call: &Call, journal: &mut dyn Journal) {
        let view = self.view();
        let Call::Rename { from, to, mode, .. } = call else { return };
        let moved = [from].into_iter().chain((*mode == RenameMode::Exchange).then_some(to));
        let mut ops = Vec::new();
        for dir in moved.flat_map(|at| view.lookup(at.dir, &at.name)).filter(|it| it.body.is_directory()) {
            let ways = view.quotas().into_iter().flat_map(|(account, _)| match account {
                Account::Folder(folder) => Some(view.stand_ins(folder)),
                Account::User(_) => None,
            });
            let deleted = ways.flat_map(|way| way.into_iter().skip(1)).filter(|(_, it)| *it == Some(dir.ino));
            for (object, _) in BTreeSet::from_iter(deleted) {
                ops.push(Op {
                    seen: Seen { object, version: object.0 },
                    action: Action::Heir(dir.seen.object),
                });
            }
        }
        if !ops.is_empty() && view.level() >= Level::HEIRS_OF_FOLDERS {
            journal.append(self, uid, ops);
        }
    }

    /// Logs that a restore has brought back the deleted `folder` as `dir`, if a quota depends on that.
    pub(crate) fn note_restored(&mut self, uid: u32, folder: ObjectId, dir: Ino, journal: &mut dyn Journal) {
        if let Some(remake) = self.view().stat(dir).ok().filter(|_| self.view().has_quota_by_place(folder)) {
            let seen = Seen { object: folder, version: folder.0 };
            journal.append(self, uid, vec![Op { seen, action: Action::RestoredAs(remake.seen.object) }]);
        }
    }

    /// Takes note of what `author` has logged at `at`.
    pub fn note_rule(&mut self, author: SiteId, at: Lamport, rule: &Rule) {
        let key = [PREFIX, &rule.subject()].concat();
        if load::<Ruling>(&self.txn, Table::Meta, &key).is_none_or(|(known, _)| known < (at, author)) {
            self.txn.put(Table::Meta, key, &((at, author), rule));
            let edition = edition_of_rules(&self.txn) + 1;
            self.txn.put(Table::Meta, EDITION_KEY, &edition);
        }
    }
}
