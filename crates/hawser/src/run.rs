//! The commands that own a data directory.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use hawser_fs::Gate;
use hawser_model::NameRules;
use hawser_node::{Addresses, Console, Prepared, ServeOptions};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit, umask};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::args::{self, Port};
use crate::escape::say;
use crate::privileges::{become_owner_of, mount_and_become};

/// Threads for work that blocks are started as needed. Idle ones are woken in turn, so a trickle of such work would keep
/// all that a burst has started, with their memory, if they lasted much longer than this.
const SPARE_THREADS_LAST: Duration = Duration::from_millis(250);

const USUAL_DESCRIPTORS: i32 = 4096;

/// In each of a node's two runtimes.
const MAX_WORKERS: usize = 16;

pub(crate) fn init(args: args::Init) -> Result<()> {
    keep_files_private(&args.node.data)?;
    let names = if args.case_insensitive { NameRules::Windows } else { NameRules::Exact };
    let Prepared { site, .. } = hawser_node::init(&args.node.data, args.site, dialable(args.port), names)?;
    say!("Made a new fleet, with {site} as its primary site.");
    suggest_serving(&args.node.data);
    Ok(())
}

pub(crate) fn join(args: args::Join) -> Result<()> {
    keep_files_private(&args.node.data)?;
    let token = args.token.join(" ");
    let joining =
        hawser_node::join(&args.node.data, addresses(args.port), &token, args.rebuild, args.seed.as_deref());
    let Prepared { site, neighbours } = Runtime::new()?.block_on(joining)?;
    match neighbours.join(", ").as_str() {
        "" => say!("Joined the fleet as the only node of {site}."),
        neighbours => say!("Joined {site}, and will catch up from {neighbours}."),
    }
    suggest_serving(&args.node.data);
    Ok(())
}

pub(crate) fn seed(args: args::Seed) -> Result<()> {
    keep_files_private(&args.to)?;
    let copied = || say!("Copied. The node may be started again, while the seed is checked and signed.");
    let made = hawser_node::seed(&args.node.data, &args.to, copied)?;
    say!("The seed holds {} files and directories, in {}.", made.items, crate::print::size(made.bytes));
    say!("Next: carry it to the new site, and add --seed DIR to `hawser join`.");
    made.damaged.iter().for_each(|file| say!("Damaged: {}", crate::escape::plain(file)));
    ensure!(
        made.damaged.is_empty(),
        "a site that starts from this seed must get those over its link\nhint: serve this node, run `hawser verify`, \
         and make another seed"
    );
    Ok(())
}

pub(crate) fn reset(args: args::Reset) -> Result<()> {
    become_owner_of(&args.node.data)?;
    keep_files_private(&args.node.data)?;
    if args.log {
        hawser_node::reset_log(&args.node.data)?;
        say!(
            "At its next start, the node will end its site log before the damage, and keep the old one in log/damaged."
        );
        say!("Saves from there on will be missing, unless they had reached another site.");
        suggest_serving(&args.node.data);
        return Ok(());
    }
    let (Prepared { site, neighbours }, aside) = hawser_node::reset(&args.node.data)?;
    say!("The old state is now in {}. Delete it once you are satisfied.", aside.display());
    match neighbours.join(", ").as_str() {
        "" => say!("The node will refill from other sites. Saves that had not left {site} will be missing."),
        neighbours => say!(
            "The node will refill from {neighbours}. If those are reset too, start them all and run `hawser recover`."
        ),
    }
    suggest_serving(&args.node.data);
    Ok(())
}

pub(crate) fn serve(args: args::Serve) -> Result<()> {
    crate::log::start(&args.log, args.log_format)?;
    let bucket = args.bucket.as_deref().map(hawser_bucket::S3::from_env).transpose();
    let bucket = bucket.map_err(|error| args::BadUsage(error.to_string()))?;
    ensure!(
        !hawser_fs::overlaps(&args.mount, &args.node.data)?,
        "the mount point {} overlaps the data directory {}\nhint: keep them apart, as in --data /var/lib/hawser \
         --mount /srv/hawser",
        args.mount.display(),
        args.node.data.display()
    );
    // A broken invariant stops the node, which restarts from its log. Only one met by a command is contained.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    umask(0o077.into());
    let most = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    make_room_for_descriptors();

    let console = args.http.map(Console::bind).transpose()?.map(Into::into);
    let gate =
        start_gate(&args.mount).map_err(|error| anyhow::anyhow!("cannot start the gate: {error}"))?.into();
    if args.user.is_some() {
        hawser_net::start_binder(this_program("binder"))
            .map_err(|error| anyhow::anyhow!("cannot start the binder: {error}"))?;
    }
    let early_mount = args.user.as_ref().map(|user| mount_and_become(user, &args.mount, &args.node.data));
    let early_mount = early_mount.transpose()?.map(Into::into);

    let runtime = threads().build()?;
    hawser_net::bulk::start(&mut threads(), &runtime)?;
    runtime.spawn(crate::memory::keep_giving_back());
    runtime.spawn_blocking(keep_a_spare_thread);
    hawser_net::bulk::runtime().spawn_blocking(keep_a_spare_thread);
    let outcome = runtime.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let stop = async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        };
        let options = ServeOptions {
            data: args.node.data,
            mount: args.mount,
            addresses: args.listen.map(|listen| dialable(Port { listen, advertise: args.advertise })),
            early_mount,
            gate,
            accepted_risks: args.accept_risks.0,
            console,
            max_rate: args.max_rate,
            bucket: bucket.map(|bucket| (std::sync::Arc::new(bucket) as _, args.bucket_after)),
        };
        Ok(hawser_node::serve(options, stop).await?)
    });
    // Everything durable has been synced. Programs may call on the mount until this process ends, and those
    // calls must find neither a runtime that is closing nor the remains of a call that it has cancelled.
    std::mem::forget(runtime);
    outcome
}

/// Once a process has threads, the kernel takes some 30 ms to double its table of descriptors, and no file opens meanwhile.
fn make_room_for_descriptors() {
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), USUAL_DESCRIPTORS - 1));
}

fn threads() -> Builder {
    let workers = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_WORKERS);
    let mut builder = Builder::new_multi_thread();
    builder.enable_all().worker_threads(workers).thread_keep_alive(SPARE_THREADS_LAST);
    builder
}

/// If the machine has no process id left, a runtime queues work that blocks for the threads that it has, and panics if there are none.
fn keep_a_spare_thread() {
    std::thread::sleep(SPARE_THREADS_LAST * 4 / 5);
    tokio::task::spawn_blocking(keep_a_spare_thread);
}

/// Before root is given up.
fn start_gate(mount: &Path) -> std::io::Result<Gate> {
    let mut program = this_program("gate");
    program.arg(std::path::absolute(mount)?);
    Gate::start(program)
}

fn this_program(command: &str) -> std::process::Command {
    let mut program = std::process::Command::new("/proc/self/exe");
    program.arg0("hawser").arg(command);
    program
}

/// The directories above the data directory get the usual mode, so that users can reach its socket.
pub(crate) fn keep_files_private(data: &Path) -> Result<()> {
    if let Some(parent) = data.parent() {
        std::fs::create_dir_all(parent)
            .map_err(|error| hawser_node::Error::Io { path: parent.into(), error })?;
    }
    umask(0o077.into());
    Ok(())
}

fn addresses(Port { listen, advertise }: Port) -> Addresses {
    Addresses { advertise: advertise.unwrap_or_else(|| listen.clone()), listen }
}

/// Warns if they are not.
pub(crate) fn dialable(port: Port) -> Addresses {
    let addresses = addresses(port);
    if addresses.is_wildcard() {
        say!(
            "warning: other machines cannot dial {}; give --advertise HOST:PORT if they need to",
            addresses.advertise
        );
    }
    addresses
}

pub(crate) fn suggest_serving(data: &Path) {
    say!("Next: hawser serve --data {} --mount DIR", data.display());
}

#[test]
fn the_table_of_descriptors_is_grown_beforehand() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    make_room_for_descriptors();
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
    assert!(size.trim().parse::<i32>().unwrap() >= USUAL_DESCRIPTORS);
}
