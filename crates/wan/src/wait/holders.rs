//! The part of a wait that goes by who holds some bytes, and not by who saved them.
//!
//! After a wait, a site may be switched off for good. So it must not be left with the only copy of anything: a file that
//! it was passing on, a version that the fleet takes for missing, a save at one of two copies of the primary, or the
//! history that it kept as the primary.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use hawser_content::Purpose;
use hawser_model::{Content, Member, Seen, SiteId, SiteName};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::mark::Topic;
use super::{Goal, Waiting};
use crate::{HistoryError, Wan};

const VERSIONS_PER_QUESTION: usize = 4096;
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A site may lose what it has said that it holds, or be retired.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(20);

type Versions = Vec<(Seen, Content)>;

impl Wan {
    /// Waits for the missing versions that any of `sites` holds, and for what those that are `named` hold of other sites' saves.
    pub(super) async fn await_holdings(
        &self,
        sites: &BTreeSet<SiteId>,
        named: &BTreeSet<&SiteName>,
        goal: Goal,
        progress: &watch::Sender<Waiting>,
    ) {
        let (members, primary) = (self.0.site.view().tree().members(), self.0.site.view().tree().primary());
        let mut missing =
            block_in_place(|| Versions::from_iter(self.0.site.view().tree().missing_versions()));
        let files = BTreeSet::from_iter(missing.iter().map(|(seen, _)| seen.object));
        if goal == Goal::Readable {
            // A stand-in comes only by way of the primary, which may be away.
            let sought = |it: &Seen| self.0.site.view().tree().sought_of(it.object);
            block_in_place(|| missing.retain(|(seen, _)| sought(seen).iter().any(|want| want.seen == *seen)));
        }
        let at = async |site: &Member| {
            let relays = goal == Goal::Committed && named.contains(&site.name) && site.id != primary;
            let mut due = if relays { block_in_place(|| self.unstored_but_of(sites)) } else { Vec::new() };
            due.extend(&missing);
            while !due.is_empty() {
                progress.send_replace(Waiting::Answers(vec![site.name.clone()]));
                due = tokio::select! {
                    held = self.shown_whole_at(site.id, &due) => held,
                    () = self.retirement_of(site.id) => return,
                };
                if timeout(ASK_AGAIN_AFTER, self.await_arrival(&due, goal, progress)).await.is_ok() {
                    return;
                }
            }
        };
        join_all(members.iter().filter(|member| sites.contains(&member.id)).map(at)).await;
        let stand_ins = block_in_place(|| {
            let rows = self.0.site.view();
            let wants = files.iter().flat_map(|file| rows.tree().wants_of(*file));
            Vec::from_iter(wants.filter(|it| it.stored && sites.contains(&primary)).map(|want| want.seen))
        });
        self.await_versions(stand_ins, Vec::new(), |view, seen| view.is_missing(seen), progress).await;
    }

    /// At the primary, fetches the history of each of the `named` that has held the office. That reads through the whole
    /// tree, so a node does it once in a tenure. What cannot be stored here is left, and `site retire` refuses to lose it.
    pub(super) async fn inherit_history(
        &self,
        named: &BTreeSet<&SiteName>,
        progress: &watch::Sender<Waiting>,
    ) {
        let (forerunners, tenure) = block_in_place(|| {
            let rows = self.0.site.view();
            let view = rows.tree();
            let is_due = |it: &Member| {
                view.is_primary()
                    && it.id != view.site()
                    && view.has_authority(it.id)
                    && named.contains(&it.name)
            };
            (Vec::from_iter(view.members().into_iter().filter(is_due)), view.regime().tenure)
        });
        for Member { id, .. } in forerunners {
            while !self.0.inherited.lock().contains(&(id, tenure))
                && !self.0.site.view().tree().is_retired(id)
            {
                match self.fetch_history_of(id, progress).await {
                    Ok(()) => self.0.inherited.lock().push((id, tenure)),
                    Err(HistoryError::Away | HistoryError::Interrupted) => {}
                    Err(HistoryError::Recall(_)) => break,
                }
            }
        }
    }

    /// The versions that the primary lacks, other than those of `authors`.
    fn unstored_but_of(&self, authors: &BTreeSet<SiteId>) -> Versions {
        let (rows, mut versions) = (self.0.site.view(), Vec::new());
        let view = rows.tree();
        for newest in view.unstored() {
            versions.extend(view.content_of(newest).map(|content| (newest, content)));
            // The primary asks only for the newest, which may be at sea. So only a wait there can bring an earlier one.
            versions.extend(if view.is_primary() { view.earlier_versions(newest) } else { Vec::new() });
        }
        versions.retain(|(it, _)| !authors.contains(&it.version.origin.site) && !view.is_stored(*it));
        versions
    }

    /// Those of `versions` that have landed at `site`, and of which it can supply all the bytes.
    async fn shown_whole_at(&self, site: SiteId, versions: &[(Seen, Content)]) -> Versions {
        let mut whole = Vec::new();
        for versions in versions.chunks(VERSIONS_PER_QUESTION) {
            let landed =
                self.which_at(site, versions, |it| Topic::Landed(it.iter().map(|it| it.0).collect())).await;
            whole.extend(
                self.which_at(site, &landed, |it| Topic::Holds(it.iter().map(|it| it.1).collect())).await,
            );
        }
        whole
    }

    async fn await_arrival(
        &self,
        versions: &[(Seen, Content)],
        goal: Goal,
        progress: &watch::Sender<Waiting>,
    ) {
        let site = &self.0.site;
        for &(seen, content) in versions.iter().take_while(|_| site.view().tree().is_primary()) {
            let is_overlooked = || {
                let rows = site.view();
                let view = rows.tree();
                !view.is_readable(seen) && view.sought_of(seen.object).iter().all(|want| want.seen != seen)
            };
            while block_in_place(is_overlooked) && self.land_earlier(seen, content, progress).await.is_none()
            {
                sleep(TRY_AGAIN_AFTER).await;
            }
        }
        let versions = versions.iter().map(|(seen, _)| *seen);
        let incoming =
            block_in_place(|| versions.clone().filter(|it| site.view().tree().is_missing(*it)).collect());
        let outgoing = versions.filter(|_| goal == Goal::Committed).collect();
        self.await_versions(incoming, outgoing, |_, _| false, progress).await;
    }

    async fn land_earlier(
        &self,
        seen: Seen,
        content: Content,
        progress: &watch::Sender<Waiting>,
    ) -> Option<()> {
        let _pin = self.recall(content, progress).await.ok()?;
        self.0.site.secure_all(&[content], Purpose::Incoming).await.ok()?;
        self.0.site.land(&[seen]).await.ok()
    }

    /// At the primary, those of `sites` that see two copies of it. Neither copy can see the other.
    pub(super) async fn witnesses_of_twin(&self, sites: &[Member], goal: Goal) -> Vec<SiteId> {
        let (me, matters) =
            (self.0.net.site(), goal == Goal::Committed && self.0.site.view().tree().is_primary());
        let ask = async |site| {
            tokio::select! {
                twins = self.report_of::<Vec<SiteId>>(site, Topic::Twins) => twins.contains(&me).then_some(site),
                () = self.retirement_of(site) => None,
            }
        };
        let others = sites.iter().map(|site| site.id).filter(|site| matters && *site != me);
        join_all(others.map(ask)).await.into_iter().flatten().collect()
    }

    /// That the primary holds a save means little while there are two. So this waits until `witness` has all that is here.
    pub(super) async fn await_copies_at(&self, witness: SiteId, progress: &watch::Sender<Waiting>) {
        let copied = async {
            let ours = self.mark_of(self.0.net.site()).await;
            progress.send_replace(Waiting::Nodes(
                "another site to fetch what this copy of the primary has".to_owned(),
            ));
            while !self.mark_of(witness).await.covers(&ours) {
                sleep(TRY_AGAIN_AFTER).await;
            }
            loop {
                let lacking = self.lacking_at(witness).await;
                let is_here = |seen| self.0.site.view().tree().has_landed(seen);
                if block_in_place(|| lacking.versions().is_some_and(|mut lacked| !lacked.any(is_here))) {
                    return;
                }
                sleep(TRY_AGAIN_AFTER).await;
            }
        };
        tokio::select! {
            () = copied => {}
            () = self.retirement_of(witness) => {}
        }
    }
}
