//! What an entry says about other things than itself: a Mac's `._NAME`, and the list of names in an incremental archive.

use std::ffi::OsStr;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use crate::Error;
use crate::packer::{MAX_PATH_BYTES, Packer};

pub(super) const MAC_LIST: &str = "com.apple.acl.text";
const APPLE_DOUBLE_MAGIC: [u8; 4] = [0, 5, 0x16, 7];
/// An AppleDouble file has the names of all its attributes within so much of its start.
const APPLE_DOUBLE_HEAD_BYTES: u64 = 128 << 10;

/// If the file at `path` holds another's access list, the other's path. With it is what had to be read of `data`.
pub(super) fn mac_list_in(path: &Path, data: impl Read) -> io::Result<(Option<PathBuf>, Vec<u8>)> {
    let mut head = Vec::new();
    let Some(other) = path.file_name().and_then(|name| name.as_bytes().strip_prefix(b"._")) else {
        return Ok((None, head));
    };
    data.take(APPLE_DOUBLE_HEAD_BYTES).read_to_end(&mut head)?;
    let has_list = head.starts_with(&APPLE_DOUBLE_MAGIC)
        && head.windows(MAC_LIST.len()).any(|it| it == MAC_LIST.as_bytes());
    Ok((has_list.then(|| path.with_file_name(OsStr::from_bytes(other))), head))
}

/// Heeds GNU's list of what `directory` has. Each item is a letter and a name, and ends with a zero.
pub(super) fn read_names(directory: &Path, list: impl Read, packer: &mut Packer) -> Result<(), Error> {
    let (mut list, mut item) = (BufReader::new(list), Vec::new());
    while (&mut list).take(2 * MAX_PATH_BYTES as u64).read_until(0, &mut item)? > 0 {
        match &item[..] {
            [b'N', name @ .., 0] => packer.expect(&directory.join(OsStr::from_bytes(name)))?,
            [b'R', from @ .., 0] if !from.is_empty() => {
                packer.note_rename(Path::new(OsStr::from_bytes(from)))?
            }
            _ => {}
        }
        item.clear();
    }
    Ok(())
}
