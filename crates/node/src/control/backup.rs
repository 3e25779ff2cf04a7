//! Both ends of the conversation of `hawser backup create`.
//!
//! The node only reads the tree. The command line writes the backup, with its own rights, keys and memory, so a disk that hangs
//! holds up nothing here.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use hawser_backup::{MAX_BLOBS_ASKED, Mark, Opening, Source, Supply};
use hawser_content::BlobId;
use hawser_model::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::task::block_in_place;

use super::answer::{ADMINISTRATORS_ONLY, text};
use super::socket::read_request;
use super::{ANOTHER_VERSION, Client, Request, Response, frame, serving};
use crate::access::Caller;
use crate::serve::{Node, Starting};
use crate::{BackupNews, Error};

/// The store cannot free what a backup's moment still shows, so a caller that holds one may be silent only this long.
const SILENCE_LIMIT: Duration = Duration::from_secs(900);

/// How long a backup waits to hear whether the neighbours have what this node lacks.
const NEIGHBOURS_LIMIT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
enum BackupQuestion {
    Begin(Option<Mark>),
    Rows,
    Blobs(Vec<BlobId>),
    /// The turn lasts as long as the conversation.
    TakeTurn {
        place: String,
        waits: bool,
    },
    MountPoints,
    Note(BackupNews),
}

/// A running node, as what a backup is made from.
pub struct BackupSource(Client);

impl BackupSource {
    /// That in the data directory `dir`.
    pub fn open(dir: &Path) -> Result<Self, Error> {
        let mut client = Client::ask(dir, &Request::Backup)?;
        client.next(None).map(|_| Self(client))
    }

    /// Keeps the node's other backups out of `place`. False if one is there, and the caller does not wait.
    pub fn take_turn(&mut self, place: String, waits: bool) -> Result<bool, Error> {
        self.0.go_on(&BackupQuestion::TakeTurn { place, waits })
    }

    /// Where the disks of the node's earlier backups were mounted.
    pub fn mount_points(&mut self) -> Result<Vec<PathBuf>, Error> {
        self.0.go_on(&BackupQuestion::MountPoints)
    }

    /// Has the node remember a backup.
    pub fn note(&mut self, news: BackupNews) -> Result<(), Error> {
        self.0.go_on(&BackupQuestion::Note(news))
    }

    fn ask<T: DeserializeOwned>(&mut self, question: &BackupQuestion) -> hawser_backup::Result<T> {
        self.0.go_on(question).map_err(|error| hawser_backup::Error::Refused(error.to_string()))
    }
}

impl Source for BackupSource {
    fn begin(&mut self, since: Option<&Mark>) -> hawser_backup::Result<Opening> {
        self.ask(&BackupQuestion::Begin(since.cloned()))
    }

    fn rows(&mut self) -> hawser_backup::Result<Option<Vec<u8>>> {
        self.ask(&BackupQuestion::Rows).map(|piece: Option<Bytes>| piece.map(Into::into))
    }

    fn blobs(&mut self, ids: &[BlobId]) -> hawser_backup::Result<Supply> {
        self.ask(&BackupQuestion::Blobs(ids.to_vec()))
    }
}

pub(super) async fn converse(mut stream: UnixStream, caller: &Caller, node: &Starting) -> io::Result<()> {
    let node = if caller.is_administrator() { serving(node) } else { Err(ADMINISTRATORS_ONLY.to_owned()) };
    stream.write_all(&frame(&node.as_ref().map(|_| Response::Done))).await?;
    let (Ok(node), mut pieces) = (node, None) else { return Ok(()) };
    let mut turn = None;
    loop {
        let limit = if pieces.is_some() { SILENCE_LIMIT } else { Duration::MAX };
        let answer = match codec::decode(&tokio::time::timeout(limit, read_request(&mut stream)).await??) {
            Ok(BackupQuestion::Begin(since)) => {
                let rows = node.fresh().await.inspect(|rows| pieces = Some(rows.export()));
                frame(&rows.map(|rows| block_in_place(|| node.open_backup(&rows, since))))
            }
            Ok(BackupQuestion::Rows) => {
                let piece = block_in_place(|| pieces.as_mut()?.next());
                pieces.take_if(|_| piece.is_none());
                frame(&Ok::<_, String>(piece))
            }
            Ok(BackupQuestion::Blobs(ids)) => frame(&node.blobs_for_backup(&ids).await),
            Ok(BackupQuestion::TakeTurn { place, waits }) => {
                drop(turn);
                turn = node.backups.take_turn(place, waits).await;
                frame(&Ok::<_, String>(turn.is_some()))
            }
            Ok(BackupQuestion::MountPoints) => frame(&Ok::<_, String>(node.backups.mount_points())),
            Ok(BackupQuestion::Note(news)) => {
                block_in_place(|| node.backups.note(news));
                frame(&Ok::<_, String>(()))
            }
            Err(error) => frame(&Err::<(), _>(format!("{ANOTHER_VERSION}: {error}"))),
        };
        tokio::time::timeout(limit, stream.write_all(&answer)).await??;
    }
}

impl Node {
    fn open_backup(&self, rows: &hawser_site::View, since: Option<Mark>) -> Opening {
        Opening {
            fleet: self.identity.genesis.fleet,
            site: self.identity.credentials.site_name().clone(),
            estate: self.estate(rows),
            mark: Mark::of(rows),
            is_unchanged: since.is_some_and(|mark| mark.holds(rows)),
        }
    }

    async fn blobs_for_backup(&self, ids: &[BlobId]) -> Result<Supply, String> {
        let (store, mut supply, mut lacking) =
            (self.site.content().without_waiting(), Supply::default(), Vec::new());
        block_in_place(|| {
            for id in ids.iter().take(MAX_BLOBS_ASKED) {
                match store.get(*id) {
                    Ok(blob) => supply.blobs.push(blob),
                    Err(error @ hawser_content::Error::BucketDown) => return Err(text(error)),
                    Err(hawser_content::Error::Missing(_)) => lacking.push(*id),
                    Err(_) => {
                        supply.damaged.push(*id);
                        lacking.push(*id);
                    }
                }
            }
            Ok(())
        })?;
        let borrowed = tokio::time::timeout(NEIGHBOURS_LIMIT, self.site.borrow_surely(&lacking)).await;
        supply.blobs.extend(
            borrowed
                .map_err(|_| "the site's other nodes do not answer\nhint: run this again once they do")?,
        );
        Ok(supply)
    }
}
