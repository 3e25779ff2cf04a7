//! What each operation does to a tree that may not be as its author saw it.

use hawser_model::{Action, Op, Place, VersionId};
use hawser_tree::ConflictKind::*;

use super::{Deed, Reference};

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
    Delete => "rule: delete",
    DeleteAlreadyDone => "rule: delete already done",
    DeleteMetEdit => "rule: delete keeps an edited file",
    DeleteMetMove => "rule: delete keeps a moved thing",
    DeleteMetContents => "rule: delete keeps a directory that is not empty",
    Absorb => "rule: a save absorbs a merged fork",
    SetAttrs => "rule: set attributes",
    Stored => "rule: stored",
    Dropped => "rule: dropped",
    Missing => "rule: a new primary lacks what was stored",
    Lack => "rule: a site lacks a lost save",
    Abandon => "rule: a lost save is abandoned",
    Close => "rule: a record is closed",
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
    pub(super) fn apply(&mut self, op @ Op { seen, action }: &Op, deed: Deed) -> Rule {
        if let Action::Create { place, body, mtime, attrs } = action {
            let line = self.begin_line(seen.object, seen.version, place.clone(), attrs.clone(), deed);
            self.add_version(seen.version, line, None, body, *mtime, deed);
            let buried = self.ancestors(place.parent).any(|above| self.deleter(above).is_some());
            return if buried { Rule::CreateInDeleted } else { Rule::Create };
        }
        // An operation finds its file by the version that its author saw.
        let is_known = !self.versions[&seen.version].forgotten;
        let first = self.lines_of(seen.object).next();
        let index = match first {
            _ if is_known => self.versions[&seen.version].line,
            Some(first) if *action != Action::Forget => first,
            _ => return self.recover(op, deed),
        };
        let (line, deleter) = (self.lines[index].clone(), self.deleter(&self.lines[index]));
        match action {
            Action::Write { version, body, mtime } => {
                let forks = line.head != seen.version;
                let index = if forks {
                    self.begin_line(line.object, *version, line.place, line.attrs, deed)
                } else {
                    index
                };
                self.lines[index].pinned_from = line.pinned_from;
                self.add_version(*version, index, is_known.then_some(seen.version), body, *mtime, deed);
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
            Action::Move { from, to, pin } => self.relocate(index, from, to, *pin, deed),
            Action::Delete { from } => self.delete(index, seen.version, from, deed),
            Action::Absorb => {
                let version = self.versions.get_mut(&seen.version).expect("found above");
                if is_known {
                    (version.dismissed_by, version.absorbed) = (version.dismissed_by.or(Some(deed)), true);
                }
                Rule::Absorb
            }
            Action::SetAttrs(changes) => {
                for change in changes {
                    match self.lines[index].attrs.apply(change) {
                        Some(time) if line.head != seen.version => {
                            self.lines[index].late_touch = Some((seen.version, time))
                        }
                        Some(time) => self.versions.get_mut(&seen.version).expect("found above").mtime = time,
                        None => {}
                    }
                }
                Rule::SetAttrs
            }
            Action::Stored | Action::Create { .. } => Rule::Stored,
            Action::Forget => self.forget(*seen),
            Action::Dropped => Rule::Dropped,
            Action::Missing => Rule::Missing,
            Action::Lack { .. } => Rule::Lack,
            Action::Abandon => {
                self.lines[index]
                    .note(LostSave, if is_known { self.versions[&seen.version].made } else { deed });
                Rule::Abandon
            }
            Action::Close { site, seconds } => {
                self.lines[index].records.retain(|(_, by), time| (by, time.parts().0) != (site, *seconds));
                Rule::Close
            }
            Action::Claim { apart } => {
                let version = self.versions.get_mut(&seen.version).expect("found above");
                (version.claims, version.apart) = (true, *apart);
                if *apart { Rule::ClaimApart } else { Rule::Claim }
            }
        }
    }

    fn relocate(&mut self, index: usize, from: &Place, to: &Place, pin: bool, deed: Deed) -> Rule {
        let (line, deleter) = (self.lines[index].clone(), self.deleter(&self.lines[index]));
        let deleter = deleter.filter(|_| !self.versions[&line.head].absorbed);
        if from == to && deleter.is_none() || from != to && line.place == *to {
            return Rule::MoveAlreadyDone;
        }
        if let Some(deleter) = deleter {
            self.versions
                .values_mut()
                .filter(|version| version.line == index)
                .for_each(|v| (v.dismissed_by, v.outlived, v.absorbed) = (None, false, false));
            self.lines[index].note(if from == to { DirectoryKept } else { MoveDelete }, deleter);
            if from == to {
                return Rule::MoveKeepsDirectory;
            }
        } else if line.place != *from {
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
        (line.place, line.arrival, line.pinned_from) = (to.clone(), deed, pin.then(|| from.name.clone()));
        match (deleter, pin) {
            (Some(_), _) => Rule::MoveRevives,
            (None, true) => Rule::Pin,
            (None, false) => Rule::Move,
        }
    }

    fn delete(&mut self, index: usize, seen: VersionId, from: &Place, deed: Deed) -> Rule {
        let line = self.lines[index].clone();
        if self.deleter(&line).is_some() {
            return Rule::DeleteAlreadyDone;
        }
        if line.place != *from {
            self.lines[index].note(MoveDelete, deed);
            return Rule::DeleteMetMove;
        }
        self.versions.get_mut(&seen).expect("its author saw it").dismissed_by = Some(deed);
        if line.head != seen {
            self.lines[index].note(EditDelete, deed);
            return Rule::DeleteMetEdit;
        }
        let occupied =
            self.lines.iter().any(|inner| inner.place.parent == line.object && self.deleter(inner).is_none());
        if occupied { Rule::DeleteMetContents } else { Rule::Delete }
    }
}
