//! Drafts across a change of origin.
//!
//! A site that starts may be running from a backup, whose drafts were sealed in a future that it has
//! forgotten. It cannot tell, so it seals them itself, under new ids. If entries of that future then
//! come back from other sites, it withdraws whatever they show to have been sealed twice.

use hawser_model::{Action, Body, Content, ObjectId, Op, Origin, Place, Seen};

use super::Journal;
use crate::record::Record;
use crate::storage::{Key, Table, load};
use crate::{Tree, View};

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
                if record.object.is_none() {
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

    /// Remembers the renames that are still drafts. They keep their time: a program on a node that
    /// outlived the others may yet finish its save.
    pub fn start_cold(&mut self) {
        let earlier: Vec<_> = self.rows().scan(Table::Interrupted, &[], &[]).map(|(key, _)| key).collect();
        earlier.into_iter().for_each(|key| self.txn.delete(Table::Interrupted, key));
        for object in self.view().all_drafts().into_iter().flat_map(|(_, draft)| draft.objects) {
            let slots = self.view().record(object).sketch.into_iter().flat_map(|sketch| sketch.slots);
            for slot in slots.filter(|slot| !slot.vacancies.is_empty()) {
                if let (Some(before), Some(now)) = (slot.shown_before(), &slot.now) {
                    self.txn.put(Table::Interrupted, key_of(before.seen), &(&before.place, &now.place));
                }
            }
        }
    }

    /// The operations that take back what was sealed twice, now that `returned`, which this site made in a
    /// life that it had forgotten, is shown.
    pub fn withdraw(&mut self, returned: &Op, journal: &mut dyn Journal) -> Vec<Op> {
        let mut ops =
            Vec::from_iter(returned.made().and_then(|version| self.withdraw_twin(version, journal)));
        let key = key_of(returned.seen);
        let Some((to, from)) = load::<(Place, Place)>(self.rows(), Table::Interrupted, &key) else {
            return ops;
        };
        match returned.action {
            // The rename was only the first step of a save, and has taken the drawing to its backup's name.
            Action::Write { .. } => {
                self.seal_object(returned.seen.object, journal);
                let record = self.view().record(returned.seen.object);
                ops.extend(record.living().filter(|branch| branch.place == from).map(|branch| Op {
                    seen: Seen { version: branch.head.id, ..returned.seen },
                    action: Action::Move { from: from.clone(), to: to.clone(), pin: false },
                }));
            }
            Action::Move { .. } => {}
            _ => return ops,
        }
        self.txn.delete(Table::Interrupted, key);
        ops
    }

    fn seal_object(&mut self, id: ObjectId, journal: &mut dyn Journal) {
        self.view().record(id).draft().into_iter().for_each(|draft| self.seal(draft, journal));
    }

    /// Removes this life's copy of a version that has come back, unless it holds anything of its own.
    fn withdraw_twin(&mut self, returned: Seen, journal: &mut dyn Journal) -> Option<Op> {
        let twin = self.view().reissued(load(self.rows(), Table::Reissued, key_of(returned))?);
        self.seal_object(twin.object, journal);
        let view = self.view();
        let body = view.find(&view.object(returned.object)?, returned)?.version.body;
        let record = view.record(twin.object);
        // After a second loss the copy may itself have come back, withdrawn, and the bytes are with a third.
        let next = |seen: &Seen| load(self.rows(), Table::Reissued, key_of(*seen));
        let has_bytes = |copy: Seen| {
            view.record(copy.object).landed_versions().any(|(here, _)| here.version.body == body)
        };
        if std::iter::successors(next(&twin), next).any(has_bytes) {
            self.land(returned);
        }
        let branch = record.living().find(|branch| branch.head.id == twin.version)?;
        if branch.arrival.lamport > branch.head.lamport {
            return None;
        } else if branch.head.body == body {
            // The one can show in the other's place at once.
            self.land(returned);
        } else if branch.head.body != Body::File(Content::EMPTY) {
            return None;
        }
        Some(Op { seen: twin, action: Action::Delete { from: branch.place.clone() } })
    }
}

fn key_of(seen: Seen) -> Key {
    Key::of(seen.object).version(seen.version)
}
