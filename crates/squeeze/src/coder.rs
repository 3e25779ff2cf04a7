//! A binary arithmetic coder. Writing and reading have one interface, so that each model is written once.

/// Chances are of a one, in 65,536ths.
pub trait Coder {
    /// Writes `bit` and returns it, or ignores it and returns the one that is read.
    fn bit(&mut self, bit: bool, chance: u16) -> bool;
}

/// The codes that are still possible, with both ends.
struct Interval {
    low: u32,
    high: u32,
}

impl Interval {
    const ALL: Self = Self { low: 0, high: u32::MAX };

    /// The last code for a one.
    #[inline]
    fn middle(&self, chance: u16) -> u32 {
        self.low + ((u64::from(self.high - self.low) * u64::from(chance)) >> 16) as u32
    }

    /// Hands over each leading byte that `bit` settles.
    #[inline]
    fn narrow(&mut self, bit: bool, middle: u32, mut settle: impl FnMut(u8)) {
        (self.low, self.high) = if bit { (self.low, middle) } else { (middle + 1, self.high) };
        while (self.low ^ self.high) >> 24 == 0 {
            settle((self.low >> 24) as u8);
            (self.low, self.high) = (self.low << 8, self.high << 8 | 0xff);
        }
    }
}

pub struct Writer {
    interval: Interval,
    bytes: Vec<u8>,
}

impl Writer {
    pub fn new() -> Self {
        Self { interval: Interval::ALL, bytes: Vec::new() }
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend(self.interval.low.to_be_bytes());
        self.bytes
    }
}

impl Coder for Writer {
    #[inline]
    fn bit(&mut self, bit: bool, chance: u16) -> bool {
        self.interval.narrow(bit, self.interval.middle(chance), |byte| self.bytes.push(byte));
        bit
    }
}

pub struct Reader<'a> {
    interval: Interval,
    code: u32,
    rest: std::slice::Iter<'a, u8>,
    /// It has read past the end, as it never does with what a writer wrote.
    pub has_run_out: bool,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Option<Self> {
        let (code, rest) = bytes.split_first_chunk()?;
        Some(Self {
            interval: Interval::ALL,
            code: u32::from_be_bytes(*code),
            rest: rest.iter(),
            has_run_out: false,
        })
    }
}

impl Coder for Reader<'_> {
    #[inline]
    fn bit(&mut self, _: bool, chance: u16) -> bool {
        let middle = self.interval.middle(chance);
        let bit = self.code <= middle;
        self.interval.narrow(bit, middle, |_| {
            let next = self.rest.next();
            self.has_run_out |= next.is_none();
            self.code = self.code << 8 | u32::from(*next.unwrap_or(&0));
        });
        bit
    }
}

/// Learns which numbers are usual: how many bits they have, and the first of those.
pub struct Numbers {
    widths: [u16; 64],
    tops: [[u16; 256]; 33],
}

impl Numbers {
    pub fn new() -> Self {
        Self { widths: [1 << 15; 64], tops: [[1 << 15; 256]; 33] }
    }

    pub fn code(&mut self, coder: &mut impl Coder, number: usize) -> usize {
        let width =
            symbol(coder, &mut self.widths, 6, (usize::BITS - number.leading_zeros()) as usize).min(32);
        let Some(below) = width.checked_sub(1) else { return 0 };
        let (learnt, plain) = (below.min(8), below.saturating_sub(8));
        let top = 1 << learnt | symbol(coder, &mut self.tops[width], learnt, number >> plain);
        (0..plain)
            .rev()
            .fold(top, |top, place| top << 1 | usize::from(coder.bit(number >> place & 1 == 1, 1 << 15)))
    }
}

/// Codes the lowest `bits` of `value`, each with a chance that is learnt for those before it.
pub fn symbol(coder: &mut impl Coder, chances: &mut [u16], bits: usize, value: usize) -> usize {
    let step = |node: usize, place: usize| {
        let bit = coder.bit(value >> place & 1 == 1, chances[node]);
        learn(&mut chances[node], bit);
        node << 1 | usize::from(bit)
    };
    (0..bits).rev().fold(1, step) - (1 << bits)
}

/// The lowest bits of a chance count how often it has been used, and so how slowly it moves.
#[inline]
pub fn learn(chance: &mut u16, bit: bool) {
    const SHARES: [i32; 8] = [170, 102, 73, 56, 42, 31, 22, 14];
    let (now, uses) = (i32::from(*chance & !7), *chance & 7);
    let goal = if bit { 0xffff } else { 0x0040 };
    *chance = (now + (((goal - now) * SHARES[usize::from(uses)]) >> 8)) as u16 & !7 | (uses + 1).min(7);
}
