//! What the node knows of the programs that call it. Every use of `/proc` for that belongs here.

pub(crate) mod cached_size;
pub(crate) mod dead_files;
pub(crate) mod inquiry;
pub(crate) mod outputs;
pub(crate) mod paths;
pub(crate) mod process;
pub(crate) mod system_call;
