//! Whether a node that is down may have the last copies of old versions.
//!
//! A site does not record which old versions it ever had. But it had those that were saved here, and the primary has fetched
//! those of retired sites. If one of them is on no node that is up, and no full disk explains that, it may be on the one that is down.

use hawser_content::Store;
use hawser_model::{Content, ObjectId};
use hawser_replica::Frontier;
use hawser_tree::Past;
use hawser_tree::storage::{Rows, Table, Txn};
use serde::{Deserialize, Serialize};

use super::fill::{OBJECTS_PER_PAGE, lacking};
use super::history::Horizon;
use crate::order::{Order, Row};
use crate::{Site, View};

/// Of more, the oldest are forgotten. A removal then asks about versions that are gone already.
const MAX_THINNINGS: usize = 64;

/// What one disk has given up: all that had ended by `at`, and that `horizon` did not keep.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Thinning {
    at: Frontier,
    horizon: Horizon,
}

impl Thinning {
    fn explains(&self, past: &Past) -> bool {
        self.at.covers(past.ended.site, past.ended_at) && !self.horizon.keeps(past)
    }
}

fn thinnings(rows: &dyn Rows) -> Vec<(u64, Thinning)> {
    Row::Thinnings.all(rows)
}

/// Executes [`Order::Thinned`].
pub(crate) fn note_thinning(txn: &mut Txn, new: &Thinning) {
    let earlier = thinnings(txn);
    let surplus = (earlier.len() + 1).saturating_sub(MAX_THINNINGS);
    for (place, (number, old)) in earlier.iter().enumerate() {
        if place < surplus || new.horizon.follows_from(&old.horizon) && new.at.clone().join(&old.at) == new.at
        {
            txn.delete(Table::Host, Row::Thinnings.key().number(*number));
        }
    }
    let number = earlier.last().map_or(0, |(last, _)| last + 1);
    txn.put(Table::Host, Row::Thinnings.key().number(number), new);
}

impl Site {
    /// Tells the site which of the history in `view` this node is giving up.
    pub(super) fn report_thinning(&self, view: &View, horizon: &Horizon) {
        let (site, new) = (self.clone(), Thinning { at: view.log().frontier(), horizon: horizon.clone() });
        let is_same = |(_, old): &(u64, Thinning)| {
            old.at == new.at
                && old.horizon.follows_from(horizon)
                && old.horizon.guarantee.is_like(&horizon.guarantee)
        };
        if !thinnings(view).iter().any(is_same) {
            self.spawn(async move { _ = site.submit(Order::Thinned(Box::new(new))).await });
        }
    }

    /// How many old versions and deleted files may be only on nodes that are down. `None` if one that is up does not say.
    pub(crate) async fn count_history_out_of_reach(&self) -> Option<usize> {
        let (mut after, mut count) = (None, 0);
        loop {
            let view = self.view();
            let (last, lacked) = self.with_store(move |store| page(&view, store, after)).await;
            for contents in lacked.chunks(OBJECTS_PER_PAGE) {
                count += contents.len() - self.on_neighbours(contents).await?.len();
            }
            let Some(last) = last else { return Some(count) };
            after = Some(last);
        }
    }
}

/// The last of the next page of objects, and what this node lacks of the past that its site should have.
fn page(view: &View, store: &Store, after: Option<ObjectId>) -> (Option<ObjectId>, Vec<Content>) {
    let (tree, thinnings, mut last) = (view.tree(), thinnings(view), None);
    let members = tree.members();
    let should_have = |past: &Past| {
        let author = past.saved.site;
        (author == tree.site() || tree.is_primary() && members.iter().all(|it| it.id != author))
            && !thinnings.iter().any(|(_, thinning)| thinning.explains(past))
    };
    let holdings = tree.holdings(after).take(OBJECTS_PER_PAGE).inspect(|holding| last = Some(holding.object));
    let lacked = lacking(store, holdings.flat_map(|it| it.past).filter(should_have).map(|past| past.content));
    (last, lacked)
}
