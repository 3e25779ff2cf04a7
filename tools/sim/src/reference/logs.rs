//! Where a database's log shows: beside a version that its note names, and beside no other.

use hawser_model::{Attrs, Body, Name, NameRules, VersionId, codec};

use super::Reference;

pub(super) const NOTE: &[u8] = b"hawser.log-of";

/// What a file's note says of the name that it wants. The earlier have the better claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    AtHome,
    Unknown,
    /// It belongs to this conflict copy.
    Follows(VersionId),
    Astray,
}

impl Standing {
    pub fn rank(self) -> u8 {
        match self {
            Self::AtHome => 1,
            Self::Unknown => 2,
            Self::Follows(_) | Self::Astray => 3,
        }
    }

    pub fn is_away(self) -> bool {
        matches!(self, Self::Follows(_) | Self::Astray)
    }
}

/// The name of the database that a file of this name would be the log of.
pub fn database_of(log: &Name) -> Option<Name> {
    let stem = |suffix: &str| log.as_bytes().strip_suffix(suffix.as_bytes());
    Name::new(stem("-wal").or(stem("-journal"))?).ok()
}

fn hash(body: &Body) -> Vec<u8> {
    blake3::hash(&codec::encode(body)).as_bytes()[..16].to_vec()
}

/// The hashes of the versions that a file names, unless it has no note, or has been written since.
fn named<'a>(log: &Body, attrs: &'a Attrs) -> Option<Vec<&'a [u8]>> {
    let mut hashes = attrs.xattrs.get(NOTE)?[1..].chunks(16);
    (hashes.next()? == hash(log)).then(|| hashes.collect())
}

impl Reference {
    /// For equal files that show as one. `placed` has the other things in its directory, each with whether it holds its name.
    pub(super) fn standing(
        &self,
        rules: NameRules,
        log: &[VersionId],
        placed: &[(VersionId, bool)],
    ) -> Standing {
        let named = log.iter().find_map(|id| named(&self.versions[id].body, &self.versions[id].attrs));
        let Some((named, database)) = named.zip(database_of(&self.line(log[0]).place.name)) else {
            return Standing::Unknown;
        };
        let body = |id: &VersionId| &self.versions[id].body;
        let is_named = |id: &VersionId| named.contains(&&hash(body(id))[..]);
        let is_database = |id: &VersionId| matches!(body(id), Body::File(it) if it.size % 512 == 0);
        let wants_it = |id: &VersionId| rules.same(&self.line(*id).place.name, &database);
        let holder =
            placed.iter().find(|(id, holds)| *holds && wants_it(id)).map(|it| it.0).filter(is_database);
        let is_copy = |(id, holds): &&(VersionId, bool)| match holds {
            true => self.line(*id).pinned_from.as_ref().is_some_and(|from| rules.same(from, &database)),
            false => wants_it(id),
        };
        let mut copies = Vec::from_iter(placed.iter().filter(is_copy).map(|it| it.0));
        copies.sort_by_key(|id| rules.key(self.line(*id).place.name.as_bytes()));
        match (holder, copies.into_iter().find(is_named)) {
            (Some(holder), _) if is_named(&holder) => Standing::AtHome,
            (_, Some(copy)) => Standing::Follows(copy),
            (Some(_), None) => Standing::Astray,
            (None, None) => Standing::Unknown,
        }
    }
}
