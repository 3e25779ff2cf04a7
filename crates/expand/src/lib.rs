//! Undoes the compression inside a file, and rebuilds the very same bytes.
//!
//! In the *expanded form* of a file, a small edit is a small difference. Every function here depends only on
//! its input and on [`FORM`], so two sites get the same [`base`] from the same old version. To send an edit:
//!
//! ```text
//! sender:    streams = list(old);  kept = expand(new, streams) -> form;  base(old, kept) -> base
//!            sends kept, and form as a delta against base
//! receiver:  base(old, kept) -> base;  applies the delta;  rebuild(form) -> new
//! ```
//!
//! A stream that both versions have is *kept*: it stays packed in the form and in the base, and costs no work.
//! All four functions stream, within the [`limits`]. A stream that breaks one, or cannot be reproduced, stays as it is.
//! A [`survey`] of a large file says where else than at its start the first three may begin.

mod codec;
mod deflate;
mod dwg;
mod find;
mod form;
mod jpeg;
mod kept;
pub mod limits;
mod numbers;
mod ole;
mod order;
mod png;
mod survey;
mod walk;
mod window;

use std::io::{self, Read, Write};

pub use kept::{Kept, Streams};
pub use survey::{Entrance, Span, survey};
use walk::{Goal, Walk};

/// The version of the form and of the base. Sites whose versions differ must exchange plain bytes.
pub const FORM: u8 = 1;

/// How much of a file's start [`may_gain`] wants to see.
pub const HEAD_BYTES: usize = 4096;

/// What [`expand`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Expanded {
    /// The size of the file.
    pub file_bytes: u64,
    /// The size of the form.
    pub form_bytes: u64,
    /// How much of the file was unpacked. If that is little, the form gains little.
    pub opened_bytes: u64,
    /// How much of the form only says how to pack it again.
    pub recipe_bytes: u64,
    /// What [`base`] must be told, at both sites.
    pub kept: Kept,
}

/// Whether a file that starts with `head` is of a kind that expands. If not, it is not worth reading.
pub fn may_gain(head: &[u8]) -> bool {
    find::is_known(head) || numbers::Table::recognise(head).is_some()
}

/// Lists the streams of an old version. This only unpacks, and so is quick.
pub fn list(old: impl Read) -> io::Result<Streams> {
    Entrance::default().list(old)
}

/// Writes the expanded form of `file`. Each stream in it has been packed again and compared.
///
/// `old` is from [`list`], or the default if the receiver has no older version.
pub fn expand(file: impl Read, old: &Streams, form: impl Write) -> io::Result<Expanded> {
    Entrance::default().expand(file, old, form)
}

/// Writes what the form of a newer version resembles, and returns its size. This only unpacks, and so is quick.
///
/// With the default `kept`, it suits a form that was made without regard to `old`.
pub fn base(old: impl Read, kept: &Kept, base: impl Write) -> io::Result<u64> {
    Entrance::default().base(old, kept, base)
}

/// Each takes the bytes from this entrance on, to any end.
impl Entrance {
    /// Like [`list`].
    pub fn list(&self, mut old: impl Read) -> io::Result<Streams> {
        let mut streams = Streams::of_some_version();
        Walk::new(Goal::List(&mut streams), &mut io::sink()).file(self, &mut old)?;
        Ok(streams)
    }

    /// Like [`expand`].
    pub fn expand(&self, mut file: impl Read, old: &Streams, mut form: impl Write) -> io::Result<Expanded> {
        let mut shared = kept::Shared::new(old);
        let expanded = Walk::new(Goal::Form(&mut shared), &mut form).file(self, &mut file)?;
        Ok(Expanded { kept: shared.into_kept(), ..expanded })
    }

    /// Like [`base`].
    pub fn base(&self, mut old: impl Read, kept: &Kept, mut base: impl Write) -> io::Result<u64> {
        Ok(Walk::new(Goal::Base(kept.flags()), &mut base).file(self, &mut old)?.form_bytes)
    }
}

/// Writes the file that `form` came from. The caller checks its hash.
///
/// A form that is malformed, or that makes more than `file_bytes`, is refused as `InvalidData`.
pub fn rebuild(mut form: impl Read, file_bytes: u64, mut file: impl Write) -> io::Result<()> {
    form::rebuild(&mut form, file_bytes, &mut file)
}

/// Runs a parser, whose panic is only a refusal.
fn guarded<T>(parse: impl FnOnce() -> Option<T>) -> Option<T> {
    hawser_contain::catch(parse).flatten()
}

/// How many bytes the two have in common at their starts.
#[inline]
fn common_length(one: &[u8], other: &[u8]) -> usize {
    let mut length = 0;
    for (one, other) in one.as_chunks().0.iter().zip(other.as_chunks().0) {
        match u64::from_le_bytes(*one) ^ u64::from_le_bytes(*other) {
            0 => length += 8,
            difference => return length + difference.trailing_zeros() as usize / 8,
        }
    }
    length + one[length..].iter().zip(&other[length..]).take_while(|(one, other)| one == other).count()
}

/// Appends `length` bytes, each the same as the one `distance` before it.
#[inline]
fn copy_back(text: &mut Vec<u8>, distance: usize, length: usize) -> Option<()> {
    let (from, end) = (text.len().checked_sub(distance)?, text.len() + length);
    while text.len() < end {
        text.extend_from_within(from..text.len().min(from + end - text.len()));
    }
    Some(())
}
