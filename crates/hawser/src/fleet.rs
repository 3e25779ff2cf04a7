//! `hawser primary`, `hawser site` and `hawser rekey`.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use hawser_model::SiteName;
use hawser_node::{FleetOrder, Request, Response};

use crate::args::{Own, Running, duration};
use crate::ask::{ask, find, unexpected};

#[derive(clap::Subcommand)]
pub(crate) enum Primary {
    /// At the primary: make another site the primary, without changing any commit
    ///
    /// It goes on by itself if this command is interrupted.
    HandOver {
        /// The site
        heir: SiteName,
        #[command(flatten)]
        change: Change,
        #[command(flatten)]
        patience: Patience,
    },
    /// At the primary: call off a handover that has not finished
    Keep {
        #[command(flatten)]
        node: Running,
    },
    /// Make this site the primary, because the primary is lost
    TakeOver {
        /// A backup of the file `identity` of a node of the primary. Not needed at a site that has been the primary
        #[arg(long, value_name = "FILE")]
        authority: Option<PathBuf>,
        #[command(flatten)]
        change: Change,
        #[command(flatten)]
        patience: Patience,
    },
}

#[derive(clap::Subcommand)]
pub(crate) enum Site {
    /// At the primary: take a site out of the fleet for good, whether it is running or not
    Retire {
        /// The site
        name: SiteName,
        #[command(flatten)]
        change: Change,
    },
    /// At the primary: void a site's keys, because one of its nodes was stolen
    ///
    /// Its other nodes then need `hawser rekey`.
    Revoke {
        /// The site
        name: SiteName,
        #[command(flatten)]
        change: Change,
    },
    /// List the files whose bytes are here and not at the primary, from the root of the tree
    ///
    /// A retired site still serves its mount. To rescue its work, run this in the mount's root:
    /// hawser site unsent -0 | tar c --null -T - -f /media/rescued.tar
    Unsent {
        #[command(flatten)]
        node: Running,
        /// End each path with a zero byte, and not a new line
        #[arg(short = '0', long)]
        null: bool,
    },
}

#[derive(clap::Args)]
pub(crate) struct Change {
    #[command(flatten)]
    node: Running,
    /// Go ahead. Without this, it only says what would happen
    #[arg(long)]
    yes: bool,
}

#[derive(clap::Args)]
pub(crate) struct Patience {
    /// Exit with 1 if the new primary is not committing after this long [default: wait for ever]
    #[arg(long, value_name = "SECONDS", value_parser = duration)]
    timeout: Option<Duration>,
}

#[derive(clap::Args)]
pub(crate) struct Rekey {
    #[command(flatten)]
    node: Own,
    /// What `hawser invite --site NAME` printed at the primary
    #[arg(long, env = "HAWSER_TOKEN", hide_env_values = true)]
    token: String,
}

pub(crate) fn primary(command: Primary) -> Result<()> {
    match command {
        Primary::HandOver { heir, change, patience } => {
            await_primary(&order(change, FleetOrder::HandOver(heir.clone()))?, Some(heir), patience)
        }
        Primary::Keep { node } => order(Change { node, yes: true }, FleetOrder::CancelHandOver).map(drop),
        Primary::TakeOver { authority, change, patience } => {
            let keys = authority.as_deref().map(hawser_node::read_credentials).transpose()?;
            await_primary(&order(change, FleetOrder::TakeOver(keys.map(Box::new)))?, None, patience)
        }
    }
}

pub(crate) fn site(command: Site) -> Result<()> {
    match command {
        Site::Retire { name, change } => order(change, FleetOrder::Retire(name)).map(drop),
        Site::Revoke { name, change } => order(change, FleetOrder::Revoke(name)).map(drop),
        Site::Unsent { node, null } => match ask(&find(node)?, Request::Unsent)? {
            Response::Paths(paths) => paths.iter().try_for_each(|path| {
                let mut line = path.iter().map(|name| name.as_bytes()).collect::<Vec<_>>().join(&b'/');
                line.push(if null { 0 } else { b'\n' });
                Ok(stdout().write_all(&line)?)
            }),
            other => Err(unexpected(other)),
        },
    }
}

pub(crate) fn rekey(Rekey { node, token }: Rekey) -> Result<()> {
    let site = tokio::runtime::Runtime::new()?.block_on(hawser_node::rekey(&node.data, &token))?;
    eprintln!(
        "This node has the new keys of {site}. Start it again; it works only with nodes that have them too."
    );
    Ok(())
}

/// Says what `order` does before it is done. Returns the node's data directory.
fn order(Change { node, yes }: Change, order: FleetOrder) -> Result<PathBuf> {
    let data = find(node)?;
    match ask(&data, Request::Fleet { order: order.clone(), confirmed: false })? {
        Response::Consequences(plan) => writeln!(stdout(), "{plan}")?,
        other => return Err(unexpected(other)),
    }
    if !yes {
        bail!("nothing has been done\nhint: to go ahead, run this again with --yes");
    }
    ask(&data, Request::Fleet { order, confirmed: true }).map(|_| data)
}

/// Waits until `heir`, or else this site, is seen to commit.
fn await_primary(data: &Path, heir: Option<SiteName>, Patience { timeout }: Patience) -> Result<()> {
    let (started, mut shown) = (Instant::now(), String::new());
    loop {
        let report = match ask(data, Request::Site)? {
            Response::Site(report) => report,
            other => return Err(unexpected(other)),
        };
        let wanted = heir.as_ref().map_or(report.site.as_str(), SiteName::as_str);
        match report.succession {
            None if report.primary == wanted => {
                eprintln!("{wanted} is now the primary.");
                return Ok(());
            }
            None => bail!("another change has come between, and the primary is {}", report.primary),
            Some(obstacle) if timeout.is_some_and(|timeout| started.elapsed() >= timeout) => {
                bail!("timed out waiting for {obstacle}\nhint: it goes on by itself; see `hawser status`")
            }
            Some(obstacle) if obstacle != shown => {
                eprintln!("Waiting for {obstacle}");
                shown = obstacle;
            }
            Some(_) => {}
        }
        std::thread::sleep(Duration::from_millis(250));
    }
}
