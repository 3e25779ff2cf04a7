//! Writing a tar stream that an import reads back with nothing lost.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;

use hawser_model::{ACCESS_ACL, Attrs, Body, Name, Special, Time};
use tar::{Builder, EntryType, Header};

/// A tar stream is made of these, and ends with two that are all zeros.
pub const TAR_BLOCK_BYTES: usize = 512;

/// All that comes before the bytes of one thing. There is no header for a socket.
pub fn tar_header(path: &[Name], body: &Body, mtime: Time, attrs: &Attrs) -> io::Result<Vec<u8>> {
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
    header.set_size(body.bytes_apart().map_or(0, |content| content.size));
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
    Ok(std::mem::take(builder.get_mut()))
}

/// `LENGTH KEY=VALUE\n`, where the length counts its own digits. The tar library takes only keys that are text.
fn record(key: &[u8], value: &[u8]) -> Vec<u8> {
    let rest = key.len() + value.len() + 3;
    let length =
        (rest..).find(|length| rest + length.to_string().len() == *length).expect("some length fits");
    [format!("{length} ").as_bytes(), key, b"=", value, b"\n"].concat()
}
