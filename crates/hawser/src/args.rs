//! The command line. Its doc comments are the help text.

use std::fmt;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use clap::{Parser, Subcommand, ValueEnum};
use hawser_model::SiteName;

/// A replicated file tree for offices and vessels on slow, unreliable links.
#[derive(Parser)]
#[command(name = "hawser", version, after_help = "Start with `hawser init`, then `hawser serve`.")]
pub(crate) struct Args {
    #[command(subcommand)]
    pub(crate) command: Command,
}

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Make a new fleet, with this site as its primary
    Init(Init),
    /// Print a one-time token that adds a site, or a node to a site
    Invite(Invite),
    /// Prepare a data directory as the node that a token invites
    Join(Join),
    /// Copy a stopped node of the primary site, to start other sites from with `join --seed`
    ///
    /// On the node's own file system this needs little room, and the node may start again within seconds.
    /// A seed holds every file of the tree, but no key.
    Seed(Seed),
    /// Run a node in the foreground, until SIGTERM
    Serve(Serve),
    /// Show how the site stands, or one file or directory
    Status(crate::status::Args),
    /// List the open conflicts, and the ways to settle each
    Conflicts(crate::conflicts::List),
    /// Settle a conflict, for every site
    ///
    /// A version that is not kept stays in `hawser history`.
    Resolve(crate::conflicts::Resolve),
    /// List other sites' versions that were replaced or deleted here, perhaps unread
    ///
    /// `hawser restore PATH --version ID` brings one back.
    Unread(crate::history::Unread),
    /// List a file's versions or a directory's deleted names, or print one version
    History(crate::history::History),
    /// List who changed, moved or deleted what, newest first
    Log(crate::past::Log),
    /// List who has which files open for editing, at every site within reach
    InUse(crate::in_use::InUse),
    /// Have programs told that a file is in use, while another site has it open for editing
    Guard(crate::in_use::Guard),
    /// Mark a folder whose files belong together, such as an assembly and its parts
    ///
    /// While bytes are on their way, other sites show its files only in states that they had where they were saved.
    Unit(crate::unit::Args),
    /// Bring back an old version or something deleted, or put a folder back as it was at some time
    ///
    /// Only --version and --at replace anything, and what they replace stays in `hawser history`.
    Restore(crate::history::Restore),
    /// Wait until what has been saved is committed and readable here
    Wait(Wait),
    /// Load a directory, or a tar stream, into the tree
    ///
    /// Without --mirror it never replaces a file. If it is interrupted, run it again: what is there already is skipped.
    Import(Import),
    /// Print the address that opens the web console, with its credential
    Console(Running),
    /// Back a running site up, and get files or the whole site back
    #[command(subcommand)]
    Backup(crate::backup::Command),
    /// Carry changes between sites on removable disks
    #[command(subcommand)]
    Bundle(crate::bundle::Bundle),
    /// Put what is incoming at or under a path before everything else, and wait for it
    Fetch(Fetch),
    /// Show or set how long old versions and deleted files are kept
    Retention(crate::retention::Retention),
    /// Show who and what takes the room, in the tree or under a path
    Usage(Query),
    /// List the quotas, or set one for a user or a folder
    ///
    /// A write that would exceed one fails with "Disk quota exceeded". What other sites have saved always arrives.
    Quota(crate::usage::Quota),
    /// Show what a site's link has carried, and set what it may cost
    ///
    /// Set it at the primary, or at that site. Each option replaces only its own earlier setting, and `none` takes that away.
    /// Whatever waits is shown as incoming, and arrives later.
    Link(crate::link::Link),
    /// List the commands that met a bug in Hawser and were skipped
    Poison(crate::poison::Poison),
    /// Move the office of primary to another site
    #[command(subcommand)]
    Primary(crate::fleet::Primary),
    /// At the primary, once every node has been upgraded: let the fleet use what the new release adds
    ///
    /// Until then any node can go back to the release before. Afterwards none can.
    RaiseLevel(crate::fleet::Change),
    /// Retire a site, or void its keys
    #[command(subcommand)]
    Site(crate::fleet::Site),
    /// Give a stopped node its site's new keys, after `hawser site revoke`
    ///
    /// A site that has held the fleet's authority cannot be revoked. If a node of one is stolen, stop the primary's
    /// nodes, run this with `--new-authority` on one of them, start that, and re-key every other node of the fleet.
    Rekey(crate::fleet::Rekey),
    /// Read all that this site's nodes store, and repair what is damaged
    ///
    /// It exits with 0 if every node was checked, and every file and all metadata are now sound.
    Verify(crate::verify::Verify),
    /// List a site's nodes, or remove one
    #[command(subcommand)]
    Node(Node),
    /// Carry on with the nodes that are left, after a site has lost its majority for good
    ///
    /// It also starts a site whose every node was reset, and reinstates one that has the `superseded` alarm.
    /// Run it on a surviving node while that is serving. It says what may be missing before it acts.
    Recover(Recover),
    /// Set a stopped node's damaged state aside, so that it refills itself from others
    ///
    /// Nothing is deleted. If this is its site's only node, saves that had not reached another site
    /// will be missing from the tree.
    Reset(Reset),
    /// Convert a stopped node's data from an earlier format, where `hawser serve` does not by itself
    ///
    /// If it is interrupted, run it again.
    Upgrade(crate::upgrade::Upgrade),
    /// Print a share for smb.conf, through which Windows machines can use the tree
    SambaConfig(crate::samba::Share),
    /// Set up this node's Samba and keepalived, so that the share's address stays on a node that is well
    SambaFailover(crate::failover::Failover),
    /// Print the script with which a shell completes these commands
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Write the manual pages into a directory
    #[command(hide = true)]
    Manual { dir: PathBuf },
    /// Do for a node what only root can; the node starts this by itself
    #[command(hide = true)]
    Gate { mount: PathBuf },
    /// Bind a port under 1024 for a node that is not root; the node starts this by itself
    #[command(hide = true)]
    Binder,
    /// Run a whole fleet on this machine, over shaped links
    Lab(hawser_lab::Command),
}

/// Arguments that make no sense, in a way that the parser cannot see.
#[derive(Debug)]
pub(crate) struct BadUsage(pub(crate) String);

impl fmt::Display for BadUsage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for BadUsage {}

#[derive(clap::Args)]
pub(crate) struct Own {
    /// The node's data directory
    #[arg(long, value_name = "DIR", env = "HAWSER_DATA")]
    pub(crate) data: PathBuf,
}

#[derive(clap::Args)]
pub(crate) struct Running {
    /// The node's data directory. Not needed inside its mount
    #[arg(long, value_name = "DIR", env = "HAWSER_DATA")]
    pub(crate) data: Option<PathBuf>,
}

#[derive(clap::Args)]
pub(crate) struct Port {
    /// The one port for all traffic with other nodes
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    pub(crate) listen: String,
    /// Where other nodes reach that port, if not at the --listen address
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    pub(crate) advertise: Option<String>,
}

#[derive(clap::Args)]
pub(crate) struct Init {
    #[command(flatten)]
    pub(crate) node: Own,
    /// What to call this site
    #[arg(long, value_name = "NAME")]
    pub(crate) site: SiteName,
    #[command(flatten)]
    pub(crate) port: Port,
    // Gains names as Windows expects them, and spares Samba a search of the directory at each miss: 50 misses
    // among 100,000 names took 108 ms, against 3,708 ms with that search. Off because Linux programs expect
    // `Makefile` and `makefile` to be two files. Turn it on if Windows programs will ever use the tree. See
    // journal/samba.md.
    /// Treat names that differ only by case, as on Windows, or by Unicode form as the same. It cannot be changed later
    #[arg(long)]
    pub(crate) case_insensitive: bool,
}

#[derive(clap::Args)]
pub(crate) struct Invite {
    #[command(flatten)]
    pub(crate) node: Running,
    /// A new name adds a site; an existing one adds a node to it
    #[arg(long, value_name = "NAME")]
    pub(crate) site: SiteName,
    /// How long the token is good for, such as 90s, 2h or 7d
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = duration)]
    pub(crate) expires: Duration,
}

#[derive(clap::Args)]
pub(crate) struct Join {
    #[command(flatten)]
    pub(crate) node: Own,
    #[command(flatten)]
    pub(crate) port: Port,
    /// What `hawser invite` printed. In the environment, other users cannot see it
    #[arg(long, env = "HAWSER_TOKEN", hide_env_values = true, required = true, num_args = 1..)]
    pub(crate) token: Vec<String>,
    // Gains a way back for a site that has no disk left; there is no figure for that. Off because it
    // supersedes the site's earlier nodes, whose unsent saves must then be rescued by hand. Turn it on only
    // when they are all gone. See journal/foundings.md.
    /// Every node of the site is lost: start the site again from this one
    #[arg(long)]
    pub(crate) rebuild: bool,
    // Gains a start without the link: at 30 million small files, joining took 4 to 15 s, where 40 TB would
    // need 185 days at 20 Mbit/s. Off because a node of the primary must be stopped to make a seed, and the
    // disk carried. Turn it on when the tree is too large for the link. See journal/seeding.md.
    /// Start the site from what `hawser seed` made, so that only later changes cross the link
    #[arg(long, value_name = "DIR")]
    pub(crate) seed: Option<PathBuf>,
}

#[derive(clap::Args)]
pub(crate) struct Seed {
    #[command(flatten)]
    pub(crate) node: Own,
    /// An empty or new directory for the seed
    pub(crate) to: PathBuf,
}

#[derive(clap::Args)]
pub(crate) struct Import {
    #[command(flatten)]
    pub(crate) node: Running,
    /// A directory whose contents to load, or - for a tar stream on standard input, plain or in gzip, bzip2, xz or zstd
    pub(crate) source: PathBuf,
    /// The directory of the tree to load into, by default its root. It is made if it is missing
    #[arg(long, value_name = "PATH")]
    pub(crate) to: Option<PathBuf>,
    /// Bring over the edits, renames, deletes and rights that the directory has had since the last such pass. Work done in the tree is kept
    #[arg(long)]
    pub(crate) mirror: bool,
    /// Only list what a pass would do
    #[arg(long, requires = "mirror")]
    pub(crate) dry_run: bool,
    /// Change nothing, compare every byte, and list each difference. Fails if a pass has anything left to do
    #[arg(long, requires = "mirror", conflicts_with = "dry_run")]
    pub(crate) compare: bool,
}

#[derive(clap::Args)]
pub(crate) struct Serve {
    #[command(flatten)]
    pub(crate) node: Own,
    /// Where the tree appears
    #[arg(long, value_name = "DIR")]
    pub(crate) mount: PathBuf,
    /// Move the node to this address, for good. Its site and the fleet are told
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    pub(crate) listen: Option<String>,
    /// Where other nodes reach the new port, if not at the --listen address
    #[arg(long, value_name = "HOST:PORT", value_parser = address, requires = "listen")]
    pub(crate) advertise: Option<String>,
    // Gains a node that reads the network without root's powers. That gain was not measured by itself; the
    // whole unit scores 4.1 in `systemd-analyze security`. Off because the user must exist and own the data,
    // and the node then cannot unmount. Turn it on for any lasting service, as the Debian package does. See
    // journal/service.md.
    /// Start as root, mount, and then run as this user, who must own the data directory
    #[arg(long, value_name = "NAME")]
    pub(crate) user: Option<String>,
    // Gains a view of the node for browsers and monitors; that gain was not measured. Off because it opens
    // one more port, without TLS. Turn it on where somebody watches the node, on loopback or a trusted
    // network. See journal/console.md and journal/console-key.md.
    /// Serve the console, /health and /metrics here. A port alone is on loopback
    #[arg(long, value_name = "[HOST:]PORT", value_parser = local_address)]
    pub(crate) http: Option<String>,
    // Gains a bound on the link's use: capped at 1 Mbit/s, the wire carried 0.99 to 1.05, and 1.08 in its
    // busiest 10 s. Off because a link finds its own rate, and a cap slows catching up. Turn it on for a
    // shared or metered link. See journal/pacing.md.
    /// Cap the traffic with other sites, each way, such as 500kbit or 2mbit. Give all of a site's nodes the same
    #[arg(long, value_name = "RATE", env = "HAWSER_MAX_RATE", value_parser = crate::units::rate)]
    pub(crate) max_rate: Option<NonZeroU64>,
    // Gains room for more content than the node's disk holds; neither that nor the slower reads were
    // measured. Off because it needs a cluster, older files wait while that is down, and the node can never
    // do without it again. Turn it on when a site's content does not fit on one machine. See
    // journal/content-in-s3.md.
    /// Move file content to an S3 bucket, as https://HOST:PORT/BUCKET, with the keys in AWS_ACCESS_KEY_ID and
    /// AWS_SECRET_ACCESS_KEY
    #[arg(long, value_name = "URL", env = "HAWSER_BUCKET")]
    pub(crate) bucket: Option<String>,
    /// Move new content there after this long, even if there is little of it
    #[arg(long, value_name = "DURATION", env = "HAWSER_BUCKET_AFTER", default_value = "10m", value_parser = duration)]
    pub(crate) bucket_after: Duration,
    // Gains a node on an older kernel, or without root's powers. Off because the mount can then answer wrongly.
    // Give it where the machine cannot be changed, and no program makes those calls. See journal/kernel.md.
    /// Serve although this machine can give wrong answers. Without it, `serve` says which, and names each risk
    #[arg(long, value_name = "RISK,...", env = "HAWSER_ACCEPT_RISKS", default_value = "", hide_default_value = true, value_parser = risks)]
    pub(crate) accept_risks: Risks,
    /// What to log on stderr: a level, or a filter such as `info,hawser_net=debug`
    #[arg(long, value_name = "FILTER", env = "HAWSER_LOG", default_value = "info")]
    pub(crate) log: String,
    /// How to write log lines
    #[arg(long, value_name = "FORMAT", env = "HAWSER_LOG_FORMAT", default_value = "text")]
    pub(crate) log_format: LogFormat,
}

#[derive(Clone)]
pub(crate) struct Risks(pub(crate) Vec<hawser_fs::Risk>);

fn risks(names: &str) -> Result<Risks, String> {
    names.split_terminator(',').map(str::parse).collect::<Result<_, _>>().map(Risks)
}

#[derive(Clone, Copy, ValueEnum)]
pub(crate) enum LogFormat {
    Text,
    Json,
}

#[derive(clap::Args)]
pub(crate) struct Query {
    /// A path inside a mount or, with --data, a path from the root of the tree
    pub(crate) path: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) node: Running,
    /// Print JSON
    #[arg(long)]
    pub(crate) json: bool,
}

#[derive(clap::Args)]
pub(crate) struct Wait {
    #[command(flatten)]
    pub(crate) node: Running,
    /// Wait for this site's saves, besides our own. May be repeated [default: every site]
    #[arg(long = "site", value_name = "NAME")]
    pub(crate) sites: Vec<SiteName>,
    // Gains an answer while the primary is out of reach; the time saved was not measured. Off because what is
    // not committed may yet be reordered. Turn it on when two vessels meet without the primary.
    // journal/main-job.md defines the full wait; no entry is about this switch.
    /// Readable is enough: do not wait for the primary to commit
    #[arg(long)]
    pub(crate) readable: bool,
    // Gains a wait that succeeds while a lost save is listed. Off because success would then not mean that all is here.
    // Turn it on in a script that must go on meanwhile. See journal/bugs/wait-passes-over-missing-versions.md.
    /// Succeed even if some file's newest version is missing
    #[arg(long)]
    pub(crate) allow_missing: bool,
    /// Exit with 1 after this long [default: wait for ever]
    #[arg(long, value_name = "SECONDS", value_parser = duration)]
    pub(crate) timeout: Option<Duration>,
}

#[derive(clap::Args)]
pub(crate) struct Fetch {
    /// A file or directory inside a mount or, with --data, a path from the root of the tree
    pub(crate) path: PathBuf,
    #[command(flatten)]
    pub(crate) node: Running,
    /// Exit with 1 after this long [default: wait for ever]
    #[arg(long, value_name = "SECONDS", value_parser = duration)]
    pub(crate) timeout: Option<Duration>,
}

#[derive(Subcommand)]
pub(crate) enum Node {
    /// Show this site's nodes and their roles, even while it has no majority
    List(ListNodes),
    /// Take a node out of its site for good, whether it is running or not
    Remove(RemoveNode),
    /// Let a node that was restored or moved write to its bucket and delete there, in place of the original
    TakeBucket(crate::bucket::TakeBucket),
    /// Let a majority carry on after a power cut, by promising that no disk of this site is put back unannounced
    TrustDisks(crate::trust::TrustDisks),
    /// Announce that a stopped node's disk has been put back from a backup or a snapshot
    Restored(Own),
}

#[derive(clap::Args)]
pub(crate) struct ListNodes {
    #[command(flatten)]
    pub(crate) node: Running,
    /// Print JSON
    #[arg(long)]
    pub(crate) json: bool,
}

#[derive(clap::Args)]
pub(crate) struct RemoveNode {
    /// Its address or id, as `hawser node list` shows them
    #[arg(value_name = "NODE")]
    pub(crate) which: String,
    // Gains the removal of a dead node that has the only copy of some files; there is no figure for that. Off
    // because those files are lost. Turn it on only when that node's disk will never come back. See
    // journal/deleting.md.
    /// Remove a node even if it is down and may alone have some files or old versions, or cannot save its open files
    #[arg(long)]
    pub(crate) lose_files: bool,
    #[command(flatten)]
    pub(crate) node: Running,
}

#[derive(clap::Args)]
pub(crate) struct Recover {
    #[command(flatten)]
    pub(crate) node: Running,
    /// Act on the plan. Without this, it is only shown
    #[arg(long)]
    pub(crate) yes: bool,
}

#[derive(clap::Args)]
pub(crate) struct Reset {
    #[command(flatten)]
    pub(crate) node: Own,
    // Gains a start for a lone node whose log is beyond repair: in one trial it kept the 34 of 40 saves from
    // before the damage. Off because unsent saves from the damage on are lost. Turn it on when the node's
    // refusal to start names it. See journal/bugs/damaged-unapplied-entry-stops-lone-node.md.
    /// For a site's only node: give up only the end of its damaged site log, and keep all that was saved before
    #[arg(long)]
    pub(crate) log: bool,
}

pub(crate) fn address(text: &str) -> Result<String, &'static str> {
    let (host, port) = text.rsplit_once(':').unwrap_or_default();
    let valid = (1..=255).contains(&host.len()) && port.parse::<std::num::NonZeroU16>().is_ok();
    valid.then(|| text.to_owned()).ok_or("expected HOST:PORT, such as bergen-1:7400")
}

fn local_address(text: &str) -> Result<String, &'static str> {
    address(text).or_else(|error| address(&format!("127.0.0.1:{text}")).map_err(|_| error))
}

pub(crate) fn duration(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    seconds
        .or_else(|| humantime::parse_duration(text).ok())
        .ok_or("expected seconds, or a time such as 10m or 2h")
}
