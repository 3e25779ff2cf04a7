//! Following a graft to the id that its site has logged it under.
//!
//! **A step keeps its serials when its site begins a new life.** A vessel previews a new `notes.txt`, which waits as a step, and
//! changes its leader. An entry may make only ids of its own origin, so the file is logged under the new origin, with the old
//! serial. The office finds it by that, and moves the graft's inode, its draft and its steps over. So there is one file, wherever
//! either site has taken it meanwhile.

use std::collections::BTreeSet;

use hawser_model::{Action, Body, Name, ObjectId, Seen, Time, VersionId};
use hawser_rules::Branch;

use super::adopt::Renaming;
use super::{Graft, Tips};
use crate::shown::record::Record;
use crate::{Event, Tree, View};

impl View<'_> {
    /// The logged version that is a graft's under another id, if it can be followed now. The log has the entries `held`.
    pub(super) fn reissue_of(&self, graft: &Graft, held: &Tips) -> Option<Seen> {
        let Branch { head, place, .. } = &graft.glimpse.branch;
        let seen = Some(graft.glimpse.seen()).filter(|_| graft.glimpse.is_unlogged)?;
        let new = self.logged_as(seen, (&head.body, head.mtime, &place.name), held)?;
        let lamport = self.logged().find(&self.logged().object(new.object)?, new)?.version.lamport;
        (!super::covers(&graft.knows, new.version.origin, lamport)).then_some(new)
    }

    /// The same for any step's version. A site that is restored gives out its serials again, so those alone prove nothing.
    fn logged_as(&self, seen: Seen, (body, mtime, name): (&Body, Time, &Name), held: &Tips) -> Option<Seen> {
        let logged = Some(self.logged()).filter(|_| !self.is_logged(seen))?;
        let ids = |id: VersionId| {
            let lives = held.keys().filter(move |origin| origin.site == id.origin.site);
            lives.map(move |origin| VersionId { origin: *origin, ..id })
        };
        let mut objects = ids(seen.object.0).map(ObjectId).filter_map(|id| Some((id, logged.object(id)?)));
        let new = objects.find_map(|(id, object)| {
            ids(seen.version).map(|version| Seen { object: id, version }).find(|new| {
                logged.find(&object, *new).is_some_and(|found| {
                    let Branch { place, former_places, .. } = &object.branches[found.branch];
                    let mut places = former_places.iter().map(|it| &it.place).chain([place]);
                    found.version.body == *body
                        && (found.version.mtime == mtime || places.any(|it| it.name == *name))
                })
            })
        })?;
        let is_unlocked = |id| self.locks_over(id).is_empty() && !self.is_frozen(id);
        let can_join = match new.object == seen.object {
            true => self.record(new.object).kept_faces().iter().all(|face| face.seen != new),
            false => logged.object(seen.object).is_none() && self.record(new.object).sketch.is_none(),
        };
        (can_join && is_unlocked(seen.object) && is_unlocked(new.object)).then_some(new)
    }
}

impl Record {
    /// Puts the layers of an object that the log lacks on top of the record that it has `come` as, if there is one.
    pub(super) fn rest_on(&mut self, come: Record) {
        let Some(ahead) = self.ahead.as_mut().filter(|_| come.object.is_some()) else { return };
        ahead.layers.extend(come.ahead.iter().flat_map(|it| &it.layers));
        ahead.layers.sort();
        self.tentative = come.tentative;
        self.landed.extend_from_slice(&come.landed);
        self.choices.extend_from_slice(&come.choices);
        self.births.extend_from_slice(&come.births);
        self.adopted = self.adopted.or(come.adopted);
        self.stray = self.stray.take().or(come.stray.clone());
        ahead.logged = come.into_logged();
    }
}

impl Tree<'_> {
    /// These rows may be a backup, whose steps a later life has logged. Gives them the ids that they have come back with.
    pub(super) fn follow_own_steps(&mut self, held: &Tips) {
        for number in Vec::from_iter(self.view().steps().map(|(number, _)| number)) {
            let view = self.view();
            let ops = view.step(number).into_iter().flat_map(|step| step.ops);
            let ids = ops.filter_map(|op| {
                let (Action::Create { body, mtime, .. } | Action::Write { body, mtime, .. }) = &op.action
                else {
                    return None;
                };
                let old = op.made()?;
                let name = if let Action::Create { place, .. } = &op.action {
                    Some(place.clone())
                } else {
                    view.branch_of(old).map(|it| it.place)
                };
                let new = name.and_then(|it| view.logged_as(old, (body, *mtime, &it.name), held));
                Some(new.map(|new| [(old.object.0, new.object.0), (old.version, new.version)]))
            });
            if let Some(ids) = ids.collect::<Option<Vec<_>>>().filter(|ids| !ids.is_empty()) {
                self.rename(&Renaming(ids.into_iter().flatten().collect()), BTreeSet::new());
                self.touched.add(Event::Reshuffled);
            }
        }
    }

    /// Gives those of `grafts` that have reached the log under other ids these ids, so that they are due.
    pub fn follow_reissued(&mut self, grafts: &[u64], held: &Tips) {
        for &number in grafts {
            let Some(graft) = self.view().graft(number) else { continue };
            let (old, Some(new)) = (graft.glimpse.seen(), self.view().reissue_of(&graft, held)) else {
                continue;
            };
            let renaming = Renaming([(old.object.0, new.object.0), (old.version, new.version)].into());
            self.rename(&renaming, BTreeSet::new());
            if graft.glimpse.branch.head.body.is_directory() {
                self.touched.add(Event::Reshuffled);
            }
        }
    }
}
