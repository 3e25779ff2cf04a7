//! What a node says about itself. As JSON these are the interface that scripts rely on: add fields,
//! and never rename one.

use serde::{Deserialize, Serialize};

/// A site, as one of its nodes sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SiteReport {
    /// Its name.
    pub site: String,
    /// The site that commits.
    pub primary: String,
    /// The last commit that it has applied.
    pub committed_csn: u64,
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
    /// Whether this node could reach a majority. If not, calls wait, and this report may be old.
    pub usable: bool,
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
}

/// How safe a file is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Durable at this site.
    Tentative,
    /// Its version, name and ancestors are committed, and the primary site holds its bytes.
    Committed,
}

/// One file or directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathReport {
    /// From the tree's root, which is `.`.
    pub path: String,
    /// How safe what is shown is.
    pub state: State,
    /// Whether a newer version is on its way.
    pub incoming: bool,
    /// Whether an open conflict concerns it.
    pub conflict: bool,
}

/// One open conflict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConflictReport {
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
    /// When, by that site's clock.
    pub time: String,
}
