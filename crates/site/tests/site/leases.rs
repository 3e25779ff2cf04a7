//! Reading under a lease, and what writers wait for.

use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

use futures_util::FutureExt;
use hawser_site::testing::{Group, until};
use hawser_site::{Cache, Change};
use hawser_tree::Event;

use super::*;

/// When the lease that `site` has now ends, at the earliest.
async fn lease_end(site: &Site) -> Instant {
    until("the node has a lease", async || !site.lease_left().is_zero()).await;
    Instant::now() + site.lease_left()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tenant_reads_without_asking_and_is_never_left_behind_while_its_lease_runs() {
    let group = Group::start(3).await;
    let leader = group.leader().await;
    let (node, writer) = ((leader + 1) % 3, group.site(leader));
    let tenant = group.site(node);
    for name in ["first", "again"] {
        until("it reads without asking", async || tenant.fresh().now_or_never().is_some()).await;
        group.deafen(node, true);
        soon(create(&writer, name, Content::EMPTY)).await.unwrap();
        let mut looking = Box::pin(lookup(&tenant, name));
        assert_waits("a read on a node that is behind", &mut looking).await;
        group.deafen(node, false);
        soon(looking).await.unwrap();
    }
}

/// Takes its time, so that a writer which did not wait for it would be caught.
#[derive(Default)]
struct SlowCache(Mutex<Vec<Event>>);

impl Cache for SlowCache {
    fn changed(&self, change: &Change) {
        std::thread::sleep(Duration::from_millis(30));
        if let Change::Applied(applied) = change {
            self.0.lock().unwrap().extend(applied.events.iter().map(|(_, event)| event.clone()));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_returns_only_once_each_cache_has_dropped_what_it_changed_or_has_expired() {
    let group = Group::start(3).await;
    let (writer, tenant, cache) = (group.site(0), group.site(1), Arc::new(SlowCache::default()));
    tenant.attach(Arc::downgrade(&cache) as Weak<dyn Cache>);

    let end = lease_end(&tenant).await;
    create(&writer, "d", Content::EMPTY).await.unwrap();
    assert!(cache.0.lock().unwrap().contains(&Event::Name(at("d"))) || Instant::now() >= end);
}
