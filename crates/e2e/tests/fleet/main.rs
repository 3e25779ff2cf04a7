//! Real fleets, used through their mounts and the `hawser` command.

mod by_hand;
mod data_directory;
mod interface;
mod relaying;
mod trust;
