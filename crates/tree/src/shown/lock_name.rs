//! The names of the small files by which programs say that a document is open, such as `hull.dwl`.

use hawser_model::{Body, Name};

/// No lock file is larger, but for vim's swap files.
pub const MAX_LOCK_BYTES: u64 = 4096;

/// Those of Office and SolidWorks, of LibreOffice, and of Emacs.
const PREFIXES: [&[u8]; 3] = [b"~$", b".~lock.", b".#"];
/// Those of AutoCAD, and of Rhino.
const SUFFIXES: [&[u8]; 3] = [b".dwl", b".dwl2", b".rhl"];

/// Whether it is a lock file's name, or that of vim's swap file.
pub fn is_lock_name(name: &Name) -> bool {
    let name = name.as_bytes();
    let ends_with =
        |suffix: &&[u8]| name[name.len().saturating_sub(suffix.len())..].eq_ignore_ascii_case(suffix);
    is_swap_name(name)
        || PREFIXES.iter().any(|prefix| name.starts_with(prefix))
        || SUFFIXES.iter().any(ends_with)
}

/// Whether a file has both the name and the size of one.
pub(crate) fn may_be_lock(name: &Name, body: &Body) -> bool {
    let is_large = matches!(body, Body::File(content) if content.size > MAX_LOCK_BYTES);
    is_lock_name(name) && (!is_large || is_swap_name(name.as_bytes()))
}

fn is_swap_name(name: &[u8]) -> bool {
    matches!(name, [b'.', .., b'.', b's', b'w', b'a'..=b'p'])
}
