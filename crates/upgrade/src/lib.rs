//! Converts a stopped node from data format 2, that of commit 0e48e28. No other crate knows that format.
//!
//! The old log's hashes and signatures cannot be kept. So the committed state is translated, and the log begins after it.
//! Two sites with the same commits get the same state, and one that had fewer adopts the primary's, as any site does that is
//! older than the log. What was tentative is [logged again](unsent). The bytes of files are not touched.
//!
//! Nothing here is random or reads a clock, so the nodes of a site that had the same rows get the same rows.

mod committed;
mod files;
mod old;
mod unsent;

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hawser_model::{Genesis, NodeId, Time};
use hawser_replica::Command;
use hawser_store::Store;
use hawser_tree::View;
use hawser_tree::storage::{Rows, Table, Txn};

pub use files::is_due;

const SETTLE: &str = "hint: start it with the old program, let it catch up, and stop it with SIGTERM";

/// What a converted node holds.
#[derive(Clone, Copy, Debug)]
pub struct Summary {
    /// Files, directories and links.
    pub items: u64,
    /// Changes that are not known to be committed.
    pub unsent: u64,
}

/// Converts the node in `dir`. There is no summary if it has only finished what an earlier run had begun.
pub fn upgrade(dir: &Path) -> Result<Option<Summary>> {
    let _lock = files::lock(dir)?;
    let summary = if files::is_staged(dir) { None } else { Some(files::stage(dir, |to| convert(dir, to))?) };
    files::move_in(dir).map(|()| summary)
}

/// Does the conversion in the temporary directory, and throws it away.
pub fn check(dir: &Path) -> Result<Option<Summary>> {
    let (_lock, scratch) = (files::lock(dir)?, tempfile::tempdir()?);
    if files::is_staged(dir) { Ok(None) } else { convert(dir, scratch.path()).map(Some) }
}

/// Writes rows, a site log and an identity into `to`.
fn convert(dir: &Path, to: &Path) -> Result<Summary> {
    // Only the old program can execute the commands that a crash leaves in its site log.
    ensure!(!dir.join("control.sock").exists(), "this node was not stopped cleanly\n{SETTLE}");
    let identity: old::Identity = files::read_record(&dir.join("identity"))?;
    let copy = tempfile::tempdir_in(to)?;
    files::mirror(&dir.join("rows"), copy.path())?;
    let source = Store::open(copy.path())?;
    let site = old::Site::read(&source, &identity)?;
    let rows = source.snapshot();
    let is_empty = |table| rows.scan(table, &[], &[]).next().is_none();
    let is_at_rest = site.head.retreat.is_none() && old::IN_BETWEEN.into_iter().all(is_empty);
    ensure!(is_at_rest, "this node was stopped in the middle of catching up\n{SETTLE}");
    ensure!(
        site.header.heir.is_none(),
        "a handover is under way\nhint: finish it or call it off, with the old program"
    );

    let mut store = Store::open(&to.join("rows"))?;
    let now: Time = old::load(rows, Table::Host, old::CLOCK_KEY)?.unwrap_or_default();
    let genesis = Genesis { tag_format: Some(old::LABEL), ..identity.genesis.clone() };
    let member =
        site.members.iter().find(|it| it.id == site.header.origin.site).context("its site is no member")?;
    let start = Command::Start {
        genesis: genesis.clone(),
        site: member.clone(),
        nonce: site.unused_nonce(),
        tenure: None,
    };
    store.commit(hawser_replica::execute(store.snapshot(), now, &start).changes, &[])?;
    let drafted = committed::convert(rows, &site, &genesis, now, &mut store)?;
    unsent::log_again(rows, &site, drafted, now, &mut store)?;
    committed::date_directories(rows, &mut store)?;

    let (voters, nodes) = (site.voters()?, site.nodes.iter());
    let nodes = Vec::from_iter(
        nodes.map(|(id, address)| hawser_sitelog::Member { id: NodeId(*id), address: address.clone() }),
    );
    let voters = BTreeSet::from_iter(voters.iter().copied().map(NodeId));
    let notes = hawser_sitelog::found_together(&to.join("log"), &nodes, &voters, site.applied)?;
    let converted = store.snapshot().clone();
    let mut txn = Txn::new(&converted);
    // With a clock, the first start draws a new origin, as any later one does.
    txn.put(Table::Host, old::CLOCK_KEY, &now);
    store.commit(
        txn.into_changes(),
        &Vec::from_iter(notes.into_iter().map(|(key, note)| (key, Some(note)))),
    )?;
    store.sync()?;
    files::write_record(&to.join("identity"), &identity.in_format_55(&genesis))?;
    let items = View::new(store.snapshot()).totals().items - 1;
    Ok(Summary { items, unsent: hawser_replica::Log::new(store.snapshot()).tentative_entries() })
}
