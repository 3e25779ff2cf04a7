//! Changing modes, owners and extended attributes again, when the entries that did it can no longer be passed on.
//!
//! Only the fields that [those entries changed](crate::shown::edited_attrs) are repeated, and they meet the fleet's
//! changes as a returning vessel's would. Nothing is opened that this site had first replaced, moved or deleted. For
//! example, it has saved over `home/pay` and then opened `home`. The fleet still has the old `pay`, which is closed first.

use std::collections::BTreeSet;

use hawser_model::{
    AccessChange, Action, AttrChange, Attrs, Lamport, Level, ObjectId, Op, Origin, Seen, ValueId,
};
use hawser_rules::Branch;

use crate::shown::edited_attrs::AttrEdit;
use crate::{Journal, Tree, View};

/// The attributes that a site had given some objects, before it adopted the fleet's state.
pub struct Grants {
    edited: Vec<Edited>,
    /// The branches whose newest version the fleet lacks. That is saved again, with its own attributes.
    replaced: Vec<(ObjectId, Branch)>,
}

struct Edited {
    object: ObjectId,
    ours: Branch,
    /// Those that the fleet lacks. There is at least one.
    edits: Vec<AttrEdit>,
    is_replaced: bool,
}

/// An operation that repeats some edits.
struct Regrant {
    author: u32,
    op: Op,
    /// It may let somebody in who is kept out now.
    opens: bool,
}

impl View<'_> {
    /// `latest` gives the fleet's last entry of each origin.
    pub fn grants(&self, objects: &[ObjectId], latest: impl Fn(Origin) -> Lamport) -> Grants {
        let mut grants = Grants { edited: Vec::new(), replaced: Vec::new() };
        for (object, ours) in self.living_branches(BTreeSet::from_iter(objects)) {
            let is_replaced = ours.head.lamport > latest(ours.head.id.origin);
            grants.replaced.extend(is_replaced.then(|| (object, ours.clone())));
            let mut edits = self.attr_edits(object);
            edits.retain(|edit| edit.lamport > latest(edit.origin));
            edits.iter_mut().for_each(|edit| edit.replaced.retain(|(_, origin, at)| *at > latest(*origin)));
            grants.edited.extend((!edits.is_empty()).then_some(Edited { object, ours, edits, is_replaced }));
        }
        grants
    }
}

impl Grants {
    /// Logs the changes that let nobody in. They come before the work that may rely on them.
    pub fn close(&mut self, tree: &mut Tree, journal: &mut dyn Journal) {
        self.edited.retain(|edited| match edited.regrant(&tree.view()) {
            Some(Regrant { opens: true, .. }) => !edited.is_replaced,
            closing => {
                closing.into_iter().for_each(|it| journal.append(tree, it.author, vec![it.op]));
                false
            }
        });
    }

    /// Logs the rest, once all other work has been repeated.
    pub fn open(self, tree: &mut Tree, journal: &mut dyn Journal) {
        let opened = BTreeSet::from_iter(self.edited.iter().map(|edited| edited.object));
        for (object, ours) in &self.replaced {
            let Some(old) = tree.view().same_branch(*object, ours) else { continue };
            if tree.view().lineage(old.place.parent).iter().any(|(above, _)| opened.contains(above)) {
                let seen = Seen { object: *object, version: old.head.id };
                let action = Action::SetAttrs(vec![AttrChange::LimitMode(0o700)]);
                journal.append(tree, 0, vec![Op { seen, action }]);
            }
        }
        for edited in &self.edited {
            if let Some(Regrant { author, op, .. }) = edited.regrant(&tree.view()) {
                journal.append(tree, author, vec![op]);
            }
        }
    }
}

impl Edited {
    /// The fleet's extended attributes whose values the edits replaced. Any other is work that their authors have not seen.
    fn seen_of(&self, theirs: &Attrs) -> Attrs {
        let mut seen = theirs.clone();
        seen.xattrs.retain(|name, value| {
            let edit = self.edits.iter().find(|edit| edit.field.xattr().is_some_and(|(it, _)| it == name));
            edit.is_some_and(|edit| edit.replaced.iter().any(|(id, ..)| *id == ValueId::of(value)))
        });
        seen
    }

    fn regrant(&self, fleet: &View) -> Option<Regrant> {
        let (ours, theirs) = (&self.ours.attrs, fleet.same_branch(self.object, &self.ours)?);
        let mut changes = theirs.attrs.changes_to(ours);
        if let Some(mode) = theirs.attrs.mode_of_list(ours, fleet.level()) {
            changes[0] = mode;
        }
        changes.retain(|change| self.edits.iter().any(|edit| edit.field.is_of_same_field(change)));
        // Root's change would override a new owner's, so it counts as root's only if all of it is.
        let author = self.edits.iter().map(|edit| edit.author).max().filter(|_| !changes.is_empty())?;
        let changed = |changes: &[AttrChange]| {
            let mut attrs = theirs.attrs.clone();
            attrs.apply_all(changes);
            attrs
        };
        changes.extend(theirs.attrs.limit_without_list(&changed(&changes)));
        if fleet.level() >= Level::SETS_OF_VALUES {
            self.seen_of(&theirs.attrs).name_replaced_values(&mut changes, ours, fleet.level());
        }
        let change = AccessChange::new(ours, changes, ours, fleet.level());
        let after = changed(&change.changes_for(&theirs.attrs, author, theirs.assumed_owner));
        let protection = |attrs: &Attrs| {
            fleet.protection(&Branch { attrs: attrs.clone(), ..theirs.clone() }, theirs.place.parent)
        };
        let opens = after.no_wider_than(&theirs.attrs) != after
            && !protection(&theirs.attrs).is_subset(&protection(&after));
        let seen = Seen { object: self.object, version: theirs.head.id };
        Some(Regrant { author, op: Op { seen, action: Action::SetAccess(change) }, opens })
    }
}
