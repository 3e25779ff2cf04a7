//! A machine on which the mount could answer wrongly is refused, unless the administrator has accepted each risk by its name.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A way in which the kernel, or the node's privileges, can make the mount answer wrongly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Risk {
    /// The node does not hear of `sync` or `syncfs`.
    LostSync,
    /// Plain reads go through the kernel's cache.
    MixedReads,
    /// The gate cannot stop the reads that the kernel answers by itself.
    UnguardedCopies,
    /// The node cannot see which system call a request is for.
    HiddenPrograms,
    /// Programs may use the mount that have no id in the node's PID namespace.
    OutsidePrograms,
}

impl Risk {
    /// Every one.
    pub const ALL: [Self; 5] = [
        Self::LostSync,
        Self::MixedReads,
        Self::UnguardedCopies,
        Self::HiddenPrograms,
        Self::OutsidePrograms,
    ];

    /// As the administrator gives it.
    pub fn name(self) -> &'static str {
        match self {
            Self::LostSync => "lost-sync",
            Self::MixedReads => "mixed-reads",
            Self::UnguardedCopies => "unguarded-copies",
            Self::HiddenPrograms => "hidden-programs",
            Self::OutsidePrograms => "outside-programs",
        }
    }

    fn harm_and_cure(self) -> (&'static str, &'static str) {
        match self {
            Self::LostSync => (
                "`sync` and `syncfs` would succeed and save nothing",
                "Linux 6.18 or later, a loop device, and a start as root",
            ),
            Self::MixedReads => {
                ("a read could mix two versions, or give zeros or a refused write", "Linux 6.6 or later")
            }
            Self::UnguardedCopies => (
                "`sendfile`, `splice` and `copy_file_range` could give zeros or old bytes, or stop early",
                "fanotify, and a start as root with CAP_SYS_ADMIN",
            ),
            Self::HiddenPrograms => (
                "a write with RWF_APPEND or RWF_NOAPPEND could be misplaced, and a copy could give zeros or stop early",
                "a start as root with CAP_SYS_PTRACE, and the /proc of the node's own namespace",
            ),
            Self::OutsidePrograms => (
                "if programs outside this container use the mount, their copies could give zeros or stop early, and their RWF_APPEND could be misplaced",
                "the host's PID namespace",
            ),
        }
    }
}

impl FromStr for Risk {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let known = Self::ALL.into_iter().find(|risk| risk.name() == name);
        known.ok_or_else(|| format!("the risks are {}", Self::ALL.map(Self::name).join(", ")))
    }
}

/// A risk that this machine has, and why.
pub(crate) type Finding = (Risk, String);

/// All that has been found. At least one of the risks has not been accepted.
#[derive(Debug)]
pub struct Unfit(Vec<Finding>);

/// Logs the findings if they have all been `accepted`.
pub(super) fn judge(found: Vec<Finding>, accepted: &[Risk]) -> Result<(), Unfit> {
    if found.iter().any(|(risk, _)| !accepted.contains(risk)) {
        return Err(Unfit(found));
    }
    for (risk, cause) in found {
        tracing::warn!(risk = risk.name(), cause, "an accepted risk: {}", risk.harm_and_cure().0);
    }
    Ok(())
}

impl fmt::Display for Unfit {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "the mount could answer wrongly on this machine")?;
        for (risk, cause) in &self.0 {
            let (harm, cure) = risk.harm_and_cure();
            writeln!(out, "hint: {}: {harm}, since {cause}. It needs {cure}.", risk.name())?;
        }
        let names = Vec::from_iter(self.0.iter().map(|(risk, _)| risk.name())).join(",");
        write!(
            out,
            "hint: to serve all the same, give --accept-risks {names}, or set HAWSER_ACCEPT_RISKS to that"
        )
    }
}

impl std::error::Error for Unfit {}
