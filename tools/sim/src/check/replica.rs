//! A replica shows what the reference does, lists the same conflicts, and claims no more than is true.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use hawser_model::{Attrs, Body, Name, ObjectId, Place, Seen, SiteId, Time};
use hawser_tree::{At, Conflict, Digest, View};

use super::logs::Archive;
use super::{Checked, Promise, ensure};
use crate::history::Path;
use crate::reference::{Deed, Naming, Thing};
use crate::shown::{Node, Tree, describe};

/// Compares a site that has no drafts with the reference.
pub fn equals_reference(view: &View, tree: &Tree, expected: &BTreeMap<Seen, Thing>) -> Checked {
    let mut records = BTreeMap::<_, BTreeSet<_>>::new();
    let (missing, others): (Vec<_>, Vec<_>) =
        view.conflicts().into_iter().partition(|it| it.missing.is_some());
    for conflict in others {
        records.entry(conflict.ino).or_default().insert((conflict.kind, conflict.site));
    }
    for node in tree.nodes() {
        let (item, path) = (&node.item, &node.path);
        let thing = expected.get(&item.seen);
        let thing =
            thing.ok_or_else(|| Promise::Reference.broken(format!("{path} should not be in {tree}")))?;
        let parent = node.at.as_ref().and_then(|at| tree.node(at.dir)).map(|parent| parent.item.seen);
        let mut expected_records = thing.records.clone();
        let named = node.at.as_ref().is_none_or(|at| match &thing.name {
            Naming::Holds(name) => at.name == *name,
            Naming::CopyOf(wanted, deed) => is_copy_name(view, &at.name, wanted, deed),
            Naming::LogOf(wanted, deed, copy, kind) => match name_beside(tree, node, wanted, *copy) {
                Some(name) => at.name == name,
                None => {
                    expected_records.insert((*kind, deed.site));
                    is_copy_name(view, &at.name, wanted, deed)
                }
            },
        });
        ensure!(
            parent == thing.parent && named,
            Promise::Reference,
            "{path} is in the wrong place in {tree}, of which the reference has {:?}",
            expected.keys()
        );
        let time = |mtime: Time| (!item.body.is_directory()).then_some(mtime);
        let shown = (&item.body, &item.attrs, time(item.mtime), item.is_copy);
        let right = (&thing.body, &thing.attrs, time(thing.mtime), thing.is_copy);
        ensure!(shown == right, Promise::Reference, "{path} is {shown:?}, not {right:?}");

        let mut listed = records.remove(&item.ino).unwrap_or_default();
        // A file that is back in the place of a missing version shares that one's record.
        let is_here = |it: &&Conflict| {
            node.at.as_ref().is_some_and(|at| (at.dir, Some(&at.name)) == (it.dir, it.path.last()))
        };
        let shared = missing.iter().filter(is_here).map(|it| (it.kind, it.site));
        listed.extend(shared.filter(|record| expected_records.contains(record)));
        ensure!(
            listed == expected_records,
            Promise::Records,
            "{path} has {listed:?}, not {expected_records:?}"
        );
        ensure!(
            listed.is_empty() || view.has_conflict(item.ino),
            Promise::Records,
            "{path} hides its conflict"
        );
    }
    if let Some((_, missing)) =
        expected.iter().find(|(seen, _)| tree.nodes().all(|node| node.item.seen != **seen))
    {
        let (Naming::Holds(name) | Naming::CopyOf(name, _) | Naming::LogOf(name, ..)) = &missing.name;
        return Err(
            Promise::Reference.broken(format!("{name}{} is missing from {tree}", describe(&missing.body)))
        );
    }
    let (counted, reached) = (view.totals().items, expected.values().map(|thing| thing.members as u64).sum());
    ensure!(
        counted == reached,
        Promise::ValidTree,
        "{counted} things are counted, and the root leads to {reached}"
    );
    Ok(())
}

/// The name beside the conflict `copy` for a `log` that wants the name `wanted`, unless another file has that.
fn name_beside(tree: &Tree, log: &Node, wanted: &Name, copy: Seen) -> Option<Name> {
    let at = tree.nodes().find(|it| it.item.seen == copy)?.at.as_ref()?;
    let suffix = if wanted.as_bytes().ends_with(b"-wal") { "-wal" } else { "-journal" };
    let name = Name::new(format!("{}{suffix}", at.name)).ok()?;
    let holder = tree.holder(&At { name: name.clone(), ..*at });
    holder.is_none_or(|it| it.item.ino == log.item.ino).then_some(name)
}

/// A site takes for missing just what the reference does. Each such version has a record until somebody closes it,
/// and is asked for in any case.
pub fn misses_the_same(view: &View, expected: &BTreeMap<Seen, Option<SiteId>>) -> Checked {
    let (conflicts, sought) = (view.conflicts(), BTreeSet::from_iter(view.sought(None).map(|it| it.seen)));
    for (seen, site) in conflicts.iter().filter_map(|it| Some((it.missing?, it.site))) {
        ensure!(expected.get(&seen) == Some(&Some(site)), Promise::Records, "{seen:?} is listed as missing");
    }
    for (seen, author) in expected {
        let is_sought = sought.contains(seen) || view.has_landed(*seen);
        ensure!(is_sought, Promise::Bytes, "{seen:?} has been given up");
        let is_incoming = view.wants_of(seen.object).iter().any(|want| want.seen == *seen);
        ensure!(!is_incoming, Promise::Reference, "{seen:?} is missing, and is waited for");
        // Those of one author share a record if they have one name, or lie in one directory that has been removed.
        let above = |place: &Place| {
            Some(view.object(place.parent).filter(|_| place.parent != ObjectId::ROOT)?.trunk().place.clone())
        };
        let mut places = std::iter::successors(view.branch_of(*seen).map(|branch| branch.place), above);
        let has_record = |place: Place| {
            let mut records = conflicts.iter().filter(|it| it.missing.is_some());
            records.any(|it| (Some(it.site), it.path.last()) == (*author, Some(&place.name)))
        };
        ensure!(
            author.is_none() || places.any(has_record),
            Promise::Records,
            "no record says that {seen:?} is missing"
        );
    }
    Ok(())
}

/// A site has open just the lasting records that the reference has. It lists each, unless it shows the version, and has not forgotten that.
pub fn has_the_same_unread(view: &View, tree: &Tree, expected: &BTreeMap<Seen, (SiteId, u32)>) -> Checked {
    let listed = BTreeMap::from_iter(view.lasting_unread().map(|it| (it.version, (it.by.site, it.by.uid))));
    let mut gone = expected.clone();
    gone.retain(|seen, _| tree.nodes().all(|node| !node.members.contains(seen)));
    ensure!(listed == gone, Promise::Unread, "the lasting records are {listed:?}, not {gone:?}");
    for seen in expected.keys() {
        let is_kept =
            view.unread_record(*seen).is_some_and(|it| it.is_open) && view.branch_of(*seen).is_some();
        ensure!(is_kept, Promise::Unread, "{seen:?} has been forgotten, or has lost its record");
    }
    Ok(())
}

/// What status and history look up agrees with the objects that it is derived from.
pub fn indexes_agree(view: &View, tree: &Tree, archive: &Archive) -> Checked {
    // A site also fetches the primary's version under a newer one, and those that held entries need. That is not counted as incoming.
    let is_newest = |seen: Seen| {
        view.object(seen.object).is_some_and(|it| {
            it.branches.iter().any(|it| it.head.id == seen.version && it.removal().is_none())
        })
    };
    for want in view.wants(None).filter(|want| !is_newest(want.seen)) {
        let is_fallback = view.object(want.seen.object).is_some_and(|it| {
            let mut unstored = it.branches.iter().filter(|branch| !branch.head.stored);
            unstored.any(|branch| branch.fallback.is_some_and(|(_, version)| version == want.seen.version))
        });
        let is_pinned = view.totals().held_entries > 0 && view.is_pinned(want.seen);
        ensure!(
            is_fallback || is_pinned,
            Promise::Reference,
            "{want:?} is wanted, though it is superseded, in {tree}"
        );
    }
    for site in view.members().into_iter().map(|member| member.id) {
        let wants = view.wants(None).filter(|want| want.author == site && is_newest(want.seen));
        let wanted: u64 = wants.map(|want| want.content.size).sum();
        ensure!(
            view.awaited_from(site) == wanted,
            Promise::Reference,
            "{site} owes {wanted} bytes in {tree}"
        );
    }
    let directories = || tree.nodes().filter(|node| node.at.is_some() && node.item.body.is_directory());
    for Node { path, members, .. } in directories() {
        let inside = directories().filter_map(|inner| inner.path.strip_prefix(path)?.strip_prefix('/'));
        let height = inside.map(|rest| rest.split('/').count()).max().unwrap_or(0) + 1;
        let counted = view.height_of(&Vec::from_iter(members.iter().map(|seen| seen.object)));
        ensure!(counted == height, Promise::Reference, "{path} is taken to be {counted} high in {tree}");
    }
    for (id, _) in view.retained(None).filter(|(id, _)| !id.is_shown_on_demand()) {
        let branches = view.object(id).into_iter().flat_map(|object| object.branches);
        for branch in branches.filter(|branch| branch.removal().is_some()) {
            let name = branch.pinned_from.as_ref().unwrap_or(&branch.place.name);
            let is_found = match archive.is_only_history(id) {
                true => view.restorable(branch.place.parent, Some(name)).any(|it| it.branch == branch),
                false => view.remains(branch.place.parent, Some(name)).any(|it| it.branch == branch),
            };
            ensure!(is_found, Promise::Reference, "the deleted {name} cannot be found beside {tree}");
        }
    }
    Ok(())
}

/// `hull (conflict from Skarv 2027-01-04 k3f9).dwg`, with as much of the stem as fits.
fn is_copy_name(view: &View, name: &Name, wanted: &Name, deed: &Deed) -> bool {
    let (Ok(name), wanted) = (str::from_utf8(name.as_bytes()), wanted.to_string()) else { return false };
    let dot = wanted.rfind('.').filter(|dot| *dot > 0 && wanted.len() - dot <= 16);
    let (stem, extension) = wanted.split_at(dot.unwrap_or(wanted.len()));
    let site = view.member(deed.site).expect("all sites know each other").name;
    let mark = format!(" (conflict from {site} {} ", deed.time.date());
    name.rsplit_once(&mark).is_some_and(|(start, end)| {
        let shortened =
            start.rsplit_once('~').is_some_and(|(start, _)| stem.starts_with(start) && name.len() > 240);
        (start == stem || shortened) && end.get(4..) == Some(&format!("){extension}"))
    })
}

/// All that must be the same at two sites for their trees to be.
pub type Facts = BTreeMap<Path, (Body, Attrs, Option<Time>, bool)>;

/// The [`Facts`] of a tree.
pub fn facts(tree: &Tree) -> Facts {
    let nodes = tree.nodes().map(|node| (node.path.clone(), node.item.clone()));
    nodes
        .map(|(path, item)| {
            let mtime = (!item.body.is_directory()).then_some(item.mtime);
            (path, (item.body, item.attrs, mtime, item.is_copy))
        })
        .collect()
}

/// Every digest that any site has had.
#[derive(Default)]
pub struct Digests(HashMap<Digest, Facts>);

impl Digests {
    /// Checks that a digest stands for one tree. The converse is checked when the fleet has settled.
    pub fn check(&mut self, digest: Digest, tree: &Tree) -> Checked {
        let facts = facts(tree);
        let first = self.0.entry(digest).or_insert_with(|| facts.clone());
        ensure!(*first == facts, Promise::Digest, "one digest for {tree} and {first:?}");
        Ok(())
    }
}
