//! `hawser node trust-disks`, and `hawser node restored`.

use std::io::Write;

use anyhow::Result;
use hawser_node::{Request, Response};

use crate::args::{Own, Running};
use crate::ask::{ask, find, unexpected};
use crate::escape::{say, stdout};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Switch {
    On,
    Off,
}

#[derive(clap::Args)]
pub(crate) struct TrustDisks {
    // Gains a site that serves some 6 s after a blackout that has killed a minority, where it would wait for
    // `hawser recover`. Off because a disk that is then put back unannounced can lose saves, and each round of the log
    // takes a second sync. Turn it on at a vessel that has no administrator aboard. See journal/blackout.md.
    /// Make the promise, or take it back. Without this, it is only shown
    #[arg(value_name = "SWITCH")]
    switch: Option<Switch>,
    #[command(flatten)]
    node: Running,
}

pub(crate) fn trust_disks(args: TrustDisks) -> Result<()> {
    let change = args.switch.map(|switch| switch == Switch::On);
    let (trusts, unconfirmed) = match ask(&find(args.node)?, Request::TrustDisks(change))? {
        Response::TrustDisks { trusts, unconfirmed } => (trusts, unconfirmed),
        other => return Err(unexpected(other)),
    };
    let meaning = if trusts {
        "On: after a power cut, a majority of this site's nodes carries on by itself.\n\
         Whenever a disk is put back from a backup or a snapshot, run `hawser node restored` before its node starts."
    } else {
        "Off: after a power cut, this site waits for all of its nodes."
    };
    writeln!(stdout(), "{meaning}")?;
    if !unconfirmed.is_empty() {
        writeln!(
            stdout(),
            "Not confirmed by {}. A node follows once it has caught up.",
            unconfirmed.join(", ")
        )?;
    }
    Ok(())
}

pub(crate) fn restored(node: Own) -> Result<()> {
    hawser_node::announce_restore(&node.data)?;
    say!("The node will catch up from the others before it votes. Start it with `hawser serve`.");
    Ok(())
}
