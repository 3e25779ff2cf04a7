//! Several calls as one step, for changes that a person decides on after looking.

use hawser_model::{Added, AttrChange, ObjectId, Seen};
use serde::{Deserialize, Serialize};

use super::namespace::require;
use super::unread::Agent;
use super::{Imported, Journal, LaterSaves};
use crate::storage::{Key, Table, load};
use crate::{At, Call, CallError, Ino, Item, Tree, View};

/// Changes that are made all together, or not at all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// What these names stood for when it was decided. If any has changed, nothing is done.
    pub premises: Vec<(At, Item)>,
    /// If a program has locked any of these files, nothing is done either.
    pub unlocked: Vec<Ino>,
    /// In order. Any bytes that they name are durable at this site.
    pub calls: Vec<Call>,
    /// Things to make afterwards, each in its directory.
    pub goods: Vec<(Ino, Imported)>,
    /// No further step will follow, so the drafts that it begins are sealed at once. One that it joins is another
    /// program's, and keeps its time.
    pub is_final: bool,
    /// It only writes a log or journal into its database, which any later life of the site would do likewise.
    pub clears_up: bool,
    /// The id of a [tally](View::tally), and the count that it is to be raised to.
    #[serde(with = "Added::<8261>")]
    pub tally: Option<(u64, u64)>,
    /// A deleted folder [that has a quota](View::has_quota_by_place), and the directory that it has been restored as.
    #[serde(with = "Added::<6605>")]
    pub restored: Option<(ObjectId, Ino)>,
    /// The versions whose [records](crate::Unread) are to be closed. It needs [`hawser_model::Level::LASTING_RECORDS`].
    #[serde(with = "Added::<6402>")]
    pub reviewed: Vec<Seen>,
}

fn key_of_tally(id: u64) -> Key {
    Key::new().bytes(b"tally").number(id)
}

impl View<'_> {
    /// A count that one node keeps on its own disk too. If the site's is the higher, that disk has been put back.
    pub fn tally(&self, id: u64) -> u64 {
        load(self.rows, Table::Meta, key_of_tally(id)).unwrap_or(0)
    }

    /// A lock keeps other sites' changes from its name only while its file is there. So that goes after the saves that follow.
    pub fn in_safe_order<'c>(&self, calls: &'c [Call]) -> Vec<&'c Call> {
        let mut calls = Vec::from_iter(calls);
        for at in 1..calls.len() {
            if let (Call::Unlink(name, _), Call::Save(_)) = (calls[at - 1], calls[at])
                && self.lookup(name.dir, &name.name).is_ok_and(|file| self.is_locked(file.ino))
            {
                calls.swap(at - 1, at);
            }
        }
        calls
    }
}

impl Tree<'_> {
    /// Carries out a plan for the user `uid`. After an error the whole command must be dropped.
    pub fn carry_out(&mut self, uid: u32, plan: &Plan, journal: &mut dyn Journal) -> Result<(), CallError> {
        require(!plan.unlocked.iter().any(|file| self.view().is_locked(*file)), CallError::Changed)?;
        for (at, then) in &plan.premises {
            let is_same = |now: Item| {
                (now.ino, now.seen, &now.body, &now.attrs) == (then.ino, then.seen, &then.body, &then.attrs)
            };
            require(self.view().lookup(at.dir, &at.name).is_ok_and(is_same), CallError::Changed)?;
        }
        if let Some((id, count)) = plan.tally.filter(|(id, count)| *count > self.view().tally(*id)) {
            self.txn.put(Table::Meta, key_of_tally(id), &count);
        }
        if let Some((folder, dir)) = plan.restored {
            self.note_restored(uid, folder, dir, journal);
        }
        if plan.clears_up {
            self.recovering = self.view().change_in_doubt(plan.premises.iter().map(|(_, file)| file.ino));
        }
        let earlier = plan.is_final.then(|| self.view().all_drafts());
        // Whoever decided on it could not see what programs have yet to save.
        let later_saves = if plan.clears_up { LaterSaves::Dropped } else { LaterSaves::Kept };
        for call in self.view().in_safe_order(&plan.calls) {
            // An earlier call may have sealed a draft, and so let through what another site had done.
            let is_premise = |item: Item| plan.premises.iter().any(|(_, then)| then.ino == item.ino);
            let still_meant = match call {
                Call::Save(save) => self.view().stat(save.ino).is_ok(),
                Call::Unlink(at, _) => self.view().lookup(at.dir, &at.name).is_ok_and(is_premise),
                _ => true,
            };
            require(still_meant, CallError::Changed)?;
            let serial = self.header.serial;
            let left = self.make_call(uid, call, (Agent::Command, later_saves), journal)?;
            left.filter(|_| !plan.clears_up).inspect(|file| self.note_saved_by_command(file, serial));
            // What waits for a lock must not come through between two calls either.
            self.touched.files = self.freeze_changed_files();
        }
        for (dir, thing) in &plan.goods {
            let Imported { name, body, mtime, attrs } = thing.clone();
            let create = Call::Create { at: At { dir: *dir, name }, body, attrs, held_by: None, basis: None };
            let serial = self.header.serial;
            if let Some(file @ Item { ino, .. }) = self
                .make_call(uid, &create, (Agent::Command, LaterSaves::Dropped), journal)?
                .filter(|it| !it.body.is_directory())
            {
                self.note_saved_by_command(&file, serial);
                let changes = vec![AttrChange::Mtime(mtime)];
                self.call(uid, &Call::SetAttrs { ino, changes, atime: None }, journal)?;
            }
        }
        self.close_records(uid, &plan.reviewed, journal);
        if let Some(earlier) = earlier {
            let mut begun = self.view().sealable_drafts();
            begun.retain(|id| earlier.iter().all(|(other, _)| other != id));
            begun.into_iter().for_each(|id| self.seal_after_waiting(id, journal));
        }
        Ok(())
    }
}
