//! What one handle has done to the file since its writes were last whole.

use std::time::Instant;

use crate::Write;
use crate::shortfall::Shortfall;

/// A longer write at the start of a file is the beginning of a rewrite.
const LONGEST_RECORD_BYTES: u64 = 64 << 10;

/// How deep a handle's writes have gone. Each includes the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Change {
    #[default]
    Nothing,
    /// An append is whole by itself.
    Appended,
    /// It has added bytes at the end, by their offsets.
    Grown,
    Overwritten,
}

/// How much of the file a handle has set out to write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Extent {
    /// Some records, beside which other programs may keep their own.
    #[default]
    Records,
    /// The first write of its open began at byte 0, and ended here. The next shows whether that was a record.
    FirstRecord(u64),
    /// It is working its way through the file from byte 0.
    FromStart,
    /// It has emptied the file, or created it in another's place.
    Emptied,
    /// It has created the file, which has no earlier version.
    Created,
}

/// What a program has said of a handle's writes, since the last of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Word {
    #[default]
    None,
    /// It has emptied the file and closed a descriptor, as a shell does before `command > file` has begun.
    ClosedEmpty,
    Closed,
    Unlocked,
    /// They are whole, and wait only for their save.
    Finished,
    /// They will never be whole.
    Abandoned,
}

/// What the version that the site holds has of a handle's writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Held {
    #[default]
    Nothing,
    /// Appends.
    Whole,
    Half,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Writer {
    pub change: Change,
    pub extent: Extent,
    pub word: Word,
    /// Some of its writes are only on this node.
    pub is_staged: bool,
    pub held: Held,
    /// Its last write was a page of a mapping.
    pub is_page: bool,
    /// Another handle has changed records beside its own, or has written after them.
    pub has_partner: bool,
    /// See [`crate::FileState::may_be_known`].
    pub may_be_known: bool,
    pub first_closed_at: Option<Instant>,
    /// A close has turned out not to be the last, as with the children of `script > file`. Nor need the next be.
    pub outlives_closes: bool,
    pub refused: Option<Shortfall>,
    /// Another handle has emptied the file under it, and finished that. So the old bytes have gone on purpose.
    pub is_cut: bool,
    /// Its program has been told that its writes are not saved, or some have been thrown away.
    pub has_failed: bool,
    pub is_released: bool,
    /// See [`crate::Event::Doubt`].
    pub is_doubted: bool,
}

impl Writer {
    /// `is_first` says that the handle has written nothing since it was opened.
    pub fn note(&mut self, write: &Write, size: u64, is_first: bool) {
        let change = match *write {
            Write::Create { replaces: true } => Change::Overwritten,
            Write::Append(_) => Change::Appended,
            Write::Truncate(to @ 1..) | Write::Grow(to @ 1..) if to == size => Change::Nothing,
            Write::Truncate(to) if to < size => Change::Overwritten,
            Write::At(ref range) | Write::Page(ref range) if range.start < size => Change::Overwritten,
            _ => Change::Grown,
        };
        // A new file whose first bytes are appended is a log, whenever its handle got `O_APPEND`.
        let begins_log = (change, size, self.change) == (Change::Appended, 0, Change::Grown);
        self.change = if begins_log { change } else { change.max(self.change) };
        self.extent = match (write, self.extent) {
            (Write::Create { replaces: false }, _) | (_, Extent::Created) => Extent::Created,
            (Write::Create { .. } | Write::Truncate(0), _) => Extent::Emptied,
            (Write::At(range), Extent::Records) if is_first && range.start == 0 => match range.end {
                end @ ..=LONGEST_RECORD_BYTES => Extent::FirstRecord(end),
                _ => Extent::FromStart,
            },
            (Write::At(range), Extent::FirstRecord(end)) if range.start == end => Extent::FromStart,
            (_, extent) => extent,
        };
        self.may_be_known |= !matches!(write, Write::At(range) if range.end <= size);
        self.is_page = matches!(write, Write::Page(_));
        self.refused = self.refused.take().and_then(|shortfall| shortfall.less(write));
        self.has_failed &= self.is_page;
        (self.word, self.is_staged) = (Word::None, true);
    }

    /// Nothing that it has written is in doubt any more.
    pub fn reset(&mut self) {
        *self = Self { is_released: self.is_released, is_doubted: self.is_doubted, ..Self::default() };
    }

    /// All that is staged has been saved, and the site holds the result.
    pub fn note_held(&mut self) {
        if self.is_active() {
            self.held = if self.is_unfinished() { Held::Half } else { Held::Whole };
            self.has_failed &= self.word == Word::None || self.word == Word::Abandoned || !self.is_staged;
        }
    }

    pub fn is_held(&self) -> bool {
        self.held != Held::Nothing
    }

    pub fn is_active(&self) -> bool {
        self.is_staged || self.is_held()
    }

    /// Whether the file may have half of what it means to write.
    pub fn is_unfinished(&self) -> bool {
        self.change >= Change::Grown && self.word != Word::Finished
    }

    /// Whether anybody's word can make its writes whole. A doubt must not cost others what they have written since.
    pub fn can_finish(&self) -> bool {
        !self.is_doubted || self.change == Change::Nothing || self.has_partner
    }

    pub fn began_afresh(&self) -> bool {
        matches!(self.extent, Extent::Emptied | Extent::Created)
    }

    pub fn keeps_records(&self) -> bool {
        self.change >= Change::Grown
            && matches!(self.extent, Extent::Records | Extent::FirstRecord(_))
            && self.can_finish()
    }

    /// Whether it has changed some records in the middle, which shows that the file consists of such.
    pub fn patches(&self) -> bool {
        (self.change, self.extent) == (Change::Overwritten, Extent::Records)
    }

    /// Whether its release is probably on the way. The kernel sends that only after `close` has returned.
    pub fn may_have_ended(&self) -> bool {
        matches!(self.word, Word::Closed | Word::Unlocked) && !self.outlives_closes && self.can_finish()
    }
}
