//! Nodes whose rows have come to differ.

use hawser_replica::Command;
use hawser_site::ROWS_DIR;
use hawser_site::testing::{Group, until};

use super::bytes::save;
use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_shows_another_tree_is_named_by_the_others_until_it_is_refilled() {
    let mut group = Group::start(3).await;
    let (content, _) = save(&group.site(2), "hull", 100).await;
    group.stop(2).await;
    let mut store = None;
    until("its files are closed", async || {
        store = hawser_store::Store::open(&group.dir(2).join(ROWS_DIR)).ok();
        store.is_some()
    })
    .await;
    let (mut store, stray) = (store.unwrap(), Command::Call { uid: 0, call: creation("stray", content) });
    let changes = hawser_replica::execute(store.snapshot(), Default::default(), &stray).changes;
    store.commit(changes, &[]).and_then(|()| store.sync()).unwrap();
    drop(store);
    group.restart(2).await;

    let named = |group: &Group| [0, 1, 2].map(|node| group.site(node).differing_nodes().len());
    until("each names those that differ from it", async || named(&group) == [1, 1, 2]).await;
    assert_eq!(group.site(0).differing_nodes()[0].id, group.site(2).node());

    group.stop(2).await;
    until("its files are closed", async || hawser_store::Store::open(&group.dir(2).join(ROWS_DIR)).is_ok())
        .await;
    std::fs::remove_dir_all(group.dir(2).join(ROWS_DIR)).unwrap();
    group.restart(2).await;
    assert_eq!(soon(lookup(&group.site(2), "stray")).await, Err(CallError::NotFound));
    until("none is named", async || named(&group) == [0, 0, 0]).await;
}
