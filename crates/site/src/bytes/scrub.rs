//! Reading all that a node stores, so that rot is found while there is still a good copy elsewhere.
//!
//! A scrub is a series of short steps, and its whole state is a [`Scrub`] that is handed to each. So the
//! same steps serve the pass in the background and `hawser verify`, which drives every node of the site
//! and leaves nothing running if it is interrupted.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use hawser_content::{self as content, BlobId, BucketState, Purpose, ScrubPlace, Store};
use hawser_model::{Content, Name, ObjectId, codec};
use hawser_net::{NodeAddr, Service};
use hawser_tree::Need;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::blocking;
use super::pull::{Goal, Trouble};
use crate::{Site, address_of};

/// The pass in the background takes a step a second, or more if the content would else take longer than it should.
const BYTES_PER_STEP: u64 = 16 << 20;
const OBJECTS_PER_STEP: usize = 4096;
const STEP_EVERY: Duration = Duration::from_secs(1);
const FIRST_AFTER: Duration = Duration::from_secs(3600);
const RESUME_AFTER: Duration = Duration::from_secs(10);
const SHOULD_TAKE: Duration = Duration::from_secs(4 * 86_400);
const BOOKMARK_EVERY: Duration = Duration::from_secs(30);
const BOOKMARK: &str = "scrub";
const LAST: &str = "scrubbed";
const REST: Duration = Duration::from_secs(7 * 86_400);

/// A node that takes longer than this over one step is reported as silent.
const STEP_DEADLINE: Duration = Duration::from_secs(300);
const TRIES: usize = 5;
const BUCKET_IS_DOWN: &str = "its bucket does not answer";

pub(super) const MAX_NAMED: usize = 1000;

pub(super) type MendFiles = Box<dyn Fn() -> Result<u64, String> + Send + Sync>;

/// How far one node's scrub has come, and what it has found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scrub {
    stage: Stage,
    /// The blobs that have been read.
    pub blobs: u64,
    /// Their size on the disk.
    pub bytes: u64,
    /// Blobs that were damaged or lost.
    pub damaged: u64,
    /// Those that still are.
    pub unmended: u64,
    /// The files that cannot be read for it.
    pub unreadable: u64,
    /// The paths of the first thousand.
    pub paths: Vec<Vec<Name>>,
    /// What is wrong with the metadata or the site log.
    pub metadata: Option<String>,
    /// Why it could not go on.
    pub failure: Option<String>,
    /// What the last step has cost the disk, if it read content.
    #[serde(skip)]
    step_bytes: Option<u64>,
}

/// The last scrub that read all that this node stores.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Scrubbed {
    /// When it ended.
    pub at: hawser_model::Time,
    /// What it read.
    pub bytes: u64,
    /// The blobs that it found damaged or lost, mended since or not.
    pub damaged: u64,
}

/// Each holds the last thing that it has done.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    #[default]
    Log,
    Tables(Option<u64>),
    Blobs(Option<ScrubPlace>),
    /// Is every file's content here at all?
    Files(Option<ObjectId>),
    /// Repeats, while other sites may be sending good copies.
    Mending,
    /// Which files have a blob that could not be mended?
    Blaming(Option<ObjectId>),
    Done,
}

impl Scrub {
    /// What it is doing, in words.
    pub fn activity(&self) -> String {
        match &self.stage {
            Stage::Log | Stage::Tables(_) => "metadata".to_owned(),
            Stage::Blobs(after) => {
                format!("content {}%", after.as_ref().map_or(0, |place| place.percent))
            }
            Stage::Files(_) | Stage::Blaming(_) => "files".to_owned(),
            Stage::Mending => format!("{} to repair", self.unmended),
            Stage::Done => "done".to_owned(),
        }
    }

    fn is_reading(&self) -> bool {
        !matches!(self.stage, Stage::Mending | Stage::Done)
    }

    fn fail(&mut self, why: impl ToString) {
        (self.failure, self.stage) = (Some(why.to_string()), Stage::Done);
    }
}

/// The rest after a step that `took` so long over `bytes`. It leaves at least half of the disk's time to people.
fn pause_after(bytes: u64, took: Duration, stored_bytes: u64) -> Duration {
    let bytes_per_second = BYTES_PER_STEP.max(stored_bytes / SHOULD_TAKE.as_secs());
    Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64).saturating_sub(took).max(took)
}

impl Site {
    /// Has each scrub call `mend` for the node's other files. That says how many it has written anew, or what stays damaged.
    pub fn scrub_also(&self, mend: impl Fn() -> Result<u64, String> + Send + Sync + 'static) {
        self.0.keeper.mend_own_files.get_or_init(|| Box::new(mend));
    }

    pub(super) fn serve_scrubs(&self) {
        let site = self.clone();
        self.0.net.serve(Service::Scrub, move |_, request| {
            let site = site.clone();
            async move {
                let Ok(scrub) = codec::decode(&request) else { return Bytes::new() };
                codec::encode(&site.verify_step(scrub).await).into()
            }
        });
    }

    /// What it leaves unmended is asked for again, like any other damage.
    pub(super) async fn scrub_now_and_then(&self) {
        let mut unfinished = self.with_store(|store| store.bookmark::<Scrub>(BOOKMARK)).await;
        sleep(if unfinished.is_some() { RESUME_AFTER } else { FIRST_AFTER }).await;
        let set_bookmark = |at: Option<Scrub>| self.with_store(move |store| store.set_bookmark(BOOKMARK, at));
        loop {
            let (mut scrub, mut marked_at) = (unfinished.take().unwrap_or_default(), Instant::now());
            while scrub.is_reading() {
                if marked_at.elapsed() >= BOOKMARK_EVERY {
                    set_bookmark(Some(scrub.clone())).await;
                    marked_at = Instant::now();
                }
                let began = Instant::now();
                if !self.is_cut_off_from_bucket() {
                    scrub = self.scrub_step(scrub).await;
                }
                let pause = |bytes| pause_after(bytes, began.elapsed(), self.content().rough_bytes());
                sleep(scrub.step_bytes.take().map_or(STEP_EVERY, pause)).await;
            }
            set_bookmark(None).await;
            let Scrub { bytes, damaged, unmended, failure, .. } = scrub;
            tracing::info!(bytes, damaged, unmended, failure, "checked what this node stores");
            sleep(REST).await;
        }
    }

    /// Scrubs every node of the site at full speed. It waits for other sites to send what no node has,
    /// until nothing has come for `patience`.
    pub async fn verify(&self, patience: Duration, progress: &watch::Sender<Vec<(NodeAddr, Scrub)>>) {
        let nodes = self.nodes();
        progress.send_replace(nodes.iter().map(|node| (address_of(node), Scrub::default())).collect());
        let advance = async |number: usize| {
            let (node, scrub) = progress.borrow()[number].clone();
            let scrub = self.scrub_step_on(&node, scrub).await;
            progress.send_modify(|all| all[number].1 = scrub);
        };
        let read = async |number: usize| {
            while progress.borrow()[number].1.is_reading() {
                advance(number).await;
            }
        };
        join_all((0..nodes.len()).map(&read)).await;

        // Only the leader asks other sites, for what its own scrub has found. So this waits for all.
        let is_mending = |(_, scrub): &(NodeAddr, Scrub)| scrub.stage == Stage::Mending;
        let unmended = || progress.borrow().iter().map(|(_, scrub)| scrub.unmended).sum::<u64>();
        let patience = if self.view().tree().members().len() > 1 { patience } else { Duration::ZERO };
        let (mut least, mut since) = (u64::MAX, Instant::now());
        loop {
            join_all((0..nodes.len()).map(&advance)).await;
            // A node with more damage than it could remember goes round again.
            if progress.borrow().iter().any(|(_, scrub)| scrub.is_reading()) {
                join_all((0..nodes.len()).map(&read)).await;
                least = u64::MAX;
            }
            if unmended() < least {
                (least, since) = (unmended(), Instant::now());
            }
            if since.elapsed() >= patience || !progress.borrow().iter().any(is_mending) {
                break;
            }
            sleep(STEP_EVERY / 4).await;
        }
        progress.send_modify(|all| {
            all.iter_mut()
                .filter(|node| is_mending(node))
                .for_each(|node| node.1.stage = Stage::Blaming(None));
        });
        join_all((0..nodes.len()).map(&read)).await;
    }

    async fn scrub_step_on(&self, node: &NodeAddr, mut scrub: Scrub) -> Scrub {
        if node.id == self.node() || scrub.stage == Stage::Done {
            return self.verify_step(scrub).await;
        }
        let request = Bytes::from(codec::encode(&scrub));
        for _ in 0..TRIES {
            match timeout(STEP_DEADLINE, self.ask(node, Service::Scrub, request.clone())).await {
                Ok(Some(scrub)) => return scrub,
                Ok(None) => sleep(STEP_EVERY / 2).await,
                Err(_) => break,
            }
        }
        scrub.fail("it does not answer");
        scrub
    }

    /// A step's reads outwait an outage of the bucket. That suits the pass in the background, but here somebody is waiting.
    async fn verify_step(&self, mut scrub: Scrub) -> Scrub {
        let mut step = std::pin::pin!(self.scrub_step(scrub.clone()));
        loop {
            match timeout(STEP_EVERY, &mut step).await {
                Ok(next) => return next,
                Err(_) if self.is_cut_off_from_bucket() => break,
                Err(_) => {}
            }
        }
        scrub.fail(BUCKET_IS_DOWN);
        scrub
    }

    async fn scrub_step(&self, mut scrub: Scrub) -> Scrub {
        self.ready().await;
        let next = match scrub.stage.clone() {
            Stage::Done => return scrub,
            _ if self.is_cut_off_from_bucket() => Err(io::Error::other(BUCKET_IS_DOWN).into()),
            Stage::Log => self.check_log(&mut scrub).await,
            Stage::Tables(after) => self.check_table(&mut scrub, after).await,
            Stage::Blobs(after) => self.check_blobs(&mut scrub, after).await,
            Stage::Files(after) => self.check_files(&mut scrub, after).await,
            Stage::Mending => {
                self.mend().await;
                Ok(match self.content().damaged().is_empty() {
                    false => Stage::Mending,
                    true if self.content().take_forgotten_damage() => Stage::Blobs(None),
                    true => Stage::Done,
                })
            }
            Stage::Blaming(after) => self.blame(&mut scrub, after).await,
        };
        let was_checking_files = matches!(scrub.stage, Stage::Files(_));
        match next {
            Ok(next) => scrub.stage = next,
            Err(error) => scrub.fail(error),
        }
        if was_checking_files && !matches!(scrub.stage, Stage::Files(_)) && scrub.failure.is_none() {
            let last = Scrubbed {
                at: std::time::SystemTime::now().into(),
                bytes: scrub.bytes,
                damaged: scrub.damaged,
            };
            self.with_store(move |store| store.set_bookmark(LAST, Some(last))).await;
        }
        scrub.unmended = self.content().damaged().len() as u64;
        scrub
    }

    /// Whether in the background or by `hawser verify`. It reads a file.
    pub fn last_scrub(&self) -> Option<Scrubbed> {
        self.content().bookmark(LAST)
    }

    pub(super) fn is_cut_off_from_bucket(&self) -> bool {
        self.content().bucket_state() == Some(BucketState::Down)
    }

    /// Reads all of this node's site log and rows, unless the rows have been condemned already.
    pub(super) async fn has_sound_metadata(&self) -> bool {
        if self.0.keeper.findings.lock().tables.is_some() {
            return false;
        }
        let mut scrub = Scrub::default();
        let mut next = self.check_log(&mut scrub).await;
        while let Ok(Stage::Tables(after)) = next {
            next = self.check_table(&mut scrub, after).await;
        }
        let next = next.inspect_err(|error| tracing::error!(%error, "cannot check this node's metadata"));
        next.is_ok() && scrub.metadata.is_none()
    }

    async fn check_log(&self, scrub: &mut Scrub) -> content::Result<Stage> {
        scrub.metadata = self.0.log.find_damage().await?;
        // Without a site log, the directory may not be this node's any more.
        if scrub.metadata.is_none() {
            let site = self.clone();
            match blocking(move || site.0.keeper.mend_own_files.get().map_or(Ok(0), |mend| mend())).await {
                Ok(mended) => scrub.damaged += mended,
                Err(what) => scrub.metadata = Some(what),
            }
        }
        self.0.keeper.findings.lock().log = scrub.metadata.clone();
        if let Some(what) = &scrub.metadata {
            tracing::error!("the site log is damaged ({what}); see `hawser verify`");
        }
        Ok(Stage::Tables(None))
    }

    async fn check_table(&self, scrub: &mut Scrub, after: Option<u64>) -> content::Result<Stage> {
        let can_refill = self.nodes().iter().any(|it| it.member.id != self.node() && it.voter && it.applying);
        let rows = self.view().rows;
        let check = move || {
            let checked = rows.check_table(after);
            if let (Err(hawser_store::OpenError::Damaged { reason, .. }), true) = (&checked, can_refill) {
                rows.condemn(reason);
            }
            checked
        };
        match blocking(check).await {
            Ok(Some(table)) => Ok(Stage::Tables(Some(table))),
            Ok(None) => {
                self.0.keeper.findings.lock().tables = None;
                Ok(Stage::Blobs(None))
            }
            Err(hawser_store::OpenError::Io(_, error)) => Err(error.into()),
            // Walking the tree would meet the damage, and stop the node.
            Err(damage) => {
                tracing::error!("{damage}; see `hawser verify`");
                scrub.metadata = Some(damage.to_string());
                self.0.keeper.findings.lock().tables = scrub.metadata.clone();
                Ok(Stage::Done)
            }
        }
    }

    async fn check_blobs(&self, scrub: &mut Scrub, after: Option<ScrubPlace>) -> content::Result<Stage> {
        let checked = self.with_store(move |store| store.scrub(after, BYTES_PER_STEP)).await?;
        scrub.step_bytes = Some(checked.read_bytes);
        scrub.blobs += checked.blobs;
        scrub.bytes += checked.bytes;
        scrub.damaged += checked.damaged.len() as u64 + checked.rescued;
        self.repair(checked.damaged).await;
        Ok(checked.last.map_or(Stage::Files(None), |last| Stage::Blobs(Some(last))))
    }

    async fn repair(&self, blobs: Vec<BlobId>) {
        if !blobs.is_empty() {
            let _ = self.pull_durably(blobs.into_iter().map(Goal::Repair).collect(), Vec::new(), None).await;
        }
    }

    async fn check_files(&self, scrub: &mut Scrub, after: Option<ObjectId>) -> content::Result<Stage> {
        let last = self.note_losses(after, &mut scrub.damaged).await?;
        Ok(last.map_or(Stage::Mending, |last| Stage::Files(Some(last))))
    }

    /// Counts as damaged what the next page of objects shows and no node has. Returns the last of those objects.
    pub(super) async fn note_losses(
        &self,
        after: Option<ObjectId>,
        count: &mut u64,
    ) -> content::Result<Option<ObjectId>> {
        let (last, lacking) = self.find_shown(after, |store, content| Ok(!store.holds(content)?)).await?;
        for (object, content) in lacking {
            // It may only be on its way from a neighbour, or have been replaced and reclaimed.
            let (_pin, goal) = (self.content().pin(content), Goal::Hold(content, Purpose::Incoming));
            let pulled = self.pull_durably(vec![goal], Vec::new(), None).await;
            if let Err(Trouble::Nowhere) = pulled {
                self.confirmed().await;
                let (view, store) = (self.view(), self.content().clone());
                let note = move || {
                    let is_shown = view.tree().retained_of(object).contains(&(content, Need::Shown));
                    is_shown.then(|| store.note_loss(content.into()))
                };
                *count += u64::from(blocking(note).await.is_some());
            }
        }
        Ok(last)
    }

    async fn blame(&self, scrub: &mut Scrub, after: Option<ObjectId>) -> content::Result<Stage> {
        let (last, hurt) = self.find_shown(after, Store::has_damage_in).await?;
        let view = self.view();
        let paths =
            move || Vec::from_iter(hurt.into_iter().filter_map(|(id, bytes)| view.tree().path_of(id, bytes)));
        let paths = blocking(paths).await;
        scrub.unreadable += paths.len() as u64;
        scrub.paths.extend(paths);
        scrub.paths.truncate(MAX_NAMED);
        Ok(last.map_or(Stage::Done, |last| Stage::Blaming(Some(last))))
    }

    /// The last of the next page of objects, and those of their shown contents that `matter`.
    pub(super) async fn find_shown(
        &self,
        after: Option<ObjectId>,
        matter: fn(&Store, Content) -> content::Result<bool>,
    ) -> content::Result<(Option<ObjectId>, Vec<(ObjectId, Content)>)> {
        let view = self.view();
        self.with_store(move |store| {
            let (mut last, mut found) = (None, Vec::new());
            for (object, needs) in view.tree().retained(after).take(OBJECTS_PER_STEP) {
                last = Some(object);
                for (content, need) in needs {
                    if need == Need::Shown
                        && found.last() != Some(&(object, content))
                        && matter(store, content)?
                    {
                        found.push((object, content));
                    }
                }
            }
            Ok((last, found))
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forty_terabytes_take_four_days_or_half_of_a_slower_disks_time() {
        let (step, stored) = (64_000_000, 40_000_000_000_000);
        let days = |took: Duration| (took + pause_after(step, took, stored)).as_secs_f64() * 625e3 / 86_400.0;
        assert_eq!([10, 640].map(|ms| days(Duration::from_millis(ms)).round()), [4.0, 9.0]);
    }
}
