//! How many locks one user may hold through one node.
//!
//! Each change to a file's locks rewrites their row on every node, and the whole site waits for that.

use std::collections::HashMap;

use hawser_tree::Ino;

/// The most separate ranges on one file.
const MAX_RANGES_ON_FILE: usize = 2048;
/// The most on all files together. The site gives them all up in one step if the node dies.
const MAX_RANGES: usize = 16_384;

/// With no more on a file, a change takes too little of the disk to count.
pub(super) const FEW_RANGES: usize = 64;
/// About what one range adds to its file's row.
pub(super) const RANGE_BYTES: usize = 16;

/// The ranges that each user holds.
#[derive(Default)]
pub(super) struct Counts(HashMap<(u32, Option<Ino>), usize>);

impl Counts {
    pub fn has_room(&self, uid: u32, file: Ino, more: usize) -> bool {
        let fits = |file, limit| self.0.get(&(uid, file)).unwrap_or(&0) + more <= limit;
        more == 0 || fits(Some(file), MAX_RANGES_ON_FILE) && fits(None, MAX_RANGES)
    }

    pub fn on_file(&self, uid: u32, file: Ino) -> usize {
        self.0.get(&(uid, Some(file))).copied().unwrap_or(0)
    }

    /// One owner has gone from `old` to `new`, each a user and a number of ranges.
    pub fn exchange(&mut self, file: Ino, old: (u32, usize), new: (u32, usize)) {
        for file in [Some(file), None] {
            *self.0.entry((new.0, file)).or_default() += new.1;
            *self.0.entry((old.0, file)).or_default() -= old.1;
            for key in [(old.0, file), (new.0, file)] {
                if self.0.get(&key) == Some(&0) {
                    self.0.remove(&key);
                }
            }
        }
    }
}
