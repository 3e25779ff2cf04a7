//! Local calls.
//!
//! Each is checked against what is shown ([`namespace`], [`save`]), made as an [`edit`] to faces,
//! and joins a [`draft`], which [`seal`] later turns into operations.

mod after;
mod astray;
pub(crate) mod call;
mod claim;
mod confine;
mod defer;
mod departures;
mod doubt;
mod draft;
mod edit;
mod halves;
mod hold;
mod import;
mod last_bytes;
mod last_save;
pub(crate) mod layers;
mod life;
pub(crate) mod logs;
mod namespace;
mod originals;
mod overtaken;
mod own_side;
mod plan;
pub(crate) mod rearrange;
pub(crate) mod regrant;
mod removals;
pub(crate) mod renames;
mod repeat;
mod replace;
pub(crate) mod rescue;
pub(crate) mod resolution;
mod resume;
mod revisions;
mod save;
mod seal;
mod silence;
pub(crate) mod sketch;
mod stale;
mod stale_layers;
mod stall;
mod supplanted;
mod twins;
mod unfinished;
pub(crate) mod units;
mod unread;
mod unseen;
mod writers;
mod xattrs;

use hawser_model::{Body, Op};

pub(crate) use astray::{Stray, stray_key};
pub(crate) use confine::confined_key;
pub use doubt::{DraftInDoubt, Hindsight};
pub(crate) use draft::{Draft, REFILL_MS};
pub use import::{Imported, Protection, Shipment, placeholder};
pub use plan::Plan;
pub use removals::{Removal, Witness};
pub use seal::MAX_BACKDATING_S;
pub use stall::{LEAST_REFILL_MS, Stopwatch};
pub use unread::Unread;
pub(crate) use unread::{LASTING, lasting_key};
pub(crate) use unseen::Unseen;
pub use xattrs::check_growth;

use crate::{Basis, Call, CallError, Ino, Item, NO_NODE, Save, Tree};
use edit::{Edit, Source};
use unread::{Agent, Gone};

/// Where sealed drafts go.
pub trait Journal {
    /// Logs `ops` as this site's next entry, and has `tree` show their result.
    fn append(&mut self, tree: &mut Tree, uid: u32, ops: Vec<Op>);

    /// Likewise, for a part of a draft whose rest follows at once.
    fn append_part(&mut self, tree: &mut Tree, uid: u32, ops: Vec<Op>);
}

/// What becomes of saves through the handles of a file that a call has removed or replaced.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LaterSaves {
    /// They have nowhere to go, as on any file system.
    Dropped,
    /// They bring it back, as after another site's change.
    Kept,
}

impl Tree<'_> {
    /// Makes a call for the user `uid`, and returns what it made, saved, moved or changed.
    /// After an error the whole command must be dropped.
    pub fn call(
        &mut self,
        uid: u32,
        call: &Call,
        journal: &mut dyn Journal,
    ) -> Result<Option<Item>, CallError> {
        self.make_call(uid, call, (Agent::Program, LaterSaves::Dropped), journal)
    }

    fn make_call(
        &mut self,
        uid: u32,
        call: &Call,
        (agent, later_saves): (Agent, LaterSaves),
        journal: &mut dyn Journal,
    ) -> Result<Option<Item>, CallError> {
        if let Call::Release { ino, node: NO_NODE } = call {
            self.recovering = self.view().change_in_doubt([*ino]);
        }
        if let Call::Withhold(ino) = call {
            self.withhold(uid, *ino, journal);
        }
        self.close_missing_records(uid, call, journal);
        self.keep_logs_in_place(uid, call, journal);
        self.seal_lingering_save(uid, call, journal);
        self.seal_before_ending(uid, call, journal);
        self.keep_removal_apart(uid, call, journal);
        self.guard_targets(uid, call, journal);
        self.keep_directories(uid, call, journal);
        self.name_heirs(uid, call, journal);
        let ends = self.ends_of(uid, call);
        self.note_former_paths(call);
        let replaces = self.view().replaced_by(uid, call);
        let last_save = self.view().save_ended_by(uid, call).map(|(_, last)| last);
        let mut edit = Edit::new(self, uid);
        let ino = edit.dispatch(call)?;
        edit.keep_for_history(call, last_save);
        if later_saves == LaterSaves::Dropped {
            edit.mark_unlinked();
        }
        let gone = edit.record_unread(call, agent, &Vec::from_iter(ends.iter().filter_map(|it| it.missed())));
        // A person has decided on a plan, for the very versions that it names. It is no editor's half of a save.
        let unplanned = if later_saves == LaterSaves::Dropped { &gone[..] } else { &[] };
        let (strays, displaced) =
            (edit.tree.view().strays_among(unplanned), std::mem::take(&mut edit.displaced));
        edit.finish(journal);
        ino.into_iter().for_each(|ino| self.make_way_among_logs(uid, ino, journal));
        self.keep_strays((uid, call), strays, journal);
        replaces.zip(ino).into_iter().for_each(|(read, ino)| self.note_made_way(read, ino));
        let vacant = Vec::from_iter(ends.iter().filter_map(|it| it.if_vacant()));
        ends.into_iter()
            .for_each(|end| self.settle_end((uid, call, agent), end, (&gone, &displaced), journal));
        for Gone { missed, routes, .. } in gone {
            missed.into_iter().for_each(|missed| self.copy_missed(missed, &routes, journal));
        }
        vacant.iter().for_each(|at| self.settle_routes((uid, call, agent), at, journal));
        // Sealing may have let another site's delete through, which leaves nothing to return, or an equal
        // file with an older number. The caller needs its own, which alone is sure to end its hold.
        Ok(ino.and_then(|ino| Some(Item { ino, ..self.view().stat(ino).ok()? })))
    }
}

impl Edit<'_, '_> {
    fn dispatch(&mut self, call: &Call) -> Result<Option<Ino>, CallError> {
        let ino = match call {
            Call::Create { at, body, attrs, held_by, basis } => {
                let basis = self.work_from(*basis);
                self.make(at, body, attrs, *held_by, basis)?
            }
            Call::Save(save) => {
                let basis = self.work_from(save.basis);
                self.save(&Save { basis, ..save.clone() })?
            }
            Call::Rename { from, to, mode, basis, just_closed, .. } => {
                let basis = self.work_from(*basis);
                self.rename([from, to], *mode, basis, *just_closed)?
            }
            Call::SetAttrs { ino, changes, atime } => self.set_attrs(*ino, changes, *atime)?,
            Call::Unlink(at, _) | Call::RemoveDir(at) => {
                self.remove(at, matches!(call, Call::RemoveDir(_)))?;
                return Ok(None);
            }
            Call::Release { ino, node } | Call::Break { ino, node } => {
                self.release(*ino, *node, matches!(call, Call::Break { .. }));
                return Ok(None);
            }
            Call::Dismiss { ino, kind, site, lost } => {
                self.dismiss(*ino, *kind, *site, lost.as_ref());
                return Ok(None);
            }
            Call::Withhold(_) => return Ok(None),
            Call::Share(ino) => {
                self.share(*ino);
                return Ok(None);
            }
            Call::KeepCopy { place, content, attrs, node } => {
                let body = Body::File(*content);
                namespace::require(body.is_valid() && attrs.is_valid(), CallError::Invalid)?;
                self.keep_copy(place, body, attrs, *node).ok_or(CallError::Forgotten)?
            }
        };
        Ok(Some(ino))
    }

    /// Notes what the call's bytes were made from, and returns `basis` with the ids that its versions have now.
    fn work_from(&mut self, basis: Option<Basis>) -> Option<Basis> {
        let (basis, view) = (basis?, self.tree.view());
        if basis.may_be_outdated {
            self.source = Source::Nothing;
        }
        Some(Basis { seen: view.reissued(basis.seen), ..basis })
    }
}
