//! Makes a mount as root, of the type to which this kernel passes `sync` and `syncfs` on.
//!
//! From Linux 6.18 it does so for `fuseblk`, which needs a block device. An empty loop device will do: nothing is ever
//! read from it, and it is given back when the mount has gone, however the node has ended.

use std::ffi::CString;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use linux_raw_sys::loop_device::{LO_FLAGS_AUTOCLEAR, LOOP_CONFIGURE, LOOP_CTL_GET_FREE, loop_config};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mount::MountFlags;

use super::device_of;
use super::locate::{SUBTYPE, source_naming};
use crate::gate::Device;

/// It is also the first that releases a `fuseblk` file in the background. Before it, each last `close` would wait for the node.
const FIRST_KERNEL_TO_SYNC: (u32, u32) = (6, 18);

/// Another process may take a free loop device first. Each failed try is another's success.
const TRIES_FOR_A_DEVICE: usize = 1000;

/// The node's end of a mount.
#[derive(Debug)]
pub(super) struct Connection {
    pub queue: OwnedFd,
    pub device: Device,
    /// Why the mount is plain FUSE, if it is.
    pub why_plain: Option<String>,
}

impl Connection {
    /// Needs `CAP_SYS_ADMIN`. `data_dir` must be canonical.
    pub fn mount(mountpoint: &Path, data_dir: &Path, uid: u32, gid: u32) -> io::Result<Self> {
        let mount = |kind: &str, source: &Path, more: &str| {
            let queue = OwnedFd::from(File::options().read(true).write(true).open("/dev/fuse")?);
            let fd = queue.as_raw_fd();
            let options = CString::new(format!(
                "fd={fd},rootmode=40000,user_id={uid},group_id={gid},default_permissions,allow_other{more}"
            ))?;
            // Root at one site must not thereby be root at all of them.
            let flags = MountFlags::NOATIME | MountFlags::NOSUID | MountFlags::NODEV;
            rustix::mount::mount(source, mountpoint, format!("{kind}.{SUBTYPE}"), flags, Some(&*options))?;
            io::Result::Ok(queue)
        };
        let on_block_device = || {
            let release = rustix::system::uname().release().to_string_lossy().into_owned();
            if version_of(&release) < Some(FIRST_KERNEL_TO_SYNC) {
                return Err(format!("this is Linux {release}"));
            }
            hold_namespace().map_err(|error| format!("/proc does not show this process ({error})"))?;
            let (path, _kept_open) =
                empty_loop_device().map_err(|error| format!("no loop device can be had ({error})"))?;
            mount("fuseblk", &source_naming(data_dir, &path), ",blksize=4096")
                .map_err(|error| format!("{} cannot be mounted ({error})", path.display()))
        };
        let (queue, why_plain) = match on_block_device() {
            Ok(queue) => (queue, None),
            Err(why) => (mount("fuse", data_dir, "")?, Some(why)),
        };
        Ok(Self { queue, device: device_of(mountpoint)?, why_plain })
    }
}

/// Keeps the mount namespace until this process has closed `/dev/fuse`, however it ends.
///
/// The last process of a namespace unmounts all as it dies, before its files are closed. For `fuseblk` it waits for the server, and so
/// would wait for itself for ever. If a descriptor has the namespace, the unmounting comes after the closing of them all.
pub(crate) fn hold_namespace() -> io::Result<()> {
    File::open("/proc/self/ns/mnt").map(std::mem::forget)
}

fn version_of(release: &str) -> Option<(u32, u32)> {
    let mut numbers = release.split(|it: char| !it.is_ascii_digit()).map(|number| number.parse().ok());
    numbers.next()?.zip(numbers.next()?)
}

/// It is free again once it is neither open nor mounted.
#[expect(unsafe_code, reason = "no crate that we use offers these calls safely")]
fn empty_loop_device() -> io::Result<(PathBuf, File)> {
    let check = |result: libc::c_int| if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) };
    let (control, nothing) = (File::open("/dev/loop-control")?, memfd_create(SUBTYPE, MemfdFlags::CLOEXEC)?);
    // SAFETY: it has only integers.
    let mut config: loop_config = unsafe { std::mem::zeroed() };
    (config.fd, config.info.lo_flags) = (nothing.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR as u32);
    let take = || {
        // SAFETY: the request has no argument.
        let number = check(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE as _) })?;
        let path = PathBuf::from(format!("/dev/loop{number}"));
        let device = File::options().read(true).write(true).open(&path)?;
        // SAFETY: the request only reads a `loop_config`.
        check(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE as _, &raw const config) })?;
        io::Result::Ok((path, device))
    };
    // ENXIO is for one that has been taken, and is being given back already.
    let was_taken = |error: &io::Error| matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO));
    let mut tries = std::iter::repeat_with(take).take(TRIES_FOR_A_DEVICE);
    tries
        .find(|taken| !taken.as_ref().is_err_and(was_taken))
        .unwrap_or(Err(io::ErrorKind::ResourceBusy.into()))
}

#[test]
fn releases_are_compared_by_number() {
    for old in ["6.1.0-41-amd64", "6.9", "6.17.13+deb13", "5.19.0", "unknown"] {
        assert!(version_of(old) < Some(FIRST_KERNEL_TO_SYNC), "{old}");
    }
    for new in ["6.18-rc1", "6.18.2", "7.0.0", "10.1"] {
        assert!(version_of(new) >= Some(FIRST_KERNEL_TO_SYNC), "{new}");
    }
}
