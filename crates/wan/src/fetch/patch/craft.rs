//! Making one patch, and rebuilding one file. Both stream from the store into the store.
//!
//! A patch is the streams that stay packed, followed by the [difference](super::difference) of the forms.

use std::io::{self, Read, Write};
use std::thread::{self, Scope};

use hawser_content::{Pin, Purpose, Saved, Store};
use hawser_expand::{self as expand, Kept};
use hawser_model::{Content, codec};

use super::Offer;
use super::difference::{Differ, Patcher, SPANS, read_field, write_field};
use super::stream::{Pieces, Sink};

/// zstd's levels, each with the bytes of a form that it gets through in a second. See `journal/patches.md`.
const LEVELS: [(i32, f64); 3] = [(19, 2.5e6), (17, 4e6), (7, 35e6)];
const QUICKEST_LEVEL: i32 = 3;

/// A longer form is made twice rather than kept: only its end tells which streams stay packed.
const MAX_HELD_FORM_BYTES: usize = 64 << 20;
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
    pub level: Option<i32>,
}

pub fn is_expandable(store: &Store, content: Content) -> bool {
    store.read(content, 0, expand::HEAD_BYTES).is_ok_and(|head| expand::may_gain(&head))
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
        let most = unshared.as_ref().map_or(u64::MAX, |blobs| (blobs.len() as u64 + 1) * CHUNK_BYTES);
        plain_bytes(store, Pair { content, base: base.filter(|_| terms.is_hinted) }, level)
            .map(|it| it.min(most))
    };
    let mut plain_bytes = plain_at(QUICKEST_LEVEL)?;
    let plain_seconds = plain_bytes as f64 / terms.rate;
    if plain_bytes < LEAST_PLAIN_BYTES
        || terms.slack + plain_seconds < content.size as f64 / SCAN_BYTES_PER_SECOND
    {
        return Ok(None);
    }
    let Some((Saved { content: patch, pin, .. }, level)) =
        store_patch(store, pair, terms.slack + plain_seconds / 6.0, terms.level)?
    else {
        return Ok(None);
    };
    // A link compresses harder than the first estimate did.
    if patch.size > plain_bytes / 2 && level > QUICKEST_LEVEL && plain_bytes < content.size / 10 * 9 {
        plain_bytes = plain_at(level)?;
    }
    tracing::debug!(?content, ?base, plain_bytes, patch_bytes = patch.size, level, "made a patch");
    let (unshared, count) =
        (unshared.unwrap_or_default(), MAX_SAMPLES.min(patch.size / PATCH_BYTES_PER_SAMPLE) as usize);
    let samples = (0..count).filter_map(|n| unshared.get(n * unshared.len() / count)).copied().collect();
    Ok((patch.size < plain_bytes / 100 * 97)
        .then_some((Offer { patch, base, level, plain_bytes, samples }, pin)))
}

fn plain_bytes(store: &Store, Pair { content, base }: Pair, level: i32) -> io::Result<u64> {
    let mut count = 0;
    let counter = Sink(|bytes: &[u8]| {
        count += bytes.len() as u64;
        Ok(())
    });
    let mut differ = Differ::new(Pieces::of(store, base), level, SPANS, counter);
    io::copy(&mut Pieces::of(store, Some(content)), &mut differ)?;
    differ.finish()?;
    Ok(count)
}

/// Compresses as hard as fits in `seconds`, unless told, and says how hard. `None` if nothing in the file expands.
fn store_patch(
    store: &Store,
    Pair { content, base }: Pair,
    seconds: f64,
    level: Option<i32>,
) -> io::Result<Option<(Saved, i32)>> {
    let streams = base.map(|_| expand::list(Pieces::of(store, base))).transpose()?.unwrap_or_default();
    let write_form = |out: &mut dyn Write| expand::expand(Pieces::of(store, Some(content)), &streams, out);
    let (mut form, mut kept, mut form_bytes) =
        (None, Kept::default(), content.size.saturating_mul(USUAL_EXPANSION));
    if base.is_some() || form_bytes < MAX_HELD_FORM_BYTES as u64 {
        form = Some(Vec::new());
        let expanded = write_form(&mut Sink(|bytes: &[u8]| {
            form.take_if(|form| form.len() + bytes.len() > MAX_HELD_FORM_BYTES);
            form.iter_mut().for_each(|form| form.extend_from_slice(bytes));
            Ok(())
        }))?;
        if expanded.opened_bytes == 0 && base.is_none() {
            return Ok(None);
        }
        (kept, form_bytes) = (expanded.kept, expanded.form_bytes);
    }
    let fitting = LEVELS
        .into_iter()
        .find(|&(this, speed)| level.map_or(form_bytes as f64 / speed <= seconds, |it| it == this));
    let level = fitting.map_or(QUICKEST_LEVEL, |(level, _)| level);
    let saved = write_to(store, |mut out| {
        write_field(&mut out, &codec::encode(&kept))?;
        thread::scope(|scope| {
            let mut differ = Differ::new(base_form(scope, store, base, &kept)?, level, SPANS, out);
            match form {
                Some(form) => differ.write_all(&form)?,
                None => drop(write_form(&mut differ)?),
            }
            differ.finish().map(drop)
        })
    })?;
    Ok(Some((saved, level)))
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
