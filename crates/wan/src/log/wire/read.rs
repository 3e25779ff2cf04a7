//! Columns into a batch. It mirrors [`super::write`], and trusts nothing that it reads.

use hawser_model::codec::DecodeError;
use hawser_model::{
    Action, Body, Content, Entry, EntryId, Lamport, ObjectId, Op, Origin, Place, Sealed, Seen, Time,
    VersionId,
};
use hawser_replica::{Batch, CommitRun, Commits, Run};

use super::columns::Column::{Ids, Names, Numbers, Random, Rest, Shape};
use super::columns::Reader;
use super::recent::{Naming, Recent, Verb};
use super::{ENDORSED, SALVAGED, malformed};

/// An operation can take three bytes here and hundreds in memory, so the message's length is not bound enough.
const MAX_MEMORY_BYTES: usize = 128 << 20;

type Result<T> = std::result::Result<T, DecodeError>;

pub(super) fn batch(bytes: &[u8], recent: &mut Recent) -> Result<Batch> {
    let mut coder = Coder { input: Reader::new(bytes)?, recent, room: MAX_MEMORY_BYTES };
    let commits = coder.input.take::<Option<usize>>(Shape)?.map(|runs| -> Result<Commits> {
        let (first, (signature, state)) = (coder.input.take(Numbers)?, coder.input.take(Random)?);
        coder.recent.term = coder.input.take::<Option<_>>(Shape)?.unwrap_or(coder.recent.term);
        let runs = coder.list(runs, |coder| {
            let first = EntryId { origin: coder.origin()?, seq: coder.input.take(Numbers)? };
            let held = coder.input.take(Shape)?;
            let entries = coder.entries(Some(EntryId { seq: first.seq.wrapping_add(held), ..first }))?;
            Ok(CommitRun { first, held, entries })
        })?;
        Ok(Commits { first, runs, signature, state, term: coder.recent.term })
    });
    let commits = commits.transpose()?;
    let runs = coder.input.take(Shape)?;
    let tentative = coder.list(runs, |coder| {
        let (signature, extras): (_, u8) = (coder.input.take(Random)?, coder.input.take(Shape)?);
        if extras > SALVAGED | ENDORSED {
            return Err(malformed("a run has something unknown after its signature"));
        }
        let salvage = (extras & SALVAGED != 0).then(|| coder.input.take(Shape)).transpose()?;
        let endorsement = (extras & ENDORSED != 0).then(|| coder.input.take(Random)).transpose()?;
        Ok(Run { signature, salvage, endorsement, entries: coder.entries(None)? })
    })?;
    coder.input.finish()?;
    Ok(Batch { commits, tentative })
}

struct Coder<'a, 'b> {
    input: Reader<'a>,
    recent: &'b mut Recent,
    room: usize,
}

impl Coder<'_, '_> {
    fn spend(&mut self, bytes: usize) -> Result<()> {
        self.room = self.room.checked_sub(bytes).ok_or_else(|| malformed("the batch is too large"))?;
        Ok(())
    }

    fn list<T>(&mut self, count: usize, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.spend(count.saturating_mul(size_of::<T>()))?;
        (0..count).map(|_| item(self)).collect()
    }

    fn entries(&mut self, mut expected: Option<EntryId>) -> Result<Vec<Entry>> {
        let count = self.input.take(Shape)?;
        self.list(count, |coder| {
            let (is_expected, lamport, wall, ashore, ops): (bool, i64, i64, _, _) =
                coder.input.take(Shape)?;
            coder.recent.lamport = coder.recent.lamport.wrapping_add(lamport as u64);
            coder.recent.wall_seconds = coder.recent.wall_seconds.wrapping_add(wall);
            let (uid, fleet, steps, after): (_, _, [i64; 2], _) = coder.input.take(Rest)?;
            let Sealed { count, closed, .. } = coder.recent.sealed;
            let (count, closed) = (count.wrapping_add_signed(steps[0]), closed.wrapping_add_signed(steps[1]));
            let sealed = Sealed { count, closed, after };
            coder.recent.sealed = sealed;
            let id = match is_expected {
                true => expected.ok_or_else(|| malformed("a run's first entry has no name"))?,
                false => EntryId { origin: coder.origin()?, seq: coder.input.take(Numbers)? },
            };
            let ops = coder.list(ops, Self::op)?;
            expected = Some(EntryId { seq: id.seq.wrapping_add(1), ..id });
            let (lamport, wall_seconds) = (Lamport(coder.recent.lamport), coder.recent.wall_seconds);
            Ok(Entry { id, lamport, wall_seconds, uid, ashore, ops, fleet, sealed })
        })
    }

    fn op(&mut self) -> Result<Op> {
        let naming = self.input.take(Shape)?;
        let object = match naming {
            Naming::Again => {
                self.recent.object.ok_or_else(|| malformed("the first operation has no object"))?
            }
            Naming::Object | Naming::Both => ObjectId(self.version()?),
        };
        let version = if naming == Naming::Both { self.version()? } else { self.recent.expected(object) };
        let action = match self.input.take(Shape)? {
            Verb::Create => {
                let (place, (body, mtime)) = (self.place()?, self.content()?);
                if let Some(attrs) = self.input.take(Rest)? {
                    self.recent.attrs = attrs;
                }
                self.spend(
                    self.recent.attrs.xattrs.iter().map(|(name, value)| 64 + name.len() + value.len()).sum(),
                )?;
                Action::Create { place, body, mtime, attrs: self.recent.attrs.clone() }
            }
            Verb::Write => {
                let (version, (body, mtime)) = (self.version()?, self.content()?);
                Action::Write { version, body, mtime }
            }
            Verb::Move => {
                let (pin, passage) = (self.input.take(Shape)?, self.input.take(Rest)?);
                Action::Move { from: self.place()?, to: self.place()?, pin, passage }
            }
            Verb::Delete => Action::Delete { from: self.place()? },
            Verb::Other => self.input.take(Rest)?,
        };
        let op = Op { seen: Seen { object, version }, action };
        self.recent.note(op.seen, op.made());
        Ok(op)
    }

    fn content(&mut self) -> Result<(Body, Time)> {
        self.recent.mtime.0 = self.recent.mtime.0.wrapping_add(self.input.take(Numbers)?);
        let body = match self.input.take(Shape)? {
            true => Body::File(Content { id: self.input.take(Random)?, size: self.input.take(Numbers)? }),
            false => self.input.take(Rest)?,
        };
        Ok((body, self.recent.mtime))
    }

    fn place(&mut self) -> Result<Place> {
        Ok(Place { parent: ObjectId(self.version()?), name: self.input.take(Names)? })
    }

    fn version(&mut self) -> Result<VersionId> {
        let origin = self.origin()?;
        let serial = match self.input.take(Shape)? {
            true => self.recent.serial(origin).wrapping_add_signed(self.input.take::<i8>(Ids)?.into()),
            false => self.input.take(Ids)?,
        };
        Ok(VersionId { origin, serial })
    }

    fn origin(&mut self) -> Result<Origin> {
        let Some(position) = self.input.take::<usize>(Shape)?.checked_sub(1) else {
            let origin = self.input.take(Random)?;
            self.recent.add_origin(origin);
            return Ok(origin);
        };
        self.recent.origin(position).ok_or_else(|| malformed("it names an origin that has not been sent"))
    }
}
