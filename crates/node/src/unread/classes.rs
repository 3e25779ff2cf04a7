//! Sorts lasting records into classes, so that a report need ask only about one of each.
//!
//! Invariant: a class is a hash of all that [`Finder::find`] lets the caller's rights depend on, apart from the folder. So a change to
//! the rules of [`Spot`] or of [`View::versions`] needs one here. A record that is named to a caller is always asked about by itself.

use std::collections::BTreeMap;

use hawser_model::{Attrs, ObjectId, codec};
use hawser_tree::{Filing, PastVersion, Standing, Unread, Version, View};
use serde::Serialize;

use super::finder::{Finder, path_in_history};
use crate::access::Caller;
use crate::history::Spot;
use crate::who::short_number;

/// With more versions at its path, a record is in a class of its own.
const MAX_VERSIONS: usize = 32;

/// The whole history of a path.
struct Outline {
    /// All of it that bears on rights.
    rights: Vec<u8>,
    versions: Vec<PastVersion>,
}

pub(crate) fn file_records(view: &View, records: &[Unread]) -> Vec<Option<Filing>> {
    let root = Caller::ROOT;
    let (mut finder, mut outlines) = (Finder::new(&root, view, &[]), BTreeMap::new());
    let file = |record: &Unread| {
        let (seen, path) = (record.version, path_in_history(view, record.version)?);
        let outline =
            outlines.entry(path.clone()).or_insert_with(|| Outline::of(view, &finder.reach(&path)?.spot));
        let body = view.find(&view.object(seen.object)?, seen)?.version.body;
        let class = match outline {
            Some(Outline { rights, versions }) => {
                let likeness = |it: &PastVersion| [it.version.id == seen.version, it.version.body == body];
                hash(&(&*rights, Vec::from_iter(versions.iter().map(likeness))))
            }
            None => hash(&seen),
        };
        let bytes = body.bytes_apart().map_or(0, |content| content.size);
        Some(Filing { path, class, bytes, tag: short_number(&seen.version) })
    };
    records.iter().map(file).collect()
}

impl Outline {
    /// `spot` is as root finds it. `None` if the history is long, or if a draft makes it differ from user to user.
    fn of(view: &View, spot: &Spot) -> Option<Self> {
        let shown = spot.shown.as_ref();
        let members = shown.and_then(|item| view.members_of(item.ino).ok()).unwrap_or_default();
        if members.iter().any(|(seen, _)| view.base_of_draft(*seen).is_some())
            || members.len() + spot.deleted.len() > MAX_VERSIONS
        {
            return None;
        }
        let (mut rights, mut versions) = (Vec::new(), Vec::<PastVersion>::new());
        rights.extend(codec::encode(&shown.map(|item| (item.body.kind(), item.attrs.access_hash()))));
        let deleted = spot.deleted.iter().map(|it| (it.seen, Some(it)));
        for (seen, remains) in members.iter().map(|(seen, _)| (*seen, None)).chain(deleted) {
            let remains = remains
                .map(|it| (it.by.uid, rights_of(&it.branch.head, &it.branch.attrs, it.branch.place.parent)));
            let mut line = Vec::new();
            for past in view.versions(seen, Caller::ROOT.as_reader()) {
                let standing = match past.standing {
                    Standing::Incoming => (0, 0),
                    Standing::Missing => (1, 0),
                    Standing::Current => (2, 0),
                    Standing::Superseded => (3, 0),
                    Standing::Deleted(by) => (4, by.uid),
                };
                let met_before = versions.iter().position(|it| it.version.id == past.version.id);
                line.push((standing, met_before, rights_of(&past.version, &past.attrs, past.parent)));
                versions.push(past);
                if versions.len() > MAX_VERSIONS {
                    return None;
                }
            }
            rights.extend(codec::encode(&(remains, view.branch_of(seen).map(|it| it.place.parent), line)));
        }
        Some(Self { rights, versions })
    }
}

fn rights_of(version: &Version, attrs: &Attrs, parent: ObjectId) -> impl Serialize + use<> {
    let barriers = [version.concealed_by.clone(), version.confined_to.clone()];
    (version.body.kind(), version.by.uid, version.holder(), barriers, attrs.access_hash(), parent)
}

fn hash(what: &impl Serialize) -> [u8; 16] {
    *blake3::hash(&codec::encode(what)).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
