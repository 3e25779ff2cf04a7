//! The kernel's types as ours, and ours as the kernel's.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, FileType, FopenFlags, INodeNo, LockType, OpenAccMode, OpenFlags, Request, TimeOrNow};
use hawser_model::{Body, Content, Kind, Special, Time};
use hawser_site::Mode as LockMode;
use hawser_tree::Ino;

use crate::{Access, Caller, Errno, Metadata, Opened, Result, SetMetadata};

/// What programs take as the best size for one read or write.
const IO_BYTES: u32 = 128 << 10;

pub(super) fn caller(request: &Request) -> Caller {
    // Only an idmapped mount withholds ids, and this one never asks to be.
    let id = |id: Option<u32>| id.unwrap_or(u32::MAX);
    Caller { uid: id(request.uid()), gid: id(request.gid()), umask: 0, thread: request.pid() }
}

pub(super) fn maker(request: &Request, umask: fuser::Mode) -> Caller {
    Caller { umask: umask.bits(), ..caller(request) }
}

pub(super) fn bytes(name: &OsStr) -> Vec<u8> {
    name.as_bytes().to_vec()
}

pub(super) fn errno(errno: Errno) -> fuser::Errno {
    fuser::Errno::from_i32(errno.raw_os_error())
}

/// The kernel's `FMODE_EXEC`.
const OPEN_TO_RUN: i32 = 0x20;

pub(super) fn access(flags: OpenFlags, drop_set_id: bool) -> Access {
    Access {
        read: flags.acc_mode() != OpenAccMode::O_WRONLY,
        write: flags.acc_mode() != OpenAccMode::O_RDONLY,
        append: flags.0 & libc::O_APPEND != 0,
        execute: flags.0 & OPEN_TO_RUN != 0,
        truncate: flags.0 & libc::O_TRUNC != 0,
        no_follow: flags.0 & libc::O_NOFOLLOW != 0,
        drop_set_id,
        by_descriptor: false,
    }
}

pub(super) fn open_flags(opened: &Opened, access: Access) -> FopenFlags {
    let mut flags = FopenFlags::empty();
    flags.set(FopenFlags::FOPEN_DIRECT_IO, opened.bypasses_cache);
    flags.set(FopenFlags::FOPEN_KEEP_CACHE, opened.unchanged && !(access.append && access.write));
    flags
}

pub(super) fn changes(changes: &fuser::SetAttr, drop_set_id: bool) -> SetMetadata {
    let time = |time| match time {
        TimeOrNow::SpecificTime(time) => Time::from(time),
        TimeOrNow::Now => Time::from(SystemTime::now()),
    };
    SetMetadata {
        mode: changes.mode.map(|mode| mode.bits()),
        uid: changes.uid,
        gid: changes.gid,
        size: changes.size,
        atime: changes.atime.map(time),
        mtime: changes.mtime.map(time),
        drop_set_id,
    }
}

pub(super) fn body(kind: FileType, device: u32) -> Result<Body> {
    Ok(match kind {
        FileType::RegularFile => Body::File(Content::EMPTY),
        FileType::NamedPipe => Body::Special(Special::Fifo),
        FileType::Socket => Body::Special(Special::Socket),
        FileType::CharDevice => Body::Special(Special::CharDevice(device)),
        FileType::BlockDevice => Body::Special(Special::BlockDevice(device)),
        FileType::Directory | FileType::Symlink => return Err(Errno::INVAL),
    })
}

pub(super) fn file_type(kind: Kind) -> FileType {
    match kind {
        Kind::Directory => FileType::Directory,
        Kind::File => FileType::RegularFile,
        Kind::Symlink => FileType::Symlink,
        Kind::Special(Special::Fifo) => FileType::NamedPipe,
        Kind::Special(Special::Socket) => FileType::Socket,
        Kind::Special(Special::CharDevice(_)) => FileType::CharDevice,
        Kind::Special(Special::BlockDevice(_)) => FileType::BlockDevice,
    }
}

pub(super) fn attr(metadata: &Metadata) -> FileAttr {
    let mtime = system_time(metadata.mtime);
    FileAttr {
        ino: INodeNo(metadata.ino.0),
        size: metadata.size,
        blocks: metadata.size.div_ceil(512),
        atime: system_time(metadata.atime),
        mtime,
        ctime: system_time(metadata.ctime),
        crtime: mtime,
        kind: file_type(metadata.kind),
        perm: metadata.mode,
        // For a directory, 1 is how `find` is told that subdirectories are not counted.
        nlink: metadata.linked.into(),
        uid: metadata.uid,
        gid: metadata.gid,
        rdev: match metadata.kind {
            Kind::Special(Special::CharDevice(device) | Special::BlockDevice(device)) => device,
            _ => 0,
        },
        blksize: IO_BYTES,
        flags: 0,
    }
}

/// For something that only the kernel knows of.
pub(super) fn made_up(id: INodeNo, kind: Kind, mode: u16) -> FileAttr {
    let (ino, uid, [atime, mtime, ctime]) =
        (Ino(id.0), rustix::process::geteuid().as_raw(), [Time::default(); 3]);
    attr(&Metadata { ino, kind, size: 0, mode, uid, gid: 0, atime, mtime, ctime, linked: true })
}

fn system_time(time: Time) -> SystemTime {
    let (seconds, nanos) = time.parts();
    let span = Duration::from_secs(seconds.unsigned_abs());
    let second = if seconds < 0 { UNIX_EPOCH.checked_sub(span) } else { UNIX_EPOCH.checked_add(span) };
    second.and_then(|second| second.checked_add(Duration::from_nanos(nanos.into()))).unwrap_or(UNIX_EPOCH)
}

/// `None` for an unlock.
pub(super) fn lock_mode(lock_type: LockType) -> Option<LockMode> {
    match lock_type {
        LockType::Read => Some(LockMode::Shared),
        LockType::Write => Some(LockMode::Exclusive),
        LockType::Unlock => None,
    }
}

pub(super) fn lock_type(mode: LockMode) -> LockType {
    match mode {
        LockMode::Shared => LockType::Read,
        LockMode::Exclusive => LockType::Write,
    }
}
