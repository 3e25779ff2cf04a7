//! Word that somebody has a file open for editing. It is passed between sites, and never stored or logged.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Name, ObjectId, SiteId};

/// The most notices that one site gives at a time.
pub const MAX_NOTICES: usize = 8192;

/// A file, as every site knows it. It holds no name: a site finds that in its own tree, for those who may see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Document {
    /// Its object, which it shares with its conflict copies.
    pub object: ObjectId,
    /// Tells those apart.
    tag: [u8; 2],
}

impl Document {
    /// The file of `object` that is shown as `name`.
    pub fn new(object: ObjectId, name: &Name) -> Self {
        let [first, second, ..] = *blake3::hash(name.as_bytes()).as_bytes();
        Self { object, tag: [first, second] }
    }

    /// Those of `notices` that are about it.
    pub fn among(self, notices: &BTreeSet<Notice>) -> impl Iterator<Item = Notice> {
        let at = |end| Notice { document: self, uid: end, since: end };
        notices.range(at(0)..=at(u32::MAX)).copied()
    }
}

/// One user has one file open for editing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Notice {
    /// The file.
    pub document: Document,
    /// The user.
    pub uid: u32,
    /// In seconds after 1970, by the clock of that user's node.
    pub since: u32,
}

/// Each site's notices.
pub type Notices = BTreeMap<SiteId, BTreeSet<Notice>>;
