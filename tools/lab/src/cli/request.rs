//! What can be asked of a running lab from the command line.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::{Lab, Link, Profile};

/// `who` is always a site or a node.
#[derive(Debug, Serialize, Deserialize, clap::Subcommand)]
pub enum Request {
    /// Shows each site's link and wire bytes, and each node's state and mount
    Status,
    /// Prints the name of the node that leads a site
    Leader { site: String },
    /// Waits until every site has the same tree, all of it committed
    Settle {
        #[arg(long, value_name = "SECONDS", default_value_t = 300)]
        timeout: u64,
    },
    /// Cuts a site or node off from the rest, or from one other
    Cut {
        who: String,
        other: Option<String>,
        /// Lose only what the first sends to the second
        #[arg(long, requires = "other")]
        one_way: bool,
    },
    /// Takes a site's link down and up, for so many seconds each, until it is healed
    Flap { site: String, seconds: u64 },
    /// Ends the cuts of a site or node, those between two, or all
    Heal { who: Option<String>, other: Option<String> },
    /// Replaces a site's link
    Reshape {
        site: String,
        #[command(flatten)]
        link: Link,
        /// A ready-made link
        #[arg(long, conflicts_with = "Link")]
        profile: Option<Profile>,
    },
    /// Sends SIGKILL to a node, or to all of a site's
    Kill { who: String },
    /// Sends SIGTERM, and waits for a clean exit
    Stop { who: String },
    /// Freezes a node or site
    Pause { who: String },
    /// Lets a paused node or site run again
    Resume { who: String },
    /// Starts a node or site; a spare or wiped node joins first
    Start { who: String },
    /// Gives a node or site another program, by its absolute path, for its next start
    Install { who: String, program: std::path::PathBuf },
    /// Kills and starts
    Restart { who: String },
    /// Kills, and empties the disk
    Wipe { who: String },
    /// Copies the disk, for `roll-back`
    Snapshot { who: String, label: String },
    /// Kills, and puts back an old copy of the disk
    RollBack { who: String, label: String },
    /// Kills, and loses all writes that were not synced (needs disk_mib)
    PowerLoss { who: String },
    /// Starts Samba on a node or site, sharing the mount as //ADDRESS/tree
    Share {
        who: String,
        /// Further arguments for `hawser samba-config`
        #[arg(last = true)]
        args: Vec<String>,
    },
    /// Kills the S3 gateway of the sites that have a bucket
    KillS3,
    /// Starts it again
    StartS3,
    /// Silences the name server (needs names)
    KillNames,
    /// Lets it answer again
    StartNames,
    /// Sets the wall clock so many seconds ahead of the true time (needs adjustable_clocks)
    Clock {
        who: String,
        #[arg(allow_hyphen_values = true)]
        seconds: i64,
    },
}

impl Request {
    /// Returns what to print.
    pub fn apply(self, lab: &Lab) -> Result<String> {
        let done = match self {
            Self::Status => return Ok(overview(lab)),
            Self::Leader { site } => return Ok(lab.leader(&site)? + "\n"),
            Self::Settle { timeout } => lab.settle(Duration::from_secs(timeout)),
            Self::Cut { who, other: None, .. } => lab.cut(&who),
            Self::Cut { who, other: Some(other), one_way: true } => lab.cut_one_way(&who, &other),
            Self::Cut { who, other: Some(other), one_way: false } => lab.cut_between(&who, &other),
            Self::Flap { site, seconds } => lab.flap(&site, Duration::from_secs(seconds)),
            Self::Heal { who: None, .. } => lab.heal_all(),
            Self::Heal { who: Some(who), other: None } => lab.heal(&who),
            Self::Heal { who: Some(who), other: Some(other) } => lab.heal_between(&who, &other),
            Self::Reshape { site, profile: Some(profile), .. } => lab.set_profile(&site, profile),
            Self::Reshape { site, link, .. } => lab.reshape(&site, link),
            Self::Kill { who } => lab.kill(&who),
            Self::Stop { who } => lab.stop(&who),
            Self::Pause { who } => lab.pause(&who),
            Self::Resume { who } => lab.resume(&who),
            Self::Start { who } => lab.start(&who),
            Self::Install { who, program } => lab.install(&who, &program),
            Self::Restart { who } => lab.restart(&who),
            Self::Wipe { who } => lab.wipe(&who),
            Self::Snapshot { who, label } => lab.snapshot_disk(&who, &label),
            Self::RollBack { who, label } => lab.roll_back(&who, &label),
            Self::PowerLoss { who } => lab.power_loss(&who),
            Self::Share { who, args } => lab.share(&who, &Vec::from_iter(args.iter().map(String::as_str))),
            Self::KillS3 => lab.kill_s3(),
            Self::StartS3 => lab.start_s3(),
            Self::KillNames => lab.set_name_server(false),
            Self::StartNames => lab.set_name_server(true),
            Self::Clock { who, seconds } => lab.set_clock(&who, seconds),
        };
        done.map(|()| String::new())
    }
}

pub fn overview(lab: &Lab) -> String {
    let mut text = String::new();
    for (index, site) in lab.topology.sites.iter().enumerate() {
        let (name, link, wire) = (&site.name, lab.link(&site.name), lab.wire(&site.name));
        text += &if lab.is_shaped() {
            format!("{name}: {link}; sent {} bytes, received {}\n", wire.sent_bytes, wire.received_bytes)
        } else {
            format!("{name}: unshaped, on loopback\n")
        };
        for node in lab.nodes.iter().filter(|node| node.site == index) {
            let state = match node.pid() {
                Some(_) if node.is_awake() => "running",
                Some(_) => "paused",
                None if node.disk.is_blank() => "empty",
                None => "down",
            };
            text +=
                &format!("  {:<14} {state:<8} {:<18} {}\n", node.name, node.address, node.mount.display());
        }
    }
    text
}
