//! That each check can fail, and lets the nearest innocent history pass.

mod commits;
mod dials;
mod finales;
mod fleets;
mod reads;
mod service;
mod story;
mod survival;
