//! Writing a tar stream that an import reads back with nothing lost.

use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;

use hawser_model::{ACCESS_ACL, Attrs, Body, Name, Special, Time};
use tar::{Builder, EntryType, GnuExtSparseHeader, GnuSparseHeader, Header};

/// A tar stream is made of these, and ends with two that are all zeros.
pub const TAR_BLOCK_BYTES: usize = 512;

/// All that comes before the bytes of one thing. There is no header for a socket.
/// Of a file only the `stretches` follow, which must begin at whole blocks. The rest of it is zeros.
pub fn tar_header(
    path: &[Name],
    body: &Body,
    stretches: &[Range<u64>],
    mtime: Time,
    attrs: &Attrs,
) -> io::Result<Vec<u8>> {
    let mut header = Header::new_gnu();
    header.set_entry_type(match body {
        Body::Directory => EntryType::Directory,
        Body::File(_) => EntryType::Regular,
        Body::Symlink(_) => EntryType::Symlink,
        Body::Special(Special::Fifo) => EntryType::Fifo,
        Body::Special(Special::CharDevice(_)) => EntryType::Char,
        Body::Special(Special::BlockDevice(_)) => EntryType::Block,
        Body::Special(Special::Socket) => return Err(io::ErrorKind::Unsupported.into()),
    });
    if let &Body::Special(Special::CharDevice(number) | Special::BlockDevice(number)) = body {
        header.set_device_major(rustix::fs::major(number.into()))?;
        header.set_device_minor(rustix::fs::minor(number.into()))?;
    }
    let size = body.bytes_apart().map_or(0, |content| content.size);
    let stored = stretches.iter().map(|stretch| stretch.end - stretch.start).sum();
    header.set_size(stored);
    let rest_of_map = if stored < size { make_sparse(&mut header, stretches, size) } else { Vec::new() };
    header.set_mode(attrs.mode.into());
    header.set_uid(attrs.uid.into());
    header.set_gid(attrs.gid.into());
    header.set_mtime(mtime.parts().0.max(0) as u64);

    let mut records = record(b"mtime", format!("{}.{:09}", mtime.parts().0, mtime.parts().1).as_bytes());
    if let Body::Symlink(target) = body {
        records.extend(record(b"linkpath", target));
    }
    // The stored list may be from before a `chmod`.
    let mut xattrs = attrs.xattrs.clone();
    xattrs.remove(hawser_tree::LOG_OF_XATTR);
    xattrs.extend(attrs.acl().map(|list| (ACCESS_ACL.to_vec(), list.encode())));
    for (name, value) in xattrs.iter() {
        let escaped = name.iter().flat_map(|byte| match byte {
            b'=' => b"%3D".to_vec(),
            b'%' => b"%25".to_vec(),
            other => vec![*other],
        });
        records.extend(record(&b"SCHILY.xattr.".iter().copied().chain(escaped).collect::<Vec<_>>(), value));
    }
    let mut extended = Header::new_ustar();
    extended.set_entry_type(EntryType::XHeader);
    extended.set_size(records.len() as u64);
    extended.set_cksum();

    let (mut builder, path) =
        (Builder::new(Vec::new()), Vec::from_iter(path.iter().map(Name::as_bytes)).join(&b'/'));
    builder.append(&extended, &records[..])?;
    builder.append_data(&mut header, OsStr::from_bytes(&path), io::empty())?;
    Ok([std::mem::take(builder.get_mut()), rest_of_map].concat())
}

/// Uses GNU's own format, and returns the blocks of the map that follow the header.
fn make_sparse(header: &mut Header, stretches: &[Range<u64>], size: u64) -> Vec<u8> {
    let mut map = stretches.iter().cloned().chain(std::iter::once(size..size)).peekable();
    let mut fill = |slots: &mut [GnuSparseHeader]| {
        for (slot, stretch) in slots.iter_mut().zip(&mut map) {
            slot.set_offset(stretch.start);
            slot.set_length(stretch.end - stretch.start);
        }
        map.peek().is_some()
    };
    header.set_entry_type(EntryType::GNUSparse);
    let gnu = header.as_gnu_mut().expect("it was made as one");
    let (mut has_more, mut blocks) = (fill(&mut gnu.sparse), Vec::new());
    gnu.set_real_size(size);
    gnu.set_is_extended(has_more);
    while has_more {
        let mut block = GnuExtSparseHeader::new();
        has_more = fill(block.sparse_mut());
        block.set_is_extended(has_more);
        blocks.extend(block.as_bytes());
    }
    blocks
}

/// `LENGTH KEY=VALUE\n`, where the length counts its own digits. The tar library takes only keys that are text.
fn record(key: &[u8], value: &[u8]) -> Vec<u8> {
    let rest = key.len() + value.len() + 3;
    let length =
        (rest..).find(|length| rest + length.to_string().len() == *length).expect("some length fits");
    [format!("{length} ").as_bytes(), key, b"=", value, b"\n"].concat()
}
