//! One site's replica: its logs, the commit order, rollback and replay, and anti-entropy.
//!
//! A site shows the committed entries in CSN order, then the tentative ones that it holds, its own
//! and other sites', in timestamp order. [`execute`] is the only way that its state changes.
//! [`Exchange`] decides what to say to peers, and hands what they send back as a [`Command`].
//! Neither has a clock, a thread or a socket.

mod batch;
mod chain;
mod command;
mod exchange;
mod ingest;
mod log;
mod office;
mod reclaim;
mod rehearsal;
mod replay;
mod retreat;
pub mod seed;
mod status;
pub mod transfer;
mod vector;
mod writer;

pub use batch::{Batch, BatchError, CommitRun, Commits, MAX_BATCHES, Run, Salvage};
pub use chain::{Chain, Signature, Term};
pub use command::{Command, EFFORT, Executed, FleetError, Refusal, Reply, execute, is_started};
pub use exchange::{
    Arrears, Claim, Exchange, ExchangeError, Keys, Lacking, MAX_MESSAGE_BYTES, Message, Status,
};
pub use log::Log;
pub use office::take_over;
pub use vector::Vector;
