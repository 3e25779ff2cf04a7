//! Finding the damage in one file, for a [proof](crate::proof).

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::thread;

use hawser_model::Content;

use crate::blob::Node;
use crate::list::Child;
use crate::read::{Placed, Step};
use crate::record::Location;
use crate::record::Position;
use crate::{BlobId, Error, Result, Store, list};

/// The chunks of a file this large are read by so many threads. It is not shown until they have been.
const SHARED_READ_FROM_BYTES: u64 = 64 << 20;
const READERS: usize = 4;
/// A bucket is slow to answer each request.
const BUCKET_READERS: usize = 16;

/// What reading a file's records has shown.
#[derive(Default)]
pub(crate) struct Reading {
    /// They are among [`Store::damaged`] too.
    pub bad: Vec<BlobId>,
    /// Some are in a bucket, and have not been read.
    pub has_left_out: bool,
}

impl Store {
    /// It fails with [`Error::Invalid`] if a blob has another size than the content, or a list, claims for it.
    pub(crate) fn read_records(&self, content: Content, reads_bucket: bool) -> Result<Reading> {
        let new_from = self.0.assembled.take(content.into());
        let (mut reading, mut opened) = (Reading::default(), HashSet::new());
        let mut stack = Vec::from_iter((content != Content::EMPTY).then(|| Child::from(content)));
        while let Some(child @ Child { id, size }) = stack.pop() {
            let is_sound = match self.find(id)? {
                _ if list::zeros(id).is_some() => self.node_once(child).map(|_| true)?,
                None => false,
                Some(location) if !reads_bucket && self.0.packs.is_remote(location.at.pack) => {
                    reading.has_left_out = true;
                    true
                }
                Some(location) if location.level == 0 && self.is_sound_chunk(child)? => true,
                Some(_) if !opened.insert((id, size)) => true,
                Some(_) => match self.node_once(child) {
                    Ok(Node::List(list))
                        if list.level() == 1 && reads_bucket && self.has_any_in_bucket(list.children()) =>
                    {
                        let is_sound = |chunk| self.is_sound_chunk(chunk).unwrap_or(false);
                        stack.extend(all_but(list.children(), BUCKET_READERS, &is_sound));
                        true
                    }
                    Ok(Node::List(list)) if list.level() == 1 && content.size >= SHARED_READ_FROM_BYTES => {
                        stack.extend(self.doubtful_among(list.children(), new_from).into_iter().rev());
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
                reading.bad.push(id);
            }
        }
        Ok(reading)
    }

    fn has_any_in_bucket(&self, blobs: &[Child]) -> bool {
        let is_remote = |at: Location| self.0.packs.is_remote(at.at.pack);
        self.bucket_state().is_some()
            && blobs.iter().any(|it| self.locate(it.id).is_ok_and(|at| at.is_some_and(is_remote)))
    }

    /// Whether a proof of `content` has to read from a bucket. Finding out does not.
    pub fn is_partly_in_bucket(&self, content: Content) -> bool {
        let in_bucket = &mut |at: Placed| match at {
            _ if self.has_any_in_bucket(&[at.child]) => ControlFlow::Break(()),
            _ if at.is_hole() => ControlFlow::Continue(Step::Over),
            _ => ControlFlow::Continue(Step::Into),
        };
        self.bucket_state().is_some()
            && (self.has_any_in_bucket(&[content.into()])
                || self.without_waiting().walk(content, in_bucket).is_ok_and(|found| found.is_some()))
    }

    fn is_sound_chunk(&self, Child { id, size }: Child) -> Result<bool> {
        Ok(self.sound_copy(id)?.is_some_and(|it| it.plain_len() == Some(size)))
    }

    /// All of `chunks` but those that are on this disk and sound, or were written from `new_from` on.
    fn doubtful_among(&self, chunks: &[Child], new_from: Option<Position>) -> Vec<Child> {
        let is_new = |chunk: &Child, from| {
            self.locate(chunk.id).is_ok_and(|found| found.is_some_and(|it| it.level == 0 && it.at >= from))
                && !self.0.damaged.lock().contains(&chunk.id)
        };
        let chunks = Vec::from_iter(
            chunks.iter().copied().filter(|it| !new_from.is_some_and(|from| is_new(it, from))),
        );
        let is_sound = |chunk: Child| {
            let is_local = |found: Location| found.level == 0 && !self.0.packs.is_remote(found.at.pack);
            self.locate(chunk.id).is_ok_and(|found| found.is_some_and(is_local))
                && self.is_sound_chunk(chunk).unwrap_or(false)
        };
        all_but(&chunks, READERS, &is_sound)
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

/// The `chunks` that so many threads do not find sound.
fn all_but(chunks: &[Child], readers: usize, is_sound: &(impl Fn(Child) -> bool + Sync)) -> Vec<Child> {
    let doubtful = |part: &[Child]| Vec::from_iter(part.iter().copied().filter(|&it| !is_sound(it)));
    thread::scope(|scope| {
        let start = |part| (part, thread::Builder::new().spawn_scoped(scope, move || doubtful(part)));
        let readers = Vec::from_iter(chunks.chunks(chunks.len().div_ceil(readers).max(1)).map(start));
        let found = readers.into_iter().map(|(part, reader)| {
            reader.ok().and_then(|reader| reader.join().ok()).unwrap_or_else(|| part.to_vec())
        });
        found.flatten().collect()
    })
}
