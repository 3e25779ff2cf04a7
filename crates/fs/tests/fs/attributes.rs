use hawser_fs::{Caller, Edit, Errno, STATE_XATTR, SetMetadata};
use hawser_model::{Body, Time};
use hawser_site::testing::until;
use hawser_tree::Ino;

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_time_and_mode_set_before_the_close_outlast_it() {
    let (_group, [node]) = site().await;
    let opened = node.create(USER, Ino::ROOT, b"f", 0o600, REWRITE).await.unwrap();
    node.write(opened.handle, 0, "copied").await;
    let then = Time::from_parts(1_000_000, 7);
    let set = SetMetadata { mtime: Some(then), mode: Some(0o444), ..SetMetadata::default() };
    assert_eq!(node.set_metadata(USER, opened.metadata.ino, None, set).await.unwrap().size, 6);
    node.finish(opened.handle).await;
    let saved = node.stat("f").await;
    assert_eq!((saved.mtime, saved.mode, saved.size), (then, 0o444, 6));
}

#[tokio::test(flavor = "multi_thread")]
async fn closing_and_sealing_a_file_change_nothing_that_stat_shows() {
    let (group, [node]) = site().await;
    let opened = node.create(USER, Ino::ROOT, b"f", 0o644, REWRITE).await.unwrap();
    node.write(opened.handle, 0, "checked out").await;
    let written = node.stat("f").await;
    node.finish(opened.handle).await;
    until("it is sealed", async || group.site(0).view().tree().drafts().is_empty()).await;
    assert_eq!(node.stat("f").await, written);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_set_group_id_directory_passes_its_group_on() {
    let (_group, [node]) = site().await;
    let owner = Caller { gid: 7, ..USER };
    let dir = node.make(owner, Ino::ROOT, b"d", Body::Directory, 0o2775).await.unwrap().ino;
    let inner = node.make(USER, dir, b"inner", Body::Directory, 0o755).await.unwrap();
    let file = node.create(USER, dir, b"f", 0o644, REWRITE).await.unwrap().metadata;
    assert_eq!([(inner.gid, inner.mode), (file.gid, file.mode)], [(7, 0o2755), (7, 0o644)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_takes_a_programs_privileges_away() {
    let (_group, [node]) = site().await;
    let opened = node.create(USER, Ino::ROOT, b"f", 0o6777, UPDATE).await.unwrap();
    let (ino, capability) = (opened.metadata.ino, b"security.capability");
    node.set_xattr(USER, ino, capability.to_vec(), Some(vec![1]), None).await.unwrap();
    node.edit(opened.handle, Edit::Grow(1), true).await.unwrap();
    assert_eq!(node.stat("f").await.mode, 0o777);
    assert_eq!(node.xattr(ino, capability).await, Err(Errno::NODATA));
}

#[tokio::test(flavor = "multi_thread")]
async fn extended_attributes_are_kept_and_the_state_is_neither_listed_nor_writable() {
    let (_group, [node]) = site().await;
    let ino = node.put("f", "x").await;
    let set =
        |name: &[u8], must_exist| node.set_xattr(USER, ino, name.to_vec(), Some(b"v".to_vec()), must_exist);
    assert_eq!(set(b"user.a", Some(true)).await, Err(Errno::NODATA));
    assert_eq!(set(b"user.a", Some(false)).await, Ok(()));
    assert_eq!(set(b"user.a", Some(false)).await, Err(Errno::EXIST));
    assert_eq!(set(b"trusted.b", None).await, Ok(()));
    assert_eq!(set(b"system.nfs4_acl", None).await, Err(Errno::OPNOTSUPP));
    assert_eq!(set(b"system.posix_acl_access", None).await, Err(Errno::INVAL));
    assert_eq!(set(STATE_XATTR, None).await, Err(Errno::PERM));
    assert_eq!(node.xattr(ino, b"user.a").await.unwrap(), b"v");
    assert_eq!(node.xattr_names(USER, ino).await.unwrap(), b"user.a\0");

    node.write(node.open_name("f", UPDATE).await, 0, "unsaved").await;
    assert_eq!(node.xattr(ino, STATE_XATTR).await.unwrap(), b"tentative");
}
