//! `hawser in-use` and `hawser guard`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Result;
use hawser_node::{NoticeReport, Request, Response};

use crate::args::Running;
use crate::ask::{ask, find, find_path, unexpected};
use crate::escape::{plain, say};
use crate::print::{self, count};

#[derive(clap::Args)]
pub(crate) struct InUse {
    /// A file or directory. By default, the whole tree
    path: Option<PathBuf>,
    /// End that file's notices at every site, as when somebody has gone home. Their program can still save
    #[arg(long, requires = "path")]
    end: bool,
    #[command(flatten)]
    node: Running,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub(crate) struct Guard {
    /// The directory. What is set for one further down comes first
    path: PathBuf,
    /// Only files with these extensions, such as dwg,3dm
    #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = extension)]
    ext: Vec<String>,
    /// Guard nothing there
    #[arg(long, conflicts_with = "ext")]
    off: bool,
    #[command(flatten)]
    node: Running,
}

fn extension(text: &str) -> Result<String, &'static str> {
    let text = text.trim_start_matches('.');
    let is_valid =
        (1..=32).contains(&text.len()) && text.chars().all(|c| c.is_alphanumeric() || "._-".contains(c));
    is_valid.then(|| text.to_owned()).ok_or("expected extensions such as dwg,3dm")
}

pub(crate) fn in_use(args: InUse) -> Result<()> {
    let (data, path) = match &args.path {
        Some(path) => find_path(args.node, path)?,
        None => (find(args.node)?, Vec::new()),
    };
    let notices = match ask(&data, if args.end { Request::EndNotices(path) } else { Request::Notices(path) })?
    {
        Response::Notices(notices) => notices,
        other => return Err(unexpected(other)),
    };
    print::either(args.json, notices.as_slice(), in_words)?;
    if args.end {
        say!("Ended {}.", count(notices.len() as u64, "notice"));
    } else if notices.is_empty() && !args.json {
        say!("Nothing that you may list is open for editing at a site within reach.");
    }
    Ok(())
}

fn in_words(out: &mut dyn Write, notices: &[NoticeReport]) -> io::Result<()> {
    notices.iter().try_for_each(|notice| writeln!(out, "{}: {}", plain(&notice.path), describe(notice)))
}

pub(crate) fn describe(NoticeReport { site, user, since, guarded, .. }: &NoticeReport) -> String {
    let guarded = if *guarded { " (guarded)" } else { "" };
    plain(&format!("open for editing by {user} at {site}, since {}{guarded}", print::time(since)))
}

pub(crate) fn guard(args: Guard) -> Result<()> {
    let (data, path) = find_path(args.node, &args.path)?;
    let (which, extensions) = match (args.off, args.ext) {
        (true, none) => ("No".to_owned(), none),
        (false, none) if none.is_empty() => ("All".to_owned(), vec!["*".to_owned()]),
        (false, some) => (format!("Only .{}", some.join(", .")), some),
    };
    ask(&data, Request::Guard(path, extensions))?;
    say!("{which} files beneath {} are guarded, at each site that has heard of this.", args.path.display());
    Ok(())
}
