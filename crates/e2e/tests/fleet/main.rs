//! Real fleets, used through their mounts and the `hawser` command.
