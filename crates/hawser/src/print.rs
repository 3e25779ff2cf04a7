//! Reports, for people.

use std::io::{self, Write};

use hawser_node::{ConflictReport, NodeReport, PathReport, SiteReport, State};
use serde::Serialize;

/// Prints `report` as JSON, or in words.
pub(crate) fn either<T: Serialize + ?Sized>(
    json: bool,
    report: &T,
    in_words: fn(&mut dyn Write, &T) -> io::Result<()>,
) -> anyhow::Result<()> {
    let mut out = io::stdout().lock();
    if json {
        writeln!(out, "{}", serde_json::to_string_pretty(report)?)?;
    } else {
        in_words(&mut out, report)?;
    }
    Ok(())
}

pub(crate) fn site(out: &mut dyn Write, report: &SiteReport) -> io::Result<()> {
    let SiteReport { site, primary, .. } = report;
    let rank = if site == primary { "the primary".to_owned() } else { format!("the primary is {primary}") };
    writeln!(out, "Site       {site} ({rank})")?;
    writeln!(out, "Log        {} committed, {} tentative", report.committed_csn, report.tentative_entries)?;
    match report.incoming_files {
        0 => writeln!(out, "Incoming   nothing")?,
        1 => writeln!(out, "Incoming   {} in 1 file", size(report.incoming_bytes))?,
        files => writeln!(out, "Incoming   {} in {files} files", size(report.incoming_bytes))?,
    }
    match report.outgoing_bytes {
        0 => writeln!(out, "Outgoing   nothing")?,
        bytes => writeln!(out, "Outgoing   {} not yet at {primary}", size(bytes))?,
    }
    match report.open_conflicts {
        0 => writeln!(out, "Conflicts  none")?,
        open => writeln!(out, "Conflicts  {open} open; see `hawser conflicts`")?,
    }
    crate::retention::print(out, report)?;
    writeln!(out, "Digest     {}", report.tree_digest)?;

    let names =
        report.nodes.iter().map(|node| &node.address).chain(report.peers.iter().map(|peer| &peer.site));
    let width = names.map(String::len).max().unwrap_or(0);
    writeln!(out, "\nNodes")?;
    for node in &report.nodes {
        let here = if node.this_node { " (this node)" } else { "" };
        writeln!(out, "  {:width$}  {}{here}", node.address, node.role)?;
    }
    writeln!(out, "\nOther sites")?;
    if report.peers.is_empty() {
        writeln!(out, "  none yet; add one with `hawser invite --site NAME`")?;
    }
    for peer in &report.peers {
        let link = match (peer.connected, peer.on_demand) {
            (true, _) => "connected",
            (false, true) => "no link needed; it answered when last tried",
            (false, false) => "not connected",
        };
        let alarm = if peer.forked { "; ALARM: its commit log has forked from ours" } else { "" };
        writeln!(out, "  {:width$}  {link}{alarm}", peer.site)?;
    }
    Ok(())
}

pub(crate) fn nodes(out: &mut dyn Write, nodes: &[NodeReport]) -> io::Result<()> {
    if nodes.is_empty() {
        return writeln!(out, "This node has not heard from the rest of its site yet.");
    }
    let width = nodes.iter().map(|node| node.address.len()).max().unwrap_or(0);
    for NodeReport { address, role, id, this_node } in nodes {
        writeln!(out, "{address:width$}  {id}  {role}{}", if *this_node { " (this node)" } else { "" })?;
    }
    Ok(())
}

pub(crate) fn path(out: &mut dyn Write, report: &PathReport) -> io::Result<()> {
    let state = match report.state {
        State::Committed => "committed (safe at the primary site)",
        State::Tentative => "tentative (saved here, not yet safe at the primary site)",
    };
    writeln!(out, "{}: {state}", plain(&report.path))?;
    if report.incoming {
        writeln!(out, "  a newer version is on its way from another site")?;
    }
    if report.conflict {
        writeln!(out, "  it has an open conflict; see `hawser conflicts`")?;
    }
    Ok(())
}

pub(crate) fn conflicts(out: &mut dyn Write, conflicts: &[ConflictReport]) -> io::Result<()> {
    if conflicts.is_empty() {
        return writeln!(out, "No open conflicts.");
    }
    for ConflictReport { kind, path, copy_path, wanted_path, site, uid, time } in conflicts {
        writeln!(out, "{}\n  {kind}: by user {uid} at {site}, {time}", plain(path))?;
        if let Some(copy) = copy_path {
            writeln!(out, "  their version is kept as {}", plain(copy))?;
        }
        if let Some(wanted) = wanted_path {
            writeln!(out, "  they wanted it at {}", plain(wanted))?;
        }
    }
    if conflicts.iter().any(|conflict| conflict.copy_path.is_some()) {
        writeln!(out, "\nTo settle a copy, delete it, rename it, or move it over the original.")?;
    }
    Ok(())
}

/// Anybody can name a file, and a name must not be able to drive the reader's terminal.
pub(crate) fn plain(path: &str) -> String {
    path.replace(char::is_control, "?")
}

pub(crate) fn size(bytes: u64) -> String {
    let units = [(1e12, "TB"), (1e9, "GB"), (1e6, "MB"), (1e3, "kB")];
    let unit = units.into_iter().find(|(scale, _)| bytes as f64 >= *scale);
    unit.map_or_else(|| format!("{bytes} B"), |(scale, unit)| format!("{:.1} {unit}", bytes as f64 / scale))
}
