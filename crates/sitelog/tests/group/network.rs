//! A network that can be cut in either direction, and can lose, repeat and delay what it carries.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hawser_model::NodeId;
use hawser_sitelog::{Member, Reply, SiteLog, Transport};
use parking_lot::Mutex;
use tokio::runtime::Handle;

#[derive(Default)]
pub struct Network {
    pub running: BTreeMap<u64, (SiteLog, Handle)>,
    /// Nothing gets from the first to the second, and nobody is told.
    pub cuts: BTreeSet<(u64, u64)>,
    /// The first cannot call the second, though it can answer it.
    pub refusals: BTreeSet<(u64, u64)>,
    /// The chance of each kind of mishap.
    pub mishaps: f64,
}

pub struct Port {
    pub network: Arc<Mutex<Network>>,
    pub node: u64,
}

async fn travel(network: &Mutex<Network>, from: u64, to: u64) -> io::Result<()> {
    let mishaps = network.lock().mishaps;
    if rand::random_bool(mishaps) {
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..50))).await;
    }
    if network.lock().cuts.contains(&(from, to)) {
        std::future::pending::<()>().await;
    }
    if rand::random_bool(mishaps) { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(()) }
}

impl Transport for Port {
    fn call(&self, to: &Member, request: Bytes) -> Reply {
        let (network, from, to) = (self.network.clone(), self.node, to.id.0);
        Box::pin(async move {
            travel(&network, from, to).await?;
            if network.lock().refusals.contains(&(from, to)) {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            let (log, runtime) =
                network.lock().running.get(&to).cloned().ok_or(io::ErrorKind::ConnectionRefused)?;
            if rand::random_bool(network.lock().mishaps) {
                let (log, request) = (log.clone(), request.clone());
                runtime.spawn(async move {
                    tokio::time::sleep(Duration::from_millis(rand::random_range(0..1500))).await;
                    log.handle(NodeId(from), request).await
                });
            }
            let reply = runtime.spawn(async move { log.handle(NodeId(from), request).await }).await?;
            travel(&network, to, from).await?;
            Ok(reply)
        })
    }
}
