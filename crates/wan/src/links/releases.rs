//! What a gateway remembers of other sites' releases, from their last [introductions](super::founding).

use std::collections::HashMap;

use hawser_model::{Level, SiteId};
use hawser_net::Trouble;
use parking_lot::Mutex;

use crate::LinkError;

#[derive(Default)]
pub(crate) struct OtherReleases {
    /// Whether each had a level in common with this site.
    fits: Mutex<HashMap<SiteId, bool>>,
    /// The highest that one has needed, and this site did not know.
    pub(crate) unknown_level: Mutex<Level>,
}

impl OtherReleases {
    pub(crate) fn note<T>(&self, peer: SiteId, introduction: &Result<T, LinkError>) {
        let fits = match introduction {
            Err(LinkError::Closed(_)) => return,
            Err(LinkError::UnknownLevel(level)) => {
                *self.unknown_level.lock() = *level;
                false
            }
            other => !matches!(other, Err(LinkError::OtherRelease)),
        };
        self.fits.lock().insert(peer, fits);
    }

    pub(crate) fn has_fitted(&self, peer: SiteId) -> bool {
        self.fits.lock().get(&peer) == Some(&true)
    }

    /// The network knows only that such a site's links close.
    pub(crate) fn explain(&self, peer: SiteId, trouble: &mut Trouble) {
        if self.fits.lock().get(&peer) == Some(&false) {
            trouble.reason = format!("{} (when last reached, {})", trouble.reason, LinkError::OtherRelease);
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::Founding;
    use hawser_net::LinkClosed;

    use super::*;

    #[test]
    fn another_release_is_named_until_the_site_is_upgraded() {
        let (others, peer) = (OtherReleases::default(), SiteId(1));
        let is_named_after = |introduction| {
            let mut trouble = Trouble { reason: "its links close".to_owned(), seconds: 0 };
            others.note(peer, &introduction);
            others.explain(peer, &mut trouble);
            trouble.reason.contains("another release")
        };
        assert!(!is_named_after(Err(LinkClosed.into())));
        assert!(is_named_after(Err(LinkError::OtherRelease)));
        assert!(is_named_after(Err(LinkClosed.into())), "the other end may hang up first");
        assert!(!is_named_after(Ok(Founding::default())));
    }
}
