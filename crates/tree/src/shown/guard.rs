//! Keeping work behind the directories that made it private.
//!
//! Kari moves `bid` into her home, of mode 0700, and writes `bid/prices`. Meanwhile Ola, who cannot enter her home,
//! moves `bid`, or a directory in it, to some public place. Her file must not go with it.
//!
//! So whoever saves beneath a [barrier](hawser_model::Barrier) first *guards* each directory on the way, and then
//! the file: an operation says that the thing holds work which relies on those barriers. If the guard comes first in
//! the order, Ola's move is skipped. If it comes second, it takes the thing back. Somebody who passed the barriers
//! themselves could have taken the work out by hand, so their move stands.
//!
//! A move behind a new barrier is guarded too. If that is a file's, the guard only settles which of two moves stands.
//!
//! A program may keep a file open for hours before it saves. So the guards that are lacking at its open come with its save, and are logged
//! if another site has taken the file from behind its barriers meanwhile. Until then, its node lets nobody else open it who could not pass them.
//!
//! A directory is guarded once, and again only when the barriers above it change, or [fall and return](super::lapses). So is a file, once that is committed.
//!
//! Barriers also go on purpose: Kari cleans `bid/prices`, and then opens `bid` or moves the file out. Other sites get
//! that in the same order, but the new bytes come later. Until then they show the old version, and *withhold* it.
//! A file's own permissions count as a barrier for that, so a site that gives the old version away or opens it up, without
//! having seen the new one, shares nothing once it has heard of that.

use std::collections::BTreeMap;

use hawser_model::{
    Action, Attrs, Barrier, Barriers, Kind, Lamport, Lapses, Level, ObjectId, Op, Passage, Place, Seen,
    add_lapses,
};
use hawser_rules::{Branch, Object, Version};

use crate::local::sketch::Slot;
use crate::shown::face::Face;
use crate::{Ascent, Call, DraftId, Ino, Item, Journal, Reader, Save, Tree, View};

/// The rights to list and enter a directory.
const BROWSE: u16 = 0o5;

/// Whether `reader` could surely pass `barriers`, behind which `author` has saved something.
pub(super) fn has_passed(reader: Reader, barriers: &Barriers, author: u32) -> bool {
    let passes = |barrier: &Barrier| {
        matches!(barrier, Barrier::Directory(_)) && reader.uid == author
            || barrier.surely_admits(reader.uid, reader.groups)
    };
    reader.uid == 0 || barriers.iter().all(passes)
}

/// The attributes for bytes that `author` saved behind barriers which have `fallen`. They are for their owner alone.
/// If the owner could not reach them either, they go to the author, or else to root.
pub(crate) fn kept_private(attrs: Attrs, fallen: &Barriers, author: u32) -> Attrs {
    let may_have = |uid: &u32| has_passed(Reader { uid: *uid, groups: &[] }, fallen, author);
    if fallen.is_empty() {
        attrs
    } else if may_have(&attrs.uid) {
        Attrs { mode: attrs.mode & !0o077, ..attrs }
    } else {
        Attrs { uid: Some(author).filter(may_have).unwrap_or(0), mode: attrs.mode & 0o700, ..attrs }
    }
}

impl View<'_> {
    /// A directory and those above it, from the root down.
    pub fn lineage(&self, directory: ObjectId) -> Vec<(ObjectId, Branch)> {
        let load = |id| Some((id, self.object(id)?.branches.swap_remove(0)));
        let mut ascent = Ascent::default();
        let above = |(id, branch): &(ObjectId, Branch)| {
            (*id != ObjectId::ROOT).then(|| load(ascent.pass(branch.place.parent)))?
        };
        let mut lineage: Vec<_> = std::iter::successors(load(directory), above).collect();
        lineage.reverse();
        lineage
    }

    /// Whether a directory, or one above it other than the root, may be a barrier. Most are not, and this copies nothing.
    fn may_be_private(&self, mut directory: ObjectId) -> bool {
        let mut ascent = Ascent::default();
        while directory != ObjectId::ROOT {
            let record = self.decoded(directory);
            match record.object.as_ref().map(Object::trunk) {
                Some(branch) if branch.attrs.barrier().is_none() => {
                    directory = ascent.pass(branch.place.parent)
                }
                _ => return true,
            }
        }
        false
    }

    /// Whether a directory is `outer`, or beneath it.
    pub fn lies_in(&self, directory: ObjectId, outer: ObjectId) -> bool {
        self.lineage(directory).iter().any(|(above, _)| *above == outer)
    }

    /// The barriers that must be passed to reach what is in `directory`.
    pub(crate) fn barriers(&self, directory: ObjectId) -> Barriers {
        if !self.may_be_private(directory) {
            return Barriers::new();
        }
        // Nothing can be moved out from under the root.
        Barrier::along(self.lineage(directory).iter().skip(1).map(|(_, branch)| branch.attrs.barrier()))
    }

    /// Those of them that work in `directory` relies on: all but the [idle](Barrier::idle_along) ones.
    pub(crate) fn barriers_needed(&self, directory: ObjectId) -> Barriers {
        let barriers = self.barriers(directory);
        if barriers.len() < 2 {
            return barriers;
        }
        &barriers - &Barrier::idle_along(self.lineage(directory).iter().skip(1).map(|(_, it)| &it.attrs))
    }

    /// All barriers, and the one that a file in `directory` is itself if it has `attrs`.
    pub(crate) fn barriers_of_file(&self, attrs: &Attrs, directory: ObjectId) -> Barriers {
        let mut barriers = self.barriers(directory);
        barriers.extend(attrs.file_barrier());
        barriers
    }

    /// The attributes of a directory and of those above it, deleted or not.
    pub fn attrs_above(&self, directory: ObjectId) -> impl Iterator<Item = Attrs> {
        self.lineage(directory).into_iter().map(|(_, branch)| branch.attrs)
    }

    /// The barriers that somebody passes by moving a thing, which the log may know as `seen`, out of `directory`.
    pub(crate) fn barriers_left(&self, seen: Option<Seen>, directory: ObjectId) -> Barriers {
        let relied_on = seen.into_iter().flat_map(|seen| self.relied_on(seen, directory));
        self.renewed(self.barriers(directory), directory).into_iter().chain(relied_on).collect()
    }

    /// The barriers that work in a version's branch is known to rely on, if the log has it in `directory`.
    fn relied_on(&self, seen: Seen, directory: ObjectId) -> Barriers {
        let branch = self.admitted_branch_of(seen).filter(|branch| branch.place.parent == directory);
        branch.map(|branch| branch.guarding.relied_on).unwrap_or_default()
    }

    /// The guard, if one is needed, for a save at `place` that is made from the version `basis`.
    ///
    /// An earlier guard counts only if it is committed, and `basis` is still the newest version. Otherwise it may
    /// end up on another fork than this save.
    ///
    /// A save that `changes_access` always has one. Should the file have been forgotten, with its guards, the save
    /// would make it again in `Recovered/`, where only its mode protects it.
    pub(crate) fn guard_for_save(&self, basis: Seen, place: &Place, changes_access: bool) -> Option<Action> {
        let entered = Some(self.barriers_needed(place.parent)).filter(|barriers| !barriers.is_empty())?;
        let (entered, left) = (self.renewed(entered, place.parent), self.relied_on(basis, place.parent));
        let since = self.admitted_branch_of(basis).map_or(Lamport(0), |branch| branch.arrival.lamport);
        let (object, is_tentative) = self.object_and_status(basis.object);
        let is_settled = !is_tentative
            && object.is_some_and(|it| it.branches.iter().any(|it| it.head.id == basis.version));
        (changes_access || !is_settled || !entered.is_subset(&left)).then(|| Action::Guard {
            place: place.clone(),
            since,
            passage: Passage { left, entered },
            is_open: false,
        })
    }

    /// The guard for a move behind a new barrier. Programs go on working in what they have open, so it cannot wait for a save.
    pub(crate) fn guard_for_move(&self, seen: Seen, moved: &Action) -> Option<Action> {
        let Action::Move { from, to, passage, .. } = moved else { return None };
        let is_needed_beyond = |passed: &Barriers| !self.barriers_needed(to.parent).is_subset(passed);
        // After a lapse, `left` may have a barrier that the thing was not behind.
        let is_renewed = passage.entered.difference(&passage.left).any(Barrier::is_renewal);
        let is_new = !passage.entered.is_subset(&passage.left)
            && (is_needed_beyond(&passage.left)
                || is_renewed && is_needed_beyond(&self.barriers(from.parent)));
        let since = self.admitted_branch_of(seen).filter(|_| is_new)?.arrival.lamport;
        Some(Action::Guard { place: to.clone(), since, passage: passage.clone(), is_open: false })
    }

    /// What goes before a delete of the version `old`, or a save over it, if that is behind any barrier.
    pub(crate) fn concealment(&self, old: &Face) -> Option<Op> {
        let barriers = self.barriers_concealing(old);
        (!barriers.is_empty()).then_some(Op { seen: old.seen, action: Action::Conceal(barriers) })
    }

    /// The barriers that such an operation names.
    pub(crate) fn barriers_concealing(&self, old: &Face) -> Barriers {
        let mut barriers = self.barriers_needed(old.place.parent);
        barriers.extend(old.attrs.file_barrier().filter(|_| old.body.kind() == Kind::File));
        barriers
    }

    /// Whether the version that a file shows has been saved over behind a barrier which no longer protects it.
    /// Only those who [could reach it before](Self::was_within_reach) may open such a file, until the newer version has landed.
    pub fn is_withheld(&self, file: &Item) -> bool {
        self.withheld_version(file).is_some()
    }

    /// The version that a file shows, if that [is withheld](Self::is_withheld).
    pub fn withheld_version(&self, file: &Item) -> Option<Version> {
        let object = file.body.bytes_apart().and_then(|_| self.object(file.seen.object))?;
        let version = self.find(&object, file.seen)?.version;
        (!self.fallen_barriers(&version, &file.attrs, file.place.parent).is_empty()).then_some(version)
    }

    /// Whether a reader who can enter `directory` now could also pass what protected a version there, which now has `attrs`, when it was
    /// deleted or saved over. To own it proves nothing: it may have been given away since, or been out of its owner's reach.
    pub fn was_within_reach(
        &self,
        version: &Version,
        attrs: &Attrs,
        directory: ObjectId,
        reader: Reader,
    ) -> bool {
        has_passed(reader, &self.fallen_barriers(version, attrs, directory), version.holder())
    }

    /// The barriers behind which a version was deleted, saved over or confined, and which do not protect a file with `attrs` in `directory`.
    fn fallen_barriers(&self, version: &Version, attrs: &Attrs, directory: ObjectId) -> Barriers {
        let barriers = &version.concealed_by | &version.confined_to;
        if barriers.is_empty() { barriers } else { &barriers - &self.barriers_of_file(attrs, directory) }
    }

    /// The attributes with which somebody who may read `version`, which had `attrs`, restores it in `directory`. Nothing
    /// withholds the new version, so if a barrier has fallen, it is for its owner alone.
    pub fn attrs_for_restore(&self, version: &Version, mut attrs: Attrs, directory: ObjectId) -> Attrs {
        if version.body.kind() == Kind::File && !self.fallen_barriers(version, &attrs, directory).is_empty() {
            attrs.mode &= !0o077;
        }
        attrs
    }

    /// Likewise, where the bytes go on as another version without such a reader's word. See [`kept_private`].
    pub fn attrs_for_reuse(&self, version: &Version, attrs: Attrs, directory: ObjectId) -> Attrs {
        let fallen = self.fallen_barriers(version, &attrs, directory);
        match version.body.kind() {
            Kind::File => kept_private(attrs, &fallen, version.holder()),
            _ => attrs,
        }
    }

    /// Whether moving something from one directory to the other takes it from behind a barrier.
    pub fn is_way_out(&self, from: Ino, to: Ino) -> bool {
        let barriers = |dir| self.owner_of(dir).map(|id| self.barriers(id)).unwrap_or_default();
        from != to && !barriers(from).is_subset(&barriers(to))
    }

    /// The slots, with their drafts, of the files that the log has anywhere beneath one of `directories`.
    pub(crate) fn slots_beneath(&self, directories: &[ObjectId]) -> Vec<(DraftId, Slot)> {
        let mut known = BTreeMap::new();
        let mut is_beneath = |parent: ObjectId| {
            let look = || self.lineage(parent).iter().any(|(above, _)| directories.contains(above));
            *known.entry(parent).or_insert_with(look)
        };
        let mut beneath = Vec::new();
        for (id, draft) in self.all_drafts().into_iter().filter(|(_, draft)| !draft.is_stuck) {
            let sketches = draft.objects.iter().flat_map(|object| self.record(*object).sketch);
            let slots = sketches.flat_map(|sketch| sketch.slots);
            let slots =
                slots.filter(|slot| slot.shown_before().is_some_and(|it| is_beneath(it.place.parent)));
            beneath.extend(slots.map(|slot| (id, slot)));
        }
        beneath
    }

    /// The branch that a version is on, if the log has it.
    pub fn branch_of(&self, seen: Seen) -> Option<Branch> {
        let mut object = self.object(seen.object)?;
        let found = self.find(&object, seen)?;
        Some(object.branches.swap_remove(found.branch))
    }

    /// The guards that a directory and those above it lack.
    fn guards_down_to(&self, directory: ObjectId) -> Vec<Op> {
        if !self.may_be_private(directory) {
            return Vec::new();
        }
        let (mut above, mut lapses, mut ops) = (Vec::new(), Lapses::new(), Vec::new());
        let lineage = self.lineage(directory);
        let idle = Barrier::idle_along(lineage.iter().skip(1).map(|(_, branch)| &branch.attrs));
        for (id, branch) in lineage.into_iter().skip(1) {
            let Branch { place, arrival, guarding, .. } = &branch;
            let entered = &Barrier::along(above.iter().copied().map(Some)) - &idle;
            let entered = Barrier::with_renewals(entered, &lapses);
            if !entered.is_subset(&guarding.relied_on) {
                let passage = Passage { left: guarding.relied_on.clone(), entered };
                let action =
                    Action::Guard { place: place.clone(), since: arrival.lamport, passage, is_open: false };
                ops.push(Op { seen: Seen { object: id, version: id.0 }, action });
            }
            add_lapses(&mut lapses, guarding.lapses.clone());
            above.extend(branch.attrs.barrier().filter(|barrier| !above.contains(barrier)));
        }
        ops
    }

    /// The guards that a file which is being opened for writing lacks. See [`crate::LastShown::guards`].
    pub fn guards_at_open(&self, file: &Item) -> Vec<Op> {
        if self.level() < Level::GUARDS_OF_OPENS {
            return Vec::new();
        }
        let mut guards = self.guards_down_to(file.place.parent);
        if let Some(Action::Guard { place, since, passage, .. }) =
            self.guard_for_save(file.seen, &file.place, false)
        {
            guards
                .push(Op { seen: file.seen, action: Action::Guard { place, since, passage, is_open: true } });
        }
        guards
    }

    /// Whether another site has moved what one of those is for from behind barriers that have stood ever since, and had not passed them.
    fn is_overdue(&self, guard: &Op) -> bool {
        let Action::Guard { place, since, passage, .. } = &guard.action else { return false };
        let has_escaped = |branch: Branch| {
            ![place.parent, ObjectId::QUARANTINE].contains(&branch.place.parent)
                && branch.arrival.by.site != self.site()
                && !branch.guarding.honours(&passage.entered, *since)
        };
        // One that has fallen and returned has a new renewal.
        let have_stood = || {
            let standing = &self.barriers(place.parent) & &passage.entered;
            self.renewed(standing, place.parent) == passage.entered
        };
        self.admitted_branch_of(guard.seen).is_some_and(has_escaped) && have_stood()
    }

    /// The barriers behind which a save that brings these `guards` along would take its file back.
    pub fn barriers_overdue(&self, guards: &[Op]) -> Barriers {
        let overdue = guards.iter().filter(|guard| self.is_overdue(guard));
        let passages = overdue.filter_map(|guard| match &guard.action {
            Action::Guard { passage, .. } => Some(&passage.entered),
            _ => None,
        });
        passages.flatten().filter(|barrier| !barrier.is_renewal()).copied().collect()
    }

    /// The barriers above the places of these `guards` that let a user list and enter. Of a Windows access list, only Samba can tell.
    pub fn barriers_admitting(&self, guards: &[Op], uid: u32, groups: &[u32]) -> Barriers {
        let above = guards.iter().flat_map(|guard| match &guard.action {
            Action::Guard { place, .. } => self.lineage(place.parent),
            _ => Vec::new(),
        });
        let above = above.filter_map(|(_, Branch { attrs, .. })| {
            Some((attrs.barrier()?, attrs.nt_acl().is_none() && attrs.grants(uid, groups, BROWSE)))
        });
        // Directories with different owners can be one barrier.
        let (open, closed): (Vec<_>, Vec<_>) = above.partition(|(_, admits)| *admits);
        open.into_iter().map(|(barrier, _)| barrier).filter(|it| !closed.contains(&(*it, false))).collect()
    }

    /// The directories into which a call puts something.
    fn targets(&self, call: &Call) -> Vec<ObjectId> {
        let members = |dir: Ino| self.directory(dir).map(|dir| dir.members).unwrap_or_default();
        let parents = |ino: Ino| self.members_of(ino).into_iter().flatten().map(|(_, place)| place.parent);
        match call {
            Call::Create { at, .. } => members(at.dir),
            Call::Rename { from, to, .. } if from.dir == to.dir => members(to.dir),
            Call::Rename { from, to, .. } => [members(from.dir), members(to.dir)].concat(),
            Call::Save(save) => {
                parents(save.ino).chain(save.last_shown.iter().map(|last| last.place.parent)).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl Tree<'_> {
    /// Guards the way to wherever `call` puts something. That is logged before the call, so that no site
    /// ever has the work without it.
    pub(crate) fn guard_targets(&mut self, uid: u32, call: &Call, journal: &mut dyn Journal) {
        if let Call::Save(Save { last_shown: Some(last), .. }) = call {
            // One at a time, since the barriers above each may depend on the one before.
            for guard in &last.guards {
                if self.view().is_overdue(guard) {
                    journal.append(self, uid, vec![guard.clone()]);
                }
            }
        }
        let mut targets = self.view().targets(call);
        targets.dedup();
        targets.into_iter().for_each(|directory| self.guard_directory(uid, directory, journal));
    }

    /// Guards a directory and those above it.
    pub(crate) fn guard_directory(&mut self, uid: u32, directory: ObjectId, journal: &mut dyn Journal) {
        let ops = self.view().guards_down_to(directory);
        if !ops.is_empty() {
            journal.append(self, uid, ops);
        }
    }
}
