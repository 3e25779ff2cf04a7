//! Finds out whether the bytes of a version can still be had, and says so if they cannot. `hawser_tree` has the rules.
//!
//! A wrong "no" costs only a record until the bytes come, so sites that are out of reach are not waited for.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hawser_content::Purpose;
use hawser_model::{Content, Seen, SiteId};
use hawser_replica::Command;
use hawser_site::BytesError;
use tokio::task::block_in_place;

use crate::Wan;

const PAUSE: Duration = Duration::from_secs(1);
/// While the same bytes stay on their way, other sites are asked less and less often, down to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// How long a new gateway gives its links to open, before it takes a site to be out of reach.
const LINKS_OPEN_IN: Duration = Duration::from_secs(10);
/// How long it leaves alone the doubts that it finds waiting. The last gateway may have known of a second copy of their author.
const TWINS_SHOW_IN: Duration = Duration::from_secs(40);
/// Few enough that a local save never queues long behind one command.
const MAX_BATCH: usize = 256;

type Versions = Vec<(Seen, Content)>;

impl Wan {
    /// For the gateway. Never returns.
    pub(crate) async fn watch_for_missing(&self) {
        let (site, opened) = (&self.0.site, Instant::now());
        let (mut pause, mut last, mut reported) = (PAUSE, Versions::new(), 0);
        let inherited = block_in_place(|| self.doubted_of_other_members());
        loop {
            let (began, rows) = (Instant::now(), site.view());
            let (doubted, damaged, files) = block_in_place(|| {
                let view = rows.tree();
                (Versions::from_iter(view.doubted()), site.damaged_unshared(), view.count_lost_by_authors())
            });
            drop(rows);
            // Thousands may be missing, and looking at them must stay a small part of the work.
            let rest = began.elapsed() * 20;
            if std::mem::replace(&mut reported, files) < files {
                tracing::warn!(
                    files,
                    "a site has lost saves that it had announced, and this site does not have them"
                );
            }
            for versions in doubted.chunks(MAX_BATCH) {
                let mut lacked = self.land_those_here(versions).await;
                lacked.retain(|(seen, _)| !inherited.contains(seen) || opened.elapsed() > TWINS_SHOW_IN);
                self.say_absent(&self.held_nowhere(lacked, opened).await).await;
            }
            // An unreadable file holds up only other sites, so it is left as it is while none is within reach.
            if !damaged.is_empty() && self.contact().await.is_some_and(|it| !it.connected.is_empty()) {
                for damaged in damaged.chunks(MAX_BATCH) {
                    let lost = self.held_nowhere(damaged.to_vec(), opened).await;
                    site.report_missing(&Vec::from_iter(lost.iter().map(|(seen, _)| seen.object))).await;
                    for &(seen, content) in lost.iter().take_while(|_| site.view().tree().is_primary()) {
                        site.disown(seen, content).await;
                    }
                    self.say_absent(&lost).await;
                }
            }
            self.land_those_here(&block_in_place(|| self.perhaps_mended(&last, &damaged))).await;
            let due = [doubted, damaged].concat();
            let is_asking = !due.is_empty() && due == last && opened.elapsed() > 2 * LINKS_OPEN_IN;
            (pause, last) = (if is_asking { LONGEST_PAUSE.min(pause + PAUSE) } else { PAUSE }, due);
            tokio::time::sleep(pause.max(rest)).await;
        }
    }

    /// At the primary, the versions that it shows and has disowned, but for those that are still `damaged`.
    /// One that lies under a newer version is not called missing, and is known only from having been `suspect`.
    fn perhaps_mended(&self, suspect: &[(Seen, Content)], damaged: &[(Seen, Content)]) -> Versions {
        let rows = self.0.site.view();
        let view = rows.tree();
        let versions =
            suspect.iter().copied().chain(view.missing_versions()).take_while(|_| view.is_primary());
        let disowned = versions.filter(|(seen, _)| view.has_landed(*seen) && !view.is_stored(*seen));
        let damaged = HashSet::<_>::from_iter(damaged);
        disowned.filter(|version| !damaged.contains(version)).take(MAX_BATCH).collect()
    }

    fn doubted_of_other_members(&self) -> HashSet<Seen> {
        let rows = self.0.site.view();
        let view = rows.tree();
        let is_other = |site| site != view.site() && !view.is_retired(site);
        view.doubted().map(|(seen, _)| seen).filter(|seen| is_other(seen.version.origin.site)).collect()
    }

    /// Some node may have the bytes, although the site's log has forgotten them. Returns those that none has.
    async fn land_those_here(&self, versions: &[(Seen, Content)]) -> Versions {
        let (site, mut found, mut lacked) = (&self.0.site, Vec::new(), Vec::new());
        for &(seen, content) in versions {
            let pin = site.content().pin(content);
            match site.hold(content).await {
                Ok(()) if site.secure_all(&[content], Purpose::Incoming).await.is_ok() => {
                    found.push((seen, pin))
                }
                Err(BytesError::Lost) if site.lacks(content).await => lacked.push((seen, content)),
                Ok(()) | Err(_) => {}
            }
        }
        if !found.is_empty() {
            let _ = site.execute_remote(Command::Land(found.iter().map(|(seen, _)| *seen).collect())).await;
        }
        lacked
    }

    /// At the primary, those of `versions` that no site within reach holds. Any other site speaks only for itself.
    async fn held_nowhere(&self, mut versions: Versions, opened: Instant) -> Versions {
        if versions.is_empty() || !self.0.site.view().tree().is_primary() {
            return versions;
        }
        let Some(sites) = self.within_reach(opened).await else { return Vec::new() };
        let contents = Vec::from_iter(versions.iter().map(|(_, content)| *content));
        let answers = join_all(sites.into_iter().map(|site| self.held_at(site, contents.clone()))).await;
        let held = HashSet::<_>::from_iter(answers.into_iter().flatten().flatten());
        let twins = self.0.twins.possible(Instant::now());
        versions
            .retain(|(seen, content)| !held.contains(content) && !twins.contains(&seen.version.origin.site));
        versions
    }

    /// `None` if it is too early to tell.
    async fn within_reach(&self, opened: Instant) -> Option<Vec<SiteId>> {
        let contact = self.contact().await.filter(|contact| !contact.transferring)?;
        let sites = [contact.connected, contact.on_demand].concat();
        let are_all = sites.len() + 1 >= self.0.site.view().tree().members().len();
        (are_all || opened.elapsed() > LINKS_OPEN_IN).then_some(sites)
    }

    async fn say_absent(&self, versions: &[(Seen, Content)]) {
        let is_news = |seen: &Seen| !self.0.site.view().tree().absence_of(*seen).is_empty();
        let news = block_in_place(|| Vec::from_iter(versions.iter().map(|(seen, _)| *seen).filter(is_news)));
        if !news.is_empty() {
            let _ = self.0.site.execute_remote(Command::Lack(news)).await;
        }
    }
}
