//! What both ends of a link remember of the entries that it has carried, to code the next against.

use std::collections::HashMap;

use hawser_model::{Attrs, ObjectId, Origin, Sealed, Seen, Time, VersionId};
use serde::{Deserialize, Serialize};

/// The lists below start again when they reach these lengths, at both ends alike.
const MAX_ORIGINS: usize = 1 << 10;
const MAX_OBJECTS: usize = 1 << 15;
/// What a link without a backlog remembers. It fills a table of 2,048 to below its limit.
const FEW_OBJECTS: usize = 1500;

#[derive(Default)]
pub(super) struct Recent {
    /// Each with the serial of the last version that it made.
    origins: Vec<(Origin, u64)>,
    /// The version of each object that was last made or named.
    versions: HashMap<ObjectId, VersionId>,
    pub object: Option<ObjectId>,
    pub lamport: u64,
    pub sealed: Sealed,
    pub term: hawser_replica::Term,
    pub wall_seconds: i64,
    pub mtime: Time,
    pub attrs: Attrs,
}

/// How an operation's object and version are sent.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Naming {
    /// The object of the previous operation, at the version expected.
    Again,
    /// An object, at the version expected.
    Object,
    /// An object and a version.
    Both,
}

/// The kinds of [`hawser_model::Action`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Verb {
    Create,
    Write,
    Move,
    Delete,
    /// Sent as it is.
    Other,
}

impl Recent {
    pub fn position(&self, origin: Origin) -> Option<usize> {
        self.origins.iter().position(|(known, _)| *known == origin)
    }

    pub fn origin(&self, position: usize) -> Option<Origin> {
        self.origins.get(position).map(|(origin, _)| *origin)
    }

    pub fn add_origin(&mut self, origin: Origin) {
        if self.origins.len() == MAX_ORIGINS {
            self.origins.clear();
        }
        self.origins.push((origin, 0));
    }

    /// The serial that an origin's versions are coded against. New versions are close to it.
    pub fn serial(&self, origin: Origin) -> u64 {
        self.position(origin).map_or(0, |position| self.origins[position].1)
    }

    /// The version that an operation on `object` most likely names.
    pub fn expected(&self, object: ObjectId) -> VersionId {
        self.versions.get(&object).copied().unwrap_or(object.0)
    }

    pub fn has_many_versions(&self) -> bool {
        self.versions.len() > FEW_OBJECTS
    }

    /// Both ends must do this before the same message.
    pub fn forget_versions(&mut self) {
        self.versions = HashMap::new();
    }

    pub fn note(&mut self, seen: Seen, made: Option<Seen>) {
        if self.versions.len() == MAX_OBJECTS {
            self.versions.clear();
        }
        let Seen { object, version } = made.unwrap_or(seen);
        if version != self.expected(object) {
            self.versions.insert(object, version);
        }
        self.object = Some(object);
        if let Some(position) = made.and_then(|_| self.position(version.origin)) {
            self.origins[position].1 = version.serial;
        }
    }
}
