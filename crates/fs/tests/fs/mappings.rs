//! Pages that the kernel reads for a mapping, and writes back.

use hawser_fs::{Access, Edit, Errno};

use crate::support::*;

fn page(text: &str) -> Edit {
    Edit::Write { offset: 0, data: text.to_owned().into() }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_that_was_read_before_a_write_past_the_cache_does_not_undo_it() {
    let (_group, [node]) = site().await;
    node.put("f", "......").await;
    let mapped = node.open_name("f", UPDATE).await;
    let (writer, appender) =
        (node.open_name("f", Access { read: false, ..UPDATE }).await, node.open_name("f", APPEND).await);
    node.read_pages(mapped, 0, 4096).await.unwrap();
    node.write(writer, 2, "ww").await;
    node.sync(writer).await.unwrap();
    node.append(appender, "aa").await;
    node.write_back(mapped, page("m....m\0\0")).await.unwrap();
    assert_eq!(node.text(mapped).await, "m.ww.maa");

    node.read_pages(mapped, 0, 4096).await.unwrap();
    node.write_back(mapped, page("m.nw.mna")).await.unwrap();
    assert_eq!(node.text(mapped).await, "m.nw.mna");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_that_is_refused_fails_all_who_may_have_mapped_it_and_no_reader() {
    let (_group, [node]) = site().await;
    node.put("f", "old").await;
    let (first, second) = (node.open_name("f", UPDATE).await, node.open_name("f", UPDATE).await);
    let reader = node.open_name("f", READ).await;
    let too_far = Edit::Write { offset: 1 << 50, data: "new".into() };
    assert_eq!(node.write_back(second, too_far).await, Ok(()), "the kernel would tell the next reader");
    assert_eq!([node.sync(first).await, node.close(second, NOBODY).await], [Err(Errno::FBIG); 2]);
    assert_eq!(node.text(reader).await, "old");
    node.finish(reader).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_that_is_written_back_leaves_what_another_node_has_saved_in_it() {
    let (_group, [a, b, _]) = site().await;
    a.put("f", "......").await;
    let (mapped, other) = (a.open_name("f", UPDATE).await, b.open_name("f", UPDATE).await);
    a.read_pages(mapped, 0, 4096).await.unwrap();
    for (stored, at, expected) in [("m....m", 1, "mb...m"), (".....m", 4, ".b..bm")] {
        a.write_back(mapped, page(stored)).await.unwrap();
        b.write(other, at, "b").await;
        b.sync(other).await.unwrap();
        a.sync(mapped).await.unwrap();
        assert_eq!(b.text(other).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_is_written_back_over_another_nodes_save_leaves_that_as_a_copy() {
    for (earlier, at, texts) in
        [(None, 0, &["mm..", "b..."][..]), (Some("e..."), 0, &["mm..", "b..."]), (Some(".e.e"), 2, &["mmb."])]
    {
        let (_group, [a, b, _]) = site().await;
        a.put("f", "....").await;
        let (mapped, other) = (a.open_name("f", UPDATE).await, b.open_name("f", UPDATE).await);
        a.read_pages(mapped, 0, 4096).await.unwrap();
        if let Some(earlier) = earlier {
            a.write_back(mapped, page(earlier)).await.unwrap();
        }
        b.write(other, at, "b").await;
        b.finish(other).await;
        // Its node knows of that save by the time that it hears of the store.
        a.text(mapped).await;
        a.write_back(mapped, page("mm..")).await.unwrap();
        a.finish(mapped).await;
        assert_eq!(b.texts().await, texts);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn zeros_that_the_kernel_puts_beyond_an_old_end_are_no_store() {
    // Not every kernel does.
    for rest in ["\0\0\0", "new"] {
        let (_group, [a, b, _]) = site().await;
        a.put("f", "...new").await;
        let mapped = a.open_name("f", UPDATE).await;
        a.read_pages(mapped, 0, 4096).await.unwrap();
        a.write_back(mapped, page("m..")).await.unwrap();
        a.write_back(mapped, page(&format!("mm.{rest}"))).await.unwrap();
        a.finish(mapped).await;
        assert_eq!(b.texts().await, ["mm.new"]);
    }
}
