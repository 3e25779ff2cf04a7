//! What can go wrong in the lab.

use std::io;

/// The result of a lab operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a lab operation failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The topology, a name or an option makes no sense.
    #[error("{0}")]
    Invalid(String),
    /// The lab runs on plain loopback, where links cannot be touched.
    #[error("this lab runs unshaped on loopback; run it as root to cut and shape links")]
    Unshaped,
    /// A program that the lab ran did not succeed.
    #[error("{what} failed: {detail}")]
    Failed {
        /// The command or node.
        what: String,
        /// Its exit status and last words.
        detail: String,
    },
    /// Something did not happen in the time allowed.
    #[error("timed out waiting for {what}: {detail}")]
    Timeout {
        /// What was waited for.
        what: String,
        /// What was last seen instead.
        detail: String,
    },
    /// The operating system refused.
    #[error("cannot {doing}: {error}")]
    Io {
        /// What the lab was trying to do.
        doing: String,
        /// The system's reason.
        error: io::Error,
    },
}

/// Says what an I/O error interrupted.
pub(crate) trait Doing<T> {
    fn doing(self, what: impl ToString) -> Result<T>;
}

impl<T> Doing<T> for io::Result<T> {
    fn doing(self, what: impl ToString) -> Result<T> {
        self.map_err(|error| Error::Io { doing: what.to_string(), error })
    }
}
