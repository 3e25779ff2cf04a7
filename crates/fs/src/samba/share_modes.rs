//! Which opens by Windows clients exclude each other. Samba sees to that among its own clients, and this is for those of different nodes.
//!
//! Invariant: two opens that one server would not allow together are not allowed through two either.
//! Nor are two that may both change a file, whatever they share: neither node would see the other's unsaved writes, or its pending delete.

use serde::{Deserialize, Serialize};

use super::streams::folded;
use super::wire::Wish;

/// These are the bits of SMB's share mode.
const READ: u8 = 1;
const WRITE: u8 = 2;
const DELETE: u8 = 4;
const ALL: u8 = READ | WRITE | DELETE;
const MAXIMUM_ALLOWED: u32 = 0x0200_0000;

/// The bits of SMB's access mask that need each of those, the generic rights included. `MAXIMUM_ALLOWED` counts as reading until Samba knows more,
/// but as everything in an open that overwrites: by then it would be too late to refuse that.
const NEEDS: [(u32, u8); 3] = [(0xb200_0021, READ), (0x5000_0006, WRITE), (0x1001_0000, DELETE)];

/// What an open may do to a file or one of its streams, and what it lets others do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareMode {
    does: u8,
    allows: u8,
    /// A hash of the stream's name.
    stream: Option<u32>,
    /// It may delete or overwrite the file, and all its streams with it.
    ends_streams: bool,
    is_on_directory: bool,
}

impl ShareMode {
    /// For the moment in which a file is deleted or renamed.
    pub(crate) const REMOVAL: Self =
        Self { does: DELETE, allows: ALL, stream: None, ends_streams: true, is_on_directory: false };
    /// For the moment in which another is renamed over it, which Windows refuses if it is open at all.
    pub(crate) const REPLACEMENT: Self = Self { allows: 0, ..Self::REMOVAL };

    pub(super) fn of(wish: &Wish, is_on_directory: bool) -> Self {
        let needed = NEEDS.iter().filter(|(bits, _)| wish.access & bits != 0).map(|(_, need)| need);
        let to_overwrite = if wish.access & MAXIMUM_ALLOWED != 0 { ALL } else { WRITE };
        let does = needed.fold(if wish.overwrites { to_overwrite } else { 0 }, |all, need| all | need);
        let stream = wish.stream_name().map(|name| crc32fast::hash(folded(name).as_bytes()));
        let ends_streams = stream.is_none() && (wish.overwrites || does & DELETE != 0);
        Self { does, allows: wish.share as u8 & ALL, stream, ends_streams, is_on_directory }
    }

    /// The same, once the open has done any overwriting.
    pub(super) fn when_open(self) -> Self {
        Self { ends_streams: self.ends_streams && self.does & DELETE != 0, ..self }
    }

    /// An open that is only for attributes neither excludes nor is excluded.
    pub(super) fn counts(self) -> bool {
        self.does != 0
    }

    /// Whether an open with `other` is safe wherever this one is. Both must be of one client's handle.
    pub(super) fn covers(self, other: Self) -> bool {
        other.does & !self.does == 0
    }

    pub(crate) fn writes(self) -> bool {
        self.changes() && self.does & WRITE != 0
    }

    /// To write to a directory is to add names, which all may do at once.
    pub(crate) fn changes(self) -> bool {
        self.does & (WRITE | DELETE) != 0 && (!self.is_on_directory || self.stream.is_some())
    }

    pub(crate) fn is_on_directory(self) -> bool {
        self.is_on_directory
    }

    pub(crate) fn excludes(self, other: Self) -> bool {
        let is_against = |one: Self, other: Self| match one.stream == other.stream {
            true => one.does & !other.allows != 0 || one.changes() && other.changes(),
            false => one.ends_streams && (other.changes() || other.allows & DELETE == 0),
        };
        self.counts() && other.counts() && (is_against(self, other) || is_against(other, self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READS: u32 = 0x12_0089;
    const WRITES: u32 = 0x12_0116;
    const DELETES: u32 = 0x1_0000;
    const EXAMINES: u32 = 0x80;

    fn wish(access: u32, share: u8, stream: &str) -> Wish {
        Wish {
            access,
            share: share.into(),
            overwrites: false,
            may_create: false,
            must_create: false,
            stream: stream.into(),
        }
    }

    fn open(access: u32, share: u8, stream: &str) -> ShareMode {
        ShareMode::of(&wish(access, share, stream), false)
    }

    #[test]
    fn an_open_needs_the_others_leave_and_must_give_its_own() {
        let editor = open(READS | WRITES, READ, "");
        assert!(!editor.excludes(open(READS, READ | WRITE, "")) && !editor.excludes(open(EXAMINES, 0, "")));
        for other in
            [open(READS, READ, ""), open(WRITES, ALL, ""), open(DELETES, ALL, ""), ShareMode::REPLACEMENT]
        {
            assert!(editor.excludes(other) && other.excludes(editor), "{other:?}");
        }
        assert!(open(READS, 0, "").excludes(open(READS, ALL, "")));
    }

    #[test]
    fn two_nodes_never_change_one_file_but_may_add_to_one_directory() {
        assert!(open(WRITES, ALL, "").excludes(open(WRITES, ALL, "")));
        assert!(open(WRITES, ALL, "").excludes(open(DELETES, ALL, "")));
        let adder = ShareMode::of(&wish(WRITES, ALL, ""), true);
        assert!(!adder.excludes(adder));
    }

    #[test]
    fn a_stream_stands_alone_until_its_file_is_deleted_or_overwritten() {
        let notes = open(WRITES, ALL, ":notes:$DATA");
        assert!(notes.excludes(open(WRITES, ALL, ":NOTES")));
        assert!(
            !notes.excludes(open(WRITES, 0, ":tags:$DATA")) && !notes.excludes(open(WRITES, 0, "::$DATA"))
        );
        let overwriter = ShareMode::of(&Wish { overwrites: true, ..wish(WRITES, ALL, "") }, false);
        assert!(notes.excludes(overwriter) && notes.excludes(open(DELETES, ALL, "")));
        assert!(!notes.excludes(overwriter.when_open()));
    }
}
