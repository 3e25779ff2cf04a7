//! The file system on real sites of one and three nodes, without mounting it.

mod attributes;
mod files;
mod listing;
mod nodes;
mod reclaiming;
mod sites;
mod support;
mod truncation;
