//! Settling a conflict, with the calls that a person could make by hand.

use hawser_model::{Body, Content, Name, Place, Time};
use serde::{Deserialize, Serialize};

use crate::{
    At, Call, CallError, Companion, Conflict, ConflictKind, Ino, Item, LogNote, Plan, RenameMode, Save, View,
    attributed_name,
};

/// What to do about a conflict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resolution {
    /// Keep what has the name, and delete the copy.
    KeepOriginal,
    /// Put the copy under the name.
    KeepCopy,
    /// Make the copy an ordinary file, under this name or one that says whose it is.
    KeepBoth(Option<Name>),
    /// Make the move or delete that gave way.
    Redo,
    /// Leave things as they are, and close the record.
    Dismiss,
}

/// Why a resolution does not fit a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    /// See the message.
    #[error("that is not one of the ways to settle this kind of conflict")]
    Kind,
    /// See the message.
    #[error("that would delete a directory, which has to be done by hand")]
    Directory,
    /// See the message.
    #[error("the original is gone")]
    NoOriginal,
    /// See the message.
    #[error("the directory that it was to go to is gone, or lies inside it")]
    Nowhere,
    /// See the message.
    #[error("something else has the name that it was to have")]
    Taken,
    /// See the message.
    #[error("somebody at this site is writing to it")]
    Open,
    /// See the message.
    #[error("a program at this site is using that database")]
    Connected,
    /// See the message.
    #[error(
        "the version to keep is withheld, because its directory was opened up without it, and must be saved again first"
    )]
    Withheld,
    /// See the message.
    #[error("it is the log of another version of the database, and would damage this one")]
    AnothersLog,
    /// It is no longer shown.
    #[error(transparent)]
    Gone(#[from] CallError),
}

impl Resolution {
    /// One of each.
    pub const ALL: [Self; 5] =
        [Self::KeepOriginal, Self::KeepCopy, Self::KeepBoth(None), Self::Redo, Self::Dismiss];

    /// The spelling that scripts rely on.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::KeepOriginal => "keep-original",
            Self::KeepCopy => "keep-copy",
            Self::KeepBoth(_) => "keep-both",
            Self::Redo => "redo",
            Self::Dismiss => "dismiss",
        }
    }
}

impl View<'_> {
    /// How to settle `conflict`. The first call is the one to check permissions for: the rest change
    /// no name, byte or attribute, except that a log shares the lot of its database.
    pub fn plan(&self, conflict: &Conflict, how: &Resolution) -> Result<Plan, Unfit> {
        let name_of = |path: &[Name]| path.last().cloned().ok_or(Unfit::Kind);
        let at =
            At { dir: conflict.dir, name: name_of(conflict.copy_path.as_ref().unwrap_or(&conflict.path))? };
        let lost = conflict.is_of_lost_file().then(|| at.name.clone());
        let dismiss = Call::Dismiss { ino: conflict.ino, kind: conflict.kind, site: conflict.site, lost };
        if conflict.is_of_lost_file() {
            let plan = Plan { calls: vec![dismiss], ..Plan::default() };
            return if *how == Resolution::Dismiss { Ok(plan) } else { Err(Unfit::Kind) };
        }
        let item = self.lookup(at.dir, &at.name)?;
        let mut premises = vec![(at.clone(), item.clone())];
        let rename = |to: At, mode| Call::Rename {
            from: at.clone(),
            to,
            mode,
            basis: None,
            remover: None,
            just_closed: false,
        };
        let rename_to_free = |to: At| match self.lookup(to.dir, &to.name) {
            Ok(_) => Err(Unfit::Taken),
            Err(_) => Ok(rename(to, RenameMode::NoReplace)),
        };
        let contested = At { dir: at.dir, name: name_of(&conflict.path)? };
        let holder = self.lookup(contested.dir, &contested.name).ok();

        let sides = (item.clone(), holder.clone());
        // A log that is not the database's own has no original: what counts is that the database stays.
        let database = self.database_of(&Place { name: contested.name.clone(), ..item.place });
        let is_anothers_log = database
            .zip(LogNote::on(&item.body, &item.attrs))
            .is_some_and(|((_, database), note)| note.is_exact() && !note.names(&database.body));
        let mut calls = match (how, conflict.copy_path.is_some(), conflict.kind) {
            (Resolution::KeepOriginal, true, _) if is_anothers_log => vec![Call::Unlink(at, None)],
            (Resolution::KeepCopy, true, _) if is_anothers_log => return Err(Unfit::AnothersLog),
            (Resolution::KeepOriginal, true, _) => {
                let holder = holder.ok_or(Unfit::NoOriginal)?;
                self.require_disposable(&item)?;
                premises.push((contested.clone(), holder.clone()));
                [vec![Call::Unlink(at, None)], self.reaffirm(contested, holder)?].concat()
            }
            (Resolution::KeepCopy, true, _) => match holder {
                Some(holder) => {
                    [&item, &holder].into_iter().try_for_each(|item| self.require_disposable(item))?;
                    premises.push((contested.clone(), holder));
                    vec![rename(contested, RenameMode::Replace)]
                }
                None => vec![rename_to_free(contested)?],
            },
            (Resolution::KeepBoth(name), true, _) => {
                self.require_unconnected(&item)?;
                // The parts of a layer were written at different times, and must keep one stem.
                let copy = self.thing(item.ino)?;
                let by =
                    if copy.leader().is_in_layer() { copy.leader().author } else { self.author_of(conflict) };
                let site = self.member(by.site).map_or(by.site.to_string(), |it| it.name.to_string());
                let name = name.clone().unwrap_or(attributed_name(&contested.name, &site, by.time()));
                let beside = At { dir: at.dir, name };
                premises.extend(holder.clone().map(|holder| (contested.clone(), holder)));
                let original = holder.map_or(Ok(Vec::new()), |holder| self.reaffirm(contested, holder))?;
                [vec![rename_to_free(beside.clone())?], self.reaffirm(beside, item)?, original].concat()
            }
            (Resolution::Redo, false, ConflictKind::MoveMove | ConflictKind::MoveCycle) => {
                let wanted = conflict.wanted.as_deref().and_then(|path| self.at_outside(path, item.ino));
                match wanted.ok_or(Unfit::Nowhere)? {
                    wanted if wanted == at => vec![dismiss],
                    wanted => {
                        self.require_unconnected(&item)?;
                        vec![rename_to_free(wanted)?, dismiss]
                    }
                }
            }
            (
                Resolution::Redo,
                false,
                ConflictKind::EditDelete
                | ConflictKind::MoveDelete
                | ConflictKind::KeepDelete
                | ConflictKind::MoveReplace,
            ) => {
                self.require_disposable(&item)?;
                vec![Call::Unlink(at, None)]
            }
            (Resolution::Redo, false, ConflictKind::DirectoryKept) => return Err(Unfit::Directory),
            (Resolution::Dismiss, false, _) => vec![dismiss],
            _ => return Err(Unfit::Kind),
        };
        for kind in Companion::LOGS.into_iter().filter(|_| conflict.copy_path.is_some()) {
            for (premise, call) in self.settle_logs(kind, &sides.0, sides.1.as_ref(), &calls[0]) {
                premises.push(premise);
                calls.push(call);
            }
        }
        // Left as a draft, it could get into a backup, and be done a second time after a restore.
        Ok(Plan { premises, calls, is_final: true, ..Plan::default() })
    }

    /// The logs of the sides that `choice` deletes or moves, each with the call that does the same to it.
    fn settle_logs(
        &self,
        kind: Companion,
        copy: &Item,
        holder: Option<&Item>,
        choice: &Call,
    ) -> Vec<((At, Item), Call)> {
        let located = |log: Item| Some((self.locate(log.ino)?, log));
        let names = |log: &Item, it: &Item| {
            LogNote::on(&log.body, &log.attrs).is_some_and(|note| note.names(&it.body))
        };
        // Below level 5 a side's log may lie anywhere among those that want the name.
        let noted_for = |own: &Item, other: Option<&Item>| {
            let (dir, side) = (self.directory_of(own.place.parent)?, self.thing(own.ino).ok()?);
            let logs =
                self.things(&dir, &self.key(&kind.name_beside(side.original_name().unwrap_or(&side.name))?));
            logs.iter()
                .map(|it| self.item(it))
                .find(|log| names(log, own) && !other.is_some_and(|it| names(log, it)))
        };
        let of_copy = self.companion_beside(copy, kind).or_else(|| noted_for(copy, holder)).and_then(located);
        let unlink = |log: (At, Item)| (log.clone(), Call::Unlink(log.0, None));
        let Call::Rename { to, mode, .. } = choice else { return Vec::from_iter(of_copy.map(unlink)) };

        let of_replaced =
            holder.filter(|_| *mode == RenameMode::Replace).and_then(|it| noted_for(it, Some(copy)));
        let follow = |log: (At, Item)| {
            let name = kind.name_beside(&to.name)?;
            let (from, to) = (log.0.clone(), At { dir: to.dir, name });
            let is_there = from == to;
            let call = Call::Rename { from, to, mode: *mode, basis: None, remover: None, just_closed: false };
            (!is_there).then_some((log, call))
        };
        of_replaced.and_then(located).map(unlink).into_iter().chain(of_copy.and_then(follow)).collect()
    }

    /// Whether a file is open here with content that other sites may not see yet.
    pub fn is_being_written(&self, ino: Ino) -> bool {
        self.is_held_with(ino, |_| true)
    }

    /// Likewise, as a part of a database.
    pub fn is_held_for_database(&self, ino: Ino) -> bool {
        self.is_held_with(ino, |fate| fate == crate::Fate::Kept)
    }

    fn is_held_with(&self, ino: Ino, fits: impl Fn(crate::Fate) -> bool) -> bool {
        let faces = self.thing(ino).map_or(Vec::new(), |thing| thing.faces);
        let sketches = faces.iter().flat_map(|face| self.record(face.seen.object).sketch);
        let mut held = sketches
            .flat_map(|sketch| sketch.slots)
            .filter(|slot| slot.hold.as_ref().is_some_and(|it| fits(it.writing.fate)));
        held.any(|slot| slot.now.is_some_and(|now| faces.iter().any(|face| face.ino == now.ino)))
    }

    /// Saves the version that is kept once more. Until the primary has decided, two sites can disagree on
    /// which is the original, and each delete what the other keeps. A delete gives way to a save.
    /// A newer version that is on its way is no reason not to: that may be another site keeping the copy.
    fn reaffirm(&self, at: At, kept: Item) -> Result<Vec<Call>, Unfit> {
        let is_newest = || self.branch_of(kept.seen).is_some_and(|it| it.head.id == kept.seen.version);
        Ok(match kept.body {
            Body::Directory => Vec::new(),
            // Its writer's save will do as well.
            _ if self.is_being_written(kept.ino) => Vec::new(),
            // Saved again, its bytes would be open to all. A version that replaces it is a save already.
            _ if self.is_withheld(&kept) && is_newest() => return Err(Unfit::Withheld),
            _ if self.is_withheld(&kept) => Vec::new(),
            Body::File(content) => vec![Call::overwrite(kept.ino, content, kept.mtime)],
            body => vec![
                Call::Unlink(at.clone(), None),
                Call::Create { at, body, attrs: kept.attrs, held_by: None, basis: None },
            ],
        })
    }

    fn require_disposable(&self, item: &Item) -> Result<(), Unfit> {
        match item.body {
            Body::Directory => Err(Unfit::Directory),
            _ if self.is_being_written(item.ino) => Err(Unfit::Open),
            _ => self.require_unconnected(item),
        }
    }

    /// SQLite finds a log by name, so a database must keep its name while it is used with one.
    fn require_unconnected(&self, item: &Item) -> Result<(), Unfit> {
        let has_companion = |place| Companion::ALL.iter().any(|it| self.companion_of(&place, *it).is_some());
        match self.is_locked(item.ino) && self.shown_place(item).is_some_and(has_companion) {
            true => Err(Unfit::Connected),
            false => Ok(()),
        }
    }

    /// The last name of `path` in its directory, unless the way there leads through `avoided`.
    fn at_outside(&self, path: &[Name], avoided: Ino) -> Option<At> {
        let (name, parents) = path.split_last()?;
        let step = |dir, name| self.lookup(dir, name).ok().map(|item| item.ino).filter(|ino| *ino != avoided);
        Some(At { dir: parents.iter().try_fold(Ino::ROOT, step)?, name: name.clone() })
    }
}

impl Call {
    /// A save by somebody who has seen what it replaces, and does not have the file open.
    pub fn overwrite(ino: Ino, content: Content, mtime: Time) -> Self {
        Self::Save(Save::new(ino, content, mtime))
    }
}
