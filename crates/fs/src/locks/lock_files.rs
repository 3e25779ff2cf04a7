//! The small files by which programs say that a document is open.
//!
//! If two sites make one for the same drawing, the second becomes a conflict copy. Each program
//! knows only the real name, so none would ever remove that copy. Here it goes with the real name.

use hawser_model::{Body, Name};
use hawser_tree::{At, Call};

use crate::FileSystem;
use crate::attributes::STICKY;

/// Those of Office and SolidWorks, and of LibreOffice.
const PREFIXES: [&[u8]; 2] = [b"~$", b".~lock."];
/// Those of AutoCAD, and of Rhino.
const SUFFIXES: [&[u8]; 3] = [b".dwl", b".dwl2", b".rhl"];
/// They hold a user's and a machine's name. Anything larger may be somebody's work.
const MAX_BYTES: u64 = 4096;

pub(crate) fn is_lock_name(name: &Name) -> bool {
    let name = name.as_bytes();
    let ends_with =
        |suffix: &&[u8]| name[name.len().saturating_sub(suffix.len())..].eq_ignore_ascii_case(suffix);
    PREFIXES.iter().any(|prefix| name.starts_with(prefix)) || SUFFIXES.iter().any(ends_with)
}

impl FileSystem {
    /// Call it before removing `at`, which would pin the copies: a move, that would outlive the
    /// other site's own delete.
    pub(crate) async fn remove_copies_of_lock(&self, uid: u32, at: &At) {
        let rows = self.0.site.view();
        let (Ok(dir), Ok(copies)) = (rows.tree().stat(at.dir), rows.tree().copies_of(at.dir, &at.name))
        else {
            return;
        };
        drop(rows);
        for (name, copy) in copies {
            let may_remove =
                dir.attrs.mode & STICKY == 0 || [0, dir.attrs.uid, copy.attrs.uid].contains(&uid);
            if may_remove && matches!(copy.body, Body::File(content) if content.size <= MAX_BYTES) {
                // It can fail only if the copy has gone already.
                drop(self.0.site.call(uid, Call::Unlink(At { dir: at.dir, name }, None)).await);
            }
        }
    }
}
