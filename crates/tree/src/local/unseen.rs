//! Versions that a program has taken from a name without having seen them.
//!
//! Most editors save in steps: the file leaves its name, and another takes it. Any time may pass between those, and nothing
//! tells the first from a plain delete or move. So when a program that has read one version of a file removes a later one,
//! the site holds on to that one, with its bytes. If the program fills the name again, it becomes a conflict copy. If the
//! program ends first, its node [lets go](Tree::let_go_of_unseen).
//!
//! A program may have another process do the removing, so the same goes for [other readers](Witness) at this site.
//!
//! That depends on no backup and no history, and not on where the version went. If it guesses wrong, [a record](super::unread) remains.

use hawser_model::{Attrs, Barriers, Body, Content, ObjectId, Place, Seen, Time};
use hawser_rules::is_backup_of;
use serde::{Deserialize, Serialize};

use super::edit::{Edit, Inode};
use super::{Journal, Stray};
use crate::shown::face::Face;
use crate::shown::guard::kept_private;
use crate::shown::record::Record;
use crate::storage::{Key, Table, decode_row, load};
use crate::view::{Directory, Thing};
use crate::{At, Call, Ino, NO_NODE, Remover, RenameMode, Tree, View};

/// This begins the rows of `Table::Meta` that list the removals by [`Remover::read`].
const ROW: &[u8] = b"unseen";

/// A version as it was when it left its name, for a copy to be made of later. It needs no other row, since its object may be forgotten.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Unseen {
    pub face: Face,
    /// Those that it was behind.
    barriers: Barriers,
}

/// A program has removed a version that it had not seen, and has not filled the name since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Removal {
    /// The record that has the version.
    pub(super) record: ObjectId,
    pub(super) uid: u32,
    /// The program.
    pub by: Remover,
    /// See [`Witness::is_bystander`].
    pub is_bystander: bool,
    /// When.
    pub at: Time,
}

/// A process that has read or saved a file under some name, and may take its removal from there for a step of its own next save.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    /// Its user.
    pub uid: u32,
    /// The process.
    pub by: Remover,
    /// It neither removes the file itself, nor has it started the process that does.
    pub is_bystander: bool,
}

impl Witness {
    /// A program that has the successor of `version` ready, and moves that aside for it. A release that does not know this ignores it.
    pub fn making_way(uid: u32, version: Seen) -> Self {
        Self { uid, by: Remover { read: version, node: NO_NODE, process: None }, is_bystander: true }
    }
}

impl View<'_> {
    /// All that the site is holding on to.
    pub fn removals(&self) -> Vec<Removal> {
        let rows = self.rows.scan(Table::Meta, ROW, ROW);
        rows.flat_map(|(_, row)| decode_row::<Vec<Removal>>(Table::Meta, &row)).collect()
    }

    /// Whether there are any.
    pub fn has_removals(&self) -> bool {
        self.rows.scan(Table::Meta, ROW, ROW).next().is_some()
    }

    pub(super) fn file_named(&self, at: &At) -> Option<Thing> {
        self.thing_named(&self.directory(at.dir).ok()?, &at.name).filter(|it| !it.is_directory())
    }

    /// Those by programs that had `read` this version.
    pub fn removals_after(&self, read: Seen) -> Vec<Removal> {
        load(self.rows, Table::Meta, key_of(read)).unwrap_or_default()
    }

    /// Whether a draft of `uid`'s that is waiting to be sealed deletes `version`.
    fn is_deleted_in_draft(&self, uid: u32, version: Seen) -> bool {
        let record = self.record(version.object);
        let draft = record.draft().and_then(|id| self.draft(id));
        let mut removed = record.sketch.iter().flat_map(|it| &it.slots).filter(|slot| slot.now.is_none());
        draft.is_some_and(|draft| draft.uid == uid && !draft.is_in_doubt && !draft.is_stuck)
            && removed.any(|slot| slot.shown_before().is_some_and(|before| before.seen == version))
    }

    /// What it takes to make a copy of `face` later.
    pub(super) fn unseen(&self, face: Face) -> Unseen {
        let mut barriers = self.barriers(face.place.parent);
        let logged = self.object(face.seen.object).and_then(|object| self.find(&object, face.seen));
        barriers.extend(logged.into_iter().flat_map(|it| it.version.concealed_by));
        Unseen { face, barriers }
    }

    /// The attributes for a copy of `unseen` in `directory`.
    pub(super) fn attrs_of_copy(&self, Unseen { face, barriers }: &Unseen, directory: ObjectId) -> Attrs {
        let fallen = barriers - &self.barriers_of_file(&face.attrs, directory);
        kept_private(face.attrs.clone(), &fallen, face.author.uid)
    }

    /// Whether a version is back at `place` or as a copy of that, or another site has saved on top of it there.
    fn lives_on(&self, version: &Face, dir: &Directory, place: &Place) -> bool {
        let has_successor = self.branch_of(version.seen).is_some_and(|it| {
            it.head.id != version.seen.version
                && it.head.by.site != self.site()
                && it.removal().is_none()
                && it.place == version.place
        });
        let mut there = self.copies(dir, &place.name).into_iter().chain(self.file_at(place));
        has_successor || there.any(|it| it.leader().body == version.body)
    }
}

impl Tree<'_> {
    /// Call it before `call` is made.
    pub(super) fn hold_unseen(&mut self, uid: u32, call: &Call) {
        if let Call::Unlink(at, Some(by)) | Call::Rename { from: at, remover: Some(by), .. } = call {
            self.hold_if_unseen(at, Witness { uid, by: *by, is_bystander: false });
        }
        // The same call fills that name, so nobody will have to let go.
        if let Call::Rename { to, mode: RenameMode::Exchange, basis: Some(basis), .. } = call {
            let by = Remover { read: basis.seen, node: NO_NODE, process: None };
            self.hold_if_unseen(to, Witness { uid, by, is_bystander: false });
        }
    }

    /// Holds on to the file that is about to leave a name, if a reader has not seen that version.
    pub fn hold_if_unseen(&mut self, at: &At, witness @ Witness { uid, by, is_bystander }: Witness) {
        let view = self.view();
        let Some(file) = view.file_named(at) else { return };
        if witness == Witness::making_way(uid, by.read) {
            return file.faces.iter().for_each(|face| self.note_way_made_at(face.seen.object, &face.place));
        }
        let (read, mut removals) = (view.reissued(by.read), view.removals_after(by.read));
        let face = Face { ino: file.ino(), attrs: file.attrs(), ..file.leader().clone() };
        if face.seen == read {
            return;
        }
        let unseen = view.unseen(face);
        // This edit only looks.
        let mut edit = Edit::new(self, uid);
        let slots = Vec::from_iter(file.faces.iter().map(|face| (edit.slot_of(face), face.clone())));
        if edit.is_unseen(&slots, None, read) {
            let record = self.keep_unseen(unseen, None);
            removals.push(Removal { record, uid, by, is_bystander, at: self.now });
            self.txn.put(Table::Meta, key_of(by.read), &removals);
        }
    }

    /// Keeps a version and its bytes in a record of their own.
    pub(super) fn keep_unseen(&mut self, unseen: Unseen, stray: Option<Stray>) -> ObjectId {
        let id = ObjectId(self.header.next_version());
        self.store(
            id,
            Record { unseen: Some(unseen.into()), stray: stray.map(Box::new), ..Record::default() },
        );
        id
    }

    /// Call it after `call` has made, saved or moved the file `ino`. If it came soon enough to make the copy itself,
    /// those bytes are among the `displaced`.
    pub(super) fn copy_unseen(
        &mut self,
        uid: u32,
        call: &Call,
        ino: Ino,
        displaced: &[Body],
        journal: &mut dyn Journal,
    ) {
        let is_backup = matches!(call, Call::Rename { from, to, .. } if is_backup_of(&from.name, &to.name));
        for (read, at) in filled_by(call) {
            for removal in self.view().removals_after(read).into_iter().filter(|it| it.uid == uid) {
                let view = self.view();
                let at = at.cloned().or_else(|| view.locate_original(ino));
                let Some(file) = at.and_then(|at| view.file_named(&at)) else { break };
                let Some(unseen) = view.record(removal.record).unseen else { continue };
                let face = &unseen.face;
                // A version that is renamed back from a backup's name may be this site's own file by then, and is still unseen.
                let is_back = file.leader().body == face.body && file.leader().seen != face.seen;
                if is_back && matches!(call, Call::Rename { .. }) && removal.by.node != NO_NODE {
                    continue;
                }
                // Somebody else's work is no save of this program's: it renumbers files, or drops the last backup for the next.
                let is_own = (file.leader().author.site, file.leader().author.uid) == (view.site(), uid);
                let is_save = is_own || !is_backup && view.thing(face.ino).is_err();
                // Whoever removed it has saved a successor, and so was not working for the bystander. An empty file is nobody's work.
                let is_replaced = || {
                    let head = view.branch_of(face.seen).map(|it| it.head);
                    head.is_some_and(|it| {
                        it.id != face.seen.version
                            && it.body != Body::File(Content::EMPTY)
                            && it.body != file.leader().body
                    })
                };
                let is_save = is_save && !(removal.is_bystander && is_replaced());
                if is_save {
                    self.note_made_way(face.seen, ino);
                }
                if is_save && !displaced.contains(&face.body) {
                    self.add_copy(uid, *unseen, &file.leader().place, journal);
                }
                self.end_removal(&removal);
            }
        }
    }

    /// Makes a conflict copy of the place `of`, unless that would add nothing.
    pub(super) fn add_copy(&mut self, uid: u32, unseen: Unseen, of: &Place, journal: &mut dyn Journal) {
        let view = self.view();
        let Some(dir) = &view.directory_of(of.parent).filter(|dir| !view.lives_on(&unseen.face, dir, of))
        else {
            return;
        };
        let mut face = Face { attrs: view.attrs_of_copy(&unseen, of.parent), ..unseen.face };
        // A copy is named after whoever moved the file to its place only if that is the place of the conflict.
        if std::mem::replace(&mut face.place, of.clone()) != face.place {
            face.arrival.by = face.author;
        }
        let rivals = view.things(dir, &view.key(&face.place.name));
        let name = view.free_copy_name(dir, &face, &Vec::from_iter(rivals.iter().map(|it| &it.name)));
        let is_delete_in_draft = view.is_deleted_in_draft(uid, face.seen);
        let (ino, Face { seen, place, body, mtime, attrs, .. }) = (self.header.next_ino(), face);
        let mut edit = Edit::new(self, uid);
        // If the copy is in one entry with the delete, a site that has the bytes shows them throughout.
        if is_delete_in_draft {
            edit.open(seen.object);
        }
        let slot = edit.add(place, Inode { ino, body, mtime, attrs, hold: None }, None);
        edit.pin(&[slot], &name);
        edit.finish(journal);
    }

    /// Takes `removals` for the plain deletes and moves that they seemed to be, unless they have [been succeeded](View::is_succeeded).
    pub fn let_go_of_unseen(&mut self, removals: &[Removal]) {
        for removal in removals {
            let place = self.view().place_of_successor(removal);
            if let Some((unseen, place)) = self.end_removal(removal).zip(place) {
                self.hold_strays(vec![(unseen, place, true)]);
            }
        }
    }

    /// Returns the version that was held for it.
    pub(super) fn end_removal(&mut self, removal: &Removal) -> Option<Unseen> {
        let (key, mut others) = (key_of(removal.by.read), self.view().removals_after(removal.by.read));
        others.remove(others.iter().position(|other| other == removal)?);
        match others.is_empty() {
            true => self.txn.delete(Table::Meta, key),
            false => self.txn.put(Table::Meta, key, &others),
        }
        let unseen = self.view().record(removal.record).unseen;
        self.store(removal.record, Record::default());
        unseen.map(|it| *it)
    }
}

/// The names that a call fills, each with what its caller last read there. A save fills the name that its file has.
fn filled_by(call: &Call) -> Vec<(Seen, Option<&At>)> {
    let ends = match call {
        Call::Create { at, basis, .. } => [(basis.map(|it| it.seen), Some(at)), (None, None)],
        Call::Rename { from, to, mode, basis, remover, .. } => {
            let swapper = remover.filter(|_| *mode == RenameMode::Exchange);
            [(basis.map(|it| it.seen), Some(to)), (swapper.map(|it| it.read), Some(from))]
        }
        Call::Save(save) => [(save.basis.map(|it| it.seen), None), (save.refills, None)],
        _ => return Vec::new(),
    };
    ends.into_iter().filter_map(|(read, at)| Some((read?, at))).collect()
}

fn key_of(read: Seen) -> Key {
    Key::new().bytes(ROW).version(read.object.0).version(read.version)
}
