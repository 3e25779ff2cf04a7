//! Logs, ledgers, claims and databases: the nodes of a site add to them at once, and nothing may be lost or doubled.

use std::collections::{BTreeMap, BTreeSet};

use super::evidence::Evidence;
use super::{Promise, Verdict};
use crate::history::{Call, Op, Outcome};
use crate::layout::Collection;

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    for site in &evidence.fleet.0 {
        for collection in Collection::ALL {
            check_one(evidence, &site.name, collection, verdict);
        }
    }
}

fn check_one(evidence: &Evidence, site: &str, collection: Collection, verdict: &mut Verdict) {
    let path = collection.path(site);
    let (mut adds, mut looks) = (Vec::new(), Vec::new());
    for call in evidence.calls.iter().filter(|call| call.op.path() == path) {
        match (&call.op, &call.outcome) {
            (Op::Add(_, item), _) => adds.push((*item, call)),
            (_, Outcome::Items(items)) => looks.push((call, items.as_slice())),
            _ => {}
        }
    }
    for survey in evidence.final_trees() {
        let items = survey.tree.get(&path).and_then(|entry| entry.items.as_deref());
        looks.push((survey.call, items.unwrap_or_default()));
    }

    let mut acknowledged: BTreeMap<u64, &Call> = BTreeMap::new();
    for &(item, call) in adds.iter().filter(|(_, call)| call.acknowledged()) {
        if let Some(rival) = acknowledged.insert(item, call) {
            verdict.accuse(
                Promise::AtomicInSite,
                "two exclusive creates of one name succeeded",
                &[call, rival],
            );
        }
    }
    if collection.is_database() {
        verdict.count(&format!("commits to {collection:?} databases"), acknowledged.len());
        verdict
            .count("databases read at other sites", looks.iter().filter(|(it, _)| it.site() != site).count());
    }
    let tried: BTreeSet<_> = adds.iter().map(|&(item, _)| Some(item)).collect();
    for (look, items) in looks {
        let present: BTreeSet<_> = items.iter().copied().collect();
        // A line that is staged on the reader's node moves when another node's is saved before it.
        let shifting = matches!(collection, Collection::Log | Collection::Ledger)
            && adds.iter().any(|(_, add)| add.node == look.node && evidence.overlap(add, look));
        if collection.is_database() && present.contains(&None) {
            verdict.accuse(Promise::SoundDatabases, format!("{path} fails its integrity check"), &[look]);
        } else if !shifting && (present.len() < items.len() || !present.is_subset(&tried)) {
            let promise = if look.site() == site { Promise::AtomicInSite } else { Promise::WholeVersions };
            verdict.accuse(promise, format!("{path} holds an item twice, or one that nobody added"), &[look]);
        }

        let first = first_on_connection(evidence, look, collection);
        let waits = [first, look].map(|call| evidence.last_wait_before(call));
        let at_the_end = look.op == Op::Survey;
        let due = |add: &Call| at_the_end || look.site() == site && evidence.before(add.end, look.start);
        if let Some((item, add)) =
            acknowledged.iter().find(|&(&item, add)| due(add) && !present.contains(&Some(item)))
        {
            let promise = if at_the_end { Promise::NoLostSave } else { Promise::FreshReads };
            verdict.accuse(promise, format!("{path} lacks item {item}"), &[look, add]);
        } else if let Some((item, add, wait)) = acknowledged
            .iter()
            .filter(|(item, _)| !present.contains(&Some(**item)))
            .find_map(|(item, add)| {
                // In WAL mode the connection holds a lock from then on, so a wait for a later commit must outlast it.
                let is_later = collection == Collection::Wal && evidence.before(first.end, add.start);
                let wait =
                    waits[usize::from(is_later)].filter(|wait| evidence.before(add.end, wait.start))?;
                Some((item, add, wait))
            })
        {
            verdict.accuse(Promise::WaitMeansHere, format!("{path} lacks item {item}"), &[look, wait, add]);
        }
    }
}

/// A connection goes on reading the version of another site's database that it opened, so a wait counts
/// only if it ended before the connection's first query.
fn first_on_connection<'a>(evidence: &'a Evidence, look: &'a Call, collection: Collection) -> &'a Call {
    if !collection.is_database() || look.op.path() == collection.path(look.site()) || look.op == Op::Survey {
        return look;
    }
    let earlier = evidence.calls.iter().filter(|it| it.client == look.client && it.start < look.start);
    let mut earlier = Vec::from_iter(earlier.filter(|it| it.op.path() == look.op.path()));
    earlier.sort_by_key(|call| call.start);
    earlier.into_iter().rev().take_while(|call| call.op == look.op).last().unwrap_or(look)
}
