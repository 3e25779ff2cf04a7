use hawser_fs::Listing;
use hawser_model::{Body, Special};
use hawser_tree::{Ino, RenameMode};
use tokio::task::JoinSet;

use crate::support::*;

fn names(listing: &Listing) -> Vec<String> {
    listing.items().map(|(_, item)| String::from_utf8(item.name.clone()).unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_is_the_directory_at_one_moment_however_it_changes_meanwhile() {
    let (_group, [node]) = site().await;
    let mut expected: Vec<String> = (0..1200).map(|index| format!("f{index:04}")).collect();
    let mut making = JoinSet::new();
    for (name, node) in expected.iter().cloned().zip(std::iter::repeat(node.clone())) {
        making.spawn(async move {
            node.make(USER, Ino::ROOT, name.as_bytes(), Body::Special(Special::Fifo), 0).await.unwrap()
        });
    }
    making.join_all().await;

    let handle = node.open_dir(Ino::ROOT);
    let mut listed = names(&node.read_dir(handle, 0).await.unwrap())[..600].to_vec();
    for (from, to) in [("f0001", "z"), ("f1100", "a")] {
        node.rename(USER, (Ino::ROOT, from.as_bytes()), (Ino::ROOT, to.as_bytes()), RenameMode::Replace)
            .await
            .unwrap();
    }
    let (rest, found) = node.read_dir_plus(handle, 600, usize::MAX).await.unwrap();
    for (name, metadata) in names(&rest).iter().zip(found) {
        assert_eq!(
            metadata.is_none(),
            ["f0001", "f1100"].contains(&name.as_str()),
            "attributes are never old"
        );
    }
    listed.extend(names(&rest));
    listed.sort();
    expected.splice(..0, [".".to_owned(), "..".to_owned()]);
    assert_eq!(listed, expected);
    assert!(
        names(&node.read_dir(handle, 0).await.unwrap()).contains(&"z".to_owned()),
        "rewinding reads it again"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_counts_unsaved_writes() {
    let (_group, [node]) = site().await;
    let opened = node.create(USER, Ino::ROOT, b"f", 0o644, REWRITE).await.unwrap();
    node.write(opened.handle, 0, "abc").await;
    let (_, found) = node.read_dir_plus(node.open_dir(Ino::ROOT), 2, 1).await.unwrap();
    assert_eq!(found[0].unwrap().size, 3);
}
