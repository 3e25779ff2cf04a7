//! A truncation cuts what was there when it was called, and is saved only by its own program.

use hawser_fs::{Access, Edit, LockRequest, SetMetadata};
use hawser_replica::Command;
use hawser_site::{Family, Mode};

use crate::support::*;

const NEW_LOG: Access = Access { truncate: true, ..APPEND };

async fn save(node: &Node, access: Access, offset: u64, text: &str) {
    let handle = node.open_name("f", access).await;
    if access.append {
        node.append(handle, text).await
    } else {
        node.write(handle, offset, text).await
    }
    node.finish(handle).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_other_nodes_append_after_it_stay_in_the_file() {
    for (old, mine) in [("old ", "job "), ("", "job "), ("old ", "")] {
        let (_group, [a, b, c]) = site().await;
        a.put("f", old).await;
        let job = a.open_name("f", NEW_LOG).await;
        a.append(job, mine).await;
        save(&b, APPEND, 0, "one ").await;
        save(&c, APPEND, 0, "two").await;
        a.finish(job).await;
        assert_eq!(b.texts().await, [format!("{mine}one two")]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn ranges_that_other_nodes_write_after_it_stay_in_a_copy() {
    let (_group, [a, b, _]) = site().await;
    for (size, cut) in [(0, "a"), (2, "a1")] {
        for name in a.names().await {
            a.unlink(USER, hawser_tree::Ino::ROOT, name.as_bytes()).await.unwrap();
        }
        a.put("f", "012345").await;
        let job = a.open_name("f", UPDATE).await;
        a.edit(job, Edit::Truncate(size), false).await.unwrap();
        a.write(job, 0, "a").await;
        save(&b, UPDATE, 4, "b").await;
        a.finish(job).await;
        assert_eq!(b.texts().await, [cut, "0123b5"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_all_set_a_files_length_cut_nothing() {
    let (_group, [a, b, _]) = site().await;
    a.put("f", "..").await;
    let (first, second) = (a.open_name("f", UPDATE).await, b.open_name("f", UPDATE).await);
    for (node, handle, offset) in [(&a, first, 2), (&b, second, 3)] {
        node.edit(handle, Edit::Truncate(4), false).await.unwrap();
        node.write(handle, offset, offset.to_string()).await;
    }
    b.write(second, 4, "4").await;
    b.finish(second).await;
    a.finish(first).await;
    assert_eq!(b.texts().await, ["..234"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_rewrite_outlives_a_bare_truncation_and_of_two_rewrites_the_last_wins() {
    let (_group, [a, b, _]) = site().await;
    a.put("f", "old").await;
    // The same bytes again are a later save too.
    for text in ["old", "new"] {
        let idle = a.open_name("f", REWRITE).await;
        save(&b, REWRITE, 0, text).await;
        a.finish(idle).await;
        assert_eq!(b.texts().await, [text]);
    }
    let slow = a.open_name("f", REWRITE).await;
    a.write(slow, 0, "a").await;
    save(&b, REWRITE, 0, "bbb").await;
    a.finish(slow).await;
    assert_eq!(b.texts().await, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn so_it_is_with_a_files_maker() {
    let (_group, [a, b, _]) = site().await;
    for (name, text, left) in [("written", "a", "a"), ("bare", "", "bbb")] {
        let maker =
            a.create(USER, hawser_tree::Ino::ROOT, name.as_bytes(), 0o644, REWRITE).await.unwrap().handle;
        a.write(maker, 0, text).await;
        let other = b.open_name(name, REWRITE).await;
        b.write(other, 0, "bbb").await;
        b.finish(other).await;
        a.finish(maker).await;
        assert_eq!(b.get(name).await, left);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_files_maker_wipes_out_nothing_that_another_node_has_saved() {
    for (mine, theirs, left) in [(0, 1, &["abbb"][..]), (0, 0, &["a", "bbb"]), (1, 0, &["bab", "bbb"])] {
        for is_creation_saved in [false, true] {
            let (_group, [a, b, _]) = site().await;
            let maker = a.create(USER, hawser_tree::Ino::ROOT, b"f", 0o644, REWRITE).await.unwrap().handle;
            if is_creation_saved {
                a.sync(maker).await.unwrap();
            }
            let other = b.open_name("f", REWRITE).await;
            a.write(maker, mine, "a").await;
            b.write(other, theirs, "bbb").await;
            b.finish(other).await;
            a.finish(maker).await;
            assert_eq!(b.texts().await, left);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_programs_close_unlock_or_fsync_does_not_make_it_a_version() {
    for way in ["close", "unlock", "fsync"] {
        let (group, [node]) = site().await;
        node.put("f", "whole").await;
        node.open_name("f", REWRITE).await;
        let handle = node.open_name("f", UPDATE).await;
        let lock = LockRequest { handle, family: Family::Flock, owner: 1, pid: 1, range: 0..=u64::MAX };
        match way {
            "close" => node.finish(handle).await,
            "fsync" => node.sync(handle).await.unwrap(),
            _ => {
                node.lock(lock.clone(), Mode::Shared, false).await.unwrap();
                node.unlock(lock).await.unwrap();
            }
        }
        let site = group.site(0);
        site.execute(Command::NodeGone(site.node())).await.unwrap();
        let rows = site.view();
        let file =
            rows.tree().lookup(hawser_tree::Ino::ROOT, &hawser_model::Name::new("f").unwrap()).unwrap();
        assert_eq!(file.body.bytes_apart().map(|content| content.size), Some(5), "after {way}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wider_mode_is_never_shown_on_the_bytes_that_were_overwritten() {
    let (group, [a, b, _]) = site().await;
    let mode = |mode| SetMetadata { mode: Some(mode), ..SetMetadata::default() };
    let ino = a.put("f", "secret").await;
    a.set_metadata(USER, ino, None, mode(0o600)).await.unwrap();
    let writer = a.open_name("f", REWRITE).await;
    a.write(writer, 0, "public").await;
    a.set_metadata(USER, ino, Some(writer), mode(0o644)).await.unwrap();
    assert_eq!((b.stat("f").await.mode, b.get("f").await), (0o644, "public".into()));

    group.site(1).execute(Command::NodeGone(group.site(0).node())).await.unwrap();
    assert_eq!((b.stat("f").await.mode, b.get("f").await), (0o600, "secret".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rename_over_another_file_is_not_taken_for_another_nodes_save() {
    use hawser_tree::{Ino, RenameMode};
    let (_group, [node]) = site().await;
    for (size, left) in [(0, ""), (2, "ne")] {
        node.put(&format!("f{size}"), "old").await;
        node.put("new", "new").await;
        let (handle, name) = (node.open_name("new", UPDATE).await, format!("f{size}"));
        node.edit(handle, Edit::Truncate(size), false).await.unwrap();
        node.rename(USER, (Ino::ROOT, b"new"), (Ino::ROOT, name.as_bytes()), RenameMode::Replace)
            .await
            .unwrap();
        node.finish(handle).await;
        assert_eq!(node.get(&name).await, left);
    }
    assert_eq!(node.names().await, ["f0", "f2"]);
}
