//! Finds the places at which a large file can be entered, so that its parts can be expanded apart and at once.
//!
//! A survey only unpacks, and only the outermost streams. It steers, and nothing depends on its being right. For
//! example, a gzip with 3 GB of text has about a thousand spans, each of which begins at a block of its one stream.

use std::io::{self, Read};

use serde::{Deserialize, Serialize};

use crate::deflate::WINDOW;
use crate::deflate::zlib::{Inflater, Stop};
use crate::find::{self, Sign};
use crate::numbers::Table;
use crate::window::Window;
use crate::{HEAD_BYTES, guarded, jpeg, limits, png};

/// A span ends once its text, and twice its bytes in the file, come to this.
const SPAN_BYTES: u64 = 4 << 20;

/// A longer file has longer spans.
const MAX_SPANS: u64 = 4096;

/// A shorter stream is not entered, since only one that is whole is searched for others.
const ENTERED_FROM_BYTES: u64 = 8 << 20;

const STEP_BYTES: usize = 256 << 10;

/// One place in about 16,000 is a mark.
const MARK_BITS: u32 = 14;
const MAX_MARKS: usize = 512;

/// What a walk must know to begin at some place in a file. The default is for the whole of a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entrance {
    /// The first byte that is read.
    pub offset: u64,
    pub(crate) has_bare_streams: bool,
    pub(crate) within: Within,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Within {
    #[default]
    WholeFile,
    NoStream,
    /// Between two blocks: how many bits of the first byte are the earlier one's, and the text so far, compressed.
    Stream(u8, Vec<u8>),
    /// With the head of the file.
    Table(Vec<u8>),
}

/// The part of a file from one entrance to the next.
#[derive(Debug)]
pub struct Span {
    /// Where it begins.
    pub entrance: Entrance,
    /// Hashes of bits of its text. Spans that have some in common have text in common.
    pub marks: Vec<u64>,
}

/// The spans of a file of `size` bytes. There are none if it can only be expanded whole.
pub fn survey(mut file: impl Read, size: u64) -> io::Result<Vec<Span>> {
    let mut window = Window::new(&mut file);
    window.fill(HEAD_BYTES)?;
    let head = window.rest()[..window.rest().len().min(HEAD_BYTES)].to_vec();
    if find::is_container(&head) && size <= limits::WHOLE_BYTES as u64 {
        return Ok(Vec::new());
    }
    let (has_bare_streams, is_table) = (find::has_bare_streams(&head), Table::recognise(&head).is_some());
    let mut survey = Survey { window, size, has_bare_streams, spans: Vec::new(), text: 0, spent: 0, hash: 0 };
    let mut inflater = Inflater::new();
    while survey.window.fill(limits::AHEAD_BYTES).map(|()| !survey.window.rest().is_empty())? {
        if survey.is_span_full() {
            survey.begin_span(0, if is_table { Within::Table(head.clone()) } else { Within::NoStream });
        }
        let data = survey.window.rest();
        let step = data.len().min(STEP_BYTES);
        let searched = if is_table || !survey.may_unpack() { 0 } else { step };
        survey.spent += 256;
        let spent = &mut survey.spent;
        let plain = match find::next(data, 0..searched, has_bare_streams) {
            None => Some(step),
            Some((0, Sign::Deflate(header))) => survey.stream(&mut inflater, header)?.then_some(0),
            Some((0, Sign::Jpeg)) => guarded(|| Some(jpeg::scans(data, spent)?.end.max(1))),
            Some((0, Sign::Png)) => guarded(|| Some(png::order(data, spent)?.0.max(1))),
            Some((at, _)) => Some(at.max(1)),
        };
        survey.pass(plain.unwrap_or(1));
    }
    Ok(survey.spans)
}

struct Survey<'a> {
    window: Window<'a>,
    size: u64,
    has_bare_streams: bool,
    spans: Vec<Span>,
    /// How much text the last span has.
    text: u64,
    /// How much has been unpacked, in vain or not.
    spent: u64,
    /// Of the last 64 bytes of text.
    hash: u64,
}

impl Survey<'_> {
    fn may_unpack(&self) -> bool {
        self.spent < limits::FREE_BYTES + limits::EXPANSION * self.window.read
    }

    fn is_span_full(&self) -> bool {
        self.spans.last().is_none_or(|span| {
            let bytes = self.window.offset() - span.entrance.offset;
            self.text + 2 * bytes >= SPAN_BYTES && bytes >= self.size / MAX_SPANS
        })
    }

    /// It begins so many bytes `back`.
    fn begin_span(&mut self, back: u64, within: Within) {
        let (offset, has_bare_streams) = (self.window.offset() - back, self.has_bare_streams);
        self.spans.push(Span { entrance: Entrance { offset, has_bare_streams, within }, marks: Vec::new() });
        self.text = 0;
    }

    /// Moves on by bytes that are their own text.
    fn pass(&mut self, bytes: usize) {
        note(&self.window.rest()[..bytes], &mut self.hash, &mut self.spans);
        self.text += bytes as u64;
        self.window.advance(bytes);
    }

    /// Goes through the stream that follows a `header`, and says whether there is one.
    fn stream(&mut self, inflater: &mut Inflater, mut header: usize) -> io::Result<bool> {
        let name = find::zip_name(self.window.rest()).map(crate::kept::hash);
        let (mut text, mut length, start) = (Vec::new(), 0, self.window.offset());
        inflater.reset();
        while self.may_unpack() {
            self.window.fill(limits::AHEAD_BYTES)?;
            text.drain(..text.len().saturating_sub(WINDOW));
            let Some(mut rest) = self.window.rest().get(header..) else { break };
            let known = text.len();
            let (stop, unused_bits) = inflater.inflate_block(&mut rest, &mut text);
            self.spent += (text.len() - known) as u64 + 256;
            let used = self.window.rest().len() - rest.len();
            if stop == Stop::Invalid || used == header && text.len() == known {
                break;
            }
            self.window.advance(used);
            note(&text[known..], &mut self.hash, &mut self.spans);
            self.text += (text.len() - known) as u64;
            (header, length) = (0, length + (text.len() - known) as u64);
            if stop == Stop::End {
                break;
            }
            if let Some(unused) = unused_bits.filter(|_| length >= ENTERED_FROM_BYTES && self.is_span_full())
            {
                let history = zstd::bulk::compress(&text[text.len() - WINDOW..], 9)?;
                self.begin_span(u64::from(unused > 0), Within::Stream((8 - unused) % 8, history));
            }
        }
        // A member that is itself compressed may have nothing else in common with its last version.
        self.spans.last_mut().into_iter().zip(name).for_each(|(span, name)| span.add(name));
        Ok(self.window.offset() > start)
    }
}

impl Span {
    fn add(&mut self, mark: u64) {
        if self.marks.len() < MAX_MARKS && self.marks.last() != Some(&mark) {
            self.marks.push(mark);
        }
    }
}

/// Gives the marks in `text` to the last span.
fn note(text: &[u8], hash: &mut u64, spans: &mut [Span]) {
    let Some(span) = spans.last_mut() else { return };
    for &byte in text {
        *hash = (*hash << 1).wrapping_add((u64::from(byte) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        if *hash >> (64 - MARK_BITS) == 0 {
            span.add(*hash);
        }
    }
}
