//! `hawser retention`, and what `hawser status` says about reclaiming.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, bail};
use hawser_node::{Request, Response, SiteReport};

use crate::args::Running;
use crate::ask::{ask, find, unexpected};
use crate::escape::stdout;

#[derive(clap::Args)]
pub(crate) struct Retention {
    /// A new period, such as 90d, 12h or 0s. Only at the primary site
    #[arg(value_name = "DURATION", value_parser = humantime::parse_duration)]
    period: Option<Duration>,
    #[command(flatten)]
    node: Running,
    // Gains room on a disk that recent history has filled. Off because that history is the way back from a mistake
    // or from ransomware. Turn it on once the `disk-full` alarm has been explained. See journal/history-guarantee.md.
    /// Let this site's disks give up even the recent history so far, as they need room
    #[arg(long, conflicts_with = "period")]
    release: bool,
    /// Release only the versions that this user saved
    #[arg(long, value_name = "UID", requires = "release", conflicts_with = "period")]
    user: Option<u32>,
    /// Go ahead although this discards history
    #[arg(long)]
    yes: bool,
}

pub(crate) fn retention(args: Retention) -> Result<()> {
    let data = find(args.node)?;
    if args.release {
        let whose = args.user.map_or("all users".to_owned(), |uid| format!("uid {uid}"));
        if !args.yes {
            bail!(
                "this would let this site's disks discard the old versions and deleted files of {whose}, however \
                 recent\nhint: restore what is needed first, then run this again with --yes"
            );
        }
        ask(&data, Request::ReleaseHistory(args.user))?;
        return Ok(writeln!(
            stdout(),
            "At this site, the history of {whose} up to now gives way as room is needed."
        )?);
    }
    let old = match ask(&data, Request::Retention)? {
        Response::Retention(period) => period,
        other => return Err(unexpected(other)),
    };
    if let Some(new) = args.period {
        if new < old && !args.yes {
            bail!(
                "this would discard, at every site, the old versions and deleted files that are between {} and {} \
                 old\nhint: to go ahead, run this again with --yes",
                spell(new),
                spell(old)
            );
        }
        ask(&data, Request::Retain(new))?;
    }
    let period = spell(args.period.unwrap_or(old));
    Ok(writeln!(stdout(), "Old versions and deleted files are kept for {period}.")?)
}

/// The lines of `hawser status` about reclaiming. Usually there are none.
pub(crate) fn print(out: &mut dyn Write, report: &SiteReport) -> io::Result<()> {
    if report.transferring {
        writeln!(
            out,
            "Rejoining  from another site's state, since the log cannot bring this one up to date"
        )?;
    }
    if !report.reclaiming_waits_for.is_empty() {
        let sites = report.reclaiming_waits_for.join(", ");
        writeln!(out, "Reclaiming waits for {sites} to catch up; until then old history keeps growing")?;
    }
    Ok(())
}

fn spell(period: Duration) -> String {
    match period.as_secs() {
        86_400 => "1 day".to_owned(),
        seconds if seconds % 86_400 == 0 => format!("{} days", seconds / 86_400),
        seconds => humantime::format_duration(Duration::from_secs(seconds)).to_string(),
    }
}
