//! Keeping a database's logs under the names that they are [shown with](crate::view::logs), whatever a call does.
//!
//! Those names follow from which bytes lie where, and a call must have only its own effect. So just before it:
//!
//! - a log that is kept from its name is pinned, with its database, if the call may end the reason;
//! - a log's note gains the bytes that the call puts beside it. That is how it stays with what SQLite makes of its version;
//! - a void note is removed, if the call would make it valid again.
//!
//! Nothing else is pinned. Each query makes and removes a log, and its pins would beat another site's `resolve`.

use hawser_model::{Body, Level, Name};

use super::Journal;
use super::edit::Edit;
use crate::shown::companion::may_be_database;
use crate::shown::face::{DRAFT, Face};
use crate::view::{Directory, Standing, Thing};
use crate::{At, Call, Companion, Ino, LOG_OF_XATTR, LogNote, RenameMode, Tree, View};

/// What a call does to one name.
struct Change {
    dir: Directory,
    name: Name,
    was: Option<Thing>,
    /// What has that name afterwards.
    body: Option<Body>,
    /// The same, if that is moved there.
    newcomer: Option<Thing>,
}

impl Tree<'_> {
    pub(super) fn keep_logs_in_place(&mut self, uid: u32, call: &Call, journal: &mut dyn Journal) {
        if self.view().level() < Level::LOGS_NAME_VERSIONS {
            return;
        }
        let (changes, view) = (self.view().changes_by(call), self.view());
        let makes_note = matches!(call, Call::SetAttrs { .. });
        let to_pin = Vec::from_iter(changes.iter().flat_map(|it| view.logs_to_pin(it, makes_note)));
        if !to_pin.is_empty() {
            let mut edit = Edit::new(self, uid);
            for thing in to_pin {
                let slots = edit.slots_of(&thing);
                edit.pin(&slots, &thing.name);
            }
            edit.finish(journal);
        }
        // A log that has just been pinned with its database is among these.
        let view = self.view();
        let notes = Vec::from_iter(changes.iter().flat_map(|it| view.notes_after(it)));
        for (log, note) in notes {
            let Ok(log) = self.view().thing(log.ino()) else { continue };
            let mut edit = Edit::new(self, uid);
            for slot in edit.slots_of(&log) {
                let xattrs = &mut edit.face(slot).attrs.xattrs;
                match &note {
                    Some(note) => xattrs.insert(LOG_OF_XATTR.into(), note.encode()),
                    None => xattrs.remove(LOG_OF_XATTR),
                };
            }
            edit.finish(journal);
        }
    }

    /// Call it after a call has put `file` at a name. A stale editor's save claims that, but a log beside its database outranks all claims.
    pub(super) fn make_way_among_logs(&mut self, uid: u32, file: Ino, journal: &mut dyn Journal) {
        let Some((log, name)) = self.view().log_in_way_of(file) else { return };
        let mut edit = Edit::new(self, uid);
        let slots = edit.slots_of(&log);
        edit.pin(&slots, &name);
        edit.finish(journal);
    }
}

impl View<'_> {
    /// The log that has the name which `file` has just claimed, and a conflict name for it.
    fn log_in_way_of(&self, file: Ino) -> Option<(Thing, Name)> {
        let is_outranked = |it: &Thing| !it.holds_place && !it.is_kept_away && it.leader().claim == DRAFT;
        let place = self.thing(file).ok().filter(is_outranked)?.leader().place.clone();
        let dir = self.directory_of(place.parent)?;
        let log = self.file_at(&place).filter(|it| matches!(self.standing(&dir, it), Standing::AtHome))?;
        let name = self.free_copy_name(&dir, log.leader(), &[]);
        Some((log, name))
    }

    fn changes_by(&self, call: &Call) -> Vec<Change> {
        let at = |at: &At, body: Option<Body>, newcomer: Option<Thing>| {
            let dir = self.directory(at.dir).ok()?;
            Some(Change { was: self.thing_named(&dir, &at.name), dir, name: at.name.clone(), body, newcomer })
        };
        let in_place = |ino: Ino, body: Option<Body>| {
            let file = self.thing(ino).ok().filter(|it| !it.is_directory())?;
            let (dir, name) = (self.directory_of(file.leader().place.parent)?, file.name.clone());
            let body = body.or_else(|| Some(file.leader().body.clone()));
            Some(Change { dir, name, was: Some(file), body, newcomer: None })
        };
        let filled_from = |to: &At, from: &At| {
            let moved = self.thing_named(&self.directory(from.dir).ok()?, &from.name)?;
            at(to, Some(moved.leader().body.clone()), Some(moved))
        };
        let changes = match call {
            Call::Create { at: place, body, .. } => [at(place, Some(body.clone()), None), None],
            Call::Unlink(place, _) => [at(place, None, None), None],
            Call::Save(save) => [in_place(save.ino, Some(Body::File(save.content))), None],
            Call::Rename { from, to, mode: RenameMode::Exchange, .. } => {
                [filled_from(from, to), filled_from(to, from)]
            }
            Call::Rename { from, to, .. } => [at(from, None, None), filled_from(to, from)],
            Call::SetAttrs { ino, changes, .. }
                if changes.iter().filter_map(|it| it.xattr()).any(|(name, _)| name == LOG_OF_XATTR) =>
            {
                [in_place(*ino, None), None]
            }
            _ => [None, None],
        };
        changes.into_iter().flatten().collect()
    }

    /// The logs whose names would change by the way, and the conflict copies that they lie beside.
    fn logs_to_pin(&self, Change { dir, name, was, body, .. }: &Change, makes_note: bool) -> Vec<Thing> {
        let is_it = |thing: &Thing| was.as_ref().is_some_and(|it| it.ino() == thing.ino());
        let loses_database =
            was.as_ref().is_some_and(|it| !it.is_copy() && may_be_database(&it.leader().body))
                && !body.as_ref().is_some_and(may_be_database);
        // A conflict copy's logs want its original's name, or its own once they have been pinned.
        let names = was.iter().filter_map(Thing::original_name).chain([name]);
        let mut keys = Vec::from_iter(names.flat_map(|it| self.keys_of_logs(it)));
        let has_note = |log: &Thing| makes_note || log.log_note().is_some();
        let wanted = was.as_ref().map_or(name, |it| &it.leader().place.name);
        let own_key = Companion::of_log(wanted).map(|_| self.key(wanted).into_owned());
        keys.extend(own_key.clone());

        let mut to_pin = Vec::new();
        for key in &keys {
            let rivals = Some(self.things(dir, key)).filter(|all| all.iter().any(has_note));
            for log in rivals.into_iter().flatten().filter(|it| !it.holds_place) {
                // Its database comes to the name, or an equal log that it would merge with.
                let comes_home = body.as_ref().is_some_and(|body| match own_key.as_ref() == Some(key) {
                    true => log.leader().body == *body,
                    false => log.log_note().is_some_and(|note| note.names(body)),
                });
                match self.copy_followed_by(dir, &log) {
                    Some(copy) if is_it(&log) || is_it(&copy) || comes_home => to_pin.extend([log, copy]),
                    Some(_) => {}
                    None if !log.is_kept_away || is_it(&log) || comes_home || loses_database => {
                        to_pin.push(log)
                    }
                    None if was.as_ref().is_some_and(Thing::is_copy) => to_pin.push(log),
                    None => {}
                }
            }
        }
        to_pin
    }

    /// The logs that need another note or none to keep their names, each with that.
    fn notes_after(
        &self,
        Change { dir, name, was, body, newcomer }: &Change,
    ) -> Vec<(Thing, Option<LogNote>)> {
        let beside = |log: Thing, database: &Name, body: Option<&Body>| {
            let note = log.log_note()?;
            let note = match body.filter(|it| may_be_database(it)) {
                Some(body) => note.extended(body),
                None => {
                    note.narrowed(self.copies_of_database(dir, database).iter().map(|it| &it.leader().body))
                }
            };
            Some((log, Some(note?)))
        };
        let logs = self.noted_logs(dir, name).into_iter().filter(|it| it.holds_place);
        let mut notes = Vec::from_iter(logs.filter_map(|log| beside(log, name, body.as_ref())));
        if let Some((log, (_, database))) = newcomer.clone().zip(Companion::of_log(name)) {
            let holder = self.thing_named(dir, &database).filter(|it| it.ino() != log.ino());
            notes.extend(beside(log, &database, holder.as_ref().map(|it| &it.leader().body)));
        }
        // A note that is void must not come to life when the log gets its old bytes again.
        let revives = |face: &Face| {
            let note = body.as_ref().and_then(|body| LogNote::on(body, &face.attrs));
            face.log_note().is_none() && note.is_some()
        };
        notes.extend(was.iter().filter(|it| it.faces.iter().any(revives)).map(|log| (log.clone(), None)));
        notes
    }
}
