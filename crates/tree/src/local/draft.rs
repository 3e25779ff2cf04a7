//! Drafts: which objects are sealed together, and when.

use std::collections::BTreeSet;

use hawser_model::{Name, NodeId, ObjectId};
use serde::{Deserialize, Serialize};

use super::Journal;
use super::edit::Edit;
use crate::index::name_key;
use crate::record::Record;
use crate::sketch::{Before, Slot};
use crate::storage::{Key, Table, decode_row, load};
use crate::view::Directory;
use crate::{DraftId, Tree, View};

/// How long a vacated name waits to be refilled.
const REFILL_MS: u64 = 2_000;

/// How long a new file waits, in case it is a temporary one that is about to be renamed or removed.
const LINGER_MS: u64 = 250;

/// A chain of renames could join drafts for ever, so one with more objects than this is sealed.
const MAX_OBJECTS: usize = 64;

/// Objects whose changes will be one entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Draft {
    pub objects: Vec<ObjectId>,
    /// Who last changed it.
    pub uid: u32,
    /// `None` while all that it has is content which is held.
    pub timer: Option<Timer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timer {
    started_ms: u64,
    due_ms: u64,
}

impl View<'_> {
    /// The objects whose drafts have vacated a name.
    pub(super) fn left_name(&self, dir: &Directory, name: &Name) -> Vec<ObjectId> {
        let row = |member: &ObjectId| {
            load::<Vec<_>>(self.rows, Table::Vacancies, name_key(*member, &self.key(name)))
        };
        dir.members.iter().filter_map(row).flatten().collect()
    }

    pub(super) fn draft(&self, id: DraftId) -> Option<Draft> {
        load(self.rows, Table::Drafts, Key::new().number(id.0))
    }

    /// Whether there is any draft.
    pub fn has_drafts(&self) -> bool {
        self.rows.scan(Table::Drafts, &[], &[]).next().is_some()
    }

    pub(crate) fn all_drafts(&self) -> Vec<(DraftId, Draft)> {
        let rows = self.rows.scan(Table::Drafts, &[], &[]);
        rows.map(|(key, value)| (DraftId(Key::split_number(&key).0), decode_row(Table::Drafts, &value)))
            .collect()
    }
}

impl Edit<'_, '_> {
    /// Shows the changes, as one draft with every draft that they touch.
    pub fn finish(mut self, journal: &mut dyn Journal) {
        if self.records.is_empty() {
            return;
        }
        let joined: BTreeSet<DraftId> =
            self.records.iter().filter_map(|(_, record)| record.draft()).collect();
        self.urgent |= !joined.is_disjoint(&self.follows);
        let drafts: Vec<Draft> = joined.iter().map(|id| self.tree.take_draft(*id)).collect();
        for object in drafts.iter().flat_map(|draft| &draft.objects) {
            self.open(*object);
        }
        let timer = self.timer(drafts.iter().filter_map(|draft| draft.timer).collect());
        let id = joined.first().copied().unwrap_or_else(|| self.tree.header.next_draft());
        let draft =
            Draft { objects: self.records.iter().map(|(id, _)| *id).collect(), uid: self.by.uid, timer };
        for (object, record) in &mut self.records {
            record.sketch.iter_mut().for_each(|sketch| sketch.draft = Some(id));
            self.tree.store(*object, record.clone());
        }
        self.tree.claim_instead_of_pinning(&self.records);
        self.tree.put_draft(id, &draft);
        self.follows.difference(&joined).for_each(|earlier| self.tree.seal(*earlier, journal));
        if timer.is_some_and(|timer| timer.due_ms <= self.tree.header.clock_ms) {
            match joined.is_empty() && self.follows.is_empty() {
                true => self.tree.seal_as_it_is(id, journal),
                false => self.tree.seal(id, journal),
            }
        }
    }

    fn timer(&self, running: Vec<Timer>) -> Option<Timer> {
        let slots =
            || self.records.iter().flat_map(|(_, record)| &record.sketch).flat_map(|sketch| &sketch.slots);
        let now = self.tree.header.clock_ms;
        let started_ms = running.iter().map(|timer| timer.started_ms).min().unwrap_or(now);
        let due = running.iter().map(|timer| timer.due_ms).max();
        // A program that never stops saving must not put its draft off for ever.
        let within =
            |patience: u64| (now + patience).min(started_ms + REFILL_MS).min(due.unwrap_or(u64::MAX));
        let held = slots().any(|slot| slot.hold.is_some());

        let due_ms = if self.urgent || self.records.len() > MAX_OBJECTS {
            now
        } else if slots().any(|slot| !slot.vacancies.is_empty()) {
            due.filter(|_| !self.vacated).unwrap_or(now + REFILL_MS)
        } else if held && slots().any(Slot::is_ripe) {
            within(REFILL_MS)
        } else if held {
            return None;
        } else if slots().any(|slot| slot.before == Before::New && slot.now.is_some()) {
            within(LINGER_MS)
        } else {
            now
        };
        Some(Timer { started_ms, due_ms })
    }
}

impl Tree<'_> {
    /// Lets time pass, and seals the drafts that fall due.
    pub fn tick(&mut self, elapsed_ms: u64, journal: &mut dyn Journal) {
        let from = Key::new().number(self.header.clock_ms);
        self.header.clock_ms += elapsed_ms.min(REFILL_MS);
        let timers = self.rows().scan(Table::Due, &[], from.as_ref());
        let due = timers.take_while(|(key, _)| Key::split_number(key).0 <= self.header.clock_ms);
        let due: Vec<DraftId> = due.map(|(_, value)| decode_row(Table::Due, &value)).collect();
        due.into_iter().for_each(|draft| self.seal(draft, journal));
    }

    /// Seals every draft now. Content that is held stays behind.
    pub fn seal_all(&mut self, journal: &mut dyn Journal) {
        self.tick(REFILL_MS, journal);
    }

    /// Ends the holds of a node that has died. What it had saved is sealed; what it had only
    /// created goes, so that no other site is shown an empty file that nobody saved.
    pub fn node_gone(&mut self, node: NodeId, journal: &mut dyn Journal) {
        for (id, _) in self.view().all_drafts() {
            let Some(draft) = self.view().draft(id) else { continue };
            let mut edit = Edit::new(self, draft.uid);
            for slot in draft.objects.iter().flat_map(|object| edit.open(*object)).collect::<Vec<_>>() {
                let slot = edit.slot(slot);
                let ended = slot.hold.take_if(|hold| {
                    hold.holders.retain(|&(holder, _)| holder != node);
                    hold.holders.is_empty()
                });
                let Some(hold) = ended else { continue };
                slot.now.take_if(|_| !hold.saved);
                edit.urgent = true;
            }
            edit.finish(journal);
        }
    }

    /// Shows the log alone. This loses saves, so it is only for a copy of the rows that is to be another site's.
    pub fn forget_drafts(&mut self) {
        for (id, _) in self.view().all_drafts() {
            for object in self.take_draft(id).objects {
                self.store(object, Record { sketch: None, ..self.view().record(object) });
            }
        }
    }

    pub(super) fn put_draft(&mut self, id: DraftId, draft: &Draft) {
        self.txn.put(Table::Drafts, Key::new().number(id.0), draft);
        if let Some(timer) = draft.timer {
            self.txn.put(Table::Due, timer.key(id), &id);
            self.header.totals.timed_drafts += 1;
        }
    }

    pub(super) fn take_draft(&mut self, id: DraftId) -> Draft {
        let draft = self.view().draft(id).expect("a sketch names a draft that exists");
        self.txn.delete(Table::Drafts, Key::new().number(id.0));
        if let Some(timer) = draft.timer {
            self.txn.delete(Table::Due, timer.key(id));
            self.header.totals.timed_drafts -= 1;
        }
        draft
    }
}

impl Timer {
    fn key(self, draft: DraftId) -> Key {
        Key::new().number(self.due_ms).number(draft.0)
    }
}
