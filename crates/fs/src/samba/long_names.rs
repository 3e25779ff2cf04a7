//! Names too long for Samba to ask how they are spelt.
//!
//! After a lookup has missed, Samba opens the directory and asks for the attribute [`REAL_NAME_XATTR`] plus that name. The
//! kernel refuses an attribute's name of over 255 bytes, which Samba takes for the end of the client's request. But if the
//! *open* is answered "not supported", Samba reads the directory instead. So a name of 76 Japanese characters costs one listing.
//!
//! Only that one open is ever refused, and Samba needs it for nothing else: a needless refusal costs time alone.

use hawser_model::{MAX_NAME_BYTES, Name};
use hawser_tree::Ino;

use super::REAL_NAME_XATTR;
use crate::recent::Recent;

const MAX_XATTR_NAME_BYTES: usize = 255;
const REMEMBERED_THREADS: usize = 1024;

/// The directory in which each thread has last missed such a name.
pub(crate) struct LongNames(Recent<u32, Ino>);

impl LongNames {
    pub fn new() -> Self {
        Self(Recent::new(REMEMBERED_THREADS))
    }

    pub fn note_miss(&mut self, thread: u32, dir: Ino, name: &[u8]) {
        if REAL_NAME_XATTR.len() + name.len() > MAX_XATTR_NAME_BYTES {
            self.0.insert(thread, dir);
        }
    }

    /// Whether this open, if it is Samba's, is for a question that would not fit. Samba's other opens follow no link.
    pub fn is_about_to_ask(&mut self, thread: u32, dir: Ino, open_flags: i32) -> bool {
        open_flags & (libc::O_DIRECTORY | libc::O_NOFOLLOW) == 0 && self.0.remove(&thread) == Some(dir)
    }
}

/// Whether a rename by Samba begins a save that could not end. For the very longest names it does not even open the
/// directory, and calls them invalid unless they exist. So it could give the name neither to the new file nor back to the old.
pub(crate) fn would_strand(from: &Name, to: &Name) -> bool {
    from.as_bytes().len() == MAX_NAME_BYTES && hawser_rules::is_backup_of(from, to)
}
