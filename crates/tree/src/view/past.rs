//! The bytes of old versions and deleted files, which a node keeps while it has room.

use std::collections::HashMap;

use hawser_model::{Content, ObjectId};
use hawser_rules::OldVersion;

use super::{Need, View};
use crate::storage::{Key, Table, decode_row};

/// A version that has been superseded or deleted, and is not yet forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Past {
    /// Its bytes, which this site may never have had.
    pub content: Content,
    /// When it was superseded or deleted, in seconds since 1970, by the clock of the site that did that.
    pub ended: i64,
}

impl View<'_> {
    /// Like [`Self::retained`], and with each object's past.
    pub fn retained_and_past(
        &self,
        after: Option<ObjectId>,
    ) -> impl Iterator<Item = (ObjectId, Vec<(Content, Need)>, Vec<Past>)> {
        // Most objects have no old version, so one scan of those costs far less than a seek for each.
        let old = self.scan_after(Table::Versions, after);
        let mut old =
            old.map(|(id, value)| (id, decode_row::<OldVersion>(Table::Versions, &value))).peekable();
        self.records(after).map(move |(id, record)| {
            let mut versions = Vec::new();
            while let Some((of, row)) = old.next_if(|(of, _)| Key::of(*of).as_ref() <= Key::of(id).as_ref()) {
                versions.extend((of == id).then_some(row));
            }
            let branches = record.object.as_ref().map_or(&[][..], |object| &object.branches);
            versions.extend(
                record.object.iter().flat_map(|object| (0..branches.len()).map(|at| object.head(at))),
            );

            let saved = |row: &OldVersion| ((row.branch, row.version.depth), row.version.by.seconds);
            let saved: HashMap<_, _> = versions.iter().map(saved).collect();
            let past = versions.iter().filter_map(|OldVersion { branch, version, .. }| {
                let line = branches.get(*branch);
                let deleted = line.and_then(|line| line.dismissed.as_ref());
                let deleted = deleted.filter(|dismissal| dismissal.depth >= version.depth);
                let is_head = line.is_some_and(|line| line.head.id == version.id);
                let ended = saved.get(&(*branch, version.depth + 1)).copied();
                let ended = ended.or(deleted.map(|dismissal| dismissal.by.seconds));
                let ended = ended.or((!is_head).then_some(version.by.seconds))?;
                Some(Past { content: version.body.bytes_apart()?, ended })
            });
            (id, self.needs(id, &record), past.collect())
        })
    }
}
