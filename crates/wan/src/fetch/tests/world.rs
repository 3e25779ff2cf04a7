//! A fleet of pullers and suppliers on real stores, under a clock that the test turns.
//!
//! A step is one second and one round trip: every site polls, and then sends what its link can carry.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hawser_content::{Options, Store};
use hawser_model::{Content, Lamport, ObjectId, Origin, Seen, SiteId, VersionId};
use hawser_net::Traffic;
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::fetch::class::{Class, Way};
use crate::fetch::job::Wanted;
use crate::fetch::message::Request;
use crate::fetch::parcel::{Opener, Parceller};
use crate::fetch::puller::{Puller, Wants};
use crate::fetch::queue::{AskQueue, Pending, Search};
use crate::fetch::supply::Supplier;
use crate::hubs::Hubs;

pub const PRIMARY: usize = 0;
pub const AUTHOR: usize = 1;
pub const HERE: usize = 2;
pub const MIB: usize = 1 << 20;

const WAYS: [Way; 2] = [Way::Express, Way::Bulk];

pub fn id(site: usize) -> SiteId {
    SiteId(site as u32)
}

pub fn object(file: u64) -> ObjectId {
    ObjectId(VersionId { origin: Origin { site: id(AUTHOR), nonce: 0 }, serial: file })
}

/// A hundred files share one.
pub fn folder_of(file: u64) -> ObjectId {
    object(u64::MAX - file / 100)
}

pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

#[derive(Default)]
pub struct Tree(pub BTreeMap<ObjectId, Wanted>);

impl Wants for Tree {
    fn after(&self, after: Option<ObjectId>, visit: &mut dyn FnMut(Wanted) -> bool) {
        let rest = self.0.range(after.unwrap_or(ObjectId::ROOT)..);
        rest.filter(|(object, _)| Some(**object) != after).all(|(_, wanted)| visit(*wanted));
    }

    fn of(&self, object: ObjectId) -> Vec<Wanted> {
        self.0.get(&object).into_iter().copied().collect()
    }

    fn knows(&self, seen: Seen) -> bool {
        self.0.get(&seen.object).is_some_and(|wanted| wanted.seen.version.serial >= seen.version.serial)
    }

    fn primary(&self) -> SiteId {
        id(PRIMARY)
    }
}

pub struct Site {
    pub store: Store,
    pub puller: Puller,
    pub tree: Tree,
    pub landed: Vec<Wanted>,
    /// What it can send in a step, to all its peers together.
    pub rate_bytes: usize,
    pub round_trip_ms: u64,
    pub sent_bytes: usize,
    pub received_bytes: usize,
    pub asks_received: usize,
    /// The class in which each of `landed` came.
    pub classes: Vec<Class>,
    hubs: Hubs,
}

/// One direction of a link.
struct Supply {
    queue: Mutex<AskQueue>,
    ways: [(Supplier, Opener); 2],
}

pub struct World {
    pub sites: Vec<Site>,
    /// By supplier, then asker.
    links: BTreeMap<(usize, usize), Supply>,
    pub now: Duration,
    serial: u64,
    /// Who makes the next saves.
    pub user: u32,
    pub dir: TempDir,
}

impl World {
    /// Three sites, of which only [`HERE`] wants anything, with a link to the author.
    pub fn new() -> Self {
        let mut world = Self::unlinked(3, None);
        world.connect(HERE, AUTHOR);
        world
    }

    pub fn unlinked(sites: usize, reserve_bytes_here: Option<u64>) -> Self {
        let dir = TempDir::new().unwrap();
        let site = |site: usize| {
            let options =
                Options { cache_bytes: 0, reserve_bytes: reserve_bytes_here.filter(|_| site == HERE) };
            let store = Store::open(&dir.path().join(site.to_string()), options).unwrap();
            Site {
                puller: Puller::new(store.clone()),
                store,
                tree: Tree::default(),
                landed: Vec::new(),
                rate_bytes: MIB,
                round_trip_ms: 150,
                sent_bytes: 0,
                received_bytes: 0,
                asks_received: 0,
                classes: Vec::new(),
                hubs: Hubs::new(id(site)),
            }
        };
        Self {
            sites: (0..sites).map(site).collect(),
            links: BTreeMap::new(),
            now: Duration::ZERO,
            serial: 0,
            user: 0,
            dir,
        }
    }

    pub fn connect(&mut self, a: usize, b: usize) {
        for (from, to) in [(a, b), (b, a)] {
            let ways = WAYS.map(|way| {
                let (store, parceller) = (self.sites[from].store.clone(), Parceller::new(way, 0));
                (Supplier { store, parceller }, Opener::default())
            });
            self.links.insert((from, to), Supply { queue: Mutex::default(), ways });
            self.sites[to].puller.handle_connected(id(from));
            self.sites[to].hubs.handle_connected(id(from));
        }
    }

    pub fn is_linked(&self, a: usize, b: usize) -> bool {
        self.links.contains_key(&(a, b))
    }

    pub fn hub_of(&self, site: usize) -> Option<usize> {
        self.sites[site].hubs.plan().own.hub.map(|hub| hub.0 as usize)
    }

    pub fn connect_all(&mut self) {
        (0..self.sites.len()).for_each(|a| (0..a).for_each(|b| self.connect(a, b)));
    }

    pub fn cut(&mut self, a: usize, b: usize) {
        for (from, to) in [(a, b), (b, a)] {
            self.links.remove(&(from, to));
            self.sites[to].puller.handle_disconnected(id(from));
            self.sites[to].hubs.handle_disconnected(id(from));
        }
    }

    /// The entry for a new version of `file` arrives at `site`.
    pub fn announce(&mut self, site: usize, file: u64, content: Content) -> Wanted {
        self.serial += 1;
        self.announce_latest(site, file, content)
    }

    fn announce_latest(&mut self, site: usize, file: u64, content: Content) -> Wanted {
        let (object, site) = (object(file), &mut self.sites[site]);
        let seen = Seen { object, version: VersionId { serial: self.serial, ..object.0 } };
        let base =
            site.landed.iter().rfind(|landed| landed.seen.object == object).map(|landed| landed.content);
        let wanted = Wanted {
            seen,
            content,
            base,
            author: id(AUTHOR),
            user: self.user,
            lamport: Lamport(self.serial),
            folder: folder_of(file),
            stored: false,
        };
        site.tree.0.insert(object, wanted);
        site.puller.handle_changed(object);
        wanted
    }

    /// All that has been announced since the last step was saved before link-up.
    pub fn draw_horizon(&mut self) {
        let horizon = FromIterator::from_iter([(object(0).0.origin, Lamport(self.serial))]);
        self.sites.iter_mut().for_each(|site| site.puller.handle_horizon(&horizon));
    }

    pub fn store(&self, site: usize, bytes: &[u8]) -> Content {
        self.sites[site].store.save(bytes).unwrap().content
    }

    /// The author saves `bytes`, and the entry arrives [`HERE`].
    pub fn save(&mut self, file: u64, bytes: &[u8]) -> Wanted {
        self.announce(HERE, file, self.store(AUTHOR, bytes))
    }

    /// The same, but it arrives at every other site.
    pub fn save_for_all(&mut self, file: u64, bytes: &[u8]) {
        let content = self.store(AUTHOR, bytes);
        self.serial += 1;
        for site in (0..self.sites.len()).filter(|&site| site != AUTHOR) {
            self.announce_latest(site, file, content);
        }
    }

    fn poll(&mut self, at: usize) {
        loop {
            let site = &mut self.sites[at];
            let actions = site.puller.poll(self.now, &site.tree);
            let again = actions.poll_again || !actions.arrivals.is_empty();
            site.classes.extend(actions.arrivals.iter().map(|arrival| arrival.class));
            for wanted in actions.arrivals.iter().map(|arrival| arrival.wanted) {
                assert_eq!(site.store.verify(wanted.content).unwrap(), []);
                if site.tree.0.get(&wanted.seen.object) == Some(&wanted) {
                    site.tree.0.remove(&wanted.seen.object);
                }
                site.landed.push(wanted);
                site.puller.handle_landed(wanted);
            }
            for (peer, pending) in actions.returned {
                self.links[&(at, peer.0 as usize)].queue.lock().put_back(pending);
            }
            for (peer, request) in actions.requests {
                let (queue, peer) =
                    (&self.links[&(peer.0 as usize, at)].queue, &mut self.sites[peer.0 as usize]);
                match request {
                    Request::Blobs(class, asks) => {
                        peer.asks_received += asks.len();
                        queue.lock().push(class, asks).unwrap();
                    }
                    Request::Hurry(file) => {
                        queue.lock().hurry(file);
                        peer.puller.handle_hurried(self.now, id(at), file);
                    }
                    Request::Cancel(file) => {
                        queue.lock().cancel(file);
                        peer.puller.handle_cancelled(id(at), file);
                    }
                    Request::Coming => peer.puller.handle_coming(self.now, id(at)),
                    other => panic!("a puller does not send {other:?}"),
                }
            }
            if !again {
                return;
            }
        }
    }

    /// Has the sites talk until their roles are settled. No traffic is measured, so round trips decide.
    fn plan(&mut self) {
        let (count, opened) = (self.sites.len(), Instant::now());
        for at in 0..count {
            let link = |&(_, peer): &(usize, usize)| {
                let round_trip =
                    Duration::from_millis(self.sites[at].round_trip_ms.max(self.sites[peer].round_trip_ms));
                let backed_up = Duration::ZERO;
                (
                    id(peer),
                    Traffic {
                        opened,
                        sent_bytes: 0,
                        received_bytes: 0,
                        backed_up,
                        round_trip,
                        is_well: true,
                    },
                )
            };
            let traffic = self.links.keys().filter(|(from, _)| *from == at).map(link).collect();
            self.sites[at].hubs.handle_members(id(PRIMARY), (0..count).map(id).collect());
            self.sites[at].hubs.handle_traffic(self.now, &traffic);
        }
        let mut is_talking = true;
        while std::mem::take(&mut is_talking) {
            for at in 0..count {
                for (to, message) in self.sites[at].hubs.poll().messages {
                    self.sites[to.0 as usize].hubs.handle_message(self.now, id(at), message);
                    is_talking = true;
                }
            }
        }
        self.sites.iter_mut().for_each(|site| site.puller.handle_plan(site.hubs.plan().clone()));
    }

    pub fn step(&mut self) {
        self.now += Duration::from_secs(1);
        self.plan();
        (0..self.sites.len()).for_each(|site| self.poll(site));
        let mut parcels = Vec::new();
        for (from, site) in self.sites.iter_mut().enumerate() {
            let limit = site.sent_bytes + site.rate_bytes;
            let mut busy = true;
            while std::mem::take(&mut busy) && site.sent_bytes < limit {
                for (&(_, to), link) in self.links.range_mut((from, 0)..(from + 1, 0)) {
                    let express = !link.queue.lock().is_empty(Way::Express);
                    let (supplier, opener) = &mut link.ways[usize::from(!express)];
                    let supplied = supplier.supply(&link.queue).unwrap();
                    for pending in supplied.unmet {
                        match pending.search {
                            Search::NotBegun => site.puller.handle_unmet(self.now, id(to), pending),
                            _ => link.queue.lock().put_back(Pending { search: Search::Failed, ..pending }),
                        }
                    }
                    busy |= WAYS.iter().any(|&way| !link.queue.lock().is_empty(way));
                    if let Some(message) = supplied.message {
                        site.sent_bytes += message.len();
                        parcels.push((from, to, message.len(), opener.open(&message).unwrap()));
                    }
                }
            }
        }
        for (from, to, bytes, answers) in parcels {
            self.sites[to].received_bytes += bytes;
            for (ticket, answer) in answers {
                self.sites[to].puller.handle_answer(self.now, id(from), ticket, answer);
            }
        }
    }

    pub fn run(&mut self, steps: usize) {
        (0..steps).for_each(|_| self.step());
    }

    /// Runs until nothing is wanted anywhere, which must take no more than `steps`.
    #[track_caller]
    pub fn finish_within(&mut self, steps: usize) {
        let wanted = |world: &Self| world.sites.iter().map(|site| site.tree.0.len()).sum::<usize>();
        for _ in 0..steps {
            self.step();
            if wanted(self) == 0 {
                return;
            }
        }
        panic!("{} versions are still wanted", wanted(self));
    }
}
