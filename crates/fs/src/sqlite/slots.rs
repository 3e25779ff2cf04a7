//! The locks with which SQLite's transactions share the [index](super::index) of a write-ahead log.
//!
//! A program that uses an index has a lock on it in the site log, which keeps all other nodes out. So its further locks there
//! concern only this node, and need no entry. SQLite takes or gives up twenty of them before its first answer.

use std::ops::RangeInclusive;
use std::time::Duration;

use hawser_site::{Family, Lock, Mode};
use parking_lot::Mutex;

use super::index::{IN_USE_BYTE, WRITE_LOCK_BYTE};
use crate::FileSystem;
use crate::open::file::OpenFile;

const BYTES: RangeInclusive<u64> = WRITE_LOCK_BYTE..=IN_USE_BYTE - 1;

/// How often a call that waits for one looks again. SQLite seldom waits.
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// This node's locks on those bytes of an index, each on one byte.
#[derive(Default)]
pub(crate) struct Slots(Mutex<Vec<Lock>>);

/// What an owner held in a range before it took more.
struct Before(Vec<Lock>);

/// A slot that the site log has yet to grant. It is undone unless it is kept, since a call that waits can be dropped.
pub(crate) struct Pending<'a> {
    slots: &'a Slots,
    lock: &'a Lock,
    before: Option<Before>,
}

impl Pending<'_> {
    pub fn keep(mut self) {
        self.before = None;
    }
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        if let Some(before) = self.before.take() {
            self.slots.undo(self.lock, before);
        }
    }
}

fn is_within(held: &Lock, owner: u64, range: &RangeInclusive<u64>) -> bool {
    held.owner == owner && range.contains(held.range.start())
}

fn blocks(held: &Lock, wanted: &Lock) -> bool {
    (held.family == wanted.family && held.owner != wanted.owner)
        && wanted.range.contains(held.range.start())
        && [held.mode, wanted.mode].contains(&Mode::Exclusive)
}

impl Slots {
    pub fn in_the_way(&self, wanted: &Lock) -> Option<Lock> {
        self.0.lock().iter().find(|held| blocks(held, wanted)).cloned()
    }

    /// `None` if another is in the way. Unless it `is_slot`, the lock is only compared, and left to the site log.
    fn try_take(&self, lock: &Lock, is_slot: bool) -> Option<Before> {
        let mut all = self.0.lock();
        if all.iter().any(|held| blocks(held, lock)) {
            return None;
        }
        if !is_slot {
            return Some(Before(Vec::new()));
        }
        let before = all.extract_if(.., |held| is_within(held, lock.owner, &lock.range)).collect();
        all.extend(lock.range.clone().map(|byte| Lock { range: byte..=byte, ..lock.clone() }));
        Some(Before(before))
    }

    fn undo(&self, lock: &Lock, Before(before): Before) {
        let mut all = self.0.lock();
        all.retain(|held| !is_within(held, lock.owner, &lock.range));
        all.extend(before);
    }

    pub fn release(&self, owner: u64, range: &RangeInclusive<u64>) {
        self.0.lock().retain(|held| !is_within(held, owner, range));
    }
}

/// What is left to do for a lock that no slot keeps out.
pub(crate) enum Taken<'a> {
    /// Nothing: its owner has it.
    Wholly,
    /// It is a slot, but its owner does not keep other nodes out. So the site log must grant it too.
    Here(Pending<'a>),
    /// It is no slot, and a matter for the site log alone.
    No,
}

impl FileSystem {
    /// The first step of every lock. `None` if another is in the way, and it is not to `wait`.
    pub(crate) async fn take_slot<'a>(
        &self,
        file: &'a OpenFile,
        lock: &'a Lock,
        is_index: bool,
        wait: bool,
    ) -> Option<Taken<'a>> {
        let site = &self.0.site;
        let is_slot = is_index
            && lock.family == Family::Posix
            && BYTES.contains(lock.range.start())
            && BYTES.contains(lock.range.end());
        loop {
            let is_user =
                is_slot && file.state.lock().await.index.as_ref().is_some_and(|it| it.is_used_by(lock.owner));
            if is_user {
                // A node that has a lease has heard of any loss of its locks.
                site.fresh().await;
            }
            let needs_no_entry = is_user && site.seems_free(lock);
            match file.slots.try_take(lock, is_slot) {
                Some(_) if needs_no_entry => return Some(Taken::Wholly),
                before @ Some(_) if is_slot => {
                    return Some(Taken::Here(Pending { slots: &file.slots, lock, before }));
                }
                Some(_) => return Some(Taken::No),
                None if wait => tokio::time::sleep(LOOK_EVERY).await,
                None => return None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_tree::Ino;

    use super::*;

    fn lock(owner: u64, range: RangeInclusive<u64>, mode: Mode) -> Lock {
        Lock { file: Ino::ROOT, place: None, family: Family::Posix, owner, pid: 0, uid: 0, range, mode }
    }

    #[test]
    fn readers_share_a_slot_and_keep_a_writer_out_until_the_last_has_gone() {
        let (slots, to_write) = (Slots::default(), lock(3, 124..=127, Mode::Exclusive));
        for reader in [1, 2] {
            assert!(slots.try_take(&lock(reader, 125..=125, Mode::Shared), true).is_some());
        }
        for reader in [1, 2] {
            assert!(slots.try_take(&to_write, true).is_none());
            slots.release(reader, &(0..=u64::MAX));
        }
        assert!(slots.try_take(&to_write, true).is_some());
        assert!(slots.try_take(&lock(1, 0..=u64::MAX, Mode::Shared), false).is_none());
        assert!(slots.try_take(&lock(1, 123..=123, Mode::Exclusive), true).is_some());
    }

    #[test]
    fn a_refused_upgrade_leaves_the_shared_lock() {
        let (slots, upgrade) = (Slots::default(), lock(1, 124..=124, Mode::Exclusive));
        slots.try_take(&lock(1, 124..=124, Mode::Shared), true).unwrap();
        slots.undo(&upgrade, slots.try_take(&upgrade, true).unwrap());
        let is_free = |mode| slots.in_the_way(&lock(2, 124..=124, mode)).is_none();
        assert_eq!([Mode::Shared, Mode::Exclusive].map(is_free), [true, false]);
    }
}
