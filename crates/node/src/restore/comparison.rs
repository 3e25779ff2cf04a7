//! Holds the tree against what a restore was to achieve, once all its steps have been taken.
//!
//! Invariant: a restore succeeds only if each thing that it counts as restored is there, under its name and with its bytes.

use hawser_model::{Attrs, Name, ObjectId};
use hawser_past::Put;
use hawser_tree::{Ino, Target, View};

use super::Restorer;

/// For one path.
pub(super) enum Goal {
    Is(Target),
    /// It may have been narrowed for want of the directory that protected it.
    IsOrIsClosed(Target),
    Gone(Ino),
    /// The directory is under the quota of a deleted folder.
    HasQuotaOf(ObjectId, Ino),
}

impl Goal {
    fn difference(&self, view: &View) -> Option<String> {
        match self {
            Self::Is(target) => view.difference_from(target, None),
            Self::IsOrIsClosed(target) => {
                let attrs = target.attrs.clone().map(|it| Attrs { mode: it.mode & !0o077, ..it });
                view.difference_from(&Target { attrs, ..target.clone() }, None)
                    .and(view.difference_from(target, None))
            }
            Self::HasQuotaOf(folder, dir) => {
                (view.under_quota_of(*folder) != Some(*dir)).then(|| "it lacks its quota".into())
            }
            Self::Gone(ino) => view.locate(*ino).map(|_| "it is still there".into()),
        }
    }
}

impl Restorer<'_> {
    /// Only an administrator can give back every owner, right and date. For others, the report lists what is altered.
    pub(super) fn goal_of(&self, dir: Ino, put: &Put) -> Goal {
        let target = Target::exactly(dir, put.thing.clone());
        match () {
            () if !self.caller.is_administrator() => Goal::Is(Target { attrs: None, mtime: None, ..target }),
            () if put.relies_on.is_empty() => Goal::Is(target),
            () => Goal::IsOrIsClosed(target),
        }
    }

    /// Reports each goal that has been missed as left out.
    pub(super) fn compare(&mut self) {
        let goals = std::mem::take(&mut self.goals);
        let missed: Vec<(&Vec<Name>, String)> = self.read(|view| {
            goals.iter().filter_map(|(path, goal)| Some((path, goal.difference(view)?))).collect()
        });
        for (path, difference) in missed {
            self.leave_out(path, &format!("it is not as the restore was to leave it: {difference}"));
        }
    }
}
