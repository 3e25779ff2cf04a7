//! All that this site knows of one object, and the rule for which of its versions are shown.
//!
//! A version is shown if its bytes are here, nobody has deleted it, and the same cannot be said of
//! a version made from it. So a site goes on showing what it had until newer bytes have landed.

use hawser_model::{Added, Body, Content, Lamport, ObjectId, Passage, Place, Seen, SiteId, Time, VersionId};
use hawser_rules::{Branch, Object, OldVersion, Position};
use serde::{Deserialize, Serialize};

use crate::local::sketch::{Sketch, Slot};
use crate::local::{Stray, Unseen};
use crate::shown::backups::Birth;
use crate::shown::choice::Choice;
use crate::shown::face::{DRAFT, Face};
use crate::{DraftId, Ino, LastSaves};

/// One row of `Table::Objects`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// The result of all entries held. `None` for an object that is still only a draft, or is forgotten.
    pub object: Option<Object>,
    /// Some of those entries are tentative.
    pub tentative: bool,
    /// The versions whose bytes are here, less those with a descendant that is here too.
    pub landed: Vec<Landed>,
    /// This is a removed directory, and something in it is shown, or it [waits for a revision](crate::shown::revisions).
    pub occupied: bool,
    /// While a draft holds the object, or it is held back for a fork, its faces come from here.
    pub sketch: Option<Sketch>,
    /// Who created its files at this site, until they are renamed.
    pub makers: Vec<Maker>,
    /// For those of its files that this site has saved.
    pub last_saves: Vec<(Ino, LastSaves)>,
    /// For those of its versions that this site has [moved or kept](crate::shown::choice).
    pub choices: Vec<Choice>,
    /// The last version from another site that this one has carried on, which an editor here may not have seen.
    pub adopted: Option<Adopted>,
    /// What is shown while other sites' changes [wait for a lock](crate::shown::frozen), unless there is a draft.
    pub frozen: Option<Vec<Face>>,
    /// A version that has left its place, and may yet become a conflict copy. Such a record has no object.
    pub unseen: Option<Box<Unseen>>,
    /// Why one of its versions may need a copy at a place that it has strayed from.
    pub stray: Option<Box<Stray>>,
    /// No longer written.
    pub moved_from: Vec<(u32, Place)>,
    pub ctime: Time,
    pub atime: Option<Time>,
    /// Of those versions that [may be backups](crate::shown::backups), until it is shown.
    #[serde(with = "Added::<2917>")]
    pub births: Vec<Birth>,
}

/// What tells the temporary file of a save from a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Maker {
    pub ino: Ino,
    pub uid: u32,
    /// By the drafts' clock, a little after it was last written or closed.
    pub new_until_ms: u64,
}

/// Another site's version, whose work goes on in one of this site's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Adopted {
    /// As programs were shown it.
    pub seen: Seen,
    /// This site's last serial until then.
    pub serial: u64,
}

/// A version whose bytes are here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Landed {
    pub version: VersionId,
    pub ino: Ino,
    /// A copy of the version once it is no longer a head, so that showing it needs no other row.
    pub superseded: Option<OldVersion>,
    /// Part of it is damaged, so it is shown and not vouched for, until it lands again.
    #[serde(with = "Added::<5281>")]
    pub is_disowned: bool,
}

impl Record {
    /// What is shown of the object.
    pub fn faces(&self, id: ObjectId) -> Vec<Face> {
        match &self.sketch {
            Some(sketch) => sketch.slots.iter().filter_map(|slot| slot.now.clone()).collect(),
            None => self.frozen.clone().unwrap_or_else(|| self.sealed_faces(id)),
        }
    }

    /// Whether a draft, a lock or late bytes decide what is shown of it, and not the log.
    pub fn is_kept_as_it_was(&self) -> bool {
        self.sketch.is_some() || self.frozen.is_some()
    }

    /// Whether it may be shown otherwise than the committed entries alone would have it.
    pub fn is_in_flux(&self) -> bool {
        self.tentative || self.is_kept_as_it_was()
    }

    /// Whether it has several branches, in the log or in its draft.
    pub fn has_forked(&self) -> bool {
        self.object.as_ref().is_some_and(Object::has_forked)
            || self.sketch.as_ref().is_some_and(|sketch| sketch.slots.len() > 1)
    }

    /// The draft that it is in.
    pub fn draft(&self) -> Option<DraftId> {
        self.sketch.as_ref()?.draft
    }

    /// What the log alone would have this site show.
    pub fn sealed_faces(&self, id: ObjectId) -> Vec<Face> {
        let Some(object) = &self.object else { return Vec::new() };
        self.landed_versions()
            .filter(|(found, _)| self.occupied || !object.is_dismissed(found.position()))
            .map(|(found, ino)| Face::new(id, object, &found, ino))
            .collect()
    }

    /// A draft's face if the log has its version, or else that of a version with the same bytes.
    pub fn as_logged(&self, face: Face) -> Option<Face> {
        if self.landed.iter().any(|landed| landed.version == face.seen.version) {
            return Some(face);
        }
        let (found, ino) = self.landed_versions().find(|(found, _)| found.version.body == face.body)?;
        Some(Face::new(face.seen.object, self.object.as_ref()?, &found, ino))
    }

    pub fn landed_versions(&self) -> impl Iterator<Item = (OldVersion, Ino)> {
        self.landed.iter().filter_map(|landed| {
            Some((self.object.as_ref()?.find(landed.version, || landed.superseded.clone())?, landed.ino))
        })
    }

    /// Whether the version at `position`, or one made from it, has landed.
    pub fn has_reached(&self, position: Position) -> bool {
        let Some(object) = &self.object else { return false };
        self.landed_versions().any(|(here, _)| object.descends(here.position(), position))
    }

    /// Notes that a version's bytes are here.
    pub fn land(&mut self, found: OldVersion, ino: Ino) {
        self.landed.iter_mut().for_each(|landed| landed.is_disowned &= landed.version != found.version.id);
        let Some(object) = self.object.as_ref().filter(|_| !self.has_reached(found.position())) else {
            return;
        };
        self.landed.retain(|landed| {
            let earlier = object.find(landed.version, || landed.superseded.clone());
            earlier.is_some_and(|earlier| !object.descends(found.position(), earlier.position()))
        });
        let version = found.version.id;
        let superseded = (object.branches[found.branch].head.id != version).then_some(found);
        self.landed.push(Landed { version, ino, superseded, is_disowned: false });
    }

    /// Branches that have not been deleted.
    pub fn living(&self) -> impl Iterator<Item = &Branch> {
        self.object.iter().flat_map(|object| &object.branches).filter(|branch| branch.removal().is_none())
    }

    pub fn head_is_here(&self, branch: &Branch) -> bool {
        self.landed.iter().any(|landed| landed.version == branch.head.id)
    }

    /// The bytes that landed last, which the next probably resemble.
    pub fn last_bytes(&self) -> Option<Content> {
        self.landed_versions().filter_map(|(here, _)| here.version.body.bytes_apart()).last()
    }

    /// Branches whose newest bytes are still on their way. [Missing](crate::shown::missing) ones are not.
    pub fn incoming(&self) -> impl Iterator<Item = &Branch> {
        self.living()
            .filter(|it| it.head.body.bytes_apart().is_some() && !self.head_is_here(it) && !it.is_missing())
    }

    /// Branches with bytes that the primary has yet to get. A missing one counts only at a site that has something to offer.
    pub fn unstored(&self) -> impl Iterator<Item = &Branch> {
        self.living().filter(|it| !it.head.stored && (!it.is_missing() || self.to_offer(it).is_some()))
    }

    pub fn is_removed_directory(&self) -> bool {
        self.object.as_ref().is_some_and(|object| object.is_directory() && object.trunk().removal().is_some())
    }

    /// The places that showing what the log says, instead of `shown`, would leave empty or give to an
    /// older version, only because the fork that is to have the name is still incoming. That is how
    /// a pin looks from a site that lacks the holder's bytes: the copy moves aside at once.
    pub fn awaited_places(&self, shown: &[Face]) -> Vec<Place> {
        let Some(object) = self.object.as_ref().filter(|object| object.has_forked()) else {
            return Vec::new();
        };
        let is_filled = |place: &Place| {
            self.landed_versions().any(|(here, _)| {
                let (branch, version) = (&object.branches[here.branch], &here.version);
                let belongs = version.id == branch.head.id
                    || version.lamport >= branch.arrival.lamport
                    || shown.iter().any(|face| (face.seen.version, &face.place) == (version.id, place));
                branch.place == *place && belongs && !object.is_dismissed(here.position())
            })
        };
        let is_awaited =
            |place: &Place| self.incoming().any(|branch| branch.place == *place) && !is_filled(place);
        let awaiting = shown.iter().filter(|face| is_awaited(&face.place) && !self.has_left_regardless(face));
        awaiting.map(|face| face.place.clone()).collect()
    }

    /// The site whose delete or move has taken a face from its place, in the log, and when. A pin is nobody's wish.
    pub fn departure(&self, face: &Face) -> Option<(SiteId, Lamport)> {
        let object = self.object.as_ref()?;
        let here = self.landed_in_stead_of(face)?.position();
        let branch = &object.branches[here.branch];
        let mut deletes = object.branches.iter().enumerate().filter_map(|(branch, it)| {
            it.dismissed.filter(|delete| object.descends(Position { branch, depth: delete.depth }, here))
        });
        let is_moved = branch.place != face.place && branch.pinned_from.is_none();
        let delete = deletes.next().map(|it| (it.by.site, it.lamport));
        delete.or(is_moved.then_some((branch.arrival.by.site, branch.arrival.lamport)))
    }

    /// The version of a face, or else the one that has landed on its branch since.
    fn landed_in_stead_of(&self, face: &Face) -> Option<OldVersion> {
        let branches = &self.object.as_ref()?.branches;
        let line = |it: &OldVersion| branches[it.branch].fork.map_or(face.seen.object.0, |(first, _)| first);
        let here = || self.landed_versions().map(|(found, _)| found);
        here()
            .find(|it| it.version.id == face.seen.version)
            .or_else(|| here().find(|it| line(it) == face.line))
    }

    /// Whether a face was taken from its place by a site that shows no sign of having had the forks which are coming there.
    /// That does not wait for them: perhaps only their author has the bytes, and it may be away for weeks.
    pub fn has_left_regardless(&self, face: &Face) -> bool {
        let Some((site, left_at)) = self.departure(face) else { return false };
        let may_have_had = |Branch { head, fork, arrival, keepers, .. }: &Branch| {
            head.stored
                || head.by.site == site
                || fork.is_some_and(|(first, _)| first.origin.site == site)
                || arrival.by.site == site && arrival.lamport >= head.lamport.min(left_at)
                || keepers.iter().any(|keeper| keeper.site == site && keeper.at >= left_at)
        };
        !self.incoming().any(|fork| fork.place == face.place && may_have_had(fork))
            && self.owed_fallbacks().next().is_none()
    }

    /// Keeps the faces of `shown` that touch the [`Self::awaited_places`] where they were, and lets the
    /// log decide all else. A draft shows what it has in any case, and asks this when it is sealed.
    pub fn hold_back(&mut self, shown: Vec<Face>) {
        if self.draft().is_some() || self.frozen.is_some() {
            return;
        }
        let mut awaited = self.awaited_places(&shown);
        self.sketch = None;
        let Some(any) = shown.first().filter(|_| !awaited.is_empty()) else { return };
        let mut faces = self.sealed_faces(any.seen.object);
        let mut pairs: Vec<(&Face, Option<Face>)> = Vec::new();
        for old in &shown {
            // What was saved in another directory may have been private there, and is never shown in this one.
            // A version that was only put back has the same bytes and the same number, wherever it is going.
            let is_next = |face: &Face| {
                let is_put_back = (face.ino, &face.body) == (old.ino, &old.body);
                (is_put_back || (face.line, face.place.parent) == (old.line, old.place.parent))
                    && shown.iter().all(|old| old.seen != face.seen)
            };
            let next = faces
                .iter()
                .position(|face| face.seen == old.seen)
                .or_else(|| faces.iter().position(is_next));
            pairs.push((old, next.map(|at| faces.remove(at))));
        }
        // A face that stays leaves the place that it was going to empty, so that one waits too.
        while let Some(at) = pairs.iter().position(|(old, next)| {
            awaited.contains(&old.place) || next.as_ref().is_some_and(|next| awaited.contains(&next.place))
        }) {
            let (old, next) = pairs.remove(at);
            let (Face { place, arrival, claim, pinned_from, .. }, next) =
                (old.clone(), next.unwrap_or_else(|| old.clone()));
            // A draft's claim has its entry's timestamp from now on, or no later one could beat it.
            let claim = if claim == DRAFT { next.saved_at } else { claim };
            awaited.push(next.place.clone());
            faces.push(Face { place, arrival, claim, pinned_from, ..next });
        }
        faces.extend(pairs.into_iter().filter_map(|(_, next)| next));
        // An older version that has only just landed may fill the place. The wait would then end at the next call, whatever that is.
        self.sketch = (!self.awaited_places(&faces).is_empty()).then(|| Sketch::frozen(faces));
    }

    /// The bodies that the log would show and its draft has never had. An empty file is nobody's work.
    pub fn hidden_bodies(&self, id: ObjectId) -> Vec<Body> {
        let Some(sketch) = self.sketch.as_ref().filter(|sketch| sketch.draft.is_some()) else {
            return Vec::new();
        };
        let had = || sketch.slots.iter().flat_map(|slot| slot.shown_before().into_iter().chain(&slot.now));
        let bodies = self.sealed_faces(id).into_iter().map(|face| face.body);
        bodies
            .filter(|body| *body != Body::File(Content::EMPTY) && had().all(|face| face.body != *body))
            .collect()
    }

    /// Whether another site has changed the object behind its draft.
    pub fn is_masking(&self, id: ObjectId) -> bool {
        let Some(sketch) = &self.sketch else { return false };
        let frozen: Vec<&Face> = sketch.slots.iter().filter_map(|slot| slot.shown_before()).collect();
        let sealed = self.sealed_faces(id);
        // A save on top of a version that has a successor will turn out to be a fork.
        let saved = sketch.slots.iter().filter_map(|slot| slot.shown_before().zip(slot.now.as_ref()));
        let mut bases =
            saved.filter(|(before, now)| before.seen != now.seen).map(|(before, _)| before.seen.version);
        // So will a move to another directory turn out to be skipped, if a guard has come meanwhile.
        let is_barred = |slot: &Slot| {
            let passage = Passage { left: slot.left.clone(), ..Passage::default() };
            slot.shown_before().zip(slot.now.as_ref()).is_some_and(|(before, now)| {
                let mut branches = self.living().filter(|branch| branch.place == before.place);
                before.place.parent != now.place.parent && branches.any(|it| !it.guarding.admits(&passage))
            })
        };
        // And a delete, which a rename to a backup's name may also become, if another site has kept the file meanwhile.
        let removed = sketch.slots.iter().filter(|slot| slot.now.is_none() || !slot.vacancies.is_empty());
        let is_kept =
            |old: &Face| sealed.iter().any(|face| face.seen == old.seen && face.keepers != old.keepers);
        sketch.slots.iter().any(is_barred)
            || removed.filter_map(Slot::shown_before).any(is_kept)
            || sketch.slots.iter().flat_map(|slot| &slot.now).any(|now| now.kept.is_some())
            || bases.any(|base| self.living().all(|branch| branch.head.id != base))
            || frozen.len() != sealed.len()
            || !sealed.iter().all(|face| {
                frozen.iter().any(|old| old.seen == face.seen && old.looks_like(face) && old.ranks_like(face))
            })
    }
}
