//! The command line's end of the control socket.

use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use hawser_model::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{ANOTHER_VERSION, Request, Response, SOCKET, frame};
use crate::error::{Error, at};

/// One request to a running node.
pub struct Client(UnixStream);

impl Client {
    /// Sends `request` to the node in the data directory `dir`.
    pub fn ask(dir: &Path, request: &Request) -> Result<Self, Error> {
        Self::connect(dir)?.send(request)
    }

    /// Likewise, for a `request` that has the node read `source`. If only this process is root, it lends the node its rights.
    pub fn ask_to_read(dir: &Path, request: &Request, source: &Path) -> Result<Self, Error> {
        let mut client = Self::connect(dir)?;
        let node = rustix::net::sockopt::socket_peercred(&client.0)
            .map_err(|error| Error::NoAnswer(error.into()))?;
        if rustix::process::geteuid().is_root() && !node.uid.is_root() {
            client = client.send(&Request::Loan)?;
            hawser_import::lend(source, &client.0).map_err(at(source))?;
        }
        client.send(request)
    }

    fn connect(dir: &Path) -> Result<Self, Error> {
        hawser_fs::with_short_path(dir, SOCKET, UnixStream::connect).map(Self).map_err(|error| {
            match error.kind() {
                ErrorKind::NotFound if !crate::home::is_prepared(dir) => Error::NotPrepared(dir.to_owned()),
                ErrorKind::NotFound | ErrorKind::ConnectionRefused => Error::NotRunning(dir.to_owned()),
                _ => at(dir)(error),
            }
        })
    }

    fn send(mut self, request: &Request) -> Result<Self, Error> {
        self.0.write_all(&frame(request)).map(|()| self).map_err(Error::NoAnswer)
    }

    /// Sends all of `input` after the request, in the background.
    pub fn feed(&self, mut input: impl Read + Send + 'static) -> io::Result<()> {
        let mut stream = self.0.try_clone()?;
        // If it fails, the node sees the stream end too soon, and says so.
        std::thread::spawn(move || {
            (io::copy(&mut input, &mut stream), stream.shutdown(std::net::Shutdown::Write))
        });
        Ok(())
    }

    /// The next response, or `None` if it has not come within `limit`.
    pub fn next(&mut self, limit: Option<Duration>) -> Result<Option<Response>, Error> {
        self.receive(limit, codec::decode_for_display)
    }

    /// A further question, in a conversation that has several.
    pub(super) fn go_on<T: DeserializeOwned>(&mut self, question: &impl Serialize) -> Result<T, Error> {
        self.0.write_all(&frame(question)).map_err(Error::NoAnswer)?;
        self.receive(None, codec::decode)?.ok_or_else(|| Error::NoAnswer(ErrorKind::TimedOut.into()))
    }

    fn receive<T>(
        &mut self,
        limit: Option<Duration>,
        decode: impl Fn(&[u8]) -> Result<Result<T, String>, codec::DecodeError>,
    ) -> Result<Option<T>, Error> {
        match self.read(limit).and_then(|record| decode(&record).map_err(io::Error::other)) {
            Ok(response) => response.map(Some).map_err(refused),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                Err(Error::NoAnswer(io::Error::other("it has stopped")))
            }
            Err(error) => Err(Error::NoAnswer(error)),
        }
    }

    fn read(&mut self, limit: Option<Duration>) -> io::Result<Vec<u8>> {
        self.0.set_read_timeout(limit.map(|limit| limit.max(Duration::from_millis(1))))?;
        let (mut length, mut record) = ([0; 4], Vec::new());
        self.0.read_exact(&mut length)?;
        (&self.0).take(u32::from_be_bytes(length).into()).read_to_end(&mut record)?;
        Ok(record)
    }
}

fn refused(reason: String) -> Error {
    if reason.starts_with(ANOTHER_VERSION) { Error::OlderNode } else { Error::Refused(reason) }
}
