//! What would go with a node: **it may leave only if a node that stays has a sound copy of all that it has, or may have.**
//!
//! A site does not record which old versions it ever had. But it had those that were saved here, and the primary has fetched
//! those of retired sites. If one of them is on no node that is up, and no full disk explains that, it may be on the one that is down.

use std::collections::HashMap;

use hawser_content::{self as content, Scrutiny, Store};
use hawser_model::{Content, NodeId, ObjectId, SiteId};
use hawser_replica::Frontier;
use hawser_tree::storage::{Key, Rows, Table, Txn};
use hawser_tree::{Need, Past};
use serde::{Deserialize, Serialize};

use super::blocking;
use super::fill::OBJECTS_PER_PAGE;
use super::history::Horizon;
use super::serve::Give;
use crate::order::{Order, Row};
use crate::{Role, Site, View};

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

/// Which old versions some node of the site should have.
pub(super) struct Expected {
    site: SiteId,
    /// At the primary, the sites that have not retired.
    members: Option<Vec<SiteId>>,
    thinnings: Vec<(u64, Thinning)>,
}

impl Expected {
    pub fn in_view(view: &View) -> Self {
        let tree = view.tree();
        let members = tree.is_primary().then(|| tree.members().iter().map(|it| it.id).collect());
        Self { site: tree.site(), members, thinnings: thinnings(view) }
    }

    pub fn should_have(&self, past: &Past) -> bool {
        let author = past.saved.site;
        (author == self.site || self.members.as_ref().is_some_and(|all| !all.contains(&author)))
            && !self.has_given_up(past)
    }

    /// Whether a full disk at this site has let it go.
    pub fn has_given_up(&self, past: &Past) -> bool {
        self.thinnings.iter().any(|(_, thinning)| thinning.explains(past))
    }
}

/// What a content is to the site, least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    /// An old version that it may never have had.
    Unexpected,
    History,
    File,
}

/// How many versions would go with a node.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct OnlyCopies {
    pub files: usize,
    /// Old versions and deleted files.
    pub history: usize,
}

impl Site {
    /// For each of `versions`, whether this site is the one to keep it, and no full disk here has let it go.
    pub async fn should_have(&self, versions: &[Past]) -> Vec<bool> {
        let view = self.fresh().await;
        let expected = blocking(move || Expected::in_view(&view)).await;
        versions.iter().map(|past| expected.should_have(past)).collect()
    }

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

    /// What no node but `leaver` has a sound copy of. `None` if one that is up does not say.
    pub(crate) async fn only_copies_on(&self, leaver: NodeId) -> Option<OnlyCopies> {
        let (mut after, mut count) = (None, OnlyCopies::default());
        loop {
            let read = |view: View, up_to| blocking(move || kept_contents(&view, after, up_to));
            let (last, kept) = read(self.view(), None).await;
            let mut only = self.only_among(leaver, kept).await?;
            // The others may have had no more use for them.
            if !only.is_empty() {
                let (_, later) = read(self.confirmed().await, last).await;
                only.retain(|it| later.iter().any(|kept| kept.content == it.content));
            }
            let files = only.iter().filter(|it| it.worth == Worth::File).count();
            count = OnlyCopies { files: count.files + files, history: count.history + only.len() - files };
            let Some(last) = last else { return Some(count) };
            after = Some(last);
        }
    }

    async fn only_among(&self, leaver: NodeId, kept: Vec<Kept>) -> Option<Vec<Kept>> {
        let contents = |kept: &[Kept]| Vec::from_iter(kept.iter().map(|it| it.content));
        let (all, is_leaving) = (contents(&kept), leaver == self.node());
        let here = self.with_store(move |store| sound_among(store, &all)).await.ok()?;
        let doubtful = Vec::from_iter(
            kept.into_iter().zip(here).filter_map(|(it, has)| (has == is_leaving).then_some(it)),
        );
        let mut only = Vec::new();
        for doubtful in doubtful.chunks(OBJECTS_PER_PAGE) {
            let mut nodes = self.nodes();
            let mut replies: Vec<Vec<bool>> =
                self.ask_all_of(nodes.clone(), &Give::Sound(contents(doubtful))).await?;
            nodes.retain(|node| node.role != Role::Down && node.member.id != self.node());
            let leavers = nodes.iter().position(|node| node.member.id == leaver).map(|at| replies.remove(at));
            for (number, it) in doubtful.iter().enumerate() {
                let has = |reply: &Vec<bool>| reply.get(number) == Some(&true);
                let may_have = leavers.as_ref().map_or(is_leaving || it.worth > Worth::Unexpected, has);
                only.extend((may_have && !replies.iter().any(has)).then_some(*it));
            }
        }
        Some(only)
    }
}

#[derive(Clone, Copy)]
struct Kept {
    content: Content,
    worth: Worth,
}

/// The last of the objects after `after`, and all of their bytes that are kept. Without `up_to` it takes one page.
fn kept_contents(
    view: &View,
    after: Option<ObjectId>,
    up_to: Option<ObjectId>,
) -> (Option<ObjectId>, Vec<Kept>) {
    let (tree, site, mut last, mut worths) = (view.tree(), Expected::in_view(view), None, HashMap::new());
    for (number, holding) in tree.holdings(after).enumerate() {
        let is_beyond = |last| Key::of(holding.object).as_ref() > Key::of(last).as_ref();
        if up_to.map_or(number == OBJECTS_PER_PAGE, is_beyond) {
            break;
        }
        last = Some(holding.object);
        let needs = holding.needs.iter().filter_map(|&(content, need)| match need {
            Need::Shown => Some((content, Worth::File)),
            Need::Wanted => None,
            _ => Some((content, Worth::Unexpected)),
        });
        let past = holding
            .past
            .iter()
            .map(|it| (it.content, if site.should_have(it) { Worth::History } else { Worth::Unexpected }));
        for (content, worth) in needs.chain(past) {
            worths.entry(content).and_modify(|most| *most = worth.max(*most)).or_insert(worth);
        }
    }
    (last, worths.into_iter().map(|(content, worth)| Kept { content, worth }).collect())
}

pub(super) fn sound_among(store: &Store, contents: &[Content]) -> content::Result<Vec<bool>> {
    contents.iter().map(|&content| store.prove(content, Scrutiny::Known).verdict()).collect()
}
