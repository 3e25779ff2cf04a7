//! A local call has exactly its POSIX effect on what the site shows.
//!
//! The model below is a file system of one site. It knows nothing of versions or conflicts, and
//! shares no code with the tree. Only the stale editor departs from it, as [`super::stale`] says, and [`allow_for_closing`].

use std::collections::BTreeMap;

use hawser_model::{AttrChange, Attrs, Body, Kind, Time};
use hawser_tree::{At, Call, CallError, Companion, Ino, LOG_OF_XATTR, LogNote, RenameMode};

use super::called::Called;
use super::{Checked, Promise::Posix, ensure};
use crate::shown::{Node, Tree};

/// What POSIX says about an inode. A directory's time is left out, because it stays at its site.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Inode {
    pub at: Option<At>,
    pub body: Body,
    pub attrs: Attrs,
    pub mtime: Option<Time>,
}

pub(super) type Inodes = BTreeMap<Ino, Inode>;

impl Called<'_> {
    /// Checks the reply and the tree.
    pub fn check(&self) -> Checked {
        let (mut expected, mut shown) = (inodes(self.before), inodes(self.after));
        self.undo_passing_over(&mut shown)?;
        let verdict = self.model(&mut expected);
        self.allow_for_pairing(&mut expected, &shown);
        ensure!(
            verdict == self.result.map(drop),
            Posix,
            "{:?} gave {:?}, not {verdict:?}",
            self.call,
            self.result
        );
        if let Some(merged) = self.merged_on_revival() {
            [&mut expected, &mut shown]
                .into_iter()
                .for_each(|inodes| inodes.retain(|ino, _| !merged.contains(ino)));
        }
        if let Call::Release { .. } = self.call {
            ignore_merged_times(self.before, [&mut expected, &mut shown]);
        }
        if self.unmasked {
            // Other sites' changes can move or remove anything, but give no number other bytes.
            expected.retain(|ino, _| shown.contains_key(ino));
            shown.retain(|ino, _| expected.contains_key(ino));
            for (ino, inode) in &mut shown {
                *inode = Inode { body: inode.body.clone(), ..expected[ino].clone() };
            }
        } else if let Ok(Some(written)) = self.result {
            self.allow_for_stale_editor(written, &mut expected, &shown)?;
            self.allow_for_displaced_logs(&mut expected, &shown);
        } else {
            self.allow_for_removed_version(&mut expected, &shown);
        }
        let Self { call, before, after, .. } = self;
        if !self.unmasked {
            allow_for_closing(before, after, &mut expected);
        }
        compare(&expected, &shown)
            .map_err(|fault| Posix.broken(format!("{call:?} turns {before} into {after}: {fault}")))
    }

    /// The call that names a log's version may thereby move it there. The reference says where that is.
    fn allow_for_pairing(&self, expected: &mut Inodes, shown: &Inodes) {
        if let Call::SetAttrs { ino, changes, .. } = self.call
            && changes.iter().filter_map(AttrChange::xattr).any(|(name, _)| name == LOG_OF_XATTR)
            && let Some((expected, shown)) = expected.get_mut(ino).zip(shown.get(ino))
        {
            expected.at = shown.at.clone();
        }
    }

    /// A database that a stale editor has displaced takes along the logs that name it.
    fn allow_for_displaced_logs(&self, expected: &mut Inodes, shown: &Inodes) {
        for (ino, log) in expected {
            let Some((was, is)) = self.before.node(*ino).zip(self.after.node(*ino)) else { continue };
            let database = |tree: &Tree, log: &Node| {
                let at = log.at.as_ref()?;
                let (kind, name) = Companion::of_log(&at.name)?;
                Some((kind, at.dir, tree.holder(&At { name, ..*at })?.item.clone()))
            };
            if let Some((kind, dir, old)) = database(self.before, was)
                && let Some((same_kind, same_dir, copy)) = database(self.after, is)
                && (kind, dir, &old.body) == (same_kind, same_dir, &copy.body)
                && copy.is_copy
                && log.at == was.at
                && self.before.holder(is.at.as_ref().expect("it has a database")).is_none()
                && LogNote::on(&was.item.body, &was.item.attrs).is_some_and(|note| note.names(&old.body))
            {
                log.at = shown.get(ino).and_then(|it| it.at.clone());
            }
        }
    }

    /// The file that an append has passed over must stay, under a new number. The model knows it by the old one.
    fn undo_passing_over(&self, shown: &mut Inodes) -> Checked {
        let (Call::Save(save), Ok(_)) = (self.call, self.result) else { return Ok(()) };
        let Some(old) = save.in_place_of.and_then(|ino| self.before.node(ino)) else { return Ok(()) };
        ensure!(
            !shown.contains_key(&old.item.ino),
            Posix,
            "{} keeps its number, and lacks the append",
            old.path
        );
        let new = self.after.nodes().find(|node| node.members == old.members);
        let inode = new.and_then(|new| shown.remove(&new.item.ino));
        shown.extend(inode.map(|inode| (old.item.ino, inode)));
        Ok(())
    }

    fn model(&self, inodes: &mut Inodes) -> Result<(), CallError> {
        match self.call {
            Call::Create { at, body, attrs, .. } => {
                if self.holder(at)?.is_some() {
                    return Err(CallError::Exists);
                }
                let mtime = (!body.is_directory()).then_some(self.now);
                let attrs = attrs.clone().without_membership();
                let made = Inode { at: Some(at.clone()), body: body.clone(), attrs, mtime };
                inodes.insert(self.result.ok().flatten().unwrap_or(Ino(0)), made);
            }
            Call::Save(save) => {
                let ino =
                    if inodes.contains_key(&save.ino) { save.ino } else { self.revive(inodes, save.ino)? };
                let file = inodes.get_mut(&ino).ok_or(CallError::NotFound)?;
                (file.body, file.mtime) = (Body::File(save.content), Some(save.mtime));
            }
            Call::Release { .. } | Call::Break { .. } | Call::Dismiss { .. } | Call::Withhold(_) => {}
            Call::Share(_) | Call::KeepCopy { .. } => unreachable!("no history makes these calls"),
            Call::Unlink(at, _) | Call::RemoveDir(at) => {
                let ino = self.holder(at)?.ok_or(CallError::NotFound)?;
                self.removable(ino, matches!(self.call, Call::RemoveDir(_)))?;
                inodes.remove(&ino);
            }
            Call::Rename { from, to, mode, .. } => self.rename(inodes, from, to, *mode)?,
            Call::SetAttrs { ino, changes, .. } => {
                let inode = inodes.get_mut(ino).ok_or(CallError::NotFound)?;
                for change in changes.iter().cloned() {
                    match change {
                        AttrChange::Mode(mode) => inode.attrs.mode = mode,
                        AttrChange::LimitMode(limit) => inode.attrs.mode &= limit,
                        AttrChange::ModeOfList { .. }
                        | AttrChange::ModeFrom(_)
                        | AttrChange::XattrFrom(_)
                        | AttrChange::Value(_) => {
                            unreachable!("only sealing makes these")
                        }
                        AttrChange::Uid(uid) => inode.attrs.uid = uid,
                        AttrChange::Gid(gid) => inode.attrs.gid = gid,
                        AttrChange::Mtime(time) => inode.mtime = inode.mtime.and(Some(time)),
                        AttrChange::Xattr { name, .. } if name == LOG_OF_XATTR => {}
                        AttrChange::Xattr { name, value: Some(value) } => {
                            drop(inode.attrs.xattrs.insert(name, value))
                        }
                        AttrChange::Xattr { name, value: None } => drop(inode.attrs.xattrs.remove(&name)),
                    }
                }
            }
        }
        Ok(())
    }

    fn rename(&self, inodes: &mut Inodes, from: &At, to: &At, mode: RenameMode) -> Result<(), CallError> {
        let (source, target) = (self.holder(from)?.ok_or(CallError::NotFound)?, self.holder(to)?);
        let mut place =
            |ino, at: &At| inodes.get_mut(&ino).expect("it was just looked up").at = Some(at.clone());
        match (target, mode) {
            (None, RenameMode::Exchange) => return Err(CallError::NotFound),
            (Some(_), RenameMode::NoReplace) => return Err(CallError::Exists),
            // The same name, spelt anew where the fleet folds case.
            (Some(target), RenameMode::Replace) if target == source => place(source, to),
            (Some(target), RenameMode::Exchange) if target == source => {}
            _ if self.is_inside(to.dir, source) => return Err(CallError::Invalid),
            (Some(target), RenameMode::Exchange) if self.is_inside(from.dir, target) => {
                return Err(CallError::Invalid);
            }
            (Some(target), RenameMode::Exchange) => {
                let spelt =
                    |ino| self.before.node(ino).and_then(|node| node.at.as_ref()).expect("it has a name");
                place(source, spelt(target));
                place(target, spelt(source));
            }
            (Some(target), _) => {
                self.removable(target, self.is_directory(source))?;
                place(source, to);
                inodes.remove(&target);
            }
            (None, _) => place(source, to),
        }
        Ok(())
    }

    fn holder(&self, at: &At) -> Result<Option<Ino>, CallError> {
        let holder = self.before.holder(at).map(|node| node.item.ino);
        if self.is_directory(at.dir) { Ok(holder) } else { Err(CallError::NotDirectory) }
    }

    fn removable(&self, ino: Ino, as_directory: bool) -> Result<(), CallError> {
        match (as_directory, self.is_directory(ino)) {
            (false, true) => Err(CallError::IsDirectory),
            (true, false) => Err(CallError::NotDirectory),
            _ if self.before.within(ino).next().is_some() => Err(CallError::NotEmpty),
            _ => Ok(()),
        }
    }

    fn is_directory(&self, ino: Ino) -> bool {
        self.before.node(ino).is_some_and(|node| node.item.body.kind() == Kind::Directory)
    }

    fn is_inside(&self, ino: Ino, ancestor: Ino) -> bool {
        let parent = |ino: &Ino| Some(self.before.node(*ino)?.at.as_ref()?.dir);
        std::iter::successors(Some(ino), parent).any(|ino| ino == ancestor)
    }
}

/// Checks that no program could tell `before` from `after`.
pub fn unchanged(before: &Tree, after: &Tree) -> Checked {
    let (mut was, mut is) = (inodes(before), inodes(after));
    ignore_merged_times(before, [&mut was, &mut is]);
    allow_for_closing(before, after, &mut was);
    compare(&was, &is).map_err(|fault| Posix.broken(format!("unasked, {before} turns into {after}: {fault}")))
}

/// Bytes that were saved over in private may be closed to all but their owner when they go on as another version.
/// If that owner may not have been able to reach them, they go to whoever saved them, or to root.
fn allow_for_closing(before: &Tree, after: &Tree, expected: &mut Inodes) {
    for old in before.nodes().filter(|node| !node.concealed.is_empty()) {
        let new = after.node(old.item.ino).map(|node| &node.item);
        if let Some((new, expected)) = new.zip(expected.get_mut(&old.item.ino))
            && !old.members.contains(&new.seen)
            && (&new.body, new.attrs.mode) == (&old.item.body, expected.attrs.mode & !0o077)
        {
            expected.attrs.mode = new.attrs.mode;
            if new.attrs.uid == 0 || old.concealed.contains(&new.attrs.uid) {
                expected.attrs.uid = new.attrs.uid;
            }
        }
    }
}

/// A merged file shows the time of whichever of its members is first in the log, which sealing one can change.
fn ignore_merged_times(tree: &Tree, both: [&mut Inodes; 2]) {
    for (ino, inode) in both.into_iter().flatten() {
        inode.mtime.take_if(|_| tree.node(*ino).is_some_and(|node| node.members.len() > 1));
    }
}

fn compare(expected: &Inodes, shown: &Inodes) -> Result<(), String> {
    for ino in expected.keys().chain(shown.keys()) {
        let (expected, shown) = (expected.get(ino), shown.get(ino));
        if expected != shown {
            return Err(format!("{ino:?} is {shown:?}, not {expected:?}"));
        }
    }
    Ok(())
}

fn inodes(tree: &Tree) -> Inodes {
    tree.nodes().map(|node| (node.item.ino, Inode::of(node))).collect()
}

impl Inode {
    pub fn of(Node { at, item, .. }: &Node) -> Self {
        let mtime = (!item.body.is_directory()).then_some(item.mtime);
        // No program can see a log's note.
        let mut attrs = item.attrs.clone();
        attrs.xattrs.remove(LOG_OF_XATTR);
        Self { at: at.clone(), body: item.body.clone(), attrs, mtime }
    }
}
