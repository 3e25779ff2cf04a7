//! The status of a path that does not exist here yet, because it is on its way.

use hawser_model::{Name, ObjectId, Place};
use hawser_tree::View;

use crate::access::Caller;
use crate::status::spell;
use crate::{PathReport, State, arrivals};

/// `None` unless a file is on its way to `path`, or to somewhere beneath it. The caller learns only what
/// `stat` and `ls` will tell it once that has arrived.
pub(crate) fn report(caller: &Caller, rows: &hawser_site::View, path: &[Name]) -> Option<PathReport> {
    let view = rows.tree();
    if view.totals().incoming_files + view.totals().held_entries == 0 {
        return None;
    }
    let (depth, dir) =
        (0..path.len()).rev().find_map(|depth| Some((depth, caller.resolve(&view, &path[..depth]).ok()?)))?;
    let shown = Vec::from_iter(view.members_of(dir).ok()?.iter().map(|(seen, _)| seen.object));
    let way_to = |place: &Place| unshown_way(caller, &view, &shown, &path[depth..], place);
    let coming = view.wants(None).map(|want| (want.seen.object, want.place, want.stored));
    let (object, between, is_stored) = coming
        .chain(held_files(&view))
        .find_map(|(id, place, is_stored)| Some((id, way_to(&place)?, is_stored)))?;
    let is_on_the_way = |id| id == object || between.contains(&id);
    let is_committed =
        is_stored && !rows.may_give_way() && !rows.log().tentative_objects().any(is_on_the_way);
    Some(PathReport {
        path: spell(path),
        state: State::of(rows, is_committed, false),
        shown: false,
        incoming: true,
        waits_for: arrivals::awaited(
            caller,
            &view,
            arrivals::held_at(&view, |place| way_to(&place).is_some()),
        ),
        unsaved: false,
        unfinished: false,
        locks: Vec::new(),
        conflict: false,
        damaged: false,
        beneath: None,
        all_committed: None,
        open_elsewhere: Vec::new(),
        silent_nodes: Vec::new(),
    })
}

/// The files of held entries: where the log has them, and whether the primary has their bytes.
fn held_files(view: &View) -> impl Iterator<Item = (ObjectId, Place, bool)> {
    view.held().flat_map(|held| held.objects).flat_map(|id| {
        let branches = view.object(id).into_iter().flat_map(|object| object.branches);
        branches.filter(|it| it.removal().is_none()).map(move |it| (id, it.place, it.head.stored))
    })
}

/// The directories between the one that is `shown` and `place`, if `rest` leads from the first to the second, or part of the way.
fn unshown_way(
    caller: &Caller,
    view: &View,
    shown: &[ObjectId],
    rest: &[Name],
    place: &Place,
) -> Option<Vec<ObjectId>> {
    let Place { mut parent, name } = place.clone();
    let (mut names, mut between) = (vec![name], Vec::new());
    while !shown.contains(&parent) {
        if parent == ObjectId::ROOT || between.contains(&parent) {
            return None;
        }
        let dir = view.object(parent).filter(|dir| caller.may_browse(&dir.trunk().attrs))?;
        between.push(parent);
        names.push(dir.trunk().place.name.clone());
        parent = dir.trunk().place.parent;
    }
    let rules = view.genesis().names;
    let leads =
        rest.len() <= names.len() && rest.iter().zip(names.iter().rev()).all(|(a, b)| rules.same(a, b));
    leads.then_some(between)
}
