//! Staged writes never cover, without a copy, what another node has saved since they were made.

use hawser_fs::{Access, Edit};

use crate::support::*;

async fn patch(node: &Node, offset: u64, text: &str) {
    let handle = node.open_name("f", UPDATE).await;
    node.write(handle, offset, text).await;
    node.finish(handle).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_save_in_the_same_range_stays_as_a_copy() {
    let write = |offset, text: &'static str| Edit::Write { offset, data: text.into() };
    for (edits, offset, texts) in [
        (vec![write(0, "aaaa")], 1, ["aaaa45", "0b2345"]),
        (vec![Edit::Zero(0..4)], 1, ["\0\0\0\x0045", "0b2345"]),
        (vec![write(6, "aa")], 6, ["012345aa", "012345b"]),
        (vec![write(0, "aaaaaa"), write(2, "cc")], 5, ["aaccaa", "01234b"]),
    ] {
        let (_group, [a, b, _]) = site().await;
        a.put("f", "012345").await;
        let early = a.open_name("f", UPDATE).await;
        for edit in edits {
            a.edit(early, edit, false).await.unwrap();
        }
        patch(&b, offset, "b").await;
        a.finish(early).await;
        assert_eq!(b.texts().await, texts);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn so_do_an_append_and_a_rewrite_although_the_first_program_then_truncates() {
    for (access, texts) in [(APPEND, ["aaaaa", "0123bb"]), (REWRITE, ["aaaaa", "bb"])] {
        let (_group, [a, b, _]) = site().await;
        a.put("f", "0123").await;
        let early = a.open_name("f", UPDATE).await;
        a.write(early, 0, "aaaaaaaa").await;
        let later = b.open_name("f", Access { append: true, ..access }).await;
        b.append(later, "bb").await;
        b.finish(later).await;
        a.edit(early, Edit::Truncate(5), false).await.unwrap();
        a.finish(early).await;
        assert_eq!(b.texts().await, texts);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn other_ranges_equal_bytes_and_writes_that_came_after_the_save_leave_no_copy() {
    let (_group, [a, b, _]) = site().await;
    a.put("f", "012345").await;
    let long = a.open_name("f", UPDATE).await;
    a.write(long, 0, "ab").await;
    patch(&b, 1, "bbbb").await;
    a.write(long, 3, "c").await;
    patch(&b, 0, "d").await;
    a.write(long, 0, "e").await;
    a.finish(long).await;
    assert_eq!(b.texts().await, ["ebbcb5"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn among_scattered_writes_only_a_save_of_their_own_bytes_leaves_a_copy() {
    const MIB: u64 = 1 << 20;
    for (offset, files) in [(9, 1), (MIB - 3, 1), (MIB + 1, 2), (2 * MIB - 2, 2), (2 * MIB + 2, 1)] {
        let (_group, [a, b, _]) = site().await;
        a.put("f", &"0".repeat(3 << 20)).await;
        let solver = a.open_name("f", UPDATE).await;
        a.write(solver, 0, "a").await;
        for at in (4094..3 * MIB - 4096).step_by(4096) {
            a.write(solver, at, "aaaa").await;
        }
        patch(&b, offset, "b").await;
        a.finish(solver).await;
        assert_eq!(b.names().await.len(), files, "at {offset}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_take_turns_at_one_range_leave_no_copy() {
    let (_group, nodes) = site::<3>().await;
    nodes[0].put("f", "00").await;
    let mut handles = Vec::new();
    for node in &nodes {
        handles.push((node, node.open_name("f", UPDATE).await));
    }
    for (turn, (node, handle)) in handles.iter().cycle().take(30).enumerate() {
        node.write(*handle, 0, format!("{turn:02}")).await;
        node.sync(*handle).await.unwrap();
    }
    assert_eq!(nodes[0].texts().await, ["29"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_punch_of_a_terabyte_is_compared_by_its_data() {
    let (_group, [a, b, _]) = site().await;
    a.put("f", "0").await;
    patch(&a, 1 << 40, "1").await;
    let early = a.open_name("f", UPDATE).await;
    a.edit(early, Edit::Zero(0..1 << 40), false).await.unwrap();
    patch(&b, 1 << 39, "b").await;
    a.finish(early).await;
    assert_eq!(b.names().await.len(), 2);
}
