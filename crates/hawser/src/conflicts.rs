//! `hawser conflicts` and `hawser resolve`.

use std::ffi::OsString;
use std::io::{self, BufWriter, Write};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use anyhow::Result;
use clap::ValueEnum;
use hawser_model::Name;
use hawser_node::{Client, ConflictReport, Request, Resolution, Response, UnreadFolder, Which};

use crate::args::{BadUsage, Query, Running};
use crate::ask::{ask, find, find_past_path, find_path, follow, unexpected};
use crate::conflict_pages::Incoming;
use crate::escape::{Escaping, plain, unless_unread};
use crate::print;

#[derive(clap::Args)]
pub(crate) struct List {
    #[command(flatten)]
    query: Query,
    /// With --json, print an object with the `conflicts`, and the records of `unread` work by folder
    #[arg(long, requires = "json")]
    with_unread: bool,
}

/// What `--with-unread` prints.
#[derive(serde::Serialize)]
struct Listing<'a> {
    conflicts: &'a Incoming,
    unread: Vec<UnreadFolder>,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true), group = clap::ArgGroup::new("how").required(true))]
pub(crate) struct Resolve {
    /// The file or directory in conflict, or its conflict copy
    #[arg(group = "which")]
    path: Option<PathBuf>,
    /// Or the conflict's id. This fails if either version has changed since it was listed
    #[arg(long, group = "which")]
    id: Option<String>,
    /// Settle the records of unread work at or beneath the path, instead of a conflict. The copy is the version that was not read
    #[arg(long, conflicts_with_all = ["id", "name", "redo"])]
    unread: bool,
    /// Which of a file and its conflict copy to keep
    #[arg(long, group = "how", value_name = "WHICH")]
    keep: Option<Keep>,
    /// With --keep both, what to call the copy
    #[arg(long = "as", value_name = "NAME")]
    name: Option<OsString>,
    /// Make the move that was skipped, or the delete that was undone
    #[arg(long, group = "how")]
    redo: bool,
    /// Leave things as they are, and close the record
    #[arg(long, group = "how")]
    dismiss: bool,
    #[command(flatten)]
    node: Running,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Keep {
    /// The one that has the name. The copy is deleted
    Original,
    /// The copy, which takes the name
    Copy,
    /// Both. The copy becomes an ordinary file
    Both,
}

pub(crate) fn list(List { query: args, with_unread }: List) -> Result<()> {
    let (data, under) = match &args.path {
        Some(path) => find_path(args.node, path)?,
        None => (find(args.node)?, Vec::new()),
    };
    let conflicts = Incoming::ask(&data, &under)?;
    let unread = || match follow(Client::ask(&data, &Request::UnreadFolders(under.clone()))?, None)? {
        Response::UnreadFolders(folders) => Ok(folders),
        other => Err(unexpected(other)),
    };
    let out = &mut BufWriter::new(Escaping(io::stdout().lock()));
    let mut print = || -> Result<()> {
        if with_unread {
            in_json(out, &Listing { unread: unread()?, conflicts: &conflicts })?;
        } else if args.json {
            in_json(out, &conflicts)?;
        } else {
            in_words(out, &conflicts)?;
            match unread() {
                Ok(folders) => unread_in_words(out, &folders)?,
                // A node that has yet to be upgraded does not know the question.
                Err(error) => writeln!(io::stderr(), "Records of unread work are left out: {error}")?,
            }
        }
        Ok(out.flush()?)
    };
    // A reader that has gone, as `head` does, has all that it wants.
    print().or_else(|error| Ok(unless_unread(Err(error.downcast::<io::Error>()?))?))
}

fn in_json(out: &mut dyn Write, report: &impl serde::Serialize) -> io::Result<()> {
    serde_json::to_writer_pretty(&mut *out, report)?;
    writeln!(out)
}

pub(crate) fn resolve(args: Resolve) -> Result<()> {
    let name = args.name.map(|name| Name::new(name.into_vec())).transpose();
    let how = match (args.keep, name.map_err(|error| BadUsage(format!("--as: {error}")))?) {
        (Some(Keep::Both), name) => Resolution::KeepBoth(name),
        (_, Some(_)) => return Err(BadUsage("--as goes with --keep both".to_owned()).into()),
        (Some(Keep::Original), None) => Resolution::KeepOriginal,
        (Some(Keep::Copy), None) => Resolution::KeepCopy,
        (None, None) if args.redo => Resolution::Redo,
        (None, None) => Resolution::Dismiss,
    };
    let path = args.path.unwrap_or_default();
    let (data, request) = match args.id {
        Some(id) => (find(args.node)?, Request::Resolve(Which::Id(id), how)),
        None if args.unread => {
            find_past_path(args.node, &path).map(|(data, at)| (data, Request::SettleUnread(at, how)))?
        }
        None => find_path(args.node, &path).map(|(data, at)| (data, Request::Resolve(Which::At(at), how)))?,
    };
    // To keep a version may take fetching it.
    let answer = if args.unread { follow(Client::ask(&data, &request)?, None) } else { ask(&data, request) };
    match answer? {
        Response::Resolved(report) => {
            print::either(args.json, &report, |out, report| writeln!(out, "{}", plain(&report.summary)))
        }
        other => Err(unexpected(other)),
    }
}

fn in_words(out: &mut dyn Write, conflicts: &Incoming) -> Result<()> {
    let mut open = 0;
    for page in conflicts.pages() {
        let page = page?;
        page_in_words(out, &page)?;
        open += page.len() as u64;
    }
    match open {
        0 => writeln!(out, "No open conflicts.")?,
        open => writeln!(out, "{}.", print::count(open, "open conflict"))?,
    }
    Ok(out.flush()?)
}

fn page_in_words(out: &mut dyn Write, conflicts: &[ConflictReport]) -> io::Result<()> {
    for ConflictReport { id, kind, path, copy_path, time, summary, choices, .. } in conflicts {
        writeln!(out, "{}  ({kind}, {})\n  {}", plain(path), print::time(time), plain(summary))?;
        if let Some(copy) = copy_path {
            writeln!(out, "  Their version is {}", plain(copy))?;
        }
        let options: Vec<_> =
            choices.iter().map(|choice| format!("--{}", choice.replace('-', " "))).collect();
        if !options.is_empty() {
            writeln!(out, "  To settle it: hawser resolve --id {id} {}", options.join(" | "))?;
        }
        writeln!(out)?;
    }
    out.flush()
}

fn unread_in_words(out: &mut dyn Write, folders: &[UnreadFolder]) -> io::Result<()> {
    if folders.is_empty() {
        return Ok(());
    }
    writeln!(out, "\nWork that was replaced or deleted unread, and is kept until somebody settles it:")?;
    for folder in folders {
        let (count, size) = (print::count(folder.count, "version"), print::size(folder.bytes));
        writeln!(out, "{}  ({count}, {size})", plain(&folder.path))?;
        folder.in_words().iter().try_for_each(|line| writeln!(out, "  {}", plain(line)))?;
    }
    writeln!(out, "To list it: hawser unread FOLDER --all")?;
    writeln!(out, "To settle it: hawser resolve FOLDER --unread --dismiss | --keep copy | --keep both")
}
