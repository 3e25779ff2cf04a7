//! Lets a node that is killed finish dying.
//!
//! A thread that has the kernel drop a file's pages waits for the reads of them that are in progress, and no signal
//! ends that wait. Once the node is killed nobody answers those reads. The kernel would fail them when the last
//! thread had gone, and so never. So another process aborts the connection as soon as this one begins to end.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::thread;

use rustix::fs::{Mode, OFlags, openat};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::process::{Signal, set_parent_process_death_signal};

use crate::gate::Device;

/// The signals that ask a node to stop may come to all of its processes, and it still has files to save then.
const SCRIPT: &str = "trap '' HUP INT QUIT TERM; trap : USR1; read -r _; echo 1";

/// Watches over the mount that has this device, for as long as this process lives.
pub(super) fn start(device: Device) {
    thread::spawn(move || match watch(device) {
        Ok(()) => tracing::warn!("the mount's watchdog has been ended"),
        Err(error) => {
            tracing::info!(%error, "the mount has no watchdog; after a kill it may need `umount -f`")
        }
    });
}

/// The watchdog gets its signal when the calling thread ends.
#[expect(unsafe_code, reason = "only the child itself can ask for that signal")]
fn watch(device: Device) -> io::Result<()> {
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", SCRIPT, "hawser-watchdog"]).env_clear().current_dir("/");
    shell.stdin(Stdio::piped()).stdout(abort_switch(device)?).stderr(Stdio::null());
    // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
    unsafe { shell.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::USR1))?)) };
    let mut watchdog = shell.spawn()?;
    let _kept_open = watchdog.stdin.take();
    watchdog.wait().map(drop)
}

/// The file that aborts the connection when it is written to.
fn abort_switch((major, minor): Device) -> io::Result<File> {
    // A connection goes by the device's number as the kernel has it inside.
    let path = format!("{}/abort", major << 20 | minor);
    File::options().write(true).open(format!("/sys/fs/fuse/connections/{path}")).or_else(|_| {
        // Where nobody has mounted that file system, root can have it without a mount point.
        let control = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_create(&control)?;
        let top = fsmount(&control, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
        Ok(openat(top, path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?.into())
    })
}
