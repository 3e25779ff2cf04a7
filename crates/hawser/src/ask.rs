//! The commands that talk to a running node.

use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use hawser_model::Name;
use hawser_node::{Client, Goal, Request, Response};

use crate::args::{self, BadUsage, Running};
use crate::escape::{plain, progress, say, stdout};
use crate::print;

/// Only `wait` should take longer than this. A node that does is paused or stuck.
pub(crate) const ANSWER_LIMIT: Duration = Duration::from_secs(60);

pub(crate) fn invite(args: args::Invite) -> Result<()> {
    match ask(&find(args.node)?, Request::Invite { site: args.site, lifetime: args.expires })? {
        Response::Token(token) => Ok(writeln!(stdout(), "{token}")?),
        other => Err(unexpected(other)),
    }
}

pub(crate) fn console(node: Running) -> Result<()> {
    match ask(&find(node)?, Request::Console)? {
        Response::Console(address) => Ok(writeln!(stdout(), "{address}")?),
        other => Err(unexpected(other)),
    }
}

pub(crate) fn wait(args: args::Wait) -> Result<()> {
    let goal = if args.readable { Goal::Readable } else { Goal::Committed };
    let client = Client::ask(&find(args.node)?, &Request::Wait { sites: args.sites, goal })?;
    if let Response::Consequences(remark) = follow(client, args.timeout)? {
        let remark = plain(&remark);
        if !args.allow_missing {
            bail!("{remark}\nhint: see `hawser conflicts`. Give --allow-missing to settle for the rest");
        }
        say!("warning: {remark}");
    }
    Ok(())
}

pub(crate) fn fetch(args: args::Fetch) -> Result<()> {
    let (data, path) = find_path(args.node, &args.path)?;
    follow(Client::ask(&data, &Request::Fetch(path))?, args.timeout).map(drop)
}

/// Shows what a request is waiting for, until it is done.
pub(crate) fn follow(mut client: Client, timeout: Option<Duration>) -> Result<Response> {
    let (started, mut obstacle) = (Instant::now(), "the node to answer".to_owned());
    let outcome = loop {
        let left = timeout.map(|timeout| timeout.saturating_sub(started.elapsed()));
        match client.next(left) {
            Ok(Some(Response::Waiting(news))) => obstacle = plain(&news),
            Ok(Some(response)) => break Ok(response),
            Ok(None) => break Err(anyhow!("timed out waiting for {obstacle}\nhint: see `hawser status`")),
            Err(error) => break Err(error.into()),
        }
        progress(&format!("Waiting for {obstacle}"));
    };
    progress("");
    outcome
}

pub(crate) fn list_nodes(args: args::ListNodes) -> Result<()> {
    match ask(&find(args.node)?, Request::Nodes)? {
        Response::Nodes(nodes) => print::either(args.json, nodes.as_slice(), print::nodes),
        other => Err(unexpected(other)),
    }
}

pub(crate) fn remove_node(args: args::RemoveNode) -> Result<()> {
    follow(
        Client::ask(
            &find(args.node)?,
            &Request::RemoveNode { which: args.which.clone(), may_lose: args.lose_files },
        )?,
        None,
    )?;
    say!(
        "Removed {}. Its data directory still holds the site's keys: erase it, or see `hawser site revoke --help`.",
        args.which
    );
    Ok(())
}

pub(crate) fn recover(args: args::Recover) -> Result<()> {
    let data = find(args.node)?;
    let plan = match ask(&data, Request::PlanRecovery)? {
        Response::Plan(plan) => plan,
        other => return Err(unexpected(other)),
    };
    writeln!(stdout(), "{plan}")?;
    if !args.yes {
        bail!("nothing has been done\nhint: to go ahead, run this again with --yes");
    }
    ask(&data, Request::Recover(plan))?;
    say!("Recovered. Add nodes with `hawser invite`.");
    Ok(())
}

pub(crate) fn ask(data: &Path, request: Request) -> Result<Response> {
    ask_within(data, request, ANSWER_LIMIT)
}

pub(crate) fn ask_within(data: &Path, request: Request, limit: Duration) -> Result<Response> {
    answer_within(&mut Client::ask(data, &request)?, limit)
}

pub(crate) fn answer_within(client: &mut Client, limit: Duration) -> Result<Response> {
    let started = Instant::now();
    loop {
        match client.next(Some(limit.saturating_sub(started.elapsed())))? {
            Some(Response::Waiting(_)) => {}
            Some(response) => return Ok(response),
            None => bail!("the node has not answered in {limit:?}\nhint: see whether it is paused"),
        }
    }
}

pub(crate) fn unexpected(response: Response) -> anyhow::Error {
    anyhow!("the node gave an answer that does not fit: {response:?}")
}

/// The data directory that was named, or else that of the mount which we are in.
pub(crate) fn find(node: Running) -> Result<PathBuf> {
    if let Some(data) = node.data {
        return Ok(data);
    }
    let lost = "which node?\nhint: give --data DIR, set HAWSER_DATA, or run this inside a Hawser mount";
    Ok(hawser_fs::locate(Path::new("."))?.ok_or_else(|| BadUsage(lost.to_owned()))?.data_dir)
}

/// A data directory and a path in its tree. A path inside a mount says both.
///
/// No symbolic link in the tree is followed. A path that goes through one is refused, since it would be taken for another.
pub(crate) fn find_path(node: Running, path: &Path) -> Result<(PathBuf, Vec<Name>)> {
    find_without_links(node, path, false)
}

/// Like [`find_path`], for the history. There a link's name may stand for a deleted directory.
pub(crate) fn find_past_path(node: Running, path: &Path) -> Result<(PathBuf, Vec<Name>)> {
    find_without_links(node, path, true)
}

fn find_without_links(node: Running, path: &Path, is_in_history: bool) -> Result<(PathBuf, Vec<Name>)> {
    let require_no_link = |data: &Path, dir: &[Name], is_in_history| match dir {
        [] => Ok(()),
        _ => ask(data, Request::RequireNoLink { path: dir.to_vec(), is_in_history }).map(drop),
    };
    let by_data = node.data.as_deref().filter(|_| !matches!(hawser_fs::locate(path), Ok(Some(_))));
    let left_dirs = path.ancestors().filter(|it| it.ends_with("..")).filter_map(Path::parent);
    for (data, dir) in left_dirs.filter_map(|dir| take_literally(by_data, dir).ok()) {
        require_no_link(&data, &dir, false)?;
    }
    let (data, names) = take_literally(node.data.as_deref(), path)?;
    // `Path` overlooks a final `/` or `/.`, which goes through what is before it.
    let ends_in_name = !matches!(path.as_os_str().as_bytes(), [.., b'/'] | [.., b'/', b'.']);
    require_no_link(&data, &names[..names.len().saturating_sub(usize::from(ends_in_name))], is_in_history)?;
    Ok((data, names))
}

/// Like [`find_path`], as if the tree had no symbolic links.
fn take_literally(data: Option<&Path>, path: &Path) -> Result<(PathBuf, Vec<Name>)> {
    let (data, inside) = match (hawser_fs::locate(path).ok().flatten(), data) {
        (Some(located), _) => (located.data_dir, located.inside),
        (None, Some(data)) => (data.to_owned(), path.to_owned()),
        (None, None) => {
            bail!("{} is not inside a Hawser mount\nhint: see whether its node is serving", path.display())
        }
    };
    Ok((data, names_of(&inside, path)?))
}

/// The names in `inside`, a path from the tree's root, which the user has given as `path`.
pub(crate) fn names_of(inside: &Path, path: &Path) -> Result<Vec<Name>> {
    let mut names = Vec::new();
    for component in inside.components() {
        match component {
            Component::Normal(name) => names.push(Name::new(name.as_bytes())?),
            Component::ParentDir if names.pop().is_none() => bail!("{} is outside the tree", path.display()),
            _ => {}
        }
    }
    Ok(names)
}
