//! Drafts across a change of origin.
//!
//! A site that starts may be running from a backup, whose drafts were sealed in a future that it has
//! forgotten. It cannot tell, so it seals them itself, under new ids. If entries of that future then
//! come back from other sites, it withdraws whatever they show to have been sealed twice.

use hawser_model::{Action, Body, ObjectId, Op, Origin, Place, Seen, VersionId};
use serde::{Deserialize, Serialize};

use super::Journal;
use super::edit::{Edit, SlotRef};
use crate::record::Record;
use crate::sketch::Before;
use crate::storage::{Key, Table, decode_row, load};
use crate::{Branch, Note, NoteKind, Tree, View};

/// What a draft had done to one version, at the last cold start.
#[derive(Default, Serialize, Deserialize)]
struct Interrupted {
    /// The place that it had left, and where it was instead.
    renamed: Option<(Place, Place)>,
    /// Where it was sealed to, once the rename has turned out to be one, and not the start of a save.
    moved_to: Option<Place>,
    /// The version saved on top of it.
    saved: Option<Seen>,
    /// If it is itself a draft's version, its body then. A draft can be saved over, and keep its id.
    body: Option<Body>,
    /// The body that sealing would have given it. If the file was open, that is an older one.
    public: Option<Body>,
    /// The origin that it was drafted under.
    life: Option<Origin>,
}

impl View<'_> {
    /// What a caller means by `basis`, which it may have been told while the draft had other ids.
    pub(super) fn reissued(&self, mut basis: Seen) -> Seen {
        let is_sealed =
            |seen: Seen| self.object(seen.object).is_some_and(|object| self.find(&object, seen).is_some());
        while let Some(new) = load(self.rows, Table::Reissued, key_of(basis))
            && !is_sealed(basis)
        {
            basis = new;
        }
        basis
    }

    /// Whether this site had forgotten a version of its own. It then came like another site's, unannounced.
    pub(super) fn has_returned(&self, version: VersionId) -> bool {
        load(self.rows, Table::Meta, returned_key(version.origin))
            .is_some_and(|first: u64| first <= version.serial)
    }

    /// The branch of a version that nobody has saved over, moved or deleted.
    fn untouched(&self, seen: Seen) -> Option<Branch> {
        let is_it = |branch: &&Branch| {
            branch.head.id == seen.version && branch.arrival.lamport <= branch.head.lamport
        };
        self.record(seen.object).living().find(is_it).cloned()
    }
}

impl Tree<'_> {
    /// Begins a new life of this site.
    ///
    /// These rows may be an old copy, whose drafts were sealed in a future that it has forgotten.
    /// So their new objects and versions take new ids.
    pub fn change_origin(&mut self, origin: Origin) {
        if std::mem::replace(&mut self.header.origin, origin).site != origin.site {
            self.index_doubts_anew();
        }
        for (id, _) in self.view().all_drafts() {
            let mut draft = self.take_draft(id);
            for object in &mut draft.objects {
                let mut record = self.view().record(*object);
                let before = record.faces(*object);
                let mut slots = record.sketch.iter().flat_map(|sketch| &sketch.slots);
                if record.object.is_none() && slots.all(|slot| slot.before == Before::New) {
                    self.store(*object, Record::default());
                    *object = ObjectId(self.header.next_version());
                    let slots = record.sketch.iter_mut().flat_map(|sketch| &mut sketch.slots);
                    for face in slots.flat_map(|slot| &mut slot.now) {
                        (face.seen, face.line) = (Seen { object: *object, version: object.0 }, object.0);
                    }
                } else {
                    for slot in record.sketch.iter_mut().flat_map(|sketch| &mut sketch.slots) {
                        let sealed = slot.shown_before().map(|before| before.seen);
                        let unsealed = slot.now.iter_mut().filter(|now| Some(now.seen) != sealed);
                        unsealed.for_each(|now| now.seen.version = self.header.next_version());
                    }
                }
                for (old, new) in
                    before.iter().zip(record.faces(*object)).filter(|(old, new)| old.seen != new.seen)
                {
                    self.txn.put(Table::Reissued, key_of(old.seen), &new.seen);
                }
                self.store(*object, record);
            }
            self.put_draft(id, &draft);
        }
    }

    /// Remembers what the drafts have done to logged versions. They keep their time: a program on a node that
    /// outlived the others may yet finish its save.
    pub fn start_cold(&mut self, life: Origin) {
        let earlier: Vec<_> = self.rows().scan(Table::Interrupted, &[], &[]).map(|(key, _)| key).collect();
        earlier.into_iter().for_each(|key| self.txn.delete(Table::Interrupted, key));
        for object in self.view().all_drafts().into_iter().flat_map(|(_, draft)| draft.objects) {
            let mut record = self.view().record(object);
            for slot in record.sketch.iter_mut().flat_map(|sketch| &mut sketch.slots) {
                slot.interrupted = true;
                let Some(now) = &slot.now else { continue };
                let (body, public) = (Some(now.body.clone()), slot.public().map(|face| face.body));
                let drafted = Interrupted { body, public, life: Some(life), ..Interrupted::default() };
                self.txn.put(Table::Interrupted, key_of(now.seen), &drafted);
                let Some(before) = slot.shown_before() else { continue };
                let interrupted = Interrupted {
                    renamed: (!slot.vacancies.is_empty()).then(|| (before.place.clone(), now.place.clone())),
                    saved: (now.seen != before.seen).then_some(now.seen),
                    ..Interrupted::default()
                };
                self.txn.put(Table::Interrupted, key_of(before.seen), &interrupted);
            }
            self.store(object, record);
        }
    }

    /// The operations that take back what was sealed twice, now that `returned`, which this site made in a
    /// life that it had forgotten, is shown.
    pub fn withdraw(&mut self, returned: &Op, journal: &mut dyn Journal) -> Vec<Op> {
        let key = key_of(returned.seen);
        let mut interrupted: Interrupted = load(self.rows(), Table::Interrupted, &key).unwrap_or_default();
        let mut ops = Vec::from_iter(self.withdraw_again(returned.seen.object));
        if let Some(version) = returned.made() {
            if !self.view().has_returned(version.version) {
                self.txn.put(Table::Meta, returned_key(version.version.origin), &version.version.serial);
            }
            // If the draft was saved over before it was sealed, the version has an id that is new here.
            let twin = load(self.rows(), Table::Reissued, key_of(version)).or(interrupted.saved.take());
            ops.extend(twin.and_then(|twin| self.withdraw_twin(version, twin, journal)));
        }
        match (&returned.action, interrupted.renamed.take()) {
            // The rename was only the first step of a save, and has taken the drawing to its backup's name.
            (Action::Write { .. }, Some((to, from))) => {
                self.seal_object(returned.seen.object, journal);
                let record = self.view().record(returned.seen.object);
                ops.extend(record.living().filter(|branch| branch.place == from).map(|branch| Op {
                    seen: Seen { version: branch.head.id, ..returned.seen },
                    action: Action::Move { from: from.clone(), to: to.clone(), pin: false },
                }));
                let interrupted = Interrupted { moved_to: Some(to), ..Interrupted::default() };
                self.txn.put(Table::Interrupted, key, &interrupted);
            }
            (Action::Delete { .. }, _) => ops.extend(self.withdraw_revival(returned.seen, journal)),
            // Later moves may come back in later batches, and only they may be what skips this life's.
            (Action::Move { .. }, renamed)
                if let Some(mut interim) =
                    renamed.clone().map(|(_, to)| to).or(interrupted.moved_to.take()) =>
            {
                ops.extend(self.withdraw_rename(returned.seen, interrupted.saved, &mut interim, journal));
                self.txn.put(
                    Table::Interrupted,
                    key,
                    &Interrupted { moved_to: Some(interim), ..interrupted },
                );
            }
            _ => {}
        }
        ops
    }

    /// Removes the twins whose successors have landed. Until then a twin may be the newest save that
    /// has survived, and if its successor turns out to be lost, it stays.
    pub fn withdraw_outdone(&mut self) -> Vec<Op> {
        let rows = self.rows().scan(Table::Outdone, &[], &[]);
        let waiting: Vec<(Seen, Seen)> = rows.map(|(_, row)| decode_row(Table::Outdone, &row)).collect();
        let mut ops = Vec::new();
        for (twin, successor) in waiting {
            let view = self.view();
            if view.is_readable(successor) {
                let branches = view.object(successor.object).into_iter().flat_map(|object| object.branches);
                let is_lost =
                    branches.flat_map(|branch| branch.notes).any(|note| note.kind == NoteKind::Lost);
                ops.extend(view.untouched(twin).filter(|_| !is_lost).map(|branch| delete(twin, branch)));
                self.txn.delete(Table::Outdone, key_of(twin));
            }
        }
        ops
    }

    /// The draft had taken the file to `interim`, and went on renaming it before it was sealed. Whichever
    /// of the two moves was skipped, the later name holds, and nobody needs to hear of it.
    fn withdraw_rename(
        &mut self,
        seen: Seen,
        twin: Option<Seen>,
        interim: &mut Place,
        journal: &mut dyn Journal,
    ) -> Vec<Op> {
        self.seal_object(seen.object, journal);
        let (view, mut ops) = (self.view(), Vec::new());
        let Some(object) = view.object(seen.object) else { return Vec::new() };
        let Some(found) = view.find(&object, seen) else { return Vec::new() };
        let Branch { place, notes, .. } = &object.branches[found.branch];
        // A save of this site's may have forked, and is then the file that was renamed again. A twin is
        // left where it is, or it could not be withdrawn.
        let twin = twin.map(|twin| view.reissued(twin).version);
        let went_along = |fork: &&Branch| {
            let is_that_save = fork.fork.is_some_and(|(first, from)| {
                first.origin.site == view.site() && Some(first) != twin && from == found.position()
            });
            is_that_save && fork.place == *interim && fork.removal().is_none()
        };
        let forks =
            object.branches.iter().filter(went_along).map(|fork| Seen { version: fork.head.id, ..seen });
        let renamed: Vec<Seen> = std::iter::once(seen).chain(forks).collect();
        for Note { kind, by } in notes.iter().filter(|note| note.by.site == view.site()) {
            let NoteKind::MoveMetMove(wanted) = kind else { continue };
            if place == interim {
                let action = Action::Move { from: place.clone(), to: wanted.clone(), pin: false };
                ops.extend(renamed.iter().map(|&seen| Op { seen, action: action.clone() }));
                *interim = wanted.clone();
            }
            if wanted == interim {
                ops.push(Op { seen, action: Action::Close { site: by.site, seconds: by.seconds } });
            }
        }
        ops
    }

    /// The file was deleted after the draft had renamed it. Sealed a second time, that rename looks like
    /// somebody else's, which would bring the file back.
    fn withdraw_revival(&mut self, deleted: Seen, journal: &mut dyn Journal) -> Option<Op> {
        let prefix = Key::of(deleted.object);
        let rows = self.rows().scan(Table::Interrupted, prefix.as_ref(), prefix.as_ref());
        let versions = rows.filter(|(key, _)| key.len() > prefix.as_ref().len());
        let interim = versions
            .map(|(_, row)| decode_row::<Interrupted>(Table::Interrupted, &row))
            .find_map(|interrupted| interrupted.renamed.map(|(_, to)| to).or(interrupted.moved_to))?;
        self.seal_object(deleted.object, journal);
        let view = self.view();
        let object = view.object(deleted.object)?;
        let branch = &object.branches[view.find(&object, deleted)?.branch];
        let is_that = branch.place == interim && branch.arrival.by.site == view.site();
        // If it is gone in this order, it may yet be back in the one that is committed.
        (branch.removal().is_some() || is_that && branch.head.id == deleted.version)
            .then_some(Op { seen: deleted, action: Action::Delete { from: interim } })
    }

    fn seal_object(&mut self, id: ObjectId, journal: &mut dyn Journal) {
        self.view().record(id).draft().into_iter().for_each(|draft| self.seal(draft, journal));
    }

    /// Removes this life's copy of a version that has come back, unless it holds anything of its own.
    fn withdraw_twin(&mut self, returned: Seen, twin: Seen, journal: &mut dyn Journal) -> Option<Op> {
        let drafted: Interrupted = load(self.rows(), Table::Interrupted, key_of(twin)).unwrap_or_default();
        let twin = self.view().reissued(twin);
        // After a second loss the copy may itself have come back, withdrawn, and the bytes are with a third.
        let next = |seen: &Seen| load(self.rows(), Table::Reissued, key_of(*seen));
        let copies: Vec<Seen> = std::iter::successors(Some(twin), next).collect();
        copies.iter().for_each(|copy| self.seal_object(copy.object, journal));
        let view = self.view();
        let body = view.find(&view.object(returned.object)?, returned)?.version.body;
        let has_bytes = |copy: &Seen| {
            view.record(copy.object).landed_versions().any(|(here, _)| here.version.body == body)
        };
        if copies.iter().any(has_bytes) {
            self.land(returned);
        }
        let branch = self.view().untouched(twin)?;
        if branch.head.body != body {
            // A life that was forgotten earlier still knew nothing of this draft, so cannot have outdone it.
            let is_later = drafted.life == Some(returned.version.origin) && drafted.public != Some(body);
            if is_later && drafted.body == Some(branch.head.body) {
                self.txn.put(Table::Outdone, key_of(twin), &(twin, returned));
            }
            return None;
        }
        // The one can show in the other's place at once.
        self.land(returned);
        self.txn.put(Table::Interrupted, Key::of(twin.object), &twin);
        Some(delete(twin, branch))
    }

    /// A twin forks wherever its file has got to by then. So when later moves come back, the delete that
    /// withdrew it misses, and is made again.
    fn withdraw_again(&self, object: ObjectId) -> Option<Op> {
        let twin = load(self.rows(), Table::Interrupted, Key::of(object))?;
        let (branch, site) = (self.view().untouched(twin)?, self.view().site());
        let missed =
            branch.notes.iter().any(|note| note.kind == NoteKind::DeleteMetMove && note.by.site == site);
        missed.then(|| delete(twin, branch))
    }
}

impl Edit<'_, '_> {
    /// Gives a version that was drafted before the cold start another id, now that somebody saves, moves
    /// or changes it. That is this life's own work, and may not be withdrawn as a twin.
    pub fn take_up(&mut self, slot: SlotRef) {
        let sealed = self.slot(slot).shown_before().map(|before| before.seen);
        if std::mem::take(&mut self.slot(slot).interrupted) && sealed != Some(self.face(slot).seen) {
            self.face(slot).seen.version = self.tree.header.next_version();
        }
    }
}

fn delete(seen: Seen, branch: Branch) -> Op {
    Op { seen, action: Action::Delete { from: branch.place } }
}

/// Of the least serial that has come back from that life.
fn returned_key(origin: Origin) -> Vec<u8> {
    [b"returned", Key::new().origin(origin).as_ref()].concat()
}

fn key_of(seen: Seen) -> Key {
    Key::of(seen.object).version(seen.version)
}
