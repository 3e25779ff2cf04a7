//! Keeps overlapping faults within what Hawser promises to survive without an administrator.
//!
//! A restarted node needs a leader or a word from every member. So a site cannot get over one
//! node's restart while another has lost its identity, and the two are kept apart.

use std::collections::BTreeSet;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

/// What a fault needs of its site.
#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    /// Only that no other fault handles the same nodes just then.
    Nodes,
    /// Also that no node is being rebuilt.
    Restart,
    /// Also that no node is being restarted.
    Rebuild,
}

/// One site's gate.
#[derive(Default)]
pub struct Gate {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    handled: BTreeSet<String>,
    passes: Vec<Need>,
}

/// Held until the nodes serve again.
pub struct Pass<'a> {
    gate: &'a Gate,
    need: Need,
    nodes: Vec<String>,
}

impl Gate {
    /// Waits for its turn, but not past the deadline.
    pub fn enter(&self, nodes: &[String], need: Need, deadline: Instant) -> Option<Pass<'_>> {
        let mut state = self.state.lock();
        let clashes = |other: &Need| {
            need != Need::Nodes && *other != Need::Nodes && (need == Need::Rebuild || *other == Need::Rebuild)
        };
        while nodes.iter().any(|node| state.handled.contains(node)) || state.passes.iter().any(clashes) {
            if self.changed.wait_until(&mut state, deadline).timed_out() {
                return None;
            }
        }
        state.handled.extend(nodes.iter().cloned());
        state.passes.push(need);
        Some(Pass { gate: self, need, nodes: nodes.to_vec() })
    }
}

impl Pass<'_> {
    /// Lets other faults at the nodes, even though they are still catching up.
    pub fn release_nodes(&mut self) {
        self.gate.state.lock().handled.retain(|node| !self.nodes.contains(node));
        self.nodes.clear();
        self.gate.changed.notify_all();
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        let mut state = self.gate.state.lock();
        let position = state.passes.iter().position(|&need| need == self.need);
        state.passes.swap_remove(position.expect("every pass is listed"));
        drop(state);
        self.release_nodes();
    }
}
