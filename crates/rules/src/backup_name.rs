//! Which names are those of backups, as `hull.bak` is of `hull.dwg`. A move's effect depends on that, so the list never changes.

use hawser_model::Name;

/// How the names end under which programs keep a file's previous version.
const BACKUP_ENDINGS: [&str; 6] = ["~", "bak", ".backup", ".old", ".orig", ".tmp"];

const MAX_EXTENSION_BYTES: usize = 16;

/// Whether a file that is renamed from `original` to `name` is surely being saved, and not renumbered.
pub fn is_backup_of(original: &Name, name: &Name) -> bool {
    // Revit keeps `hull.rvt` as `hull.0001.rvt`.
    let (stem, extension) = split_extension(original.as_bytes());
    let inserted = name.as_bytes().strip_prefix(stem).and_then(|rest| rest.strip_suffix(extension));
    matches!(inserted, Some([b'.', number @ ..]) if number.len() == 4 && number.iter().all(u8::is_ascii_digit))
        || ends_like_a_backup(name)
}

/// Whether a name ends as some program's backups do.
pub fn ends_like_a_backup(name: &Name) -> bool {
    let name = name.as_bytes().to_ascii_lowercase();
    BACKUP_ENDINGS.iter().any(|ending| name.ends_with(ending.as_bytes()))
}

/// A name's stem, and its extension with the dot.
pub fn split_extension(name: &[u8]) -> (&[u8], &[u8]) {
    let dot = name.iter().rposition(|&byte| byte == b'.');
    name.split_at(dot.filter(|&dot| dot > 0 && name.len() - dot <= MAX_EXTENSION_BYTES).unwrap_or(name.len()))
}
