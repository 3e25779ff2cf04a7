//! The steps in which SQLite locks a database, and which of them can share a round of the site log.
//!
//! | Step | Pending byte | Reserved byte | Shared bytes | In the site's table |
//! |---|---|---|---|---|
//! | 1 | read | | | With step 2 |
//! | 2 | read | | read | |
//! | 3 | | | read | With step 4, or with step 9 if it only reads |
//! | 4 | | write | read | |
//! | 5 | write | write | read | With step 6 |
//! | 6 | write | write | write | |
//! | 7 | write | write | read | With step 8 |
//! | 8 | | | read | |
//! | 9 | | | | |
//!
//! **A [spare range](hawser_site::Foresight) makes the database busy for no connection that would have found it free.** After steps 1, 5 and 7
//! the pending byte already stops whoever the range would. After step 3 the range stops a writer at step 5, who would have been stopped at 6.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;

use hawser_site::Mode::{Exclusive, Shared};
use hawser_site::{Family, Foresight, Lock, Span};

use super::SHARED_BYTES;
use crate::FileSystem;
use crate::open::handles::Handle;

/// A read lock on this byte begins every transaction. A writer locks it to keep new readers out.
pub(super) const PENDING_BYTE: RangeInclusive<u64> = 0x4000_0000..=0x4000_0000;
/// The one connection that may write has this byte.
pub(super) const RESERVED_BYTE: RangeInclusive<u64> = 0x4000_0001..=0x4000_0001;

/// Whether a file that begins so is a database that is not in WAL mode. SQLite reads that much as it opens one.
pub(crate) fn is_header_for_journal(bytes: &[u8]) -> bool {
    const WRITE_VERSION_AT: usize = 18;
    bytes.starts_with(b"SQLite format 3\0") && bytes.get(WRITE_VERSION_AT) == Some(&1)
}

pub(super) fn is_step(lock: &Lock) -> bool {
    lock.family == Family::Posix && [PENDING_BYTE, RESERVED_BYTE, SHARED_BYTES].contains(&lock.range)
}

pub(super) fn is_first_step(lock: &Lock) -> bool {
    (lock.family, &lock.range, lock.mode) == (Family::Posix, &PENDING_BYTE, Shared)
}

/// Steps 5 and 7. A connection that rolls back another's journal does without the reserved byte.
fn while_writing(_: &[Span], after: &[Span]) -> Option<Span> {
    let [(pending, Exclusive), (shared, Shared)] = after else { return None };
    (pending.start() == PENDING_BYTE.start() && *shared == SHARED_BYTES).then_some((SHARED_BYTES, Exclusive))
}

/// Steps 1 and 3.
fn while_beginning(before: &[Span], after: &[Span]) -> Option<Span> {
    let both @ [pending, shared] = &[(PENDING_BYTE, Shared), (SHARED_BYTES, Shared)];
    match after {
        [only] if only == pending && before.is_empty() => Some(shared.clone()),
        [only] if only == shared && before == both => Some(pending.clone()),
        _ => None,
    }
}

impl FileSystem {
    /// For a `lock` that does not wait. A first transaction begins step by step, unless the header has been read and is for a journal.
    /// One byte does not show that a program is SQLite, and in WAL mode the third step is its place in [the queue for the index](Self::gives_way).
    pub(crate) fn foresight_to_lock(&self, handle: &Handle, lock: &Lock) -> Option<Foresight> {
        if !is_step(lock) || handle.of_samba().is_some() {
            return None;
        } else if !is_first_step(lock) {
            return Some(while_writing);
        }
        let mut connection = handle.backoff.lock();
        connection.begins_at_once =
            connection.has_read_header || handle.locks_database.load(Ordering::Relaxed);
        connection.begins_at_once.then_some(while_beginning)
    }

    /// For giving up the range of `lock`. Readers leave the pending byte at once while there is a writer, or they could starve it.
    /// One that is trying again to write is about to unlock anyway.
    pub(crate) fn foresight_to_unlock(&self, handle: &Handle, lock: &Lock) -> Option<Foresight> {
        let is_third_step = is_first_step(lock) && handle.backoff.lock().begins_at_once;
        let has_writer = || !self.0.site.seems_free(&Lock { range: RESERVED_BYTE, ..lock.clone() });
        (is_third_step && (handle.backoff.lock().take_refusal() || !has_writer())).then_some(while_beginning)
    }
}
