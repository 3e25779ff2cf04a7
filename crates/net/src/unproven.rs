//! A bound on the connections of strangers, which does not let them keep anybody else from a port.

use std::collections::HashMap;
use std::net::IpAddr;

use tokio::task::AbortHandle;

const MAX_UNPROVEN: usize = 256;

/// The tasks that serve somebody who has not yet proved who they are, oldest first.
#[derive(Default)]
pub struct Unproven(Vec<(IpAddr, AbortHandle)>);

impl Unproven {
    pub(crate) fn count(&mut self) -> usize {
        self.0.retain(|(_, task)| !task.is_finished());
        self.0.len()
    }

    /// Counts `task` until it ends. If that makes too many, the oldest from the host that has the most is aborted.
    pub fn add(&mut self, host: IpAddr, task: AbortHandle) {
        self.0.push((host, task));
        if self.count() > MAX_UNPROVEN {
            let mut counts = HashMap::<IpAddr, usize>::new();
            self.0.iter().for_each(|(host, _)| *counts.entry(*host).or_default() += 1);
            let most = counts.values().max();
            let oldest = self.0.iter().position(|(host, _)| counts.get(host) == most);
            self.0.remove(oldest.expect("some host has the most")).1.abort();
        }
    }
}
