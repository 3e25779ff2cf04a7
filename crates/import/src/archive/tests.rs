use std::io::Write;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tar::{Builder, Header};

use super::*;

fn archive(records: &[(&str, &str)], data: &[u8]) -> Vec<u8> {
    let (mut builder, mut header) = (Builder::new(Vec::new()), Header::new_ustar());
    builder.append_pax_extensions(records.iter().map(|(key, value)| (*key, value.as_bytes()))).unwrap();
    header.set_size(data.len() as u64);
    header.set_mode(0o644);
    header.set_uid(1);
    header.set_gid(1);
    builder.append_data(&mut header, "file", data).unwrap();
    builder.into_inner().unwrap()
}

/// The start of each file, and what it has lost.
fn unpack(archive: &[u8]) -> io::Result<Vec<(Vec<u8>, Vec<String>)>> {
    let (mut blocks, mut files) = (Blocks::new(compression::unpacked(archive)?), Vec::new());
    while let Some(entry) = blocks.next()? {
        let (mut found, mut bytes) = (describe(Path::new(""), &entry)?, Vec::new());
        found
            .losses
            .extend(crate::attributes::adapt(&mut found.attrs, &Body::Directory).map_err(io::Error::other)?);
        assert!(found.attrs.is_valid());
        let file = Filled::new(&entry, &mut blocks)?;
        assert_eq!(file.size.min(4096), file.take(4096).read_to_end(&mut bytes)? as u64);
        io::copy(&mut blocks, &mut io::sink())?;
        files.push((bytes, found.losses));
    }
    io::copy(&mut blocks.into_rest(), &mut io::sink()).map(|_| files)
}

#[test]
fn a_sparse_map_must_account_for_all_the_data() {
    let with = |map| unpack(&archive(&[("GNU.sparse.size", "6"), ("GNU.sparse.map", map)], b"abc"));
    assert_eq!(with("1,2,4,1").unwrap()[0].0, b"\0ab\0c\0");
    for map in ["1,2", "1,2,2,1", "4,1,1,2", "4,3", "1,2,4", "18446744073709551615,3", "1,4"] {
        assert!(with(map).is_err(), "{map}");
    }
}

#[test]
fn a_record_that_is_not_known_is_reported() {
    let files = unpack(&archive(&[("atime", "1"), ("SCHILY.fflags", "schg")], b"")).unwrap();
    assert_eq!(files[0].1, ["the tree has no place for its SCHILY.fflags"]);
}

#[test]
fn damage_gives_an_error_or_a_valid_file_and_compression_lets_none_pass() {
    let mut lines = b"2\n1\n2\n4\n1\n".to_vec();
    lines.resize(BLOCK_BYTES, 0);
    let records = [
        ("GNU.sparse.major", "1"),
        ("GNU.sparse.minor", "0"),
        ("GNU.sparse.realsize", "6"),
        ("mtime", "-12.5"),
        ("LIBARCHIVE.xattr.user.a%20b", "eA"),
        ("SCHILY.xattr.system.nfs4_acl", "\0\0\0\x01\0\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x06OWNER@\0\0"),
        ("SCHILY.acl.access", "user::rw-,group::r--,other::r--,user:kari:rw-:7001,mask::rw-"),
    ];
    let plain = archive(&records, &[&lines[..], b"abc"].concat());
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    gzip.write_all(&plain).unwrap();
    let (gzip, sound, mut rng) = (gzip.finish().unwrap(), unpack(&plain).unwrap(), StdRng::seed_from_u64(1));
    assert_eq!(sound[0].0, b"\0ab\0c\0");
    let mut damaged = |archive: &[u8]| {
        let mut bytes = archive.to_vec();
        for _ in 0..rng.random_range(1..4) {
            let likely = b"0199\n ,:=%-.\0\xff"[rng.random_range(..14usize)];
            bytes[rng.random_range(..archive.len())] = if rng.random() { likely } else { rng.random() };
        }
        unpack(&bytes)
    };
    for _ in 0..5000 {
        assert!(damaged(&plain).ok().is_none_or(|files| files.len() == 1));
        assert!(damaged(&gzip).ok().is_none_or(|files| files == sound));
    }
}
