//! What the console asks and does. `docs/console.md` lists it.
//!
//! The credential comes in a header that no other site's page can have a browser send. So there are no
//! cookies, and nothing for a cross-site request to ride on.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, Query, Request, State};
use axum::http::{StatusCode, Uri, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use futures_util::{StreamExt, stream};
use hawser_model::{Name, Time, codec};
use hawser_tree::Resolution;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::task::block_in_place;

use super::conflicts::{Page, Search, Side};
use super::jobs::{Jobs, Order};
use super::listing::Listing;
use super::past::Past;
use super::{Credential, Samples};
use crate::access::Caller;
use crate::control::serving;
use crate::restore::CHANGED_SINCE_SHOWN;
use crate::serve::{Node, Starting};
use crate::status::spell;
use crate::{GoBack, Restore, SiteReport, Which};

/// How much of a download is read at a time.
const PIECE_BYTES: usize = 1 << 20;

type Failure = (StatusCode, String);
type Answer<T> = Result<Json<T>, Failure>;

pub(super) fn routes(credential: Credential, node: Starting, samples: Arc<Samples>) -> Router {
    let mut routes = Router::new()
        .route("/api/status", get(status))
        .route("/api/samples", get(async move || Json(samples.recent())))
        .route("/api/sites", get(sites))
        .route("/api/jobs", get(async |jobs: Extension<Arc<Jobs>>| Json(jobs.recent())))
        .route("/api/conflicts/{id}/{side}", get(download))
        .route("/api/conflicts", get(conflicts))
        .route("/api/resolve", post(resolve));
    for (name, handler) in [
        ("files", get(files)),
        ("history", get(history)),
        ("restore", post(restore)),
        ("go-back", post(go_back)),
    ] {
        routes = routes
            .route(&format!("/api/{name}/"), handler.clone())
            .route(&format!("/api/{name}/{{*path}}"), handler);
    }
    routes
        .layer(Extension(Arc::new(Jobs::new(node.clone()))))
        .route_layer(from_fn_with_state(credential, require))
        .with_state(node)
}

async fn require(State(credential): State<Credential>, request: Request, next: Next) -> Response {
    if credential.is_shown_in(request.headers()) {
        return next.run(request).await;
    }
    let challenge = [(header::WWW_AUTHENTICATE, "Bearer")];
    (
        StatusCode::UNAUTHORIZED,
        challenge,
        "That is not this node's credential. It has a new one after each start.",
    )
        .into_response()
}

fn ready(node: &Starting) -> Result<&Arc<Node>, Failure> {
    serving(node).map_err(|reason| (StatusCode::SERVICE_UNAVAILABLE, reason))?;
    Ok(node.get().expect("it is serving"))
}

fn bad_request(reason: impl ToString) -> Failure {
    (StatusCode::BAD_REQUEST, reason.to_string())
}

fn answer<T>(outcome: Result<T, String>) -> Answer<T> {
    outcome.map(Json).map_err(|reason| (StatusCode::CONFLICT, reason))
}

fn name_of(key: &str) -> Result<Name, Failure> {
    Name::new(Vec::from_iter(percent_decode_str(key))).map_err(bad_request)
}

/// What follows `/api/VERB/`. It is read by hand, since a name need not be text.
fn path_of(uri: &Uri) -> Result<Vec<Name>, Failure> {
    names_of(uri.path().split('/').skip(3))
}

fn names_of<'a>(keys: impl Iterator<Item = &'a str>) -> Result<Vec<Name>, Failure> {
    keys.filter(|key| !key.is_empty()).map(name_of).collect()
}

async fn status(State(node): State<Starting>) -> Answer<SiteReport> {
    Ok(Json(ready(&node)?.site_report(&Caller::ROOT).await))
}

async fn files(State(node): State<Starting>, uri: Uri) -> Answer<Listing> {
    let query = uri.query().unwrap_or_default();
    let first = query.strip_prefix("from=");
    let from = Vec::from_iter(percent_decode_str(first.unwrap_or(query)));
    answer(ready(&node)?.listing(&path_of(&uri)?, &from, first.is_some()).await)
}

async fn history(State(node): State<Starting>, uri: Uri) -> Answer<Past> {
    answer(ready(&node)?.past_for_console(&path_of(&uri)?).await)
}

#[derive(Deserialize)]
struct Wanted {
    version: Option<String>,
    /// The versions that the caller has seen as current.
    replaces: Option<Vec<String>>,
}

async fn restore(
    State(node): State<Starting>,
    jobs: Extension<Arc<Jobs>>,
    uri: Uri,
    Json(Wanted { version, replaces }): Json<Wanted>,
) -> Answer<Value> {
    let (node, path) = (ready(&node)?.clone(), path_of(&uri)?);
    let what = match (version, replaces) {
        (Some(id), Some(seen)) => Restore::Over(id, seen),
        (Some(id), None) => Restore::Version(id),
        (None, _) => Restore::Deleted { since: None },
    };
    let order = Order { kind: "restore", subject: spell(&path), request: codec::encode(&(&path, &what)) };
    answer(
        jobs.run(order, async move |progress| node.restore(&Caller::ROOT, &path, &what, &progress).await)
            .await,
    )
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Moment {
    /// Seconds since 1970.
    at: i64,
    /// A user's name or number.
    by: Option<String>,
    site: Option<String>,
    #[serde(default)]
    confirmed: bool,
    plan: Option<String>,
}

async fn go_back(
    State(node): State<Starting>,
    jobs: Extension<Arc<Jobs>>,
    uri: Uri,
    Json(Moment { at, by, site, confirmed, plan }): Json<Moment>,
) -> Answer<Value> {
    let (node, path) = (ready(&node)?.clone(), path_of(&uri)?);
    let by = by.map(|user| block_in_place(|| crate::uid_of(user.trim()))).transpose().map_err(bad_request)?;
    let site = site.map(|site| site.trim().parse()).transpose().map_err(bad_request)?;
    let wish = GoBack { at: Time::from_parts(at, 0), by, site, to: None, confirmed, plan };
    let order = Order { kind: "restore", subject: spell(&path), request: codec::encode(&(&path, &wish)) };
    let work = async move |progress| {
        let report = node.go_back(&Caller::ROOT, &path, &wish, &progress).await?;
        match confirmed && !wish.allows(&report) {
            true => Err(format!("{}: {CHANGED_SINCE_SHOWN}", spell(&path))),
            false => Ok(report),
        }
    };
    answer(match confirmed {
        true => jobs.run(order, work).await,
        false => work(watch::Sender::default()).await.map(|preview| json!(preview)),
    })
}

async fn sites(State(node): State<Starting>) -> Answer<Value> {
    Ok(Json(json!(ready(&node)?.fleet_summaries().await)))
}

async fn conflicts(State(node): State<Starting>, Query(search): Query<Search>) -> Answer<Page> {
    answer(ready(&node)?.search_conflicts(&names_of(search.at.split('/'))?, search).await)
}

async fn download(
    State(node): State<Starting>,
    Path((id, side)): Path<(String, Side)>,
) -> Result<Response, Failure> {
    let node = ready(&node)?.clone();
    let Json(content) = answer(node.conflicting_content(&id, side).await)?;
    let pieces = stream::iter((0..content.size).step_by(PIECE_BYTES)).then(move |offset| {
        let site = node.site.clone();
        async move { site.read(content, offset, PIECE_BYTES).await }
    });
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::CONTENT_LENGTH, content.size.to_string()),
    ];
    Ok((headers, Body::from_stream(pieces)).into_response())
}

#[derive(Deserialize)]
struct Decision {
    id: Option<String>,
    ids: Option<Vec<String>>,
    choice: String,
}

async fn resolve(
    State(node): State<Starting>,
    jobs: Extension<Arc<Jobs>>,
    Json(Decision { id, ids, choice }): Json<Decision>,
) -> Answer<Value> {
    let how = Resolution::ALL.into_iter().find(|how| how.as_str() == choice);
    let (node, how) =
        (ready(&node)?.clone(), how.ok_or(bad_request("that is not a way to settle a conflict"))?);
    answer(match (id, ids) {
        (Some(id), None) => node.resolve(&Caller::ROOT, &Which::Id(id), &how).await.map(|it| json!(it)),
        (None, Some(ids)) => {
            let (subject, request) = (format!("{} conflicts", ids.len()), codec::encode(&(&ids, choice)));
            let work = async move |progress| node.resolve_all(&ids, &how, &progress).await;
            jobs.run(Order { kind: "resolve", subject, request }, work).await
        }
        _ => return Err(bad_request("give either `id` or `ids`")),
    })
}
