//! The socket on which Samba's module [speaks](super::wire), with one connection for each client's use of a share.
//!
//! Invariant: only root is heard, what a connection can make the node keep is bounded, and all that it has open is dropped when it ends.

use std::collections::HashMap;
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use hawser_tree::Ino;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};

use super::clients::Client;
use super::departures::Word;
use super::news::Inbox;
use super::opens::ClientOpen;
use super::wire::{Answer, Fault, Machine, Request, Wish};
use crate::fuse::locate::with_short_path;
use crate::{Errno, FileSystem, Result};

/// Any directory of the mount gives the node's data directory as this attribute. So the module finds the [`SOCKET`].
pub(crate) const HOME_XATTR: &[u8] = b"system.hawser.samba";
const SOCKET: &str = "samba.sock";

const MOST_CONNECTIONS: usize = 1 << 14;
/// Samba allows a client a quarter of this, unless it is told otherwise.
const MOST_OPENS: usize = 1 << 16;
/// An open that takes longer is deferred, since all of a workstation's requests wait behind it.
const DEFER_AFTER: Duration = Duration::from_millis(50);
const SWEEP_EVERY: Duration = Duration::from_secs(3600);

pub(crate) struct Socket {
    listener: UnixListener,
    path: PathBuf,
}

impl Socket {
    /// The node holds the lock on `data_dir`, so a socket that is already there is a dead node's.
    pub fn bind(data_dir: &Path) -> io::Result<Self> {
        let path = data_dir.join(SOCKET);
        let _ = fs::remove_file(&path);
        let listener = with_short_path(data_dir, SOCKET, UnixListener::bind)?;
        fs::set_permissions(&path, Permissions::from_mode(0o600))?;
        Ok(Self { listener, path })
    }

    /// Runs until it is dropped.
    pub async fn serve(self, fs: FileSystem) {
        let (mut connections, mut chores, mut sweeps) =
            (JoinSet::new(), JoinSet::new(), interval(SWEEP_EVERY));
        let swept = fs.clone();
        chores.spawn(async move {
            loop {
                sweeps.tick().await;
                swept.forget_old_saves().await;
            }
        });
        chores.spawn(fs.clone().spread_news());
        chores.spawn(fs.clone().autosave_streams());
        loop {
            let accepted = self.listener.accept().await;
            while connections.try_join_next().is_some() {}
            match accepted {
                Ok((stream, _)) if connections.len() < MOST_CONNECTIONS => {
                    connections.spawn(converse(fs.clone(), stream));
                }
                Ok(_) => {
                    tracing::warn!("refused a client of Samba's, since there are {MOST_CONNECTIONS} already")
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client of Samba's");
                    sleep(Duration::from_secs(1)).await;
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

async fn converse(fs: FileSystem, stream: UnixStream) {
    let mut stream = BufReader::new(stream);
    let fault = match Connection::greet(fs, &mut stream).await {
        Ok(mut connection) => {
            let Err(fault) = connection.serve(&mut stream).await;
            connection.end().await;
            fault
        }
        Err(fault) => fault,
    };
    if !matches!(fault, Fault::Gone(_)) {
        tracing::warn!("hung up on Samba's module: {fault}");
    }
}

fn yes_or_no(outcome: Result<()>) -> Answer {
    outcome.map_or(Answer::No, |()| Answer::Yes)
}

/// An open that has yet to be allowed or refused: its file, and the task that finds out.
type Deferred = (Option<Ino>, JoinSet<Result<Arc<ClientOpen>>>);

struct Connection {
    fs: FileSystem,
    client: Arc<Client>,
    machine: Machine,
    inbox: Inbox,
    opens: HashMap<u64, Arc<ClientOpen>>,
    deferred: HashMap<u64, Deferred>,
}

impl Connection {
    async fn greet(fs: FileSystem, stream: &mut BufReader<UnixStream>) -> Result<Self, Fault> {
        let peer = stream.get_ref().peer_cred()?;
        if peer.uid() != 0 {
            return Err(Fault::Broken("it does not run as root"));
        }
        let pid = peer.pid().and_then(|pid| u32::try_from(pid).ok()).filter(|pid| *pid != 0);
        let pid = pid
            .ok_or(Fault::Broken("its processes are hidden from this node. Run both in one PID namespace"))?;
        let (user, Request::Hello(machine)) = Request::read(stream).await? else {
            return Err(Fault::Broken("it has not begun with a greeting"));
        };
        let client = fs.welcome(pid, user);
        Ok(Self { fs, client, machine, inbox: Inbox::new(), opens: HashMap::new(), deferred: HashMap::new() })
    }

    async fn serve(&mut self, stream: &mut BufReader<UnixStream>) -> Result<std::convert::Infallible, Fault> {
        let mut answer = Answer::Yes;
        loop {
            stream.write_all(&answer.encode()).await?;
            tokio::select! {
                arrived = stream.fill_buf() => arrived.map(drop)?,
                () = self.inbox.wait_to_announce() => stream.write_all(&Answer::HasNews.encode()).await?,
            }
            let (user, request) = Request::read(stream).await?;
            self.client.speaks_for(user);
            answer = self.answer(user, request).await?;
        }
    }

    async fn answer(&mut self, user: u32, request: Request) -> Result<Answer, Fault> {
        let known = |handle| {
            self.opens.get(&handle).cloned().ok_or(Fault::Broken("it names a handle that is not open"))
        };
        match request {
            Request::Hello(_) => return Err(Fault::Broken("it has greeted twice")),
            Request::Open { handle, file, wish } => return self.open(user, handle, file, wish).await,
            Request::Opened { handle, file, access } => {
                let open = known(handle)?;
                self.client.end_opening(&open);
                self.inbox.watch(&self.fs, handle, file);
                return Ok(yes_or_no(self.fs.confirm_open(&open, file, access).await));
            }
            Request::Ended { handle, word, deletes } => {
                let open = known(handle)?;
                if deletes {
                    self.fs.claim_pending_delete(&open);
                }
                // Samba is about to delete a dropped file by its name, so that stays until the descriptor goes.
                if word == Word::Closed || !deletes {
                    self.fs.end_open(&open, word).await;
                }
                // A handle on the file's own bytes has those to save first.
                if word == Word::Closed && open.wish.stream_name().is_some() {
                    return Ok(yes_or_no(self.fs.finish_streams(&open).await));
                }
            }
            Request::Flushes(handle) => return Ok(yes_or_no(self.fs.finish_streams(&known(handle)?).await)),
            Request::Gone(handle) if self.deferred.remove(&handle).is_some() => {}
            Request::Gone(handle) => {
                self.let_go(&known(handle)?).await;
                self.opens.remove(&handle);
                self.inbox.unwatch(handle);
            }
            Request::Means(file) => self.client.means(file),
            Request::Spell(dir, name) => {
                return Ok(match self.fs.spelling_for_samba(self.client.caller(), dir, &name).await {
                    Ok(name) => Answer::Spelt(name),
                    Err(Errno::NOENT) => Answer::No,
                    Err(_) => Answer::Unknown,
                });
            }
            Request::Acts(handle) => self.client.writes_through(self.opens.get(&handle)),
            Request::Reads { handle, bytes } => self.fs.note_stream_as_read(&known(handle)?, bytes).await,
            Request::Seeks(dir, name) => self.client.seeks(dir, name),
            Request::News => return Ok(self.inbox.take().map_or(Answer::No, Answer::News)),
        }
        Ok(Answer::Yes)
    }

    async fn open(&mut self, user: u32, handle: u64, file: Option<Ino>, wish: Wish) -> Result<Answer, Fault> {
        // While it was deferred, another file may have taken the name.
        let earlier = self.deferred.remove(&handle).filter(|(earlier, _)| *earlier == file);
        if self.opens.contains_key(&handle) || self.opens.len() + self.deferred.len() >= MOST_OPENS {
            return Err(Fault::Broken("it opens a handle twice, or too many"));
        }
        let patience = if earlier.is_some() { Duration::ZERO } else { DEFER_AFTER };
        let (_, mut task) = earlier.unwrap_or_else(|| {
            let (fs, open) =
                (self.fs.clone(), ClientOpen::new(self.client.program(user), self.machine, wish));
            (file, JoinSet::from_iter([async move { fs.allow_open(&open, file).await.map(|()| open) }]))
        });
        match timeout(patience, task.join_next()).await {
            Ok(Some(Ok(Ok(open)))) => {
                self.client.begin_opening(open.clone());
                self.opens.insert(handle, open);
                Ok(Answer::Yes)
            }
            Ok(_) => Ok(Answer::No),
            Err(_) => {
                self.deferred.insert(handle, (file, task));
                Ok(Answer::Later)
            }
        }
    }

    /// A handle that was not closed has been dropped.
    async fn let_go(&self, open: &Arc<ClientOpen>) {
        self.client.end_opening(open);
        self.fs.end_open(open, Word::Dropped).await;
        self.fs.leave_streams(open).await;
        self.fs.0.samba_clients.flags.discard(open);
        open.give_up_claim();
    }

    async fn end(mut self) {
        self.deferred.clear();
        self.fs.dismiss(&self.client);
        for open in self.opens.values() {
            self.let_go(open).await;
        }
    }
}
