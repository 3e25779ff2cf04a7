//! Goes through a file and the streams in it. Every byte is written once: as it is, or as part of a stream's text.

use std::io::{self, Read, Write};

use crate::deflate::Guesser;
use crate::form::{Step, Writer};
use crate::kept::{Flags, Shared, Streams};
use crate::long::Unpacker;
use crate::window::Window;
use crate::zlib::{Inflater, Stop};
use crate::{Expanded, find, guarded, limits};

/// A shorter stream gains less than its recipe costs.
const LEAST_BYTES: usize = 48;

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
}

/// Why a search stopped, and how far it had come.
enum Searched {
    To(usize),
    LongStreamAt(usize),
}

impl<'a, 'old> Walk<'a, 'old> {
    pub fn new(goal: Goal<'a, 'old>, out: &'a mut dyn Write) -> Self {
        let out = Writer::new(out, matches!(goal, Goal::Form(_)));
        Self { goal, out, inflater: Inflater::new(), guesser: Guesser::new(), read: 0, spent: 0, opened: 0 }
    }

    pub fn file(mut self, file: &mut dyn Read) -> io::Result<Expanded> {
        let mut window = Window::new(file);
        loop {
            window.fill(2 * limits::AHEAD_BYTES)?;
            self.read = window.read;
            let data = window.rest();
            if data.is_empty() {
                break;
            }
            let until = if window.has_ended() { data.len() } else { data.len() - limits::AHEAD_BYTES };
            match self.search(data, until, 0)? {
                Searched::To(end) => window.advance(end),
                Searched::LongStreamAt(start) => {
                    window.advance(start);
                    self.long_stream(&mut window)?;
                }
            }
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

    /// Writes `data` with the streams that start before `until`.
    fn search(&mut self, data: &[u8], until: usize, depth: usize) -> io::Result<Searched> {
        let (mut written, mut at, mut text) = (0, 0, Vec::new());
        while at < until && depth < limits::DEPTH {
            let start = find::deflate(&data[at..]).map(|header| at + header);
            at += 1;
            let Some(start) = start.filter(|start| *start < data.len()) else { continue };
            let (mut rest, limit) = (&data[start..], self.allowance().min(limits::TEXT_BYTES));
            text.clear();
            self.inflater.reset();
            let stop = self.inflater.inflate(&mut rest, &mut text, limit);
            let packed = &data[start..data.len() - rest.len()];
            self.spent += text.len().max(packed.len()) as u64;
            let is_long = text.len() >= limits::TEXT_BYTES || packed.len() >= limits::AHEAD_BYTES / 2;
            if stop == Stop::End && packed.len() >= LEAST_BYTES {
                self.out.text(&data[written..start])?;
                self.stream(packed, &text, depth)?;
                at = start + packed.len();
                written = at;
            } else if stop == Stop::More && is_long && depth == 0 {
                self.out.text(&data[written..start])?;
                return Ok(Searched::LongStreamAt(start));
            }
        }
        self.out.text(&data[written..until.max(written)])?;
        Ok(Searched::To(until.max(written)))
    }

    fn stream(&mut self, packed: &[u8], text: &[u8], depth: usize) -> io::Result<()> {
        let codec = match &mut self.goal {
            Goal::List(streams) => {
                streams.add(packed, depth);
                None
            }
            Goal::Base(flags) => match flags.next() {
                Some(true) => return self.out.text(packed),
                _ => None,
            },
            Goal::Form(shared) => {
                let codec =
                    guarded(|| if shared.keeps(packed) { None } else { self.guesser.explain(packed, text) });
                if codec.is_none() {
                    return self.out.text(packed);
                }
                self.out.step(&Step::Open)?;
                codec
            }
        };
        self.opened += if depth == 0 { packed.len() as u64 } else { 0 };
        self.search(text, text.len(), depth + 1)?;
        codec.map_or(Ok(()), |codec| self.out.step(&Step::Close(codec)))
    }

    /// Goes as far into the stream at the start of `window` as it can, and at least one byte.
    fn long_stream(&mut self, window: &mut Window) -> io::Result<()> {
        let guesser = matches!(self.goal, Goal::Form(_)).then_some(&mut self.guesser);
        let (mut unpacker, opened) = (Unpacker::new(window.rest(), guesser), self.opened);
        while self.allowance() > 0 {
            window.fill(limits::AHEAD_BYTES)?;
            self.read = window.read;
            let Some(unpacked) = unpacker.next(window.rest()) else { break };
            if let Some(piece) = unpacked.piece {
                self.out.step(&Step::Open)?;
                self.out.text(&unpacked.text)?;
                self.out.step(&Step::ClosePiece(piece))?;
            } else {
                self.out.text(&unpacked.text)?;
            }
            self.spent += unpacked.text.len() as u64;
            self.opened += unpacked.used as u64;
            window.advance(unpacked.used);
        }
        if self.opened == opened {
            self.out.text(&window.rest()[..1])?;
            window.advance(1);
        }
        Ok(())
    }
}
