//! What the console asks and does. `docs/console.md` lists it.
//!
//! The credential comes in a header that no other site's page can have a browser send. So there are no
//! cookies, and nothing for a cross-site request to ride on.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{StatusCode, Uri, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use hawser_model::Name;
use hawser_tree::Resolution;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

use super::listing::Listing;
use super::restores::Restores;
use super::{Credential, Samples};
use crate::access::Caller;
use crate::control::serving;
use crate::serve::{Node, Starting};
use crate::{ConflictReport, HistoryReport, ResolveReport, RestoreReport, SiteReport, Which};

/// As many as a page can usefully show.
const MAX_CONFLICTS: usize = 100;

type Failure = (StatusCode, String);
type Answer<T> = Result<Json<T>, Failure>;

pub(super) fn routes(credential: Credential, node: Starting, samples: Arc<Samples>) -> Router {
    let mut routes = Router::new()
        .route("/api/status", get(status))
        .route("/api/samples", get(async move || Json(samples.recent())))
        .route("/api/restores", get(async |restores: Extension<Arc<Restores>>| Json(restores.recent())))
        .route("/api/conflicts", get(conflicts))
        .route("/api/resolve", post(resolve));
    for (name, handler) in [("files", get(files)), ("history", get(history)), ("restore", post(restore))] {
        routes = routes
            .route(&format!("/api/{name}/"), handler.clone())
            .route(&format!("/api/{name}/{{*path}}"), handler);
    }
    routes
        .layer(Extension(Arc::new(Restores::default())))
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

fn ready(node: &Starting) -> Result<&Node, Failure> {
    serving(node).map_err(|reason| (StatusCode::SERVICE_UNAVAILABLE, reason))
}

fn answer<T>(outcome: Result<T, String>) -> Answer<T> {
    outcome.map(Json).map_err(|reason| (StatusCode::CONFLICT, reason))
}

fn name_of(key: &str) -> Result<Name, Failure> {
    Name::new(Vec::from_iter(percent_decode_str(key)))
        .map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
}

/// What follows `/api/VERB/`. It is read by hand, since a name need not be text.
fn path_of(uri: &Uri) -> Result<Vec<Name>, Failure> {
    uri.path().split('/').skip(3).filter(|key| !key.is_empty()).map(name_of).collect()
}

async fn status(State(node): State<Starting>) -> Answer<SiteReport> {
    Ok(Json(ready(&node)?.site_report(&Caller::ROOT).await))
}

async fn files(State(node): State<Starting>, uri: Uri) -> Answer<Listing> {
    let from = Vec::from_iter(percent_decode_str(uri.query().unwrap_or_default()));
    answer(ready(&node)?.listing(&path_of(&uri)?, &from).await)
}

async fn history(State(node): State<Starting>, uri: Uri) -> Answer<HistoryReport> {
    answer(ready(&node)?.history(&Caller::ROOT, &path_of(&uri)?).await)
}

#[derive(Deserialize)]
struct Wanted {
    version: Option<String>,
}

async fn restore(
    State(node): State<Starting>,
    restores: Extension<Arc<Restores>>,
    uri: Uri,
    Json(wanted): Json<Wanted>,
) -> Answer<RestoreReport> {
    let node = ready(&node).map(|_| node.get().expect("it is serving").clone())?;
    answer(restores.run(node, path_of(&uri)?, wanted.version).await)
}

#[derive(Serialize)]
struct Conflicts {
    total: usize,
    first: Vec<ConflictReport>,
}

async fn conflicts(State(node): State<Starting>) -> Answer<Conflicts> {
    let all = ready(&node)?.conflicts(&Caller::ROOT, &[]).await;
    answer(
        all.map(|all| Conflicts { total: all.len(), first: all.into_iter().take(MAX_CONFLICTS).collect() }),
    )
}

#[derive(Deserialize)]
struct Decision {
    id: String,
    choice: String,
}

async fn resolve(
    State(node): State<Starting>,
    Json(Decision { id, choice }): Json<Decision>,
) -> Answer<ResolveReport> {
    use Resolution::*;
    let how = [KeepOriginal, KeepCopy, KeepBoth(None), Redo, Dismiss]
        .into_iter()
        .find(|how| how.as_str() == choice);
    let how = how.ok_or((StatusCode::BAD_REQUEST, "that is not a way to settle a conflict".to_owned()))?;
    answer(ready(&node)?.resolve(&Caller::ROOT, &Which::Id(id), &how).await)
}
