//! The conversation of `hawser verify`.

use std::io;
use std::time::Duration;

use hawser_net::NodeAddr;
use hawser_site::Scrub;
use tokio::net::UnixStream;
use tokio::sync::watch;

use super::Response;
use super::answer::{ADMINISTRATORS_ONLY, serving};
use super::socket::report_on;
use crate::access::Caller;
use crate::serve::Starting;

pub(super) async fn converse(
    mut stream: UnixStream,
    caller: &Caller,
    node: &Starting,
    patience: Duration,
) -> io::Result<()> {
    let progress = watch::Sender::default();
    let verify = async {
        if !caller.is_administrator() {
            return Err(ADMINISTRATORS_ONLY.to_owned());
        }
        let node = serving(node)?;
        node.fresh().await?;
        node.site.verify(patience, &progress).await;
        Ok(Response::Done)
    };
    let by_address = |(node, scrub): &(NodeAddr, Scrub)| (node.address.clone(), scrub.clone());
    let news = || Response::Verifying(progress.borrow().iter().map(by_address).collect());
    report_on(verify, news, &mut stream).await
}
