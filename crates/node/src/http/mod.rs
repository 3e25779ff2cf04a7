//! `--http`: the console and its API for administrators, and a health check and metrics for anybody.

mod api;
mod conflicts;
mod console;
mod credential;
mod health;
mod jobs;
mod listing;
mod metrics;
mod past;
mod port;
mod samples;
mod unfinished;

use std::sync::Arc;

use axum::Router;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::get;
use tokio::net::TcpListener;

use crate::serve::Starting;
pub use console::Console;
use credential::Credential;
use samples::Samples;

macro_rules! asset {
    ($path:literal, $file:literal, $kind:literal) => {
        ($path, concat!($kind, "; charset=utf-8"), include_str!(concat!("../../console/", $file)))
    };
}

/// The console's own files. They say nothing of this fleet, so they need no credential.
const ASSETS: [(&str, &str, &str); 12] = [
    asset!("/", "index.html", "text/html"),
    asset!("/icon.svg", "icon.svg", "image/svg+xml"),
    asset!("/console.css", "console.css", "text/css"),
    asset!("/console.js", "console.js", "text/javascript"),
    asset!("/parts.js", "parts.js", "text/javascript"),
    asset!("/actions.js", "actions.js", "text/javascript"),
    asset!("/fleet.js", "fleet.js", "text/javascript"),
    asset!("/sites.js", "sites.js", "text/javascript"),
    asset!("/jobs.js", "jobs.js", "text/javascript"),
    asset!("/history.js", "history.js", "text/javascript"),
    asset!("/files.js", "files.js", "text/javascript"),
    asset!("/conflicts.js", "conflicts.js", "text/javascript"),
];

/// Even if a name did become markup, it could run nothing and send nothing away.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                      require-trusted-types-for 'script'";

const NOT_FROM_ELSEWHERE: &str = "the console is not encrypted, so it serves only its own machine\n\
                                  hint: use `ssh -L`, or a proxy on that machine that adds TLS\n";

async fn serve(listener: TcpListener, credential: Credential, node: Starting) {
    let samples = Arc::new(Samples::default());
    let routes = ASSETS.into_iter().fold(Router::new(), |routes, (path, kind, text)| {
        routes.route(path, get(([(header::CONTENT_TYPE, kind)], text)))
    });
    let local = routes
        .merge(health::routes(node.clone()))
        .merge(api::routes(credential, node.clone(), samples.clone()))
        .layer(map_response(harden));
    let remote = health::routes(node.clone())
        .fallback(async || (StatusCode::FORBIDDEN, NOT_FROM_ELSEWHERE))
        .layer(map_response(harden));
    let routes = port::Routes { local, remote };
    tokio::join!(port::accept_all(listener, credential, routes), samples.collect(&node));
}

async fn harden(mut response: Response) -> Response {
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
