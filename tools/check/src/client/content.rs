//! Content that says which version it is, and proves that it is whole.

use std::io::{Read, Write};
use std::ops::Range;

use rand::Rng;

use crate::history::{Seen, Version};

/// The version and a checksum, each as 16 digits and a separator.
const HEADER: usize = 34;

/// How a gzip file begins that has a name, which is where a packed content has its header.
const GZIP: [u8; 10] = [0x1f, 0x8b, 8, 8, 0, 0, 0, 0, 0, 3];

/// One version's bytes.
pub struct Content {
    pub version: Version,
    pub bytes: Vec<u8>,
    /// Where it differs from the content that it was made from. The header comes first.
    pub changed: Vec<Range<usize>>,
}

impl Content {
    /// New content of about `len` bytes: either text or noise.
    pub fn fresh(rng: &mut impl Rng, len: usize) -> Self {
        let mut bytes = vec![0; HEADER + rng.random_range(len / 2..=len)];
        rng.fill(&mut bytes[..]);
        if len < 100_000 && rng.random() {
            bytes.iter_mut().for_each(|byte| *byte = b"hull 41\n"[usize::from(*byte % 8)]);
        }
        let all = HEADER..bytes.len();
        Self::seal(bytes, vec![all])
    }

    /// Half of the time, one of about its size that is compressed inside, as drawings are.
    pub fn perhaps_packed(self) -> Self {
        if self.bytes.last().is_some_and(|byte| byte % 2 == 0) {
            return self;
        }
        Self::pack(self.bytes.iter().flat_map(|byte| [b'a' + byte / 16, b'a' + byte % 16]).collect(), 0)
    }

    /// It is no shorter than `least`, so that it can be written over the one before.
    fn pack(mut text: Vec<u8>, least: usize) -> Self {
        let mut packer = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
        let packed = packer.write_all(&text).and_then(|()| packer.finish()).expect("a vector takes all");
        let Self { version, bytes, .. } =
            Self::seal([&[0; HEADER + 1], &packed[GZIP.len()..]].concat(), Vec::new());
        let (bytes, body) = ([&GZIP, bytes.as_slice()].concat(), GZIP.len() + HEADER);
        if bytes.len() < least {
            text.extend(rand::random::<[u8; 32]>());
            return Self::pack(text, least);
        }
        Self { version, changed: vec![0..body, body..bytes.len()], bytes }
    }

    /// A few ranges of `old` overwritten, and a few bytes added. If it is packed, that is done inside.
    pub fn edited(rng: &mut impl Rng, old: &[u8]) -> Self {
        let mut text = Vec::new();
        if old.starts_with(&GZIP) && flate2::read::GzDecoder::new(old).read_to_end(&mut text).is_ok() {
            return Self::pack(Self::edited(rng, &text).bytes, old.len());
        }
        let mut bytes = old.to_vec();
        bytes.resize(old.len().max(HEADER) + rng.random_range(1..40), b'+');
        let added = old.len()..bytes.len();
        let mut changed = vec![added];
        for _ in 0..3 {
            let start = rng.random_range(HEADER..bytes.len());
            let range = start..bytes.len().min(start + 60);
            rng.fill(&mut bytes[range.clone()]);
            changed.push(range);
        }
        Self::seal(bytes, changed)
    }

    fn seal(mut bytes: Vec<u8>, mut changed: Vec<Range<usize>>) -> Self {
        // Not from the seed, so that a client that is started again repeats no version.
        let version = Version(rand::random::<u64>() >> 16);
        let header = header(version, &bytes[HEADER..]);
        bytes[..HEADER].copy_from_slice(header.as_bytes());
        changed.insert(0, 0..HEADER);
        Self { version, bytes, changed }
    }
}

fn header(version: Version, body: &[u8]) -> String {
    let sum = blake3::Hasher::new().update(&version.0.to_le_bytes()).update(body).finalize();
    format!("{:016} {:.16}\n", version.0, sum.to_hex())
}

/// What these bytes are.
pub fn recognise(bytes: &[u8]) -> Seen {
    let bytes = bytes.strip_prefix(&GZIP).filter(|rest| !rest.is_empty()).unwrap_or(bytes);
    let version = bytes.get(..16).and_then(|digits| str::from_utf8(digits).ok()?.parse().ok()).map(Version);
    match (version, bytes.split_at_checked(HEADER)) {
        _ if bytes.is_empty() => Seen::Empty,
        (Some(version), Some((head, body))) if head == header(version, body).as_bytes() => {
            Seen::Whole(version)
        }
        _ => Seen::Torn(version),
    }
}

/// An item of a collection, as a line.
pub fn line(item: u64) -> String {
    format!("{item:012}\n")
}

/// The items in lines.
pub fn items(bytes: &[u8]) -> Vec<Option<u64>> {
    let item = |text: &[u8]| {
        let item = str::from_utf8(text).ok()?.trim_end().parse().ok()?;
        (text.len() == line(0).len()).then_some(item)
    };
    bytes.split_inclusive(|&byte| byte == b'\n').map(item).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_content_is_recognised() {
        let old = Content::fresh(&mut rand::rng(), 5000);
        let new = Content::edited(&mut rand::rng(), &old.bytes);
        assert_eq!(recognise(&old.bytes), Seen::Whole(old.version));
        assert_eq!(recognise(&old.bytes[..2000]), Seen::Torn(Some(old.version)));
        assert_eq!(recognise(&[0; 100]), Seen::Torn(None));

        let mut patched = old.bytes.clone();
        patched.resize(new.bytes.len(), 0);
        patched[..HEADER].copy_from_slice(&new.bytes[..HEADER]);
        assert_eq!(recognise(&patched), Seen::Torn(Some(new.version)));
        new.changed
            .iter()
            .for_each(|range| patched[range.clone()].copy_from_slice(&new.bytes[range.clone()]));
        assert_eq!(recognise(&patched), Seen::Whole(new.version));
    }

    #[test]
    fn packed_content_stays_packed_and_is_whole_only_with_every_byte() {
        let old = Content::pack(b"hull 41\n".repeat(900), 500);
        let mut new = Content::edited(&mut rand::rng(), &old.bytes);
        assert!(new.bytes.starts_with(&GZIP) && new.bytes.len() >= old.bytes.len());
        assert_eq!(recognise(&new.bytes), Seen::Whole(new.version));
        new.bytes[100] ^= 1;
        assert_eq!(recognise(&new.bytes), Seen::Torn(Some(new.version)));
    }

    #[test]
    fn a_broken_line_is_no_item() {
        assert_eq!(items(format!("{}12{}", line(7), line(8)).as_bytes()), [Some(7), None]);
    }
}
