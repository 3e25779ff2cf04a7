//! What "safe without me" means for a site that is retired, a former primary, and superseded nodes.
//!
//! **They may go once this site has sound bytes of every version that they hold**: shown or incoming, deleted or replaced.
//! That goes by the bytes, never by what the log calls stored, which may be the leaver's own earlier word. Only the leaver's
//! answer that it lacks something excuses it. Silence and a failing disk are errors.

use std::collections::{HashMap, HashSet};
use std::io;

use futures_util::future::join_all;
use hawser_content::{self as content, Assembly, Blob, BlobId, Pin, Proof, Purpose, Scrutiny, Store};
use hawser_model::{Content, ObjectId, Seen};
use hawser_site::{BytesError, Site};
use hawser_tree::{Need, Past};
use tokio::task::block_in_place;

const OBJECTS_PER_PAGE: usize = 16_384;
/// A page ends once it has read this much, so that an interrupted command stops soon.
const BYTES_PER_PAGE: u64 = 1 << 30;
pub(crate) const CONTENTS_AT_ONCE: usize = 256;
pub(crate) const BLOBS_AT_ONCE: usize = 256;

/// Whoever may be gone afterwards.
pub(crate) trait Leaver {
    /// About how much one call of [`Self::blobs`] may ask for.
    const BYTES_AT_ONCE: u64;

    /// Those of `contents` that it holds. It may bring them here by a faster way first.
    async fn offer(&mut self, contents: Vec<Content>) -> io::Result<Vec<Content>>;

    /// Those of these blobs of `content` of which it has a sound copy.
    async fn blobs(&mut self, content: Content, ids: Vec<BlobId>) -> io::Result<Vec<Blob>>;
}

/// Why this node has no sound copy of a content.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Gap {
    /// It has had one.
    Damaged,
    /// It is history, which may never have come here.
    Past,
    /// It has been announced, and has yet to come. A version that is already called missing is not meant.
    Incoming,
}

/// Each with the file that it belongs to.
type Gaps = Vec<(ObjectId, Content, Gap)>;

/// Takes all that `leaver` holds and this site has no sound copy of.
pub(crate) async fn inherit(site: &Site, leaver: &mut impl Leaver, scrutiny: Scrutiny) -> io::Result<()> {
    let require_whole_tree = || match site.view().log().is_adopting() {
        true => Err(io::Error::other("the site that is to keep them is in the middle of rejoining")),
        false => Ok(()),
    };
    require_whole_tree()?;
    // Before any question: if the leaver is away, the caller goes by the damage that is known.
    if scrutiny != Scrutiny::Known && site.content().bucket_state().is_some() {
        scrub(site).await.map_err(io::Error::other)?;
    }
    let sought = |rows: hawser_site::View| {
        Vec::from_iter(rows.tree().sought(None).map(|want| (want.stored, want.seen, want.content)))
    };
    let mut sought = block_in_place(|| sought(site.view()));
    sought.sort_by_key(|(stored, ..)| *stored);
    for wants in sought.chunks(CONTENTS_AT_ONCE) {
        let taken = take(site, leaver, wants.iter().map(|(.., content)| *content).collect()).await?;
        let versions: Vec<Seen> =
            wants.iter().filter(|it| taken.contains_key(&it.2)).map(|it| it.1).collect();
        site.land(&versions).await.map_err(io::Error::other)?;
    }
    fill_gaps(site, leaver, scrutiny).await?;
    // An attempt that was broken off may have left whole files that are not yet durable.
    block_in_place(|| site.content().sync()).map_err(io::Error::other)?;
    require_whole_tree()
}

/// The part of [`inherit`] that takes history and mends damage.
pub(crate) async fn fill_gaps(site: &Site, leaver: &mut impl Leaver, scrutiny: Scrutiny) -> io::Result<()> {
    let mut after = None;
    while let Some((last, gaps)) = block_in_place(|| gaps_after(site, after, scrutiny)) {
        // Even with none, so that a leaver who waits for the next question hears one.
        let gaps = gaps.into_iter().filter(|(.., gap)| *gap != Gap::Incoming);
        take(site, leaver, gaps.map(|(_, content, _)| content).collect()).await?;
        after = Some(last);
        tokio::task::yield_now().await;
    }
    Ok(())
}

/// Makes the damage in a bucket known. Reading it file by file would take a request for each chunk.
async fn scrub(site: &Site) -> content::Result<()> {
    let (store, mut place) = (site.content().without_waiting(), None);
    while let Some(last) = block_in_place(|| store.scrub(place.take(), BYTES_PER_PAGE))?.last {
        place = Some(last);
        tokio::task::yield_now().await;
    }
    Ok(())
}

/// The last of the next page of objects, and what this node lacks of them.
pub(crate) fn gaps_after(
    site: &Site,
    after: Option<ObjectId>,
    scrutiny: Scrutiny,
) -> Option<(ObjectId, Gaps)> {
    let (rows, store) = (site.view(), site.content().without_waiting());
    let (view, mut last, mut gaps, mut read_bytes) = (rows.tree(), None, Vec::new(), 0u64);
    for holding in view.holdings(after).take(OBJECTS_PER_PAGE) {
        last = Some(holding.object);
        // A version that could not be mended is made incoming again.
        let was_here = |content| store.damage_found() > 0 && store.has_damage_in(content).unwrap_or(true);
        let shown = holding
            .needs
            .iter()
            .filter(|&&(content, need)| need == Need::Shown || need == Need::Wanted && was_here(content));
        let past = holding.past.iter().map(|past| (past.content, Gap::Past));
        let is_awaited = holding.needs.iter().any(|(_, need)| *need == Need::Wanted);
        let wants = if is_awaited { view.wants_of(holding.object) } else { Vec::new() };
        let incoming = wants.into_iter().map(|want| (want.content, Gap::Incoming));
        for (content, gap) in shown.map(|(content, _)| (*content, Gap::Damaged)).chain(past).chain(incoming) {
            // Bytes that are here but have not landed need no reading: they are proven before they land.
            let scrutiny = if gap == Gap::Incoming { Scrutiny::Known } else { scrutiny };
            let proof = match store.prove(content, scrutiny) {
                // The caller has scrubbed the bucket.
                Proof::Unknown(content::Error::InBucket) => store.prove(content, Scrutiny::Known),
                proof => proof,
            };
            if !proof.is_proven() {
                gaps.push((holding.object, content, gap));
            }
            read_bytes = read_bytes.saturating_add(if gap == Gap::Incoming { 0 } else { content.size });
        }
        if scrutiny != Scrutiny::Known && read_bytes >= BYTES_PER_PAGE {
            break;
        }
    }
    Some((last?, gaps))
}

/// The last of the next page of objects, and their old and deleted versions.
pub(crate) fn past_after(site: &Site, after: Option<ObjectId>) -> Option<(ObjectId, Vec<Content>)> {
    let (rows, mut last) = (site.view(), None);
    let view = rows.tree();
    let page = view.holdings(after).take(OBJECTS_PER_PAGE).inspect(|holding| last = Some(holding.object));
    let past = page.flat_map(|holding| holding.past).map(|past| past.content).collect();
    Some((last?, past))
}

/// Makes those of `contents` that `leaver` can supply sound and durable at this site, and returns them.
pub(crate) async fn take(
    site: &Site,
    leaver: &mut impl Leaver,
    mut contents: Vec<Content>,
) -> io::Result<HashMap<Content, Pin>> {
    let (mut taken, mut listed) = (HashMap::new(), HashSet::new());
    contents.retain(|content| listed.insert(*content));
    loop {
        let now = Vec::from_iter(contents.drain(..contents.len().min(CONTENTS_AT_ONCE)));
        let (_pins, mut whole) = (Vec::from_iter(now.iter().map(|it| site.content().pin(*it))), Vec::new());
        for content in leaver.offer(now).await? {
            if make_sound(site.content(), leaver, content).await? {
                taken.insert(content, site.content().pin(content));
                whole.push(content);
            }
        }
        site.secure_all(&whole, Purpose::Incoming).await.map_err(io::Error::other)?;
        if contents.is_empty() {
            return Ok(taken);
        }
    }
}

/// False if some of it is sound neither here nor there. Each may have parts that the other has lost.
async fn make_sound(store: &Store, leaver: &mut impl Leaver, content: Content) -> io::Result<bool> {
    if !complete(leaver, content, block_in_place(|| Assembly::new(store, content, Purpose::Incoming))).await?
    {
        return Ok(false);
    }
    let mut tried = HashSet::new();
    // A list that has been mended may show damage below it.
    loop {
        let bad = match block_in_place(|| store.prove(content, Scrutiny::Read)) {
            Proof::Proven => return Ok(true),
            Proof::Lacks(bad) => bad,
            Proof::Unknown(error) => return Err(io::Error::other(error)),
        };
        let untried = Vec::from_iter(bad.iter().copied().filter(|id| tried.insert(*id)));
        if untried.is_empty() {
            return Ok(false);
        }
        for id in untried {
            complete(leaver, content, block_in_place(|| Assembly::repair(store, id))).await?;
        }
    }
}

async fn complete<L: Leaver>(
    leaver: &mut L,
    content: Content,
    assembly: content::Result<Assembly>,
) -> io::Result<bool> {
    let mut assembly = assembly.map_err(io::Error::other)?;
    while !assembly.is_complete() {
        let ids = assembly.request(BLOBS_AT_ONCE, L::BYTES_AT_ONCE);
        if ids.is_empty() {
            return Err(io::Error::other("some of a file's bytes were not sent"));
        }
        let (asked, blobs) = (ids.len(), leaver.blobs(content, ids).await?);
        block_in_place(|| blobs.iter().try_for_each(|it| assembly.accept(it))).map_err(io::Error::other)?;
        if blobs.len() < asked {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The leaver's side of [`Leaver::offer`].
pub(crate) async fn held(site: &Site, contents: Vec<Content>) -> io::Result<Vec<Content>> {
    // Together, since each that is lacking may wait out a node that is down.
    let ask = async |content| Ok(site.can_supply(content).await?.then_some(content));
    found(join_all(contents.into_iter().map(ask)).await)
}

/// For each of `versions`, whether `site` should have it, and is not known to.
pub(crate) async fn lost(site: &Site, versions: &[Past]) -> Vec<bool> {
    let is_lost =
        async |(content, is_due): (Content, bool)| is_due && site.can_supply(content).await != Ok(true);
    let contents = Vec::from_iter(versions.iter().map(|past| past.content));
    join_all(contents.into_iter().zip(site.should_have(versions).await).map(is_lost)).await
}

/// The leaver's side of [`Leaver::blobs`].
pub(crate) async fn sound_blobs(site: &Site, ids: Vec<BlobId>) -> io::Result<Vec<Blob>> {
    found(join_all(ids.into_iter().take(BLOBS_AT_ONCE).map(|id| site.sound_blob(id))).await)
}

fn found<T>(answers: Vec<Result<Option<T>, BytesError>>) -> io::Result<Vec<T>> {
    answers.into_iter().filter_map(Result::transpose).collect::<Result<_, _>>().map_err(io::Error::other)
}
