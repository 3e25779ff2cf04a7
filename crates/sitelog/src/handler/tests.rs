use std::sync::OnceLock;

use bytes::Bytes;
use hawser_model::{NodeId, codec};
use tempfile::TempDir;

use super::*;
use crate::store::tests::Rowless;
use crate::types::Vote;
use crate::{Config, Member, Reply, SiteLog, Transport};

/// One end of a pair of nodes.
struct Wire(NodeId, Arc<OnceLock<SiteLog>>);

impl Transport for Wire {
    fn call(&self, _: &Member, request: Bytes) -> Reply {
        let (from, other) = (self.0, self.1.get().cloned());
        Box::pin(async move { Ok(other.ok_or(std::io::ErrorKind::NotFound)?.handle(from, request).await) })
    }
}

async fn ask(log: &SiteLog, from: u64, request: Request) -> Response {
    codec::decode(&log.handle(NodeId(from), codec::encode(&request).into()).await).unwrap()
}

async fn ticket_after_probe(log: &SiteLog, run: u64) -> u64 {
    match ask(log, 3, Request::Probe(Probe { address: "3".into(), run, ..Probe::default() })).await {
        Response::Report { ticket, .. } => ticket,
        _ => panic!("a probe is always answered"),
    }
}

#[tokio::test]
async fn a_campaign_from_before_a_nodes_restart_is_not_heard_after_it() {
    let dir = TempDir::new().unwrap();
    let members = [1, 2].map(|id| Member { id: NodeId(id), address: id.to_string() });
    crate::found(&dir.path().join("1"), &members[0]).unwrap();
    let logs: [Arc<OnceLock<SiteLog>>; 2] = Default::default();
    for (me, other) in [(0, 1), (1, 0)] {
        let config =
            Config::new(dir.path().join(&members[me].address), members[me].clone(), members[..me].into());
        let log = SiteLog::open(config, Rowless, Wire(members[me].id, logs[other].clone())).await.unwrap();
        logs[me].get_or_init(|| log).promote().await.unwrap();
    }
    let voter = logs[0].get().unwrap();
    let canvass =
        |ticket| ask(voter, 4, Request::Vote { request: VoteRequest::new(Vote::new(9, 4), None), ticket });

    let before = ticket_after_probe(voter, 1).await;
    assert_eq!(ticket_after_probe(voter, 1).await, before);
    assert!(matches!(canvass(before).await, Response::Voted { .. }));
    let after = ticket_after_probe(voter, 2).await;
    assert!(matches!(canvass(before).await, Response::Busy));
    assert!(matches!(canvass(after).await, Response::Voted { .. }));
    for log in &logs {
        log.get().unwrap().shutdown().await;
    }
}
