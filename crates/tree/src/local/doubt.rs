//! Drafts that may have been sealed already.
//!
//! A site that starts cold may be running from a backup. Its drafts were then sealed in a future that it has forgotten,
//! and sealing them again would undo what was done next. So they are *in doubt*: shown here, but not sealed yet.
//! That delays nothing, since no other site could have them before there is a link to it.
//!
//! Each entry says [how far](hawser_model::Sealed) its site had come in sealing. If one comes back that covers a draft,
//! the log has that draft's changes, or those of programs that had seen them. The draft is then dropped, once what has taken
//! its place is here. In any other case it is sealed:
//!
//! - when the site has all that its peers hold of its own entries, and none covers the draft;
//! - when a call [changes](super::overtaken) the draft, or depends on it;
//! - when bytes have been lost since, and the draft [may have the newest that are left](super::last_bytes).
//!
//! What is sealed is [confined](super::confine), and a [new file](super::repeat) or [a copy of half a save](super::halves) is deleted again if word of that comes later.
//!
//! A draft with open files is covered only once all files that were open then have been closed. Clearing up after
//! them is no new change, since the forgotten future had no more to go on with.

use std::collections::HashSet;

use hawser_model::{Body, Lamport, Moment, ObjectId, Origin, Place, Sealed, Seen, VersionId};
use hawser_rules::is_backup_of;
use serde::{Deserialize, Serialize};

use super::last_bytes::Caught;
use super::sketch::Before;
use super::{Draft, Journal};
use crate::shown::face::{DRAFT, Face};
use crate::shown::record::Record;
use crate::storage::{Table, load};
use crate::{DraftId, Ino, Tree, View};

/// The incoming file that was last found to keep drafts from being dropped.
const AWAITED_KEY: &[u8] = b"doubt";

/// The greatest timestamp that the site held when the oldest of its drafts came to be in doubt.
const SINCE_KEY: &[u8] = b"in doubt since";

/// A draft in doubt, as its own site or another judges it. Superseded nodes cannot, since no entries come back to them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftInDoubt {
    /// The draft.
    pub id: DraftId,
    /// Its files.
    pub objects: Vec<ObjectId>,
    /// It has a save, and not only changes of names and attributes.
    pub has_bytes: bool,
    /// Its latest change.
    changed: Moment,
    /// It had open files when it came to be in doubt.
    was_open: bool,
    /// All that a forgotten future did with it has a greater timestamp.
    since: Lamport,
}

/// What a log says of one site's drafts.
pub struct Hindsight {
    /// The last word of each of the site's origins.
    pub sealed: Vec<(Origin, Sealed)>,
    /// For each of them, a version after which none has been forgotten.
    pub forgotten: Vec<VersionId>,
    /// The timestamp of the last entry, by any site, that called a version missing. Unlike the record of a loss,
    /// this is never dismissed or forgotten. Nothing tells which draft that version had come from.
    pub last_loss: Lamport,
}

impl Hindsight {
    pub(super) fn may_have_forgotten(&self, version: VersionId) -> bool {
        self.forgotten.iter().any(|last| last.origin == version.origin && version.serial <= last.serial)
    }

    /// Whether a draft has been sealed before, and nothing at all has been lost since. This is for another site's draft,
    /// whose files are not here to be looked at.
    pub fn can_spare(&self, draft: &DraftInDoubt) -> bool {
        self.covers(draft.changed, draft.was_open) && !(draft.has_bytes && self.last_loss > draft.since)
    }

    fn covers(&self, change: Moment, was_open: bool) -> bool {
        self.sealed.iter().any(|(origin, sealed)| sealed.covers(*origin, change, was_open))
    }
}

impl View<'_> {
    /// All of this site's.
    pub fn doubts(&self) -> Vec<DraftInDoubt> {
        self.drafts_in_doubt().iter().map(|(id, draft)| self.doubt(*id, draft)).collect()
    }

    fn doubt(&self, id: DraftId, draft: &Draft) -> DraftInDoubt {
        DraftInDoubt {
            id,
            objects: draft.objects.clone(),
            has_bytes: self.saves_in(draft).next().is_some(),
            changed: draft.changed,
            was_open: draft.was_open,
            since: self.in_doubt_since(),
        }
    }

    /// The versions with bytes that a draft has made, each with the id that its file had then.
    fn saves_in(&self, draft: &Draft) -> impl Iterator<Item = (Face, ObjectId)> {
        let faces = draft.objects.iter().flat_map(|id| {
            let record = self.record(*id);
            let former_id = record.sketch.iter().flat_map(|it| &it.slots).find_map(|slot| slot.former_id);
            record.faces(*id).into_iter().map(move |face| (face, former_id.unwrap_or(*id)))
        });
        faces.filter(|(face, _)| face.body.bytes_apart().is_some() && self.branch_of(face.seen).is_none())
    }

    pub(super) fn in_doubt_since(&self) -> Lamport {
        load(self.rows, Table::Meta, SINCE_KEY).unwrap_or_default()
    }

    pub(super) fn drafts_in_doubt(&self) -> Vec<(DraftId, Draft)> {
        let mut drafts = if self.header.totals.drafts_in_doubt > 0 { self.all_drafts() } else { Vec::new() };
        drafts.retain(|(_, draft)| draft.is_in_doubt);
        drafts
    }

    /// Whether anything waits for word of what this site did before its cold start.
    pub fn has_doubts(&self) -> bool {
        self.header.totals.drafts_in_doubt > 0
            || !self.overtaken().is_empty()
            || !self.repeats().is_empty()
            || !self.halves().is_empty()
    }

    /// Whether [`Tree::review_drafts`] has anything to do.
    pub fn needs_review(&self, hindsight: &Hindsight, has_heard: bool) -> bool {
        let is_held_up = self.awaited_file().is_some_and(self.may_replace_a_draft());
        let can_catch_up =
            has_heard && !is_held_up && self.overtaken().iter().any(|it| self.can_catch_up(it));
        let (spare, needed) = self.sort_drafts(hindsight, has_heard);
        can_catch_up
            || !is_held_up && self.repeats().iter().any(|it| self.can_settle(it, hindsight))
            || !is_held_up && self.halves().iter().any(|it| self.can_take_back(it, hindsight))
            || !needed.is_empty()
            || !is_held_up && spare.iter().any(|(_, draft)| self.may_drop(draft, &spare))
    }

    /// The drafts in doubt that can be spared, and those that are to be sealed now.
    fn sort_drafts(&self, hindsight: &Hindsight, has_heard: bool) -> (Vec<(DraftId, Draft)>, Vec<DraftId>) {
        let (is_needed, since) = (self.may_make_up_for_loss(hindsight), self.in_doubt_since());
        let can_spare = |(_, draft @ Draft { changed, was_open, .. }): &(DraftId, Draft)| {
            hindsight.covers(*changed, *was_open)
                && !self.saves_in(draft).any(|(face, original)| {
                    is_needed(Caught { face: &face, original, changed: *changed, since })
                })
        };
        let (spare, others): (Vec<_>, Vec<_>) = self.drafts_in_doubt().into_iter().partition(can_spare);
        (spare, others.into_iter().filter(|_| has_heard).map(|(id, _)| id).collect())
    }

    /// The last change to the drafts that have `files`, if all of those are in doubt.
    pub(super) fn change_in_doubt(&self, files: impl IntoIterator<Item = Ino>) -> Option<Moment> {
        let draft_of = |file| self.draft(self.record(self.owner_of(file)?).draft()?);
        let drafts: Vec<Draft> = files.into_iter().filter_map(draft_of).collect();
        let last = drafts.iter().map(|draft| draft.changed).max_by_key(|change| change.count);
        last.filter(|_| drafts.iter().all(|draft| draft.is_in_doubt))
    }

    fn has_open_files(&self, draft: &Draft) -> bool {
        let sketches = draft.objects.iter().flat_map(|object| self.record(*object).sketch);
        sketches.flat_map(|sketch| sketch.slots).any(|slot| slot.hold.is_some())
    }

    fn awaited_file(&self) -> Option<ObjectId> {
        load(self.rows, Table::Meta, AWAITED_KEY)
    }

    /// Tells whether a file is incoming that a draft or a repeat may have gone on as: one that this site made or saved in the future
    /// which it has forgotten, one with a draft's bytes, or a backup beside a draft's file.
    fn may_replace_a_draft(&self) -> impl Fn(ObjectId) -> bool {
        let objects = self.drafts_in_doubt().into_iter().flat_map(|(_, draft)| draft.objects);
        let repeats = self.repeats().into_iter().map(|it| it.face);
        let faces = Vec::from_iter(objects.flat_map(|id| self.record(id).faces(id)).chain(repeats));
        let bodies: HashSet<Body> = faces.iter().map(|face| face.body.clone()).collect();
        move |id| {
            let (site, first) = (self.site(), Seen { object: id, version: id.0 });
            let was_made_here = id.0.origin.site == site && self.has_returned(first);
            let is_backup = |Place { parent, name }: &Place| {
                faces.iter().any(|face| face.place.parent == *parent && is_backup_of(&face.place.name, name))
            };
            self.record(id).incoming().any(|it| {
                was_made_here
                    || it.head.by.site == site
                    || bodies.contains(&it.head.body)
                    || is_backup(&it.place)
            })
        }
    }

    /// Nothing is swapped under a lock, a file must not go back to how it was before the draft, and the version
    /// that has a draft's bytes now may be behind another draft, which is not among the `spare` ones.
    /// Or it may be in a held entry: one of the forgotten future, or another site's that has gone on from there.
    fn may_drop(&self, draft: &Draft, spare: &[(DraftId, Draft)]) -> bool {
        let hidden = self.hidden_bodies();
        let is_hidden =
            |face: Face| hidden.get(&face.body).is_some_and(|other| spare.iter().all(|(id, _)| id != other));
        !self.has_open_files(draft)
            && self.first_held(self.site(), Lamport(0)).is_none()
            && !draft.objects.iter().flat_map(|id| self.record(*id).faces(*id)).any(is_hidden)
            && draft.objects.iter().all(|id| {
                let record = self.record(*id);
                !self.is_under_lock(*id) && record.incoming().next().is_none() && !record.is_held_back()
            })
    }
}

impl Tree<'_> {
    /// For a cold start. A site that is alone has nobody to learn from.
    pub(super) fn doubt_drafts(&mut self, latest: Lamport) {
        self.txn.delete(Table::Meta, AWAITED_KEY);
        if self.header.totals.drafts_in_doubt == 0 {
            self.txn.put(Table::Meta, SINCE_KEY, &latest);
        }
        if self.view().members().len() < 2 {
            return;
        }
        for (id, draft) in self.view().all_drafts() {
            if !draft.is_stuck && !draft.is_in_doubt {
                draft.objects.iter().for_each(|object| self.drop_idle_claim(*object));
                let was_open = self.view().has_open_files(&draft);
                let mut behind = self.view().barriers_of(&draft);
                behind.append(&mut self.take_draft(id).behind);
                self.put_draft(id, &Draft { is_in_doubt: true, was_open, behind, ..draft });
            }
        }
    }

    /// A database's save claims its name although nothing else wants that. Sealed again, it would take it from its own future.
    fn drop_idle_claim(&mut self, id: ObjectId) {
        let (view, old) = (self.view(), self.view().record(id));
        if old.has_forked() || old.missing().next().is_some() {
            return;
        }
        let mut record = old.clone();
        for slot in record.sketch.iter_mut().flat_map(|sketch| &mut sketch.slots) {
            let earlier = match &slot.before {
                Before::New => Lamport(0),
                Before::Shown(before) => before.claim,
                Before::Unshown(_) => continue,
            };
            let idle = slot
                .now
                .iter_mut()
                .filter(|face| face.claim == DRAFT && !face.apart && !view.is_contested(face));
            idle.for_each(|face| face.claim = earlier);
        }
        if record != old {
            self.store(id, record);
        }
    }

    /// Drops the drafts in doubt that can be spared, as soon as it can. If the site `has_heard`
    /// all that it can expect to of its own past, the others are no longer in doubt.
    pub fn review_drafts(&mut self, hindsight: &Hindsight, has_heard: bool, journal: &mut dyn Journal) {
        let (spare, needed) = self.view().sort_drafts(hindsight, has_heard);
        if !spare.is_empty() && !self.awaits_own_files() {
            for (id, draft) in &spare {
                if self.view().may_drop(draft, &spare) {
                    self.drop_draft(*id);
                }
            }
        }
        needed.into_iter().for_each(|id| self.trust_draft(id, journal));
        if has_heard && !self.view().overtaken().is_empty() && !self.awaits_own_files() {
            self.catch_up_overtaken(journal);
        }
        if self.view().repeats().iter().any(|it| self.view().can_settle(it, hindsight))
            && !self.awaits_own_files()
        {
            self.settle_repeats(hindsight, journal);
        }
        if self.view().halves().iter().any(|it| self.view().can_take_back(it, hindsight))
            && !self.awaits_own_files()
        {
            self.take_back_halves(hindsight, journal);
        }
    }

    fn trust_draft(&mut self, id: DraftId, journal: &mut dyn Journal) {
        // Sealing one draft may have sealed another with it.
        let Some(draft) = self.view().draft(id).filter(|draft| draft.is_in_doubt) else { return };
        if draft.timer.is_none() {
            return self.seal_after_waiting(id, journal);
        }
        self.note_repeats(&draft);
        self.take_draft(id);
        let changed = self.header.next_change();
        self.put_draft(id, &Draft { changed, is_in_doubt: false, was_open: false, ..draft });
    }

    /// Each look goes on from where the last one stopped, since a restored site may have a million files to come.
    fn awaits_own_files(&mut self) -> bool {
        let (view, last) = (self.view(), self.view().awaited_file());
        let rest = view.scan_after(Table::Incoming, last).map(|(id, _)| id);
        let start =
            view.scan_after(Table::Incoming, None).map(|(id, _)| id).take_while(|id| Some(*id) <= last);
        let awaited = {
            let is_awaited = view.may_replace_a_draft();
            rest.chain(start).find(|id| is_awaited(*id))
        };
        awaited.inspect(|id| self.txn.put(Table::Meta, AWAITED_KEY, id)).is_some()
    }

    /// Lets the log decide what is shown of a draft's objects.
    fn drop_draft(&mut self, id: DraftId) {
        for object in self.take_draft(id).objects {
            let mut record = self.view().record(object);
            let shown = record.faces(object);
            // The draft may have given a version's inode number to other bytes.
            for landed in &mut record.landed {
                if !shown.iter().any(|face| (face.seen.version, face.ino) == (landed.version, landed.ino)) {
                    landed.ino = self.header.next_ino();
                }
            }
            // Equal forks may all come to one version, which has one face.
            let mut once = HashSet::new();
            let logged = shown.into_iter().filter_map(|face| record.as_logged(face));
            let logged = Vec::from_iter(logged.filter(|face| once.insert(face.seen)));
            self.store(object, Record { sketch: None, ..record });
            // The draft's own versions must not stay on show while something waits. A save would name them in the log.
            self.touched.files.entry(object).and_modify(|was| *was = logged);
        }
    }
}
