//! The records of extended headers, in the dialects of GNU tar, bsdtar and star.
//!
//! Invariant: a key is heeded, or is known to say nothing that the tree keeps, or is reported. `SCHILY.fflags=schg` is
//! none of the first two, so its file is listed as altered.

use std::collections::{BTreeMap, HashSet};
use std::io;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use hawser_model::{ACCESS_ACL, Acl, Attrs, DEFAULT_ACL, Time};
use tar::Header;

use crate::attributes::close_for_list;

/// In these lists, one that ends with a dot stands for all keys that begin with it.
const OF_ONE_ENTRY: &[&str] =
    &["path", "linkpath", "size", "GNU.sparse.", "GNU.dumpdir", "GNU.volume.filename"];
const OF_ATTRIBUTES: &[&str] = &[
    "uid",
    "gid",
    "mtime",
    "SCHILY.xattr.",
    "LIBARCHIVE.xattr.",
    "RHT.security.selinux",
    "SCHILY.acl.access",
    "SCHILY.acl.default",
];
const FOREIGN_LISTS: &[&str] = &["SCHILY.acl.ace", "MSWINDOWS.rawsd", "MSWINDOWS.sd"];
/// About the archive or the disk that it was made from, owners' names, and times other than that of modification.
const NOT_KEPT: &[&str] = &[
    "atime",
    "ctime",
    "uname",
    "gname",
    "comment",
    "charset",
    "hdrcharset",
    "GNU.volume.label",
    "LIBARCHIVE.creationtime",
    "LIBARCHIVE.symlinktype",
    "SCHILY.acl.type",
    "SCHILY.archtype",
    "SCHILY.release",
    "SCHILY.volhdr.",
    "SCHILY.dev",
    "SCHILY.devminorbits",
    "SCHILY.ino",
    "SCHILY.nlink",
    "SCHILY.dir",
    "SCHILY.dino",
    "SCHILY.filetype",
    "SCHILY.tarfiletype",
];
/// The entry's data is then not the file's bytes.
const OTHER_LAYOUTS: &[&str] = &["GNU.sparse.", "SUN.holesdata", "SCHILY.realsize", "SCHILY.offset"];

/// Keys and their values, in order. The last of one key counts.
#[derive(Clone, Default)]
pub(super) struct Records {
    all: Vec<(Vec<u8>, Vec<u8>)>,
    /// To bsdtar and to [`crate::tar_header`], `-2.25` is a quarter of a second after -2.
    adds_fractions: bool,
}

impl Records {
    /// Each is `LENGTH KEY=VALUE\n`.
    pub fn parse(header: &Header, mut bytes: &[u8]) -> io::Result<Self> {
        let mut all = Vec::new();
        while !bytes.is_empty() {
            let mut record = || {
                let space = bytes.iter().position(|&byte| byte == b' ')?;
                let record = bytes.split_off(..usize::try_from(decimal(&bytes[..space])?).ok()?)?;
                let pair = record.get(space + 1..)?.strip_suffix(b"\n")?;
                let equals = pair.iter().position(|&byte| byte == b'=')?;
                Some((pair[..equals].to_vec(), pair[equals + 1..].to_vec()))
            };
            all.push(record().ok_or_else(|| io::Error::other("an extended header is malformed"))?);
        }
        let name = header.path_bytes();
        let is_bsdtars = name.rsplit(|&byte| byte == b'/').nth(1) == Some(b"PaxHeader");
        Ok(Self { all, adds_fractions: is_bsdtars || name.is_empty() })
    }

    /// One of GNU's long names counts as the record that says the same, unless there is one.
    pub fn add_long_name(&mut self, key: &str, data: &[u8]) {
        self.all.insert(0, (key.into(), data.iter().copied().take_while(|&byte| byte != 0).collect()));
    }

    pub fn overridden_by(mut self, later: Self) -> Self {
        if !self.is_empty() {
            let keys = HashSet::<_>::from_iter(later.keys());
            self.all.retain(|(key, _)| !keys.contains(&key[..]));
        }
        self.all.extend(later.all);
        Self { all: self.all, ..later }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.all.iter().map(|record| size_of_val(record) + record.0.len() + record.1.len()).sum()
    }

    fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.all.iter().map(|(key, _)| &key[..])
    }

    /// An empty value takes an earlier one back.
    pub fn get(&self, key: &str) -> Option<&[u8]> {
        let (_, value) = self.all.iter().rfind(|(other, _)| other == key.as_bytes())?;
        (!value.is_empty()).then_some(value)
    }

    pub fn number(&self, key: &str) -> io::Result<Option<u64>> {
        self.get(key).map(|value| decimal(value).ok_or_else(|| malformed(key))).transpose()
    }

    /// Reads a time such as `1799058805.25`.
    pub fn mtime(&self) -> io::Result<Option<Time>> {
        let parse = |value| {
            let text = str::from_utf8(value).ok()?;
            let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
            let nanos = i128::from(decimal(format!("{fraction:0<9.9}").as_bytes())?);
            let sign = if whole.starts_with('-') && !self.adds_fractions { -1 } else { 1 };
            Some(Time(Time::from_parts(whole.parse().ok()?, 0).0 + sign * nanos))
        };
        self.get("mtime").map(|value| parse(value).ok_or_else(|| malformed("mtime"))).transpose()
    }

    pub fn is_about_one_entry(&self) -> bool {
        self.keys().any(|key| is_among(key, OF_ONE_ENTRY))
    }

    pub fn is_sparse(&self) -> bool {
        self.keys().any(|key| is_among(key, OTHER_LAYOUTS))
    }

    /// Offsets and lengths in turn. Format 0.0 has a record for each, and 0.1 one for all.
    pub fn sparse_map(&self) -> Option<Vec<u64>> {
        let keys = ["GNU.sparse.offset", "GNU.sparse.numbytes", "GNU.sparse.map"];
        let parts = self.all.iter().filter(|(key, _)| is_among(key, &keys));
        parts.flat_map(|(_, value)| value.split(|&byte| byte == b',')).map(decimal).collect()
    }

    /// Gives `attrs` the extended attributes and access lists. Returns what could not be carried over.
    pub fn describe(&self, attrs: &mut Attrs) -> io::Result<Vec<String>> {
        attrs.xattrs.extend(self.xattrs()?);
        for (key, xattr) in [("SCHILY.acl.access", ACCESS_ACL), ("SCHILY.acl.default", DEFAULT_ACL)] {
            let Some(text) = self.get(key).map(String::from_utf8_lossy) else { continue };
            // A list without a mask says no more than the mode.
            let is_only_mode = xattr == ACCESS_ACL && text.split_terminator([',', '\n']).count() <= 3;
            if !is_only_mode && !attrs.xattrs.contains_key(xattr) {
                let unreadable =
                    "it has an access control list that cannot be read; give tar --xattrs in place of --acls";
                let list = Acl::from_text(&text).ok_or_else(|| io::Error::other(unreadable))?;
                // bsdtar puts the group's own rights where a mode has the list's mask.
                if xattr == ACCESS_ACL {
                    attrs.mode = attrs.mode & !0o070 | list.mode() & 0o070;
                }
                attrs.xattrs.insert(xattr.to_vec(), list.encode());
            }
        }
        let lists = FOREIGN_LISTS.iter().filter(|key| self.get(key).is_some());
        let mut losses = Vec::from_iter(lists.map(|key| close_for_list(attrs, key)));
        let known = [OF_ONE_ENTRY, OF_ATTRIBUTES, FOREIGN_LISTS, NOT_KEPT];
        let unknown = self.keys().filter(|key| !known.iter().any(|keys| is_among(key, keys)));
        losses.extend(
            unknown.map(|key| format!("the tree has no place for its {}", String::from_utf8_lossy(key))),
        );
        Ok(losses)
    }

    /// By their real names. bsdtar writes each in two ways, and escapes more in the names than GNU tar does.
    fn xattrs(&self) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let under = |prefix: &str| -> BTreeMap<_, _> {
            self.all
                .iter()
                .filter_map(|(key, value)| Some((key.strip_prefix(prefix.as_bytes())?, value)))
                .collect()
        };
        let label =
            self.get("RHT.security.selinux").map(|it| (b"security.selinux".to_vec(), [it, b"\0"].concat()));
        let (mut xattrs, encoded) = (Vec::from_iter(label), under("LIBARCHIVE.xattr."));
        let plain = under("SCHILY.xattr.").into_iter().filter(|(name, _)| !encoded.contains_key(name));
        xattrs.extend(plain.map(|(name, value)| (unescape(name), value.clone())));
        for (name, value) in encoded {
            let value = STANDARD_NO_PAD.decode(String::from_utf8_lossy(value).trim_end_matches('='));
            xattrs.push((
                percent_encoding::percent_decode(name).collect(),
                value.map_err(|_| malformed("attribute"))?,
            ));
        }
        Ok(xattrs)
    }
}

fn is_among(key: &[u8], keys: &[&str]) -> bool {
    keys.iter().any(|it| key == it.as_bytes() || it.ends_with('.') && key.starts_with(it.as_bytes()))
}

fn malformed(what: &str) -> io::Error {
    io::Error::other(format!("the {what} in an extended header is malformed"))
}

pub(super) fn decimal(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits).ok()?.parse().ok()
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
