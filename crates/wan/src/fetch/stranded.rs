//! Fetches a save that lies under a version whose bytes do not come.
//!
//! Invariant: one site's absent bytes keep no other site's save from arriving, or from being committed.
//!
//! The puller asks only for a file's newest version, and for the one that the primary holds. Say that Oslo saves a drawing,
//! and a vessel saves on top of that and sails with its bytes. Oslo's version is then neither.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use hawser_content::Purpose;
use hawser_model::{Content, Seen, SiteId};
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::metered::Terms;
use crate::{Contact, Waiting, Wan};

const PAUSE: Duration = Duration::from_secs(2);
/// How long the newest version gets to come by itself, if there is no link to its author, and if there is one.
const PATIENCE: Duration = Duration::from_secs(3);
const PATIENCE_IF_LINKED: Duration = Duration::from_secs(60);
/// Asking costs bytes, so one that could not be had is left alone ever longer, up to this, unless the links change.
const LONGEST_REST: Duration = Duration::from_secs(3600);
/// Few enough to leave room for `hawser fetch`.
const AT_ONCE: usize = 4;

/// An earlier version that has not landed, and whose author is within reach.
struct Stranded {
    seen: Seen,
    content: Content,
    patience: Duration,
}

impl Wan {
    /// For the gateway. Never returns.
    pub(crate) async fn watch_for_stranded(&self) {
        // When each was first noticed, and when it was last asked for.
        let (mut known, mut linked) = (HashMap::<Seen, (Instant, Instant)>::new(), Vec::new());
        loop {
            tokio::time::sleep(PAUSE).await;
            let totals = self.0.site.view().tree().totals();
            if totals.incoming_files == 0 || totals.unstored_files == 0 {
                known.clear();
                continue;
            }
            let Some(contact) = self.contact().await else { continue };
            let now = Instant::now();
            let mut stranded = block_in_place(|| self.stranded(&contact));
            // A million files may be incoming, and looking at them must stay a small part of the work.
            let rest = now.elapsed() * 20;
            if contact.connected.iter().any(|site| !linked.contains(site)) {
                known.clear();
            }
            linked = contact.connected;
            known = stranded
                .iter()
                .map(|it| (it.seen, known.get(&it.seen).copied().unwrap_or((now, now))))
                .collect();
            stranded.retain(|it| {
                let (noticed, asked) = known[&it.seen];
                now - asked >= (asked - noticed).clamp(it.patience, LONGEST_REST)
            });
            stranded.iter().for_each(|it| _ = known.entry(it.seen).and_modify(|(_, asked)| *asked = now));
            let fetch = |Stranded { seen, content, .. }| async move {
                if !self.0.site.view().tree().is_readable(seen) {
                    self.land_earlier(seen, content, &watch::Sender::default()).await;
                }
            };
            stream::iter(stranded).for_each_concurrent(AT_ONCE, fetch).await;
            tokio::time::sleep(rest).await;
        }
    }

    /// For each incoming version that the primary lacks, the newest earlier one by each other site.
    fn stranded(&self, contact: &Contact) -> Vec<Stranded> {
        let (rows, mut found) = (self.0.site.view(), Vec::new());
        let (view, terms) = (rows.tree(), Terms::new(self.0.meter.standing().borrow().clone(), &rows));
        let is_in_reach =
            |site: SiteId| contact.connected.contains(&site) || contact.on_demand.contains(&site);
        for newest in view.unstored().filter(|it| it.version != it.object.0 && !view.has_landed(*it)) {
            let Some(branch) = view.branch_of(newest).filter(|it| !it.is_missing()) else { continue };
            let patience =
                if contact.connected.contains(&branch.head.by.site) { PATIENCE_IF_LINKED } else { PATIENCE };
            let mut authors = HashSet::from([branch.head.by.site]);
            let earlier = view.earlier_versions(newest).into_iter();
            for (seen, content) in earlier.take_while(|(it, _)| !view.has_landed(*it) && !view.is_stored(*it))
            {
                let author = seen.version.origin.site;
                let is_barred =
                    || terms.standing.is_shut(author) || terms.waits(seen, branch.place.parent, author);
                if authors.insert(author) && is_in_reach(author) && !is_barred() {
                    found.push(Stranded { seen, content, patience });
                }
            }
        }
        found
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
