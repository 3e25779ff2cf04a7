//! Finds the incoming archive that a deleted file may have been packed into. That then counts as its [revision](super::revisions).
//!
//! **This is a guess by names, and a wrong one only shows a delete late.** `git gc`, `gzip`, `zip -m` and `tar --remove-files` all save
//! an archive and then delete what is in it. A site that showed the deletes first would have that work nowhere.

use hawser_model::{Lamport, Name, ObjectId, SiteId};
use hawser_rules::{Branch, Dismissal};

use super::newcomers::{Family, Newcomer};
use super::record::Record;
use super::revisions::WITHIN_S;
use crate::storage::{Key, Table};
use crate::{DraftId, View};

/// What follows the last dot in an archive's name, or else is all of it. Git reads no pack without its `idx`,
/// nor Subversion without its `manifest`.
const ENDINGS: &str =
    "7z bz2 cab cpio gz idx lz lz4 lzma manifest pack packed-refs rar tar tbz2 tgz txz xz z zip zst";

/// So many drafts' numbers before a delete are searched for archives.
const MAX_LINGERING: u64 = 512;

fn is_archive(branch: &&Branch) -> bool {
    is_archive_name(&branch.place.name)
}

fn is_archive_name(name: &Name) -> bool {
    let ending = name.as_bytes().rsplit(|byte| *byte == b'.').next().unwrap_or_default();
    ENDINGS.split(' ').any(|known| known.as_bytes().eq_ignore_ascii_case(ending))
}

impl Newcomer {
    /// The entry for another site's archive that has just come to be incoming. It need not be new, since files can be added to one.
    pub fn of_archive(here: SiteId, id: ObjectId, old: &Record, new: &Record) -> Option<Self> {
        let saver = |record: &Record| record.incoming().find(is_archive).map(|it| it.head.by);
        let family = Family::of_archives(saver(new).filter(|by| by.site != here)?);
        (saver(old).map(Family::of_archives) != Some(family)).then_some(Self { id, families: [family; 2] })
    }
}

/// An archive whose newest bytes are on their way.
pub(super) struct Archive {
    pub id: ObjectId,
    /// No delete before this entry can be owed to those bytes.
    came_at: Lamport,
    saved_s: i64,
}

impl Archive {
    /// Whether it was saved shortly before `delete`, and nothing as late has landed.
    pub fn may_explain(&self, delete: &Dismissal) -> bool {
        self.came_at <= delete.lamport && self.saved_s >= delete.by.seconds.saturating_sub(WITHIN_S)
    }
}

impl View<'_> {
    /// The drafts in which a user finished archives just before the one that has a `delete`. They must reach the log first.
    pub(crate) fn archives_in_drafts(&self, uid: u32, delete: DraftId) -> Vec<DraftId> {
        let is_finished = |id: &ObjectId| {
            let mut slots = self.record(*id).sketch.into_iter().flat_map(|sketch| sketch.slots);
            slots
                .any(|slot| slot.hold.is_none() && slot.now.is_some_and(|it| is_archive_name(&it.place.name)))
        };
        let is_meant = |id: &DraftId| {
            self.draft(*id).is_some_and(|draft| {
                (draft.uid == uid && draft.timer.is_some() && !draft.is_in_doubt && draft.dated.is_none())
                    && draft.objects.iter().any(is_finished)
                    && !draft.objects.iter().any(|id| self.record(*id).is_masking(*id))
            })
        };
        let from = Key::new().number(delete.0.saturating_sub(MAX_LINGERING));
        let ids = self
            .rows
            .scan(Table::Drafts, &[], from.as_ref())
            .map(|(key, _)| DraftId(Key::split_number(&key).0));
        ids.take_while(|id| *id < delete).filter(is_meant).collect()
    }

    pub(super) fn incoming_archive(&self, id: ObjectId) -> Option<Archive> {
        let record = self.decoded(id);
        let Branch { arrival, head, .. } = record.incoming().find(is_archive)?;
        let landed = record.landed_versions().map(|(here, _)| here.version.lamport);
        let came_at = landed.fold(arrival.lamport, Ord::max).min(head.lamport);
        Some(Archive { id, came_at, saved_s: arrival.by.seconds.max(head.by.seconds) })
    }
}
