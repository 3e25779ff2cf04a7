//! The administrator's [rules](Rule) that this site has heard of.
//!
//! On each subject the rule with the latest timestamp holds, in whatever order they arrive. So none waits for a commit, and
//! a vessel can pause its own link at sea.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Account, Lamport, LinkRules, ObjectId, Rule, SiteId};

use crate::storage::{Rows, Table, decode_row, load};
use crate::{Ino, Tree, View};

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

    /// The directory that the quota of `folder` holds for. Once that has been deleted, it is whichever has its place,
    /// so that only an administrator ends a quota.
    pub fn under_quota_of(&self, mut folder: ObjectId) -> Option<Ino> {
        let (mut names, mut passed) = (Vec::new(), BTreeSet::new());
        while passed.insert(folder) {
            if let Some(&shown) = self.inodes_of(folder).first() {
                let enter =
                    |dir, name| Some(self.lookup(dir, name).ok().filter(|it| it.body.is_directory())?.ino);
                return names.iter().rev().try_fold(shown, enter);
            }
            let place = self.places_of(folder).pop()?;
            folder = place.parent;
            names.push(place.name);
        }
        None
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
