//! Tells processes apart. The kernel names only the calling thread, by a number that it reuses.

use std::collections::HashSet;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{Access, AtFlags, CWD, StatxFlags, accessat, statx};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use serde::{Deserialize, Serialize};

use crate::callers::system_call::{SystemCall, as_owner_if_refused};
use crate::recent::Recent;

/// Each takes a descriptor, and there may be twice as many.
const REMEMBERED_THREADS: usize = 256;

const SAMBA_THREADS: usize = 1 << 16;

const LONGEST_LINEAGE: usize = 256;

/// How many of a process and its descendants are searched for a descriptor.
const MOST_RELATIVES: usize = 64;

/// One life of one process, whichever of its threads is calling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Process {
    pid: u32,
    started_ticks: u64,
    is_samba: bool,
    /// It does not outlive the mount, so this is never stored.
    #[serde(skip)]
    is_nfs_server: bool,
    /// Nor is this: nothing is proof after a restart.
    #[serde(skip)]
    is_rsync: bool,
}

/// Which process each of the latest callers belongs to. Reading that costs more than the rest of an open.
pub(crate) struct Threads {
    latest: Mutex<Recent<u32, Arc<(File, Process)>>>,
    /// Kept apart, so that other callers cannot crowd an idle client out.
    of_samba: Mutex<Recent<u32, ()>>,
}

impl Threads {
    pub fn new() -> Self {
        Self { latest: Recent::new(REMEMBERED_THREADS).into(), of_samba: Recent::new(SAMBA_THREADS).into() }
    }

    /// The process that `thread` belongs to, unless it has ended or is hidden from this one.
    pub fn process_of(&self, thread: u32) -> Option<Process> {
        // A thread's directory is empty once it has ended, even if another has taken its number.
        let known = self.latest.lock().get(&thread).cloned();
        if let Some(known) =
            known.filter(|known| accessat(&known.0, "stat", Access::EXISTS, AtFlags::empty()).is_ok())
        {
            return Some(known.1);
        }
        let (directory, process) = (File::open(format!("/proc/{thread}")).ok()?, Process::of_thread(thread)?);
        self.latest.lock().insert(thread, Arc::new((directory, process)));
        if process.is_samba {
            self.of_samba.lock().insert(thread, ());
        }
        Some(process)
    }

    /// Whether `thread` was Samba's when it was last identified.
    pub fn was_samba(&self, thread: u32) -> bool {
        self.of_samba.lock().get(&thread).is_some()
    }
}

impl Process {
    pub fn of_thread(thread: u32) -> Option<Self> {
        let status = read_proc(thread, "status")?;
        let pid = status.lines().find_map(|line| line.strip_prefix("Tgid:"))?.trim().parse().ok()?;
        // The second field is the program's name, which may itself hold spaces and brackets.
        let stat = read_proc(pid, "stat")?;
        let (name, rest) = stat.split_once('(')?.1.rsplit_once(')')?;
        let started_ticks = rest.split_whitespace().nth(19)?.parse().ok()?;
        Some(Self {
            pid,
            started_ticks,
            is_samba: name == "smbd" || name.starts_with("smbd["),
            is_nfs_server: name == "ganesha.nfsd",
            is_rsync: name == "rsync",
        })
    }

    /// By its name, which any process may take: this gives it no right that it lacked.
    pub fn is_samba(self) -> bool {
        self.is_samba
    }

    /// Whether it acts for every user of every workstation, whom the mount cannot tell apart.
    pub fn is_nfs_server(self) -> bool {
        self.is_nfs_server
    }

    /// Whether it reads a file that it replaces only to spare a transfer. Its calls are those of `sed -i`, so only its name tells.
    pub fn is_rsync(self) -> bool {
        self.is_rsync
    }

    pub fn pid(self) -> u32 {
        self.pid
    }

    /// The ancestor that started its program, of which it is a fork. That may be itself.
    pub fn first_of_its_name(self) -> u32 {
        let name = read_proc(self.pid, "comm");
        let namesakes = lineage(self.pid).into_iter().take_while(|pid| read_proc(*pid, "comm") == name);
        namesakes.last().unwrap_or(self.pid)
    }

    /// What tells it from any other process of this boot.
    pub fn life(self) -> (u32, u64) {
        (self.pid, self.started_ticks)
    }

    /// Unlike [`Threads::process_of`], this does not wait for a thread that is in `exec`.
    pub fn has_thread(self, thread: u32) -> bool {
        thread == self.pid || Path::new(&format!("/proc/{}/task/{thread}", self.pid)).exists()
    }

    /// False only if it has surely ended. This does not read `/proc`, which would wait for a process
    /// that is in `exec`, while that process waits for us to close its files.
    pub fn may_be_running(self) -> bool {
        Pid::from_raw(self.pid as i32).is_some_and(|pid| test_kill_process(pid) != Err(Errno::SRCH))
    }
}

/// The inodes on `device` that a process has mapped shared and writable, unless it has ended or is hidden.
/// This can wait for a call that the process is making on the mount.
pub(crate) fn mapped_for_writing(pid: u32, device: (u32, u32)) -> Option<HashSet<u64>> {
    let maps = std::fs::read(format!("/proc/{pid}/maps")).ok().filter(|maps| !maps.is_empty())?;
    let device = format!("{:02x}:{:02x}", device.0, device.1);
    let inode = |line: &str| {
        let mut fields = line.split(' ');
        let is_meant = matches!(fields.nth(1)?.as_bytes(), [_, b'w', _, b's']) && fields.nth(1)? == device;
        fields.next().filter(|_| is_meant)?.parse().ok()
    };
    Some(String::from_utf8_lossy(&maps).lines().filter_map(inode).collect())
}

/// Whether a process, or one that it has started, has a descriptor for that inode on `device`, unless it is hidden.
/// This can wait for a process in `exec`.
pub(crate) fn family_has_open(pid: u32, device: (u32, u32), inode: u64) -> Option<bool> {
    let (mut family, mut next) = (vec![pid], 0);
    while let Some(&pid) = family.get(next).filter(|_| next < MOST_RELATIVES) {
        if has_open(pid, device, inode)? {
            return Some(true);
        }
        for thread in entries(pid, "task") {
            let children = std::fs::read_to_string(thread.join("children")).unwrap_or_default();
            family.extend(children.split_whitespace().filter_map(|child| child.parse::<u32>().ok()));
        }
        next += 1;
    }
    Some(false)
}

/// Like [`family_has_open`], for that one process.
pub(crate) fn has_open(pid: u32, device: (u32, u32), inode: u64) -> Option<bool> {
    let descriptors = match std::fs::read_dir(format!("/proc/{pid}/fd")) {
        Ok(descriptors) => descriptors,
        Err(error) => return (error.kind() == std::io::ErrorKind::NotFound).then_some(false),
    };
    let mut leads = descriptors.flatten().map(|descriptor| leads_to(descriptor.path(), device, inode));
    leads.find(|leads| *leads != Some(false)).unwrap_or(Some(false))
}

/// The inodes on `device` for which a process has a descriptor, unless it is hidden.
pub(crate) fn open_inodes(pid: u32, device: (u32, u32)) -> Option<Vec<u64>> {
    let mut inodes = Vec::new();
    for descriptor in std::fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten() {
        inodes.extend(inode_behind(descriptor.path(), device)?);
    }
    Some(inodes)
}

/// Whether any process that is not hidden has that inode on `device` as its standard output or error, or mapped for writing.
/// This can wait for a process in `exec`, or for a call on the mount.
pub(crate) fn is_output_or_mapped(device: (u32, u32), inode: u64, could_be_mapped: bool) -> Option<bool> {
    let entries = std::fs::read_dir("/proc").ok()?.flatten();
    let mut pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok());
    Some(pids.any(|pid| {
        [1, 2].iter().any(|output| leads_to(format!("/proc/{pid}/fd/{output}"), device, inode) == Some(true))
            || could_be_mapped && mapped_for_writing(pid, device).is_some_and(|it| it.contains(&inode))
    }))
}

fn leads_to(descriptor: impl AsRef<Path>, device: (u32, u32), inode: u64) -> Option<bool> {
    inode_behind(descriptor, device).map(|found| found == Some(inode))
}

fn inode_behind(descriptor: impl AsRef<Path>, device: (u32, u32)) -> Option<Option<u64>> {
    // With these flags the kernel asks no file system, and so not this one.
    match statx(CWD, descriptor.as_ref(), AtFlags::STATX_DONT_SYNC, StatxFlags::INO) {
        Ok(file) => Some(((file.stx_dev_major, file.stx_dev_minor) == device).then_some(file.stx_ino)),
        Err(error) => (error != Errno::ACCESS).then_some(None),
    }
}

/// Whether `thread` is in a call to `close`, which is not for its standard output or error. A shell moves descriptors about
/// with `dup2`, and an `exit` closes them too, but neither says anything about the file.
pub(crate) fn is_closing(thread: u32) -> Option<bool> {
    SystemCall::of(thread).map(|call| call.number == libc::SYS_close && call.arguments[0] as u32 > 2)
}

/// Whether `thread` has asked for a link's target. The kernel also asks for it in order to follow the link.
pub(crate) fn is_reading_link(thread: u32) -> Option<bool> {
    let number = SystemCall::of(thread)?.number;
    #[cfg(target_arch = "x86_64")]
    if number == libc::SYS_readlink {
        return Some(true);
    }
    Some(number == libc::SYS_readlinkat)
}

/// Whether `thread` is in an open that has `O_CREAT`. `None` for a call whose flags are not among its arguments.
pub(crate) fn may_create(thread: u32) -> Option<bool> {
    let call = SystemCall::of(thread)?;
    let flags = match call.number {
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => call.arguments[1],
        libc::SYS_openat => call.arguments[2],
        _ => return None,
    };
    Some(flags as i32 & libc::O_CREAT != 0)
}

/// By the name of its program, which any may take: this gives it no right that it lacked.
pub(crate) fn is_shell_or_flock(thread: u32) -> Option<bool> {
    const NAMES: [&str; 9] = ["flock", "sh", "bash", "dash", "zsh", "ksh", "ksh93", "mksh", "busybox"];
    let program = as_owner_if_refused(&format!("/proc/{thread}/exe"), |path| std::fs::read_link(path))?;
    Some(NAMES.contains(&program.file_name()?.to_str()?.trim_end_matches(" (deleted)")))
}

/// A thread's supplementary groups, unless it is hidden.
pub(crate) fn groups_of(thread: u32) -> Option<Vec<u32>> {
    let status = std::fs::read(format!("/proc/{thread}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    let groups = status.lines().find_map(|line| line.strip_prefix("Groups:"))?;
    groups.split_whitespace().map(|group| group.parse().ok()).collect()
}

/// Whether a thread has had a signal that it will not survive. The kernel marks any such as `SIGKILL`.
pub(crate) fn is_being_killed(thread: u32) -> bool {
    let status = std::fs::read(format!("/proc/{thread}/status")).unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let pending =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigPnd:")?.trim(), 16).ok());
    pending.is_some_and(|signals| signals & (1 << (libc::SIGKILL - 1)) != 0)
}

/// Whether a thread has ended, even if its parent has not yet waited for it.
pub(crate) fn is_dead(thread: u32) -> bool {
    has_ended(thread) || read_proc(thread, "status").is_some_and(|status| status.contains("\nState:\tZ"))
}

/// Whether a thread has ended, or waits for something that a signal can interrupt. `None` if it is hidden.
pub(crate) fn is_idle(thread: u32) -> Option<bool> {
    match read_proc(thread, "status") {
        Some(status) => Some(!status.contains("\nState:\tR") && !status.contains("\nState:\tD")),
        None => has_ended(thread).then_some(true),
    }
}

pub(crate) fn has_ended(pid: u32) -> bool {
    Pid::from_raw(pid as i32).is_some_and(|pid| test_kill_process(pid) == Err(Errno::SRCH))
}

/// Whether a [`Process::life`] is surely over. This can wait for a process in `exec`.
pub(crate) fn is_over(life @ (pid, _): (u32, u64)) -> bool {
    has_ended(pid) || Process::of_thread(pid).is_some_and(|process| process.life() != life)
}

/// The ids of a thread's process, of that one's parent, and so on as far as they can be seen. Empty if it is hidden.
pub(crate) fn lineage(thread: u32) -> Vec<u32> {
    let number = |id, field| {
        read_proc(id, "status")?.lines().find_map(|line| line.strip_prefix(field))?.trim().parse().ok()
    };
    let parent = |pid: &u32| number(*pid, "PPid:").filter(|parent| *parent != 0);
    let process = number(thread, "Tgid:").or_else(|| has_ended(thread).then_some(thread));
    std::iter::successors(process, parent).take(LONGEST_LINEAGE).collect()
}

fn entries(pid: u32, directory: &str) -> impl Iterator<Item = PathBuf> + use<> {
    std::fs::read_dir(format!("/proc/{pid}/{directory}")).into_iter().flatten().flatten().map(|it| it.path())
}

/// The start of the file, which is where the fields that matter are.
fn read_proc(pid: u32, file: &str) -> Option<String> {
    let mut start = [0; 512];
    let len = File::open(format!("/proc/{pid}/{file}")).ok()?.read(&mut start).ok()?;
    Some(String::from_utf8_lossy(&start[..len]).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_are_one_process_and_a_child_is_another_until_it_ends() {
        let this_thread = || {
            let link = std::fs::read_link("/proc/thread-self").unwrap();
            Process::of_thread(link.file_name().unwrap().to_str().unwrap().parse().unwrap()).unwrap()
        };
        assert_eq!(this_thread(), std::thread::spawn(this_thread).join().unwrap());

        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let threads = Threads::new();
        let process = threads.process_of(child.id()).unwrap();
        assert_eq!(threads.process_of(child.id()), Some(process));
        assert!(process != this_thread() && process.may_be_running());
        child.kill().unwrap();
        child.wait().unwrap();
        assert!(!process.may_be_running() && threads.process_of(child.id()).is_none());
    }
}
