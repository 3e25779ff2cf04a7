//! Bytes on a majority, and in the end on every node.

use std::os::unix::fs::FileExt;

use hawser_content::{Assembly, Purpose, Saved};
use hawser_site::BytesError;
use hawser_site::testing::{Group, until};
use rand::RngCore;

use super::*;

pub fn write(site: &Site, length: usize) -> (Saved, Vec<u8>) {
    let mut bytes = vec![0; length];
    rand::rng().fill_bytes(&mut bytes);
    (site.content().save(&bytes).unwrap(), bytes)
}

pub async fn save(site: &Site, name: &str, length: usize) -> (Content, Vec<u8>) {
    let (saved, bytes) = write(site, length);
    soon(site.secure(&saved)).await.unwrap();
    soon(create(site, name, saved.content)).await.unwrap();
    (saved.content, bytes)
}

pub fn holds(site: &Site, content: Content) -> bool {
    site.content().holds(content).unwrap()
}

pub fn flip_a_stored_byte(group: &Group, node: usize, offset: u64) {
    let pack = std::fs::read_dir(group.dir(node).join("content/packs")).unwrap().next().unwrap().unwrap();
    let pack = std::fs::File::options().read(true).write(true).open(pack.path()).unwrap();
    let mut byte = [0];
    pack.read_exact_at(&mut byte, offset).unwrap();
    pack.write_all_at(&[!byte[0]], offset).unwrap();
    let beyond_parity = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/defects/beyond_parity.py");
    assert!(
        std::process::Command::new("python3")
            .arg(beyond_parity)
            .arg(group.dir(node))
            .status()
            .unwrap()
            .success()
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bytes_are_secure_on_a_majority_and_on_no_fewer() {
    let mut group = Group::start(3).await;
    group.stop(2).await;
    let site = group.site(0);
    for length in [1, 20 << 20] {
        let (content, _) = save(&site, &length.to_string(), length).await;
        assert!(holds(&group.site(1), content));
    }
    let many: Vec<_> = (1..5000).map(|length| write(&site, length).0).collect();
    let contents: Vec<_> = many.iter().map(|saved| saved.content).collect();
    site.secure_all(&contents, Purpose::Incoming).await.unwrap();
    assert!(contents.iter().all(|&content| holds(&group.site(1), content)));

    group.stop(1).await;
    let (saved, _) = write(&site, 100);
    let mut securing = Box::pin(site.secure(&saved));
    assert_waits("securing", &mut securing).await;
    group.restart(2).await;
    soon(securing).await.unwrap();
    assert!(holds(&group.site(2), saved.content));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_was_away_reads_from_a_neighbour_and_fills_itself() {
    let mut group = Group::start(3).await;
    group.stop(2).await;
    let (read, bytes) = save(&group.site(0), "read", 6 << 20).await;
    let (unread, _) = save(&group.site(0), "unread", 100_000).await;
    group.restart(2).await;
    let site = group.site(2);
    assert!(soon(site.read(read, 5, usize::MAX >> 1)).await.unwrap() == bytes[5..]);
    until("it holds both", async || holds(&site, read) && holds(&site, unread)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_node_fetches_what_it_was_not_sent() {
    let group = Group::start(3).await;
    let (saved, _) = write(&group.site(0), 100_000);
    create(&group.site(0), "a", saved.content).await.unwrap();
    until("all hold it", async || group.all().all(|node| holds(&group.site(node), saved.content))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_node_has_the_bytes_before_it_votes() {
    let mut group = Group::start(1).await;
    let (content, _) = save(&group.site(0), "a", 10 << 20).await;
    let node = group.add_node().await;
    assert!(holds(&group.site(node), content));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_is_mended_from_neighbours_that_have_other_damage() {
    let group = Group::start(3).await;
    let (content, bytes) = save(&group.site(0), "a", 3 << 20).await;
    until("all hold it", async || group.all().all(|node| holds(&group.site(node), content))).await;
    for node in group.all() {
        group.site(node).content().sync().unwrap();
        flip_a_stored_byte(&group, node, 500_000 + node as u64 * 1_000_000);
    }
    let site = group.site(1);
    assert_eq!(site.content().verify(content).unwrap().len(), 1);
    assert!(soon(site.read(content, 0, bytes.len())).await.unwrap() == bytes);
    until("it is mended", async || site.content().verify(content).unwrap().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_waits_for_a_node_that_may_have_the_bytes_and_fails_if_none_has() {
    let mut group = Group::start(3).await;
    let nowhere = Content { id: hawser_model::ContentId([9; 32]), size: 10 };
    assert_eq!(group.site(0).read(nowhere, 0, 10).await, Err(BytesError::Lost));
    group.stop(2).await;
    assert_waits("a read", group.site(0).read(nowhere, 0, 10)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shared_parts_of_a_file_reach_the_neighbours() {
    let group = Group::start(3).await;
    let (saved, _) = write(&group.site(0), 4 << 20);
    let half = saved.fresh[..saved.fresh.len() / 2].to_vec();
    group.site(0).share(half.clone());
    let has_half = |node| half.iter().all(|&blob| group.site(node).content().get(blob).is_ok());
    until("all have the first half", async || group.all().all(has_half)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shared_parts_outlast_a_neighbours_sweep_while_their_file_is_coming() {
    let (group, dir) = (Group::start(3).await, tempfile::tempdir().unwrap());
    let (gateway, mut bytes) = (group.site(0), vec![0; 48 << 20]);
    rand::rng().fill_bytes(&mut bytes);
    let source = hawser_content::Store::open(dir.path(), Default::default()).unwrap();
    let saved = source.save(&bytes).unwrap();
    let mut assembly = Assembly::new(gateway.content(), saved.content, Purpose::Incoming).unwrap();
    let (mut parts, mut lists) = (Vec::new(), Vec::new());
    while lists.is_empty() {
        let blob = source.get(assembly.request(1, u64::MAX)[0]).unwrap();
        assembly.accept(&blob).unwrap();
        parts.extend((blob.level() == 0).then_some(blob.id));
        lists = assembly.take_finished_lists();
    }
    gateway.share([&parts[..], &lists].concat());
    let has = |blobs: &[_]| blobs.iter().all(|&blob| group.site(1).content().get(blob).is_ok());
    until("the neighbour has the parts", async || has(&parts) && has(&lists)).await;
    group.reclaim(1).await;
    assert!(has(&parts));
}

/// The tree may want to keep bytes that this site never had, such as a version that was overtaken on
/// its way. The node that is being replaced will never say that it lacks them too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replacement_votes_without_bytes_that_a_majority_never_had() {
    let mut group = Group::start(3).await;
    let nowhere = Content { id: hawser_model::ContentId([9; 32]), size: 10 };
    create(&group.site(0), "nowhere", nowhere).await.unwrap();
    let (content, _) = save(&group.site(0), "a", 100_000).await;
    group.stop(2).await;
    let node = group.add_node().await;
    assert!(holds(&group.site(node), content));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_no_tree_yet_waits_for_it_before_it_looks_for_room() {
    let mut group = Group::start(3).await;
    for node in group.all() {
        group.stop(node).await;
    }
    group.restart(0).await;
    let site = group.site(0);
    let mut room = site.search_for_room(None, 1);
    let mut finding = Box::pin(room.find());
    assert_waits("the search", &mut finding).await;
    group.restart(1).await;
    group.restart(2).await;
    assert!(soon(finding).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_neighbour_does_not_vouch_for_a_save_with_a_copy_that_has_rotted() {
    let group = Group::start(2).await;
    let (content, bytes) = save(&group.site(0), "a", 6 << 20).await;
    flip_a_stored_byte(&group, 1, 500_000);
    soon(group.site(0).secure(&group.site(0).content().save(&bytes).unwrap())).await.unwrap();
    assert_eq!(group.site(1).content().verify(content).unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_vouches_for_bytes_that_another_site_names_with_a_wrong_size() {
    let group = Group::start(1).await;
    let site = group.site(0);
    for (name, size) in [("chunk", 9_000), ("list", 6 << 20)] {
        let (content, _) = save(&site, name, size).await;
        assert_eq!(soon(site.secure_all(&[content], Purpose::Incoming)).await, Ok(()));
        let claim = [Content { size: content.size + 1, ..content }];
        assert_eq!(soon(site.secure_all(&claim, Purpose::Incoming)).await, Err(BytesError::Lost));
        assert_eq!(site.content().damaged(), []);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_scrub_that_was_under_way_goes_on_after_a_restart() {
    let mut group = Group::start(1).await;
    save(&group.site(0), "a", 6 << 20).await;
    group.site(0).content().set_bookmark("scrub", Some(hawser_site::Scrub::default()));
    group.stop(0).await;
    group.restart(0).await;
    flip_a_stored_byte(&group, 0, 500_000);
    until("it finds the damage", async || !group.site(0).content().damaged().is_empty()).await;
}
