//! `hawser usage` and `hawser quota`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Result;
use hawser_node::{Client, QuotaFor, QuotaReport, Request, Response, UsageReport};

use crate::args::{Query, Running};
use crate::ask::{ask, find, find_path, follow, unexpected};
use crate::escape::plain;
use crate::print::{self, count, size};
use crate::units::{self, Setting};

/// How many users and names are printed, other than as JSON.
const SHOWN: usize = 20;

#[derive(clap::Args)]
pub(crate) struct Quota {
    /// The most that the files may have, such as 20GB, or `none`. Only at the primary site
    #[arg(value_name = "SIZE", requires = "account", value_parser = |it: &str| units::or_none(it, units::size))]
    limit: Option<Setting<u64>>,
    /// For the files that this user owns, by name or number
    #[arg(long, value_name = "USER", group = "account", requires = "limit", value_parser = hawser_node::uid_of)]
    user: Option<u32>,
    /// For the files beneath this folder
    #[arg(long, value_name = "PATH", group = "account", requires = "limit")]
    folder: Option<PathBuf>,
    #[command(flatten)]
    node: Running,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub(crate) fn usage(args: Query) -> Result<()> {
    let (data, path) = match &args.path {
        Some(path) => find_path(args.node, path)?,
        None => (find(args.node)?, Vec::new()),
    };
    match follow(Client::ask(&data, &Request::Usage(path))?, None)? {
        Response::Usage(report) => print::either(args.json, &report, usage_in_words),
        other => Err(unexpected(other)),
    }
}

pub(crate) fn quota(args: Quota) -> Result<()> {
    let (data, account) = match &args.folder {
        Some(path) => find_path(args.node, path).map(|(data, path)| (data, Some(QuotaFor::Folder(path))))?,
        None => (find(args.node)?, args.user.map(QuotaFor::User)),
    };
    if let Some((account, Setting(limit))) = account.zip(args.limit) {
        ask(&data, Request::SetQuota(account, limit))?;
    }
    match follow(Client::ask(&data, &Request::Quotas)?, None)? {
        Response::Quotas(quotas) => print::either(args.json, quotas.as_slice(), |out, quotas| match quotas {
            [] => writeln!(out, "No quotas."),
            _ => quotas.iter().try_for_each(|quota| writeln!(out, "{}", spell_quota(quota))),
        }),
        other => Err(unexpected(other)),
    }
}

pub(crate) fn spell_quota(QuotaReport { uid, user, path, limit_bytes, used_bytes }: &QuotaReport) -> String {
    let account =
        path.as_ref().map_or_else(|| spell_user(uid.unwrap_or_default(), user), |it| plain(it) + "/");
    let remark = if used_bytes >= limit_bytes { ", and no file may grow" } else { "" };
    format!("{account} has {} of {}{remark}", size(*used_bytes), size(*limit_bytes))
}

pub(crate) fn spell_user(uid: u32, name: &Option<String>) -> String {
    name.as_deref().map_or(format!("user {uid}"), plain)
}

fn usage_in_words(out: &mut dyn Write, report: &UsageReport) -> io::Result<()> {
    let whose = if report.own_files_only { " of your own" } else { "" };
    writeln!(
        out,
        "{}: {} in {}{whose}",
        plain(&report.path),
        size(report.bytes),
        count(report.files, "file")
    )?;
    let users = report.users.iter().map(|it| (it.bytes, it.files, spell_user(it.uid, &it.user)));
    let slash = |folder| if folder { "/" } else { "" };
    let children = report.children.iter().map(|it| (it.bytes, it.files, plain(&it.name) + slash(it.folder)));
    for (heading, lines) in [("Who", Vec::from_iter(users)), ("What", Vec::from_iter(children))] {
        if !lines.is_empty() {
            writeln!(out, "\n{heading}")?;
        }
        for (bytes, files, name) in lines.iter().take(SHOWN) {
            writeln!(out, "{:>10}  {:>14}  {name}", size(*bytes), count(*files, "file"))?;
        }
        if lines.len() > SHOWN {
            writeln!(out, "  and more; see --json")?;
        }
    }
    Ok(())
}
