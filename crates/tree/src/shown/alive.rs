//! Versions that the log has replaced or removed, and that still count at this site.
//!
//! **A version stays alive until what replaces or removes it is shown here.** Entries travel ahead of bytes, so that may be
//! weeks after the log has said so, or never. Until then the version is awaited, it is fetched if its replacement is late,
//! and it is kept if its replacement is lost.
//!
//! Say that Bergen saves `survey.xyz`, and a vessel runs `gzip` on it and sails with the new bytes. The delete is
//! [held](super::held), so Bergen goes on showing the survey. A third site that lacks it must get it too.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};

use hawser_model::{Content, EntryRef, Lamport, ObjectId, Seen};
use hawser_rules::{Branch, Object, OldVersion, Position, ends_like_a_backup};

use super::held::{Step, Stuck};
use super::record::Record;
use crate::{View, Want, is_lock_name};

/// A version that is alive, that the puller does not ask for, and whose replacement is late.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stranded {
    /// The version, to land once the bytes are durable.
    pub seen: Seen,
    /// The bytes.
    pub content: Content,
    /// The timestamp of its entry.
    pub lamport: Lamport,
    /// The directory that it is in.
    pub folder: ObjectId,
    /// The late version that its replacement is, or waits for.
    pub awaited: Want,
    /// The log shows that some other site than that one's author has had it.
    pub has_spread: bool,
}

impl Record {
    /// The object, but for the deletes that are held. Unlike the admitted one, it knows what the primary has stored.
    fn without_held_deletes(&self) -> Option<Cow<'_, Object>> {
        let mut object = Cow::Borrowed(self.object.as_ref()?);
        if let Some(admitted) = &self.admitted {
            let branches = object.to_mut().branches.iter_mut().zip(&admitted.object.branches);
            branches.for_each(|(logged, shown)| logged.dismissed = shown.dismissed);
        }
        Some(object)
    }
}

impl View<'_> {
    /// The versions of an object that are alive, with bytes that are not shown yet. The newest come first.
    fn unshown_of(&self, id: ObjectId) -> Vec<OldVersion> {
        let record = self.decoded(id);
        let Some(object) = &record.without_held_deletes() else { return Vec::new() };
        let heads = (0..object.branches.len()).map(|index| object.head(index));
        let older = self.superseded(id).filter_map(|seen| self.find(object, seen));
        let mut versions = Vec::from_iter(heads.chain(older).filter(|it| {
            it.version.body.bytes_apart().is_some()
                && !object.is_dismissed(it.position())
                && !record.has_admitted(it.position())
        }));
        versions.sort_by_key(|it| (Reverse(it.version.depth), it.version.id));
        versions.dedup_by_key(|it| it.version.id);
        versions
    }

    /// The newest version of each branch that is alive, of the objects that held entries change.
    pub fn newest_behind_held(&self) -> impl Iterator<Item = Seen> {
        let objects = BTreeSet::from_iter(self.held().flat_map(|held| held.objects));
        objects.into_iter().flat_map(|object| {
            let record = self.decoded(object);
            let branches = record.admitted_object().into_iter().flat_map(|it| &it.branches);
            let files = branches.filter(|it| it.removal().is_none() && !it.head.body.is_directory());
            Vec::from_iter(files.map(|branch| Seen { object, version: branch.head.id }))
        })
    }

    /// Like [`Self::is_stored`], but a delete that is held excuses nothing.
    pub fn is_stored_or_dead(&self, seen: Seen) -> bool {
        self.decoded(seen.object).without_held_deletes().is_none_or(|object| self.is_stored_in(&object, seen))
    }

    /// All that is stranded, the newest first. A version is late if the primary lacks it, or is out of reach.
    pub fn stranded(&self, is_primary_in_reach: bool) -> Vec<Stranded> {
        if is_primary_in_reach && self.header.totals.unstored_files == 0 {
            return Vec::new();
        }
        let is_late = |want: &Want| !want.stored || !is_primary_in_reach;
        let stuck = self.stuck(is_late);
        let (mut objects, mut needed) = (BTreeMap::new(), BTreeMap::<ObjectId, BTreeSet<Seen>>::new());
        for Stuck { steps, needs, awaited } in stuck.values() {
            needs.iter().for_each(|seen| _ = needed.entry(seen.object).or_default().insert(*seen));
            objects.extend(steps.iter().map(|step| (step.seen().object, awaited.clone())));
        }
        let has_past = |seen: &Seen| seen.version != seen.object.0;
        let wants = match is_primary_in_reach {
            true => Vec::from_iter(self.unstored().filter(has_past).flat_map(|it| self.wants_of(it.object))),
            false => Vec::from_iter(self.wants(None).filter(|want| has_past(&want.seen))),
        };
        objects.extend(wants.into_iter().filter(is_late).map(|want| (want.seen.object, want)));

        let (hiding, mut stranded) = (hiding_others(&stuck), Vec::new());
        for (object, awaited) in objects {
            let record = self.decoded(object);
            let Some(logged) = &record.object else { continue };
            // A held move may bring back a file that is deleted both before and after it.
            let mut versions = self.unshown_of(object);
            let mut needed = needed.remove(&object).unwrap_or_default();
            versions.iter().for_each(|it| _ = needed.remove(&Seen { object, version: it.version.id }));
            versions.extend(needed.into_iter().filter_map(|seen| self.find(logged, seen)));
            for OldVersion { branch, version, .. } in self.passed_over(object, versions, &stuck, is_late) {
                stranded.extend(version.body.bytes_apart().map(|content| Stranded {
                    seen: Seen { object, version: version.id },
                    content,
                    lamport: version.lamport,
                    folder: logged.branches[branch].place.parent,
                    awaited: awaited.clone(),
                    has_spread: version.stored
                        || version.by.site != awaited.author
                        || hiding.contains(&awaited.seen),
                }));
            }
        }
        stranded.sort_by_key(|it| (Reverse(it.lamport), it.seen));
        stranded
    }

    /// Those of an object's `versions` that are neither here nor sought, and that nothing will replace in good time.
    fn passed_over(
        &self,
        id: ObjectId,
        mut versions: Vec<OldVersion>,
        stuck: &BTreeMap<EntryRef, Stuck>,
        is_late: impl Fn(&Want) -> bool,
    ) -> Vec<OldVersion> {
        let (record, sought) = (self.decoded(id), self.sought_of(id));
        let Some(object) = &record.object else { return Vec::new() };
        let is_here = |it: &OldVersion| record.landed.iter().any(|landed| landed.version == it.version.id);
        let want_for = |it: &OldVersion| sought.iter().find(|want| want.seen.version == it.version.id);
        let coming = versions.iter().filter(|it| want_for(it).is_some_and(|want| !is_late(want))).cloned();
        let coming = coming.chain(record.landed_versions().map(|(here, _)| here));
        let coming = coming.filter(|it| !stuck.contains_key(&it.version.entry()));
        let deletes = object.branches.iter().enumerate().filter_map(|(branch, it)| {
            let delete = it.dismissed?;
            let is_stuck = self.held_delete(id, delete).is_some_and(|entry| stuck.contains_key(&entry));
            (!is_stuck).then_some(Position { branch, depth: delete.depth })
        });
        let ends = Vec::from_iter(coming.map(|it| it.position()).chain(deletes));
        versions.retain(|it| {
            !is_here(it)
                && want_for(it).is_none()
                && !ends.iter().any(|end| object.descends(*end, it.position()))
        });
        versions
    }

    /// The files that are alive only because their deletes wait for one of the `lost` versions.
    ///
    /// Lock files are left out, which would keep their programs out for good. So are the lost site's own backups, and what
    /// it made after the lost version, unless some other site is known to have had them. Any site may be showing its earlier files.
    pub(super) fn deleted_for(&self, lost: &HashSet<Seen>) -> BTreeSet<Seen> {
        // Either of two forks would let an entry through, and so would the loss of either.
        let objects = HashSet::<_>::from_iter(lost.iter().map(|seen| seen.object));
        let stuck = self.stuck(|want| !want.stored && objects.contains(&want.seen.object));
        let (hiding, mut files) = (hiding_others(&stuck), BTreeSet::new());
        for (entry, Stuck { steps, awaited, .. }) in &stuck {
            for seen in steps.iter().filter(|step| matches!(step, Step::Removes(..))).map(Step::seen) {
                let is_deleted_by_it = |branch: &Branch| {
                    branch
                        .deletion()
                        .is_some_and(|it| (it.lamport, it.by.site) == (entry.lamport, entry.origin.site))
                };
                let Some(Branch { head, place, .. }) = self.branch_of(seen).filter(is_deleted_by_it) else {
                    continue;
                };
                let seen = Seen { version: head.id, ..seen };
                let first = self
                    .old_version(Seen { version: seen.object.0, ..seen })
                    .map_or(head.clone(), |it| it.version);
                let was_only_aboard = first.by.site == awaited.author
                    && (first.lamport > awaited.lamport || ends_like_a_backup(&place.name))
                    && self.is_held(first.entry())
                    && !(head.stored || self.has_landed(seen) || hiding.contains(&awaited.seen));
                let is_alive = self.admitted_branch_of(seen).is_some_and(|it| it.removal().is_none());
                if is_alive && !head.body.is_directory() && !is_lock_name(&place.name) && !was_only_aboard {
                    files.insert(seen);
                }
            }
        }
        files
    }
}

/// The late versions for which some other site's entry than their author's is stuck.
fn hiding_others(stuck: &BTreeMap<EntryRef, Stuck>) -> HashSet<Seen> {
    let others = stuck.iter().filter(|(entry, it)| entry.origin.site != it.awaited.author);
    others.map(|(_, it)| it.awaited.seen).collect()
}
