//! `hawser upgrade`.

use anyhow::{Result, anyhow};

use crate::args::Own;
use crate::escape::say;
use crate::print::count;
use crate::privileges::become_owner_of;
use crate::run::{keep_files_private, suggest_serving};

#[derive(clap::Args)]
pub(crate) struct Upgrade {
    #[command(flatten)]
    node: Own,
    /// Change nothing: convert into the temporary directory, and say whether that works
    #[arg(long)]
    check: bool,
}

pub(crate) fn upgrade(Upgrade { node: Own { data }, check }: Upgrade) -> Result<()> {
    if !hawser_upgrade::is_due(&data) {
        hawser_node::require_servable(&data)?;
        say!("{} needs no conversion.", data.display());
        return Ok(());
    }
    become_owner_of(&data).and_then(|()| become_owner_of(&data.join("format-2")))?;
    keep_files_private(&data)?;
    let converted = if check { hawser_upgrade::check(&data) } else { hawser_upgrade::upgrade(&data) };
    let summary = converted.map_err(|error| anyhow!("cannot convert {}: {error:#}", data.display()))?;
    let with = summary
        .map(|it| format!(", with {} and {}", count(it.items, "item"), count(it.unsent, "unsent change")));
    let with = with.unwrap_or_default();
    if check {
        say!("{} can be converted from format 2{with}. Nothing has been changed.", data.display());
    } else {
        say!("Converted{with}. Delete {} once you are satisfied.", data.join("format-2").display());
        suggest_serving(&data);
    }
    Ok(())
}
