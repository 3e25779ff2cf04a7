//! Keeps the table of [editors](crate::editors) across a restart of the node.
//!
//! The file has the id of this boot, and then records. It is never synced: the processes that it tells of end with the
//! kernel's cache. A thread of its own writes it, so that no open waits for the disk, or fails because that is full.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

const FILE: &str = "editors";
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct EditorsFile(Sender<Records>);

enum Records {
    All(Vec<u8>),
    More(Vec<u8>),
}

impl EditorsFile {
    /// Also returns the records that it has from this boot. The last may be cut short.
    pub fn open(data_dir: &Path) -> (Self, Vec<u8>) {
        let (path, (sender, receiver)) = (data_dir.join(FILE), mpsc::channel());
        let boot = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let records =
            fs::read(&path).unwrap_or_default().strip_prefix(&boot[..]).unwrap_or_default().to_vec();
        std::thread::spawn(move || keep_writing(&path, &boot, &receiver));
        (Self(sender), records)
    }

    pub fn replace(&self, records: Vec<u8>) {
        let _ = self.0.send(Records::All(records));
    }

    pub fn append(&self, record: Vec<u8>) {
        let _ = self.0.send(Records::More(record));
    }
}

fn keep_writing(path: &Path, boot: &[u8], receiver: &Receiver<Records>) {
    let (mut offset, mut unwritten) = (0, Vec::new());
    loop {
        let first = match receiver.recv_timeout(RETRY_AFTER) {
            Err(RecvTimeoutError::Disconnected) => return,
            first => first.ok(),
        };
        for records in first.into_iter().chain(receiver.try_iter()) {
            match records {
                Records::All(all) => (offset, unwritten) = (0, [boot, &all].concat()),
                Records::More(more) => unwritten.extend(more),
            }
        }
        if !unwritten.is_empty() && write_end(path, offset, &unwritten).is_ok() {
            offset += std::mem::take(&mut unwritten).len() as u64;
        }
    }
}

fn write_end(path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let file = File::options().write(true).create(offset == 0).truncate(false).mode(0o600).open(path)?;
    file.write_all_at(bytes, offset)?;
    if offset == 0 { file.set_len(bytes.len() as u64) } else { Ok(()) }
}
