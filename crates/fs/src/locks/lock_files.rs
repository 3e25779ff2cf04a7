//! The small files by which programs say that a document is open.
//!
//! If two sites make one for the same drawing, the second becomes a conflict copy. Each program
//! knows only the real name, so none would ever remove that copy. Here it goes with the real name.

use hawser_model::{Body, Name};
use hawser_tree::{At, Call};

use crate::FileSystem;
use crate::attributes::STICKY;

/// How a swap file of vim's begins, which may have any size.
const SWAP_MAGIC: &[u8] = b"b0VIM";

/// The document that a lock file of this name, or vim's swap file, says is open.
pub(crate) fn document_of(mark: &Name) -> Option<Name> {
    /// What comes before and after the document's name, and what that has lost.
    const FORMS: [[&str; 3]; 6] = [
        ["~$", "", ""],
        [".~lock.", "#", ""],
        ["", ".dwl", ".dwg"],
        ["", ".dwl2", ".dwg"],
        ["", ".rhl", ""],
        [".", ".swp", ""],
    ];
    FORMS.iter().find_map(|form| {
        let [before, after, lost] = form.map(str::as_bytes);
        let rest = mark.as_bytes().strip_prefix(before)?;
        let (stem, end) = rest.split_at(rest.len().checked_sub(after.len())?);
        end.eq_ignore_ascii_case(after).then(|| Name::new([stem, lost].concat()).ok())?
    })
}

/// Word puts its `~$` in place of the first one or two characters of a longer name.
pub(crate) fn is_shortened_mark_of(mark: &Name, document: &Name) -> bool {
    let lost = mark.as_bytes().strip_prefix(b"~$").and_then(|end| document.as_bytes().strip_suffix(end));
    mark != document && lost.is_some_and(|lost| String::from_utf8_lossy(lost).chars().count() <= 2)
}

impl FileSystem {
    async fn is_only_a_mark(&self, body: &Body) -> bool {
        match *body {
            Body::File(content) if content.size > hawser_tree::MAX_LOCK_BYTES => {
                self.0.site.read(content, 0, SWAP_MAGIC.len()).await.is_ok_and(|start| start == SWAP_MAGIC)
            }
            _ => matches!(body, Body::File(_) | Body::Symlink(_)),
        }
    }

    /// Call it before removing `at`, which would pin the copies: a move, that would outlive the
    /// other site's own delete.
    pub(crate) async fn remove_copies_of_lock(&self, uid: u32, at: &At) {
        let rows = self.0.site.view();
        let (Ok(dir), Ok(copies)) = (rows.stat(at.dir), rows.tree().copies_of(at.dir, &at.name)) else {
            return;
        };
        drop(rows);
        for (name, copy) in copies {
            let may_remove =
                dir.attrs.mode & STICKY == 0 || [0, dir.attrs.uid, copy.attrs.uid].contains(&uid);
            if may_remove && self.is_only_a_mark(&copy.body).await {
                // It can fail only if the copy has gone already.
                drop(self.0.site.call(uid, Call::Unlink(At { dir: at.dir, name }, None)).await);
            }
        }
    }
}
