//! Tries out what the gate needs of the kernel. It has the privileges with which the node was started.

use std::os::unix::fs::MetadataExt;
use std::{fs, io};

use rustix::process::{getpid, getppid};
use rustix::thread::{CapabilitySet, capabilities};

use super::reads::{borrow, listen};
use crate::fuse::risks::{Finding, Risk};

/// The kernel gives it this inode number on every machine.
const FIRST_PID_NAMESPACE: u64 = 0xefff_fffc;

pub(super) fn shortcomings() -> Vec<Finding> {
    let unguarded = listen().err().map(|error| unguarded(&error));
    let blind = see_programs().err().map(|error| (Risk::HiddenPrograms, error.to_string()));
    // A kernel without PID namespaces has no such file. Without `/proc` the node is blind already.
    let is_confined = fs::metadata("/proc/self/ns/pid").is_ok_and(|it| it.ino() != FIRST_PID_NAMESPACE);
    let confined = is_confined.then(|| (Risk::OutsidePrograms, "the node cannot see them".into()));
    unguarded.into_iter().chain(blind).chain(confined).collect()
}

pub(super) fn unguarded(error: &io::Error) -> Finding {
    (Risk::UnguardedCopies, format!("fanotify has failed ({error})"))
}

fn see_programs() -> io::Result<()> {
    if !capabilities(None)?.effective.contains(CapabilitySet::SYS_PTRACE) {
        return Err(io::Error::other("the node lacks CAP_SYS_PTRACE"));
    }
    if fs::read_link("/proc/self").ok() != Some(getpid().as_raw_nonzero().to_string().into()) {
        return Err(io::Error::other("/proc shows another namespace"));
    }
    // It tells a splice through `io_uring` from a read.
    if !fs::read_to_string("/proc/thread-self/stack").is_ok_and(|stack| stack.contains("+0x")) {
        return Err(io::Error::other("/proc does not show the kernel's stacks"));
    }
    // A security module or a filter of system calls may still forbid it.
    let node = getppid().ok_or(io::ErrorKind::NotFound)?.as_raw_nonzero().get();
    let borrowed = borrow(node, libc::STDERR_FILENO);
    borrowed.map(drop).map_err(|error| io::Error::other(format!("programs cannot be traced ({error})")))
}
