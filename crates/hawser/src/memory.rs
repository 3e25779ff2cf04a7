//! Gives freed memory back to the system.
//!
//! Both allocators do that only in the course of later calls, which a node that has gone idle does not make.
//! Compressors get theirs from the C library, which also keeps whatever lies below a block that is still in use.

use std::time::Duration;

const EVERY: Duration = Duration::from_secs(10);

pub(crate) async fn keep_giving_back() {
    loop {
        tokio::time::sleep(EVERY).await;
        drop(tokio::task::spawn_blocking(give_back).await);
    }
}

fn give_back() {
    mimalloc::collect(true);
    #[cfg(target_env = "gnu")]
    {
        #[expect(unsafe_code, reason = "the standard library has no call for it")]
        // SAFETY: this is its signature, and it takes no pointer and does its own locking.
        unsafe extern "C" {
            safe fn malloc_trim(pad: usize) -> std::ffi::c_int;
        }
        malloc_trim(0);
    }
}
