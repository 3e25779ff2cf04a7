//! Programs whose open files another site changes.

use std::time::Duration;

use hawser_fs::{Access, Caller, FileSystem};
use hawser_model::FleetChange;
use hawser_replica::{Command, Exchange};
use hawser_site::testing::Group;
use hawser_tree::{Ino, RenameMode};

use crate::support::*;

async fn vessel_of(shore: &Group) -> Group {
    let vessel = shore.start_other("skarv", 1).await;
    let admit = FleetChange::Admit(vessel.credentials().member(Vec::new()));
    shore.site(0).execute(Command::Fleet(admit)).await.unwrap();
    vessel
}

/// Seals the drafts of both sites, and trades logs until each has the other's.
async fn trade(groups: [&Group; 2]) {
    let (now, sites) = (Duration::ZERO, groups.map(|group| group.site(0)));
    let ids = groups.map(|group| group.credentials().site());
    let mut exchanges = groups.map(|group| Exchange::new(group.credentials().signing_key(), now));
    for (from, to) in [(0, 1), (1, 0)] {
        sites[from].execute(Command::Seal).await.unwrap();
        exchanges[from].handle_connected(now, ids[to]);
    }
    let mut busy = true;
    while std::mem::take(&mut busy) {
        for (from, to) in [(0, 1), (1, 0)] {
            let Some(message) = exchanges[from].poll_message(now, &sites[from].view().log(), ids[to]) else {
                continue;
            };
            busy = true;
            let batch = exchanges[to].handle_message(&sites[to].view().log(), ids[from], message).unwrap();
            if let Some(batch) = batch {
                sites[to].execute(Command::ingest(batch)).await.unwrap();
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_nodes_that_bring_back_a_file_at_once_both_keep_their_lines() {
    let (shore, [a, b, _]) = site().await;
    let vessel = vessel_of(&shore).await;
    a.put("log", "").await;
    let (first, second) = (a.open_name("log", APPEND).await, b.open_name("log", APPEND).await);
    trade([&shore, &vessel]).await;
    FileSystem::new(vessel.site(0)).unlink(USER, Ino::ROOT, b"log").await.unwrap();
    trade([&shore, &vessel]).await;
    assert!(b.lookup(Ino::ROOT, b"log").await.is_err());

    a.append(first, "a").await;
    b.append(second, "b").await;
    tokio::try_join!(a.sync(first), b.sync(second)).unwrap();
    let log = a.get("log").await;
    assert!(log == "ab" || log == "ba", "{log}");
}

/// A process makes `f`. Then another file takes that name, `aside` or not, and the process opens it
/// to rewrite it. Another site deletes it before the save.
async fn rewrite_a_newcomer_that_is_deleted(aside: bool) -> (Group, Node) {
    let (shore, [node]) = site().await;
    let vessel = vessel_of(&shore).await;
    let editor = Caller { thread: std::process::id(), ..USER };
    node.finish(node.create(editor, Ino::ROOT, b"f", 0o644, REWRITE).await.unwrap().handle).await;
    match aside {
        true => node.rename(USER, (Ino::ROOT, b"f"), (Ino::ROOT, b"g"), RenameMode::Replace).await.unwrap(),
        false => node.unlink(USER, Ino::ROOT, b"f").await.unwrap(),
    }
    trade([&shore, &vessel]).await;
    let newcomer = node.put("f", "").await;
    let handle = node.open(editor, newcomer, REWRITE).await.unwrap().handle;
    trade([&shore, &vessel]).await;
    FileSystem::new(vessel.site(0)).unlink(USER, Ino::ROOT, b"f").await.unwrap();
    trade([&shore, &vessel]).await;
    node.write(handle, 0, "mine").await;
    node.finish(handle).await;
    assert_eq!(node.get("f").await, "mine");
    (shore, node)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_save_keeps_its_name_though_its_process_remembers_a_file_that_never_reached_the_log() {
    let (_shore, node) = rewrite_a_newcomer_that_is_deleted(false).await;
    assert_eq!(node.names().await, ["f"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_save_does_not_follow_an_earlier_holder_of_its_name() {
    let (_shore, node) = rewrite_a_newcomer_that_is_deleted(true).await;
    assert_eq!(node.get("g").await, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_patch_does_not_replace_its_programs_conflict_copy() {
    let (shore, [office]) = site().await;
    let vessel = vessel_of(&shore).await;
    let (aboard, logger) = (Node::of(&vessel, 0), Caller { thread: std::process::id(), ..USER });
    trade([&shore, &vessel]).await;
    office.put("f", "").await;
    let first = aboard.create(logger, Ino::ROOT, b"f", 0o644, REWRITE).await.unwrap().handle;
    aboard.write(first, 0, "one").await;
    aboard.finish(first).await;
    trade([&shore, &vessel]).await;
    assert_eq!(aboard.texts().await, ["", "one"]);

    let blind = Access { read: false, ..UPDATE };
    let second = aboard.open(logger, aboard.stat("f").await.ino, blind).await.unwrap().handle;
    aboard.write(second, 3, "two").await;
    aboard.finish(second).await;
    let texts = aboard.texts().await;
    assert!(texts[0] == "\0\0\0two" && texts.contains(&"one".into()), "{texts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewrite_replaces_its_programs_conflict_copy_only_if_that_had_the_whole_of_it() {
    for (read, expected) in [(true, &["two", ""][..]), (false, &["two", "", "one"][..])] {
        let (shore, [office]) = site().await;
        let vessel = vessel_of(&shore).await;
        let (aboard, editor) = (Node::of(&vessel, 0), Caller { thread: std::process::id(), ..USER });
        let save = async |access, text| {
            let handle = aboard.open(editor, aboard.stat("f").await.ino, access).await.unwrap().handle;
            aboard.write(handle, 0, text).await;
            aboard.finish(handle).await;
        };
        trade([&shore, &vessel]).await;
        office.put("f", "").await;
        aboard.put("f", "...").await;
        save(Access { read, ..UPDATE }, "one").await;
        trade([&shore, &vessel]).await;
        save(REWRITE, "two").await;
        let mut texts = aboard.texts().await;
        texts[1..].sort();
        assert_eq!(texts, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_program_knows_its_save_though_the_one_before_was_sealed_ahead_of_its_release() {
    let (shore, [office]) = site().await;
    let vessel = vessel_of(&shore).await;
    let (aboard, editor) = (Node::of(&vessel, 0), Caller { thread: std::process::id(), ..USER });
    trade([&shore, &vessel]).await;
    office.put("f", "").await;
    aboard.put("f", "...").await;
    for (access, text) in [(UPDATE, "one"), (REWRITE, "two")] {
        let handle = aboard.open(editor, aboard.stat("f").await.ino, access).await.unwrap().handle;
        aboard.write(handle, 0, text).await;
        aboard.close(handle, NOBODY).await.unwrap();
        vessel.site(0).execute(Command::Seal).await.unwrap();
        aboard.release(handle).await.unwrap();
        trade([&shore, &vessel]).await;
    }
    assert_eq!(aboard.texts().await, ["two", ""]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_attributes_follows_a_file_that_was_replaced_since_its_lookup_unless_its_rights_differ() {
    let (shore, [a]) = site().await;
    let vessel = vessel_of(&shore).await;
    let there = Node::of(&vessel, 0);
    a.put("f", "").await;
    trade([&shore, &vessel]).await;
    let replace_there = async |mode| {
        let new = there.create(USER, Ino::ROOT, b"new", mode, REWRITE).await.unwrap();
        there.finish(new.handle).await;
        there.rename(USER, (Ino::ROOT, b"new"), (Ino::ROOT, b"f"), RenameMode::Replace).await.unwrap();
        trade([&shore, &vessel]).await;
    };
    let mark = async |ino| a.set_xattr(USER, ino, b"user.mark".into(), Some(b"x".into()), None).await;

    let looked_up = a.stat("f").await.ino;
    replace_there(0o644).await;
    replace_there(0o644).await;
    assert_eq!(mark(looked_up).await, Ok(()));
    let latest = a.stat("f").await.ino;
    assert_ne!(latest, looked_up);
    assert_eq!(a.xattr(latest, b"user.mark").await.unwrap(), b"x");

    trade([&shore, &vessel]).await;
    replace_there(0o600).await;
    assert_eq!(mark(latest).await, Err(hawser_fs::Errno::STALE), "the kernel must check this one");
    let root = hawser_fs::Caller { uid: 0, ..USER };
    assert_eq!(
        a.set_xattr(root, latest, b"user.mark".into(), Some(b"y".into()), None).await,
        Err(hawser_fs::Errno::STALE)
    );

    trade([&shore, &vessel]).await;
    let last = a.stat("f").await.ino;
    there.unlink(USER, Ino::ROOT, b"f").await.unwrap();
    trade([&shore, &vessel]).await;
    assert_eq!(mark(last).await, Err(hawser_fs::Errno::NOENT));
}
