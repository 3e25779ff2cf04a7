//! Why a command failed. Each message says what to do next.

use std::io;
use std::path::{Path, PathBuf};

use crate::format::CURRENT;

/// Why a node could not be prepared, run or reached.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file system said no.
    #[error("cannot use {path}: {error}")]
    Io {
        /// What was being used.
        path: PathBuf,
        /// What the system said.
        error: io::Error,
    },
    /// `init` and `join` never overwrite anything.
    #[error(
        "{0} is not empty\nhint: to run the node that is there, use `hawser serve`; for a new node, name an empty directory"
    )]
    NotEmpty(PathBuf),
    /// It was never prepared, or has been wiped.
    #[error(
        "{0} is not a Hawser data directory\nhint: make one with `hawser init` or `hawser join`. If it has been \
         wiped, get a token for its site with `hawser invite`, and join again at the same address, with --rebuild \
         if the site has no other node. If the command that was making it has been interrupted, run that again"
    )]
    NotPrepared(PathBuf),
    /// Only `hawser upgrade` converts.
    #[error(
        "{dir} was written by an older Hawser, in format {found}, and this one reads only format {CURRENT}\nhint: \
         nothing in it was changed. `hawser upgrade --data {dir}` converts format 2, and finishes a conversion that \
         was interrupted"
    )]
    OlderFormat {
        /// The data directory or seed.
        dir: PathBuf,
        /// Its format.
        found: u32,
    },
    /// This program is too old.
    #[error(
        "{dir} was written by a newer Hawser, in format {found}, and this one reads only format {CURRENT}\nhint: \
         nothing in it was changed. Install the newer version"
    )]
    NewerFormat {
        /// The data directory or seed.
        dir: PathBuf,
        /// Its format.
        found: u32,
    },
    /// One directory is one node.
    #[error(
        "another hawser process is already using {0}\nhint: stop it first, or give this node a data directory of its own"
    )]
    InUse(PathBuf),
    /// The node's own record of who it is cannot be trusted.
    #[error(
        "{path} is damaged: {reason}\nhint: restore that file from a backup. Or move the data directory aside, \
         get a token for its site with `hawser invite`, and join again at the same address, with --rebuild if the \
         site has no other node"
    )]
    Damaged {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// The site's stores cannot be opened.
    #[error(
        "the data in {dir} cannot be used: {reason}\nhint: if it is damaged and nothing else helps, `hawser reset --data {dir}` sets it \
         aside, and the node then refills itself from other nodes"
    )]
    Unusable {
        /// The data directory.
        dir: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// A reset would start a second commit order.
    #[error(
        "this is the only node of the primary site, so it cannot be refilled from others\nhint: restore the \
         data directory from a backup; the site then takes later commits back from the other sites. \
         If another site is the primary now, ask that for a token, and use `hawser join --rebuild`"
    )]
    OnlyPrimaryNode,
    /// Only the primary can replace the fleet's authority.
    #[error(
        "this node does not know its site as the primary\nhint: run this on a node of the primary site that has been running lately"
    )]
    NotOfPrimary,
    /// A reset would have to guess whether to found the site.
    #[error(
        "this node does not know whether its site has other nodes, or is the primary, so nothing was changed\nhint: move \
         the data directory aside, get a token for its site with `hawser invite`, and join again at the same address. \
         Add --rebuild if the site has no other node. If it is the primary's only one, restore the data directory \
         from a backup instead"
    )]
    SurroundingsUnknown,
    /// A node that joins a site must take that site's state, and no other.
    #[error(
        "that site has nodes already ({0}), and a seed only starts a site\nhint: get a new token and join without \
         --seed, or add --rebuild if those nodes are all lost"
    )]
    SeedTooLate(String),
    /// A seed cannot be made or used.
    #[error(transparent)]
    Seed(#[from] hawser_seed::Error),
    /// A backup cannot be used.
    #[error(transparent)]
    Backup(#[from] hawser_backup::Error),
    /// The port is taken, or the address is not this machine's.
    #[error(
        "cannot listen on {0}: {1}\nhint: check that the address is this machine's, and that nothing else uses the port. \
         If the machine has a new address, give `hawser serve` --listen HOST:PORT"
    )]
    Listen(String, io::Error),
    /// The tree cannot be mounted.
    #[error(transparent)]
    Mount(#[from] hawser_fs::MountError),
    /// The token does not parse.
    #[error(transparent)]
    Token(#[from] hawser_trust::TokenError),
    /// No node named in the token gave an answer.
    #[error(
        "cannot reach the site that issued the token: {0}\nhint: check that it is serving, and that its port is open from here"
    )]
    InviterUnreachable(String),
    /// Nothing answers on the control socket.
    #[error("no node is running in {0}\nhint: start it with `hawser serve --data {0} --mount DIR`")]
    NotRunning(PathBuf),
    /// The program has been upgraded, and the node not yet restarted.
    #[error(
        "the running node is of an earlier release, which cannot do that\nhint: restart it with this program"
    )]
    OlderNode,
    /// The node went away in mid-answer.
    #[error("the node did not answer: {0}\nhint: see whether it is still running, and look at its log")]
    NoAnswer(io::Error),
    /// The node's part in its site has ended.
    #[error(transparent)]
    Stopped(hawser_sitelog::Stopped),
    /// The node ran as its site's only one, and then met others that know it from later.
    #[error(
        "this data directory is a copy from before the site had other nodes, and has run apart from them. What it \
         saved meanwhile has been delivered\nhint: move it aside, and join the site again with an empty one"
    )]
    Outdated,
    /// A running node said no, and gave this reason.
    #[error("{0}")]
    Refused(String),
}

/// For `map_err`: names the path that an I/O error is about.
pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Error {
    move |error| Error::Io { path: path.to_owned(), error }
}
