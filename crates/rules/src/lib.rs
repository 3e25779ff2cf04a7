//! The replicated state of a file or directory, and what each operation does to it.
//!
//! Two sites that [`apply`] the same operations in the same order have equal [`Object`]s, whichever release each runs.
//! So an operation's meaning never changes: a mended rule is a new operation. For example, two writes that were made
//! from one version always give a trunk and a fork. What a site then shows, and under which names, is `hawser_tree`'s to say.

mod apply;
mod ascent;
mod attributes;
mod backup_name;
mod carried;
mod deletes;
mod forget;
mod guarding;
mod moves;
mod object;
mod saves;
mod unread;

pub use apply::*;
pub use ascent::Ascent;
pub use backup_name::{ends_like_a_backup, is_backup_of, split_extension};
pub use forget::recovered_place;
pub use guarding::Guarding;
pub use object::*;
pub use unread::UnreadRecord;
