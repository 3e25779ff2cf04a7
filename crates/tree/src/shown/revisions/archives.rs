//! Finds the incoming archive that a deleted file may have been packed into. That then counts as its [revision](super).
//!
//! **A delete waits only for bytes that its own user saved at its own site, so a wrong guess hides nobody else's work.** `git gc`, `gzip`,
//! `zip -m` and `tar --remove-files` all save an archive and then delete what is in it. A site that showed the deletes first would
//! have that work nowhere.

use hawser_model::{Lamport, Name, ObjectId, SiteId};
use hawser_rules::{Branch, Dismissal, Stamp};

use super::WITHIN_S;
use crate::shown::face::Face;
use crate::shown::newcomers::{Family, Newcomer};
use crate::shown::record::Record;
use crate::storage::{Key, Table};
use crate::{DraftId, View};

/// What follows the last dot in an archive's name, or else is all of it. Git reads no pack without its `idx`,
/// nor Subversion without its `manifest`.
const ENDINGS: &str =
    "7z bz2 cab cpio gz idx lz lz4 lzma manifest pack packed-refs rar tar tbz2 tgz txz xz z zip zst";

/// So many drafts' numbers before a delete are searched for archives.
const MAX_LINGERING: u64 = 512;

fn is_archive_name(name: &Name) -> bool {
    let ending = name.as_bytes().rsplit(|byte| *byte == b'.').next().unwrap_or_default();
    ENDINGS.split(' ').any(|known| known.as_bytes().eq_ignore_ascii_case(ending))
}

impl Record {
    /// The branch that is an archive whose newest bytes have not landed. It may have been deleted since.
    fn absent_archive(&self) -> Option<&Branch> {
        self.object.as_ref()?.branches.iter().find(|it| {
            it.head.body.bytes_apart().is_some()
                && !self.head_is_here(it)
                && !it.is_missing()
                && is_archive_name(&it.place.name)
        })
    }
}

impl Newcomer {
    /// The entry for another site's archive that has just come to lack its bytes. It need not be new, since files can be added to one.
    pub fn of_archive(here: SiteId, id: ObjectId, old: &Record, new: &Record) -> Option<Self> {
        let saver = |record: &Record| record.absent_archive().map(|it| it.head.by);
        let family = Family::of_archives(saver(new).filter(|by| by.site != here)?);
        (saver(old).map(Family::of_archives) != Some(family)).then_some(Self { id, families: [family; 2] })
    }
}

/// An archive whose newest bytes have not landed.
pub(super) struct Archive {
    id: ObjectId,
    /// No delete before this entry can be owed to those bytes.
    came_at: Lamport,
    saved_s: i64,
    /// Its own delete, if it has been deleted.
    gone: Option<Dismissal>,
}

impl Archive {
    /// Whether it was saved shortly before `delete`, and nothing as late has landed.
    fn may_explain(&self, delete: &Dismissal) -> bool {
        self.came_at <= delete.lamport && self.saved_s >= delete.by.seconds.saturating_sub(WITHIN_S)
    }

    /// The one of `all` that `delete` waits for. An archive that has gone before it came may have been packed into a later one.
    pub fn awaited(all: &[Self], mut delete: Dismissal) -> Option<ObjectId> {
        loop {
            let meant = || all.iter().filter(|it| it.may_explain(&delete));
            if let Some(coming) = meant().find(|it| it.gone.is_none()) {
                return Some(coming.id);
            }
            delete = meant()
                .filter_map(|it| it.gone)
                .filter(|it| it.lamport > delete.lamport)
                .max_by_key(|it| it.lamport)?;
        }
    }
}

impl View<'_> {
    /// The drafts in which a user finished archives just before the one that has a `delete`. They must reach the log first.
    pub(crate) fn archives_in_drafts(&self, uid: u32, delete: DraftId) -> Vec<DraftId> {
        let is_meant = |id: &DraftId| {
            self.draft(*id).is_some_and(|draft| {
                let slots =
                    || draft.objects.iter().flat_map(|id| self.record(*id).sketch).flat_map(|it| it.slots);
                (draft.uid == uid && draft.timer.is_some() && !draft.is_in_doubt && draft.dated.is_none())
                    && slots().any(|it| {
                        it.hold.is_none() && it.now.is_some_and(|now| is_archive_name(&now.place.name))
                    })
                    && !slots().any(|it| it.is_renamed_to_backup())
                    && !draft.objects.iter().any(|id| self.record(*id).is_masking(*id))
            })
        };
        let from = Key::new().number(delete.0.saturating_sub(MAX_LINGERING));
        let rows = self.rows.scan(Table::Drafts, &[], from.as_ref());
        let ids = rows.map(|(key, _)| DraftId(Key::split_number(&key).0));
        ids.take_while(|id| *id < delete).filter(is_meant).collect()
    }

    /// Whether files may be waiting for `id` as their archive.
    pub(super) fn has_been_archive(&self, id: ObjectId) -> bool {
        let record = self.decoded(id);
        let branches = record.object.iter().flat_map(|object| &object.branches);
        let mut places =
            branches.flat_map(|it| it.former_places.iter().map(|it| &it.place).chain([&it.place]));
        places.any(|place| is_archive_name(&place.name))
    }

    /// There is none if somebody else has saved it since: those bytes may be at sea for weeks.
    pub(super) fn archive_of(&self, user: Stamp, id: ObjectId) -> Option<Archive> {
        let record = self.decoded(id);
        let branch @ Branch { arrival, head, .. } = record
            .absent_archive()
            .filter(|it| (it.head.by.site, it.head.by.uid) == (user.site, user.uid))?;
        let landed = record.landed_versions().map(|(here, _)| here.version.lamport);
        let came_at = landed.fold(arrival.lamport, Ord::max).min(head.lamport);
        Some(Archive {
            id,
            came_at,
            saved_s: arrival.by.seconds.max(head.by.seconds),
            gone: branch.removal(),
        })
    }

    /// Whether a deleted file was behind a barrier that has fallen since. Even its name would then tell too much.
    pub(super) fn is_exposed(&self, old: &Face) -> bool {
        self.branch_of(old.seen).is_some_and(|Branch { head, attrs, .. }| {
            !head.concealed_by.is_subset(&self.barriers_of_file(&attrs, old.place.parent))
        })
    }
}
