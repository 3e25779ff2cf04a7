//! `hawser poison`.

use std::io::Write;

use anyhow::Result;
use hawser_node::{Request, Response};

use crate::args::Running;
use crate::ask::{ask, find, unexpected};
use crate::escape::stdout;

#[derive(clap::Args)]
pub(crate) struct Poison {
    #[command(flatten)]
    node: Running,
    /// Also end the alarm, and try again what is held up
    #[arg(long)]
    clear: bool,
}

pub(crate) fn poison(Poison { node, clear }: Poison) -> Result<()> {
    match ask(&find(node)?, Request::Poison { clear })? {
        Response::Poison(lines) if lines.is_empty() => {
            Ok(writeln!(stdout(), "No command has been skipped.")?)
        }
        Response::Poison(lines) => Ok(writeln!(stdout(), "{}", lines.join("\n"))?),
        other => Err(unexpected(other)),
    }
}
