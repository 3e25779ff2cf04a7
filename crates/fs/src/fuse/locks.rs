//! The requests that take, give up and test a lock.

use fuser::{INodeNo, LockType, ReplyEmpty, ReplyLock, Request};

use super::adapter::Adapter;
use super::calls::Nature::{Change, LockWait, Query};
use super::replies::done;
use super::{annex, convert};
use crate::{Errno, LockRequest};

impl Adapter {
    pub fn lock(
        &self,
        req: &Request,
        id: INodeNo,
        lock: LockRequest,
        kind: LockType,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        if annex::has(id) {
            return reply.ok();
        }
        let Some(mode) = convert::lock_mode(kind) else {
            let fs = self.fs.clone();
            let work = async move { fs.unlock(lock).await };
            return self.run(req, Change, work, reply, done);
        };
        let cache = self.cache.clone();
        let drop_cache_and_answer = move |reply: ReplyEmpty| {
            // It waits for reads and write-backs in progress, so not on a thread that serves those.
            drop(tokio::task::spawn_blocking(move || match cache.drop_pages(id) {
                Ok(()) => reply.ok(),
                Err(error) => reply.error(error.into()),
            }))
        };
        let fs = self.fs.clone();
        let work = async move { fs.lock(lock, mode, wait).await };
        self.run(req, if wait { LockWait } else { Query }, work, reply, move |reply, changed| {
            if changed { drop_cache_and_answer(reply) } else { reply.ok() }
        })
    }

    pub fn test_lock(&self, req: &Request, id: INodeNo, lock: LockRequest, kind: LockType, reply: ReplyLock) {
        let (start, end) = (*lock.range.start(), *lock.range.end());
        if annex::has(id) {
            return reply.locked(start, end, LockType::Unlock, 0);
        }
        let mode = convert::lock_mode(kind).ok_or(Errno::INVAL);
        let fs = self.fs.clone();
        let work = async move { fs.test_lock(lock, mode?).await };
        self.run(req, Query, work, reply, move |reply, held| match held {
            Some(held) => {
                reply.locked(*held.range.start(), *held.range.end(), convert::lock_type(held.mode), held.pid)
            }
            None => reply.locked(start, end, LockType::Unlock, 0),
        })
    }
}
