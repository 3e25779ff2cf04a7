//! The releases of a site's other nodes, from their greetings.

use std::collections::HashMap;

use hawser_model::{Level, NodeId, Release};

use crate::{Net, Shared};

#[derive(Default)]
pub(crate) struct Releases {
    /// That of this node's rows.
    level: Level,
    neighbours: HashMap<NodeId, Release>,
}

impl Shared {
    /// What this node says in a greeting.
    pub(crate) fn release(&self) -> Release {
        Release::THIS.at(self.releases.lock().level)
    }

    /// Notes what a neighbour has said in one. Returns the level of their messages, if they can work together.
    pub(crate) fn meet(&self, node: NodeId, theirs: Release) -> Option<Level> {
        self.releases.lock().neighbours.insert(node, theirs);
        self.release().agree(theirs)
    }
}

impl Net {
    /// Has later greetings refuse the nodes that do not know `level`.
    pub fn require_level(&self, level: Level) {
        self.shared.releases.lock().level = level;
    }

    /// What a node of this site said when it last called or answered. It may be sent only what that knows.
    pub fn release_of(&self, node: NodeId) -> Option<Release> {
        self.shared.releases.lock().neighbours.get(&node).copied()
    }

    /// The level without which none of them will work with this node.
    pub fn level_of_neighbours(&self) -> Level {
        self.shared
            .releases
            .lock()
            .neighbours
            .values()
            .map(|release| release.lowest)
            .min()
            .unwrap_or_default()
    }
}
