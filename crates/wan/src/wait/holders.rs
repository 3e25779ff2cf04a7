//! The part of a wait that goes by who holds some bytes, and not by who saved them.
//!
//! After a wait, a site may be switched off for good. So it must not be left with the only copy of anything: a file that
//! it was passing on, a version that the fleet takes for missing, a save at one of two copies of a site, or the
//! history that it kept as the primary.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use hawser_model::{Content, Member, Seen, SiteId, SiteName};
use hawser_replica::Vector;
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::mark::Topic;
use super::{Goal, Waiting};
use crate::fetch::inherit::{self, Gap};
use crate::{HistoryError, Scrutiny, Wan};

const VERSIONS_PER_QUESTION: usize = 4096;
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A site may lose what it has said that it holds, or be retired.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(20);

type Versions = Vec<(Seen, Content)>;

/// Says what is holding a wait up, for long enough to be read.
async fn pause_after(error: HistoryError, progress: &watch::Sender<Waiting>) {
    progress.send_modify(|waiting| *waiting = Waiting::Because(waiting.clone().into(), error.to_string()));
    sleep(if matches!(error, HistoryError::Failed(_)) { ASK_AGAIN_AFTER / 4 } else { TRY_AGAIN_AFTER }).await;
}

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

    /// At the primary, fetches the history of each of the `named` that has held the office. That goes through the whole tree.
    pub(super) async fn inherit_history(
        &self,
        named: &BTreeSet<&SiteName>,
        progress: &watch::Sender<Waiting>,
    ) {
        let forerunners = block_in_place(|| {
            let rows = self.0.site.view();
            let view = rows.tree();
            let is_due = |it: &Member| {
                view.is_primary()
                    && it.id != view.site()
                    && view.has_authority(it.id)
                    && named.contains(&it.name)
            };
            Vec::from_iter(view.members().into_iter().filter(is_due))
        });
        for Member { id, .. } in forerunners {
            while !self.0.site.view().tree().is_retired(id)
                && let Err(error) = self.fetch_history_of(id, Scrutiny::Known, progress).await
            {
                pause_after(error, progress).await;
            }
        }
    }

    /// Waits for the repair of what this node knows to be damaged, as far as any of `sites` has sound copies.
    pub(super) async fn await_repairs(&self, sites: &BTreeSet<SiteId>, progress: &watch::Sender<Waiting>) {
        if sites.len() < 2 || self.0.site.content().damaged().is_empty() {
            return;
        }
        let mut damaged =
            Vec::from_iter(self.gaps_of_site(Scrutiny::Known, |gap| gap == Gap::Damaged).await.into_keys());
        for &site in sites {
            while site != self.0.net.site()
                && !damaged.is_empty()
                && !self.0.site.view().tree().is_retired(site)
            {
                progress.send_replace(Waiting::Nodes(format!(
                    "{} damaged file(s) to be repaired",
                    damaged.len()
                )));
                match self.mend_from(site, &mut damaged).await {
                    Ok(()) => break,
                    Err(error) => pause_after(error, progress).await,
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

    /// Those of `sites` that see two copies of this one. Neither copy can see the other, and nor can a site that lacks a link
    /// to either. The primary comes first, since it is the one to keep history.
    pub(super) async fn witnesses_of_twin(&self, sites: &[Member], goal: Goal) -> Vec<SiteId> {
        let (me, primary) = (self.0.net.site(), self.0.site.view().tree().primary());
        let matters = |site: &SiteId| goal == Goal::Committed && *site != me;
        let ask = async |site| {
            tokio::select! {
                twins = self.report_of::<Vec<SiteId>>(site, Topic::Twins) => twins.contains(&me).then_some(site),
                () = self.retirement_of(site) => None,
            }
        };
        let mut others = Vec::from_iter(sites.iter().map(|site| site.id).filter(matters));
        others.sort_by_key(|site| *site != primary);
        join_all(others.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// Whether `site` says now that it has the entries `ours`, and all that they show here.
    pub async fn has_copies_at(&self, site: SiteId, ours: &Vector) -> bool {
        if !self.mark_of(site).await.covers(ours) {
            return false;
        }
        let lacking = self.lacking_at(site).await;
        let is_here = |seen| self.0.site.view().tree().has_landed(seen);
        block_in_place(|| lacking.versions().is_some_and(|mut lacked| !lacked.any(is_here)))
    }

    /// Has `witness` fetch those of `contents` that are sound at this site.
    async fn bequeath(&self, witness: SiteId, mut contents: Vec<Content>) {
        let site = &self.0.site;
        loop {
            if let Ok(held) = inherit::held(site, contents.clone()).await {
                let damaged = site.beyond_neighbours(held.clone(), Scrutiny::Known).await;
                contents = held.into_iter().filter(|content| !damaged.contains(content)).collect();
                let kept = self.which_at(witness, &contents, Topic::Keep).await;
                contents.retain(|content| !kept.contains(content));
                if contents.is_empty() {
                    return;
                }
            }
            sleep(TRY_AGAIN_AFTER).await;
        }
    }

    /// For one of two copies of a site. Waits until `witness` has all that is here, history too.
    /// It cannot ask for that itself, since the other copy might answer.
    pub(super) async fn await_copies_at(&self, witness: SiteId, progress: &watch::Sender<Waiting>) {
        let copied = async {
            let ours = self.mark_of(self.0.net.site()).await;
            progress.send_replace(Waiting::Nodes(
                "another site to fetch what this copy of the site has".to_owned(),
            ));
            while !self.has_copies_at(witness, &ours).await {
                sleep(TRY_AGAIN_AFTER).await;
            }
            let mut after = None;
            while let Some((last, past)) = block_in_place(|| inherit::past_after(&self.0.site, after)) {
                for contents in past.chunks(inherit::CONTENTS_AT_ONCE) {
                    self.bequeath(witness, contents.to_vec()).await;
                }
                after = Some(last);
            }
        };
        tokio::select! {
            () = copied => {}
            () = self.retirement_of(witness) => {}
        }
    }
}
