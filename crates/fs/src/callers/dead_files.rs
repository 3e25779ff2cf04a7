//! Finds the files that programs still have open on the mount of a node that has ended.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

use crate::Errno;
use crate::callers::process::has_ended;

/// `/proc` can wait for a process that is in `exec`, and that for any file system.
const LONGEST_LOOK: Duration = Duration::from_secs(5);
/// A mount has no device, or a loop device.
const MOUNT_MAJORS: [u32; 2] = [0, 7];
/// Each takes a descriptor.
const MOST_WATCHED: usize = 4096;

#[derive(Debug)]
pub(crate) struct DeadFile {
    pub pid: u32,
    pub inode: u64,
    /// The descriptor's entry in `fdinfo`. Opening that needs root, and reading it later does not.
    info: String,
    watched: Option<File>,
    mount: String,
}

impl DeadFile {
    /// One that cannot be looked at counts as open until its process ends.
    pub fn is_still_open(&self) -> bool {
        let is_same = |info: &File| mount_in(info).is_some_and(|mount| mount == self.mount);
        let look = || match File::open(&self.info) {
            Ok(info) => is_same(&info),
            Err(error) => error.kind() != ErrorKind::NotFound && !has_ended(self.pid),
        };
        self.watched.as_ref().map_or_else(look, is_same)
    }
}

/// Looks at all processes whose descriptors can be seen.
pub(crate) fn dead_files() -> Vec<DeadFile> {
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = Vec::from_iter(processes.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok()));
    let (pids, mut files) = (Arc::new(Mutex::new(pids.into_iter())), Vec::new());
    // A process that keeps the search waiting is left behind with that thread.
    while pids.lock().len() > 0 {
        let ((looked, looks), pids) = (mpsc::sync_channel(64), pids.clone());
        thread::spawn(move || {
            std::iter::from_fn(|| pids.lock().next())
                .flat_map(dead_files_of)
                .try_for_each(|it| looked.send(it))
        });
        for mut file in std::iter::from_fn(|| looks.recv_timeout(LONGEST_LOOK).ok()).flatten() {
            file.watched.take_if(|_| files.len() >= MOST_WATCHED);
            files.push(file);
        }
    }
    files
}

/// An answer for each of its descriptors.
fn dead_files_of(pid: u32) -> impl Iterator<Item = Option<DeadFile>> {
    let mut mounts = None;
    fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten().map(move |descriptor| {
        let stat = |flags| statx(CWD, descriptor.path(), flags, StatxFlags::BASIC_STATS);
        let file = stat(AtFlags::STATX_DONT_SYNC).ok()?;
        if !MOUNT_MAJORS.contains(&file.stx_dev_major)
            || FileType::from_raw_mode(file.stx_mode.into()) != FileType::RegularFile
        {
            return None;
        }
        // Only a mount that has been detached is asked, since a live one may keep the caller waiting.
        let mounts: &String = mounts.get_or_insert_with(|| {
            String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/mountinfo")).unwrap_or_default()).into()
        });
        if mounts.contains(&format!(" {}:{} ", file.stx_dev_major, file.stx_dev_minor))
            || !matches!(stat(AtFlags::STATX_FORCE_SYNC), Err(Errno::NOTCONN | Errno::CONNABORTED))
        {
            return None;
        }
        let info = format!("/proc/{pid}/fdinfo/{}", descriptor.file_name().to_str()?);
        let watched = File::open(&info).ok()?;
        Some(DeadFile { pid, inode: file.stx_ino, mount: mount_in(&watched)?, info, watched: Some(watched) })
    })
}

/// Which mount the descriptor with that number is on now, and from Linux 5.14 which inode.
fn mount_in(info: &File) -> Option<String> {
    let mut text = [0; 256];
    let len = info.read_at(&mut text, 0).ok()?;
    let lines = str::from_utf8(&text[..len]).ok()?.lines();
    Some(lines.filter(|line| line.starts_with("mnt_id:") || line.starts_with("ino:")).collect())
}
