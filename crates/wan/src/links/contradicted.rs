//! A node whose neighbours have gone on with another history.
//!
//! **It [delivers](super::delivery) before it drops anything.** Say that two of three nodes are put back from Monday's backup, and
//! the third has the only copy of Tuesday's saves. It must come to hold what they hold, and first gives them what they lack.
//!
//! It has no majority to change its rows with. So it seals its drafts in memory, as a site would after a power cut.

use std::collections::HashSet;
use std::io;
use std::time::SystemTime;

use hawser_model::ObjectId;
use hawser_replica::{Command, execute};
use hawser_site::Site;
use hawser_tree::storage::{Changed, Changes, Rows};
use hawser_tree::{DraftInfo, View};
use tokio::task::block_in_place;

use super::delivery::{Pace, Source, UNDER_WAY};
use crate::Wan;

const UNSEALED: &str = "it has changes that cannot be sent, such as those to a database that was in use";

/// The rows of the history that has been abandoned.
struct Abandoned<'a> {
    site: &'a Site,
    rows: hawser_site::View,
    /// Never stored. The entries among them have an origin that no later start will use again.
    changes: Changes,
    /// The objects of the drafts that a receiver has asked for.
    needed: HashSet<ObjectId>,
}

impl<'a> Abandoned<'a> {
    async fn open(site: &'a Site) -> io::Result<Self> {
        let mut it = Self { site, rows: site.view(), changes: Changes::default(), needed: HashSet::new() };
        it.change(Command::Restart { nonce: rand::random(), cold: true }).await?;
        for node in site.nodes() {
            it.change(Command::NodeGone(node.member.id)).await?;
        }
        // The receiver says which of those in doubt it needs.
        for draft in it.drafts().into_iter().filter(|draft| !draft.is_in_doubt && !draft.is_stuck) {
            it.change(Command::SealDraft(draft.id)).await?;
        }
        Ok(it)
    }

    fn drafts(&self) -> Vec<DraftInfo> {
        self.read(|rows| View::new(rows).drafts())
    }

    /// Whether the only drafts left are those that the receiver can do without.
    fn is_sealed(&self) -> bool {
        let is_spare =
            |it: &DraftInfo| it.is_in_doubt && it.objects.iter().all(|id| !self.needed.contains(id));
        self.drafts().iter().all(is_spare)
    }
}

impl Source for Abandoned<'_> {
    fn read<T>(&self, read: impl FnOnce(&dyn Rows) -> T) -> T {
        block_in_place(|| read(&Changed::resume(&self.rows, &self.changes)))
    }

    async fn change(&mut self, command: Command) -> io::Result<()> {
        if let Command::SealDraft(id) = command {
            let draft = self.drafts().into_iter().find(|draft| draft.id == id);
            self.needed.extend(draft.into_iter().flat_map(|draft| draft.objects));
        }
        let executed = self.read(|rows| execute(rows, SystemTime::now().into(), &command));
        self.changes.absorb(executed.changes);
        executed.reply.map(drop).map_err(io::Error::other)
    }

    fn successors(&self) -> Vec<String> {
        self.site.log().rivals()
    }
}

impl Wan {
    /// Whenever this node is contradicted, delivers what it has, and only then lets it drop that. Call it as the node starts.
    pub async fn deliver_when_contradicted(&self) {
        let log = self.0.site.log();
        let mut is_contradicted = log.contradicted();
        while is_contradicted.wait_for(|it| *it).await.is_ok() {
            tracing::error!(
                "ALARM: the site has gone on without changes that this node has; see `hawser status`"
            );
            tokio::select! {
                () = self.deliver_abandoned() => log.drop_history(),
                _ = is_contradicted.wait_for(|it| !it) => {}
            }
            *self.0.delivery.lock() = Err(UNDER_WAY.to_owned());
        }
    }

    /// If this node is contradicted: why it has yet to deliver.
    pub fn why_undelivered(&self) -> Option<String> {
        let is_contradicted = *self.0.site.log().contradicted().borrow();
        self.0.delivery.lock().as_ref().err().filter(|_| is_contradicted).cloned()
    }

    async fn deliver_abandoned(&self) {
        let (site, mut pace) = (&self.0.site, Pace::FIRST);
        if !hawser_replica::is_started(&site.view()) {
            return;
        }
        let mut source = loop {
            match Abandoned::open(site).await {
                Ok(source) => break source,
                Err(error) => self.rest_after(Err(error.to_string()), &mut pace).await,
            }
        };
        loop {
            let why = match self.deliver_to_any(&mut source, &mut pace).await {
                Ok((site, _)) if source.is_sealed() => {
                    return tracing::info!(site, "delivered what only this node had");
                }
                Ok(_) => UNSEALED.to_owned(),
                Err(why) => why,
            };
            self.rest_after(Err(why), &mut pace).await;
        }
    }
}
