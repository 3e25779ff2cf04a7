//! Conflict copies that are made after their versions have left their names.

use hawser_model::{Attrs, Barriers, ObjectId, Place, Seen};
use serde::{Deserialize, Serialize};

use super::edit::{Edit, Inode};
use super::{Journal, Stray};
use crate::shown::face::Face;
use crate::shown::guard::kept_private;
use crate::shown::record::Record;
use crate::view::{Directory, Thing};
use crate::{At, Tree, View};

/// A version as it was when it left its name, for a copy to be made of later. It needs no other row, since its object may be forgotten.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Unseen {
    pub face: Face,
    /// Those that it was behind.
    barriers: Barriers,
}

impl View<'_> {
    pub(super) fn file_named(&self, at: &At) -> Option<Thing> {
        self.thing_named(&self.directory(at.dir).ok()?, &at.name).filter(|it| !it.is_directory())
    }

    /// Whether a draft of `uid`'s that is waiting to be sealed deletes `version`.
    fn is_deleted_in_draft(&self, uid: u32, version: Seen) -> bool {
        let record = self.record(version.object);
        let draft = record.draft().and_then(|id| self.draft(id));
        let mut removed = record.sketch.iter().flat_map(|it| &it.slots).filter(|slot| slot.now.is_none());
        draft.is_some_and(|draft| draft.uid == uid && !draft.is_in_doubt && !draft.is_stuck)
            && removed.any(|slot| slot.shown_before().is_some_and(|before| before.seen == version))
    }

    /// What it takes to make a copy of `face` later.
    pub(super) fn unseen(&self, face: Face) -> Unseen {
        let mut barriers = self.barriers(face.place.parent);
        let logged = self.object(face.seen.object).and_then(|object| self.find(&object, face.seen));
        barriers.extend(logged.into_iter().flat_map(|it| it.version.concealed_by));
        Unseen { face, barriers }
    }

    /// The attributes for a copy of `unseen` in `directory`.
    pub(super) fn attrs_of_copy(&self, Unseen { face, barriers }: &Unseen, directory: ObjectId) -> Attrs {
        let fallen = barriers - &self.barriers_of_file(&face.attrs, directory);
        kept_private(face.attrs.clone(), &fallen, face.author.uid)
    }

    /// Whether a version is back at `place` or as a copy of that, or another site has saved on top of it there.
    fn lives_on(&self, version: &Face, dir: &Directory, place: &Place) -> bool {
        let has_successor = self.branch_of(version.seen).is_some_and(|it| {
            it.head.id != version.seen.version
                && it.head.by.site != self.site()
                && it.removal().is_none()
                && it.place == version.place
        });
        let mut there = self.copies(dir, &place.name).into_iter().chain(self.file_at(place));
        has_successor || there.any(|it| it.leader().body == version.body)
    }
}

impl Tree<'_> {
    /// Keeps a version and its bytes in a record of their own.
    pub(super) fn keep_unseen(&mut self, unseen: Unseen, stray: Stray) {
        let id = ObjectId(self.header.next_version());
        self.store(
            id,
            Record { unseen: Some(unseen.into()), stray: Some(stray.into()), ..Record::default() },
        );
    }

    /// Makes a conflict copy of the place `of`, unless that would add nothing. The version then needs no record.
    pub(super) fn add_copy(&mut self, uid: u32, unseen: Unseen, of: &Place, journal: &mut dyn Journal) {
        let view = self.view();
        let Some(dir) = &view.directory_of(of.parent).filter(|dir| !view.lives_on(&unseen.face, dir, of))
        else {
            return;
        };
        let mut face = Face { attrs: view.attrs_of_copy(&unseen, of.parent), ..unseen.face };
        // A copy is named after whoever moved the file to its place only if that is the place of the conflict.
        if std::mem::replace(&mut face.place, of.clone()) != face.place {
            face.arrival.by = face.author;
        }
        let rivals = view.things(dir, &view.key(&face.place.name));
        let name = view.free_copy_name(dir, &face, &Vec::from_iter(rivals.iter().map(|it| &it.name)));
        let is_delete_in_draft = view.is_deleted_in_draft(uid, face.seen);
        let (ino, Face { seen, place, body, mtime, attrs, .. }) = (self.header.next_ino(), face);
        let mut edit = Edit::new(self, uid);
        // If the copy is in one entry with the delete, a site that has the bytes shows them throughout.
        if is_delete_in_draft {
            edit.open(seen.object);
        }
        let slot = edit.add(place, Inode { ino, body, mtime, attrs, hold: None }, None);
        edit.pin(&[slot], &name);
        edit.finish(journal);
        self.close_records(uid, &[seen], journal);
    }
}
