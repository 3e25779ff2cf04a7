//! Attributes that a new file is given before its first save.

use hawser_fs::SetMetadata;
use hawser_site::testing::until;
use hawser_tree::Ino;

use crate::support::*;

async fn chmod(node: &Node, ino: Ino, mode: u16) {
    let set = SetMetadata { mode: Some(mode), ..SetMetadata::default() };
    assert_eq!(node.set_metadata(USER, ino, None, set).await.unwrap().mode, mode);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_has_them_with_the_save_and_soon_without_one() {
    let (_group, [a, b, _]) = site().await;
    let saved = a.create(USER, Ino::ROOT, b"saved", 0o600, REWRITE).await.unwrap();
    chmod(&a, saved.metadata.ino, 0o644).await;
    a.close(saved.handle, NOBODY).await.unwrap();
    assert_eq!(b.stat("saved").await.mode, 0o644);

    let open = a.create(USER, Ino::ROOT, b"open", 0o600, REWRITE).await.unwrap();
    chmod(&a, open.metadata.ino, 0o644).await;
    until("the other node has it", async || b.stat("open").await.mode == 0o644).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_shuts_somebody_out_holds_everywhere_at_once_and_is_not_undone() {
    let (_group, [a, b, _]) = site().await;
    let file = a.create(USER, Ino::ROOT, b"f", 0o644, REWRITE).await.unwrap();
    chmod(&a, file.metadata.ino, 0o666).await;
    chmod(&a, file.metadata.ino, 0o600).await;
    assert_eq!(b.stat("f").await.mode, 0o600);
    a.finish(file.handle).await;
    assert_eq!([a.stat("f").await.mode, b.stat("f").await.mode], [0o600; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_deleted_meanwhile_keeps_them_and_closes_well() {
    let (_group, [a, b, _]) = site().await;
    let file = a.create(USER, Ino::ROOT, b"f", 0o600, UPDATE).await.unwrap();
    a.write(file.handle, 0, "text").await;
    chmod(&a, file.metadata.ino, 0o644).await;
    b.unlink(USER, Ino::ROOT, b"f").await.unwrap();
    a.close(file.handle, NOBODY).await.unwrap();
    assert_eq!(a.metadata(file.metadata.ino).await.unwrap().mode, 0o644);
    assert_eq!((a.text(file.handle).await, b.texts().await), ("text".into(), vec!["text".into()]));
    assert_eq!(b.stat("f").await.mode, 0o644);
}
