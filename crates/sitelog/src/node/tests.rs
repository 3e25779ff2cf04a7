use std::sync::mpsc;
use std::thread;

use bytes::Bytes;
use tempfile::TempDir;

use super::*;
use crate::store::tests::Rowless;
use crate::{Reply, SiteLog, Transport};

struct Nowhere;

impl Transport for Nowhere {
    fn call(&self, _: &Member, _: Bytes) -> Reply {
        Box::pin(std::future::pending())
    }
}

async fn look_while_applying() {
    let (dir, me) = (TempDir::new().unwrap(), Member { id: NodeId(1), address: "1".into() });
    crate::found(dir.path(), &me).unwrap();
    let log = SiteLog::open(Config::new(dir.path(), me, Vec::new()), Rowless, Nowhere).await.unwrap();
    let node = log.node().clone();
    let looker = thread::spawn(move || {
        while node.stopped.borrow().is_none() {
            std::hint::black_box((node.contacts(), node.report(), node.is_alone()));
            node.publish_group();
        }
    });
    for _ in 0..500 {
        log.submit(Bytes::new(), crate::Handling::Ordinary).await.unwrap();
    }
    log.shutdown().await;
    looker.join().unwrap();
}

/// Two borrows of one watch deadlock if a writer comes between them.
#[test]
fn looking_at_a_node_never_deadlocks_with_applying() {
    let (done, finished) = mpsc::channel();
    thread::spawn(move || {
        tokio::runtime::Runtime::new().unwrap().block_on(look_while_applying());
        done.send(()).ok();
    });
    finished.recv_timeout(Duration::from_secs(120)).expect("the node is stuck");
}
