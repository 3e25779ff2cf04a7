//! What is on its way to this site, and whose bytes other sites' changes wait for, as paths that the caller could list.

use std::collections::BTreeSet;

use hawser_model::{EntryRef, Place};
use hawser_tree::{View, Want};

use crate::access::Caller;
use crate::status::spell;

/// So many of the files that something waits for are named, and so many are looked at for that.
const NAMED: usize = 3;
const LOOKED_AT: usize = 100;

/// So many held entries are searched for those that concern one path.
const SEARCHED: usize = 20_000;

/// Some of the files that `entries` wait for.
pub(crate) fn awaited(
    caller: &Caller,
    view: &View,
    entries: impl IntoIterator<Item = EntryRef>,
) -> Vec<String> {
    let wants = view.awaited_by(entries).take(LOOKED_AT);
    let mut named = BTreeSet::new();
    wants
        .filter_map(|want| path_of(caller, view, &want))
        .filter(|it| named.insert(it.clone()))
        .take(NAMED)
        .collect()
}

/// The held entries that change something at a place which `is_meant`.
pub(crate) fn held_at(view: &View, mut is_meant: impl FnMut(Place) -> bool) -> Vec<EntryRef> {
    view.held()
        .take(SEARCHED)
        .filter(|held| held.places(view).any(&mut is_meant))
        .map(|held| held.entry)
        .collect()
}

/// A line for each of the first `limit` files that are on their way, and then for as many that wait for others.
pub(crate) fn lines(caller: &Caller, view: &View, limit: usize) -> Vec<String> {
    let wants = view.wants(None).take(limit).filter(|_| view.totals().incoming_files > 0);
    let mut paths = BTreeSet::from_iter(wants.filter_map(|want| path_of(caller, view, &want)));
    let mut lines = Vec::from_iter(paths.iter().cloned());
    for (held, want) in view.held_for().take(limit) {
        let awaited = want.and_then(|want| path_of(caller, view, &want));
        let awaited = awaited.as_deref().unwrap_or(match view.lock_awaited_by(held.entry) {
            Some(_) => "a lock at this site",
            None => "another file",
        });
        let places = held.places_listed_for(view, caller.as_reader());
        let changed = places.iter().filter_map(|place| path_to(caller, view, place));
        lines.extend(
            changed
                .filter(|it| paths.insert(it.clone()))
                .map(|it| format!("{it}: its change waits for {awaited}")),
        );
    }
    lines
}

/// A file that has been deleted may have been so before its folder was opened to the caller.
fn path_of(caller: &Caller, view: &View, want: &Want) -> Option<String> {
    view.branch_of(want.seen).filter(|it| it.removal().is_none()).and(path_to(caller, view, &want.place))
}

/// By the log alone, since neither the file nor its folder need be shown.
fn path_to(caller: &Caller, view: &View, place: &Place) -> Option<String> {
    let lineage = view.lineage(place.parent);
    let names = lineage.iter().skip(1).map(|(_, folder)| &folder.place.name).chain([&place.name]);
    lineage
        .iter()
        .all(|(_, folder)| caller.may_browse(&folder.attrs))
        .then(|| spell(&Vec::from_iter(names.cloned())))
}
