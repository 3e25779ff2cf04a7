//! `hawser bundle`.

use std::path::{PathBuf, absolute};

use anyhow::{Result, anyhow, ensure};
use clap::Subcommand;
use hawser_model::{Csn, SiteName};
use hawser_node::{BundleExport, BundleProgress, BundleWork, Client, Request, Response};

use crate::args::Running;
use crate::ask::{find, unexpected};
use crate::escape::{self, plain, say};

#[derive(Subcommand)]
pub(crate) enum Bundle {
    /// Write everything, or what one site lacks, to removable disks
    ///
    /// If it is interrupted, or the disks are full, run it again: it carries on, on whatever disk it is given.
    /// A bundle holds files unencrypted, whatever their permissions, but no key.
    Export {
        #[command(flatten)]
        node: Running,
        /// A directory on each disk. They are filled in turn
        #[arg(required = true, value_name = "DIR")]
        dirs: Vec<PathBuf>,
        /// Only what this site lacks. It is asked over the link, or else its last daily word counts
        #[arg(long = "for", value_name = "NAME")]
        site: Option<SiteName>,
        /// Do not ask: that site has every file up to this CSN. Its `hawser status` says which to give
        #[arg(long, value_name = "CSN", requires = "site")]
        since: Option<u64>,
        /// Put at most so many megabytes in each directory
        #[arg(long, value_name = "MB", value_parser = clap::value_parser!(u64).range(5..1 << 40))]
        limit: Option<u64>,
        // Gains a fresh bundle in place of an unfinished one; there is no figure for that. Off because all
        // that was written must be written again. Turn it on when the earlier disks are lost, or no longer
        // wanted. See journal/bundles.md.
        /// Begin a new bundle, although the last one is unfinished
        #[arg(long)]
        restart: bool,
    },
    /// Take a bundle in, while the site serves
    ///
    /// Give the disks together, or one at a time in the order in which they were written.
    /// If it is interrupted, run it again.
    Apply {
        #[command(flatten)]
        node: Running,
        /// The directories that were exported to
        #[arg(required = true, value_name = "DIR")]
        dirs: Vec<PathBuf>,
    },
    /// Read a bundle through and check it for damage. It needs no node
    Verify {
        /// The directories that were exported to
        #[arg(required = true, value_name = "DIR")]
        dirs: Vec<PathBuf>,
    },
}

pub(crate) fn run(command: Bundle) -> Result<()> {
    match command {
        Bundle::Export { node, dirs, site, since, limit, restart } => {
            let (dirs, limit_bytes) = (outside_the_tree(dirs)?, limit.map(|megabytes| megabytes * 1_000_000));
            let export = BundleExport { dirs, site, limit_bytes, restart };
            follow(node, "Wrote", BundleWork::Export(export, since.map(Csn)))
        }
        Bundle::Apply { node, dirs } => follow(node, "Applied", BundleWork::Apply(outside_the_tree(dirs)?)),
        Bundle::Verify { dirs } => {
            conclude("Verified", &hawser_node::verify_bundle(&dirs, |progress| show("Verified", progress))?)
        }
    }
}

/// A node that used its own mount would wait for itself, and a bundle there would go into the next.
pub(crate) fn outside_the_tree(dirs: Vec<PathBuf>) -> Result<Vec<PathBuf>> {
    let check = |dir: PathBuf| {
        let dir = absolute(&dir).map_err(|error| anyhow!("cannot use {}: {error}", dir.display()))?;
        let existing = dir.ancestors().find_map(|above| above.canonicalize().ok()).unwrap_or_default();
        ensure!(
            hawser_fs::locate(&existing)?.is_none(),
            "{} is inside the tree\nhint: use a disk",
            dir.display()
        );
        Ok(dir)
    };
    dirs.into_iter().map(check).collect()
}

fn follow(node: Running, verb: &str, work: BundleWork) -> Result<()> {
    let (mut client, mut progress) =
        (Client::ask(&find(node)?, &Request::Bundle(work))?, BundleProgress::default());
    let outcome = loop {
        match client.next(None) {
            Ok(Some(Response::Bundling(news))) => progress = news,
            Ok(Some(Response::Done) | None) => break Ok(()),
            Ok(Some(other)) => break Err(unexpected(other)),
            Err(error) => break Err(error.into()),
        }
        show(verb, &progress);
    };
    outcome.and(conclude(verb, &progress))
}

fn show(verb: &str, progress: &BundleProgress) {
    escape::progress(&summary(verb, progress));
}

fn conclude(verb: &str, progress: &BundleProgress) -> Result<()> {
    say!("{}", summary(verb, progress));
    if progress.began_earlier {
        say!("That is not the start of the bundle, which is on another disk.");
    }
    if progress.still_incoming > 0 && !progress.goes_on {
        say!("This site still lacks {} file(s); see `hawser status`.", progress.still_incoming);
    }
    if progress.goes_on {
        say!("That is not the end of the bundle: it goes on, on another disk.");
    }
    if progress.without_log {
        say!(
            "The log no longer goes back that far, so it holds only bytes. Apply it once the link has brought the names."
        );
    }
    if !progress.unlogged.is_empty() {
        say!(
            "It may lack the latest changes to these files, which are open for writing or named by an alarm:"
        );
        progress.unlogged.iter().for_each(|path| say!("  {}", plain(path)));
    }
    progress.problems.iter().for_each(|problem| say!("  {}", plain(problem)));
    ensure!(
        progress.failures == 0,
        "{} part(s) or file(s) could not be used\nhint: no harm is done, and the link will carry what is missing",
        progress.failures
    );
    Ok(())
}

fn summary(
    verb: &str,
    BundleProgress { parts, resumed_parts, bytes, entries, files, .. }: &BundleProgress,
) -> String {
    let earlier =
        if *resumed_parts > 0 { format!(", after {resumed_parts} in an earlier run") } else { String::new() };
    let contents =
        if entries + files > 0 { format!(": {entries} entries, {files} file(s)") } else { String::new() };
    format!("{verb} {parts} part(s) of {:.1} MB{earlier}{contents}.", *bytes as f64 / 1e6)
}
