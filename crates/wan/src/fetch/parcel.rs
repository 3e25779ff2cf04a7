//! Packing answers for one link, and unpacking them at its other end.

use std::io;
use std::time::Duration;

use hawser_content::{Blob, Hint, Nameless, Store};
use hawser_model::codec;

use super::FetchError;
use super::class::Way;
use super::message::{Answer, MAX_MESSAGE_BYTES, Parcel, Ticket};
use crate::wire::compress::{Packer, QUICK, STRONG, Strength, Unpacker};

/// A parcel is closed at about this many bytes before compression, so that what is asked for next
/// need not wait long.
const PARCEL_BYTES: usize = 48 << 10;

/// What an answer weighs besides its bytes.
const ANSWER_BYTES: usize = 16;

/// An answer can take two bytes in a parcel and a hundred in memory, so the parcel's length is not bound enough.
const MAX_ANSWERS: usize = PARCEL_BYTES / ANSWER_BYTES;

/// An incompressible blob smaller than this may still repeat part of another.
const BARE_FROM_BYTES: usize = 16 << 10;

/// Compression can be slower than the link. So it earns this much time for each moment that the link
/// keeps the sender waiting, and steps down as it falls behind: to the quick stream, and then to
/// sending blobs as they are stored.
const WORK_PER_WAIT: u32 = 4;
const STRONG_UNTIL: Duration = Duration::from_millis(400);
const QUICK_UNTIL: Duration = Duration::from_millis(800);
const MAX_DEBT: Duration = Duration::from_millis(1000);

/// By [`Parcel::is_quick`].
const STRENGTHS: [&Strength; 2] = [&STRONG, &QUICK];

pub struct Parceller {
    way: Way,
    /// Each made at first use, since it takes megabytes.
    streams: [Option<Packer>; 2],
    packed: Vec<(i32, Answer)>,
    stored: Vec<(Ticket, Nameless)>,
    last_ticket: Ticket,
    bytes: usize,
    /// How far compression is behind the time that it has earned.
    debt: Duration,
}

impl Parceller {
    pub fn new(way: Way) -> Self {
        let (last_ticket, debt) = Default::default();
        Self {
            way,
            streams: [None, None],
            packed: Vec::new(),
            stored: Vec::new(),
            last_ticket,
            bytes: 0,
            debt,
        }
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
        let worth_packing = self.debt < QUICK_UNTIL && (blob.is_compressed() || blob.len() < BARE_FROM_BYTES);
        let described = (worth_packing || hint.is_some()).then(|| store.describe(&blob, hint).ok()).flatten();
        match described {
            Some(described) if worth_packing || described.delta.size_bytes() < blob.len() => {
                let bytes = described.delta.size_bytes();
                self.weigh(bytes);
                self.add(ticket, Answer::Described(described)) + bytes.min(blob.len())
            }
            _ => {
                let bytes = self.weigh(ANSWER_BYTES + blob.len());
                self.stored.push((ticket, blob.without_name()));
                bytes
            }
        }
    }

    /// Adds an answer to the compressed part.
    pub fn add(&mut self, ticket: Ticket, answer: Answer) -> usize {
        let last = std::mem::replace(&mut self.last_ticket, ticket);
        self.packed.push((ticket.0.wrapping_sub(last.0) as i32, answer));
        self.weigh(ANSWER_BYTES)
    }

    fn weigh(&mut self, bytes: usize) -> usize {
        self.bytes += bytes;
        bytes
    }

    /// Everything added since the last parcel, as one message.
    pub fn close(&mut self) -> io::Result<Vec<u8>> {
        let is_quick = self.way == Way::Express || self.debt >= STRONG_UNTIL;
        let mut parcel =
            Parcel { is_quick, packed: Default::default(), stored: std::mem::take(&mut self.stored) };
        if !self.packed.is_empty() {
            let stream = match &mut self.streams[usize::from(is_quick)] {
                Some(stream) => stream,
                empty => empty.insert(Packer::with(STRENGTHS[usize::from(is_quick)])?),
            };
            parcel.packed = stream.pack(&[codec::encode(&std::mem::take(&mut self.packed))])?;
        }
        self.bytes = 0;
        Ok(codec::encode(&parcel))
    }
}

pub struct Opener {
    streams: [Unpacker; 2],
    last_ticket: Ticket,
}

impl Opener {
    pub fn new() -> io::Result<Self> {
        let [strong, quick] = STRENGTHS.map(Unpacker::with);
        Ok(Self { streams: [strong?, quick?], last_ticket: Ticket::default() })
    }

    pub fn open(&mut self, message: &[u8]) -> Result<Vec<(Ticket, Answer)>, FetchError> {
        if message.len() > MAX_MESSAGE_BYTES {
            return Err(io::Error::other("a parcel is too long").into());
        }
        let Parcel { is_quick, packed, stored } = codec::decode(message)?;
        let mut answers = Vec::new();
        if !packed.is_empty() {
            let plain = self.streams[usize::from(is_quick)].unpack(&packed, MAX_MESSAGE_BYTES)?;
            for (distance, answer) in codec::decode::<Vec<(i32, Answer)>>(&plain)? {
                self.last_ticket = Ticket(self.last_ticket.0.wrapping_add_signed(distance));
                answers.push((self.last_ticket, answer));
            }
        }
        answers.extend(stored.into_iter().map(|(ticket, blob)| (ticket, Answer::Stored(blob))));
        if answers.len() > MAX_ANSWERS {
            return Err(io::Error::other("a parcel has too many answers").into());
        }
        Ok(answers)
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
            assert_eq!(Opener::new().unwrap().open(&parceller.close().unwrap()).is_ok(), extra == 0);
        }
    }

    #[test]
    fn a_sender_that_falls_behind_steps_down_and_is_still_understood() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Default::default()).unwrap();
        let (mut parceller, mut opener) = (Parceller::new(Way::Bulk), Opener::new().unwrap());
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
