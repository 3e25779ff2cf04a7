//! Sites of one and three nodes, inside this process.

mod bytes;
mod calls;
mod cargo;
mod digests;
mod intake;
mod leases;
mod locks;
mod voters;

use std::time::Duration;

use hawser_model::{Attrs, Body, Content, Name};
use hawser_site::Site;
use hawser_tree::{At, Call, CallError, Ino, Item};

fn at(name: &str) -> At {
    At { dir: Ino::ROOT, name: Name::new(name).unwrap() }
}

fn creation(name: &str, content: Content) -> Call {
    let attrs = Attrs::new(0o644, 0, 0);
    Call::Create { at: at(name), body: Body::File(content), attrs, held_by: None, basis: None }
}

async fn create(site: &Site, name: &str, content: Content) -> Result<Item, CallError> {
    site.call(0, creation(name, content)).await.map(Option::unwrap)
}

async fn lookup(site: &Site, name: &str) -> Result<Item, CallError> {
    site.fresh().await.tree().lookup(Ino::ROOT, &at(name).name)
}

/// A busy machine can only make this pass when it should not, never the reverse.
async fn assert_waits(what: &str, call: impl Future) {
    assert!(tokio::time::timeout(Duration::from_secs(1), call).await.is_err(), "{what} did not wait");
}

async fn soon<T>(call: impl Future<Output = T>) -> T {
    tokio::time::timeout(hawser_site::testing::PATIENCE, call).await.expect("the call is stuck")
}
