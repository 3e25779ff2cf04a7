//! A node's life: starts its parts in order, runs them, and stops them in reverse.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::FutureExt;
use hawser_content::{Bucket, RemoteOptions};
use hawser_fs::{EarlyMount, FileSystem, Gate, Mount, MountOptions, Risk};
use hawser_net::{Names, Net};
use hawser_replica::Command;
use hawser_site::Site;
use hawser_sitelog::Stopped;
use hawser_wan::{Delivered, Wan};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::home::{Home, Identity};
use crate::kept::Kept;
use crate::{Console, Error, control, neighbours};

/// How long a step of stopping may wait for a majority. Nothing that was saved depends on any of them.
const STOP_STEP_LIMIT: Duration = Duration::from_secs(5);

const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_secs(1);
const LOOK_FOR_DELIVERY_EVERY: Duration = Duration::from_millis(250);

/// Where a node runs.
#[derive(Clone, Debug)]
pub struct ServeOptions {
    /// Its data directory.
    pub data: PathBuf,
    /// Where the tree appears.
    pub mount: PathBuf,
    /// The node's new address, which it keeps from now on.
    pub addresses: Option<crate::Addresses>,
    /// That mount, if it was made before root was given up.
    pub early_mount: Option<Arc<EarlyMount>>,
    /// The process that stays root.
    pub gate: Arc<Gate>,
    /// On a machine that has any other, the node does not start.
    pub accepted_risks: Vec<Risk>,
    /// The console, health checks and metrics.
    pub console: Option<Arc<Console>>,
    /// The most bytes a second, each way, that this node trades with other sites while it is the gateway.
    pub max_rate: Option<NonZeroU64>,
    /// The bucket that file bytes move on to, and how long a pack that is not full waits for that.
    pub bucket: Option<(Arc<dyn Bucket>, Duration)>,
}

/// A node whose stores are open. It may still be catching up.
pub(crate) struct Node {
    pub(crate) identity: Identity,
    pub(crate) site: Site,
    pub(crate) wan: Wan,
    pub(crate) net: Net,
    /// Set once it is mounted.
    pub(crate) fs: OnceLock<FileSystem>,
    /// The directory beneath the mount, once it is mounted.
    pub(crate) covered: OnceLock<Arc<hawser_fs::Covered>>,
    /// Set once it is mounted.
    pub(crate) vitals: OnceLock<crate::vitals::Vitals>,
    pub(crate) data: PathBuf,
    pub(crate) console: Option<Arc<Console>>,
    pub(crate) backups: crate::backups::Backups,
    pub(crate) conflicts: Kept<hawser_tree::KeptConflicts>,
    pub(crate) unread: Kept<hawser_tree::KeptUnread>,
    pub(crate) unread_count: Kept<hawser_tree::UnreadCount>,
    pub(crate) listed_conflicts: crate::conflicts::Listed,
    pub(crate) summaries: crate::summaries::Summaries,
    /// What is on the disk of them.
    pub(crate) surroundings: parking_lot::Mutex<Option<neighbours::Surroundings>>,
    pub(crate) bursts: parking_lot::Mutex<Vec<hawser_past::Burst>>,
    pub(crate) clock: parking_lot::Mutex<crate::clock::Clock>,
    pub(crate) lag: parking_lot::Mutex<crate::lag::Lag>,
    pub(crate) last_contacts: parking_lot::Mutex<crate::peers::LastContacts>,
    /// The [confined](hawser_trust::Credentials::confine) tokens that it has issued and that are still unused.
    pub(crate) confined_tokens: parking_lot::Mutex<Vec<hawser_trust::TokenId>>,
    /// What bundles have brought of files that go on, on another disk.
    pub(crate) unfinished: hawser_bundle::Unfinished,
    pub(crate) last_saves: crate::last_saves::LastSaves,
    /// Set once the mount is usable.
    serving: AtomicBool,
    /// Set once it has begun to close.
    closing: AtomicBool,
}

/// A node as its control socket sees it, which answers from the first moment.
pub(crate) type Starting = Arc<OnceLock<Arc<Node>>>;

/// Runs the node until `stop` resolves, or something stops it.
pub async fn serve(options: ServeOptions, stop: impl Future<Output = ()>) -> Result<(), Error> {
    let home = Arc::new(Home::open(&options.data)?);
    let mut identity = home.identity()?;
    let keys = identity.credentials.identity(identity.node);
    neighbours::refuse_twin(&home, &identity, &keys).await?;
    crate::format::claim(home.dir())?;
    if home.is_copy() {
        home.distrust_disk()?;
    }
    let listen = &options.addresses.as_ref().unwrap_or(&identity.addresses).listen.clone();
    let is_new = *listen != identity.addresses.listen || home.surroundings().is_none();
    let names = Names::new(home.names());
    let net = Net::bind_with(listen, keys, names.clone(), is_new).await;
    let net = net.map_err(|error| Error::Listen(listen.clone(), error))?;
    if let Some(addresses) = options.addresses.clone().filter(|new| *new != identity.addresses) {
        identity.addresses = addresses;
        home.set_identity(&identity)?;
    }

    let (starting, mut tasks) = (Starting::default(), JoinSet::new());
    tasks.spawn(neighbours::remember_names(home.clone(), names));
    if let Some(console) = options.console.clone() {
        let node = starting.clone();
        tasks.spawn(async move { console.serve(node).await });
    }
    tasks.spawn(control::Socket::bind(home.dir())?.serve(starting.clone()));
    tracing::info!(site = %identity.credentials.site_name(), node = %identity.node, listen, "starting");

    let mut stop = std::pin::pin!(stop);
    let seeds = tokio::select! {
        seeds = neighbours::find(&home, &mut identity, &net) => seeds?,
        () = &mut stop => return Ok(()),
    };
    let mut has_complained = false;
    let node = loop {
        match Node::open(&home, identity.clone(), &net, seeds.clone(), &options).await {
            Ok(node) => break Arc::new(node),
            Err(error) if error.is_for_lack_of_room() => {
                if !std::mem::replace(&mut has_complained, true) {
                    tracing::error!(
                        "this node cannot start until there is room on its disk, and is waiting for that"
                    );
                }
                if timeout(LOOK_FOR_ROOM_EVERY, &mut stop).await.is_ok() {
                    return Ok(());
                }
            }
            Err(hawser_site::StartError::Content(error @ hawser_content::Error::NeedsBucket)) => {
                return Err(Error::Refused(format!("{error}\nhint: give --bucket, as before")));
            }
            Err(hawser_site::StartError::Level(error)) => return Err(Error::Refused(error.to_string())),
            Err(error) => return Err(Error::Unusable { dir: home.dir().into(), reason: error.to_string() }),
        }
    };
    // The site must not keep the directory locked.
    let files = Arc::downgrade(&home);
    node.site.scrub_also(move || {
        let mended = files.upgrade().map_or(Ok(0), |home| home.mend());
        mended.map_err(|error| format!("do not stop this node until this file can be written again: {error}"))
    });
    starting.get_or_init(|| node.clone());
    tasks.spawn(node.clone().learn_names());
    let wan = node.wan.clone();
    tasks.spawn(async move { wan.deliver_when_contradicted().await });
    let doorman = node.clone();
    net.serve_joins(move |request| {
        let node = doorman.clone();
        async move { node.admit(&request).await.into() }
    });

    let mut mount = None;
    let outcome = tokio::select! {
        error = node.run(&home, options, &mut mount, &mut tasks) => Err(error),
        stopped = node.site.log().stopped() => Err(Error::Stopped(stopped)),
        unknown = node.site.follow_level() => Err(Error::Refused(unknown.to_string())),
        () = stop => Ok(()),
    };
    tracing::info!("stopping");
    tasks.shutdown().await;
    if let Some(Err(error)) = node.site.log().later_start_at().map(|address| home.set_later_start(&address)) {
        tracing::warn!(%error, "cannot record where the copy of this node runs");
    }
    if let Err(Error::Stopped(Stopped::Removed) | Error::Outdated) = outcome {
        // It has no place in the site that a reset could give back to it.
        home.forget_surroundings();
    } else if node.is_serving() {
        node.record_surroundings(&home);
    }
    node.close(mount).await;
    net.shutdown();
    outcome
}

impl Node {
    async fn open(
        home: &Home,
        identity: Identity,
        net: &Net,
        seeds: Vec<hawser_net::NodeAddr>,
        options: &ServeOptions,
    ) -> Result<Self, hawser_site::StartError> {
        let Identity { credentials, addresses, genesis, tenure, primary_addresses, other_sites, .. } =
            identity.clone();
        let (summaries, inquiries) = crate::summaries::Summaries::new();
        let (max_rate, prefix) = (options.max_rate, format!("{}/{}", credentials.site_name(), identity.node));
        // A bucket that an earlier release has filled names no owner yet.
        if options.bucket.is_some() && home.is_copy() {
            match hawser_content::mark_as_copy(&home.dir().join(hawser_site::CONTENT_DIR)) {
                Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                    return Err(hawser_content::Error::from(error).into());
                }
                _ => {}
            }
        }
        let config = hawser_site::Config {
            remote: options.bucket.clone().map(|(bucket, linger)| RemoteOptions { bucket, prefix, linger }),
            dir: home.dir().to_owned(),
            address: addresses.advertise.clone(),
            genesis,
            site: credentials.member(vec![addresses.advertise]),
            tenure: Some(tenure),
            seeds,
        };
        let site = Site::start(config, net.clone()).await?;
        let config = hawser_wan::Config {
            credentials,
            primary: tenure.site,
            primary_addresses,
            other_sites,
            max_rate,
            inquiries,
        };
        Ok(Self {
            identity,
            wan: Wan::new(site.clone(), net.clone(), config),
            conflicts: Kept::new(&site, Default::default),
            unread: Kept::new(&site, || hawser_tree::KeptUnread::new(crate::unread::file_records)),
            unread_count: Kept::new(&site, Default::default),
            site,
            net: net.clone(),
            fs: OnceLock::new(),
            covered: OnceLock::new(),
            vitals: OnceLock::new(),
            confined_tokens: Default::default(),
            unfinished: Default::default(),
            backups: crate::backups::Backups::open(home.dir()),
            data: home.dir().into(),
            console: options.console.clone(),
            surroundings: home.surroundings().into(),
            bursts: Default::default(),
            summaries,
            listed_conflicts: Default::default(),
            clock: crate::clock::Clock::load(home.dir()).into(),
            lag: Default::default(),
            last_contacts: home.contacts().into(),
            last_saves: Default::default(),
            serving: false.into(),
            closing: false.into(),
        })
    }

    /// Whether it has been told to stop, or its log has stopped by itself.
    pub(crate) fn is_stopping(&self) -> bool {
        self.closing.load(Ordering::Acquire) || self.site.log().stopped().now_or_never().is_some()
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.serving.load(Ordering::Acquire)
    }

    /// Has the site look for files without bytes, if this node has been restored file by file.
    async fn check_if_copied(&self, home: &Home) {
        if tokio::task::block_in_place(|| home.is_copy() || home.is_restored_in_place()) {
            // Packs in the bucket would seem to be missing. It is left to the next start.
            if self.site.content().bucket_state() == Some(hawser_content::BucketState::Down) {
                return;
            }
            tracing::info!("this node's files are a copy, so the site checks that it has all that it shows");
            self.site.note_start_from_copy().await;
        }
        if let Err(error) = tokio::task::block_in_place(|| home.note_place()) {
            tracing::warn!(%error, "cannot record where this node's files are");
        }
    }

    /// Mounts, starts the background work, and returns only if the node cannot go on.
    async fn run(
        self: &Arc<Self>,
        home: &Arc<Home>,
        options: ServeOptions,
        mount: &mut Option<Mount>,
        tasks: &mut JoinSet<()>,
    ) -> Error {
        let ServeOptions { mount: mountpoint, early_mount: early, gate, accepted_risks, .. } = options;
        // Mounting first makes programs wait for the site, where they would find an empty directory.
        let options = MountOptions {
            mountpoint: mountpoint.clone(),
            data_dir: home.dir().to_owned(),
            early,
            gate: gate.clone(),
            accepted_risks,
        };
        let mounted = match hawser_fs::mount(self.site.clone(), options).await {
            Ok(mounted) => mount.insert(mounted),
            Err(error) => return error.into(),
        };
        self.covered.get_or_init(|| mounted.covered());
        match crate::vitals::Vitals::start(home.dir(), Arc::downgrade(&gate)) {
            Ok(vitals) => self.vitals.get_or_init(|| vitals),
            Err(error) => return Error::Refused(format!("cannot start a thread: {error}")),
        };
        let serve = async {
            self.site.ready().await;
            let departures = self.site.departures();
            let (heard, farewells) = mpsc::unbounded_channel();
            self.answer_neighbours(mounted.file_system(), heard);
            mounted.file_system().set_steward(Box::new(crate::annex::AnnexSteward::new(self)));
            self.check_if_copied(home).await;
            self.start_work(home, tasks);
            tracing::info!(mount = %mountpoint.display(), "serving");
            tokio::select! {
                () = mounted.ended() => {}
                () = self.save_before_nodes_go(mounted, departures, farewells) => {}
            }
        };
        tokio::select! {
            biased;
            () = self.site.log().outdated() => {}
            () = gate.ended() => {
                return Error::Refused("the node's second process, `hawser gate`, was killed\nhint: start the node again".into());
            }
            error = mounted.unfit() => return error.into(),
            () = serve => {
                let hint = "hint: stop a node with SIGTERM instead";
                return Error::Refused(format!("{} was unmounted\n{hint}", mountpoint.display()));
            }
        }
        // Programs must not take its tree for the site's. It stays only to deliver their saves.
        tracing::error!("ALARM: this node has run apart from its site's other nodes; see `hawser status`");
        // The file system goes on clearing up the databases that were open.
        let _fs = mounted.file_system().clone();
        detach(mount.take()).await;
        self.site.ready().await;
        let _ = self.site.execute(Command::NodeGone(self.identity.node)).await;
        if !self.is_serving() {
            self.start_work(home, tasks);
        }
        while !matches!(self.wan.delivered().await, Delivered::To(_)) {
            tokio::time::sleep(LOOK_FOR_DELIVERY_EVERY).await;
        }
        Error::Outdated
    }

    fn start_work(self: &Arc<Self>, home: &Arc<Home>, tasks: &mut JoinSet<()>) {
        self.record_surroundings(home);
        let (node, home) = (self.clone(), home.clone());
        tasks.spawn(async move {
            tokio::join!(
                node.remember_surroundings(&home),
                node.remember_contacts(&home),
                node.watch_lag(),
                node.answer_inquiries(),
                node.trade_notices(),
                node.remember_damage(&home),
                node.keep_authority(&home),
                node.pass_on_sightings()
            );
        });
        let node = self.clone();
        tasks.spawn(async move { node.watch_for_bursts().await });
        tasks.spawn(self.clone().keep_ahead());
        tasks.spawn(crate::clock::watch(self.clone()));
        let wan = self.wan.clone();
        tasks.spawn_on(async move { wan.run().await }, &hawser_net::bulk::runtime());
        self.serving.store(true, Ordering::Release);
    }

    async fn close(&self, mount: Option<Mount>) {
        self.closing.store(true, Ordering::Release);
        if let Some(mount) = mount.as_ref().filter(|_| self.is_serving()) {
            self.save_open_files(mount).await;
        }
        detach(mount).await;
        self.site.shutdown().await;
    }
}

async fn detach(mount: Option<Mount>) {
    let Some(mount) = mount else { return };
    match timeout(STOP_STEP_LIMIT, mount.unmount()).await {
        Ok(Ok(())) => {}
        Ok(Err(error)) => tracing::warn!(%error, "cannot unmount"),
        Err(_) => tracing::warn!("gave up waiting for the mount to be detached"),
    }
}
