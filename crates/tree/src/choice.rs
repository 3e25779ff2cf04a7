//! Files that somebody here has moved, or kept in place of another, although the fleet has forgotten them.
//!
//! A move or a `Keep` undoes a delete that its author had not seen. But a site that is restored from an old backup
//! shows files of which nothing is left to bring back, and whatever gave way to such a file is deleted all the same.
//! Only this site has the bytes, so it saves them again as a new file, in the command that would drop them.

use hawser_model::{Action, Barriers, Entry, EntryId, ObjectId, VersionId};
use serde::{Deserialize, Serialize};

use crate::face::Face;
use crate::record::Record;
use crate::{Journal, Rescued, Tree};

/// The latest entry of this site's that moved or kept a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Choice {
    version: VersionId,
    entry: EntryId,
    /// Those that the file was behind. The fleet may have taken them down since, knowing it to be gone.
    barriers: Barriers,
}

/// A file that was chosen here and is still shown, though its branch is gone.
pub struct Forsaken {
    face: Face,
    choice: Choice,
}

impl Forsaken {
    /// The entry that chose it.
    pub fn entry(&self) -> EntryId {
        self.choice.entry
    }
}

impl Record {
    /// Those of the faces which it had until now that have been forsaken. A draft is asked when it is sealed.
    pub(crate) fn forsaken(&self, id: ObjectId, was: &[Face]) -> Vec<Forsaken> {
        let forsaken = |choice: &Choice| {
            let face = was.iter().find(|face| face.seen.version == choice.version)?;
            let mut branches = self.object.iter().flat_map(|object| &object.branches);
            let branch = branches.find(|branch| branch.fork.map_or(id.0, |(first, _)| first) == face.line);
            // If the move has taken a later version along, whoever deleted that had seen it.
            let is_gone =
                branch.is_none_or(|it| it.removal().is_some() && it.arrival.origin != choice.entry.origin);
            (is_gone && self.draft().is_none())
                .then(|| Forsaken { face: face.clone(), choice: choice.clone() })
        };
        self.choices.iter().filter_map(forsaken).collect()
    }
}

impl Tree<'_> {
    /// Call it for each entry that this site makes, before that is applied.
    pub fn note_choices(&mut self, entry: &Entry) {
        let is_choice = |action: &Action| matches!(action, Action::Keep | Action::Move { pin: false, .. });
        for seen in entry.ops.iter().filter(|op| is_choice(&op.action)).map(|op| op.seen) {
            let mut record = self.view().record(seen.object);
            let faces = record.faces(seen.object);
            let Some(face) = faces.iter().find(|face| face.seen == seen && !face.is_directory()) else {
                continue;
            };
            let is_other =
                |version| version != seen.version && faces.iter().any(|it| it.seen.version == version);
            record.choices.retain(|choice| is_other(choice.version));
            let barriers = self.view().barriers(face.place.parent);
            record.choices.push(Choice { version: seen.version, entry: entry.id, barriers });
            self.store(seen.object, record);
        }
    }

    /// The chosen files that this command has found to be forgotten.
    pub fn take_forsaken(&mut self) -> Vec<Forsaken> {
        let mut files = std::mem::take(&mut self.touched.forsaken);
        files.retain(|it| {
            it.entry().origin.site == self.view().site() && self.view().branch_of(it.face.seen).is_none()
        });
        files.sort_by_key(|it| it.face.seen);
        files.dedup_by_key(|it| it.face.seen);
        files
    }

    /// Logs each of `files` as a new one, where it was shown.
    pub fn save_forsaken(&mut self, files: Vec<Forsaken>, journal: &mut dyn Journal) {
        for Forsaken { face, choice } in files {
            let mut record = self.view().record(face.seen.object);
            record.choices.retain(|other| *other != choice);
            self.store(face.seen.object, record);
            // A lock may keep the old file in sight for a while, with its number.
            let face = Face { ino: self.header.next_ino(), ..face };
            self.save_again(Rescued(vec![(choice.barriers, face)]), journal);
        }
    }
}
