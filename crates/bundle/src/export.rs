//! Writing a bundle, from a site that goes on working.
//!
//! It walks the tree a page of objects at a time, each from a new view, so it holds nothing back for
//! the hours that it may take. Before each page goes whatever that view's log has gained. So no file
//! comes before its entry, and any first few parts are of use by themselves. Last come the versions that were made, or
//! that arrived, after the walk had passed their objects. The log is not followed during those, so that a busy site's bundle ends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use hawser_content::{BlobId, Pin};
use hawser_model::{Content, ObjectId, Op, Seen, SiteName, Time, codec};
use hawser_replica::{Keys, Lacking, MAX_MESSAGE_BYTES};
use hawser_site::{BytesError, Site, View};
use hawser_trust::Signer;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::{block_in_place, yield_now};

use crate::notes::Note;
use crate::part::{self, BundleId, Label, Record, Writer};
use crate::{Error, Progress, at};

const PART_BYTES: u64 = 256 << 20;
const OBJECTS_PER_PAGE: usize = 4096;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A file's blobs are listed in memory. This many are some 250 GB.
const MAX_BLOBS: usize = 4 << 20;

/// What to export, and where to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    /// They are filled one after another.
    pub dirs: Vec<PathBuf>,
    /// Who it is for. Without one it holds everything.
    pub site: Option<SiteName>,
    /// How much each directory may hold, if less than its disk has room for.
    pub limit_bytes: Option<u64>,
    /// Begin a new bundle, even if the last one for that site is unfinished.
    pub restart: bool,
}

/// How far a bundle had come at the end of its last part.
#[derive(Serialize, Deserialize)]
struct Cursor {
    next: Label,
    lacking: Lacking,
    /// The last object that is done.
    after: Option<ObjectId>,
    /// Versions of objects up to that one, which were not to be had when the walk passed.
    missed: BTreeSet<Seen>,
    /// How many blobs have been written for versions of the objects that are not done.
    written: BTreeMap<Seen, usize>,
    /// See [`Progress::failures`]. The run that finishes reports those of the earlier runs too.
    failures: (u64, Vec<String>),
}

/// A version on its way out.
struct Outgoing {
    seen: Seen,
    content: Content,
    blobs: VecDeque<BlobId>,
    _pin: Pin,
}

struct Exporter<'a> {
    site: &'a Site,
    keys: Keys<'a>,
    signer: &'a Signer,
    progress: &'a watch::Sender<Progress>,
    cursor: Cursor,
    page: VecDeque<(ObjectId, Vec<(Seen, Content)>)>,
    /// The page is of the versions that were missed, and nothing follows it.
    is_last_page: bool,
    file: Option<Outgoing>,
}

fn note(notes: &Path, request: &Export) -> Result<Note, Error> {
    Note::open(notes, &request.site.as_ref().map_or("export".into(), |site| format!("export-{site}")))
}

/// Whether [`export`] would carry on with an earlier bundle, and so need not be told what is lacking.
pub fn is_unfinished(notes: &Path, request: &Export) -> Result<bool, Error> {
    Ok(!request.restart && note(notes, request)?.load::<Cursor>().is_some())
}

/// Writes what is `lacking`, of what is in the log. If that ends early, for whatever reason, the next call carries on.
pub async fn export(
    site: &Site,
    (keys, signer): (Keys<'_>, &Signer),
    notes: &Path,
    request: &Export,
    lacking: Lacking,
    progress: &watch::Sender<Progress>,
) -> Result<(), Error> {
    request.dirs.iter().try_for_each(|dir| fs::create_dir_all(dir).map_err(at(dir)))?;
    let (note, fleet) = (note(notes, request)?, site.fresh().await.tree().genesis().fleet);
    let cursor = note.load().filter(|_| !request.restart).unwrap_or_else(|| {
        let bundle = BundleId(Time::from(SystemTime::now()).0 as u64);
        let (after, missed, written, failures) = Default::default();
        Cursor { next: Label { fleet, bundle, number: 0 }, lacking, after, missed, written, failures }
    });
    progress.send_modify(|progress| {
        progress.resumed_parts = cursor.next.number;
        (progress.failures, progress.problems) = cursor.failures.clone();
    });
    let (page, is_last_page, file) = Default::default();
    let mut exporter = Exporter { site, keys, signer, progress, cursor, page, is_last_page, file };
    for dir in &request.dirs {
        let size = |path: &PathBuf| path.metadata().map_or(0, |part| part.len());
        let mut used_bytes: u64 = part::list(dir)?.iter().map(size).sum();
        while let room @ 1.. =
            room_bytes(dir, request.limit_bytes.map(|limit| limit.saturating_sub(used_bytes)))?
        {
            let mut part = Writer::create(dir, exporter.cursor.next)?;
            let is_last = exporter.fill(&mut part, room).await?;
            used_bytes += part.bytes;
            block_in_place(|| part.finish(is_last))?;
            progress.send_modify(|progress| progress.parts += 1);
            if is_last {
                return block_in_place(|| note.discard());
            }
            exporter.cursor.next.number += 1;
            let Progress { failures, problems, .. } = progress.borrow().clone();
            exporter.cursor.failures = (failures, problems);
            block_in_place(|| note.save(&exporter.cursor))?;
        }
    }
    Err(Error::MoreDisks)
}

/// Where the next part in `dir` should stop. The record that passes that must fit too.
fn room_bytes(dir: &Path, allowed_bytes: Option<u64>) -> Result<u64, Error> {
    let disk = rustix::fs::statvfs(dir).map_err(|error| at(dir)(error.into()))?;
    let room = (disk.f_bavail * disk.f_frsize).min(allowed_bytes.unwrap_or(u64::MAX));
    Ok(room.saturating_sub(MAX_MESSAGE_BYTES as u64).min(PART_BYTES))
}

impl Exporter<'_> {
    /// Returns whether that was all.
    async fn fill(&mut self, part: &mut Writer, room_bytes: u64) -> Result<bool, Error> {
        part.write(&Record::Exporter(self.signer.certificates.clone()))?;
        self.file.iter().try_for_each(|file| part.write(&Record::File(file.seen)))?;
        while part.bytes < room_bytes {
            let before = part.bytes;
            if let Some(file) = self.file.take() {
                self.write_blob(part, file).await?;
            } else if let Some((object, versions)) = self.page.front_mut() {
                match versions.pop() {
                    Some((seen, content)) => self.begin_file(part, seen, content).await?,
                    None => {
                        let (object, Cursor { after, missed, written, .. }) = (*object, &mut self.cursor);
                        *after = Some(object).max(*after);
                        written.retain(|seen, _| seen.object != object);
                        // They are in the order of their objects, as the page is.
                        while self.is_last_page && missed.first().is_some_and(|seen| seen.object <= object) {
                            missed.pop_first();
                        }
                        self.page.pop_front();
                    }
                }
            } else if self.is_last_page || !self.turn_page(part).await? {
                return Ok(true);
            }
            self.progress.send_modify(|progress| progress.bytes += part.bytes - before);
            yield_now().await;
        }
        Ok(false)
    }

    /// Writes a batch of the log, or else reads a page. Returns whether there was either.
    async fn turn_page(&mut self, part: &mut Writer) -> Result<bool, Error> {
        let mut rows = self.site.view();
        // A site that is adopting a state has no log to give, which must not pass for the end of it.
        while rows.log().is_adopting() {
            tokio::time::sleep(LOOK_EVERY).await;
            rows = self.site.view();
        }
        block_in_place(|| self.turn_page_of(&rows, part))
    }

    fn turn_page_of(&mut self, rows: &View, part: &mut Writer) -> Result<bool, Error> {
        let Cursor { lacking, after, missed, .. } = &mut self.cursor;
        if let Some(batch) = lacking.next_batch(&rows.log(), self.keys) {
            self.progress.send_modify(|progress| progress.entries += batch.entries().count() as u64);
            let made = batch.entries().flat_map(|entry| &entry.ops).filter_map(Op::made);
            missed.extend(made.filter(|seen| Some(seen.object) <= *after));
            let signature = self.signer.sign(&codec::encode(&batch));
            return part.write(&Record::Batch(batch, signature)).map(|()| true);
        }
        self.progress.send_modify(|progress| progress.without_log = lacking.is_below_floor());
        let view = rows.tree();
        let mut page: Vec<_> = view.readable(*after).take(OBJECTS_PER_PAGE).collect();
        page.iter_mut().for_each(|(_, versions)| versions.retain(|(seen, _)| lacking.may_lack(*seen)));
        // The last one stays, to move the cursor.
        let Some(last) = page.pop() else {
            for object in BTreeSet::from_iter(missed.iter().map(|seen| seen.object)) {
                let mut versions = view.readable_of(object);
                versions.retain(|(seen, _)| missed.contains(seen));
                self.page.push_back((object, versions));
            }
            self.is_last_page = true;
            return Ok(!self.page.is_empty());
        };
        let incoming = view.wants(*after).map(|want| want.seen).take_while(|seen| seen.object <= last.0);
        missed.extend(incoming.filter(|seen| lacking.may_lack(*seen)));
        self.page = page.into_iter().filter(|(_, versions)| !versions.is_empty()).chain([last]).collect();
        Ok(true)
    }

    async fn begin_file(&mut self, part: &mut Writer, seen: Seen, content: Content) -> Result<(), Error> {
        let store = self.site.content();
        let _pin = store.pin(content);
        let list = || {
            let base = self.cursor.lacking.base(&self.site.view().tree(), seen);
            // Damage to the earlier version must not keep this one back.
            store
                .blobs_beyond(content, base, MAX_BLOBS)
                .or_else(|_| store.blobs_beyond(content, None, MAX_BLOBS))
        };
        let Some(blobs) = self.mending(seen, content, list).await? else { return Ok(()) };
        let Some(blobs) = blobs else {
            self.leave_out(seen, content, "it is too large");
            return Ok(());
        };
        let written = self.cursor.written.get(&seen).copied().unwrap_or(0);
        self.file = Some(Outgoing { seen, content, blobs: blobs.into_iter().skip(written).collect(), _pin });
        part.write(&Record::File(seen))
    }

    async fn write_blob(&mut self, part: &mut Writer, mut file: Outgoing) -> Result<(), Error> {
        let Some(id) = file.blobs.pop_front() else {
            self.progress.send_modify(|progress| progress.files += 1);
            return Ok(());
        };
        if let Some(blob) = self.mending(file.seen, file.content, || self.site.content().get(id)).await? {
            block_in_place(|| part.write(&Record::Blob(blob)))?;
            *self.cursor.written.entry(file.seen).or_default() += 1;
            self.file = Some(file);
        }
        Ok(())
    }

    /// Reads some of `content`, with the neighbours' help if need be. `None` if the file must be left out.
    async fn mending<T>(
        &self,
        seen: Seen,
        content: Content,
        read: impl Fn() -> hawser_content::Result<T>,
    ) -> Result<Option<T>, Error> {
        if let Ok(found) = block_in_place(&read) {
            return Ok(Some(found));
        }
        let why = match self.site.hold(content).await {
            // What is held may still be damaged.
            Ok(()) => match block_in_place(read) {
                Ok(found) => return Ok(Some(found)),
                Err(error) => error.to_string(),
            },
            Err(lost @ BytesError::Lost) => lost.to_string(),
            Err(error) => return Err(error.into()),
        };
        // It may just have been saved over, and reclaimed.
        if self.site.view().tree().readable_of(seen.object).contains(&(seen, content)) {
            self.leave_out(seen, content, &why);
        }
        Ok(None)
    }

    fn leave_out(&self, seen: Seen, content: Content, why: &str) {
        let file = self.site.view().tree().label_of(seen.object, content);
        self.progress.send_modify(|progress| progress.fail(format!("{file} is left out: {why}")));
    }
}
