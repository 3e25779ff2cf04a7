//! The node's end of the control socket: who is calling, and how many at once.

use std::collections::HashMap;
use std::fs::{self, Permissions};
use std::future::poll_fn;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use hawser_import::Loan;
use hawser_model::codec;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, Interest};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{Semaphore, watch};
use tokio::task::{JoinSet, block_in_place};

use super::{Request, Response, SOCKET, answer, bundle, frame, import};
use crate::access::Caller;
use crate::error::{Error, at};
use crate::serve::Starting;

const MAX_REQUEST_BYTES: u32 = 1 << 20;
/// So that one user cannot use up the node's file descriptors.
const CONNECTIONS_PER_USER: usize = 256;
/// So that one user cannot use up its processors.
const THREADS_PER_USER: usize = 2;
/// How often a wait says what holds it up.
const PROGRESS_EVERY: Duration = Duration::from_millis(100);

pub(crate) struct Socket {
    listener: UnixListener,
    path: PathBuf,
}

impl Socket {
    /// The caller holds the lock on `dir`, so a socket that is already there is a dead node's.
    pub(crate) fn bind(dir: &Path) -> Result<Self, Error> {
        let path = dir.join(SOCKET);
        let _ = fs::remove_file(&path);
        let listener = hawser_fs::with_short_path(dir, SOCKET, UnixListener::bind).map_err(at(&path))?;
        fs::set_permissions(&path, Permissions::from_mode(0o666)).map_err(at(&path))?;
        Ok(Self { listener, path })
    }

    /// Runs until it is dropped.
    pub(crate) async fn serve(self, node: Starting) {
        let (mut connections, mut allowances) = (JoinSet::new(), HashMap::new());
        loop {
            match self.listener.accept().await.and_then(|(stream, _)| Ok((caller(&stream)?, stream))) {
                Ok((caller, stream)) => {
                    while connections.try_join_next().is_some() {}
                    let new = || {
                        [CONNECTIONS_PER_USER, THREADS_PER_USER].map(|most| Arc::new(Semaphore::new(most)))
                    };
                    let [allowance, threads] = allowances.entry(caller.uid).or_insert_with(new).clone();
                    if let Ok(share) = allowance.try_acquire_owned() {
                        let is_trusted = caller.is_administrator();
                        let conversation = converse(stream, caller, node.clone());
                        connections.spawn(async move {
                            let _share = share;
                            drop(if is_trusted {
                                conversation.await
                            } else {
                                in_turns(&threads, conversation).await
                            });
                        });
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a command");
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            }
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// Does each step of `work` on one of a user's `threads`, and never on one that the mount and the site log need.
/// While it only waits it has none.
async fn in_turns<T>(threads: &Semaphore, work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    loop {
        let turn = threads.acquire().await;
        let step = poll_fn(|context| Poll::Ready(block_in_place(|| work.as_mut().poll(context)))).await;
        drop(turn);
        if let Poll::Ready(outcome) = step {
            return outcome;
        }
        // The step has arranged for this task to be woken.
        let mut is_woken = false;
        poll_fn(|_| if std::mem::replace(&mut is_woken, true) { Poll::Ready(()) } else { Poll::Pending })
            .await;
    }
}

pub(super) async fn read_request(stream: &mut UnixStream) -> io::Result<Vec<u8>> {
    let mut request = vec![0; stream.read_u32().await?.min(MAX_REQUEST_BYTES) as usize];
    stream.read_exact(&mut request).await.map(|_| request)
}

async fn converse(mut stream: UnixStream, caller: Caller, node: Starting) -> io::Result<()> {
    let (mut request, mut loan) = (codec::decode(&read_request(&mut stream).await?), None);
    if matches!(request, Ok(Request::Loan)) && caller.is_administrator() {
        loan = Some(stream.async_io(Interest::READABLE, || Loan::receive(&stream)).await?);
        request = codec::decode(&read_request(&mut stream).await?);
    }
    let request = match request {
        Ok(Request::Import { directory, to }) => {
            return import::converse(stream, &caller, &node, directory.map(|path| (path, loan)), to).await;
        }
        Ok(Request::Mirror(mirror)) => {
            let progress = watch::Sender::default();
            let pass = import::mirror(&node, &caller, (mirror, loan), &progress);
            return report_on(pass, || Response::Importing(progress.borrow().clone()), &mut stream).await;
        }
        Ok(Request::Bundle(work)) => {
            let progress = watch::Sender::default();
            let (work, news) = (bundle::work(&node, &caller, work, &progress), || progress.borrow().clone());
            return report_on(work, || Response::Bundling(news()), &mut stream).await;
        }
        Ok(Request::Verify { patience }) => {
            return super::verify::converse(stream, &caller, &node, patience).await;
        }
        Ok(Request::ConflictPages(under)) => {
            return super::conflicts::converse(stream, &caller, &node, &under).await;
        }
        Ok(Request::Rescue) => return super::rescue::converse(stream, &caller, &node).await,
        Ok(Request::Backup) => return super::backup::converse(stream, &caller, &node).await,
        other => other,
    };
    let (mut reader, mut writer) = stream.split();
    let (progress, mut waiting) = watch::channel(Default::default());
    let mut answer = std::pin::pin!(async {
        let request = request.map_err(|error| format!("{}: {error}", super::ANOTHER_VERSION))?;
        answer::answer(&node, &caller, request, &progress).await
    });
    waiting.mark_changed();
    let mut beat = tokio::time::interval_at(tokio::time::Instant::now() + PROGRESS_EVERY, PROGRESS_EVERY);
    loop {
        tokio::select! {
            response = &mut answer => return writer.write_all(&frame(&response)).await,
            _hung_up = reader.read_u8() => return Ok(()),
            _ = beat.tick() => if waiting.has_changed().unwrap_or(false) {
                let news = Response::Waiting(waiting.borrow_and_update().to_string());
                writer.write_all(&frame(&Ok::<_, String>(news))).await?;
            },
        }
    }
}

/// Does long `work`, and says how it goes. That fails once the caller has gone, which stops the work.
pub(super) async fn report_on(
    work: impl Future<Output = Result<Response, String>>,
    news: impl Fn() -> Response,
    writer: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let (mut work, mut beat) = (std::pin::pin!(work), tokio::time::interval(PROGRESS_EVERY));
    let report = || frame(&Ok::<_, String>(news()));
    loop {
        tokio::select! {
            outcome = &mut work => return writer.write_all(&[report(), frame(&outcome)].concat()).await,
            _ = beat.tick() => writer.write_all(&report()).await?,
        }
    }
}

fn caller(stream: &UnixStream) -> io::Result<Caller> {
    let credentials = stream.peer_cred()?;
    let mut groups = supplementary_groups(stream)?;
    groups.push(credentials.gid());
    Ok(Caller { uid: credentials.uid(), groups })
}

/// As they were when the peer connected. `/proc/PID/status` might describe a later owner of that id.
#[expect(unsafe_code, reason = "no safe wrapper offers SO_PEERGROUPS")]
fn supplementary_groups(stream: &UnixStream) -> io::Result<Vec<u32>> {
    const MAX_GROUPS: usize = 65_536;
    let mut groups = vec![0u32; MAX_GROUPS];
    let mut bytes = size_of_val(groups.as_slice()) as libc::socklen_t;
    let (socket, buffer) = (stream.as_raw_fd(), groups.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `bytes` bytes, which is the size of `groups`.
    if unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERGROUPS, buffer, &mut bytes) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(groups[..bytes as usize / size_of::<u32>()].to_vec())
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_users_steps_take_neither_the_runtimes_threads_nor_more_than_the_users_own() {
        let (threads, (begin, begun)) = (Arc::new(Semaphore::new(1)), mpsc::channel());
        let start = || {
            let (threads, begin, (release, released)) =
                (threads.clone(), begin.clone(), mpsc::channel::<()>());
            let work = async move {
                tokio::task::yield_now().await;
                begin.send(()).unwrap();
                released.recv().ok()
            };
            (tokio::spawn(async move { in_turns(&threads, work).await }), release)
        };
        let (first, release) = start();
        begun.recv().unwrap();
        let (second, _) = start();
        tokio::time::timeout(Duration::from_secs(60), tokio::spawn(async {})).await.unwrap().unwrap();
        assert!(begun.try_recv().is_err());
        drop(release);
        assert_eq!((first.await.unwrap(), second.await.unwrap()), (None, None));
    }
}
