//! Whether a node that is down may have the last copies of old versions.
//!
//! A site does not record which old versions it ever had. But it had those that were saved here, and the primary has fetched
//! those of retired sites. If one of them is on no node that is up, and no full disk explains that, it may be on the one that is down.

use hawser_content::Store;
use hawser_model::{Content, ObjectId};
use hawser_replica::Frontier;
use hawser_tree::Past;
use hawser_tree::storage::{Rows, Table, Txn, load};

use super::fill::{OBJECTS_PER_PAGE, lacking};
use super::guarantee::{Guarantee, Protection};
use crate::order::{Order, Row};
use crate::{Site, View};

/// When a disk of this site last gave up some history.
fn thinned(rows: &dyn Rows) -> Frontier {
    load(rows, Table::Host, Row::ThinnedHistory.key()).unwrap_or_default()
}

/// Executes [`Order::ThinnedHistory`].
pub(crate) fn note_thinned(txn: &mut Txn, at: &Frontier) {
    txn.put(Table::Host, Row::ThinnedHistory.key(), &thinned(txn).join(at));
}

impl Site {
    /// Tells the site that this node is giving up some of the history in `view`.
    pub(super) fn report_thinning(&self, view: &View) {
        let (site, at) = (self.clone(), view.log().frontier());
        if at != thinned(view) {
            self.spawn(async move { _ = site.submit(Order::ThinnedHistory(at)).await });
        }
    }

    /// How many old versions and deleted files may be only on nodes that are down. `None` if one that is up does not say.
    pub(crate) async fn count_history_out_of_reach(&self) -> Option<usize> {
        let (guarantee, mut after, mut count) = (self.guarantee().await, None, 0);
        loop {
            let (view, guarantee) = (self.view(), guarantee.clone());
            let (last, lacked) = self.with_store(move |store| page(&view, &guarantee, store, after)).await;
            for contents in lacked.chunks(OBJECTS_PER_PAGE) {
                count += contents.len() - self.on_neighbours(contents).await?.len();
            }
            let Some(last) = last else { return Some(count) };
            after = Some(last);
        }
    }
}

/// The last of the next page of objects, and what this node lacks of the past that its site should have.
fn page(
    view: &View,
    guarantee: &Guarantee,
    store: &Store,
    after: Option<ObjectId>,
) -> (Option<ObjectId>, Vec<Content>) {
    let (tree, thinned, mut last) = (view.tree(), thinned(view), None);
    let members = tree.members();
    let should_have = |past: &Past| {
        let author = past.saved.site;
        (author == tree.site() || tree.is_primary() && members.iter().all(|it| it.id != author))
            && (!thinned.covers(past.ended.site, past.ended_at)
                || guarantee.protection(past) == Protection::Full)
    };
    let holdings = tree.holdings(after).take(OBJECTS_PER_PAGE).inspect(|holding| last = Some(holding.object));
    let lacked = lacking(store, holdings.flat_map(|it| it.past).filter(should_have).map(|past| past.content));
    (last, lacked)
}
