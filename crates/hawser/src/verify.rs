//! `hawser verify`.

use std::collections::BTreeSet;
use std::io::{IsTerminal, Write, stderr};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use hawser_model::Name;
use hawser_node::{Client, Request, Response, Scrub};

use crate::args::Running;
use crate::ask::{find, unexpected};
use crate::escape::{plain, progress, say, stdout};

/// How often progress is shown where a line cannot be written over.
const LOG_EVERY: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub(crate) struct Verify {
    #[command(flatten)]
    node: Running,
    /// Stop waiting for other sites to send good copies once none has come for this long
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    patience: Duration,
}

pub(crate) fn verify(args: Verify) -> Result<()> {
    let mut client = Client::ask(&find(args.node)?, &Request::Verify { patience: args.patience })?;
    let (mut nodes, mut logged) = (Vec::new(), Instant::now());
    loop {
        match client.next(None)? {
            Some(Response::Verifying(news)) => nodes = news,
            Some(Response::Done) | None => break,
            Some(other) => return Err(unexpected(other)),
        }
        let activities: Vec<_> = nodes.iter().map(|(_, scrub)| scrub.activity()).collect();
        if stderr().is_terminal() {
            progress(&format!("Verifying: {}", activities.join(", ")));
        } else if logged.elapsed() >= LOG_EVERY {
            say!("Verifying: {}", activities.join(", "));
            logged = Instant::now();
        }
    }
    progress("");
    report(&nodes)
}

fn report(nodes: &[(String, Scrub)]) -> Result<()> {
    let mut out = stdout();
    for (address, scrub) in nodes {
        writeln!(out, "{address}: {}", summary(scrub))?;
    }
    let spell = |path: &Vec<Name>| path.iter().map(Name::to_string).collect::<Vec<_>>().join("/");
    let paths: BTreeSet<_> = nodes.iter().flat_map(|(_, scrub)| &scrub.paths).map(spell).collect();
    for path in &paths {
        writeln!(out, "damaged: {}", plain(path))?;
    }
    let any = |test: fn(&Scrub) -> bool| nodes.iter().any(|(_, scrub)| test(scrub));
    if any(|scrub| scrub.metadata.is_some()) && nodes.len() > 1 {
        bail!(
            "a node's metadata is damaged\nhint: restart that node while the others are up, and it fetches a \
             good copy; then verify again"
        );
    } else if any(|scrub| scrub.metadata.is_some()) {
        bail!(
            "this node's metadata is damaged, and it is the only one of its site\nhint: do not stop it until \
             `hawser wait` has returned or its files are copied; then see `hawser reset --help`"
        );
    } else if any(|scrub| scrub.unreadable > 0) {
        bail!(
            "some files could not be repaired\nhint: they will be as soon as a site that has them can be \
             reached; if none has, save them again"
        );
    } else if any(|scrub| scrub.failure.is_some()) {
        bail!("not every node was checked\nhint: see `hawser node list`, then verify again");
    }
    Ok(writeln!(out, "Every file is sound.")?)
}

fn summary(scrub: &Scrub) -> String {
    let Scrub { blobs, bytes, damaged, unmended, unreadable, metadata, failure, .. } = scrub;
    let mut parts = vec![format!("read {:.1} MB in {blobs} blobs", *bytes as f64 / 1e6)];
    parts.extend(metadata.clone());
    parts.extend(failure.as_ref().map(|why| format!("stopped, because {why}")));
    let found = format!("{} damaged", damaged.max(unmended));
    match (damaged, unmended, unreadable) {
        (0, 0, _) if parts.len() > 1 => {}
        (0, 0, _) => parts.push("no damage".to_owned()),
        (_, 0, _) => parts.push(format!("{found}, all repaired")),
        (_, _, 0) if parts.len() > 1 => parts.push(format!("{found}, {unmended} not repaired")),
        (_, _, 0) => parts.push(format!("{found}, {unmended} not repaired, which only old versions need")),
        _ => parts.push(format!("{found}, {unmended} not repaired, in {unreadable} of the files")),
    }
    parts.join("; ")
}
