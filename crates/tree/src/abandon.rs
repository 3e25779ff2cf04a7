//! Giving up on a version whose bytes were lost with their author's disks.
//!
//! Entries travel ahead of bytes, so the fleet can know of a version that no site can supply. Its
//! author finds that out, by wanting a version of its own, and says so in the log. Every other site
//! that lacks the bytes says so too, with the newest earlier version that it has. Only when *all* have
//! spoken is the version lost. Then the site with the newest earlier version saves that one again.
//!
//! A retired author says nothing any more, so all others speak at once, and it is not waited for.
//!
//! Time plays no part. While one vessel is away it may hold the bytes, so the file stays incoming.

use hawser_model::{Action, Content, Op, Seen};

use crate::object::{Branch, Doubt, OldVersion};
use crate::record::Record;
use crate::storage::{Key, Table};
use crate::{Tree, View};

/// What a site that lacks a version's bytes has still to do about it.
enum Duty {
    /// To say that it lacks them, and the depth of what it has instead.
    Speak(Option<u64>),
    /// To put this version back, or to delete the file if no site has any.
    PutBack(Option<OldVersion>),
}

impl View<'_> {
    /// The versions about which this site must act if it does not have their bytes after all.
    pub fn doubted(&self) -> impl Iterator<Item = (Seen, Content)> {
        self.scan_after(Table::Doubted, None).flat_map(|(object, _)| {
            let record = self.record(object);
            let due = record.doubted(self).filter(|branch| self.duty(&record, branch).is_some());
            let head = |branch: &Branch| {
                Some((Seen { object, version: branch.head.id }, branch.head.body.bytes_apart()?))
            };
            due.filter_map(head).collect::<Vec<_>>()
        })
    }

    fn duty(&self, record: &Record, branch: &Branch) -> Option<Duty> {
        let site = self.site();
        let earlier = record.earlier_version(branch);
        let has = earlier.as_ref().map(|found| found.version.depth);
        if !branch.doubts.contains(&Doubt { site, has }) {
            return Some(Duty::Speak(has));
        }
        let spoke = |site| branch.doubts.iter().any(|doubt| doubt.site == site);
        let best = branch
            .doubts
            .iter()
            .filter(|doubt| !self.is_retired(doubt.site))
            .max_by_key(|doubt| (doubt.has, doubt.site))?;
        (best.site == site && self.members().iter().all(|member| spoke(member.id)))
            .then_some(Duty::PutBack(earlier))
    }
}

impl Record {
    /// Incoming branches whose author, which may be this site, has lost their bytes or has been retired.
    pub(crate) fn doubted(&self, view: &View) -> impl Iterator<Item = &Branch> {
        self.incoming().filter(move |branch| {
            let author = branch.head.by.site;
            !branch.head.stored
                && (author == view.site() || !branch.doubts.is_empty() || view.is_retired(author))
        })
    }

    /// What is here of a branch. One that was deleted before the lost save revived it does not count.
    fn earlier_version(&self, branch: &Branch) -> Option<OldVersion> {
        let branches = &self.object.as_ref()?.branches;
        let mut here = self.landed_versions().map(|(found, _)| found);
        let found = here.find(|found| branches[found.branch].head.id == branch.head.id)?;
        branch.dismissed.is_none_or(|dismissal| dismissal.depth < found.version.depth).then_some(found)
    }
}

impl Tree<'_> {
    /// What is in doubt depends on whose rows these are, and on who has been retired.
    pub fn index_doubts_anew(&mut self) {
        let view = self.view();
        let is_doubted = |object| view.record(object).doubted(&view).next().is_some();
        let incoming: Vec<_> =
            view.scan_after(Table::Unstored, None).map(|(object, _)| (object, is_doubted(object))).collect();
        for (object, is_doubted) in incoming {
            match is_doubted {
                true => self.txn.put(Table::Doubted, Key::of(object), &()),
                false => self.txn.delete(Table::Doubted, Key::of(object)),
            }
        }
    }

    /// The operations that follow from this site's lacking a version. Any that they make is here.
    pub fn lack(&mut self, seen: Seen) -> Vec<Op> {
        let view = self.view();
        let record = view.record(seen.object);
        let Some(branch) = record.doubted(&view).find(|branch| branch.head.id == seen.version) else {
            return Vec::new();
        };
        let op = |action| Op { seen, action };
        match view.duty(&record, branch) {
            None => Vec::new(),
            Some(Duty::Speak(has)) => vec![op(Action::Lack { has })],
            Some(Duty::PutBack(None)) => {
                vec![op(Action::Abandon), op(Action::Delete { from: branch.place.clone() })]
            }
            Some(Duty::PutBack(Some(earlier))) => {
                let object = record.object.as_ref().expect("it has a branch");
                [op(Action::Abandon)].into_iter().chain(self.put_back(object, seen, earlier)).collect()
            }
        }
    }
}
