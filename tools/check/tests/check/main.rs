//! That each check can fail, and lets the nearest innocent history pass.

mod commits;
mod databases;
mod dials;
mod finales;
mod fleets;
mod logs;
mod reads;
mod service;
mod story;
mod survival;
mod users;
