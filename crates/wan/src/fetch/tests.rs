//! A puller against peers that are only stores, under a clock that the test turns.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_content::{BlobId, Options, Store};
use hawser_model::{Content, ContentId, ObjectId, Origin, Seen, SiteId, VersionId};
use tempfile::TempDir;

use super::job::Wanted;
use super::message::{Answer, Request};
use super::puller::{Puller, Wants};
use super::queue::AskQueue;

const PRIMARY: SiteId = SiteId(1);
const AUTHOR: SiteId = SiteId(2);
const MIB: usize = 1 << 20;

#[derive(Default)]
struct Tree(BTreeMap<ObjectId, Wanted>);

impl Wants for Tree {
    fn after(&self, after: Option<ObjectId>, visit: &mut dyn FnMut(Wanted) -> bool) {
        let rest = self.0.range(after.unwrap_or(ObjectId::ROOT)..);
        rest.filter(|(object, _)| Some(**object) != after).all(|(_, wanted)| visit(*wanted));
    }

    fn of(&self, object: ObjectId) -> Vec<Wanted> {
        self.0.get(&object).into_iter().copied().collect()
    }

    fn primary(&self) -> SiteId {
        PRIMARY
    }
}

struct Remote {
    store: Store,
    link: Option<AskQueue>,
    /// What the link carries in a round trip.
    rate_bytes: usize,
    sent_bytes: usize,
    asks: usize,
}

struct World {
    puller: Puller,
    store: Store,
    tree: Tree,
    remotes: BTreeMap<SiteId, Remote>,
    answers: VecDeque<(SiteId, Answer)>,
    landed: Vec<Wanted>,
    now: Duration,
    serial: u64,
    dir: TempDir,
}

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

impl World {
    fn new() -> Self {
        Self::with(Options { cache_bytes: 0, ..Options::default() })
    }

    fn with(options: Options) -> Self {
        let dir = TempDir::new().unwrap();
        let store = Store::open(&dir.path().join("here"), options).unwrap();
        let remote = |site: SiteId| {
            let store = Store::open(&dir.path().join(site.to_string()), Options::default()).unwrap();
            (site, Remote { store, link: None, rate_bytes: MIB, sent_bytes: 0, asks: 0 })
        };
        let mut world = Self {
            puller: Puller::new(store.clone()),
            store,
            tree: Tree::default(),
            remotes: [PRIMARY, AUTHOR].map(remote).into(),
            answers: VecDeque::new(),
            landed: Vec::new(),
            now: Duration::ZERO,
            serial: 0,
            dir,
        };
        world.connect(AUTHOR);
        world
    }

    fn remote(&mut self, site: SiteId) -> &mut Remote {
        self.remotes.get_mut(&site).unwrap()
    }

    fn connect(&mut self, site: SiteId) {
        self.remote(site).link = Some(AskQueue::default());
        self.puller.handle_connected(site);
    }

    fn cut(&mut self, site: SiteId) {
        self.remote(site).link = None;
        self.puller.handle_disconnected(site);
    }

    fn want(&mut self, file: u64, content: Content) -> Wanted {
        self.serial += 1;
        let version = |serial| VersionId { origin: Origin { site: AUTHOR, nonce: 0 }, serial };
        let seen = Seen { object: ObjectId(version(file)), version: version(self.serial) };
        let wanted = Wanted { seen, content, author: AUTHOR };
        self.tree.0.insert(seen.object, wanted);
        self.puller.handle_changed(seen.object);
        wanted
    }

    /// The author saves `bytes`, and the entry arrives here.
    fn save(&mut self, file: u64, bytes: &[u8]) -> Wanted {
        let content = self.remote(AUTHOR).store.save(bytes).unwrap().content;
        self.want(file, content)
    }

    /// One round trip, of one second.
    fn step(&mut self) {
        self.now += Duration::from_secs(1);
        loop {
            let actions = self.puller.poll(self.now, &self.tree);
            for (site, request) in actions.requests {
                let Request::Blobs(class, ids) = request else { panic!("the puller has no news") };
                self.remote(site).asks += ids.len();
                self.remote(site).link.as_mut().unwrap().push(class, ids).unwrap();
            }
            let landing = !actions.arrivals.is_empty();
            for wanted in actions.arrivals.iter().map(|arrival| arrival.wanted) {
                assert_eq!(self.store.verify(wanted.content).unwrap(), []);
                if self.tree.0.get(&wanted.seen.object) == Some(&wanted) {
                    self.tree.0.remove(&wanted.seen.object);
                }
                self.landed.push(wanted);
                self.puller.handle_landed(wanted);
            }
            if !actions.poll_again && !landing {
                break;
            }
        }
        for (&site, remote) in &mut self.remotes {
            let limit = remote.sent_bytes + remote.rate_bytes;
            while remote.sent_bytes < limit
                && let Some(queue) = &mut remote.link
                && let Some((class, id)) = queue.pop()
            {
                let blob = remote.store.get(id).ok();
                let bytes = blob.as_ref().map_or(0, |blob| blob.len());
                queue.charge(class, bytes as u64);
                remote.sent_bytes += bytes;
                self.answers.push_back((site, blob.map_or(Answer::Lack(id), Answer::Blob)));
            }
        }
        for (site, answer) in self.answers.drain(..) {
            self.puller.handle_answer(self.now, site, answer);
        }
    }

    fn run(&mut self, steps: usize) {
        (0..steps).for_each(|_| self.step());
    }

    /// Runs until nothing is wanted, which must take no more than `steps`.
    #[track_caller]
    fn finish_within(&mut self, steps: usize) {
        for _ in 0..steps {
            self.step();
            if self.tree.0.is_empty() {
                return;
            }
        }
        panic!("{} files are still wanted", self.tree.0.len());
    }
}

#[test]
fn many_small_files_take_few_round_trips() {
    let mut world = World::new();
    for file in 0..20_000 {
        world.save(file, &noise(file, 50));
    }
    world.finish_within(5);
    assert_eq!(world.remote(AUTHOR).asks, 20_000);
}

#[test]
fn a_large_file_fills_the_link_and_a_small_one_passes_it() {
    let mut world = World::new();
    world.save(1, &noise(1, 30 * MIB));
    world.run(10);
    let small = world.save(2, &noise(2, 20_000));
    world.run(3);
    assert_eq!(world.landed, [small]);
    world.finish_within(21);
}

#[test]
fn shared_blobs_cross_once() {
    let mut world = World::new();
    let bytes = noise(1, 20 * MIB);
    world.save(1, &bytes);
    world.save(2, &bytes);
    world.save(3, &bytes[MIB..10 * MIB]);
    world.finish_within(30);
    assert!(world.remote(AUTHOR).sent_bytes < 21 * MIB);
}

#[test]
fn what_is_already_here_lands_without_any_link() {
    let mut world = World::new();
    world.cut(AUTHOR);
    let content = world.store.save(b"hull").unwrap().content;
    world.want(1, content);
    world.finish_within(1);
}

#[test]
fn a_flapping_link_and_a_new_gateway_keep_their_progress() {
    let mut world = World::new();
    world.save(1, &noise(1, 20 * MIB));
    for flap in 0..4 {
        world.run(5);
        world.cut(AUTHOR);
        world.run(3);
        if flap == 2 {
            world.puller = Puller::new(world.store.clone());
        }
        world.connect(AUTHOR);
    }
    world.finish_within(10);
    assert!(world.remote(AUTHOR).sent_bytes < 20 * MIB + 50_000);
}

#[test]
fn a_file_saved_faster_than_it_can_be_sent_still_advances_over_a_flapping_link() {
    let mut world = World::new();
    world.connect(PRIMARY);
    for round in 0..12 {
        world.save(1, &noise(round, 6 * MIB));
        world.run(3);
        world.cut(AUTHOR);
        world.run(2);
        world.connect(AUTHOR);
    }
    assert!((3..8).contains(&world.landed.len()), "{} versions landed", world.landed.len());
    world.finish_within(20);
}

#[test]
fn a_version_superseded_or_deleted_before_it_is_sent_is_not_sent() {
    let mut world = World::new();
    world.cut(AUTHOR);
    let mut last = None;
    for round in 0..5 {
        last = Some(world.save(1, &noise(round, MIB)));
        world.step();
    }
    let deleted = world.save(2, &noise(9, MIB)).seen.object;
    world.step();
    world.tree.0.remove(&deleted);
    world.puller.handle_changed(deleted);
    world.connect(AUTHOR);
    world.finish_within(5);
    assert_eq!(world.landed, Vec::from_iter(last));
    assert!(world.remote(AUTHOR).sent_bytes < MIB + 5000);
}

#[test]
fn another_peer_stands_in_for_an_author_that_is_gone_silent_or_empty() {
    for fault in ["gone", "silent", "empty"] {
        let mut world = World::new();
        world.connect(PRIMARY);
        let bytes = noise(1, 5 * MIB);
        let content = world.remote(PRIMARY).store.save(&bytes).unwrap().content;
        if fault != "empty" {
            world.remote(AUTHOR).store.save(&bytes).unwrap();
        }
        world.want(1, content);
        world.run(3);
        match fault {
            "gone" => world.cut(AUTHOR),
            "silent" => world.remote(AUTHOR).rate_bytes = 0,
            _ => {}
        }
        world.finish_within(40);
    }
}

#[test]
fn what_nobody_has_is_seldom_asked_for_and_blocks_nothing() {
    let mut world = World::new();
    for file in 0..10_000_u64 {
        world.want(file, Content { id: ContentId(*blake3::hash(&file.to_le_bytes()).as_bytes()), size: 9 });
    }
    let obtainable = world.save(10_000, b"hull");
    world.run(90);
    assert_eq!(world.landed, [obtainable]);
    assert!(world.remote(AUTHOR).asks < 25_000);
}

#[test]
fn a_relay_is_asked_again_when_it_has_news() {
    let mut world = World::new();
    world.cut(AUTHOR);
    world.connect(PRIMARY);
    world.save(1, b"hull");
    world.run(1100);
    world.remote(PRIMARY).store.save(b"hull").unwrap();
    world.puller.handle_news();
    world.finish_within(2);
}

#[test]
fn wrong_bytes_are_refused_and_fetched_elsewhere() {
    let mut world = World::new();
    world.connect(PRIMARY);
    world.remote(AUTHOR).rate_bytes = 0;
    let content = world.remote(PRIMARY).store.save(b"hull").unwrap().content;
    world.want(1, content);
    world.step();
    let other: BlobId = world.remote(AUTHOR).store.save(b"keel").unwrap().content.into();
    let mut forged = world.remote(AUTHOR).store.get(other).unwrap();
    forged.id = content.into();
    world.puller.handle_answer(world.now, AUTHOR, Answer::Blob(forged));
    world.finish_within(3);
    assert_eq!(world.store.read(content, 0, 9).unwrap(), b"hull");
}

#[test]
fn nothing_is_asked_for_while_the_disk_has_no_room_for_it() {
    let mut world = World::with(Options { reserve_bytes: Some(u64::MAX), ..Options::default() });
    world.save(1, b"hull");
    world.run(10);
    assert_eq!(world.remote(AUTHOR).asks, 0);
}

#[test]
fn damage_is_repaired_from_another_site() {
    let mut world = World::new();
    let bytes = noise(1, MIB);
    let content = world.save(1, &bytes).content;
    world.finish_within(5);
    let pack =
        std::fs::read_dir(world.dir.path().join("here/packs")).unwrap().next().unwrap().unwrap().path();
    let mut stored = std::fs::read(&pack).unwrap();
    stored[MIB / 2] ^= 1;
    std::fs::write(pack, stored).unwrap();
    world.store.read(content, 0, MIB).unwrap_err();
    world.puller.handle_damage();
    world.run(2);
    assert!(world.store.read(content, 0, MIB).unwrap() == bytes);
}
