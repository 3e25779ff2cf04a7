//! Keeping a directory closed while the backlog passes through states in which it was open.
//!
//! **No entry that a preview's source held takes away a barrier above what it shows.** Kari opens `bid` on Monday, closes it on
//! Tuesday, and saves `bid/takeover` on Friday. A vessel that shows this early must not list it for all when Monday's entry comes.
//!
//! So `bid` gets a *latch*: a graft that only narrows its rights, until the log has all that the source held. Nothing waits for
//! a latch. A change of rights that the source had not seen is no part of that backlog, and lifts it.
//!
//! Other sites have no latch. So a site that adopts `bid/takeover` while its log has `bid` open first logs that it is closed.

use std::collections::BTreeMap;

use hawser_model::{AccessChange, Action, Attrs, Entry, ObjectId, Op};

use super::{GRAFT_ROW, Glimpse, Graft, Previews, Tips, covers, covers_all, key};
use crate::storage::Table;
use crate::{Journal, Tree, View};

impl Graft {
    fn is_contradicted_by(&self, action: &Action) -> bool {
        let mut attrs = self.glimpse.branch.attrs.clone();
        match action {
            Action::SetAttrs(changes) => changes.iter().for_each(|it| _ = attrs.apply(it)),
            Action::SetAccess(access) => access.changes.iter().for_each(|it| _ = attrs.apply(it)),
            Action::ReplaceAttrs(new) => attrs.clone_from(new),
            _ => {}
        }
        attrs.barrier() != self.glimpse.branch.attrs.barrier()
    }

    /// Cuts a directory's `attrs` down to what this latch allows.
    pub(super) fn narrow(&self, attrs: &mut Attrs) {
        let closed = &self.glimpse.branch.attrs;
        if !self.needs.is_empty() && attrs.barrier() != closed.barrier() {
            *attrs = attrs.no_wider_than(closed);
        }
    }
}

impl View<'_> {
    fn latches_of(&self, id: ObjectId) -> Vec<(u64, Graft)> {
        self.grafts_and_latches_of(id).filter(|(_, graft)| graft.is_latch).collect()
    }
}

impl Tree<'_> {
    /// Latches the barriers above `news`, which are in place. The log has the entries `held`.
    pub(super) fn latch_above(&mut self, news: &[&Glimpse], from: &Previews, held: &Tips) {
        let (view, mut closed, mut needs) = (self.view(), BTreeMap::new(), from.tips.clone());
        needs.retain(|origin, tip| !covers(held, *origin, *tip));
        for glimpse in news.iter().filter(|_| !needs.is_empty()) {
            let Some(parent) = view.branch_of(glimpse.seen()).map(|it| it.place.parent) else { continue };
            let (above, root) = &glimpse.barriers;
            // The barriers of a long path are not listed one by one.
            let needs_all = *above == view.barriers(parent);
            closed.extend(view.lineage(parent).into_iter().filter(|(id, branch)| {
                branch.attrs.barrier().is_some_and(|it| match *id == ObjectId::ROOT {
                    true => root.is_some(),
                    false => needs_all || above.contains(&it),
                })
            }));
        }
        for (object, branch) in closed {
            let earlier = self.view().latches_of(object);
            let (others, early, barriers, holds_name, is_unlogged) = Default::default();
            let latch = Graft {
                glimpse: Glimpse { object, branch, others, early, barriers, holds_name, is_unlogged },
                source: from.source,
                knows: Tips::new(),
                needs: needs.clone(),
                is_informed: false,
                is_new: false,
                is_latch: true,
            };
            self.push_graft(&latch);
            self.refold(object);
            for (number, _) in earlier
                .into_iter()
                .filter(|(_, it)| it.source == from.source && covers_all(&from.tips, &it.needs))
            {
                self.remove_graft(number, object);
            }
        }
    }

    /// Logs what latches have taken from the rights of the directories above `id`.
    pub(super) fn log_latches_above(&mut self, id: ObjectId, journal: &mut dyn Journal) {
        let view = self.view();
        let parents = view.object(id).into_iter().flat_map(|it| it.branches).map(|it| it.place.parent);
        let above = parents.filter(|it| view.is_rooted(*it)).flat_map(|it| view.lineage(it));
        for (_, latch) in Vec::from_iter(above.flat_map(|(id, _)| view.latches_of(id))) {
            let seen = latch.glimpse.seen();
            let Some(open) = self.view().logged().branch_of(seen).map(|it| it.attrs) else { continue };
            let mut closed = open.clone();
            latch.narrow(&mut closed);
            if closed != open {
                let mut changes = open.changes_to(&closed);
                changes.extend(open.limit_without_list(&closed));
                let action = Action::SetAccess(AccessChange::new(&open, changes, &closed));
                self.log_at_once(open.uid, vec![Op { seen, action }], journal);
            }
        }
    }

    /// Lifts the latches whose sources had not seen `entry`, if it changes rights. Call it before the entry is shown.
    pub fn lift_latches(&mut self, entry: &Entry) {
        if self.header.lead.grafts == 0 {
            return;
        }
        for op in entry.ops.iter().filter(|op| op.action.changes_attributes()) {
            for (number, mut latch) in self.view().latches_of(op.seen.object) {
                if !covers(&latch.needs, entry.id.origin, entry.lamport)
                    && latch.is_contradicted_by(&op.action)
                {
                    latch.needs.clear();
                    self.txn.put(Table::Meta, key(GRAFT_ROW, number), &latch);
                }
            }
        }
    }
}
