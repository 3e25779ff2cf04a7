//! Grafts that this site may have adopted already, in a future that it has forgotten.
//!
//! **An adopted file's version has the number of its graft as its serial.** An office is backed up while it shows a vessel's
//! `notes.txt` early. It then adopts that, and somebody deletes it. Once the office has been restored and has its own entries
//! back, it finds the adopted version, the *twin*, by that number. It drops the graft, and keeps an echo as it had before.
//!
//! The graft may have reached the log by then, by its own entry or a second adoption. It is then taken back like any other
//! [repeat](crate::local). For that, each cold start notes the grafts, and the notes outlive them.

use hawser_model::{Lamport, ObjectId, Op, Origin, Seen, VersionId};
use hawser_rules::{Branch, Version};
use serde::{Deserialize, Serialize};

use super::{Tips, key};
use crate::shown::backups::Birth;
use crate::storage::{Table, load};
use crate::{Journal, Tree, View};

/// This begins the rows of `Table::Meta` that hold suspects, by the numbers of their grafts.
const SUSPECT_ROW: &[u8] = b"ahead d";

/// The lives that cold starts have ended since the oldest suspect was noted, each with the greatest timestamp held then.
const ENDS_KEY: &[u8] = b"ahead l";

/// A file's graft that has been through a cold start.
#[derive(Serialize, Deserialize)]
pub(super) struct Suspect {
    seen: Seen,
    /// As it was shown, with the steps on top.
    branch: Branch,
    /// The numbers of its file's grafts up to this one. Any of them may have begun the twin's file.
    numbers: Vec<u64>,
    /// The life that began then.
    life: Origin,
}

impl View<'_> {
    /// Whether there are any layers, or anything is still expected of former ones.
    pub fn may_unwind(&self) -> bool {
        self.lead() != Default::default() || !self.ends().is_empty()
    }

    fn ends(&self) -> Vec<(Origin, Lamport)> {
        load(self.rows, Table::Meta, ENDS_KEY).unwrap_or_default()
    }

    fn suspects(&self) -> impl Iterator<Item = (u64, Suspect)> {
        self.numbered(SUSPECT_ROW, self.ends().len() as u64)
    }

    /// This site's lives of which entries have come back. After a mere crash there are none.
    fn returned_lives(&self, held: &Tips) -> Vec<Origin> {
        let ends = self.ends();
        let has_returned = |&(origin, tip): &(&Origin, &Lamport)| {
            let end = ends.iter().find(|(ended, _)| ended == origin);
            origin.site == self.site()
                && end.or(ends.first()).is_some_and(|(_, latest)| tip > latest)
                && (end.is_some() || !self.remembers_life(*origin))
        };
        held.iter().filter(has_returned).map(|(origin, _)| *origin).collect()
    }

    /// The suspects that can be settled now, each with its twin. The log has the entries `held`.
    pub(super) fn due_suspects(&self, held: &Tips) -> impl Iterator<Item = (u64, Suspect, Seen)> {
        let lives = self.returned_lives(held);
        let suspects = (!lives.is_empty()).then(|| self.suspects()).into_iter().flatten();
        suspects.filter_map(move |(number, suspect)| {
            let ours = self.ids_of(suspect.seen);
            let mut ids = lives.iter().flat_map(|&origin| {
                let id = move |serial| VersionId { origin, serial };
                let objects = suspect.numbers.iter().map(move |first| ObjectId(id(*first)));
                objects
                    .chain(ours.iter().map(|it| it.object))
                    .map(move |object| Seen { object, version: id(number) })
            });
            let twin = ids.find(|it| self.is_logged(*it) && !ours.contains(it))?;
            let is_busy = |it: &Seen| {
                self.has_unlogged_steps(it.object)
                    || self.record(it.object).draft().is_some()
                    || self.is_under_lock(it.object)
            };
            (!ours.iter().any(is_busy) && self.can_take_over(twin, &suspect.branch.head))
                .then_some((number, suspect, twin))
        })
    }

    /// Whether an object has steps, other than saves that have come back.
    fn has_unlogged_steps(&self, id: ObjectId) -> bool {
        let mut steps = self.layers_of(id).into_iter().filter_map(|number| self.step(number));
        steps.any(|step| {
            !step.ops.iter().filter_map(Op::made).any(|made| made.object == id && self.is_logged(made))
        })
    }

    /// Whether the file of `twin` has had `save`, and what has become of it is here.
    fn can_take_over(&self, twin: Seen, save: &Version) -> bool {
        let Some((file, branch)) = self.object(twin.object).zip(self.branch_of(twin)) else { return false };
        let is_here = match branch.removal() {
            Some(it) => self.incoming_with(Birth::new(it.lamport, it.by.site, &branch.head.body)).is_empty(),
            None => self.record(twin.object).head_is_here(&branch),
        };
        let mut versions = self.gone_from(twin.object, &file).into_iter().chain([branch.head]);
        is_here && versions.any(|it| (it.id.origin.site, &it.body) == (self.site(), &save.body))
    }
}

impl Tree<'_> {
    /// For a cold start, which has `ended` a life. The greatest timestamp in the log is `latest`.
    pub(crate) fn suspect_grafts(&mut self, ended: Origin, latest: Lamport) {
        for (number, graft) in Vec::from_iter(self.view().grafts()) {
            let (view, seen) = (self.view(), graft.glimpse.seen());
            let Some(branch) = view.branch_of(seen).filter(|it| !it.head.body.is_directory()) else {
                continue;
            };
            if view.is_logged(seen)
                || self.rows().get(Table::Meta, key(SUSPECT_ROW, number).as_ref()).is_some()
            {
                continue;
            }
            // A later graft is not adopted unless its bytes come.
            let head =
                if view.has_steps(seen.object) { branch.head.clone() } else { graft.glimpse.branch.head };
            let numbers = view.grafts_of(seen.object).map(|(it, _)| it).filter(|it| *it <= number).collect();
            let suspect = Suspect { seen, branch: Branch { head, ..branch }, numbers, life: view.origin() };
            self.txn.put(Table::Meta, key(SUSPECT_ROW, number), &suspect);
        }
        if self.view().numbered::<Suspect>(SUSPECT_ROW, 1).next().is_some() {
            let ends = [self.view().ends(), vec![(ended, latest)]].concat();
            self.txn.put(Table::Meta, ENDS_KEY, &ends);
        }
    }

    /// Once all members have acknowledged a life, they have passed on what they held of earlier ones.
    pub(crate) fn forget_suspects(&mut self, is_acknowledged: impl Fn(Origin) -> bool) {
        let view = self.view();
        let is_over = |it: &Suspect| is_acknowledged(it.life) || is_acknowledged(view.origin());
        for (number, _) in Vec::from_iter(view.suspects().take_while(|(_, it)| is_over(it))) {
            self.txn.delete(Table::Meta, key(SUSPECT_ROW, number));
        }
        self.forget_ends();
    }

    fn forget_ends(&mut self) {
        if !self.view().ends().is_empty() && self.view().suspects().next().is_none() {
            self.txn.delete(Table::Meta, ENDS_KEY);
        }
    }

    /// Has at `most` so many suspects give way to their twins.
    pub(super) fn settle_suspects(&mut self, held: &Tips, most: usize, journal: &mut dyn Journal) {
        for (number, suspect, twin) in Vec::from_iter(self.view().due_suspects(held).take(most)) {
            self.txn.delete(Table::Meta, key(SUSPECT_ROW, number));
            for ours in self.view().ids_of(suspect.seen) {
                let view = self.view();
                let Some((branch, theirs)) = view.branch_of(ours).zip(view.branch_of(twin)) else { continue };
                let Branch { head, place, attrs, .. } = &suspect.branch;
                if !view.is_logged(ours) {
                    self.drop_grafts_up_to(number, ours);
                    self.keep_echo(ours, twin);
                } else if (branch.head.id == ours.version
                    || (&branch.head.body, branch.head.mtime) == (&head.body, head.mtime))
                    && branch.attrs == *attrs
                    && [&branch, &theirs].iter().all(|it| it.place.name == place.name)
                    && (theirs.removal().is_some() || theirs.head.body != head.body)
                    && (branch.place.parent == theirs.place.parent || theirs.former_places.is_empty())
                {
                    self.take_back(Seen { version: branch.head.id, ..ours }, journal);
                }
                if theirs.former_places.is_empty() {
                    self.remove_like(branch.place.parent, theirs.place.parent, journal);
                }
            }
        }
        self.forget_ends();
    }

    /// Drops the graft of that `number`, which shows `seen`, and those that it was made from.
    fn drop_grafts_up_to(&mut self, number: u64, seen: Seen) {
        let view = self.view();
        let Some(file) = view.object(seen.object) else { return };
        let position = |seen| Some(view.find(&file, seen)?.position());
        let is_ancestor = |other| {
            position(seen).zip(position(other)).is_some_and(|(later, earlier)| file.descends(later, earlier))
        };
        let grafts = view
            .grafts_of(seen.object)
            .filter(|(it, graft)| *it <= number && is_ancestor(graft.glimpse.seen()));
        for (number, _) in Vec::from_iter(grafts.rev()) {
            self.remove_graft(number, seen.object);
        }
    }

    /// A previewed folder has a twin too. Removes `ours` if it is empty and `theirs` has been removed, and so on upwards.
    fn remove_like(&mut self, mut ours: ObjectId, mut theirs: ObjectId, journal: &mut dyn Journal) {
        let first = |object: ObjectId| Seen { object, version: object.0 };
        while let Some((own, twin)) =
            self.view().branch_of(first(ours)).zip(self.view().branch_of(first(theirs)))
            && let Some(removal) = twin.removal()
            && own.removal().is_none()
            && own.place.name == twin.place.name
            && !self.view().holds_anything(ours)
            && (self.view().is_early(first(ours)) || ours.0.origin.site == self.view().site())
        {
            journal.append(self, removal.by.uid, Op::delete(first(ours), &own.place, &[]).collect());
            (ours, theirs) = (own.place.parent, twin.place.parent);
        }
    }
}
