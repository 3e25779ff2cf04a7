//! Starting and stopping one node of a site.

use std::io;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hawser_model::{Founding, Genesis, Level, Member, NodeId, Tenure};
use hawser_net::{Net, NodeAddr, Service};
use hawser_replica::Command;
use hawser_sitelog::{self as sitelog, Transport};
use hawser_store::Store;
use tokio::sync::watch;

use crate::bytes::Keeper;
use crate::changes::Published;
use crate::machine::Machine;
use crate::order::Order;
use crate::poison::Neighbours;
use crate::{Shared, Site, log_thread, or_wait};

/// Where a data directory has the metadata.
pub const ROWS_DIR: &str = "rows";
/// Where it has the site log.
pub const LOG_DIR: &str = "log";
/// Where it has the bytes of files.
pub const CONTENT_DIR: &str = "content";

/// A node without a majority must still be able to stop.
const FAREWELL: Duration = Duration::from_secs(1);

/// What a node needs to know at each start.
#[derive(Clone, Debug)]
pub struct Config {
    /// The node's data directory. The site keeps `rows`, `log` and `content` in it.
    pub dir: PathBuf,
    /// Where other nodes reach this one.
    pub address: String,
    /// Any other nodes of the site, for a node that does not know its neighbours yet.
    pub seeds: Vec<NodeAddr>,
    /// The fleet.
    pub genesis: Genesis,
    /// This site.
    pub site: Member,
    /// The primary's, when this node was invited.
    pub tenure: Option<Tenure>,
    /// The bucket that file bytes move on to, if they do not stay in `dir`.
    pub remote: Option<hawser_content::RemoteOptions>,
}

/// Why a node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The metadata cannot be opened.
    #[error(transparent)]
    Rows(#[from] hawser_store::OpenError),
    /// The site log cannot be opened.
    #[error(transparent)]
    Log(#[from] sitelog::OpenError),
    /// The metadata is damaged, and the site log cannot make it again.
    #[error("{0}; {1}")]
    BeyondRepair(hawser_store::OpenError, sitelog::OpenError),
    /// The file bytes cannot be opened.
    #[error(transparent)]
    Content(#[from] hawser_content::Error),
    /// The metadata is a later release's.
    #[error(transparent)]
    Level(#[from] crate::UnknownLevel),
}

impl StartError {
    /// Whether the node would start if its disk had room.
    pub fn is_for_lack_of_room(&self) -> bool {
        match self {
            Self::Rows(hawser_store::OpenError::Io(_, error)) | Self::Log(sitelog::OpenError::Io(error)) => {
                hawser_reserve::is_full(error)
            }
            Self::Content(hawser_content::Error::Full) => true,
            _ => false,
        }
    }
}

/// Prepares `dir` for the first node of a new site. A node that joins a site needs no preparing.
pub fn found(dir: &Path, node: &NodeAddr) -> Result<(), StartError> {
    found_as(dir, node, Founding::default())
}

/// Like [`found`], for a site that has had earlier lives.
pub fn found_as(dir: &Path, node: &NodeAddr, founding: Founding) -> Result<(), StartError> {
    Ok(sitelog::found_as(&dir.join(LOG_DIR), &member(node.clone()), founding)?)
}

impl Site {
    /// Opens the node's files and starts to take part. It does not wait for a majority.
    pub async fn start(config: Config, net: Net) -> Result<Self, StartError> {
        let (dir, remote) = (config.dir.clone(), config.remote);
        let (store, damage, content) = crate::bytes::blocking(move || open_stores(&dir, remote)).await?;

        let published = Arc::new(Published::new(&config.dir));
        let neighbours = Arc::new(Neighbours::new(config.dir.clone()));
        net.advertise(&config.address);
        let me = member(NodeAddr { id: net.node(), address: config.address });
        let seeds = config.seeds.iter().cloned().map(member).collect();
        let ballast = content.ballast().clone();
        let log_config = sitelog::Config {
            ballast: ballast.clone(),
            ..sitelog::Config::new(config.dir.join(LOG_DIR), me, seeds)
        };
        let open_log = |store: Store| {
            let store = store.with_ballast(ballast.clone());
            let machine = Machine::new(store, content.clone(), published.clone(), neighbours.clone());
            log_thread::open(log_config.clone(), machine, Calls(net.clone()), &net)
        };
        let log = match (open_log(store).await, damage) {
            (Err(error), Some(damage)) => {
                let rows = config.dir.join(ROWS_DIR);
                let store = crate::bytes::blocking(move || Store::acquit(&rows)).await;
                let store = store.ok_or(StartError::BeyondRepair(damage, error))?;
                tracing::warn!("nothing can replace the metadata, but it reads well now; check the disk");
                check_level(&store)?;
                open_log(store).await?
            }
            (opened, _) => opened?,
        };

        let site = Self(Arc::new(Shared {
            node: net.node(),
            net,
            log,
            published,
            holdings: Default::default(),
            usher: Default::default(),
            leases: Default::default(),
            keeper: Keeper::new(content),
            neighbours,
            waiting: Arc::default(),
            census: Default::default(),
            long_calls: Default::default(),
            opened: Default::default(),
            stopwatch: crate::stopwatch::Stopwatch::new(),
            vacated_at: Default::default(),
            remote_turn: Default::default(),
            ready: watch::Sender::new(false),
            leading: watch::Sender::new(false),
            tasks: Default::default(),
        }));
        site.serve_log();
        site.serve_leases();
        site.serve_trials();
        site.serve_bytes();
        site.spawn(site.clone().keep_parity_while_alone());
        site.spawn(site.clone().tend_reserve());
        site.spawn(site.clone().make_room_to_catch_up(config.seeds));
        site.spawn(site.clone().arrive(config.genesis, config.site, config.tenure));
        site.spawn(site.clone().offload());
        site.spawn(site.clone().usher());
        Ok(site)
    }

    pub(crate) fn serve_log(&self) {
        let log = self.0.log.clone();
        self.0.net.serve(Service::Raft, move |from, request| {
            let log = log.clone();
            async move { log.handle(from, request).await }
        });
    }

    /// A node that is a majority by itself has the only copy of what is saved.
    async fn keep_parity_while_alone(self) {
        let mut group = self.0.log.group();
        loop {
            {
                let group = group.borrow_and_update();
                self.content().keep_parity(group.nodes.len() <= 1 || group.is_majority(&[self.node()]));
            }
            or_wait(group.changed().await).await;
        }
    }

    async fn arrive(self, genesis: Genesis, site: Member, tenure: Option<Tenure>) {
        or_wait(self.0.log.ready().await).await;
        // Besides its effect, this gives a restarted node its first view.
        self.let_go().await;
        if !hawser_replica::is_started(&self.view()) {
            let start = Command::Start { genesis, site, nonce: rand::random(), tenure };
            self.submit(Order::Replica(start)).await;
        }
        // The list of nodes follows the log with a delay.
        let listed = |group: &sitelog::Group| group.nodes.iter().any(|node| node.member.id == self.node());
        or_wait(self.0.log.group().wait_for(listed).await.map(drop)).await;
        self.0.ready.send_replace(true);
        self.spawn(self.clone().keep_lease());
        self.spawn(self.clone().follow_trust());
        self.spawn(self.clone().follow_quotas());
        self.spawn(self.clone().count_ahead());
        self.spawn(self.clone().report_stopwatch());
        self.spawn(self.clone().keep_bytes());
        self.spawn(self.clone().compare_digests());
        self.do_duties().await;
    }

    /// Releases this node's locks and drafts, hands on the leadership, and stops. Calls that are
    /// waiting never return. The files close once the [`Net`] and every clone of this are gone.
    pub async fn shutdown(&self) {
        self.stop_tasks().await;
        if *self.0.ready.borrow() {
            let _ = tokio::time::timeout(FAREWELL, self.let_go()).await;
        }
        self.halt().await;
    }

    async fn let_go(&self) {
        tokio::join!(self.submit(Order::LetGo), self.give_up_lease());
    }

    async fn stop_tasks(&self) {
        let mut tasks = std::mem::take(&mut *self.0.tasks.lock());
        tasks.shutdown().await;
        self.0.leading.send_replace(false);
    }

    pub(crate) async fn halt(&self) {
        self.stop_tasks().await;
        self.0.log.shutdown().await;
        self.0.tasks.lock().abort_all();
    }
}

/// Damaged rows are left as they are until the site log has found something to replace them with.
fn open_stores(
    dir: &Path,
    remote: Option<hawser_content::RemoteOptions>,
) -> Result<(Store, Option<hawser_store::OpenError>, hawser_content::Store), StartError> {
    let (store, damage) = match Store::open(&dir.join(ROWS_DIR)) {
        Ok(store) => (store, None),
        Err(damage @ hawser_store::OpenError::Damaged { .. }) => {
            tracing::error!("{damage}; trying to make it again from the site log or a neighbour");
            (Store::blank(&dir.join(ROWS_DIR)), Some(damage))
        }
        Err(error) => return Err(error.into()),
    };
    check_level(&store)?;
    let content = hawser_content::Store::open_with(&dir.join(CONTENT_DIR), Default::default(), remote)?;
    // The log stores bytes before it says how many nodes there are.
    content.keep_parity(true);
    Ok((store, damage, content))
}

fn check_level(store: &Store) -> Result<(), crate::UnknownLevel> {
    let level = hawser_tree::level(store.snapshot());
    if level > hawser_model::Release::THIS.highest { Err(crate::UnknownLevel(level)) } else { Ok(()) }
}

pub(crate) fn member(NodeAddr { id, address }: NodeAddr) -> sitelog::Member {
    sitelog::Member { id, address }
}

/// The site log's messages, on a connection of their own.
struct Calls(Net);

impl Transport for Calls {
    fn call(
        &self,
        to: &sitelog::Member,
        request: Bytes,
    ) -> Pin<Box<dyn Future<Output = io::Result<Bytes>> + Send>> {
        let (net, to) = (self.0.clone(), NodeAddr { id: to.id, address: to.address.clone() });
        Box::pin(async move { net.call(&to, Service::Raft, request).await.map_err(io::Error::other) })
    }

    fn strays(&self) -> Vec<sitelog::Member> {
        self.0.strays().into_iter().map(member).collect()
    }

    fn knows(&self, node: NodeId, level: Level) -> bool {
        self.0.release_of(node).is_some_and(|release| release.highest >= level)
    }
}
