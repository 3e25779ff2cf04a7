//! When a file changed, as each node saw it.
//!
//! The site's change time is that of the save, since until then other nodes read the old bytes: an incremental backup
//! must take the file again. On the node where it was written, the file changed with the write. Git records the time
//! just before it closes a file, and would read every one again if closing moved it.

use hawser_model::Time;
use hawser_tree::Ino;

use crate::Metadata;
use crate::recent::Recent;

/// The change time of a file that is forgotten moves on to that of its save.
const REMEMBERED: usize = 1 << 17;

/// For the files that this node has saved: the time of the save, and that of the last write before it.
pub(crate) struct ChangeTimes(Recent<Ino, (Time, Time)>);

impl ChangeTimes {
    pub fn new() -> Self {
        Self(Recent::new(REMEMBERED))
    }

    pub fn note_save(&mut self, ino: Ino, saved_at: Time, written_at: Time) {
        self.0.insert(ino, (saved_at, written_at));
    }

    pub fn as_seen_here(&self, metadata: Metadata) -> Metadata {
        let own = self.0.get(&metadata.ino).filter(|(saved_at, _)| *saved_at == metadata.ctime);
        Metadata { ctime: own.map_or(metadata.ctime, |(_, written_at)| *written_at), ..metadata }
    }
}
