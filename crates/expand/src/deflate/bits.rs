//! Bits in deflate's order: the lowest of each byte first.

pub struct Reader<'a> {
    bytes: &'a [u8],
    /// In bits. It may pass the end, after which all are zero.
    pub at: usize,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8], at: usize) -> Self {
        Self { bytes, at }
    }

    /// At least 56 bits.
    #[inline]
    pub fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.at / 8..).unwrap_or_default();
        let word = rest
            .first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|at| *rest.get(at).unwrap_or(&0)));
        u64::from_le_bytes(word) >> (self.at % 8)
    }

    #[inline]
    pub fn take(&mut self, count: u8) -> usize {
        let bits = self.peek() & ((1 << count) - 1);
        self.at += usize::from(count);
        bits as usize
    }

    /// Skips to the next whole byte first.
    pub fn take_bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        let start = self.at.div_ceil(8);
        self.at = 8 * (start + count);
        self.bytes.get(start..start + count)
    }

    pub fn is_past_end(&self) -> bool {
        self.at > 8 * self.bytes.len()
    }
}

#[derive(Default)]
pub struct Writer {
    bytes: Vec<u8>,
    pending: u64,
    count: u32,
}

impl Writer {
    /// At most 32 bits.
    #[inline]
    pub fn put(&mut self, bits: usize, count: u8) {
        self.pending |= (bits as u64) << self.count;
        self.count += u32::from(count);
        if self.count >= 32 {
            self.bytes.extend_from_slice(&(self.pending as u32).to_le_bytes());
            (self.pending, self.count) = (self.pending >> 32, self.count - 32);
        }
    }

    /// Pads to the next whole byte first.
    pub fn put_bytes(&mut self, bytes: &[u8]) {
        self.bytes.extend(&self.pending.to_le_bytes()[..self.count.div_ceil(8) as usize]);
        self.bytes.extend_from_slice(bytes);
        (self.pending, self.count) = (0, 0);
    }

    /// Without a last byte that is not full.
    pub fn into_whole_bytes(mut self) -> Vec<u8> {
        self.count &= !7;
        self.put_bytes(&[]);
        self.bytes
    }
}
