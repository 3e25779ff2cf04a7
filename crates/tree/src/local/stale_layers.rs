//! A stale save of one part of a shapefile.
//!
//! Invariant: such a save takes the name together with the parts that it was read with, as it would have with the link down.
//!
//! A program has loaded a layer, another site's change to it arrives, and the program then saves only the table. The other
//! site's table becomes a conflict copy, and its shapes must go with it. So the entry also [carries](Action::SameAs) the
//! earlier shapes, as a fork. Those bytes are history, and may have been dropped here, so they land as incoming ones do.

use hawser_model::{Action, Barriers, Level, Op, Place, Seen};
use hawser_rules::OldVersion;

use super::layers::{is_index, parts_of_layer};
use super::renames::Sealed;
use super::sketch::{Before, Slot};
use crate::shown::face::{DRAFT, Face};
use crate::{Tree, View};

impl View<'_> {
    /// The other parts of the layer that `slot` saves a part of, if that save is stale, in the versions that it was read with.
    /// Any that this site has changed since, or has forgotten, is left out.
    pub(super) fn parts_read_with(&self, slot: &Slot) -> Vec<(Place, Seen, OldVersion)> {
        let parts = || {
            let (&Before::Unshown(version), Some(now)) = (&slot.before, slot.public()) else { return None };
            let takes_name = now.claim == DRAFT && now.pinned_from.is_none() && !is_index(&now.place.name);
            let places = parts_of_layer(&now.place)
                .filter(|_| takes_name && self.level() >= Level::CARRIED_VERSIONS)?;
            self.file_at(&places[0])?;
            let basis = Seen { version, ..now.seen };
            let unseen = self
                .versions_of(basis)
                .into_iter()
                .filter(|it| it.version.by.site != self.site() && self.is_made_from(it.version.id, basis));
            let first_unseen = unseen.map(|it| it.version.lamport).min()?;
            let as_read = |place: Place| {
                let [shown] = &self.file_at(&place)?.faces[..] else { return None };
                if shown.author.site == self.site() || self.decoded(shown.seen.object).draft().is_some() {
                    return None;
                }
                let (mut line, object) = (self.versions_of(shown.seen), shown.seen.object);
                let seen = |it: &OldVersion| Seen { object, version: it.version.id };
                line.retain(|it| seen(it) == shown.seen || self.is_made_from(shown.seen.version, seen(it)));
                let earlier = line.iter().filter(|it| it.version.lamport < first_unseen);
                let read = earlier.max_by_key(|it| it.version.depth)?;
                let is_last = line.iter().any(|it| it.version.depth == read.version.depth + 1);
                let is_kept = read.version.body.bytes_apart().is_some()
                    && !self.object(object)?.is_dismissed(read.position());
                (is_last && is_kept).then(|| (shown.place.clone(), seen(read), read.clone()))
            };
            Some(Vec::from_iter(places.into_iter().filter_map(as_read)))
        };
        parts().unwrap_or_default()
    }

    /// All known versions of the file that `seen` is one of.
    fn versions_of(&self, seen: Seen) -> Vec<OldVersion> {
        let Some(object) = self.object(seen.object) else { return Vec::new() };
        let older = self.superseded(seen.object).filter_map(|old| self.find(&object, old));
        (0..object.branches.len()).map(|index| object.head(index)).chain(older).collect()
    }
}

impl Tree<'_> {
    /// What follows a draft's other operations, to carry the parts that its stale saves were read with.
    pub(super) fn carry_parts_read(&mut self, slots: &[&Sealed]) -> Vec<Op> {
        let mut ops = Vec::<Op>::new();
        for (slot, face) in slots {
            let Some(Face { layer: Some(layer), .. }) = face else { continue };
            for (place, original, read) in self.view().parts_read_with(slot) {
                if ops.iter().any(|op| op.seen.object == original.object) {
                    continue;
                }
                let (version, view) = (self.header.next_version(), self.view());
                let (seen, body, mtime) =
                    (Seen { version, ..original }, read.version.body.clone(), read.version.mtime);
                let saves = [
                    Action::Write { version, body, mtime },
                    Action::SameAs { version, behind: Barriers::new() },
                ];
                ops.extend(saves.map(|action| Op { seen: original, action }));
                let actions = [
                    view.guard_for_save(original, &place, false),
                    Some(Action::Claim { apart: true }),
                    Some(Action::InLayer(**layer)),
                    // What a primary saves otherwise counts as stored at once.
                    view.is_primary().then_some(Action::Missing),
                ];
                ops.extend(actions.into_iter().flatten().map(|action| Op { seen, action }));
                ops.extend(view.credit(seen, read.version.writer()));
            }
        }
        ops
    }
}
