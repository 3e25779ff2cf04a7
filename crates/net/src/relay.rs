//! Reaching a node of the same site through a third, while the path between the two is cut.
//!
//! Any node may then lead, and so be the site's gateway, without leaving another unserved. The relay only passes
//! bytes on. The two ends shake hands through it, so it can neither read nor forge a call.

use std::collections::{HashMap, HashSet};
use std::io;
use std::time::{Duration, Instant};

use hawser_model::NodeId;
use hawser_trust::Identity;
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::call::{CONNECT_LIMIT, GREETING_LIMIT, NEARBY};
use crate::greeting::{self, Purpose, Refusal};
use crate::{Names, NodeAddr, Shared, Stream, socket, within};

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Relays {
    /// The nodes to which this one has a direct connection for the site log, which is in use all the time.
    /// It relays to those alone, and through those alone.
    pub neighbours: HashSet<NodeAddr>,
    /// When each node was last sought in vain. One that is down is called far more often than it is worth a handshake.
    missed: HashMap<NodeId, Instant>,
}

/// A connection to `to`, and the neighbour that was the first to relay one.
pub(crate) async fn connect(shared: &Shared, to: NodeId) -> Option<(TcpStream, NodeAddr)> {
    let attempt = |relay: NodeAddr| {
        let (me, names) = (shared.identity.clone(), shared.names.clone());
        async move {
            within(CONNECT_LIMIT, connect_through(&me, &names, &relay, to)).await.map(|tcp| (tcp, relay))
        }
    };
    let mut attempts = {
        let mut relays = shared.relays.lock();
        relays.missed.retain(|_, at| at.elapsed() < LOOK_EVERY);
        if relays.missed.contains_key(&to) {
            return None;
        }
        JoinSet::from_iter(relays.neighbours.iter().filter(|relay| relay.id != to).cloned().map(attempt))
    };
    while let Some(outcome) = attempts.join_next().await {
        if let Ok(Ok(found)) = outcome {
            return Some(found);
        }
    }
    shared.relays.lock().missed.insert(to, Instant::now());
    None
}

async fn connect_through(
    me: &Identity,
    names: &Names,
    relay: &NodeAddr,
    to: NodeId,
) -> io::Result<TcpStream> {
    let tcp = names.connect(&relay.address, NEARBY).await?.tcp;
    let mut stream = greeting::secure(me.client.clone(), me.me.site, tcp).await?;
    greeting::greet(&mut stream, Purpose::Relay { to }).await?;
    greeting::welcome(&mut stream).await?;
    Ok(without_tls(stream))
}

/// Returns, with the reason, once a relayed connection should be given up. The machine of a relay that is
/// paused still acknowledges packets, so the connection would not break by itself.
pub(crate) async fn outlived(shared: &Shared, relay: &NodeAddr, to: &NodeAddr) -> io::Error {
    let direct = async {
        while shared.names.connect(&to.address, NEARBY).await.is_err() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        io::Error::other("the direct path is back")
    };
    let relayed = async {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            if let Err(error) =
                within(GREETING_LIMIT, connect_through(&shared.identity, &shared.names, relay, to.id)).await
            {
                break error;
            }
        }
    };
    tokio::select! {
        reason = direct => reason,
        reason = relayed => reason,
    }
}

/// Joins a caller, who has shown that it is of this site, to the node that it asks for.
pub(crate) async fn answer(shared: &Shared, mut stream: Stream, to: NodeId) -> io::Result<()> {
    let Some(to) = shared.relays.lock().neighbours.iter().find(|node| node.id == to).cloned() else {
        return greeting::answer(&mut stream, Err(Refusal::NoPath)).await;
    };
    let mut onward = shared.names.connect(&to.address, NEARBY).await?.tcp;
    greeting::answer(&mut stream, Ok(())).await?;
    let mut caller = without_tls(stream);
    [&caller, &onward].into_iter().try_for_each(socket::tune_for_site)?;
    shared.spawn(async move { drop(tokio::io::copy_bidirectional(&mut caller, &mut onward).await) });
    Ok(())
}

/// Nothing is left in a buffer, since neither end says more until the caller has had the relay's answer.
fn without_tls(stream: Stream) -> TcpStream {
    match stream {
        Stream::Client(stream) => stream.into_inner().0,
        Stream::Server(stream) => stream.into_inner().0,
    }
}
