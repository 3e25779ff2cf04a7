//! The control socket in the data directory.
//!
//! A connection carries one request and its responses, each after a 32-bit length. Any local user may
//! connect; the kernel says who it is, and that decides what it is told.

mod answer;
mod backup;
mod bundle;
mod client;
mod conflicts;
mod import;
mod rescue;
mod socket;
mod verify;

use std::path::PathBuf;
use std::time::Duration;

use hawser_model::{Name, SiteName, codec};
use hawser_sitelog::RecoveryPlan;
use hawser_wan::Goal;
use serde::{Deserialize, Serialize};

pub(crate) use answer::serving;
pub use backup::BackupSource;
pub use bundle::BundleWork;
pub use client::Client;
pub(crate) use socket::Socket;

use crate::{ConflictReport, NodeReport, PathReport, Resolution, Restore, SiteReport, Which};

const SOCKET: &str = "control.sock";

/// How every release begins its answer to a request that it does not know.
const ANOTHER_VERSION: &str = "the node is another version";

/// What the command line asks of a running node. Paths are from the tree's root.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered with [`Response::Site`].
    Site,
    /// Answered with [`Response::Nodes`], also by a node that does not serve yet.
    Nodes,
    /// Answered with [`Response::Path`].
    Path(Vec<Name>),
    /// Refused if the path is a symbolic link, or leads through one. Otherwise answered at once with [`Response::Done`].
    RequireNoLink {
        /// A directory, as far as the caller knows.
        path: Vec<Name>,
        /// A link passes if its name is also a deleted directory's.
        is_in_history: bool,
    },
    /// The conflicts at or under a path. Answered with [`Response::Conflicts`].
    Conflicts(Vec<Name>),
    /// Answered with any number of [`Response::Waiting`], then [`Response::Done`].
    Wait {
        /// Whose saves, besides this site's. None means everybody's.
        sites: Vec<SiteName>,
        /// How far they must have come.
        goal: Goal,
    },
    /// Hurries what is incoming at or under a path. Answered as [`Self::Wait`] is.
    Fetch(Vec<Name>),
    /// Answered with [`Response::Retention`].
    Retention,
    /// For administrators: sets how long history is kept.
    Retain(Duration),
    /// Answered with [`Response::Resolved`].
    Resolve(Which, Resolution),
    /// Answered with [`Response::History`].
    History(Vec<Name>),
    /// Part of an old version. Answered with any number of [`Response::Waiting`], then [`Response::Bytes`].
    ReadVersion {
        /// The file.
        path: Vec<Name>,
        /// The version.
        id: String,
        /// Where to begin.
        offset: u64,
    },
    /// Answered with any number of [`Response::Waiting`], then [`Response::Restored`].
    Restore(Vec<Name>, Restore),
    /// For administrators. Answered with [`Response::Console`].
    Console,
    /// For administrators. Answered with [`Response::Token`].
    Invite {
        /// The site that the new node is to belong to.
        site: SiteName,
        /// How long the token is good for.
        lifetime: Duration,
    },
    /// For administrators. Answered with any number of [`Response::Verifying`], then [`Response::Done`].
    Verify {
        /// How long to wait for another site to send a good copy.
        patience: Duration,
    },
    /// For administrators: takes a node out of the site.
    RemoveNode {
        /// Its address or id.
        which: String,
        /// Even if it is down, and no other node has some of the files.
        may_lose: bool,
    },
    /// For administrators. Answered with [`Response::Consequences`].
    Fleet {
        /// The change.
        order: crate::FleetOrder,
        /// Without this, nothing is changed.
        confirmed: bool,
    },
    /// For administrators: the files that are here and not at the primary. Answered with [`Response::Paths`].
    Unsent,
    /// For administrators: those files as a tar stream. Answered with any number of [`Response::Bytes`] and [`Response::Remark`], then the
    /// [`Response::Paths`] that were left out because they are damaged.
    Rescue,
    /// For administrators. Answered with [`Response::Poison`].
    Poison {
        /// Also empties the list.
        clear: bool,
    },
    /// For administrators. Answered with [`Response::Plan`].
    PlanRecovery,
    /// For administrators: carries on without the nodes that this plan gives up.
    Recover(RecoveryPlan),
    /// For administrators. Answered with any number of [`Response::Bundling`], then [`Response::Done`].
    Bundle(BundleWork),
    /// For administrators. Answered with any number of [`Response::Importing`], then [`Response::Done`].
    Import {
        /// What to import. Without one, a tar stream follows the request.
        directory: Option<PathBuf>,
        /// The directory to import into.
        to: Vec<Name>,
    },
    /// For administrators: makes this node's disk the one that may delete from its bucket.
    TakeBucket,
    /// For administrators: lets this site's full disks give up the history so far, of one user or of all.
    ReleaseHistory(Option<u32>),
    /// What was replaced or removed unread at this site, at or under a path. Answered with [`Response::Unread`].
    Unread(Vec<Name>),
    /// For administrators: promises that no disk of this site is put back unannounced, takes that back, or only asks.
    /// Answered with [`Response::TrustDisks`].
    TrustDisks(Option<bool>),
    /// For administrators: begins the conversation of a [`BackupSource`].
    Backup,
    /// Answered with [`Response::Changes`].
    Log(crate::LogQuery),
    /// Answered with any number of [`Response::Waiting`], then [`Response::GoneBack`].
    GoBack(Vec<Name>, crate::GoBack),
    /// For administrators. Answered like [`Self::Import`].
    Mirror(hawser_import::Mirror),
    /// Answered with [`Response::Usage`].
    Usage(Vec<Name>),
    /// Answered with [`Response::Quotas`].
    Quotas,
    /// For administrators: sets a quota in bytes, or takes it away.
    SetQuota(crate::QuotaFor, Option<u64>),
    /// For administrators: makes these changes to a site's link, if any. Answered with [`Response::Link`].
    Link(SiteName, Vec<hawser_model::LinkRule>),
    /// What is open for editing at or under a path. Answered with [`Response::Notices`].
    Notices(Vec<Name>),
    /// For administrators: ends a file's notices. Answered likewise.
    EndNotices(Vec<Name>),
    /// For administrators: sets which extensions are guarded beneath a directory. `*` stands for all.
    Guard(Vec<Name>, Vec<String>),
    /// The lasting records at or under a path. Answered with [`Response::UnreadFolders`].
    UnreadFolders(Vec<Name>),
    /// Settles the records at or under a path. Answered with any number of [`Response::Waiting`], then [`Response::Resolved`].
    SettleUnread(Vec<Name>, Resolution),
    /// Like [`Self::Unread`], with the lasting records that other sites have left.
    AllUnread(Vec<Name>),
    /// For administrators. A [`hawser_import::Loan`] follows, and then the import or the mirror that is to use it.
    Loan,
    /// Like [`Self::Conflicts`]. Answered with any number of [`Response::Conflicts`], then [`Response::Done`].
    ConflictPages(Vec<Name>),
}

/// What a node answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// The request has been carried out.
    Done,
    /// What a wait is held up by, in words. More follows.
    Waiting(String),
    /// How far an import has come. More follows.
    Importing(hawser_import::Progress),
    /// How far work on a bundle has come. More follows.
    Bundling(hawser_bundle::Progress),
    /// How far the scrub of the node at each address has come. More follows.
    Verifying(Vec<(String, hawser_site::Scrub)>),
    /// The site's status.
    Site(Box<SiteReport>),
    /// The site's nodes.
    Nodes(Vec<NodeReport>),
    /// One file's status.
    Path(PathReport),
    /// The open conflicts.
    Conflicts(Vec<ConflictReport>),
    /// How long history is kept.
    Retention(Duration),
    /// A conflict has been settled.
    Resolved(crate::ResolveReport),
    /// The past of a path.
    History(crate::HistoryReport),
    /// Some bytes of a version, and how many more there are.
    Bytes(Vec<u8>, u64),
    /// What has been brought back.
    Restored(crate::RestoreReport),
    /// What a change to the fleet does, in words.
    Consequences(String),
    /// Some files.
    Paths(Vec<Vec<Name>>),
    /// The address that opens the console, signed in.
    Console(String),
    /// The commands that have been skipped, each in words.
    Poison(Vec<String>),
    /// An invitation.
    Token(String),
    /// What a recovery would do, and what it may lose.
    Plan(RecoveryPlan),
    /// What was replaced or removed unread.
    Unread(crate::UnreadReport),
    /// Whether a majority restarts without the rest.
    TrustDisks {
        /// What the site has been told.
        trusts: bool,
        /// The addresses of the nodes that are not known to have recorded that.
        unconfirmed: Vec<String>,
    },
    /// Who did what, newest first.
    Changes(crate::changes::ChangeList),
    /// What going back to a time does.
    GoneBack(Box<crate::GoBackReport>),
    /// Who and what takes the room.
    Usage(crate::UsageReport),
    /// The quotas, fullest first.
    Quotas(Vec<crate::QuotaReport>),
    /// A site's link.
    Link(crate::LinkReport),
    /// Who has what open for editing.
    Notices(Vec<crate::NoticeReport>),
    /// What there is to say about one thing of a rescue. More follows.
    Remark {
        /// Where it is in the archive, or would be.
        path: Vec<Name>,
        /// In words.
        what: String,
        /// The archive lacks it.
        is_left_out: bool,
    },
    /// Lasting records of unread work, by folder.
    UnreadFolders(Vec<crate::UnreadFolder>),
}

fn frame(message: &impl Serialize) -> Vec<u8> {
    let record = codec::encode(message);
    [&(record.len() as u32).to_be_bytes()[..], &record].concat()
}
