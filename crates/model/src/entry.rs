//! Log entries: the unit that is numbered, sent, ordered and applied atomically.

use serde::{Deserialize, Serialize};

use crate::{
    AccessChange, Action, After, Body, Content, EntryId, FleetChange, Lamport, MAX_BARRIERS,
    MAX_SYMLINK_BYTES, ObjectId, Op, Origin, Time, VersionId,
};

/// The most operations in one entry.
pub const MAX_OPS_PER_ENTRY: usize = 65_536;

/// Counters stay far enough below overflow that adding to them needs no check.
const MAX_COUNTER: u64 = 1 << 62;

/// What one site did in one step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its name.
    pub id: EntryId,
    /// Orders it among tentative entries.
    pub lamport: Lamport,
    /// The author's clock in seconds since 1970, for display only.
    pub wall_seconds: i64,
    /// The user who did it.
    pub uid: u32,
    /// Made at the primary site, which therefore holds the bytes of every version in it.
    pub ashore: bool,
    /// Changes to the tree, in order.
    pub ops: Vec<Op>,
    /// A change to the fleet.
    pub fleet: Option<FleetChange>,
    /// How far its site had come in sealing its drafts.
    pub sealed: Sealed,
}

/// A point in a site's history. A site counts the changes that it makes to its drafts, through all its lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// The life in which a change was made.
    pub origin: Origin,
    /// The number of that change.
    pub count: u64,
}

/// What an origin's entries say of its site's drafts. A site that is restored from a backup learns from this that
/// the drafts in that backup have been sealed already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    /// The changes up to this number are in the log, but for the content of files that were still open.
    pub count: u64,
    /// The drafts that began with a change up to this number are in the log altogether, since their files have been closed.
    pub closed: u64,
    /// The last change in each of the latest lives before this one that made any, newest first. One that has just
    /// started again may have logged nothing. Only an origin's first entry has them.
    pub after: Option<[Moment; 4]>,
}

impl Sealed {
    /// Whether this, said by `origin`, includes a change to a draft which may have had open files.
    /// Numbers alone would not do, since a restored site uses them again.
    pub fn covers(&self, origin: Origin, change: Moment, was_open: bool) -> bool {
        let has_seen = |after: Moment| after.origin == change.origin && change.count <= after.count;
        change.count <= if was_open { self.closed } else { self.count }
            && (origin == change.origin || self.after.into_iter().flatten().any(has_seen))
    }
}

/// Why an entry is malformed, whatever tree it meets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum EntryError {
    /// Zero, or absurdly large.
    #[error("its sequence number or timestamp is out of range")]
    Counter,
    /// Nothing in it, or over [`MAX_OPS_PER_ENTRY`].
    #[error("it is empty or has more than {MAX_OPS_PER_ENTRY} operations")]
    Size,
    /// It could collide with an id that another site makes.
    #[error("it makes an object or version under an id that is not its own to give")]
    ForeignId,
    /// The root stays where it is.
    #[error("it moves, deletes or replaces the root directory")]
    Root,
    /// See the message.
    #[error("it has an impossible content: a directory as a new version, a bad link target or a bad size")]
    Body,
    /// See the message.
    #[error("it has a mode, an extended attribute or a list of barriers that is out of range")]
    Attrs,
    /// See the message.
    #[error("it lists too many addresses, or one that is too long")]
    Addresses,
}

impl Entry {
    /// When the author's clock says that it was made.
    pub fn time(&self) -> Time {
        Time::from_parts(self.wall_seconds, 0)
    }

    /// Checks all that can be checked without a tree.
    pub fn check(&self) -> Result<(), EntryError> {
        let in_range = |counter: u64| (1..MAX_COUNTER).contains(&counter);
        require(in_range(self.id.seq) && in_range(self.lamport.0), EntryError::Counter)?;
        require(self.fleet.is_some() || !self.ops.is_empty(), EntryError::Size)?;
        require(self.ops.len() <= MAX_OPS_PER_ENTRY, EntryError::Size)?;
        require(self.fleet.as_ref().is_none_or(FleetChange::is_valid), EntryError::Addresses)?;
        self.ops.iter().try_for_each(|op| self.check_op(op))
    }

    /// The fork that the operation at `index` is [said to be for](Action::OnFork).
    pub fn fork_of(&self, index: usize) -> Option<VersionId> {
        let (word, op) = (&self.ops[index.checked_sub(1)?], &self.ops[index]);
        match word.action {
            Action::OnFork(first) if word.seen == op.seen && op.action.heeds_fork() => Some(first),
            _ => None,
        }
    }

    /// What it is [shown after](Action::After), if its author has said anything of that.
    pub fn after(&self) -> Option<&After> {
        if let Action::After(after) = &self.ops.last()?.action { Some(after) } else { None }
    }

    /// The operations that are for objects, each with its position.
    pub fn changes(&self) -> impl DoubleEndedIterator<Item = (usize, &Op)> {
        self.ops.iter().enumerate().filter(|(_, op)| !matches!(op.action, Action::After(_)))
    }

    fn check_op(&self, op @ Op { seen, action }: &Op) -> Result<(), EntryError> {
        let suits_root = matches!(
            action,
            Action::SetAttrs(_) | Action::SetAccess(_) | Action::NoteLoss { .. } | Action::Close { .. }
        );
        require(seen.object != ObjectId::ROOT || suits_root, EntryError::Root)?;
        require(op.made().is_none_or(|made| made.version.serial > 0), EntryError::Counter)?;
        match action {
            Action::Create { body, attrs, .. } => {
                let own = seen.version == seen.object.0 && seen.version.origin == self.id.origin;
                require(own, EntryError::ForeignId)?;
                require(body.is_valid(), EntryError::Body)?;
                require(attrs.is_valid(), EntryError::Attrs)
            }
            Action::Write { version, body, .. } => {
                require(version.origin == self.id.origin, EntryError::ForeignId)?;
                require(body.is_valid() && !body.is_directory(), EntryError::Body)
            }
            Action::SetAside { attrs, .. } => require(attrs.is_valid(), EntryError::Attrs),
            Action::SetAttrs(changes) | Action::SetAccess(AccessChange { changes, .. }) => {
                require(changes.iter().all(|change| change.is_valid()), EntryError::Attrs)
            }
            Action::Conceal(barriers)
            | Action::Confine(barriers)
            | Action::SameAs { behind: barriers, .. } => {
                require(barriers.len() <= MAX_BARRIERS, EntryError::Attrs)
            }
            Action::Lapse(lapses) => require(lapses.len() <= MAX_BARRIERS, EntryError::Attrs),
            Action::ReplaceAttrs(attrs) => require(attrs.is_valid(), EntryError::Attrs),
            Action::Move { passage, .. } | Action::Guard { passage, .. } => {
                require(passage.is_valid(), EntryError::Attrs)
            }
            Action::After(after) => require(after.is_valid(), EntryError::Size),
            Action::Delete { .. }
            | Action::Absorb
            | Action::Keep
            | Action::Overrule(_)
            | Action::Reinstate
            | Action::SavedAt(_)
            | Action::SavedBy(_)
            | Action::Backdate { .. }
            | Action::Heir(_)
            | Action::RestoredAs(_)
            | Action::CopiedBack
            | Action::OnFork(_)
            | Action::Replace { .. }
            | Action::PutBack { .. }
            | Action::Respell { .. }
            | Action::RenamedFrom(_)
            | Action::Unread
            | Action::Reviewed
            | Action::Yield
            | Action::Entrust(_)
            | Action::WrittenBy { .. }
            | Action::InLayer(_)
            | Action::BackedUp { .. }
            | Action::Besides(_)
            | Action::NoteLoss { .. }
            | Action::Stored
            | Action::Dropped
            | Action::Missing
            | Action::Lapsed
            | Action::RepeatOf(_)
            | Action::Lack { .. }
            | Action::Abandon
            | Action::Absent(_)
            | Action::Forget
            | Action::Close { .. }
            | Action::Claim { .. } => Ok(()),
        }
    }
}

impl Body {
    /// Whether a file system could hold this.
    pub fn is_valid(&self) -> bool {
        match self {
            Self::File(content) if content.size == 0 => *content == Content::EMPTY,
            Self::File(content) => i64::try_from(content.size).is_ok(),
            Self::Symlink(target) => (1..=MAX_SYMLINK_BYTES).contains(&target.len()) && !target.contains(&0),
            Self::Directory | Self::Special(_) => true,
        }
    }
}

fn require(holds: bool, error: EntryError) -> Result<(), EntryError> {
    if holds { Ok(()) } else { Err(error) }
}
