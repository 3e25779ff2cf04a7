//! The protocol's decisions, without sockets or real time.

mod freshness;
mod pulling;
mod relaying;
mod spending;
mod weather;
pub mod world;
