//! `hawser conflicts` and `hawser resolve`.

use std::ffi::OsString;
use std::io::{self, Write};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use anyhow::Result;
use clap::ValueEnum;
use hawser_model::Name;
use hawser_node::{ConflictReport, Request, Resolution, Response, Which};

use crate::args::{BadUsage, Query, Running};
use crate::ask::{ask, find, find_path, unexpected};
use crate::escape::plain;
use crate::print;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true), group = clap::ArgGroup::new("how").required(true))]
pub(crate) struct Resolve {
    /// The file or directory in conflict, or its conflict copy
    #[arg(group = "which")]
    path: Option<PathBuf>,
    /// Or the conflict's id. This fails if either version has changed since it was listed
    #[arg(long, group = "which")]
    id: Option<String>,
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

pub(crate) fn list(args: Query) -> Result<()> {
    let (data, under) = match &args.path {
        Some(path) => find_path(args.node, path)?,
        None => (find(args.node)?, Vec::new()),
    };
    match ask(&data, Request::Conflicts(under))? {
        Response::Conflicts(conflicts) => print::either(args.json, conflicts.as_slice(), in_words),
        other => Err(unexpected(other)),
    }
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
    let (data, which) = match args.id {
        Some(id) => (find(args.node)?, Which::Id(id)),
        None => {
            find_path(args.node, &args.path.unwrap_or_default()).map(|(data, at)| (data, Which::At(at)))?
        }
    };
    match ask(&data, Request::Resolve(which, how))? {
        Response::Resolved(report) => {
            print::either(args.json, &report, |out, report| writeln!(out, "{}", plain(&report.summary)))
        }
        other => Err(unexpected(other)),
    }
}

fn in_words(out: &mut dyn Write, conflicts: &[ConflictReport]) -> io::Result<()> {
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
    match conflicts.len() {
        0 => writeln!(out, "No open conflicts."),
        open => writeln!(out, "{}.", print::count(open as u64, "open conflict")),
    }
}
