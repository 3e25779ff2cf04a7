//! Taking a bundle in, at a site that goes on working.
//!
//! The bundle only says which version some blobs are for. What that version's bytes must be comes from
//! this site's own log, so nothing in a bundle can make a file show the wrong ones.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use hawser_content::{Blob, Pin, Purpose};
use hawser_model::{Content, Seen};
use hawser_replica::{Batch, MAX_MESSAGE_BYTES};
use hawser_site::Site;
use tokio::sync::watch;
use tokio::task::{block_in_place, yield_now};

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

struct Applier<'a> {
    site: &'a Site,
    progress: &'a watch::Sender<Progress>,
    batches: Vec<Batch>,
    batches_bytes: u64,
    /// It may go on in the next part.
    file: Option<Incoming>,
    whole: Vec<Incoming>,
}

/// Takes in all the parts in `dirs`. A bad one is counted in `progress`, and the rest are still used.
pub async fn apply(
    site: &Site,
    notes: &Path,
    dirs: &[PathBuf],
    progress: &watch::Sender<Progress>,
) -> Result<(), Error> {
    let (note, paths) = (Note::open(notes, "apply")?, part::gather(dirs)?);
    progress.send_modify(|progress| part::note_gaps(&paths, progress));
    let mut done: BTreeSet<OsString> = note.load().unwrap_or_default();
    let mut applier =
        Applier { site, progress, batches: Vec::new(), batches_bytes: 0, file: None, whole: Vec::new() };
    for path in paths {
        let name = path.file_name().expect("it was listed").to_owned();
        if done.contains(&name) {
            progress.send_modify(|progress| progress.resumed_parts += 1);
            continue;
        }
        let read = applier.read(&path).await;
        // All that came before a fault is sound.
        match read.and(applier.flush(&path).await) {
            Ok(()) => progress.send_modify(|progress| progress.parts += 1),
            Err(error @ (Error::Damaged(..) | Error::Foreign(_) | Error::Io(..))) => {
                progress.send_modify(|progress| progress.fail(error))
            }
            Err(error) => return Err(error),
        }
        // Parts after a bad one may have needed it, so they are read again next time.
        if progress.borrow().failures == 0 {
            done.insert(name);
            block_in_place(|| site.content().sync())?;
            note.save(&done)?;
        }
    }
    note.discard();
    Ok(())
}

impl Applier<'_> {
    async fn read(&mut self, path: &Path) -> Result<(), Error> {
        let (mut reader, label) = block_in_place(|| Reader::open(path))?;
        if label.fleet != self.site.fresh().await.tree().genesis().fleet {
            return Err(Error::Foreign(path.to_owned()));
        }
        let (mut before, mut unknown) = (reader.bytes, 0);
        while let Some(record) = block_in_place(|| reader.next())? {
            let bytes = reader.bytes - std::mem::replace(&mut before, reader.bytes);
            match record {
                Record::Batch(batch) => {
                    if self.batches_bytes + bytes > BATCHES_BYTES {
                        self.ingest(path).await?;
                    }
                    self.batches.push(batch);
                    self.batches_bytes += bytes;
                }
                Record::File(seen) => {
                    self.ingest(path).await?;
                    unknown += u64::from(!self.begin_file(seen)?);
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
        let what = format!(
            "has {unknown} file(s) that this site has not heard of: it needs an earlier part, or the log"
        );
        if unknown == 0 { Ok(()) } else { Err(Error::Damaged(path.to_owned(), what)) }
    }

    async fn flush(&mut self, path: &Path) -> Result<(), Error> {
        self.end_file_if_whole()?;
        self.land().await?;
        self.ingest(path).await
    }

    async fn ingest(&mut self, path: &Path) -> Result<(), Error> {
        let batches = std::mem::take(&mut self.batches);
        if std::mem::take(&mut self.batches_bytes) == 0 {
            return Ok(());
        }
        self.site.ingest(&batches).await.map_err(|refusal| {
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
        let rows = self.site.view();
        let Some(content) = rows.tree().content_of(seen) else {
            self.file = None;
            return Ok(false);
        };
        // One that has been saved over since is still worth having: the link then carries only the change.
        let wanted = || Incoming { seen, content, pins: vec![self.site.content().pin(content)] };
        self.file = (!rows.tree().is_readable(seen)).then(wanted);
        Ok(true)
    }

    fn store(&mut self, blob: &Blob, reader: &Reader) -> Result<(), Error> {
        let Some(file) = &mut self.file else { return Ok(()) };
        match self.site.content().put(blob, Purpose::Incoming) {
            Ok(pin) => file.pins.push(pin),
            // The exporter took this site to have an earlier version. The link will bring what is missing.
            Err(hawser_content::Error::Missing(_)) => {}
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
