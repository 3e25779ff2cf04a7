//! Runs the kernel's requests, and decides what a signal does to one that is waiting.
//!
//! The kernel reports every signal that a waiting process handles, down to a timer's tick, and most
//! programs treat `EINTR` from `open` or `close` as fatal. So, as on a local disk, a signal does not
//! cut short a call that the site is working on. It ends only a wait for a lock, or for a site that
//! has gone silent. A query may also wait for one silent node, so it ends if its process is being killed.

use std::cell::Cell;
use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use fuser::{Request, RequestId};
use hawser_tree::Ino;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};

use crate::callers::process::{is_being_killed, is_dead};
use crate::crew::Crew;
use crate::open::appends::HAS_DONE_NOTHING;
use crate::{Errno, FileSystem, Result};

/// A call younger than this is never given up. It covers a change of leader.
const PATIENCE: Duration = Duration::from_secs(3);
/// A site that takes longer than this to confirm its majority is silent.
const SILENCE: Duration = Duration::from_secs(1);

thread_local! {
    /// The request that this thread has just taken from the kernel, and its inode or directory.
    static CALL: Cell<(&'static str, Ino)> = const { Cell::new(("", Ino::ROOT)) };
}

/// Names the request for which [`Calls::run`] is about to be called, so that the log can say which has failed.
pub(super) fn begin_call(name: &'static str, ino: Ino) {
    CALL.set((name, ino));
}

/// What becomes of a call's work when its caller is told `EINTR`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Nature {
    /// It changes nothing, and is dropped.
    Query,
    /// Like a query, for the kernel's cache. If that is reading ahead, no signal reaches it, and its pages stay
    /// locked against other programs. So it is also dropped once its thread is dead. Whoever needs them asks again.
    Paging,
    /// It may be in the site log already, so once begun it runs to its end.
    Change,
    /// Like a change, but it must begin too: the kernel has acted on it already, and never sends it again.
    Irrevocable,
    /// Like that, but an append that has begun is given up only if its process is being killed. A program that is told `EINTR` writes again.
    Write { appends: bool },
    /// It waits for another program, so any signal drops it.
    LockWait,
}

/// The calls in progress. The kernel bounds their number: one a thread, and its background limit.
#[derive(Clone)]
pub(super) struct Calls {
    fs: FileSystem,
    runtime: Handle,
    /// Set before the session reads any request.
    crew: Arc<OnceLock<Crew>>,
    waiting: Arc<Mutex<HashMap<RequestId, Arc<Notify>>>>,
    /// Changes that still run though their callers have left. New calls wait for them, so that an
    /// interrupted `unlink` can never hit a file that was saved after it.
    stragglers: watch::Sender<usize>,
}

impl Calls {
    pub fn new(fs: FileSystem, crew: Arc<OnceLock<Crew>>) -> Self {
        Self {
            fs,
            crew,
            runtime: Handle::current(),
            waiting: Arc::default(),
            stragglers: watch::Sender::new(0),
        }
    }

    /// Runs `work`, and hands its result to `answer`, or else `EINTR`. A result that comes too late
    /// goes to `discard`.
    pub fn run<T: Send + 'static>(
        &self,
        request: &Request,
        nature: Nature,
        work: impl Future<Output = Result<T>> + Send + 'static,
        discard: impl FnOnce(T) + Send + 'static,
        answer: impl FnOnce(Result<T>) + Send + 'static,
    ) {
        let (_context, (call, Ino(ino))) = (self.runtime.enter(), CALL.get());
        let answer = move |result: Result<T>| {
            if matches!(result, Err(Errno::IO)) {
                tracing::error!(call, ino, "a program gets EIO");
            }
            answer(result)
        };
        let has_done_nothing = Arc::new(AtomicBool::new(false));
        let mut work = Box::pin(HAS_DONE_NOTHING.scope(has_done_nothing.clone(), work));
        let mut begun =
            matches!(nature, Nature::Irrevocable | Nature::Write { .. }) || *self.stragglers.borrow() == 0;
        // Most calls never wait, and are spared two switches of thread by being tried right here.
        if begun && let Poll::Ready(result) = work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return self.answer_now(|| {
                answer(result);
                drop(work);
            });
        }

        let (id, thread, began) = (request.request_id(), request.pid(), self.fs.0.site.stopwatch());
        let (calls, signal) = (self.clone(), Arc::new(Notify::new()));
        self.waiting.lock().insert(id, signal.clone());
        self.runtime.spawn(async move {
            let mut given_up = pin!(calls.given_up(nature, thread, &signal, &has_done_nothing));
            if !begun {
                let mut stragglers = calls.stragglers.subscribe();
                begun = tokio::select! {
                    _ = stragglers.wait_for(|count| *count == 0) => true,
                    () = &mut given_up => false,
                };
            }
            let result = tokio::select! {
                biased;
                result = &mut work, if begun => Some(result),
                () = given_up, if begun => None,
                else => None,
            };
            calls.waiting.lock().remove(&id);
            if nature != Nature::LockWait {
                calls.fs.0.writers.lock().kept_waiting(thread, began..calls.fs.0.site.stopwatch());
            }
            match result {
                Some(result) => answer(result),
                None if begun
                    && !has_done_nothing.load(Relaxed)
                    && matches!(nature, Nature::Change | Nature::Irrevocable | Nature::Write { .. }) =>
                {
                    calls.stragglers.send_modify(|count| *count += 1);
                    answer(Err(Errno::INTR));
                    if let Ok(value) = work.await {
                        discard(value);
                    }
                    calls.stragglers.send_modify(|count| *count -= 1);
                }
                None => {
                    drop(work);
                    answer(Err(Errno::INTR));
                }
            }
        });
    }

    /// Call it last, on the thread that has taken the request. It returns when that is to take another.
    pub fn answer_now(&self, answer: impl FnOnce()) {
        answer();
        let crew = self.crew.wait();
        if crew.can_spare_one() { crew.stand_by() } else { crew.await_request() }
    }

    /// Passes a signal on to a call. False if the call is not waiting, or not yet.
    pub fn interrupt(&self, id: RequestId) -> bool {
        self.waiting.lock().get(&id).inspect(|signal| signal.notify_one()).is_some()
    }

    async fn given_up(&self, nature: Nature, thread: u32, signal: &Notify, has_done_nothing: &AtomicBool) {
        let died = async {
            tokio::time::sleep(PATIENCE).await;
            while !is_dead(thread) {
                tokio::time::sleep(SILENCE).await;
            }
        };
        tokio::select! {
            () = self.interrupted(nature, thread, signal, has_done_nothing) => {}
            () = died, if nature == Nature::Paging => {}
        }
    }

    async fn interrupted(&self, nature: Nature, thread: u32, signal: &Notify, has_done_nothing: &AtomicBool) {
        let patient_until = Instant::now() + PATIENCE;
        signal.notified().await;
        if nature == Nature::LockWait {
            return;
        }
        while timeout_at(patient_until.max(Instant::now() + SILENCE), self.fs.0.site.confirmed())
            .await
            .is_ok()
        {
            let changes_nothing = matches!(nature, Nature::Query | Nature::Paging);
            if changes_nothing && patient_until <= Instant::now() && is_being_killed(thread) {
                return;
            }
            tokio::time::sleep(SILENCE / 4).await;
        }
        if let Nature::Write { appends } = nature
            && self.fs.0.threads.process_of(thread).is_some()
            && (appends || self.fs.may_append_otherwise(thread).await)
        {
            while !has_done_nothing.load(Relaxed) && !is_being_killed(thread) {
                tokio::time::sleep(SILENCE / 4).await;
            }
        }
    }
}
