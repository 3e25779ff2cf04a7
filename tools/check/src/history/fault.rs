//! Faults, and when each was in force.

use serde::{Deserialize, Serialize};

use super::Micros;

/// What can be done to a fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL, and a restart
    Kill,
    /// SIGTERM, and a restart
    Stop,
    /// SIGSTOP, then SIGCONT
    Pause,
    /// Unsynced writes are dropped, and the nodes restart
    PowerLoss,
    /// A node's disk is emptied, and it joins again
    EmptyDisk,
    /// A node restarts from an earlier copy of its disk
    OldDisk,
    /// Bytes are flipped in a node's stored data
    Damage,
    /// Something else takes all free space on the nodes' disks
    FullDisk,
    /// A user fills the disks of a site that is cut off, then deletes what they saved
    Hoard,
    /// A node cannot reach its neighbours, and perhaps no other site either
    Isolate,
    /// Two nodes of a site lose each other, in one direction or both
    CutInside,
    /// Some sites reach only each other: one alone, the primary alone, or two vessels in port
    Partition,
    /// One site loses another, in one direction or both, and must use a relay
    CutBetween,
    /// A site's link goes down and up again and again
    Flap,
    /// A site's link turns slow and lossy
    BadLink,
    /// Wall clocks jump by days
    Clock,
    /// Chore: the retention is set to nothing, so that logs and old versions are dropped as soon as may be
    Forget,
    /// Chore: another site becomes the primary
    Handover,
    /// Chore: a site checks all that it stores
    Verify,
    /// Chore: the primary is cut off, one or two other sites take over, and then it returns
    Takeover,
    /// Chore: a bundle is carried from one site to another, which is often cut off
    Bundle,
    /// Finale: all of a site's disks go back to a copy made at rest
    OldSite,
    /// Finale: the same, but the copy is made in the middle of the run
    BusyBackup,
    /// Finale: a site loses a minority of its nodes, restarts the others, and runs `hawser recover`
    LostMinority,
    /// Finale: all disks of a site are lost or old, but one that is behind; `hawser recover` if any is lost
    LostMajority,
    /// Finale: a site loses every node, and joins with `--rebuild`
    LostSite,
    /// Finale: another site saves more than a site has room for
    Influx,
    /// Finale: a long partition that leaves some sites together without the primary
    PrimaryAway,
    /// Finale: over a minute without a fault, while logs stay open; then a site stops or loses power
    Lull,
    /// Finale: a site is retired while it saves, and lists what it never sent
    Retire,
    /// Part of `busy-backup`: the nodes are paused while their disks are copied
    #[value(skip)]
    Backup,
    /// Not injected: a node ended by itself
    #[value(skip)]
    Exit,
}

impl FaultKind {
    /// Whether the nodes' processes end, and their mounts with them.
    pub fn ends_nodes(self) -> bool {
        use FaultKind::*;
        matches!(self, Kill | Stop | PowerLoss | EmptyDisk | OldDisk | Damage | Exit) || self.is_disaster()
    }

    /// Whether it comes alone, after all other faults.
    pub fn is_finale(self) -> bool {
        self.is_disaster() || matches!(self, Self::Influx | Self::PrimaryAway | Self::Lull | Self::Retire)
    }

    /// Whether it is an administrator's work, in the middle of the other faults.
    pub fn is_chore(self) -> bool {
        matches!(self, Self::Forget | Self::Handover | Self::Verify | Self::Takeover | Self::Bundle)
    }

    /// Whether it keeps no node from its work, and changes nothing about what reaches a site.
    pub fn is_harmless(self) -> bool {
        matches!(self, Self::Clock | Self::Forget | Self::Handover | Self::Verify | Self::Lull)
    }

    /// Whether the site needs an administrator.
    pub fn is_disaster(self) -> bool {
        self.loses_saves() || self == Self::LostMinority
    }

    /// Whether the site may forget its latest saves.
    pub fn loses_saves(self) -> bool {
        matches!(self, Self::OldSite | Self::BusyBackup | Self::LostMajority | Self::LostSite)
    }

    /// Whether the nodes may be unable to work with the rest of their site.
    pub fn disables_nodes(self) -> bool {
        self.ends_nodes() || matches!(self, Self::Pause | Self::Backup | Self::Isolate | Self::CutInside)
    }

    /// Whether the nodes' disks may be full.
    pub fn fills_disks(self) -> bool {
        matches!(self, Self::FullDisk | Self::Hoard)
    }
}

/// One fault. It may excuse something from `began` to `over`, and it can prove something only from
/// `in_force` to `lifted`. A time that was not reached is [`NEVER`](super::NEVER).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// What was done.
    pub kind: FaultKind,
    /// The nodes that it was done to, or for wide-area faults the sites. For a change of primary, the
    /// site that prevailed and then any others that may have committed meanwhile.
    pub targets: Vec<String>,
    /// Particulars, for people.
    pub detail: String,
    /// Before anything was touched.
    pub began: Micros,
    /// After it had been applied.
    pub in_force: Micros,
    /// Before it was undone. For a takeover, once every site named the same primary.
    pub lifted: Micros,
    /// After its nodes had reported that they were serving again. For a takeover, once every site had
    /// the new primary's log.
    pub over: Micros,
}

impl Fault {
    /// Whether it was done to this node or site.
    pub fn hits(&self, name: &str) -> bool {
        self.targets.iter().any(|target| target == name)
    }
}
