//! The threads that move data in bulk: over links to other sites, and as pieces of large files between a site's nodes.
//!
//! A save needs some thirty turns on a processor, so it passes through none of these, and during a flood they give way to all others.
//! **They give way only for as long as they still move 160 Mbit/s**, so a busy machine cannot starve a link.
//! For example, a vessel that is plugged in at a gigabit gives way within a tenth of a second, and one on 20 Mbit/s does not.

use std::collections::HashSet;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};
use rustix::thread::gettid;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;

/// It is a flood if so much is moved in each period.
const FLOOD_BYTES: usize = 2_000_000;
const PERIOD: Duration = Duration::from_millis(100);

/// How much less a thread counts for while it gives way.
const NICENESS: i32 = 15;
/// From Linux 6.12 on, a thread that wakes takes the processor at once only from one that has asked for longer turns.
const LONG_TURN: Duration = Duration::from_millis(5);

static RUNTIME: OnceLock<Runtime> = OnceLock::new();
static THREADS: LazyLock<Threads> = LazyLock::new(Threads::default);

/// Starts them, for the rest of this process's life. They are watched from `others`, which never gives way.
pub fn start(builder: &mut Builder, others: &Runtime) -> io::Result<()> {
    builder.thread_name("bulk");
    if may_regain_priority() {
        builder.on_thread_start(|| THREADS.join()).on_thread_stop(|| THREADS.leave());
    }
    others.spawn(THREADS.watch());
    RUNTIME.set(builder.build()?).map_err(|_| io::ErrorKind::AlreadyExists.into())
}

/// Their runtime, or the caller's in a program that has not started them.
pub fn runtime() -> Handle {
    RUNTIME.get().map_or_else(Handle::current, |runtime| runtime.handle().clone())
}

/// Ends within a moment during a flood, and otherwise waits for the next.
pub async fn flood() {
    THREADS.is_flooded.notified().await;
}

/// Has the calling thread count for so much less than the process, whichever thread has started it.
pub fn set_niceness(extra: i32) {
    set_priority(gettid(), extra, Duration::ZERO);
}

/// Whether the caller is one of them.
pub(crate) fn is_current() -> bool {
    RUNTIME.get().is_some_and(|runtime| runtime.handle().id() == Handle::current().id())
}

pub(crate) fn note_moved(bytes: usize) {
    THREADS.note_moved(bytes);
}

#[derive(Default)]
struct Threads {
    members: Mutex<Members>,
    moved_bytes: AtomicUsize,
    has_moved_much: Notify,
    is_flooded: Notify,
}

#[derive(Default)]
struct Members {
    ids: HashSet<Pid>,
    give_way: bool,
}

impl Members {
    fn tell(&self, thread: Pid) {
        match self.give_way {
            true => set_priority(thread, NICENESS, LONG_TURN),
            false => set_priority(thread, 0, Duration::ZERO),
        }
    }
}

impl Threads {
    fn join(&self) {
        let mut members = self.members.lock();
        members.ids.insert(gettid());
        members.tell(gettid());
    }

    fn leave(&self) {
        self.members.lock().ids.remove(&gettid());
    }

    fn note_moved(&self, bytes: usize) {
        let before = self.moved_bytes.fetch_add(bytes, Relaxed);
        if before < FLOOD_BYTES && before + bytes >= FLOOD_BYTES {
            self.has_moved_much.notify_one();
        }
    }

    /// It has no timer while little is moved.
    async fn watch(&self) {
        loop {
            self.moved_bytes.store(0, Relaxed);
            tokio::time::sleep(PERIOD).await;
            let is_flood = self.moved_bytes.load(Relaxed) >= FLOOD_BYTES;
            self.give_way(is_flood);
            if is_flood {
                self.is_flooded.notify_waiters();
            }
            while self.moved_bytes.load(Relaxed) < FLOOD_BYTES {
                self.has_moved_much.notified().await;
            }
        }
    }

    fn give_way(&self, give_way: bool) {
        let mut members = self.members.lock();
        if std::mem::replace(&mut members.give_way, give_way) != give_way {
            members.ids.iter().for_each(|&thread| members.tell(thread));
        }
    }
}

/// Only root may, or a process whose limit on niceness allows it.
fn may_regain_priority() -> bool {
    let shift = |by| setpriority_process(Some(gettid()), getpriority_process(Some(gettid()))? + by);
    shift(-1).and_then(|()| shift(1)).is_ok()
}

/// A `turn` of no length is the kernel's usual one.
#[expect(unsafe_code, reason = "no library has a safe call for it")]
fn set_priority(thread: Pid, extra_niceness: i32, turn: Duration) {
    let (thread, usual) = (thread.as_raw_nonzero().get(), getpriority_process(Some(getpid())).unwrap_or(0));
    // SAFETY: the attributes are plain numbers. The kernel is told their size, and uses them only during each call.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(
            libc::SYS_sched_getattr,
            thread,
            &raw mut attributes,
            size_of::<libc::sched_attr>(),
            0,
        ) == 0
        {
            attributes.sched_runtime = turn.as_nanos() as u64;
            attributes.sched_nice = usual + extra_niceness;
            libc::syscall(libc::SYS_sched_setattr, thread, &raw const attributes, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn threads_give_way_in_a_flood_and_not_once_they_are_slowed_down() {
        let (threads, niceness) = (Threads::default(), || getpriority_process(Some(gettid())).unwrap());
        let (usual, lower) = (niceness(), 19.min(niceness() + NICENESS));
        assert!(may_regain_priority(), "the tests run as root");
        threads.join();
        let traffic = async {
            for (bytes, expected) in [
                (FLOOD_BYTES / 10, usual),
                (FLOOD_BYTES, lower),
                (FLOOD_BYTES / 10, usual),
                (FLOOD_BYTES, lower),
                (0, usual),
            ] {
                for step in 0..40 {
                    threads.note_moved(bytes);
                    tokio::time::sleep(PERIOD / 4).await;
                    assert!(step < 12 || niceness() == expected, "at step {step} with {bytes} bytes");
                }
            }
        };
        tokio::select! {
            () = threads.watch() => unreachable!(),
            () = traffic => {}
        }
    }
}
