//! Packing answers for one link, and unpacking them at its other end.

use std::io;
use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use hawser_content::{Blob, Hint, Nameless, Store};
use hawser_model::codec;

use super::FetchError;
use super::class::Way;
use super::message::{Answer, MAX_MESSAGE_BYTES, Outline, Parcel, Texture, Ticket};
use crate::log::wire::compress::{LIGHT, Packer, QUICK, REPEATS, STRONG, Strength, Unpacker};

/// A parcel is closed at about this many bytes before compression, so that what is asked for next
/// need not wait long.
const PARCEL_BYTES: usize = 48 << 10;

/// What an answer weighs besides its bytes.
const ANSWER_BYTES: usize = 16;

/// An answer can take two bytes in a parcel and a hundred in memory, so the parcel's length is not bound enough.
const MAX_ANSWERS: usize = PARCEL_BYTES / ANSWER_BYTES;

/// A blob smaller than this may fail to compress alone, and still be text.
const NOISE_FROM_BYTES: usize = 400;

/// Compression can be slower than the link. So it earns this much time for each moment that the link
/// keeps the sender waiting, and steps down as it falls behind: to the quick stream, and then to
/// sending blobs as they are stored.
const WORK_PER_WAIT: u32 = 4;
const STRONG_UNTIL: Duration = Duration::from_millis(400);
const QUICK_UNTIL: Duration = Duration::from_millis(800);
const MAX_DEBT: Duration = Duration::from_millis(1000);

/// The compressed streams that parcels continue.
#[derive(Clone, Copy)]
enum Stream {
    Outlines,
    StrongText,
    QuickText,
    Noise,
}

/// By [`Stream`].
const STRENGTHS: [&Strength; 4] = [&LIGHT, &STRONG, &QUICK, &REPEATS];

impl Stream {
    /// By [`Texture`].
    fn for_new_bytes(is_quick: bool) -> [Self; 2] {
        [if is_quick { Self::QuickText } else { Self::StrongText }, Self::Noise]
    }
}

pub struct Parceller {
    way: Way,
    /// Each made at first use, since it takes megabytes.
    streams: [Option<Packer>; STRENGTHS.len()],
    outlines: Vec<Outline>,
    new: [Vec<u8>; 2],
    stored: Vec<(Ticket, Nameless)>,
    last_ticket: Ticket,
    bytes: usize,
    /// How far compression is behind the time that it has earned.
    debt: Duration,
}

impl Parceller {
    pub fn new(way: Way) -> Self {
        let (streams, outlines, new, stored, last_ticket, bytes, debt) = Default::default();
        Self { way, streams, outlines, new, stored, last_ticket, bytes, debt }
    }

    pub fn way(&self) -> Way {
        self.way
    }

    /// The sender has been idle, or held up by the link, for `waited`, and then busy for `worked`.
    pub fn handle_timing(&mut self, waited: Duration, worked: Duration) {
        self.debt = (self.debt.saturating_sub(waited * WORK_PER_WAIT) + worked).min(MAX_DEBT);
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= PARCEL_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// Adds `blob` in the form that is cheapest to send. Returns about what it weighs.
    pub fn add_blob(&mut self, store: &Store, ticket: Ticket, blob: Blob, hint: Option<&Hint>) -> usize {
        let has_time = self.debt < QUICK_UNTIL;
        let described = (has_time || hint.is_some()).then(|| store.describe(&blob, hint).ok()).flatten();
        match described {
            Some(mut described) if has_time || described.delta.size_bytes() < blob.len() => {
                let bytes = self.weigh(described.delta.size_bytes());
                let is_text = blob.is_compressed() || blob.len() < NOISE_FROM_BYTES;
                let texture = if is_text { Texture::Text } else { Texture::Noise };
                let new = (texture, described.delta.new.len());
                self.new[texture as usize].append(&mut described.delta.new);
                self.outline(ticket, Answer::Described(described), new) + bytes.min(blob.len())
            }
            _ => {
                let bytes = self.weigh(ANSWER_BYTES + blob.len());
                self.stored.push((ticket, blob.without_name()));
                bytes
            }
        }
    }

    /// Adds an answer that brings no bytes.
    pub fn add(&mut self, ticket: Ticket, answer: Answer) -> usize {
        self.outline(ticket, answer, (Texture::Text, 0))
    }

    fn outline(&mut self, ticket: Ticket, answer: Answer, new: (Texture, usize)) -> usize {
        let last = std::mem::replace(&mut self.last_ticket, ticket);
        self.outlines.push(Outline { distance: ticket.0.wrapping_sub(last.0) as i32, answer, new });
        self.weigh(ANSWER_BYTES)
    }

    fn weigh(&mut self, bytes: usize) -> usize {
        self.bytes += bytes;
        bytes
    }

    /// Everything added since the last parcel, as one message.
    pub fn close(&mut self) -> io::Result<Vec<u8>> {
        let is_quick = self.way == Way::Express || self.debt >= STRONG_UNTIL;
        let (outlines, [text, noise]) = (take(&mut self.outlines), take(&mut self.new));
        let outlines = if outlines.is_empty() { Vec::new() } else { codec::encode(&outlines) };
        let [for_text, for_noise] = Stream::for_new_bytes(is_quick);
        let (outlines, stored) = (self.pack(Stream::Outlines, outlines)?, take(&mut self.stored));
        let new = [self.pack(for_text, text)?, self.pack(for_noise, noise)?];
        let ([text, noise], plain) = (new.each_ref().map(Bytes::len), take(&mut self.bytes));
        tracing::trace!(way = ?self.way, is_quick, plain, outlines = outlines.len(), text, noise, "parcel");
        Ok(codec::encode(&Parcel { outlines, new, is_quick, stored }))
    }

    fn pack(&mut self, stream: Stream, plain: Vec<u8>) -> io::Result<Bytes> {
        match &mut self.streams[stream as usize] {
            _ if plain.is_empty() => Ok(Bytes::new()),
            Some(packer) => packer.pack(&[plain]),
            unused => unused.insert(Packer::with(STRENGTHS[stream as usize])?).pack(&[plain]),
        }
    }
}

#[derive(Default)]
pub struct Opener {
    streams: [Option<Unpacker>; STRENGTHS.len()],
    last_ticket: Ticket,
}

impl Opener {
    pub fn open(&mut self, message: &[u8]) -> Result<Vec<(Ticket, Answer)>, FetchError> {
        let refuse = |why: &str| FetchError::from(io::Error::other(format!("a parcel {why}")));
        if message.len() > MAX_MESSAGE_BYTES {
            return Err(refuse("is too long"));
        }
        let Parcel { outlines, new: [text, noise], is_quick, stored } = codec::decode(message)?;
        let outlines: Vec<Outline> = match self.unpack(Stream::Outlines, &outlines)? {
            plain if plain.is_empty() => Vec::new(),
            plain => codec::decode(&plain)?,
        };
        if outlines.len() + stored.len() > MAX_ANSWERS {
            return Err(refuse("has too many answers"));
        }
        let [for_text, for_noise] = Stream::for_new_bytes(is_quick);
        let new = [self.unpack(for_text, &text)?, self.unpack(for_noise, &noise)?];
        let (mut new, mut answers) = (new.each_ref().map(Vec::as_slice), Vec::new());
        for Outline { distance, mut answer, new: (texture, length) } in outlines {
            let bytes = new[texture as usize].split_off(..length).ok_or_else(|| refuse("is cut short"))?;
            if let Answer::Described(described) = &mut answer {
                described.delta.new = bytes.to_vec();
            }
            self.last_ticket = Ticket(self.last_ticket.0.wrapping_add_signed(distance));
            answers.push((self.last_ticket, answer));
        }
        answers.extend(stored.into_iter().map(|(ticket, blob)| (ticket, Answer::Stored(blob))));
        Ok(answers)
    }

    fn unpack(&mut self, stream: Stream, packed: &[u8]) -> io::Result<Vec<u8>> {
        let unpacker = match &mut self.streams[stream as usize] {
            _ if packed.is_empty() => return Ok(Vec::new()),
            Some(unpacker) => unpacker,
            unused => unused.insert(Unpacker::with(STRENGTHS[stream as usize])?),
        };
        unpacker.unpack(packed, MAX_MESSAGE_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_parcel_is_taken_and_a_fuller_one_is_not() {
        for extra in [0, 1] {
            let mut parceller = Parceller::new(Way::Bulk);
            while !parceller.is_full() {
                parceller.add(Ticket(0), Answer::Lack);
            }
            (0..extra).for_each(|_| _ = parceller.add(Ticket(0), Answer::Lack));
            assert_eq!(Opener::default().open(&parceller.close().unwrap()).is_ok(), extra == 0);
        }
    }

    #[test]
    fn a_sender_that_falls_behind_steps_down_and_is_still_understood() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Default::default()).unwrap();
        let (mut parceller, mut opener) = (Parceller::new(Way::Bulk), Opener::default());
        let mut forms = Vec::new();
        for (number, (waited_ms, worked_ms)) in
            [(0, 0), (0, 500), (0, 500), (100, 0), (500, 0)].into_iter().enumerate()
        {
            let id = store.save(format!("frame {number} ").repeat(100).as_bytes()).unwrap().content.into();
            let (blob, ticket) = (store.get(id).unwrap(), Ticket(number as u32));
            parceller.handle_timing(Duration::from_millis(waited_ms), Duration::from_millis(worked_ms));
            parceller.add_blob(&store, ticket, blob.clone(), None);
            let message = parceller.close().unwrap();
            let is_quick = codec::decode::<Parcel>(&message).unwrap().is_quick;
            let (form, received) = match opener.open(&message).unwrap().remove(0) {
                (got, Answer::Stored(stored)) if got == ticket => ("stored", stored.named(id)),
                (got, Answer::Described(described)) if got == ticket => (
                    if is_quick { "quick" } else { "strong" },
                    store.reconstruct(id, &described, None).unwrap(),
                ),
                other => panic!("{other:?}"),
            };
            assert_eq!(received, blob);
            forms.push(form);
        }
        assert_eq!(forms, ["strong", "quick", "stored", "quick", "strong"]);
    }
}
