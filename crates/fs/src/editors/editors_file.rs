//! Keeps the table of [editors](crate::editors) across a restart of the node, and the loss of its disk.
//!
//! The file belongs to the mount point, and is under `/run` if the node starts as root. It has the id of this boot, the
//! mount point, a NUL, and then records. It is never synced: the processes that it tells of end with the kernel's cache.
//! A thread of its own writes it, so that no open waits for a disk, or fails because that is full.
//!
//! Samba's clients outlive a reboot, so their users' table has a file of its own in the data directory, with only records. That one is synced.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

const DIRECTORY: &str = "/run/hawser-editors";
/// In the data directory, for a node that does not start as root.
const FALLBACK: &str = "editors";
const OF_SAMBA: &str = "samba-editors";
/// At most, so that a client that reads the whole tree does not keep the disk from saves.
const SYNC_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct EditorsFile(Sender<Records>);

enum Records {
    All(Vec<u8>),
    More(Vec<u8>),
}

/// The file, opened while the process still has the right to.
#[derive(Debug)]
pub(crate) struct Opened {
    file: File,
    header: Vec<u8>,
}

impl Opened {
    pub fn new(mountpoint: &Path, data_dir: &Path) -> io::Result<Self> {
        let mountpoint = std::path::absolute(mountpoint)?;
        let header = [&boot_id(), mountpoint.as_os_str().as_bytes(), &[0]].concat();
        let name = format!("{:016x}", BuildHasherDefault::<DefaultHasher>::default().hash_one(&mountpoint));
        let _ = DirBuilder::new().mode(0o700).create(DIRECTORY);
        fs::read_dir(DIRECTORY)
            .into_iter()
            .flatten()
            .flatten()
            .for_each(|it| _ = remove_if_unused(&it.path()));
        let file = open(&Path::new(DIRECTORY).join(name)).or_else(|_| open(&data_dir.join(FALLBACK)))?;
        // It says only that the file is in use.
        let _ = file.try_lock_shared();
        Ok(Self { file, header })
    }

    pub fn of_samba(data_dir: &Path) -> io::Result<Self> {
        Ok(Self { file: open(&data_dir.join(OF_SAMBA))?, header: Vec::new() })
    }
}

fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn boot_id() -> Vec<u8> {
    fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// Removes the file of a mount whose very surroundings are gone. The mount point itself might never answer.
fn remove_if_unused(path: &Path) -> io::Result<()> {
    let (file, mut header) = (File::open(path)?, Vec::new());
    BufReader::new(&file).read_until(0, &mut header)?;
    let Some(header) = header.strip_suffix(&[0]) else { return Ok(()) };
    let parent = header.strip_prefix(&boot_id()[..]).and_then(|it| Path::new(OsStr::from_bytes(it)).parent());
    let is_gone = || parent.is_none_or(|parent| matches!(parent.try_exists(), Ok(false)));
    if is_gone() && file.try_lock().is_ok() { fs::remove_file(path) } else { Ok(()) }
}

impl EditorsFile {
    /// Also returns the records that it has from this boot. The last may be cut short.
    pub fn start(mut opened: Opened) -> (Self, Vec<u8>) {
        let ((sender, receiver), mut bytes) = (mpsc::channel(), Vec::new());
        let _ = opened.file.read_to_end(&mut bytes);
        let records = bytes.strip_prefix(&opened.header[..]).unwrap_or_default().to_vec();
        std::thread::spawn(move || keep_writing(&opened, &receiver));
        (Self(sender), records)
    }

    pub fn replace(&self, records: Vec<u8>) {
        let _ = self.0.send(Records::All(records));
    }

    pub fn append(&self, record: Vec<u8>) {
        let _ = self.0.send(Records::More(record));
    }
}

fn keep_writing(Opened { file, header }: &Opened, receiver: &Receiver<Records>) {
    let (mut offset, mut unwritten) = (0, Vec::new());
    loop {
        let first = match receiver.recv_timeout(RETRY_AFTER) {
            Err(RecvTimeoutError::Disconnected) => return,
            first => first.ok(),
        };
        for records in first.into_iter().chain(receiver.try_iter()) {
            match records {
                Records::All(all) => (offset, unwritten) = (0, [&header[..], &all].concat()),
                Records::More(more) => unwritten.extend(more),
            }
        }
        if !unwritten.is_empty() && write_end(file, offset, &unwritten).is_ok() {
            offset += std::mem::take(&mut unwritten).len() as u64;
            if header.is_empty() {
                let _ = file.sync_data();
                std::thread::sleep(SYNC_EVERY);
            }
        }
    }
}

fn write_end(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    file.write_all_at(bytes, offset)?;
    if offset == 0 { file.set_len(bytes.len() as u64) } else { Ok(()) }
}
