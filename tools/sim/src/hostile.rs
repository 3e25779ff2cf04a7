//! Input from a peer that lies, for the refusal tests and the fuzzers.
//!
//! The liar is Skarv: a member with a real key, so what it signs gets past every signature check.
//! Whatever it sends, a site must refuse it and stay as it was, or accept it and stay sound.

use std::sync::LazyLock;
use std::time::Duration;

use ed25519_dalek::Signer;
use hawser_model::{
    Action, AttrChange, Attrs, Body, Entry, EntryId, Lamport, Name, NameRules, ObjectId, Op, Origin, Place,
    Seen, Time, VersionId, codec,
};
use hawser_replica::{Batch, Command, Exchange, Log, Message, Refusal, Reply, Run, Signature, execute};
use hawser_tree::storage::MemoryRows;
use hawser_tree::{Call, View};

use crate::check::logs::version_made;
use crate::check::replica::facts;
use crate::history::{History, PRIMARY, SiteIndex};
use crate::shown::{Tree, content};
use crate::{World, signing_key};

/// The site that lies.
pub const LIAR: SiteIndex = 1;

/// A site that holds tentative entries, its own and another's, and has a draft open.
pub const VICTIM: SiteIndex = 2;

/// A site with entries that only [`VICTIM`] has, and more that nobody has.
pub const BYSTANDER: SiteIndex = 3;

const FIXTURE: &str = r#"
    Do(0, 0, Mkdir("a"))
    Do(0, 0, Mkdir("a/b"))
    Do(0, 0, Mkdir("c"))
    Do(0, 0, Write("a/f", "one"))
    Do(0, 0, Write("g", "two"))
    Settle
    Do(0, 0, Write("g", "three"))
    Do(0, 0, Rename("a/b", "c/b"))
    Do(3, 0, Mkdir("d"))
    Do(3, 0, Rename("c", "a/b/c"))
    Do(3, 0, Write("g", "four"))
    Do(2, 0, Mkdir("d"))
    Do(2, 0, Mkdir("d/e"))
    Do(2, 0, Write("g", "five"))
    Meet(2, 3)
    Do(3, 0, Mkdir("later"))
    Do(3, 0, Mkdir("later/still"))
    Do(2, 0, Rename("a/f", "a/f.bak"))
"#;

static FLEET: LazyLock<Vec<Replica>> = LazyLock::new(|| {
    let history: History =
        format!("(4, {:?}){FIXTURE}", NameRules::Folded).parse().expect("the fixture parses");
    let mut world = World::new(history.setup).expect("a fleet starts");
    history.steps.iter().try_for_each(|step| world.step(step)).expect("the fixture keeps every promise");
    (0..history.setup.sites).map(|site| Replica { site, rows: world.rows(site).clone() }).collect()
});

/// One site of the fixture, with no checker watching.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Replica {
    site: SiteIndex,
    /// Its rows.
    pub rows: MemoryRows,
}

impl Replica {
    /// A site as the fixture leaves it.
    pub fn new(site: SiteIndex) -> Self {
        FLEET[site].clone()
    }

    /// Executes a command.
    ///
    /// # Panics
    /// If it is refused and yet changes something.
    pub fn execute(&mut self, command: &Command) -> Result<Reply, Refusal> {
        let executed = execute(&self.rows, Time(0), command);
        let quiet = executed.changes.is_empty() && executed.events.is_empty() && !executed.log_grew;
        assert!(executed.reply.is_ok() || quiet, "a refusal changed something: {executed:?}");
        self.rows.apply(executed.changes);
        executed.reply
    }

    /// Trades logs with an honest peer, and returns what that peer said.
    pub fn trade(&mut self, peer: &mut Self) -> Vec<Message> {
        let (ours, theirs) = (self.exchange_with(peer), peer.exchange_with(self));
        let mut ends = [(ours, self), (theirs, peer)];
        let ids = ends.each_ref().map(|(_, end)| View::new(&end.rows).site());
        let mut said = Vec::new();
        for round in 1..=8 {
            for (from, to) in [(0, 1), (1, 0)] {
                let now = Duration::from_secs(5 * round);
                while let Some(message) =
                    ends[from].0.poll_message(now, &Log::new(&ends[from].1.rows), ids[to])
                {
                    said.extend((from == 1).then(|| message.clone()));
                    let (exchange, end) = &mut ends[to];
                    let batch = exchange.handle_message(&Log::new(&end.rows), ids[from], message);
                    if let Some(batch) = batch.expect("honest peers keep to the protocol") {
                        let command = Command::ingest(batch);
                        while end.execute(&command).expect("what one site accepts, all do") == Reply::Again {}
                    }
                }
            }
        }
        said
    }

    fn exchange_with(&self, peer: &Self) -> Exchange {
        let authority = View::new(&self.rows).sealed_authorities().first().map(|_| signing_key(PRIMARY));
        let mut exchange =
            Exchange::for_log(&Log::new(&self.rows), signing_key(self.site), authority, Duration::ZERO);
        exchange.handle_connected(Duration::ZERO, View::new(&peer.rows).site());
        exchange
    }

    /// Lands all that it wants, and reads all that it shows.
    fn inspect(&mut self) -> Tree {
        let wanted = View::new(&self.rows).wants(None).map(|want| want.seen).collect();
        self.execute(&Command::Land(wanted)).expect("landing cannot fail");
        let (view, log) = (View::new(&self.rows), Log::new(&self.rows));
        let tree = Tree::read(&view).unwrap_or_else(|violation| panic!("{violation}"));
        assert!(tree.nodes().all(|node| log.is_committed(node.item.ino).is_ok()));
        assert!(view.conflicts().iter().all(|conflict| tree.node(conflict.ino).is_some()));
        let members =
            tree.nodes().map(|node| view.members_of(node.item.ino).map_or(0, |members| members.len() as u64));
        assert_eq!(members.sum::<u64>(), view.totals().items, "something is out of the root's reach");
        tree
    }
}

/// The name of the liar's entry number `seq`, in a life that nobody has heard of yet.
pub fn lie_id(seq: u64) -> EntryId {
    EntryId { origin: Origin { site: View::new(&FLEET[LIAR].rows).site(), nonce: 0xbad }, seq }
}

/// The first entries of an origin, signed with the key of `signer`. It spells out the signed text
/// again, so a change to that format shows up here.
pub fn signed(signer: SiteIndex, entries: Vec<Entry>) -> Batch {
    let link = |chain: [u8; 32], entry: &Entry| *blake3::keyed_hash(&chain, &codec::encode(entry)).as_bytes();
    let chain = entries.iter().fold([0; 32], link);
    let (fleet, last) =
        (View::new(&FLEET[LIAR].rows).genesis().fleet, entries.last().map_or(lie_id(0), |last| last.id));
    let signature = signing_key(signer).sign(&codec::encode(&("hawser log", fleet, 0u8, last, chain)));
    let signature = Signature([*signature.r_bytes(), *signature.s_bytes()]);
    Batch { commits: None, tentative: vec![Run { entries, signature, salvage: None, endorsement: None }] }
}

/// Real messages and entries, encoded, for a fuzzer to start from.
pub fn corpus() -> Vec<Vec<u8>> {
    let messages =
        [PRIMARY, BYSTANDER].map(|peer| Replica::new(VICTIM).trade(&mut Replica::new(peer))).concat();
    let entries =
        (0..=u8::MAX).step_by(17).map(|byte| codec::encode(&lies(&[byte, byte / 3, 1, byte / 5, 2, 3, 4])));
    messages.iter().map(codec::encode).chain(entries).collect()
}

/// Decodes `bytes` as each thing that comes from outside, and acts on whatever they turn out to be.
pub fn fuzz_decoders(bytes: &[u8]) {
    if let Ok(command) = codec::decode::<Command>(bytes) {
        assert_eq!(codec::decode(&codec::encode(&command)), Ok(command));
    }
    if let Ok(entries) = codec::decode::<Vec<Entry>>(bytes) {
        survive(&signed(LIAR, entries));
    }
    let Ok(message) = codec::decode::<Message>(bytes) else { return };
    assert_eq!(codec::decode(&codec::encode(&message)).as_ref(), Ok(&message));
    let (log, liar) = (Log::new(&FLEET[VICTIM].rows), lie_id(0).origin.site);
    let mut exchange = FLEET[VICTIM].exchange_with(&FLEET[LIAR]);
    let status = Message::Status(Default::default());
    for message in [message.clone(), status, Message::Pull { number: 1, follow: true }, message] {
        if let Ok(Some(batch)) = exchange.handle_message(&log, liar, message) {
            survive(&batch);
        }
        let replies = std::iter::from_fn(|| exchange.poll_message(Duration::from_secs(9), &log, liar));
        assert!(replies.take(100).count() < 100, "the replies never end");
    }
}

/// Reads `bytes` as choices among the things in the fixture, so that most entries get past the first
/// checks. Returns whether they were accepted.
pub fn fuzz_entries(bytes: &[u8]) -> bool {
    survive(&signed(LIAR, lies(bytes)))
}

/// Hands a batch to the victim. If that takes it, the fleet must still come to one valid tree.
fn survive(batch: &Batch) -> bool {
    let (mut victim, mut primary) = (Replica::new(VICTIM), Replica::new(PRIMARY));
    let ingest = Command::ingest(batch.clone());
    if execute(&primary.rows, Time(0), &ingest).reply.is_err() & victim.execute(&ingest).is_err() {
        return false;
    }
    // Only real commits get this far, so the primary must have had the exchange that they came from.
    if batch.commits.is_some() {
        Replica::new(VICTIM).trade(&mut primary);
    }
    for at in victim.inspect().nodes().filter_map(|node| node.at.clone()).step_by(3) {
        _ = victim.execute(&Command::Call { uid: 0, call: Call::Unlink(at, None) });
    }
    victim.execute(&Command::Seal).expect("sealing cannot fail");
    victim.inspect();
    // The primary may have heard it first hand, or not.
    if batch.tentative.iter().map(|run| run.entries.len()).sum::<usize>() % 2 == 0 {
        _ = primary.execute(&ingest);
    }
    for _ in 0..2 {
        victim.trade(&mut primary);
        _ = (victim.inspect(), primary.inspect());
    }
    let (ours, theirs) = (victim.inspect(), primary.inspect());
    assert!(facts(&ours) == facts(&theirs), "{batch:?} splits the fleet into {ours} and {theirs}");
    true
}

fn lies(bytes: &[u8]) -> Vec<Entry> {
    let log = Log::new(&FLEET[VICTIM].rows);
    let ids = log
        .held()
        .heads()
        .flat_map(|last| (1..=last.seq).map(move |seq| EntryId { seq, ..last }))
        .collect::<Vec<_>>();
    let held: Vec<Entry> = ids.into_iter().filter_map(|id| log.entry(id)).collect();
    let mut dice =
        Dice { bytes, known: vec![(Seen { object: ObjectId::ROOT, version: ObjectId::ROOT.0 }, None, true)] };
    held.iter().flat_map(|entry| &entry.ops).for_each(|op| dice.learn(op));

    let mut entries: Vec<Entry> = Vec::new();
    let mut lamport =
        held.iter().map(|entry| entry.lamport.0).max().unwrap_or(0) - dice.roll(12).saturating_sub(5) as u64;
    while !dice.bytes.is_empty() && entries.len() < 8 {
        lamport += 1;
        let ops = (0..=dice.roll(3)).map(|_| dice.op()).collect();
        let id = lie_id(entries.len() as u64 + 1);
        entries.push(Entry {
            id,
            lamport: Lamport(lamport),
            wall_seconds: i64::MIN,
            sealed: Default::default(),
            uid: 0,
            ashore: false,
            ops,
            fleet: None,
        });
    }
    entries
}

struct Dice<'a> {
    bytes: &'a [u8],
    /// Versions that exist, with a place that each has had, and whether it is a directory.
    known: Vec<(Seen, Option<Place>, bool)>,
}

impl Dice<'_> {
    fn roll(&mut self, sides: usize) -> usize {
        self.bytes.split_off_first().map_or(0, |byte| usize::from(*byte) % sides)
    }

    fn learn(&mut self, op: &Op) {
        let earlier = self.known.iter().rfind(|(seen, ..)| *seen == op.seen).cloned();
        let place = match &op.action {
            Action::Create { place, .. } | Action::Move { to: place, .. } => Some(place.clone()),
            _ => earlier.as_ref().and_then(|(_, place, _)| place.clone()),
        };
        let made = version_made(op).map(|(seen, body)| (seen, body.is_directory()));
        let version = made.or(earlier.map(|(seen, _, directory)| (seen, directory)));
        self.known.extend(version.map(|(seen, directory)| (seen, place, directory)));
    }

    fn place(&mut self) -> Place {
        let careless = self.roll(16) == 15;
        let parents: Vec<Seen> =
            self.known.iter().filter(|known| known.2 || careless).map(|known| known.0).collect();
        let name = Name::new(["a", "D", "g", "b"][self.roll(4)]).expect("the names are valid");
        Place { parent: parents[self.roll(parents.len())].object, name }
    }

    fn op(&mut self) -> Op {
        let fresh =
            VersionId { origin: lie_id(0).origin, serial: (self.known.len() - self.roll(64) / 63) as u64 };
        let pick = 1 + self.roll(self.known.len() - 1);
        let (seen, place, directory) = self.known[pick].clone();
        let from = place.filter(|_| self.roll(8) > 0).unwrap_or_else(|| self.place());
        let file = Body::File(content(["", "lie", "five"][self.roll(3)]));
        let op = match self.roll(10) {
            kind @ 0..=2 => {
                let body = if kind == 0 { file } else { Body::Directory };
                let action = Action::Create {
                    place: self.place(),
                    body,
                    mtime: Time(i128::MAX),
                    attrs: Attrs::new(0o755, 0, 0),
                };
                Op { seen: Seen { object: ObjectId(fresh), version: fresh }, action }
            }
            3 | 4 if !directory => {
                Op { seen, action: Action::Write { version: fresh, body: file, mtime: Time(0) } }
            }
            3..=6 => {
                let to = if self.roll(8) == 7 { from.clone() } else { self.place() };
                Op {
                    seen,
                    action: Action::Move { from, to, pin: self.roll(4) == 3, passage: Default::default() },
                }
            }
            7 if !directory && self.roll(2) == 1 => Op { seen, action: Action::Absorb },
            7 => Op { seen, action: Action::Delete { from } },
            8 => Op {
                seen,
                action: Action::SetAttrs(vec![AttrChange::Mode(0o700), AttrChange::Mtime(Time(-1))]),
            },
            _ => Op { seen, action: Action::Dropped },
        };
        self.learn(&op);
        op
    }
}
