//! Writes and reads the expanded form.
//!
//! It is the version's byte, then segments. A segment is the length of its recipe, the recipe, and its text. So
//! corrections never interrupt the text, and a base is the same text with no recipes. A recipe is steps for
//! a stack of buffers, of which the lowest is the file. A zip of one member is `Take Open Take Close Take`.

use std::io::{self, ErrorKind, Read, Write};

use serde::{Deserialize, Serialize};

use crate::codec::Codec;
use crate::deflate::long::{Packer, Piece};
use crate::{FORM, limits};

/// A segment ends when its text and recipe have come to this.
const SEGMENT_BYTES: usize = 8 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum Step {
    /// Appends so much text to the top buffer.
    Take(usize),
    /// Puts an empty buffer on top.
    Open,
    /// Packs the top buffer, and appends that to the one below.
    Close(Codec),
    /// The same, for a piece of a long stream.
    ClosePiece(Piece),
    /// Takes the top buffer for the text before the next piece.
    CloseHistory,
}

pub struct Writer<'a> {
    out: &'a mut dyn Write,
    has_recipes: bool,
    recipe: Vec<u8>,
    text: Vec<u8>,
    /// How much of the text the recipe has taken.
    taken: usize,
    pub bytes: u64,
    pub recipe_bytes: u64,
}

impl<'a> Writer<'a> {
    pub fn new(out: &'a mut dyn Write, has_recipes: bool) -> Self {
        Self { out, has_recipes, recipe: Vec::new(), text: Vec::new(), taken: 0, bytes: 0, recipe_bytes: 0 }
    }

    pub fn text(&mut self, text: &[u8]) -> io::Result<()> {
        if !self.has_recipes {
            self.bytes += text.len() as u64;
            return self.out.write_all(text);
        }
        for piece in text.chunks(SEGMENT_BYTES) {
            self.text.extend_from_slice(piece);
            self.flush_if_full()?;
        }
        Ok(())
    }

    pub fn step(&mut self, step: &Step) -> io::Result<()> {
        self.take();
        self.push(step);
        self.flush_if_full()
    }

    fn take(&mut self) {
        if self.taken < self.text.len() {
            self.push(&Step::Take(self.text.len() - self.taken));
            self.taken = self.text.len();
        }
    }

    fn push(&mut self, step: &Step) {
        postcard::to_io(step, &mut self.recipe).expect("a vector takes any step");
    }

    fn flush_if_full(&mut self) -> io::Result<()> {
        if self.text.len() + self.recipe.len() >= SEGMENT_BYTES { self.flush() } else { Ok(()) }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if !self.has_recipes {
            return Ok(());
        }
        self.take();
        let version = if self.bytes == 0 { &[FORM][..] } else { &[] };
        for part in [version, &(self.recipe.len() as u32).to_le_bytes(), &self.recipe, &self.text] {
            self.out.write_all(part)?;
            self.bytes += part.len() as u64;
        }
        self.recipe_bytes += self.recipe.len() as u64;
        self.recipe.clear();
        self.text.clear();
        self.taken = 0;
        Ok(())
    }
}

fn invalid(why: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("the expanded form {why}"))
}

fn require(holds: bool, otherwise: &str) -> io::Result<()> {
    if holds { Ok(()) } else { Err(invalid(otherwise)) }
}

fn append(form: &mut dyn Read, bytes: usize, to: &mut Vec<u8>) -> io::Result<()> {
    require(bytes <= limits::WHOLE_BYTES, "has a part that is too long")?;
    require(form.take(bytes as u64).read_to_end(to)? == bytes, "is cut short")
}

pub fn rebuild(form: &mut dyn Read, file_bytes: u64, file: &mut dyn Write) -> io::Result<()> {
    let (mut top, mut below, mut packer) = (Vec::new(), Vec::<Vec<u8>>::new(), Packer::default());
    let (mut recipe, mut written, mut packed_text) = (Vec::new(), 0, 0);
    let most_text =
        limits::EXPANSION.saturating_mul(file_bytes).saturating_add(limits::FREE_BYTES).saturating_mul(4);
    append(form, 1, &mut recipe)?;
    require(recipe == [FORM], "is of another release")?;
    loop {
        recipe.clear();
        if form.take(4).read_to_end(&mut recipe)? == 0 {
            return require(below.is_empty() && written == file_bytes, "is cut short");
        }
        let length = u32::from_le_bytes(*recipe.first_chunk().ok_or_else(|| invalid("is cut short"))?);
        append(form, length as usize, &mut recipe)?;
        let mut steps = &recipe[4..];
        while !steps.is_empty() {
            let step;
            (step, steps) = postcard::take_from_bytes(steps).map_err(|_| invalid("has a bad recipe"))?;
            let packed = match step {
                Step::Take(bytes) => append(form, bytes, &mut top).map(|()| None)?,
                Step::Open => {
                    below.push(std::mem::take(&mut top));
                    None
                }
                Step::Close(codec) => Some(codec.pack(&top)),
                Step::ClosePiece(piece) => Some(packer.pack(&piece, &top)),
                Step::CloseHistory => {
                    packer = Packer::after(&top);
                    Some(Some(Vec::new()))
                }
            };
            if let Some(packed) = packed {
                packed_text += top.len() as u64;
                top = below.pop().ok_or_else(|| invalid("closes what is not open"))?;
                top.extend(packed.ok_or_else(|| invalid("has a stream that does not pack"))?);
            }
            let held = top.len() + below.iter().map(Vec::len).sum::<usize>();
            require(below.len() <= limits::DEPTH && held <= 2 * limits::WHOLE_BYTES, "nests too much")?;
            require(packed_text <= most_text, "takes too much work")?;
            if below.is_empty() {
                written += top.len() as u64;
                require(written <= file_bytes, "makes too long a file")?;
                file.write_all(&top)?;
                top.clear();
            }
        }
    }
}
