//! The rule for unread work: **whoever replaces or removes another site's version without proof of having read it leaves a copy or a record.**
//!
//! What `restore`, `resolve` or a mirror's pass has saved counts as another site's, since no program here has written it.
//!
//! The rule compares what is shown before and after a call, and so holds whatever the call did in between. A program that is known
//! to work from an earlier version leaves a copy ([`stale`](super::stale), [`unseen`](super::unseen)). Any other leaves a record:
//!
//! - a *lasting* one if it puts other bytes there, or if what it deletes was concurrent with something. That is [replicated](UnreadRecord),
//!   and keeps the version and its bytes until somebody closes it. So it is when `cp` overwrites a vessel's `hull.dwg`;
//! - a *passing* one for a plain delete, which must free its room. That stays at this site, and ends with the history,
//!   unless [other bytes take its place](super::supplanted).

use hawser_model::{Action, Body, Content, Level, ObjectId, Op, Seen};
use hawser_rules::{Branch, Stamp, UnreadRecord, is_backup_of, split_extension};
use serde::{Deserialize, Serialize};

use super::Journal;
use super::edit::Edit;
use super::supplanted::{Missed, Route};
use crate::shown::companion::may_be_database;
use crate::shown::face::Face;
use crate::shown::lock_name::may_be_lock;
use crate::shown::record::{Adopted, Record};
use crate::storage::{Key, Table, decode_row};
use crate::{At, Basis, Call, Companion, Item, Manner, RenameMode, Tree, View, is_lock_name};

/// This begins the rows of `Table::Meta` that hold the passing records, by version.
const PASSING: &[u8] = b"unread";
/// And this those that list the objects with open lasting ones.
pub(crate) const LASTING: &[u8] = b"lasting";

/// The record of a version that was replaced or removed unread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unread {
    /// The version.
    pub version: Seen,
    /// Who did that, and when.
    pub by: Stamp,
}

/// Whose doing a call is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Agent {
    /// A program's, which may not know what it replaces.
    Program,
    /// A command's, such as `resolve` or `restore`, which was told which version is to go.
    Command,
}

/// A file of which a call has left nothing under its name, and which its caller has not read.
pub(super) struct Gone {
    pub face: Face,
    /// The version whose work would go unseen: the face's own, or another site's that it was made from.
    pub work: Option<Seen>,
    /// If the caller had an earlier version, and has put nothing in its place.
    pub missed: Option<Missed>,
    /// The ways by which it was found, if its place has yet to be taken.
    pub routes: Vec<Route>,
}

impl Record {
    pub fn open_unread(&self) -> impl Iterator<Item = &UnreadRecord> {
        self.object.iter().flat_map(|object| &object.branches).flat_map(Branch::open_unread)
    }
}

impl View<'_> {
    /// The fleet's lasting records that are open. A version that is shown has not gone, or has come back, and is left out.
    pub fn lasting_unread(&self) -> impl Iterator<Item = Unread> {
        let rows = self.rows.scan(Table::Meta, LASTING, LASTING);
        rows.flat_map(|(key, _)| self.lasting_unread_of(Key::split_object(&key[LASTING.len()..]).0))
    }

    /// Those of one object.
    pub(crate) fn lasting_unread_of(&self, object: ObjectId) -> Vec<Unread> {
        let record = self.record(object);
        let (shown, open) = (record.faces(object), record.open_unread());
        let gone = open.filter(|it| shown.iter().all(|face| face.seen.version != it.version));
        gone.map(|it| Unread { version: Seen { object, version: it.version }, by: it.by }).collect()
    }

    /// This site's passing records, less those that have ended or have become lasting.
    pub fn passing_unread(&self) -> impl Iterator<Item = Unread> {
        let is_anothers = |record: UnreadRecord| record.is_open && record.by.site != self.site();
        // Another version's record may keep a deleted file known beyond its time.
        let is_over = |version: Seen| {
            let branch = self.branch_of(version).filter(|it| it.head.id == version.version);
            branch.and_then(|it| it.removal()).is_some_and(|removal| removal.forgotten)
        };
        self.passing_rows()
            .filter(move |it| self.unread_record(it.version).is_none_or(is_anothers) && !is_over(it.version))
    }

    fn passing_rows(&self) -> impl Iterator<Item = Unread> {
        self.rows.scan(Table::Meta, PASSING, PASSING).map(|(_, row)| decode_row(Table::Meta, &row))
    }

    /// Lock files, and what SQLite keeps beside a database, are replaced and removed unread as a matter of course.
    pub(super) fn is_work(&self, at: &At) -> bool {
        let database = Companion::of(&at.name).and_then(|(_, name)| self.file_named(&At { name, ..*at }));
        let is_lock = is_lock_name(&at.name)
            && self.file_named(at).is_none_or(|it| may_be_lock(&at.name, &it.leader().body));
        !is_lock && database.is_none_or(|it| !may_be_database(&it.leader().body))
    }

    /// The lasting record of a version, open or closed.
    pub fn unread_record(&self, version: Seen) -> Option<UnreadRecord> {
        let record = self.decoded(version.object);
        record.object.as_ref()?.branches.iter().find_map(|it| it.unread_record(version.version)).copied()
    }

    /// The operation that gives `version` a lasting record, unless it has had one.
    pub(super) fn opening_record(&self, version: Seen) -> Option<Op> {
        let is_due = self.level() >= Level::LASTING_RECORDS && self.unread_record(version).is_none();
        (is_due && self.branch_of(version).is_some()).then_some(Op { seen: version, action: Action::Unread })
    }

    /// The operation that closes the lasting record of `version`, if that is open.
    pub(super) fn closing_record(&self, version: Seen) -> Option<Op> {
        self.unread_record(version)?.is_open.then_some(Op { seen: version, action: Action::Reviewed })
    }
}

impl Edit<'_, '_> {
    /// Applies the rule to all that `call` has done in this edit. Its caller had an earlier version of the files in `missed`.
    pub fn record_unread(&mut self, call: &Call, agent: Agent, missed: &[Seen]) -> Vec<Gone> {
        let proof = |basis: &Option<Basis>| basis.filter(|it| !it.may_be_outdated).map(|it| it.seen);
        let read = match call {
            Call::Create { basis, .. } => [proof(basis), None],
            Call::Save(save) if save.manner != Manner::Append => {
                [proof(&save.basis).filter(|_| !save.is_blind), None]
            }
            Call::Unlink(_, remover) => [None, remover.map(|it| it.read)],
            Call::Rename { basis, remover, .. } => [proof(basis), remover.map(|it| it.read)],
            _ => return Vec::new(),
        };
        let (view, mut left, mut shown, mut ops) = (self.tree.view(), Vec::new(), Vec::new(), Vec::new());
        for (id, edited) in &self.records {
            let record = view.decoded(*id);
            let (before, after) = (record.faces(*id), edited.faces(*id));
            // Whoever has saved those very bytes under the name again has lost nothing.
            for open in record.open_unread().filter(|it| it.content.is_some()) {
                let is_again =
                    |is: &Face| is.seen.version != open.version && is.body.bytes_apart() == open.content;
                if after.iter().any(is_again) && !before.iter().any(is_again) {
                    ops.extend(view.closing_record(Seen { object: *id, version: open.version }));
                }
            }
            let gone = before.into_iter().filter(|was| !after.iter().any(|is| goes_on_as(was, is)));
            left.extend(gone.filter(|was| !was.is_directory()).map(|was| (was, record.adopted)));
            shown.extend(after);
        }
        // Equal files may show as one, and are read as one.
        let known = left.iter().filter(|(was, _)| read.contains(&Some(was.seen)));
        let known = Vec::from_iter(known.map(|(was, _)| was.body.clone()));

        let (mut unread, mut passing) = (Vec::new(), Vec::new());
        for (was, adopted) in left {
            let is_read = known.contains(&was.body);
            let has_strayed = view.strayed_from(&was).is_some();
            let is_deleted = matches!(call, Call::Unlink(..));
            let is_replaced = self.is_replaced_by(call, &was, &shown);
            // The name can pass from one side of a conflict to the other between a look and a delete.
            let is_side = !is_read && is_deleted && view.thing(was.ino).is_ok_and(|it| it.is_copy());
            // Nobody expects an edit where it has strayed to, so whatever reads and deletes it there, as `gzip` does, has not seen it.
            let is_concurrent = is_side
                || missed.contains(&was.seen)
                || has_strayed && (is_deleted || is_replaced && !is_read);
            // What has only been carried along is still its writer's work, also once the original has been forgotten.
            let is_orphan = adopted.is_some_and(|it| view.branch_of(it.seen).is_none())
                && view.named_writer(&was).site != self.by.site;
            let is_own_work = was.author.site != self.by.site || has_strayed || is_side || is_orphan;
            // A command that replaces what a command has saved overlooks nothing.
            let adopted = adopted.filter(|it| agent == Agent::Program || it.seen != was.seen);
            let has_work = |it: &Seen| {
                view.old_version(*it).is_none_or(|old| old.version.body != Body::File(Content::EMPTY))
            };
            let work = is_own_work.then_some(was.seen).or(adopted.map(|it| it.seen).filter(has_work));
            let work =
                work.or(is_concurrent.then_some(was.seen)).filter(|_| was.body != Body::File(Content::EMPTY));
            let is_at_stake = agent == Agent::Program
                && work.is_some()
                && !is_read
                && view.locate(was.ino).is_none_or(|at| view.is_work(&at));
            let routes = if is_at_stake && !is_replaced { view.routes_to(was.ino) } else { Vec::new() };
            let is_lasting = is_concurrent
                || is_at_stake && (is_replaced && !rotates_backup(call) || view.is_supplanted(&was, &routes));

            if agent == Agent::Program && is_lasting {
                ops.extend(work.and_then(|it| view.opening_record(it)));
            } else if agent == Agent::Command || is_read {
                ops.extend(view.closing_record(was.seen));
            }
            if !is_read {
                let is_noted = ops.iter().any(|op| Some(op.seen) == work && op.action == Action::Unread);
                let missed = (missed.contains(&was.seen) && is_deleted && !routes.is_empty())
                    .then(|| Missed { uid: self.by.uid, unseen: view.unseen(was.clone()) });
                // Routes end with the passing record, so a version that may yet get a copy has one beneath its lasting one.
                let version =
                    work.filter(|it| (!is_noted || missed.is_some()) && view.branch_of(*it).is_some());
                passing.extend(version.map(|version| (version, unread.len())));
                unread.push(Gone { face: was, work, missed, routes });
            }
        }
        for (version, index) in passing {
            let Gone { face, routes, missed, .. } = &unread[index];
            if !routes.is_empty() {
                self.tree.list_routes(version, &face.body, routes, missed);
            }
            if !self.tree.has_passing_record(version) {
                self.tree.txn.put(Table::Meta, passing_key(version), &Unread { version, by: self.by });
            }
        }
        self.first.extend(ops);
        unread
    }

    /// Whether `call` has put other bytes in the place of `was`. These faces are `shown` after it.
    fn is_replaced_by(&self, call: &Call, was: &Face, shown: &[Face]) -> bool {
        let is_at = |at: &At| {
            self.tree.view().file_named(at).is_some_and(|it| it.faces.iter().any(|it| it.seen == was.seen))
        };
        match call {
            // The temporary name, which has the old bytes now, is about to be removed.
            Call::Rename { to, mode: RenameMode::Exchange, .. } => {
                is_at(to) && !shown.iter().any(|it| it.body == was.body && it.place == was.place)
            }
            _ if shown.iter().any(|it| it.body == was.body) => false,
            Call::Rename { to, .. } => is_at(to),
            _ => matches!(call, Call::Save(_)),
        }
    }
}

/// Each backup replaces the last unread, whoever made that. It is as good as deleted.
///
/// A backup is named after its original. Any other file that is renamed to `survey.old` is a save of that.
pub(super) fn rotates_backup(call: &Call) -> bool {
    let Call::Rename { from, to, .. } = call else { return false };
    let (stem, name) = (split_extension(from.name.as_bytes()).0, to.name.as_bytes());
    let is_named_after = name.len() > stem.len() && name[..stem.len()].eq_ignore_ascii_case(stem);
    is_named_after && is_backup_of(&from.name, &to.name)
}

/// A backup does not count: it becomes a file of this site's own, which the next save replaces.
fn goes_on_as(was: &Face, is: &Face) -> bool {
    let is_renamed = is.place != was.place && is.pinned_from.is_none();
    is.body == was.body && !(is_renamed && is_backup_of(&was.place.name, &is.place.name))
}

impl Tree<'_> {
    /// Call it when a command has left `file`. If its version is later than the `serial` before, no program here has seen it.
    pub(super) fn note_saved_by_command(&mut self, file: &Item, serial: u64) {
        let Seen { object, version } = file.seen;
        if version.origin == self.header.origin
            && version.serial > serial
            && file.body.bytes_apart().is_some()
        {
            let adopted = Some(Adopted { seen: file.seen, serial: self.header.serial });
            self.store(object, Record { adopted, ..self.view().record(object) });
        }
    }

    /// Closes the records of `versions`, for the user `uid`.
    pub(super) fn close_records(&mut self, uid: u32, versions: &[Seen], journal: &mut dyn Journal) {
        let ops = Vec::from_iter(versions.iter().filter_map(|it| self.view().closing_record(*it)));
        if !ops.is_empty() {
            journal.append(self, uid, ops);
        }
        versions.iter().for_each(|version| self.forget_unread(*version));
    }

    /// Ends the passing record of a version that leaves the history.
    pub fn forget_unread(&mut self, version: Seen) {
        if self.has_passing_record(version) {
            self.forget_routes(version);
            self.txn.delete(Table::Meta, passing_key(version));
        }
    }

    /// For a copy of the rows that is to be another site's.
    pub(super) fn forget_passing_records(&mut self) {
        Vec::from_iter(self.view().passing_rows()).iter().for_each(|it| self.forget_unread(it.version));
    }

    /// Ends the passing records of the versions that an object's history no longer has, after that was replaced as a whole.
    pub fn prune_unread(&mut self, object: ObjectId) {
        let prefix = Key::new().bytes(PASSING).version(object.0);
        let rows = self.rows().scan(Table::Meta, prefix.as_ref(), prefix.as_ref());
        let versions = rows.map(|(_, row)| decode_row::<Unread>(Table::Meta, &row).version);
        for version in Vec::from_iter(versions.filter(|it| self.view().branch_of(*it).is_none())) {
            self.forget_unread(version);
        }
    }

    fn has_passing_record(&self, version: Seen) -> bool {
        self.rows().get(Table::Meta, passing_key(version).as_ref()).is_some()
    }
}

fn passing_key(version: Seen) -> Key {
    Key::new().bytes(PASSING).version(version.object.0).version(version.version)
}

pub(crate) fn lasting_key(object: ObjectId) -> Key {
    Key::new().bytes(LASTING).version(object.0)
}
