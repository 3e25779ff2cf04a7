//! The one exchange that needs no certificate: a single request to join, and its reply.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hawser_trust::Token;
use tokio::io::AsyncWriteExt;

use crate::greeting::{self, Purpose};
use crate::socket::{Connected, Dial};
use crate::{Answer, Names, Net, Stream, frame, within};

const MAX_REQUEST_BYTES: usize = 16 << 10;
const MAX_REPLY_BYTES: usize = 1 << 20;
/// The resolver gives up on three silent name servers in less.
const LOOK_UP_LIMIT: Duration = Duration::from_secs(40);
/// The start that each of the inviting nodes has on the next.
const STAGGER: Duration = Duration::from_secs(1);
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
    ask(open(token, &Names::default(), address).await?, request).await
}

/// Tries all nodes that `token` names side by side, and sends `request` to one at a time, until one replies.
/// If none does, says what went wrong at each address.
pub async fn ask_any_to_join(
    token: &Token,
    names: &Names,
    request: &[u8],
) -> Result<Bytes, Vec<(String, io::Error)>> {
    let attempts = token.addresses().iter().zip(0..).map(|(address, place)| async move {
        tokio::time::sleep(STAGGER * place).await;
        (address, open(token, names, address).await)
    });
    let (mut attempts, mut failures) = (FuturesUnordered::from_iter(attempts), Vec::new());
    while let Some((address, stream)) = attempts.next().await {
        match async { ask(stream?, request).await }.await {
            Ok(reply) => return Ok(reply),
            Err(error) => failures.push((address.clone(), error)),
        }
    }
    Err(failures)
}

async fn open(token: &Token, names: &Names, address: &str) -> io::Result<Stream> {
    if names.candidates(address).is_empty() {
        names.look_up(address, LOOK_UP_LIMIT).await?;
    }
    let greet = |connected: Connected| {
        within(connected.greeting_limit(), async {
            let mut stream = greeting::secure(token.client(), token.inviter(), connected.tcp).await?;
            greeting::greet(&mut stream, Purpose::Join).await?;
            greeting::welcome(&mut stream).await.map(|()| stream)
        })
    };
    names.reach(address, Dial::ANY_PATH, greet).await
}

async fn ask(mut stream: Stream, request: &[u8]) -> io::Result<Bytes> {
    frame::send(&mut stream, request).await?;
    within(REPLY_LIMIT, frame::read(&mut stream, MAX_REPLY_BYTES)).await
}

pub(crate) async fn answer(doorman: Doorman, mut stream: Stream) -> io::Result<()> {
    greeting::answer(&mut stream, Ok(())).await?;
    let reply = doorman(frame::read(&mut stream, MAX_REQUEST_BYTES).await?).await;
    frame::send(&mut stream, &reply).await?;
    stream.shutdown().await
}
