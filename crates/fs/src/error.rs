//! Every failure reaches a program as an error number. Those that it cannot explain are also logged.

use std::fmt::Display;
use std::io;

use hawser_model::NameError;
use hawser_site::BytesError;
use hawser_tree::CallError;
pub use rustix::io::Errno;

/// The result of a call, as the program will see it.
pub type Result<T, E = Errno> = std::result::Result<T, E>;

/// A failure in another layer.
pub(crate) trait Cause {
    fn errno(self) -> Errno;
}

pub(crate) fn broken(cause: impl Display) -> Errno {
    tracing::error!("a call on the mount fails with EIO: {cause}");
    Errno::IO
}

impl Cause for CallError {
    fn errno(self) -> Errno {
        match self {
            Self::NotFound => Errno::NOENT,
            Self::Exists => Errno::EXIST,
            Self::NotDirectory => Errno::NOTDIR,
            Self::IsDirectory => Errno::ISDIR,
            Self::NotEmpty => Errno::NOTEMPTY,
            Self::Invalid => Errno::INVAL,
            Self::Sticky => Errno::PERM,
            Self::TooDeep => Errno::NAMETOOLONG,
            Self::AttrsTooLarge => Errno::NOSPC,
            Self::Superseded => Errno::ROFS,
            Self::Poison => broken(self),
            // Only saves meet these, and they deal with them.
            Self::Changed | Self::Unlinked | Self::Forgotten => broken(self),
            // Only imports meet these.
            Self::OtherDirectory | Self::OtherAccess => broken(self),
        }
    }
}

impl Cause for NameError {
    fn errno(self) -> Errno {
        if self == Self::TooLong { Errno::NAMETOOLONG } else { Errno::INVAL }
    }
}

impl Cause for BytesError {
    fn errno(self) -> Errno {
        if matches!(self, Self::Full) { Errno::NOSPC } else { broken(self) }
    }
}

impl Cause for hawser_site::OverQuota {
    fn errno(self) -> Errno {
        Errno::DQUOT
    }
}

impl Cause for hawser_content::Error {
    fn errno(self) -> Errno {
        if matches!(self, Self::Full) { Errno::NOSPC } else { broken(self) }
    }
}

impl Cause for io::Error {
    fn errno(self) -> Errno {
        match Errno::from_io_error(&self) {
            Some(errno @ (Errno::NOSPC | Errno::DQUOT | Errno::FBIG)) => errno,
            _ => broken(self),
        }
    }
}
