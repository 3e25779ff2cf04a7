//! A node uses a version that it does not hold, while its neighbours reclaim all that they can.

use std::time::Duration;

use hawser_model::Content;
use hawser_site::testing::{Group, PATIENCE, until};
use hawser_tree::Ino;
use tokio::time::{sleep, timeout};

use crate::support::*;

/// Too large to ride in the site log.
fn version(name: &str) -> String {
    name.repeat(200_000)
}

fn content(group: &Group, ino: Ino) -> Content {
    group.site(0).view().tree().stat(ino).unwrap().body.bytes_apart().unwrap()
}

async fn until_reclaimed(group: &Group, content: Content) {
    for node in [0, 2] {
        until("the bytes are reclaimed", async || {
            group.reclaim(node).await;
            !group.site(node).content().holds(content).unwrap()
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_save_and_a_read_that_waited_for_a_version_since_reclaimed_use_the_next() {
    let (group, [a, b, _]) = site().await;
    let (ino, plain) = (a.put("f", "first").await, a.put("g", "first").await);
    let (appender, reader) = (b.open_name("f", APPEND).await, b.open_name("g", READ).await);
    b.append(appender, "line").await;
    group.starve(1, true);
    let save_both = async |name: &str| {
        for file in ["f", "g"] {
            let handle = a.open_name(file, REWRITE).await;
            a.write(handle, 0, version(name)).await;
            a.finish(handle).await;
        }
    };
    save_both("2").await;
    let second = content(&group, ino);
    assert_eq!(second, content(&group, plain));
    b.stat("f").await;

    let calls = async { tokio::join!(b.close(appender, NOBODY), b.text(reader)) };
    let meanwhile = async {
        sleep(Duration::from_millis(200)).await;
        save_both("3").await;
        until_reclaimed(&group, second).await;
        group.starve(1, false);
    };
    let ((closed, read), ()) = timeout(2 * PATIENCE, async { tokio::join!(calls, meanwhile) }).await.unwrap();
    closed.unwrap();
    assert!(read == version("3"));
    assert!(a.get("f").await == version("3") + "line");
    assert_eq!(group.site(1).content().damaged(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn neighbours_keep_a_deleted_file_for_the_node_that_has_it_open() {
    let (group, [a, b, _]) = site().await;
    group.starve(1, true);
    let (open, other) = (a.put("open", &version("1")).await, a.put("other", &version("2")).await);
    let (open, other) = (content(&group, open), content(&group, other));
    group.starve(1, false);
    let reader = b.open_name("open", READ).await;
    group.starve(1, true);
    for name in ["open", "other"] {
        a.unlink(USER, Ino::ROOT, name.as_bytes()).await.unwrap();
    }
    until_reclaimed(&group, other).await;
    group.starve(1, false);
    assert!(b.text(reader).await == version("1"));
    b.finish(reader).await;
    until_reclaimed(&group, open).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn they_keep_it_though_it_was_saved_after_the_open_and_they_have_restarted_since() {
    let (mut group, [a, b, c]) = site().await;
    let ino = a.put("open", "first").await;
    let reader = b.open_name("open", READ).await;
    group.starve(1, true);
    let writer = a.open_name("open", REWRITE).await;
    a.write(writer, 0, version("1")).await;
    a.finish(writer).await;
    let other = a.put("other", &version("2")).await;
    let (open, other) = (content(&group, ino), content(&group, other));
    b.stat("open").await;
    drop((a, c));
    for node in [0, 2] {
        group.restart(node).await;
        group.starve(1, true);
        group.until_it_votes(node).await;
    }
    for name in ["open", "other"] {
        b.unlink(USER, Ino::ROOT, name.as_bytes()).await.unwrap();
    }
    until_reclaimed(&group, other).await;
    group.starve(1, false);
    assert!(b.text(reader).await == version("1"));
    b.finish(reader).await;
    until_reclaimed(&group, open).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_that_was_looked_up_before_its_file_was_reclaimed_is_looked_up_again() {
    let (group, [a, _, _]) = site().await;
    let ino = a.put("f", &version("1")).await;
    let bytes = content(&group, a.stat("f").await.ino);
    a.unlink(USER, Ino::ROOT, b"f").await.unwrap();
    until_reclaimed(&group, bytes).await;
    until("the last node has reclaimed them", async || {
        group.reclaim(1).await;
        !group.site(1).content().holds(bytes).unwrap()
    })
    .await;
    assert_eq!(a.open(USER, ino, READ).await.unwrap_err(), hawser_fs::Errno::STALE);
}
