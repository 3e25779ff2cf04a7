//! One site's replica: its logs, the commit order, rollback and replay, and anti-entropy.
//!
//! A site shows the committed entries in CSN order, then the tentative ones that it holds, its own
//! and other sites', in timestamp order. [`execute`] is the only way that its state changes.
//! [`Exchange`] decides what to say to peers, and hands what they send back as a [`Command`].
//! Neither has a clock, a thread or a socket.

mod ashore;
mod batch;
mod chain;
mod charter;
mod command;
mod exchange;
mod ingest;
mod log;
mod office;
pub mod outset;
mod reclaim;
mod rehearsal;
mod replay;

mod revoked;
pub mod seed;
mod status;
mod sum;
pub mod transfer;
mod vector;
mod writer;

pub use batch::{Batch, BatchError, CommitRun, Commits, MAX_BATCHES, Run, Salvage, are_one_sequence};
pub use chain::{Chain, Claim, Point, Signature, Term};
pub use command::{Command, EFFORT, Executed, FleetError, Refusal, Reply, execute, execute_for, is_started};
pub use exchange::{
    Arrears, Exchange, ExchangeError, Horizon, Impasse, Keys, Lacking, Leftovers, MAX_MESSAGE_BYTES, Message,
    Stance, Status, Undeliverable,
};
pub use log::Log;
pub use log::former::Undo;
pub use log::landings::Landing;
pub use office::{is_founding_of, sign_founding, take_over};
pub use reclaim::{Frontier, Now};
pub use sum::{StateHash, Sum};
pub use vector::Vector;
