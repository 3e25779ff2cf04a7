//! The lasting records of versions that were replaced or deleted unread.
//!
//! **A version is not forgotten while its record is open.** If its time comes meanwhile, the record notes that, and the primary
//! has it forgotten once the entry that closed the record is as old as the retention.

use hawser_model::{Content, VersionId};
use serde::{Deserialize, Serialize};

use crate::object::{Branch, Stamp, Version};
use crate::{Context, Outcome};

/// A branch with this many records gives up a closed one for each new one. Those only keep a version from being listed again.
const MAX_RECORDS: usize = 128;

/// See [`hawser_model::Action::Unread`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreadRecord {
    /// The version.
    pub version: VersionId,
    /// Its bytes, if it has any.
    pub content: Option<Content>,
    /// Who replaced or deleted it.
    pub by: Stamp,
    /// Nobody has settled or dismissed it.
    pub is_open: bool,
    /// But for this record the version would have been forgotten.
    pub is_overdue: bool,
}

impl Branch {
    /// The record of one of its versions, open or closed.
    pub fn unread_record(&self, version: VersionId) -> Option<&UnreadRecord> {
        self.unread.iter().find(|it| it.version == version)
    }

    /// Its open records, oldest first.
    pub fn open_unread(&self) -> impl Iterator<Item = &UnreadRecord> {
        self.unread.iter().filter(|it| it.is_open)
    }
}

/// A version gets one record, however many sites replace it. The last word on whether that is open holds.
pub(crate) fn open(branch: &mut Branch, version: &Version, context: &Context) -> Outcome {
    if let Some(record) = branch.unread.iter_mut().find(|it| it.version == version.id) {
        return if std::mem::replace(&mut record.is_open, true) {
            Outcome::AlreadyDone
        } else {
            Outcome::Applied
        };
    }
    let spent = branch.unread.iter().position(|it| !it.is_open && !it.is_overdue);
    if let Some(spent) = spent.filter(|_| branch.unread.len() >= MAX_RECORDS) {
        branch.unread.remove(spent);
    }
    let (version, content, by) = (version.id, version.body.bytes_apart(), context.arrival.by);
    branch.unread.push(UnreadRecord { version, content, by, is_open: true, is_overdue: false });
    Outcome::Applied
}

pub(crate) fn close(branch: &mut Branch, version: VersionId) -> Outcome {
    let Some(record) = branch.unread.iter_mut().find(|it| it.version == version && it.is_open) else {
        return Outcome::AlreadyDone;
    };
    record.is_open = false;
    Outcome::Applied
}

/// Call it when `version` is to be forgotten. Returns whether its record puts that off.
pub(crate) fn puts_off_forgetting(branch: &mut Branch, version: VersionId) -> bool {
    branch.unread.retain(|it| it.version != version || it.is_open);
    branch.unread.iter_mut().find(|it| it.version == version).map(|it| it.is_overdue = true).is_some()
}
