//! Lines of decimal numbers, as in XYZ and CSV files.
//!
//! A line's nth number goes to the nth column, as a whole multiple of the column's smallest step. It leaves a
//! mark in the *pattern*, which says how few decimals it may be written with. So `1.50, -2.25` and `3.00, 4.5` both
//! leave "2, 1", and a regular file's pattern compresses to nothing. All else stays in the pattern as it is.

use super::{Layout, PIECE_BYTES, Split};

/// How many decimals each column has.
pub type Scales = Vec<u8>;

/// A line's further numbers all go to the last column.
const COLUMNS: usize = 32;
const MOST_DECIMALS: u8 = 12;

/// With the least count of decimals added.
const MARK: u8 = 0x80;
/// Goes before a byte that is not ASCII.
const ESCAPE: u8 = 0xff;

pub fn is_table(head: &[u8]) -> bool {
    let body = &head[head.len() / 2..];
    let count = |bytes: &[u8]| body.iter().filter(|byte| bytes.contains(byte)).count();
    head.len() == crate::HEAD_BYTES
        && count(b"0123456789") > body.len() / 3
        && count(b"0123456789.+-eE,;:/ \t\r\n") > body.len() * 4 / 5
}

#[derive(Clone, Copy)]
struct Number {
    /// Without its point.
    digits: i64,
    decimals: u8,
}

/// The number at the start of `text` and its length, if writing it gives the same again.
fn parse(text: &[u8]) -> Option<(Number, usize)> {
    let digits = |text: &[u8], most| text.iter().take(most).take_while(|byte| byte.is_ascii_digit()).count();
    let sign = usize::from(text[0] == b'-');
    let point = sign + digits(&text[sign..], 14);
    if point == sign || text[sign] == b'0' && point > sign + 1 {
        return None;
    }
    let most = usize::from(MOST_DECIMALS).min(18 - point);
    let decimals = text[point..].strip_prefix(b".").map_or(0, |fraction| digits(fraction, most));
    let length = point + decimals + usize::from(decimals > 0);
    let digits = text[..length]
        .iter()
        .filter(|byte| byte.is_ascii_digit())
        .fold(0, |sum, digit| 10 * sum + i64::from(digit - b'0'));
    (sign == 0 || digits > 0).then_some((
        Number { digits: if sign == 0 { digits } else { -digits }, decimals: decimals as u8 },
        length,
    ))
}

pub fn split(mut text: &[u8]) -> Split {
    let (mut pattern, mut numbers, mut column) = (Vec::new(), vec![Vec::new(); COLUMNS], 0);
    while let [byte, rest @ ..] = text {
        if let Some((number, length)) = parse(text) {
            numbers[column].push((number, pattern.len() as u32));
            pattern.push(MARK);
            (text, column) = (&text[length..], (column + 1).min(COLUMNS - 1));
        } else {
            pattern.extend((!byte.is_ascii()).then_some(ESCAPE).into_iter().chain([*byte]));
            (text, column) = (rest, if *byte == b'\n' { 0 } else { column });
        }
    }
    numbers.retain(|column| !column.is_empty());
    let (scales, columns) = numbers.iter().map(|column| scaled(column, &mut pattern)).unzip();
    (Layout::Decimal(scales), columns, pattern)
}

/// One column at one scale. Also settles its marks, changing them as seldom as it can.
fn scaled(numbers: &[(Number, u32)], pattern: &mut [u8]) -> (u8, Vec<i64>) {
    let scale = numbers.iter().map(|(number, _)| number.decimals).max().unwrap_or(0);
    let mut least = scale;
    let scaled = |(Number { digits, decimals }, mark): &(Number, u32)| {
        if *decimals < least || digits % 10 == 0 {
            least = *decimals;
        }
        pattern[*mark as usize] = MARK + least;
        // A piece in which this overflows fails its check, and stays as it is.
        digits.wrapping_mul(10i64.pow((scale - decimals).into()))
    };
    (scale, numbers.iter().map(scaled).collect())
}

pub fn join(scales: &Scales, columns: &[Vec<i64>], pattern: &[u8]) -> Option<Vec<u8>> {
    let mut columns: Vec<_> = columns.iter().map(|column| column.iter()).collect();
    let (mut text, mut pattern, mut column) = (Vec::new(), pattern.iter(), 0);
    while let Some(byte) = pattern.next().filter(|_| text.len() <= PIECE_BYTES) {
        match *byte {
            ESCAPE => text.push(*pattern.next()?),
            mark @ MARK.. => {
                let scale = *scales.get(column).filter(|scale| **scale <= MOST_DECIMALS)?;
                write(*columns.get_mut(column)?.next()?, scale, mark - MARK, &mut text);
                column = (column + 1).min(COLUMNS - 1);
            }
            byte => {
                text.push(byte);
                column = if byte == b'\n' { 0 } else { column };
            }
        }
    }
    Some(text)
}

fn write(number: i64, mut decimals: u8, least: u8, text: &mut Vec<u8>) {
    let (mut digits, start) = (number.unsigned_abs(), text.len());
    while decimals > least && digits % 10 == 0 {
        (digits, decimals) = (digits / 10, decimals - 1);
    }
    for place in 0.. {
        text.extend((place == decimals && place > 0).then_some(b'.'));
        text.push(b'0' + (digits % 10) as u8);
        digits /= 10;
        if digits == 0 && place >= decimals {
            break;
        }
    }
    text.extend((number < 0).then_some(b'-'));
    text[start..].reverse();
}
