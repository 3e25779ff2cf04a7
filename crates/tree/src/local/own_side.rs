//! Appends that continue this site's own side of a conflict.
//!
//! **No side loses a byte by this: one grows, and the others stay as they are.** Two sites that keep appending to the version
//! which has the name fork it each time that they overlap, and each fork has a line that no other has. So once `log` has forked,
//! Skarv's next line goes to Skarv's fork, which takes the name, and Bergen's to Bergen's.

use hawser_model::{Body, Content, Kind, Place, Seen, VersionId};

use super::edit::{Edit, SlotRef};
use super::namespace::require;
use crate::{CallError, Ino, Item, Manner, View};

/// So many of a side's earlier versions are looked at, among so many of its site's last serials. A log has millions.
const RECENT_VERSIONS: usize = 64;
const RECENT_SERIALS: u64 = 4096;

impl View<'_> {
    /// The file that this site was appending to under the name of `file`, if that is another site's and has taken its place.
    pub fn own_side(&self, file: &Item) -> Option<Item> {
        if file.author == self.site() || file.body.kind() != Kind::File || self.is_being_written(file.ino) {
            return None;
        }
        let sides = self.things(&self.directory_of(file.place.parent)?, &self.key(&file.place.name));
        let own = sides.iter().filter(|it| it.leader().author.site == self.site());
        let own = self.item(own.max_by_key(|it| it.leader().saved_at)?);
        (self.may_be_continued(&own) && own.attrs.same_access(&file.attrs) && own.ino != file.ino)
            .then_some(own)
    }

    /// What the side `other` has lately held, by its last author's saves since it parted from `own`.
    pub fn earlier_bytes(&self, other: &Item, own: &Item) -> Option<Vec<Content>> {
        let Seen { object: id, version: head } = other.seen;
        let object = self.object(id)?;
        let position = |seen: Seen| Some(self.find(&object, seen).filter(|_| seen.object == id)?.position());
        let (theirs, ours) =
            (position(other.seen)?, position(self.base_of_draft(own.seen).unwrap_or(own.seen)));
        let first = VersionId { serial: head.serial.saturating_sub(RECENT_SERIALS), ..head };
        let recent = Self::old_versions_from(self.rows, id, Some(first))
            .take_while(|old| old.version.id.origin == head.origin && old.version.id.serial < head.serial)
            .filter(|old| object.descends(theirs, old.position()))
            .filter(|old| ours.is_none_or(|ours| !object.descends(ours, old.position())));
        let mut bytes = Vec::from_iter(recent.filter_map(|old| old.version.body.bytes_apart()));
        Some(bytes.split_off(bytes.len().saturating_sub(RECENT_VERSIONS)))
    }

    /// The bytes of each file that is shown as a conflict copy of `place`.
    pub fn copies_at(&self, place: &Place) -> Vec<Content> {
        let Some(directory) = self.directory_of(place.parent) else { return Vec::new() };
        let bytes = |side| match self.item(side) {
            Item { body: Body::File(content), is_copy: true, .. } => Some(content),
            _ => None,
        };
        self.things(&directory, &self.key(&place.name)).iter().filter_map(bytes).collect()
    }

    fn may_be_continued(&self, own: &Item) -> bool {
        own.body.kind() == Kind::File
            && self.last_saves(own.ino).latest == Some(Manner::Append)
            && !self.is_being_written(own.ino)
            && !self.is_withheld(own)
            && self.lock_over(&own.place).is_none()
    }
}

impl Edit<'_, '_> {
    /// The slots of the file that was `opened`, if a save may still go to `own` [in its place](crate::Save::in_place_of).
    pub(super) fn slots_to_pass_over(&mut self, opened: Ino, own: Ino) -> Result<Vec<SlotRef>, CallError> {
        let view = self.tree.view();
        let Ok(file) = view.thing(opened) else {
            require(view.stat(own).is_ok_and(|own| view.may_be_continued(&own)), CallError::Changed)?;
            return Ok(Vec::new());
        };
        require(view.own_side(&view.item(&file)).is_some_and(|it| it.ino == own), CallError::Changed)?;
        Ok(self.slots_of(&file))
    }
}
