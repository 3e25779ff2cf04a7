//! How long a peer's machine has been running, which each end of a new link says once.
//!
//! No clock's setting changes it. So a node that has been switched off can learn for how long, from a peer that has not.

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The kernel's name for this boot of this machine.
pub fn boot_id() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

/// Unlike the monotonic clock, this runs on while the machine is suspended.
pub fn seconds_since_boot() -> i64 {
    clock_gettime(ClockId::Boottime).tv_sec
}

/// How long a machine has been running, as it is sent.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Uptime {
    boot: u32,
    seconds: u32,
}

/// Another machine, from its boot until its next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    /// Tells that boot from others.
    pub boot: u32,
    /// How much longer this machine had been running when it heard from that one. It stays the same until either boots.
    pub lead_seconds: i64,
}

impl Witness {
    /// What that machine would say now, had it run on.
    pub fn uptime(self) -> Option<Uptime> {
        Some(Uptime { boot: self.boot, seconds: (seconds_since_boot() - self.lead_seconds).try_into().ok()? })
    }
}

impl Uptime {
    pub(crate) fn now() -> Option<Self> {
        let boot = u32::from_str_radix(boot_id()?.get(..8)?, 16).ok()?;
        Some(Self { boot, seconds: seconds_since_boot().try_into().ok()? })
    }

    /// Call it on receipt.
    pub fn witness(self) -> Witness {
        Witness { boot: self.boot, lead_seconds: seconds_since_boot() - i64::from(self.seconds) }
    }
}
