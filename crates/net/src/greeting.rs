//! How every connection starts: TLS, then what the client wants, then yes or no.

use std::io;
use std::sync::Arc;

use hawser_model::{Added, NodeId, Release, SiteId, Tenure, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{self, ClientConfig};

use crate::{Service, Stream, frame, violation};

const MAX_GREETING_BYTES: usize = 512;

/// What a connection is for. Every release must be able to read it, so its variants never change again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// `from` is where the caller listens. If it names its release, the answer is followed by the other end's.
    Calls {
        node: NodeId,
        service: Service,
        from: String,
        /// No longer written.
        #[serde(with = "Added::<5103>")]
        protocol: u32,
        #[serde(with = "Added::<5104>")]
        release: Option<Release>,
    },
    Link,
    Join,
    Delivery,
    /// Another site shows that it gets through to this node, though it has no link.
    Hail,
    /// The caller has no path to that node of its site, and asks to be joined to it.
    Relay {
        to: NodeId,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("that needs a certificate of the right site")]
    NotAllowed,
    #[error("another node is at that address now")]
    OtherNode,
    #[error("the node is still starting")]
    Starting,
    #[error("the node is not its site's gateway")]
    NotGateway,
    /// With the tenure of the primary that the answering site knows.
    #[error("this site has been retired")]
    Retired(Tenure),
    #[error("the relay does not reach that node either")]
    NoPath,
    #[error("it runs another release of Hawser, and the two have no level in common")]
    OtherRelease,
}

/// Shakes hands with a node of `site`, and nobody else.
pub(crate) async fn secure(config: Arc<ClientConfig>, site: SiteId, tcp: TcpStream) -> io::Result<Stream> {
    let stream = TlsConnector::from(config).connect(hawser_trust::server_name(site), tcp).await;
    stream.map(Stream::from).map_err(explain)
}

/// Says in plain words why a handshake failed.
pub(crate) fn explain(error: io::Error) -> io::Error {
    use rustls::CertificateError::{NotValidForName, NotValidForNameContext};
    use rustls::Error::{AlertReceived, InvalidCertificate};
    let meaning = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(InvalidCertificate(NotValidForName | NotValidForNameContext { .. })) => {
            "the other end is a node of another site"
        }
        Some(InvalidCertificate(_)) => "the other end is not a node of this fleet",
        Some(AlertReceived(_)) => "the other end does not trust us, so it may be a node of another fleet",
        Some(_) => "the other end is not a Hawser node",
        None => return error,
    };
    violation(format!("{meaning} ({error})"))
}

pub(crate) async fn greet(stream: &mut (impl AsyncWrite + Unpin), purpose: Purpose) -> io::Result<()> {
    frame::send(stream, &codec::encode(&purpose)).await
}

pub(crate) async fn answer(
    stream: &mut (impl AsyncWrite + Unpin),
    verdict: Result<(), Refusal>,
) -> io::Result<()> {
    frame::send(stream, &codec::encode(&verdict)).await
}

pub(crate) async fn purpose(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Purpose> {
    receive(stream).await
}

pub(crate) async fn welcome(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
    receive::<Result<(), Refusal>>(stream).await?.map_err(io::Error::other)
}

pub(crate) async fn name_release(stream: &mut (impl AsyncWrite + Unpin), release: Release) -> io::Result<()> {
    frame::send(stream, &codec::encode(&release)).await
}

/// The answer to [`Purpose::Calls`].
pub(crate) async fn welcome_and_release(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<(Result<(), Refusal>, Release)> {
    let verdict: Result<(), Refusal> = receive(stream).await?;
    let release = receive(stream).await.map_err(|error| verdict.map_or_else(io::Error::other, |()| error))?;
    Ok((verdict, release))
}

async fn receive<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    codec::decode(&frame::read(stream, MAX_GREETING_BYTES).await.map_err(explain)?).map_err(violation)
}
