//! Saving again what a site shows, when the entries that made it can no longer be passed on.
//!
//! Each thing becomes a new one at its old place, with its old protection. If the fleet has something else
//! there, the usual rules for a contested name keep both.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{
    Action, Attrs, Barriers, Lamport, Name, ObjectId, Op, Origin, Passage, Place, Seen, Time,
};

use crate::shown::face::Face;
use crate::{Companion, Item, Journal, Tree, View, attributed_name};

type Copies = Vec<(Name, Item)>;

/// What is to be saved again, each directory before what is in it, with the barriers that it was behind.
pub struct Rescued(pub(crate) Vec<(Barriers, Face)>);

impl Rescued {
    /// Leaves out what was only moved, if the `fleet` still has it: [that move](super::Arrangement) can be repeated.
    pub fn lacking_in(mut self, fleet: &View, latest: impl Fn(Origin) -> Lamport) -> Self {
        self.0.retain(|(_, face)| {
            is_new(face, &latest) || fleet.living_branches([&face.seen.object]).is_empty()
        });
        self
    }
}

fn is_new(face: &Face, latest: impl Fn(Origin) -> Lamport) -> bool {
    face.saved_at > latest(face.seen.version.origin)
}

impl View<'_> {
    /// The shown versions of `objects` that were saved or moved after the fleet's `latest` entry of that origin.
    pub fn rescue(&self, objects: Vec<ObjectId>, latest: impl Fn(Origin) -> Lamport) -> Rescued {
        let faces = BTreeSet::from_iter(objects).into_iter().flat_map(|id| self.record(id).faces(id));
        let is_moved = |face: &Face| face.arrival.lamport > latest(face.arrival.origin);
        let mut faces = Vec::from_iter(faces.filter(|face| is_new(face, &latest) || is_moved(face)));
        faces.sort_by_cached_key(|face| self.path(face.ino).map(|path| path.len()));
        Rescued(faces.into_iter().map(|face| (self.barriers(face.place.parent), face)).collect())
    }

    /// The database that `file` is a part of, and its logs. Neither is of use without the other.
    pub fn whole_database(&self, file: &Item) -> Vec<Item> {
        let database = self.database_with(file);
        let logs = Companion::LOGS.map(|kind| self.companion_beside(&database, kind));
        logs.into_iter().flatten().chain([database]).collect()
    }

    /// If a program is half-way through writing `file`, what [`Tree::seal_open_files`] would leave of it: the version that
    /// has its name, if it has had a whole one, and the copies beside that, with theirs.
    pub fn if_broken_off(&self, file: &Item) -> Option<(Option<Item>, Copies)> {
        let mut slots = self.record(file.seen.object).sketch?.slots.into_iter();
        let slot = slots.find(|slot| slot.now.as_ref().is_some_and(|now| now.ino == file.ino))?;
        let hold = slot.hold.as_ref()?;
        let earlier = |face: &Face, attrs: &Attrs| Item {
            seen: slot.shown_before().filter(|it| it.body == face.body).map_or(face.seen, |it| it.seen),
            body: face.body.clone(),
            mtime: face.mtime,
            attrs: file.attrs.no_wider_than(attrs),
            ..file.clone()
        };
        if !hold.writing.fate.is_half() {
            return None;
        }
        let whole =
            slot.public().filter(|it| hold.may_fall_back_to(it)).map(|face| earlier(&face, &face.attrs));
        let closed = hold.overwritten_closes().filter(|closed| closed.face.body != file.body);
        let closed = closed.map(|it| earlier(&it.face, &self.attrs_of_copy(it, file.place.parent)));
        let mut copies = Vec::from_iter(closed.chain([file.clone()]));
        copies
            .retain(|it| it.body.bytes_apart().is_some() && whole.iter().all(|whole| whole.body != it.body));
        Some((whole, self.name_as_unfinished(file, copies)?))
    }

    fn name_as_unfinished(&self, file: &Item, copies: Vec<Item>) -> Option<Copies> {
        let (at, mut named) = (self.locate(file.ino)?, Copies::new());
        for copy in copies {
            let mut names = (copy.mtime.parts().0..)
                .map(|second| attributed_name(&at.name, "unfinished save", Time::from_parts(second, 0)));
            let is_free =
                |name: &Name| self.lookup(at.dir, name).is_err() && named.iter().all(|(it, _)| it != name);
            named.push((names.find(is_free)?, copy));
        }
        Some(named)
    }
}

impl Tree<'_> {
    /// Seals all drafts, as if every program had closed its files.
    pub fn seal_open_files(&mut self, journal: &mut dyn Journal) {
        let view = self.view();
        let objects = view.drafts().into_iter().flat_map(|draft| draft.objects);
        let slots = objects.flat_map(|object| view.record(object).sketch).flat_map(|sketch| sketch.slots);
        let holders = slots.flat_map(|slot| slot.hold).flat_map(|hold| hold.holders);
        for node in BTreeSet::from_iter(holders.map(|(node, _)| node)) {
            self.node_gone(node, journal);
        }
        self.seal_all(journal);
    }

    /// Logs `rescued` as new files and directories. Each keeps its inode number. Returns each directory's new id.
    pub fn save_again(
        &mut self,
        Rescued(faces): Rescued,
        journal: &mut dyn Journal,
    ) -> BTreeMap<ObjectId, ObjectId> {
        let mut directories = BTreeMap::new();
        for (barriers, Face { seen: old, ino, place, body, mtime, mut attrs, author, pinned_from, .. }) in
            faces
        {
            let object = ObjectId(self.header.next_version());
            let place =
                Place { parent: directories.get(&place.parent).copied().unwrap_or(place.parent), ..place };
            directories.extend(body.is_directory().then_some((old.object, object)));
            // What made a directory above it private may be among the entries that are gone.
            if !barriers.is_subset(&self.view().barriers(place.parent)) {
                attrs = Attrs::new(attrs.mode & 0o700, attrs.uid, attrs.gid);
            }
            self.guard_directory(author.uid, place.parent, journal);
            let seen = Seen { object, version: object.0 };
            // A copy first goes where it wanted to be and is then pinned, so that it has a record.
            let from = Place { name: pinned_from.unwrap_or(place.name.clone()), ..place };
            let mut actions = vec![Action::Create { place: from.clone(), body, mtime, attrs }];
            if from != place {
                actions.push(Action::Move { from, to: place, pin: true, passage: Passage::default() });
            }
            journal.append(self, author.uid, actions.into_iter().map(|action| Op { seen, action }).collect());
            self.land_as(seen, Some(ino));
        }
        directories
    }
}
