//! Files that are open for editing: [which are](watch) on this node, and [what an open is told](guard) of those at other sites.
//!
//! Neither waits for a link, and neither refuses a save.

pub(crate) mod guard;
pub(crate) mod marks;
pub(crate) mod watch;
