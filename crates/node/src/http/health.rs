//! The pages for monitoring. Callers are unknown, so no path is ever named.

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;

use crate::AlarmKind;
use crate::access::Caller;
use crate::serve::Starting;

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
    let kinds = node.report_without_counts(&Caller::ANYBODY).await.alarms.into_iter().map(|alarm| alarm.kind);
    let lines: String = kinds.filter(|kind| kind.is_unhealthy()).map(|kind| format!("{kind}\n")).collect();
    if lines.is_empty() {
        (StatusCode::OK, "ok\n".to_owned())
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, lines)
    }
}

/// For failing over: one damaged file must not take every node of a site out of service.
async fn ready(State(node): State<Starting>) -> (StatusCode, String) {
    let why_not = match node.get().filter(|node| node.is_serving()) {
        Some(node) if node.site.log().outdated_by().is_some() => "superseded".to_owned(),
        Some(node) if node.fresh().await.is_ok() => match tokio::task::block_in_place(|| node.own_fault()) {
            Some(fault) => fault.kind.to_string(),
            None => match node.try_vitals().await {
                Ok(()) => return (StatusCode::OK, "ok\n".to_owned()),
                Err(kind) => kind.to_string(),
            },
        },
        Some(node) if node.why_unusable().kind == AlarmKind::Behind => "behind".to_owned(),
        Some(_) => "no majority".to_owned(),
        None => "starting".to_owned(),
    };
    (StatusCode::SERVICE_UNAVAILABLE, why_not + "\n")
}

async fn metrics(State(node): State<Starting>) -> Result<impl IntoResponse, StatusCode> {
    let node = node.get().filter(|node| node.is_serving()).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    // Only numbers are taken from it, and conflicts count wherever they are.
    let report = node.site_report(&Caller::ROOT).await;
    Ok(([(header::CONTENT_TYPE, super::metrics::CONTENT_TYPE)], super::metrics::encode(&report)))
}
