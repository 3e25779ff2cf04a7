//! One node's term as its site's gateway: links to every member, each lane handed to its user.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_model::SiteId;
use hawser_net::{Link, Links, Net, Route, Trouble};
use hawser_replica::{Exchange, Impasse};
use hawser_site::Site;
use tokio::task::JoinSet;

use crate::fetch::Fetcher;
use crate::hubs::steward::Steward;
use crate::links::releases::OtherReleases;
use crate::links::twins::Twins;
use crate::log::Trader;
use crate::metered::Meter;
use crate::notices::Crier;
use crate::wait::mark::Marks;
use crate::{Config, Contact, LinkError, Progress, links::founding, wait::progress};

/// A link is usually open by then, so an earlier failure is not worth a line in the log.
const TROUBLE_FROM_SECONDS: u64 = 5;

pub(crate) struct Gateway {
    pub(crate) site: Site,
    pub(crate) net: Net,
    pub(crate) links: Links,
    trader: Arc<Trader>,
    pub(crate) fetcher: Fetcher,
    pub(crate) marks: Arc<Marks>,
    steward: Arc<Steward>,
    pub(crate) crier: Arc<Crier>,
    twins: Arc<Twins>,
    meter: Arc<Meter>,
    max_rate: Option<std::num::NonZeroU64>,
    other_releases: Arc<OtherReleases>,
    /// See [`Config::primary`].
    first_contact: Route,
    /// How many sealed authorities the log had brought when the exchange was given its key.
    authorities: usize,
    /// See [`Config::other_sites`].
    remembered: Vec<(SiteId, Vec<String>)>,
    progress: parking_lot::Mutex<Progress>,
}

impl Gateway {
    pub(crate) fn open(site: Site, net: &Net, config: &Config, twins: Arc<Twins>, meter: Arc<Meter>) -> Self {
        meter.resume();
        let (rows, key) = (site.view(), config.credentials.signing_key());
        let view = rows.tree();
        let authority = config.authority(&view);
        let exchange = Exchange::for_log(&rows.log(), key.clone(), authority, Duration::ZERO)
            .endorsing_with(config.credentials.endorsing_key());
        distrust(&site, net);
        let trader = Arc::new(Trader::new(site.clone(), exchange));
        let fetcher = Fetcher::new(site.clone(), meter.clone());
        let marks = Arc::new(Marks::new(
            site.clone(),
            net.site(),
            key,
            twins.clone(),
            meter.clone(),
            fetcher.clone(),
            config.inquiries.clone(),
        ));
        Self {
            net: net.clone(),
            links: net.open_links(meter.cap(config.max_rate)),
            trader,
            fetcher,
            marks,
            crier: Crier::new(net.site()).into(),
            steward: Steward::new(net.site()).into(),
            twins,
            other_releases: Arc::default(),
            meter,
            max_rate: config.max_rate,
            first_contact: config.first_contact(),
            authorities: view.sealed_authorities().len(),
            remembered: config.other_sites.clone(),
            progress: Default::default(),
            site,
        }
    }

    pub(crate) fn contact(&self) -> Contact {
        let mut troubles = self.links.troubles();
        troubles.iter_mut().for_each(|(site, trouble)| self.other_releases.explain(*site, trouble));
        Contact {
            connected: self.links.connected(),
            on_demand: self.links.spared(),
            troubles,
            unknown_level: *self.other_releases.unknown_level.lock(),
            impasses: self.trader.impasses(),
            meter: self.meter.reading(),
            diverged: self.trader.diverged(),
            twins: self.site.view().twins(),
            transferring: self.trader.is_transferring(),
            progress: self.progress.lock().clone(),
        }
    }

    /// Runs until the primary or the members change, or the site adopts a state. All links must then begin afresh.
    pub(crate) async fn run(&self) {
        let (trader, fetcher) = (self.trader.clone(), self.fetcher.clone());
        let mut tasks = JoinSet::new();
        let horizon = trader.horizon.subscribe();
        tasks.spawn(async move { trader.run().await });
        tasks.spawn(async move { fetcher.run(horizon).await });
        let account = progress::watch(
            (&self.site, &self.trader, &self.fetcher, &self.marks),
            self.meter.standing(),
            &self.links,
            &self.progress,
        );
        let work = async {
            tokio::join!(
                account,
                self.serve_links(),
                self.steward.run(&self.site, &self.links, &self.marks, &self.fetcher),
                self.watch_fleet(),
                self.twins.remember(&self.site),
                self.crier.run(&self.marks),
                self.watch_primary(),
                self.meter.run(&self.links, self.max_rate),
                self.watch_for_retirement(),
                self.fetcher.prepare(|| self.is_cut_off()),
                self.watch_uplink()
            )
        };
        tokio::select! {
            _ = work => {}
            () = self.trader.outdated() => {}
            () = self.another_authority() => {}
        }
    }

    fn is_cut_off(&self) -> bool {
        self.links.connected().is_empty() && !self.site.view().log().is_primary()
    }

    /// An heir that is named anew may be given the key without any other change.
    async fn another_authority(&self) {
        while self.site.view().tree().sealed_authorities().len() == self.authorities {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    async fn serve_links(&self) {
        let mut tasks = HashMap::<SiteId, JoinSet<()>>::new();
        loop {
            let Link { peer, round_trip, mut control, wants, log, bulk } = self.links.next().await;
            let tasks = tasks.entry(peer).or_default();
            tasks.shutdown().await;
            let (trader, marks, fetcher) = (self.trader.clone(), self.marks.clone(), self.fetcher.clone());
            let (name, twins, steward) = (self.name(peer), self.twins.clone(), self.steward.clone());
            let (site, (accepted, said)) = (self.site.clone(), founding::Said::channel());
            let (other_releases, crier) = (self.other_releases.clone(), self.crier.clone());
            let unproven = (!other_releases.has_fitted(peer)).then(|| said.clone());
            tasks.spawn(report(name.clone(), async move { trader.link(peer, said, round_trip, log).await }));
            tasks.spawn(report(name.clone(), async move {
                let introduction = founding::introduce(&site, &twins, peer, &mut control).await;
                other_releases.note(peer, &introduction);
                let (founding, level) = introduction?;
                tracing::debug!(%peer, %level, "introduced");
                accepted.send_replace(Some(founding));
                marks.link((peer, level), control, &steward, crier.link(peer, level)).await
            }));
            tasks.spawn(async move {
                // Unlike entries, wants and offers are not signed, so another release might misread them.
                if let Some(mut said) = unproven
                    && said.accepted().await.is_err()
                {
                    return;
                }
                if let Err(error) = fetcher.link(peer, wants, bulk).await {
                    tracing::debug!(site = name, %error, "stopped trading content");
                }
            });
        }
    }

    async fn watch_primary(&self) {
        let (primary, mut lags, mut sources) = (self.site.view().tree().primary(), false, Default::default());
        loop {
            if self.steward.sources() != sources {
                sources = self.steward.sources();
                self.trader.set_sources(sources);
            }
            if self.links.lags(primary) != lags {
                lags = !lags;
                self.trader.set_primary_lag(lags);
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// A retired site is sent no entry, not even that of its retirement. So it goes by the word of a site that
    /// refuses it, for as long as the primary does not show otherwise.
    async fn watch_for_retirement(&self) {
        loop {
            let (word, regime) = (self.links.take_word_of_retirement(), self.site.view().tree().regime());
            if self.links.is_accepted_by(regime.tenure.site) {
                if self.site.is_retired() {
                    self.site.note_retirement(None).await;
                }
            } else if word >= Some(regime.tenure) && !self.site.is_retired() {
                tracing::error!(
                    "ALARM: this site has been retired, and takes no changes; see `hawser status`"
                );
                self.site.note_retirement(word).await;
            }
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }

    /// Keeps the routes in step with the membership, and logs what changes.
    async fn watch_fleet(&self) {
        let (mut before, mut logged) = (Contact::default(), HashSet::new());
        loop {
            self.links.set_routes(&self.routes());
            let now = self.contact();
            let awaited = |site| now.progress.peers.get(&site).map_or(0, |peer| peer.bytes_in.left);
            self.links.set_taking_turns(&self.twins.turns(Instant::now(), awaited));
            let added = |old: &[SiteId], new: &[SiteId]| -> Vec<String> {
                new.iter().filter(|site| !old.contains(site)).map(|site| self.name(*site)).collect()
            };
            for site in added(&before.connected, &now.connected) {
                tracing::info!(site, "link up");
            }
            for site in added(&now.connected, &before.connected) {
                tracing::info!(site, "link down");
            }
            // Each reason once, for as long as the trouble lasts.
            logged.retain(|(site, _)| now.troubles.contains_key(site));
            for (site, Trouble { reason, seconds }) in &now.troubles {
                let is_news = *seconds >= TROUBLE_FROM_SECONDS || now.connected.contains(site);
                if is_news && logged.insert((*site, reason.clone())) {
                    tracing::info!(site = self.name(*site), seconds, reason, "a site is not reached");
                }
            }
            let is_new_fork = |(site, impasse): &(&SiteId, &Impasse)| {
                **impasse == Impasse::Fork && before.impasses.get(site) != Some(impasse)
            };
            for (site, _) in now.impasses.iter().filter(is_new_fork) {
                tracing::error!(
                    site = self.name(*site),
                    "ALARM: that site's commit log has forked from ours"
                );
            }
            for site in now.diverged.keys().filter(|site| !before.diverged.contains_key(site)) {
                tracing::error!(
                    site = self.name(*site),
                    "ALARM: that site shows another tree after the same commits"
                );
            }
            before = now;
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }

    pub(crate) fn routes(&self) -> Vec<Route> {
        routes(&self.site, &self.first_contact, &self.remembered)
    }

    fn name(&self, site: SiteId) -> String {
        name(&self.site, site)
    }
}

/// How to reach each other site. `first` and `remembered` are for those whose admissions it has yet to read.
pub(crate) fn routes(site: &Site, first: &Route, remembered: &[(SiteId, Vec<String>)]) -> Vec<Route> {
    let rows = site.view();
    let view = rows.tree();
    let others = view.members().into_iter().filter(|member| member.id != view.site());
    let route = |mut member: hawser_model::Member| {
        if member.id == first.site {
            member.addresses.extend(first.addresses.iter().cloned());
        }
        Route { site: member.id, addresses: member.addresses, vital: member.id == view.primary() }
    };
    // A new site has yet to read the admission of any primary but the founder.
    let remembered = remembered.iter().filter(|(site, _)| *site != first.site).cloned();
    let unread =
        remembered.map(|(site, addresses)| Route { site, addresses, vital: false }).chain([first.clone()]);
    others.map(route).chain(unread.filter(|route| view.member(route.site).is_none())).collect()
}

pub(crate) fn name(site: &Site, id: SiteId) -> String {
    site.view().tree().member(id).map_or_else(|| id.to_string(), |member| member.name.to_string())
}

/// Tells `net` which sites are retired, and which keys revoked.
pub(crate) fn distrust(site: &Site, net: &Net) {
    let rows = site.view();
    let retired = rows.tree().retired().into_iter().map(|site| (site, u32::MAX));
    net.distrust(rows.tree().key_generations().into_iter().chain(retired));
    net.tell_retired(rows.tree().retired(), rows.tree().regime().tenure);
}

async fn report(site: impl Display, lane: impl Future<Output = Result<(), LinkError>>) {
    match lane.await {
        Ok(()) | Err(LinkError::Closed(_)) => {}
        Err(error @ LinkError::Superseded) => tracing::warn!(%site, %error, "refused a link to a site"),
        Err(error) => tracing::error!(%site, %error, "dropped the link to a site"),
    }
}
