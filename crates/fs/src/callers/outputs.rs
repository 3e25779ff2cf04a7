//! What a process does with the bytes that it reads: how much it writes, and to which files outside the mount.
//!
//! All of these can wait for a process in `exec`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{SystemTime, UNIX_EPOCH};

use rustix::fs::{AtFlags, CWD, FileType, Mode, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use crate::callers::system_call::as_owner_if_refused;
use crate::gate::Device;

/// A file that has been empty for longer was not made for what is read now.
const NEW_FOR_SECONDS: u64 = 60;

/// A process's writing at one moment. Each file is a device, and an inode mixed with its time of birth, since a deleted file's
/// number goes to the next that is made.
#[derive(Serialize, Deserialize)]
pub(crate) struct Outputs {
    /// All that it has ever written, to anything.
    pub bytes: u64,
    /// One thread's part of that, unless it has ended.
    pub threads_bytes: Option<u64>,
    /// The new, empty files that it has open for writing.
    pub empty: Vec<(Device, u64)>,
    /// The files that it has open for both reading and writing.
    pub worked_on: Vec<(Device, u64)>,
    /// The size of each file that it has open for writing.
    pub sizes: Vec<((Device, u64), u64)>,
}

/// `None` if the process is hidden.
pub(crate) fn outputs(pid: u32, thread: u32, mount: Device) -> Option<Outputs> {
    let written = |path: String| {
        let counts = as_owner_if_refused(&path, |path| fs::read_to_string(path))?;
        counts.lines().find_map(|line| line.strip_prefix("wchar:"))?.trim().parse().ok()
    };
    let (bytes, threads_bytes) =
        (written(format!("/proc/{pid}/io"))?, written(format!("/proc/{pid}/task/{thread}/io")));
    let now = SystemTime::now().duration_since(UNIX_EPOCH).ok()?.as_secs() as i64;
    let mut outputs =
        Outputs { bytes, threads_bytes, empty: Vec::new(), worked_on: Vec::new(), sizes: Vec::new() };
    for descriptor in fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten() {
        // The link's own mode tells how the file is open.
        let how = Mode::from_raw_mode(descriptor.metadata().map_or(0, |it| it.permissions().mode()));
        let is_standard = matches!(descriptor.file_name().to_str(), Some("0" | "1" | "2"));
        if how.contains(Mode::WUSR)
            && !is_standard
            && let Ok(file) = statx(
                CWD,
                descriptor.path(),
                AtFlags::STATX_DONT_SYNC,
                StatxFlags::BASIC_STATS | StatxFlags::BTIME,
            )
            && FileType::from_raw_mode(file.stx_mode.into()) == FileType::RegularFile
            && (file.stx_dev_major, file.stx_dev_minor) != mount
        {
            let born = (file.stx_btime.tv_sec as u64) << 32 | u64::from(file.stx_btime.tv_nsec);
            let id = ((file.stx_dev_major, file.stx_dev_minor), file.stx_ino ^ born.reverse_bits());
            let is_new = file.stx_size == 0 && file.stx_ctime.tv_sec.abs_diff(now) <= NEW_FOR_SECONDS;
            outputs.sizes.push((id, file.stx_size));
            outputs.empty.extend(is_new.then_some(id));
            outputs.worked_on.extend(how.contains(Mode::RUSR).then_some(id));
        }
    }
    Some(outputs)
}

/// Whether a process has mapped that inode on `device`, unless it is hidden. This can also wait for its calls on the mount.
pub(crate) fn has_mapped(pid: u32, device: Device, inode: u64) -> Option<bool> {
    let maps = fs::read(format!("/proc/{pid}/maps")).ok().filter(|maps| !maps.is_empty())?;
    Some(String::from_utf8_lossy(&maps).contains(&format!(" {:02x}:{:02x} {inode} ", device.0, device.1)))
}
