//! Lets a node that is killed finish dying.
//!
//! A thread that has the kernel drop a file's pages waits for the reads of them that are in progress, and no signal
//! ends that wait. Once the node is killed nobody answers those reads. The kernel would fail them when the last
//! thread had gone, and so never. So another process aborts the connection as soon as this one begins to end.
//! It first lets the gate's [sentry](crate::gate::sentry), if there is one, drop the pages of mappings.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use nix::unistd::setfsuid;
use rustix::fs::{Mode, OFlags, fstat, open, openat};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::process::{Signal, set_parent_process_death_signal};

use crate::gate::Device;

/// The signals that ask a node to stop may come to all of its processes, and it still has files to save then.
/// `USR1` may come again with each further thread that ends.
const SCRIPT: &str =
    "trap '' HUP INT PIPE QUIT TERM; trap : USR1; read -r _; trap '' USR1; echo >&2; read -r _ <&2; echo 1";

/// A gate that is paused never answers. Nor does one that is killed while it waits for a page: it too may need the abort to finish dying.
const LONGEST_WAIT_FOR_SENTRY: Duration = Duration::from_secs(5);

/// Watches over the mount that has this device, for as long as this process lives.
pub(super) fn start(device: Device, sentry: UnixStream) {
    thread::spawn(move || match watch(device, sentry) {
        Ok(()) => tracing::warn!("the mount's watchdog has been ended"),
        Err(error) => {
            tracing::info!(%error, "the mount has no watchdog; after a kill it may need `umount -f`")
        }
    });
}

/// The watchdog gets its signal when the calling thread ends.
#[expect(unsafe_code, reason = "only the child itself can ask for that signal")]
fn watch(device: Device, sentry: UnixStream) -> io::Result<()> {
    sentry.set_read_timeout(Some(LONGEST_WAIT_FOR_SENTRY))?;
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", SCRIPT, "hawser-watchdog"]).env_clear().current_dir("/");
    shell.stdin(Stdio::piped()).stdout(abort_switch(device)?).stderr(OwnedFd::from(sentry));
    // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
    unsafe { shell.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::USR1))?)) };
    let mut watchdog = shell.spawn()?;
    let _kept_open = watchdog.stdin.take();
    watchdog.wait().map(drop)
}

/// The file that aborts the connection when it is written to.
pub(crate) fn abort_switch((major, minor): Device) -> io::Result<File> {
    // A connection goes by the device's number as the kernel has it inside.
    let (name, flags) = ((major << 20 | minor).to_string(), OFlags::PATH | OFlags::CLOEXEC);
    let connection =
        open(format!("/sys/fs/fuse/connections/{name}"), flags, Mode::empty()).or_else(|_| {
            // Where nobody has mounted that file system, root can have it without a mount point.
            let control = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
            fsconfig_create(&control)?;
            let top = fsmount(&control, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
            openat(top, name, flags, Mode::empty())
        })?;
    // It is the node's user's, and the service's gate may not override rights. This is for this thread alone.
    let own = setfsuid(fstat(&connection)?.st_uid.into());
    let switch = openat(connection, "abort", OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty());
    setfsuid(own);
    Ok(switch?.into())
}
