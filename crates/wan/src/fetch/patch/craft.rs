//! Making one patch, and rebuilding one file. Both stream from the store into the store.
//!
//! A patch is the streams that stay packed, followed by the [difference](super::difference) of the forms.

use std::io::{self, Read, Write};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use hawser_content::{Pin, Purpose, Saved, Store};
use hawser_expand::{self as expand, Kept, Streams};
use hawser_model::{Content, codec};

use super::Offer;
use super::difference::{Differ, Level, Patcher, SPANS, read_field, write_field};
use super::stream::{Pieces, Sink};

/// The hard levels, each with how many times as long as the usual one it takes. They save about this share.
const HARD_LEVELS: [(Level, f64); 2] = [(Level::Hardest, 16.0), (Level::Hard, 10.0)];
const HARD_GAIN: f64 = 0.15;

/// No hard level gets through a form faster.
const HARD_BYTES_PER_SECOND: f64 = 6e6;

/// A hard level is given up once it has taken so many times the time that there was.
const OVERRUN: f64 = 1.5;

/// The most that a patch may be of what plain blobs would cost.
const WORTH_SENDING: f64 = 0.97;

const MAX_HELD_BYTES: usize = 128 << 20;
const USUAL_EXPANSION: u64 = 6;
const MAX_KEPT_BYTES: usize = 8 << 20;

/// How fast a file is gone through when nearly all of its streams stay packed.
const SCAN_BYTES_PER_SECOND: f64 = 20e6;

/// A plain difference of less than this leaves nothing to gain.
const LEAST_PLAIN_BYTES: u64 = 2 << 10;

/// A little over the average chunk.
const CHUNK_BYTES: u64 = 96 << 10;
const MAX_LISTED_BLOBS: usize = 1 << 18;

/// Each sample may cost a thousandth of the patch.
const PATCH_BYTES_PER_SAMPLE: u64 = 32 << 10;
const MAX_SAMPLES: u64 = 8;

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

pub fn is_expandable(store: &Store, content: Content) -> bool {
    let head = store.read(content, 0, expand::HEAD_BYTES);
    head.is_ok_and(|head| hawser_contain::catch(|| expand::may_gain(&head)) == Some(true))
}

/// Stores a patch, unless plain blobs would do about as well.
pub fn make(
    store: &Store,
    pair @ Pair { content, base }: Pair,
    terms: Terms,
) -> io::Result<Option<(Offer, Pin)>> {
    let _pins = (store.pin(content), base.map(|base| store.pin(base)));
    let unshared = store.blobs_beyond(content, base, MAX_LISTED_BLOBS).map_err(io::Error::other)?;
    let plain_at = |level| {
        let (old, mut new) =
            (Pieces::of(store, base.filter(|_| terms.is_hinted)), Pieces::of(store, Some(content)));
        let bytes =
            count(|out| differ(old, level, None, out, |differ| io::copy(&mut new, differ).map(drop)))?;
        io::Result::Ok(
            unshared.as_ref().map_or(bytes, |blobs| bytes.min((blobs.len() as u64 + 1) * CHUNK_BYTES)),
        )
    };
    let mut plain_bytes = plain_at(Level::Quickest)?;
    let plain_seconds = plain_bytes as f64 / terms.rate;
    if plain_bytes < LEAST_PLAIN_BYTES
        || terms.slack + plain_seconds < content.size as f64 / SCAN_BYTES_PER_SECOND
    {
        return Ok(None);
    }

    let Some((Saved { content: patch, pin, .. }, level)) =
        Form::of(store, pair)?.store_patch(terms, plain_bytes)?
    else {
        return Ok(None);
    };
    // A link compresses harder than the first estimate did.
    if patch.size > plain_bytes / 2 && plain_bytes < content.size / 10 * 9 {
        plain_bytes = plain_at(if level == Level::Usual { level } else { Level::Hard })?;
    }
    tracing::debug!(?content, ?base, plain_bytes, patch_bytes = patch.size, ?level, "made a patch");
    let (unshared, count) =
        (unshared.unwrap_or_default(), MAX_SAMPLES.min(patch.size / PATCH_BYTES_PER_SAMPLE) as usize);
    let samples = (0..count).filter_map(|n| unshared.get(n * unshared.len() / count)).copied().collect();
    let is_worth_it = (patch.size as f64) < plain_bytes as f64 * WORTH_SENDING;
    Ok(is_worth_it.then_some((Offer { patch, base, level, plain_bytes, samples }, pin)))
}

/// The expanded form of a pair's content, which can be gone through several times.
struct Form<'a> {
    store: &'a Store,
    pair: Pair,
    streams: Streams,
    kept: Kept,
    bytes: u64,
    /// Lightly compressed. Without it, the file is expanded again.
    held: Option<Vec<u8>>,
}

impl<'a> Form<'a> {
    fn of(store: &'a Store, pair @ Pair { content, base }: Pair) -> io::Result<Self> {
        let streams = base.map(|_| expand::list(Pieces::of(store, base))).transpose()?.unwrap_or_default();
        let bytes = content.size.saturating_mul(USUAL_EXPANSION);
        let form = Self { store, pair, streams, kept: Kept::default(), bytes, held: None };
        // Only the end of the form tells which of a base's streams stay packed.
        if base.is_none() && content.size > MAX_HELD_BYTES as u64 {
            return Ok(form);
        }
        let mut held = Some(Vec::new());
        let hold = Sink(|bytes: &[u8]| {
            held.take_if(|held| held.len() + bytes.len() > MAX_HELD_BYTES);
            held.iter_mut().for_each(|held| held.extend_from_slice(bytes));
            Ok(())
        });
        let mut holder = zstd::Encoder::new(hold, 1)?;
        let expanded = expand::expand(Pieces::of(store, Some(content)), &form.streams, &mut holder)?;
        holder.finish()?;
        Ok(Self { kept: expanded.kept, bytes: expanded.form_bytes, held, ..form })
    }

    /// Compresses as hard as there is time for, which a trial shows. `None` if that shows no gain.
    fn store_patch(&self, terms: Terms, plain_bytes: u64) -> io::Result<Option<(Saved, Level)>> {
        let store_at = |level, deadline| {
            write_to(self.store, |out| self.write_patch(level, deadline, out))
                .map(|saved| Some((saved, level)))
        };
        let seconds_for = |patch_bytes: u64| terms.slack + HARD_GAIN * patch_bytes as f64 / terms.rate;
        if terms.level.is_some()
            || self.held.is_none()
            || self.bytes as f64 / HARD_BYTES_PER_SECOND > seconds_for(plain_bytes)
        {
            return store_at(terms.level.unwrap_or(Level::Usual), None);
        }
        let began = Instant::now();
        let trial_bytes = count(|out| self.write_patch(Level::Usual, None, out))?;
        if trial_bytes as f64 * (1.0 - HARD_GAIN) > plain_bytes as f64 * WORTH_SENDING {
            return Ok(None);
        }
        let (took, seconds) = (began.elapsed().as_secs_f64(), seconds_for(trial_bytes));
        let deadline =
            Duration::try_from_secs_f64(seconds * OVERRUN).ok().and_then(|it| Instant::now().checked_add(it));
        let fitting = HARD_LEVELS.into_iter().find(|(_, times)| took * times <= seconds);
        match fitting.map(|(level, _)| store_at(level, deadline)) {
            Some(Ok(Some(hard))) if hard.0.content.size <= trial_bytes => Ok(Some(hard)),
            _ => store_at(Level::Usual, None),
        }
    }

    fn write_patch(
        &self,
        level: Level,
        deadline: Option<Instant>,
        mut out: &mut dyn Write,
    ) -> io::Result<()> {
        let Self { store, pair: Pair { content, base }, streams, kept, held, .. } = self;
        write_field(&mut out, &codec::encode(kept))?;
        thread::scope(|scope| {
            differ(base_form(scope, store, *base, kept)?, level, deadline, out, |differ| match held {
                Some(held) => zstd::stream::copy_decode(held.as_slice(), differ),
                None => expand::expand(Pieces::of(store, Some(*content)), streams, differ).map(drop),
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
    let mut differ = Differ::new(old, level, SPANS, out);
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

/// Stores `content`, given that the patch and its base are here.
pub fn rebuild(store: &Store, content: Content, offer: &Offer) -> io::Result<Pin> {
    let pin = store.pin(content);
    if store.holds(content).map_err(io::Error::other)? {
        return Ok(pin);
    }
    let mut patch = Pieces::of(store, Some(offer.patch));
    let kept: Kept = codec::decode(&read_field(&mut patch, MAX_KEPT_BYTES)?).map_err(io::Error::other)?;
    let most_bytes = content
        .size
        .saturating_mul(2 * expand::limits::EXPANSION)
        .saturating_add(2 * expand::limits::FREE_BYTES);
    let saved = write_to(store, |out| {
        thread::scope(|scope| {
            let form = Patcher::new(base_form(scope, store, offer.base, &kept)?, SPANS, patch);
            expand::rebuild(form.take(most_bytes), content.size, out)
        })
    })?;
    if saved.content == content { Ok(pin) } else { Err(io::Error::other("it makes other bytes")) }
}

fn base_form<'scope>(
    scope: &'scope Scope<'scope, '_>,
    store: &'scope Store,
    base: Option<Content>,
    kept: &'scope Kept,
) -> io::Result<Pieces<'scope>> {
    match base {
        Some(_) => {
            Pieces::written_by(scope, move |out| expand::base(Pieces::of(store, base), kept, out).map(drop))
        }
        None => Ok(Pieces::of(store, None)),
    }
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

    #[test]
    fn only_the_right_patch_on_the_right_base_makes_the_file() {
        let ((_here, sender), (_there, receiver)) = (store(), store());
        let (base, other) = (gzip(&receiver, &text(1)), gzip(&receiver, &text(2)));
        let pair = Pair { content: gzip(&sender, &text(1)[9..]), base: Some(gzip(&sender, &text(1))) };
        let (offer, _pin) = make(&sender, pair, TERMS).unwrap().unwrap();
        assert!(offer.patch.size < base.size / 4, "{offer:?}");
        let sound = sender.read(offer.patch, 0, usize::MAX).unwrap();
        let makes_it = |bytes: &[u8], base| {
            let offer = Offer { patch: receiver.save(bytes).unwrap().content, base, ..offer.clone() };
            let is_made = rebuild(&receiver, pair.content, &offer).is_ok();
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
        assert!(hard.patch.size < quick.patch.size);
        assert_eq!([made(1000.0, Some(quick.level)), made(0.0, Some(hard.level))], [quick, hard]);
    }
}
