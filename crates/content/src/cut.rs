//! Where chunks and lists end. Changing anything here changes the id of every large file.

use fastcdc::v2020::FastCDC;

use crate::BlobId;

/// Only a file's last chunk is shorter.
pub const MIN_CHUNK_BYTES: usize = 16 << 10;
const AVERAGE_CHUNK_BYTES: usize = 64 << 10;
pub const MAX_CHUNK_BYTES: usize = 256 << 10;

/// How many bytes past a cut can decide it: FastCDC hashes the first byte of the next chunk, and
/// takes bytes in pairs. An old cut is still a cut only if these are unchanged too.
pub const LOOKAHEAD_BYTES: u64 = 2;

/// Makes each level smaller than the one below, whatever the hashes are.
pub const MIN_CHILDREN: usize = 4;
const AVERAGE_CHILDREN: u8 = 64;
pub const MAX_CHILDREN: usize = 256;

/// The length of the first chunk of `bytes`, if nothing that may follow them could change it.
pub fn chunk_end(bytes: &[u8]) -> Option<usize> {
    let chunker = FastCDC::new(bytes, MIN_CHUNK_BYTES, AVERAGE_CHUNK_BYTES, MAX_CHUNK_BYTES);
    let (_, end) = chunker.cut(0, bytes.len());
    (end < bytes.len() || end == MAX_CHUNK_BYTES).then_some(end)
}

/// Whether a list that has `children` so far, `last` among them, ends there.
pub fn list_ends(children: usize, last: BlobId) -> bool {
    children >= MAX_CHILDREN || (children >= MIN_CHILDREN && last.0[31].is_multiple_of(AVERAGE_CHILDREN))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Holes are made of ready-made subtrees, which is right only if the chunker agrees.
    #[test]
    fn zeros_are_cut_only_at_the_longest_length() {
        assert_eq!(chunk_end(&vec![0; MAX_CHUNK_BYTES - 1]), None);
        assert_eq!(chunk_end(&vec![0; 2 * MAX_CHUNK_BYTES]), Some(MAX_CHUNK_BYTES));
    }

    #[test]
    fn a_cut_depends_on_nothing_beyond_the_lookahead() {
        let mut bytes = vec![0; 8 << 20];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let mut rest = bytes.as_slice();
        while let Some(end) = chunk_end(rest) {
            assert_eq!(chunk_end(&rest[..end + LOOKAHEAD_BYTES as usize]), Some(end));
            rest = &rest[end..];
        }
    }
}
