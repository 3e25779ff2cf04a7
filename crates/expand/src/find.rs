//! Says where a stream may start. It only guesses: unpacking decides.

/// Whether a file that starts so is likely to hold streams.
pub fn is_known(head: &[u8]) -> bool {
    const MAGIC: [&[u8]; 4] = [b"PK\x03\x04", b"\x1f\x8b\x08", b"%PDF-", b"3D Geometry File"];
    MAGIC.iter().any(|magic| head.starts_with(magic))
        || (0..head.len()).any(|at| is_dynamic_block(&head[at..]) && inflates(&head[at..]))
}

fn inflates(mut data: &[u8]) -> bool {
    let mut text = Vec::new();
    crate::zlib::Inflater::new().inflate(&mut data, &mut text, 1) != crate::zlib::Stop::Invalid
        && text.len() > 64
}

/// How far into `data` a deflate stream may start, going by what `data` starts with.
#[inline]
pub fn deflate(data: &[u8]) -> Option<usize> {
    match data {
        [b'P', b'K', 3, 4, _, _, _, _, 8, 0, ..] => Some(30 + u16_at(data, 26)? + u16_at(data, 28)?),
        [0x1f, 0x8b, 8, flags @ 0..32, ..] => gzip_header(data, *flags),
        [0x78, 0x01 | 0x5e | 0x9c | 0xda, ..] => Some(2),
        _ => is_dynamic_block(data).then_some(0),
    }
}

pub fn u16_at(data: &[u8], at: usize) -> Option<usize> {
    Some(u16::from_le_bytes(*data.get(at..)?.first_chunk()?).into())
}

fn gzip_header(data: &[u8], flags: u8) -> Option<usize> {
    let mut at = if flags & 4 == 0 { 10 } else { 12 + u16_at(data, 10)? };
    for _name_or_comment in 0..(flags & 24).count_ones() {
        at += 1 + data.get(at..)?.iter().take(1024).position(|byte| *byte == 0)?;
    }
    Some(at + usize::from(flags & 2))
}

/// Whether a block with its own codes starts here: the code for the codes' lengths must be complete.
#[inline]
fn is_dynamic_block(data: &[u8]) -> bool {
    /// The share of the code space, in 128ths, that four lengths of three bits take.
    static SHARE: [u16; 4096] = {
        let (mut table, mut lengths) = ([0; 4096], 1);
        while lengths < 4096 {
            table[lengths] = table[lengths >> 3] + ((128 >> (lengths & 7)) & 127);
            lengths += 1;
        }
        table
    };
    let Some(bits) = data.first_chunk().map(|bytes| u128::from_le_bytes(*bytes)) else { return false };
    let (head, lengths) = (bits as u32, (bits >> 17) as u64);
    let lengths = lengths & ((1 << (3 * (4 + (head >> 13 & 15)))) - 1);
    let share: u16 = [0, 12, 24, 36, 48].iter().map(|shift| SHARE[(lengths >> shift & 4095) as usize]).sum();
    (share == 128) & (head & 6 == 4) & (head >> 3 & 31 < 30) & (head >> 8 & 31 < 30)
}
