//! The open conflicts, for people to read.

use std::collections::{BTreeSet, HashMap};
use std::fmt;

use hawser_model::{Absence, Level, Name, Seen, SiteId, Time, codec};
use hawser_rules::{Stamp, Version};
use serde::{Deserialize, Serialize};

use super::findings::Finding;
use super::{Thing, View};
use crate::shown::face::Face;
use crate::{Ino, NoteKind};

/// Something that did not turn out as its author asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// What happened.
    pub kind: ConflictKind,
    /// The conflict copy if there is one, or else the thing concerned. For a missing version or a lost file, its directory.
    pub ino: Ino,
    /// The directory that it is in.
    pub dir: Ino,
    /// The name that was contested, or where the thing concerned now is.
    pub path: Vec<Name>,
    /// Where the conflict copy is.
    pub copy_path: Option<Vec<Name>>,
    /// Where a skipped move wanted to put it, or where what it replaced was put, if that directory is still shown.
    pub wanted: Option<Vec<Name>>,
    /// The site whose change gave way.
    pub site: SiteId,
    /// The user who made that change.
    pub uid: u32,
    /// When, by that site's clock.
    pub time: Time,
    /// The version that is [missing](View::is_missing), if that is the record. It ends by itself when the bytes come.
    pub missing: Option<Seen>,
}

/// Stands for a conflict for as long as neither of its versions or paths changes. A person types it as eight digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConflictId(pub u32);

impl ConflictId {
    /// `None` unless `text` is spelt as ids are printed.
    pub fn parse(text: &str) -> Option<Self> {
        u32::from_str_radix(text, 16).ok().map(Self).filter(|id| id.to_string() == text)
    }
}

impl fmt::Display for ConflictId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

/// What met what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ConflictKind {
    /// Two edits of one file. Both are kept.
    EditEdit,
    /// Two different things were given one name. Both are kept.
    SameName,
    /// A file was edited and deleted. It is kept.
    EditDelete,
    /// Something was moved and deleted. It is kept.
    MoveDelete,
    /// A directory was removed while another site put or changed something in it. It is kept.
    DirectoryKept,
    /// Something was moved to two places. The later move was skipped.
    MoveMove,
    /// A move would have put a directory inside itself, and was skipped.
    MoveCycle,
    /// No site within reach has the bytes of a save. An earlier version is shown, if there is one.
    LostSave,
    /// A site that was restored from an old backup saved a file which had been deleted and forgotten.
    Recovered,
    /// A file was moved or its attributes changed, while another site renamed it and put a new one in its
    /// place. The change went to the new one.
    ChangeReplace,
    /// One site settled a conflict by keeping this file, and another deleted it. It is kept.
    KeepDelete,
    /// Two sites gave an extended attribute or a stream different values. The thing has both.
    AttributeAttribute,
    /// A move over this file was skipped. It is kept.
    MoveReplace,
}

impl Conflict {
    /// Whether it is the record of a missing version, or of a file of which nothing is left.
    pub fn is_of_lost_file(&self) -> bool {
        self.ino == self.dir
    }
}

impl ConflictKind {
    /// The spelling that scripts rely on.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::EditEdit => "edit-edit",
            Self::SameName => "same-name",
            Self::EditDelete => "edit-delete",
            Self::MoveDelete => "move-delete",
            Self::KeepDelete => "keep-delete",
            Self::MoveReplace => "move-replace",
            Self::DirectoryKept => "directory-kept",
            Self::MoveMove => "move-move",
            Self::MoveCycle => "move-cycle",
            Self::LostSave => "lost-save",
            Self::Recovered => "recovered",
            Self::ChangeReplace => "change-replace",
            Self::AttributeAttribute => "attribute-attribute",
        }
    }
}

impl From<&NoteKind> for ConflictKind {
    fn from(note: &NoteKind) -> Self {
        match note {
            NoteKind::DeleteMetEdit => Self::EditDelete,
            NoteKind::DeleteMetMove => Self::MoveDelete,
            NoteKind::DeleteMetKeep => Self::KeepDelete,
            NoteKind::ReplaceMetMove => Self::MoveReplace,
            NoteKind::DeleteMetContents => Self::DirectoryKept,
            NoteKind::Lost | NoteKind::LostFile(_) => Self::LostSave,
            NoteKind::Recovered => Self::Recovered,
            NoteKind::ValueMetValue => Self::AttributeAttribute,
            NoteKind::ChangeMetReplace(_) => Self::ChangeReplace,
            NoteKind::MoveMetMove(_) => Self::MoveMove,
            NoteKind::MoveMetCycle(_) => Self::MoveCycle,
        }
    }
}

impl View<'_> {
    /// All open conflicts, by path. It reads every object in one, and the names in merged directories, so
    /// reports ask [`crate::KeptConflicts`] instead.
    pub fn conflicts(&self) -> Vec<Conflict> {
        let mut paths = HashMap::new();
        let describe = |finding: &Finding| {
            let path = || self.path(finding.at.dir).expect("what is shown has a path");
            self.describe(finding, paths.entry(finding.at.dir).or_insert_with(path))
        };
        let mut conflicts = Vec::from_iter(self.findings().iter().map(describe));
        conflicts.sort_by(|a, b| (&a.path, &a.copy_path).cmp(&(&b.path, &b.copy_path)));
        conflicts
    }

    /// Of a finding whose directory has the path `folder`.
    pub(crate) fn describe(&self, finding: &Finding, folder: &[Name]) -> Conflict {
        let wanted = finding.wanted.as_ref().and_then(|place| {
            Some([self.path(self.directory_of(place.parent)?.ino)?, vec![place.name.clone()]].concat())
        });
        Conflict { wanted, ..finding.in_folder(folder) }
    }

    /// The same at every site that shows the same versions at the same paths.
    pub fn conflict_id(&self, conflict: &Conflict) -> ConflictId {
        let version = |thing: Thing| (thing.leader().seen, thing.leader().body.clone());
        let holder = conflict.path.last().and_then(|name| self.looked_up(conflict.dir, name).ok());
        let versions = [self.thing(conflict.ino).ok(), holder].map(|thing| thing.map(version));
        // Another version can come to either path, and is then what the user has looked at.
        let what = (conflict.kind, conflict.site, versions, &conflict.path, &conflict.copy_path);
        let [a, b, c, d, ..] = *blake3::hash(&codec::encode(&what)).as_bytes();
        ConflictId(u32::from_be_bytes([a, b, c, d]))
    }

    /// Who wrote what a side of a conflict holds. Whoever saved it may only have kept it.
    pub fn writer_of(&self, ino: Ino) -> Option<Stamp> {
        let thing = self.thing(ino).ok()?;
        let (face, name) = (thing.leader(), thing.original_name().unwrap_or(&thing.name));
        if thing.is_directory() || self.level() >= Level::NAMED_WRITERS {
            return Some(self.named_writer(face));
        }
        // No entry may say so yet. It is the first to have saved these bytes with this time, of those that are remembered.
        let dir = self.directory_of(face.place.parent)?;
        let sides = self.copies(&dir, name).into_iter().chain(self.thing_named(&dir, name));
        let deleted = dir.members.iter().flat_map(|member| self.remains(*member, Some(name)));
        let mut objects = BTreeSet::from([face.seen.object]);
        objects.extend(sides.flat_map(|side| side.faces).map(|face| face.seen.object));
        objects.extend(deleted.filter(|it| it.branch.head.body == face.body).map(|it| it.seen.object));

        let mut alike: Vec<Version> = Vec::new();
        for (id, object) in objects.into_iter().filter_map(|id| Some((id, self.object(id)?))) {
            let older = self.superseded(id).filter_map(|seen| self.find(&object, seen)).map(|it| it.version);
            let heads = object.branches.iter().map(|branch| branch.head.clone());
            alike.extend(heads.chain(older).filter(|it| it.body == face.body));
        }
        let saved_with = alike.iter().find(|it| it.id == face.seen.version).map_or(face.mtime, |it| it.mtime);
        let first = alike.iter().filter(|it| it.mtime == saved_with).min_by_key(|it| (it.lamport, it.id));
        Some(first.map_or(face.author, |it| it.by))
    }

    /// Whose work gave way. A copy is named after whoever last saved or placed it, who may have kept another's.
    pub fn author_of(&self, conflict: &Conflict) -> Stamp {
        let named = Stamp { site: conflict.site, uid: conflict.uid, seconds: conflict.time.parts().0 };
        let writer = conflict.copy_path.as_ref().and_then(|_| self.writer_of(conflict.ino));
        let was_kept = || writer != self.saver_of(conflict.ino);
        writer.filter(|_| conflict.kind == ConflictKind::EditEdit || was_kept()).unwrap_or(named)
    }

    /// Whether something is a conflict copy, has one, or has a conflict record.
    pub fn has_conflict(&self, ino: Ino) -> bool {
        let Ok(thing) = self.thing(ino) else { return false };
        let Face { place, seen, .. } = thing.leader();
        let record = self.record(seen.object);
        let mut forks = record.faces(seen.object).into_iter();
        thing.faces.iter().any(Face::is_noted)
            || thing.is_kept_away
            || thing.face_with_other_value().is_some()
            || record.missing().any(|it| it.absence == Some(Absence::Everywhere) && it.place == *place)
            || forks.any(|fork| fork.pinned_from.as_ref() == Some(&place.name))
            || ino != Ino::ROOT
                && self
                    .directory_of(place.parent)
                    .is_some_and(|dir| !self.copies(&dir, &place.name).is_empty())
    }
}
