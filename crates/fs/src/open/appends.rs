//! Keeps an append whole, and at the end, while other nodes append to the same file.
//!
//! The kernel cuts a long write, or one of many parts, into several requests, and does not say that more will follow.
//! Nor does it pass `RWF_APPEND` on: it sends a write at the size that it last saw.
//! Nor `RWF_NOAPPEND`. The [system call](SystemCall) says all that.
//!
//! Where that cannot be read, any append may have more to follow until the kernel shows that no write is under way. It
//! has the inode's lock for the whole of a call, so every other request that needs that lock shows it, and the node can cause one.

use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use hawser_tree::Ino;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;

use crate::callers::inquiry::Inquiry;
use crate::callers::system_call::SystemCall;
use crate::open::file::{OpenFile, Turn};
use crate::open::handles::Handle;
use crate::open::save::right_of_way;
use crate::{Caller, Edit, FileSystem, HandleId, Result};

/// A request ends after so many pages or parts, so a shorter one is the last of its call.
const LEAST_CUT_BYTES: usize = 256;

/// The rest of a call never comes if its program is killed, or its buffer is bad.
const REST_COMES_WITHIN: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(1);

tokio::task_local! {
    /// While this is set, the request that is being run may be dropped, whatever its nature.
    pub(crate) static HAS_DONE_NOTHING: Arc<AtomicBool>;
}

/// A call whose first requests have been staged. The kernel lets no other write to the file in meanwhile.
#[derive(Clone, Copy)]
pub(crate) struct HalfAppended {
    thread: u32,
    /// `None` if the call is hidden, and so may as well have ended.
    call: Option<u64>,
    sent_bytes: u64,
    until: Instant,
}

/// What is known of how a handle writes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Habit {
    has_appended_by_flag: bool,
    /// Where its last write ended.
    next_offset: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct WriteCall {
    /// Tells one call from another, and gives no address away.
    call: u64,
    bytes: u64,
    /// Those of `pwritev2`.
    flags: u64,
}

impl WriteCall {
    pub fn of(thread: u32) -> Option<Self> {
        static SECRET: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        let call = SystemCall::of(thread)?;
        let [_, address, count, _, _, flags] = call.arguments;
        let bytes = match call.number {
            libc::SYS_write | libc::SYS_pwrite64 => count,
            libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => {
                // Each part is an address and a length.
                let mut parts = vec![0; 2 * size_of::<usize>() * count.min(libc::UIO_MAXIOV as u64) as usize];
                call.memory()?.read_exact_at(&mut parts, address).ok()?;
                let lengths = parts.chunks_exact(size_of::<usize>()).skip(1).step_by(2);
                let length = |word: &[u8]| usize::from_ne_bytes(word.try_into().expect("it has that size"));
                lengths.map(|word| length(word) as u64).fold(0, u64::saturating_add)
            }
            _ => return None,
        };
        let flags = if call.number == libc::SYS_pwritev2 { flags } else { 0 };
        Some(Self { call: SECRET.hash_one(call), bytes, flags })
    }
}

impl FileSystem {
    /// Like [`Self::edit`], for one request of a program's write, which the kernel has put at `offset`.
    /// With `syncs`, the write is to be durable when its call returns.
    pub(crate) async fn write_part(
        &self,
        caller: Caller,
        id: HandleId,
        offset: u64,
        edit: Edit,
        drop_set_id: bool,
        syncs: bool,
    ) -> Result<()> {
        let handle = self.0.handles.get(id)?;
        if handle.file.resizing.try_read().is_err() {
            handle.file.wait_harmlessly(async { drop(handle.file.resizing.read().await) }).await;
        }
        // The end of a write makes the kernel discard a refresh. One through the cache holds a page that it needs.
        if handle.bypasses_cache {
            // A save keeps the state for as long as it waits for the site.
            handle.file.wait_harmlessly(async { drop(handle.file.state.lock().await) }).await;
            drop(handle.file.refreshing.lock().await);
        }
        let write: Option<WriteCall> = match self.may_be_more_than_it_says(&handle, offset, &edit).await {
            true => {
                let (shared, inquiry) = (self.0.clone(), Inquiry::WriteCall { thread: caller.thread });
                hawser_site::blocking(move || shared.inquire(inquiry)).await
            }
            false => None,
        };
        let has_flag = |flag: libc::c_int| write.as_ref().is_some_and(|write| write.flags & flag as u64 != 0);
        let edit = match edit {
            Edit::Append(data) if has_flag(libc::RWF_NOAPPEND) => Edit::Write { offset, data },
            Edit::Write { data, .. } if has_flag(libc::RWF_APPEND) => {
                handle.habit.lock().has_appended_by_flag = true;
                Edit::Append(data)
            }
            Edit::Write { data, .. } if handle.is_appending_for_windows(offset).await => Edit::Append(data),
            edit => edit,
        };
        if matches!(edit, Edit::Append(_)) {
            self.wait_before_appending(&handle.file, syncs).await;
        }
        let earlier = *handle.file.half_appended.lock();
        let (mut half, thread, until) = (None, caller.thread, Instant::now() + REST_COMES_WITHIN);
        match (&edit, write) {
            (Edit::Append(data), Some(WriteCall { call, bytes, .. })) => {
                let (call, len) = (Some(call), data.len() as u64);
                let sent_bytes = earlier.filter(|it| it.call == call).map_or(0, |it| it.sent_bytes) + len;
                half = (sent_bytes < bytes).then_some(HalfAppended { thread, call, sent_bytes, until });
            }
            (Edit::Append(data), None) if data.len() >= LEAST_CUT_BYTES && self.has_neighbours() => {
                half = Some(HalfAppended { thread, call: None, sent_bytes: 0, until });
            }
            (Edit::Write { .. }, _) => handle.habit.lock().next_offset = edit.reach(0),
            _ => {}
        }
        *handle.file.half_appended.lock() = half.or(earlier);
        let staged = self.saving_commits(&handle, &edit, self.edit(id, edit.clone(), drop_set_id)).await;
        *handle.file.half_appended.lock() = half.filter(|_| staged.is_ok());
        staged?;
        match half {
            None if syncs => {
                self.sync(id).await?;
                Box::pin(self.finish_attrs(&handle)).await
            }
            Some(HalfAppended { call: None, .. }) if syncs => self.sync_unfinished_call(&handle).await,
            Some(HalfAppended { call: Some(_), .. }) => Ok(()),
            _ => self.write_through(&handle.file).await,
        }
    }

    /// An append that has been staged cannot be taken back. So it first waits for a save that is under way, and for the majority if it `syncs`.
    async fn wait_before_appending(&self, file: &OpenFile, syncs: bool) {
        let wait = async {
            drop(file.turn.lock().await);
            if syncs && self.has_neighbours() {
                self.0.site.confirmed().await;
            }
        };
        file.wait_harmlessly(wait).await
    }

    /// Whether the write that `thread` is making may go to the end of its file, though that was not opened for appending.
    pub(crate) async fn may_append_otherwise(&self, thread: u32) -> bool {
        let shared = self.0.clone();
        let write: Option<WriteCall> =
            hawser_site::blocking(move || shared.inquire(Inquiry::WriteCall { thread })).await;
        write.is_some_and(|write| write.flags & libc::RWF_APPEND as u64 != 0)
            || self.0.threads.process_of(thread).is_some_and(|it| it.is_samba())
    }

    /// Saves a request that may be the last of its call, and keeps the other nodes out in case it is not.
    async fn sync_unfinished_call(&self, handle: &Handle) -> Result<()> {
        let (file, turn) = (&handle.file, handle.file.turn.lock().await);
        if !file.keeps_right_of_way.swap(true, Ordering::Relaxed) {
            self.0.site.lock(right_of_way(file.ino)).await;
            tokio::spawn(self.clone().give_way_after_call(file.clone()));
        }
        let synced = self.sync_in_turn(handle.writer().uid, handle, &turn).await;
        // The rest cannot have come meanwhile, however long that took.
        file.half_appended.lock().iter_mut().for_each(|half| half.until = Instant::now() + REST_COMES_WITHIN);
        synced
    }

    async fn give_way_after_call(self, file: Arc<OpenFile>) {
        let turn = self.turn_to_save(&file).await;
        // The call's last request may be only staged so far. If this fails, so does the save that it makes next.
        let _ = self.save_if_written(&file, &turn).await;
        self.give_way(&file).await;
        file.keeps_right_of_way.store(false, Ordering::Relaxed);
    }

    /// The turn, at a moment when no append is half-way.
    pub(crate) async fn turn_to_save<'f>(&self, file: &'f OpenFile) -> Turn<'f> {
        let mut probe: Option<(_, JoinHandle<()>)> = None;
        loop {
            let turn = file.turn.lock().await;
            let half = file.half_appended.lock().filter(|half| Instant::now() < half.until);
            // A probe that the kernel has passed on does not end while this waits. So this one has failed.
            let Some(half) = half.filter(|_| !probe.as_ref().is_some_and(|(_, probe)| probe.is_finished()))
            else {
                return turn;
            };
            drop(turn);
            if half.call.is_none()
                && probe.is_none()
                && let Some(begin) = self.0.probe_inode_lock.get()
            {
                probe = Some((file.awaiting_gap.read().await, begin(file.ino)));
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Call it for a request that the kernel makes under the inode's lock, and that is no write.
    pub(crate) fn note_no_write_under_way(&self, ino: Ino) {
        self.0.files.get(ino).into_iter().for_each(|file| *file.half_appended.lock() = None);
    }

    /// The request that a probe has caused. No write can begin until those who were waiting have had the turn.
    pub(crate) async fn answer_probe(&self, ino: Ino) {
        self.note_no_write_under_way(ino);
        if let Some(file) = self.0.files.get(ino) {
            drop(file.awaiting_gap.write().await);
        }
    }

    /// Asking takes longer than most writes do. So of those at an offset, only the first after each save is
    /// asked about, and one that jumps to the end of the file.
    async fn may_be_more_than_it_says(&self, handle: &Handle, offset: u64, edit: &Edit) -> bool {
        let (has_neighbours, habit) = (self.has_neighbours(), *handle.habit.lock());
        let state = handle.file.state.lock().await;
        match edit {
            Edit::Append(data) => offset != state.size() || has_neighbours && data.len() >= LEAST_CUT_BYTES,
            Edit::Write { offset, .. } if has_neighbours => {
                let is_first = !state.unsaved.as_ref().is_some_and(|it| it.writers.contains_key(&handle.id));
                let is_at_end = *offset == state.size() && (*offset == 0 || *offset != habit.next_offset);
                habit.has_appended_by_flag || is_first || is_at_end
            }
            _ => false,
        }
    }
}

impl OpenFile {
    /// Has a write that has done nothing yet `wait` where a signal can end it. The rest of an append that has begun does not.
    async fn wait_harmlessly(&self, wait: impl Future<Output = ()>) {
        let set = |value| _ = HAS_DONE_NOTHING.try_with(|it| it.store(value, Ordering::Relaxed));
        if self.half_appended.lock().is_none_or(|half| half.until <= Instant::now()) {
            set(true);
            wait.await;
            set(false);
        }
    }

    /// `thread` is making a call that is no write. The kernel calls all threads that are hidden from the node 0.
    pub fn note_other_call(&self, thread: u32) {
        self.half_appended.lock().take_if(|half| half.thread == thread && thread != 0);
    }
}
