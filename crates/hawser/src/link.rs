//! `hawser link`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use hawser_model::{Cap, LinkRule, Selection, SiteName};
use hawser_node::{CapReport, LinkReport, MonthReport, Request, Response};

use crate::args::{BadUsage, Running};
use crate::ask::{ask, find, find_path, unexpected};
use crate::escape::plain;
use crate::print::{self, size};
use crate::units::{self, Setting, or_none};

/// How many folders and users of a month are printed, other than as JSON.
const SHOWN: usize = 10;

#[derive(clap::Args)]
pub(crate) struct Link {
    /// The site whose link it is
    site: SiteName,
    /// Cap the rate each way, such as "2 Mbit/s", or for some hours in UTC, as 08:00-18:00=500kbit. May be repeated
    #[arg(long, value_name = "[HOURS=]RATE", value_parser = |it: &str| or_none(it, units::cap))]
    cap: Vec<Setting<Cap>>,
    /// Carry no more content once a calendar month has had this much, both ways together, such as 20GB
    #[arg(long, value_name = "SIZE", value_parser = |it: &str| or_none(it, budget))]
    budget: Option<Setting<u64>>,
    /// Give this folder most of the link. May be repeated
    #[arg(long, value_name = "FOLDER", value_parser = |it: &str| or_none(it, path))]
    first: Vec<Setting<PathBuf>>,
    /// Have this folder, or the names that fit a pattern such as '*.mp4', wait for an unmetered link. May be repeated
    #[arg(long, value_name = "FOLDER|PATTERN", value_parser = |it: &str| or_none(it, folder_or_pattern))]
    wait: Vec<Setting<PathBuf>>,
    /// Carry no content. Changes are still announced, and show as incoming
    #[arg(long)]
    pause: bool,
    /// End the pause
    #[arg(long, conflicts_with = "pause")]
    resume: bool,
    /// The link costs nothing for now, as in port: what has waited crosses, and nothing counts toward the budget
    #[arg(long)]
    unmetered: bool,
    /// The link costs money again
    #[arg(long, conflicts_with = "unmetered")]
    metered: bool,
    #[command(flatten)]
    node: Running,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn budget(text: &str) -> Result<u64, &'static str> {
    Some(units::size(text)?).filter(|bytes| *bytes >= 1_000_000).ok_or("expected a budget of at least 1 MB")
}

fn path(text: &str) -> Result<PathBuf, &'static str> {
    (!text.is_empty()).then(|| text.into()).ok_or("expected a folder")
}

fn folder_or_pattern(text: &str) -> Result<PathBuf, &'static str> {
    // These would be taken as they stand, and then nothing would wait.
    let is_misleading = text.contains([',', ';', '|', '{', '[', '"'])
        || text.trim().starts_with('\'')
        || text.split_whitespace().filter(|word| word.starts_with('*')).count() > 1;
    match as_pattern(text.as_ref()) {
        Some(_) if text.contains(['/', '\\']) => Err("expected a folder, or a pattern for names with no `/`"),
        Some(_) if is_misleading => {
            Err("expected one pattern for each --wait, with only `*` and `?`, such as *.mp4")
        }
        Some(_) => path(text.trim()),
        None => path(text),
    }
}

fn as_pattern(path: &Path) -> Option<&str> {
    path.to_str().filter(|text| text.contains(['*', '?']))
}

/// `None` if the option was not given.
fn list<T>(option: &str, given: Vec<Setting<T>>) -> Result<Option<Vec<T>>, BadUsage> {
    match &given[..] {
        [] => Ok(None),
        [Setting(None)] => Ok(Some(Vec::new())),
        _ => (given.into_iter().map(|it| it.0).collect::<Option<_>>().map(Some))
            .ok_or_else(|| BadUsage(format!("--{option} none cannot go with another --{option}"))),
    }
}

pub(crate) fn link(args: Link) -> Result<()> {
    let mut data = args.node.data;
    let mut names_of = |path: &PathBuf| {
        let (node, names) = find_path(Running { data: data.clone() }, path)?;
        data.get_or_insert(node);
        anyhow::Ok(names)
    };
    let mut changes = Vec::from_iter(list("cap", args.cap)?.map(LinkRule::Caps));
    changes.extend(args.budget.map(|budget| LinkRule::Budget(budget.0)));
    if let Some(folders) = list("first", args.first)? {
        changes.push(LinkRule::First(folders.iter().map(&mut names_of).collect::<Result<_>>()?));
    }
    if let Some(waiting) = list("wait", args.wait)? {
        let selection = |path: &PathBuf| match as_pattern(path) {
            Some(pattern) => Ok(Selection::Pattern(pattern.to_owned())),
            None => names_of(path).map(Selection::Folder),
        };
        changes.push(LinkRule::Waiting(waiting.iter().map(selection).collect::<Result<_>>()?));
    }
    changes.extend((args.pause || args.resume).then_some(LinkRule::Paused(args.pause)));
    changes.extend((args.unmetered || args.metered).then_some(LinkRule::Unmetered(args.unmetered)));
    match ask(&find(Running { data })?, Request::Link(args.site, changes))? {
        Response::Link(report) => print::either(args.json, &report, in_words),
        other => Err(unexpected(other)),
    }
}

fn in_words(out: &mut dyn Write, report: &LinkReport) -> io::Result<()> {
    let metered = if report.metered { "metered" } else { "unmetered" };
    writeln!(
        out,
        "Link       {}: {metered}{}",
        report.site,
        if report.paused { ", and PAUSED" } else { "" }
    )?;
    let cap = |CapReport { from, until, bytes_per_second }: &CapReport| {
        let hours = if from == until { String::new() } else { format!(" from {from} to {until} UTC") };
        units::spell_rate(*bytes_per_second) + &hours
    };
    let lists = [
        ("Cap", Vec::from_iter(report.caps.iter().map(cap))),
        ("Budget", Vec::from_iter(report.budget_bytes.map(|bytes| size(bytes) + " a month"))),
        ("First", report.first.clone()),
        ("Waiting", report.waiting.clone()),
    ];
    for (heading, items) in lists {
        writeln!(
            out,
            "{heading:11}{}",
            if items.is_empty() { "none".to_owned() } else { plain(&items.join(", ")) }
        )?;
    }
    if !report.answered {
        writeln!(
            out,
            "\n{} does not answer. It follows any new rule once that has reached it.",
            report.site
        )?;
        report
            .as_of
            .iter()
            .try_for_each(|time| writeln!(out, "These figures are of {}.", print::time(time)))?;
    }
    for MonthReport { month, sent_bytes, received_bytes, metered_bytes, folders, users } in &report.months {
        writeln!(out, "\n{month:9}{:>10}  {:>10}", "Sent", "Received")?;
        let metered = size(*metered_bytes);
        writeln!(
            out,
            "  in all {:>10}  {:>10}  {metered} of both were metered",
            size(*sent_bytes),
            size(*received_bytes)
        )?;
        for (kind, shares) in [("folder", folders), ("user", users)] {
            for it in shares.iter().take(SHOWN) {
                writeln!(
                    out,
                    "  {kind:7}{:>10}  {:>10}  {}",
                    size(it.sent_bytes),
                    size(it.received_bytes),
                    plain(&it.name)
                )?;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_that_would_not_do_what_it_seems_to_is_refused() {
        for text in
            ["*.mp4,*.mov", "*.mp4;*.mov", "*.mp4 *.mov", "*.{mp4,mov}", "*.[mM]p4", "'*.mp4'", "scans\\*"]
        {
            assert!(folder_or_pattern(text).is_err(), "{text}");
        }
        for text in ["*.mp4\r", "Kari's film *.mov", "/srv/scans, old [2019]"] {
            assert_eq!(folder_or_pattern(text), Ok(text.trim().into()));
        }
    }
}
