//! A file that the tree has already is passed over only if its bytes are proven to be there. Otherwise the source's replace them.

use hawser_content::{BucketState, Error, Proof, Scrutiny};
use hawser_model::Body;
use hawser_site::Site;

/// A file of up to this size is read through. Of a larger one only the lists of chunks are, so that a run stays quick.
const READ_THROUGH_BYTES: u64 = 256 << 10;

/// For a `body` that the tree shows. The run must have begun with [`check_bucket`].
pub(crate) fn needs_mending(site: &Site, body: &Body) -> bool {
    let (&Body::File(content), store) = (body, site.content()) else { return false };
    let scrutiny = if content.size <= READ_THROUGH_BYTES { Scrutiny::Disk } else { Scrutiny::Lists };
    match store.prove(content, scrutiny) {
        _ if store.bucket_state() == Some(BucketState::Down) && store.is_partly_in_bucket(content) => true,
        Proof::Unknown(Error::InBucket) => !store.prove(content, Scrutiny::Lists).is_proven(),
        proof => !proof.is_proven(),
    }
}

/// Makes it known which files the bucket has lost. If it does not answer, nobody can say which files may be passed over.
pub(crate) async fn check_bucket(site: &Site) -> Result<(), Error> {
    let store = site.content().clone();
    hawser_site::blocking(move || store.check_bucket()).await
}
