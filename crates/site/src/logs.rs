//! Gives a database's log or journal its [note](hawser_tree::LogNote). The tree cannot read whether a file is one.

use hawser_replica::{Command, Refusal};
use hawser_tree::{CallError, Item, LOG_MAGIC, Pairing};

use crate::Site;

impl Site {
    /// Whether a file begins like one of SQLite's logs, or cannot be read on this node.
    pub fn may_be_log(&self, file: &Item) -> bool {
        let mut start = [0; 4];
        file.body.bytes_apart().is_some_and(|content| {
            self.content().read_at(content, 0, &mut start).is_err() || LOG_MAGIC.contains(&start)
        })
    }

    /// Call it once anything but SQLite has put `file` where it is. It may be a database, or a log.
    pub async fn note_logs(&self, uid: u32, file: &Item) {
        let notes = self.view().tree().notes_to_make(file, Pairing::Copied);
        for (log, plan) in notes {
            if !self.view().tree().is_held_for_database(log.ino) && self.may_be_log(&log) {
                // It fails if somebody has gone on with either file, and their close makes the next note.
                drop(self.execute(Command::CarryOut { uid, plan }).await);
            }
        }
    }

    /// Likewise for a `log` that SQLite has written here, and that is about to leave the site. False if that must be tried again.
    pub async fn note_own_log(&self, uid: u32, log: &Item) -> bool {
        let notes = self.view().tree().notes_to_make(log, Pairing::Written);
        let Some((_, plan)) = notes.into_iter().find(|(it, _)| it.ino == log.ino && self.may_be_log(it))
        else {
            return true;
        };
        let outcome = self.execute(Command::CarryOut { uid, plan }).await;
        !matches!(outcome, Err(Refusal::Call(CallError::Changed)))
    }
}
