//! What a node says about itself. As JSON these are the interface that scripts rely on: add fields,
//! and never rename one.

use hawser_model::Added;
use serde::{Deserialize, Serialize};

use crate::Alarm;

/// A site, as one of its nodes sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SiteReport {
    /// Its name.
    pub site: String,
    /// The site that commits.
    pub primary: String,
    /// What a change of primary is waiting for, in words, while one is under way.
    pub succession: Option<String>,
    /// How many commits it has ever had to take back, because the primary was restored or replaced.
    pub commits_taken_back: u64,
    /// The sites that have left the fleet.
    pub retired: Vec<String>,
    /// The last commit that it has applied.
    pub committed_csn: u64,
    /// A commit up to which it has the bytes too, for `bundle export --since`.
    pub complete_csn: u64,
    /// Entries that it holds, its own and others', which have no commit yet. Drafts count.
    pub tentative_entries: u64,
    /// The size of the files whose bytes it is waiting for.
    pub incoming_bytes: u64,
    /// How many they are.
    pub incoming_files: u64,
    /// The size of the files whose bytes the primary does not hold yet.
    pub outgoing_bytes: u64,
    /// The conflicts that the caller may see.
    pub open_conflicts: u64,
    /// With nothing incoming, equal at two sites exactly when their trees are.
    pub tree_digest: String,
    /// Its log no longer has the commits up to this one.
    pub truncated_csn: u64,
    /// The sites that have not acknowledged commits which are old enough to be reclaimed. It may be among them.
    pub reclaiming_waits_for: Vec<String>,
    /// It is older than the log that the fleet keeps, and is catching up from another site's state.
    pub transferring: bool,
    /// Its nodes.
    pub nodes: Vec<NodeReport>,
    /// The other sites.
    pub peers: Vec<PeerReport>,
    /// Whether a majority has confirmed that this node is current. If not, calls wait, and this report is old.
    pub usable: bool,
    /// `incoming_bytes`, less the parts of files that have arrived.
    pub remaining_bytes: u64,
    /// How fast that has lately been shrinking.
    pub bytes_per_second: u64,
    /// How long until it has all that it knows of, and the primary all of its work, if that can be told.
    pub catch_up_seconds: Option<u64>,
    /// What keeps work from moving, in words.
    pub obstacles: Vec<String>,
    /// Files with writes that are on no disk yet, on any of its nodes.
    pub unsaved_files: u64,
    /// Up to a hundred of the locks for which changes wait to be shown here, or to be sent.
    pub locks: Vec<LockReport>,
    /// What is wrong just now.
    pub alarms: Vec<Alarm>,
    /// If it is not usable: when this node was last known to be current, by its own clock.
    #[serde(with = "Added::<3901>")]
    pub as_of: Option<String>,
    /// No gateway has answered, so it is not known whether there is a link to any of the `peers`.
    #[serde(with = "Added::<3902>")]
    pub links_unknown: bool,
    /// What this site's oldest node runs.
    #[serde(default, with = "Added::<5107>")]
    pub release: Option<String>,
    /// The fleet's level, as far as this site has heard.
    #[serde(default, with = "Added::<5108>")]
    pub level: Option<u32>,
    /// A higher one that every site knows, which `hawser raise-level` would commit.
    #[serde(default, with = "Added::<5109>")]
    pub next_level: Option<u32>,
    /// When the oldest change that was made here, and is not safe at the primary, was made. Of a long backlog of
    /// bytes only a part is looked at, so there may be an older one.
    #[serde(with = "Added::<4901>")]
    pub oldest_unsent: Option<String>,
    /// The size of this node's disk, less its reserve.
    #[serde(with = "Added::<4902>")]
    pub disk_bytes: Option<u64>,
    /// What saves may still use of that.
    #[serde(with = "Added::<4903>")]
    pub disk_free_bytes: Option<u64>,
    /// When this node last finished reading all that it stores, if it ever has.
    #[serde(default, with = "Added::<4911>")]
    pub last_scrub: Option<String>,
    /// How much that was.
    #[serde(default, with = "Added::<4912>")]
    pub last_scrub_bytes: Option<u64>,
    /// How many blobs it found damaged or lost.
    #[serde(default, with = "Added::<4913>")]
    pub last_scrub_damaged: Option<u64>,
    /// The blobs on this node that are known to be damaged, and have yet to be repaired.
    #[serde(default, with = "Added::<4914>")]
    pub damaged_blobs: u64,
    /// The quotas of which nine tenths are used, as far as the caller may know.
    #[serde(default, with = "Added::<4915>")]
    pub quotas_nearly_full: Vec<crate::QuotaReport>,
    /// What the site has sent to all others in this calendar month.
    #[serde(default, with = "Added::<4921>")]
    pub link_sent_bytes: Option<u64>,
    /// What it has received.
    #[serde(default, with = "Added::<4922>")]
    pub link_received_bytes: Option<u64>,
    /// Its link's budget for the month.
    #[serde(default, with = "Added::<4923>")]
    pub link_budget_bytes: Option<u64>,
    /// What counts toward that so far.
    #[serde(default, with = "Added::<4924>")]
    pub link_budget_used_bytes: Option<u64>,
    /// The moment shown by the last whole backup that was made on this node.
    #[serde(default, with = "Added::<5118>")]
    pub last_backup: Option<String>,
    /// The fleet's lasting records of unread work, whoever may see them.
    #[serde(default, with = "Added::<6404>")]
    pub unread_records: u64,
    /// Other sites' changes that are in its log, and are not shown until the bytes which go with them are here.
    #[serde(default, with = "Added::<7310>")]
    pub held_changes: u64,
    /// A few of the files that those wait for, as far as the caller could list them.
    #[serde(default, with = "Added::<7311>")]
    pub waits_for: Vec<String>,
}

/// One node of the site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    /// What it advertises.
    pub address: String,
    /// `leader`, `follower`, `catching-up` or `down`.
    pub role: String,
    /// Changes when the node is wiped or reset.
    pub id: String,
    /// Whether it made this report.
    pub this_node: bool,
    /// If it is seconds behind the others, by how many entries of the site log.
    #[serde(with = "Added::<3903>")]
    pub entries_behind: Option<u64>,
    /// What it ran when this node last heard from it.
    #[serde(default, with = "Added::<5110>")]
    pub release: Option<String>,
}

/// Another site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerReport {
    /// Its name.
    pub site: String,
    /// Whether there is a working link to it. Work can still be relayed without one.
    pub connected: bool,
    /// There is no link, since neither end needs one. It answered when last tried, up to two minutes ago.
    pub on_demand: bool,
    /// An alarm: its commit log contradicts this site's.
    pub forked: bool,
    /// An alarm: it showed another tree than this site after the same commits.
    pub diverged: bool,
    /// Up to a hundred or so paths that differ there, once they have been found. Only for administrators.
    pub differing_paths: Vec<String>,
    /// When it last answered, by this node's clock, if this node knows that it ever has.
    pub last_contact: Option<String>,
    /// Log entries that it has yet to be sent or, once it is out of touch, has not confirmed. Unknown unless the two trade
    /// logs directly.
    pub entries_to_send: Option<u64>,
    /// Log entries that it has announced and that are not here.
    pub entries_to_receive: u64,
    /// The bytes that it waits for from this site. Known only between the primary and a site that is
    /// linked to it, and at the primary a backlog under a megabyte only after some seconds.
    pub bytes_to_send: Option<u64>,
    /// The bytes that were saved there and have yet to arrive, by whichever way.
    pub bytes_to_receive: u64,
    /// How long until those four are zero, if that can be told.
    pub catch_up_seconds: Option<u64>,
    /// What keeps work from moving, in words.
    pub obstacle: Option<String>,
    /// What it has saved since `last_contact` is not known, so there may be any amount more to receive.
    #[serde(with = "Added::<3904>")]
    pub out_of_touch: bool,
    /// Why it is not reached, or its link has stalled.
    #[serde(with = "Added::<7432>")]
    pub link_problem: Option<String>,
    /// Since when the site's present gateway has seen that, by this node's clock.
    #[serde(with = "Added::<7433>")]
    pub link_problem_since: Option<String>,
    /// What its oldest node runs, as far as this site has heard. Releases before 0.2.0 do not say.
    #[serde(default, with = "Added::<5111>")]
    pub release: Option<String>,
}

/// How safe a file is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Durable at this site.
    Tentative,
    /// Its version, name and ancestors are committed, and the primary site holds its bytes.
    Committed,
    /// The site is rejoining, and cannot tell until it has.
    Unknown,
}

impl State {
    /// That of something which `rows` may prove to be committed, and which may have writes that are on no disk.
    pub(crate) fn of(rows: &hawser_site::View, is_committed: bool, is_unsaved: bool) -> Self {
        match is_committed {
            true => Self::Committed,
            false if !is_unsaved && rows.log().is_rejoining() => Self::Unknown,
            false => Self::Tentative,
        }
    }
}

/// One file or directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathReport {
    /// From the tree's root, which is `.`.
    pub path: String,
    /// How safe what is shown is. Of a directory this is only its own name: see `all_committed`.
    pub state: State,
    /// False for a new file that has yet to arrive. The state is then that of what is coming.
    pub shown: bool,
    /// Whether a newer version is on its way.
    pub incoming: bool,
    /// A program on some node of this site has written to it, and those bytes are on no disk yet.
    pub unsaved: bool,
    /// Its program has yet to close it, here or at another site, or was cut off before it did.
    pub unfinished: bool,
    /// The programs at this site that hold a lock on it, or on its database, or have it mapped for writing.
    pub locks: Vec<LockReport>,
    /// Whether an open conflict concerns it.
    pub conflict: bool,
    /// Whether this node knows that it, or a file beneath it, cannot be read.
    pub damaged: bool,
    /// For a directory that the caller could list.
    pub beneath: Option<Beneath>,
    /// Whether it is committed, with all that the caller could list beneath it, if that can be told.
    #[serde(with = "Added::<3905>")]
    pub all_committed: Option<bool>,
    /// A few of the files for whose bytes another site's change to it, or beneath it, waits.
    #[serde(default, with = "Added::<7312>", skip_serializing_if = "Vec::is_empty")]
    pub waits_for: Vec<String>,
    /// The nodes of this site that may have unsaved writes to it, and have not answered. JSON has it only if there are any.
    #[serde(with = "Added::<4817>", skip_serializing_if = "Vec::is_empty")]
    pub silent_nodes: Vec<String>,
    /// Who has it open for editing at the other sites within reach. JSON has it only while somebody does.
    // Skipping it would miscount the added fields of a record with several of these reports, and there is none.
    #[serde(with = "Added::<4802>", skip_serializing_if = "Vec::is_empty")]
    pub open_elsewhere: Vec<crate::NoticeReport>,
}

/// A program that holds a lock, or a mapping that is shared and writable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockReport {
    /// The file, if the caller could list it.
    pub path: Option<String>,
    /// The address of the node that it runs on.
    pub node: String,
    /// Its user.
    pub uid: u32,
    /// That user's name, if this machine knows it.
    pub user: Option<String>,
    /// Its process id on that node.
    pub pid: u32,
}

impl std::fmt::Display for LockReport {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { path, node, uid, user, pid } = self;
        let (path, user) =
            (path.as_deref().unwrap_or("a file"), user.clone().unwrap_or(format!("user {uid}")));
        write!(f, "{path} is locked by {user} (process {pid} on {node})")
    }
}

/// What is unfinished beneath a directory, as far as the caller could list it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Beneath {
    /// All of it.
    pub total: Unfinished,
    /// False if the site's backlog was too long to read, so that the figures are lower bounds.
    pub complete: bool,
    /// The first thousand names in the directory that have any of it. They need not be shown yet, or any more.
    pub children: Vec<ChildReport>,
}

/// One name's part in a [`Beneath`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChildReport {
    /// The name.
    pub name: String,
    /// At or beneath it. Only conflicts that are beneath it count.
    pub unfinished: Unfinished,
}

/// Work that has not come to rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfinished {
    /// Files and directories with a change, perhaps their deletion, that is not yet safe at the primary.
    pub tentative: u64,
    /// Files whose bytes are on their way here.
    pub incoming_files: u64,
    /// Their size.
    pub incoming_bytes: u64,
    /// Open conflicts.
    pub conflicts: u64,
}

/// One open conflict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConflictReport {
    /// For `hawser resolve --id`. It changes when either version does.
    pub id: String,
    /// What happened; `docs/conflicts.md` lists the kinds.
    pub kind: String,
    /// What it happened to.
    pub path: String,
    /// Where the other version is kept, if there is one.
    pub copy_path: Option<String>,
    /// Where a move that was skipped would have put it.
    pub wanted_path: Option<String>,
    /// The site whose change was not applied as asked.
    pub site: String,
    /// The user who made that change.
    pub uid: u32,
    /// That user's name, if this machine knows it.
    pub user: Option<String>,
    /// When, by that site's clock.
    pub time: String,
    /// What happened, in words.
    pub summary: String,
    /// The ways in which the caller could settle it now, as [`crate::Resolution::as_str`] spells them.
    pub choices: Vec<String>,
}

/// A conflict has been settled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveReport {
    /// What it was about.
    pub path: String,
    /// What was done, in words.
    pub summary: String,
}

/// Who did something, where and when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deed {
    /// The site.
    pub site: String,
    /// The user.
    pub uid: u32,
    /// That user's name, if this machine knows it.
    pub user: Option<String>,
    /// By that site's clock.
    pub time: String,
}

/// The past of one path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryReport {
    /// From the tree's root.
    pub path: String,
    /// Of the file that has the name, newest first, and then of those that were deleted from it.
    pub versions: Vec<VersionReport>,
    /// For a directory, the names in it that stand for nothing any more.
    pub deleted: Vec<DeletedReport>,
    /// False if there were too many of either to list.
    pub complete: bool,
    /// The path that was asked about, if what was there has been moved to this one.
    #[serde(default, with = "hawser_model::Added::<4801>")]
    pub moved_from: Option<String>,
}

/// One version of a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionReport {
    /// The same at every site.
    pub id: String,
    /// `incoming`, `missing`, `current`, `old` or `deleted`.
    pub state: String,
    /// `file`, `symlink` or `special`.
    pub kind: String,
    /// In bytes.
    pub size: u64,
    /// Whether this node has its bytes. If not, another site may.
    pub here: bool,
    /// Who saved these bytes.
    pub saved: Deed,
    /// Who deleted it.
    pub deleted: Option<Deed>,
    /// Who made that save the newest again, unchanged: by settling a conflict, or by bringing a deleted file back.
    #[serde(with = "Added::<3906>")]
    pub kept: Option<Deed>,
}

/// Other sites' versions that were replaced or removed, with no proof that they had been read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnreadReport {
    /// The last to go first.
    pub versions: Vec<UnreadVersion>,
    /// False if there were too many to list.
    pub complete: bool,
}

/// One of those.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnreadVersion {
    /// The path whose history has it, from the tree's root.
    pub path: String,
    /// The version.
    pub version: VersionReport,
    /// Who replaced or removed it.
    pub replaced: Deed,
    /// Every site has the record, and it keeps the version until it is settled. Any other is this site's, and ends with the history.
    #[serde(with = "hawser_model::Added::<6403>")]
    pub lasting: bool,
}

/// The lasting records of one folder, and perhaps of those beneath it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnreadFolder {
    /// From the tree's root.
    pub path: String,
    /// How many there are.
    pub count: u64,
    /// The size of their versions.
    pub bytes: u64,
    /// The last few.
    pub latest: Vec<UnreadVersion>,
}

/// The last thing to have had a name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletedReport {
    /// The name.
    pub name: String,
    /// `file`, `directory`, `symlink` or `special`.
    pub kind: String,
    /// In bytes.
    pub size: u64,
    /// Who deleted it.
    pub deleted: Deed,
}

/// What a restore did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RestoreReport {
    /// From the tree's root.
    pub path: String,
    /// The files and directories that it brought back.
    pub restored: u64,
    /// Those that it could not.
    pub left_out: u64,
    /// The first 10,000 of those, each with the reason.
    pub excuses: Vec<String>,
    /// The first 10,000 paths of those that came back under another name.
    pub renamed: Vec<String>,
    /// Likewise of those that came back with another owner, mode or attributes.
    #[serde(default, with = "hawser_model::Added::<9321>")]
    pub altered: Vec<String>,
}

/// `4.1 MB`.
pub fn size(bytes: u64) -> String {
    let units = [(1e12, "TB"), (1e9, "GB"), (1e6, "MB"), (1e3, "kB")];
    let unit = units.into_iter().find(|(scale, _)| bytes as f64 >= *scale);
    unit.map_or_else(|| format!("{bytes} B"), |(scale, unit)| format!("{:.1} {unit}", bytes as f64 / scale))
}
