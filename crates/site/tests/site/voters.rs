//! Changes of voters, and the bytes that they must not leave behind.

use hawser_site::RemoveError;
use hawser_site::testing::{Group, until};

use super::bytes::{flip_a_stored_byte, holds, save, write};
use super::*;

async fn remove(group: &Group, on: usize, node: hawser_model::NodeId) {
    soon(group.site(on).remove_node(node, false, drop)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_node_votes_only_with_what_was_secured_and_is_not_yet_named() {
    let mut group = Group::start(1).await;
    let (saved, _) = write(&group.site(0), 1 << 20);
    group.site(0).secure(&saved).await.unwrap();
    let node = group.add_node().await;
    assert!(holds(&group.site(node), saved.content));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_node_votes_only_with_what_was_saved_while_it_filled() {
    let mut group = Group::start(1).await;
    let (old, new) = (group.site(0), group.launch_node().await);
    let new = group.site(new);
    let votes = || old.nodes().iter().any(|node| node.member.id == new.node() && node.voter);
    let mut saved = Vec::new();
    until("it votes", async || {
        saved.push(save(&old, &saved.len().to_string(), 200_000).await.0);
        votes()
    })
    .await;
    assert!(saved.into_iter().all(|content| holds(&new, content)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removal_waits_until_a_majority_of_the_rest_has_the_bytes() {
    let group = Group::start(3).await;
    group.starve(2, true);
    let (content, _) = save(&group.site(0), "a", 1 << 20).await;
    let site = group.site(1);
    let mut removal = Box::pin(site.remove_node(group.site(0).node(), false, drop));
    assert_waits("the removal", &mut removal).await;
    group.starve(2, false);
    soon(removal).await.unwrap();
    assert!(holds(&group.site(2), content));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_node_is_removed_once_its_copies_are_made_good() {
    let mut group = Group::start(3).await;
    group.starve(2, true);
    let (content, _) = save(&group.site(0), "a", 1 << 20).await;
    let dead = group.site(0).node();
    group.stop(0).await;
    group.starve(2, false);
    remove(&group, 1, dead).await;
    assert!(holds(&group.site(2), content));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_node_mends_its_unseen_damage_before_the_other_goes() {
    let group = Group::start(2).await;
    let (content, _) = save(&group.site(0), "a", 1 << 20).await;
    flip_a_stored_byte(&group, 1, 500_000);
    remove(&group, 1, group.site(0).node()).await;
    assert_eq!(group.site(1).content().verify(content).unwrap(), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_node_copies_the_rest_of_a_file_with_a_bad_chunk() {
    let mut group = Group::start(1).await;
    let (content, bytes) = save(&group.site(0), "a", 3 << 20).await;
    flip_a_stored_byte(&group, 0, 500_000);
    let node = group.add_node().await;
    remove(&group, node, group.site(0).node()).await;
    assert!(
        soon(group.site(node).read(content, 1 << 20, usize::MAX >> 1)).await.unwrap() == bytes[1 << 20..]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_node_stays_if_the_other_copy_turns_out_to_be_damaged() {
    let mut group = Group::start(3).await;
    group.starve(2, true);
    save(&group.site(0), "a", 3 << 20).await;
    let dead = group.site(0).node();
    group.stop(0).await;
    flip_a_stored_byte(&group, 1, 500_000);
    group.starve(2, false);
    let removed = soon(group.site(1).remove_node(dead, false, drop)).await;
    assert_eq!(removed, Err(RemoveError::OnlyCopies(1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_cannot_save_its_open_files_stays_and_takes_writes_again() {
    let group = Group::start(3).await;
    let leaver = group.site(2);
    let mut departures = leaver.departures();
    for on in [group.site(0), leaver.clone()] {
        let refuse = async { departures.recv().await.unwrap().answer(false).await };
        let (removed, ()) =
            soon(async { tokio::join!(on.remove_node(leaver.node(), false, drop), refuse) }).await;
        assert_eq!(removed, Err(RemoveError::Unsaved));
    }
}
