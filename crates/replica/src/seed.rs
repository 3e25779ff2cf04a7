//! Turning a copy of the primary's rows into those of another site.
//!
//! The result must be what that site would have if it had been sent the whole log, and all the bytes.

use ed25519_dalek::SigningKey;
use hawser_model::{Csn, Member, Origin, Time};
use hawser_tree::Tree;
use hawser_tree::storage::{Changes, Key, Rows, Table, Txn, decode_row};

use crate::Log;
use crate::batch::{TARGET_BYTES, TARGET_ENTRIES};
use crate::chain::Statement;
use crate::log::{CommitRow, EntryRow, HEAD_KEY, Head};

/// Signs the primary's commits wherever a batch would have ended, one at a time. The primary keeps no
/// signatures, and another site can pass on only what it has one for.
pub fn sign_commits<'a>(rows: &'a dyn Rows, key: &'a SigningKey) -> impl Iterator<Item = Changes> + 'a {
    let log = Log::new(rows);
    let (fleet, last) = (log.view.genesis().fleet, log.csn());
    let (mut entries, mut bytes) = (0, 0);
    rows.scan(Table::Commits, &[], &[]).filter_map(move |(row_key, value)| {
        let (csn, row): (_, CommitRow) =
            (Csn(Key::split_number(&row_key).0), decode_row(Table::Commits, &value));
        entries += 1;
        bytes += rows.get(Table::Log, EntryRow::key(row.entry).as_ref()).map_or(0, |entry| entry.len());
        if entries < TARGET_ENTRIES && bytes < TARGET_BYTES && csn < last {
            return None;
        }
        (entries, bytes) = (0, 0);
        let (mut txn, signature) = (Txn::new(rows), Statement::Commits(csn, row.chain).sign(fleet, key));
        txn.put(Table::Commits, row_key, &CommitRow { signature: Some(signature), ..row });
        Some(txn.into_changes())
    })
}

/// Drops the drafts, which only their own site may seal.
pub fn forget_drafts(rows: &dyn Rows, now: Time) -> Changes {
    let mut tree = Tree::open(rows, now);
    tree.forget_drafts();
    tree.finish().0
}

/// Makes rows that are signed and have no drafts those of `site`. A [`crate::Command::Restart`] must follow.
pub fn hand_over(rows: &dyn Rows, now: Time, site: &Member) -> Changes {
    let mut tree = Tree::open(rows, now);
    tree.change_origin(Origin { site: site.id, nonce: 0 });
    tree.put_member(site);
    tree.txn().put(Table::Meta, HEAD_KEY, &Head { committing: false, ..Head::load(rows) });
    tree.finish().0
}
