//! The rights that the log has for a file which a lock, a draft or a held entry keeps as it was.
//!
//! **What is shown may wait, but a closing does not.** Kari has `wages` locked, and another site saves it and makes it 0600.
//! This site goes on showing her version as 0644, and lets only those open it whom the later rights admit too.

use hawser_model::Attrs;

use crate::shown::face::Face;
use crate::{Item, View};

/// What must admit somebody, besides all that is shown.
#[derive(Debug, Default)]
pub struct RightsAhead {
    /// The file's own.
    pub file: Vec<Attrs>,
    /// Those of the directories that it has been moved beneath.
    pub above: Vec<Attrs>,
}

impl View<'_> {
    /// There are none if the log alone decides how `file` is shown.
    pub fn rights_ahead(&self, file: &Item) -> RightsAhead {
        let mut ahead = RightsAhead::default();
        let record = self.decoded(file.seen.object);
        let Some(object) = record.object.as_ref().filter(|_| record.is_kept_as_it_was()) else {
            return ahead;
        };
        let is_it = |face: &Face| face.seen == file.seen;
        let logged = match &record.sketch {
            Some(sketch) => sketch
                .slots
                .iter()
                .find(|it| it.now.as_ref().is_some_and(is_it))
                .and_then(|it| it.shown_before()),
            None => record.shown().iter().find(|face| is_it(face)),
        };
        let Some(logged) = logged else { return ahead };
        let found = self.find(object, logged.seen);
        ahead.file.extend(found.as_ref().map(|found| object.attrs_of(found)));
        // What has been saved here will be a fork, with rights of its own.
        let branch = found.map(|it| it.branch).or((!object.has_forked()).then_some(0));
        let branch = branch.filter(|_| logged.seen == file.seen).map(|index| &object.branches[index]);
        if let Some(branch) = branch {
            // A file that another user has put in its place says nothing of this one.
            let is_anothers = branch.attrs.uid != file.attrs.uid && branch.attrs.uid == branch.head.by.uid;
            let is_later = branch.head.id != file.seen.version;
            ahead.file.extend((is_later && !is_anothers).then(|| branch.attrs.clone()));
            if logged.place.parent == file.place.parent && branch.place.parent != file.place.parent {
                let entered = self.lineage(branch.place.parent).into_iter();
                let entered = entered.filter(|(above, _)| !self.lies_in(file.place.parent, *above));
                ahead.above.extend(entered.map(|(_, above)| above.attrs));
            }
        }
        // This site's own change is not in the log yet, and will come after these.
        ahead.file.retain(|attrs| logged.attrs.same_access(&file.attrs) && !attrs.same_access(&file.attrs));
        ahead
    }
}
