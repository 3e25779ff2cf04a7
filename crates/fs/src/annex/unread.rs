//! `.hawser/unread`, as one user finds it: each version that a lasting record keeps, in the folder that its file is in.

use hawser_model::{Content, Name, Time};

/// A version that was replaced or deleted unread.
#[derive(PartialEq, Eq)]
pub struct UnreadFile {
    /// Where it is beneath `.hawser/unread`. No other version has that name.
    pub path: Vec<Name>,
    /// Its bytes.
    pub content: Content,
    /// Its modification time.
    pub mtime: Time,
}

/// What a path beneath `.hawser/unread` stands for.
pub enum UnreadEntry {
    /// A folder with a file somewhere beneath it. This is how its path is spelt.
    Folder(Vec<Name>),
    /// A file.
    File(UnreadFile),
}
