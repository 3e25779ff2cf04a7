//! A file that the tree has already is passed over only if its bytes seem to be there. Otherwise the source's replace them.

use hawser_model::Body;
use hawser_site::Site;

/// A file of up to this size is read through. Of a larger one only the lists of chunks are, so that a run stays quick.
const READ_THROUGH_BYTES: u64 = 256 << 10;

/// For a `body` that the tree shows.
pub(crate) fn needs_mending(site: &Site, body: &Body) -> bool {
    let &Body::File(content) = body else { return false };
    let store = site.content().without_waiting();
    let _pin = store.pin(content);
    let is_damaged = store.holds(content).and_then(|is_held| match is_held {
        false => Ok(true),
        true if content.size <= READ_THROUGH_BYTES => {
            store.find_damage_in(content).map(|bad| !bad.is_empty())
        }
        true => store.has_damage_in(content),
    });
    is_damaged.unwrap_or_else(|error| !matches!(error, hawser_content::Error::BucketDown))
}
