//! Which of a site's nodes may have lost data, as far as its administrator can tell.
//!
//! `docs/site.md` promises that nothing is lost while a majority is whole, and says when a node is whole again. So
//! harm passes from node to node as fast as Hawser says that it may. Harm to a majority at once is `lost-majority`.

use std::collections::BTreeSet;

/// The harm done to one site's data.
#[derive(Clone, Default)]
pub struct Harm {
    /// The node that is not known to be whole.
    node: Option<String>,
    /// How many faults are harming it, or waiting for it to serve again.
    under_way: usize,
    /// How many have begun since there was none under way.
    faults: usize,
    /// It may have flipped bytes that it has not come across yet.
    is_unverified: bool,
    /// The nodes that have ever had bytes flipped.
    pub damaged: BTreeSet<String>,
}

impl Harm {
    /// The node to harm: `aimed_at`, unless another is not whole yet. [`Self::end`] must follow.
    pub fn begin(&mut self, aimed_at: &str) -> String {
        self.faults = if self.under_way == 0 { 1 } else { self.faults + 1 };
        self.under_way += 1;
        self.node.get_or_insert_with(|| aimed_at.to_owned()).clone()
    }

    pub fn note_damage(&mut self, node: &str) {
        self.is_unverified = true;
        self.damaged.insert(node.to_owned());
    }

    pub fn note_emptied(&mut self) {
        self.is_unverified = false;
    }

    /// That proves nothing if another fault has been at the node meanwhile.
    pub fn note_verified(&mut self) {
        self.is_unverified &= self.faults > 1;
    }

    /// The node serves again.
    pub fn end(&mut self) {
        self.under_way -= 1;
        self.node.take_if(|_| self.under_way == 0 && !self.is_unverified);
    }

    /// The same, for disks that are put back from a copy of this moment. Nobody is watching those.
    pub fn as_backed_up(&self) -> Self {
        Self { under_way: 0, is_unverified: self.node.is_some(), ..self.clone() }
    }

    pub fn is_whole(&self, node: &str) -> bool {
        self.node.as_deref() != Some(node)
    }
}
