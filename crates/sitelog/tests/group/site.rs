//! A site under test. Each node has a runtime of one thread, so it can be killed or frozen whole.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use bytes::Bytes;
use hawser_model::NodeId;
use hawser_sitelog::{Config, Handling, Member, OpenError, Role, SiteLog};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::ledger::{Disk, Ledger};
use crate::network::{Network, Port};

const PATIENCE: Duration = Duration::from_secs(90);
/// Several elections long: if something forbidden were going to happen, it would have.
const A_WHILE: Duration = Duration::from_secs(3);

pub fn until(what: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

/// The outcome of something that runs on a node.
pub struct Pending<T>(mpsc::Receiver<T>);

impl<T> Pending<T> {
    #[track_caller]
    pub fn wait(self) -> T {
        self.0.recv_timeout(PATIENCE).expect("the call should have returned")
    }

    #[track_caller]
    pub fn stays_waiting(self) -> Self {
        assert!(
            matches!(self.0.recv_timeout(A_WHILE), Err(mpsc::RecvTimeoutError::Timeout)),
            "the call ended"
        );
        self
    }
}

/// What the clients were told.
#[derive(Default)]
struct History {
    issued: AtomicU64,
    acknowledged: Mutex<Vec<(usize, Bytes)>>,
    /// How many rows some client knows to exist.
    known: AtomicUsize,
    stale_reads: AtomicUsize,
}

#[derive(Clone)]
pub struct Client {
    pub log: SiteLog,
    disk: Arc<Mutex<Disk>>,
    history: Arc<History>,
}

impl Client {
    /// Submits a command unlike any other, and returns its place.
    pub async fn write(&self, padding: usize) -> usize {
        let number = self.history.issued.fetch_add(1, Ordering::SeqCst);
        let command = Bytes::from(format!("{number}{}", ".".repeat(padding)));
        // These tests cut no power to the log's own files, so all kinds must come through alike.
        let handling = match (padding % 2, rand::random()) {
            (1, _) => Handling::Background,
            (_, true) => Handling::Unsynced,
            (_, false) => Handling::Ordinary,
        };
        let Ok(applied) = self.log.submit(command.clone(), handling).await else {
            return std::future::pending().await;
        };
        let place: usize = str::from_utf8(&applied.reply).unwrap().parse().unwrap();
        self.history.acknowledged.lock().push((place, command));
        self.history.known.fetch_max(place + 1, Ordering::SeqCst);
        place
    }

    /// Reads the number of rows, which must be at least what anyone knew beforehand.
    pub async fn read(&self) -> usize {
        let known = self.history.known.load(Ordering::SeqCst);
        if self.log.barrier().await.is_err() {
            return std::future::pending().await;
        }
        let rows = self.disk.lock().committed.rows.len();
        // No rows at all: a snapshot is being imported, and a real machine would hold readers off.
        if rows < known && rows > 0 {
            self.history.stale_reads.fetch_add(1, Ordering::SeqCst);
        }
        self.history.known.fetch_max(rows, Ordering::SeqCst);
        rows
    }
}

pub struct Backup(TempDir, Disk);

pub struct Site {
    runtimes: BTreeMap<u64, Runtime>,
    pub network: Arc<Mutex<Network>>,
    pub disks: BTreeMap<u64, Arc<Mutex<Disk>>>,
    pub addresses: BTreeMap<u64, String>,
    /// The nodes that run from another directory than they began in.
    copied: BTreeSet<u64>,
    pub retain_bytes: u64,
    history: Arc<History>,
    root: TempDir,
}

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap).filter(|file| file.path().is_file()) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

impl Site {
    /// Nodes 1 to `nodes`, all of them voters.
    pub fn of(nodes: u64) -> Self {
        Self::retaining(nodes, 8 << 20)
    }

    pub fn retaining(nodes: u64, retain_bytes: u64) -> Self {
        let filter = tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
        tracing_subscriber::fmt().with_env_filter(filter).with_thread_names(true).try_init().ok();
        let mut site = Self {
            runtimes: BTreeMap::new(),
            network: Arc::default(),
            disks: BTreeMap::new(),
            addresses: BTreeMap::new(),
            copied: BTreeSet::new(),
            retain_bytes,
            history: Arc::default(),
            root: TempDir::new().unwrap(),
        };
        hawser_sitelog::found(&site.dir(1), &site.member(1)).unwrap();
        (1..=nodes).for_each(|id| site.start(id));
        site.settle();
        site
    }

    pub fn dir(&self, id: u64) -> PathBuf {
        self.root.path().join(if self.copied.contains(&id) { format!("{id}-copy") } else { id.to_string() })
    }

    fn member(&self, id: u64) -> Member {
        Member { id: NodeId(id), address: self.addresses.get(&id).cloned().unwrap_or(format!("host-{id}")) }
    }

    /// Starts a node that does not yet serve.
    pub fn open(&mut self, id: u64) -> Result<(), OpenError> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            builder.worker_threads(1).thread_name(format!("node-{id}")).enable_all().build().unwrap();
        let seeds = self.disks.keys().filter(|seed| **seed != id).map(|seed| self.member(*seed));
        let mut config = Config::new(self.dir(id), self.member(id), seeds.collect());
        config.retain_bytes = self.retain_bytes;
        let ledger = Ledger { disk: self.disks.entry(id).or_default().clone(), pending: Vec::new() };
        let port = Port { network: self.network.clone(), node: id };
        let log = runtime.block_on(SiteLog::open(config, ledger, port))?;
        self.network.lock().running.insert(id, (log, runtime.handle().clone()));
        self.runtimes.insert(id, runtime);
        Ok(())
    }

    pub fn start(&mut self, id: u64) {
        self.open(id).unwrap();
        self.on(id, |client| async move { client.log.promote().await });
        // These machines have nothing to deliver.
        self.on(id, |client| async move {
            while client.log.contradicted().wait_for(|it| *it).await.is_ok() {
                client.log.drop_history();
            }
        });
    }

    /// Ends the node at once, and drops what its machine had not synced.
    pub fn kill(&mut self, id: u64) {
        let log = self.network.lock().running.remove(&id);
        drop(self.runtimes.remove(&id));
        drop(log);
        self.disks[&id].lock().lose_power();
    }

    /// Starts a copy of a node in its place. Returns the original, which can call the others and gets no calls.
    pub fn start_copy(&mut self, id: u64, backup: &Backup) -> (SiteLog, Runtime) {
        let original = (self.log(id), self.runtimes.remove(&id).unwrap());
        self.copied.insert(id);
        copy_files(backup.0.path(), &self.dir(id));
        self.disks.insert(id, Arc::new(Mutex::new(backup.1.clone())));
        self.addresses.insert(id, format!("spare-{id}"));
        self.start(id);
        original
    }

    /// Freezes the node until the result is dropped.
    pub fn pause(&self, id: u64) -> mpsc::Sender<()> {
        let ((resume, resumed), (freeze, frozen)) = (mpsc::channel::<()>(), mpsc::channel());
        self.runtimes[&id].spawn(async move {
            freeze.send(()).unwrap();
            resumed.recv().ok();
        });
        frozen.recv().unwrap();
        resume
    }

    pub fn part(&self, some: &[u64], others: &[u64]) {
        let pairs = some.iter().flat_map(|&a| others.iter().flat_map(move |&b| [(a, b), (b, a)]));
        self.network.lock().cuts.extend(pairs);
    }

    pub fn isolate(&self, id: u64) {
        self.part(&[id], &self.disks.keys().copied().collect::<Vec<_>>());
    }

    pub fn heal(&self) {
        let mut network = self.network.lock();
        network.cuts.clear();
        network.refusals.clear();
    }

    /// Copies the disk of a node that is not running.
    pub fn back_up(&self, id: u64) -> Backup {
        let backup = Backup(TempDir::new().unwrap(), self.disks[&id].lock().clone());
        copy_files(&self.dir(id), backup.0.path());
        backup
    }

    pub fn restore(&mut self, id: u64, backup: &Backup) {
        fs::remove_dir_all(self.dir(id)).unwrap();
        copy_files(backup.0.path(), &self.dir(id));
        *self.disks[&id].lock() = backup.1.clone();
    }

    pub fn wipe(&mut self, id: u64) {
        fs::remove_dir_all(self.dir(id)).unwrap();
        *self.disks[&id].lock() = Disk::default();
    }

    /// Flips a bit in the first records of the node's oldest file.
    pub fn damage(&self, id: u64) {
        self.flip(id, |_| 60);
    }

    /// Likewise, in or after its last entry.
    pub fn damage_end(&self, id: u64) {
        self.flip(id, |bytes| (bytes.iter().rposition(|&byte| byte != 0).unwrap() | 7) - 40);
    }

    fn flip(&self, id: u64, place: impl Fn(&[u8]) -> usize) {
        let files = fs::read_dir(self.dir(id)).unwrap().map(|file| file.unwrap().path());
        let path = files.filter(|path| path.extension().is_some_and(|end| end == "log")).min().unwrap();
        let mut bytes = fs::read(&path).unwrap();
        let at = place(&bytes);
        // One word would be mended.
        bytes[at] ^= 4;
        bytes[at - 8] ^= 4;
        fs::write(path, bytes).unwrap();
        self.lose_mirror(id);
    }

    /// Otherwise a site's only node would mend any damage to its newest files.
    pub fn lose_mirror(&self, id: u64) {
        ["mirror-0", "mirror-1"].into_iter().for_each(|name| _ = fs::remove_file(self.dir(id).join(name)));
    }

    pub fn running(&self) -> Vec<u64> {
        self.runtimes.keys().copied().collect()
    }

    pub fn log(&self, id: u64) -> SiteLog {
        self.network.lock().running[&id].0.clone()
    }

    pub fn on<F>(&self, id: u64, work: impl FnOnce(Client) -> F) -> Pending<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let work =
            work(Client { log: self.log(id), disk: self.disks[&id].clone(), history: self.history.clone() });
        let (done, outcome) = mpsc::channel();
        self.runtimes[&id].spawn(async move { done.send(work.await).ok() });
        Pending(outcome)
    }

    pub fn write(&self, id: u64) -> Pending<usize> {
        self.on(id, |client| async move { client.write(0).await })
    }

    pub fn read(&self, id: u64) -> Pending<usize> {
        self.on(id, |client| async move { client.read().await })
    }

    /// Writes `count` commands of `bytes` each, one after another.
    pub fn fill(&self, id: u64, count: usize, bytes: usize) {
        self.on(id, |client| async move {
            for _ in 0..count {
                client.write(bytes).await;
            }
        })
        .wait();
    }

    /// The roles as `observer` sees them, by id.
    pub fn roles(&self, observer: u64) -> BTreeMap<u64, Role> {
        self.log(observer).group().borrow().nodes.iter().map(|node| (node.member.id.0, node.role)).collect()
    }

    /// Waits until every running node serves, and they agree on that. Returns them, leader first.
    pub fn settle(&self) -> Vec<u64> {
        let mut nodes = self.running();
        let mut roles = BTreeMap::new();
        for &id in &nodes {
            self.on(id, |client| async move { client.log.promote().await }).wait().unwrap();
        }
        until("every running node serves", || {
            roles = self.roles(nodes[0]);
            nodes.iter().all(|id| matches!(roles.get(id), Some(Role::Leader | Role::Follower)))
                && nodes.iter().any(|id| roles[id] == Role::Leader)
                && nodes.iter().all(|id| self.roles(*id) == roles)
        });
        nodes.sort_by_key(|id| roles[id] != Role::Leader);
        nodes
    }

    pub fn acknowledged(&self) -> usize {
        self.history.acknowledged.lock().len()
    }

    /// For tests that lose history on purpose.
    pub fn forget_history(&self) {
        self.history.acknowledged.lock().clear();
        self.history.known.store(0, Ordering::SeqCst);
    }

    /// Every running node has every acknowledged command where it was said to be, nothing twice,
    /// and the same order as the others. No read was stale.
    pub fn check(&self) {
        let acknowledged = self.history.acknowledged.lock().clone();
        let mut longest: Vec<Bytes> = Vec::new();
        for id in self.running() {
            let mut rows = Vec::new();
            while rows.is_empty() {
                self.read(id).wait();
                rows = self.disks[&id].lock().committed.rows.clone();
            }
            for (place, command) in &acknowledged {
                assert_eq!(rows.get(*place), Some(command), "node {id} lacks an acknowledged command");
            }
            assert_eq!(rows.iter().collect::<std::collections::HashSet<_>>().len(), rows.len(), "a repeat");
            assert!(rows.iter().zip(&longest).all(|(a, b)| a == b), "node {id} has another order");
            longest = std::cmp::max_by_key(longest, rows, Vec::len);
        }
        assert_eq!(self.history.stale_reads.load(Ordering::SeqCst), 0, "stale reads");
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.running().into_iter().for_each(|id| self.kill(id));
    }
}
