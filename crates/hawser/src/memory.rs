//! Gives freed memory back to the system.
//!
//! Both allocators do that only in the course of later calls, which a node that has gone idle does not make.
//! Compressors get theirs from the C library, which also keeps whatever lies below a block that is still in use.

use std::ffi::c_int;
use std::time::Duration;

const EVERY: Duration = Duration::from_secs(10);
/// Or most of a receiver's memory would be what it has freed in the last few seconds.
const IN_A_FLOOD_EVERY: Duration = Duration::from_millis(150);
const LARGE_BYTES: c_int = 2 << 20;

pub(crate) async fn keep_giving_back() {
    give_large_blocks_back_at_once();
    loop {
        tokio::time::sleep(IN_A_FLOOD_EVERY).await;
        let _ = tokio::time::timeout(EVERY - IN_A_FLOOD_EVERY, hawser_net::bulk::flood()).await;
        drop(tokio::task::spawn_blocking(give_back).await);
    }
}

/// Otherwise each keeps all that it has handed out in the last seconds, which doubles the peak while patches are made.
#[expect(unsafe_code, reason = "neither allocator has a safe call for it")]
fn give_large_blocks_back_at_once() {
    use mimalloc::sys::{mi_option_arena_purge_immediate_size, mi_option_set};
    // SAFETY: it stores one number, and the allocator is right with the old one or the new.
    unsafe { mi_option_set(mi_option_arena_purge_immediate_size, (LARGE_BYTES >> 10).into()) };
    #[cfg(target_env = "gnu")]
    {
        const M_TRIM_THRESHOLD: c_int = -1;
        const M_MMAP_THRESHOLD: c_int = -3;
        // SAFETY: this is its signature, and it takes no pointer and does its own locking.
        unsafe extern "C" {
            safe fn mallopt(option: c_int, value: c_int) -> c_int;
        }
        mallopt(M_MMAP_THRESHOLD, LARGE_BYTES);
        // That stops this from growing by itself.
        mallopt(M_TRIM_THRESHOLD, 2 * LARGE_BYTES);
    }
}

fn give_back() {
    mimalloc::collect(true);
    #[cfg(target_env = "gnu")]
    {
        #[expect(unsafe_code, reason = "the standard library has no call for it")]
        // SAFETY: this is its signature, and it takes no pointer and does its own locking.
        unsafe extern "C" {
            safe fn malloc_trim(pad: usize) -> c_int;
        }
        malloc_trim(0);
    }
}
