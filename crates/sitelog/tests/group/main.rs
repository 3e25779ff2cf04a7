//! Whole groups in one process: real logs on disk, a network that misbehaves, and machines that
//! forget whatever they did not sync.

mod calls;
mod chaos;
mod disks;
mod ledger;
mod members;
mod network;
mod site;
mod trust;
mod upgrade;
