//! What is malformed, out of order or forged is refused with a clear error, and changes nothing.

use hawser_model::*;
use hawser_replica::{Batch, BatchError, Command, Log, Message, Refusal};
use hawser_rules::Inapplicable;
use hawser_sim::history::{PRIMARY, SiteIndex};
use hawser_sim::hostile::{BYSTANDER, LIAR, Replica, VICTIM, lie_id, signed};
use hawser_sim::shown::content;
use hawser_tree::{Ino, View};

const ROOT: Seen = Seen { object: ObjectId::ROOT, version: ObjectId::ROOT.0 };

fn version(serial: u64) -> Seen {
    let version = VersionId { origin: lie_id(0).origin, serial };
    Seen { object: ObjectId(version), version }
}

fn place(parent: Seen, name: &str) -> Place {
    Place { parent: parent.object, name: Name::new(name).unwrap() }
}

fn create(seen: Seen, place: Place, body: Body) -> Op {
    Op { seen, action: Action::Create { place, body, mtime: Time(0), attrs: Attrs::default() } }
}

fn entry(seq: u64, op: Op) -> Entry {
    Entry {
        id: lie_id(seq),
        lamport: Lamport(seq),
        wall_seconds: 0,
        sealed: Default::default(),
        uid: 0,
        ashore: false,
        ops: vec![op],
        fleet: None,
    }
}

/// A sound first entry, which makes a file.
fn first() -> Entry {
    entry(1, create(version(1), place(ROOT, "XXX"), Body::File(content("bytes"))))
}

/// A sound second entry, which makes a directory.
fn second() -> Entry {
    entry(2, create(version(2), place(ROOT, "new"), Body::Directory))
}

#[track_caller]
fn refusal(site: SiteIndex, batch: Batch) -> BatchError {
    let mut replica = Replica::new(site);
    let reply = replica.execute(&Command::ingest(batch));
    assert!(replica == Replica::new(site), "the rows changed");
    let Err(Refusal::Batch(error)) = reply else { panic!("the batch was not refused: {reply:?}") };
    error
}

/// Both the primary and another site refuse `bad`, and with it the sound entry before it.
#[track_caller]
fn refuses(bad: Entry, expected: BatchError) {
    for site in [VICTIM, PRIMARY] {
        assert_eq!(refusal(site, signed(LIAR, vec![first(), bad.clone()])), expected);
    }
}

/// The first batch that `from` really sends to the victim.
fn genuine(from: SiteIndex) -> Batch {
    let said = Replica::new(VICTIM).trade(&mut Replica::new(from));
    let batch = said
        .into_iter()
        .find_map(|message| if let Message::Batch(batch) = message { Some(batch) } else { None });
    batch.unwrap()
}

#[test]
fn the_batches_that_these_tests_spoil_are_accepted_unspoilt_and_twice() {
    for batch in [signed(LIAR, vec![first(), second()]), genuine(PRIMARY), genuine(BYSTANDER)] {
        let (mut victim, ingest) = (Replica::new(VICTIM), Command::ingest(batch));
        victim.execute(&ingest).unwrap();
        assert!(victim != Replica::new(VICTIM));
        let once = victim.clone();
        victim.execute(&ingest).unwrap();
        assert!(victim == once);
    }
}

#[test]
fn a_name_that_could_leave_its_directory_does_not_even_decode() {
    let message = codec::encode(&Message::Batch(signed(LIAR, vec![first()])));
    let at = message.windows(4).position(|window| window == b"\x03XXX").unwrap();
    for (name, reason) in [
        (&b".."[..], NameError::Dots),
        (b".", NameError::Dots),
        (b"a/b", NameError::Separator),
        (b"/", NameError::Separator),
        (b"a\0b", NameError::Separator),
        (b"", NameError::Empty),
        (&[b'x'; 256], NameError::TooLong),
    ] {
        let spoilt = [&message[..at], &codec::encode(name)[1..], &message[at + 4..]].concat();
        assert_eq!(codec::decode::<Message>(&spoilt), Err(codec::DecodeError::Malformed(reason.to_string())));
    }
}

#[test]
fn a_message_that_is_cut_short_padded_or_of_another_version_does_not_decode() {
    let message = codec::encode(&Message::Batch(genuine(PRIMARY)));
    assert!((0..message.len()).all(|length| codec::decode::<Message>(&message[..length]).is_err()));
    assert!(codec::decode::<Message>(&[&message[..], &[0]].concat()).is_err());
    assert_eq!(
        codec::decode::<Message>(&[&[codec::LABEL + 1], &message[1..]].concat()),
        Err(codec::DecodeError::Label(codec::LABEL + 1))
    );
}

#[test]
fn a_malformed_entry_is_refused() {
    let malformed = |op, error| refuses(entry(2, op), BatchError::Malformed(lie_id(2), error));
    let foreign = Seen { object: ObjectId(ROOT.version), ..version(2) };
    let write = |body| Action::Write { version: version(2).version, body, mtime: Time(0) };
    malformed(Op { seen: ROOT, action: Action::Delete { from: place(ROOT, "root") } }, EntryError::Root);
    malformed(create(foreign, place(ROOT, "x"), Body::Directory), EntryError::Root);
    malformed(
        create(Seen { object: version(3).object, ..version(2) }, place(ROOT, "x"), Body::Directory),
        EntryError::ForeignId,
    );
    malformed(create(version(2), place(ROOT, "x"), Body::Symlink(Vec::new())), EntryError::Body);
    malformed(Op { seen: version(1), action: write(Body::Directory) }, EntryError::Body);
    malformed(
        Op { seen: version(1), action: write(Body::File(Content { size: u64::MAX, ..content("x") })) },
        EntryError::Body,
    );
    malformed(
        Op { seen: version(1), action: Action::SetAttrs(vec![AttrChange::Mode(0o10000)]) },
        EntryError::Attrs,
    );
    refuses(Entry { ops: Vec::new(), ..second() }, BatchError::Malformed(lie_id(2), EntryError::Size));
    refuses(
        Entry { lamport: Lamport(u64::MAX), ..second() },
        BatchError::Malformed(lie_id(2), EntryError::Counter),
    );
}

#[test]
fn an_entry_out_of_order_is_refused() {
    refuses(Entry { id: lie_id(3), ..second() }, BatchError::OutOfOrder(lie_id(3)));
    refuses(Entry { lamport: Lamport(1), ..second() }, BatchError::OutOfOrder(lie_id(2)));
    refuses(Entry { lamport: Lamport(1 << 40), ..second() }, BatchError::OutOfOrder(lie_id(2)));
    assert_eq!(refusal(VICTIM, signed(LIAR, vec![second(), first()])), BatchError::OutOfOrder(lie_id(2)));
}

#[test]
fn an_entry_that_sorts_before_something_that_it_names_is_refused() {
    let victim = Replica::new(VICTIM);
    let seen = View::new(&victim.rows).lookup(Ino::ROOT, &Name::new("a").unwrap()).unwrap().seen;
    let early = create(version(2), place(seen, "x"), Body::Directory);
    refuses(entry(2, early), BatchError::Inapplicable(lie_id(2), Inapplicable::Unknown));
}

#[test]
fn an_entry_that_does_not_follow_from_the_log_is_refused() {
    let inapplicable = |op, error| refuses(entry(2, op), BatchError::Inapplicable(lie_id(2), error));
    let moved = |to| Action::Move { from: place(ROOT, "XXX"), to, pin: false, passage: Default::default() };
    inapplicable(
        Op { seen: version(7), action: Action::Delete { from: place(ROOT, "x") } },
        Inapplicable::Unknown,
    );
    inapplicable(create(version(2), place(version(7), "x"), Body::Directory), Inapplicable::Unknown);
    inapplicable(create(version(2), place(version(2), "itself"), Body::Directory), Inapplicable::Unknown);
    inapplicable(create(version(2), place(version(1), "x"), Body::Directory), Inapplicable::WrongKind);
    inapplicable(Op { seen: version(1), action: moved(place(version(1), "x")) }, Inapplicable::WrongKind);
    inapplicable(create(version(1), place(ROOT, "again"), Body::Directory), Inapplicable::Duplicate);
}

#[test]
fn an_entry_cannot_save_a_file_as_if_it_were_forgotten_and_then_make_it() {
    let save = Action::Write { version: version(2).version, body: Body::File(content("x")), mtime: Time(0) };
    let ops = vec![
        Op { seen: version(0), action: save },
        create(version(0), place(ROOT, "x"), Body::File(content("y"))),
    ];
    refuses(Entry { ops: ops.clone(), ..second() }, BatchError::Malformed(lie_id(2), EntryError::Counter));
    refuses(entry(2, ops[0].clone()), BatchError::Inapplicable(lie_id(2), Inapplicable::Unknown));
}

#[test]
fn nor_does_that_stop_a_site_once_later_files_of_that_member_have_been_forgotten() {
    let (mut victim, mut primary) = (Replica::new(VICTIM), Replica::new(PRIMARY));
    let delete = Op { seen: version(9), action: Action::Delete { from: place(ROOT, "x") } };
    let past =
        vec![entry(1, create(version(9), place(ROOT, "x"), Body::File(Content::EMPTY))), entry(2, delete)];
    primary.execute(&Command::ingest(signed(LIAR, past.clone()))).unwrap();
    let id = EntryId { origin: Origin { site: View::new(&primary.rows).site(), nonce: 1 }, seq: 1 };
    let forget = Entry { id, ..entry(3, Op { seen: version(9), action: Action::Forget }) };
    primary.execute(&Command::ingest(signed(PRIMARY, vec![forget]))).unwrap();
    victim.trade(&mut primary);
    assert!(View::new(&victim.rows).object(version(9).object).is_none());

    let save =
        Action::Write { version: version(10).version, body: Body::File(Content::EMPTY), mtime: Time(0) };
    let lie = |body| {
        let ops =
            vec![Op { seen: version(5), action: save.clone() }, create(version(5), place(ROOT, "y"), body)];
        Command::ingest(signed(
            LIAR,
            [past.clone(), vec![Entry { ops, ..entry(3, first().ops.remove(0)) }]].concat(),
        ))
    };
    let refusal = Refusal::Batch(BatchError::Inapplicable(lie_id(3), Inapplicable::Duplicate));
    assert_eq!(victim.execute(&lie(Body::Directory)), Err(refusal));
    victim.execute(&lie(Body::File(Content::EMPTY))).unwrap();
    (0..2).for_each(|_| drop(victim.trade(&mut primary)));
    for site in [victim, primary] {
        assert!(View::new(&site.rows).lookup(Ino::ROOT, &Name::new("y").unwrap()).is_ok());
    }
}

#[test]
fn only_the_primary_may_say_that_bytes_are_ashore_admit_a_site_or_open_an_epoch() {
    let member = View::new(&Replica::new(LIAR).rows).members().remove(0);
    for claim in [
        Entry { ashore: true, ..second() },
        entry(2, Op { seen: version(1), action: Action::Stored }),
        Entry { fleet: Some(FleetChange::Admit(member)), ..second() },
        Entry {
            fleet: Some(FleetChange::OpenEpoch(9, hawser_model::Tenure::first(lie_id(1).origin.site))),
            ..second()
        },
        entry(2, Op { seen: version(1), action: Action::Forget }),
        Entry { fleet: Some(FleetChange::Retain { seconds: 0 }), ..second() },
        Entry {
            fleet: Some(FleetChange::Truncate { csn: hawser_model::Csn(1), chain: [0; 32] }),
            ..second()
        },
    ] {
        refuses(claim, BatchError::NotPrimary(lie_id(2)));
    }
}

#[test]
fn a_site_cannot_write_in_the_name_of_another_or_of_a_stranger() {
    let liar = lie_id(0).origin.site;
    assert_eq!(refusal(VICTIM, signed(BYSTANDER, vec![first()])), BatchError::ForgedEntries(liar));
    let id = EntryId { origin: Origin { site: SiteId(99), nonce: 0 }, seq: 1 };
    let stranger = Entry { id, ..entry(1, Op { seen: ROOT, action: Action::SetAttrs(Vec::new()) }) };
    assert_eq!(refusal(VICTIM, signed(LIAR, vec![stranger])), BatchError::Stranger(id));
}

#[test]
fn a_relay_cannot_alter_or_drop_an_entry() {
    let author = View::new(&Replica::new(BYSTANDER).rows).site();
    let spoil: [fn(&mut Vec<Entry>); 2] = [|entries| entries[0].uid += 1, |entries| drop(entries.pop())];
    for spoil in spoil {
        let mut batch = genuine(BYSTANDER);
        spoil(&mut batch.tentative[0].entries);
        assert_eq!(refusal(VICTIM, batch), BatchError::ForgedEntries(author));
    }
}

#[test]
fn a_relay_cannot_alter_skip_or_invent_a_commit() {
    let spoilt = |spoil: &dyn Fn(&mut hawser_replica::Commits)| {
        let mut batch = genuine(PRIMARY);
        spoil(batch.commits.as_mut().unwrap());
        refusal(VICTIM, batch)
    };
    assert_eq!(spoilt(&|commits| commits.runs[0].entries[0].uid += 1), BatchError::ForgedCommits);
    assert_eq!(spoilt(&|commits| commits.signature.0[1][0] ^= 1), BatchError::ForgedCommits);
    let invented = hawser_replica::CommitRun { first: lie_id(1), held: 0, entries: vec![first()] };
    assert_eq!(spoilt(&|commits| commits.runs.push(invented.clone())), BatchError::ForgedCommits);
    let held = Log::new(&Replica::new(VICTIM).rows).csn();
    let first = held.next().next();
    assert_eq!(spoilt(&|commits| commits.first = first), BatchError::CommitGap { first, held });
}

#[test]
fn a_batch_is_bounded() {
    let mut endless = genuine(PRIMARY);
    endless.commits.as_mut().unwrap().runs[0].held = u64::MAX;
    assert_eq!(refusal(VICTIM, endless), BatchError::Size);
    assert_eq!(refusal(VICTIM, signed(LIAR, Vec::new())), BatchError::Size);
}

#[test]
fn a_refusal_names_the_entry_and_the_reason() {
    let message = refusal(VICTIM, signed(LIAR, vec![second()])).to_string();
    assert!(message.starts_with(&format!("entry {} is out of order", lie_id(2))), "{message}");
}
