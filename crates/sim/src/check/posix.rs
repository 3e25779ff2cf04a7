//! A local call has exactly its POSIX effect on what the site shows.
//!
//! The model below is a file system of one site. It knows nothing of versions or conflicts, and
//! shares no code with the tree. Only the stale editor departs from it, in the ways named here.

use std::collections::{BTreeMap, HashSet};

use hawser_model::{AttrChange, Attrs, Body, Content, Kind, Seen, SiteId, Time};
use hawser_tree::{At, Call, CallError, Ino, RenameMode, Save};

use super::{Checked, Promise::Posix, ensure};
use crate::shown::{Node, Tree};

/// What POSIX says about an inode. A directory's time is left out, because it stays at its site.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Inode {
    at: Option<At>,
    body: Body,
    attrs: Attrs,
    mtime: Option<Time>,
}

type Inodes = BTreeMap<Ino, Inode>;

/// What a site has shown, and what earlier calls there have done.
#[derive(Clone, Default)]
pub struct Past {
    /// The inodes that they unlinked or renamed over.
    unlinked: HashSet<Ino>,
    /// Files that were created and never saved, and went with their node.
    abandoned: HashSet<Ino>,
    /// The files that they took from a name, as they were then.
    left: Vec<Node>,
    /// What could have been read as each version. A draft's content changes under one version.
    read: HashSet<(Seen, Body)>,
}

impl Past {
    /// Notes what the site shows.
    pub fn show(&mut self, tree: &Tree) {
        self.read.extend(tree.nodes().map(|node| (node.item.seen, node.item.body.clone())));
    }

    /// Notes what the death of a node took with it.
    pub fn node_died(&mut self, before: &Tree, after: &Tree) {
        let empty = before.nodes().filter(|node| node.item.body == Body::File(Content::EMPTY));
        self.abandoned.extend(empty.map(|node| node.item.ino).filter(|ino| after.node(*ino).is_none()));
    }

    /// Notes a call that succeeded, made on the tree `before`.
    pub fn record(&mut self, call: &Call, before: &Tree) {
        let (source, target) = match call {
            Call::Unlink(at) => (before.holder(at), before.holder(at)),
            Call::Rename { mode: RenameMode::Exchange, .. } => (None, None),
            Call::Rename { from, to, .. } => (
                before.holder(from),
                before.holder(to).filter(|_| from.dir != to.dir || !before.rules.same(&from.name, &to.name)),
            ),
            _ => (None, None),
        };
        self.left.extend(source.cloned());
        self.unlinked.extend(target.map(|node| node.item.ino));
    }
}

/// A call, and what came of it.
pub struct Called<'a> {
    pub site: SiteId,
    pub now: Time,
    pub call: &'a Call,
    /// The inode in the reply, if there is one.
    pub result: Result<Option<Ino>, CallError>,
    pub before: &'a Tree,
    pub after: &'a Tree,
    /// The call ended a draft that hid what another site had done, so `after` has that in it too.
    pub unmasked: bool,
    pub past: &'a Past,
}

impl Called<'_> {
    /// The version that the caller has seen of the name or file that it writes, and what is there now.
    fn target(&self) -> (Option<Seen>, Option<&Node>) {
        match self.call {
            Call::Rename { mode: RenameMode::Exchange, .. } => (None, None),
            Call::Create { basis, at, .. } | Call::Rename { basis, to: at, .. } => {
                (*basis, self.before.holder(at))
            }
            Call::Save(save) => (save.basis, self.before.node(save.ino)),
            Call::Unlink(at) => (None, self.before.holder(at)),
            _ => (None, None),
        }
    }

    /// Whether the caller works from a version that is no longer the one there.
    pub fn is_stale(&self) -> bool {
        let (basis, there) = self.target();
        basis.is_some_and(|basis| {
            there.is_none_or(|node| node.item.seen != basis && node.item.author != self.site)
        })
    }

    /// The files that the call may overwrite or remove: the one named, and the caller's own last save.
    pub fn victims(&self) -> impl Iterator<Item = &Node> {
        self.target().1.into_iter().chain(self.own_copy())
    }

    /// The conflict copy that the caller's own last save had become, if the call has done away with it.
    fn own_copy(&self) -> Option<&Node> {
        let basis = self.target().0?;
        let mut gone =
            self.before.nodes().filter(|node| node.item.is_copy && self.after.node(node.item.ino).is_none());
        gone.find(|node| self.past.read.contains(&(basis, node.item.body.clone())))
    }

    /// The files that have left the name which the call fills. It may be a save by replacement of one.
    pub fn predecessors(&self) -> impl Iterator<Item = &Node> {
        let filled = self.result.ok().flatten().and_then(|ino| self.after.node(ino)?.at.as_ref());
        let same = |a: &At, b: &At| a.dir == b.dir && self.before.rules.same(&a.name, &b.name);
        self.past
            .left
            .iter()
            .filter(move |node| node.at.as_ref().zip(filled).is_some_and(|(a, b)| same(a, b)))
    }

    /// Checks the reply and the tree.
    pub fn check(&self) -> Checked {
        let (mut expected, shown) = (inodes(self.before), inodes(self.after));
        let verdict = self.model(&mut expected);
        ensure!(
            verdict == self.result.map(drop),
            Posix,
            "{:?} gave {:?}, not {verdict:?}",
            self.call,
            self.result
        );
        if self.unmasked {
            return Ok(());
        }
        if let Ok(Some(written)) = self.result {
            self.allow_for_stale_editor(written, &mut expected, &shown)?;
        }
        let Self { call, before, after, .. } = self;
        compare(&expected, &shown)
            .map_err(|fault| Posix.broken(format!("{call:?} turns {before} into {after}: {fault}")))
    }

    fn model(&self, inodes: &mut Inodes) -> Result<(), CallError> {
        match self.call {
            Call::Create { at, body, attrs, .. } => {
                if self.holder(at)?.is_some() {
                    return Err(CallError::Exists);
                }
                let mtime = (!body.is_directory()).then_some(self.now);
                let made = Inode { at: Some(at.clone()), body: body.clone(), attrs: attrs.clone(), mtime };
                inodes.insert(self.result.ok().flatten().unwrap_or(Ino(0)), made);
            }
            Call::Save(save) => {
                if !inodes.contains_key(&save.ino) {
                    self.revive(inodes, save.ino)?;
                }
                let file = inodes.get_mut(&save.ino).ok_or(CallError::NotFound)?;
                (file.body, file.mtime) = (Body::File(save.content), Some(save.mtime));
            }
            Call::Release { .. } => {}
            Call::Unlink(at) | Call::RemoveDir(at) => {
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
                        AttrChange::Uid(uid) => inode.attrs.uid = uid,
                        AttrChange::Gid(gid) => inode.attrs.gid = gid,
                        AttrChange::Mtime(time) => inode.mtime = inode.mtime.and(Some(time)),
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
            (Some(_), RenameMode::NoReplace) => {
                return Err(CallError::Exists);
            }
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

    /// A save through the handle of a file that another site has replaced or deleted brings it back,
    /// with the directories that it needs. If this site unlinked it, the save has nowhere to go.
    fn revive(&self, inodes: &mut Inodes, ino: Ino) -> Result<(), CallError> {
        if self.past.unlinked.contains(&ino) {
            return Err(CallError::Unlinked);
        } else if self.past.abandoned.contains(&ino) && self.result == Err(CallError::Forgotten) {
            return Err(CallError::Forgotten);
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
        Ok(())
    }

    /// A stale editor's save takes the name, and takes the place of its own last save if that has
    /// become a copy. What had the name, or has just left it, stays in the directory under another, unless it was this
    /// site's own or has the same bytes as something that the editor has seen.
    fn allow_for_stale_editor(&self, written: Ino, expected: &mut Inodes, shown: &Inodes) -> Checked {
        let (Some(basis), there) = self.target() else { return Ok(()) };
        let reclaims = matches!(self.call, Call::Save(Save { reclaim: true, .. }));
        let Some(at) = shown.get(&written).and_then(|inode| inode.at.as_ref()) else { return Ok(()) };
        if there.is_some_and(|node| node.item.seen == basis) && !reclaims {
            return Ok(());
        }
        let beside = |inode: &Inode| inode.at.as_ref().is_some_and(|other| other.dir == at.dir);
        let own_copy = self.own_copy().map(|node| node.item.ino);
        expected.retain(|ino, inode| Some(*ino) != own_copy || !beside(inode));
        if reclaims {
            expected
                .entry(written)
                .and_modify(|file| file.at = file.at.take().map(|old| At { name: at.name.clone(), ..old }));
        }

        let holder = self.before.holder(at).filter(|old| old.item.seen != basis);
        for old in holder.into_iter().chain(self.predecessors().filter(|_| there.is_none())) {
            let is_old =
                |inode: &Inode| beside(inode) && *inode == Inode { at: inode.at.clone(), ..Inode::of(old) };
            let displaced = |ino: Ino| holder.is_some_and(|holder| holder.item.ino == ino);
            let is_new = |ino: Ino| ino != written && (displaced(ino) || self.before.node(ino).is_none());
            if let Some((ino, kept)) = shown.iter().find(|(ino, inode)| is_new(**ino) && is_old(inode)) {
                expected.insert(*ino, kept.clone());
                return Ok(());
            }
        }
        let Some(old) = holder else { return Ok(()) };
        let seen =
            self.past.read.contains(&(basis, old.item.body.clone())) || shown[&written].body == old.item.body;
        ensure!(
            seen || old.item.author == self.site,
            Posix,
            "{:?} replaced {}, which its caller had not seen",
            self.call,
            old.path
        );
        expected.retain(|ino, _| *ino == written || *ino != old.item.ino);
        Ok(())
    }
}

/// Checks that no program could tell `before` from `after`.
pub fn unchanged(before: &Tree, after: &Tree) -> Checked {
    compare(&inodes(before), &inodes(after))
        .map_err(|fault| Posix.broken(format!("unasked, {before} turns into {after}: {fault}")))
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
    fn of(Node { at, item, .. }: &Node) -> Self {
        let mtime = (!item.body.is_directory()).then_some(item.mtime);
        Self { at: at.clone(), body: item.body.clone(), attrs: item.attrs.clone(), mtime }
    }
}
