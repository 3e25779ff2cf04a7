use hawser_model::*;
use hawser_replica::{Batch, CommitRun, Commits, Run, Signature};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

/// Ids come from a small range, so that what the link remembers is used, and now and then from any.
struct Maker(StdRng);

impl Maker {
    fn number(&mut self) -> u64 {
        if self.0.random_bool(0.9) { self.0.random_range(0..300) } else { self.0.random() }
    }

    fn version(&mut self) -> VersionId {
        VersionId {
            origin: Origin { site: SiteId(1), nonce: self.number() as u32 / 100 },
            serial: self.number(),
        }
    }

    fn place(&mut self) -> Place {
        Place { parent: ObjectId(self.version()), name: Name::new(format!("f{}", self.number())).unwrap() }
    }

    fn op(&mut self) -> Op {
        let object = ObjectId(self.version());
        let seen = Seen { object, version: if self.0.random() { object.0 } else { self.version() } };
        let file = Body::File(Content { id: ContentId(self.0.random()), size: self.number() });
        let (body, mtime) =
            (if self.0.random() { file } else { Body::Symlink(vec![1]) }, Time(self.0.random()));
        let action = match self.0.random_range(0..6) {
            0 => Action::Create {
                place: self.place(),
                body,
                mtime,
                attrs: Attrs::new(0o644, self.0.random_range(0..2), 0),
            },
            1 => Action::Write { version: self.version(), body, mtime },
            2 => Action::Move {
                from: self.place(),
                to: self.place(),
                pin: self.0.random(),
                passage: Default::default(),
            },
            3 => Action::Delete { from: self.place() },
            4 => Action::SetAttrs(vec![AttrChange::Mtime(mtime)]),
            _ => Action::Stored,
        };
        Op { seen, action }
    }

    fn entries(&mut self, first: EntryId) -> Vec<Entry> {
        let entry = |n: u64| {
            let (op, seq) = (self.op(), first.seq.wrapping_add(n + u64::from(self.0.random_bool(0.1))));
            let again = Op { seen: op.made().unwrap_or(op.seen), ..self.op() };
            Entry {
                id: EntryId { seq, ..first },
                lamport: Lamport(self.number()),
                wall_seconds: self.number() as i64,
                uid: self.0.random(),
                ashore: self.0.random(),
                sealed: Sealed {
                    count: self.number(),
                    closed: self.number(),
                    after: self.0.random_bool(0.1).then_some([Moment { origin: first.origin, count: n }; 4]),
                },
                ops: vec![op, again, self.op()],
                fleet: self.0.random_bool(0.1).then_some(FleetChange::OpenEpoch(
                    3,
                    hawser_model::Tenure::first(hawser_model::SiteId(1)),
                )),
            }
        };
        (0..10).map(entry).collect()
    }

    fn batch(&mut self) -> Batch {
        let (first, signature) =
            (EntryId { origin: self.version().origin, seq: self.number() }, Signature(self.0.random()));
        let runs = vec![CommitRun { first, held: self.0.random_range(0..2), entries: self.entries(first) }];
        let term = hawser_replica::Term { number: self.0.random_range(0..2), ..Default::default() };
        let salvage = self.0.random_bool(0.1).then(Default::default);
        let endorsement = self.0.random_bool(0.2).then(|| Signature(self.0.random()));
        let commits = Some(Commits {
            first: Csn(self.number()),
            runs,
            signature,
            state: Some(hawser_replica::StateHash(self.0.random())),
            term,
        })
        .filter(|_| self.0.random());
        Batch {
            commits,
            tentative: vec![Run { entries: self.entries(first), signature, salvage, endorsement }],
        }
    }
}

#[test]
fn any_messages_come_back_as_they_were_even_when_the_memory_of_the_link_overflows() {
    let (mut encoder, mut decoder) = (Encoder::new().unwrap(), Decoder::new().unwrap());
    let mut maker = Maker(StdRng::seed_from_u64(1));
    for n in 0..12_000 {
        let message = if n % 10 == 0 { Message::CaughtUp(n) } else { Message::Batch(maker.batch()) };
        assert_eq!(decoder.decode(&encoder.encode(&message).unwrap()), Ok(message));
    }
}

#[test]
fn damaged_columns_are_refused_or_read_as_some_batch_and_never_panic() {
    let mut maker = Maker(StdRng::seed_from_u64(2));
    let mut refused = 0;
    for _ in 0..20_000 {
        let mut bytes = write::batch(&maker.batch(), &mut Recent::default()).into_parts(COLUMNS).concat();
        for _ in 0..maker.0.random_range(1..4) {
            let at = maker.0.random_range(1..bytes.len());
            bytes[at] = maker.0.random();
        }
        refused += usize::from(read::batch(&bytes[1..], &mut Recent::default()).is_err());
    }
    assert!(refused > 1_000);
}

#[test]
fn a_batch_that_is_short_only_in_columns_is_refused() {
    let mut maker = Maker(StdRng::seed_from_u64(3));
    let mut attrs = Attrs::default();
    attrs.xattrs.insert(b"user.a".to_vec(), vec![0; 60_000]);
    let action = Action::Create { place: maker.place(), body: Body::Directory, mtime: Time(0), attrs };
    let mut batch = maker.batch();
    batch.tentative[0].entries[0].ops = vec![Op { action, ..maker.op() }; 100];
    let packed = Encoder::new().unwrap().encode(&Message::Batch(batch)).unwrap();
    assert!(Decoder::new().unwrap().decode(&packed).is_err());
}

#[test]
fn both_ends_of_a_link_without_a_backlog_remember_few_versions() {
    let (mut encoder, mut decoder) = (Encoder::new().unwrap(), Decoder::new().unwrap());
    let (mut maker, mut forgettings) = (Maker(StdRng::seed_from_u64(4)), 0);
    for _ in 0..10_000 {
        let mut batch = Batch { commits: None, ..maker.batch() };
        batch.tentative[0].entries.truncate(5);
        let (message, had_many) = (Message::Batch(batch), decoder.recent.has_many_versions());
        assert_eq!(decoder.decode(&encoder.encode(&message).unwrap()), Ok(message));
        assert!(!(encoder.is_large() || had_many && decoder.recent.has_many_versions()));
        forgettings += usize::from(had_many);
    }
    assert!(forgettings > 1);
}
