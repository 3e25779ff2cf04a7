//! Puts one Hawser node together, and answers the command line.
//!
//! [`init`], [`join`] and [`reset`] prepare a data directory, [`serve`] runs the node in it, and a
//! [`Client`] talks to the running node through a socket there.

mod access;
mod admission;
mod alarms;
mod beneath;
mod conflict_count;
mod conflicts;
mod control;
mod error;
mod fleet;
mod format;
mod history;
mod home;
mod http;
mod lag;
mod neighbours;
mod open_files;
mod peers;
mod report;
mod restore;
mod retention;
mod serve;
mod setup;
mod status;
mod trust;
mod unread;
mod unsent;
mod unshown;
mod who;

pub use alarms::{Alarm, AlarmKind};
pub use conflicts::Which;
pub use control::{BundleWork, Client, Request, Response};
pub use error::Error;
pub use fleet::FleetOrder;
pub use hawser_bundle::{Export as BundleExport, Progress as BundleProgress, verify as verify_bundle};
pub use hawser_import::Progress as ImportProgress;
pub use hawser_site::Scrub;
pub use hawser_tree::Resolution;
pub use hawser_wan::Goal;
pub use home::read_credentials;
pub use http::Console;
pub use report::*;
pub use restore::Restore;
pub use serve::{ServeOptions, serve};
pub use setup::{Addresses, Prepared, init, join, rekey, replace_authority, reset, reset_log, seed};
pub use trust::announce_restore;
