//! Open files: their handles, the writes that are staged, and the saves that those become.
//!
//! A write stays on this node, in a [`stage`], until a [`save`] makes it durable on a majority of the site.

pub(crate) mod appends;
pub(crate) mod autosave;
pub(crate) mod closing;
pub(crate) mod comeback;
pub(crate) mod file;
pub(crate) mod finishing;
pub(crate) mod handles;
mod held_save;
pub(crate) mod opening;
pub(crate) mod overlaps;
pub(crate) mod own_side;
pub(crate) mod page_copies;
pub(crate) mod pages;
mod reach;
pub(crate) mod read_ahead;
pub(crate) mod reading;
pub(crate) mod recovery;
pub(crate) mod refusals;
pub(crate) mod room;
pub(crate) mod save;
pub(crate) mod stage;
pub(crate) mod strays;
pub(crate) mod table;
pub(crate) mod truncation;
pub(crate) mod writers;
pub(crate) mod writing;
