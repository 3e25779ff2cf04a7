//! `hawser import`.

use std::io::{Write, stdin, stdout};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use hawser_node::{Client, ImportProgress, Mirror, MirrorMode, Mirrored, Request, Response};

use crate::args::Import;
use crate::ask::{find, find_path, unexpected};
use crate::escape::{self, plain, say};

pub(crate) fn import(args: Import) -> Result<()> {
    let (data, to) = match &args.to {
        Some(to) => find_path(args.node, to)?,
        None => (find(args.node)?, Vec::new()),
    };
    let directory = (args.source != Path::new("-")).then(|| {
        let path = args
            .source
            .canonicalize()
            .map_err(|error| anyhow!("cannot read {}: {error}", args.source.display()))?;
        ensure!(
            path.is_dir(),
            "{} is not a directory\nhint: give a tar file on standard input, as -",
            path.display()
        );
        let inside =
            hawser_fs::locate(&path)?.is_some_and(|mount| Some(mount.data_dir) == data.canonicalize().ok());
        ensure!(!inside, "{} is in the tree already\nhint: use cp", path.display());
        // The node resolves it again, and decides which links to trust.
        Ok(std::path::absolute(&args.source)?)
    });
    let directory = directory.transpose()?;
    if args.mirror {
        let source = directory
            .context("an archive cannot be mirrored\nhint: mount the old server, and name that directory")?;
        let mode = match (args.dry_run, args.compare) {
            (true, _) => MirrorMode::DryRun,
            (_, true) => MirrorMode::Compare,
            _ => MirrorMode::Apply,
        };
        let request = Request::Mirror(Mirror { source: source.clone(), to, mode });
        return mirror(Client::ask_to_read(&data, &request, &source)?, mode);
    }
    let request = Request::Import { directory: directory.clone(), to };
    let client = match &directory {
        Some(source) => Client::ask_to_read(&data, &request, source)?,
        None => Client::ask(&data, &request)?,
    };
    if directory.is_none() {
        client.feed(stdin())?;
    }

    let (progress, outcome) = follow(client, summary);
    say!("{}", summary(&progress));
    progress.problems.iter().for_each(|problem| say!("  {}", plain(problem)));
    if !progress.closed.is_empty() {
        say!("The archive does not say who may enter these directories, so only you may:");
        progress.closed.iter().for_each(|path| say!("  {}", plain(path)));
    }
    if !progress.remarks.is_empty() {
        say!("These differ from the source, though nothing is lost:");
        progress.remarks.iter().for_each(|remark| say!("  {}", plain(remark)));
    }
    if outcome.is_ok() && !progress.is_exact() {
        bail!(
            "{} could not be imported{}\nhint: an import never replaces a file or changes anybody's rights; mend these and run it again",
            progress.failed + progress.altered,
            if progress.altered > 0 { " exactly" } else { "" }
        );
    }
    outcome
}

fn summary(ImportProgress { imported, bytes, unchanged, failed, altered, .. }: &ImportProgress) -> String {
    let altered = if *altered > 0 { format!("; {altered} not as in the source") } else { String::new() };
    format!(
        "Imported {imported} ({:.1} MB); {unchanged} were there already; {failed} left out{altered}.",
        *bytes as f64 / 1e6
    )
}

fn mirror(client: Client, mode: MirrorMode) -> Result<()> {
    let summary = |ImportProgress { imported, bytes, failed, mirrored, .. }: &ImportProgress| {
        let Mirrored { changed, moved, removed, conflicts } = mirrored;
        let counts = format!(
            "{imported} new, {changed} changed, {moved} moved, {removed} removed, {conflicts} with a conflict copy"
        );
        match mode {
            MirrorMode::Apply => {
                format!("Brought over {:.1} MB: {counts}; {failed} left out.", *bytes as f64 / 1e6)
            }
            _ => format!("Yet to bring over: {counts}; {failed} left out."),
        }
    };
    let ((progress, outcome), mut out) = (follow(client, summary), stdout().lock());
    escape::progress("");
    writeln!(out, "{}", summary(&progress))?;
    progress
        .problems
        .iter()
        .chain(&progress.remarks)
        .try_for_each(|line| writeln!(out, "  {}", plain(line)))?;
    outcome?;
    let inexact = progress.failed + progress.altered;
    ensure!(inexact == 0, "{inexact} could not be mirrored exactly\nhint: mend these and run it again");
    let is_level = progress.imported == 0 && progress.mirrored == Mirrored::default();
    ensure!(
        is_level || mode != MirrorMode::Compare,
        "the tree lacks some of the source's changes\nhint: run it without --compare"
    );
    Ok(())
}

/// Shows the progress until it ends.
fn follow(mut client: Client, summary: impl Fn(&ImportProgress) -> String) -> (ImportProgress, Result<()>) {
    let mut progress = ImportProgress::default();
    let outcome = loop {
        match client.next(None) {
            Ok(Some(Response::Importing(news))) => progress = news,
            Ok(Some(Response::Done) | None) => break Ok(()),
            Ok(Some(other)) => break Err(unexpected(other)),
            Err(error) => break Err(error.into()),
        }
        escape::progress(&summary(&progress));
    };
    (progress, outcome)
}
