//! Making layers this site's own work, when the entries that they wait for do not come.
//!
//! **Whatever has been shown or saved here is kept.** An entry may make only ids of its own origin. So an adopted graft
//! takes new ids, as does a step from an earlier life. To the rules that is a second site making the same change.
//!
//! An office edits a vessel's save that it has seen early, and the vessel sails before its log is in. The office adopts the
//! save, and logs the edit on top. Weeks later the vessel's own entry comes. It would be a needless conflict copy, so the
//! office has kept an *echo* of it, and repeats the edit on that.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Action, ObjectId, Op, Passage, Place, Seen, VersionId};
use hawser_rules::{Arrival, Branch, Stamp, Version};
use serde::{Deserialize, Serialize};

use super::{ECHO_ROW, GRAFT_ROW, Graft, STEP_ROW, Step, covers, key};
use crate::local::Stray;
use crate::local::sketch::{Before, LastClose};
use crate::shown::face::Face;
use crate::shown::record::{Adopted, Record};
use crate::storage::{Key, Table};
use crate::{Journal, Tree, View};

/// A version of another site's, and the one that this site has made of it.
#[derive(Serialize, Deserialize)]
pub(super) struct Echo {
    original: Seen,
    adopted: Seen,
}

/// The new ids of versions, and of the objects that are named after them.
#[derive(Default)]
pub(super) struct Renaming(pub BTreeMap<VersionId, VersionId>);

impl Renaming {
    fn version(&self, version: &mut VersionId) {
        *version = self.0.get(version).copied().unwrap_or(*version);
    }

    fn of(&self, mut object: ObjectId) -> ObjectId {
        self.version(&mut object.0);
        object
    }

    fn seen(&self, seen: &mut Seen) {
        self.version(&mut seen.object.0);
        self.version(&mut seen.version);
    }

    fn place(&self, place: &mut Place) {
        self.version(&mut place.parent.0);
    }

    fn op(&self, Op { seen, action }: &mut Op) {
        self.seen(seen);
        match action {
            Action::Write { version, .. } => self.version(version),
            Action::Create { place, .. }
            | Action::Delete { from: place }
            | Action::Guard { place, .. }
            | Action::SavedAt(place) => self.place(place),
            Action::Move { from, to, .. } | Action::SetAside { from, to, .. } => {
                self.place(from);
                self.place(to);
            }
            _ => {}
        }
    }

    fn face(&self, face: &mut Face) {
        self.seen(&mut face.seen);
        self.version(&mut face.line);
        self.place(&mut face.place);
    }

    /// All but its object, which is folded again.
    fn record(&self, record: &mut Record) {
        record.kept_faces().into_iter().for_each(|face| self.face(face));
        for slot in record.sketch.iter_mut().flat_map(|sketch| &mut sketch.slots) {
            if let Before::Unshown(version) = &mut slot.before {
                self.version(version);
            }
            slot.in_favour_of.iter_mut().for_each(|seen| self.seen(seen));
        }
        if let Some(Stray::MadeWay(place) | Stray::Destroyed { from: place, .. }) =
            record.stray.as_deref_mut()
        {
            self.place(place);
        }
        record.landed.iter_mut().for_each(|landed| self.version(&mut landed.version));
        record.adopted.iter_mut().for_each(|adopted| self.seen(&mut adopted.seen));
        record.moved_from.iter_mut().for_each(|(_, place)| self.place(place));
    }
}

impl Record {
    /// The faces that it stores, as opposed to those that follow from its object.
    pub(super) fn kept_faces(&mut self) -> Vec<&mut Face> {
        let mut faces = Vec::from_iter(self.frozen.iter_mut().flatten());
        faces.extend(self.unseen.iter_mut().map(|unseen| &mut unseen.face));
        for slot in self.sketch.iter_mut().flat_map(|sketch| &mut sketch.slots) {
            if let Before::Shown(face) = &mut slot.before {
                faces.push(face);
            }
            if let Some(LastClose::Overwritten(closed)) = slot.hold.as_mut().map(|hold| &mut hold.last_close)
            {
                faces.push(&mut closed.face);
            }
            faces.extend(&mut slot.now);
            faces.extend(
                slot.vacancies.iter_mut().flat_map(|left| left.whole.iter_mut().chain([&mut left.face])),
            );
        }
        faces
    }
}

impl View<'_> {
    /// Whether a version has landed, or is named by a draft, or by a step `after` the layer of that number.
    pub(super) fn is_in_use(&self, seen: Seen, after: u64) -> bool {
        self.record(seen.object).landed.iter().any(|landed| landed.version == seen.version)
            || self.is_worked_on(seen, after)
    }

    fn is_worked_on(&self, seen: Seen, after: u64) -> bool {
        let mut record = self.record(seen.object);
        let later = self.layers_of(seen.object).into_iter().filter(|number| *number > after);
        record.sketch.iter().flat_map(|it| &it.slots).any(|slot| slot.before == Before::Unshown(seen.version))
            || record.kept_faces().iter().any(|face| face.seen == seen)
            || later
                .filter_map(|number| self.step(number))
                .any(|step| step.ops.iter().any(|op| op.seen == seen))
    }

    /// The logged version of `id` that is the same save as a graft's, under the id that its site has reissued it with.
    fn twin_in(&self, id: ObjectId, Graft { glimpse, knows, .. }: &Graft) -> Option<VersionId> {
        let (logged, theirs) = (self.logged(), &glimpse.branch.head);
        let object = logged.object(id)?;
        let old = logged.superseded(id).filter_map(|seen| logged.find(&object, seen));
        let mut all =
            object.branches.iter().map(|branch| branch.head.clone()).chain(old.map(|old| old.version));
        let save = (theirs.id.origin.site, &theirs.body, theirs.mtime);
        // Settling a conflict saves the same again, so an older version may look alike.
        let is_later =
            |it: &Version| it.id.origin != theirs.id.origin && !covers(knows, it.id.origin, it.lamport);
        all.find(|it| glimpse.is_unlogged && (it.id.origin.site, &it.body, it.mtime) == save && is_later(it))
            .map(|it| it.id)
    }

    /// Whether a graft's new file has come under the ids that its site has reissued it with, and nobody has worked on it here.
    fn has_come_as_another(&self, graft @ Graft { glimpse, .. }: &Graft) -> bool {
        let is_twin = |id: ObjectId| {
            let (record, origin, old) = (self.record(id), id.0.origin, glimpse.object.0.origin);
            // What the source held when it made the preview is an older file.
            let is_later = |it: &Branch| !covers(&graft.knows, it.head.id.origin, it.head.lamport);
            origin.site == old.site
                && origin != old
                && record.living().any(|it| is_later(it) && record.head_is_here(it))
                && self.twin_in(id, graft).is_some()
        };
        // A directory may have work in it, and merges with its twin.
        glimpse.is_unlogged
            && !glimpse.branch.head.body.is_directory()
            && self.logged().object(glimpse.object).is_none()
            && !self.has_steps(glimpse.object)
            && !self.is_worked_on(glimpse.seen(), 0)
            && self.is_rooted(glimpse.branch.place.parent)
            && self.tenants_at(&glimpse.branch.place).iter().any(|it| is_twin(it.object))
    }

    pub(super) fn due_echoes(&self) -> impl Iterator<Item = (u64, Echo)> {
        self.numbered(ECHO_ROW, self.lead().echoes).filter(|(_, Echo { original, adopted })| {
            self.is_logged(*original)
                && self
                    .branch_of(*adopted)
                    .is_none_or(|it| it.removal().is_some() || self.record(adopted.object).head_is_here(&it))
                || self.is_retired(original.version.origin.site)
        })
    }

    /// `grafts`, the others on their objects, and those on the directories that they need, oldest first.
    fn with_relatives(&self, grafts: &[u64]) -> BTreeSet<u64> {
        let mut due = Vec::from_iter(
            grafts.iter().filter_map(|number| self.graft(*number)).map(|it| it.glimpse.object),
        );
        let mut all = BTreeSet::new();
        while let Some(id) = due.pop() {
            for (_, graft) in self.grafts_of(id).filter(|(number, _)| all.insert(*number)) {
                let parent = graft.glimpse.branch.place.parent;
                due.extend(self.logged().object(parent).is_none().then_some(parent));
            }
        }
        all
    }
}

impl Tree<'_> {
    /// Turns `grafts` into steps. Those whose bytes never came are dropped, as are files that the log has under other ids.
    /// If their entries `may_come`, it keeps echoes.
    pub fn adopt(&mut self, grafts: &[u64], may_come: bool, journal: &mut dyn Journal) {
        let (mut renaming, mut adopted) = (Renaming::default(), Vec::new());
        let numbers = self.view().with_relatives(grafts);
        // Newest first, since one that is dropped may be all that holds a later one's place.
        for number in numbers.into_iter().rev() {
            let view = self.view();
            let Some(graft) = view.graft(number) else { continue };
            let seen = graft.glimpse.seen();
            let has_come = || view.grafts_of(seen.object).all(|(_, it)| view.has_come_as_another(&it));
            if view.is_logged(seen) || view.is_in_use(seen, number) && !has_come() {
                adopted.push((number, graft));
            } else {
                self.remove_graft(number, seen.object);
            }
        }
        self.break_cycles();
        adopted.iter().for_each(|(_, graft)| self.log_latches_above(graft.glimpse.object, journal));
        for &number in grafts {
            if let Some(latch) = self.view().graft(number).filter(|it| it.is_latch) {
                self.remove_graft(number, latch.glimpse.object);
            }
        }
        let (mut steps, mut originals) = (Vec::new(), Vec::new());
        for (number, graft) in adopted.into_iter().rev() {
            let (view, seen) = (self.view(), graft.glimpse.seen());
            let twin = view.twin_in(seen.object, &graft).filter(|_| !view.is_logged(seen));
            let ops = if twin.is_some() { Vec::new() } else { view.ops_of_graft(number, seen) };
            if let Some(made) = ops.iter().find(|op| op.made().is_some()) {
                // A handle follows only to a greater serial.
                self.header.serial = self.header.serial.max(seen.version.serial);
                // A restored site finds a file by this. No site would take a directory with so old a serial.
                let new = match number > seen.version.serial && !graft.glimpse.branch.head.body.is_directory()
                {
                    true => VersionId { origin: self.header.origin, serial: number },
                    false => self.header.next_version(),
                };
                renaming.0.insert(seen.version, new);
                renaming
                    .0
                    .extend(matches!(made.action, Action::Create { .. }).then_some((seen.object.0, new)));
                // A relative's entry need not be lost.
                let may_come = may_come || !grafts.contains(&number);
                originals.push((seen, may_come && !graft.glimpse.branch.head.body.is_directory()));
            }
            if let Some(twin) = twin {
                renaming.0.insert(seen.version, twin);
                self.note_reissue(seen, Seen { version: twin, ..seen });
            }
            let (head, origin) = (&graft.glimpse.branch.head, self.header.origin);
            let by = Stamp { site: origin.site, ..head.by };
            let arrival = Arrival { csn: None, lamport: head.lamport, origin, index: 0, by };
            steps.push((number, seen.object, Step { ops, arrival }));
        }
        // One id must not name versions of two objects, and a backup or another site may keep the old one.
        let made =
            self.view().steps().flat_map(|(_, step)| step.ops).filter_map(|op| op.made()).collect::<Vec<_>>();
        for Seen { object, version } in made {
            renaming.0.extend((renaming.of(object) != object).then(|| (version, self.header.next_version())));
        }
        let objects = BTreeSet::from_iter(steps.iter().map(|(_, id, _)| *id));
        for (number, id, step) in steps {
            self.txn.delete(Table::Meta, key(GRAFT_ROW, number));
            match step.ops.is_empty() {
                true => self.edit_layers(id, |ahead| ahead.layers.retain(|it| *it != number)),
                false => self.txn.put(Table::Meta, key(STEP_ROW, number), &step),
            }
            self.header.lead.steps += u64::from(!step.ops.is_empty());
            self.header.lead.grafts -= 1;
        }
        self.rename(&renaming, objects);
        originals
            .into_iter()
            .for_each(|(original, may_come)| self.note_adoption(original, &renaming, may_come));
        self.count(|_| {});
    }

    fn note_adoption(&mut self, original: Seen, renaming: &Renaming, may_come: bool) {
        let mut adopted = original;
        renaming.seen(&mut adopted);
        // It is no less new to an editor here for being this site's.
        let mut record = self.view().record(adopted.object);
        record.adopted.get_or_insert(Adopted { seen: adopted, serial: self.header.serial });
        self.store(adopted.object, record);
        if may_come {
            self.keep_echo(original, adopted);
        }
    }

    pub(super) fn keep_echo(&mut self, original: Seen, adopted: Seen) {
        let number = self.header.next_serial();
        self.txn.put(Table::Meta, key(ECHO_ROW, number), &Echo { original, adopted });
        self.header.lead.echoes += 1;
    }

    /// Gives the steps of earlier lives ids of this one, which other sites can [follow](super::follow).
    pub(super) fn reissue_steps(&mut self) {
        let (mut renaming, origin) = (Renaming::default(), self.header.origin);
        for (number, mut step) in
            Vec::from_iter(self.view().steps().filter(|(_, it)| it.arrival.origin != origin))
        {
            for made in step.ops.iter().filter_map(Op::made) {
                renaming.0.insert(made.version, VersionId { origin, ..made.version });
            }
            step.arrival.origin = origin;
            self.txn.put(Table::Meta, key(STEP_ROW, number), &step);
        }
        self.rename(&renaming, BTreeSet::new());
    }

    /// Gives new ids to those of a step's directories that are late. No site takes one whose id is older than a forgotten version's.
    /// A site with steps acknowledges nothing, so that can happen only if it has been retired and has not heard.
    pub(super) fn reissue_directories(&mut self, step: &Step, is_late: impl Fn(VersionId) -> bool) {
        let is_directory =
            |op: &&Op| matches!(&op.action, Action::Create { body, .. } if body.is_directory());
        let late = step.ops.iter().filter(is_directory).map(|op| op.seen.version).filter(|id| is_late(*id));
        let renaming = Renaming(late.map(|id| (id, self.header.next_version())).collect());
        if !renaming.0.is_empty() {
            self.rename(&renaming, BTreeSet::new());
        }
    }

    /// Changes ids wherever a layer's can have got to, and folds those objects again, and `also` these.
    pub(super) fn rename(&mut self, renaming: &Renaming, also: BTreeSet<ObjectId>) {
        let mut layered = also;
        for (number, old) in Vec::from_iter(self.view().grafts()) {
            let mut graft = old.clone();
            let glimpse = &mut graft.glimpse;
            let versions =
                [&mut glimpse.object.0, &mut glimpse.branch.head.id, &mut glimpse.branch.place.parent.0];
            versions
                .into_iter()
                .chain(&mut glimpse.early)
                .chain(&mut glimpse.others)
                .for_each(|it| renaming.version(it));
            if graft.glimpse.seen() != old.glimpse.seen() {
                self.note_reissue(old.glimpse.seen(), graft.glimpse.seen());
            }
            if graft != old {
                layered.insert(old.glimpse.object);
                self.txn.put(Table::Meta, key(GRAFT_ROW, number), &graft);
            }
        }
        for (number, old) in Vec::from_iter(self.view().steps()) {
            let mut step = old.clone();
            step.ops.iter_mut().for_each(|op| renaming.op(op));
            let made = |step: &Step| Vec::from_iter(step.ops.iter().filter_map(Op::made));
            for (was, is) in made(&old).into_iter().zip(made(&step)).filter(|(was, is)| was != is) {
                self.note_reissue(was, is);
            }
            layered.extend(old.objects());
            self.txn.put(Table::Meta, key(STEP_ROW, number), &step);
        }
        for (number, mut echo) in
            Vec::<(u64, Echo)>::from_iter(self.view().numbered(ECHO_ROW, self.header.lead.echoes))
        {
            renaming.seen(&mut echo.adopted);
            self.txn.put(Table::Meta, key(ECHO_ROW, number), &echo);
        }
        let mut others = self.rename_in_drafts(|id| renaming.of(id));
        others.extend(self.view().records_of_the_unseen());
        self.rename_frozen(|id| renaming.of(id));

        let (mut changed, mut targets) = (Vec::new(), BTreeSet::new());
        for id in &layered | &BTreeSet::from_iter(others) {
            let old = self.view().record(id);
            let mut record = old.clone();
            if renaming.of(id) != id {
                record.rest_on(self.view().record(renaming.of(id)));
                targets.insert(renaming.of(id));
            }
            renaming.record(&mut record);
            if layered.contains(&id) || record != old {
                let mut shown = old.faces(id);
                shown.iter_mut().for_each(|face| renaming.face(face));
                // A version may have been shown under both its ids.
                let mut versions = BTreeSet::new();
                shown.retain(|face| versions.insert(face.seen));
                changed.push((id, (record, shown)));
            }
        }
        changed.retain(|(id, _)| !targets.contains(id));
        // An inode number must have left one record before it comes to the next.
        for (id, _) in changed.iter().filter(|(id, _)| renaming.of(*id) != *id) {
            self.store(*id, Record::default());
            self.txn.delete(Table::Meta, super::moved_key(*id));
            if let Some(listing) = self.view().listing(*id) {
                self.txn.put(Table::Listed, Key::of(renaming.of(*id)), &listing);
            }
        }
        for (old_id, (record, shown)) in changed {
            let id = renaming.of(old_id);
            let mut record = self.with_object(id, &record, record.clone().into_logged(), record.tentative);
            record.hold_back(shown);
            self.store(id, record);
            // No program can tell, so no lock holds it up.
            self.touched.files.remove(&id);
            self.touched.files.remove(&old_id);
        }
        self.break_cycles();
    }

    /// Does to the originals that have reached the log what has been done to their adopted versions.
    pub(super) fn silence_echoes(&mut self, most: usize, journal: &mut dyn Journal) {
        for (number, echo) in Vec::from_iter(self.view().due_echoes().take(most)) {
            self.txn.delete(Table::Meta, key(ECHO_ROW, number));
            self.header.lead.echoes -= 1;
            self.follow_adopted(&echo, journal);
        }
    }

    /// A plain move is repeated, and so is a save at the same place. The two then show as one file. Otherwise the original is absorbed,
    /// unless it was another site that moved it: its author would then have neither file until the save's bytes came.
    fn follow_adopted(&mut self, &Echo { original, adopted }: &Echo, journal: &mut dyn Journal) {
        let view = self.view();
        let is_untouched = |it: &Branch| it.head.id == original.version && it.removal().is_none();
        let Some((theirs, ours)) = view.branch_of(original).filter(is_untouched).zip(view.branch_of(adopted))
        else {
            return;
        };
        let name =
            |it: &Branch| (view.directory_of(it.place.parent).map(|dir| dir.ino), it.place.name.clone());
        let uid = ours.head.by.uid;
        let is_only_edited = ours.head.id != adopted.version && ours.former_places.is_empty();
        let [left, entered] = [&theirs, &ours].map(|it| view.barriers(it.place.parent));
        let is_only_moved = (ours.head.id, &ours.attrs, &entered) == (adopted.version, &theirs.attrs, &left)
            && ours.removal().is_none()
            && ours.pinned_from.is_none()
            && ours.former_places.iter().any(|it| it.place == theirs.place);
        if is_only_moved && name(&ours) != name(&theirs) {
            let passage = if theirs.place.parent == ours.place.parent {
                Passage::default()
            } else {
                Passage { left, entered }
            };
            let action = Action::Move { from: theirs.place, to: ours.place, pin: false, passage };
            journal.append(self, ours.arrival.by.uid, vec![Op { seen: original, action }]);
        } else if ours.removal().is_some() || name(&ours) != name(&theirs) && !is_only_edited {
            let barriers = view.barriers_of_file(&theirs.attrs, theirs.place.parent);
            let actions = [Action::Conceal(barriers), Action::Absorb];
            journal.append(self, uid, actions.map(|action| Op { seen: original, action }).into());
        } else if ours.head.id != adopted.version {
            let conceal = Action::Conceal(view.barriers_of_file(&theirs.attrs, theirs.place.parent));
            let (version, Version { body, mtime, .. }) = (self.header.next_version(), ours.head);
            let (new, write) = (Seen { version, ..original }, Action::Write { version, body, mtime });
            let ops = [(original, conceal), (original, write), (new, Action::ReplaceAttrs(ours.attrs))];
            journal.append(self, uid, ops.map(|(seen, action)| Op { seen, action }).into());
            self.land(new);
        } else if ours.attrs != theirs.attrs {
            journal.append(
                self,
                uid,
                vec![Op {
                    seen: original,
                    action: Action::ReplaceAttrs(ours.attrs.no_wider_than(&theirs.attrs)),
                }],
            );
        }
    }
}
