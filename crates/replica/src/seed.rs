//! Turning a copy of the primary's rows into those of another site.
//!
//! The result must be what that site would have if it had been sent the whole log, and all the bytes.

use ed25519_dalek::SigningKey;
use hawser_model::{Csn, Member, Origin, Time};
use hawser_tree::Tree;
use hawser_tree::storage::{Changes, Rows, Table, Txn};

use crate::batch::Load;
use crate::chain::Statement;
use crate::log::segment::{Commits, Reader};
use crate::log::{HEAD_KEY, Head};
use crate::{Log, Point};

/// Signs the primary's commits wherever a batch would have ended, one at a time. The primary keeps no
/// signatures, and another site can pass on only what it has one for.
pub fn sign_commits<'a>(rows: &'a dyn Rows, key: &'a SigningKey) -> impl Iterator<Item = Changes> + 'a {
    let log = Log::new(rows);
    let (fleet, last, term) = (log.view.genesis().fleet, log.csn(), log.head.term);
    let (mut load, mut reader) = (Load::default(), Reader::up_to(log.committed().heads()));
    Commits::scan(rows, log.floor().next()).filter_map(move |(before, mut segment)| {
        let csn = Csn(before.0 + segment.entries().count() as u64);
        segment.entries().for_each(|id| load.add(&reader.read(rows, id).encoded));
        if !load.is_full() && csn < last && segment.signature.is_none() {
            return None;
        }
        load = Load::default();
        segment.signature = Some((
            Statement::Commits(Point { csn, chain: segment.chain }, segment.state, term).sign(fleet, key),
            term,
        ));
        let mut txn = Txn::new(rows);
        segment.store(&mut txn, csn);
        Some(txn.into_changes())
    })
}

/// Drops the drafts, which only their own site may seal, and the locks.
pub fn forget_drafts(rows: &dyn Rows, now: Time) -> Changes {
    let mut tree = Tree::open(rows, now);
    tree.forget_drafts();
    tree.forget_locks();
    tree.finish().0
}

/// Makes rows that are signed and have no drafts those of `site`. A [`crate::Command::Restart`] must follow.
pub fn hand_over(rows: &dyn Rows, now: Time, site: &Member) -> Changes {
    let mut tree = Tree::open(rows, now);
    tree.change_origin(Origin { site: site.id, nonce: 0 });
    tree.put_member(site);
    tree.txn().put(Table::Meta, HEAD_KEY, &Head { committing: false, taken_back: 0, ..Head::load(rows) });
    tree.finish().0
}
