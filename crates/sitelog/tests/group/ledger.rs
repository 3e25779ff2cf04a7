//! A state machine that lists its commands, and replies with each one's place in the list.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use hawser_model::codec;
use hawser_sitelog::{Chore, Executor, Index, Logged, Notes, Pieces, StateMachine, Work};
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
    /// How many commands have come to it through the log, as such or as outcomes.
    pub executed: usize,
    /// How many its own executors have been given.
    pub worked_out: Arc<AtomicUsize>,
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

    /// The rows with which eras began.
    pub fn eras(&self) -> Vec<String> {
        let rows = self.committed.rows.iter().filter(|row| row.starts_with(b"era "));
        rows.map(|row| String::from_utf8_lossy(row).into_owned()).collect()
    }
}

pub struct Ledger {
    pub disk: Arc<Mutex<Disk>>,
    pub pending: Vec<Bytes>,
}

/// The row of an era that begins, the commands, and the place of the first.
type Outcome = (Option<Bytes>, Vec<Bytes>, usize);

pub fn commands_of(outcome: &[u8]) -> Vec<Bytes> {
    codec::decode::<Outcome>(outcome).unwrap().1
}

struct Clerk {
    rows: usize,
    worked_out: Arc<AtomicUsize>,
}

impl Executor for Clerk {
    fn execute(&mut self, work: &Work) -> io::Result<Bytes> {
        let era = work.era.map(|era| format!("era {} {}", if era.cold { "cold" } else { "warm" }, era.nonce));
        let first = self.rows + usize::from(era.is_some());
        self.rows = first + work.commands.len();
        self.worked_out.fetch_add(work.commands.len(), Ordering::SeqCst);
        let outcome: Outcome = (era.map(Bytes::from), work.commands.clone(), first);
        Ok(codec::encode(&outcome).into())
    }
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

    fn executor(&mut self, _: Index) -> Box<dyn Executor> {
        let disk = self.disk.lock();
        Box::new(Clerk { rows: disk.committed.rows.len(), worked_out: disk.worked_out.clone() })
    }

    fn recall(&mut self, logged: &Logged) -> io::Result<()> {
        let commands = match logged {
            Logged::Outcome(outcome) => commands_of(outcome),
            Logged::Command(command) => vec![command.clone()],
        };
        let mut disk = self.disk.lock();
        disk.recalled_unapplied += commands.iter().filter(|it| !disk.committed.rows.contains(it)).count();
        Ok(())
    }

    fn apply(&mut self, outcome: &[u8]) -> io::Result<Vec<Bytes>> {
        let (era, commands, first): Outcome = codec::decode(outcome).unwrap();
        self.disk.lock().executed += commands.len();
        let replies = (first..first + commands.len()).map(|place| place.to_string().into()).collect();
        self.pending.extend(era.into_iter().chain(commands));
        Ok(replies)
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
