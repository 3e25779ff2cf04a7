//! The calls that SQLite makes, one at a time.

use hawser_fs::{Caller, Errno, LockRequest, SetMetadata};
use hawser_site::{Family, Mode};
use hawser_tree::Ino;

use crate::support::*;

const ROOT: Caller = Caller { uid: 0, ..USER };

/// A node that dies in that call leaves the same, but no test can choose the moment.
#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_stays_at_its_site_until_its_journal_has_really_gone() {
    let (group, [node]) = site().await;
    let ino = node.put("plans.db", "draft").await;
    let database = node.open_name("plans.db", UPDATE).await;
    let range = 0x4000_0002..=0x4000_01ff;
    let request = LockRequest { handle: database, family: Family::Posix, owner: 1, pid: 1, range };
    node.lock(request, Mode::Exclusive, false).await.unwrap();
    let journal = node.create(USER, Ino::ROOT, b"plans.db-journal", 0o644, UPDATE).await.unwrap().handle;
    node.write(journal, 0, "draft").await;
    node.sync(journal).await.unwrap();
    node.write(database, 0, "final").await;
    node.sync(database).await.unwrap();
    node.finish(journal).await;
    let is_held = || group.site(0).view().tree().is_held_for_database(ino);

    let sticky = SetMetadata { mode: Some(0o1777), ..SetMetadata::default() };
    node.set_metadata(ROOT, Ino::ROOT, None, sticky).await.unwrap();
    let stranger = Caller { uid: 1001, ..USER };
    assert_eq!(node.unlink(stranger, Ino::ROOT, b"plans.db-journal").await, Err(Errno::PERM));
    assert!(is_held());
    node.unlink(USER, Ino::ROOT, b"plans.db-journal").await.unwrap();
    assert!(!is_held());
}
