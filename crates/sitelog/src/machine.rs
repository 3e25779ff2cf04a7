//! What the log asks of the state that it drives.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The log's own bookkeeping: a handful of rows that the machine stores atomically with its own.
pub type Notes = BTreeMap<u64, Bytes>;

/// A machine's rows, in pieces of at most [`MAX_COMMAND_BYTES`](crate::MAX_COMMAND_BYTES).
pub type Pieces = Box<dyn Iterator<Item = io::Result<Bytes>> + Send>;

/// Work that may block, and that the log does beside applying entries.
pub type Chore = Box<dyn FnOnce() -> io::Result<()> + Send>;

/// A position in the site log. Commands that were batched share one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Index(pub u64);

/// A stretch of the log that one leader wrote, in one run.
///
/// Whatever disks are brought back, an era is never continued in two different ways. So names that
/// are counted within an era are never given out twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    /// Random, and the same on every node.
    pub nonce: u64,
    /// The site as a whole may have forgotten something just before this point: a majority of its
    /// nodes were restarted together, or it was recovered by force.
    pub cold: bool,
}

/// A batch, as it is executed.
pub struct Work {
    /// Where in the log its outcome is to begin.
    pub index: Index,
    /// The era that begins with it.
    pub era: Option<Era>,
    /// What passes before the commands, by the leader's monotonic clock. Time passes only with batches, so whoever waits
    /// for it must submit something now and then.
    pub elapsed_ms: u64,
    /// In order.
    pub commands: Vec<Bytes>,
}

/// Works out what commands do, ahead of the machine that it came from. It must store and show nothing, since it may be
/// dropped at any time, and its last outcomes with it.
pub trait Executor: Send + 'static {
    /// Executes a batch on top of all earlier ones, on a thread that may block. Returns the outcome for [`StateMachine::apply`].
    /// An error counts as the machine's.
    fn execute(&mut self, work: &Work) -> io::Result<Bytes>;
}

/// Something that the log holds for the machine.
pub enum Logged {
    /// From an [`Executor`].
    Outcome(Bytes),
    /// From a release that logged commands.
    Command(Bytes),
}

/// State that every node keeps, and that need not sync what it writes.
///
/// Calls come one at a time, on a thread that may block. After any error the log calls
/// [`open`](Self::open) until it succeeds, and carries on from the notes that it returns.
pub trait StateMachine: Send + 'static {
    /// Drops uncommitted work, and returns the stored notes: none if the machine is new.
    fn open(&mut self) -> io::Result<Notes>;

    /// Whether it has failed because its rows differ from the other nodes'. The log then replaces them by the leader's.
    fn is_astray(&self) -> bool {
        false
    }

    /// An executor that begins with the last commit, which was at `index`.
    fn executor(&mut self, index: Index) -> Box<dyn Executor>;

    /// At start, shows the machine all in the log that its notes already cover, in case a
    /// crash kept the notes and lost what only [`finish_sync`](Self::finish_sync) makes durable.
    /// Before a snapshot is installed, shows it what it will now never apply.
    fn recall(&mut self, _logged: &Logged) -> io::Result<()> {
        Ok(())
    }

    /// Takes in an outcome, on top of just those that its executor had worked on. Returns a reply for each command. Those are
    /// kept in a note until the submitting node has them.
    fn apply(&mut self, outcome: &[u8]) -> io::Result<Vec<Bytes>>;

    /// Atomically writes everything since the last commit together with `notes`, where `None`
    /// deletes a note, and shows it to readers.
    fn commit(&mut self, index: Index, notes: &[(u64, Option<Bytes>)]) -> io::Result<()>;

    /// Makes every commit durable. The log drops no entry that a sync has not covered.
    fn sync(&mut self) -> io::Result<()>;

    /// False while a sync is sure to fail, though commits go on. The log then keeps its entries.
    fn can_sync(&mut self) -> bool {
        true
    }

    /// The part of a sync that need not hold up further commands. It runs before any entry is dropped.
    fn finish_sync(&mut self) -> Chore {
        Box::new(|| Ok(()))
    }

    /// Work that should get the commits so far to the disk, so that a power cut leaves little to apply
    /// again. It must not hold up further commands. Nothing relies on its success, and a failure leads to a sync.
    fn checkpoint(&mut self) -> Chore {
        Box::new(|| Ok(()))
    }

    /// The rows as of the last commit, without the notes. This must be cheap: the pieces are read
    /// later, on another thread, or never.
    fn export(&mut self) -> io::Result<Pieces>;

    /// Durably removes the notes, and then the rows. Readers must stay off until the next commit.
    fn clear(&mut self) -> io::Result<()>;

    /// Adds a piece of another node's export. The order is: clear, every import, commit, sync.
    fn import(&mut self, piece: &[u8]) -> io::Result<()>;
}
