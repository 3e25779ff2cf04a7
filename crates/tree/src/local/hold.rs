//! The end of a hold: a file that was kept from other sites is released, or its writer has gone.
//!
//! Each node's state machine (`hawser-file-state`) says whether its own programs have finished. A file is finished once all nodes have said so.

use std::collections::BTreeSet;

use hawser_model::{Level, NodeId, Place};

use super::Journal;
use super::edit::{Edit, SlotRef};
use super::unfinished::Ending;
use crate::local::sketch::Hold;
use crate::shown::face::{Face, Kept};
use crate::{Companion, DraftId, Fate, Ino, Item, NO_NODE, Tree, View};

impl View<'_> {
    pub(crate) fn hold_on(&self, ino: Ino) -> Option<Hold> {
        let mut slots = self.record(self.owner_of(ino)?).sketch?.slots.into_iter();
        slots.find(|slot| slot.now.as_ref().is_some_and(|now| now.ino == ino))?.hold
    }

    /// Whether a file has been opened anew, and the site has none of what was written to it.
    pub fn is_only_created(&self, ino: Ino) -> bool {
        self.hold_on(ino).is_some_and(|hold| !hold.saved)
    }

    /// The nodes other than `here` that hold a file, unless they have said that it is finished.
    pub fn writers_elsewhere(&self, ino: Ino, here: NodeId) -> Vec<NodeId> {
        let hold = self.hold_on(ino).filter(|hold| !hold.writing.is_finished);
        let holders = hold.into_iter().flat_map(|hold| hold.holders).map(|(by, _)| by);
        holders.filter(|by| ![here, NO_NODE].contains(by)).collect()
    }

    /// Whether the database at `place` has a log or journal that a dead node has left, and none that a program has written since.
    /// Even a reader copies that in. These rows may be a backup, so the result must not take the name from its own future.
    pub(super) fn has_only_left_companions(&self, place: &Place) -> bool {
        let is_left = |file: &Item| {
            self.hold_on(file.ino).is_some_and(|hold| hold.holders.iter().all(|(by, _)| *by == NO_NODE))
        };
        let companions = [Companion::Journal, Companion::Wal].map(|kind| self.companion_of(place, kind));
        companions.iter().any(Option::is_some) && companions.iter().flatten().all(is_left)
    }
}

impl Tree<'_> {
    /// Ends the holds of a node that has died. What it had saved meets its [`Fate`]; what it had only
    /// created goes, so that no other site is shown an empty file that nobody saved. If that was to replace a file, the file stays.
    pub fn node_gone(&mut self, node: NodeId, journal: &mut dyn Journal) {
        self.end_suspensions(node, journal);
        self.end_holds(node, false, journal);
    }

    /// Likewise for a node that does not answer, but so that [its return](Self::node_back) can undo it.
    pub fn node_silent(&mut self, node: NodeId, journal: &mut dyn Journal) {
        self.end_holds(node, self.view().level() >= Level::UNFINISHED_FILES, journal);
    }

    fn end_holds(&mut self, node: NodeId, may_return: bool, journal: &mut dyn Journal) {
        self.forget_stopwatch(node);
        let (drafts, held) = (self.view().sealable_drafts(), self.view().held_by(node));
        let mut left = BTreeSet::from_iter(held.iter().copied());
        drafts.iter().for_each(|id| self.let_removals_stand(*id));
        drafts.into_iter().for_each(|id| self.end_holds_in(id, (node, may_return), &mut left, journal));
        // Drafts join as they are edited, as in a unit, so a hold may have moved to one that has had its turn.
        for ino in held {
            let view = self.view();
            let draft =
                view.owner_of(ino).filter(|_| left.contains(&ino)).and_then(|it| view.record(it).draft());
            if let Some(id) = draft.filter(|id| view.draft(*id).is_some_and(|it| !it.is_stuck)) {
                self.end_holds_in(id, (node, may_return), &mut left, journal);
            }
        }
        self.recovering = None;
    }

    /// Deals with one draft's files among those that are `left`, and strikes them off.
    fn end_holds_in(
        &mut self,
        id: DraftId,
        (node, may_return): (NodeId, bool),
        left: &mut BTreeSet<Ino>,
        journal: &mut dyn Journal,
    ) {
        self.recovering = self.view().draft(id).filter(|draft| draft.is_in_doubt).map(|draft| draft.changed);
        let Some(mut edit) = Edit::of_draft(self, id) else { return };
        let is_holder = edit.slots().iter().any(|it| edit.slot(*it).hold.iter().any(|hold| hold.is_by(node)));
        if !is_holder && edit.tree.recovering.is_some() {
            return;
        }
        let mut slots = edit.slots();
        slots.retain(|slot| edit.slot(*slot).now.as_ref().is_none_or(|now| left.contains(&now.ino)));
        for slot in slots {
            edit.slot(slot).now.iter().for_each(|now| _ = left.remove(&now.ino));
            let may_wait = may_return && edit.tree.view().level() >= Level::SUSPENDED_CLOSES;
            if may_wait && edit.suspend_close(slot, node) {
                continue;
            }
            // No other node can finish what this one had begun.
            let holders = Vec::from_iter(edit.slot(slot).hold.iter().flat_map(|it| it.holders.clone()));
            let half =
                edit.slot(slot).hold.take_if(|it| it.rewriters.contains(&node) && it.writing.fate.is_half());
            let Some(hold) = half.or_else(|| edit.end_hold(slot, |(holder, _)| holder == node)) else {
                continue;
            };
            edit.leave_unfinished(slot, Hold { holders, ..hold }, node, may_return);
            edit.urgent = true;
        }
        // The node's going is no call, and leaves the draft its date.
        edit.tree.backdated = edit.tree.view().draft(id).and_then(|draft| draft.dated);
        edit.finish(journal);
        self.backdated = None;
    }

    /// What has outlived one crash is not undone by the next. The draft itself does not change by that.
    fn let_removals_stand(&mut self, id: DraftId) {
        for object in self.view().draft(id).into_iter().flat_map(|draft| draft.objects) {
            let mut record = self.view().record(object);
            let slots = record.sketch.iter_mut().flat_map(|sketch| &mut sketch.slots);
            slots.flat_map(|slot| &mut slot.vacancies).for_each(|left| left.makes_way = false);
            self.store(object, record);
        }
    }
}

impl Edit<'_, '_> {
    /// Ends the node's hold on the file, and on any other to which merging has carried that hold.
    pub fn release(&mut self, ino: Ino, node: NodeId, is_broken_off: bool) {
        let view = self.tree.view();
        let faces = view.thing(ino).map_or(Vec::new(), |file| file.faces);
        // Files that shared a hold stay in one draft. If the number itself is gone, it could be any.
        let drafts: Vec<_> = match faces.is_empty() && !view.was_unlinked(ino) {
            true => view.all_drafts().into_iter().map(|(_, draft)| draft).collect(),
            false => {
                faces.iter().filter_map(|face| view.draft(view.record(face.seen.object).draft()?)).collect()
            }
        };
        let is_of_file = |number: Ino| faces.iter().any(|face| face.ino == number);
        // A hold under another number of a merged file is another handle's, which will release it itself.
        let ends = |now: &Face, (by, number): (NodeId, Ino)| {
            by == node && (number == ino || is_of_file(now.ino) && (node == NO_NODE || !is_of_file(number)))
        };
        let sketches =
            drafts.into_iter().flat_map(|draft| draft.objects).flat_map(|id| view.record(id).sketch);
        let held = sketches.flat_map(|sketch| sketch.slots).filter_map(|slot| slot.now.zip(slot.hold));
        let held: Vec<_> = held.filter(|(now, hold)| hold.holders.iter().any(|&by| ends(now, by))).collect();
        for (slot, face) in Vec::from_iter(held.iter().map(|(face, _)| (self.slot_of(face), face))) {
            self.keep_new(face.ino, false);
            match self.slot(slot).hold.take_if(|_| is_broken_off) {
                Some(hold) => {
                    let open_on =
                        hold.holders.iter().map(|(by, _)| *by).find(|by| ![node, NO_NODE].contains(by));
                    self.set_aside(slot, &hold, open_on.map_or(Ending::GivenUp(node), Ending::LeftOpen));
                }
                None => match self.end_hold(slot, |by| ends(face, by)) {
                    Some(hold) => self.unmark(slot, &hold, node),
                    None => self.slot(slot).hold.iter_mut().for_each(Hold::call_saved),
                },
            }
            self.slot(slot).hold.iter_mut().for_each(Hold::forget_finished);
            self.slot(slot).show_log_elsewhere();
        }
    }

    /// Removes some holders, and returns the hold if they were the last.
    fn end_hold(&mut self, slot: SlotRef, is_meant: impl Fn((NodeId, Ino)) -> bool) -> Option<Hold> {
        self.slot(slot).hold.take_if(|hold| {
            hold.holders.retain(|holder| !is_meant(*holder));
            hold.holders.is_empty()
        })
    }

    /// Deals with the content of a slot whose `hold` has just been broken off with `node`.
    fn leave_unfinished(&mut self, slot: SlotRef, hold: Hold, node: NodeId, may_return: bool) {
        let fate = hold.writing.fate;
        if fate == Fate::Sealed && hold.saved {
            self.unmark(slot, &hold, node);
        } else if fate == Fate::Kept || !fate.is_half() && self.may_be_open_elsewhere(slot) {
            self.keep_name(slot);
            self.slot(slot).hold_for_no_node(hold);
        } else if fate == Fate::Dropped {
            self.slot(slot).now = None;
        } else if !may_return {
            self.set_aside(slot, &hold, Ending::Died(node));
        } else if let Some(aside) = self.set_aside(slot, &hold, Ending::LeftOpen(node)) {
            self.suspend(node, hold, aside);
        }
    }

    /// A database is about to give up its claim. No rival may come to its name while its log lies beside that.
    fn keep_name(&mut self, slot: SlotRef) {
        let (face, view) = (self.face(slot).clone(), self.tree.view());
        if view.is_contested(&face) && view.thing(face.ino).is_ok_and(|it| it.holds_place) {
            self.face(slot).kept = Some(Kept::BesideLog);
        }
    }

    /// A program on another node may have opened a database's log or index without writing it yet. If that went,
    /// the next program would make a second one.
    fn may_be_open_elsewhere(&mut self, slot: SlotRef) -> bool {
        let (place, view) = (self.face(slot).place.clone(), self.tree.view());
        view.database_of(&place)
            .is_some_and(|(kind, it)| kind != Companion::Journal && view.is_locked(it.ino))
    }
}
