//! Only its own writer finishes a file, and a name neither moves nor goes without the writes that are staged for it.

use std::time::{Duration, Instant};

use hawser_fs::{Edit, HandleId, LockRequest, SetMetadata, UNFINISHED_XATTR};
use hawser_model::NodeId;
use hawser_replica::Command;
use hawser_site::testing::Group;
use hawser_site::{Family, Mode};
use hawser_tree::{Ino, RenameMode};

use crate::support::*;

async fn give_up(group: &Group, node: usize) {
    tell_site(group, node, Command::NodeGone).await
}

async fn tell_site(group: &Group, node: usize, news: fn(NodeId) -> Command) {
    group.site(node).execute(news(group.site(node).node())).await.unwrap();
    for node in group.all() {
        group.site(node).confirmed().await;
    }
}

async fn create(node: &Node, name: &str) -> HandleId {
    node.create(USER, Ino::ROOT, name.as_bytes(), 0o644, REWRITE).await.unwrap().handle
}

async fn rename(node: &Node, from: &str, to: &str, mode: RenameMode) {
    node.rename(USER, (Ino::ROOT, from.as_bytes()), (Ino::ROOT, to.as_bytes()), mode).await.unwrap();
}

async fn is_unfinished(group: &Group, file: Ino) -> bool {
    group.site(0).confirmed().await.stat(file).unwrap().attrs.xattrs.contains_key(UNFINISHED_XATTR)
}

async fn is_held(group: &Group, file: Ino) -> bool {
    group.site(0).confirmed().await.tree().writing(file).is_some()
}

fn byte(handle: HandleId, at: u64) -> LockRequest {
    LockRequest { handle, family: Family::Posix, owner: handle.0, pid: 1, range: at..=at }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_file_takes_its_bytes_to_its_new_name() {
    let (group, [a, b, _]) = site().await;
    for (name, mode) in [("replaced", RenameMode::Replace), ("exchanged", RenameMode::Exchange)] {
        a.put(name, "old").await;
        a.write(create(&a, "temporary").await, 0, "new").await;
        rename(&a, "temporary", name, mode).await;
        assert_eq!(b.get(name).await, "new");
        give_up(&group, 0).await;
        let copy =
            b.names().await.into_iter().find(|it| it.starts_with(&format!("{name} (conflict"))).unwrap();
        assert_eq!([b.get(name).await, b.get(&copy).await], ["old", "new"]);
        assert!(is_unfinished(&group, b.stat(&copy).await.ino).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_that_the_remover_could_not_read_bring_the_file_back() {
    let (_group, [a, b, _]) = site().await;
    a.put("log", "0").await;
    let logger = a.open_name("log", APPEND).await;
    a.append(logger, "1").await;
    b.unlink(USER, Ino::ROOT, b"log").await.unwrap();
    for line in ["2", "3"] {
        a.append(logger, line).await;
        a.sync(logger).await.unwrap();
    }
    assert_eq!(b.texts().await, ["0123"]);

    a.append(logger, "4").await;
    b.put("edited", "edited").await;
    rename(&b, "edited", "log", RenameMode::Replace).await;
    a.finish(logger).await;
    assert_eq!(b.texts().await, ["edited", "01234"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_comes_back_as_a_copy_stays_one() {
    let (_group, [a, b, _]) = site().await;
    a.put("log", "0").await;
    let logger = a.open_name("log", APPEND).await;
    a.append(logger, "1").await;
    b.put("next", "next").await;
    rename(&b, "next", "log", RenameMode::Replace).await;
    for line in ["2", "3"] {
        a.sync(logger).await.unwrap();
        a.append(logger, line).await;
    }
    a.finish(logger).await;
    assert_eq!(b.texts().await, ["next", "0123"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_that_it_could_read_or_that_came_later_go_with_the_file() {
    let (group, [a, b, _]) = site().await;
    a.put("later", "0").await;
    let logger = a.open_name("later", APPEND).await;
    b.unlink(USER, Ino::ROOT, b"later").await.unwrap();
    group.site(0).confirmed().await;
    a.append(logger, "1").await;
    a.finish(logger).await;

    a.put("read", "0").await;
    let logger = a.open_name("read", APPEND).await;
    for remover in [&b, &a] {
        a.append(logger, "1").await;
        remover.stat("read").await;
        remover.unlink(USER, Ino::ROOT, b"read").await.unwrap();
        a.sync(logger).await.unwrap();
    }
    assert_eq!(b.names().await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_else_finishes_a_rewrite_on_any_node() {
    let (group, [a, b, _]) = site().await;
    for (index, other) in [&a, &b].into_iter().enumerate() {
        for way in ["looks", "appends", "patches", "closes"] {
            let name = format!("{way}-{index}");
            let file = a.put(&name, "whole").await;
            a.write(a.open_name(&name, REWRITE).await, 0, "half").await;
            a.save_all().await.unwrap();
            let access = match way {
                "looks" => READ,
                "appends" => APPEND,
                _ => UPDATE,
            };
            let handle = other.open_name(&name, access).await;
            match way {
                "appends" => other.append(handle, "+").await,
                "patches" | "closes" => other.write(handle, 1, "+").await,
                _ => {}
            }
            if way == "closes" { other.close(handle, NOBODY).await } else { other.sync(handle).await }
                .unwrap();
            assert!(is_held(&group, file).await, "{name}");
            give_up(&group, 0).await;
            assert_eq!(b.get(&name).await, "whole", "{name}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewrite_that_others_have_synced_into_is_finished_by_its_own_writer() {
    let (group, [a, b, _]) = site().await;
    let file = a.put("f", "old").await;
    let writer = a.open_name("f", REWRITE).await;
    a.write(writer, 0, "new").await;
    a.save_all().await.unwrap();
    for other in [&a, &b] {
        let logger = other.open_name("f", APPEND).await;
        other.append(logger, "+").await;
        other.sync(logger).await.unwrap();
    }
    a.finish(writer).await;
    assert!(!is_held(&group, file).await);
    assert_eq!(b.texts().await, ["new++"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn half_a_new_file_is_called_unfinished_however_it_was_written() {
    let (group, [a, b, _]) = site().await;
    let (sized, added_to) = (create(&a, "sized").await, create(&a, "added to").await);
    a.edit(sized, Edit::Truncate(8), false).await.unwrap();
    for handle in [sized, added_to] {
        a.write(handle, 0, "half").await;
    }
    a.save_all().await.unwrap();
    let logger = b.open_name("added to", APPEND).await;
    b.append(logger, "+").await;
    b.finish(logger).await;
    give_up(&group, 0).await;
    for (name, handle) in [("sized", sized), ("added to", added_to)] {
        let names = b.names().await;
        let marked = names.iter().find(|it| it.starts_with(name)).unwrap();
        assert!(marked.starts_with(&format!("{name} (unfinished from ")), "{marked}");
        let file = b.stat(marked).await.ino;
        assert!(is_unfinished(&group, file).await, "{name}");
        a.finish(handle).await;
        assert_eq!(b.stat(name).await.ino, file);
        assert!(!is_unfinished(&group, file).await, "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewrite_that_was_set_aside_gets_its_name_though_nothing_is_left_to_write() {
    for (way, text) in [("sync", "new"), ("close", "new"), ("unlock", "new"), ("sync", ""), ("close", "")] {
        let (group, [node]) = site().await;
        node.put("f", "old").await;
        let writer = node.open_name("f", REWRITE).await;
        node.write(writer, 0, text).await;
        node.save_all().await.unwrap();
        tell_site(&group, 0, Command::NodeSilent).await;
        assert_eq!(node.get("f").await, "old");
        tell_site(&group, 0, Command::NodeBack).await;
        match way {
            "sync" => node.sync(writer).await.unwrap(),
            "close" => node.finish(writer).await,
            _ => {
                node.lock(byte(writer, 0), Mode::Exclusive, true).await.unwrap();
                node.unlock(byte(writer, 0)).await.unwrap();
            }
        }
        assert_eq!(node.texts().await, [text], "{way}");
    }
}

/// Begins to rewrite `f`, which has "old".
async fn begin_rewrite(group: &Group, node: &Node, way: &str) -> HandleId {
    node.put("f", "old").await;
    group.site(0).execute(Command::Seal).await.unwrap();
    if way == "created" {
        node.unlink(USER, Ino::ROOT, b"f").await.unwrap();
        return create(node, "f").await;
    }
    let writer = node.open_name("f", REWRITE).await;
    node.write(writer, 0, if way == "emptied" { "" } else { "n" }).await;
    node.save_all().await.unwrap();
    writer
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_by_name_reach_the_rewrite_once_its_node_is_back() {
    for way in ["created", "emptied", "begun"] {
        let (group, [node]) = site().await;
        let writer = begin_rewrite(&group, &node, way).await;
        group.give_up(0).await;
        node.unlink(USER, Ino::ROOT, b"f").await.unwrap();
        node.finish(writer).await;
        assert_eq!(node.names().await, [""; 0], "{way}");

        let writer = begin_rewrite(&group, &node, way).await;
        group.give_up(0).await;
        node.write(writer, 0, "new").await;
        rename(&node, "f", "g", RenameMode::Replace).await;
        group.give_up(0).await;
        rename(&node, "g", "h", RenameMode::Replace).await;
        node.finish(writer).await;
        assert_eq!(node.names().await, ["h"], "{way}");
        assert_eq!(node.get("h").await, "new", "{way}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewrite_that_was_taken_up_again_is_still_unfinished() {
    for way in ["created", "emptied", "begun"] {
        let (group, [node]) = site().await;
        begin_rewrite(&group, &node, way).await;
        group.give_up(0).await;
        node.put("other", "").await;
        assert_ne!(node.get("f").await, "old", "{way}");
        give_up(&group, 0).await;
        assert_eq!(node.get("f").await, "old", "{way}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mode_that_is_set_while_a_rewrite_is_aside_stays_but_gives_it_no_privilege() {
    for way in ["created", "emptied", "begun"] {
        for (set, left, files) in [(0o600, 0o600, 1), (0o4644, 0o644, 2)] {
            let (group, [node]) = site().await;
            let writer = begin_rewrite(&group, &node, way).await;
            tell_site(&group, 0, Command::NodeSilent).await;
            let change = SetMetadata { mode: Some(set), ..SetMetadata::default() };
            node.set_metadata(USER, node.stat("f").await.ino, None, change).await.unwrap();
            tell_site(&group, 0, Command::NodeBack).await;
            node.write(writer, 0, "new").await;
            node.finish(writer).await;
            assert_eq!(node.get("f").await, "new", "{way}");
            assert_eq!((node.stat("f").await.mode, node.names().await.len()), (left, files), "{way}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn edits_under_overlapping_locks_are_finished_however_the_last_lock_goes() {
    let (group, [node]) = site().await;
    for way in ["unlock", "close"] {
        let file = node.put(way, "00").await;
        let [first, second] = [node.open_name(way, UPDATE).await, node.open_name(way, UPDATE).await];
        for (handle, at) in [(first, 0), (second, 1)] {
            node.lock(byte(handle, at), Mode::Exclusive, true).await.unwrap();
            node.write(handle, at, "1").await;
        }
        node.unlock(byte(first, 0)).await.unwrap();
        assert!(is_held(&group, file).await);
        if way == "unlock" {
            node.unlock(byte(second, 1)).await.unwrap();
        } else {
            node.close(second, second.0).await.unwrap();
            node.release(second).await.unwrap();
        }
        assert!(!is_held(&group, file).await, "{way}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_patch_is_finished_by_another_patch_and_not_by_an_append_on_any_node() {
    let (group, [a, b, _]) = site().await;
    for (name, other) in [("near", &a), ("far", &b)] {
        let file = a.put(name, "0000").await;
        a.write(a.open_name(name, UPDATE).await, 1, "a").await;
        a.save_all().await.unwrap();
        let logger = other.open_name(name, APPEND).await;
        for _ in 0..2 {
            other.append(logger, "+").await;
            other.sync(logger).await.unwrap();
            assert!(is_held(&group, file).await, "{name}");
        }
        let clerk = other.open_name(name, UPDATE).await;
        other.write(clerk, 2, "b").await;
        other.sync(clerk).await.unwrap();
        assert!(!is_held(&group, file).await, "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_file_that_is_only_appended_to_is_a_log_however_it_was_opened() {
    let (group, [node]) = site().await;
    node.append(create(&node, "log").await, "line").await;
    node.autosave_as_of(Instant::now() + Duration::from_secs(30)).await;
    assert!(!is_held(&group, node.stat("log").await.ino).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_empty_beginning_of_a_temporary_file_never_takes_a_name() {
    let (group, [a, b, _]) = site().await;
    for way in ["replaces", "exchanges"] {
        let temporary = format!("{way}.tmp");
        a.put(way, "old").await;
        a.put(&temporary, "").await;
        let writer = a.open_name(&temporary, REWRITE).await;
        a.write(writer, 0, "...").await;
        a.write(writer, 0, "new").await;
        let mode = if way == "exchanges" { RenameMode::Exchange } else { RenameMode::Replace };
        rename(&a, &temporary, way, mode).await;
        assert_eq!(b.get(way).await, "new");
        give_up(&group, 0).await;
        assert_eq!(b.get(way).await, "old", "{way}");
    }
}
