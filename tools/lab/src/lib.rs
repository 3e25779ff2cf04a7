//! The test bed: a whole fleet on one machine.
//!
//! Every node is a real `hawser serve` process in its own network namespace. Nodes of one site
//! share a kernel bridge; packets between sites pass through a shaper that imposes rate, delay,
//! loss and cuts, and counts them. The lab knows Hawser only by its command line.
//!
//! ```no_run
//! use hawser_lab::{Lab, Link, Options, Site, Topology};
//!
//! let vessel = Site::new("skarv").link(Link::new(2.0, 600, 1.0));
//! let topology = Topology::new([Site::new("bergen").nodes(3), vessel]);
//! let lab = Lab::up(&topology, Options::new("target/release/hawser"))?;
//! lab.cut("skarv")?;
//! std::fs::write(lab.mount("skarv").join("survey.txt"), "41 m")?;
//! lab.heal("skarv")?;
//! lab.settle(std::time::Duration::from_secs(60))?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! The nodes of site `bergen` are `bergen-1`, `bergen-2` and so on. An argument called `who` names
//! one node or all the nodes of a site. One called `at` names one node, or any one node of a site.

mod bucket;
mod budget;
mod cli;
mod client;
mod clock;
mod disk;
mod error;
mod faults;
mod hosts;
mod janitor;
mod lab;
mod launcher;
mod lifecycle;
mod link;
mod net;
mod node;
mod samba;
mod schedule;
mod sys;
mod topology;

pub use cli::Command;
pub use client::{Conflict, NodeStatus, PathStatus, PeerStatus, Status};
pub use error::{Error, Result};
pub use hosts::Hosts;
pub use lab::{Lab, Options};
pub use link::Link;
pub use net::Wire;
pub use samba::{SAMBA_GROUP, SAMBA_USERS};
pub use schedule::{Profile, Schedule, Step};
pub use topology::{Site, Topology};
