//! What can go wrong.

use std::io;

use crate::BlobId;

/// The result of a call on the store.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. The store stays usable after any of these but a failed flush.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk has no room for this, apart from what is kept in reserve.
    #[error("the disk is full: delete files, or give the node more space")]
    Full,
    /// This node does not hold the blob.
    #[error("blob {0} is not on this node")]
    Missing(BlobId),
    /// This node's copy fails its checks. Putting a good copy replaces it.
    #[error("blob {0} is damaged on this node's disk")]
    Damaged(BlobId),
    /// A blob from elsewhere is not what it claims to be, or does not fit its place in a file.
    #[error("blob {blob} is invalid: {reason}")]
    Invalid {
        /// The name that it came under.
        blob: BlobId,
        /// What is wrong with it.
        reason: &'static str,
    },
    /// The store was opened without its bucket.
    #[error("this node's content is in a bucket")]
    NeedsBucket,
    /// The blob is in the bucket, and that does not answer.
    #[error("the bucket does not answer")]
    BucketDown,
    /// The caller has asked that the bucket be left alone.
    #[error("it is in the bucket, and has not been read")]
    InBucket,
    /// The operating system refused.
    #[error("the content store failed: {0}")]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io(error),
        }
    }
}

impl From<fjall::Error> for Error {
    fn from(error: fjall::Error) -> Self {
        let mut causes =
            std::iter::successors(Some::<&dyn std::error::Error>(&error), |error| error.source());
        if causes.any(|cause| cause.downcast_ref().is_some_and(hawser_reserve::is_full)) {
            return Self::Full;
        }
        match error {
            fjall::Error::Io(error) => error.into(),
            other => Self::Io(io::Error::other(other)),
        }
    }
}
