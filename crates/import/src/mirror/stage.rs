//! Where a pass acts: on the site, or in a rehearsal on a private copy of its rows.
//!
//! Invariant: a pass runs the same code on both, and the replica executes the same commands. So a dry run is no forecast:
//! it lists what the pass did to the copy.

use std::io::{self, Read};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use fjall::Keyspace;
use hawser_content::{Purpose, Saved};
use hawser_model::{Content, Seen};
use hawser_replica::{Command, Log, Reply};
use hawser_site::{Site, with_planted_fault};
use hawser_tree::storage::{Rows, Scan, Table};
use hawser_tree::{Item, View};
use tokio::runtime::Handle;

use crate::{Error, packer};

const BUFFER_BYTES: u64 = 1 << 20;

/// The first byte of a changed row's value. One that has been deleted has no bytes.
const PRESENT: u8 = 1;

pub(super) struct Stage {
    pub site: Site,
    rehearsal: Option<Arc<Rehearsal>>,
}

/// The rows of a [`Stage`].
pub(super) struct Sight(Arc<dyn Rows>);

/// The site's rows as they were at the start, under the changes since. Those are on disk, since there may be many millions.
struct Rehearsal {
    below: hawser_site::View,
    changed: Keyspace,
    /// [`Rows`] cannot fail, so an error waits here for the next command, or for the end.
    failure: OnceLock<String>,
}

impl Sight {
    pub fn tree(&self) -> View<'_> {
        View::new(&*self.0)
    }

    pub fn log(&self) -> Log<'_> {
        Log::new(&*self.0)
    }
}

impl Stage {
    /// With `scratch` it is a rehearsal.
    pub fn new(site: Site, scratch: Option<Keyspace>) -> Self {
        let rehearse =
            |changed| Arc::new(Rehearsal { below: site.view(), changed, failure: OnceLock::new() });
        Self { rehearsal: scratch.map(rehearse), site }
    }

    pub fn is_rehearsal(&self) -> bool {
        self.rehearsal.is_some()
    }

    pub fn view(&self) -> Sight {
        match &self.rehearsal {
            Some(rehearsal) => Sight(rehearsal.clone()),
            None => Sight(Arc::new(self.site.view())),
        }
    }

    /// Whether the site shows these bytes, and not only a rehearsal, which stores none.
    pub fn is_real(&self, file: &Item) -> bool {
        self.rehearsal
            .as_ref()
            .is_none_or(|it| it.below.stat(file.ino).is_ok_and(|real| real.body == file.body))
    }

    pub fn execute(&self, command: Command) -> Result<Reply, Error> {
        let Some(rehearsal) = &self.rehearsal else {
            return Ok(Handle::current().block_on(self.site.execute_remote(with_planted_fault(command)))?);
        };
        let executed = hawser_replica::execute(&**rehearsal, SystemTime::now().into(), &command);
        self.check()?;
        for (table, key, value) in executed.changes.rows() {
            let value = value.map_or(Vec::new(), |value| [&[PRESENT], value].concat());
            rehearsal.changed.insert(key_in(table, key), value)?;
        }
        Ok(executed.reply?)
    }

    /// Fails if a rehearsal could not read its rows at some point.
    pub fn check(&self) -> Result<(), Error> {
        let failure = self.rehearsal.as_ref().and_then(|it| it.failure.get());
        failure.map_or(Ok(()), |it| Err(fjall::Error::Io(io::Error::other(it.clone())).into()))
    }

    /// Reads a file of about `size` bytes. Unless this is a rehearsal, they are stored, and stay while the second result does.
    pub fn take_in(
        &self,
        file: impl Read,
        size: u64,
        is_abandoned: impl Fn() -> bool,
    ) -> Result<(Content, Option<Saved>), Error> {
        if self.is_rehearsal() {
            return Ok((identify(file, is_abandoned)?, None));
        }
        let mut buffer = vec![0; size.clamp(1, BUFFER_BYTES) as usize];
        packer::store(&self.site, file, &mut buffer, is_abandoned).map(|saved| (saved.content, Some(saved)))
    }

    /// Makes bytes durable at the site.
    pub fn secure<'a>(&self, saved: impl IntoIterator<Item = &'a Saved>) -> Result<(), Error> {
        let contents = Vec::from_iter(saved.into_iter().map(|it| it.content));
        if !self.is_rehearsal() {
            Handle::current().block_on(self.site.secure_all(&contents, Purpose::Save))?;
        }
        Ok(())
    }

    /// Shows versions whose bytes are here again.
    pub fn land(&self, versions: &[Seen]) -> Result<(), Error> {
        if self.is_rehearsal() {
            return self.execute(Command::Land(versions.to_vec())).map(drop);
        }
        Ok(Handle::current().block_on(self.site.land(versions)).map_err(io::Error::other)?)
    }
}

/// The id of a file's bytes.
pub(super) fn identify(file: impl Read, is_abandoned: impl Fn() -> bool) -> Result<Content, Error> {
    let go_on = || if is_abandoned() { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) };
    hawser_content::identify(file, go_on)
        .map_err(|error| if is_abandoned() { Error::Abandoned } else { error.into() })
}

fn key_in(table: Table, key: &[u8]) -> Vec<u8> {
    [&[table as u8], key].concat()
}

impl Rehearsal {
    fn or_fail<T>(&self, read: fjall::Result<T>) -> Option<T> {
        read.map_err(|error| self.failure.set(error.to_string())).ok()
    }
}

impl Rows for Rehearsal {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        match self.or_fail(self.changed.get(key_in(table, key))).flatten() {
            Some(changed) => changed.get(1..).map(<[u8]>::to_vec),
            None => self.below.get(table, key),
        }
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        let (mut below, prefix) = (self.below.scan(table, prefix, from).peekable(), key_in(table, prefix));
        let changed =
            self.changed.range(key_in(table, from)..).map_while(|row| self.or_fail(row.into_inner()));
        let mut changed = changed.take_while(move |(key, _)| key.starts_with(&prefix)).peekable();
        Box::new(std::iter::from_fn(move || {
            while let Some((key, value)) = changed
                .next_if(|(key, _)| below.peek().is_none_or(|(unchanged, _)| key[1..] <= unchanged[..]))
            {
                below.next_if(|(replaced, _)| replaced[..] == key[1..]);
                if let Some(value) = value.get(1..) {
                    return Some((key[1..].to_vec(), value.to_vec()));
                }
            }
            below.next()
        }))
    }
}
