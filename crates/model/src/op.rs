//! Operations on the tree. Each names one object and says what its author saw of it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    AccessChange, Added, After, AttrChange, Attrs, Barriers, Body, Lamport, Lapses, Name, ObjectId, Passage,
    Privileges, Seen, SiteId, Time, VersionId,
};

/// Where an object wants to be. Several may want one place; the names shown are derived from that.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    /// The directory.
    pub parent: ObjectId,
    /// The name wanted in it.
    pub name: Name,
}

/// One change to one object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Op {
    /// The object and the version that the author saw; for a create, the ones that it makes.
    pub seen: Seen,
    /// What the author did.
    pub action: Action,
}

/// What an author did. `docs/conflicts.md` says what each does to a tree that has changed meanwhile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Makes a file or directory.
    Create {
        /// Where.
        place: Place,
        /// Its first content.
        body: Body,
        /// Its modification time.
        mtime: Time,
        /// Its attributes.
        attrs: Attrs,
    },
    /// Saves a new version on top of the one seen.
    Write {
        /// The new version.
        version: VersionId,
        /// Its content, which is never a directory.
        body: Body,
        /// Its modification time.
        mtime: Time,
    },
    /// Moves or renames.
    Move {
        /// The place seen.
        from: Place,
        /// The place wanted.
        to: Place,
        /// Nobody asked for this move: it fixes a conflict copy under the name that it was shown with.
        pin: bool,
        /// The barriers above both places, unless they are in one directory.
        passage: Passage,
    },
    /// Removes a file, or a directory that looked empty.
    Delete {
        /// The place seen.
        from: Place,
    },
    /// Changes attributes.
    SetAttrs(Vec<AttrChange>),
    /// The primary site announces that it holds the version's bytes.
    Stored,
    /// The version's author, or the primary, had a full disk and gave up its bytes after it was deleted.
    Dropped,
    /// The version, made by this entry, keeps its name against the others that want it.
    Claim {
        /// Its author saw a conflict copy with the same bytes, which must not vanish into it.
        apart: bool,
    },
    /// The version's author has lost its bytes, and this entry's site does not have them either. No longer written.
    Lack {
        /// How many versions precede the newest one that the site does have of the same file.
        has: Option<u64>,
    },
    /// Every site lacks the version. The same entry puts an earlier one back, or deletes the file. No longer written.
    Abandon,
    /// Closes the conflict records that one site left at one time. Any that its author had not seen stay open.
    Close {
        /// The site whose change gave way.
        site: SiteId,
        /// When, by that site's clock.
        seconds: i64,
    },
    /// The primary has every site forget a version that was superseded or deleted long ago.
    Forget,
    /// The primary site does not hold the version's bytes, although an earlier primary did.
    Missing,
    /// The version was saved over along with equal ones that showed as the same file, and only those go on.
    /// Unlike a delete, this gives way to no move.
    Absorb,
    /// The version was renamed, and the save that follows put a new file under its name. That may as well
    /// have been a renumbering, so another site's move or change of attributes may be meant for either file.
    SetAside {
        /// The place seen.
        from: Place,
        /// The attributes seen.
        attrs: Attrs,
        /// Where the version's bytes are now.
        to: Place,
    },
    /// Gives a version exactly these attributes, because it has another owner than the one before it.
    ReplaceAttrs(Attrs),
    /// The author has saved something in this directory or file, and relies on the barriers above it.
    Guard {
        /// The place seen.
        place: Place,
        /// The timestamp of the entry that the author saw bring it there.
        since: Lamport,
        /// The barriers that were relied on before, and those that are now.
        passage: Passage,
        /// The file has been open for writing since it was there, and is about to be saved. That counts as work in it.
        #[serde(with = "Added::<7144>")]
        is_open: bool,
    },
    /// The author deleted another side of a conflict, and left this one. A delete gives way to that, whichever comes first.
    Keep,
    /// The author is about to delete the file, and has seen this [`Self::Keep`] of it.
    Overrule(Keeper),
    /// Undoes a delete, because the version that took the file's place has been lost.
    Reinstate,
    /// The version is being deleted or saved over behind these barriers. When they go, that must not open it to more
    /// people: neither in the history, nor at a site that goes on showing it for want of the new bytes.
    Conceal(Barriers),
    /// Leaves a record with a directory of a file in it that has been lost, with nothing to put in its place. No longer written.
    NoteLoss {
        /// The file's name.
        name: Name,
        /// The site that saved it.
        site: SiteId,
        /// The user who did.
        uid: u32,
        /// When, by that site's clock.
        seconds: i64,
    },
    /// The version may be a restored site's repeat of one that has since been deleted behind these barriers. When they go,
    /// that must not open it to more people. With no barriers: the author has the version, and is opening it up.
    Confine(Barriers),
    /// The version, made by this entry, was saved at this place. It is said only by an author who knows that the file
    /// has been moved since it was last saved.
    SavedAt(Place),
    /// The version has followed a move that it was concurrent with, and now has a conflict copy at the place where it was saved.
    CopiedBack,
    /// Changes attributes, and with them who may use the file.
    SetAccess(AccessChange),
    /// The version's bytes cannot be had for now. It stays wanted, and [`Self::Stored`] ends this.
    Absent(Absence),
    /// The version, made by this entry, was saved by this user and not by the entry's.
    SavedBy(u32),
    /// The file, made by this entry, was shown at its site before the entry's date. Both are in seconds since 1970.
    Backdate {
        /// When it came to its place.
        came: i64,
        /// When it got these bytes.
        saved: i64,
        /// Where it had been before, in which seconds, and which user moved it on.
        #[serde(with = "Added::<8262>")]
        earlier: Vec<(Place, Range<i64>, u32)>,
    },
    /// The directory has been deleted, and this one, which took its place, stands for it wherever it is moved.
    Heir(ObjectId),
    /// The author saw the version on the fork that began with this one. Should the version be forgotten, the next operation
    /// is for that fork, or for nothing.
    OnFork(VersionId),
    /// The directory has been deleted, and a restore has brought it back as this one. Unlike an [heir](Self::Heir), that
    /// stands for it even if another directory gets its place.
    RestoredAs(ObjectId),
    /// The file has just been moved in place of another, which was deleted for that. If the move was skipped, the primary
    /// answers with a [`Self::PutBack`] in the command that commits this.
    Replace {
        /// Where it was moved.
        to: Place,
        /// What was there.
        replaced: Seen,
    },
    /// Undoes the delete that made way for a skipped move, and no other.
    PutBack {
        /// The timestamp of the delete's entry.
        deleted_at: Lamport,
    },
    /// The file was saved under another spelling of its name. That is no move, and neither stops nor undoes one.
    Respell {
        /// The place seen.
        from: Place,
        /// The spelling wanted.
        to: Name,
    },
    /// The file, made by this entry, is that version under a backup's name. The entry deletes the version.
    RenamedFrom(Seen),
    /// The author is replacing or deleting the version, with no proof of having read it. It gets a record, and is not forgotten while that is open.
    Unread,
    /// Closes that record.
    Reviewed,
    /// Says what the whole entry is shown after. It is the entry's last operation, and does nothing to the object that it names.
    After(After),
    /// The primary's word that it came to its place, or claimed that, under void keys. It ranks last for the name, until it
    /// is moved or claims that again.
    Yield,
    /// The author means these privileges for this version's bytes. Versions that others have made from it lose theirs, and so does
    /// each later save of the file, unless its own entry says this too. A set-id bit does not pass to another user or group.
    Entrust(Box<Privileges>),
    /// The version, which its author has just made, only keeps the bytes and the time of another. This is who wrote those.
    WrittenBy {
        /// The site.
        site: SiteId,
        /// The user.
        uid: u32,
        /// When, by that site's clock.
        seconds: i64,
    },
    /// Follows a [`Self::Missing`] of a revived version: the primary lacks it because it was deleted, and not by any loss.
    Lapsed,
    /// The file, which its author has just made, may be a restored site's repeat of that one. Whoever deletes that one
    /// and is shown this adds a [`Self::Keep`] of it.
    RepeatOf(ObjectId),
    /// These barriers have stopped protecting what is in the directory, though some of that may still say that it relies on them.
    /// A timestamp that is later than the entry's own stands for that.
    Lapse(Lapses),
    /// The version is a part of a shapefile, and this is a hash of all its parts. It merges with the same part of an equal one, and with nothing else.
    InLayer([u8; 16]),
    /// Nobody wrote the version that the last [`Self::Write`] has made from the one seen. It has the same bytes, and is concealed whenever those are.
    SameAs {
        /// The new version.
        version: VersionId,
        /// What a [`Self::Conceal`] of the version seen would name. These do not reach the new one.
        behind: Barriers,
    },
    /// The file has just been deleted, since it goes on under a backup's name. If another site has meanwhile changed who may use it,
    /// or moved it behind a barrier, the primary closes the backup as far.
    BackedUp {
        /// The file that it goes on as.
        backup: ObjectId,
        /// The [`Attrs::access_hash`] seen.
        access: [u8; 16],
        /// The directory seen.
        parent: ObjectId,
    },
    /// The author knows that the file has [this backup](Self::BackedUp), so what the entry does to the file is not meant for that.
    Besides(ObjectId),
}

/// What an [`Action::Absent`] says. Each says more than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Absence {
    /// The site that saved the version no longer has the bytes.
    AtAuthor,
    /// Neither has any site that the primary can reach, so the version is missing.
    Everywhere,
    /// Somebody has closed the record of that.
    Noticed,
}

/// Names one [`Action::Keep`] of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeper {
    /// The site that kept it.
    pub site: SiteId,
    /// The timestamp of that entry.
    pub at: Lamport,
}

impl Action {
    /// Whether it sets attributes or a modification time, and nothing else.
    pub fn changes_attributes(&self) -> bool {
        matches!(self, Self::SetAttrs(_) | Self::SetAccess(_) | Self::ReplaceAttrs(_))
    }

    /// The changes of attributes that it asks for, field by field.
    pub fn attr_changes(&self) -> &[AttrChange] {
        match self {
            Self::SetAttrs(changes) => changes,
            Self::SetAccess(access) => &access.changes,
            _ => &[],
        }
    }

    /// Whether an [`Self::OnFork`] decides which branch it is for.
    pub fn heeds_fork(&self) -> bool {
        matches!(self, Self::Move { pin: false, .. } | Self::Guard { .. } | Self::Delete { .. })
            || self.changes_attributes()
    }

    /// Whether it can bring a deleted file back without giving it new bytes.
    pub fn may_revive(&self) -> bool {
        matches!(self, Self::Move { .. } | Self::Keep | Self::Reinstate | Self::PutBack { .. })
    }
}

impl Op {
    /// Deletes the version `seen` at `from`, for an author who has seen that `keepers` kept it.
    pub fn delete(seen: Seen, from: &Place, keepers: &[Keeper]) -> impl Iterator<Item = Self> {
        let overruled = keepers.iter().copied().map(Action::Overrule);
        overruled.chain([Action::Delete { from: from.clone() }]).map(move |action| Self { seen, action })
    }

    /// The version that it makes, if any.
    pub fn made(&self) -> Option<Seen> {
        match self.action {
            Action::Create { .. } => Some(self.seen),
            Action::Write { version, .. } => Some(Seen { version, ..self.seen }),
            _ => None,
        }
    }
}
