//! A copy of one site's rows, on its way to being another's, or that site's own again.

use std::io;
use std::path::Path;
use std::time::SystemTime;

use ed25519_dalek::SigningKey;
use hawser_model::{Founding, Member, Tenure, Time};
use hawser_net::NodeAddr;
use hawser_replica::seed;
use hawser_store::{OpenError, Store};
use hawser_tree::Tree;
use hawser_tree::storage::{Changes, Rows, Table, Txn};

use crate::order::Row;
use crate::start::{LOG_DIR, ROWS_DIR, StartError, member};

/// Takes from a copy of the primary's rows all that was that site's own, and signs its commits.
pub fn disown(store: &mut Store, key: &SigningKey) -> io::Result<()> {
    let rows = store.snapshot().clone();
    seed::sign_commits(&rows, key).try_for_each(|changes| store.commit(changes, &[]))?;
    let mut txn = Txn::resume(&rows, seed::forget_drafts(&rows, SystemTime::now().into()));
    rows.scan(Table::Host, &[], &[]).for_each(|(key, _)| txn.delete(Table::Host, key));
    let notes: Vec<_> = store.notes().into_keys().map(|note| (note, None)).collect();
    store.commit(txn.into_changes(), &notes)?;
    store.sync()
}

/// Like [`crate::found`], where `dir` has stores that were [`disown`]ed. `tenure` is that of the site's admission:
/// the seed may be older, and name this very site as the primary.
pub fn found_on_seed(
    dir: &Path,
    node: &NodeAddr,
    site: &Member,
    tenure: Tenure,
    founding: Founding,
) -> Result<(), StartError> {
    let mut store = Store::open(&dir.join(ROWS_DIR))?;
    let (rows, now): (_, Time) = (store.snapshot().clone(), SystemTime::now().into());
    let handed_over = store.commit(seed::hand_over(&rows, now, site), &[]);
    handed_over.map_err(|error| OpenError::Io(dir.join(ROWS_DIR), error))?;
    let rows = store.snapshot().clone();
    let mut tree = Tree::open(&rows, now);
    tree.learn_of(tenure);
    let mut txn = Txn::resume(&rows, tree.finish().0);
    // With a clock, the first era draws an origin as any later one does.
    txn.put(Table::Host, Row::Clock.key(), &now);
    found_on(&mut store, txn.into_changes(), dir, node, founding)
}

/// Like [`crate::found`], where `dir` has this site's own stores, from a backup. The locks and open files of its
/// former nodes stay until it has started cold, and given those nodes up.
pub fn found_on_backup(dir: &Path, node: &NodeAddr, founding: Founding) -> Result<(), StartError> {
    let mut store = Store::open(&dir.join(ROWS_DIR))?;
    let rows = store.snapshot().clone();
    let mut txn = Txn::new(&rows);
    for kind in [Row::Tenants, Row::Proposal, Row::Holders, Row::TrustDisks].map(|kind| [kind as u8]) {
        rows.scan(Table::Host, &kind, &kind).for_each(|(key, _)| txn.delete(Table::Host, key));
    }
    found_on(&mut store, txn.into_changes(), dir, node, founding)
}

fn found_on(
    store: &mut Store,
    changes: Changes,
    dir: &Path,
    node: &NodeAddr,
    founding: Founding,
) -> Result<(), StartError> {
    let notes = hawser_sitelog::found_on_state(&dir.join(LOG_DIR), &member(node.clone()), founding)?;
    let notes: Vec<_> = notes.into_iter().map(|(key, note)| (key, Some(note))).collect();
    let written = store.commit(changes, &notes).and_then(|()| store.sync());
    Ok(written.map_err(|error| OpenError::Io(dir.join(ROWS_DIR), error))?)
}
