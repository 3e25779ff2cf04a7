//! Finds the files that programs still have open on the mount of a node that has ended.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

use crate::Errno;

/// `/proc` can wait for a process that is in `exec`, and that for any file system.
const LONGEST_SEARCH: Duration = Duration::from_secs(5);
/// Each takes a descriptor.
const MOST_FILES: usize = 4096;

#[derive(Debug)]
pub(crate) struct DeadFile {
    pub pid: u32,
    pub inode: u64,
    /// The descriptor's entry in `fdinfo`. Opening that needs root, and reading it later does not.
    info: File,
    mount: String,
}

impl DeadFile {
    pub fn is_still_open(&self) -> bool {
        mount_in(&self.info).is_some_and(|mount| mount == self.mount)
    }
}

/// Looks at all processes whose descriptors can be seen.
pub(crate) fn dead_files() -> Vec<DeadFile> {
    let ((found, files), until) = (mpsc::channel(), Instant::now() + LONGEST_SEARCH);
    thread::spawn(move || {
        let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = processes.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        pids.flat_map(dead_files_of).try_for_each(|file| found.send(file))
    });
    let next = || files.recv_timeout(until.saturating_duration_since(Instant::now())).ok();
    std::iter::from_fn(next).take(MOST_FILES).collect()
}

fn dead_files_of(pid: u32) -> impl Iterator<Item = DeadFile> {
    let mut mounts = None;
    fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten().filter_map(move |descriptor| {
        let stat = |flags| statx(CWD, descriptor.path(), flags, StatxFlags::BASIC_STATS);
        let file = stat(AtFlags::STATX_DONT_SYNC).ok()?;
        if file.stx_dev_major != 0 || FileType::from_raw_mode(file.stx_mode.into()) != FileType::RegularFile {
            return None;
        }
        // Only a mount that has been detached is asked, since a live one may keep the caller waiting.
        let mounts: &String = mounts.get_or_insert_with(|| {
            String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/mountinfo")).unwrap_or_default()).into()
        });
        if mounts.contains(&format!(" 0:{} ", file.stx_dev_minor))
            || !matches!(stat(AtFlags::STATX_FORCE_SYNC), Err(Errno::NOTCONN | Errno::CONNABORTED))
        {
            return None;
        }
        let info = File::open(format!("/proc/{pid}/fdinfo/{}", descriptor.file_name().to_str()?)).ok()?;
        Some(DeadFile { pid, inode: file.stx_ino, mount: mount_in(&info)?, info })
    })
}

/// Which mount the descriptor with that number is on now, and from Linux 5.14 which inode.
fn mount_in(info: &File) -> Option<String> {
    let mut text = [0; 256];
    let len = info.read_at(&mut text, 0).ok()?;
    let lines = str::from_utf8(&text[..len]).ok()?.lines();
    Some(lines.filter(|line| line.starts_with("mnt_id:") || line.starts_with("ino:")).collect())
}
