//! `hawser status`.

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use hawser_model::Level;
use hawser_node::{
    Alarm, AlarmKind, Beneath, PathReport, PeerReport, Request, Response, SiteReport, State, Unfinished,
};

use crate::args::Running;
use crate::ask::{ask, ask_within, find, find_path, unexpected};
use crate::escape::{Escaping, plain};
use crate::print::{self, count, size};

const WATCH_EVERY: Duration = Duration::from_secs(1);
/// How long a watch shows an old page at most. A node that has no majority takes six seconds to say so.
const WATCH_LIMIT: Duration = Duration::from_secs(15);
const BAR_WIDTH: u64 = 30;

/// How many names in a directory, or in an alarm, are shown. JSON has more.
const CHILDREN: usize = 20;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A path inside a mount or, with --data, a path from the root of the tree
    path: Option<PathBuf>,
    #[command(flatten)]
    node: Running,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Look every second, until interrupted. With --json, print one line each time
    #[arg(long)]
    watch: bool,
}

pub(crate) fn status(args: Args) -> Result<()> {
    let (data, request) = match &args.path {
        Some(path) => find_path(args.node, path).map(|(data, path)| (data, Request::Path(path)))?,
        None => (find(args.node)?, Request::Site),
    };
    if args.watch {
        return watch(args.json, || ask_within(&data, request.clone(), WATCH_LIMIT));
    }
    match ask(&data, request)? {
        Response::Path(report) => print::either(args.json, &report, path),
        Response::Site(report) => {
            print::either(args.json, &*report, site)?;
            require_usable(&report)
        }
        other => Err(unexpected(other)),
    }
}

fn require_usable(report: &SiteReport) -> Result<()> {
    let is_any_down = report.nodes.iter().any(|node| node.role == "down");
    for Alarm { kind, message, .. } in &report.alarms {
        let hint = match kind {
            AlarmKind::Behind => "it catches up by itself; meanwhile use another node",
            AlarmKind::NoMajority if is_any_down => {
                "start the other nodes; if they are lost for good, see `hawser recover --help`"
            }
            AlarmKind::NoMajority => "see the nodes' logs, and whether their disks are full or hang",
            _ => continue,
        };
        bail!("{message}, so calls on its mount are waiting\nhint: {hint}");
    }
    ensure!(report.usable, "this node's mount is not usable\nhint: its alarms say why");
    Ok(())
}

/// Once the node has answered, its being away is only another thing to show.
fn watch(json: bool, look: impl Fn() -> Result<Response>) -> Result<()> {
    let (mut out, mut answer, mut peak_bytes) = (io::stdout().lock(), anyhow::Ok(look()?), 0);
    loop {
        let mut page = Vec::new();
        match answer {
            Ok(Response::Site(report)) if json => serde_json::to_writer(&mut page, &report)?,
            Ok(Response::Path(report)) if json => serde_json::to_writer(&mut page, &report)?,
            Err(error) if json => {
                serde_json::to_writer(&mut page, &serde_json::json!({ "error": error.to_string() }))?
            }
            Ok(Response::Site(report)) => {
                site(&mut page, &report)?;
                bar(&mut page, report.remaining_bytes, &mut peak_bytes)?;
            }
            Ok(Response::Path(report)) => {
                path(&mut page, &report)?;
                bar(&mut page, report.beneath.map_or(0, |it| it.total.incoming_bytes), &mut peak_bytes)?;
            }
            Ok(other) => return Err(unexpected(other)),
            Err(error) => writeln!(page, "{error}")?,
        }
        let clear = if out.is_terminal() && !json { "\x1b[H\x1b[J" } else { "" };
        let mut screen = Escaping(Vec::from(clear));
        screen.write_all(&page)?;
        if let Err(error) = out.write_all(&[&screen.0[..], b"\n"].concat()).and_then(|()| out.flush()) {
            return Ok(crate::escape::unless_unread(Err(error))?);
        }
        std::thread::sleep(WATCH_EVERY);
        answer = look();
    }
}

/// Progress since the backlog was at its largest.
fn bar(out: &mut dyn Write, left: u64, peak: &mut u64) -> io::Result<()> {
    *peak = if left == 0 { 0 } else { left.max(*peak) };
    if left == 0 {
        return Ok(());
    }
    let done = *peak - left;
    let filled = "#".repeat((u128::from(done) * u128::from(BAR_WIDTH) / u128::from(*peak)) as usize);
    writeln!(out, "\n[{filled:.<width$}] {} of {}", size(done), size(*peak), width = BAR_WIDTH as usize)
}

fn site(out: &mut dyn Write, report: &SiteReport) -> io::Result<()> {
    let SiteReport { site, primary, .. } = report;
    let rank = if site == primary { "the primary".to_owned() } else { format!("the primary is {primary}") };
    writeln!(out, "Site       {site} ({rank})")?;
    for Alarm { message, paths, .. } in &report.alarms {
        writeln!(out, "ALARM      {message}")?;
        paths.iter().take(CHILDREN).try_for_each(|path| writeln!(out, "             {}", plain(path)))?;
        if paths.len() > CHILDREN {
            writeln!(out, "             and more; see --json")?;
        }
    }
    if !report.usable {
        let when = report.as_of.as_deref().map_or("an unknown time".to_owned(), print::time);
        writeln!(out, "As of      {when}; what has happened since is not known here")?;
    }
    writeln!(out, "Log        {} committed, {} tentative", report.committed_csn, report.tentative_entries)?;
    if report.complete_csn < report.committed_csn {
        writeln!(
            out,
            "           not all of their bytes are here; for a bundle, give --since {}",
            report.complete_csn
        )?;
    }
    if let Some(obstacle) = &report.succession {
        writeln!(out, "Primary    changing; waiting for {obstacle}")?;
    }
    if report.commits_taken_back > 0 {
        let commits = count(report.commits_taken_back, "commit");
        writeln!(out, "Taken back {commits} so far, because the primary was restored or replaced")?;
    }
    let unheard = Vec::from_iter(report.peers.iter().filter(|it| it.out_of_touch).map(|it| it.site.as_str()));
    match (report.incoming_files, report.bytes_per_second) {
        (0, _) if !unheard.is_empty() => {
            writeln!(out, "Incoming   nothing known; out of touch with {}", unheard.join(", "))?
        }
        (0, _) => writeln!(out, "Incoming   nothing")?,
        (files, 0) => {
            writeln!(out, "Incoming   {} in {}", size(report.remaining_bytes), count(files, "file"))?
        }
        (files, rate) => writeln!(
            out,
            "Incoming   {} in {}, at {}/s",
            size(report.remaining_bytes),
            count(files, "file"),
            size(rate)
        )?,
    }
    if report.held_changes > 0 {
        let changes = count(report.held_changes, "change");
        writeln!(out, "Not shown  {changes}, until {} here", awaited(&report.waits_for))?;
    }
    match report.outgoing_bytes {
        0 => writeln!(out, "Outgoing   nothing")?,
        bytes => writeln!(out, "Outgoing   {} not yet at {primary}", size(bytes))?,
    }
    if let Some(time) = &report.oldest_unsent {
        writeln!(out, "           the oldest change that is not safe there is of {}", print::time(time))?;
    }
    if let Some(seconds @ 1..) = report.catch_up_seconds {
        writeln!(out, "Caught up  in about {}", span(seconds))?;
    }
    report.obstacles.iter().try_for_each(|obstacle| writeln!(out, "Held up    {obstacle}"))?;
    report.locks.iter().try_for_each(|lock| writeln!(out, "Held up    {}", plain(&lock.to_string())))?;
    if report.unsaved_files > 0 {
        writeln!(
            out,
            "Writing    {} with writes that are on no disk yet",
            count(report.unsaved_files, "open file")
        )?;
    }
    match report.open_conflicts {
        0 => writeln!(out, "Conflicts  none")?,
        open => writeln!(out, "Conflicts  {open} open; see `hawser conflicts`")?,
    }
    if report.unread_records > 0 {
        let versions = count(report.unread_records, "version");
        writeln!(out, "Unread     {versions} replaced unread, and kept; see `hawser conflicts`")?;
    }
    crate::retention::print(out, report)?;
    if let Some((free, all)) = report.disk_free_bytes.zip(report.disk_bytes) {
        writeln!(out, "Disk       {} free of {}, on this node", size(free), size(all))?;
    }
    if let Some((time, damaged)) = report.last_scrub.as_ref().zip(report.last_scrub_damaged) {
        writeln!(out, "Scrubbed   {}, and found {}", print::time(time), count(damaged, "damaged piece"))?;
    }
    if let Some(time) = &report.last_backup {
        writeln!(out, "Backed up  {}, on this node", print::time(time))?;
    }
    for quota in report.quotas_nearly_full.iter().take(CHILDREN) {
        writeln!(out, "Quota      {}", crate::usage::spell_quota(quota))?;
    }
    writeln!(out, "Digest     {}", report.tree_digest)?;
    if let (Some(release), Some(level)) = (&report.release, report.level) {
        let next =
            report.next_level.map(|next| format!("; every site knows {next}, so see `hawser raise-level`"));
        writeln!(out, "Release    {release}, at level {level}{}", next.unwrap_or_default())?;
        if level < Level::ARRIVALS.0 {
            writeln!(
                out,
                "           units, and keeping a deleted file until its revision or archive has come, wait for {}",
                Level::ARRIVALS
            )?;
        }
    }

    let names =
        report.nodes.iter().map(|node| &node.address).chain(report.peers.iter().map(|peer| &peer.site));
    let width = names.map(String::len).max().unwrap_or(0);
    let runs = |release: &Option<String>| match release {
        Some(other) if *release != report.release => format!("; runs {other}"),
        None if report.release.is_some() => "; release unknown".to_owned(),
        _ => String::new(),
    };
    writeln!(out, "\nNodes")?;
    for node in &report.nodes {
        let here = if node.this_node { " (this node)" } else { "" };
        let behind =
            node.entries_behind.map_or(String::new(), |it| format!(", {} behind", count(it, "entry")));
        writeln!(out, "  {:width$}  {}{behind}{here}{}", node.address, node.role, runs(&node.release))?;
    }
    writeln!(out, "\nOther sites")?;
    if report.peers.is_empty() {
        writeln!(out, "  none yet; add one with `hawser invite --site NAME`")?;
    }
    for other in &report.peers {
        writeln!(
            out,
            "  {:width$}  {}{}",
            other.site,
            peer(other, report.links_unknown),
            runs(&other.release)
        )?;
    }
    report.retired.iter().try_for_each(|site| writeln!(out, "  {site:width$}  retired"))
}

fn peer(report: &PeerReport, is_link_unknown: bool) -> String {
    let link = if is_link_unknown { "link unknown" } else { "not connected" };
    let ago = |time: &str| SystemTime::now().duration_since(humantime::parse_rfc3339(time).ok()?).ok();
    let mut parts =
        vec![match (report.connected, report.on_demand, report.last_contact.as_deref().and_then(ago)) {
            (true, ..) => "connected".to_owned(),
            (_, true, _) => "no link needed; it answered when last tried".to_owned(),
            (.., Some(ago)) => format!("{link}; last contact {} ago", span(ago.as_secs())),
            (.., None) => link.to_owned(),
        }];
    let (most, least) = if report.out_of_touch { ("up to ", "at least ") } else { ("", "") };
    for (entries, bytes, bound, way) in [
        (report.entries_to_send.unwrap_or(0), report.bytes_to_send.unwrap_or(0), most, "send"),
        (report.entries_to_receive, report.bytes_to_receive, least, "receive"),
    ] {
        let amounts = [(entries > 0).then(|| count(entries, "entry")), (bytes > 0).then(|| size(bytes))];
        let amounts: Vec<_> = amounts.into_iter().flatten().collect();
        parts.extend((!amounts.is_empty()).then(|| format!("{bound}{} to {way}", amounts.join(" and "))));
    }
    parts.extend(report.out_of_touch.then(|| "its latest saves are unknown".to_owned()));
    parts.extend(
        report.catch_up_seconds.filter(|left| *left > 0).map(|left| format!("about {} left", span(left))),
    );
    if let (Some(problem), Some(since)) = (&report.link_problem, &report.link_problem_since) {
        parts.push(format!("since {since}: {}", plain(problem)));
    }
    parts.join("; ")
}

/// The subject and verb of a clause about the bytes of `files`.
fn awaited(files: &[String]) -> String {
    match files {
        [] => "the files that go with that are".to_owned(),
        _ => format!("the bytes of {} are", plain(&files.join(", "))),
    }
}

fn path(out: &mut dyn Write, report: &PathReport) -> io::Result<()> {
    let held = |out: &mut dyn Write| match &report.waits_for[..] {
        [] => Ok(()),
        files => writeln!(out, "  another site's change is not shown until {} here", awaited(files)),
    };
    if !report.shown {
        let path = plain(&report.path);
        writeln!(out, "{path}: incoming (new, and on its way from another site; `hawser fetch` hurries it)")?;
        return held(out);
    }
    let state = match report.state {
        State::Committed if report.all_committed == Some(false) => match &report.beneath {
            Some(it) if it.total.tentative > 0 => {
                "tentative (some of what it holds is not yet safe at the primary site)"
            }
            _ => "tentative (its new rights or attributes are not yet safe at the primary site)",
        },
        State::Committed if !report.silent_nodes.is_empty() => &format!(
            "unknown (no answer from {}, where it may be open)",
            plain(&report.silent_nodes.join(", "))
        ),
        State::Committed if report.all_committed.is_none() && report.beneath.is_none() => {
            "unknown (you may not list what it holds)"
        }
        State::Committed if report.all_committed.is_none() => {
            "unknown (not all that it holds could be checked)"
        }
        State::Committed => "committed (safe at the primary site)",
        State::Unknown => "unknown (this site is rejoining the fleet; ask again once it has)",
        State::Tentative if report.unsaved => "tentative (open, and its latest writes are on no disk yet)",
        State::Tentative => "tentative (saved here, not yet safe at the primary site)",
    };
    writeln!(out, "{}: {state}", plain(&report.path))?;
    if report.damaged {
        let what = if report.beneath.is_some() { "a file beneath it" } else { "it" };
        writeln!(
            out,
            "  ALARM: {what} is damaged here, and cannot be read until it is repaired; see `hawser verify`"
        )?;
    }
    if report.incoming {
        writeln!(out, "  a newer version is on its way from another site")?;
    }
    held(out)?;
    if report.unfinished {
        writeln!(out, "  it is unfinished: the program that writes it has not closed it")?;
    }
    report.locks.iter().try_for_each(|lock| writeln!(out, "  {}", plain(&lock.to_string())))?;
    if report.incoming && !report.locks.is_empty() {
        writeln!(out, "  other sites' changes to it are shown once it is unlocked")?;
    }
    for notice in &report.open_elsewhere {
        writeln!(out, "  {}", crate::in_use::describe(notice))?;
    }
    if report.conflict {
        writeln!(out, "  it has an open conflict; see `hawser conflicts`")?;
    }
    let Some(Beneath { total, complete, children }) = &report.beneath else { return Ok(()) };
    match (*total == Unfinished::default(), complete) {
        (true, true) => writeln!(
            out,
            "  all that you may list beneath it is committed, and nothing is known to be on its way"
        )?,
        (true, false) => writeln!(out, "  the site's backlog is too long to tell what is beneath it")?,
        (false, true) => writeln!(out, "  beneath it: {}", unfinished(total))?,
        (false, false) => writeln!(out, "  beneath it, at least: {}", unfinished(total))?,
    }
    for child in children.iter().take(CHILDREN) {
        writeln!(out, "    {}: {}", plain(&child.name), unfinished(&child.unfinished))?;
    }
    if children.len() > CHILDREN {
        writeln!(out, "    and more")?;
    }
    Ok(())
}

fn unfinished(Unfinished { tentative, incoming_files, incoming_bytes, conflicts }: &Unfinished) -> String {
    let parts = [
        (*tentative > 0).then(|| format!("{tentative} tentative")),
        (*incoming_files > 0).then(|| format!("{incoming_files} incoming ({})", size(*incoming_bytes))),
        (*conflicts > 0).then(|| count(*conflicts, "conflict")),
    ];
    parts.into_iter().flatten().collect::<Vec<_>>().join(", ")
}

/// Roughly.
fn span(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds} s"),
        120..7200 => format!("{} min", seconds / 60),
        7200..172_800 => format!("{} hours", seconds / 3600),
        _ => format!("{} days", seconds / 86_400),
    }
}
