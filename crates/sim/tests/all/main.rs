//! The tree, its rules and the commit protocol, tested as whole fleets.

mod bounds;
mod conflicts;
mod editors;
mod fuzz;
mod logs;
mod reclaiming;
mod refusals;
mod resolving;
mod saves;
mod scale;
mod seeding;
mod seeds;
mod story;
mod succession;
