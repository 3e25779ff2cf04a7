use std::time::{Duration, Instant};

use hawser_fs::{Edit, Errno, Seek, SetMetadata, UNFINISHED_XATTR};
use hawser_model::{Attrs, Body, Content, Name, Time};
use hawser_site::testing::{Group, until};
use hawser_tree::{At, Call, Ino, RenameMode, Save};
use rand::{RngCore, SeedableRng};

use crate::support::*;

/// Whether other sites are being kept from some file's latest save.
fn holds_back(group: &Group) -> bool {
    group.site(0).view().tree().drafts().iter().any(|draft| !draft.held_saves.is_empty())
}

#[tokio::test(flavor = "multi_thread")]
async fn handles_on_a_node_see_each_others_unsaved_writes() {
    let (_group, [node]) = site().await;
    node.put("f", "0123456789").await;
    let (reader, writer) = (node.open_name("f", READ).await, node.open_name("f", UPDATE).await);
    node.write(writer, 2, "ab").await;
    node.edit(writer, Edit::Truncate(5), false).await.unwrap();
    node.write(writer, 7, "z").await;
    assert_eq!(node.text(reader).await, "01ab4\0\0z");
    assert_eq!(node.stat("f").await.size, 8);
    node.finish(writer).await;
    node.finish(reader).await;
    assert_eq!(node.get("f").await, "01ab4\0\0z");
    assert!(!node.is_busy());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_close_is_held_back_until_the_release_or_an_fsync() {
    let (group, [node]) = site().await;
    node.put("f", "old").await;
    assert!(!holds_back(&group));

    let handle = node.open_name("f", REWRITE).await;
    node.close(handle, NOBODY).await.unwrap();
    assert!(holds_back(&group), "a shell's redirection closes a duplicate before anything is written");
    node.get("f").await;
    assert!(holds_back(&group), "a reader's release is not the writer's");
    node.sync(handle).await.unwrap();
    assert!(!holds_back(&group));

    let idle = node.open_name("f", UPDATE).await;
    node.write(handle, 0, "new").await;
    node.close(handle, NOBODY).await.unwrap();
    assert!(holds_back(&group));
    node.release(handle).await.unwrap();
    assert!(!holds_back(&group), "a handle that wrote nothing holds nothing back");
    node.finish(idle).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_that_no_handle_answers_for_ends_and_one_in_use_does_not() {
    let (group, [node]) = site().await;
    let site = group.site(0);
    let (stray, open) = (node.put("stray", "old").await, node.put("open", "old").await);
    node.close(node.open_name("open", REWRITE).await, NOBODY).await.unwrap();
    let (content, mtime, held_by) = (Content::EMPTY, Time::default(), Some(site.node()));
    let save = Save { held_by, ..Save::new(stray, content, mtime) };
    site.call(0, Call::Save(save)).await.unwrap();

    let at = At { dir: Ino::ROOT, name: Name::new("never saved").unwrap() };
    let (body, attrs) = (Body::File(content), Attrs::new(0o644, 0, 0));
    site.call(0, Call::Create { at, body, attrs, held_by, basis: None }).await.unwrap();

    let held = || site.view().tree().held_by(site.node());
    until("the strays are released", async || held().len() < 2).await;
    assert_eq!(held(), [open]);
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_that_arrive_after_the_last_close_are_saved_at_the_release() {
    let (group, [node]) = site().await;
    node.put("f", "mapped").await;
    let handle = node.open_name("f", UPDATE).await;
    node.close(handle, NOBODY).await.unwrap();
    node.write(handle, 0, "M").await;
    node.release(handle).await.unwrap();
    assert_eq!(node.get("f").await, "Mapped");
    assert!(!holds_back(&group));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_unlinked_or_replaced_lives_on_for_its_handles_alone() {
    let (_group, [node]) = site().await;
    for replace in [false, true] {
        let ino = node.put("f", "old").await;
        let (updater, appender) = (node.open_name("f", UPDATE).await, node.open_name("f", APPEND).await);
        if replace {
            node.put("new", "new").await;
            node.rename(USER, (Ino::ROOT, b"new"), (Ino::ROOT, b"f"), RenameMode::Replace).await.unwrap();
        } else {
            node.unlink(USER, Ino::ROOT, b"f").await.unwrap();
        }
        node.write(updater, 0, "O").await;
        node.sync(updater).await.unwrap();
        node.append(appender, "er").await;
        node.finish(appender).await;
        assert_eq!(node.text(updater).await, "Older");
        assert!(!node.metadata(ino).await.unwrap().linked);
        node.finish(updater).await;
        match replace {
            true => assert_eq!(node.get("f").await, "new"),
            false => assert_eq!(node.lookup(Ino::ROOT, b"f").await, Err(Errno::NOENT)),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_loses_a_race_with_a_rename_gets_the_file_that_it_looked_up() {
    let (_group, [node]) = site().await;
    node.put("f", "old").await;
    node.put("new", "new").await;
    let ino = node.stat("f").await.ino;
    node.rename(USER, (Ino::ROOT, b"new"), (Ino::ROOT, b"f"), RenameMode::Replace).await.unwrap();
    let chmod = SetMetadata { mode: Some(0o600), ..SetMetadata::default() };
    node.set_metadata(USER, ino, None, chmod).await.unwrap();
    assert_eq!(node.stat("f").await.mode, 0o644);
    assert_eq!(node.text(node.open(USER, ino, READ).await.unwrap().handle).await, "old");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_larger_than_its_share_of_memory_is_saved_whole() {
    let (_group, [node]) = site().await;
    let mut bytes = vec![0; 24 << 20];
    rand_chacha::ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut bytes);
    node.put("f", "").await;
    let handle = node.open_name("f", UPDATE).await;
    for (index, block) in bytes.chunks(1 << 20).enumerate().rev() {
        node.write(handle, (index << 20) as u64, block).await;
    }
    assert!(node.read(handle, 0, bytes.len()).await.unwrap() == bytes);
    node.finish(handle).await;
    assert!(node.read(node.open_name("f", READ).await, 0, bytes.len()).await.unwrap() == bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_terabyte_of_holes_is_cheap_and_can_be_skipped() {
    const FAR: u64 = 1 << 40;
    let (_group, [node]) = site().await;
    node.put("f", "start").await;
    let handle = node.open_name("f", UPDATE).await;
    node.write(handle, FAR, "end").await;
    node.allocate(USER, handle, 1..3, true, true).await.unwrap();
    node.sync(handle).await.unwrap();
    assert_eq!(node.read(handle, 0, 6).await.unwrap(), "s\0\0rt\0");
    assert_eq!(node.read(handle, FAR - 1, 100).await.unwrap(), "\0end");
    let hole = node.seek(handle, 0, Seek::Hole).await.unwrap();
    assert!((5..1 << 20).contains(&hole));
    assert!((FAR - (1 << 20)..=FAR).contains(&node.seek(handle, hole, Seek::Data).await.unwrap()));
    assert_eq!(node.seek(handle, FAR + 3, Seek::Data).await, Err(Errno::NXIO));
    assert_eq!(node.edit(handle, Edit::Truncate(u64::MAX), false).await, Err(Errno::FBIG));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_new_file_travels_under_a_marked_name_and_a_rewrite_never() {
    let (group, [node]) = site().await;
    let rewritten = node.put("rewritten", "whole").await;
    let rewriter = node.open_name("rewritten", REWRITE).await;
    let opened = node.create(USER, Ino::ROOT, b"recording", 0o644, REWRITE).await.unwrap();
    let (recording, recorder) = (opened.metadata.ino, opened.handle);
    let is_held = |file| group.site(0).view().tree().writing(file).is_some();
    let marked =
        async || node.names().await.into_iter().find(|name| name.starts_with("recording (unfinished from "));

    for (offset, minutes, travels) in
        [(0, 1, None), (1, 9, None), (2, 11, Some("xxx")), (3, 12, Some("xxxx"))]
    {
        node.write(rewriter, offset, "x").await;
        node.write(recorder, offset, "x").await;
        node.autosave_as_of(Instant::now() + Duration::from_secs(60 * minutes)).await;
        assert_eq!(node.unsaved().await, []);
        assert!(is_held(rewritten) && is_held(recording), "after {minutes} minutes");
        assert_eq!(node.names().await.len(), 2 + travels.iter().len(), "after {minutes} minutes");
        if let Some(text) = travels {
            let name = marked().await.unwrap();
            let file = group.site(0).view().stat(node.stat(&name).await.ino).unwrap();
            assert_eq!(node.get(&name).await, text);
            assert!(file.attrs.xattrs.contains_key(UNFINISHED_XATTR) && !is_held(file.ino));
            assert_eq!(node.xattr_names(USER, file.ino).await.unwrap(), b"");
        }
    }
    node.finish(recorder).await;
    assert_eq!(node.names().await, ["recording", "rewritten"]);
    assert!(!group.site(0).view().stat(recording).unwrap().attrs.xattrs.contains_key(UNFINISHED_XATTR));
}

#[tokio::test(flavor = "multi_thread")]
async fn saving_all_makes_open_files_durable_and_keeps_them_from_other_sites() {
    let (group, [node, other]) = site().await;
    let log = node.put("log", "one ").await;
    node.append(node.open_name("log", APPEND).await, "two").await;
    assert_eq!(node.unsaved().await, [log]);
    node.save_all().await.unwrap();
    assert_eq!((other.get("log").await, node.unsaved().await), ("one two".into(), Vec::new()));
    assert!(group.site(0).view().tree().writing(log).is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_script_whose_children_never_stop_closing_its_output_is_still_rewriting_it() {
    let (group, [node]) = site().await;
    node.put("report", "old").await;
    let script = node.open_name("report", REWRITE).await;
    for offset in 0..8 {
        node.write(script, offset, "x").await;
        node.close(script, NOBODY).await.unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    let site = group.site(0);
    site.execute(hawser_replica::Command::NodeGone(site.node())).await.unwrap();
    assert_eq!((node.get("report").await, node.names().await.len()), ("old".into(), 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_close_is_a_whole_version_unless_the_file_stays_open_after_it() {
    let (group, [node]) = site().await;
    for name in ["script", "closed"] {
        node.put(name, "old").await;
    }
    let (script, closed) = (node.open_name("script", REWRITE).await, node.open_name("closed", REWRITE).await);
    node.close(script, NOBODY).await.unwrap();
    node.write(closed, 0, "new").await;
    node.autosave_as_of(Instant::now() + Duration::from_secs(60)).await;
    node.write(script, 0, "half").await;
    for handle in [script, closed] {
        node.close(handle, NOBODY).await.unwrap();
    }
    let site = group.site(0);
    site.execute(hawser_replica::Command::NodeGone(site.node())).await.unwrap();
    let names = node.names().await;
    assert_eq!(names.len(), 3, "{names:?}");
    assert_eq!(
        [node.get("closed").await, node.get("script").await, node.get(&names[2]).await],
        ["new", "old", "half"]
    );
}
