//! What the log says that people did, the tree as it was, and the way back to it.
//!
//! Nothing here is stored. The log is kept for as long as the history is, so the past is the present with the log's newer
//! changes undone, one by one, newest first.
//!
//! 1. [`Changes`] reads those that bear on one path.
//! 2. [`Rewind`] undoes them, and so knows each thing's state at any point. [`Changes::deeds`] tells that story.
//! 3. [`Route`] lists the steps that bring the shown tree to such a state.
//!
//! [`Then`] shows one second a directory at a time, for the mount.
//! [`Runs`] follows the log forwards instead, to notice when somebody should look.

mod bursts;
mod changes;
mod deeds;
mod renamed;
mod rewind;
mod route;
mod then;
mod worth;

use hawser_model::Name;

pub use bursts::{Burst, MEMORY_S, Runs};
pub use changes::{Changes, Error, MAX_CHANGES};
pub use deeds::{Deed, Verb};
pub use rewind::Rewind;
pub use route::{Excuse, Folder, InUse, Put, Removal, Route, name_aside};
pub use then::{Former, Index, Then};

/// The longest path that has all of `paths` at or under it.
pub fn shared_start<'a>(paths: impl Iterator<Item = &'a [Name]>) -> &'a [Name] {
    let shared =
        paths.reduce(|start, path| &start[..start.iter().zip(path).take_while(|(a, b)| a == b).count()]);
    shared.unwrap_or_default()
}
