//! A state machine that lists its commands, and replies with each one's place in the list.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use hawser_sitelog::{Chore, Era, Index, Notes, Pieces, StateMachine};
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub struct Image {
    pub rows: Vec<Bytes>,
    notes: Notes,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub committed: Image,
    synced: Image,
    pub full: bool,
    pub forgets_on_open: bool,
    /// Most tests leave this off, so that a power cut takes back as much as it can.
    pub takes_checkpoints: bool,
    pub imports: usize,
    pub executed: usize,
    /// How many commands it has been shown that it had not committed.
    pub recalled_unapplied: usize,
}

impl Disk {
    pub fn lose_power(&mut self) {
        self.committed = self.synced.clone();
    }

    pub fn is_durable(&self) -> bool {
        self.synced.rows == self.committed.rows
    }

    /// The rows that `begin` wrote.
    pub fn eras(&self) -> Vec<String> {
        let rows = self.committed.rows.iter().filter(|row| row.starts_with(b"era "));
        rows.map(|row| String::from_utf8_lossy(row).into_owned()).collect()
    }
}

pub struct Ledger {
    pub disk: Arc<Mutex<Disk>>,
    pub pending: Vec<Bytes>,
}

impl StateMachine for Ledger {
    fn open(&mut self) -> io::Result<Notes> {
        self.pending.clear();
        let mut disk = self.disk.lock();
        if disk.forgets_on_open {
            disk.lose_power();
        }
        Ok(disk.committed.notes.clone())
    }

    fn begin(&mut self, _: Index, era: Era) -> io::Result<()> {
        self.pending.push(format!("era {} {}", if era.cold { "cold" } else { "warm" }, era.nonce).into());
        Ok(())
    }

    fn recall(&mut self, command: &[u8]) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.recalled_unapplied += usize::from(!disk.committed.rows.iter().any(|row| row == command));
        Ok(())
    }

    fn execute(&mut self, _: Index, _: u64, commands: &[Bytes]) -> io::Result<Vec<Bytes>> {
        let mut disk = self.disk.lock();
        let first = disk.committed.rows.len() + self.pending.len();
        for command in commands {
            disk.executed += 1;
            self.pending.push(Bytes::copy_from_slice(command));
        }
        Ok((first..first + commands.len()).map(|place| place.to_string().into()).collect())
    }

    fn commit(&mut self, _: Index, notes: &[(u64, Option<Bytes>)]) -> io::Result<()> {
        let mut disk = self.disk.lock();
        if disk.full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        disk.committed.rows.append(&mut self.pending);
        for (key, note) in notes {
            match note {
                Some(note) => disk.committed.notes.insert(*key, note.clone()),
                None => disk.committed.notes.remove(key),
            };
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.synced = disk.committed.clone();
        Ok(())
    }

    fn checkpoint(&mut self) -> Chore {
        let mut beside = Self { disk: self.disk.clone(), pending: Vec::new() };
        let takes_effect = self.disk.lock().takes_checkpoints;
        Box::new(move || if takes_effect { beside.sync() } else { Ok(()) })
    }

    fn export(&mut self) -> io::Result<Pieces> {
        Ok(Box::new(self.disk.lock().committed.rows.clone().into_iter().map(Ok)))
    }

    fn clear(&mut self) -> io::Result<()> {
        self.disk.lock().committed = Image::default();
        self.sync()
    }

    fn import(&mut self, piece: &[u8]) -> io::Result<()> {
        self.disk.lock().imports += 1;
        self.pending.push(Bytes::copy_from_slice(piece));
        Ok(())
    }
}
