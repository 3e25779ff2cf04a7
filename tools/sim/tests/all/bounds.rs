//! Whatever one site has accepted, it can pass on in batches that the next will accept. No call nests
//! directories so deep that walking up from them would hold a site up.

use std::time::Duration;

use hawser_model::{Attrs, Body, Content, EntryId, Name, NodeId, Origin, SiteId, codec};
use hawser_replica::{Command, Exchange, Log, MAX_MESSAGE_BYTES, Message, Refusal, Reply, Status};
use hawser_sim::history::PRIMARY;
use hawser_sim::hostile::{BYSTANDER, LIAR as RELAY, Replica};
use hawser_sim::signing_key;
use hawser_tree::{At, Call, CallError, Ino, MAX_DEPTH, RenameMode, View};

fn at(name: &str) -> At {
    At { dir: Ino::ROOT, name: Name::new(name).unwrap() }
}

fn call(site: &mut Replica, call: Call) -> Reply {
    site.execute(&Command::Call { uid: 0, call }).unwrap()
}

fn create(site: &mut Replica, name: &str, xattr_bytes: usize, held_by: Option<NodeId>) -> Reply {
    let xattrs = ["user.a", "user.b"].map(|name| (name.into(), vec![0; xattr_bytes / 2]));
    let xattrs = std::collections::BTreeMap::from(xattrs).into();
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

/// Passes messages both ways until there are no more.
fn talk(mut ends: [(&mut Exchange, &mut Replica); 2], now: Duration) {
    let ids = ends.each_ref().map(|(_, end)| View::new(&end.rows).site());
    for (from, to) in [(0, 1), (1, 0)].into_iter().cycle().take(8) {
        while let Some(message) = ends[from].0.poll_message(now, &Log::new(&ends[from].1.rows), ids[to]) {
            let (exchange, end) = &mut ends[to];
            if let Some(batch) = exchange.handle_message(&Log::new(&end.rows), ids[from], message).unwrap() {
                end.execute(&Command::ingest(batch)).unwrap();
            }
        }
    }
}

#[test]
fn saves_stay_fresh_when_their_link_reopens_before_they_have_crossed() {
    let [(mut at_hub, mut hub), (mut at_sea, mut vessel)] =
        [PRIMARY, RELAY].map(|site| (Exchange::new(signing_key(site), Duration::ZERO), Replica::new(site)));
    let (origin, mut lasts) = (Log::new(&vessel.rows).origin(), Vec::new());
    for (name, seconds) in [("old", 0), ("new", 1)] {
        let now = Duration::from_secs(seconds);
        work(&mut vessel, name, 150, 0);
        lasts.push(Log::new(&vessel.rows).held().get(origin));
        at_sea.handle_tick(now, &Log::new(&vessel.rows));
        at_hub.handle_connected(now, View::new(&vessel.rows).site());
        at_sea.handle_connected(now, View::new(&hub.rows).site());
        talk([(&mut at_hub, &mut hub), (&mut at_sea, &mut vessel)], now);
    }
    let lamport = |seq| Log::new(&hub.rows).entry(EntryId { origin, seq }).unwrap().lamport;
    assert!(at_hub.horizon().covers(origin, lamport(lasts[0])));
    assert!(!at_hub.horizon().covers(origin, lamport(lasts[0] + 1)));
}

#[test]
fn a_backlog_is_still_one_when_it_is_passed_on_and_later_saves_are_not() {
    for (entries, is_backlog) in [(200, true), (3, false)] {
        let [(mut at_hub, mut hub), (mut at_sea, mut vessel), (mut ashore, mut office)] =
            [PRIMARY, RELAY, BYSTANDER]
                .map(|site| (Exchange::new(signing_key(site), Duration::ZERO), Replica::new(site)));
        let link = |at_hub: &mut Exchange, hub: &mut Replica, exchange: &mut Exchange, site: &mut Replica| {
            at_hub.handle_connected(Duration::ZERO, View::new(&site.rows).site());
            exchange.handle_connected(Duration::ZERO, View::new(&hub.rows).site());
            talk([(at_hub, hub), (exchange, site)], Duration::ZERO);
        };
        link(&mut at_hub, &mut hub, &mut ashore, &mut office);
        work(&mut vessel, "old", entries, 0);
        let origin = Log::new(&vessel.rows).origin();
        let last_old = Log::new(&vessel.rows).held().get(origin);
        link(&mut at_hub, &mut hub, &mut at_sea, &mut vessel);
        work(&mut vessel, "new", 200, 0);
        talk([(&mut at_hub, &mut hub), (&mut at_sea, &mut vessel)], Duration::from_secs(1));
        talk([(&mut at_hub, &mut hub), (&mut ashore, &mut office)], Duration::from_secs(1));

        let lamport = |seq| Log::new(&office.rows).entry(EntryId { origin, seq }).unwrap().lamport;
        for horizon in [at_hub.horizon(), ashore.horizon()] {
            assert_eq!(horizon.covers(origin, lamport(last_old)), is_backlog);
            assert!(!horizon.covers(origin, lamport(last_old + 1)));
        }
    }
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
        call(
            &mut vessel,
            Call::Rename {
                from,
                to,
                mode: RenameMode::Exchange,
                basis: None,
                remover: None,
                just_closed: false,
            },
        );
    }
    files.into_iter().for_each(|ino| _ = call(&mut vessel, Call::Release { ino, node }));
    vessel.execute(&Command::Seal).unwrap();
    let entries = Log::new(&vessel.rows).tentative_entries() - before;
    assert!((1..10).contains(&entries), "the drafts did not join, and made {entries} entries");
    let (mut next, ..) = relay(&mut vessel);
    relay(&mut next);
}

const TOO_DEEP: Result<Reply, Refusal> = Err(Refusal::Call(CallError::TooDeep));

fn mkdir(site: &mut Replica, at: At) -> Result<Reply, Refusal> {
    let call =
        Call::Create { at, body: Body::Directory, attrs: Attrs::default(), held_by: None, basis: None };
    site.execute(&Command::Call { uid: 0, call })
}

fn rename(site: &mut Replica, from: At, to: At, mode: RenameMode) -> Result<Reply, Refusal> {
    site.execute(&Command::Call {
        uid: 0,
        call: Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false },
    })
}

/// The name `top` in the root, or `d` so many levels below that.
fn below(site: &Replica, top: &str, levels: usize) -> At {
    let view = View::new(&site.rows);
    (0..levels).fold(at(top), |it, _| At { dir: view.lookup(it.dir, &it.name).unwrap().ino, ..at("d") })
}

fn nest(site: &mut Replica, top: &str, levels: usize) {
    (0..levels).fold(at(top), |it, _| {
        let Ok(Reply::Item(made)) = mkdir(site, it) else { panic!("it is refused too early") };
        At { dir: made.ino, ..at("d") }
    });
}

#[test]
fn no_call_nests_directories_too_deep() {
    let site = &mut Replica::new(PRIMARY);
    nest(site, "deep", MAX_DEPTH);
    nest(site, "two", 2);
    let bottom = below(site, "deep", MAX_DEPTH);
    assert_eq!(mkdir(site, bottom.clone()), TOO_DEEP);
    assert!(rename(site, at("g"), bottom, RenameMode::Replace).is_ok());

    let beside = |site: &Replica, levels| At { name: at("e").name, ..below(site, "deep", levels) };
    let (last, last_but_one) = (beside(site, MAX_DEPTH - 1), beside(site, MAX_DEPTH - 2));
    assert_eq!(rename(site, at("two"), last, RenameMode::Replace), TOO_DEEP);
    assert!(rename(site, at("two"), last_but_one, RenameMode::Replace).is_ok());
    nest(site, "top", 2);
    let inner = below(site, "top", 1);
    assert_eq!(rename(site, inner.clone(), at("deep"), RenameMode::Exchange), TOO_DEEP);
    assert_eq!(rename(site, at("deep"), inner.clone(), RenameMode::Replace), TOO_DEEP);
    // What has been taken out of a tree no longer counts.
    assert!(rename(site, below(site, "deep", 9), at("rest"), RenameMode::Replace).is_ok());
    assert!(rename(site, at("deep"), inner, RenameMode::Replace).is_ok());
}

#[test]
fn concurrent_moves_may_add_up_to_more_and_can_be_taken_apart() {
    let (mut shore, mut vessel) = (Replica::new(PRIMARY), Replica::new(RELAY));
    let levels = MAX_DEPTH / 2;
    ["x", "y", "z"].into_iter().for_each(|top| nest(&mut shore, top, levels));
    vessel.trade(&mut shore);
    for (site, outer, inner) in [(&mut shore, "x", "y"), (&mut vessel, "y", "z")] {
        rename(site, at(inner), below(site, outer, levels), RenameMode::Replace).unwrap();
    }
    vessel.trade(&mut shore);
    for site in [&mut shore, &mut vessel] {
        assert_eq!(mkdir(site, below(site, "x", 3 * levels)), TOO_DEEP);
        assert!(rename(site, at("x"), at("w"), RenameMode::Replace).is_ok());
        assert!(rename(site, below(site, "w", 2 * levels + 9), at("out"), RenameMode::Replace).is_ok());
        assert!(mkdir(site, below(site, "out", levels - 9)).is_ok());
    }
}

#[test]
fn pulls_from_busy_peers_do_not_keep_a_site_from_following_the_primary() {
    let (site, mut now) = (Replica::new(BYSTANDER), Duration::ZERO);
    let (log, mut exchange) = (Log::new(&site.rows), Exchange::new(signing_key(BYSTANDER), now));
    let (primary, peers) = (View::new(&site.rows).primary(), [SiteId(7001), SiteId(7002)]);
    peers.iter().for_each(|peer| exchange.handle_connected(now, *peer));
    let Some(Message::Status(own)) = exchange.poll_message(now, &log, peers[0]) else { panic!() };
    // `from` ends any pull, and announces more of those sites' entries. Returns whether it is pulled from again.
    let mut pulls = std::collections::BTreeMap::new();
    let mut announce = |exchange: &mut Exchange, from, sites: &[SiteId]| {
        now += Duration::from_secs(5);
        let entry = |&site| EntryId { origin: Origin { site, nonce: 0 }, seq: now.as_secs() };
        let status = Status { number: now.as_secs(), held: sites.iter().map(entry).collect(), ..own.clone() };
        for message in pulls.remove(&from).map(Message::CaughtUp).into_iter().chain([Message::Status(status)])
        {
            exchange.handle_message(&log, from, message).unwrap();
        }
        while let Some(message) = exchange.poll_message(now, &log, from) {
            if let Message::Pull { number, .. } = message {
                pulls.insert(from, number);
            }
        }
        pulls.contains_key(&from)
    };
    assert!(peers.iter().all(|&peer| announce(&mut exchange, peer, &[peer])));
    exchange.handle_connected(Duration::ZERO, primary);
    let mut turns = peers.into_iter().cycle().take(10);
    assert!(turns.any(|peer| {
        announce(&mut exchange, peer, &[peer]);
        announce(&mut exchange, primary, &peers)
    }));
}
