//! `hawser log` and `hawser restore --at`.

use std::ffi::OsStr;
use std::io::{self, IsTerminal, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use hawser_model::{Name, Time};
use hawser_node::{
    ChangeReport, Client, GoBack, GoBackReport, LogQuery, MAX_LISTED, Request, Response, Undo,
};

use crate::args::Running;
use crate::ask::{find, find_past_path, follow, unexpected};
use crate::escape::{plain, say, stdout};
use crate::print::{self, count};

/// How many steps of a restore are printed, other than as JSON.
const STEPS_SHOWN: usize = 40;

const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(clap::Args)]
pub(crate) struct Log {
    /// A file or directory, which may have been moved or deleted. By default, the whole tree
    path: Option<PathBuf>,
    /// A time such as "2027-01-04 10:30" or 2027-01-04T09:30:00Z, or an age such as 2h. By default a week, or as much of it as is kept
    #[arg(long, value_name = "TIME", value_parser = moment)]
    since: Option<Time>,
    /// Only this user's changes, by name or number
    #[arg(long, value_name = "USER", value_parser = hawser_node::uid_of)]
    user: Option<u32>,
    #[command(flatten)]
    node: Running,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// A time as people type it, or as Hawser prints it. Without a zone it is in this machine's.
pub(crate) fn moment(text: &str) -> Result<Time, &'static str> {
    let text = text.trim().replace(" UTC", "Z");
    let stamp = if text.contains('[') {
        Some(
            text.parse::<jiff::ZonedDateTime>()
                .map_err(|_| "the zone in brackets is unknown, or does not fit the time")?
                .timestamp(),
        )
    } else {
        let local = || {
            text.parse::<jiff::civil::DateTime>().ok()?.to_zoned_datetime(jiff::tz::TimeZone::system()).ok()
        };
        text.parse::<jiff::Timestamp>().ok().or_else(|| Some(local()?.timestamp()))
    };
    let ago = || SystemTime::now().checked_sub(age(text.strip_suffix(" ago").unwrap_or(&text)).ok()?);
    let time = stamp.and_then(|it| SystemTime::try_from(it).ok()).or_else(ago);
    time.map(Time::from)
        .ok_or("expected a date and time such as \"2027-01-04 10:30\", or an age with its unit, such as 2h")
}

/// It needs its unit: `10.30` and `1030` are times of day to whoever types them.
pub(crate) fn age(text: &str) -> Result<Duration, &'static str> {
    humantime::parse_duration(text).map_err(|_| "expected an age with its unit, such as 90s, 10m or 2h")
}

pub(crate) fn log(args: Log) -> Result<()> {
    let (data, path) = match &args.path {
        Some(path) => find_past_path(args.node, path)?,
        None => (find(args.node)?, Vec::new()),
    };
    let since = args.since.unwrap_or_else(|| (SystemTime::now() - WEEK).into());
    let query = LogQuery { path, since, user: args.user };
    let (changes, only_since) = match follow(Client::ask(&data, &Request::Log(query))?, None)? {
        Response::Changes(list) => (list.changes, list.only_since),
        other => return Err(unexpected(other)),
    };
    print::either(args.json, changes.as_slice(), changes_in_words)?;
    if changes.len() == MAX_LISTED {
        say!("These are only the newest {MAX_LISTED}. Name a folder or a user to see further back.");
    } else if !args.json {
        let since = print::time(&only_since.unwrap_or(since).to_string());
        say!("{} since {since}.", count(changes.len() as u64, "change"));
    }
    if let Some(earliest) = only_since {
        let shortfall = format!("the history goes back only to {}", print::time(&earliest.to_string()));
        if args.since.is_some() {
            bail!("{shortfall}, so earlier changes are not known\nhint: see `hawser retention`");
        }
        say!("Earlier changes are not known: {shortfall}.");
    }
    Ok(())
}

fn changes_in_words(out: &mut dyn Write, changes: &[ChangeReport]) -> io::Result<()> {
    let mut out = io::BufWriter::new(out);
    for ChangeReport { time, site, uid, user, action, kind, path, to, attributes } in changes {
        let slash = if kind == "directory" { "/" } else { "" };
        let spell =
            |path: &Option<String>| path.as_ref().map_or("(elsewhere)".into(), |it| plain(it) + slash);
        let what = match (action.as_str(), attributes.as_slice()) {
            ("moved", _) => format!("moved {} to {}", spell(path), spell(to)),
            ("kept", _) => format!("tried to delete {}, which was kept", spell(path)),
            ("attributes", []) => format!("set attributes of {}", spell(path)),
            ("attributes", _) => format!("changed the {} of {}", attributes.join(", "), spell(path)),
            _ => format!("{action} {}", spell(path)),
        };
        let who = user.as_deref().map_or(format!("user {uid}"), plain);
        writeln!(out, "{}  {who} at {site}  {what}", print::time(time))?;
    }
    out.flush()
}

/// Without `wish.confirmed` it says what it would do, and asks if there is somebody to ask. `root` is where the tree is mounted.
pub(crate) fn go_back(
    data: &Path,
    root: Option<&Path>,
    path: &[Name],
    mut wish: GoBack,
    json: bool,
) -> Result<()> {
    let request = |wish: &GoBack| match follow(
        Client::ask(data, &Request::GoBack(path.to_vec(), wish.clone()))?,
        None,
    )? {
        Response::GoneBack(report) => Ok(report),
        other => Err(unexpected(other)),
    };
    let mut report = request(&wish)?;
    print::either(json, &*report, route_in_words)?;
    while !wish.allows(&report) && !report.steps.is_empty() {
        if !json {
            report
                .outcome
                .excuses
                .iter()
                .try_for_each(|it| writeln!(stdout(), "  leave out   {}", plain(it)))?;
        }
        if json || !agrees()? {
            bail!("nothing has been done\nhint: to go ahead, run this again with --yes");
        }
        (wish.confirmed, wish.plan) = (true, report.plan.clone());
        report = request(&wish)?;
        if !wish.allows(&report) {
            say!(
                "Something has changed since that plan was made, so nothing has been done. This is the plan now."
            );
            route_in_words(&mut stdout(), &report)?;
        }
    }
    if !json {
        crate::history::restored(&mut stdout(), &report.outcome)?;
        if let Some(Undo { path_bytes, at, by, site, .. }) = &report.undo {
            let path = shell_word(&root.unwrap_or(Path::new(".")).join(OsStr::from_bytes(path_bytes)))?;
            let words = match root {
                Some(_) => path,
                None => format!("{path} --data {}", shell_word(data)?),
            };
            writeln!(
                stdout(),
                "To undo this: hawser restore {} --at {at} --by {by} --site {site}",
                plain(&words)
            )?;
        }
    }
    crate::history::require_whole(&report.outcome)
}

/// A path as a shell takes it, with escapes for what cannot be printed.
fn shell_word(path: &Path) -> Result<String> {
    Ok(match path.to_str().filter(|text| plain(text) == *text) {
        Some(text) => shlex::try_quote(text)?.into_owned(),
        None => format!("$'{}'", path.as_os_str().as_bytes().escape_ascii()),
    })
}

fn route_in_words(out: &mut dyn Write, report: &GoBackReport) -> io::Result<()> {
    let GoBackReport { to_bring_back, to_change, to_remove, .. } = report;
    let (at, total) = (print::time(&report.at), to_bring_back + to_change + to_remove);
    writeln!(
        out,
        "Back to {at}: {to_bring_back} to bring back, {to_change} to change, {to_remove} to remove."
    )?;
    report.steps.iter().take(STEPS_SHOWN).try_for_each(|step| writeln!(out, "  {}", plain(step)))?;
    match total.saturating_sub(STEPS_SHOWN as u64) {
        0 => Ok(()),
        more => writeln!(out, "  and {more} more, which --json lists"),
    }
}

fn agrees() -> io::Result<bool> {
    let mut answer = String::new();
    if io::stdin().is_terminal() {
        say!("What is replaced or removed stays in the history. Go ahead? [y/N]");
        io::stdin().read_line(&mut answer)?;
    }
    Ok(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()))
}
