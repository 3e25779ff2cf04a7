//! What a program at this site can ask of the tree, and what it hears back.
//!
//! Calls act on what is shown, and have exactly their POSIX effect on it. Permissions are the
//! caller's to check.

use hawser_model::{Added, AttrChange, Attrs, Body, Content, Name, NodeId, Op, Place, Seen, SiteId, Time};
use serde::{Deserialize, Serialize};

use crate::{ConflictKind, Item};

/// An inode number: the same on every node of a site, meaningless at any other, and never reused.
///
/// It follows local renames and saves as POSIX says. A version from another site gets a new one,
/// as if it had been renamed into place, so only this site ever changes the bytes under a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ino(pub u64);

impl Ino {
    /// The root directory.
    pub const ROOT: Self = Self(1);
}

/// A name in a shown directory.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct At {
    /// The directory.
    pub dir: Ino,
    /// The name.
    pub name: Name,
}

/// A change that a program at this site asks for.
///
/// A `basis` is the version that the calling process last read or saved under the name that it is
/// now writing. If another site's version has taken that name since, the process has not seen it:
/// the call keeps that version as a conflict copy instead of replacing it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// Makes a file, directory, link or special file under a free name.
    Create {
        /// Where.
        at: At,
        /// What. A regular file usually starts as [`Content::EMPTY`].
        body: Body,
        /// Its attributes.
        attrs: Attrs,
        /// The node that has it open. Other sites see nothing of it until that node lets go.
        held_by: Option<NodeId>,
        /// Matters if the name was vacated a moment ago, which makes this a save by replacement.
        basis: Option<Basis>,
    },
    /// Gives a regular file new content.
    Save(Save),
    /// A node has closed its last handle on a file that it held.
    Release {
        /// The file.
        ino: Ino,
        /// The node.
        node: NodeId,
    },
    /// Like a release, where a program has given its writes up half-way: see [`Fate::SetAside`].
    Break {
        /// The file.
        ino: Ino,
        /// The node.
        node: NodeId,
    },
    /// Removes anything but a directory.
    Unlink(At, Option<Remover>),
    /// Removes an empty directory.
    RemoveDir(At),
    /// Moves or renames.
    Rename {
        /// The old name.
        from: At,
        /// The new name.
        to: At,
        /// What to do if the new name is taken.
        mode: RenameMode,
        /// The basis for `to`.
        basis: Option<Basis>,
        /// Who takes the file from `from`.
        remover: Option<Remover>,
        /// The caller's node has written the file, and has it open still or has only just closed it.
        /// The tree hears of no close that follows an `fsync`.
        just_closed: bool,
    },
    /// Changes attributes.
    SetAttrs {
        /// Of what.
        ino: Ino,
        /// The changes, in order.
        changes: Vec<AttrChange>,
        /// A new access time, which stays at this site.
        atime: Option<Time>,
    },
    /// Closes a conflict record, if it is open, and leaves all else as it is. A conflict copy has no
    /// record apart from itself.
    Dismiss {
        /// What it is about.
        ino: Ino,
        /// What happened.
        kind: ConflictKind,
        /// The site whose change gave way.
        site: SiteId,
        /// If the record is of a file that has been lost from the directory `ino`, that file's name.
        lost: Option<Name>,
    },
    /// [Withholds](crate::View::is_withheld) the file's present version from all but root, and its owner if they can reach it. It is about to be
    /// opened up, and has been written over on a node that cannot save.
    Withhold(Ino),
    /// Lets other sites have the bytes of an unfinished file, under a marked name. A log, or what a silent node has left, goes under its own.
    Share(Ino),
    /// Keeps bytes that must not become a file's next version as a copy beside it.
    KeepCopy {
        /// The file's.
        place: Place,
        /// They are durable at this site, or go with the call.
        content: Content,
        /// The file's.
        attrs: Attrs,
        /// Where they were written.
        node: NodeId,
    },
}

/// What the calling process has had of the name that it is now writing: see [`Call`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    /// The version that it last read or saved there.
    pub seen: Seen,
    /// It is a guess, and no proof that the new bytes come from `seen`. Another process may have written them or done the reading,
    /// or the node has restarted since.
    pub may_be_outdated: bool,
}

impl From<Seen> for Basis {
    fn from(seen: Seen) -> Self {
        Self { seen, may_be_outdated: false }
    }
}

/// A process that takes a file from a name where it has read or saved one. That may be the first step of a save.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Remover {
    /// The version that it last read or saved there. If that is the one which it takes, this is proof of the reading.
    pub read: Seen,
    /// No longer heeded.
    pub node: NodeId,
    /// Likewise.
    pub process: Option<(u32, u64)>,
}

impl Remover {
    /// One that last `read` this version.
    pub fn new(read: Seen) -> Self {
        Self { read, node: NO_NODE, process: None }
    }
}

/// The arguments of [`Call::Save`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Save {
    /// The file. If another site has replaced or deleted it, the save brings this number back.
    pub ino: Ino,
    /// Its new bytes, already durable at this site.
    pub content: Content,
    /// Its new modification time.
    pub mtime: Time,
    /// The bytes that the new ones were made from. If the file now has others, the call fails with
    /// [`CallError::Changed`], for the caller to apply its ranges to those.
    pub built_on: Option<Content>,
    /// How they were made from those.
    pub manner: Manner,
    /// How much of those it changes or cuts.
    pub overwrites: Overwrites,
    /// The file's present version stays, as a conflict copy: a change that came before it is only now being saved.
    /// If what came later has unlinked the file, the save makes a new one in its place.
    pub keeps_present: bool,
    /// See [`Call`]. Failing any other, it is the handle's version.
    pub basis: Option<Basis>,
    /// The file is empty, and this is the version that its program had read under this name before it opened it. If
    /// a later one was emptied unseen, this save takes that one's place, even if it only appends.
    pub refills: Option<Seen>,
    /// Its program has never read or saved a file under this name.
    pub is_blind: bool,
    /// `Some` for a close, which may not be the last: other sites do not see it until this node
    /// lets go. `None` for an `fsync` or a truncation by name, which ends every hold, but see `synced_by`.
    pub held_by: Option<NodeId>,
    /// It was opened by its real name, and takes that back if it has become a conflict copy since.
    pub reclaim: bool,
    /// What the handle knows of the file, in case `ino` is no longer shown.
    pub last_shown: Option<Box<LastShown>>,
    /// Matters only if it is held.
    pub writing: Writing,
    /// If it is held: what other sites are to see meanwhile, in place of what they see now.
    /// These bytes too are durable at this site.
    pub public: Option<Content>,
    /// It keeps its name against versions saved earlier at other sites, even those yet to arrive.
    pub claim: bool,
    /// The bytes were appended to this file, and `ino` is its [own side](crate::View::own_side). It stays as it was, under
    /// a new number. So its handles, which have seen the bytes in it, are left with a file that has been replaced.
    #[serde(with = "Added::<4851>")]
    pub in_place_of: Option<Ino>,
    /// The node whose `fsync` this is. The file stays held for any other that is half-way through writing it.
    #[serde(with = "Added::<5231>")]
    pub synced_by: Option<NodeId>,
}

impl Save {
    /// See [`Call::overwrite`].
    pub fn new(ino: Ino, content: Content, mtime: Time) -> Self {
        Self {
            ino,
            content,
            mtime,
            built_on: None,
            manner: Manner::Rewrite,
            overwrites: Overwrites::Nothing,
            keeps_present: false,
            basis: None,
            refills: None,
            is_blind: false,
            held_by: None,
            reclaim: false,
            last_shown: None,
            writing: Writing::default(),
            public: None,
            claim: false,
            in_place_of: None,
            synced_by: None,
        }
    }

    /// Whether a program has asked for it, and it has bytes. Shells close a file that they have only emptied.
    pub(crate) fn closes_bytes(&self) -> bool {
        !self.writing.is_unasked && self.content.size > 0
    }

    /// The node whose programs wrote it, if it comes from a mount.
    pub(crate) fn node(&self) -> Option<NodeId> {
        self.held_by.or(self.synced_by)
    }
}

/// See [`Save::overwrites`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Overwrites {
    /// It only adds to them.
    Nothing,
    /// Some may be left.
    Part,
    /// It has emptied the file, so no earlier write is left.
    All,
}

/// How a save's bytes came about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Manner {
    /// Its program emptied or created the file, and wrote all that is in it.
    Rewrite,
    /// It changed some ranges, through a handle that cannot read.
    Patch,
    /// It changed some ranges of a file that it could read, and so may have the whole of it.
    Update,
    /// It only appended.
    Append,
}

/// How this site has been saving a file. Two readings tell what kinds of save came between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastSaves {
    /// The manner of the latest.
    pub latest: Option<Manner>,
    /// When it was last rewritten.
    pub rewritten_at: Option<Time>,
    /// When it was last patched.
    pub patched_at: Option<Time>,
}

/// What is known of content that is held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writing {
    /// The node made it durable of its own accord, so nobody is to wait for it as for a save.
    pub is_unasked: bool,
    /// It is waited for all the same, since a program has closed or synced a part of it.
    pub includes_save: bool,
    /// Its programs have only just closed it, so their releases are probably on the way.
    pub is_finished: bool,
    /// What becomes of it if its node dies.
    pub fate: Fate,
    /// Its programs change only some records of it, so another's sync may finish it.
    #[serde(with = "hawser_model::Added::<5234>")]
    pub only_patches: bool,
}

/// What becomes of held content when no program is left to finish it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It is the file's next version.
    #[default]
    Sealed,
    /// It was new, or still growing. It becomes a copy, with [`UNFINISHED_XATTR`], beside the last whole version if it has had one.
    Unfinished,
    /// It is half of a rewrite. The last whole version keeps the name, and this becomes a conflict copy.
    /// So does what a program had closed in the meantime, if this has overwritten it.
    SetAside,
    /// It is of no use without its programs, and the file goes.
    Dropped,
    /// It is a part of a database. It stays held, by [`NO_NODE`], until some node has cleared that up.
    Kept,
}

impl Fate {
    /// Whether a program is half-way through writing the content.
    pub fn is_half(self) -> bool {
        matches!(self, Self::Unfinished | Self::SetAside)
    }
}

/// A file has this attribute if no program has finished it, and none has saved it since. No program can list, read or set it.
pub const UNFINISHED_XATTR: &[u8] = b"hawser.unfinished";

/// See [`Fate::Kept`].
pub const NO_NODE: NodeId = NodeId(u64::MAX);

/// A file as its handles last saw it. That may have been a draft, of which the log knows nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastShown {
    /// Its version.
    pub seen: Seen,
    /// The place that it wanted.
    pub place: Place,
    /// Its attributes.
    pub attrs: Attrs,
    /// The changes among those that were made through a handle while it was not shown. They go with the save.
    pub changes: Vec<AttrChange>,
    /// Who may use it has changed since it was opened, so `attrs` say nothing of the saver's rights.
    pub has_other_access: bool,
    /// The guards that it [lacked](crate::View::guards_at_open) when it was opened. Its writer relies on the barriers of that moment.
    #[serde(with = "Added::<7145>")]
    pub guards: Vec<Op>,
}

impl LastShown {
    /// For a file that has just been opened as `item`.
    pub fn of(item: &Item) -> Self {
        let (seen, place, attrs) = (item.seen, item.place.clone(), item.attrs.clone());
        Self { seen, place, attrs, changes: Vec::new(), has_other_access: false, guards: Vec::new() }
    }
}

/// What a rename does when the new name is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RenameMode {
    /// Replaces it.
    Replace,
    /// Fails.
    NoReplace,
    /// Swaps the two, and fails if it is free.
    Exchange,
}

/// Why a call or a read failed. A failed call changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CallError {
    /// `ENOENT`.
    #[error("no such file or directory")]
    NotFound,
    /// `EEXIST`.
    #[error("the name is taken")]
    Exists,
    /// `ENOTDIR`.
    #[error("not a directory")]
    NotDirectory,
    /// `EISDIR`.
    #[error("is a directory")]
    IsDirectory,
    /// `ENOTEMPTY`.
    #[error("the directory is not empty")]
    NotEmpty,
    /// `EINVAL`: a directory moved into itself, a save to a link, or a value out of range.
    #[error("invalid argument")]
    Invalid,
    /// `ENOSPC`, as on ext4: one file's extended attributes would pass their bound.
    #[error("the file has too many extended attributes")]
    AttrsTooLarge,
    /// `EPERM`: whoever runs the tree has found that the name is another user's, in a sticky directory.
    #[error("the file is another user's, in a sticky directory")]
    Sticky,
    /// `ENAMETOOLONG`: see [`crate::MAX_DEPTH`].
    #[error("directories may be nested at most {} deep", crate::MAX_DEPTH)]
    TooDeep,
    /// `EIO`: whoever runs the tree has skipped the command, because it panicked or did not end.
    #[error("it meets a bug in Hawser, and was skipped; see `hawser poison`")]
    Poison,
    /// `EROFS`: the fleet has gone on with other nodes as this site, so a change here would reach nobody.
    #[error("this site has been superseded or retired, and takes no changes; see `hawser status`")]
    Superseded,
    /// See [`Save::built_on`].
    #[error("the file was saved by someone else at this site meanwhile")]
    Changed,
    /// The file was unlinked at this site, so as on any file system the save has nowhere to go.
    #[error("the file has been unlinked")]
    Unlinked,
    /// The site knows neither the file nor its directory. The caller must keep the content elsewhere.
    #[error("the file is no longer known")]
    Forgotten,
    /// Only from an import: see [`crate::Shipment::protections`].
    #[error(
        "a directory above it is missing from the tree, or has another spelling, owner, mode or access list there"
    )]
    OtherDirectory,
    /// Only from an import, which changes nobody's rights.
    #[error("the tree has it with another owner, mode or access list")]
    OtherAccess,
}

/// Something that a command changed, for whoever caches the tree or waits on it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Event {
    /// An inode's content, attributes or name changed, or it is no longer shown.
    Inode(Ino),
    /// A name was made, removed or given to another inode. Its directory's times changed too.
    Name(At),
    /// Any name in a directory may have changed, because conflict names are involved.
    Listing(Ino),
    /// Any name anywhere may have changed, because directories have merged or parted.
    Reshuffled,
    /// A call at this site unlinked or replaced an inode, so saves to it have nowhere to go.
    Unlinked(Ino),
    /// The bytes that an object is waiting for have changed; see [`crate::View::wants_of`].
    Wants(hawser_model::ObjectId),
    /// It waits for the same bytes as before, but whether the primary holds them has changed.
    Ashore(hawser_model::ObjectId),
}
