//! Programs that load documents, keep them in memory, and save them again.

use std::collections::HashMap;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::arbiter;
use super::content::Content;
use super::session::{Loaded, Session};
use crate::history::Pattern::{self, *};
use crate::history::Seen;
use crate::layout::{
    DISPUTED_DOCUMENTS, OWN_DOCUMENTS, SHARED_DOCUMENTS, disputed_document, index_of, own_document,
    shared_document,
};

const EVERY_PATTERN: &[Pattern] = &[Truncate, Fsync, Redirect, Replace, AutoCad, Word, Excel, Vim];
/// These have no gap. A document that is saved only so is judged for needless copies too, whatever the faults.
const GAPLESS: &[Pattern] = &[Truncate, Fsync, Replace];

/// A smaller file would not cross a link as a patch.
const PACKED_FROM: usize = 70_000;

/// The documents that one process has loaded. Each method returns the mean pause after it, in ms.
#[derive(Default)]
pub struct Desk(HashMap<String, Loaded>);

impl Desk {
    pub fn write_own(&mut self, session: &mut Session) -> u64 {
        // A large file takes seconds to cross a link, which parts its entry from its bytes.
        let large = session.rng.random_ratio(1, 25);
        let index = if large { 0 } else { session.rng.random_range(1..OWN_DOCUMENTS) };
        let len = if large { 600_000 >> index_of(&session.post.node).min(3) } else { 1000 << (2 * index) };
        let path = own_document(&session.post.node, index);
        if self.revise(session, &path, len, EVERY_PATTERN) && session.rng.random_ratio(1, 3) {
            session.probe(&path, false);
        }
        250
    }

    pub fn edit_shared(&mut self, session: &mut Session) -> u64 {
        let mine: Vec<_> = (0..SHARED_DOCUMENTS).filter(|&index| session.is_mine(index)).collect();
        if let Some(&index) = mine.choose(&mut session.rng) {
            let patterns = if index < SHARED_DOCUMENTS / 2 { GAPLESS } else { EVERY_PATTERN };
            self.revise(session, &shared_document(index), 4000, patterns);
        }
        3000 / mine.len().max(1) as u64
    }

    /// Edits a document that other sites edit too, or settles one of its conflicts.
    pub fn edit_disputed(&mut self, session: &mut Session) -> u64 {
        let mine: Vec<_> = (0..DISPUTED_DOCUMENTS).filter(|&index| session.is_mine(index)).collect();
        if let Some(path) = mine.choose(&mut session.rng).map(|&index| disputed_document(index)) {
            if session.rng.random_ratio(2, 3) {
                self.revise(session, &path, 2000, GAPLESS);
            } else if arbiter::settle_one(session, &path) {
                self.0.remove(&path);
            }
        }
        900
    }

    /// Either loads a document, or saves what was loaded, however long ago. True after a save.
    fn revise(&mut self, session: &mut Session, path: &str, len: usize, patterns: &[Pattern]) -> bool {
        let mut loaded = self.0.remove(path).filter(|_| session.rng.random_ratio(2, 3));
        if loaded.is_none() {
            let keep_open = session.rng.random_ratio(1, 4);
            loaded = session.load(path, keep_open);
            if let Some(whole) = loaded.take_if(|file| file.version().is_some() && session.rng.random()) {
                self.0.insert(path.into(), whole);
            }
        }
        let Some(loaded) = loaded else { return false };

        let pattern = match loaded.seen {
            Seen::Missing => Create,
            Seen::Whole(_) if loaded.handle.is_some() => Patch,
            _ => *patterns.choose(&mut session.rng).expect("some patterns"),
        };
        let content = if pattern == Patch || loaded.version().is_some() && session.rng.random() {
            Content::edited(&mut session.rng, &loaded.bytes)
        } else if len >= PACKED_FROM {
            Content::fresh(&mut session.rng, len).perhaps_packed()
        } else {
            Content::fresh(&mut session.rng, len)
        };
        let saved = session.save(path, Some(loaded), &content, pattern);
        if saved {
            let (seen, bytes) = (Seen::Whole(content.version), content.bytes);
            self.0.insert(path.into(), Loaded { seen, bytes, handle: None, locked: None });
        }
        saved
    }
}
