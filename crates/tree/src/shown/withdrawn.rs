//! Committed files that the primary has deleted and let go of, and that a concurrent change has revived.
//!
//! Invariant: a file that stays where it was does not go from `committed` to `tentative` for that reason.
//!
//! A full primary gives up the bytes of what is deleted, and its heir never fetches them. Say that a vessel has meanwhile moved
//! such a file and moved it back, or kept it in a conflict. A site that hears of both at once would go on showing the file, and
//! could no longer call it committed. So there the delete shows: the version is *withdrawn* from that place, until the primary
//! has it again. Its bytes stay, and are offered as ever. At any other place it shows at once, as tentative as any moved file.

use hawser_model::{Level, ObjectId, Place, Seen, VersionId};
use hawser_rules::OldVersion;

use super::record::Record;
use crate::View;

impl Record {
    pub(crate) fn is_withdrawn(&self, version: VersionId, place: &Place) -> bool {
        self.landed.iter().any(|it| it.version == version && it.withdrawn_from.as_deref() == Some(place))
    }

    /// Whoever moves or keeps the file has been shown it, and must go on seeing it.
    pub(crate) fn end_withdrawal(&mut self, version: VersionId) {
        self.landed.iter_mut().filter(|it| it.version == version).for_each(|it| it.withdrawn_from = None);
    }

    /// Call it when the object has changed, and was as in `old`.
    pub(crate) fn withdraw_revived(&mut self, view: &View, id: ObjectId, old: &Self) {
        let heads = self.object.iter().flat_map(|object| &object.branches).map(|branch| &branch.head);
        let older = self.landed.iter().filter_map(|it| Some(&it.superseded.as_ref()?.version));
        let given_up = Vec::from_iter(heads.chain(older).filter(|it| it.is_given_up()).map(|it| it.id));
        for index in 0..self.landed.len() {
            let version = self.landed[index].version;
            if !given_up.contains(&version) {
                self.landed[index].withdrawn_from = None;
            } else if view.level() >= Level::WITHDRAWALS
                && self
                    .landed_versions()
                    .any(|(it, _)| it.version.id == version && self.is_revived_in_vain(&it))
                && let Some(place) = old.place_if_committed(Seen { object: id, version })
            {
                self.landed[index].withdrawn_from = Some(place.into());
            }
        }
    }

    fn is_revived_in_vain(&self, found: &OldVersion) -> bool {
        found.version.is_given_up()
            && self.object.as_ref().is_some_and(|it| !it.is_dismissed(found.position()))
    }

    /// Where a version is shown, if it may have been called committed there.
    fn place_if_committed(&self, seen: Seen) -> Option<Place> {
        let (found, _) = self.admitted_versions().find(|(it, _)| it.version.id == seen.version)?;
        let object = self.admitted_object()?;
        let (branch, version) = (&object.branches[found.branch], &found.version);
        // One that is given up is still called committed while only its delete is held.
        let was_safe = (version.stored || version.is_given_up()) && !self.is_revived_in_vain(&found);
        let is_new_there = branch.arrival.csn.is_none()
            && branch.mover().is_some()
            && !branch.has_left(version, &branch.place);
        (was_safe && !is_new_there && !object.is_dismissed(found.position())).then(|| branch.place.clone())
    }
}
