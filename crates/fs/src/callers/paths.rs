//! The paths in the system call that a thread is in, and what that call wants with one name in them.
//!
//! The caller can forge all of it, so it must grant nothing.

use std::fs::File;
use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};

use crate::callers::system_call::SystemCall;

const MAX_PATH_BYTES: usize = 4096;

/// Linux follows 40 links in one path, and some may be real ones.
const MOST_PARTS_FOLLOWED: usize = 32;

/// Why a name is looked up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// If it were a symbolic link, the call would surely follow that.
    Follow,
    /// The call may move it.
    Move,
    Other,
}

/// Why `thread` looks `name` up, unless it is hidden.
pub(crate) fn purpose_of_lookup(thread: u32, name: &[u8]) -> Option<Purpose> {
    let call = SystemCall::of(thread)?;
    let (memory, mut purpose) = (call.memory()?, None);
    for (address, at_end) in path_arguments(&call) {
        let path = read_path(&memory, address)?;
        if last_part(&path) == Some(name) && at_end != Purpose::Follow {
            return Some(at_end);
        }
        let is_short = path.split(|byte| *byte == b'/').count() <= MOST_PARTS_FOLLOWED;
        purpose = if is_short { purpose.or(Some(Purpose::Follow)) } else { Some(Purpose::Other) };
    }
    purpose.or(Some(Purpose::Other))
}

/// The old and the new path, if `thread` is in a `rename` that is no exchange.
pub(crate) fn paths_of_rename(thread: u32) -> Option<[Vec<u8>; 2]> {
    let call = SystemCall::of(thread)?;
    let [(old, Purpose::Move), (new, Purpose::Other)] = path_arguments(&call)[..] else { return None };
    let memory = call.memory()?;
    Some([read_path(&memory, old)?, read_path(&memory, new)?])
}

pub(crate) fn last_part(path: &[u8]) -> Option<&[u8]> {
    path.rsplit(|byte| *byte == b'/').find(|part| !part.is_empty())
}

/// The address of each path, and what the call wants with its last part. Empty for a call that is not known here.
fn path_arguments(call: &SystemCall) -> Vec<(u64, Purpose)> {
    use Purpose::{Follow, Move, Other};
    use libc::*;
    let [first, second, third, fourth, fifth, _] = call.arguments;
    let follow_unless = |flags: u64, flag: u32| if flags & u64::from(flag) == 0 { Follow } else { Other };
    #[expect(non_upper_case_globals, reason = "they are Linux's names")]
    match call.number {
        SYS_chdir | SYS_chroot => vec![(first, Follow)],
        SYS_openat => vec![(second, follow_unless(third, O_NOFOLLOW as u32))],
        SYS_inotify_add_watch => vec![(second, follow_unless(third, IN_DONT_FOLLOW))],
        SYS_renameat2 if fifth & u64::from(RENAME_EXCHANGE) != 0 => vec![(second, Move), (fourth, Move)],
        SYS_renameat2 => vec![(second, Move), (fourth, Other)],
        SYS_symlinkat => vec![(third, Other)],
        SYS_execve | SYS_statfs | SYS_truncate | SYS_getxattr | SYS_lgetxattr | SYS_listxattr
        | SYS_llistxattr | SYS_setxattr | SYS_lsetxattr | SYS_removexattr | SYS_lremovexattr => {
            vec![(first, Other)]
        }
        SYS_statx | SYS_faccessat | SYS_faccessat2 | SYS_readlinkat | SYS_mkdirat | SYS_mknodat
        | SYS_unlinkat | SYS_fchmodat | SYS_fchownat | SYS_utimensat => vec![(second, Other)],
        #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
        SYS_newfstatat => vec![(second, Other)],
        #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
        SYS_renameat => vec![(second, Move), (fourth, Other)],
        #[cfg(target_arch = "x86_64")]
        SYS_rename => vec![(first, Move), (second, Other)],
        #[cfg(target_arch = "x86_64")]
        SYS_open => vec![(first, follow_unless(second, O_NOFOLLOW as u32))],
        #[cfg(target_arch = "x86_64")]
        SYS_symlink => vec![(second, Other)],
        #[cfg(target_arch = "x86_64")]
        SYS_stat | SYS_lstat | SYS_access | SYS_readlink | SYS_creat | SYS_mkdir | SYS_rmdir | SYS_unlink
        | SYS_chmod | SYS_chown | SYS_lchown => vec![(first, Other)],
        _ => Vec::new(),
    }
}

/// In small aligned steps, so as to touch no page that the kernel has not read already.
fn read_path(memory: &File, address: u64) -> Option<Vec<u8>> {
    let (mut path, mut step) = (Vec::new(), [0; 256]);
    while !path.contains(&0) && path.len() < MAX_PATH_BYTES {
        let next = address.checked_add(path.len() as u64)?;
        let step = &mut step[next as usize % 256..];
        memory.read_exact_at(step, next).ok()?;
        path.extend_from_slice(step);
    }
    path.truncate(path.iter().position(|byte| *byte == 0)?);
    Some(path)
}
