//! A site's dealings with other sites: trading logs, fetching content, and waiting for both.
//!
//! Every node runs a [`Wan`], but only the site's leader, as its *gateway*, holds links. A gateway
//! keeps nothing that matters: a successor works out from the site's state where to carry on.

mod fetch;
mod hubs;
mod links;
mod log;
mod metered;
mod notices;
mod wait;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use hawser_model::{Added, ObjectId, SiteId, codec};
use hawser_net::{Net, Route, Service};
use hawser_replica::{Lacking, Vector};
use hawser_site::Site;
use hawser_trust::Credentials;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use fetch::history::HistoryError;
pub use fetch::hurry::Scope;
pub use fetch::recall::RecallError;
pub use hawser_content::Scrutiny;
pub use links::delivery::Delivered;
use links::gateway::Gateway;
pub use links::uptime::{Uptime, Witness, boot_id, seconds_since_boot};
use links::{delivery, founding, twins, uplink};
pub use log::wire;
pub use metered::{Carried, Ledger, Reading};
pub use notices::{Bulletin, NOTICES_LAPSE_AFTER};
pub use wait::drain::Drain;
use wait::mark::{self, Topic};
pub use wait::progress::{PeerProgress, Progress, Wait};
pub use wait::summary::Inquiries;
pub use wait::{Goal, UnknownSite, Waiting};

/// How long a gateway works on one question from a neighbour, which then asks whoever leads by then.
const QUESTION_LIMIT: Duration = Duration::from_secs(30);
/// How long a site to which no link is open is given to answer through another.
const RELAYED_ANSWER_LIMIT: Duration = Duration::from_secs(5);

/// What a node needs in order to speak for its site.
pub struct Config {
    /// The site's keys.
    pub credentials: Credentials,
    /// Where to ask for this site's summary.
    pub inquiries: Inquiries,
    /// The primary when this site joined.
    pub primary: SiteId,
    /// Where that was. The log has newer addresses, once it arrives.
    pub primary_addresses: Vec<String>,
    /// The other sites, for a node that was reset and has yet to read their admissions again.
    pub other_sites: Vec<(SiteId, Vec<String>)>,
    /// The most bytes a second, each way, over all of the site's links together.
    pub max_rate: Option<NonZeroU64>,
}

impl Config {
    fn first_contact(&self) -> Route {
        Route { site: self.primary, addresses: self.primary_addresses.clone(), vital: true }
    }

    /// The key that signs commits, if this site has it.
    fn authority(&self, view: &hawser_tree::View) -> Option<SigningKey> {
        self.credentials.with_authority(view.sealed_authorities()).commit_key(&view.genesis().primary.name)
    }
}

/// One node's part in its site's dealings with other sites. It needs a multi-threaded runtime.
#[derive(Clone)]
pub struct Wan(Arc<Inner>);

struct Inner {
    site: Site,
    net: Net,
    config: Config,
    gateway: Mutex<Weak<Gateway>>,
    delivery: Mutex<delivery::Attempt>,
    twins: Arc<twins::Twins>,
    meter: Arc<metered::Meter>,
}

/// How a site stands with the others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contact {
    /// The sites to which it has a working link.
    pub connected: Vec<SiteId>,
    /// The sites to which it has opened none, since neither end needs one.
    pub on_demand: Vec<SiteId>,
    /// The sites with which it trades nothing, and why.
    pub impasses: BTreeMap<SiteId, hawser_replica::Impasse>,
    /// The sites that show another tree after the same commits, each with some paths that differ.
    pub diverged: BTreeMap<SiteId, Vec<String>>,
    /// The sites of which two copies are running.
    pub twins: Vec<SiteId>,
    /// The log cannot serve it, and it is catching up from another site's state.
    pub transferring: bool,
    /// What has still to cross its links, as of a second ago.
    pub progress: Progress,
    /// The sites with which no bytes move, and why.
    #[serde(with = "Added::<7431>")]
    pub troubles: BTreeMap<SiteId, hawser_net::Trouble>,
    /// The last level that another site has needed, and this one did not know.
    #[serde(with = "Added::<5106>")]
    pub unknown_level: hawser_model::Level,
    /// From [`hawser_model::Level::RULES`] on.
    #[serde(with = "Added::<4920>")]
    pub meter: Option<Reading>,
}

/// What a node may ask of its site's gateway.
#[derive(Serialize, Deserialize)]
enum Question {
    Contact,
    Delivered,
    Report(SiteId, Topic),
    Hurry(Vec<ObjectId>),
    Recall(hawser_model::Content),
    /// The one that the gateway asks of them.
    Survey(uplink::Survey),
    /// These files and folders have lately been used. It has no answer.
    Used(Vec<ObjectId>, Vec<ObjectId>),
    /// Bring the site log's ledger of the link up to date. It has no answer.
    WriteLedger,
    Notices(notices::Errand),
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Contact(Box<Contact>),
    Delivered(Delivered),
    Report(Vec<u8>),
    /// How many bytes of the files to hurry are here already.
    Arrived(u64),
    Recalled(fetch::Recalled),
    Reached(BTreeSet<SiteId>),
    Notices(Bulletin),
}

impl Wan {
    /// Does nothing until [`Self::run`].
    pub fn new(site: Site, net: Net, config: Config) -> Self {
        let delivery = Mutex::new(Err(delivery::UNDER_WAY.to_owned()));
        Self(Arc::new(Inner {
            meter: metered::Meter::new(site.clone()).into(),
            site,
            net,
            config,
            gateway: Mutex::default(),
            delivery,
            twins: Arc::default(),
        }))
    }

    /// The machines that have linked to this one since the last call.
    pub fn take_witnesses(&self) -> Vec<Witness> {
        let Some(gateway) = self.0.gateway.lock().upgrade() else { return Vec::new() };
        gateway.marks.witnesses.lock().drain().map(|(_, witness)| witness).collect()
    }

    /// Acts as the gateway whenever this node leads its site. Returns when the site has shut down.
    pub async fn run(&self) {
        tokio::select! {
            () = self.serve() => {}
            () = self.tell_of_usage() => {}
        }
    }

    async fn serve(&self) {
        let Inner { site, net, config, gateway, twins, .. } = &*self.0;
        let wan = self.clone();
        net.serve(Service::Gateway, move |_, question| {
            let wan = wan.clone();
            async move {
                let answer = async { wan.answer(codec::decode(&question).ok()?).await };
                Bytes::from(codec::encode(&answer.await))
            }
        });
        let receiver = site.clone();
        net.serve_deliveries(move |peer, sender| delivery::receive(receiver.clone(), peer, sender));
        let (mut leading, mut taken_back) = (site.leading(), None);
        let key = config.credentials.signing_key();
        while leading.wait_for(|leading| *leading).await.is_ok() {
            if !founding::announce(site, &key).await {
                tracing::error!(
                    "ALARM: the fleet has gone on with other nodes as this site; see `hawser status`"
                );
                tokio::select! {
                    () = self.deliver() => {}
                    () = founding::until_current_is(true, site, &key) => {}
                    _ = leading.wait_for(|leading| !leading) => {}
                }
                continue;
            }
            tracing::info!("this node is the site's gateway, and opens its links");
            let now = site.view().log().commits_taken_back();
            if let Some(before) = taken_back.replace(now).filter(|before| *before < now) {
                tracing::error!(
                    commits = now - before,
                    "ALARM: the fleet has gone on without commits that this site held; they are tentative again"
                );
            }
            let ours =
                Arc::new(Gateway::open(site.clone(), net, config, twins.clone(), self.0.meter.clone()));
            *gateway.lock() = Arc::downgrade(&ours);
            tokio::select! {
                () = ours.run() => {}
                () = self.watch_for_missing() => {}
                () = self.watch_for_stranded() => {}
                () = founding::until_current_is(false, site, &key) => {}
                _ = leading.wait_for(|leading| !leading) => {}
            }
        }
    }

    /// How the site stands with the others, or `None` if it has no gateway just now.
    pub async fn contact(&self) -> Option<Contact> {
        match tokio::time::timeout(Duration::from_secs(2), self.ask(Question::Contact)).await {
            Ok(Some(Answer::Contact(contact))) => Some(*contact),
            _ => None,
        }
    }

    /// For a site that has been superseded: whether its saves have reached the fleet.
    pub async fn delivered(&self) -> Delivered {
        match tokio::time::timeout(Duration::from_secs(2), self.ask(Question::Delivered)).await {
            Ok(Some(Answer::Delivered(delivered))) => delivered,
            _ => Delivered::NotYet("they have no leader".to_owned()),
        }
    }

    /// Names all that `site` had saved or received when this was called, however long it takes to reach it.
    async fn mark_of(&self, site: SiteId) -> Vector {
        self.report_of(site, Topic::Saved).await
    }

    /// What another site lacks, however long it takes to reach it.
    pub async fn lacking_at(&self, site: SiteId) -> Lacking {
        self.report_of(site, Topic::Lacking).await
    }

    /// Those of `things` of which `site` says yes, however long it takes to reach it.
    async fn which_at<T: Copy>(&self, site: SiteId, things: &[T], topic: fn(Vec<T>) -> Topic) -> Vec<T> {
        let answers: Vec<bool> = self.report_of(site, topic(things.to_vec())).await;
        things.iter().zip(answers).filter_map(|(thing, yes)| yes.then_some(*thing)).collect()
    }

    async fn report_of<T: DeserializeOwned>(&self, site: SiteId, topic: Topic) -> T {
        if site == self.0.net.site() {
            let report =
                mark::report(self.0.site.clone(), &self.0.twins, &self.0.config.inquiries, topic).await;
            return codec::decode(&report).expect("each topic is asked for with the type of its report");
        }
        loop {
            if let Some(Answer::Report(report)) = self.ask(Question::Report(site, topic.clone())).await
                && let Ok(report) = codec::decode(&report)
            {
                return report;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// Whether some node of `site` is running and within reach. `None` if there is a link to it, but no answer.
    pub async fn is_running(&self, site: SiteId) -> Option<bool> {
        let link_ends = async {
            loop {
                let contact = self.contact().await;
                if contact.as_ref().is_some_and(|contact| contact.on_demand.contains(&site)) {
                    return tokio::time::sleep(RELAYED_ANSWER_LIMIT).await;
                } else if contact.is_some_and(|contact| !contact.connected.contains(&site)) {
                    return;
                }
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::select! {
            _ = self.lacking_at(site) => Some(true),
            () = link_ends => Some(false),
            () = tokio::time::sleep(QUESTION_LIMIT) => None,
        }
    }

    async fn retirement_of(&self, site: SiteId) {
        while !self.0.site.view().tree().is_retired(site) {
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }

    async fn ask(&self, question: Question) -> Option<Answer> {
        let leader = self.0.site.leader()?;
        let answer = async {
            if leader.id == self.0.net.node() {
                return self.answer(question).await;
            }
            let reply = self.0.net.call(&leader, Service::Gateway, codec::encode(&question).into()).await;
            codec::decode::<Option<Answer>>(&reply.ok()?).ok()?
        };
        let deposed = async {
            while self.0.site.leader().as_ref() == Some(&leader) {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::select! {
            answer = answer => answer,
            () = deposed => None,
        }
    }

    async fn answer(&self, question: Question) -> Option<Answer> {
        // No question holds on to it, since that would keep its links open after it is deposed.
        let gateway = || self.0.gateway.lock().upgrade();
        match question {
            Question::Contact => Some(Answer::Contact(gateway()?.contact().into())),
            Question::Notices(errand) => Some(Answer::Notices(gateway()?.crier.answer(errand))),
            Question::Delivered => Some(Answer::Delivered(self.judge_delivery())),
            Question::Survey(survey) => Some(Answer::Reached(survey.answer(&self.0.site, &self.0.net).await)),
            Question::Hurry(objects) => {
                let fetcher = gateway()?.fetcher.clone();
                tokio::time::timeout(QUESTION_LIMIT, fetcher.hurry(objects)).await.ok()?.map(Answer::Arrived)
            }
            Question::Used(files, folders) => {
                let fetcher = gateway()?.fetcher.clone();
                let _ = tokio::time::timeout(QUESTION_LIMIT, fetcher.prefer(files, folders)).await;
                None
            }
            Question::WriteLedger => {
                gateway()?;
                let _ = tokio::time::timeout(QUESTION_LIMIT, self.0.meter.write_down()).await;
                None
            }
            Question::Recall(content) => {
                let fetcher = gateway()?.fetcher.clone();
                tokio::time::timeout(QUESTION_LIMIT, fetcher.recall(content))
                    .await
                    .ok()?
                    .map(Answer::Recalled)
            }
            Question::Report(site, topic) => {
                let (marks, open) = gateway().map(|it| (it.marks.clone(), Arc::downgrade(&it)))?;
                let closed = async {
                    while open.strong_count() > 0 {
                        tokio::time::sleep(Duration::from_millis(200)).await;
                    }
                };
                tokio::select! {
                    report = tokio::time::timeout(QUESTION_LIMIT, marks.ask(site, topic)) => report.ok().map(Answer::Report),
                    () = closed => None,
                }
            }
        }
    }
}

/// Why a link was given up.
#[derive(Debug, thiserror::Error)]
enum LinkError {
    #[error(transparent)]
    Closed(#[from] hawser_net::LinkClosed),
    #[error("its compressor failed: {0}")]
    Pack(#[from] std::io::Error),
    #[error("it sent nonsense: {0}")]
    Decode(#[from] codec::DecodeError),
    #[error("it broke the protocol: {0}")]
    Exchange(#[from] hawser_replica::ExchangeError),
    #[error("its entries were refused: {0}")]
    Refused(hawser_replica::Refusal),
    #[error("those nodes are from before the site was rebuilt, recovered or reset, or before it had others")]
    Superseded,
    #[error("it runs another release of Hawser, and the two have no level in common")]
    OtherRelease,
    #[error("the fleet has gone on to {0}, which not every node of this site knows")]
    UnknownLevel(hawser_model::Level),
}
