//! Programs whose node was given up for dead, and has come back.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use hawser_fs::{Caller, Edit, Errno, HandleId, LockRequest, SetMetadata};
use hawser_model::Body;
use hawser_site::{Family, Mode};
use hawser_tree::{Ino, RenameMode};

use crate::support::*;

/// A process and its child, in whose names a test can call. Both end when this is dropped.
struct Program {
    _process: Child,
    caller: Caller,
    child: Caller,
}

fn program() -> Program {
    let mut shell = Command::new("sh");
    shell.args(["-c", "sh -c 'echo $$; read line'; true"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut process = shell.spawn().unwrap();
    let child = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let [caller, child] = [process.id(), child.parse().unwrap()].map(|thread| Caller { thread, ..USER });
    Program { _process: process, caller, child }
}

async fn open(node: &Node, caller: Caller, name: &str) -> HandleId {
    node.open(caller, node.stat(name).await.ino, UPDATE).await.unwrap().handle
}

async fn lock(node: &Node, caller: Caller, name: &str, family: Family) -> LockRequest {
    let handle = open(node, caller, name).await;
    let request = LockRequest { handle, family, owner: handle.0, pid: caller.thread, range: 0..=u64::MAX };
    node.lock(request.clone(), Mode::Shared, false).await.unwrap();
    request
}

/// How each kind of change fares.
async fn changes(node: &Node, caller: Caller) -> [Option<Errno>; 6] {
    let (root, file) = (Ino::ROOT, node.stat("f").await.ino);
    let handle = open(node, caller, "f").await;
    let written = node.edit(handle, Edit::Append("!".into()), false).await;
    node.finish(handle).await;
    let chmod = SetMetadata { mode: Some(0o600), ..SetMetadata::default() };
    [
        written.err(),
        node.set_metadata(caller, file, None, chmod).await.err(),
        node.make(caller, root, b"d", Body::Directory, 0o755).await.err(),
        node.rename(caller, (root, b"d"), (root, b"e"), RenameMode::Replace).await.err(),
        node.remove_dir(caller, root, b"e").await.err(),
        node.unlink(caller, root, b"nothing").await.err().filter(|error| *error != Errno::NOENT),
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_lock_stops_its_program_and_its_children_everywhere_and_nobody_else_until_it_is_given_up() {
    let (group, [node]) = site().await;
    node.put("f", "").await;
    let (holder, other) = (program(), program());
    for family in [Family::Posix, Family::Flock] {
        node.put(&format!("{family:?}"), "").await;
        let held = lock(&node, holder.caller, &format!("{family:?}"), family).await;
        assert_eq!(changes(&node, holder.caller).await, [None; 6]);
        group.give_up(0).await;
        assert_eq!(changes(&node, holder.caller).await, [Some(Errno::IO); 6]);
        assert_eq!(changes(&node, holder.child).await, [Some(Errno::IO); 6]);
        assert_eq!(changes(&node, other.caller).await, [None; 6]);

        let handle = open(&node, other.caller, &format!("{family:?}")).await;
        node.write(handle, 0, "by another").await;
        node.finish(handle).await;
        node.unlock(held).await.unwrap();
        assert_eq!(changes(&node, holder.caller).await, [None; 6]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_that_were_staged_under_a_lost_lock_are_not_saved_after_it_is_given_up() {
    let (group, [node]) = site().await;
    node.put("lock", "").await;
    node.put("register", "old").await;
    let (holder, parent) = (program(), program());
    let held = lock(&node, holder.caller, "lock", Family::Posix).await;
    let inherited = open(&node, parent.caller, "register").await;
    node.write_as(holder.caller, inherited);
    node.write(inherited, 0, "new").await;
    group.give_up(0).await;
    node.unlock(held).await.unwrap();
    assert_eq!(node.close(inherited, NOBODY).await, Err(Errno::IO));
    assert_eq!(node.get("register").await, "old");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exclusive_file_is_a_lock_that_is_lost_only_once_its_name_is_taken() {
    let (group, [a, b, _]) = site().await;
    a.put("f", "").await;
    let (loser, keeper) = (program(), program());
    let lost = a.create(loser.caller, Ino::ROOT, b"lost", 0o644, REWRITE).await.unwrap().handle;
    let kept = a.create(keeper.caller, Ino::ROOT, b"kept", 0o644, REWRITE).await.unwrap().handle;
    a.write(kept, 0, "mine").await;
    group.give_up_during(0, b.put("lost", "theirs")).await;
    group.site(0).confirmed().await;

    assert_eq!(changes(&a, loser.caller).await, [Some(Errno::IO); 6]);
    assert_eq!(a.close(lost, NOBODY).await, Err(Errno::IO));
    assert_eq!(a.release(lost).await, Err(Errno::IO));
    assert_eq!(a.unlink(loser.caller, Ino::ROOT, b"lost").await, Err(Errno::IO), "it is another's now");
    assert_eq!(changes(&a, loser.caller).await, [None; 6]);

    assert_eq!(changes(&a, keeper.caller).await, [None; 6]);
    a.finish(kept).await;
    assert_eq!(a.names().await, ["f", "kept", "lost"]);
    assert_eq!([a.get("kept").await, a.get("lost").await], ["mine", "theirs"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lock_that_outlives_its_taker_belongs_to_whoever_opened_its_descriptor() {
    let (group, [node]) = site().await;
    node.put("f", "").await;
    node.put("lock", "").await;
    let (opener, mut taker) = (program(), Command::new("true").spawn().unwrap());
    taker.wait().unwrap();
    let handle = open(&node, opener.caller, "lock").await;
    let request = LockRequest { handle, family: Family::Posix, owner: 7, pid: taker.id(), range: 0..=0 };
    node.lock(request, Mode::Exclusive, false).await.unwrap();
    group.give_up(0).await;
    assert_eq!(changes(&node, opener.caller).await, [Some(Errno::IO); 6]);
}
