//! The promise checker: it holds a real fleet to `docs/promises.md`, from outside.
//!
//! It was written from the brief and the user documents, without reading Hawser's code, and it uses
//! nothing but the mounts and the command line. Its three parts meet only in a [`history`]:
//!
//! - [`client`]s use one mount each, and record every call with its start, end and result;
//! - [`fleet`] starts a lab, runs clients on every node, and injects and records faults;
//! - [`promises`] judges a history. It is pure, so it can be tested on invented ones.

pub mod client;
pub mod fleet;
pub mod history;
pub mod layout;
pub mod promises;
