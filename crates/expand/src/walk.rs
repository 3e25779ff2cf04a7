//! Goes through a file and the streams in it. Every byte is written once: as it is, or as part of a stream's text.

use std::io::{self, Read, Write};
use std::ops::Range;

use crate::codec::Codec;
use crate::deflate::long::Unpacker;
use crate::deflate::zlib::{Inflater, Stop};
use crate::deflate::{Guesser, WINDOW};
use crate::find::{self, Sign};
use crate::form::{Step, Writer};
use crate::kept::{Flags, Shared, Streams};
use crate::numbers::{self, Table};
use crate::order::Order;
use crate::survey::{Entrance, Within};
use crate::window::Window;
use crate::{Expanded, HEAD_BYTES, dwg, guarded, jpeg, limits, ole, png};

/// A shorter stream gains less than its recipe costs.
const LEAST_BYTES: usize = 48;

/// What each attempt counts against the allowance, besides what it unpacks.
const ATTEMPT_BYTES: u64 = 256;

pub enum Goal<'a, 'old> {
    List(&'a mut Streams),
    Form(&'a mut Shared<'old>),
    Base(Flags<'a>),
}

pub struct Walk<'a, 'old> {
    goal: Goal<'a, 'old>,
    out: Writer<'a>,
    inflater: Inflater,
    guesser: Guesser,
    read: u64,
    /// How much has been unpacked, in vain or not.
    spent: u64,
    opened: u64,
    has_bare_streams: bool,
    is_at_start: bool,
    /// Otherwise it may end within a stream.
    is_whole_file: bool,
}

struct Stream {
    packed: Range<usize>,
    text: Vec<u8>,
    /// Nothing for deflate, where finding it is the costly part.
    codec: Option<Codec>,
}

enum Found {
    Stream(Stream),
    /// With the place of its scans.
    Jpeg(Range<usize>),
    /// After a header of this length.
    Long(usize),
}

/// Why a search stopped, and how far it had come.
enum Searched {
    To(usize),
    LongStreamAt(usize),
    /// With its length.
    KeptStreamAt(usize, usize),
}

impl<'a, 'old> Walk<'a, 'old> {
    pub fn new(goal: Goal<'a, 'old>, out: &'a mut dyn Write) -> Self {
        let out = Writer::new(out, matches!(goal, Goal::Form(_)));
        Self {
            goal,
            out,
            inflater: Inflater::new(),
            guesser: Guesser::default(),
            read: 0,
            spent: 0,
            opened: 0,
            has_bare_streams: false,
            is_at_start: true,
            is_whole_file: true,
        }
    }

    /// Deals with whatever `entrance` lies within.
    fn enter(&mut self, entrance: &Entrance, window: &mut Window) -> io::Result<()> {
        window.fill(HEAD_BYTES)?;
        self.is_whole_file = entrance.within == Within::WholeFile;
        self.is_at_start = self.is_whole_file;
        let table = match &entrance.within {
            Within::WholeFile => self.table(window.rest()),
            Within::Table(head) => self.table(head),
            Within::Stream(skipped, history) if !window.rest().is_empty() => {
                let history = zstd::bulk::decompress(history, WINDOW)?;
                self.out.step(&Step::Open)?;
                self.out.text(&history)?;
                self.out.step(&Step::CloseHistory)?;
                self.long_stream(window, Unpacker::new(&history, *skipped))?;
                None
            }
            Within::NoStream | Within::Stream(..) => None,
        };
        if let Some(table) = table {
            window.pieces(u64::MAX, numbers::PIECE_BYTES, |piece, offset| {
                self.numbers(&table, piece, entrance.offset + offset)
            })?;
        }
        self.has_bare_streams =
            entrance.has_bare_streams || self.is_whole_file && find::has_bare_streams(window.rest());
        if self.is_whole_file && find::is_container(window.rest()) {
            window.fill(limits::WHOLE_BYTES)?;
        }
        Ok(())
    }

    pub fn file(mut self, entrance: &Entrance, file: &mut dyn Read) -> io::Result<Expanded> {
        let mut window = Window::new(file);
        self.enter(entrance, &mut window)?;
        loop {
            window.fill(2 * limits::AHEAD_BYTES)?;
            self.read = window.read;
            let data = window.rest();
            if data.is_empty() {
                break;
            }
            let until = if window.has_ended() { data.len() } else { data.len() - limits::AHEAD_BYTES };
            match self.search(data, 0..until, 0)? {
                Searched::To(end) => window.advance(end),
                Searched::LongStreamAt(start) => {
                    window.advance(start);
                    self.long_stream(&mut window, Unpacker::new(&[], 0))?;
                }
                Searched::KeptStreamAt(start, length) => {
                    window.advance(start);
                    window.pieces(length as u64, numbers::PIECE_BYTES, |piece, _| self.out.text(piece))?;
                }
            }
            self.is_at_start = false;
        }
        self.out.flush()?;
        let Writer { bytes: form_bytes, recipe_bytes, .. } = self.out;
        Ok(Expanded {
            file_bytes: window.read,
            form_bytes,
            opened_bytes: self.opened,
            recipe_bytes,
            ..Default::default()
        })
    }

    /// How much more may be unpacked.
    fn allowance(&self) -> usize {
        (limits::FREE_BYTES + limits::EXPANSION * self.read).saturating_sub(self.spent) as usize
    }

    /// Writes `data` with the streams that start within `range`.
    fn search(&mut self, data: &[u8], mut range: Range<usize>, depth: usize) -> io::Result<Searched> {
        let mut written = 0;
        while depth < limits::DEPTH
            && self.allowance() > 0
            && let Some((at, sign)) = find::next(data, range.clone(), depth == 0 && self.has_bare_streams)
        {
            range.start = at + 1;
            let is_first = at == 0 && (depth > 0 || self.is_at_start);
            match guarded(|| self.unpack(&data[at..], sign, is_first)) {
                Some(Found::Stream(stream)) if stream.packed.len() >= LEAST_BYTES => {
                    self.out.text(&data[written..at + stream.packed.start])?;
                    written = at + stream.packed.end;
                    range.start = written;
                    self.stream(&data[at..][stream.packed], &stream.text, stream.codec, depth)?;
                }
                Some(Found::Jpeg(scans)) => {
                    self.out.text(&data[written..at])?;
                    written = at + scans.end;
                    range.start = written;
                    self.picture(&data[at..written], scans.start, depth)?;
                }
                Some(Found::Long(header)) if depth == 0 => {
                    self.out.text(&data[written..at + header])?;
                    // A member of a zip is known by the checksum and sizes in its header, before it is read.
                    let kept = find::zip_member(&data[at..])
                        .filter(|(mark, _)| self.is_kept(mark, depth).unwrap_or(true));
                    return Ok(kept.map_or(Searched::LongStreamAt(at + header), |(_, length)| {
                        Searched::KeptStreamAt(at + header, length)
                    }));
                }
                _ => {}
            }
        }
        self.out.text(&data[written..range.end.max(written)])?;
        Ok(Searched::To(range.end.max(written)))
    }

    /// What `data` starts with. A container that does not state its length is opened only if it `is_first`.
    fn unpack(&mut self, data: &[u8], sign: Sign, is_first: bool) -> Option<Found> {
        let gathered =
            |length, order: Order| Some((0..length, order.gather(&data[..length])?, Codec::Scatter(order)));
        let is_whole = is_first && data.len() <= limits::WHOLE_BYTES;
        self.spent += ATTEMPT_BYTES;
        let (packed, text, codec) = match sign {
            Sign::Deflate(header) => return self.inflate(data, header),
            Sign::Png => {
                png::order(data, &mut self.spent).and_then(|(length, order)| gathered(length, order))?
            }
            Sign::Jpeg => return jpeg::scans(data, &mut self.spent).map(Found::Jpeg),
            Sign::Ole if is_whole => gathered(data.len(), ole::order(data)?)?,
            Sign::Dwg if is_whole => (0..data.len(), dwg::toggle_masks(data), Codec::DwgMasks),
            Sign::Ole | Sign::Dwg => return None,
            Sign::DwgPage => {
                let body = dwg::body(data)?;
                self.spent += dwg::MOST_TEXT as u64;
                let text = dwg::unpack(&data[body.clone()])?;
                self.spent -= dwg::MOST_TEXT as u64;
                (body, text, Codec::DwgPage)
            }
        };
        self.spent += text.len() as u64;
        Some(Found::Stream(Stream { packed, text, codec: Some(codec) }))
    }

    fn inflate(&mut self, data: &[u8], header: usize) -> Option<Found> {
        let (mut rest, limit) = (data.get(header..)?, self.allowance().min(limits::TEXT_BYTES));
        let mut text = Vec::new();
        self.inflater.reset();
        let stop = self.inflater.inflate(&mut rest, &mut text, limit);
        let packed = header..data.len() - rest.len();
        self.spent += text.len().max(packed.len()) as u64;
        let is_cut = !self.is_whole_file && rest.is_empty() && text.len() >= HEAD_BYTES;
        let is_long = is_cut || text.len() >= limits::TEXT_BYTES || packed.len() >= limits::AHEAD_BYTES / 2;
        match stop {
            Stop::End => Some(Found::Stream(Stream { packed, text, codec: None })),
            Stop::More if is_long => Some(Found::Long(header)),
            _ => None,
        }
    }

    /// Whether both versions have the stream with this `mark`. Nothing while listing, when that is not yet known.
    fn is_kept(&mut self, mark: &[u8], depth: usize) -> Option<bool> {
        match &mut self.goal {
            Goal::List(streams) => {
                streams.add(mark, depth);
                None
            }
            Goal::Base(flags) => Some(flags.next() == Some(true)),
            Goal::Form(shared) => Some(shared.keeps(mark)),
        }
    }

    fn stream(&mut self, packed: &[u8], text: &[u8], codec: Option<Codec>, depth: usize) -> io::Result<()> {
        // A container's text starts with the same sign as the container.
        let is_container = matches!(codec, Some(Codec::Scatter(_) | Codec::DwgMasks));
        if self.is_kept(packed, depth) == Some(true) {
            return self.out.text(packed);
        }
        let codec = if let Goal::Form(shared) = &self.goal {
            let codec = guarded(|| match codec {
                Some(codec) => codec.checked(text, packed),
                None => self.guesser.explain(packed, text, shared.has_no_base()),
            });
            if codec.is_none() {
                return self.out.text(packed);
            }
            self.out.step(&Step::Open)?;
            codec
        } else {
            None
        };
        let opened = self.opened;
        match self.table(text).filter(|_| depth + 1 < limits::DEPTH) {
            Some(table) => self.numbers(&table, text, 0)?,
            None => _ = self.search(text, usize::from(is_container)..text.len(), depth + 1)?,
        }
        if !is_container {
            self.opened = opened + packed.len() as u64;
        }
        codec.map_or(Ok(()), |codec| self.out.step(&Step::Close(codec)))
    }

    fn picture(&mut self, picture: &[u8], first_scan: usize, depth: usize) -> io::Result<()> {
        if self.is_kept(&picture[first_scan..][..jpeg::MARK_BYTES], depth) == Some(false)
            && matches!(self.goal, Goal::Form(_))
        {
            return self.recoded(picture, || Some((Codec::Jpeg, jpeg::recode(picture)?)));
        }
        self.out.text(picture)
    }

    /// Numbers are recoded only if no delta is to be made, since a delta of the plain bytes is nearly always smaller.
    fn table(&self, head: &[u8]) -> Option<Table> {
        matches!(&self.goal, Goal::Form(shared) if shared.has_no_base()).then(|| Table::recognise(head))?
    }

    fn numbers(&mut self, table: &Table, data: &[u8], mut offset: u64) -> io::Result<()> {
        for piece in data.chunks(numbers::PIECE_BYTES) {
            self.recoded(piece, || {
                table.recode(piece, offset).map(|(columns, text)| (Codec::Numbers(columns), text))
            })?;
            offset += piece.len() as u64;
        }
        Ok(())
    }

    fn recoded(&mut self, plain: &[u8], recode: impl FnOnce() -> Option<(Codec, Vec<u8>)>) -> io::Result<()> {
        let checked =
            guarded(|| recode().and_then(|(codec, text)| Some((codec.checked(&text, plain)?, text))));
        let Some((codec, text)) = checked else { return self.out.text(plain) };
        self.opened += plain.len() as u64;
        self.out.step(&Step::Open)?;
        self.out.text(&text)?;
        self.out.step(&Step::Close(codec))
    }

    /// Goes as far into the stream at the start of `window` as it can, and at least one byte.
    fn long_stream(&mut self, window: &mut Window, mut unpacker: Unpacker) -> io::Result<()> {
        let (opened, mut used) = (self.opened, 0);
        let (mut table, mut offset) = (None, 0);
        while self.allowance() > 0 {
            window.fill(limits::AHEAD_BYTES)?;
            self.read = window.read;
            let unpacked = guarded(|| match self.goal {
                Goal::Form(_) => unpacker.next_piece(window.rest(), &mut self.guesser),
                _ => unpacker.next_text(window.rest()),
            });
            let Some(unpacked) = unpacked else { break };
            if let Some(piece) = unpacked.piece {
                self.out.step(&Step::Open)?;
                match table.get_or_insert_with(|| self.table(&unpacked.text)) {
                    Some(table) => self.numbers(table, &unpacked.text, offset)?,
                    None => self.out.text(&unpacked.text)?,
                }
                self.out.step(&Step::ClosePiece(piece))?;
            } else {
                self.out.text(&unpacked.text)?;
            }
            self.spent += unpacked.text.len() as u64;
            offset += unpacked.text.len() as u64;
            used += unpacked.used as u64;
            window.advance(unpacked.used);
        }
        self.opened = opened + used;
        if used == 0 {
            self.out.text(&window.rest()[..1])?;
            window.advance(1);
        }
        Ok(())
    }
}
