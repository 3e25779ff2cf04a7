//! The bytes of old versions and deleted files, and who saved and ended each.

use std::collections::HashMap;

use hawser_model::{Content, Lamport, ObjectId};
use hawser_rules::{Object, OldVersion, Stamp};
use serde::{Deserialize, Serialize};

use super::{Need, View};
use crate::shown::record::Record;
use crate::storage::{Key, Table, decode_row};

/// A version that has been superseded or deleted, and is not yet forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// Its bytes, which this site may never have had.
    pub content: Content,
    /// Who saved it.
    pub saved: Stamp,
    /// The timestamp of the entry that did so.
    pub saved_at: Lamport,
    /// Who saved over it, or else deleted it.
    pub ended: Stamp,
    /// The timestamp of the entry that did so.
    pub ended_at: Lamport,
    /// The user who has deleted its file, at this version or a later one.
    pub deleter: Option<u32>,
}

/// All the content that one object accounts for.
pub struct Holding {
    /// The object.
    pub object: ObjectId,
    /// See [`View::retained`].
    pub needs: Vec<(Content, Need)>,
    /// Its old and deleted versions.
    pub past: Vec<Past>,
    record: Record,
}

impl Holding {
    /// The versions that are shown, with their authors.
    pub fn shown(&self) -> impl Iterator<Item = (Content, Stamp)> {
        self.record.faces(self.object).into_iter().filter_map(|it| Some((it.body.bytes_apart()?, it.author)))
    }

    /// The versions that are on their way, with their authors.
    pub fn incoming(&self) -> impl Iterator<Item = (Content, Stamp)> {
        self.record.incoming().filter_map(|it| Some((it.head.body.bytes_apart()?, it.head.by)))
    }
}

impl View<'_> {
    /// Who saved the version that is shown, and when.
    pub fn saver_of(&self, ino: crate::Ino) -> Option<Stamp> {
        Some(self.thing(ino).ok()?.leader().author)
    }

    /// Like [`Self::retained`], and with each object's past.
    pub fn retained_and_past(
        &self,
        after: Option<ObjectId>,
    ) -> impl Iterator<Item = (ObjectId, Vec<(Content, Need)>, Vec<Past>)> {
        self.holdings(after).map(|it| (it.object, it.needs, it.past))
    }

    /// Every object after `after`.
    pub fn holdings(&self, after: Option<ObjectId>) -> impl Iterator<Item = Holding> {
        // Most objects have no old version, so one scan of those costs far less than a seek for each.
        let old = self.scan_after(Table::Versions, after);
        let mut old =
            old.map(|(id, value)| (id, decode_row::<OldVersion>(Table::Versions, &value))).peekable();
        self.records(after).map(move |(id, record)| {
            let mut versions = Vec::new();
            while let Some((of, row)) = old.next_if(|(of, _)| Key::of(*of).as_ref() <= Key::of(id).as_ref()) {
                versions.extend((of == id).then_some(row));
            }
            let past = past(record.object.as_ref(), versions);
            Holding { object: id, needs: self.needs(id, &record), past, record }
        })
    }
}

fn past(object: Option<&Object>, mut versions: Vec<OldVersion>) -> Vec<Past> {
    let branches = object.map_or(&[][..], |object| &object.branches);
    versions.extend(object.iter().flat_map(|object| (0..branches.len()).map(|at| object.head(at))));
    let saves = versions
        .iter()
        .map(|OldVersion { branch, version, .. }| ((*branch, version.depth), (version.by, version.lamport)));
    let saves: HashMap<_, _> = saves.collect();
    let past = versions.iter().filter_map(|OldVersion { branch, version, .. }| {
        let line = branches.get(*branch);
        let deleted = line.and_then(|line| line.dismissed).filter(|it| it.depth >= version.depth);
        let is_head = line.is_some_and(|line| line.head.id == version.id);
        // Its time is over, and only another version's record keeps its file known.
        if is_head
            && deleted.is_some_and(|it| it.forgotten)
            && line.is_some_and(|it| it.unread_record(version.id).is_none())
        {
            return None;
        }
        let end = saves.get(&(*branch, version.depth + 1)).copied();
        let end = end.or(deleted.map(|it| (it.by, it.lamport)));
        let (ended, ended_at) = end.or((!is_head).then_some((version.by, version.lamport)))?;
        let deleter = deleted.filter(|it| !it.absorbed).map(|it| it.by.uid);
        Some(Past {
            content: version.body.bytes_apart()?,
            saved: version.by,
            saved_at: version.lamport,
            ended,
            ended_at,
            deleter,
        })
    });
    past.collect()
}
