//! Taking a bundle in, at a site that goes on working.
//!
//! The bundle only says which version some blobs are for. What that version's bytes must be comes from
//! this site's own log, so nothing in a bundle can make a file show the wrong ones.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::File;
use std::path::{Path, PathBuf};

use hawser_content::{Blob, Pin, Purpose};
use hawser_model::{Content, Seen, codec};
use hawser_replica::{Batch, MAX_MESSAGE_BYTES};
use hawser_site::Site;
use hawser_trust::{Certificates, Credentials};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::{block_in_place, yield_now};

use crate::early::{Early, Spares};
use crate::notes::Note;
use crate::part::{self, Reader, Record};
use crate::{Error, Progress};

/// How many files are made durable and shown together.
const FILES_PER_ROUND: usize = 1024;

/// Batches go in together until they pass this, so that any of them fit in one command.
const BATCHES_BYTES: u64 = MAX_MESSAGE_BYTES as u64 / 8;

/// A version that this site wants, with pins on the blobs that have come for it.
struct Incoming {
    seen: Seen,
    content: Content,
    pins: Vec<Pin>,
}

/// Keeps the blobs of files that a run has begun from being reclaimed, so that the next can finish them.
#[derive(Default)]
pub struct Unfinished {
    pins: Mutex<BTreeMap<Seen, Vec<Pin>>>,
    spares: Spares,
}

struct Applier<'a> {
    site: &'a Site,
    credentials: &'a Credentials,
    unfinished: &'a Unfinished,
    /// The files that this run has passed the end of, and that were not whole then.
    broken: BTreeSet<Seen>,
    progress: &'a watch::Sender<Progress>,
    batches: Vec<Batch>,
    batches_bytes: u64,
    /// It may go on in the next part.
    file: Option<Incoming>,
    whole: Vec<Incoming>,
    /// Something in the present part needs what has not come yet.
    is_early: bool,
}

/// Takes in all the parts in `dirs`. A bad one is counted in `progress`, and the rest are still used.
pub async fn apply(
    site: &Site,
    credentials: &Credentials,
    (notes, unfinished): (&Path, &Unfinished),
    dirs: &[PathBuf],
    progress: &watch::Sender<Progress>,
) -> Result<(), Error> {
    let (note, paths) = (Note::open(notes, "apply")?, part::gather(dirs)?);
    progress.send_modify(|progress| part::note_gaps(&paths, progress));
    let mut done: BTreeSet<OsString> = note.load().unwrap_or_default();
    let mut early = Early::load(&note)?;
    let (broken, batches, batches_bytes, file, whole, is_early) = Default::default();
    let mut applier = Applier {
        site,
        credentials,
        unfinished,
        broken,
        progress,
        batches,
        batches_bytes,
        file,
        whole,
        is_early,
    };
    for path in &paths {
        let mark = block_in_place(|| part::fingerprint(path));
        if mark.as_ref().is_some_and(|mark| done.contains(mark)) {
            progress.send_modify(|progress| progress.resumed_parts += 1);
            continue;
        }
        let is_early = applier.take_in(path, None).await?;
        block_in_place(|| unfinished.spares.set(path, is_early, notes));
        block_in_place(|| early.set(path, is_early))?;
        // Parts after a bad one may have needed it, so they are read again next time.
        if progress.borrow().failures == 0 && applier.broken.is_empty() {
            done.extend(mark);
            block_in_place(|| site.content().sync())?;
            block_in_place(|| note.save(&done))?;
        }
    }
    let mut due = BTreeSet::from_iter(paths.iter().filter_map(|path| early.due_after(path)));
    while let Some(place) = due.pop_first() {
        let Some((path, spare)) = unfinished.spares.take(&place) else {
            let ((bundle, number), advice) = (place, "apply its disk again, and those after it");
            progress.send_modify(|it| {
                it.fail(format!("part {number} of bundle {bundle} came too early: {advice}"))
            });
            continue;
        };
        let is_early = applier.take_in(&path, Some(spare)).await?;
        block_in_place(|| early.set(&path, is_early))?;
        progress.send_modify(|progress| progress.goes_on &= !part::is_last(&path));
        due.extend(early.due_after(&path));
    }
    block_in_place(|| applier.report_what_is_lacking());
    block_in_place(|| note.discard())
}

impl Drop for Applier<'_> {
    fn drop(&mut self) {
        self.set_file_aside();
        let rows = self.site.view();
        self.unfinished.pins.lock().retain(|seen, _| !rows.tree().is_readable(*seen));
    }
}

impl Applier<'_> {
    /// Takes in the part at `path`, or its `spare`. Returns whether it needs what has not come yet.
    async fn take_in(&mut self, path: &Path, spare: Option<File>) -> Result<bool, Error> {
        let read = self.read(path, spare).await;
        // All that came before a fault is sound.
        match read.and(self.flush(path).await) {
            Ok(()) => self.progress.send_modify(|progress| progress.parts += 1),
            Err(error @ (Error::Damaged(..) | Error::Foreign(_) | Error::Io(..))) => {
                self.progress.send_modify(|progress| progress.fail(error))
            }
            Err(error) => return Err(error),
        }
        Ok(std::mem::take(&mut self.is_early))
    }

    async fn read(&mut self, path: &Path, spare: Option<File>) -> Result<(), Error> {
        let open = || spare.map_or_else(|| Reader::open(path), |spare| Reader::of(spare, path));
        let (mut reader, label) = block_in_place(open)?;
        if label.fleet != self.site.fresh().await.tree().genesis().fleet {
            return Err(Error::Foreign(path.to_owned()));
        }
        let (mut before, mut unknown, mut exporter, mut is_refused) = (reader.bytes, 0, None, false);
        while let Some(record) = block_in_place(|| reader.next())? {
            let bytes = reader.bytes - std::mem::replace(&mut before, reader.bytes);
            match record {
                Record::Exporter(certificates) => exporter = Some(certificates),
                Record::Batch(batch, signature) => {
                    let signed = |it: &&Certificates| it.verify(&codec::encode(&batch), &signature);
                    let exporter = exporter.as_ref().filter(signed);
                    let exporter =
                        exporter.ok_or_else(|| reader.damaged("was altered: a signature is wrong"))?;
                    is_refused |= self.refuses(exporter, path)?;
                    if !is_refused {
                        if self.batches_bytes + bytes > BATCHES_BYTES {
                            self.ingest(path).await?;
                        }
                        self.batches.push(batch);
                        self.batches_bytes += bytes;
                    }
                }
                // The disk of a lost vessel may have the last copy of a version that is missing.
                Record::File(seen) if is_refused && !self.site.view().tree().is_missing(seen) => {
                    self.end_file_if_whole()?;
                    self.give_up_file();
                }
                Record::File(seen) => {
                    self.ingest(path).await?;
                    unknown += u64::from(!self.begin_file(seen)?);
                    self.is_early |= unknown > 0;
                }
                Record::Blob(blob) => block_in_place(|| self.store(&blob, &reader))?,
                Record::Label(_) | Record::End => return Err(reader.damaged("has a second label")),
            }
            if self.whole.len() >= FILES_PER_ROUND {
                self.land().await?;
            }
            self.progress.send_modify(|progress| progress.bytes += bytes);
            yield_now().await;
        }
        if is_refused {
            return Err(reader.damaged(
                "was written by a site that has been retired, or with keys that have been revoked. \
                 Only the bytes of missing versions are taken from it",
            ));
        }
        let what = format!(
            "has {unknown} file(s) that this site has not heard of: it needs an earlier part, or the log"
        );
        if unknown == 0 { Ok(()) } else { Err(Error::Damaged(path.to_owned(), what)) }
    }

    /// Whether the link of `exporter` would be refused.
    fn refuses(&self, exporter: &Certificates, path: &Path) -> Result<bool, Error> {
        let peer = self.credentials.check(exporter).ok_or_else(|| Error::Foreign(path.to_owned()))?;
        let rows = self.site.view();
        Ok(rows.tree().is_retired(peer.site) || peer.generation < rows.tree().key_generation(peer.site))
    }

    fn report_what_is_lacking(&self) {
        let rows = self.site.view();
        let view = rows.tree();
        self.progress.send_modify(|progress| {
            for seen in self.broken.iter().filter(|seen| !view.is_readable(**seen)) {
                let name =
                    view.branch_of(*seen).map(|branch| branch.place.name.to_string()).unwrap_or_default();
                progress
                    .fail(format!("{name} is not whole: apply all the disks again, together or in order"));
            }
            progress.still_incoming = view.totals().incoming_files;
        });
    }

    async fn flush(&mut self, path: &Path) -> Result<(), Error> {
        self.end_file_if_whole()?;
        if part::is_last(path) {
            self.give_up_file();
        }
        self.land().await?;
        self.ingest(path).await
    }

    async fn ingest(&mut self, path: &Path) -> Result<(), Error> {
        let batches = std::mem::take(&mut self.batches);
        if std::mem::take(&mut self.batches_bytes) == 0 {
            return Ok(());
        }
        self.site.ingest(&batches).await.map_err(|refusal| {
            self.is_early = true;
            Error::Damaged(path.to_owned(), format!("was altered, or needs an earlier part: {refusal}"))
        })?;
        let entries = batches.iter().flat_map(Batch::entries).count();
        self.progress.send_modify(|progress| progress.entries += entries as u64);
        Ok(())
    }

    /// Returns whether this site has heard of it.
    fn begin_file(&mut self, seen: Seen) -> Result<bool, Error> {
        self.end_file_if_whole()?;
        if self.file.as_ref().is_some_and(|file| file.seen == seen) {
            return Ok(true);
        }
        self.give_up_file();
        let rows = self.site.view();
        let Some(content) = rows.tree().content_of(seen) else { return Ok(false) };
        // One that has been saved over since is still worth having: the link then carries only the change.
        let wanted = || Incoming { seen, content, pins: vec![self.site.content().pin(content)] };
        self.file = (!rows.tree().is_readable(seen)).then(wanted);
        Ok(true)
    }

    /// For a file that is not whole, though no more of it follows. It may yet come again, or be replaced.
    fn give_up_file(&mut self) {
        self.broken.extend(self.file.as_ref().map(|file| file.seen));
        self.set_file_aside();
    }

    fn set_file_aside(&mut self) {
        if let Some(Incoming { seen, pins, .. }) = self.file.take() {
            self.unfinished.pins.lock().entry(seen).or_default().extend(pins);
        }
    }

    fn store(&mut self, blob: &Blob, reader: &Reader) -> Result<(), Error> {
        let Some(file) = &mut self.file else { return Ok(()) };
        match self.site.content().put(blob, Purpose::Incoming) {
            Ok(pin) => file.pins.push(pin),
            // That is on another disk, or in an earlier version that this site was taken to have. The file stays unfinished.
            Err(hawser_content::Error::Missing(_)) => self.is_early = true,
            Err(error @ hawser_content::Error::Invalid { .. }) => {
                return Err(reader.damaged(format!("was altered ({error})")));
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    fn end_file_if_whole(&mut self) -> Result<(), Error> {
        let is_whole = self.file.as_ref().map(|file| self.site.content().holds(file.content)).transpose()?;
        if let Some(mut file) = self.file.take_if(|_| is_whole == Some(true)) {
            file.pins.truncate(1);
            self.whole.push(file);
        }
        Ok(())
    }

    async fn land(&mut self) -> Result<(), Error> {
        let files = std::mem::take(&mut self.whole);
        let (versions, contents): (Vec<_>, Vec<_>) =
            files.iter().map(|file| (file.seen, file.content)).unzip();
        self.site.secure_all(&contents, Purpose::Incoming).await?;
        self.site.land(&versions).await?;
        self.progress.send_modify(|progress| progress.files += files.len() as u64);
        Ok(())
    }
}
