//! What is unfinished beneath a directory.
//!
//! It starts from the lists of what is unfinished and climbs, so its cost goes by the site's backlog and
//! not by the tree. Keeping counts in each directory would make every save write to all its ancestors.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::{Duration, Instant};

use hawser_model::{Name, ObjectId, Place};
use hawser_tree::{Ino, View};

use crate::access::Caller;
use crate::serve::Node;
use crate::{Beneath, ChildReport, Unfinished};

/// How long each of the lists is read for, once its first part has been.
const TIME_LIMIT: Duration = Duration::from_secs(1);
const ALWAYS_READ: usize = 2000;

const MAX_CHILDREN: usize = 1000;

/// Finds the name in one directory under which a place lies.
struct Climber<'a> {
    view: &'a View<'a>,
    caller: &'a Caller,
    top: Vec<ObjectId>,
    /// `None` for a directory that is elsewhere, or that the caller could not list.
    known: HashMap<ObjectId, Option<Name>>,
}

impl Climber<'_> {
    fn child_above(&mut self, mut place: Place) -> Option<Name> {
        let mut climbed = Vec::new();
        let child = loop {
            if self.top.contains(&place.parent) {
                break Some(place.name);
            } else if let Some(known) = self.known.get(&place.parent) {
                break known.clone();
            }
            climbed.push(place.parent);
            let parent = self.view.object(place.parent).filter(|_| place.parent != ObjectId::ROOT);
            match parent.filter(|parent| self.caller.may_browse(&parent.trunk().attrs)) {
                Some(parent) => place = parent.trunk().place.clone(),
                None => break None,
            }
        };
        self.known.extend(climbed.into_iter().map(|dir| (dir, child.clone())));
        child
    }
}

impl Node {
    /// `None` unless `dir` is a directory that the caller could list.
    pub(crate) fn beneath(
        &self,
        caller: &Caller,
        rows: &hawser_site::View,
        unsaved: &HashSet<Ino>,
        dir: Ino,
    ) -> Option<Beneath> {
        let (view, log) = (rows.tree(), rows.log());
        view.stat(dir).ok().filter(|dir| dir.body.is_directory() && caller.may_browse(&dir.attrs))?;
        let top = view.members_of(dir).ok()?.into_iter().map(|(seen, _)| seen.object).collect();
        let mut climber = Climber { view: &view, caller, top, known: HashMap::new() };
        let (mut total, mut children) = (Unfinished::default(), BTreeMap::<Name, Unfinished>::new());
        let mut count = |child: Option<Name>, add: &dyn Fn(&mut Unfinished)| {
            let Some(child) = child else { return };
            add(&mut total);
            if children.len() < MAX_CHILDREN || children.contains_key(&child) {
                add(children.entry(child).or_default());
            }
        };

        let mut counted = HashSet::from([ObjectId::ROOT]);
        let written = unsaved.iter().filter_map(|ino| Some(view.stat(*ino).ok()?.seen.object));
        let all_tentative =
            within_limit(written.chain(log.tentative_objects()).filter(|id| counted.insert(*id)), |id| {
                let child = view.places_of(id).into_iter().find_map(|place| climber.child_above(place));
                count(child, &|it| it.tentative += 1);
            });
        let is_newest = |want: &hawser_tree::Want| {
            let object = view.object(want.seen.object);
            object.is_some_and(|it| it.branches.iter().any(|branch| branch.head.id == want.seen.version))
        };
        let all_incoming = view.totals().incoming_files == 0
            || within_limit(view.wants(None).filter(is_newest), |want| {
                count(climber.child_above(want.place), &|it| {
                    it.incoming_files += 1;
                    it.incoming_bytes = it.incoming_bytes.saturating_add(want.content.size);
                });
            });
        for frozen in view.frozen() {
            let child =
                view.places_of(frozen.object).into_iter().find_map(|place| climber.child_above(place));
            count(child, &|it| {
                it.incoming_files += 1;
                it.incoming_bytes = it.incoming_bytes.saturating_add(frozen.bytes);
            });
        }
        let mut met = HashSet::new();
        let all_held =
            within_limit(view.held().flat_map(|held| held.objects).filter(|id| met.insert(*id)), |id| {
                // One whose own bytes are late has been counted.
                if view.is_held_back(id) && view.wants_of(id).is_empty() {
                    let child = view.places_of(id).into_iter().find_map(|place| climber.child_above(place));
                    count(child, &|it| it.incoming_files += 1);
                }
            });
        let (path, mut own_conflicts) = (view.path(dir)?, 0);
        for folder in self.conflicts_to_count(caller, &path).folders() {
            own_conflicts += if folder.dir == dir { folder.count } else { 0 };
            count(folder.path.get(path.len()).cloned(), &|it| it.conflicts += folder.count);
        }
        total.conflicts += own_conflicts;

        let children =
            children.into_iter().map(|(name, unfinished)| ChildReport { name: name.to_string(), unfinished });
        Some(Beneath {
            total,
            complete: all_tentative && all_incoming && all_held,
            children: children.collect(),
        })
    }
}

/// The verdict on a thing and all that it holds, of which `found` is unfinished. It takes a complete search to say yes.
pub(crate) fn all_committed(
    is_committed: bool,
    found: Option<Unfinished>,
    is_complete: bool,
) -> Option<bool> {
    let seems_so = is_committed && found.is_none_or(|it| it.tentative == 0);
    (is_complete || !seems_so).then_some(seems_so)
}

/// Returns whether there was time for all.
fn within_limit<T>(items: impl Iterator<Item = T>, mut visit: impl FnMut(T)) -> bool {
    let began = Instant::now();
    items.enumerate().all(|(index, item)| {
        visit(item);
        index < ALWAYS_READ || began.elapsed() < TIME_LIMIT
    })
}
