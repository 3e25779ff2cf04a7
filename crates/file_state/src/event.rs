//! What goes into the state machine, and what comes out.

use std::ops::Range;

use hawser_tree::Writing;

/// One open of a file or directory, however many descriptors share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HandleId(pub u64);

/// A request that changes a file's bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Write {
    /// `open` has created the file, and the site holds it for this node.
    Create {
        /// Another file has only just left the name, so this is that one's next version.
        replaces: bool,
    },
    /// `O_TRUNC`, or `ftruncate` to that size.
    Truncate(u64),
    /// It is to have at least that size.
    Grow(u64),
    /// So many bytes, through `O_APPEND`.
    Append(u64),
    /// `write` or `fallocate`, at an offset.
    At(Range<u64>),
    /// A page of a mapping. The kernel writes it back through any handle that could have mapped it.
    Page(Range<u64>),
}

/// Something that has happened to an open file.
#[derive(Clone, Debug)]
pub enum Event {
    /// That handle has staged a write, to a file that had so many bytes.
    Write(HandleId, Write, u64),
    /// That handle's write has failed, with that `errno`.
    Refuse(HandleId, Write, i32),
    /// A descriptor is closed (FUSE `flush`), or a lock is about to be given up. The program may go on writing.
    Close {
        /// The descriptor's handle.
        handle: HandleId,
        /// The handle could have mapped the file, so any page may be its own.
        can_map: bool,
        /// The file has no bytes.
        is_empty: bool,
    },
    /// That handle's `Close` has failed. If it was the last, its program takes the writes for lost.
    CloseFailed(HandleId),
    /// That handle has given up a lock. It is for the caller to [finish](Self::Finish) it once its program has no other.
    Unlock(HandleId),
    /// `fsync`.
    Sync {
        /// The handles whose writes it vouches for: its own, and its program's other opens.
        handles: Vec<HandleId>,
        /// As for [`Self::Close`].
        can_map: bool,
    },
    /// What that handle has written is whole.
    Finish(HandleId),
    /// What all have written is whole, as when a database's transaction has ended.
    FinishAll,
    /// That handle's last descriptor and mapping are gone (FUSE `release`).
    Release(HandleId),
    /// That handle's program has gone without closing it, as a Samba client may.
    Abandon(HandleId),
    /// That handle reads the file, with whatever others have written.
    Read(HandleId),
    /// Whether that handle's writes may be meant for another version than the one that it has. While they may, nothing finishes them, unless others write after them.
    Doubt(HandleId, bool),
    /// The staged writes are to be made durable, though none of their programs has asked.
    Flush,
    /// The site is to hold the file until that handle is finished, though it may have written nothing.
    Hold(HandleId),
    /// Time has passed.
    Tick {
        /// Nothing of the file may reach other sites merely for being old.
        stays_here: bool,
    },
    /// The staged writes have been thrown away.
    Discarded,
    /// The site has carried that action out.
    Done(Action),
    /// The last [`Action::Save`] had nothing to tell the site, or the file has been unlinked.
    Skipped,
    /// The last action has failed.
    Failed,
}

/// What the caller is to do next. It answers with [`Event::Done`], [`Event::Skipped`] or [`Event::Failed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Make the staged writes durable. If there are none, only pass `writing` on to a site that holds the file.
    Save {
        /// What the site is to know of the result.
        writing: Writing,
        /// The result is whole, and needs no hold.
        finishes: bool,
    },
    /// End this node's hold: the version that the site has is whole.
    Release,
    /// End it, though that version is not whole and never will be. It becomes a copy.
    BreakOff,
    /// Throw the staged writes away. Their program has been told that they have failed.
    Discard,
    /// Let other sites have the unfinished version, under a marked name.
    Share,
}
