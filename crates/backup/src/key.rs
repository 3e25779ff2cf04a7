//! The key of an encrypted backup. It is an [age](https://age-encryption.org) identity, and each object is an age file.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, Read, Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use age::secrecy::ExposeSecret;
use age::{Identity, Recipient, pq, x25519};

use crate::{Error, Result, at};

const MAX_FILE_BYTES: u64 = 1 << 16;
/// How every kind of key begins. No message may repeat one.
const SECRET: &str = "AGE-SECRET-KEY-";

/// Encrypts and decrypts a backup.
pub struct Key {
    identity: Box<dyn Identity + Send + Sync>,
    recipient: Box<dyn Recipient + Send + Sync>,
    /// Tells keys apart. The public half is not given away, since it would let anybody forge a backup.
    pub(crate) fingerprint: String,
}

impl Key {
    /// Makes one in a new file.
    pub fn generate(path: &Path) -> Result<()> {
        let write = || {
            let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
            writeln!(file, "{}", pq::Identity::generate().to_string().expose_secret())?;
            file.sync_all()
        };
        write().map_err(at(path))
    }

    /// The first one in a file.
    pub fn read(path: &Path) -> Result<Self> {
        if path.to_string_lossy().to_uppercase().contains(SECRET) {
            return Err(Error::Refused(
                "--key or HAWSER_BACKUP_KEY has the key itself\nhint: put it in a file, and name that".into(),
            ));
        }
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut bytes))
            .map_err(at(path))?;
        // Notepad and PowerShell begin a file with a mark that names its encoding.
        let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
        text.lines().find_map(|line| Self::parse(line.trim())).ok_or_else(|| {
            Error::Refused(format!(
                "{} has no line with a key, AGE-SECRET-KEY-1…\nhint: `hawser backup new-key` makes one",
                path.display()
            ))
        })
    }

    fn parse(line: &str) -> Option<Self> {
        let classic = || line.parse().ok().map(|it: x25519::Identity| Self::new(it.to_public(), it));
        line.parse().ok().map(|it: pq::Identity| Self::new(it.to_public(), it)).or_else(classic)
    }

    fn new(
        recipient: impl Recipient + ToString + Send + Sync + 'static,
        identity: impl Identity + Send + Sync + 'static,
    ) -> Self {
        let hash =
            blake3::Hash::from(blake3::derive_key("hawser backup key", recipient.to_string().as_bytes()));
        Self {
            identity: Box::new(identity),
            recipient: Box::new(recipient),
            fingerprint: hash.to_hex()[..16].to_owned(),
        }
    }

    pub(crate) fn seal(&self, plain: &[u8]) -> io::Result<Vec<u8>> {
        let recipient: &dyn Recipient = &*self.recipient;
        let encryptor = age::Encryptor::with_recipients([recipient].into_iter()).map_err(io::Error::other)?;
        let mut sealed = encryptor.wrap_output(Vec::new())?;
        sealed.write_all(plain)?;
        sealed.finish()
    }

    /// What has been altered fails with [`ErrorKind::InvalidData`], here or when it is read.
    pub(crate) fn open<R: Read + Seek>(&self, sealed: R) -> io::Result<impl Read + Seek + use<R>> {
        let identity: &dyn Identity = &*self.identity;
        let opened = age::Decryptor::new(sealed).and_then(|it| it.decrypt([identity].into_iter()));
        opened.map_err(|error| match error {
            age::DecryptError::Io(error) => error,
            _ => ErrorKind::InvalidData.into(),
        })
    }
}
