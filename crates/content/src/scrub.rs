//! Reading everything now and then, so that rot is found while there is still a good copy elsewhere.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::thread;

use hawser_model::Content;

use crate::blob::Node;
use crate::list::Child;
use crate::read::Step;
use crate::record::Location;
use crate::{BlobId, Error, Result, Store, list};

const PAGE_ENTRIES: usize = 64;

/// What a seek is worth, so that many small blobs do not take all of the disk's time.
const LEAST_BYTES: u64 = 16 << 10;

/// The chunks of a file this large are read by so many threads. It is not shown until they have been.
const SHARED_READ_FROM_BYTES: u64 = 64 << 20;
const READERS: usize = 4;

/// What one call of [`Store::scrub`] has read.
#[derive(Clone, Debug, Default)]
pub struct Scrubbed {
    /// Where to go on, unless it has reached the end.
    pub last: Option<BlobId>,
    /// How many blobs.
    pub blobs: u64,
    /// Their size in the packs.
    pub bytes: u64,
    /// Those that are damaged. They are among [`Store::damaged`] too.
    pub damaged: Vec<BlobId>,
}

impl Store {
    /// Checks about `bytes` of blobs against their hashes, in the order of their names.
    pub fn scrub(&self, after: Option<BlobId>, bytes: u64) -> Result<Scrubbed> {
        if after.is_none() {
            // On a full disk the newest blobs stay out of the index, and are left for another time.
            drop(self.sync_index());
        }
        let (mut done, mut cost) = (Scrubbed { last: after, ..Scrubbed::default() }, 0);
        while cost < bytes {
            let page = self.0.index.read(&self.0.packs, |index| index.page(done.last, PAGE_ENTRIES))?;
            done.last = page.last().map(|&(id, _)| id);
            if page.is_empty() {
                break;
            }
            for (id, location) in page {
                cost += LEAST_BYTES.max(location.bytes.into());
                done.blobs += 1;
                done.bytes += u64::from(location.bytes);
                match self.load(id) {
                    Ok(_) | Err(Error::Missing(_)) => {}
                    Err(Error::Damaged(_)) => done.damaged.push(id),
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(done)
    }

    /// Reads the records of a content that is held, and returns the blobs that are bad. They are among
    /// [`Self::damaged`] too. It leaves alone what has moved to a bucket, which may not answer.
    ///
    /// It fails with [`Error::Invalid`] if a blob has another size than the content, or a list, claims for it.
    pub fn find_damage_in(&self, content: Content) -> Result<Vec<BlobId>> {
        let (mut bad, mut opened) = (Vec::new(), HashSet::new());
        let mut stack = Vec::from_iter((content != Content::EMPTY).then(|| Child::from(content)));
        while let Some(child @ Child { id, size }) = stack.pop() {
            let is_sound = match self.locate(id)? {
                _ if list::zeros(id).is_some() => self.node_once(child).map(|_| true)?,
                None => false,
                Some(location) if self.0.packs.is_remote(location.at.pack) => true,
                Some(location) if location.level == 0 && self.is_sound_chunk(child)? => true,
                Some(_) if !opened.insert((id, size)) => true,
                Some(_) => match self.node_once(child) {
                    Ok(Node::List(list)) if list.level() == 1 && content.size >= SHARED_READ_FROM_BYTES => {
                        stack.extend(self.doubtful_among(list.children()).into_iter().rev());
                        true
                    }
                    Ok(Node::List(list)) => {
                        stack.extend(list.children().iter().rev());
                        true
                    }
                    Ok(Node::Chunk(_)) => true,
                    Err(Error::Missing(_) | Error::Damaged(_)) => false,
                    Err(error) => return Err(error),
                },
            };
            if !is_sound {
                self.note_damage(id);
                bad.push(id);
            }
        }
        Ok(bad)
    }

    fn is_sound_chunk(&self, Child { id, size }: Child) -> Result<bool> {
        Ok(self.sound_copy(id)?.is_some_and(|it| it.plain_len() == Some(size)))
    }

    /// All of `chunks` but those that are on this disk and sound.
    fn doubtful_among(&self, chunks: &[Child]) -> Vec<Child> {
        let is_sound = |chunk: Child| {
            let is_local = |found: Location| found.level == 0 && !self.0.packs.is_remote(found.at.pack);
            self.locate(chunk.id).is_ok_and(|found| found.is_some_and(is_local))
                && self.is_sound_chunk(chunk).unwrap_or(false)
        };
        let doubtful = |part: &[Child]| Vec::from_iter(part.iter().copied().filter(|&it| !is_sound(it)));
        thread::scope(|scope| {
            let start = |part| (part, thread::Builder::new().spawn_scoped(scope, move || doubtful(part)));
            let readers = Vec::from_iter(chunks.chunks(chunks.len().div_ceil(READERS)).map(start));
            let found = readers.into_iter().map(|(part, reader)| {
                reader.ok().and_then(|reader| reader.join().ok()).unwrap_or_else(|| part.to_vec())
            });
            found.flatten().collect()
        })
    }

    /// Whether any blob of `content` is known to be damaged. It reads no chunk but a root.
    pub fn has_damage_in(&self, content: Content) -> Result<bool> {
        let is_damaged = |id| self.0.damaged.lock().contains(&id);
        if is_damaged(content.into()) {
            return Ok(true);
        }
        let found = self.walk(content, &mut |at| match at {
            _ if is_damaged(at.child.id) => ControlFlow::Break(()),
            _ if at.is_hole() => ControlFlow::Continue(Step::Over),
            _ => ControlFlow::Continue(Step::Into),
        });
        match found {
            Ok(found) => Ok(found.is_some()),
            Err(Error::Damaged(_)) => Ok(true),
            Err(Error::Missing(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }
}
