//! `hawser history` and `hawser restore`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use hawser_model::{Name, SiteName, Time};
use hawser_node::{Client, Deed, HistoryReport, Request, Response, RestoreReport};

use crate::args::Running;
use crate::ask::{ask, find_past_path, follow, unexpected};
use crate::escape::plain;
use crate::print::{self, count, size};

#[derive(clap::Args)]
pub(crate) struct History {
    /// A file or directory, which may have been deleted
    path: PathBuf,
    /// Write this version's bytes to standard output
    #[arg(long, value_name = "ID", conflicts_with = "json")]
    cat: Option<String>,
    #[command(flatten)]
    node: Running,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub(crate) struct Restore {
    /// A file or directory, which may have been deleted
    path: PathBuf,
    /// Make this version, from `hawser history`, the file's newest
    #[arg(long, value_name = "ID")]
    version: Option<String>,
    /// Bring back all that was deleted beneath a directory within this time, such as 20m or 3d
    #[arg(long, value_name = "DURATION", value_parser = crate::past::age, conflicts_with = "version")]
    since: Option<Duration>,
    /// Put back its names, bytes, attributes and dates as of a time such as "2027-01-04 10:30", or an age such as 2h
    #[arg(long, value_name = "TIME", value_parser = crate::past::moment, conflicts_with_all = ["version", "since"])]
    at: Option<Time>,
    /// Undo only this user's changes, by name or number
    #[arg(long, value_name = "USER", value_parser = hawser_node::uid_of, requires = "at")]
    by: Option<u32>,
    /// Undo only the changes that were made at this site
    #[arg(long, value_name = "NAME", requires = "at")]
    site: Option<SiteName>,
    /// Make a copy of what it was at this path in the tree, and leave it as it is
    #[arg(long, value_name = "PATH", requires = "at")]
    to: Option<PathBuf>,
    /// Go ahead without asking
    #[arg(long, requires = "at")]
    yes: bool,
    #[command(flatten)]
    node: Running,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub(crate) fn list(args: History) -> Result<()> {
    let (data, path) = find_past_path(args.node, &args.path)?;
    if let Some(id) = args.cat {
        return cat(&data, &path, &id);
    }
    match ask(&data, Request::History(path))? {
        Response::History(report) => print::either(args.json, &report, in_words),
        other => Err(unexpected(other)),
    }
}

#[derive(clap::Args)]
pub(crate) struct Unread {
    #[command(flatten)]
    query: crate::args::Query,
    /// Also list the lasting records that other sites have left, as by replacing this one's work
    #[arg(long)]
    all: bool,
}

pub(crate) fn unread(Unread { query: args, all }: Unread) -> Result<()> {
    let (data, under) = match &args.path {
        Some(path) => find_past_path(args.node, path)?,
        None => (crate::ask::find(args.node)?, Vec::new()),
    };
    match ask(&data, if all { Request::AllUnread(under) } else { Request::Unread(under) })? {
        Response::Unread(report) => print::either(args.json, &report, unread_in_words),
        other => Err(unexpected(other)),
    }
}

fn unread_in_words(out: &mut dyn Write, report: &hawser_node::UnreadReport) -> io::Result<()> {
    if report.versions.is_empty() && report.complete {
        return writeln!(out, "No other site's work has been replaced or deleted here unread.");
    }
    for batch in report
        .versions
        .chunk_by(|a, b| (a.replaced.uid, &a.replaced.time) == (b.replaced.uid, &b.replaced.time))
    {
        let by = &batch[0].replaced;
        writeln!(out, "Replaced or deleted {} by {}", print::time(&by.time), person(by))?;
        for hawser_node::UnreadVersion { path, version, lasting, .. } in batch {
            let size = extent(&version.kind, version.size);
            writeln!(
                out,
                "  {}  {size:>9}  {}  (saved by {}){}",
                version.id,
                plain(path),
                person(&version.saved),
                if *lasting { "; kept until it is settled" } else { "" }
            )?;
        }
    }
    if !report.complete {
        writeln!(
            out,
            "There are more: too many to list, or beneath a directory that you cannot list. Name a directory to see its own."
        )?;
    }
    if report.versions.iter().any(|it| it.lasting) {
        writeln!(
            out,
            "To settle a folder's: hawser resolve FOLDER --unread --dismiss | --keep copy | --keep both"
        )?;
    }
    writeln!(out, "To bring one back: hawser restore PATH --version ID")
}

fn cat(data: &Path, path: &[Name], id: &str) -> Result<()> {
    let (mut out, mut offset) = (io::stdout().lock(), 0);
    loop {
        let request = Request::ReadVersion { path: path.to_vec(), id: id.to_owned(), offset };
        let (bytes, more) = match follow(Client::ask(data, &request)?, None)? {
            Response::Bytes(bytes, more) => (bytes, more),
            other => return Err(unexpected(other)),
        };
        out.write_all(&bytes)?;
        offset += bytes.len() as u64;
        if more == 0 {
            return Ok(out.flush()?);
        }
    }
}

pub(crate) fn restore(args: Restore) -> Result<()> {
    let (data, path) = find_past_path(args.node, &args.path)?;
    if let Some(at) = args.at {
        let is_mounted = |path: &PathBuf| matches!(hawser_fs::locate(path), Ok(Some(_)));
        let leaves_mount = is_mounted(&args.path) && args.to.as_ref().is_some_and(|to| !is_mounted(to));
        let to =
            args.to.map(|to| crate::ask::find_path(Running { data: Some(data.clone()) }, &to)).transpose()?;
        if leaves_mount
            || to.as_ref().is_some_and(|(other, _)| other.canonicalize().ok() != data.canonicalize().ok())
        {
            bail!("--to must be in the same mount");
        }
        let wish = hawser_node::GoBack {
            at,
            by: args.by,
            site: args.site,
            to: to.map(|it| it.1),
            confirmed: args.yes,
            plan: None,
        };
        let is_root =
            |dir: &PathBuf| matches!(hawser_fs::locate(dir), Ok(Some(it)) if it.inside.file_name().is_none());
        let root = hawser_fs::locate(&args.path)?.map(|it| it.mountpoint).filter(is_root);
        return crate::past::go_back(&data, root.as_deref(), &path, wish, args.json);
    }
    let what = args
        .version
        .map_or(hawser_node::Restore::Deleted { since: args.since }, hawser_node::Restore::Version);
    let report = match follow(Client::ask(&data, &Request::Restore(path, what))?, None)? {
        Response::Restored(report) => report,
        other => return Err(unexpected(other)),
    };
    print::either(args.json, &report, restored)?;
    require_whole(&report)
}

pub(crate) fn require_whole(report: &RestoreReport) -> Result<()> {
    if report.left_out > 0 {
        bail!(
            "{} could not be restored\nhint: running this again adds only what is missing",
            count(report.left_out, "item")
        );
    }
    Ok(())
}

pub(crate) fn restored(out: &mut dyn Write, report: &RestoreReport) -> io::Result<()> {
    match report.restored {
        0 => writeln!(out, "Restored nothing at {}.", plain(&report.path))?,
        restored => writeln!(out, "Restored {} at {}.", count(restored, "item"), plain(&report.path))?,
    }
    report.renamed.iter().try_for_each(|path| writeln!(out, "  under another name: {}", plain(path)))?;
    report
        .altered
        .iter()
        .try_for_each(|path| writeln!(out, "  with another owner or other rights: {}", plain(path)))?;
    report.excuses.iter().try_for_each(|excuse| writeln!(out, "  left out {}", plain(excuse)))
}

fn in_words(out: &mut dyn Write, report: &HistoryReport) -> io::Result<()> {
    let path = plain(&report.path);
    if let Some(from) = &report.moved_from {
        writeln!(out, "{} has been moved to {path}: see `hawser log`.", plain(from))?;
    }
    if !report.versions.is_empty() {
        writeln!(out, "Versions of {path}")?;
    }
    for version in &report.versions {
        let state = match (&version.deleted, version.state.as_str()) {
            (Some(by), _) => format!("; deleted {} by {}", print::time(&by.time), person(by)),
            (None, "old") => String::new(),
            (None, state) => format!("; {state}"),
        };
        let kept = version
            .kept
            .as_ref()
            .map_or(String::new(), |by| format!("; kept {} by {}", print::time(&by.time), person(by)));
        let absent =
            if version.here || version.state == "incoming" { "" } else { "; its bytes are not here" };
        let (time, size) = (print::time(&version.saved.time), extent(&version.kind, version.size));
        writeln!(
            out,
            "  {}  {time}  {size:>9}  {}{kept}{state}{absent}",
            version.id,
            person(&version.saved)
        )?;
    }
    if !report.deleted.is_empty() {
        writeln!(out, "Deleted from {path}")?;
    }
    for thing in &report.deleted {
        let (time, size) = (print::time(&thing.deleted.time), extent(&thing.kind, thing.size));
        writeln!(out, "  {time}  {size:>9}  {}  (by {})", plain(&thing.name), person(&thing.deleted))?;
    }
    if !report.complete {
        writeln!(out, "  and more, too many to list")?;
    }
    if report.versions.is_empty() && report.deleted.is_empty() {
        writeln!(out, "{path} has no history.")?;
    }
    Ok(())
}

fn extent(kind: &str, bytes: u64) -> String {
    if kind == "file" { size(bytes) } else { kind.to_owned() }
}

fn person(Deed { site, uid, user, .. }: &Deed) -> String {
    format!("{} at {site}", user.as_deref().map_or(format!("user {uid}"), plain))
}
