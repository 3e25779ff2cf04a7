//! The tree, its rules and the commit protocol, tested as whole fleets.

mod conflicts;
mod saves;
mod seeds;
mod story;
