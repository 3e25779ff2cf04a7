//! Reports, for people.

pub(crate) use hawser_node::size;
use std::io::{self, Write};

use hawser_node::NodeReport;
use serde::Serialize;

use crate::escape::stdout;

/// Prints `report` as JSON, or in words.
pub(crate) fn either<T: Serialize + ?Sized>(
    json: bool,
    report: &T,
    in_words: fn(&mut dyn Write, &T) -> io::Result<()>,
) -> anyhow::Result<()> {
    let mut out = stdout();
    if json {
        writeln!(out, "{}", serde_json::to_string_pretty(report)?)?;
    } else {
        in_words(&mut out, report)?;
    }
    Ok(())
}

pub(crate) fn nodes(out: &mut dyn Write, nodes: &[NodeReport]) -> io::Result<()> {
    if nodes.is_empty() {
        return writeln!(out, "This node has not heard from the rest of its site yet.");
    }
    let width = nodes.iter().map(|node| node.address.len()).max().unwrap_or(0);
    for NodeReport { address, role, id, this_node, .. } in nodes {
        writeln!(out, "{address:width$}  {id}  {role}{}", if *this_node { " (this node)" } else { "" })?;
    }
    Ok(())
}

/// `1 file`, `2 files`.
pub(crate) fn count(number: u64, noun: &str) -> String {
    match (number, noun.strip_suffix('y')) {
        (1, _) => format!("1 {noun}"),
        (_, Some(stem)) => format!("{number} {stem}ies"),
        _ => format!("{number} {noun}s"),
    }
}

/// `2027-01-04 10:33:25 UTC`.
pub(crate) fn time(time: &str) -> String {
    time.replace('T', " ").replace('Z', " UTC")
}
