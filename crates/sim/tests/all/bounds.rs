//! Whatever one site has accepted, it can pass on in batches that the next will accept.

use hawser_model::{Attrs, Body, Content, Name, NodeId, codec};
use hawser_replica::{Command, Log, MAX_MESSAGE_BYTES, Message, Reply};
use hawser_sim::history::PRIMARY;
use hawser_sim::hostile::{BYSTANDER, LIAR as RELAY, Replica};
use hawser_tree::{At, Call, Ino, RenameMode};

fn at(name: &str) -> At {
    At { dir: Ino::ROOT, name: Name::new(name).unwrap() }
}

fn call(site: &mut Replica, call: Call) -> Reply {
    site.execute(&Command::Call { uid: 0, call }).unwrap()
}

fn create(site: &mut Replica, name: &str, xattr_bytes: usize, held_by: Option<NodeId>) -> Reply {
    let xattrs = ["user.a", "user.b"].map(|name| (name.into(), vec![0; xattr_bytes / 2])).into();
    let (attrs, body) = (Attrs { xattrs, ..Attrs::default() }, Body::File(Content::EMPTY));
    call(site, Call::Create { at: at(name), body, attrs, held_by, basis: None })
}

/// Makes `count` entries.
fn work(site: &mut Replica, label: &str, count: usize, xattr_bytes: usize) {
    for n in 0..count {
        create(site, &format!("{label}-{n}"), xattr_bytes, None);
        site.execute(&Command::Seal).unwrap();
    }
}

/// A site that has had nothing from anyone takes all that `from` has. Returns it, with the most
/// commits and the most bytes that came in one message.
fn relay(from: &mut Replica) -> (Replica, u64, usize) {
    let mut next = Replica::new(RELAY);
    let said = next.trade(from);
    let (had, got) = (Log::new(&from.rows), Log::new(&next.rows));
    assert_eq!((got.csn(), got.held()), (had.csn(), had.held()));
    let commits = |message: &Message| match message {
        Message::Batch(batch) => {
            let runs = batch.commits.iter().flat_map(|commits| &commits.runs);
            runs.map(|run| run.held + run.entries.len() as u64).sum()
        }
        _ => 0,
    };
    let bytes = said.iter().map(|message| codec::encode(message).len()).max().unwrap();
    assert!(bytes <= MAX_MESSAGE_BYTES, "a message has {bytes} bytes");
    (next, said.iter().map(commits).max().unwrap(), bytes)
}

#[test]
fn a_relay_sends_no_more_at_once_than_the_primary_would() {
    // The relay has a signature just short of each full batch: by count, and then by bytes.
    for (entries, xattr_bytes) in [(200, 0), (4, 60_000)] {
        let (mut primary, mut first) = (Replica::new(PRIMARY), Replica::new(RELAY));
        for round in 0..4 {
            work(&mut primary, &round.to_string(), entries, xattr_bytes);
            first.trade(&mut primary);
        }
        let (_, most_commits, most_bytes) = relay(&mut primary);
        let (_, commits, bytes) = relay(&mut first);
        assert!(commits <= most_commits.max(256) && bytes <= most_bytes, "{commits} commits, {bytes} bytes");
    }
}

#[test]
fn large_entries_that_were_committed_by_short_notices_can_be_relayed() {
    let (mut primary, mut vessel) = (Replica::new(PRIMARY), Replica::new(BYSTANDER));
    work(&mut vessel, "large", 60, 100_000);
    vessel.trade(&mut primary);
    assert_eq!(Log::new(&vessel.rows).tentative_entries(), 0);
    let (mut next, ..) = relay(&mut vessel);
    relay(&mut next);
}

#[test]
fn a_draft_too_large_for_one_message_is_sealed_as_several_entries() {
    let (mut vessel, node) = (Replica::new(BYSTANDER), NodeId(1));
    let before = Log::new(&vessel.rows).tentative_entries();
    let mut files = Vec::new();
    for n in 0..40 {
        let made = create(&mut vessel, &format!("open-{n}"), 120_000, Some(node));
        let Reply::Item(file) = made else { panic!("{made:?}") };
        files.push(file.ino);
        // This joins their drafts.
        let (from, to) = (at("open-0"), at(&format!("open-{n}")));
        call(&mut vessel, Call::Rename { from, to, mode: RenameMode::Exchange, basis: None });
    }
    files.into_iter().for_each(|ino| _ = call(&mut vessel, Call::Release { ino, node }));
    vessel.execute(&Command::Seal).unwrap();
    let entries = Log::new(&vessel.rows).tentative_entries() - before;
    assert!((1..10).contains(&entries), "the drafts did not join, and made {entries} entries");
    let (mut next, ..) = relay(&mut vessel);
    relay(&mut next);
}
