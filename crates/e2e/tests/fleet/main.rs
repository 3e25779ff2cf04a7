//! Real fleets, used through their mounts and the `hawser` command.

mod by_hand;
mod data_directory;
mod interface;
mod nodes;
mod office;
mod relaying;
mod restores;
mod trust;
