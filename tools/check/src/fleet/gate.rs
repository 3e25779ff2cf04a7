//! Lets one fault at a time have its hands on a node, so that none starts what another has just killed.

use std::collections::BTreeSet;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

/// One site's gate.
#[derive(Default)]
pub struct Gate {
    handled: Mutex<BTreeSet<String>>,
    changed: Condvar,
}

/// Held until the nodes have been started again. They need not be serving.
pub struct Pass<'a> {
    gate: &'a Gate,
    nodes: Vec<String>,
}

impl Gate {
    /// Waits for its turn, but not past the deadline.
    pub fn enter(&self, nodes: &[String], deadline: Instant) -> Option<Pass<'_>> {
        let mut handled = self.handled.lock();
        while nodes.iter().any(|node| handled.contains(node)) {
            if self.changed.wait_until(&mut handled, deadline).timed_out() {
                return None;
            }
        }
        handled.extend(nodes.iter().cloned());
        Some(Pass { gate: self, nodes: nodes.to_vec() })
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        self.gate.handled.lock().retain(|node| !self.nodes.contains(node));
        self.gate.changed.notify_all();
    }
}
