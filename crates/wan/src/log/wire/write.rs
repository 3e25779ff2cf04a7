//! A batch into columns. [`super::read`] mirrors it function for function.

use hawser_model::{Action, Body, Entry, EntryId, Op, Origin, Place, Time, VersionId};
use hawser_replica::Batch;

use super::columns::Column::{Ids, Names, Numbers, Random, Rest, Shape};
use super::columns::Writer;
use super::recent::{Naming, Recent, Verb};
use super::{ENDORSED, SALVAGED};

pub(super) fn batch(batch: &Batch, recent: &mut Recent) -> Writer {
    let mut coder = Coder { out: Writer::default(), recent };
    coder.out.put(Shape, &batch.commits.as_ref().map(|commits| commits.runs.len()));
    if let Some(commits) = &batch.commits {
        coder.out.put(Numbers, &commits.first);
        coder.out.put(Random, &(commits.signature, commits.state));
        let term = std::mem::replace(&mut coder.recent.term, commits.term);
        coder.out.put(Shape, &(term != commits.term).then_some(commits.term));
        for run in &commits.runs {
            coder.origin(run.first.origin);
            coder.out.put(Numbers, &run.first.seq);
            coder.out.put(Shape, &run.held);
            coder.entries(
                &run.entries,
                Some(EntryId { seq: run.first.seq.wrapping_add(run.held), ..run.first }),
            );
        }
    }
    coder.out.put(Shape, &batch.tentative.len());
    for run in &batch.tentative {
        coder.out.put(Random, &run.signature);
        let extras = run.salvage.as_ref().map_or(0, |_| SALVAGED) | run.endorsement.map_or(0, |_| ENDORSED);
        coder.out.put(Shape, &extras);
        run.salvage.iter().for_each(|salvage| coder.out.put(Shape, salvage));
        run.endorsement.iter().for_each(|endorsement| coder.out.put(Random, endorsement));
        coder.entries(&run.entries, None);
    }
    coder.out
}

struct Coder<'a> {
    out: Writer,
    recent: &'a mut Recent,
}

impl Coder<'_> {
    fn entries(&mut self, entries: &[Entry], mut expected: Option<EntryId>) {
        self.out.put(Shape, &entries.len());
        for Entry { id, lamport, wall_seconds, uid, ashore, ops, fleet, sealed } in entries {
            let is_expected = expected == Some(*id);
            let lamport =
                lamport.0.wrapping_sub(std::mem::replace(&mut self.recent.lamport, lamport.0)) as i64;
            let wall =
                wall_seconds.wrapping_sub(std::mem::replace(&mut self.recent.wall_seconds, *wall_seconds));
            self.out.put(Shape, &(is_expected, lamport, wall, ashore, ops.len()));
            let last = std::mem::replace(&mut self.recent.sealed, *sealed);
            let steps = [sealed.count.wrapping_sub(last.count), sealed.closed.wrapping_sub(last.closed)];
            self.out.put(Rest, &(uid, fleet, steps.map(|step| step as i64), sealed.after));
            if !is_expected {
                self.origin(id.origin);
                self.out.put(Numbers, &id.seq);
            }
            ops.iter().for_each(|op| self.op(op));
            expected = Some(EntryId { seq: id.seq.wrapping_add(1), ..*id });
        }
    }

    fn op(&mut self, op: &Op) {
        let Op { seen, action } = op;
        let naming = match (
            self.recent.object == Some(seen.object),
            self.recent.expected(seen.object) == seen.version,
        ) {
            (true, true) => Naming::Again,
            (false, true) => Naming::Object,
            (_, false) => Naming::Both,
        };
        self.out.put(Shape, &naming);
        if naming != Naming::Again {
            self.version(seen.object.0);
        }
        if naming == Naming::Both {
            self.version(seen.version);
        }
        match action {
            Action::Create { place, body, mtime, attrs } => {
                self.out.put(Shape, &Verb::Create);
                self.place(place);
                self.content(body, *mtime);
                self.out.put(Rest, &(*attrs != self.recent.attrs).then_some(attrs));
                self.recent.attrs = attrs.clone();
            }
            Action::Write { version, body, mtime } => {
                self.out.put(Shape, &Verb::Write);
                self.version(*version);
                self.content(body, *mtime);
            }
            Action::Move { from, to, pin, passage } => {
                self.out.put(Shape, &(Verb::Move, pin));
                self.out.put(Rest, passage);
                self.place(from);
                self.place(to);
            }
            Action::Delete { from } => {
                self.out.put(Shape, &Verb::Delete);
                self.place(from);
            }
            other => {
                self.out.put(Shape, &Verb::Other);
                self.out.put(Rest, other);
            }
        }
        self.recent.note(*seen, op.made());
    }

    fn content(&mut self, body: &Body, mtime: Time) {
        self.out.put(Numbers, &mtime.0.wrapping_sub(std::mem::replace(&mut self.recent.mtime, mtime).0));
        self.out.put(Shape, &body.bytes_apart().is_some());
        match body.bytes_apart() {
            Some(content) => {
                self.out.put(Random, &content.id);
                self.out.put(Numbers, &content.size);
            }
            None => self.out.put(Rest, body),
        }
    }

    fn place(&mut self, place: &Place) {
        self.version(place.parent.0);
        self.out.put(Names, &place.name);
    }

    /// A version near its origin's newest is sent as a step, and an old one as it is, so that it repeats.
    fn version(&mut self, VersionId { origin, serial }: VersionId) {
        self.origin(origin);
        let step = i8::try_from(serial.wrapping_sub(self.recent.serial(origin)) as i64).ok();
        self.out.put(Shape, &step.is_some());
        match step {
            Some(step) => self.out.put(Ids, &step),
            None => self.out.put(Ids, &serial),
        }
    }

    fn origin(&mut self, origin: Origin) {
        let position = self.recent.position(origin);
        self.out.put(Shape, &position.map_or(0, |position| position + 1));
        if position.is_none() {
            self.out.put(Random, &origin);
            self.recent.add_origin(origin);
        }
    }
}
