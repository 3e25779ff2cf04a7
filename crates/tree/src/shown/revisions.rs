//! Keeps a file that another site has deleted, until the bytes of its revision are here.
//!
//! **A file that is kept so takes no name from anything else, and changes nothing in the log.** A wrong guess only shows a delete late.
//! For example, Bergen saves `hull_v2.dwg` and removes `hull_v1.dwg`. The delete needs no bytes, so a vessel whose link then
//! drops would have neither. The old one is [frozen](super::frozen) instead, as if the delete had yet to come.
//!
//! A file's *revision* is the [newcomer](super::newcomers) of its family with the most similar name, of those that the deleter's site
//! logged shortly before the delete. If that was deleted in turn before it came, it is that one's revision.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use hawser_model::{Lamport, Name, ObjectId, Place};
use hawser_rules::{Dismissal, ends_like_a_backup};

use super::face::Face;
use super::frozen::wanted_by;
use super::newcomers::Family;
use super::record::Record;
use crate::storage::{Key, Table, decode_row, load};
use crate::view::{Directory, Thing};
use crate::{At, Branch, Companion, Frozen, Tree, View};

/// These begin the rows of `Table::Locked` that list the files which wait for a revision, and that give each file's revision.
const WAITING_ROW: &[u8] = b"r";
const REVISION_ROW: &[u8] = b"v";

/// A revision is saved at most so many seconds before the delete.
const WITHIN_S: i64 = 600;

/// So many files at most wait for one revision. Any more are a clearing out.
const MAX_WAITING: usize = 8;

/// So many of a family's last newcomers are compared with a deleted file, and so many revisions of revisions are followed.
const MAX_COMPARED: usize = 256;
const MAX_STEPS: usize = 32;

/// Names must begin or end with so many equal bytes in all, unless they are equal.
const LEAST_LIKENESS: usize = 3;

/// So many names in removed folders are looked at, for one contested name.
const MAX_SEARCHED: usize = 8192;

/// A newcomer, as its record has it.
struct Candidate {
    id: ObjectId,
    place: Place,
    folder: Option<Name>,
    came_at: Lamport,
    saved_s: i64,
    is_awaited: bool,
    /// Its delete, if that has come before its bytes.
    gone: Option<Dismissal>,
}

/// One command's search, which reads each newcomer's record once.
struct Search<'v> {
    view: View<'v>,
    listed: HashMap<Family, Vec<ObjectId>>,
    read: HashMap<Family, Vec<Candidate>>,
}

impl<'v> Search<'v> {
    fn new(view: View<'v>) -> Self {
        let mut listed = HashMap::<_, Vec<_>>::new();
        for newcomer in view.newcomers() {
            newcomer.families.into_iter().for_each(|it| listed.entry(it).or_default().push(newcomer.id));
        }
        Self { view, listed, read: HashMap::new() }
    }

    /// The revision of what was deleted at `place`, if it has one and that is on its way.
    fn awaited_revision(&mut self, mut place: Place, mut delete: Dismissal) -> Option<ObjectId> {
        for _ in 0..MAX_STEPS {
            let families = Family::of(delete.by.site, &place);
            families.into_iter().for_each(|family| self.read(family));
            let in_time = |family: &Family| {
                let all = &self.read[family];
                let earlier = all[..all.partition_point(|it| it.came_at <= delete.lamport)].iter();
                earlier.rev().take(MAX_COMPARED).filter(|it| {
                    it.saved_s >= delete.by.seconds.saturating_sub(WITHIN_S)
                        && it.gone.is_none_or(|gone| gone.lamport > delete.lamport)
                })
            };
            let mut candidates = families.iter().flat_map(in_time).peekable();
            candidates.peek()?;
            let folder = self.view.folder_name(&place);
            let rank = |it: &Candidate| {
                Some((likeness(&place.name, &it.place.name)?, it.folder == folder, it.is_awaited, it.came_at))
            };
            let best = candidates.max_by_key(|it| rank(it)).filter(|it| rank(it).is_some())?;
            let Some(gone) = best.gone else { return best.is_awaited.then_some(best.id) };
            (place, delete) = (best.place.clone(), gone);
        }
        None
    }

    fn read(&mut self, family: Family) {
        self.read.entry(family).or_insert_with(|| {
            let ids = BTreeSet::from_iter(self.listed.remove(&family).into_iter().flatten());
            let mut candidates = Vec::from_iter(ids.into_iter().filter_map(|id| self.view.candidate(id)));
            candidates.sort_by_key(|it| it.came_at);
            candidates
        });
    }
}

/// How many bytes two names share at their starts and their ends, if that is enough.
fn likeness(a: &Name, b: &Name) -> Option<usize> {
    let (a, b) = (a.as_bytes(), b.as_bytes());
    let is_same = |(a, b): &(&u8, &u8)| a.eq_ignore_ascii_case(b);
    let shared = a.iter().zip(b).take_while(is_same).count()
        + a.iter().rev().zip(b.iter().rev()).take_while(is_same).count();
    if a.eq_ignore_ascii_case(b) { Some(usize::MAX) } else { (shared >= LEAST_LIKENESS).then_some(shared) }
}

/// Whether a file may be somebody's work. Journals and lock files tell programs something by being there.
fn is_document(face: &Face) -> bool {
    let name = &face.place.name;
    face.body.bytes_apart().is_some()
        && face.pinned_from.is_none()
        && Companion::of(name).is_none()
        && !ends_like_a_backup(name)
        && !crate::is_lock_name(name)
        && !name.as_bytes().ends_with(b".lock")
}

impl Record {
    fn awaits_first_bytes(&self) -> bool {
        self.without_bytes().is_some_and(|trunk| trunk.removal().is_none() && !trunk.is_missing())
    }
}

impl Tree<'_> {
    /// Freezes those of the `changed` files that have been deleted ahead of their revisions, and takes them out of that.
    pub(super) fn keep_for_revisions(&mut self, changed: &mut BTreeMap<ObjectId, Vec<Face>>) {
        self.list_newcomers();
        if self.header.totals.incoming_files == 0 {
            return;
        }
        let view = self.view();
        let gone = view.map(&self.without_the_plain(changed), |view, &(&id, was)| {
            Some((id, view.foreign_delete(id, was)?))
        });
        let mut search = None;
        let mut revisions = Vec::from_iter(gone.into_iter().flatten().filter_map(|(id, (place, delete))| {
            let search = search.get_or_insert_with(|| Search::new(self.view()));
            Some((id, search.awaited_revision(place, delete)?))
        }));
        if revisions.is_empty() {
            return;
        }
        // Bytes that have just gone on as a backup or a conflict copy are in sight as it is.
        let shown =
            self.view().map(&Vec::from_iter(changed.keys()), |view, id| view.record(**id).faces(**id));
        let in_sight: HashSet<_> = shown.into_iter().flatten().map(|face| face.body).collect();
        revisions.retain(|(id, _)| !in_sight.contains(&changed[id][0].body));
        let mut kept = BTreeSet::new();
        for (id, revision) in revisions {
            let (view, place) = (self.view(), &changed[&id][0].place);
            if view.waiting_for(revision).len() < MAX_WAITING && view.is_free(place) {
                self.stop_waiting(id);
                self.list_waiting(id, revision);
                let frozen = Some(changed[&id].clone());
                self.store(id, Record { frozen, sketch: None, ..self.view().record(id) });
                kept.insert(id);
            }
        }
        // Only now are their folders shown again, which may have rivals.
        let in_the_way = if kept.is_empty() { BTreeSet::new() } else { &self.kept_in_the_way() & &kept };
        in_the_way.iter().for_each(|id| self.stop_waiting(*id));
        changed.retain(|id, _| !kept.contains(id) || in_the_way.contains(id));
    }

    /// Shows the deletes whose revisions have landed or gone, and those of files that have come to be in the way.
    pub(super) fn end_waits_for_revisions(&mut self) {
        let view = self.view();
        if view.kept_for_revisions().next().is_none() {
            return;
        }
        let wanted = Vec::from_iter(self.touched.events().filter_map(wanted_by));
        let done = view.map(&wanted, |view, &revision| {
            let waiting = view.waiting_for(revision);
            (!waiting.is_empty() && !view.record(revision).awaits_first_bytes()).then_some(waiting)
        });
        done.into_iter().flatten().flatten().for_each(|id| self.stop_waiting(id));
        self.kept_in_the_way().into_iter().for_each(|id| self.stop_waiting(id));
    }

    /// Call it before a name is taken out of a folder. If that is shown only for files which wait for their revisions, it
    /// waits too, and this returns true. It must neither vanish under the caller, nor come back at other sites.
    pub(crate) fn let_folder_wait(&mut self, at: &At) -> bool {
        let view = self.view();
        let Some(dir) = (self.header.totals.frozen > 0).then(|| view.directory(at.dir).ok()).flatten() else {
            return false;
        };
        let faces = view.thing_named(&dir, &at.name).into_iter().flat_map(|thing| thing.faces);
        let Some(revision) = faces.into_iter().find_map(|face| view.revision_of(face.seen.object)) else {
            return false;
        };
        let mut removed = dir.members;
        removed.retain(|id| view.decoded(*id).is_removed_directory());
        if !removed.iter().all(|id| !id.is_shown_on_demand() && view.only_awaits_revisions(*id)) {
            return false;
        }
        removed.retain(|id| view.revision_of(*id).is_none());
        removed.into_iter().for_each(|id| self.list_waiting(id, revision));
        true
    }

    fn list_waiting(&mut self, id: ObjectId, revision: ObjectId) {
        let mut waiting = self.view().waiting_for(revision);
        waiting.push(id);
        self.put_list(Table::Locked, &key(WAITING_ROW, revision), &waiting);
        self.txn.put(Table::Locked, key(REVISION_ROW, id), &(id, revision));
        self.header.totals.frozen += 1;
    }

    fn stop_waiting(&mut self, id: ObjectId) {
        if !self.unlist_waiting(id) {
            return;
        }
        let record = self.view().record(id);
        if record.occupied && !self.view().holds_anything(id) {
            self.store(id, Record { occupied: false, ..record });
        }
        self.show_as_logged(id);
    }

    /// Returns whether it was waiting.
    pub(super) fn unlist_waiting(&mut self, id: ObjectId) -> bool {
        let Some(revision) = self.view().revision_of(id) else { return false };
        let mut waiting = self.view().waiting_for(revision);
        waiting.retain(|other| *other != id);
        self.put_list(Table::Locked, &key(WAITING_ROW, revision), &waiting);
        self.txn.delete(Table::Locked, key(REVISION_ROW, id));
        self.header.totals.frozen -= 1;
        true
    }

    /// The kept files because of which something has a rival, at a place that the command has touched.
    fn kept_in_the_way(&self) -> BTreeSet<ObjectId> {
        let view = self.view();
        let places = self.touched.places_with_rivals(&view, self.header.shared_places > 0);
        let found = view.map(&places, |view, (parent, name)| {
            view.directory_of(*parent).map(|dir| view.kept_with_rivals(dir, name.clone()))
        });
        found.into_iter().flatten().flatten().collect()
    }
}

impl View<'_> {
    /// All the files that wait for a revision. [`Self::frozen`] leaves them out: to wait for the revisions is to wait for them.
    pub fn kept_for_revisions(&self) -> impl Iterator<Item = Frozen> {
        let rows = (self.header.totals.frozen > 0)
            .then(|| self.rows.scan(Table::Locked, REVISION_ROW, REVISION_ROW));
        rows.into_iter().flatten().map(|(_, row)| {
            let (object, revision) = decode_row(Table::Locked, &row);
            Frozen { object, lock: None, awaited: Some(revision), bytes: 0 }
        })
    }

    /// The file that a deleted one is shown in want of.
    pub fn revision_of(&self, id: ObjectId) -> Option<ObjectId> {
        let row =
            (self.header.totals.frozen > 0).then(|| load(self.rows, Table::Locked, key(REVISION_ROW, id)));
        row.flatten().map(|(_, revision): (ObjectId, _)| revision)
    }

    /// Whether a removed directory is shown only for files that wait for their revisions. That is no conflict.
    pub(crate) fn only_awaits_revisions(&self, directory: ObjectId) -> bool {
        let mut inside = vec![directory];
        while let Some(id) = inside.pop() {
            if self.header.totals.frozen == 0 || !self.decoded(id).is_removed_directory() {
                return false;
            }
            for tenant in self.keys_in(id).flat_map(|name| self.tenants(&[id], &name)) {
                if tenant.kind == hawser_model::Kind::Directory {
                    inside.push(tenant.object);
                } else if !self.is_kept_for_revision(tenant.object) {
                    return false;
                }
            }
        }
        true
    }

    /// A call may have thawed it since it began to wait.
    fn is_kept_for_revision(&self, id: ObjectId) -> bool {
        self.revision_of(id).is_some() && self.is_frozen(id)
    }

    fn waiting_for(&self, revision: ObjectId) -> Vec<ObjectId> {
        load(self.rows, Table::Locked, key(WAITING_ROW, revision)).unwrap_or_default()
    }

    /// The place and the delete of a document that has shown as `was`, if another site has deleted all of it.
    fn foreign_delete(&self, id: ObjectId, was: &[Face]) -> Option<(Place, Dismissal)> {
        let [old] = was else { return None };
        let record =
            Some(self.decoded(id)).filter(|it| it.living().next().is_none() && it.shown().is_empty())?;
        let branch = self.branch_of(old.seen).filter(|_| is_document(old) && record.draft().is_none())?;
        let delete = branch.deletion().filter(|it| it.by.site != self.site())?;
        Some((branch.place, delete))
    }

    /// One that has come and gone is no longer any file's revision.
    fn candidate(&self, id: ObjectId) -> Option<Candidate> {
        let record = self.record(id);
        let Branch { place, arrival, head, .. } =
            record.without_bytes().or_else(|| record.living().next())?;
        Some(Candidate {
            id,
            place: place.clone(),
            folder: self.folder_name(place),
            came_at: arrival.lamport.min(head.lamport),
            saved_s: arrival.by.seconds.max(head.by.seconds),
            is_awaited: record.awaits_first_bytes(),
            gone: record.without_bytes().and_then(Branch::deletion),
        })
    }

    fn folder_name(&self, place: &Place) -> Option<Name> {
        Some(self.decoded(place.parent).object.as_ref()?.trunk().place.name.clone())
    }

    /// The kept files that have a rival for this name, or keep a folder that has. Where folders merge, those within count too.
    fn kept_with_rivals(&self, dir: Directory, name: Vec<u8>) -> Vec<ObjectId> {
        let (mut found, mut places) = (Vec::new(), vec![(dir, name, false)]);
        for _ in 0..MAX_SEARCHED {
            let Some((dir, name, is_beneath_rival)) = places.pop() else { break };
            if !is_beneath_rival && self.tenants(&dir.members, &name).len() < 2 {
                continue;
            }
            let things = self.things(&dir, &name);
            let has_rival = is_beneath_rival || things.len() > 1;
            for thing @ Thing { faces, .. } in &things {
                for Face { seen, removed_by, .. } in faces {
                    if !thing.is_directory() {
                        found.extend(self.is_kept_for_revision(seen.object).then_some(seen.object));
                    } else if removed_by.is_some() {
                        found
                            .extend(self.revision_of(seen.object).filter(|_| has_rival).map(|_| seen.object));
                        let names = self.keys_in(seen.object).take(MAX_SEARCHED);
                        places.extend(names.map(|name| (thing.as_directory(), name, has_rival)));
                    }
                }
            }
        }
        found
    }

    fn keys_in(&self, directory: ObjectId) -> impl Iterator<Item = Vec<u8>> {
        let prefix = Key::of(directory);
        let rows = self.rows.scan(Table::Names, prefix.as_ref(), prefix.as_ref());
        rows.map(|(key, _)| Key::split_object(&key).1.to_vec())
    }
}

fn key(row: &[u8], id: ObjectId) -> Key {
    Key::new().bytes(row).version(id.0)
}
