//! The site log: one order of commands for the one, three or five nodes of a site.
//!
//! Consensus is openraft's. This crate adds what a file server needs around it:
//!
//! - a log on disk (`wal`, `store`), which is also the write-ahead log of the [`StateMachine`];
//! - commands that the leader alone executes (`sequencer`), so that the log holds their outcomes (`applier`);
//! - calls that take effect once (`submit`, `state`) and reads that are never stale (`barrier`),
//!   from any node, both of which wait rather than fail;
//! - the restart rule (`admission`), because Raft assumes that a disk never forgets, and its one exception (`trust`);
//! - a check that all nodes have applied the same (`history`), because a backup can bring old terms back;
//! - a leader that gives way to a fitter node, and patience with slow disks (`fitness`);
//! - changes of membership (`membership`), and a way out when a majority is gone (`recovery`).

mod admission;
mod applier;
mod barrier;
mod clock;
mod delay;
mod error;
mod fence;
mod fitness;
mod group;
mod handler;
mod history;
mod link;
mod loan;
mod machine;
mod membership;
mod node;
mod outdated;
mod peers;
mod recovery;
mod sequencer;
mod sitelog;
mod snapshot;
mod state;
mod store;
mod submit;
mod supervisor;
#[cfg(feature = "testing")]
pub mod testing;
mod trust;
mod types;
mod upgrade;
mod upkeep;
mod wal;
mod wire;

pub use error::{OpenError, RecoverError, RemoveError, Stopped, SubmitError};
pub use group::{Group, Member, NodeStatus, Role};
pub use link::{Reply, Transport};
pub use machine::{Chore, Era, Executor, Index, Logged, Notes, Pieces, StateMachine, Work};
pub use recovery::{RecoveryPlan, Survivor};
pub use sitelog::{Config, SiteLog, allow_cut, found, found_as, found_on_state, found_together};
pub use submit::{Applied, Handling};
pub use supervisor::LISTEN_ALONE;
pub use trust::distrust_disk;

/// The longest command, and the longest piece of a snapshot.
pub const MAX_COMMAND_BYTES: usize = 4 << 20;

/// The longest request or reply that a [`Transport`] must carry.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
