//! Small files that ride in the site log.

use hawser_site::Cargo;
use hawser_site::testing::{Group, until};

use super::*;

/// Saves 20 KB under `name`, with no other way for the bytes to reach anyone.
async fn save(site: &Site, name: &str) -> (Content, Vec<u8>) {
    let bytes = Vec::from_iter((0..20_000).map(|_| rand::random::<u8>()));
    let saved = site.content().save(&bytes).unwrap();
    let mut cargo = None::<Cargo>;
    until("all nodes take cargo", async || {
        cargo = site.cargo(saved.content);
        cargo.is_some()
    })
    .await;
    let call = site.call_fenced(site.fence(), 0, creation(name, saved.content), cargo.unwrap());
    soon(call).await.unwrap().unwrap();
    (saved.content, bytes)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_shows_a_small_file_has_its_bytes_and_none_ride_while_a_node_is_away() {
    let mut group = Group::start(3).await;
    let site = group.site(0);
    let (content, bytes) = save(&site, "f").await;
    for node in [group.site(1), group.site(2)] {
        lookup(&node, "f").await.unwrap();
        assert!(node.content().read(content, 0, bytes.len()).unwrap() == bytes);
    }
    group.stop(2).await;
    until("no more rides", async || site.cargo(content).is_none()).await;
}

/// A power cut may keep the rows, which say that the order has been applied, and lose the bytes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bytes_that_never_reached_their_pack_come_back_from_the_log() {
    let mut group = Group::start(1).await;
    let (content, bytes) = save(&group.site(0), "f").await;
    group.stop(0).await;
    std::fs::remove_dir_all(group.dir(0).join("content")).unwrap();
    group.restart(0).await;
    assert!(soon(group.site(0).read(content, 0, bytes.len())).await.unwrap() == bytes);
}
