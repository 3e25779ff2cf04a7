//! How far the programs that have a file open have come with it.
//!
//! A program need not close or sync a file for days. What may be done with its writes meanwhile
//! depends on whether they only add to the file or replace what it had.

use std::collections::HashMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use hawser_tree::Writing;

use crate::open::shortfall::Shortfall;
use crate::{Edit, Errno, HandleId};

/// Writes are saved when they are this old, which leaves ten seconds of the thirty that are promised.
/// Appended bytes then go on to other sites.
pub(crate) const SAVE_AFTER: Duration = Duration::from_secs(20);

/// A file that grows without `O_APPEND` is most likely a copy or an export, which is of no use until it
/// is whole. One that is still at it after this long is more likely a recording.
const UNFINISHED_AFTER: Duration = Duration::from_secs(600);

/// The kernel follows the last close of a file with a release well within this.
const LAST_CLOSE_WITHIN: Duration = Duration::from_secs(1);

/// A longer write at the start of a file is the beginning of a rewrite.
const LONGEST_RECORD_BYTES: u64 = 64 << 10;

/// What a handle has done to the file since that was last known to be whole. Each includes the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Change {
    #[default]
    Nothing,
    Appended,
    /// Added bytes at the end, by their offsets.
    Grown,
    Rewritten,
}

impl Change {
    /// What `edit` does to a file of `size` bytes.
    pub fn by(edit: &Edit, size: u64) -> Self {
        match *edit {
            Edit::Append(_) => Self::Appended,
            Edit::Truncate(to) | Edit::Grow(to @ 1..) if to == size => Self::Nothing,
            Edit::Write { offset: from, .. } | Edit::Truncate(from) if from < size => Self::Rewritten,
            Edit::Zero(ref range) if range.start < size => Self::Rewritten,
            _ => Self::Grown,
        }
    }
}

/// Whether a handle's last write has been followed by a close that was [meant](crate::open::duplicates).
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Closing {
    #[default]
    Unknown,
    /// Its opener made that write, and has yet to close it.
    Awaited,
    /// The close is under way, or has failed.
    Saving,
    Meant(Instant),
    /// It is still open after that close, but seems to be out of use.
    Leftover(Instant),
    /// It is still open after that close, and the file is locked, mapped or somebody's output.
    InUse,
    /// A close by its opener has said nothing, so only its release will show that it is finished.
    Never,
}

impl Closing {
    pub fn is_meant(self) -> bool {
        matches!(self, Self::Meant(_) | Self::Leftover(_))
    }
}

/// A handle that has written.
struct Writer {
    began: Instant,
    change: Change,
    /// It has emptied or created the file since that was last whole.
    began_afresh: bool,
    /// The writes that failed, and have not been made good since.
    refused: Option<Shortfall>,
    closing: Closing,
    /// How far from its start the opener has written over the file since its own last close, without emptying it.
    overwritten_to: Option<u64>,
    /// It had written over all of the file between its last two closes. So those are saves, and not pauses in one.
    saves_by_closing: bool,
    /// The handle that has emptied the file since this one's last write.
    wiped_out_by: Option<HandleId>,
    /// What it had done when a save left nothing of that. If it writes again, it has gone on with it.
    undone: Change,
    from_top: FromTop,
    /// Its last write was a page of a mapping, which may be any handle's.
    wrote_back: bool,
    word: Word,
    /// The process that opened it.
    opener: u32,
    /// Another process has changed records beside its own since the file was last whole.
    has_partner: bool,
}

/// How a handle has gone on, if the first write of its open was at the start of the file, and that has not been whole since.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FromTop {
    No,
    /// One short write, which ended here. It may have been the first of the file's records.
    Record(u64),
    /// It is working its way through the file.
    Onwards,
}

/// What a program has said of a handle's writes since the last of them.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Word {
    HalfWay,
    /// It has asked for their save, and may yet write more.
    Saved,
    /// It has also given up a lock.
    Unlocked,
}

impl Writer {
    fn new(began: Instant) -> Self {
        let (change, began_afresh, refused, closing, overwritten_to, saves_by_closing, wiped_out_by) =
            Default::default();
        Self {
            began,
            change,
            began_afresh,
            refused,
            closing,
            overwritten_to,
            saves_by_closing,
            wiped_out_by,
            undone: Change::Nothing,
            from_top: FromTop::No,
            wrote_back: false,
            word: Word::Saved,
            opener: 0,
            has_partner: false,
        }
    }

    fn may_keep_records(&self) -> bool {
        self.change != Change::Nothing && !self.began_afresh && self.from_top != FromTop::Onwards
    }

    fn patches(&self) -> bool {
        self.change == Change::Rewritten && !self.writes_all()
    }

    /// Whether it seems to be writing all of the file, and not only some records in it.
    fn writes_all(&self) -> bool {
        self.began_afresh || self.from_top != FromTop::No
    }
}

pub(crate) struct Progress {
    writers: HashMap<HandleId, Writer>,
    /// When the oldest write was made that other sites may not see yet.
    pub kept_since: Option<Instant>,
    /// When a close last saved the file, unless that is known not to have been the last close.
    pub closed_at: Option<Instant>,
    first_closed_at: Option<Instant>,
    /// Some close has turned out not to be the last, as with the children of `script > file`. Nor need the next be.
    pub outlives_closes: bool,
    /// See [`Writing::includes_save`].
    pub includes_save: bool,
    /// What the site was last told of the content that it holds.
    pub told: Writing,
}

impl Progress {
    pub fn new() -> Self {
        let (writers, kept_since, closed_at, first_closed_at, outlives_closes, includes_save, told) =
            Default::default();
        Self { writers, kept_since, closed_at, first_closed_at, outlives_closes, includes_save, told }
    }

    pub fn note(&mut self, writer: HandleId, change: Change, is_by_opener: bool) {
        let now = Instant::now();
        let writer = self.writers.entry(writer).or_insert(Writer::new(now));
        let change = change.max(std::mem::take(&mut writer.undone));
        (writer.change, writer.wiped_out_by) = (change.max(writer.change), None);
        (writer.word, writer.wrote_back) = (Word::HalfWay, false);
        writer.closing = match writer.closing {
            Closing::Unknown | Closing::Awaited if is_by_opener => Closing::Awaited,
            Closing::Unknown | Closing::Awaited => Closing::Unknown,
            _ => Closing::Never,
        };
        self.kept_since.get_or_insert(now);
    }

    /// `writer` has appended the file's first bytes. If it had only created that, it keeps a log, whenever it got `O_APPEND`.
    pub fn note_first_append(&mut self, writer: HandleId) {
        if let Some(writer) = self.writers.get_mut(&writer).filter(|it| it.change == Change::Grown) {
            writer.change = Change::Appended;
        }
    }

    pub fn note_write_back(&mut self, writer: HandleId) {
        self.writers.entry(writer).and_modify(|writer| writer.wrote_back = true);
    }

    /// A call has `changed` that range. It may be the first of its open to change anything.
    pub fn note_place(&mut self, writer: HandleId, changed: &Range<u64>, is_first: bool) {
        let Some(Writer { from_top, .. }) = self.writers.get_mut(&writer) else { return };
        if is_first && changed.start == 0 && changed.end <= LONGEST_RECORD_BYTES {
            *from_top = FromTop::Record(changed.end);
        } else if is_first && changed.start == 0 || *from_top == FromTop::Record(changed.start) {
            *from_top = FromTop::Onwards;
        }
    }

    /// Call it after each write through `writer`, which that process has opened.
    pub fn note_partners(&mut self, writer: HandleId, opener: u32) {
        self.writers.entry(writer).and_modify(|writer| writer.opener = opener);
        let changed = || self.writers.values().filter(|it| it.change != Change::Nothing);
        if changed().any(|it| it.opener != opener) && changed().all(Writer::may_keep_records) {
            self.writers.values_mut().for_each(|it| it.has_partner |= it.may_keep_records());
        }
    }

    /// Whether `writer` has only changed records, and those are mixed with another process's, which may have gone.
    pub fn shares_records(&self, writer: HandleId) -> bool {
        self.writers.get(&writer).is_some_and(|it| it.has_partner && it.may_keep_records())
    }

    pub fn writers(&self) -> impl Iterator<Item = HandleId> {
        self.writers.keys().copied()
    }

    /// The writers that may have left half of something. An append is whole by itself.
    pub fn unfinished(&self) -> impl Iterator<Item = HandleId> {
        let writers = self.writers.iter();
        writers.filter(|(_, it)| it.change >= Change::Grown && it.wiped_out_by.is_none()).map(|(id, _)| *id)
    }

    /// Whether what is said through `handle` also holds for the writes of `other`. Programs that each change their own records
    /// might never all be between two changes, so they speak for one another.
    pub fn speaks_for(&self, handle: HandleId, could_be_mapped: bool, other: HandleId) -> bool {
        let has_offsets = self.writers.get(&handle).is_some_and(|own| own.change >= Change::Grown);
        // A file that somebody patches has records, and the first of those is at its top.
        let patches = self.writers.get(&handle).is_some_and(Writer::patches);
        let is_shared = |it: &Writer| {
            could_be_mapped && it.wrote_back
                || has_offsets && !it.writes_all()
                || patches && !it.began_afresh && it.from_top != FromTop::Onwards
        };
        handle == other
            || self.refusal(other, false).is_none() && self.writers.get(&other).is_some_and(is_shared)
    }

    /// Whether some are unfinished, and each has changed some records in the middle.
    pub fn only_patches(&self) -> bool {
        self.unfinished().next().is_some()
            && self.unfinished().map(|id| &self.writers[&id]).all(Writer::patches)
    }

    pub fn is_half_way(&self, writer: HandleId) -> bool {
        self.writers.get(&writer).is_some_and(|writer| writer.word == Word::HalfWay)
    }

    pub fn set_half_way(&mut self, writer: HandleId, is_half_way: bool) {
        let word = if is_half_way { Word::HalfWay } else { Word::Saved };
        if self.is_half_way(writer) != is_half_way {
            self.writers.entry(writer).and_modify(|writer| writer.word = word);
        }
    }

    /// All that `writer` has written is saved, and it has given up a lock.
    pub fn note_unlock(&mut self, writer: HandleId) {
        self.writers.entry(writer).or_insert(Writer::new(Instant::now())).word = Word::Unlocked;
    }

    pub fn unlocked(&self) -> Vec<HandleId> {
        self.writers.iter().filter(|(_, writer)| writer.word == Word::Unlocked).map(|(id, _)| *id).collect()
    }

    /// Whether `writer` has set out to replace all that the file had.
    pub fn is_rewriting(&self, writer: HandleId) -> bool {
        self.writers.get(&writer).is_some_and(|it| it.change == Change::Rewritten && it.writes_all())
    }

    /// Follows how much of the file `writer` has written over.
    pub fn note_extent(&mut self, writer: HandleId, edit: &Edit, is_by_opener: bool) {
        let Some(Writer { overwritten_to, .. }) = self.writers.get_mut(&writer) else { return };
        *overwritten_to = overwritten_to.filter(|_| is_by_opener).and_then(|to| match *edit {
            Edit::Truncate(0) => None,
            Edit::Write { offset, .. } if offset <= to => Some(to.max(edit.reach(0))),
            _ => Some(to),
        });
    }

    /// The process that opened `writer` is closing one of its descriptors, and the file has `size` bytes.
    pub fn note_openers_close(&mut self, writer: HandleId, size: u64) {
        let Some(writer) = self.writers.get_mut(&writer) else { return };
        // An empty file has nothing to write over, and its first part must not pass for all of it.
        let count_again = (size > 0).then_some(0);
        let is_all_new =
            std::mem::replace(&mut writer.overwritten_to, count_again).is_some_and(|to| to >= size.max(1));
        if is_all_new {
            writer.closing = Closing::Awaited;
        }
        if writer.closing == Closing::Awaited {
            writer.saves_by_closing = is_all_new;
        }
    }

    /// `writer` has emptied or created the file.
    pub fn note_fresh_start(&mut self, writer: HandleId) {
        for (id, other) in &mut self.writers {
            (other.refused, other.wiped_out_by) = (None, (*id != writer).then_some(writer));
        }
        self.writers.entry(writer).and_modify(|writer| writer.began_afresh = true);
    }

    /// Notes what came of an edit, so as to know whether the file lacks something that its program meant it to have.
    pub fn note_outcome(&mut self, writer: HandleId, edit: &Edit, outcome: Result<(), Errno>) {
        let Some(Writer { refused, .. }) = self.writers.get_mut(&writer) else { return };
        match outcome {
            _ if !matches!(edit, Edit::Write { .. } | Edit::Append(_)) => {}
            Ok(()) => *refused = refused.take().and_then(|shortfall| shortfall.less(edit)),
            Err(error) => refused.get_or_insert(Shortfall::new(error)).add(edit),
        }
    }

    /// `writer` was refused the room that it asked for. If it has emptied the file and writes no more, it has given up.
    pub fn note_no_room(&mut self, writer: HandleId, error: Errno) {
        if let Some(writer) = self.writers.get_mut(&writer).filter(|writer| writer.began_afresh) {
            writer.refused.get_or_insert(Shortfall::new(error));
        }
    }

    /// Why `writer` must not call the file whole: it is rewriting it, and was refused a write.
    /// One that only patches, and then calls `fsync`, has asked for the rest all the same.
    pub fn refusal(&self, writer: HandleId, is_sync: bool) -> Option<Errno> {
        let own = self.writers.get(&writer)?;
        // Its records cannot be told from other programs', which must not be lost.
        let is_alone = || self.writers.keys().all(|other| *other == writer || !self.has_changed(*other));
        let is_broken_off = own.change == Change::Rewritten
            && (own.began_afresh || !is_sync)
            && (own.writes_all() || is_alone());
        own.refused.as_ref().filter(|_| is_broken_off).map(|shortfall| shortfall.error)
    }

    pub fn has_changed(&self, writer: HandleId) -> bool {
        self.writers.get(&writer).is_some_and(|writer| writer.change != Change::Nothing)
    }

    pub fn began_afresh(&self, writer: HandleId) -> bool {
        self.writers.get(&writer).is_some_and(|writer| writer.began_afresh)
    }

    /// A close is about to save the file.
    pub fn note_close(&mut self, now: Instant) {
        self.outlives_closes |= *self.first_closed_at.get_or_insert(now) + LAST_CLOSE_WITHIN <= now;
    }

    pub fn closing(&self, writer: HandleId) -> Closing {
        self.writers.get(&writer).map(|writer| writer.closing).unwrap_or_default()
    }

    pub fn set_closing(&mut self, writer: HandleId, closing: Closing) {
        self.writers.entry(writer).and_modify(|writer| writer.closing = closing);
        // This close is likely to be the last, whatever earlier ones were.
        if closing == Closing::Saving && self.writers.len() == 1 {
            (self.first_closed_at, self.outlives_closes) = (None, false);
        }
    }

    /// Whether all that have changed the file have meant their closes, one that is under way too.
    pub fn is_closed_by_all(&self) -> bool {
        let mut writers = self.writers.values().filter(|writer| writer.change != Change::Nothing).peekable();
        writers.peek().is_some()
            && writers.all(|writer| writer.closing == Closing::Saving || writer.closing.is_meant())
    }

    /// Whether `edit`, to a file of `size` bytes, begins the next save. It must be the first write after the closes that were meant,
    /// whatever else their programs do with the file.
    pub fn begins_next_save(&self, edit: &Edit, size: u64) -> bool {
        let (empties, overwrites) =
            (matches!(edit, Edit::Truncate(0)), Change::by(edit, size) == Change::Rewritten);
        let has_finished = |writer: &Writer| {
            (writer.closing == Closing::InUse || writer.closing.is_meant())
                && (empties || overwrites && writer.saves_by_closing)
        };
        let mut writers = self.writers.values().filter(|writer| writer.change != Change::Nothing).peekable();
        writers.peek().is_some() && writers.all(has_finished)
    }

    /// A close that was meant has succeeded. That says nothing if a write has come meanwhile.
    pub fn note_meant_close(&mut self, writer: HandleId, now: Instant) {
        if self.closing(writer) == Closing::Saving {
            self.set_closing(writer, Closing::Meant(now));
        }
    }

    /// The handles that have stayed open after a meant close for so long that it is time to ask why.
    pub fn outlived_meant_closes(&self, now: Instant) -> Vec<(HandleId, Closing)> {
        let is_due = |closing| match closing {
            Closing::Meant(at) => at + LAST_CLOSE_WITHIN <= now,
            Closing::Leftover(at) => at + SAVE_AFTER <= now,
            _ => false,
        };
        self.writers.iter().map(|(id, writer)| (*id, writer.closing)).filter(|it| is_due(it.1)).collect()
    }

    /// `writer` has let go of what it has saved. Returns those whose writes it has left nothing of, who need not be waited for.
    /// One that has emptied the file itself is among them only if it `is_stranger`, and so not the same job's output.
    pub fn note_finished(
        &mut self,
        writer: HandleId,
        is_stranger: impl Fn(HandleId) -> bool,
    ) -> Vec<HandleId> {
        self.includes_save |= self.has_changed(writer);
        let mut idle = Vec::new();
        self.writers.retain(|id, other| {
            let is_idle = other.wiped_out_by == Some(writer) && (!other.began_afresh || is_stranger(*id));
            if is_idle {
                idle.push(*id);
                other.undone = other.undone.max(std::mem::take(&mut other.change));
            }
            !is_idle || other.began_afresh
        });
        idle
    }

    /// Returns whether it had written.
    pub fn forget(&mut self, writer: HandleId) -> bool {
        let had_written = self.writers.remove(&writer).is_some();
        if self.writers.values().all(|writer| writer.undone != Change::Nothing) {
            *self = Self { writers: std::mem::take(&mut self.writers), ..Self::new() };
        }
        had_written
    }

    /// A program has said that the file is whole as it is.
    pub fn begin_again(&mut self) {
        let afresh = |Writer { began, overwritten_to, .. }| Writer { overwritten_to, ..Writer::new(began) };
        let writers = self.writers.drain().map(|(id, writer)| (id, afresh(writer)));
        *self = Self { writers: writers.collect(), ..Self::new() };
    }

    pub fn change(&self) -> Change {
        self.writers.values().map(|writer| writer.change).max().unwrap_or_default()
    }

    /// Whether the file is still open so long after a close that this cannot have been the last, nor as good as the last.
    pub fn has_outlived_close(&self, now: Instant) -> bool {
        let is_meant = |writer: &Writer| writer.closing.is_meant();
        let is_whole = self.writers.values().any(is_meant)
            && self.writers.values().all(|writer| is_meant(writer) || writer.change == Change::Nothing);
        self.closed_at.is_some_and(|at| at + LAST_CLOSE_WITHIN <= now) && !is_whole
    }

    /// Whether it is time for other sites to see the file as it is.
    pub fn is_due_elsewhere(&self, now: Instant) -> bool {
        let may_be_seen = |writer: &Writer| match writer.change {
            Change::Nothing | Change::Appended => true,
            Change::Grown => writer.began + UNFINISHED_AFTER <= now,
            Change::Rewritten => false,
        };
        self.kept_since.is_some_and(|since| since + SAVE_AFTER <= now)
            && self.change() != Change::Nothing
            && self.writers.values().all(may_be_seen)
    }
}
