//! The replicated state of one file or directory.
//!
//! An object's versions form a tree: each is made from the one that its author saw. The first child
//! of a version, in log order, continues its *branch*; a later one starts a fork. Each branch is a
//! file in its own right, with a place and attributes. Only heads are kept here, so an object stays
//! small however often it is saved.

use std::mem::discriminant;
use std::ops::Range;

use hawser_model::bulky::Bulky;
use hawser_model::{
    Absence, Added, AttrChange, Attrs, Barriers, Body, Csn, EntryRef, Genesis, Keeper, Lamport, Name,
    ObjectId, Origin, Place, Privileges, Seen, SiteId, Time, VersionId,
};
use serde::{Deserialize, Serialize};

use crate::guarding::Guarding;
use crate::unread::UnreadRecord;

/// How many former places a branch remembers.
const MAX_FORMER_PLACES: usize = 4;

/// How many former spellings of its name a branch remembers.
const MAX_SPELLINGS: usize = 8;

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
    /// The last few places that a file has left. A site may go on showing it at one, until a fork has landed there.
    pub former_places: Vec<FormerPlace>,
    /// For a file that has been moved, until it is saved where it is now.
    pub trail: Option<Box<Trail>>,
    /// The attributes of its newest version.
    pub attrs: Attrs,
    /// Whoever began it, by a save on a version that had been forgotten with its owner.
    pub assumed_owner: Option<u32>,
    /// The changes of attributes that came for its older versions after they were superseded, in order.
    pub late_changes: Vec<LateChange>,
    /// The barriers that keep its work private.
    pub guarding: Guarding,
    /// Its newest version.
    pub head: Version,
    /// While the head is not stored, the depth and id of the newest version before it that is.
    /// For a fork with no such version, the one that it forked from.
    pub fallback: Option<(u64, VersionId)>,
    /// How much of it has been deleted.
    pub dismissed: Option<Dismissal>,
    /// The sites that have kept it while settling a conflict, each with the last time that it did.
    pub keepers: Vec<Keeper>,
    /// A modification time set on a superseded version, by a site that still showed it.
    pub late_touch: Option<(VersionId, Time)>,
    /// The last [`hawser_model::Action::SetAside`].
    pub aside: Option<Box<Aside>>,
    /// What was not applied to it as asked.
    pub notes: Vec<Note>,
    /// The sites that have said that they lack the head's bytes, by [`hawser_model::Action::Lack`].
    pub doubts: Vec<Doubt>,
    /// The most that has been said of the absence of the head's bytes, since the primary last had them.
    #[serde(with = "Added::<6203>")]
    pub absence: Option<Absence>,
    /// See [`hawser_model::Action::Heir`].
    #[serde(with = "Added::<7461>")]
    pub heir: Option<Box<ObjectId>>,
    /// See [`hawser_model::Action::RestoredAs`].
    #[serde(with = "Added::<6604>")]
    pub restored_as: Option<Box<ObjectId>>,
    /// How else its name has been [spelt](hawser_model::Action::Respell) since it came to its place, the latest last.
    #[serde(with = "Added::<6411>")]
    pub spellings: Vec<Name>,
    /// See [`hawser_model::Action::RenamedFrom`].
    #[serde(with = "Added::<6412>")]
    pub renamed_from: Option<Box<Seen>>,
    /// Of those of its versions that were replaced or deleted unread, oldest first.
    #[serde(with = "Added::<6401>")]
    pub unread: Vec<UnreadRecord>,
    /// Once it has been [entrusted](hawser_model::Action::Entrust), the privileges that its last save took away.
    #[serde(with = "Added::<7132>")]
    pub withheld: Option<Box<Privileges>>,
    /// The last [`hawser_model::Action::BackedUp`].
    #[serde(with = "Added::<5532>")]
    pub backup: Option<Box<Backup>>,
}

/// A version that was renamed to a backup's name, and goes on as a file of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    /// The version.
    pub of: VersionId,
    /// Its [`Attrs::access_hash`], as whoever renamed it saw that.
    pub access: [u8; 16],
    /// The directory in which they saw it.
    pub parent: ObjectId,
    /// That file.
    pub file: ObjectId,
}

/// A version that was renamed to make way for its successor, and goes on as a file of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aside {
    /// See [`Version::depth`].
    pub depth: u64,
    /// Where that file was put.
    pub to: Place,
    /// Who did it.
    pub by: Stamp,
}

/// What tells an edit that has only followed a move from one that was made after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    /// Where the file was last saved.
    pub from: Place,
    /// Whoever moved it from there had not seen its newest version: see `View::strays` in `hawser_tree`.
    pub has_strayed: bool,
}

/// A place that a branch has been moved from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerPlace {
    /// Where it was.
    pub place: Place,
    /// The depth of the branch's newest version then, and the timestamp of the entry that moved it.
    depth: u64,
    left_at: Lamport,
}

/// A change of attributes by a site that still showed a version which had been superseded elsewhere.
///
/// It is kept with the branch, because the rows of old versions are not rolled back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateChange {
    /// The depths of the versions that it is for.
    pub depths: Range<u64>,
    /// It is only for those of them that have this owner.
    pub owner: u32,
    /// What changed.
    pub changes: Bulky<Vec<AttrChange>>,
}

/// One site's word that it lacks a version whose author has lost it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// The site.
    pub site: SiteId,
    /// The depth of the newest version that it has of the same branch. That is the head's, if the bytes have come since.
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
    /// See [`hawser_model::Action::Conceal`].
    pub concealed_by: Barriers,
    /// See [`hawser_model::Action::Confine`].
    pub confined_to: Barriers,
    /// See [`hawser_model::Action::WrittenBy`].
    #[serde(with = "Added::<9417>")]
    pub written_by: Option<Box<Stamp>>,
    /// See [`hawser_model::Action::Lapsed`].
    #[serde(with = "Added::<9418>")]
    pub lapsed: bool,
    /// See [`hawser_model::Action::RepeatOf`].
    #[serde(with = "Added::<9420>")]
    pub repeat_of: Option<Box<ObjectId>>,
    /// See [`hawser_model::Action::InLayer`].
    #[serde(with = "Added::<7146>")]
    pub layer: Option<Box<[u8; 16]>>,
    /// The version that it was made from, if it only [carries](hawser_model::Action::SameAs) that one's bytes.
    #[serde(with = "Added::<5531>")]
    pub same_as: Option<Box<VersionId>>,
}

/// A version, and the branch that it is on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldVersion {
    /// An index into [`Object::branches`].
    pub branch: usize,
    /// The version.
    pub version: Version,
    /// Its attributes when it was superseded. [`Object::attrs_of`] has what they are now.
    pub attrs: Attrs,
    /// The directory that it was in then.
    pub parent: ObjectId,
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
    /// See [`hawser_model::Action::Yield`].
    #[serde(with = "Added::<7131>")]
    pub yields: bool,
}

/// A delete removes only what its author saw: the versions of a branch up to some depth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dismissal {
    /// The depth of the newest version deleted.
    pub depth: u64,
    /// Who deleted it.
    pub by: Stamp,
    /// The timestamp of their entry. Unlike the time in `by`, it never goes back.
    pub lamport: Lamport,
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
    /// A move or change of attributes may have been meant for the version that was set aside to this place.
    ChangeMetReplace(Place),
    /// A delete lost to a site that settled a conflict by keeping this side.
    DeleteMetKeep,
    /// A file of this name in this directory was lost with its site's disks, and had no earlier version.
    LostFile(Name),
    /// A value of an extended attribute met another, which became a copy.
    ValueMetValue,
    /// A move over this file was skipped, so its delete was undone.
    ReplaceMetMove,
}

impl Object {
    /// The root directory, before any entry.
    pub fn root(genesis: &Genesis) -> Self {
        let (uid, gid) = genesis.root_owner;
        let by = Stamp { site: genesis.primary.id, uid, seconds: 0 };
        let id = ObjectId::ROOT.0;
        let place = Place { parent: ObjectId::ROOT, name: Name::new("root").expect("a valid name") };
        let arrival = Arrival {
            csn: Some(Csn(0)),
            lamport: Lamport(0),
            origin: id.origin,
            index: 0,
            by,
            yields: false,
        };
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
            concealed_by: Barriers::new(),
            confined_to: Barriers::new(),
            written_by: None,
            lapsed: false,
            repeat_of: None,
            layer: None,
            same_as: None,
        };
        Self { branches: vec![Branch::new(place, arrival, Attrs::new(0o755, uid, gid), head)] }
    }

    /// A directory under the root that no entry creates. It counts as deleted, and so shows only while something is in it.
    pub fn on_demand(genesis: &Genesis, id: ObjectId, name: &str, mode: u16) -> Self {
        let mut object = Self::root(genesis);
        let branch = &mut object.branches[0];
        branch.place.name = Name::new(name).expect("a valid name");
        (branch.head.id, branch.attrs.mode) = (id.0, mode);
        branch.dismissed = Some(Dismissal::new(0, &branch.arrival));
        object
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
            Some(branch) => Some(self.head(branch)),
            None => look_up().filter(|old| self.has_superseded(old)),
        }
    }

    /// The newest version of a branch.
    pub fn head(&self, index: usize) -> OldVersion {
        let Branch { head, attrs, place, .. } = &self.branches[index];
        OldVersion { branch: index, version: head.clone(), attrs: attrs.clone(), parent: place.parent }
    }

    /// The attributes of a version. Each has its own, so that saving over a file gives no right to its past.
    pub fn attrs_of(&self, found: &OldVersion) -> Attrs {
        let mut attrs = found.attrs.clone();
        for late in &self.branches[found.branch].late_changes {
            if late.depths.contains(&found.version.depth) && late.owner == attrs.uid {
                attrs.apply_all(&late.changes);
            }
        }
        attrs
    }

    /// Whether a row of that table counts for this state.
    pub fn has_superseded(&self, old: &OldVersion) -> bool {
        self.branches.get(old.branch).is_some_and(|branch| old.version.depth < branch.head.depth)
    }

    /// Whether the version at `later` is the one at `earlier`, or was made from it.
    pub fn descends(&self, mut later: Position, earlier: Position) -> bool {
        while later.branch != earlier.branch {
            match self.branches[later.branch].fork {
                // A fork begins after the branch that it forks from, which bounds the walk.
                Some((_, from)) if from.branch < later.branch => later = from,
                _ => return false,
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
    /// A branch that begins at `head`, with no past and no records.
    pub fn new(place: Place, arrival: Arrival, attrs: Attrs, head: Version) -> Self {
        let notes = Vec::new();
        Self {
            fork: None,
            place,
            arrival,
            pinned_from: None,
            former_places: Vec::new(),
            trail: None,
            attrs,
            assumed_owner: None,
            late_changes: Vec::new(),
            guarding: Guarding::default(),
            head,
            fallback: None,
            dismissed: None,
            keepers: Vec::new(),
            late_touch: None,
            aside: None,
            notes,
            doubts: Vec::new(),
            absence: None,
            heir: None,
            restored_as: None,
            spellings: Vec::new(),
            renamed_from: None,
            unread: Vec::new(),
            withheld: None,
            backup: None,
        }
    }

    /// Whether it is still where somebody saw it, though its name may be spelt otherwise now.
    pub fn is_at(&self, seen: &Place) -> bool {
        self.place.parent == seen.parent
            && (self.place.name == seen.name || self.spellings.contains(&seen.name))
    }

    /// Spells its name otherwise.
    pub(crate) fn respell(&mut self, name: &Name, arrival: Arrival) {
        let mut spellings = std::mem::take(&mut self.spellings);
        spellings.push(self.go_to(Place { parent: self.place.parent, name: name.clone() }, arrival).name);
        spellings.retain(|former| former != name);
        self.spellings = spellings.split_off(spellings.len().saturating_sub(MAX_SPELLINGS));
    }

    /// The delete that covers the whole branch, if there is one.
    pub fn removal(&self) -> Option<Dismissal> {
        self.dismissed.filter(|dismissal| dismissal.depth == self.head.depth)
    }

    /// That delete, if somebody asked for it. Only then does a move undo it, or its undoing leave a record.
    pub fn deletion(&self) -> Option<Dismissal> {
        self.removal().filter(|removal| !removal.absorbed)
    }

    /// Whether the primary has found no site with the bytes of its newest version, and has not had them since.
    pub fn is_missing(&self) -> bool {
        self.absence >= Some(Absence::Everywhere)
    }

    /// Whether the author of its newest version is known to lack the bytes.
    pub fn is_lost_by_author(&self) -> bool {
        self.absence.is_some() || !self.doubts.is_empty()
    }

    /// Makes it an ordinary file again.
    pub fn undelete(&mut self) {
        self.dismissed = None;
        self.head.concealed_by.clear();
        // Its time had come only because it was deleted.
        self.unread.iter_mut().filter(|it| it.version == self.head.id).for_each(|it| it.is_overdue = false);
    }

    /// Whether one of its versions was at `place` after some entry, and has been moved since.
    pub fn has_left(&self, version: &Version, place: &Place) -> bool {
        let was_there =
            |former: &FormerPlace| version.depth <= former.depth && version.lamport != former.left_at;
        self.former_places.iter().any(|former| former.place == *place && was_there(former))
    }

    /// Who moved it to its place, if that is how it last arrived.
    pub fn mover(&self) -> Option<Stamp> {
        let last = self.former_places.last()?;
        (last.left_at == self.arrival.lamport).then_some(self.arrival.by)
    }

    /// Where its newest version was saved, if that has followed a move by somebody who had not seen it.
    pub fn strayed_from(&self) -> Option<&Place> {
        self.trail.as_ref().filter(|trail| trail.has_strayed).map(|trail| &trail.from)
    }

    /// Moves it, and returns the place that it had.
    pub fn go_to(&mut self, place: Place, arrival: Arrival) -> Place {
        let left = std::mem::replace(&mut self.place, place);
        let came_with_this_entry =
            (self.arrival.lamport, self.arrival.origin) == (arrival.lamport, arrival.origin);
        if !self.head.body.is_directory() && !came_with_this_entry {
            self.former_places.drain(..self.former_places.len().saturating_sub(MAX_FORMER_PLACES - 1));
            self.former_places.push(FormerPlace {
                place: left.clone(),
                depth: self.head.depth,
                left_at: arrival.lamport,
            });
        }
        self.arrival = arrival;
        self.spellings.clear();
        left
    }

    /// A site that goes on working against a lost conflict updates its one record, rather than adding more.
    pub fn note(&mut self, kind: NoteKind, by: Stamp) {
        let same_kind = |other: &NoteKind| discriminant(other) == discriminant(&kind);
        self.notes.retain(|note| note.by.site != by.site || !same_kind(&note.kind));
        self.notes.push(Note { kind, by });
    }
}

impl Dismissal {
    /// A delete that saw the version at `depth`.
    pub fn new(depth: u64, &Arrival { by, lamport, .. }: &Arrival) -> Self {
        Self { depth, by, lamport, forgotten: false, absorbed: false }
    }
}

impl Version {
    /// Who wrote its bytes. Whoever saved it may only have kept them.
    pub fn writer(&self) -> Stamp {
        self.written_by.as_deref().copied().unwrap_or(self.by)
    }

    /// The user who is known to have had its bytes. Whoever has only carried them along may never have been let near them.
    pub fn holder(&self) -> u32 {
        if self.same_as.is_some() { self.writer().uid } else { self.by.uid }
    }

    /// Whether its bytes were let go because it was deleted, and the primary has not had them since.
    pub fn is_given_up(&self) -> bool {
        self.dropped || self.lapsed
    }

    /// The entry that made it.
    pub fn entry(&self) -> EntryRef {
        EntryRef { lamport: self.lamport, origin: self.id.origin }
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
