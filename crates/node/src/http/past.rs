//! A path's history, with all that the console needs to restore what was deleted there.

use std::collections::BTreeMap;

use hawser_model::{Added, Name};
use hawser_tree::{Remains, View};
use serde::Serialize;
use tokio::task::block_in_place;

use super::listing::encode;
use crate::access::Caller;
use crate::history::{Spot, kind_of};
use crate::restore::is_all_back;
use crate::serve::Node;
use crate::who::Who;
use crate::{Deed, HistoryReport};

const MAX_LISTED: usize = 10_000;

/// How many deleted things one page reads to learn which directories are whole again. Those beyond that stay listed.
const MAX_COMPARED: usize = 20_000;

#[derive(Serialize)]
pub(super) struct Past {
    #[serde(flatten)]
    history: HistoryReport,
    restorable: Vec<Restorable>,
    /// Of the current version, as in [`crate::PathReport`].
    #[serde(with = "Added::<7361>")]
    all_committed: Option<bool>,
}

#[derive(Serialize)]
struct Restorable {
    name: String,
    /// Its very bytes, percent-encoded.
    key: String,
    kind: &'static str,
    deleted: Deed,
    /// It is a directory, and something has its name again or still.
    exists: bool,
}

impl Node {
    pub(super) async fn past_for_console(&self, path: &[Name]) -> Result<Past, String> {
        let mut history = self.history(&Caller::ROOT, path).await?;
        let rows = self.fresh().await?;
        let mut restorable = block_in_place(|| restorable(&rows.tree(), path));
        history.complete &= restorable.len() <= MAX_LISTED;
        restorable.truncate(MAX_LISTED);
        let all_committed = match history.versions.iter().any(|it| it.state == "current") {
            true => self.path_report(&Caller::ROOT, path).await.ok().and_then(|it| it.all_committed),
            false => None,
        };
        Ok(Past { history, restorable, all_committed })
    }
}

/// The last holder of each name that a restore would take, and one more than are listed if there are more.
fn restorable(view: &View, path: &[Name]) -> Vec<Restorable> {
    let Some(spot) = Spot::trail(&Caller::ROOT, view, path).ok().and_then(|mut trail| trail.pop()) else {
        return Vec::new();
    };
    let shown = |name: &Name| view.lookup(spot.shown_dir()?.ino, name).ok();
    let mut last = BTreeMap::<Name, Remains>::new();
    for remains in spot.dirs.iter().flat_map(|dir| view.restorable(*dir, None)) {
        let (name, body) = (remains.name(), &remains.branch.head.body);
        let fits = body.is_directory() || shown(name).is_none();
        if fits && last.get(name).is_none_or(|other| other.order() < remains.order()) {
            last.insert(name.clone(), remains);
        }
        if last.len() > MAX_LISTED {
            break;
        }
    }
    let (mut who, mut allowance) = (Who::default(), MAX_COMPARED);
    last.retain(|name, _| {
        let (Some(parent), Some(holder)) = (spot.shown_dir(), shown(name)) else { return true };
        let deleted = spot.dirs.iter().flat_map(|dir| view.restorable(*dir, Some(name))).collect();
        let inner = Spot::new(&Caller::ROOT, view, Some(holder), deleted);
        !is_all_back(&Caller::ROOT, view, parent, &inner, &mut allowance)
    });
    let describe = |(name, remains): (Name, Remains)| Restorable {
        name: name.to_string(),
        key: encode(name.as_bytes()),
        kind: kind_of(&remains.branch.head.body),
        deleted: who.deed(view, remains.by),
        exists: shown(&name).is_some(),
    };
    last.into_iter().map(describe).collect()
}
