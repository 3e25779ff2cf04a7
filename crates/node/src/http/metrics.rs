//! A health check and Prometheus metrics. Callers are unknown, so no path is ever named.

use std::fmt::Write;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use strum::VariantArray;

use crate::access::Caller;
use crate::serve::Starting;
use crate::{AlarmKind, SiteReport};

pub(super) fn routes(node: Starting) -> Router {
    Router::new()
        .route("/health", get(health))
        .route("/ready", get(ready))
        .route("/metrics", get(metrics))
        .with_state(node)
}

/// For monitoring: fails while there is an alarm that needs somebody, and gives the kinds.
async fn health(State(node): State<Starting>) -> (StatusCode, String) {
    let Some(node) = node.get().filter(|node| node.is_serving()) else {
        return (StatusCode::SERVICE_UNAVAILABLE, "starting\n".to_owned());
    };
    let kinds = node.site_report(&Caller::ANYBODY).await.alarms.into_iter().map(|alarm| alarm.kind);
    let lines: String = kinds.filter(|kind| kind.is_unhealthy()).map(|kind| format!("{kind}\n")).collect();
    if lines.is_empty() {
        (StatusCode::OK, "ok\n".to_owned())
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, lines)
    }
}

/// For failing over: one damaged file must not take every node of a site out of service.
async fn ready(State(node): State<Starting>) -> (StatusCode, &'static str) {
    match node.get().filter(|node| node.is_serving()) {
        Some(node) if node.fresh().await.is_ok() => (StatusCode::OK, "ok\n"),
        Some(node) if node.why_unusable().kind == AlarmKind::Behind => {
            (StatusCode::SERVICE_UNAVAILABLE, "behind\n")
        }
        Some(_) => (StatusCode::SERVICE_UNAVAILABLE, "no majority\n"),
        None => (StatusCode::SERVICE_UNAVAILABLE, "starting\n"),
    }
}

async fn metrics(State(node): State<Starting>) -> Result<String, StatusCode> {
    let node = node.get().filter(|node| node.is_serving()).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    Ok(gauges(&node.site_report(&Caller::ANYBODY).await))
}

fn gauges(report: &SiteReport) -> String {
    let mut text = String::new();
    let mut gauge = |name: &str, samples: Vec<(String, u64)>| {
        let _ = writeln!(text, "# TYPE hawser_{name} gauge");
        for (labels, value) in samples {
            let _ = writeln!(text, "hawser_{name}{labels} {value}");
        }
    };
    for (name, value) in [
        ("usable", report.usable.into()),
        ("committed_csn", report.committed_csn),
        ("commits_taken_back", report.commits_taken_back),
        ("tentative_entries", report.tentative_entries),
        ("incoming_bytes", report.incoming_bytes),
        ("outgoing_bytes", report.outgoing_bytes),
        ("nodes_down", report.nodes.iter().filter(|node| node.role == "down").count() as u64),
    ] {
        gauge(name, vec![(String::new(), value)]);
    }
    let raised = |kind| report.alarms.iter().filter(|alarm| alarm.kind == kind).count() as u64;
    let kinds = AlarmKind::VARIANTS.iter();
    gauge("alarms", kinds.map(|&kind| (format!("{{kind=\"{kind}\"}}"), raised(kind))).collect());
    // A value that is not known is left out.
    let known = if report.links_unknown { &[][..] } else { &report.peers };
    let peers = || known.iter().map(|peer| (format!("{{site=\"{}\"}}", peer.site), peer));
    gauge("peer_connected", peers().map(|(labels, peer)| (labels, peer.connected.into())).collect());
    gauge("peer_on_demand", peers().map(|(labels, peer)| (labels, peer.on_demand.into())).collect());
    gauge("peer_out_of_touch", peers().map(|(labels, peer)| (labels, peer.out_of_touch.into())).collect());
    gauge("peer_forked", peers().map(|(labels, peer)| (labels, peer.forked.into())).collect());
    text
}
