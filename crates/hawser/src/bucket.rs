//! `hawser node take-bucket`.

use std::io::Write;

use anyhow::{Result, ensure};
use hawser_node::Request;

use crate::args::Running;
use crate::ask::{ask, find};
use crate::escape::stdout;

#[derive(clap::Args)]
pub(crate) struct TakeBucket {
    #[command(flatten)]
    node: Running,
    /// Go ahead: no other copy of this node will run again
    #[arg(long)]
    yes: bool,
}

pub(crate) fn take(args: TakeBucket) -> Result<()> {
    let data = find(args.node)?;
    ensure!(
        args.yes,
        "this node would then delete from the bucket whatever it does not need itself, so any other copy of it would \
         lose files\nhint: if no other will run again, run this again with --yes"
    );
    ask(&data, Request::TakeBucket)?;
    Ok(writeln!(stdout(), "This node now owns its content in the bucket.")?)
}
