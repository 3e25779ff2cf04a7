use hawser_fs::HandleId;
use hawser_model::{Body, Special};
use hawser_tree::{Ino, RenameMode};
use tokio::task::JoinSet;

use crate::support::*;

/// The names from `offset` to the end.
async fn names(node: &Node, handle: HandleId, mut offset: u64) -> Vec<String> {
    let mut names = Vec::new();
    loop {
        let listing = node.read_dir(USER, handle, offset).await.unwrap();
        let Some((last, _)) = listing.items().last() else { return names };
        names.extend(listing.items().map(|(_, item)| String::from_utf8(item.name.clone()).unwrap()));
        offset = last;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_is_the_directory_at_one_moment_however_it_changes_meanwhile() {
    let (_group, [node]) = site().await;
    let mut expected: Vec<String> = (0..2500).map(|index| format!("f{index:04}")).collect();
    let mut making = JoinSet::new();
    for (name, node) in expected.iter().cloned().zip(std::iter::repeat(node.clone())) {
        making.spawn(async move {
            node.make(USER, Ino::ROOT, name.as_bytes(), Body::Special(Special::Fifo), 0).await.unwrap()
        });
    }
    making.join_all().await;

    let handle = node.open_dir(Ino::ROOT);
    let mut listed = Vec::new();
    for (_, item) in node.read_dir(USER, handle, 0).await.unwrap().items().take(100) {
        listed.push(String::from_utf8(item.name.clone()).unwrap());
    }
    for (from, to) in [("f0001", "z"), ("f2400", "a")] {
        node.rename(USER, (Ino::ROOT, from.as_bytes()), (Ino::ROOT, to.as_bytes()), RenameMode::Replace)
            .await
            .unwrap();
    }
    listed.extend(names(&node, handle, 100).await);
    listed.sort();
    expected.splice(..0, [".".to_owned(), "..".to_owned()]);
    assert_eq!(listed, expected);
    assert!(names(&node, handle, 0).await.contains(&"z".to_owned()), "rewinding reads it again");
}
