//! Real fleets, used through their mounts and the `hawser` command.

mod by_hand;
mod commit;
mod conflicts;
mod content;
mod crashes;
mod data_directory;
mod demo;
mod editors;
mod full_disk;
mod import;
mod interface;
mod links;
mod nodes;
mod office;
mod offline;
mod one_site;
mod programs;
mod reference;
mod relaying;
mod restores;
mod save_patterns;
mod seeds;
mod signals;
mod suites;
mod trust;
