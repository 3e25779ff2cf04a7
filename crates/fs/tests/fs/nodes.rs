//! Programs on different nodes of one site.

use std::time::Duration;

use hawser_fs::{Caller, Edit, Errno, FileSystem, HandleId, LockRequest};
use hawser_model::Body;
use hawser_site::testing::{Group, PATIENCE, until};
use hawser_site::{Family, Mode};
use hawser_tree::{Ino, RenameMode};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::support::*;

fn whole(handle: HandleId, family: Family, owner: u64) -> LockRequest {
    LockRequest { handle, family, owner, pid: 1, range: 0..=u64::MAX }
}

#[tokio::test(flavor = "multi_thread")]
async fn other_nodes_see_a_write_once_it_is_closed_and_are_told_to_drop_their_pages() {
    let (_group, [a, b, _]) = site().await;
    let ino = a.put("f", "one").await;
    let pages_kept = || async {
        let opened = b.open(USER, ino, READ).await.unwrap();
        b.finish(opened.handle).await;
        opened.unchanged
    };
    assert_eq!([pages_kept().await, pages_kept().await], [false, true]);

    let writer = a.open_name("f", REWRITE).await;
    a.write(writer, 0, "two").await;
    assert_eq!(b.get("f").await, "one");
    a.close(writer, NOBODY).await.unwrap();
    let (first, second) = (b.open(USER, ino, READ).await.unwrap(), b.open(USER, ino, READ).await.unwrap());
    assert!(!first.unchanged && !second.unchanged, "the first may not have dropped them yet");
    assert_eq!(b.text(second.handle).await, "two");
}

#[tokio::test(flavor = "multi_thread")]
async fn ranges_staged_on_different_nodes_all_take_effect() {
    let (_group, nodes) = site::<3>().await;
    nodes[0].put("f", "......").await;
    let mut closing = JoinSet::new();
    let mut staged = Vec::new();
    for (node, (offset, text)) in nodes.iter().zip([(0, "a"), (2, "b"), (7, "c")]) {
        let handle = node.open_name("f", UPDATE).await;
        node.write(handle, offset, text).await;
        staged.push((node.clone(), handle));
    }
    for (node, handle) in staged {
        closing.spawn(async move { node.finish(handle).await });
    }
    closing.join_all().await;
    assert_eq!(nodes[1].get("f").await, "a.b...\0c");
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_from_all_nodes_arrive_whole_once_and_in_each_writers_order() {
    let (_group, nodes) = site::<3>().await;
    nodes[0].put("log", "").await;
    let mut writers = JoinSet::new();
    for writer in 0..6 {
        let node = nodes[writer % 3].clone();
        writers.spawn(async move {
            for line in 0..20 {
                let handle = node.open_name("log", APPEND).await;
                node.append(handle, &format!("{writer} {line}\n")).await;
                node.finish(handle).await;
            }
        });
    }
    writers.join_all().await;
    let log = nodes[2].get("log").await;
    assert_eq!(log.lines().count(), 120);
    for writer in 0..6 {
        let lines =
            log.lines().filter_map(|line| line.strip_prefix(&format!("{writer} "))?.parse::<u32>().ok());
        assert!(lines.eq(0..20), "{log}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_counter_under_a_lock_loses_no_count_though_nobody_syncs_or_closes() {
    let (_group, nodes) = site::<3>().await;
    for (name, family) in [("posix", Family::Posix), ("flock", Family::Flock)] {
        nodes[0].put(name, "0").await;
        let mut counting = JoinSet::new();
        for node in nodes.clone() {
            counting.spawn(async move {
                let handle = node.open_name(name, UPDATE).await;
                for _ in 0..10 {
                    node.lock(whole(handle, family, 1), Mode::Exclusive, true).await.unwrap();
                    let count: u32 = node.text(handle).await.parse().unwrap();
                    node.write(handle, 0, (count + 1).to_string()).await;
                    node.unlock(whole(handle, family, 1)).await.unwrap();
                }
            });
        }
        counting.join_all().await;
        assert_eq!(nodes[1].get(name).await, "30");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn any_close_ends_a_processs_locks_and_only_the_release_ends_a_handles() {
    const PROCESS: u64 = 5;
    const DESCRIPTION: u64 = 6;
    let (_group, [a, b, _]) = site().await;
    a.put("f", "x").await;
    let (held, other, rival) =
        (a.open_name("f", UPDATE).await, a.open_name("f", READ).await, b.open_name("f", UPDATE).await);
    let contend = async |family| b.lock(whole(rival, family, 9), Mode::Shared, false).await.map(drop);
    a.lock(whole(held, Family::Posix, PROCESS), Mode::Exclusive, false).await.unwrap();
    a.lock(whole(held, Family::Flock, DESCRIPTION), Mode::Exclusive, false).await.unwrap();
    assert_eq!(contend(Family::Posix).await, Err(Errno::AGAIN));
    assert!(b.test_lock(whole(rival, Family::Posix, 9), Mode::Shared).await.unwrap().is_some());

    a.close(other, PROCESS).await.unwrap();
    assert_eq!([contend(Family::Posix).await, contend(Family::Flock).await], [Ok(()), Err(Errno::AGAIN)]);
    a.release(held).await.unwrap();
    assert_eq!(contend(Family::Flock).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn exactly_one_node_creates_a_name() {
    let (_group, nodes) = site::<3>().await;
    let mut creating = JoinSet::new();
    for node in nodes {
        creating.spawn(async move { node.create(USER, Ino::ROOT, b"lock", 0o644, REWRITE).await.err() });
    }
    let failures: Vec<Errno> = creating.join_all().await.into_iter().flatten().collect();
    assert_eq!(failures, [Errno::EXIST; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_race_to_create_a_log_all_get_their_lines_into_it() {
    let (_group, nodes) = site::<3>().await;
    let mut opened = Vec::new();
    for node in &nodes {
        opened.push(node.create_or_open(USER, Ino::ROOT, b"log", 0o644, APPEND).await.unwrap().handle);
    }
    // The creator writes nothing, and closes last.
    for index in [2, 1] {
        nodes[index].append(opened[index], &index.to_string()).await;
        nodes[index].finish(opened[index]).await;
    }
    nodes[0].finish(opened[0]).await;
    assert_eq!(nodes[1].get("log").await, "21");

    let stranger = Caller { uid: 1001, ..USER };
    let refused = nodes[1].create_or_open(stranger, Ino::ROOT, b"log", 0o644, APPEND).await;
    assert_eq!(refused.err(), Some(Errno::STALE), "the kernel must check this one");
}

#[tokio::test(flavor = "multi_thread")]
async fn whoever_loses_the_race_to_create_a_file_opens_it_if_its_own_groups_allow_that() {
    let (_group, [a, b, _]) = site().await;
    // Everybody but a group that this process is not in.
    let owner = Caller { gid: 7_654_321, ..USER };
    a.finish(a.create(owner, Ino::ROOT, b"log", 0o606, APPEND).await.unwrap().handle).await;
    let colleague = Caller { uid: 1001, thread: std::process::id(), ..USER };
    b.create_or_open(colleague, Ino::ROOT, b"log", 0o644, APPEND).await.unwrap();
    let hidden = b.create_or_open(Caller { thread: 0, ..colleague }, Ino::ROOT, b"log", 0o644, APPEND).await;
    assert_eq!(hidden.err(), Some(Errno::STALE));
}

#[tokio::test(flavor = "multi_thread")]
async fn whoever_loses_the_race_to_create_a_file_follows_its_own_link_within_the_directory() {
    let (_group, [a, b, _]) = site().await;
    for (name, target) in [("latest", "log"), ("loop", "loop"), ("far", "old/log"), ("up", "..")] {
        let link = hawser_model::Body::Symlink(target.into());
        a.make(USER, Ino::ROOT, name.as_bytes(), link, 0o777).await.unwrap();
    }
    let open = async |caller, name: &str, access| {
        let opened = b.create_or_open(caller, Ino::ROOT, name.as_bytes(), 0o666, access).await;
        opened.map(|opened| opened.metadata.ino)
    };
    assert_eq!(open(USER, "latest", APPEND).await, Ok(b.stat("log").await.ino));
    assert_eq!(open(USER, "latest", hawser_fs::Access { no_follow: true, ..APPEND }).await, Err(Errno::LOOP));
    assert_eq!(open(USER, "loop", APPEND).await, Err(Errno::LOOP));
    for (caller, name) in [(USER, "far"), (USER, "up"), (Caller { uid: 1001, ..USER }, "latest")] {
        assert_eq!(open(caller, name, APPEND).await, Err(Errno::STALE), "the kernel must follow {name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_save_gets_in_though_another_node_never_stops_saving() {
    let (_group, [quick, slow, _]) = site().await;
    quick.put("f", "").await;
    let (busy, large) = (quick.open_name("f", UPDATE).await, slow.open_name("f", UPDATE).await);
    let mut bytes = vec![0; 12 << 20];
    rand::fill(&mut bytes[..]);
    slow.write(large, 8, &bytes).await;

    let never_stopping = tokio::spawn(async move {
        for count in 0u64.. {
            quick.write(busy, 0, count.to_le_bytes()).await;
            quick.sync(busy).await.unwrap();
        }
    });
    timeout(PATIENCE, slow.sync(large)).await.expect("it is starved").unwrap();
    never_stopping.abort();
    assert!(slow.read(large, 8, bytes.len()).await.unwrap() == bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lock_is_free_once_its_close_has_returned_though_the_release_comes_later() {
    let (_group, [node]) = site().await;
    node.put("f", "").await;
    for family in [Family::Flock, Family::Posix] {
        let (first, second) = (node.open_name("f", READ).await, node.open_name("f", UPDATE).await);
        node.lock(whole(first, family, 1), Mode::Shared, false).await.unwrap();
        node.close(first, NOBODY).await.unwrap();
        // The lock's order reaches the site log first.
        let relock = node.lock(whole(second, family, 2), Mode::Exclusive, false);
        let (locked, released) = tokio::join!(relock, node.release(first));
        assert_eq!((locked.map(drop), released), (Ok(()), Ok(())));
        node.finish(second).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_file_keeps_its_place_though_its_node_was_taken_for_dead() {
    let (group, [a, b, _]) = site().await;
    let dir = a.make(USER, Ino::ROOT, b"removed", Body::Directory, 0o755).await.unwrap().ino;
    let mut handles = Vec::new();
    for (dir, name) in [(Ino::ROOT, "kept"), (Ino::ROOT, "taken"), (dir, "inside")] {
        let handle = a.create(USER, dir, name.as_bytes(), 0o640, UPDATE).await.unwrap().handle;
        a.write(handle, 0, "mine").await;
        handles.push(handle);
    }
    group.site(1).execute(hawser_replica::Command::NodeGone(group.site(0).node())).await.unwrap();
    b.put("taken", "theirs").await;
    b.remove_dir(USER, Ino::ROOT, b"removed").await.unwrap();

    a.close(handles[0], NOBODY).await.unwrap();
    a.write(handles[0], 4, " too").await;
    for handle in handles {
        a.finish(handle).await;
    }
    assert_eq!((b.get("kept").await.as_str(), b.stat("kept").await.mode), ("mine too", 0o640));
    assert_eq!(b.lookup(b.stat("removed").await.ino, b"inside").await.unwrap().size, 4);
    let names = b.names().await;
    assert!(names.len() == 4 && names[3].starts_with("taken (conflict from bergen"), "{names:?}");
    assert_eq!([b.get("taken").await, b.get(&names[3]).await], ["theirs", "mine"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_save_that_was_held_up_replaces_the_bytes_that_neighbours_have_dropped_meanwhile() {
    let mut group = Group::start(3).await;
    let leader = group.leader().await;
    let others: Vec<usize> = group.all().filter(|&node| node != leader).collect();
    let fs = FileSystem::new(group.site(leader));
    let handle = fs.create(USER, Ino::ROOT, b"model", 0o644, REWRITE).await.unwrap().handle;
    let mut bytes = vec![0; 48 << 20];
    rand::RngCore::fill_bytes(&mut rand::rng(), &mut bytes);
    let content = group.site(leader).content().save(&bytes).unwrap().content;
    fs.edit(handle, Edit::Write { offset: 0, data: bytes.into() }, false).await.unwrap();

    others.iter().for_each(|&node| group.deafen(node, true));
    let saving = tokio::spawn(async move { fs.sync(handle).await });
    let holders = |group: &Group| {
        others.iter().filter(|&&node| group.site(node).content().holds(content).unwrap()).count()
    };
    until("the neighbours have the bytes", async || holders(&group) == 2).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    for &node in &others {
        group.stop(node).await;
    }
    for &node in &others {
        std::fs::remove_dir_all(group.dir(node).join("content")).unwrap();
        group.restart(node).await;
    }
    saving.await.unwrap().unwrap();
    assert!(holders(&group) > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sticky_bit_protects_a_file_that_the_callers_kernel_did_not_see() {
    let (_group, [node]) = site().await;
    let [root, bob] = [0, 1001].map(|uid| Caller { uid, ..USER });
    let dir = node.make(root, Ino::ROOT, b"drop", Body::Directory, 0o1777).await.unwrap().ino;
    for (owner, name) in [(USER, b"hers"), (bob, b"bobs")] {
        node.finish(node.create(owner, dir, name, 0o666, REWRITE).await.unwrap().handle).await;
    }
    for (from, to) in [(b"bobs", b"hers"), (b"hers", b"free")] {
        assert_eq!(node.rename(bob, (dir, from), (dir, to), RenameMode::Replace).await, Err(Errno::PERM));
    }
    assert_eq!(node.unlink(bob, dir, b"hers").await, Err(Errno::PERM));
    node.rename(bob, (dir, b"bobs"), (dir, b"free"), RenameMode::Replace).await.unwrap();
    node.unlink(root, dir, b"hers").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_changes_with_the_write_on_its_own_node_and_with_the_save_on_the_others() {
    let (_group, [a, b, _]) = site().await;
    a.put("f", "old").await;
    let handle = a.open_name("f", UPDATE).await;
    a.write(handle, 0, "new").await;
    let written_at = a.stat("f").await.ctime;
    assert_eq!(b.get("f").await, "old");
    let read_at = std::time::SystemTime::now().into();
    a.finish(handle).await;
    assert_eq!(a.stat("f").await.ctime, written_at);
    assert!(b.stat("f").await.ctime >= read_at);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_that_keeps_trying_a_busy_database_is_refused_early_but_only_while_it_is_busy() {
    const PENDING: u64 = 0x4000_0000;
    let (_group, [a, b, _]) = site().await;
    a.put("db", "rows").await;
    let (writer, waiter) = (a.open_name("db", UPDATE).await, b.open_name("db", UPDATE).await);
    let bytes = |handle, range| LockRequest { range, ..whole(handle, Family::Posix, 1) };
    // SQLite's steps from no lock to the write lock. The error says which one was refused.
    let begin_to_write = async |fs: &FileSystem, handle| {
        let pending = bytes(handle, PENDING..=PENDING);
        fs.lock(pending.clone(), Mode::Shared, false).await.map_err(|_| "read")?;
        fs.lock(bytes(handle, PENDING + 2..=PENDING + 511), Mode::Shared, false).await.unwrap();
        fs.unlock(pending).await.unwrap();
        if fs.lock(bytes(handle, PENDING + 1..=PENDING + 1), Mode::Exclusive, false).await.is_err() {
            fs.unlock(whole(handle, Family::Posix, 1)).await.unwrap();
            return Err("write");
        }
        Ok(())
    };
    begin_to_write(&a, writer).await.unwrap();
    let mut refusals = Vec::new();
    for _ in 0..40 {
        refusals.push(begin_to_write(&b, waiter).await.unwrap_err());
    }
    assert!(refusals.starts_with(&["write"; 3]) && refusals.contains(&"read"), "{refusals:?}");
    assert!(refusals.windows(8).all(|tries| tries.contains(&"write")), "a reader gets through: {refusals:?}");

    a.unlock(whole(writer, Family::Posix, 1)).await.unwrap();
    begin_to_write(&b, waiter).await.unwrap();
}
