//! Making room on a node that is too full to catch up.
//!
//! Its own rows are too old to say what has been deleted. So **it sweeps by one view of a neighbour's, which is confirmed after
//! the sweep has begun**. It keeps what it would keep by that view, and if the neighbour falls silent, everything.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use hawser_content::{Effort, Store};
use hawser_model::{Content, ObjectId, codec};
use hawser_net::{NodeAddr, Service};
use hawser_tree::Past;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::blocking;
use super::guarantee::Protection;
use super::history::shortfall;
use super::last_copies::Expected;
use super::room::{Swept, cannot_reclaim, is_filling};
use super::serve::Give;
use crate::{Site, View, address_of};

const OBJECTS_PER_PAGE: usize = 2048;
const PAGE_DEADLINE: Duration = Duration::from_secs(30);

/// The least rest between two sweeps, and how many times the length of the last.
const REST: Duration = Duration::from_secs(2);
const REST_FACTOR: u32 = 4;

/// Asks for one page of what a site keeps.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Roots {
    /// Random, and the same for all pages.
    listing: u64,
    after: Option<ObjectId>,
    /// History without protection is left out.
    is_tight: bool,
}

/// The last object of the page, if it has any, and the contents.
type Page = (Option<ObjectId>, Vec<Content>);

/// The views that neighbours are reading, and when each last was.
pub(super) type Listings = Mutex<HashMap<u64, (View, Instant)>>;

impl Site {
    /// Runs from the start, since such a node never becomes ready by itself.
    /// One that has lost its rows knows no nodes, and tries the `seeds` in turn.
    pub(crate) async fn make_room_to_catch_up(self, seeds: Vec<NodeAddr>) {
        let mut seeds = seeds.into_iter().cycle();
        loop {
            let has_failed = timeout(PAGE_DEADLINE, self.0.log.write_failed()).await.is_ok();
            self.0.keeper.listings.lock().retain(|_, (_, read_at)| read_at.elapsed() < PAGE_DEADLINE);
            let is_short = has_failed
                && self.content().bucket_state().is_none()
                && self.content().space().is_ok_and(|space| is_filling(&space));
            let neighbour = match self.nodes().as_slice() {
                [] => seeds.next(),
                nodes => nodes
                    .iter()
                    .find(|it| it.applying && it.voter && it.member.id != self.node())
                    .map(address_of),
            };
            if let Some(neighbour) = neighbour.filter(|_| is_short) {
                let began = Instant::now();
                self.renew_loans().await;
                self.compact(Effort::Thorough, self.sweep_by(&neighbour).await, None).await;
                sleep(REST.max(began.elapsed() * REST_FACTOR)).await;
            }
        }
    }

    async fn sweep_by(&self, neighbour: &NodeAddr) -> Swept {
        let ((begin, begun), (send, mut pages)) = (oneshot::channel(), mpsc::channel::<Page>(1));
        let sweep = move |store: &Store| {
            store.sweep(Effort::Thorough, move |keep| {
                _ = begin.send(());
                while let Some((last, contents)) = pages.blocking_recv() {
                    contents.into_iter().for_each(&mut *keep);
                    if last.is_none() {
                        return Ok(());
                    }
                }
                Err(io::Error::other("a neighbour has not said what the site keeps"))
            })
        };
        let list = async move {
            begun.await.ok()?;
            let is_tight = shortfall(&self.content().space().ok()?).is_some();
            let mut roots = Roots { listing: rand::random(), after: None, is_tight };
            loop {
                let page =
                    self.ask::<Page>(neighbour, Service::Content, codec::encode(&Give::Roots(roots)).into());
                let page = timeout(PAGE_DEADLINE, page).await.ok()??;
                roots.after = page.0;
                send.send(page).await.ok()?;
                if roots.after.is_none() {
                    return Some(());
                }
            }
        };
        let started = Instant::now();
        let (waste, _) = tokio::join!(self.with_store(sweep), list);
        Swept { waste: waste.inspect_err(cannot_reclaim).ok(), started }
    }

    /// `None` if the view of the earlier pages is gone.
    pub(super) async fn list_roots(&self, Roots { listing, after, is_tight }: Roots) -> Option<Page> {
        let listings = &self.0.keeper.listings;
        let view = match after {
            None => self.confirmed().await,
            Some(_) => listings.lock().remove(&listing)?.0,
        };
        let (rows, guarantee) = (view.clone(), self.guarantee().await);
        let page = blocking(move || {
            let (site, mut last, mut contents) = (Expected::in_view(&rows), None, Vec::new());
            let may_go = |past: &Past| match guarantee.protection(past) {
                Protection::None if is_tight => true,
                _ => site.has_given_up(past),
            };
            for holding in rows.tree().holdings(after).take(OBJECTS_PER_PAGE) {
                last = Some(holding.object);
                contents.extend(holding.needs.iter().map(|(content, _)| *content));
                contents.extend(holding.past.iter().filter(|past| !may_go(past)).map(|past| past.content));
            }
            (last, contents)
        })
        .await;
        listings.lock().extend(page.0.map(|_| (listing, (view, Instant::now()))));
        Some(page)
    }
}
