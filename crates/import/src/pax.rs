//! The extended header of a tar entry.
//!
//! The tar library cuts one at each newline, though a record says how long it is. The attributes that
//! Samba keeps on every file are binary, and often hold one.

use std::io;

use hawser_model::{ACCESS_ACL, DEFAULT_ACL};
use tar::{EntryType, Header};

const BLOCK_BYTES: usize = 512;

/// Keys and their values, in order.
#[derive(Default)]
pub(crate) struct Records<'a>(Vec<(&'a [u8], &'a [u8])>);

impl<'a> Records<'a> {
    /// Finds them in all that came between the previous entry's data and this one's.
    pub fn find(between: &'a [u8]) -> io::Result<Self> {
        let mut blocks = &between[between.len() % BLOCK_BYTES..];
        while let Some((header, rest)) = blocks.split_at_checked(BLOCK_BYTES) {
            let header = Header::from_byte_slice(header);
            let size = || Ok::<_, io::Error>(header.entry_size()?.min(rest.len() as u64) as usize);
            match header.entry_type() {
                EntryType::XHeader => {
                    let malformed = || io::Error::other("an extended header is malformed");
                    return Self::parse(&rest[..size()?]).ok_or_else(malformed);
                }
                EntryType::GNULongName | EntryType::GNULongLink => {
                    blocks = &rest[size()?.next_multiple_of(BLOCK_BYTES)..];
                }
                _ => break,
            }
        }
        Ok(Self::default())
    }

    /// Each is `LENGTH KEY=VALUE\n`.
    fn parse(mut bytes: &'a [u8]) -> Option<Self> {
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

    pub fn number(&self, key: &str) -> Option<u64> {
        self.text(key)?.parse().ok()
    }

    pub fn is_sparse(&self) -> bool {
        self.0.iter().any(|(key, _)| key.starts_with(b"GNU.sparse."))
    }

    /// Whether it has an access control list only as text, which names users as another machine knew them.
    pub fn has_list_only_as_text(&self) -> bool {
        let lacks = |xattr: &[u8]| self.xattrs().all(|(name, _)| name != xattr);
        // A list without a mask says no more than the mode.
        self.text("SCHILY.acl.access").is_some_and(|list| list.contains("mask:")) && lacks(ACCESS_ACL)
            || self.text("SCHILY.acl.default").is_some_and(|list| !list.is_empty()) && lacks(DEFAULT_ACL)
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
