//! An import's conversation, in which a tar stream may follow the request.

use std::io;
use std::path::PathBuf;

use hawser_import::{Loan, Mirror, Progress, Source};
use hawser_model::Name;
use tokio::io::DuplexStream;
use tokio::net::UnixStream;
use tokio::sync::watch;
use tokio_util::io::SyncIoBridge;

use super::Response;
use super::answer::{ADMINISTRATORS_ONLY, serving};
use super::socket::report_on;
use crate::access::Caller;
use crate::serve::{Node, Starting};

const PIPE_BYTES: usize = 1 << 20;

pub(super) async fn converse(
    mut stream: UnixStream,
    caller: &Caller,
    node: &Starting,
    directory: Option<(PathBuf, Option<Loan>)>,
    to: Vec<Name>,
) -> io::Result<()> {
    let (mut reader, mut writer) = stream.split();
    let (mut inlet, outlet) = tokio::io::duplex(PIPE_BYTES);
    // The pipe closes when the caller's stream does, and so ends a read that the import is blocked in.
    let feed = async move {
        let _ = tokio::io::copy(&mut reader, &mut inlet).await;
        drop(inlet);
        std::future::pending().await
    };
    let progress = watch::Sender::default();
    let import = import(node, caller, directory, outlet, to, &progress);
    tokio::select! {
        ended = report_on(import, || Response::Importing(progress.borrow().clone()), &mut writer) => ended,
        never = feed => never,
    }
}

async fn import(
    node: &Starting,
    caller: &Caller,
    directory: Option<(PathBuf, Option<Loan>)>,
    tar: DuplexStream,
    to: Vec<Name>,
    progress: &watch::Sender<Progress>,
) -> Result<Response, String> {
    let (node, owner) = admit(node, caller)?;
    let source = match directory {
        Some((path, loan)) => Source::Directory { path, loan, data: node.data.clone() },
        None => Source::Tar(Box::new(SyncIoBridge::new(tar))),
    };
    conclude(hawser_import::import(&node.site, source, to, owner, progress).await)
}

pub(super) async fn mirror(
    node: &Starting,
    caller: &Caller,
    mirror: (Mirror, Option<Loan>),
    progress: &watch::Sender<Progress>,
) -> Result<Response, String> {
    let (node, owner) = admit(node, caller)?;
    let (data, written) = (node.data.clone(), || node.being_written());
    conclude(hawser_import::mirror(&node.site, mirror, data, owner, written, progress).await)
}

/// An import sets owners, and reads with the node's own rights unless the caller lends theirs.
fn admit<'a>(node: &'a Starting, caller: &Caller) -> Result<(&'a Node, (u32, u32)), String> {
    if !caller.is_administrator() {
        return Err(ADMINISTRATORS_ONLY.to_owned());
    }
    Ok((serving(node)?, (caller.uid, caller.groups.last().copied().unwrap_or_default())))
}

fn conclude(outcome: Result<(), hawser_import::Error>) -> Result<Response, String> {
    outcome.map(|()| Response::Done).map_err(|error| {
        format!("{error}\nhint: once that is mended, run it again to carry on where it stopped")
    })
}
