//! Has as few threads as will do take requests from one of the kernel's queues.
//!
//! The kernel wakes the thread that has slept longest, even while another polls, and waking it takes longer than most answers.
//! So the threads that are not needed *stand by*, where the kernel does not see them. No request waits long for them: one is
//! the lookout, and doubles the crew within a millisecond if the queue does not empty.
//!
//! So `ls -l` is served by one thread, which is awake for each request but the first. If that thread then waits for a disk while
//! another program calls, the lookout joins it, and one of the two stands by again 10 ms later.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use parking_lot::Mutex;

const LOOK_EVERY: Duration = Duration::from_micros(500);
/// A queue does not empty if it has a request at so many glances in a row.
const GLANCES: usize = 3;
const BETWEEN_GLANCES: Duration = Duration::from_micros(10);
const HALVED_EVERY: Duration = Duration::from_millis(10);

const RECALL_AFTER_MS: u8 = 50;

const LONGEST_POLL: Duration = Duration::from_micros(100);
/// It always polls again after this many requests.
const LONGEST_BREAK: u32 = 255;

/// Await it before blocking for long. A call runs on the thread that has taken it until it first yields, and those threads are few.
pub(crate) async fn leave_request_thread() {
    tokio::task::yield_now().await
}

pub(crate) struct Crew {
    queue: OwnedFd,
    roster: Mutex<Roster>,
    /// Locked by the lookout. It has a byte when that is to stop dozing.
    bell: Mutex<UnixStream>,
    bell_pull: UnixStream,
    /// Locked by the thread that polls.
    breaks: Mutex<Breaks>,
    /// See [`Self::recalled_when_idle`].
    longest_doze: PollTimeout,
}

struct Roster {
    serving: usize,
    wanted: usize,
    changed_at: Instant,
    lookout: Lookout,
    /// How often all who stood by have been sent back to the queue.
    recalls: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lookout {
    HasNews,
    /// No request has been dealt with since it last looked.
    HasNoNews,
    /// It watches the queue itself, so that an idle crew has no timer.
    Dozes,
}

/// After how many requests nobody is to poll: now, and if the next poll is in vain.
#[derive(Default)]
struct Breaks {
    left: u32,
    next: u32,
}

impl Crew {
    /// So many threads begin by `serving`. Any others begin with [`Self::stand_by`].
    pub fn new(queue: BorrowedFd, serving: usize) -> io::Result<Self> {
        let roster = Roster {
            serving,
            wanted: 1,
            changed_at: Instant::now(),
            lookout: Lookout::HasNoNews,
            recalls: 0,
        };
        let (queue, (bell, bell_pull)) = (queue.try_clone_to_owned()?, UnixStream::pair()?);
        let (breaks, longest_doze) = (Mutex::default(), PollTimeout::NONE);
        Ok(Self { queue, roster: roster.into(), bell: bell.into(), bell_pull, breaks, longest_doze })
    }

    /// Nobody goes on standing by once the queue has been idle for a moment. Each is spared again after its next request.
    ///
    /// A mount's threads stand by inside a request, and `fuser` answers an unmount only when no thread is inside one.
    pub fn recalled_when_idle(self) -> Self {
        Self { longest_doze: RECALL_AFTER_MS.into(), ..self }
    }

    /// Call it after each request. If it is true, this thread must stand by or end.
    pub fn can_spare_one(&self) -> bool {
        let (now, mut roster) = (Instant::now(), self.roster.lock());
        if std::mem::replace(&mut roster.lookout, Lookout::HasNews) == Lookout::Dozes {
            (&self.bell_pull).write_all(&[0]).expect("the lookout takes each byte");
        }
        if roster.changed_at + HALVED_EVERY < now {
            (roster.wanted, roster.changed_at) = (roster.wanted.div_ceil(2), now);
        }
        let is_spare = roster.serving > roster.wanted;
        roster.serving -= usize::from(is_spare);
        is_spare
    }

    /// Returns when this thread is needed, as all are once the queue has been closed.
    pub fn stand_by(&self) {
        let recalls = self.roster.lock().recalls;
        let mut bell = self.bell.lock();
        loop {
            let mut roster = self.roster.lock();
            if roster.serving < roster.wanted || roster.recalls != recalls {
                roster.serving += 1;
                return;
            }
            let has_news = roster.lookout == Lookout::HasNews;
            roster.lookout = if has_news { Lookout::HasNoNews } else { Lookout::Dozes };
            drop(roster);
            if has_news {
                sleep(LOOK_EVERY)
            } else {
                self.doze(&mut bell)
            }
            if self.does_not_empty() {
                let mut roster = self.roster.lock();
                (roster.wanted, roster.changed_at) = (2 * roster.serving, Instant::now());
            }
        }
    }

    fn doze(&self, bell: &mut UnixStream) {
        let mut sources = [self.queue.as_fd(), bell.as_fd()].map(|it| PollFd::new(it, PollFlags::POLLIN));
        if poll(&mut sources, self.longest_doze) == Ok(0) {
            self.roster.lock().recalls += 1;
        }
        if std::mem::replace(&mut self.roster.lock().lookout, Lookout::HasNews) != Lookout::Dozes {
            bell.read_exact(&mut [0]).expect("it has been rung");
        }
    }

    fn does_not_empty(&self) -> bool {
        self.has_request() && (1..GLANCES).inspect(|_| sleep(BETWEEN_GLANCES)).all(|_| self.has_request())
    }

    /// Stays awake for a moment, since most requests follow another closely. At most one thread does, and ever more rarely while
    /// that is in vain, as it is if the program needs that very processor.
    pub fn await_request(&self) {
        let Some(mut breaks) = self.breaks.try_lock() else { return };
        if breaks.left > 0 {
            breaks.left -= 1;
            return;
        }
        let began = Instant::now();
        while !self.has_request() {
            if began.elapsed() > LONGEST_POLL {
                *breaks = Breaks { left: breaks.next, next: LONGEST_BREAK.min(breaks.next * 2 + 1) };
                return;
            }
        }
        breaks.next /= 2;
    }

    fn has_request(&self) -> bool {
        poll(&mut [PollFd::new(self.queue.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) != Ok(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_but_one_are_spared_and_return_for_a_request_that_nobody_takes_or_at_the_end() {
        for is_closed in [false, true] {
            let (queue, mut kernel) = io::pipe().unwrap();
            let crew = Crew::new(queue.as_fd(), 6).unwrap();
            assert_eq!((0..100).filter(|_| crew.can_spare_one()).count(), 5);
            std::thread::scope(|scope| {
                (0..5).for_each(|_| drop(scope.spawn(|| crew.stand_by())));
                for _ in 0..3 {
                    while crew.roster.lock().lookout != Lookout::Dozes {
                        sleep(LOOK_EVERY);
                    }
                    assert!(!crew.can_spare_one());
                }
                if is_closed { drop(kernel) } else { kernel.write_all(b"request").unwrap() }
            });
            assert_eq!(crew.roster.lock().serving, 6);
        }
    }
}
