//! What each operation does to a tree that may not be as its author saw it.

use hawser_model::{
    Absence, Action, AttrChange, Attrs, Lamport, ObjectId, Op, Passage, Place, Privileges, Seen, VersionId,
};
use hawser_tree::ConflictKind::{self, *};

use super::{Bytes, Deed, Reference, Unread, Version};

macro_rules! rules {
    ($($rule:ident => $name:literal,)+) => {
        /// One row of the table.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Rule { $(#[doc = $name] $rule,)+ }

        impl Rule {
            /// The name of every rule.
            pub const NAMES: &[&str] = &[$($name,)+];
        }
    };
}

rules! {
    Create => "rule: create",
    CreateInDeleted => "rule: create revives deleted parents",
    Write => "rule: write",
    WriteOnFork => "rule: write follows its version to a fork",
    WriteForks => "rule: write forks",
    WriteRevives => "rule: write revives",
    Move => "rule: move",
    Pin => "rule: move pins a copy",
    MoveRevives => "rule: move revives",
    MoveKeepsDirectory => "rule: move in place keeps a deleted directory",
    MoveAlreadyDone => "rule: move already done",
    MoveMetMove => "rule: move skipped, moved elsewhere",
    MoveMetCycle => "rule: move skipped, cycle",
    MoveMetHiddenCycle => "rule: move skipped, cycle through a deleted directory",
    Replace => "rule: a move replaces a file",
    ReplaceMetMove => "rule: a move over a file is skipped",
    PutBack => "rule: what a skipped move replaced is put back",
    Respell => "rule: a save spells a name otherwise",
    RespellMetMove => "rule: a new spelling gives way to a move",
    RenamedFrom => "rule: a file is renamed to a backup's name",
    Delete => "rule: delete",
    DeleteAlreadyDone => "rule: delete already done",
    DeleteMetEdit => "rule: delete keeps an edited file",
    DeleteMetMove => "rule: delete keeps a moved thing",
    DeleteMetContents => "rule: delete keeps a directory that is not empty",
    DeleteMetKeep => "rule: delete keeps a side of a conflict that another site chose",
    Keep => "rule: a side of a conflict is kept",
    KeepRevives => "rule: keeping a side of a conflict revives it",
    Overrule => "rule: a deleter has seen that the file was kept",
    Absorb => "rule: a save absorbs a merged fork",
    SetAside => "rule: a version is set aside",
    SetAsideMetChange => "rule: a version that was moved or changed is set aside",
    SetAttrs => "rule: set attributes",
    SetAttrsOnSuccessor => "rule: attributes reach a version that was saved meanwhile",
    SetAttrsMissesReplacement => "rule: attributes do not reach another owner's version",
    MoveMetGuard => "rule: move skipped, it would expose work",
    Guard => "rule: guard",
    GuardGivesWay => "rule: guard gives way to somebody who passed the barriers",
    GuardTakesBack => "rule: guard takes back what was moved away",
    GuardQuarantines => "rule: guard puts in quarantine",
    Conceal => "rule: a version is saved over behind a barrier",
    SavedAt => "rule: a moved file is saved",
    Stored => "rule: stored",
    Dropped => "rule: dropped",
    Missing => "rule: a new primary lacks what was stored",
    Lack => "rule: a site lacks a lost save",
    OnFork => "rule: a change names its fork",
    Absent => "rule: a version is missing",
    Found => "rule: a missing version is stored after all",
    Close => "rule: a record is closed",
    Unread => "rule: a version gets a lasting record",
    Reviewed => "rule: a lasting record is closed",
    ForgetMetRecord => "rule: a lasting record keeps a version from being forgotten",
    ForgetVersion => "rule: an old version is forgotten",
    ForgetFork => "rule: a deleted fork is forgotten, or waits to be",
    ForgetFile => "rule: a deleted file is forgotten",
    OnForgottenFile => "rule: a change to a forgotten file does nothing",
    WriteRecovers => "rule: write recovers a forgotten file",
    WriteOnForgotten => "rule: write on a forgotten version forks",
    Claim => "rule: a save claims a contested name",
    ClaimApart => "rule: a save stays apart from an equal copy",
}

impl Rule {
    /// Its name in a tally.
    pub fn name(self) -> &'static str {
        Self::NAMES[self as usize]
    }
}

impl Reference {
    pub(super) fn apply(
        &mut self,
        op @ Op { seen, action }: &Op,
        fork: Option<VersionId>,
        deed: Deed,
    ) -> Rule {
        if let Action::Create { place, body, mtime, attrs } = action {
            let line = self.begin_line(seen.object, seen.version, place.clone(), deed);
            self.add_version(seen.version, line, None, (body, *mtime, attrs.clone()), deed);
            let buried = self.ancestors(place.parent).any(|above| self.deleter(above).is_some());
            return if buried { Rule::CreateInDeleted } else { Rule::Create };
        }
        // An operation finds its file by the version that its author saw.
        let is_known = !self.versions[&seen.version].forgotten;
        let first = self.lines_of(seen.object).find(|line| fork.is_none() || self.lines[*line].fork == fork);
        let index = match first {
            _ if is_known => self.versions[&seen.version].line,
            Some(first) if *action != Action::Forget => first,
            _ => return self.recover(op, deed),
        };
        let (line, deleter) = (self.lines[index].clone(), self.deleter(&self.lines[index]));
        let attrs = if is_known {
            self.versions[&seen.version].attrs.clone()
        } else {
            Attrs::new(0o600, deed.uid, 0)
        };
        match action {
            Action::Write { version, body, mtime } => {
                let forks = line.head != seen.version;
                let twin = self.twin(&line.place, seen.object, body, deed).filter(|_| !is_known);
                let twin = if is_known { twin } else { self.twins.entry(*version).or_insert(twin).clone() };
                let mut attrs = twin.unwrap_or(attrs);
                let index =
                    if forks { self.begin_line(line.object, *version, line.place, deed) } else { index };
                self.lines[index].fork = if forks { Some(*version) } else { line.fork };
                self.lines[index].pinned_from = line.pinned_from;
                self.lines[index].journeys = line.journeys;
                self.lines[index].withheld = line.withheld.map(|_| Privileges::take(&mut attrs));
                self.lines[index].spellings = line.spellings;
                self.lines[index].assumed_owner = if is_known { line.assumed_owner } else { Some(deed.uid) };
                // A forgotten version counts as its file's first, which a lasting record may have kept.
                let first = Some(seen.object.0).filter(|first| !self.versions[first].forgotten);
                self.add_version(
                    *version,
                    index,
                    is_known.then_some(seen.version).or(first),
                    (body, *mtime, attrs),
                    deed,
                );
                if let Some(deleter) = deleter {
                    self.lines[index].arrival = deed;
                    if !self.versions[&line.head].absorbed {
                        self.lines[index].note(EditDelete, deleter);
                    }
                }
                match (forks, deleter) {
                    _ if !is_known => Rule::WriteOnForgotten,
                    (true, _) => Rule::WriteForks,
                    (false, Some(_)) => Rule::WriteRevives,
                    (false, None) if index != self.versions[&seen.object.0].line => Rule::WriteOnFork,
                    (false, None) => Rule::Write,
                }
            }
            Action::Move { pin, .. } if !is_known && (*pin || deleter.is_some()) => Rule::OnForgottenFile,
            Action::Move { from, to, pin, passage } => {
                let rule = self.relocate(index, (from, to, *pin), passage, deed);
                if rule == Rule::Move && is_known {
                    self.meet_replacement(index, seen.version, deed);
                }
                rule
            }
            Action::Replace { to, .. } if is_known && !line.is_at(to) => Rule::ReplaceMetMove,
            Action::Replace { .. } => Rule::Replace,
            Action::PutBack { deleted_at } => {
                if line.head == seen.version && deleter.is_some_and(|it| it.lamport == *deleted_at) {
                    self.revive(index, MoveReplace, deed);
                }
                Rule::PutBack
            }
            Action::Respell { from, .. } if !is_known || !line.is_at(from) => Rule::RespellMetMove,
            Action::Respell { to, .. } => {
                let line = &mut self.lines[index];
                if line.place.name != *to {
                    line.spellings.push(std::mem::replace(&mut line.place.name, to.clone()));
                    line.arrival = deed;
                }
                Rule::Respell
            }
            // Only the history has that.
            Action::RenamedFrom(_) => Rule::RenamedFrom,
            Action::SetAside { .. } if line.head != seen.version => Rule::SetAside,
            Action::SetAside { from, attrs: seen_attrs, .. } => {
                self.lines[index].aside = Some((seen.version, deed));
                if line.is_at(from) && attrs == *seen_attrs {
                    return Rule::SetAside;
                }
                self.lines[index].note(ChangeReplace, deed);
                Rule::SetAsideMetChange
            }
            Action::Guard { place, since, passage, is_open } => {
                let made = &self.versions[&seen.version];
                let only_moves_a_file =
                    !made.body.is_directory() && !is_open && made.made.lamport != deed.lamport;
                let could_reach = passage.covers(&line.relied_on)
                    && line.journeys.last().is_none_or(|(_, last)| passage.covers(&last.entered));
                if only_moves_a_file && (line.place.parent == place.parent || !could_reach) {
                    return Rule::GuardGivesWay;
                }
                self.guard(index, (place, *since), passage, deed)
            }
            Action::Delete { from } => self.delete(index, seen.version, from, deed),
            Action::Keep if !is_known => Rule::Keep,
            Action::Keep => {
                self.lines[index].kept.insert(deed.site, deed.lamport);
                if self.revive(index, KeepDelete, deed) { Rule::KeepRevives } else { Rule::Keep }
            }
            Action::Overrule(keeper) => {
                self.lines[index].kept.retain(|site, at| (*site, *at) != (keeper.site, keeper.at));
                Rule::Overrule
            }
            Action::Reinstate => {
                if is_known {
                    self.revive(index, LostSave, deed);
                }
                Rule::Absent
            }
            Action::Absorb => {
                let version = self.versions.get_mut(&seen.version).expect("found above");
                if is_known {
                    (version.dismissed_by, version.absorbed) = (version.dismissed_by.or(Some(deed)), true);
                }
                Rule::Absorb
            }
            Action::SetAttrs(changes) => {
                if is_known && changes.iter().any(|change| !matches!(change, AttrChange::Mtime(_))) {
                    self.meet_replacement(index, seen.version, deed);
                }
                self.set_attrs(index, *seen, attrs.uid, changes, deed)
            }
            Action::SetAccess(change) => {
                let mut changes = change.changes.clone();
                if is_known {
                    self.meet_replacement(index, seen.version, deed);
                    changes = change.changes_for(&attrs, deed.uid, line.assumed_owner);
                }
                if self.lines_of(seen.object).any(|it| self.lines[it].withheld.is_some()) {
                    changes.extend(change.limit_for_new_group());
                }
                self.set_attrs(index, *seen, attrs.uid, &changes, deed)
            }
            Action::ReplaceAttrs(new) => {
                self.set_attrs(index, *seen, attrs.uid, &attrs.changes_to(new), deed)
            }
            Action::Create { .. } | Action::After(_) => unreachable!("dealt with before"),
            Action::Stored | Action::Dropped | Action::Missing | Action::Lapsed | Action::Absent(_) => {
                self.hear_of_bytes(seen.version, line.head == seen.version, action, deed)
            }
            Action::Conceal(_) | Action::Confine(_) => Rule::Conceal,
            Action::SavedAt(_) | Action::CopiedBack => Rule::SavedAt,
            Action::SavedBy(uid) => {
                let made = &mut self.versions.get_mut(&seen.version).expect("found above").made;
                if line.head == seen.version && (made.site, made.lamport) == (deed.site, deed.lamport) {
                    made.uid = *uid;
                }
                Rule::Create
            }
            Action::Backdate { saved, .. } => {
                let made = &mut self.versions.get_mut(&seen.version).expect("found above").made;
                if line.head == seen.version && (made.site, made.lamport) == (deed.site, deed.lamport) {
                    made.time = deed.time.min(hawser_model::Time::from_parts(*saved.max(&0), 0));
                }
                Rule::Create
            }
            // It changes nothing that is shown.
            Action::Heir(_)
            | Action::RestoredAs(_)
            | Action::WrittenBy { .. }
            | Action::RepeatOf(_)
            | Action::BackedUp { .. }
            | Action::Besides(_)
            | Action::Lapse(_) => Rule::Create,
            Action::Forget => self.forget(*seen),
            Action::Lack { .. } => Rule::Lack,
            Action::OnFork(_) => Rule::OnFork,
            Action::Unread => {
                let record = &mut self.versions.get_mut(&seen.version).expect("it was made").unread;
                let first = Unread { by: deed, is_open: true, is_overdue: false };
                *record = is_known.then(|| Unread { is_open: true, ..record.unwrap_or(first) });
                Rule::Unread
            }
            Action::Reviewed => {
                let record = &mut self.versions.get_mut(&seen.version).expect("it was made").unread;
                record.iter_mut().for_each(|it| it.is_open = false);
                Rule::Reviewed
            }
            Action::Abandon => {
                self.lines[index]
                    .note(LostSave, if is_known { self.versions[&seen.version].made } else { deed });
                Rule::Absent
            }
            Action::NoteLoss { site, seconds, .. } => {
                self.lines[index].losses.push((*site, *seconds));
                Rule::Absent
            }
            Action::Close { site, seconds } => {
                self.lines[index].losses.retain(|loss| *loss != (*site, *seconds));
                self.lines[index].records.retain(|(_, by), time| (by, time.parts().0) != (site, *seconds));
                Rule::Close
            }
            Action::Entrust(meant) => {
                let withheld = self.lines[index].withheld.get_or_insert_default().clone();
                self.set_attrs(index, *seen, attrs.uid, &Privileges::removal(), deed);
                if let Some(version) = self.versions.get_mut(&seen.version).filter(|_| is_known) {
                    version.attrs = attrs;
                    version.attrs.apply_all(meant.limit_for(&version.attrs).as_slice());
                    let is_own = (version.made.site, version.made.lamport) == (deed.site, deed.lamport);
                    if line.head == seen.version && is_own {
                        withheld.give_back(meant, &mut version.attrs);
                    }
                }
                Rule::SetAttrs
            }
            Action::Yield => {
                if deed.ashore && line.head == seen.version {
                    self.lines[index].yielded = Some(line.arrival.order);
                    self.versions.get_mut(&seen.version).expect("found above").is_disclaimed = true;
                }
                Rule::Claim
            }
            Action::SameAs { version, .. } => {
                let body = self.versions[&seen.version].body.clone();
                let carried = self.versions.get_mut(version).expect("the same entry has made it");
                assert!(!is_known || carried.body == body, "a carried version has its original's bytes");
                carried.is_carried = true;
                Rule::Conceal
            }
            Action::InLayer(layer) => {
                self.versions.get_mut(&seen.version).expect("found above").layer = Some(*layer);
                Rule::ClaimApart
            }
            Action::Claim { apart } => {
                let version = self.versions.get_mut(&seen.version).expect("found above");
                (version.claims, version.apart) = (true, *apart);
                if *apart { Rule::ClaimApart } else { Rule::Claim }
            }
        }
    }

    /// None of these changes what a version is or where, only what is known of its bytes.
    fn hear_of_bytes(&mut self, version: VersionId, is_head: bool, action: &Action, deed: Deed) -> Rule {
        let Version { bytes, is_given_up, .. } = self.versions.get_mut(&version).expect("it was made");
        *is_given_up = match action {
            // A vessel that lets go of its own copy takes nothing from the primary.
            Action::Dropped => *is_given_up || is_head && (deed.ashore || *bytes != Bytes::Stored),
            Action::Lapsed => true,
            Action::Stored => false,
            _ => *is_given_up,
        };
        let (now, rule) = match (action, *bytes) {
            (Action::Stored, Bytes::Missing | Bytes::Noticed) => (Bytes::Stored, Rule::Found),
            (Action::Stored, _) => (Bytes::Stored, Rule::Stored),
            (Action::Missing | Action::Lapsed, Bytes::Stored) => (Bytes::Expected, Rule::Missing),
            (Action::Missing | Action::Lapsed, was) => (was, Rule::Missing),
            (Action::Dropped, Bytes::Stored) if is_head && deed.ashore => (Bytes::Expected, Rule::Dropped),
            (Action::Dropped, was) => (was, Rule::Dropped),
            (Action::Absent(Absence::Everywhere), Bytes::Expected) if is_head => {
                (Bytes::Missing, Rule::Absent)
            }
            (Action::Absent(Absence::Noticed), Bytes::Missing) => (Bytes::Noticed, Rule::Close),
            (_, was) => (was, Rule::Lack),
        };
        *bytes = now;
        rule
    }

    /// Returns whether there was a delete to undo.
    fn revive(&mut self, index: usize, kind: ConflictKind, deed: Deed) -> bool {
        let head = &self.versions[&self.lines[index].head];
        let Some(deleter) = head.dismissed_by.filter(|_| !head.absorbed) else { return false };
        self.undismiss(index);
        self.lines[index].arrival = deed;
        self.lines[index].note(kind, deleter);
        true
    }

    fn undismiss(&mut self, index: usize) {
        for version in self.versions.values_mut().filter(|version| version.line == index) {
            (version.dismissed_by, version.outlived, version.absorbed) = (None, false, false);
        }
        let head = self.versions.get_mut(&self.lines[index].head).expect("it was made");
        head.unread.iter_mut().for_each(|record| record.is_overdue = false);
    }

    /// A change to `seen` leaves a record if another site has set that, or one made from it, aside.
    fn meet_replacement(&mut self, index: usize, seen: VersionId, deed: Deed) {
        let Some((aside, by)) = self.lines[index].aside else { return };
        if by.site != deed.site && self.ancestry(aside).any(|version| version == seen) {
            self.lines[index].note(ChangeReplace, by);
        }
    }

    /// The changes are for the version seen, and for all made from it that have its `owner`.
    fn set_attrs(
        &mut self,
        index: usize,
        seen: Seen,
        owner: u32,
        changes: &[AttrChange],
        deed: Deed,
    ) -> Rule {
        let is_known = !self.versions[&seen.version].forgotten;
        let lines: Vec<usize> = self.lines_of(seen.object).collect();
        let of_file = self.versions.iter().filter(|(_, version)| lines.contains(&version.line));
        let from = if is_known { Some(seen.version) } else { self.lines[index].fork };
        let reached =
            of_file.filter(|(id, _)| from.is_none_or(|from| self.ancestry(**id).any(|it| it == from)));
        let (owned, others): (Vec<VersionId>, Vec<VersionId>) =
            reached.map(|(id, _)| *id).partition(|id| self.versions[id].attrs.uid == owner);
        for change in changes {
            match change {
                AttrChange::Mtime(time) if self.lines[index].head != seen.version => {
                    self.lines[index].late_touch = Some((seen.version, *time))
                }
                AttrChange::Mtime(time) => {
                    self.versions.get_mut(&seen.version).expect("it was made").mtime = *time
                }
                AttrChange::XattrFrom(_) | AttrChange::Value(_) => {
                    for id in &owned {
                        let version = self.versions.get_mut(id).expect("just seen");
                        let is_newest = self.lines[version.line].head == *id;
                        if is_newest
                            && seen.object != ObjectId::ROOT
                            && matches!(change, AttrChange::Value(it) if it.displaces(&version.attrs))
                        {
                            self.lines[version.line].note(AttributeAttribute, deed);
                        }
                        _ = version.attrs.apply(&if is_newest {
                            change.clone()
                        } else {
                            change.regardless()
                        });
                    }
                }
                _ => owned
                    .iter()
                    .for_each(|id| _ = self.versions.get_mut(id).expect("just seen").attrs.apply(change)),
            }
        }
        match (owned.len(), others.len()) {
            (_, 1..) => Rule::SetAttrsMissesReplacement,
            (2.., 0) => Rule::SetAttrsOnSuccessor,
            _ => Rule::SetAttrs,
        }
    }

    fn guard(
        &mut self,
        index: usize,
        (place, since): (&Place, Lamport),
        passage: &Passage,
        deed: Deed,
    ) -> Rule {
        let line = self.lines[index].clone();
        let is_above = |barrier| line.journeys.last().is_some_and(|(_, last)| last.entered.contains(barrier));
        let was_passed = |barrier| {
            let mut passages =
                line.journeys.iter().rev().filter(|(_, journey)| journey.left.contains(barrier));
            passages.next().is_some_and(|(at, _)| *at > since)
        };
        let holds = |dir| self.ancestors(dir).any(|above| above.object == line.object);
        let (rule, to) = if line.place.parent == place.parent {
            (Rule::Guard, None)
        } else if passage.entered.iter().all(|barrier| is_above(barrier) || was_passed(barrier)) {
            return Rule::GuardGivesWay;
        } else if passage.covers(&line.relied_on) && !holds(place.parent) {
            (Rule::GuardTakesBack, Some(place.clone()))
        } else if line.place.parent == ObjectId::QUARANTINE || holds(ObjectId::QUARANTINE) {
            (Rule::Guard, None)
        } else {
            (Rule::GuardQuarantines, Some(Place { parent: ObjectId::QUARANTINE, ..line.place }))
        };
        let line = &mut self.lines[index];
        line.relied_on = &(&line.relied_on - &passage.left) | &passage.entered;
        let Some(to) = to else { return rule };
        if rule == Rule::GuardTakesBack {
            line.journeys.push((deed.lamport, Passage { left: Default::default(), ..passage.clone() }));
            line.records.remove(&(MoveMove, deed.site));
        } else {
            line.note(MoveMove, deed);
        }
        if line.arrival.site != deed.site {
            line.note(MoveMove, line.arrival);
        }
        (line.place, line.arrival, line.pinned_from) = (to, deed, None);
        line.spellings.clear();
        rule
    }

    fn relocate(
        &mut self,
        index: usize,
        (from, to, pin): (&Place, &Place, bool),
        passage: &Passage,
        deed: Deed,
    ) -> Rule {
        let (line, deleter) = (self.lines[index].clone(), self.deleter(&self.lines[index]));
        let deleter = deleter.filter(|_| !self.versions[&line.head].absorbed);
        if from == to && deleter.is_none() || from != to && line.place == *to {
            return Rule::MoveAlreadyDone;
        }
        let changes_directory = from != to && line.place.parent != to.parent;
        if changes_directory && !passage.covers(&line.relied_on) {
            if !pin {
                self.lines[index].note(MoveMove, deed);
            }
            return Rule::MoveMetGuard;
        }
        if let Some(deleter) = deleter {
            self.undismiss(index);
            self.lines[index].note(if from == to { DirectoryKept } else { MoveDelete }, deleter);
            if from == to {
                return Rule::MoveKeepsDirectory;
            }
        } else if !line.is_at(from) {
            if !pin {
                self.lines[index].note(MoveMove, deed);
            }
            return Rule::MoveMetMove;
        }
        if self.ancestors(to.parent).any(|above| above.object == line.object) {
            self.lines[index].note(MoveCycle, deed);
            let mut between = self.ancestors(to.parent).take_while(|above| above.object != line.object);
            let hidden = between.any(|above| self.deleter(above).is_some());
            return if hidden { Rule::MoveMetHiddenCycle } else { Rule::MoveMetCycle };
        }
        let line = &mut self.lines[index];
        if changes_directory {
            line.relied_on = &line.relied_on & &passage.entered;
            line.journeys.push((deed.lamport, passage.clone()));
        }
        (line.place, line.arrival, line.pinned_from) = (to.clone(), deed, pin.then(|| from.name.clone()));
        line.spellings.clear();
        match (deleter, pin) {
            (Some(_), _) => Rule::MoveRevives,
            (None, true) => Rule::Pin,
            (None, false) => Rule::Move,
        }
    }

    fn delete(&mut self, index: usize, seen: VersionId, from: &Place, deed: Deed) -> Rule {
        self.lines[index].kept.remove(&deed.site);
        let line = self.lines[index].clone();
        if self.deleter(&line).is_some() {
            return Rule::DeleteAlreadyDone;
        }
        if !line.is_at(from) {
            let is_backup =
                [".bak", ".tmp", "~"].iter().any(|end| line.place.name.as_bytes().ends_with(end.as_bytes()));
            if !(is_backup && line.arrival.site == deed.site) {
                self.lines[index].note(MoveDelete, deed);
            }
            return Rule::DeleteMetMove;
        }
        if line.head == seen && !line.kept.is_empty() {
            self.lines[index].note(KeepDelete, deed);
            return Rule::DeleteMetKeep;
        }
        // Of two deletes of one version, the first counts.
        self.versions.get_mut(&seen).expect("its author saw it").dismissed_by.get_or_insert(deed);
        if line.head != seen {
            self.lines[index].note(EditDelete, deed);
            return Rule::DeleteMetEdit;
        }
        let occupied =
            self.lines.iter().any(|inner| inner.place.parent == line.object && self.deleter(inner).is_none());
        if occupied { Rule::DeleteMetContents } else { Rule::Delete }
    }
}
