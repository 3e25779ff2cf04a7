//! Files that somebody here has moved, or kept in place of another, although the fleet has forgotten them.
//!
//! A move or a `Keep` undoes a delete that its author had not seen. But a site that is restored from an old backup
//! shows files of which nothing is left to bring back, and whatever gave way to such a file is deleted all the same.
//! Only this site has the bytes, so it saves them again as a new file, in the command that would drop them.
//! Superseded nodes take nothing in, so they are told what is [`Forgotten`] as they deliver their entries.

use std::collections::HashSet;

use hawser_model::{Action, Barriers, Entry, EntryId, ObjectId, Op, Seen, VersionId};
use serde::{Deserialize, Serialize};

use crate::shown::face::Face;
use crate::shown::record::Record;
use crate::{Journal, Rescued, Tree, View};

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

/// A version that another site has chosen, and that this one no longer knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forgotten {
    seen: Seen,
    /// The first version of each branch that the file still has. The choice applies to the one that it was on.
    living: Vec<VersionId>,
}

fn is_choice(op: &&Op) -> bool {
    matches!(op.action, Action::Keep | Action::Move { pin: false, .. })
}

impl View<'_> {
    /// What `ops`, which have yet to be applied, would choose in vain.
    pub fn forgotten_among(&self, ops: &[&Op]) -> Vec<Forgotten> {
        let made: HashSet<Seen> = ops.iter().filter_map(|op| op.made()).collect();
        let chosen = ops.iter().copied().filter(is_choice).map(|op| op.seen);
        let forgotten = |seen: Seen| {
            let branches = self.object(seen.object).into_iter().flat_map(|object| object.branches);
            let living = branches.filter(|branch| branch.removal().is_none());
            Forgotten {
                seen,
                living: living.map(|it| it.fork.map_or(seen.object.0, |(first, _)| first)).collect(),
            }
        };
        chosen.filter(|seen| !made.contains(seen) && self.branch_of(*seen).is_none()).map(forgotten).collect()
    }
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
        for seen in entry.ops.iter().filter(is_choice).map(|op| op.seen) {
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
            record.end_withdrawal(seen.version);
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

    /// Saves again those of `versions` that were chosen here and are still shown. A second time it does nothing.
    pub fn save_forgotten(&mut self, versions: &[Forgotten], journal: &mut dyn Journal) {
        for Forgotten { seen, living } in versions {
            let record = self.view().record(seen.object);
            let choice = record.choices.iter().find(|choice| choice.version == seen.version).cloned();
            let face = record.sealed_faces(seen.object).into_iter().find(|face| face.seen == *seen);
            if let Some((face, choice)) = face.filter(|face| !living.contains(&face.line)).zip(choice) {
                self.save_forsaken(vec![Forsaken { face, choice }], journal);
            }
        }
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
