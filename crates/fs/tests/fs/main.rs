//! The file system on real sites of one and three nodes, without mounting it.

mod attributes;
mod databases;
mod files;
mod finishing;
mod listing;
mod lost_locks;
mod mappings;
mod new_files;
mod nodes;
mod overlaps;
mod reclaiming;
mod sites;
mod support;
mod truncation;
