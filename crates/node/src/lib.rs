//! Puts one Hawser node together, and answers the command line.
//!
//! [`init`], [`join`] and [`reset`] prepare a data directory, [`serve`] runs the node in it, and a
//! [`Client`] talks to the running node through a socket there.

mod access;
mod admission;
mod conflict_count;
mod control;
mod error;
mod format;
mod home;
mod http;
mod neighbours;
mod report;
mod retention;
mod serve;
mod setup;
mod status;

pub use control::{Client, Request, Response};
pub use error::Error;
pub use hawser_import::Progress as ImportProgress;
pub use hawser_wan::Goal;
pub use report::{ConflictReport, NodeReport, PathReport, PeerReport, SiteReport, State};
pub use serve::{ServeOptions, serve};
pub use setup::{Addresses, Prepared, init, join, reset, seed};
