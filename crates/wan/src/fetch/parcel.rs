//! Packing answers for one link, and unpacking them at its other end.

use std::io;
use std::mem::take;

use bytes::Bytes;
use hawser_content::{Blob, Hint, Nameless, Store};
use hawser_model::codec;
use hawser_squeeze::{Restorer, Squeezer};

use super::FetchError;
use super::class::Way;
use super::crew::giving_way;
use super::message::{Answer, MAX_MESSAGE_BYTES, Outline, Parcel, Texture, Ticket};
use crate::log::wire::compress::{
    EXPRESS, LEAN, LIGHT, Packer, REPEATS, STRONG, STRONG_START, Strength, Unpacker,
};

/// A parcel is closed at about this many bytes before compression, so that what is asked for next
/// need not wait long.
pub const PARCEL_BYTES: usize = 48 << 10;
pub const LARGE_PARCEL_BYTES: usize = 256 << 10;

/// Or when its deltas stand for this many, which take as long to make.
const MAX_DESCRIBED_BYTES: usize = 4 << 20;

/// The most makers whose streams a link may have open.
pub const MAX_MAKERS: usize = 12;

/// What an answer weighs besides its bytes.
const ANSWER_BYTES: usize = 16;

/// An answer can take two bytes in a parcel and a hundred in memory, so the parcel's length is not bound enough.
const MAX_ANSWERS: usize = PARCEL_BYTES / ANSWER_BYTES;

/// A blob smaller than this may fail to compress alone, and still be text.
const NOISE_FROM_BYTES: usize = 400;

/// A smaller blob gains much from being compressed beside others.
const AS_STORED_FROM_BYTES: usize = 6 << 10;

/// How much time a parcel is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Like the next, but the receiver spends as much on it. See [`super::consent`].
    Squeezed,
    Strong,
    /// Of zstd. Deltas are made in haste.
    Level(i32),
    /// The same at level 2, and a large blob that has no delta goes as it is stored, which spares both ends.
    Least,
}

/// The compressed streams that parcels continue.
#[derive(Clone, Copy)]
enum Stream {
    Outlines,
    StrongText,
    QuickText,
    Noise,
}

/// By [`Stream`], the most that each may ask of the receiver.
const STRENGTHS: [Strength; 4] = [LIGHT, STRONG, Strength::quick(1), REPEATS];

/// The bit in [`Parcel::ended`] for the stream of squeezed text.
const SQUEEZED: u8 = 1 << STRENGTHS.len();

impl Stream {
    /// By [`Texture`].
    fn for_new_bytes(is_quick: bool) -> [Self; 2] {
        [if is_quick { Self::QuickText } else { Self::StrongText }, Self::Noise]
    }
}

pub struct Parceller {
    /// Whether its text is compressed only with time that nothing else wants.
    pub gives_way: bool,
    /// Whether its streams are to take little memory, and so remember little of earlier parcels.
    pub is_lean: bool,
    way: Way,
    maker: u8,
    effort: Effort,
    most_bytes: usize,
    /// Each made at first use, since it takes megabytes.
    streams: [Option<(Strength, Packer)>; STRENGTHS.len()],
    squeezer: Option<Squeezer>,
    /// See [`Parcel::ended`].
    ended: u8,
    /// The bytes of its parcels since it last rested.
    packed_bytes: usize,
    last_ticket: Ticket,
    open: OpenParcel,
}

#[derive(Default)]
struct OpenParcel {
    outlines: Vec<Outline>,
    new: [Vec<u8>; 2],
    stored: Vec<(Ticket, Nameless)>,
    bytes: usize,
    described_bytes: usize,
    text_bytes: usize,
}

impl Parceller {
    pub fn new(way: Way, maker: u8) -> Self {
        let (streams, ended, packed_bytes, last_ticket, open) = Default::default();
        let (effort, most_bytes) = (Effort::Strong, PARCEL_BYTES);
        Self {
            gives_way: false,
            is_lean: false,
            way,
            maker,
            effort,
            most_bytes,
            streams,
            squeezer: None,
            ended,
            packed_bytes,
            last_ticket,
            open,
        }
    }

    pub fn way(&self) -> Way {
        self.way
    }

    pub fn maker(&self) -> u8 {
        self.maker
    }

    /// For the parcels that follow.
    pub fn set(&mut self, effort: Effort, most_bytes: usize) {
        (self.effort, self.most_bytes) = (effort, most_bytes);
    }

    pub fn is_full(&self) -> bool {
        let OpenParcel { outlines, stored, bytes, described_bytes, .. } = &self.open;
        *bytes >= self.most_bytes
            || *described_bytes >= MAX_DESCRIBED_BYTES
            || outlines.len() + stored.len() >= MAX_ANSWERS
    }

    pub fn is_empty(&self) -> bool {
        self.open.bytes == 0
    }

    /// How much of what has been added would gain from more effort.
    pub fn text_bytes(&self) -> usize {
        self.open.text_bytes
    }

    /// Whether it may hold more than a megabyte or two.
    pub fn is_large(&self) -> bool {
        self.packed_bytes >= PARCEL_BYTES
    }

    /// Adds `blob` in the form that is cheapest to send. Returns about what it weighs.
    pub fn add_blob(&mut self, store: &Store, ticket: Ticket, blob: Blob, hint: Option<&Hint>) -> usize {
        let prefers_stored = self.effort == Effort::Least && blob.len() >= AS_STORED_FROM_BYTES;
        let described = match self.effort {
            _ if prefers_stored && hint.is_none() => None,
            Effort::Squeezed | Effort::Strong => store.describe(&blob, hint).ok(),
            _ => store.describe_in_haste(&blob, hint).ok(),
        };
        self.open.described_bytes += blob.plain_bytes();
        let is_text = blob.is_compressed() || blob.len() < NOISE_FROM_BYTES;
        match described {
            Some(mut described) if !prefers_stored || described.delta.size_bytes() < blob.len() => {
                let bytes = self.weigh(described.delta.size_bytes());
                let texture = if is_text { Texture::Text } else { Texture::Noise };
                let new = (texture, described.delta.new.len());
                self.open.text_bytes += usize::from(is_text) * new.1;
                self.open.new[texture as usize].append(&mut described.delta.new);
                self.outline(ticket, Answer::Described(described), new) + bytes.min(blob.len())
            }
            _ => {
                let bytes = self.weigh(ANSWER_BYTES + blob.len());
                self.open.text_bytes += usize::from(is_text) * blob.plain_bytes();
                self.open.stored.push((ticket, blob.without_name()));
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
        self.open.outlines.push(Outline { distance: ticket.0.wrapping_sub(last.0) as i32, answer, new });
        self.weigh(ANSWER_BYTES)
    }

    fn weigh(&mut self, bytes: usize) -> usize {
        self.open.bytes += bytes;
        bytes
    }

    /// Everything added since the last parcel, as one message.
    pub fn close(&mut self) -> io::Result<Vec<u8>> {
        let OpenParcel { outlines, new: [text, noise], stored, bytes: plain, .. } = take(&mut self.open);
        self.packed_bytes += plain;
        let (is_quick, strength) = match self.effort {
            _ if self.way == Way::Express => (true, EXPRESS),
            Effort::Squeezed | Effort::Strong => (false, if self.is_large() { STRONG } else { STRONG_START }),
            Effort::Level(level) => (true, Strength::quick(level)),
            Effort::Least => (true, Strength::quick(2)),
        };
        let outlines = if outlines.is_empty() { Vec::new() } else { codec::encode(&outlines) };
        let [for_text, for_noise] = Stream::for_new_bytes(is_quick);
        let outlines = self.pack(Stream::Outlines, LIGHT, outlines)?;
        let is_squeezed =
            self.effort == Effort::Squeezed && !self.is_lean && self.is_large() && !text.is_empty();
        let text = match self.gives_way && !text.is_empty() {
            _ if is_squeezed => self.squeeze(&text),
            true => giving_way(|| self.pack(for_text, strength, text))?,
            false => self.pack(for_text, strength, text)?,
        };
        let new = [text, self.pack(for_noise, REPEATS, noise)?];
        let [text, noise] = new.each_ref().map(Bytes::len);
        tracing::trace!(way = ?self.way, is_quick, plain, outlines = outlines.len(), text, noise, "parcel");
        let (maker, ended) = (self.maker, take(&mut self.ended));
        Ok(codec::encode(&Parcel { outlines, new, is_quick, stored, maker, ended, is_squeezed }))
    }

    /// Ends its streams, to free their memory. Returns a parcel that has the receiver do the same.
    pub fn rest(&mut self) -> io::Result<Vec<u8>> {
        (self.streams, self.squeezer, self.packed_bytes) = Default::default();
        self.ended = 2 * SQUEEZED - 1;
        self.close()
    }

    /// It takes the memory of the strong stream, which ends.
    fn squeeze(&mut self, text: &[u8]) -> Bytes {
        let strong = Stream::StrongText as usize;
        self.ended |= u8::from(self.streams[strong].take().is_some()) << strong;
        self.squeezer.get_or_insert_default().squeeze(text).into()
    }

    fn pack(&mut self, stream: Stream, strength: Strength, plain: Vec<u8>) -> io::Result<Bytes> {
        let strength = match self.way {
            _ if !self.is_lean => strength,
            Way::Express => LEAN,
            Way::Bulk => strength.modest(),
        };
        match &mut self.streams[stream as usize] {
            _ if plain.is_empty() => Ok(Bytes::new()),
            Some((its, packer)) if *its == strength => packer.pack(&[plain]),
            other => {
                self.ended |= u8::from(other.take().is_some()) << stream as u8;
                other.insert((strength, Packer::with(&strength)?)).1.pack(&[plain])
            }
        }
    }
}

#[derive(Default)]
pub struct Opener {
    makers: [FromMaker; MAX_MAKERS],
}

/// The other end of one maker's streams.
#[derive(Default)]
pub struct FromMaker {
    streams: [Option<Unpacker>; STRENGTHS.len()],
    restorer: Option<Restorer>,
    last_ticket: Ticket,
}

impl Opener {
    pub fn open(&mut self, message: &[u8]) -> Result<Vec<(Ticket, Answer)>, FetchError> {
        let parcel = Parcel::from_message(message)?;
        self.makers[usize::from(parcel.maker)].open(parcel)
    }
}

fn refuse(why: &str) -> FetchError {
    io::Error::other(format!("a parcel {why}")).into()
}

impl Parcel {
    /// Its maker is below [`MAX_MAKERS`].
    pub fn from_message(message: &[u8]) -> Result<Self, FetchError> {
        if message.len() > MAX_MESSAGE_BYTES {
            return Err(refuse("is too long"));
        }
        let parcel: Self = codec::decode(message)?;
        (usize::from(parcel.maker) < MAX_MAKERS).then_some(parcel).ok_or_else(|| refuse("is from no maker"))
    }
}

impl FromMaker {
    pub fn open(&mut self, parcel: Parcel) -> Result<Vec<(Ticket, Answer)>, FetchError> {
        let Parcel { outlines, new: [text, noise], is_quick, stored, ended, is_squeezed, .. } = parcel;
        self.restorer.take_if(|_| ended & SQUEEZED != 0);
        for (number, stream) in self.streams.iter_mut().enumerate() {
            stream.take_if(|_| ended >> number & 1 == 1);
        }
        let outlines: Vec<Outline> = match self.unpack(Stream::Outlines, &outlines)? {
            plain if plain.is_empty() => Vec::new(),
            plain => codec::decode(&plain)?,
        };
        if outlines.len() + stored.len() > MAX_ANSWERS {
            return Err(refuse("has too many answers"));
        }
        let [for_text, for_noise] = Stream::for_new_bytes(is_quick);
        let text = if is_squeezed { self.restore(&text)? } else { self.unpack(for_text, &text)? };
        let new = [text, self.unpack(for_noise, &noise)?];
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

    fn restore(&mut self, squeezed: &[u8]) -> Result<Vec<u8>, FetchError> {
        let text = self.restorer.get_or_insert_default().restore(squeezed, MAX_MESSAGE_BYTES);
        text.map(Vec::from).ok_or_else(|| refuse("has text that cannot be restored"))
    }

    fn unpack(&mut self, stream: Stream, packed: &[u8]) -> io::Result<Vec<u8>> {
        let unpacker = match &mut self.streams[stream as usize] {
            _ if packed.is_empty() => return Ok(Vec::new()),
            Some(unpacker) => unpacker,
            unused => unused.insert(Unpacker::with(&STRENGTHS[stream as usize])?),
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
            let mut parceller = Parceller::new(Way::Bulk, 0);
            while !parceller.is_full() {
                parceller.add(Ticket(0), Answer::Lack);
            }
            (0..extra).for_each(|_| _ = parceller.add(Ticket(0), Answer::Lack));
            assert_eq!(Opener::default().open(&parceller.close().unwrap()).is_ok(), extra == 0);
        }
    }

    #[test]
    fn squeezed_text_is_smaller_and_is_understood_among_other_efforts_and_rests() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Default::default()).unwrap();
        let (mut parceller, mut opener, mut bytes) =
            (Parceller::new(Way::Bulk, 0), Opener::default(), [0, 0]);
        for number in 0..40u32 {
            let point =
                |n: u32| format!("#{n}=POINT({},{});\n", n.wrapping_pow(7) % 9973, n.wrapping_pow(9) % 997);
            let text = String::from_iter((1000 * number..1000 * (number + 1)).map(point));
            let id = store.save(&text.as_bytes()[..16 << 10]).unwrap().content.into();
            if number == 23 {
                assert!(opener.open(&parceller.rest().unwrap()).unwrap().is_empty());
                assert!(opener.makers[0].restorer.is_none());
            }
            let turn = number as usize / 5 % 2;
            parceller.set([Effort::Strong, Effort::Squeezed][turn], PARCEL_BYTES);
            parceller.add_blob(&store, Ticket(number), store.get(id).unwrap(), None);
            let message = parceller.close().unwrap();
            bytes[turn] += message.len();
            let (_, Answer::Described(described)) = opener.open(&message).unwrap().remove(0) else {
                panic!()
            };
            store.reconstruct(id, &described, None).unwrap();
        }
        assert!(bytes[1] < bytes[0] * 9 / 10, "{bytes:?}");
    }

    #[test]
    fn makers_that_change_their_effort_and_rest_are_still_understood() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Default::default()).unwrap();
        let mut makers = [0, 1].map(|maker| Parceller::new(Way::Bulk, maker));
        let mut opener = Opener::default();
        let (strong, quick) = ((Effort::Strong, "strong"), (Effort::Level(9), "quick"));
        let steps =
            [strong, strong, quick, (Effort::Level(3), "quick"), (Effort::Least, "stored"), quick, strong];
        for (number, (effort, expected)) in steps.repeat(4).into_iter().enumerate() {
            let text = String::from_iter((0..1000).map(|_| format!("{number} {:x}", rand::random::<u128>())));
            let id = store.save(&text.as_bytes()[..16 << 10]).unwrap().content.into();
            let (blob, ticket) = (store.get(id).unwrap(), Ticket(number as u32));
            let parceller = &mut makers[number % 5 / 4];
            if number % 11 == 10 {
                assert!(opener.open(&parceller.rest().unwrap()).unwrap().is_empty());
                assert!(opener.makers[number % 5 / 4].streams.iter().all(Option::is_none));
            }
            parceller.set(effort, PARCEL_BYTES);
            parceller.is_lean = number % 3 == 0;
            parceller.gives_way = number % 2 == 0;
            parceller.add_blob(&store, ticket, blob.clone(), None);
            let message = parceller.close().unwrap();
            let is_quick = codec::decode::<Parcel>(&message).unwrap().is_quick;
            let (form, received) = match opener.open(&message).unwrap().remove(0) {
                (got, Answer::Stored(stored)) if got == ticket => ("stored", stored.named(id)),
                (got, Answer::Described(described)) if got == ticket => (
                    if is_quick { "quick" } else { "strong" },
                    store.reconstruct(id, &described, None).unwrap().blob().clone(),
                ),
                other => panic!("{other:?}"),
            };
            assert_eq!((form, received), (expected, blob));
        }
        let mut stranger = Parceller::new(Way::Bulk, MAX_MAKERS as u8);
        assert!(opener.open(&stranger.rest().unwrap()).is_err());
    }
}
