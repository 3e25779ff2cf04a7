//! Brings the saves of nodes that have been superseded into the fleet.
//!
//! An old disk cannot know that it is old, so it confirms saves until it is told. From then on it takes in
//! nothing, but *delivers* its entries and their bytes to any node that is in force. They have origins of their
//! own, so they meet the fleet's like those of any site that was away, and delivering twice changes nothing.
//!
//! Bytes go before the entries that name them. Otherwise the site's present nodes would hear of a save of
//! their own that nobody has, and have it called missing. The receiver then [inherits](crate::fetch::inherit) the rest.

use std::collections::HashSet;
use std::io;
use std::time::{Duration, Instant, SystemTime};

use hawser_content::{Blob, BlobId};
use hawser_model::{Action, Content, LinkRules, Op, Seen, SiteId, codec};
use hawser_net::Delivery;
use hawser_replica::{Batch, Command, Keys, Leftovers, Log, Vector};
use hawser_site::{Site, View};
use hawser_tree::storage::Rows;
use hawser_tree::{DraftId, DraftInDoubt, Forgotten, Want};
use hawser_trust::Peer;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::Scrutiny;
use crate::fetch::inherit::{self, Leaver};
use crate::{Wan, links::gateway, wait::mark};

const FILES_AT_ONCE: usize = 256;
const FIRST_RETRY: Duration = Duration::from_millis(250);
const LAST_RETRY: Duration = Duration::from_secs(20);
/// How long a receiver may be silent. It doubles after each round in which one was, since that may be the link's way.
const FIRST_PATIENCE: Duration = Duration::from_secs(8);
const LAST_PATIENCE: Duration = Duration::from_secs(300);
/// How long the receiver waits for saves that are on their way to it, before it takes them for ones that may be lost.
const BYTES_IN_TRANSIT: Duration = Duration::from_secs(15);
/// Longer than an election takes.
const MAJORITY_LIMIT: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// How far a superseded site has come with that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delivered {
    /// Why not, for people.
    NotYet(String),
    /// The site that has all of its entries.
    To(String),
}

/// How the last attempt ended: with a site and all that it then had, or with a reason.
pub(crate) type Attempt = Result<(String, Leftovers), String>;

pub(crate) const UNDER_WAY: &str = "it is under way";

/// What the receiver says. It leads, and the sender answers.
#[derive(Serialize, Deserialize)]
enum Ask {
    /// Comes first, with the entries that it holds, and has no answer.
    Begin(Vector),
    /// For the drafts that may have been sealed in a future which the sender has forgotten.
    Doubts,
    /// These of them have not, or their bytes may be needed. The answer comes once they are sealed.
    Seal(Vec<DraftId>),
    /// For the next batch, if there is one.
    Entries,
    /// No longer asked.
    Holds(Vec<(Seen, Content)>),
    /// For these. Those that are damaged on all of the sender's nodes are left out.
    Blobs(Content, Vec<BlobId>),
    /// The batch moves or keeps these in vain. The answer comes once the sender has saved them again.
    SaveForgotten(Vec<Forgotten>),
    /// All is durable at its site, or why it gives up.
    End(Result<(), String>),
    /// Which of these the sender has.
    Supplies(Vec<Content>),
}

/// The rows that a sender delivers from.
pub(super) trait Source {
    fn read<T>(&self, read: impl FnOnce(&dyn Rows) -> T) -> T;

    async fn change(&mut self, command: Command) -> io::Result<()>;

    /// The addresses of the nodes that are the site now, if they are known.
    fn successors(&self) -> Vec<String>;
}

impl Source for &Site {
    fn read<T>(&self, read: impl FnOnce(&dyn Rows) -> T) -> T {
        block_in_place(|| read(&self.view()))
    }

    async fn change(&mut self, command: Command) -> io::Result<()> {
        self.execute(command).await.map(drop).map_err(io::Error::other)
    }

    fn successors(&self) -> Vec<String> {
        self.log().outdated_by().unwrap_or_default()
    }
}

/// How long a sender waits, which depends on how its last attempts have gone.
pub(super) struct Pace {
    pause: Duration,
    patience: Duration,
}

impl Pace {
    pub const FIRST: Self = Self { pause: FIRST_RETRY, patience: FIRST_PATIENCE };
}

async fn send(to: &mut Delivery, message: &impl Serialize) -> io::Result<()> {
    to.send(&codec::encode(message)).await
}

async fn ask<T: DeserializeOwned>(sender: &mut Delivery, question: Ask) -> io::Result<T> {
    send(sender, &question).await?;
    codec::decode(&sender.recv().await?).map_err(io::Error::other)
}

/// Refuses whom a link would be refused.
fn check(site: &Site, peer: Peer) -> io::Result<()> {
    let rows = site.view();
    if rows.tree().is_retired(peer.site) || peer.generation < rows.tree().key_generation(peer.site) {
        return Err(io::Error::other("the site has been retired, or these keys of its are revoked"));
    }
    Ok(())
}

impl Wan {
    /// Delivers all that this site holds, and again when a draft is sealed. Never returns.
    pub(crate) async fn deliver(&self) {
        let (mut site, mut pace) = (&self.0.site, Pace::FIRST);
        mark::await_sealed(site, |draft| draft.timed).await;
        loop {
            let attempt = self.deliver_to_any(&mut site, &mut pace).await;
            if let Ok((site, _)) = &attempt {
                tracing::info!(site, "delivered what these superseded nodes had saved");
            }
            self.rest_after(attempt, &mut pace).await;
            while self.0.delivery.lock().as_ref().is_ok_and(|(_, sent)| sent.are_sent(&site.view().log())) {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        }
    }

    /// Records how an attempt has ended, and waits until the next is due.
    pub(super) async fn rest_after(&self, attempt: Attempt, pace: &mut Pace) {
        if let Err(why) = &attempt {
            tracing::warn!("cannot deliver this site's unsent saves yet: {why}");
        }
        pace.pause = if attempt.is_ok() { FIRST_RETRY } else { LAST_RETRY.min(pace.pause * 2) };
        *self.0.delivery.lock() = attempt;
        tokio::time::sleep(pace.pause).await;
    }

    /// Goes by what this node shows now.
    pub(crate) fn judge_delivery(&self) -> Delivered {
        let rows = self.0.site.view();
        match &*self.0.delivery.lock() {
            Err(why) => Delivered::NotYet(why.clone()),
            Ok((_, sent)) if !sent.are_sent(&rows.log()) => Delivered::NotYet(UNDER_WAY.to_owned()),
            // The receiver had those that are still in doubt.
            Ok(_) if rows.tree().drafts().iter().any(|draft| !draft.is_in_doubt) => {
                Delivered::NotYet("files are still open".to_owned())
            }
            Ok((site, _)) => Delivered::To(site.clone()),
        }
    }

    /// Tries the site's own later nodes, then the primary, and then the rest. Says what stopped the first that answered.
    pub(super) async fn deliver_to_any(&self, source: &mut impl Source, pace: &mut Pace) -> Attempt {
        let (site, config) = (&self.0.site, &self.0.config);
        let mut routes = gateway::routes(site, &config.first_contact(), &config.other_sites);
        routes.sort_by_key(|route| !route.vital);
        let neighbours = (self.0.net.site(), source.successors());
        let sites = [neighbours].into_iter().chain(routes.into_iter().map(|it| (it.site, it.addresses)));
        let (mut failure, mut met_silence) = (None, false);
        for (id, addresses) in sites {
            for address in addresses {
                let Ok((peer, receiver)) = self.0.net.deliver_to(id, &address, pace.patience).await else {
                    continue;
                };
                let name = gateway::name(site, id);
                match self.answer_receiver(source, peer, receiver).await {
                    Ok(leftovers) => return Ok((name, leftovers)),
                    Err(error) => {
                        met_silence |= error.kind() == io::ErrorKind::TimedOut;
                        failure.get_or_insert(format!("{name}: {error}"));
                    }
                }
            }
        }
        if met_silence {
            pace.patience = LAST_PATIENCE.min(pace.patience * 2);
        }
        Err(failure.unwrap_or_else(|| "no node of the fleet answers".to_owned()))
    }

    async fn answer_receiver(
        &self,
        source: &mut impl Source,
        peer: Peer,
        mut receiver: Delivery,
    ) -> io::Result<Leftovers> {
        let (site, config) = (&self.0.site, &self.0.config);
        check(site, peer)?;
        let (key, authority) = (config.credentials.signing_key(), config.authority(&site.view().tree()));
        let endorser = config.credentials.endorsing_key();
        let keys = Keys { site: &key, endorser: endorser.as_ref(), authority: authority.as_ref() };
        let mut leftovers = Leftovers::new(Vector::default());
        let mut question = receiver.recv().await?;
        loop {
            let answer = match codec::decode(&question).map_err(io::Error::other)? {
                Ask::Begin(held) => {
                    leftovers = Leftovers::new(held);
                    question = receiver.recv().await?;
                    continue;
                }
                Ask::Doubts => codec::encode(&source.read(|rows| hawser_tree::View::new(rows).doubts())),
                Ask::Seal(drafts) => {
                    for draft in drafts {
                        source.change(Command::SealDraft(draft)).await?;
                    }
                    codec::encode(&())
                }
                Ask::Entries => {
                    let batch = source.read(|rows| leftovers.next_batch(&Log::new(rows), keys));
                    codec::encode(&batch.map_err(io::Error::other)?)
                }
                Ask::Holds(_) => return Err(io::Error::other("it runs an earlier release")),
                Ask::Supplies(contents) => codec::encode(&inherit::held(site, contents).await?),
                Ask::Blobs(_, ids) => codec::encode(&inherit::sound_blobs(site, ids).await?),
                Ask::SaveForgotten(versions) => {
                    source.change(Command::SaveForgotten(versions)).await?;
                    codec::encode(&())
                }
                Ask::End(outcome) => return outcome.map(|()| leftovers).map_err(io::Error::other),
            };
            question = receiver.exchange(&answer).await?;
            if let Some(rate) = config.max_rate {
                tokio::time::sleep(Duration::from_secs_f64(answer.len() as f64 / rate.get() as f64)).await;
            }
        }
    }
}

/// The sender, as far as the pauses and caps that this site knows of let its content cross.
struct Ruled<'a> {
    site: &'a Site,
    from: SiteId,
    sender: &'a mut Delivery,
}

impl Ruled<'_> {
    /// Those of both ends. There are none inside a site.
    fn rules(&self) -> Vec<LinkRules> {
        let rows = self.site.view();
        let (here, mut rules) = (rows.tree().site(), rows.tree().link_rules());
        rules.retain(|end, _| here != self.from && [here, self.from].contains(end));
        rules.into_values().collect()
    }
}

impl Leaver for Ruled<'_> {
    const BYTES_AT_ONCE: u64 = 1 << 20;

    async fn offer(&mut self, contents: Vec<Content>) -> io::Result<Vec<Content>> {
        ask(self.sender, Ask::Supplies(contents)).await
    }

    async fn blobs(&mut self, content: Content, ids: Vec<BlobId>) -> io::Result<Vec<Blob>> {
        let rules = block_in_place(|| self.rules());
        if rules.iter().any(|it| it.paused) {
            return Err(io::Error::other("a pause lets no content cross the link: see `hawser link`"));
        }
        let began = tokio::time::Instant::now();
        send(self.sender, &Ask::Blobs(content, ids)).await?;
        let answer = self.sender.recv().await?;
        if let Some(rate) = rules.iter().filter_map(|it| it.cap_at(SystemTime::now().into())).min() {
            tokio::time::sleep_until(began + Duration::from_secs_f64(answer.len() as f64 / rate as f64))
                .await;
        }
        codec::decode(&answer).map_err(io::Error::other)
    }
}

/// Takes one delivery in.
pub(crate) async fn receive(site: Site, peer: Peer, mut sender: Delivery) {
    let outcome = tokio::select! {
        outcome = take_in(&site, peer, &mut sender) => outcome.map_err(|error| error.to_string()),
        // The sender would wait here, although another site may be able to take its saves.
        () = until_without_majority(&site) => Err("that node cannot reach a majority of its site".to_owned()),
    };
    if let Err(error) = &outcome {
        let site = gateway::name(&site, peer.site);
        tracing::warn!(site, error, "cannot take in what superseded nodes of a site have saved");
    }
    let _ = send(&mut sender, &Ask::End(outcome)).await;
}

async fn until_without_majority(site: &Site) {
    while tokio::time::timeout(MAJORITY_LIMIT, site.fresh()).await.is_ok() {
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

async fn take_in(site: &Site, peer: Peer, sender: &mut Delivery) -> io::Result<()> {
    let held = site.fresh().await.log().held();
    check(site, peer)?;
    if site.is_superseded().await {
        return Err(io::Error::other("that node has been superseded too"));
    } else if site.is_retired() {
        return Err(io::Error::other("that site has been retired"));
    }
    send(sender, &Ask::Begin(held)).await?;
    let doubts: Vec<DraftInDoubt> = ask(sender, Ask::Doubts).await?;
    ask::<()>(sender, Ask::Seal(needed(site, peer.site, &doubts).await)).await?;
    while let Some(batch) = ask::<Option<Batch>>(sender, Ask::Entries).await? {
        let ops = Vec::from_iter(batch.entries().flat_map(|entry| &entry.ops));
        // First, since a batch that has been taken in is never sent again.
        for versions in block_in_place(|| site.view().tree().forgotten_among(&ops)).chunks(FILES_AT_ONCE) {
            ask::<()>(sender, Ask::SaveForgotten(versions.to_vec())).await?;
        }
        let files = Vec::from_iter(ops.into_iter().filter_map(file_made));
        // A file that is damaged there will be missing, with a record.
        let contents = files.iter().map(|(_, content)| *content).collect();
        let taken = inherit::take(site, &mut Ruled { site, from: peer.site, sender }, contents).await?;
        let versions = Vec::from_iter(files.iter().filter(|it| taken.contains_key(&it.1)).map(|it| it.0));
        site.ingest(&[batch]).await.map_err(io::Error::other)?;
        site.land(&versions).await.map_err(io::Error::other)?;
    }
    inherit::inherit(site, &mut Ruled { site, from: peer.site, sender }, Scrutiny::Known).await
}

/// Those of `author`'s drafts that this site cannot do without.
async fn needed(site: &Site, author: SiteId, doubts: &[DraftInDoubt]) -> Vec<DraftId> {
    // A save that may have come of a draft is not safe until its bytes are somewhere else.
    let may_follow =
        |want: &Want| want.author == author || doubts.iter().any(|it| it.objects.contains(&want.seen.object));
    let at_risk = |rows: &View| {
        HashSet::<_>::from_iter(
            rows.tree()
                .wants(None)
                .filter(|want| !want.stored && may_follow(want))
                .map(|want| want.seen.object),
        )
    };
    let (deadline, mut rows) = (Instant::now() + BYTES_IN_TRANSIT, site.view());
    let mut unsafe_files = block_in_place(|| at_risk(&rows));
    while doubts.iter().any(|it| it.has_bytes) && !unsafe_files.is_empty() && Instant::now() < deadline {
        tokio::time::sleep(LOOK_EVERY).await;
        rows = site.view();
        unsafe_files = &unsafe_files & &block_in_place(|| at_risk(&rows));
    }
    let (log, is_safe) = (rows.log(), unsafe_files.is_empty());
    let hindsight = block_in_place(|| log.hindsight(author));
    // Half-way through an adoption the log is ahead of the objects.
    let can_spare =
        |it: &&DraftInDoubt| !log.is_adopting() && hindsight.can_spare(it) && (is_safe || !it.has_bytes);
    doubts.iter().filter(|it| !can_spare(it)).map(|doubt| doubt.id).collect()
}

fn file_made(op: &Op) -> Option<(Seen, Content)> {
    match &op.action {
        Action::Create { body, .. } | Action::Write { body, .. } => op.made().zip(body.bytes_apart()),
        _ => None,
    }
}
