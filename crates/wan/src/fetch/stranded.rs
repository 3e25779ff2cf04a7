//! Fetches the versions that are [stranded](Stranded) behind bytes which do not come.
//!
//! Invariant: one site's absent bytes keep no other site's save from arriving, or from being committed.
//!
//! The puller asks only for a file's newest version, and for the one that the primary holds. Say that Oslo saves a drawing,
//! and a vessel saves on top of that, or deletes it for a new revision, and sails with its bytes. Oslo's version is then neither.
//!
//! An earlier version is fetched once a site within reach says that it has that, and lacks what replaces it. The newest come
//! first, a few at a time, since each may make all those before it needless.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use hawser_content::Purpose;
use hawser_model::{Content, Seen, SiteId};
use hawser_tree::Stranded;
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::metered::Terms;
use crate::{Contact, Waiting, Wan};

const PAUSE: Duration = Duration::from_secs(2);
/// How long the awaited version gets to come by itself, if there is no link to its author, and if there is one.
const PATIENCE: Duration = Duration::from_secs(3);
const PATIENCE_IF_LINKED: Duration = Duration::from_secs(60);
/// Asking costs bytes, so one that could not be had is left alone ever longer, up to this, unless the links change.
const LONGEST_REST: Duration = Duration::from_secs(3600);
/// So many versions are asked about in one round.
const MOST_ASKED: usize = 512;
/// A vessel may have replaced any number of its own saves, which most likely never left it. Only the primary asks about
/// those, only about the newest, and soon gives up. Other sites then get from it whatever it has found.
const MOST_UNSPREAD: usize = 1024;
const UNSPREAD_ASKED_FOR: Duration = Duration::from_secs(60);
/// Few enough to leave room for `hawser fetch`.
const AT_ONCE: usize = 4;

/// What has been found out about one stranded version.
#[derive(Clone, Copy)]
struct Search {
    noticed: Instant,
    asked: Option<Instant>,
    /// A site has said that it has it, and it has not been tried since.
    is_offered: bool,
}

impl Search {
    fn is_due(&self, now: Instant, version: &Stranded, contact: &Contact) -> bool {
        let is_linked = contact.connected.contains(&version.awaited.author);
        let patience = if is_linked { PATIENCE_IF_LINKED } else { PATIENCE };
        let Some(asked) = self.asked else { return now - self.noticed >= patience };
        !self.is_offered
            && now - asked >= (asked - self.noticed).clamp(patience, LONGEST_REST)
            && (version.has_spread || asked - self.noticed < UNSPREAD_ASKED_FOR)
    }
}

impl Wan {
    /// For the gateway. Never returns.
    pub(crate) async fn watch_for_stranded(&self) {
        let (mut searches, mut linked) = (HashMap::<Seen, Search>::new(), Vec::new());
        let (mut pause, mut batch) = (PAUSE, AT_ONCE);
        loop {
            tokio::time::sleep(std::mem::replace(&mut pause, PAUSE)).await;
            if self.0.site.view().tree().totals().incoming_files == 0 {
                searches.clear();
                continue;
            }
            let Some(contact) = self.contact().await.filter(|it| !it.connected.is_empty()) else { continue };
            let now = Instant::now();
            let stranded = block_in_place(|| self.worth_seeking(&contact));
            // A million files may be incoming, and looking at them must stay a small part of the work.
            let rest = now.elapsed() * 20;
            let new = Search { noticed: now, asked: None, is_offered: false };
            searches = stranded.iter().map(|it| (it.seen, *searches.get(&it.seen).unwrap_or(&new))).collect();
            if contact.connected.iter().any(|site| !linked.contains(site)) {
                searches.values_mut().filter(|it| it.asked.is_some()).for_each(|it| *it = new);
            }
            linked.clone_from(&contact.connected);

            let due = stranded.iter().filter(|it| searches[&it.seen].is_due(now, it, &contact));
            let due = Vec::from_iter(due.take(MOST_ASKED));
            let offered = self.offered_among(&due, &contact).await;
            for Stranded { seen, .. } in due {
                let search =
                    Search { asked: Some(now), is_offered: offered.contains(seen), ..searches[seen] };
                searches.insert(*seen, search);
            }
            let mut objects = HashSet::new();
            let next =
                stranded.iter().filter(|it| searches[&it.seen].is_offered && objects.insert(it.seen.object));
            let next = Vec::from_iter(next.take(batch).map(|it| (it.seen, it.content)));
            next.iter()
                .for_each(|(seen, _)| _ = searches.entry(*seen).and_modify(|it| it.is_offered = false));
            (pause, batch) = match next.is_empty() {
                true => (PAUSE + rest, AT_ONCE),
                false => (rest, MOST_ASKED.min(2 * batch)),
            };
            let fetch = |(seen, content)| async move {
                if !self.0.site.view().tree().has_shown(seen) {
                    self.land_earlier(seen, content, &watch::Sender::default()).await;
                }
            };
            stream::iter(next).for_each_concurrent(AT_ONCE, fetch).await;
        }
    }

    /// The stranded versions that some site within reach may have, the newest first.
    fn worth_seeking(&self, contact: &Contact) -> Vec<Stranded> {
        let (rows, mut unspread) = (self.0.site.view(), 0..MOST_UNSPREAD);
        let view = rows.tree();
        let is_in_reach = |site| contact.connected.contains(&site) || contact.on_demand.contains(&site);
        let mut stranded = view.stranded(view.is_primary() || is_in_reach(view.primary()));
        stranded.retain(|it| {
            it.has_spread || view.is_primary() && !is_in_reach(it.awaited.author) && unspread.next().is_some()
        });
        stranded
    }

    /// Those of `versions` that a site within reach has and may send. One that also has the awaited version is the puller's to ask.
    async fn offered_among(&self, versions: &[&Stranded], contact: &Contact) -> HashSet<Seen> {
        let authors = versions.iter().map(|it| it.seen.version.origin.site);
        let unlinked = authors.filter(|author| contact.on_demand.contains(author));
        let sites = BTreeSet::<SiteId>::from_iter(contact.connected.iter().copied().chain(unlinked));
        let questions = block_in_place(|| {
            let terms = Terms::new(self.0.meter.standing().borrow().clone(), &self.0.site.view());
            let may_send = |site: SiteId, it: &Stranded| {
                site != it.awaited.author
                    && !terms.standing.is_shut(site)
                    && !terms.waits(it.seen, it.folder, site)
            };
            let at = |site| (site, Vec::from_iter(versions.iter().copied().filter(|it| may_send(site, it))));
            Vec::from_iter(sites.into_iter().map(at).filter(|(_, asked)| !asked.is_empty()))
        });
        let mut answers = Vec::new();
        for (site, asked) in questions {
            answers.push(async move {
                let contents =
                    HashSet::<_>::from_iter(asked.iter().flat_map(|it| [it.content, it.awaited.content]));
                let held = self.held_at(site, contents.into_iter().collect()).await.unwrap_or_default();
                let held = HashSet::<Content>::from_iter(held);
                let is_offered =
                    |it: &&&Stranded| held.contains(&it.content) && !held.contains(&it.awaited.content);
                Vec::from_iter(asked.iter().filter(is_offered).map(|it| it.seen))
            });
        }
        join_all(answers).await.into_iter().flatten().collect()
    }

    /// Fetches and shows a version that the puller passes over, since it is not the newest.
    pub(crate) async fn land_earlier(
        &self,
        seen: Seen,
        content: Content,
        progress: &watch::Sender<Waiting>,
    ) -> Option<()> {
        let _pin = self.recall(content, progress).await.ok()?;
        self.0.site.secure_all(&[content], Purpose::Incoming).await.ok()?;
        self.0.site.land(&[seen]).await.ok()
    }
}
