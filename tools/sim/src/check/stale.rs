//! The only ways in which a call may depart from POSIX: its caller has not seen another site's change.

use hawser_model::{Body, Seen};
use hawser_tree::{At, Call, CallError, Ino, RenameMode, Save};

use super::called::Called;
use super::posix::{Inode, Inodes};
use super::{Checked, Promise::Posix, ensure};
use crate::shown::Node;

impl Called<'_> {
    /// If a save through an old handle has come back to a name that has the same bytes, the two show as one
    /// file, which may have the number and the time of either. These are the numbers in question.
    pub(super) fn merged_on_revival(&self) -> Option<[Ino; 4]> {
        let Call::Save(save) = self.call else { return None };
        let is_saved = |node: &&Node| node.item.body == Body::File(save.content);
        let mut equals = self.before.nodes().filter(is_saved);
        let (was, is) = equals.find_map(|was| {
            let is = self.after.holder(was.at.as_ref()?).filter(is_saved)?;
            let is_displaced = self.after.node(was.item.ino).is_some_and(|now| now.at != is.at);
            (is.members != was.members && !is_displaced).then_some((was.item.ino, is.item.ino))
        })?;
        self.before.node(save.ino).is_none().then_some([save.ino, self.result.ok()??, was, is])
    }

    /// A save through the handle of a file that another site has replaced or deleted brings it back,
    /// with the directories that it needs. If this site unlinked it, the save has nowhere to go.
    pub(super) fn revive(&self, inodes: &mut Inodes, mut ino: Ino) -> Result<Ino, CallError> {
        let was_merged = matches!(self.call, Call::Save(Save { last_shown: Some(last), .. }) if self.past.unlinked_versions.contains(&last.seen));
        let lives_on = self.past.kept.contains(&ino) && self.result.is_ok();
        if self.past.unlinked.contains(&ino) && !lives_on
            || was_merged && self.result == Err(CallError::Unlinked)
        {
            return Err(CallError::Unlinked);
        } else if self.past.abandoned.contains(&ino) {
            // It never reached the log, so it comes back as a new file.
            ino = self.result.ok().flatten().unwrap_or(ino);
        }
        let line = std::iter::successors(self.after.node(ino), |node| self.after.node(node.at.as_ref()?.dir));
        for node in line.filter(|node| self.before.node(node.item.ino).is_none()) {
            inodes.insert(node.item.ino, Inode::of(node));
            // A directory takes its name back from a file.
            let holder = node
                .at
                .as_ref()
                .filter(|_| node.item.body.is_directory())
                .and_then(|at| self.before.holder(at));
            let moved = holder.and_then(|holder| self.after.node(holder.item.ino));
            moved.into_iter().for_each(|moved| {
                _ = inodes.entry(moved.item.ino).and_modify(|file| file.at = moved.at.clone())
            });
        }
        // What other sites did behind the draft may have removed it again.
        inodes.entry(ino).or_insert_with(|| Inode::of(self.before.node(Ino::ROOT).expect("there is a root")));
        Ok(ino)
    }

    /// A stale editor's save takes the name, and takes the place of its own last save if that has
    /// become a copy. What had the name, or has just left it, stays in the directory under another,
    /// unless it was this site's own or has the same bytes as something that the editor has seen.
    pub(super) fn allow_for_stale_editor(
        &self,
        written: Ino,
        expected: &mut Inodes,
        shown: &Inodes,
    ) -> Checked {
        if let Call::Rename { to, mode: RenameMode::Exchange, basis: Some(basis), .. } = self.call {
            // The two change places as ever, and the one that the caller has not seen may leave a copy.
            let unseen = self.before.holder(to).filter(|old| old.item.seen != basis.seen);
            let is_its_copy = |(ino, inode): &(&Ino, &Inode)| {
                self.before.node(**ino).is_none()
                    && self.after.node(**ino).is_some_and(|node| node.item.is_copy)
                    && inode.at.as_ref().is_some_and(|at| at.dir == to.dir)
                    && unseen.is_some_and(|old| **inode == Inode { at: inode.at.clone(), ..Inode::of(old) })
            };
            expected.extend(shown.iter().find(is_its_copy).map(|(ino, copy)| (*ino, copy.clone())));
        }
        // The version that it has removed may be the one that it now replaces, and one copy of that is enough.
        let accounted_for = Vec::from_iter(expected.keys().copied());
        self.allow_for_removed_version(expected, shown);
        let (Some(basis), there) = self.target() else { return Ok(()) };
        let reclaims = matches!(self.call, Call::Save(Save { reclaim: true, .. }))
            && there.is_none_or(|node| node.item.is_copy);
        let Some(at) = shown.get(&written).and_then(|inode| inode.at.as_ref()) else { return Ok(()) };
        if there.is_some_and(|node| node.item.seen == basis) && !reclaims {
            return Ok(());
        }
        let beside = |inode: &Inode| inode.at.as_ref().is_some_and(|other| other.dir == at.dir);
        let own_copy = self.own_copy().map(|node| node.item.ino);
        expected.retain(|ino, inode| Some(*ino) != own_copy || !beside(inode));
        if reclaims {
            // If the caller has not seen the copy either, that stays as it is, under a new number.
            let unseen = there.filter(|copy| copy.item.seen != basis).map(Inode::of);
            let is_kept = |(ino, inode): &(&Ino, &Inode)| {
                self.before.node(**ino).is_none() && Some(*inode) == unseen.as_ref()
            };
            expected.extend(shown.iter().find(is_kept).map(|(ino, kept)| (*ino, kept.clone())));
            expected
                .entry(written)
                .and_modify(|file| file.at = file.at.take().map(|old| At { name: at.name.clone(), ..old }));
        }

        let holder = self
            .before
            .holder(at)
            .filter(|old| old.item.seen != basis || reclaims && old.item.ino != written);
        for old in holder.into_iter().chain(self.predecessors().filter(|_| there.is_none())) {
            let is_old =
                |inode: &Inode| beside(inode) && *inode == Inode { at: inode.at.clone(), ..Inode::of(old) };
            let displaced = |ino: Ino| holder.is_some_and(|holder| holder.item.ino == ino);
            let is_added = |ino: Ino| self.before.node(ino).is_none() && !accounted_for.contains(&ino);
            let is_new = |ino: Ino| ino != written && (displaced(ino) || is_added(ino));
            if let Some((ino, kept)) = shown.iter().find(|(ino, inode)| is_new(**ino) && is_old(inode)) {
                expected.insert(*ino, kept.clone());
                return Ok(());
            }
        }
        let Some(old) = holder else { return Ok(()) };
        let known = |version: &Seen| *version == basis || version.version.origin.site == self.site;
        let seen = shown[&written].body == old.item.body
            || self.past.read.iter().any(|(version, body)| *body == old.item.body && known(version));
        ensure!(
            seen || old.members.iter().any(|member| member.version.origin.site == self.site),
            Posix,
            "{:?} replaced {}, which its caller had not seen",
            self.call,
            old.path
        );
        expected.retain(|ino, _| *ino == written || *ino != old.item.ino);
        Ok(())
    }

    /// If the editor began by removing a version that it had not seen, that may come back as a copy, whatever
    /// has had the name since. It may be closed to all but its owner, in case its directory has been opened up.
    pub(super) fn allow_for_removed_version(&self, expected: &mut Inodes, shown: &Inodes) {
        for (_, old, to) in self.removed_unseen() {
            let is_its_copy = |(ino, inode): &(&Ino, &Inode)| {
                let open = Inode { at: inode.at.clone(), ..Inode::of(old) };
                let mut closed = open.clone();
                closed.attrs.mode &= !0o077;
                !expected.contains_key(ino)
                    && self.after.node(**ino).is_some_and(|node| node.item.is_copy)
                    && inode.at.as_ref().is_some_and(|at| to.is_none_or(|to| at.dir == to.dir))
                    && [open, closed].contains(inode)
            };
            let copy = shown.iter().find(is_its_copy).map(|(ino, copy)| (*ino, copy.clone()));
            expected.extend(copy);
        }
    }
}
