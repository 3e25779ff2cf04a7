//! Files in drafts [in doubt](super::doubt) that a program replaces or removes before other sites have been heard.
//!
//! The draft cannot wait any longer, and is sealed with that change in it. If it had been sealed in the forgotten future too,
//! that version comes back beside the newer one, though the program had seen its bytes. So the site notes those, and does
//! to the version that comes back what the program did to the draft.

use hawser_model::{Action, Added, Body, Op, Origin, Place, Seen};
use serde::{Deserialize, Serialize};

use super::Journal;
use super::edit::Edit;
use crate::shown::face::Face;
use crate::storage::{Table, load};
use crate::{Tree, View};

const OVERTAKEN_KEY: &[u8] = b"overtaken";

/// What a draft in doubt had at a place, until a call changed that.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Overtaken {
    place: Place,
    body: Body,
    /// Who made the call.
    uid: u32,
    /// The call, or a later one, has put a file there.
    is_refilled: bool,
    /// Where a call has last had those bytes, if that is another place.
    moved_to: Option<Place>,
    /// The life that had made the draft.
    #[serde(with = "Added::<6393>")]
    life: Option<Origin>,
    /// There has been another cold start, so this note may itself be from a backup. Only the versions of that `life`
    /// are then sure to be older than the call.
    #[serde(with = "Added::<6394>")]
    is_in_doubt: bool,
}

impl View<'_> {
    pub(super) fn overtaken(&self) -> Vec<Overtaken> {
        load(self.rows, Table::Meta, OVERTAKEN_KEY).unwrap_or_default()
    }

    /// Whether all that programs have done at its place is in the log.
    pub(super) fn can_catch_up(&self, Overtaken { place, .. }: &Overtaken) -> bool {
        let is_vacated =
            self.directory_of(place.parent).is_some_and(|dir| !self.left_name(&dir, &place.name).is_empty());
        let is_busy = |id| self.record(id).draft().is_some() || self.is_under_lock(id);
        !is_vacated && !self.tenants_at(place).iter().any(|tenant| is_busy(tenant.object))
    }
}

impl Edit<'_, '_> {
    /// Call it before the changes of a call are shown.
    pub(super) fn note_overtaken(&mut self) {
        let view = self.tree.view();
        let noted = view.overtaken();
        if noted.is_empty() && view.totals().drafts_in_doubt == 0 {
            return;
        }
        let is: Vec<Face> = self.records.iter().flat_map(|(id, record)| record.faces(*id)).collect();
        let mut overtaken = noted.clone();
        for (id, _) in &self.records {
            let record = view.record(*id);
            let Some(draft) = record.draft().and_then(|id| view.draft(id)).filter(|it| it.is_in_doubt) else {
                continue;
            };
            for Face { seen, place, body, .. } in record.faces(*id) {
                let stays = is.iter().any(|face| (&face.place, &face.body) == (&place, &body));
                if !stays && body.bytes_apart().is_some() && view.branch_of(seen).is_none() {
                    overtaken.push(Overtaken {
                        place,
                        body,
                        uid: self.by.uid,
                        is_refilled: false,
                        moved_to: None,
                        life: Some(draft.changed.origin),
                        is_in_doubt: false,
                    });
                }
            }
        }
        for file in &mut overtaken {
            file.is_refilled |= is.iter().any(|face| face.place == file.place);
            let moved = is.iter().find(|face| face.body == file.body && face.place != file.place);
            file.moved_to = moved.map(|face| face.place.clone()).or(file.moved_to.take());
        }
        if overtaken != noted {
            self.tree.put_overtaken(&overtaken);
        }
    }
}

impl Tree<'_> {
    /// For a cold start.
    pub(super) fn doubt_overtaken(&mut self) {
        let mut files = self.view().overtaken();
        files.iter_mut().for_each(|file| file.is_in_doubt = true);
        self.put_overtaken(&files);
    }

    /// Call it once all of this site's own files that are going to come back are shown.
    pub(super) fn catch_up_overtaken(&mut self, journal: &mut dyn Journal) {
        let (due, later): (Vec<_>, Vec<_>) =
            self.view().overtaken().into_iter().partition(|file| self.view().can_catch_up(file));
        self.put_overtaken(&later);
        due.into_iter().for_each(|file| self.catch_up(file, journal));
    }

    fn catch_up(
        &mut self,
        Overtaken { place, body, uid, is_refilled, moved_to, life, is_in_doubt }: Overtaken,
        journal: &mut dyn Journal,
    ) {
        let view = self.view();
        let mut objects = Vec::from_iter(view.tenants_at(&place).into_iter().map(|tenant| tenant.object));
        objects.sort();
        objects.dedup();
        let faces = objects.into_iter().flat_map(|id| view.record(id).faces(id));
        let is_head = |face: &Face| {
            view.branch_of(face.seen)
                .is_some_and(|it| it.head.id == face.seen.version && it.removal().is_none())
        };
        let (returned, newer): (Vec<Face>, Vec<Face>) = faces
            .filter(|face| {
                face.place == place && face.seen.version.origin.site == view.site() && is_head(face)
            })
            .partition(|face| view.has_returned(face.seen));
        let is_older = |face: &Face| !is_in_doubt || life == Some(face.seen.version.origin);
        let Some(old) = returned.into_iter().find(|face| face.body == body && is_older(face)) else { return };
        let has_twin_at = |to: &Place| {
            let mut faces =
                view.tenants_at(to).into_iter().flat_map(|it| view.record(it.object).faces(it.object));
            faces.any(|face| face.place == *to && face.body == old.body)
        };
        match &newer[..] {
            // A delete would leave other sites without the bytes until the renamed file lands. Equal files merge,
            // unless one has been given other permissions.
            [] if !is_refilled && moved_to.as_ref().is_some_and(has_twin_at) => {
                let to = moved_to.expect("just tested");
                let passage = view.passage_of(&view.barriers_left(Some(old.seen), place.parent), &place, &to);
                let moved = Action::Move { from: place, to, pin: false, passage };
                let guard = view.guard_for_move(old.seen, &moved);
                let ops = [moved].into_iter().chain(guard).map(|action| Op { seen: old.seen, action });
                journal.append(self, uid, ops.collect());
            }
            [] if !is_refilled => {
                // The program had not seen that anybody kept it.
                let delete = Op::delete(old.seen, &old.place, &[]);
                let ops = view.concealment(&old).into_iter().chain(delete).collect();
                journal.append(self, uid, ops);
            }
            // A delete would leave other sites without the name until the newer bytes arrive. Equal files merge.
            [new] if new.body != body && new.body.bytes_apart().is_some() && new.attrs == old.attrs => {
                let version = self.header.next_version();
                let action = Action::Write { version, body: new.body.clone(), mtime: new.mtime };
                journal.append(self, new.author.uid, vec![Op { seen: old.seen, action }]);
                self.land_as(Seen { version, ..old.seen }, None);
            }
            _ => {}
        }
    }

    fn put_overtaken(&mut self, files: &Vec<Overtaken>) {
        match files.is_empty() {
            true => self.txn.delete(Table::Meta, OVERTAKEN_KEY),
            false => self.txn.put(Table::Meta, OVERTAKEN_KEY, files),
        }
    }
}
