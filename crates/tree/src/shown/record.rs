//! All that this site knows of one object, and the rule for which of its versions are shown.
//!
//! A version is shown if its bytes are here, nobody has deleted it, and the same cannot be said of
//! a version made from it. So a site goes on showing what it had until newer bytes have landed.
//! An entry that is [held](super::held) counts for none of that.

use hawser_model::{Added, Barriers, Body, Content, ObjectId, Passage, Place, Seen, Time, VersionId};
use hawser_rules::{Branch, Object, OldVersion, Position};
use serde::{Deserialize, Serialize};

use crate::local::sketch::{Sketch, Slot};
use crate::local::{Stray, Unseen};
use crate::shown::choice::Choice;
use crate::shown::face::Face;
use crate::{DraftId, Ino, LastSaves};

/// So many of a file's versions that have landed are kept while their entries are held.
const MAX_STOCKED: usize = 8;

/// One row of `Table::Objects`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// The result of all entries held. `None` for an object that is still only a draft, or is forgotten.
    pub object: Option<Object>,
    /// Some of those entries are tentative.
    pub tentative: bool,
    /// The versions whose bytes are here, less those with a descendant that is here too and is not held.
    pub landed: Vec<Landed>,
    /// This is a removed directory, and something in it is shown.
    pub occupied: bool,
    /// While a draft holds the object, its faces come from here.
    pub sketch: Option<Sketch>,
    /// Who created its files at this site, until they are renamed.
    pub makers: Vec<Maker>,
    /// For those of its files that this site has saved.
    pub last_saves: Vec<(Ino, LastSaves)>,
    /// For those of its versions that this site has [moved or kept](crate::shown::choice).
    pub choices: Vec<Choice>,
    /// The last version from another site that this one has carried on, or that a command has saved, which an editor here may not have seen.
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
    /// No longer written.
    #[serde(with = "Added::<2917>")]
    pub births: Vec<Birth>,
    /// What stands for `object` in all that is shown, while some of its moves or removals are held.
    #[serde(with = "Added::<7303>")]
    pub admitted: Option<Box<Admitted>>,
    /// The superseded or deleted versions that held entries need.
    #[serde(with = "Added::<7304>")]
    pub pinned: Vec<VersionId>,
}

/// A hash by which release 0.2 found the backups that were on their way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Birth([u8; 8]);

/// An object without the moves and removals that are held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admitted {
    /// It has the same versions on the same branches.
    pub(crate) object: Object,
    /// The barriers that it has been shown behind since then.
    pub(crate) behind: Barriers,
}

/// What tells the temporary file of a save from a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Maker {
    pub ino: Ino,
    pub uid: u32,
    /// By the drafts' clock, a little after it was last written or closed.
    pub new_until_ms: u64,
}

/// A version that no program here has written, and whose work goes on in one of this site's.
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
    /// Its entry is held, so it is only in stock.
    #[serde(with = "Added::<7305>")]
    pub is_held: bool,
    /// It is [not shown](super::withdrawn) at this place.
    #[serde(with = "Added::<9419>")]
    pub withdrawn_from: Option<Box<Place>>,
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
        self.sketch.is_some() || self.frozen.is_some() || self.is_held_back()
    }

    /// Whether a held entry would change what is shown.
    pub fn is_held_back(&self) -> bool {
        self.admitted.is_some() || self.landed.iter().any(|it| it.is_held)
    }

    /// The object, as if the held entries had moved and removed nothing.
    pub fn admitted_object(&self) -> Option<&Object> {
        self.admitted.as_ref().map(|it| &it.object).or(self.object.as_ref())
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

    /// What the admitted entries alone would have this site show.
    pub fn sealed_faces(&self, id: ObjectId) -> Vec<Face> {
        let Some(object) = self.admitted_object() else { return Vec::new() };
        self.admitted_versions()
            .filter(|(found, _)| self.occupied || !object.is_dismissed(found.position()))
            .map(|(found, ino)| Face::new(id, object, &found, ino))
            .filter(|face| !self.is_withdrawn(face.seen.version, &face.place))
            .collect()
    }

    /// A draft's face if the log has its version, or else that of a version with the same bytes.
    pub fn as_logged(&self, face: Face) -> Option<Face> {
        if self.landed.iter().any(|landed| landed.version == face.seen.version) {
            return Some(face);
        }
        let (found, ino) = self.admitted_versions().find(|(found, _)| found.version.body == face.body)?;
        Some(Face::new(face.seen.object, self.admitted_object()?, &found, ino))
    }

    pub fn landed_versions(&self) -> impl Iterator<Item = (OldVersion, Ino)> {
        self.landed.iter().filter_map(|landed| Some((self.version_of(landed)?, landed.ino)))
    }

    /// Those of them whose entries are not held. None was made from another.
    pub fn admitted_versions(&self) -> impl Iterator<Item = (OldVersion, Ino)> {
        let admitted = self.landed.iter().filter(|landed| !landed.is_held);
        admitted.filter_map(|landed| Some((self.version_of(landed)?, landed.ino)))
    }

    fn version_of(&self, landed: &Landed) -> Option<OldVersion> {
        self.object.as_ref()?.find(landed.version, || landed.superseded.clone())
    }

    /// Whether the version at `position`, or one made from it, has landed.
    pub fn has_reached(&self, position: Position) -> bool {
        let Some(object) = &self.object else { return false };
        self.landed_versions().any(|(here, _)| object.descends(here.position(), position))
    }

    /// Likewise, by an entry that is not held.
    pub fn has_admitted(&self, position: Position) -> bool {
        let Some(object) = &self.object else { return false };
        self.admitted_versions().any(|(here, _)| object.descends(here.position(), position))
    }

    /// The depth of the newest version that has landed, of those that the one at `position` was made from.
    pub fn depth_landed_before(&self, position: Position) -> Option<u64> {
        let object = self.object.as_ref()?;
        let earlier = self.landed_versions().filter(|(here, _)| object.descends(position, here.position()));
        earlier.map(|(here, _)| here.version.depth).max()
    }

    /// Notes that the bytes of a version are here, whose entry is not held.
    pub fn land(&mut self, found: OldVersion, ino: Ino) {
        let version = found.version.id;
        if self.stock(found, ino) {
            self.admit(version);
        }
    }

    /// Likewise, if it is held. Returns whether that is news.
    pub fn stock(&mut self, found: OldVersion, ino: Ino) -> bool {
        let version = found.version.id;
        self.landed.iter_mut().for_each(|landed| landed.is_disowned &= landed.version != version);
        let is_known =
            self.has_admitted(found.position()) || self.landed.iter().any(|it| it.version == version);
        let Some(object) = self.object.as_ref().filter(|_| !is_known) else { return false };
        // The oldest are the likeliest to be admitted next.
        let is_spare = |landed: &Landed| {
            landed.is_held
                && !self.pinned.contains(&landed.version)
                && self.precedes(landed, found.position())
        };
        if self.landed.iter().filter(|it| is_spare(it)).count() >= MAX_STOCKED {
            let newest = self.landed.iter().rposition(is_spare).expect("there are some");
            self.landed.remove(newest);
        }
        let superseded = (object.branches[found.branch].head.id != version).then_some(found);
        self.landed.push(Landed {
            version,
            ino,
            superseded,
            is_disowned: false,
            is_held: true,
            withdrawn_from: None,
        });
        true
    }

    /// Has a version that is in stock take the place of those that it was made from.
    pub fn admit(&mut self, version: VersionId) {
        let landed = self.landed.iter().find(|it| it.version == version);
        let Some(position) = landed.and_then(|it| self.version_of(it)).map(|it| it.position()) else {
            return;
        };
        let stays = |it: &&Landed| it.version == version || !self.precedes(it, position);
        let admitted = |it: &Landed| Landed { is_held: it.is_held && it.version != version, ..it.clone() };
        self.landed = self.landed.iter().filter(stays).map(admitted).collect();
    }

    /// One that the object no longer has counts too.
    fn precedes(&self, landed: &Landed, later: Position) -> bool {
        let earlier = self.object.as_ref().zip(self.version_of(landed));
        earlier.is_none_or(|(object, earlier)| object.descends(later, earlier.position()))
    }

    /// The pinned versions that have yet to land.
    pub fn lacking_pins(&self) -> impl Iterator<Item = VersionId> {
        let is_lacking = |(at, version): &(usize, &VersionId)| {
            !self.pinned[..*at].contains(version) && self.landed.iter().all(|it| it.version != **version)
        };
        self.pinned.iter().enumerate().filter(is_lacking).map(|(_, version)| *version)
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
        self.admitted_object()
            .is_some_and(|object| object.is_directory() && object.trunk().removal().is_some())
    }

    /// Lets go of the faces that release 0.2 kept until a fork had landed.
    pub fn drop_old_sketch(&mut self) {
        self.sketch.take_if(|sketch| sketch.draft.is_none());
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
            slot.shown_before().zip(slot.now.as_ref().or(slot.moved_before_removal())).is_some_and(
                |(before, now)| {
                    let mut branches = self.living().filter(|branch| branch.place == before.place);
                    before.place.parent != now.place.parent
                        && branches.any(|it| !it.guarding.admits(&passage))
                },
            )
        };
        // And a delete, which a rename to a backup's name may also become, if another site has kept the file meanwhile.
        let removed = sketch.slots.iter().filter(|slot| slot.now.is_none() || !slot.vacancies.is_empty());
        let is_kept =
            |old: &Face| sealed.iter().any(|face| face.seen == old.seen && face.keepers != old.keepers);
        // A held move has taken it elsewhere in the log, so this one will be skipped, and what it replaces put back.
        let is_forestalled = |slot: &Slot| {
            let faces = slot.shown_before().zip(slot.now.as_ref().or(slot.moved_before_removal()));
            faces.is_some_and(|(before, now)| before.place != now.place)
        };
        sketch.slots.iter().any(is_barred)
            || self.admitted.is_some() && sketch.slots.iter().any(is_forestalled)
            || removed.filter_map(Slot::shown_before).any(is_kept)
            || sketch.slots.iter().flat_map(|slot| &slot.now).any(|now| now.kept.is_some())
            || bases.any(|base| self.living().all(|branch| branch.head.id != base))
            || frozen.len() != sealed.len()
            || !sealed.iter().all(|face| {
                frozen.iter().any(|old| old.seen == face.seen && old.looks_like(face) && old.ranks_like(face))
            })
    }
}
