//! Carrying on from a damaged log, where there is no other node to ask.
//!
//! A frame with one damaged word is mended. Failing that:
//!
//! Most of a log has been applied long ago. The first entry after the last damaged frame, or the first [`Record::End`],
//! says how far the lost entries can have gone. If the state machine has come that far, nothing is missing.
//! Otherwise only an administrator may say that the log is to end before the damage.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use hawser_model::codec;
use openraft::LogIdOptionExt;

use super::frame::{self, End};
use super::writer::segment_bytes;
use super::{Head, Log, Opening, Record, list, move_aside, path, sync_dir};
use crate::machine::Logged;
use crate::types::{LogId, Vote};

/// Puts right the frames that can be. Returns whether there were any.
pub(crate) fn mend(dir: &Path) -> io::Result<bool> {
    let mut has_mended = false;
    for number in list(dir)? {
        let (bytes, mut next) = (fs::read(path(dir, number))?, Some(0));
        while let Some(offset) = next {
            next = if let Some(body) = frame::decode(number, &bytes, offset) {
                Some(offset + frame::length(body.len()))
            } else if let Some(frame) = frame::mend(number, &bytes, offset) {
                let file = File::options().write(true).open(path(dir, number))?;
                file.write_all_at(&frame, offset as u64)?;
                file.sync_data()?;
                has_mended = true;
                Some(offset + frame.len())
            } else {
                frame::next_sound(number, &bytes, offset)
            };
        }
    }
    Ok(has_mended)
}

/// What is left of a damaged log.
pub(crate) struct Salvage {
    applied: LogId,
    segments: Vec<u64>,
    /// All the sound frames.
    all: Log,
    /// Those after the last damage.
    rest: Log,
    /// The index from which `rest` has every entry, once a record has shown it.
    whole_from: Option<u64>,
}

impl Salvage {
    /// `None` if an entry after `applied` may be lost. It changes nothing.
    pub fn find(dir: &Path, applied: LogId) -> io::Result<Option<Self>> {
        let salvage = Self::read_all(dir, applied)?;
        Ok(salvage.is_enough().then_some(salvage))
    }

    /// Gives up the first entry after `applied` that is lost, and all that follow: they would mean something else without it.
    pub fn up_to_damage(dir: &Path, applied: LogId) -> io::Result<Self> {
        let mut salvage = Self::read_all(dir, applied)?;
        let entries = &salvage.all.entries;
        let is_the_same = entries.get(&applied.index).is_none_or(|entry| entry.log_id == applied);
        let kept = (applied.index + 1..).map_while(|index| entries.get(&index).filter(|_| is_the_same));
        salvage.rest = Log::default();
        kept.for_each(|entry| salvage.rest.play(Record::Append(entry.clone())));
        Ok(salvage)
    }

    fn read_all(dir: &Path, applied: LogId) -> io::Result<Self> {
        let (all, rest) = Default::default();
        let mut salvage = Self { applied, segments: list(dir)?, all, rest, whole_from: None };
        let mut previous = None;
        for number in salvage.segments.clone() {
            let end =
                salvage.read(number, &fs::read(path(dir, number))?, previous).map_err(io::Error::other)?;
            previous = Some((number, end));
        }
        Ok(salvage)
    }

    fn is_enough(&self) -> bool {
        let (entries, next) = (&self.rest.entries, self.applied.index + 1);
        let is_unbroken = entries.range(next..).zip(next..).all(|((at, _), wanted)| *at == wanted);
        let is_the_same = entries.get(&self.applied.index).is_none_or(|entry| entry.log_id == self.applied);
        self.whole_from.is_some_and(|from| from <= next) && is_unbroken && is_the_same
    }

    /// Plays one segment, given the number and the end of the one before, and returns its own end.
    fn read(
        &mut self,
        number: u64,
        bytes: &[u8],
        previous: Option<(u64, usize)>,
    ) -> Result<usize, codec::DecodeError> {
        let (mut offset, mut file_bytes) = (0, segment_bytes(0));
        loop {
            if let Some(body) = frame::decode(number, bytes, offset) {
                if offset > 0 {
                    Record::decode_all(body)?.for_each(|record| self.play(record));
                } else {
                    let opening: Opening = codec::decode(body)?;
                    if previous != Some((number.wrapping_sub(1), opening.previous_end)) {
                        self.skip();
                    }
                    (self.all.head, file_bytes) = (opening.head, opening.file_bytes);
                }
                offset += frame::length(body.len());
                continue;
            }
            let is_end = offset > 0 && frame::diagnose(number, bytes, offset) != End::Damaged;
            if bytes.len() >= file_bytes
                && (is_end || offset > 0 && is_too_short_for_an_entry(&bytes[offset..]))
            {
                return Ok(offset);
            }
            self.skip();
            match frame::next_sound(number, bytes, offset) {
                Some(next) => offset = next,
                None => return Ok(offset),
            }
        }
    }

    fn skip(&mut self) {
        (self.rest, self.whole_from) = Default::default();
    }

    fn play(&mut self, record: Record) {
        let from = match &record {
            Record::Truncate(index) | Record::End(index) => Some(*index),
            Record::Reset(last) => Some(last.next_index()),
            other => other.index(),
        };
        self.whole_from = self.whole_from.into_iter().chain(from).min();
        self.all.play(record.clone());
        self.rest.play(record);
    }

    /// What the new log will not have.
    pub fn spent(&self) -> Vec<Logged> {
        self.all.logged(..=self.applied.index)
    }

    /// Begins a new log after what is applied, which must be durable, and sets the old files aside.
    pub fn replace_files(mut self, dir: &Path) -> io::Result<()> {
        let entries = self.rest.entries.split_off(&(self.applied.index + 1));
        // The last vote may be among what was lost.
        let leader = entries.values().last().map_or(self.applied, |entry| entry.log_id).leader_id;
        let vote = self.all.head.vote.filter(|vote| vote.leader_id >= leader);
        let head = Head { vote: vote.or(Some(Vote::new(leader.term, leader.node_id))), ..self.all.head };
        let records =
            [Record::Reset(Some(self.applied))].into_iter().chain(entries.into_values().map(Record::Append));
        let body = codec::encode(&Vec::from_iter(records));

        // A number is left out. So after a crash half-way the old files still count as damaged, and this one is found again.
        let number = self.segments.last().map_or(1, |last| last + 2);
        let file_bytes = segment_bytes(frame::length(body.len()));
        let mut bytes =
            frame::encode(number, 0, &codec::encode(&Opening { file_bytes, previous_end: 0, head }), false);
        bytes.extend(frame::encode(number, bytes.len(), &body, false));
        bytes.resize(file_bytes, 0);
        let mut file = File::create(dir.join("next"))?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        fs::rename(dir.join("next"), path(dir, number))?;
        sync_dir(dir)?;
        move_aside(dir, self.segments)?;
        sync_dir(dir)
    }
}

/// A log that was closed, or left idle, ends in a frame with nothing but a [`Record::End`].
fn is_too_short_for_an_entry(tail: &[u8]) -> bool {
    tail.iter().skip(frame::length(1)).all(|&byte| byte == 0)
}
