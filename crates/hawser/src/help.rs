//! Shell completions and manual pages, both made from the command line's own description.

use std::io::Write;
use std::path::Path;

use anyhow::{Result, anyhow};
use clap::CommandFactory;
use clap_complete::Shell;

use crate::args::Args;

pub(crate) fn completions(shell: Shell) -> Result<()> {
    // The generator panics if it cannot write.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Args::command(), "hawser", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}

pub(crate) fn manual(dir: &Path) -> Result<()> {
    let written = std::fs::create_dir_all(dir).and_then(|()| clap_mangen::generate_to(Args::command(), dir));
    written.map_err(|error| anyhow!("{}: {error}", dir.display()))
}
