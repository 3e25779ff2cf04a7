//! One version of an object, as this site shows it.

use std::cmp::Reverse;

use hawser_model::{
    Added, Attrs, Body, DEFAULT_ACL, Keeper, Lamport, Name, ObjectId, Place, Seen, Time, VersionId, codec,
};
use hawser_rules::{Arrival, Note, Object, OldVersion, Stamp};
use serde::{Deserialize, Serialize};

use crate::local::layers::may_be_part_of_layer;
use crate::{Ino, LogNote};

/// The timestamp of whatever is still a draft: later than any entry, until it is sealed.
pub(crate) const DRAFT: Lamport = Lamport(u64::MAX);

/// A version together with the place and attributes of its branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Face {
    pub seen: Seen,
    /// The first version of its branch, which tells its conflict name from others.
    pub line: VersionId,
    pub ino: Ino,
    pub place: Place,
    pub arrival: Arrival,
    /// The latest claim holds a name. Zero if it has made none since it arrived.
    pub claim: Lamport,
    /// See [`hawser_rules::Version::apart`].
    pub apart: bool,
    /// The timestamp of its version's entry.
    pub saved_at: Lamport,
    pub pinned_from: Option<Name>,
    pub body: Body,
    pub mtime: Time,
    pub attrs: Attrs,
    pub author: Stamp,
    /// Who removed this directory, which is shown only because something is in it.
    pub removed_by: Option<Stamp>,
    pub notes: Vec<Note>,
    /// See [`crate::Branch::keepers`].
    pub keepers: Vec<Keeper>,
    /// What it keeps [for a lock's sake](crate::shown::locked_names), and would lose by the log alone.
    pub kept: Option<Kept>,
    /// See [`hawser_model::Action::InLayer`].
    #[serde(with = "Added::<7147>")]
    pub layer: Option<Box<[u8; 16]>>,
}

/// See [`Face::kept`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Kept {
    /// Its inode number: it merges with no file that is not kept likewise.
    Number,
    /// That, and its name, even against a directory.
    Name,
    /// That, even against a file that keeps its name likewise: its program has gone, and may have left a log there.
    BesideLog,
}

impl Face {
    pub fn new(id: ObjectId, object: &Object, found: &OldVersion, ino: Ino) -> Self {
        let (branch, version) = (&object.branches[found.branch], &found.version);
        let touched = branch.late_touch.filter(|(touched, _)| *touched == version.id);
        Self {
            seen: Seen { object: id, version: version.id },
            line: branch.fork.map_or(id.0, |(first, _)| first),
            ino,
            place: branch.place.clone(),
            arrival: branch.arrival,
            claim: if version.claim >= branch.arrival.lamport { version.claim } else { Lamport(0) },
            apart: version.apart,
            saved_at: version.lamport,
            pinned_from: branch.pinned_from.clone(),
            body: version.body.clone(),
            mtime: touched.map_or(version.mtime, |(_, mtime)| mtime),
            attrs: object.attrs_of(found),
            author: version.by,
            removed_by: branch.removal().map(|removal| removal.by),
            notes: branch.notes.clone(),
            keepers: branch.keepers.clone(),
            kept: None,
            layer: version.layer.clone(),
        }
    }

    pub fn is_directory(&self) -> bool {
        self.body.is_directory()
    }

    /// If it is a database's log or journal, and names its version.
    pub fn log_note(&self) -> Option<LogNote> {
        LogNote::on(&self.body, &self.attrs)
    }

    /// Whose copy it is, if it is one: who last saved it or put it in its place.
    pub fn label(&self) -> Stamp {
        if self.saved_at > self.arrival.lamport { self.author } else { self.arrival.by }
    }

    /// Whether it has come under void keys, and so gives way to all others that want its place.
    pub fn yields(&self) -> bool {
        self.arrival.yields && self.claim == Lamport(0)
    }

    /// Sorts the faces that want one place, the best entitled first.
    pub fn precedence(&self) -> impl Ord + use<> {
        let kept = self.kept.filter(|kept| *kept >= Kept::Name);
        let yields = self.yields();
        (Reverse(kept), yields, !self.is_directory(), Reverse(self.claim), self.arrival.rank(), self.seen)
    }

    /// Whether the two would get the same name wherever they met a rival: the real one, or a conflict name.
    pub fn ranks_like(&self, other: &Self) -> bool {
        (self.kept, self.claim, self.arrival, self.line)
            == (other.kept, other.claim, other.arrival, other.line)
    }

    /// Takes the timestamps that sealing has given to a draft.
    pub fn date_as(&mut self, sealed: &Self) {
        if self.seen == sealed.seen && self.saved_at == DRAFT {
            self.saved_at = sealed.saved_at;
            self.claim = self.claim.min(sealed.saved_at);
        }
        if (self.seen, &self.place) == (sealed.seen, &sealed.place) && self.arrival.lamport == DRAFT {
            self.arrival = sealed.arrival;
        }
    }

    /// Whether the two, wanting one place, show as one thing.
    ///
    /// Namesakes in `Quarantine/` have come from different places, whose rights may have kept their people apart.
    pub fn merges_with(&self, other: &Self) -> bool {
        self.body == other.body
            && self.place.parent != ObjectId::QUARANTINE
            && self.attrs.admits_the_same(&other.attrs)
            && self.attrs.xattrs.get(DEFAULT_ACL) == other.attrs.xattrs.get(DEFAULT_ACL)
            && self.kept == other.kept
            && self.layer == other.layer
            && (self.layer.is_some() || self.keeps_company_with(other))
    }

    /// Whether it was saved together with the other parts of a shapefile.
    pub fn is_in_layer(&self) -> bool {
        (self.apart || self.layer.is_some()) && may_be_part_of_layer(&self.place.name)
    }

    fn keeps_company_with(&self, other: &Self) -> bool {
        // Two sites may give their entries the same timestamp.
        self.company() == other.company() && (!self.apart || self.author.site == other.author.site)
    }

    /// The save whose versions alone it merges with, if it is kept apart.
    fn company(&self) -> Option<Lamport> {
        self.apart.then_some(self.saved_at)
    }

    /// Whether a program could tell them apart, inode numbers aside.
    pub fn looks_like(&self, other: &Self) -> bool {
        (&self.place, &self.body, self.mtime, &self.attrs)
            == (&other.place, &other.body, other.mtime, &other.attrs)
    }

    /// Whether it has a conflict record of its own. Clashes of names are derived instead.
    pub fn is_noted(&self) -> bool {
        !self.notes.is_empty() || self.pinned_from.is_some() || self.removed_by.is_some()
    }

    /// That, or it is a log, which has one while it is [beside no database](crate::view::logs).
    pub fn may_have_record(&self) -> bool {
        self.is_noted() || self.log_note().is_some()
    }

    /// Its term in the tree's digest. The arrival is in it because it decides who keeps a name.
    pub fn hash(&self) -> u128 {
        let shown = (
            self.seen.object,
            self.line,
            (&self.place, &self.pinned_from),
            (&self.arrival, self.claim, self.company(), self.label()),
            &self.body,
            self.mtime,
            &self.attrs,
        );
        let hash = blake3::hash(&codec::encode(&shown));
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}
