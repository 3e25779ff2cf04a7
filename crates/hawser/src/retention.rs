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
    /// Go ahead although the period is shorter, which discards history
    #[arg(long)]
    yes: bool,
}

pub(crate) fn retention(args: Retention) -> Result<()> {
    let data = find(args.node)?;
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
