//! Any writer's deflate, as its text and the places where it differs from a [`Matcher`]'s predictions.

use serde::{Deserialize, Serialize};

use super::bits::{Reader, Writer};
use super::blocks::{self, Block, Kind, LITERAL, Token};
use super::matcher::{Habits, Matcher, WINDOW};
use super::writers::WRITERS;

/// Some whole blocks of a stream.
pub struct Parsed {
    /// What earlier blocks made, as far back as copies reach, and then what these make.
    pub text: Vec<u8>,
    pub start: usize,
    /// Where they end, in bits.
    pub end: usize,
    tokens: Vec<Token>,
    frame: Frame,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Frame {
    /// The count and the value of the bits in the first byte that belong to an earlier block.
    lead: (u8, u8),
    blocks: Vec<Block>,
    is_last: bool,
}

impl Parsed {
    /// Reads blocks, from `skipped` bits into `packed`, until they make `enough` or the input ends. None may pass `limit`.
    pub fn new(packed: &[u8], skipped: u8, history: &[u8], enough: usize, limit: usize) -> Option<Self> {
        let mut bits = Reader::new(packed, 0);
        let frame = Frame { lead: (skipped, bits.take(skipped) as u8), blocks: Vec::new(), is_last: false };
        let mut parsed =
            Self { text: history.to_vec(), start: history.len(), end: 0, tokens: Vec::new(), frame };
        while !parsed.frame.is_last && parsed.text.len() < enough && parsed.frame.blocks.len() < 1 << 16 {
            let (tokens, bytes) = (parsed.tokens.len(), parsed.text.len());
            let Some((block, is_last)) = blocks::read(&mut bits, &mut parsed.tokens, &mut parsed.text, limit)
            else {
                parsed.tokens.truncate(tokens);
                parsed.text.truncate(bytes);
                break;
            };
            parsed.frame.blocks.push(block);
            (parsed.frame.is_last, parsed.end) = (is_last, bits.at);
        }
        (!parsed.frame.blocks.is_empty()).then_some(parsed)
    }

    pub fn is_last(&self) -> bool {
        self.frame.is_last
    }

    /// The tokens, block by block, and whether each block is stored.
    fn blocks(&self) -> impl Iterator<Item = (&[Token], bool)> {
        let mut tokens = &self.tokens[..];
        self.frame
            .blocks
            .iter()
            .filter_map(move |block| Some((tokens.split_off(..block.tokens)?, block.kind == Kind::Stored)))
    }

    /// How many of the first `sample` tokens these habits get wrong, counting no further than `most`.
    pub fn misses(&self, habits: Habits, sample: usize, most: usize) -> usize {
        let mut matcher = Matcher::new(habits, &self.text, self.start);
        let tokens =
            self.blocks().flat_map(|(tokens, is_stored)| tokens.iter().map(move |token| (*token, is_stored)));
        let is_missed = |(token, is_stored): &(Token, bool)| {
            let is_missed = !is_stored && matcher.predict() != *token;
            matcher.advance(*token);
            is_missed
        };
        tokens.take(sample).filter(is_missed).take(most).count()
    }

    pub fn token_count(&self) -> usize {
        self.tokens.len()
    }

    pub fn corrections(&self, writer: u8) -> Option<Corrections> {
        let mut matcher = Matcher::new(WRITERS[usize::from(writer)].0, &self.text, self.start);
        let (mut runs, mut fixes, mut run) = (Vec::new(), Vec::new(), 0);
        for (tokens, is_stored) in self.blocks() {
            for token in tokens {
                if !is_stored {
                    run += 1;
                    if matcher.predict() != *token {
                        runs.push(std::mem::take(&mut run));
                        write_fix(*token, &matcher, &mut fixes)?;
                    }
                }
                matcher.advance(*token);
            }
        }
        Some(Corrections { writer, frame: self.frame.clone(), runs, fixes })
    }
}

/// A fix is 0 for a literal. For a copy it is twice its rank among the choices, counted from 2, or 1 if a distance
/// follows; plus one if it is not as long as it could be, and then by how much.
fn write_fix(token: Token, matcher: &Matcher, fixes: &mut Vec<u16>) -> Option<()> {
    if token == LITERAL {
        fixes.push(0);
        return Some(());
    }
    let rank = matcher.choices().position(|distance| distance == usize::from(token.distance));
    let short = matcher.longest(token.distance.into())? as u16 - token.length;
    fixes.push(2 * rank.map_or(1, |rank| rank as u16 + 2) + u16::from(short > 0));
    fixes.extend(rank.is_none().then_some(token.distance));
    fixes.extend((short > 0).then_some(short));
    Some(())
}

fn read_fix(matcher: &Matcher, fixes: &mut impl Iterator<Item = usize>) -> Option<Token> {
    let fix = fixes.next()?;
    let distance = match fix / 2 {
        0 => return Some(LITERAL),
        1 => fixes.next()?,
        rank => matcher.choices().nth(rank - 2)?,
    };
    let length = matcher.longest(distance)?.checked_sub(if fix % 2 == 1 { fixes.next()? } else { 0 })?;
    (length >= 3 && (1..=WINDOW).contains(&distance))
        .then_some(Token { length: length as u16, distance: distance as u16 })
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Corrections {
    /// An index into [`WRITERS`].
    writer: u8,
    frame: Frame,
    /// How many predictions lead up to each wrong one, with itself.
    runs: Vec<u32>,
    fixes: Vec<u16>,
}

impl Corrections {
    /// The blocks that make `text[start..]`. Unless the stream ends with them, a byte that they only begin is left out.
    pub fn pack(&self, text: &[u8], start: usize) -> Option<Vec<u8>> {
        let mut matcher = Matcher::new(WRITERS.get(usize::from(self.writer))?.0, text, start);
        let (mut runs, mut fixes) =
            (self.runs.iter().copied(), self.fixes.iter().map(|fix| usize::from(*fix)));
        let (mut out, mut tokens, mut run) = (Writer::default(), Vec::new(), runs.next().unwrap_or(0));
        out.put(self.frame.lead.1.into(), self.frame.lead.0 % 8);
        for (index, block) in self.frame.blocks.iter().enumerate() {
            let first = matcher.at;
            tokens.clear();
            for _ in 0..block.tokens {
                let mut token = text.get(matcher.at).map(|_| LITERAL)?;
                if block.kind != Kind::Stored {
                    token = matcher.predict();
                    run = run.wrapping_sub(1);
                    if run == 0 {
                        (token, run) = (read_fix(&matcher, &mut fixes)?, runs.next().unwrap_or(0));
                    }
                }
                tokens.push(token);
                matcher.advance(token);
            }
            let is_last = self.frame.is_last && index + 1 == self.frame.blocks.len();
            blocks::write(&block.kind, is_last, &tokens, &text[first..matcher.at], &mut out)?;
        }
        if self.frame.is_last {
            out.put_bytes(&[]);
        }
        Some(out.into_whole_bytes())
    }

    pub fn miss_count(&self) -> usize {
        self.runs.len()
    }

    /// Whether one call of zlib could have made it. An empty block comes from a flush.
    pub fn looks_like_zlib(&self) -> bool {
        self.runs.len() <= 1 && self.frame.blocks.iter().all(|block| block.tokens > 0)
    }
}
