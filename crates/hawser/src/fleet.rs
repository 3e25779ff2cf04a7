//! `hawser primary`, `hawser site` and `hawser rekey`.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use hawser_model::{Name, SiteName};
use hawser_node::{Client, FleetOrder, Request, Response};

use crate::args::{Own, Running, duration};
use crate::ask::{ask, find, follow, unexpected};
use crate::escape::{plain, say, stdout};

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
    ///
    /// The old versions and deleted files that it has are fetched first. If some would leave with it, it stays a member.
    Retire {
        /// The site
        name: SiteName,
        // Gains a way to retire a site that will never answer. Off because what only that site has can then
        // not be restored. Turn it on for a site that is lost or stolen. See journal/missing-versions.md.
        /// Retire it even if the old versions and deleted files that only it has cannot be fetched
        #[arg(long)]
        lose_history: bool,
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
    Unsent {
        #[command(flatten)]
        node: Running,
        /// End each path with a zero byte, and not a new line
        #[arg(short = '0', long)]
        null: bool,
    },
    /// Write those files to a tar archive, with the permissions that protect them
    ///
    /// A retired site still serves its mount. Give the archive to `hawser import - --to rescued` at another site.
    Rescue {
        /// The archive. It must not exist yet, and only you will be able to read it
        file: PathBuf,
        #[command(flatten)]
        node: Running,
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
    #[arg(long, env = "HAWSER_TOKEN", hide_env_values = true, required_unless_present = "new_authority", num_args = 1..)]
    token: Option<Vec<String>>,
    // Gains a way to shut out a thief who has the fleet's secret; there is no figure for that. Off because
    // every node must be restarted with a token, and is cut off until then. Turn it on when a node of a
    // present or former primary is stolen. See journal/bugs/former-primary-cannot-be-revoked.md.
    /// On one node of the primary: replace the fleet's authority. Every other node of the fleet then needs a token
    #[arg(long, conflicts_with = "token")]
    new_authority: bool,
    /// Go ahead with that
    #[arg(long)]
    yes: bool,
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

pub(crate) fn raise_level(change: Change) -> Result<()> {
    order(change, FleetOrder::RaiseLevel).map(drop)
}

pub(crate) fn site(command: Site) -> Result<()> {
    match command {
        Site::Retire { name, lose_history: true, change } => {
            order(change, FleetOrder::RetireLosingHistory(name)).map(drop)
        }
        Site::Retire { name, change, .. } => order(change, FleetOrder::Retire(name)).map(drop),
        Site::Revoke { name, change } => order(change, FleetOrder::Revoke(name)).map(drop),
        Site::Rescue { file, node } => rescue(&find(node)?, &file),
        Site::Unsent { node, null } => match ask(&find(node)?, Request::Unsent)? {
            Response::Paths(paths) => paths.iter().try_for_each(|path| {
                let mut line = path.iter().map(|name| name.as_bytes()).collect::<Vec<_>>().join(&b'/');
                if !null {
                    return Ok(writeln!(stdout(), "{}", plain(&String::from_utf8_lossy(&line)))?);
                }
                line.push(0);
                Ok(std::io::stdout().write_all(&line)?)
            }),
            other => Err(unexpected(other)),
        },
    }
}

fn rescue(data: &Path, path: &Path) -> Result<()> {
    let mut client = Client::ask(data, &Request::Rescue)?;
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    let mut file = file.map_err(|error| anyhow::anyhow!("cannot make {}: {error}", path.display()))?;
    let spell = |path: &[Name]| match path {
        [] => ".".to_owned(),
        path => Vec::from_iter(path.iter().map(ToString::to_string)).join("/"),
    };
    let mut left_out = 0;
    let mut write = || loop {
        match client.next(None)? {
            Some(Response::Bytes(bytes, _)) => file.write_all(&bytes)?,
            Some(Response::Remark { path, what, is_left_out }) => {
                say!("{}: {what}", plain(&spell(&path)));
                left_out += u64::from(is_left_out);
            }
            Some(Response::Paths(damaged)) => return Ok(file.sync_all().map(|()| damaged)?),
            other => other.map(unexpected).map_or(Ok(()), Err)?,
        }
    };
    let damaged: Result<Vec<_>> = write();
    let damaged = damaged.inspect_err(|_| _ = std::fs::remove_file(path))?;
    for path in &damaged {
        say!("damaged: {}", plain(&spell(path)));
    }
    if !damaged.is_empty() {
        bail!(
            "the archive has all but {}\nhint: `dd conv=noerror,sync` copies from the mount what is left of a file",
            crate::print::count(damaged.len() as u64, "damaged file")
        );
    } else if left_out > 0 {
        bail!("the archive has all but {}", crate::print::count(left_out, "thing"));
    }
    Ok(())
}

pub(crate) fn rekey(Rekey { node, token, yes, .. }: Rekey) -> Result<()> {
    crate::privileges::become_owner_of(&node.data)?;
    let Some(token) = token else { return replace_authority(&node.data, yes) };
    let site = tokio::runtime::Runtime::new()?.block_on(hawser_node::rekey(&node.data, &token.join(" ")))?;
    say!(
        "This node has the new keys of {site}. Start it again; it works only with nodes that have them too."
    );
    Ok(())
}

fn replace_authority(data: &Path, yes: bool) -> Result<()> {
    say!(
        "The keys of every other node of the fleet will be void at this one, and so will all tokens and bundles."
    );
    say!("For each node, run `hawser invite --site NAME` here, and give the token to `hawser rekey` there.");
    say!(
        "Begin with this site's. Until then each site works on, but is cut off from those that have new keys."
    );
    if !yes {
        bail!("nothing has been done\nhint: to go ahead, run this again with --yes");
    }
    hawser_node::replace_authority(data)?;
    say!("Done. Back up {} now: an older copy can no longer take over.", data.join("identity").display());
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
    match follow(Client::ask(&data, &Request::Fleet { order, confirmed: true })?, None)? {
        Response::Consequences(remark) if remark.is_empty() => {}
        Response::Consequences(remark) => writeln!(stdout(), "{remark}")?,
        other => return Err(unexpected(other)),
    }
    Ok(data)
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
                say!("{wanted} is now the primary.");
                return Ok(());
            }
            None => bail!("another change has come between, and the primary is {}", report.primary),
            Some(obstacle) if timeout.is_some_and(|timeout| started.elapsed() >= timeout) => {
                bail!("timed out waiting for {obstacle}\nhint: it goes on by itself; see `hawser status`")
            }
            Some(obstacle) if obstacle != shown => {
                say!("Waiting for {obstacle}");
                shown = obstacle;
            }
            Some(_) => {}
        }
        std::thread::sleep(Duration::from_millis(250));
    }
}
