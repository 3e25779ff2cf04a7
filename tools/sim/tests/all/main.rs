//! The tree, its rules and the commit protocol, tested as whole fleets.

mod appends;
mod backups;
mod bounds;
mod conflicts;
mod editors;
mod fuzz;
mod hubs;
mod late;
mod locks;
mod logs;
mod missing;
mod privacy;
mod reclaiming;
mod refusals;
mod rejoining;
mod renumbering;
mod resolving;
mod revisions;
mod saves;
mod scale;
mod seeding;
mod seeds;
mod stalls;
mod story;
mod succession;
mod theft;
