//! Answering calls from the other nodes of the site.

use std::collections::HashMap;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use bytes::Bytes;
use hawser_model::NodeId;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::{Answer, MAX_CALL_BYTES, Net, Service, Shared, Stream, frame, socket};

/// Bytes of requests that one connection may have in hand. Beyond that it is not read.
const IN_HAND_BYTES: usize = 4 * MAX_CALL_BYTES;
/// What a small request counts as, which bounds their number at 4,096.
const LEAST_REQUEST_BYTES: usize = 64 << 10;

pub(crate) type Handlers = Mutex<HashMap<Service, Arc<dyn Fn(NodeId, Bytes) -> Answer + Send + Sync>>>;

/// See [`Net::answer_on`].
pub(crate) type Homes = Mutex<HashMap<Service, Handle>>;

impl Net {
    /// Has later connections to `service` read, handled and answered by `runtime`, so that a call wakes no other thread.
    pub fn answer_on(&self, service: Service, runtime: Handle) {
        self.shared.homes.lock().insert(service, runtime);
    }

    /// Answers calls to `service` from now on, in place of any earlier handler.
    ///
    /// `handler` is called in the order in which a caller sent its requests. The futures that it returns
    /// run side by side, and to their end even if the caller has gone.
    pub fn serve<F, Fut>(&self, service: Service, handler: F)
    where
        F: Fn(NodeId, Bytes) -> Fut + Send + Sync + 'static,
        Fut: Future<Output = Bytes> + Send + 'static,
    {
        let boxed = move |caller, request| Box::pin(handler(caller, request)) as Answer;
        let _replaced = self.shared.handlers.lock().insert(service, Arc::new(boxed));
    }
}

/// Answers the calls on a connection that has been accepted, on a task of its own.
pub(crate) fn take_on(
    shared: &Arc<Shared>,
    mut stream: Stream,
    caller: NodeId,
    service: Service,
) -> io::Result<()> {
    let home = shared.homes.lock().get(&service).cloned();
    let _entered = home.as_ref().map(Handle::enter);
    if home.is_some() {
        // A socket is watched by the runtime in which it was made.
        let (tcp, _) = stream.get_mut();
        *tcp = TcpStream::from_std(tcp.as_fd().try_clone_to_owned()?.into())?;
    }
    shared.spawn(connection(shared.clone(), stream, caller, service));
    Ok(())
}

async fn connection(shared: Arc<Shared>, stream: Stream, caller: NodeId, service: Service) {
    if let Err(error) = answer_all(&shared, stream, caller, service).await {
        tracing::trace!(node = %caller, ?service, %error, "a neighbour's connection ended");
    }
}

async fn answer_all(shared: &Shared, stream: Stream, caller: NodeId, service: Service) -> io::Result<()> {
    socket::tune_for_site(stream.get_ref().0)?;
    let (mut reader, writer) = tokio::io::split(stream);
    let in_hand = Arc::new(Semaphore::new(IN_HAND_BYTES));
    // Each queued reply still holds its request's share of `in_hand`, which bounds the queue.
    let (reply_to, mut replies) = mpsc::unbounded_channel::<(u64, Bytes, OwnedSemaphorePermit)>();
    let read = async {
        loop {
            let number = reader.read_u64().await?;
            let request = frame::read(&mut reader, MAX_CALL_BYTES).await?;
            if service == Service::Pieces {
                crate::bulk::note_moved(request.len());
            }
            let share = in_hand.clone().acquire_many_owned(request.len().max(LEAST_REQUEST_BYTES) as u32);
            let share = share.await.map_err(io::Error::other)?;
            let Some(handler) = shared.handlers.lock().get(&service).cloned() else { return Ok(()) };
            let (answer, reply_to) = (handler(caller, request), reply_to.clone());
            shared.spawn(async move { drop(reply_to.send((number, answer.await, share))) });
        }
    };
    let write = async {
        let mut writer = BufWriter::new(writer);
        while let Some((number, reply, _share)) = replies.recv().await {
            writer.write_u64(number).await?;
            frame::write(&mut writer, &reply).await?;
            if replies.is_empty() {
                writer.flush().await?;
            }
        }
        Ok(())
    };
    tokio::select! {
        ended = read => ended,
        ended = write => ended,
    }
}
