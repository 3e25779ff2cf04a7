//! The one exchange that needs no certificate: a single request to join, and its reply.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hawser_trust::Token;
use tokio::io::AsyncWriteExt;

use crate::greeting::{self, Purpose};
use crate::{Answer, Net, Stream, frame, socket, within};

const MAX_REQUEST_BYTES: usize = 16 << 10;
const MAX_REPLY_BYTES: usize = 1 << 20;
const CONNECT_LIMIT: Duration = Duration::from_secs(8);
const REPLY_LIMIT: Duration = Duration::from_secs(60);

pub(crate) type Doorman = Arc<dyn Fn(Bytes) -> Answer + Send + Sync>;

impl Net {
    /// Answers requests to join from now on. They come from anybody: `handler` must check the token.
    pub fn serve_joins<F, Fut>(&self, handler: F)
    where
        F: Fn(Bytes) -> Fut + Send + Sync + 'static,
        Fut: Future<Output = Bytes> + Send + 'static,
    {
        *self.shared.doorman.lock() = Some(Arc::new(move |request| Box::pin(handler(request))));
    }
}

/// Sends `request` to the node at `address`, if that node is of the site which issued `token`.
pub async fn ask_to_join(token: &Token, address: &str, request: &[u8]) -> io::Result<Bytes> {
    let tcp = socket::connect(address, CONNECT_LIMIT).await?;
    let greet = async {
        let mut stream = greeting::secure(token.client(), token.inviter(), tcp).await?;
        greeting::greet(&mut stream, Purpose::Join).await?;
        greeting::welcome(&mut stream).await.map(|()| stream)
    };
    let mut stream = within(CONNECT_LIMIT, greet).await?;
    frame::send(&mut stream, request).await?;
    within(REPLY_LIMIT, frame::read(&mut stream, MAX_REPLY_BYTES)).await
}

pub(crate) async fn answer(doorman: Doorman, mut stream: Stream) -> io::Result<()> {
    greeting::answer(&mut stream, Ok(())).await?;
    let reply = doorman(frame::read(&mut stream, MAX_REQUEST_BYTES).await?).await;
    frame::send(&mut stream, &reply).await?;
    stream.shutdown().await
}
