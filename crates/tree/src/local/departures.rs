//! Saves in steps: a version leaves its name, and any time later something else takes that.
//!
//! Nothing tells the first step from a plain delete or move, and any process on any node may take it. So nobody asks who is working for
//! whom. **A name remembers the work of another site that has left it, and whoever fills the name is judged as if that were still there:**
//! a program that works from an earlier version leaves it as a conflict copy. Any other [makes its record last](super::supplanted).
//!
//! This memory is bounded and holds no bytes. Whatever it has forgotten still has the record that it got when it left.

use std::collections::BTreeSet;

use hawser_model::{Body, Content, Level, Seen, codec};
use serde::{Deserialize, Serialize};

use super::Journal;
use super::edit::Edit;
use super::save::UNLINKED_SLOTS;
use super::unread::{Agent, Gone, rotates_backup};
use crate::shown::face::Face;
use crate::storage::{Key, Table, load};
use crate::{At, Call, Ino, Need, RenameMode, Tree, View};

/// Departures share this many rows of `Table::Unlinked`, of which each has its latest few.
const ROWS: u64 = 1 << 14;
const PER_ROW: usize = 8;

/// A version that has left a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Departure {
    /// A hash of what it is found by: `had` if there is one, since a program may come back to a name by way of another directory.
    /// Otherwise the name and its directory.
    key: u64,
    version: Seen,
    /// The user who took it from there.
    uid: u32,
    /// The earlier version that their program had, if it had one.
    had: Option<Seen>,
    /// The version that has got a passing record by that.
    recorded: Option<Seen>,
    /// This site's last serial until then.
    serial: u64,
}

/// One of the names that a call is about, as it is before the call.
pub(super) struct End {
    at: At,
    /// What its caller has read or saved there.
    had: Option<Seen>,
    holder: Option<Face>,
    /// The holder is concurrent with what the caller had.
    is_missed: bool,
    /// This site's last serial.
    serial: u64,
    /// What has left the name earlier, each with whether it is new to the caller.
    earlier: Vec<(Departure, bool)>,
}

impl End {
    /// The version that the call is about to take from the name, if its caller had an earlier one.
    pub fn missed(&self) -> Option<Seen> {
        self.holder.as_ref().filter(|_| self.is_missed).map(|it| it.seen)
    }

    /// The name, unless it has a file with bytes.
    pub fn if_vacant(&self) -> Option<At> {
        (!self.holder.as_ref().is_some_and(has_work)).then(|| self.at.clone())
    }
}

impl View<'_> {
    fn key_of_name(&self, at: &At) -> u64 {
        hash_of(&(at.dir, self.key(&at.name)))
    }

    /// All that share a row with `key`.
    fn departures_beside(&self, key: u64) -> Vec<Departure> {
        load(self.rows, Table::Unlinked, row_of(key)).unwrap_or_default()
    }

    /// As it is shown now, or else as the log has it.
    fn face_of(&self, version: Seen) -> Option<Face> {
        let record = self.record(version.object);
        record.faces(version.object).into_iter().find(|it| it.seen == version).or_else(|| {
            let object = record.object.as_ref()?;
            Some(Face::new(version.object, object, &self.find(object, version)?, Ino(0)))
        })
    }

    /// Whether `had` was saved before `face`, which left at `departure`. The empty file that a program has just made was not.
    fn precedes(&self, had: Seen, face: &Face, departure: &Departure) -> bool {
        let is_own = had.version.origin == self.origin();
        let is_forgotten = || !is_own || had.object == face.seen.object;
        !(is_own && had.version.serial > departure.serial)
            && self.face_of(had).map_or_else(is_forgotten, |it| it.saved_at < face.saved_at)
    }

    /// Whether this site is sure to have kept the bytes.
    pub(super) fn has_bytes_of(&self, face: &Face) -> bool {
        let Some(content) = face.body.bytes_apart() else { return true };
        let is_own_record =
            self.unread_record(face.seen).is_some_and(|it| it.is_open && it.by.site == self.site());
        let is_here =
            |(it, need): &(Content, Need)| *it == content && matches!(need, Need::Shown | Need::Revivable);
        is_own_record || self.retained_of(face.seen.object).iter().any(is_here)
    }
}

impl Tree<'_> {
    /// The names that `call` may empty or fill. Ask before it is made.
    pub(super) fn ends_of(&mut self, uid: u32, call: &Call) -> Vec<End> {
        let [own, taken] = match call {
            Call::Create { basis, .. } => [basis.map(|it| it.seen), None],
            Call::Save(save) => [save.basis.filter(|_| !save.is_blind).map(|it| it.seen), save.refills],
            Call::Unlink(_, remover) => [None, remover.map(|it| it.read)],
            Call::Rename { basis, remover, .. } => [basis.map(|it| it.seen), remover.map(|it| it.read)],
            _ => return Vec::new(),
        }
        .map(|had| had.map(|it| self.view().reissued(it)));
        // Each with whether the call takes its file away.
        let mut ends = match call {
            Call::Create { at, .. } => vec![(at.clone(), [own, None], false)],
            Call::Unlink(at, _) => vec![(at.clone(), [taken, None], true)],
            Call::Rename { from, to, mode, .. } => vec![
                (from.clone(), [taken, None], true),
                (to.clone(), [own, None], *mode == RenameMode::Exchange),
            ],
            Call::Save(save) => {
                Vec::from_iter(self.view().locate_original(save.ino).map(|at| (at, [own, taken], false)))
            }
            _ => Vec::new(),
        };
        ends.retain(|(at, ..)| self.view().is_work(at));
        ends.into_iter().map(|(at, had, takes)| self.look_at_end(uid, at, had, takes)).collect()
    }

    fn look_at_end(&mut self, uid: u32, at: At, had: [Option<Seen>; 2], takes: bool) -> End {
        let view = self.view();
        let (file, name) = (view.file_named(&at), view.key_of_name(&at));
        let under = |key| view.departures_beside(key).into_iter().filter(move |it| it.key == key);
        // Another site has filled the name since.
        let is_taken = file.as_ref().is_some_and(|it| has_work(it.leader()));
        let (ended, mut earlier): (Vec<_>, Vec<_>) = under(name).partition(|_| is_taken);
        // But a program that has removed a version unseen may yet save, whoever has had the name meanwhile.
        earlier.extend(BTreeSet::from_iter(had.iter().flatten().map(hash_of)).into_iter().flat_map(under));
        let earlier = Vec::from_iter(earlier.into_iter().map(|it| (it, view.face_of(it.version))));
        ended.iter().for_each(|it| self.note_departure(*it, false));
        // This edit only looks.
        let mut edit = Edit::new(self, uid);
        let is_missed = file.as_ref().zip(had[0].filter(|_| takes)).is_some_and(|(file, had)| {
            let slots = Vec::from_iter(file.faces.iter().map(|face| (edit.slot_of(face), face.clone())));
            file.leader().seen != had && edit.is_unseen(&slots, None, had)
        });
        let judge = |(departure, face): (Departure, Option<Face>)| {
            let is_missed_by = |had: Seen, face: &Face| {
                file.as_ref().is_none_or(|it| it.leader().seen != had)
                    && edit.tree.view().precedes(had, face, &departure)
                    && edit.is_new_to(std::slice::from_ref(face), false, None, had)
            };
            let is_new_to =
                |had: &Seen| Some(*had) == departure.had || face.iter().any(|it| is_missed_by(*had, it));
            // What another user has deleted is not the caller's to bring back, unless root did it for them.
            (departure, [0, uid].contains(&departure.uid) && had.iter().flatten().any(is_new_to))
        };
        let earlier = earlier.into_iter().map(judge).collect();
        End {
            holder: file.map(|it| it.leader().clone()),
            at,
            had: had[0],
            is_missed,
            serial: self.header.serial,
            earlier,
        }
    }

    /// Call it for each end after `call`. That has left the `gone` unread, and has itself made copies of the `displaced` bytes.
    pub(super) fn settle_end(
        &mut self,
        (uid, call, agent): (u32, &Call, Agent),
        mut end: End,
        (gone, displaced): (&[Gone], &[Body]),
        journal: &mut dyn Journal,
    ) {
        let view = self.view();
        let now = view.file_named(&end.at).map(|it| it.leader().clone());
        let has_left = |was: &&Face| match &now {
            Some(now) => now.body != was.body && (!has_work(now) || end.is_missed),
            None => true,
        };
        if let Some(was) =
            end.holder.as_ref().filter(has_left).filter(|it| has_work(it) && agent == Agent::Program)
            && !displaced.contains(&was.body)
            && (end.is_missed
                || was.author.site != view.site()
                || view.decoded(was.seen.object).adopted.is_some())
        {
            let recorded = gone.iter().find(|it| it.face.seen == was.seen).and_then(|it| it.work);
            let version = view.base_of_draft(was.seen).filter(|_| view.face_of(was.seen).is_none());
            let had = end.had.filter(|_| end.is_missed);
            let departure = Departure {
                key: had.map_or_else(|| view.key_of_name(&end.at), |had| hash_of(&had)),
                version: version.unwrap_or(was.seen),
                uid,
                had,
                recorded,
                serial: end.serial,
            };
            if end.is_missed && recorded.is_some() && view.level() < Level::LASTING_RECORDS {
                self.hold_for_copy(self.view().unseen(was.clone()));
            }
            match &now {
                // An exchange has filled the name already.
                Some(now) if has_work(now) => end.earlier.push((departure, true)),
                _ => self.note_departure(departure, true),
            }
        }
        let is_filled =
            |now: &Face| end.holder.as_ref().is_none_or(|was| (was.seen, &was.body) != (now.seen, &now.body));
        let Some(now) = now.filter(is_filled) else { return };
        for (departure, is_new) in end.earlier {
            let face = self.view().face_of(departure.version);
            // A version that is renamed back from a backup's name may be this site's own file by then, and is still unseen.
            let is_back = face.as_ref().is_some_and(|it| it.body == now.body);
            if is_back && now.seen != departure.version && matches!(call, Call::Rename { .. }) {
                continue;
            }
            let is_copied = is_new
                && face.is_some_and(|it| self.copy_departed((uid, call), it, &now, displaced, journal));
            if let Some(version) = departure.recorded.filter(|_| is_copied) {
                self.forget_routes(version);
            }
            if is_new || has_work(&now) && departure.had.is_none() {
                self.note_departure(departure, false);
            }
        }
    }

    /// The caller, who has not seen `face`, has put `now` under the name that it left. Returns whether it has a copy there.
    fn copy_departed(
        &mut self,
        (uid, call): (u32, &Call),
        face: Face,
        now: &Face,
        displaced: &[Body],
        journal: &mut dyn Journal,
    ) -> bool {
        let (view, version) = (self.view(), face.seen);
        // Somebody else's work is no save of this program's: it renumbers files, or drops the last backup for the next.
        let is_own = (now.author.site, now.author.uid) == (view.site(), uid);
        let is_save = is_own || !rotates_backup(call) && view.thing(face.ino).is_err();
        if !is_save || !displaced.contains(&face.body) && !view.has_bytes_of(&face) {
            return false;
        }
        let unseen = view.unseen(face);
        self.note_made_way(version, now.ino);
        if !displaced.contains(&unseen.face.body) {
            self.add_copy(uid, unseen, &now.place, journal);
        }
        true
    }

    /// Remembers a departure if it `stands`, and otherwise forgets it.
    fn note_departure(&mut self, departure: Departure, stands: bool) {
        let mut row = self.view().departures_beside(departure.key);
        row.retain(|it| *it != departure);
        row.extend(stands.then_some(departure));
        self.put_list(Table::Unlinked, &row_of(departure.key), &row[row.len().saturating_sub(PER_ROW)..]);
    }
}

pub(super) fn has_work(face: &Face) -> bool {
    face.body != Body::File(Content::EMPTY)
}

pub(super) fn hash_of(value: &impl Serialize) -> u64 {
    u64::from_le_bytes(
        *blake3::hash(&codec::encode(value)).as_bytes().first_chunk().expect("a hash is longer"),
    )
}

fn row_of(key: u64) -> Key {
    Key::new().number(12 * UNLINKED_SLOTS + key % ROWS)
}
