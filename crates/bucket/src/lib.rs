//! A bucket of an S3-compatible cluster, as a place for a node's packs or for backups.
//!
//! `rusty-s3` signs the requests and `ureq` sends them. Both suit a store whose calls all block.
//! A request is sent again only if it was signed for the wrong time. Otherwise the store knows which callers can wait.

mod listing;
mod patience;

use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use jiff::{SignedDuration, Timestamp};
use md5::{Digest, Md5};
use rusty_s3::{Credentials, S3Action, UrlStyle};
use ureq::http::{HeaderName, Method, Request, StatusCode, header};
use ureq::tls::{RootCerts, TlsConfig};

use patience::Patience;

const SIGNATURE_LIFE: Duration = Duration::from_secs(900);

/// A signature is dated this much earlier, since a server refuses one that is not yet valid.
const BACKDATING_SECONDS: i64 = 60;

/// A save may be waiting for a blob, and can do without it.
const BLOB_DEADLINE: Duration = Duration::from_secs(5);
const PACK_DEADLINE: Duration = Duration::from_secs(120);
/// A backup's request may take any time, as long as no byte has to wait longer than this.
const SILENCE_LIMIT: Duration = Duration::from_secs(120);

const CONTENT_MD5: &str = "content-md5";
const DELETE_MARKER: &str = "x-amz-delete-marker";

/// Twice the largest pack.
const MAX_OBJECT_BYTES: u64 = 128 << 20;
const IDLE_CONNECTIONS: usize = 32;

/// Why a bucket cannot be used as it was given.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It does not name a server and a bucket.
    #[error("`{0}` is not the address of a bucket\nhint: give one like https://s3.example.com:7480/hawser")]
    Address(String),
    /// It goes on after the bucket's name.
    #[error(
        "`{0}` names a folder in a bucket\nhint: give each site a bucket of its own, as https://HOST[:PORT]/BUCKET"
    )]
    Folder(String),
    /// The environment lacks them.
    #[error("there are no keys for the bucket\nhint: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")]
    NoKeys,
}

/// One bucket, and the connections to its server.
pub struct S3 {
    bucket: rusty_s3::Bucket,
    credentials: Credentials,
    agent: ureq::Agent,
    /// How far the server's clock is ahead. A signature must go by that, and a node's may be days out.
    skew_seconds: AtomicI64,
    patience: Patience,
    /// The server may be behind a slow line, and its bucket may be locked.
    is_for_backups: bool,
    /// The server has answered a delete by adding a delete marker.
    has_marked_delete: AtomicBool,
}

impl S3 {
    /// The bucket at `http[s]://HOST[:PORT]/BUCKET`, with the keys and region that the environment gives.
    pub fn from_env(address: &str) -> Result<Self, Error> {
        Self::new(address, false)
    }

    /// The same, for backups. Nobody waits for those, so only silence ends a request.
    pub fn for_backups(address: &str) -> Result<Self, Error> {
        let s3 = Self::new(address, true)?;
        let is_whole_bucket = !s3.bucket.base_url().path().trim_matches('/').contains('/');
        if is_whole_bucket { Ok(s3) } else { Err(Error::Folder(address.to_owned())) }
    }

    fn new(address: &str, is_for_backups: bool) -> Result<Self, Error> {
        let region = std::env::var("AWS_REGION").unwrap_or_else(|_| "us-east-1".to_owned());
        let bucket = parse(address, region).ok_or_else(|| Error::Address(address.to_owned()))?;
        #[expect(
            deprecated,
            reason = "ring has no post-quantum key exchange, but builds with a C compiler alone"
        )]
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::PlatformVerifier)
            .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::ring::default_provider()));
        let config = ureq::Agent::config_builder()
            .tls_config(tls.build())
            .http_status_as_error(false)
            .max_redirects(0)
            // The cluster is on the site's own network.
            .proxy(None)
            .timeout_connect(Some(if is_for_backups { SILENCE_LIMIT } else { BLOB_DEADLINE }))
            .timeout_per_read(is_for_backups.then_some(SILENCE_LIMIT))
            .timeout_per_write(is_for_backups.then_some(SILENCE_LIMIT))
            .max_idle_connections(IDLE_CONNECTIONS)
            .max_idle_connections_per_host(IDLE_CONNECTIONS);
        let credentials = Credentials::from_env().ok_or(Error::NoKeys)?;
        Ok(Self {
            bucket,
            credentials,
            agent: config.build().into(),
            skew_seconds: 0.into(),
            patience: Patience::new(BLOB_DEADLINE..PACK_DEADLINE),
            is_for_backups,
            has_marked_delete: false.into(),
        })
    }

    /// `None` if the bucket is there and the object is not.
    fn send<'a>(
        &self,
        method: Method,
        action: impl S3Action<'a>,
        extra: &[(HeaderName, String)],
        body: Option<&[u8]>,
        deadline: Duration,
    ) -> io::Result<Option<Vec<u8>>> {
        let attempt = |skew_seconds: i64| -> Result<_, ureq::Error> {
            let ahead = SignedDuration::from_secs(skew_seconds - BACKDATING_SECONDS);
            let now = Timestamp::now().checked_add(ahead).unwrap_or_default();
            let url = String::from(action.sign_with_time(SIGNATURE_LIFE, &now));
            let request = Request::builder().method(&method).uri(url);
            let request = extra.iter().fold(request, |request, (name, value)| request.header(name, value));
            let mut response = match body {
                Some(body) => self.run(request.body(body)?, deadline),
                None => self.run(request.body(())?, deadline),
            }?;
            if method == Method::DELETE
                && response.headers().get(DELETE_MARKER).is_some_and(|it| it == "true")
            {
                self.has_marked_delete.store(true, Relaxed);
            }
            let date = response.headers().get(header::DATE).and_then(|date| date.to_str().ok());
            if let Some(date) = date.and_then(|date| httpdate::parse_http_date(date).ok()) {
                self.skew_seconds.store(seconds(date) - seconds(SystemTime::now()), Relaxed);
            }
            Ok((response.status(), response.body_mut().with_config().limit(MAX_OBJECT_BYTES).read_to_vec()?))
        };
        let assumed = self.skew_seconds.load(Relaxed);
        let (mut status, mut answer) = attempt(assumed).map_err(ureq::Error::into_io)?;
        let learnt = self.skew_seconds.load(Relaxed);
        if status.is_client_error() && (learnt - assumed).abs() > BACKDATING_SECONDS / 2 {
            (status, answer) = attempt(learnt).map_err(ureq::Error::into_io)?;
        }
        interpret(status, extra.iter().any(|(name, _)| name == header::RANGE), answer)
    }

    fn store(&self, key: &str, condition: Option<(HeaderName, String)>, bytes: &[u8]) -> io::Result<()> {
        let (mut action, mut extra) =
            (self.bucket.put_object(Some(&self.credentials), key), Vec::from_iter(condition));
        // A bucket with Object Lock takes no object without a checksum.
        if self.is_for_backups {
            let sum = BASE64_STANDARD.encode(Md5::digest(bytes));
            action.headers_mut().insert(CONTENT_MD5, sum.clone());
            extra.push((HeaderName::from_static(CONTENT_MD5), sum));
        }
        let stored = self.send(Method::PUT, action, &extra, Some(bytes), PACK_DEADLINE)?;
        stored.map(drop).ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn run(
        &self,
        request: Request<impl ureq::AsSendBody>,
        deadline: Duration,
    ) -> Result<ureq::http::Response<ureq::Body>, ureq::Error> {
        let deadline = Some(deadline).filter(|_| !self.is_for_backups);
        self.agent.run(self.agent.configure_request(request).timeout_global(deadline).build())
    }
}

impl hawser_content::Bucket for S3 {
    fn put(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        self.store(key, None, bytes)
    }

    fn put_new(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        match self.store(key, Some((header::IF_NONE_MATCH, "*".to_owned())), bytes) {
            Err(error) if error.kind() == ErrorKind::Unsupported => self.put(key, bytes),
            stored => stored,
        }
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        let action = self.bucket.get_object(Some(&self.credentials), key);
        let Some(range) = range else { return self.send(Method::GET, action, &[], None, PACK_DEADLINE) };
        let range = format!("bytes={}-{}", range.start, range.end - 1);
        self.patience.with(format!("get {key} {range}"), |deadline| {
            self.send(Method::GET, action, &[(header::RANGE, range)], None, deadline)
        })
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        listing::all(|token| {
            let request = format!("list {prefix} {token:?}");
            // The bucket itself, with these parameters, is `ListObjectsV2`.
            let mut action = self.bucket.get_object(Some(&self.credentials), "");
            action.query_mut().insert("list-type", "2");
            action.query_mut().insert("prefix", prefix);
            if let Some(token) = token {
                action.query_mut().insert("continuation-token", token);
            }
            let send = |deadline| self.send(Method::GET, action, &[], None, deadline);
            Ok(self.patience.with(request, send)?.unwrap_or_default())
        })
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        let action = self.bucket.delete_object(Some(&self.credentials), key);
        self.send(Method::DELETE, action, &[], None, PACK_DEADLINE).map(drop)
    }

    fn has_kept_deleted(&self) -> bool {
        self.has_marked_delete.load(Relaxed)
    }
}

impl fmt::Debug for S3 {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.bucket.base_url())
    }
}

fn parse(address: &str, region: String) -> Option<rusty_s3::Bucket> {
    let (server, name) = address.trim_end_matches('/').rsplit_once('/')?;
    rusty_s3::Bucket::new(server.parse().ok()?, UrlStyle::Path, name.to_owned(), region).ok()
}

/// The text of the first such element in a refusal, which may be cut short, or no XML at all.
fn element<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    Some(xml.split_once(&format!("<{name}>"))?.1.split_once('<')?.0)
}

fn seconds(time: SystemTime) -> i64 {
    Timestamp::try_from(time).unwrap_or_default().as_second()
}

/// Only the server's own word counts as a loss. A 404 from a proxy in front of it does not.
fn interpret(status: StatusCode, is_ranged: bool, body: Vec<u8>) -> io::Result<Option<Vec<u8>>> {
    if status.is_success() && is_ranged == (status == StatusCode::PARTIAL_CONTENT) {
        return Ok(Some(body));
    }
    let text = String::from_utf8_lossy(&body[..body.len().min(4096)]);
    let code = element(&text, "Code").unwrap_or_default();
    if matches!(code, "NoSuchKey" | "InvalidRange") {
        return Ok(None);
    }
    let is_full = status == StatusCode::INSUFFICIENT_STORAGE || text.to_lowercase().contains("quota");
    let kind = match status {
        StatusCode::NOT_IMPLEMENTED => ErrorKind::Unsupported,
        _ if is_full => ErrorKind::StorageFull,
        _ => ErrorKind::Other,
    };
    let reason = element(&text, "Message")
        .filter(|it| !it.is_empty())
        .map_or(String::new(), |it| format!(": {}", it.escape_debug()));
    Err(io::Error::new(kind, format!("the server answered {status} {code}{reason}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_names_a_server_and_a_bucket() {
        let base = |address| parse(address, String::new()).map(|bucket| bucket.base_url().to_string());
        assert_eq!(base("https://s3.lan:7480/hawser/").as_deref(), Some("https://s3.lan:7480/hawser/"));
        assert_eq!([base("https://s3.lan"), base("s3://hawser/x"), base("hawser")], [None, None, None]);
    }

    #[test]
    fn only_a_missing_object_is_a_loss() {
        let answer = |status: u16, is_ranged, body: &str| {
            interpret(status.try_into().unwrap(), is_ranged, body.into()).map_err(|error| error.kind())
        };
        assert_eq!(answer(206, true, "hull"), Ok(Some(b"hull".into())));
        assert_eq!(answer(404, true, "<Error><Code>NoSuchKey</Code></Error>"), Ok(None));
        assert_eq!(answer(404, true, "<Error><Code>NoSuchBucket</Code></Error>"), Err(ErrorKind::Other));
        assert_eq!(answer(404, false, "<html>Not found</html>"), Err(ErrorKind::Other));
        assert_eq!(answer(200, true, "the whole object, or a page"), Err(ErrorKind::Other));
        assert_eq!(answer(403, false, "<Code>QuotaExceeded</Code>"), Err(ErrorKind::StorageFull));
    }
}
