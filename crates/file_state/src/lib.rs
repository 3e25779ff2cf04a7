//! Decides when an open file is finished. It has no clock, socket or thread, and knows only the requests that the kernel makes.
//!
//! 1. A handle that writes at an offset, truncates or creates is *unfinished* until it is synced, unlocked or released.
//!    An append is whole by itself. A close saves, but finishes nothing, since the kernel does not say which is the last.
//! 2. While a version has an unfinished handle's writes, the site *holds* it: other sites keep the last finished one.
//! 3. Emptying the file wipes out what others have written, so nobody waits for them, unless they have emptied it too.
//!    Whoever empties it takes an unfinished overwrite over. If that was refused, only a write makes it good.
//! 4. Handles that each change their own records might never all be between two changes. So one's sync finishes the others.
//! 5. If the node dies, what is held becomes a copy. It keeps the name only within a second of a close that may have been the last.
//!
//! There is one [`FileState`] for each file that is open on a node. After each [`FileState::handle`], carry out
//! [`FileState::next_action`] and report how that went, until there is none. No other event may come in between.
//! `journal/finishing.md` has the reasons.

mod event;
mod shortfall;
mod writer;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hawser_tree::{Fate, Writing};

pub use crate::event::{Action, Event, HandleId, Write};
use crate::shortfall::Shortfall;
use crate::writer::{Change, Extent, Held, Word, Writer};

/// Writes are saved when they are this old, which leaves ten seconds of the thirty that are promised.
/// Appended bytes then go on to other sites.
pub const SAVE_AFTER: Duration = Duration::from_secs(20);

/// Bytes that have been held for this long go to other sites under a marked name, if they are new or a program has saved them.
pub const SHARE_AFTER: Duration = Duration::from_secs(600);

/// The kernel follows the last close of a file with a release well within this.
pub const LAST_CLOSE_WITHIN: Duration = Duration::from_secs(1);

/// A save that is due.
#[derive(Clone, Copy, Debug)]
struct Request {
    /// A program waits for it, and has a part in it.
    is_asked: bool,
    /// It ends the hold, unless some handle is unfinished.
    may_finish: bool,
}

/// How far the programs on one node have come with a file.
#[derive(Clone, Debug, Default)]
pub struct FileState {
    writers: BTreeMap<HandleId, Writer>,
    /// What the site knows of the version that it holds for this node, if it holds one.
    told: Option<Writing>,
    request: Option<Request>,
    wants_share: bool,
    /// The first write since the file was last whole.
    began_at: Option<Instant>,
    /// The first write that other sites have not been sent, under any name.
    unsent_since: Option<Instant>,
    /// Likewise the first close or sync.
    saved_since: Option<Instant>,
    /// The latest close, until it is known not to have been the last.
    closed_at: Option<Instant>,
    /// The handle that has made the latest write, if that has emptied the file.
    just_emptied_by: Option<HandleId>,
}

impl FileState {
    /// Takes in what has happened at `now`.
    pub fn handle(&mut self, now: Instant, event: Event) {
        match event {
            Event::Write(handle, write, size) => self.write(now, handle, &write, size),
            Event::Refuse(handle, write, errno) => self.refuse(handle, &write, errno),
            Event::Close { handle, can_map, is_empty } => self.close(now, handle, can_map, is_empty),
            Event::CloseFailed(handle) => self.update(handle, |it| {
                (it.has_failed, it.word) = (it.is_active(), Word::None);
            }),
            Event::Unlock(handle) => self.update(handle, |it| {
                it.word = if it.is_held() && !it.is_staged { Word::Unlocked } else { it.word };
            }),
            Event::Sync { handles, can_map } => self.sync(now, &handles, can_map),
            Event::Finish(handle) => self.finish(Some(now), &[handle]),
            Event::FinishAll => self.finish(Some(now), &Vec::from_iter(self.writers.keys().copied())),
            Event::Release(handle) => self.release(now, handle),
            Event::Abandon(handle) => self.abandon(now, handle),
            Event::Read(handle) => {
                let others = self.writers.iter_mut().filter(|(id, it)| **id != handle && it.is_unfinished());
                others.for_each(|(_, it)| it.may_be_known = true);
            }
            Event::Doubt(handle, is_doubted) => {
                self.writers.entry(handle).or_default().is_doubted = is_doubted
            }
            Event::Flush => self.request(false, false),
            Event::Hold(handle) => {
                let writer = self.writers.entry(handle).or_default();
                writer.held = Held::Half;
                if writer.change == Change::Nothing {
                    writer.change = Change::Grown;
                }
                self.told.get_or_insert_default();
            }
            Event::Tick { stays_here } => self.tick(now, stays_here),
            Event::Discarded | Event::Done(Action::Discard) => self.note_discard(),
            Event::Done(Action::Save { writing, finishes }) => self.note_save(now, writing, finishes),
            Event::Done(Action::Release) => self.told = None,
            Event::Done(Action::BreakOff) => {
                self.told = None;
                self.writers.values_mut().filter(|it| it.is_held()).for_each(Writer::reset);
            }
            Event::Done(Action::Share) => {
                (self.wants_share, self.unsent_since, self.saved_since) = (false, None, None);
                self.told.iter_mut().for_each(|it| (it.is_unasked, it.includes_save) = (true, false));
            }
            Event::Skipped => self.end_save(|_| {}),
            Event::Failed => self.note_failure(),
        }
        self.writers.retain(|_, it| !it.is_released || it.is_active());
        if !self.writers.values().any(Writer::is_active) {
            (self.began_at, self.unsent_since, self.saved_since, self.closed_at) = Default::default();
        }
    }

    /// What is to be done now. It stays the same until the next event.
    pub fn next_action(&self) -> Option<Action> {
        let (writers, is_abandoned) = (|| self.writers.values(), |it: &Writer| it.word == Word::Abandoned);
        // First, so that a finished version does not become a part of the next, which may be broken off.
        if self.told.is_some() && !writers().any(|it| it.is_held()) {
            return Some(Action::Release);
        }
        let mut staged = writers().filter(|it| it.is_staged).peekable();
        if staged.peek().is_some() && staged.all(|it| is_abandoned(it) && it.has_failed) {
            return Some(Action::Discard);
        }
        if let Some(Request { is_asked, may_finish }) = self.request {
            let finishes = may_finish && !writers().any(Writer::is_unfinished);
            return Some(Action::Save { writing: self.writing(is_asked), finishes });
        }
        if writers().any(|it| is_abandoned(it) && it.is_held()) {
            return Some(Action::BreakOff);
        }
        (self.wants_share && self.told.is_some()).then_some(Action::Share)
    }

    /// The `errno` with which a close or sync of `handle` must fail, since it is replacing the file's bytes and a write of its own
    /// is missing. One that only patches, and then calls `fsync`, has asked for the rest all the same.
    pub fn refusal(&self, handle: HandleId, is_sync: bool) -> Option<i32> {
        let own = self.writers.get(&handle).filter(|it| it.change == Change::Overwritten)?;
        // Records cannot be told from other programs', which must not be lost.
        let is_alone = || self.writers.iter().all(|(id, it)| *id == handle || it.change == Change::Nothing);
        let matters = own.began_afresh() || !is_sync && (own.extent != Extent::Records || is_alone());
        own.refused.as_ref().filter(|_| matters).map(|shortfall| shortfall.errno)
    }

    /// Whether the site holds a version for this node.
    pub fn is_held(&self) -> bool {
        self.told.is_some()
    }

    /// Whether it does, and knows that version to be unfinished.
    pub fn is_held_unfinished(&self) -> bool {
        self.told.is_some_and(|told| told.fate.is_half())
    }

    /// Whether some of the bytes that the file had when it was last whole have been changed or cut.
    pub fn is_overwritten(&self) -> bool {
        self.writers.values().any(|it| it.change == Change::Overwritten)
    }

    /// Whether `handle` has written since its writes were last whole.
    pub fn has_written(&self, handle: HandleId) -> bool {
        self.writers.get(&handle).is_some_and(Writer::is_active)
    }

    /// Whether it has emptied or created the file in that time.
    pub fn began_afresh(&self, handle: HandleId) -> bool {
        self.writers.get(&handle).is_some_and(Writer::began_afresh)
    }

    /// Whether it has changed only some records in that time, and has not set out to write the whole file.
    pub fn keeps_records(&self, handle: HandleId) -> bool {
        self.writers.get(&handle).is_some_and(Writer::keeps_records)
    }

    /// Whether another handle has read the file since those writes, or can tell them by its length.
    pub fn may_be_known(&self, handle: HandleId) -> bool {
        self.writers.get(&handle).is_some_and(|it| it.may_be_known)
    }

    /// The handles for whose sake the site holds the file.
    pub fn holders(&self) -> impl Iterator<Item = HandleId> {
        self.those(|it| it.is_held())
    }

    /// The handles that may be half-way through their writes.
    pub fn unfinished(&self) -> impl Iterator<Item = HandleId> {
        self.those(Writer::is_unfinished)
    }

    /// Those of them that have closed a descriptor, and written nothing since.
    pub fn closed(&self) -> impl Iterator<Item = HandleId> {
        self.those(|it| it.is_unfinished() && it.word != Word::None)
    }

    /// The holders that have given up a lock, and written nothing since.
    pub fn unlocked(&self) -> impl Iterator<Item = HandleId> {
        self.those(|it| it.word == Word::Unlocked)
    }

    /// When a holder closed a descriptor, if that may have been its last.
    pub fn closed_at(&self) -> Option<Instant> {
        self.closed_at
    }

    /// Whether the program of `handle` has been told that some of its writes are not saved.
    pub fn has_failed(&self, handle: HandleId) -> bool {
        self.writers.get(&handle).is_some_and(|it| it.has_failed)
    }

    /// Whether a release would throw staged writes away.
    pub fn has_failed_writes(&self) -> bool {
        self.writers.values().any(|it| it.has_failed && it.is_staged)
    }

    fn those(&self, is_meant: impl Fn(&Writer) -> bool) -> impl Iterator<Item = HandleId> {
        self.writers.iter().filter(move |(_, it)| is_meant(it)).map(|(id, _)| *id)
    }

    fn update(&mut self, handle: HandleId, change: impl FnOnce(&mut Writer)) {
        self.writers.entry(handle).and_modify(change);
    }

    fn request(&mut self, is_asked: bool, may_finish: bool) {
        let request = self.request.get_or_insert(Request { is_asked, may_finish });
        request.is_asked |= is_asked;
        request.may_finish |= may_finish;
    }

    /// What the site is to know, once all that is staged has been saved.
    pub fn writing(&self, is_asked: bool) -> Writing {
        let unfinished = || self.writers.values().filter(|it| it.is_unfinished());
        let fate = match unfinished().all(|it| is_asked && it.may_have_ended()) {
            true => Fate::Sealed,
            false if self.is_overwritten() => Fate::SetAside,
            false => Fate::Unfinished,
        };
        let mut changed = self.writers.values().filter(|it| it.change != Change::Nothing).peekable();
        let mut at_offsets = self.writers.values().filter(|it| it.change >= Change::Grown).peekable();
        Writing {
            is_unasked: !is_asked,
            includes_save: self.saved_since.is_some(),
            is_finished: is_asked && changed.peek().is_some() && changed.all(Writer::may_have_ended),
            fate,
            only_patches: at_offsets.peek().is_some() && at_offsets.all(Writer::patches),
        }
    }

    fn write(&mut self, now: Instant, handle: HandleId, write: &Write, size: u64) {
        let is_first = !self.writers.contains_key(&handle);
        let mut held = Held::Nothing;
        if let Write::Create { .. } = write {
            held = Held::Half;
            self.told.get_or_insert_default();
        }
        let (mut overwrites, mut owed) = (false, None);
        self.just_emptied_by = (*write == Write::Truncate(0)).then_some(handle);
        if self.just_emptied_by.is_some() {
            // The file may be empty only because another has begun to overwrite it. This handle then takes that over.
            overwrites =
                self.writers.values().any(|it| it.is_unfinished() && it.change == Change::Overwritten);
            // Another's bytes can be cut on purpose, as a log's are. Otherwise this is one more try at the refused save.
            let mut tries =
                self.writers.iter().filter(|(id, it)| !it.is_cut && (**id == handle || size == 0));
            owed = tries.find_map(|(id, _)| self.refusal(*id, true)).map(Shortfall::new);
            for (id, other) in &mut self.writers {
                let is_wiped = *id != handle && !other.began_afresh();
                if other.refused.take().is_some() || is_wiped {
                    // The site's version has the other's writes until the truncation is saved.
                    held = held.max(other.held);
                }
                if is_wiped {
                    other.reset();
                }
            }
        }
        let writer = self.writers.entry(handle).or_default();
        writer.note(write, size, is_first);
        writer.held = writer.held.max(held);
        if overwrites {
            (writer.change, writer.refused) = (Change::Overwritten, owed);
        }
        if self.writers.values().filter(|it| it.keeps_records()).count() > 1 {
            self.writers.values_mut().for_each(|it| it.has_partner |= it.keeps_records());
        }
        // This write was made to a file that had their records, and would go with them. A first write at byte 0 may as well begin a rewrite.
        let others = self.writers.iter_mut().filter(|(id, _)| **id != handle);
        others.for_each(|(_, it)| it.has_partner |= it.is_unfinished() && it.extent == Extent::Records);
        self.began_at.get_or_insert(now);
        self.unsent_since.get_or_insert(now);
    }

    fn refuse(&mut self, handle: HandleId, write: &Write, errno: i32) {
        // A program may do without the room that it asks for ahead. One that has emptied the file, and writes no more, has given up.
        let is_for_room = matches!(write, Write::Grow(_));
        let is_held_empty = self.writers.values().any(|it| it.word == Word::ClosedEmpty && it.is_held());
        if let Some(writer) = self.writers.get_mut(&handle).filter(|it| !is_for_room || it.began_afresh()) {
            writer.refused.get_or_insert(Shortfall::new(errno)).add(write);
            // A shell has emptied the file for this command, so that emptying must not be finished without it.
            if is_held_empty && writer.began_afresh() {
                writer.held = Held::Half;
            }
        }
    }

    fn close(&mut self, now: Instant, handle: HandleId, can_map: bool, is_empty: bool) {
        let is_own = |id: &HandleId, it: &Writer| it.is_active() && (*id == handle || can_map && it.is_page);
        let (mut is_staged, mut is_asked) = (false, false);
        for (_, writer) in self.writers.iter_mut().filter(|(id, it)| is_own(id, it)) {
            let is_emptied = is_empty && writer.change == Change::Overwritten;
            writer.outlives_closes |= *writer.first_closed_at.get_or_insert(now) + LAST_CLOSE_WITHIN <= now;
            if writer.word != Word::Unlocked {
                writer.word = if is_emptied { Word::ClosedEmpty } else { Word::Closed };
            }
            is_staged |= writer.is_staged;
            // The children of `script > file` close it before the first has written anything.
            is_asked |= !(is_empty && writer.outlives_closes);
        }
        if is_asked {
            self.closed_at = Some(now);
            self.saved_since = self.saved_since.or((!is_empty).then_some(now));
        }
        if is_staged || is_asked && self.told != Some(self.writing(true)) {
            self.request(is_asked, false);
        }
    }

    fn sync(&mut self, now: Instant, handles: &[HandleId], can_map: bool) {
        let own = || handles.iter().filter_map(|id| self.writers.get(id));
        let (has_offsets, patches) = (own().any(Writer::is_unfinished), own().any(Writer::patches));
        let is_shared = |it: &Writer| {
            can_map && it.is_page
                || has_offsets && it.extent == Extent::Records
                || patches && it.keeps_records()
        };
        let mut finished =
            Vec::from_iter(self.those(is_shared).filter(|id| self.refusal(*id, false).is_none()));
        finished.extend(handles);
        self.finish(Some(now), &finished);
        // It makes all writes durable, whoever has made them.
        if self.writers.values().any(|it| it.is_staged) {
            self.request(!self.writers.values().any(Writer::is_unfinished), true);
        }
    }

    /// The writes of `handles` are whole. A program has said so at `asked_at`, if at all.
    fn finish(&mut self, asked_at: Option<Instant>, handles: &[HandleId]) {
        if self.just_emptied_by.is_some_and(|id| handles.contains(&id) && self.began_afresh(id))
            && self.writers.values().all(|it| it.refused.is_none())
        {
            self.writers.values_mut().filter(|it| it.is_active()).for_each(|it| it.is_cut = true);
        }
        let (mut has_written, mut is_staged) = (false, false);
        let is_meant = |id: &HandleId, it: &Writer| handles.contains(id) && it.is_active() && it.can_finish();
        for (_, writer) in self.writers.iter_mut().filter(|(id, it)| is_meant(id, it)) {
            has_written = true;
            is_staged |= writer.is_staged;
            if writer.is_staged { writer.word = Word::Finished } else { writer.reset() }
        }
        let is_half = self.writers.values().any(|it| it.held == Held::Half && it.word != Word::Finished);
        if !is_half && !is_staged {
            // What is left of the hold is whole too.
            self.writers.values_mut().for_each(|it| it.held = Held::Nothing);
            self.writers.values_mut().filter(|it| !it.is_active()).for_each(Writer::reset);
        }
        if has_written {
            self.saved_since = self.saved_since.or(asked_at).filter(|_| is_half || is_staged);
        }
        let is_news = self.told.is_some_and(|told| told.includes_save != self.saved_since.is_some());
        if is_staged || is_half && is_news {
            self.request(asked_at.is_some(), true);
        }
    }

    fn release(&mut self, now: Instant, handle: HandleId) {
        let lacks_write = self.refusal(handle, false).is_some();
        let Some(writer) = self.writers.get_mut(&handle) else { return };
        let is_refused = lacks_write || !writer.can_finish();
        (writer.is_released, writer.has_failed) = (true, writer.has_failed || is_refused);
        match writer.has_failed {
            true if writer.is_staged || is_refused => self.give_up(handle),
            true => self.abandon(now, handle),
            false => self.finish(Some(now), &[handle]),
        }
    }

    fn abandon(&mut self, now: Instant, handle: HandleId) {
        let Some(writer) = self.writers.get(&handle) else { return };
        // Other programs have built on such records, which must not be taken from under them.
        let are_built_on = writer.keeps_records() && (writer.has_partner || writer.word != Word::None);
        if writer.is_unfinished() && !are_built_on {
            self.give_up(handle)
        } else {
            self.finish(Some(now), &[handle])
        }
    }

    fn give_up(&mut self, handle: HandleId) {
        self.update(handle, |it| it.word = Word::Abandoned);
        // Others' offsets are those of the version that is about to become a copy.
        if self.writers.values().any(|it| it.is_staged && !(it.word == Word::Abandoned && it.has_failed)) {
            self.request(false, false);
        }
    }

    fn tick(&mut self, now: Instant, stays_here: bool) {
        let is_past = |since: Option<Instant>, wait| since.is_some_and(|since| since + wait <= now);
        self.writers
            .values_mut()
            .for_each(|it| it.outlives_closes |= is_past(it.first_closed_at, LAST_CLOSE_WITHIN));
        let is_outlived = self.closed_at.take_if(|at| *at + LAST_CLOSE_WITHIN <= now).is_some();
        if is_outlived && self.told.is_some_and(|told| !(told.fate.is_half() && told.includes_save)) {
            self.request(false, false);
        }
        if stays_here || self.writers.values().all(|it| it.change == Change::Nothing) {
            return;
        }
        let is_old = is_past(self.unsent_since, SAVE_AFTER);
        if self.unfinished().next().is_none() {
            if is_old {
                self.finish(None, &Vec::from_iter(self.writers.keys().copied()));
            }
            return;
        }
        // Half a rewrite that nobody has saved is of no use to anybody. A recording is.
        let is_new = !self.is_overwritten() || self.writers.values().any(|it| it.extent == Extent::Created);
        if is_past(self.saved_since, SHARE_AFTER) || is_new && is_old && is_past(self.began_at, SHARE_AFTER) {
            self.wants_share = true;
            self.request(false, false);
        }
    }

    fn note_save(&mut self, now: Instant, writing: Writing, finishes: bool) {
        // A close returns only now, however long its save has taken.
        if let Some(closed_at) = self.closed_at.as_mut().filter(|_| !writing.is_unasked) {
            let began = std::mem::replace(closed_at, now);
            let first_closes = self.writers.values_mut().filter_map(|it| it.first_closed_at.as_mut());
            first_closes.filter(|at| **at == began).for_each(|at| *at = now);
        }
        self.told = (!finishes).then_some(writing);
        self.end_save(if finishes { Writer::reset } else { Writer::note_held });
    }

    fn end_save(&mut self, saved: impl Fn(&mut Writer)) {
        self.request = None;
        for writer in self.writers.values_mut() {
            saved(writer);
            writer.is_staged = false;
            let is_whole =
                writer.word == Word::Finished || (writer.word, writer.held) == (Word::Abandoned, Held::Whole);
            if is_whole || !writer.is_held() {
                writer.reset();
            }
        }
        self.wants_share &= self.told.is_some();
    }

    fn note_discard(&mut self) {
        for writer in self.writers.values_mut().filter(|it| it.is_staged) {
            (writer.is_staged, writer.has_failed) = (false, true);
            if writer.word != Word::Abandoned {
                writer.word = Word::None;
            }
            // Whatever it has appended before is whole.
            if !writer.is_held() || writer.change < Change::Grown {
                writer.reset();
            }
        }
    }

    fn note_failure(&mut self) {
        (self.request, self.wants_share) = (None, false);
        for writer in self.writers.values_mut().filter(|it| it.is_staged) {
            match writer.is_released || writer.word == Word::Abandoned {
                // No program is left to try again.
                true => (writer.word, writer.has_failed) = (Word::Abandoned, true),
                false => writer.word = Word::None,
            }
        }
    }
}
