//! Other sites' changes that wait for a draft, although they are not to its objects.
//!
//! A draft freezes its own objects. Two kinds of change to other objects would show through that:
//!
//! - A file that comes to a name which the draft has vacated. The program would find the name taken,
//!   so its save would not count as one, and the drawing's identity would stay with the backup.
//! - A file that goes because it was renamed over one of the draft's. Its bytes, which may be a save
//!   of this site, would be shown nowhere.
//!
//! Such a file joins the draft with the faces that it had. This happens at the end of a command,
//! because the tree need not be whole before then.

use std::collections::{BTreeMap, HashMap};

use hawser_model::{Body, ObjectId};

use crate::local::sketch::Sketch;
use crate::shown::face::Face;
use crate::shown::record::Record;
use crate::storage::{Key, Table};
use crate::tree::refresh_arrivals;
use crate::{DraftId, Tree, View};

impl Tree<'_> {
    /// `changed` has the files that are in no draft, with their faces before the command changed them.
    pub(crate) fn defer_for_drafts(&mut self, mut changed: BTreeMap<ObjectId, Vec<Face>>) {
        let is_vacated =
            |place| self.rows().get(Table::Vacancies, self.name_row(&place).1.as_ref()).is_some();
        if self.header.totals.timed_drafts > 0
            && !changed.is_empty()
            && (self.header.shared_places > 0 || self.touched.places().any(is_vacated))
        {
            let view = self.view();
            let waiting =
                changed.iter().filter_map(|(id, was)| Some((*id, view.draft_in_the_way(*id, was)?)));
            for (id, draft) in Vec::from_iter(waiting) {
                self.join(draft, id, &changed.remove(&id).expect("it is one of them"));
            }
        }
        // A file that joins may in turn hide bytes that came to it from a third.
        while self.header.totals.hiding > 0 && !changed.is_empty() {
            let (hidden, waiting) = (self.view().hidden_bodies(), changed.len());
            changed.retain(|id, was| {
                let is_gone =
                    |body: &Body| self.view().record(*id).faces(*id).iter().all(|is| is.body != *body);
                let draft = was.iter().find_map(|old| hidden.get(&old.body).filter(|_| is_gone(&old.body)));
                draft.inspect(|draft| self.join(**draft, *id, was)).is_none()
            });
            if changed.len() == waiting {
                break;
            }
        }
    }

    fn join(&mut self, draft_id: DraftId, id: ObjectId, faces: &[Face]) {
        let mut draft = self.take_draft(draft_id);
        draft.objects.push(id);
        self.put_draft(draft_id, &draft);
        let sketch = Sketch { draft: Some(draft_id), ..Sketch::frozen(faces.to_vec()) };
        let mut record = Record { sketch: Some(sketch), ..self.view().record(id) };
        refresh_arrivals(id, &mut record);
        self.store(id, record);
    }
}

impl View<'_> {
    /// The draft that has vacated a name which the object has just come to.
    fn draft_in_the_way(&self, id: ObjectId, was: &[Face]) -> Option<DraftId> {
        // An import makes files without a draft, and they must show when it returns.
        // A file of this site's that comes back because its delete has lost is not one: it has a note.
        let is_imported = |face: &Face| {
            was.is_empty()
                && [face.arrival.origin, face.seen.version.origin] == [self.origin(); 2]
                && face.notes.is_empty()
        };
        let mut newcomers = self.record(id).faces(id).into_iter();
        newcomers.find_map(|face| {
            if was.iter().any(|old| old.place == face.place) || is_imported(&face) {
                return None;
            }
            let left = self.left_name(&self.directory_of(face.place.parent)?, &face.place.name);
            self.record(*left.first()?).draft()
        })
    }

    pub(super) fn hidden_bodies(&self) -> HashMap<Body, DraftId> {
        let mut hidden = HashMap::new();
        for (key, _) in self.rows.scan(Table::Hiding, &[], &[]) {
            let id = Key::split_object(&key).0;
            let record = self.record(id);
            let draft = record.draft().expect("only a draft hides anything");
            hidden.extend(record.hidden_bodies(id).into_iter().map(|body| (body, draft)));
        }
        hidden
    }
}
