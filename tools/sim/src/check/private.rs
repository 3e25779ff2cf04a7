//! No outcome widens access.
//!
//! A save lies behind *obstacles*: the permissions of its file, and of each directory above. Whoever one of
//! them kept out must never read those bytes, at any site, under any name or in the history, unless
//! somebody who had the power to remove that obstacle has opened something up.

use std::collections::{BTreeSet, HashMap};

use hawser_model::{AttrChange, Attrs, Body, Content, ObjectId};
use hawser_tree::{At, Call, Ino, Reader, RenameMode, View};

use super::{Checked, Promise::Private, ensure};
use crate::history::{SiteIndex, User};
use crate::shown::{Node, Tree, describe};

const ROOT: User = 0;
const READ: u16 = 0o4;
const WRITE: u16 = 0o2;
const SEARCH: u16 = 0o1;

/// Each user's groups, their own first. The last user only ever reads.
pub const GROUPS: [&[u32]; 5] = [&[0], &[10, 20], &[10], &[20, 30], &[30]];

type Users = BTreeSet<User>;

#[derive(Clone, Debug)]
struct Obstacle {
    admits: Users,
    /// The owner of a file can change its mode. Whoever can enter a directory can take things out of it.
    removable_by: Users,
}

/// Who may do what, and who may come to read which bytes.
#[derive(Default)]
pub struct Privacy {
    /// The users who never open anything up. `None` while permissions do not count.
    discreet: Option<Users>,
    /// For each time that some bytes were saved, the obstacles that still stand.
    saves: HashMap<Body, Vec<Vec<Obstacle>>>,
    /// Who has opened something up since the fleet last settled.
    openers: Users,
    /// Who had done so before that.
    earlier_openers: Users,
}

impl Privacy {
    /// From now on permissions count.
    pub fn enforce(&mut self, discreet: &[User]) {
        self.discreet = Some(discreet.iter().copied().collect());
    }

    /// The attributes of something that `user` makes.
    pub fn attrs_for_new(&self, user: User, mode: u16) -> Attrs {
        match self.discreet {
            Some(_) => Attrs::new(mode | 0o020, user, GROUPS[user as usize][0]),
            None => Attrs::new(mode, 0, 0),
        }
    }

    /// Whether the kernel would let `user` open a file for writing.
    pub fn lets_write(&self, tree: &Tree, user: User, node: &Node) -> bool {
        self.discreet.is_none() || reaches(tree, user, node) && may(user, &node.item.attrs, READ | WRITE)
    }

    /// Whether the kernel would let `user` make a call, and the user would want to.
    pub fn lets_call(&self, tree: &Tree, user: User, call: &Call) -> bool {
        self.discreet.as_ref().is_none_or(|discreet| {
            is_permitted(tree, user, call) && !(discreet.contains(&user) && opens_up(tree, call))
        })
    }

    /// Notes a call that has succeeded, and made or saved `ino`.
    pub fn record(&mut self, user: User, call: &Call, ino: Option<Ino>, before: &Tree, after: &Tree) {
        if self.discreet.is_none() {
            return;
        }
        self.openers.extend(opens_up(before, call).then_some(user));
        let (body, obstacles) = match call {
            Call::Create { at, body, attrs, .. } => {
                (body.clone(), [vec![file_obstacle(attrs)], obstacles_to(before, at.dir)].concat())
            }
            Call::Save(save) => {
                let shown = before.node(save.ino).map(|node| (before, node, &node.item.attrs));
                let through_handle = || {
                    let node = after.node(ino?)?;
                    Some((after, node, save.last_shown.as_ref().map_or(&node.item.attrs, |last| &last.attrs)))
                };
                let obstacles = shown.or_else(through_handle).map(|(tree, node, attrs)| {
                    let above = node.at.iter().flat_map(|at| obstacles_to(tree, at.dir));
                    above.chain([file_obstacle(attrs)]).collect()
                });
                (Body::File(save.content), obstacles.unwrap_or_default())
            }
            _ => return,
        };
        if !matches!(body, Body::Directory | Body::Special(_) | Body::File(Content::EMPTY)) {
            self.saves.entry(body).or_default().push(obstacles);
        }
    }

    /// All sites have seen all that was opened up, so what is saved from now on is not opened by that.
    pub fn settle(&mut self) {
        let openers = std::mem::take(&mut self.openers);
        for obstacles in self.saves.values_mut().flatten() {
            obstacles.retain(|obstacle| obstacle.removable_by.is_disjoint(&openers));
        }
        self.earlier_openers.extend(openers);
    }

    /// A site has gone back to before it saw what was opened up.
    pub fn restore(&mut self) {
        self.openers.extend(&self.earlier_openers);
    }

    /// Has every user read all that they can at a site: files, their old versions, and deleted ones.
    pub fn check(&self, site: SiteIndex, tree: &Tree, view: &View) -> Checked {
        if self.discreet.is_none() {
            return Ok(());
        }
        for user in 1..GROUPS.len() as User {
            let reader = Reader { uid: user, groups: GROUPS[user as usize] };
            for node in tree.nodes().filter(|node| reaches(tree, user, node)) {
                let Node { path, item, members, .. } = node;
                let mut lines = members.clone();
                if item.body.is_directory() {
                    let entered = members.iter().filter(|_| may(user, &item.attrs, SEARCH));
                    let dirs: Vec<ObjectId> = entered.map(|seen| seen.object).collect();
                    lines = dirs
                        .into_iter()
                        .flat_map(|dir| view.restorable(dir, None))
                        .map(|it| it.seen)
                        .collect();
                } else if may(user, &item.attrs, READ) {
                    self.require_entitled(user, &item.body, || format!("{path} at site {site}"))?;
                }
                for past in lines.into_iter().flat_map(|seen| view.versions(seen, reader)) {
                    if past.is_readable {
                        self.require_entitled(user, &past.version.body, || {
                            format!("the history of /{path} at site {site}")
                        })?;
                    }
                }
            }
        }
        Ok(())
    }

    fn require_entitled(&self, user: User, body: &Body, source: impl Fn() -> String) -> Checked {
        let is_passed = |obstacle: &Obstacle| {
            obstacle.admits.contains(&user) || !obstacle.removable_by.is_disjoint(&self.openers)
        };
        let is_entitled =
            self.saves.get(body).is_none_or(|saves| saves.iter().any(|save| save.iter().all(is_passed)));
        ensure!(is_entitled, Private, "user {user} reads {} in {}", describe(body), source());
        Ok(())
    }
}

fn may(user: User, attrs: &Attrs, rights: u16) -> bool {
    user == ROOT || attrs.grants(user, GROUPS[user as usize], rights)
}

/// An owner can always give themselves a right.
fn could(attrs: &Attrs, rights: u16) -> Users {
    (0..GROUPS.len() as User).filter(|user| *user == attrs.uid || may(*user, attrs, rights)).collect()
}

fn file_obstacle(attrs: &Attrs) -> Obstacle {
    Obstacle { admits: could(attrs, READ), removable_by: [ROOT, attrs.uid].into() }
}

/// A directory, and those above it.
fn upwards(tree: &Tree, dir: Ino) -> impl Iterator<Item = &Node> {
    std::iter::successors(tree.node(dir), |node| tree.node(node.at.as_ref()?.dir))
}

fn obstacles_to(tree: &Tree, dir: Ino) -> Vec<Obstacle> {
    let admitted = upwards(tree, dir).map(|node| could(&node.item.attrs, SEARCH));
    admitted.map(|admits| Obstacle { removable_by: admits.clone(), admits }).collect()
}

fn reaches(tree: &Tree, user: User, node: &Node) -> bool {
    node.at.iter().flat_map(|at| upwards(tree, at.dir)).all(|dir| may(user, &dir.item.attrs, SEARCH))
}

fn is_permitted(tree: &Tree, user: User, call: &Call) -> bool {
    let may_change = |at: &At| {
        let dir = tree.node(at.dir);
        dir.is_some_and(|dir| reaches(tree, user, dir) && may(user, &dir.item.attrs, WRITE | SEARCH))
    };
    match call {
        _ if user == ROOT => true,
        Call::Create { at, .. } | Call::Unlink(at, _) | Call::RemoveDir(at) => may_change(at),
        Call::Rename { from, to, .. } => may_change(from) && may_change(to),
        Call::SetAttrs { ino, changes, .. } => tree.node(*ino).is_some_and(|node| {
            let is_allowed = |change: &AttrChange| match change {
                AttrChange::Uid(_) => false,
                AttrChange::Gid(group) => GROUPS[user as usize].contains(group),
                _ => true,
            };
            reaches(tree, user, node) && node.item.attrs.uid == user && changes.iter().all(is_allowed)
        }),
        _ => true,
    }
}

/// Whether a call could let anybody in, here or together with what another site does meanwhile.
fn opens_up(tree: &Tree, call: &Call) -> bool {
    let takes_out = |from: &At, to: &At| {
        let entered = obstacles_to(tree, to.dir);
        let is_kept = |left: &Obstacle| entered.iter().any(|it| it.admits.is_subset(&left.admits));
        !obstacles_to(tree, from.dir).iter().all(is_kept)
    };
    match call {
        Call::Rename { from, to, mode, .. } => {
            takes_out(from, to) || *mode == RenameMode::Exchange && takes_out(to, from)
        }
        Call::SetAttrs { changes, .. } => changes.iter().any(|change| match change {
            AttrChange::Mode(mode) | AttrChange::ModeOfList { meant: mode, .. } => mode & 0o077 != 0,
            AttrChange::ModeFrom(change) => change.meant & 0o077 != 0,
            AttrChange::Uid(_) | AttrChange::Gid(_) => true,
            AttrChange::Xattr { name, .. } => name.starts_with(b"system."),
            AttrChange::Mtime(_)
            | AttrChange::LimitMode(_)
            | AttrChange::XattrFrom(_)
            | AttrChange::Value(_) => false,
        }),
        _ => false,
    }
}
