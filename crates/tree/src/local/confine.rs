//! Keeps a draft that is sealed a second time from opening private bytes.
//!
//! In the future that a restored site has forgotten, a file may have been deleted, and only then its directory opened up.
//! So what comes of a draft [in doubt](super::doubt) is *confined* to the barriers that it was behind at the cold start.
//! Whoever removes one of those at a site that has the file lifts that. If a barrier falls in any other way,
//! the file is [withheld](crate::View::is_withheld).

use std::collections::BTreeMap;

use hawser_model::{Action, Barriers, ObjectId, Op, Seen};
use hawser_rules::Branch;

use super::Draft;
use super::edit::Edit;
use crate::View;
use crate::shown::record::Record;
use crate::storage::{Key, Table};
use crate::view::Thing;

/// Begins the rows of `Table::Meta` that list the objects with a confined file.
const CONFINED_ROW: &[u8] = b"confined";

pub(crate) fn confined_key(object: ObjectId) -> Key {
    Key::new().bytes(CONFINED_ROW).bytes(Key::of(object).as_ref())
}

impl Record {
    /// The branches whose newest version is confined.
    pub(crate) fn confined(&self) -> impl Iterator<Item = &Branch> {
        self.living().filter(|branch| !branch.head.confined_to.is_empty())
    }
}

impl View<'_> {
    /// The directories of a draft's files that are behind any barriers, with those.
    pub(super) fn barriers_of(&self, draft: &Draft) -> BTreeMap<ObjectId, Barriers> {
        let parents =
            draft.objects.iter().flat_map(|id| self.record(*id).faces(*id)).map(|it| it.place.parent);
        parents.map(|dir| (dir, self.barriers(dir))).filter(|(_, barriers)| !barriers.is_empty()).collect()
    }
}

impl Edit<'_, '_> {
    /// For a call that opens `thing` up, and so all that is shown in it.
    pub(super) fn lift_confinement(&mut self, thing: &Thing) {
        let opened = Vec::from_iter(thing.faces.iter().map(|face| face.seen));
        let view = self.tree.view();
        let is_beneath = |dir: ObjectId| opened.iter().any(|it| view.lies_in(dir, it.object));
        for (key, _) in view.rows.scan(Table::Meta, CONFINED_ROW, CONFINED_ROW) {
            let object = Key::split_object(&key[CONFINED_ROW.len()..]).0;
            let record = view.record(object);
            for branch in record.confined().filter(|branch| record.head_is_here(branch)) {
                let seen = Seen { object, version: branch.head.id };
                if opened.contains(&seen) || thing.is_directory() && is_beneath(branch.place.parent) {
                    self.first.push(Op { seen, action: Action::Confine(Barriers::new()) });
                }
            }
        }
        let mut drafts = view.all_drafts();
        drafts.retain_mut(|(_, draft)| draft.behind.extract_if(.., |dir, _| is_beneath(*dir)).count() > 0);
        drafts.iter().for_each(|(id, draft)| {
            self.tree.take_draft(*id);
            self.tree.put_draft(*id, draft);
        });
    }
}
