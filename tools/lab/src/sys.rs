//! The few system calls that the standard library lacks. All of the lab's `unsafe` is here.
#![allow(unsafe_code)]

use std::ffi::CString;
use std::fs::{File, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

fn check(result: impl Into<i64>) -> io::Result<()> {
    if result.into() < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Moves this thread into a new network namespace, which lasts as long as the returned file.
pub fn enter_new_network() -> io::Result<File> {
    // SAFETY: takes no pointer.
    check(unsafe { libc::unshare(libc::CLONE_NEWNET) })?;
    File::open("/proc/thread-self/ns/net")
}

/// Moves this thread into an existing network namespace.
pub fn enter_network(namespace: &File) -> io::Result<()> {
    // SAFETY: takes no pointer.
    check(unsafe { libc::setns(namespace.as_raw_fd(), libc::CLONE_NEWNET) })
}

/// Makes a device in this thread's namespace whose IP packets are read from and written to the file.
pub fn open_tun(name: &str) -> io::Result<File> {
    let tun =
        OpenOptions::new().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: all zeroes is a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (slot, byte) in request.ifr_name.iter_mut().zip(name.bytes().take(libc::IFNAMSIZ - 1)) {
        *slot = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: TUNSETIFF reads and writes one `ifreq`.
    check(unsafe { libc::ioctl(tun.as_raw_fd(), libc::TUNSETIFF, &mut request) })?;
    Ok(tun)
}

/// Waits until some of the files can be read, and returns their positions; none at the timeout.
pub fn wait_readable<F: AsRawFd>(files: &[F], timeout: Duration) -> Vec<usize> {
    let watch = |file: &F| libc::pollfd { fd: file.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    let mut watched: Vec<_> = files.iter().map(watch).collect();
    let timeout = libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos() as _ };
    // SAFETY: the pointer and length describe `watched`. An interrupted call reports nothing ready.
    unsafe { libc::ppoll(watched.as_mut_ptr(), watched.len() as _, &timeout, std::ptr::null()) };
    (0..watched.len()).filter(|&index| watched[index].revents & libc::POLLIN != 0).collect()
}

/// Sizes both of a socket's buffers, beyond the limit for ordinary users.
pub fn set_buffers(socket: &impl AsRawFd, bytes: i32) -> io::Result<()> {
    [libc::SO_RCVBUFFORCE, libc::SO_SNDBUFFORCE].into_iter().try_for_each(|option| {
        // SAFETY: the call reads one `i32`.
        check(unsafe {
            libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, option, (&raw const bytes).cast(), 4)
        })
    })
}

/// Lets this thread run ahead of all ordinary ones.
pub fn run_in_real_time() -> io::Result<()> {
    // SAFETY: all zeroes is a valid `sched_param`, and the call only reads it.
    unsafe {
        let mut parameters: libc::sched_param = std::mem::zeroed();
        parameters.sched_priority = 1;
        check(libc::sched_setscheduler(0, libc::SCHED_FIFO, &parameters))
    }
}

/// Gives this thread a descriptor table of its own, holding only the standard streams.
///
/// From then on, no open file may pass between this thread and the rest of the process.
pub fn detach_descriptors() -> io::Result<()> {
    // SAFETY: the other threads keep their table, and the caller has opened nothing yet.
    check(unsafe { libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, libc::CLOSE_RANGE_UNSHARE) })
}

/// Signals a child that has not been reaped, so that its id cannot have been reused.
pub fn signal(child: &std::process::Child, signal: libc::c_int) -> io::Result<()> {
    // SAFETY: takes no pointer.
    check(unsafe { libc::kill(child.id() as libc::pid_t, signal) })
}

/// Fails every call that is waiting on the FUSE mount at `path`, and unmounts it if it is idle.
pub fn abort_mount(path: &Path) -> io::Result<()> {
    let path = CString::new(path.as_os_str().as_bytes())?;
    // SAFETY: `path` is a valid C string.
    check(unsafe { libc::umount2(path.as_ptr(), libc::MNT_FORCE) })
}

/// Stops the ext4 file system at `root` dead, without writing its journal or any dirty page.
pub fn halt_file_system(root: &Path) -> io::Result<()> {
    const SHUTDOWN: u32 = 0x8004_587d;
    const WITHOUT_LOG_FLUSH: u32 = 2;
    let root = File::open(root)?;
    // SAFETY: the request reads one `u32`.
    check(unsafe { libc::ioctl(root.as_raw_fd(), SHUTDOWN as _, &WITHOUT_LOG_FLUSH) })
}
