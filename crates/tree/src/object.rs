//! The replicated state of one file or directory.
//!
//! An object's versions form a tree: each is made from the one that its author saw. The first child
//! of a version, in log order, continues its *branch*; a later one starts a fork. Each branch is a
//! file in its own right, with a place and attributes. Only heads are kept here, so an object stays
//! small however often it is saved.

use std::mem::discriminant;

use hawser_model::{
    Attrs, Body, Csn, Genesis, Lamport, Name, ObjectId, Origin, Place, SiteId, Time, VersionId,
};
use serde::{Deserialize, Serialize};

/// One file with its forks, or one directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    /// In the order that they began. Never empty; a directory has exactly one.
    pub branches: Vec<Branch>,
}

/// One line of versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// For a fork, its first version and the one that this was made from.
    pub fork: Option<(VersionId, Position)>,
    /// Where it wants to be.
    pub place: Place,
    /// The operation that brought it there.
    pub arrival: Arrival,
    /// If it is a pinned conflict copy, the name that it wanted before.
    pub pinned_from: Option<Name>,
    /// Its attributes.
    pub attrs: Attrs,
    /// Its newest version.
    pub head: Version,
    /// While the head is not stored, the depth and id of the newest version before it that is.
    /// For a fork with no such version, the one that it forked from.
    pub fallback: Option<(u64, VersionId)>,
    /// How much of it has been deleted.
    pub dismissed: Option<Dismissal>,
    /// A modification time set on a superseded version, by a site that still showed it.
    pub late_touch: Option<(VersionId, Time)>,
    /// What was not applied to it as asked.
    pub notes: Vec<Note>,
    /// The sites that have said that they lack the head's bytes.
    pub doubts: Vec<Doubt>,
}

/// One site's word that it lacks a version whose author has lost it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// The site.
    pub site: SiteId,
    /// The depth of the newest version that it has of the same branch.
    pub has: Option<u64>,
}

/// One saved state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// Its id.
    pub id: VersionId,
    /// How many versions it descends from.
    pub depth: u64,
    /// Its content.
    pub body: Body,
    /// Its modification time.
    pub mtime: Time,
    /// Who saved it.
    pub by: Stamp,
    /// The timestamp of its entry, which any entry that names it must exceed.
    pub lamport: Lamport,
    /// When it, or the latest of its ancestors to do so, claimed its name. Zero if none has.
    pub claim: Lamport,
    /// It merges only with versions that were saved with it.
    pub apart: bool,
    /// The primary holds its bytes, or it has none.
    pub stored: bool,
    /// Perhaps no site holds its bytes any more.
    pub dropped: bool,
}

/// A version, and the branch that it is on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldVersion {
    /// An index into [`Object::branches`].
    pub branch: usize,
    /// The version.
    pub version: Version,
}

/// Where a version lies among its object's versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// An index into [`Object::branches`].
    pub branch: usize,
    /// See [`Version::depth`].
    pub depth: u64,
}

/// Who did something, where and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The site.
    pub site: SiteId,
    /// The user.
    pub uid: u32,
    /// That site's clock, in seconds since 1970.
    pub seconds: i64,
}

/// An operation's position in the order that a site shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// Its entry's CSN, if it has one.
    pub csn: Option<Csn>,
    /// Its entry's timestamp.
    pub lamport: Lamport,
    /// Its entry's origin.
    pub origin: Origin,
    /// Its position in its entry.
    pub index: u64,
    /// Its author.
    pub by: Stamp,
}

/// A delete removes only what its author saw: the versions of a branch up to some depth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dismissal {
    /// The depth of the newest version deleted.
    pub depth: u64,
    /// Who deleted it.
    pub by: Stamp,
    /// The branch is to go, as soon as all later ones have.
    pub forgotten: bool,
    /// Nobody asked for a delete: see [`hawser_model::Action::Absorb`].
    pub absorbed: bool,
}

/// The replicated record of something that was not applied as asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// What happened.
    pub kind: NoteKind,
    /// Who asked.
    pub by: Stamp,
}

/// What was not applied as asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoteKind {
    /// A delete lost to an edit.
    DeleteMetEdit,
    /// A delete lost to a move.
    DeleteMetMove,
    /// A directory's removal lost to something that its remover had not seen in it.
    DeleteMetContents,
    /// A move to this place lost to another move.
    MoveMetMove(Place),
    /// A move to this place would have put a directory inside itself.
    MoveMetCycle(Place),
    /// A save was lost with its site's disks, and an earlier version was put back.
    Lost,
    /// A save named a file that had been forgotten.
    Recovered,
}

impl Object {
    /// The root directory, before any entry.
    pub fn root(genesis: &Genesis) -> Self {
        let (uid, gid) = genesis.root_owner;
        let by = Stamp { site: genesis.primary.id, uid, seconds: 0 };
        let id = ObjectId::ROOT.0;
        let place = Place { parent: ObjectId::ROOT, name: Name::new("root").expect("a valid name") };
        let arrival = Arrival { csn: Some(Csn(0)), lamport: Lamport(0), origin: id.origin, index: 0, by };
        let head = Version {
            id,
            depth: 0,
            body: Body::Directory,
            mtime: Time(0),
            by,
            lamport: Lamport(0),
            claim: Lamport(0),
            apart: false,
            stored: true,
            dropped: false,
        };
        Self { branches: vec![Branch::new(place, arrival, Attrs::new(0o755, uid, gid), head)] }
    }

    /// The branch that the object began with.
    pub fn trunk(&self) -> &Branch {
        &self.branches[0]
    }

    /// Whether it has been saved at two sites at once.
    pub fn has_forked(&self) -> bool {
        self.branches.len() > 1
    }

    /// Whether this is a directory.
    pub fn is_directory(&self) -> bool {
        self.trunk().head.body.is_directory()
    }

    /// Finds `version` among the heads, or else among the superseded versions through `look_up`.
    ///
    /// The committed and the shown state of an object share one table of superseded versions. The
    /// shown state only ever extends the committed one, so a row counts if it lies below a head.
    pub fn find(
        &self,
        version: VersionId,
        look_up: impl FnOnce() -> Option<OldVersion>,
    ) -> Option<OldVersion> {
        match self.branches.iter().position(|branch| branch.head.id == version) {
            Some(branch) => Some(OldVersion { branch, version: self.branches[branch].head.clone() }),
            None => look_up().filter(|old| self.has_superseded(old)),
        }
    }

    /// Whether a row of that table counts for this state.
    pub fn has_superseded(&self, old: &OldVersion) -> bool {
        self.branches.get(old.branch).is_some_and(|branch| old.version.depth < branch.head.depth)
    }

    /// Whether the version at `later` is the one at `earlier`, or was made from it.
    pub fn descends(&self, mut later: Position, earlier: Position) -> bool {
        while later.branch != earlier.branch {
            match self.branches[later.branch].fork {
                Some((_, from)) => later = from,
                None => return false,
            }
        }
        later.depth >= earlier.depth
    }

    /// Whether somebody deleted this version, or one made from it.
    pub fn is_dismissed(&self, version: Position) -> bool {
        self.branches.iter().enumerate().any(|(branch, Branch { dismissed, .. })| {
            dismissed
                .is_some_and(|Dismissal { depth, .. }| self.descends(Position { branch, depth }, version))
        })
    }

    /// Notes that a tentative entry has been committed with the effect that it already had.
    pub fn mark_committed(&mut self, entry: &Arrival) {
        for Branch { arrival, .. } in &mut self.branches {
            if (arrival.lamport, arrival.origin) == (entry.lamport, entry.origin) {
                arrival.csn = entry.csn;
            }
        }
    }
}

impl Branch {
    pub(crate) fn new(place: Place, arrival: Arrival, attrs: Attrs, head: Version) -> Self {
        let notes = Vec::new();
        Self {
            fork: None,
            place,
            arrival,
            pinned_from: None,
            attrs,
            head,
            fallback: None,
            dismissed: None,
            late_touch: None,
            notes,
            doubts: Vec::new(),
        }
    }

    /// The delete that covers the whole branch, if there is one.
    pub fn removal(&self) -> Option<Dismissal> {
        self.dismissed.filter(|dismissal| dismissal.depth == self.head.depth)
    }

    /// That delete, if somebody asked for it. Only then does a move undo it, or its undoing leave a record.
    pub(crate) fn deletion(&self) -> Option<Dismissal> {
        self.removal().filter(|removal| !removal.absorbed)
    }

    /// A site that goes on working against a lost conflict updates its one record, rather than adding more.
    pub(crate) fn note(&mut self, kind: NoteKind, by: Stamp) {
        let same_kind = |other: &NoteKind| discriminant(other) == discriminant(&kind);
        self.notes.retain(|note| note.by.site != by.site || !same_kind(&note.kind));
        self.notes.push(Note { kind, by });
    }
}

impl Dismissal {
    pub(crate) fn new(depth: u64, by: Stamp) -> Self {
        Self { depth, by, forgotten: false, absorbed: false }
    }
}

impl OldVersion {
    /// Where it lies.
    pub fn position(&self) -> Position {
        Position { branch: self.branch, depth: self.version.depth }
    }
}

impl Arrival {
    /// Sorts committed operations by CSN, and tentative ones after them by timestamp.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.csn.is_none(), self.csn, self.lamport, self.origin, self.index)
    }
}

impl Stamp {
    /// When.
    pub fn time(&self) -> Time {
        Time::from_parts(self.seconds, 0)
    }
}
