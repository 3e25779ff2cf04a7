//! What comes before a tar entry's own header: an extended header, or GNU's long names.
//!
//! The tar library cuts an extended header at each newline, though a record says how long it is. So it loses the binary
//! attributes that Samba keeps on every file, and finds a path in any attribute that a user has made to look like one.
//! Nothing that it takes from such a header may be used.

use std::io;

use hawser_model::{ACCESS_ACL, DEFAULT_ACL};
use tar::{EntryType, Header};

const BLOCK_BYTES: usize = 512;

/// Keys and their values, in order. The last of one key counts.
#[derive(Default)]
pub(crate) struct Records<'a>(Vec<(&'a [u8], &'a [u8])>);

impl<'a> Records<'a> {
    /// Finds them in all that came between the previous entry's data and this one's.
    /// A long name becomes the record that says the same.
    pub fn find(between: &'a [u8]) -> io::Result<Self> {
        let (mut blocks, mut records) = (&between[between.len() % BLOCK_BYTES..], Vec::new());
        while let Some((header, rest)) = blocks.split_at_checked(BLOCK_BYTES) {
            let header = Header::from_byte_slice(header);
            let key: Option<&[u8]> = match header.entry_type() {
                EntryType::XHeader => None,
                EntryType::GNULongName => Some(b"path"),
                EntryType::GNULongLink => Some(b"linkpath"),
                _ => break,
            };
            let data = &rest[..header.entry_size()?.min(rest.len() as u64) as usize];
            match key {
                Some(key) => records.insert(0, (key, data.split(|&byte| byte == 0).next().unwrap_or(data))),
                None => records.extend(Self::parse(data)?.0),
            }
            blocks = &rest[data.len().next_multiple_of(BLOCK_BYTES)..];
        }
        Ok(Self(records))
    }

    pub fn parse(bytes: &'a [u8]) -> io::Result<Self> {
        Self::split(bytes).ok_or_else(|| io::Error::other("an extended header is malformed"))
    }

    /// Each is `LENGTH KEY=VALUE\n`.
    fn split(mut bytes: &'a [u8]) -> Option<Self> {
        let mut records = Vec::new();
        while !bytes.is_empty() {
            let space = bytes.iter().position(|&byte| byte == b' ')?;
            let (record, rest) =
                bytes.split_at_checked(str::from_utf8(&bytes[..space]).ok()?.parse().ok()?)?;
            let pair = record.get(space + 1..)?.strip_suffix(b"\n")?;
            let equals = pair.iter().position(|&byte| byte == b'=')?;
            records.push((&pair[..equals], &pair[equals + 1..]));
            bytes = rest;
        }
        Some(Self(records))
    }

    pub fn get(&self, key: &str) -> Option<&'a [u8]> {
        self.0.iter().rfind(|(other, _)| *other == key.as_bytes()).map(|(_, value)| *value)
    }

    pub fn text(&self, key: &str) -> Option<&'a str> {
        str::from_utf8(self.get(key)?).ok()
    }

    pub fn number(&self, key: &str) -> io::Result<Option<u64>> {
        let malformed = || io::Error::other(format!("the {key} in an extended header is not a number"));
        self.get(key).map(|_| self.text(key).and_then(|it| it.parse().ok()).ok_or_else(malformed)).transpose()
    }

    /// Whether they say anything that an import would have to heed.
    pub fn describe_files(&self) -> bool {
        let keys = ["path", "linkpath", "size", "uid", "gid", "mtime", "SCHILY.", "GNU.sparse."];
        self.0.iter().any(|(key, _)| keys.iter().any(|start| key.starts_with(start.as_bytes())))
    }

    pub fn is_sparse(&self) -> bool {
        self.0.iter().any(|(key, _)| key.starts_with(b"GNU.sparse."))
    }

    /// Whether it has an access control list only as text, which names users as another machine knew them.
    pub fn has_list_only_as_text(&self) -> bool {
        let lacks = |xattr: &[u8]| self.xattrs().all(|(name, _)| name != xattr);
        // A list without a mask says no more than the mode.
        let list = |key| String::from_utf8_lossy(self.get(key).unwrap_or_default());
        list("SCHILY.acl.access").contains("mask:") && lacks(ACCESS_ACL)
            || !list("SCHILY.acl.default").is_empty() && lacks(DEFAULT_ACL)
            || !list("SCHILY.acl.ace").is_empty()
    }

    /// The extended attributes, by their real names.
    pub fn xattrs(&self) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        self.0
            .iter()
            .filter_map(|(key, value)| Some((unescape(key.strip_prefix(b"SCHILY.xattr.")?), value.to_vec())))
    }
}

fn unescape(mut key: &[u8]) -> Vec<u8> {
    let mut name = Vec::new();
    loop {
        let (byte, rest) = match key {
            [] => return name,
            [b'%', b'3', b'D', rest @ ..] => (b'=', rest),
            [b'%', b'2', b'5', rest @ ..] => (b'%', rest),
            [byte, rest @ ..] => (*byte, rest),
        };
        name.push(byte);
        key = rest;
    }
}
