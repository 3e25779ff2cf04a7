//! Making one patch, and applying one. Both stream from the store into the store.
//!
//! A patch is a [`Preface`], followed by the [difference](super::difference) of the forms.

use std::io::{self, Read, Write};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use hawser_content::{Pin, Purpose, Saved, Store};
use hawser_expand::{self as expand, Kept, Streams};
use hawser_model::{Content, codec};
use serde::{Deserialize, Serialize};

use super::Patch;
use super::difference::{Differ, Level, Patcher, SPANS, read_field, write_field};
use super::slice::{Excerpt, Slice};
use super::stream::{Pieces, Sink};

/// The hard level saves about this share of what the usual one leaves.
const HARD_GAIN: f64 = 0.3;

/// How much of a patch at the hard level one processor makes in a second, or undoes.
pub const HARD_BYTES_PER_SECOND: f64 = 350e3;

/// What a slow link's compressor leaves of what the usual level does.
const STRONG_SHARE: f64 = 0.9;

/// The hard level is given up once it has taken so many times the time that there was.
const OVERRUN: f64 = 1.5;

/// A short piece of work can seem slower than this by bad luck.
const MAX_LOAD: f64 = 4.0;

/// The most that a patch may be of what plain blobs would cost.
const WORTH_SENDING: f64 = 0.97;

/// No table of numbers is expected to shrink more.
const MOST_NUMBERS_GAIN: u64 = 20;

const MAX_HELD_BYTES: usize = 128 << 20;
const MAX_PREFACE_BYTES: usize = 8 << 20;

/// How fast a file is gone through when nearly all of its streams stay packed.
const SCAN_BYTES_PER_SECOND: f64 = 20e6;

/// A plain difference of less than this leaves nothing to gain.
const LEAST_PLAIN_BYTES: u64 = 2 << 10;

/// Each sample may cost a thousandth of the patch, or a ten-thousandth of what that stands for.
const PATCH_BYTES_PER_SAMPLE: u64 = 32 << 10;

/// What a patch leads to, and from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Pair {
    pub content: Content,
    pub base: Option<Content>,
}

/// How much time there is.
#[derive(Clone, Copy)]
pub struct Terms {
    /// The link's bytes a second.
    pub rate: f64,
    /// For how many seconds it has other things to carry.
    pub slack: f64,
    /// Plain blobs would be sent against the base too.
    pub is_hinted: bool,
    /// See [`super::Wish::level`].
    pub level: Option<Level>,
}

#[derive(Serialize, Deserialize)]
struct Preface {
    old: Option<Excerpt>,
    kept: Kept,
    /// How many bytes the form makes before the first chunk.
    lead_bytes: u32,
}

pub fn is_expandable(store: &Store, content: Content) -> bool {
    let head = store.read(content, 0, expand::HEAD_BYTES);
    head.is_ok_and(|head| hawser_contain::catch(|| expand::may_gain(&head)) == Some(true))
}

/// Stores a patch, unless plain blobs would do about as well.
pub fn make(store: &Store, pair: Pair, slice: &Slice, terms: Terms) -> io::Result<Option<(Patch, Pin)>> {
    let (Pair { content, base }, Slice { range, samples, .. }) = (pair, slice);
    let (_pins, size) = ((store.pin(content), base.map(|base| store.pin(base))), range.end - range.start);
    let plain_at = |level| {
        let old = slice.old.as_ref().zip(base).filter(|_| terms.is_hinted);
        let old = old.map_or_else(Pieces::none, |(old, base)| old.read(store, base));
        let mut new = Pieces::of(store, content, range.clone());
        let bytes =
            count(|out| differ(old, level, None, out, |differ| io::copy(&mut new, differ).map(drop)))?;
        io::Result::Ok(bytes.min(slice.unshared_bytes))
    };
    let mut plain_bytes = plain_at(Level::Quickest)?;
    let plain_seconds = plain_bytes as f64 / terms.rate;
    if plain_bytes < LEAST_PLAIN_BYTES || terms.slack + plain_seconds < size as f64 / SCAN_BYTES_PER_SECOND {
        return Ok(None);
    }

    let (began, used) = (Instant::now(), processor_seconds());
    let load = || (began.elapsed().as_secs_f64() / (processor_seconds() - used)).clamp(1.0, MAX_LOAD);
    let (alone, mut form) = (Slice { old: None, ..slice.clone() }, Form::of(store, pair, slice)?);
    // Numbers are recoded only without a base, and the survey before may have none in common with this one.
    if !form.is_opened && slice.old.is_some() && plain_bytes > size / MOST_NUMBERS_GAIN {
        let recoded = Form::of(store, pair, &alone)?;
        let bytes = |form: &Form| count(|out| form.write_patch(Level::Usual, None, out));
        if recoded.is_opened && bytes(&recoded)? < bytes(&form)? {
            form = recoded;
        }
    }
    let Some((Saved { content: patch, pin, .. }, level)) = form.store_patch(terms, plain_bytes, load())?
    else {
        return Ok(None);
    };
    // A link compresses harder than the first estimate did.
    if patch.size > plain_bytes / 2 && plain_bytes < size / 10 * 9 {
        plain_bytes = (plain_at(Level::Usual)? as f64 * STRONG_SHARE) as u64;
    }
    tracing::debug!(?content, ?range, ?base, plain_bytes, patch_bytes = patch.size, ?level, "made a patch");
    let count = samples.len().min((patch.size.max(size / 10) / PATCH_BYTES_PER_SAMPLE) as usize);
    let samples = (0..count).map(|n| samples[n * samples.len() / count]).collect();
    let is_worth_it = (patch.size as f64) < plain_bytes as f64 * WORTH_SENDING;
    Ok(is_worth_it
        .then_some((Patch { content: patch, range: range.clone(), level, plain_bytes, samples }, pin)))
}

/// Of this thread.
fn processor_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::try_from(time).unwrap_or_default().as_secs_f64()
}

/// The expanded form of a slice, which can be gone through several times.
struct Form<'a> {
    store: &'a Store,
    pair: Pair,
    slice: &'a Slice,
    streams: Streams,
    kept: Kept,
    bytes: u64,
    /// Whether anything in it has been unpacked or recoded.
    is_opened: bool,
    /// Lightly compressed. Without it, the file is expanded again.
    held: Option<Vec<u8>>,
}

impl<'a> Form<'a> {
    fn of(store: &'a Store, pair @ Pair { content, base }: Pair, slice: &'a Slice) -> io::Result<Self> {
        let (Slice { new, old, .. }, size) = (slice, slice.range.end - slice.range.start);
        let streams = old.as_ref().zip(base).map(|(old, base)| old.entrance.list(old.read(store, base)));
        let streams = streams.transpose()?.unwrap_or_default();
        let form = Self {
            store,
            pair,
            slice,
            streams,
            kept: Kept::default(),
            bytes: 0,
            is_opened: true,
            held: None,
        };
        // Only the end of the form tells which of a base's streams stay packed.
        if old.is_none() && size > MAX_HELD_BYTES as u64 {
            return Ok(form);
        }
        let mut held = Some(Vec::new());
        let hold = Sink(|bytes: &[u8]| {
            held.take_if(|held| held.len() + bytes.len() > MAX_HELD_BYTES);
            held.iter_mut().for_each(|held| held.extend_from_slice(bytes));
            Ok(())
        });
        let mut holder = zstd::Encoder::new(hold, 1)?;
        let expanded = new.entrance.expand(new.read(store, content), &form.streams, &mut holder)?;
        holder.finish()?;
        Ok(Self {
            kept: expanded.kept,
            is_opened: expanded.opened_bytes > 0,
            bytes: expanded.form_bytes,
            held,
            ..form
        })
    }

    /// Compresses as hard as there is time for, which a trial shows. `None` if that shows no gain.
    ///
    /// Work takes `load` times as long as it would with a processor to itself.
    fn store_patch(&self, terms: Terms, plain_bytes: u64, load: f64) -> io::Result<Option<(Saved, Level)>> {
        let store_at = |level, deadline| {
            write_to(self.store, |out| self.write_patch(level, deadline, out))
                .map(|saved| Some((saved, level)))
        };
        if terms.level.is_some() || self.held.is_none() {
            return store_at(terms.level.unwrap_or(Level::Usual), None);
        }
        let mut trial = Vec::new();
        self.write_patch(Level::Usual, None, &mut trial)?;
        let (hard_bytes, saved_bytes) =
            (trial.len() as f64 * (1.0 - HARD_GAIN), trial.len() as f64 * HARD_GAIN);
        if hard_bytes > plain_bytes as f64 * WORTH_SENDING {
            return Ok(None);
        }
        let seconds = terms.slack + saved_bytes / terms.rate;
        let deadline =
            Duration::try_from_secs_f64(seconds * OVERRUN).ok().and_then(|it| Instant::now().checked_add(it));
        let is_noise = trial.len() as f64 > self.bytes as f64 * WORTH_SENDING;
        let fits = !is_noise && load * hard_bytes / HARD_BYTES_PER_SECOND <= seconds;
        match fits.then(|| store_at(Level::Hard, deadline)) {
            Some(Ok(Some(hard))) if hard.0.content.size < trial.len() as u64 => Ok(Some(hard)),
            _ => Ok(Some((write_to(self.store, |out| out.write_all(&trial))?, Level::Usual))),
        }
    }

    fn write_patch(
        &self,
        level: Level,
        deadline: Option<Instant>,
        mut out: &mut dyn Write,
    ) -> io::Result<()> {
        let Self {
            store,
            pair: Pair { content, base },
            slice: Slice { range, new, old, .. },
            streams,
            held,
            ..
        } = self;
        let lead_bytes = u32::try_from(range.start - new.entrance.offset).map_err(io::Error::other)?;
        let preface = Preface { old: old.clone(), kept: self.kept.clone(), lead_bytes };
        write_field(&mut out, &codec::encode(&preface))?;
        thread::scope(|scope| {
            differ(base_form(scope, store, *base, &preface)?, level, deadline, out, |differ| match held {
                Some(held) => zstd::stream::copy_decode(held.as_slice(), differ),
                None => new.entrance.expand(new.read(store, *content), streams, differ).map(drop),
            })
        })
    }
}

/// Writes to `out` how what `write` writes differs from `old`.
fn differ(
    old: Pieces,
    level: Level,
    deadline: Option<Instant>,
    out: &mut dyn Write,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    let mut differ = Differ::new(old, level, SPANS, out)?;
    differ.deadline = deadline;
    write(&mut differ)?;
    differ.finish().map(drop)
}

fn count(write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> io::Result<u64> {
    let mut count = 0;
    write(&mut Sink(|bytes: &[u8]| {
        count += bytes.len() as u64;
        Ok(())
    }))?;
    Ok(count)
}

/// Stores the chunks that a patch makes, given that it and its base are here.
pub fn rebuild(store: &Store, Pair { content, base }: Pair, patch: &Patch) -> io::Result<Pin> {
    let pin = store.pin(content);
    if store.holds(content).map_err(io::Error::other)? {
        return Ok(pin);
    }
    let mut difference = Pieces::of(store, patch.content, 0..u64::MAX);
    let preface = read_field(&mut difference, MAX_PREFACE_BYTES)?;
    let preface: Preface = codec::decode(&preface).map_err(io::Error::other)?;
    let size = patch.file_bytes().saturating_add(preface.lead_bytes.into()).min(content.size);
    let most_bytes =
        size.saturating_mul(2 * expand::limits::EXPANSION).saturating_add(2 * expand::limits::FREE_BYTES);
    let saved = write_to(store, |out| {
        let mut lead = preface.lead_bytes as usize;
        let out = Sink(|bytes: &[u8]| {
            let skipped = lead.min(bytes.len());
            lead -= skipped;
            out.write_all(&bytes[skipped..])
        });
        thread::scope(|scope| {
            let form = Patcher::new(base_form(scope, store, base, &preface)?, patch.level, SPANS, difference);
            expand::rebuild(form.take(most_bytes), size, out)
        })
    })?;
    // Chunks are named by their bytes, so a wrong one among those of a slice is only of no use.
    let is_right = match patch.range == (0..content.size) {
        true => saved.content == content,
        false => patch.samples.iter().all(|&id| store.is_stored(id).unwrap_or(false)),
    };
    if is_right { Ok(saved.pin) } else { Err(io::Error::other("it makes other bytes")) }
}

fn base_form<'scope>(
    scope: &'scope Scope<'scope, '_>,
    store: &'scope Store,
    base: Option<Content>,
    Preface { old, kept, .. }: &'scope Preface,
) -> io::Result<Pieces<'scope>> {
    let Some((old, base)) = old.as_ref().zip(base) else { return Ok(Pieces::none()) };
    Pieces::written_by(scope, move |out| old.entrance.base(old.read(store, base), kept, out).map(drop))
}

/// Like other sites' work, this stops well before people here run out of room.
fn write_to(store: &Store, write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> io::Result<Saved> {
    let mut writer = store.writer(Purpose::Incoming);
    write(&mut Sink(|bytes: &[u8]| writer.write(bytes).map_err(io::Error::other)))?;
    writer.finish().map_err(io::Error::other)
}

#[cfg(test)]
pub mod tests {
    use flate2::write::GzEncoder;

    use super::*;
    use crate::fetch::patch::slice::slices;
    use crate::fetch::tests::world::noise;

    const TERMS: Terms = Terms { rate: 250_000.0, slack: 0.0, is_hinted: true, level: None };

    pub fn gzip(store: &Store, text: &[u8]) -> Content {
        let mut packer = GzEncoder::new(Vec::new(), flate2::Compression::default());
        packer.write_all(text).unwrap();
        store.save(&packer.finish().unwrap()).unwrap().content
    }

    pub fn text(seed: u64) -> Vec<u8> {
        noise(seed, 30_000).into_iter().flat_map(|byte| format!("part {byte},").into_bytes()).collect()
    }

    fn store() -> (tempfile::TempDir, Store) {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Default::default()).unwrap();
        (dir, store)
    }

    /// Of a file that is one slice.
    fn make(store: &Store, pair: Pair, terms: Terms) -> io::Result<Option<(Patch, Pin)>> {
        super::make(store, pair, &slices(store, pair)?[0], terms)
    }

    /// Two versions of one stream of several slices, with no chunk in common. The later has its halves exchanged.
    pub fn long_pair(store: &Store) -> Pair {
        let old = Vec::from_iter(noise(1, 26 << 20).into_iter().map(|byte| b'0' + byte % 64));
        let (first, second) = old.split_at(old.len() / 2);
        let new = second.chunks(20_000).chain(first.chunks(20_000)).map(|part| &part[1..]);
        Pair { content: gzip(store, &Vec::from_iter(new).concat()), base: Some(gzip(store, &old)) }
    }

    #[test]
    fn the_slices_of_one_long_stream_find_their_text_and_make_every_chunk_in_any_order() {
        let ((_here, sender), (_there, receiver)) = (store(), store());
        let pair = long_pair(&sender);
        let _base = receiver.save(&sender.read(pair.base.unwrap(), 0, usize::MAX).unwrap()).unwrap();
        let (slices, mut bytes) = (slices(&sender, pair).unwrap(), 0);
        assert!(slices.len() >= 3);
        for slice in slices.iter().rev() {
            let (patch, _pin) = super::make(&sender, pair, slice, TERMS).unwrap().unwrap();
            receiver.save(&sender.read(patch.content, 0, usize::MAX).unwrap()).unwrap();
            let _made = rebuild(&receiver, pair, &patch).unwrap();
            bytes += patch.content.size;
        }
        let mut chunks = sender.chunks_beyond(pair.content, None, usize::MAX).unwrap().unwrap();
        assert!(chunks.all(|(_, id)| receiver.is_stored(id).unwrap()));
        assert!(bytes < pair.content.size / 50, "{bytes} of {}", pair.content.size);
    }

    #[test]
    fn only_the_right_patch_on_the_right_base_makes_the_file() {
        let ((_here, sender), (_there, receiver)) = (store(), store());
        let (base, other) = (gzip(&receiver, &text(1)), gzip(&receiver, &text(2)));
        let pair = Pair { content: gzip(&sender, &text(1)[9..]), base: Some(gzip(&sender, &text(1))) };
        let (offer, _pin) = make(&sender, pair, TERMS).unwrap().unwrap();
        assert!(offer.content.size < base.size / 4, "{offer:?}");
        let sound = sender.read(offer.content, 0, usize::MAX).unwrap();
        let makes_it = |bytes: &[u8], base| {
            let offer = Patch { content: receiver.save(bytes).unwrap().content, ..offer.clone() };
            let is_made = rebuild(&receiver, Pair { base, ..pair }, &offer).is_ok();
            assert_eq!(receiver.holds(pair.content).unwrap(), is_made);
            is_made
        };
        assert!(!makes_it(&sound, Some(other)) && !makes_it(&sound, None));
        for length in (0..sound.len()).step_by(sound.len() / 20) {
            assert!(!makes_it(&sound[..length], Some(base)));
            assert!(!makes_it(&[&sound[..length], &noise(3, 40), &sound[length..]].concat(), Some(base)));
        }
        assert!(makes_it(&sound, Some(base)));
    }

    #[test]
    fn new_soundings_go_as_numbers_though_other_soundings_were_taken_for_their_base() {
        let (_dir, store) = store();
        let [base, content] = [1, 2].map(|seed: u64| {
            let sounding = |(at, byte): (u64, u8)| {
                format!("{}.25 {}.50 -41.{byte:03}\n", 7 * at + seed, 900_000 * seed + 13 * at)
            };
            store
                .save(String::from_iter((0..).zip(noise(seed, 20_000)).map(sounding)).as_bytes())
                .unwrap()
                .content
        });
        let bytes = |base| make(&store, Pair { content, base }, TERMS).unwrap().unwrap().0.content.size;
        assert_eq!(bytes(Some(base)), bytes(None));
    }

    #[test]
    fn a_patch_that_gains_nothing_is_not_offered() {
        let (_dir, store) = store();
        let (packed_noise, base) = (gzip(&store, &noise(1, 200_000)), gzip(&store, &text(1)));
        let touched =
            store.save(&[store.read(base, 0, usize::MAX).unwrap(), vec![1]].concat()).unwrap().content;
        for pair in [Pair { content: packed_noise, base: None }, Pair { content: touched, base: Some(base) }]
        {
            assert!(make(&store, pair, TERMS).unwrap().is_none());
        }
    }

    #[test]
    fn a_patch_that_is_made_again_at_its_level_is_the_same() {
        let (_dir, store) = store();
        let pair =
            Pair { content: gzip(&store, &[text(2), text(1)].concat()), base: Some(gzip(&store, &text(1))) };
        let made = |slack, level| make(&store, pair, Terms { slack, level, ..TERMS }).unwrap().unwrap().0;
        let (quick, hard) = (made(0.0, None), made(1000.0, None));
        assert!(hard.content.size < quick.content.size);
        assert_eq!([made(1000.0, Some(quick.level)), made(0.0, Some(hard.level))], [quick, hard]);
    }
}
