//! Puts one Hawser node together, and answers the command line.
//!
//! [`init`], [`join`] and [`reset`] prepare a data directory, [`serve`] runs the node in it, and a
//! [`Client`] talks to the running node through a socket there.

mod access;
mod admission;
mod alarms;
mod annex;
mod arrivals;
mod beneath;
mod bursts;
mod changes;
mod conflict_count;
mod conflicts;
mod control;
mod error;
mod fleet;
mod format;
mod history;
mod home;
mod http;
mod in_use;
mod lag;
mod last_saves;
mod levels;
mod link;
mod neighbours;
mod open_files;
mod peers;
mod rebuild;
mod report;
mod restore;
mod retention;
mod serve;
mod setup;
mod status;
mod summaries;
mod trust;
mod unread;
mod unsent;
mod unshown;
mod usage;
mod who;

pub use alarms::{Alarm, AlarmKind};
pub use changes::{ChangeReport, LogQuery, MAX_LISTED};
pub use conflicts::Which;
pub use control::{BackupSource, BundleWork, Client, Request, Response};
pub use error::Error;
pub use fleet::FleetOrder;
pub use hawser_bundle::{Export as BundleExport, Progress as BundleProgress, verify as verify_bundle};
pub use hawser_import::{Mirror, Mirrored, Mode as MirrorMode, Progress as ImportProgress};
pub use hawser_site::Scrub;
pub use hawser_tree::Resolution;
pub use hawser_wan::Goal;
pub use home::{read_credentials, require_servable};
pub use http::Console;
pub use in_use::NoticeReport;
pub use link::{CapReport, LinkReport, MonthReport, ShareReport};
pub use rebuild::Rebuild;
pub use report::*;
pub use restore::Restore;
pub use restore::to_time::{GoBack, GoBackReport, Undo};
pub use serve::{ServeOptions, serve};
pub use setup::{Addresses, Prepared, init, join, rekey, replace_authority, reset, reset_log, seed};
pub use trust::announce_restore;
pub use usage::{ChildUsage, QuotaFor, QuotaReport, UsageReport, UserUsage};
pub use who::uid_of;
