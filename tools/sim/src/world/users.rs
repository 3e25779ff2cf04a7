//! Users, who turn acts into calls as the file system's adapter does.

use std::collections::BTreeMap;

use hawser_model::{Acl, AttrChange, Attrs, Body, Content, Kind, NodeId, Special, Time};
use hawser_replica::{Command, Refusal, Reply, execute};
use hawser_tree::{
    Basis, Call, CallError, Conflict, Ino, Item, LastShown, Manner, NO_NODE, Pairing, Plan, Remover,
    RenameMode, Resolution, Save, View,
};

use super::World;
use super::oracle::held_back;
use crate::check::private::GROUPS;
use crate::check::{Checked, Promise, ensure};
use crate::history::{Act, Path, SiteIndex, User};
use crate::shown::content;

/// What one user's process remembers.
#[derive(Default)]
pub struct Process {
    /// The version last loaded or saved under each path that it has loaded.
    loaded: BTreeMap<Path, Basis>,
    /// Its open file, as it last saw it, and the path that it opened.
    pub open: Option<(Item, Path)>,
}

/// The node that a user works on. Some users share one.
pub fn node_of(user: User) -> NodeId {
    NodeId(u64::from(user % 2))
}

/// What a site's leader does about the logs that dead nodes had open, once their databases are no longer in use.
pub fn clearing_up(view: &View) -> Vec<Call> {
    view.held_by(NO_NODE).into_iter().map(|ino| Call::Release { ino, node: NO_NODE }).collect()
}

impl World {
    pub(super) fn act(&mut self, site: SiteIndex, user: User, act: &Act) -> Checked {
        let tree = &self.sites[site].shown;
        let basis = |path: &Path| self.sites[site].processes.get(&user)?.loaded.get(path).copied();
        let remover = |path: &Path| Some(Remover::new(basis(path)?.seen));
        let create = |path: &Path, body: Body, held_by| {
            let attrs = self.privacy.attrs_for_new(user, if body.is_directory() { 0o755 } else { 0o644 });
            Some(Call::Create { at: tree.resolve(path)?, body, attrs, held_by, basis: basis(path) })
        };
        let rename = |from: &Path, to: &Path, mode| {
            let open = self.sites[site].processes.get(&user).and_then(|process| process.open.as_ref());
            let just_closed = open.zip(tree.find(from)).is_some_and(|(open, it)| open.0.ino == it.item.ino);
            let (remover, from, basis) = (remover(from), tree.resolve(from)?, basis(to));
            Some(Call::Rename { from, to: tree.resolve(to)?, mode, basis, remover, just_closed })
        };
        let set = |path: &Path, changes: &[AttrChange]| {
            Some(Call::SetAttrs { ino: tree.find(path)?.item.ino, changes: changes.to_vec(), atime: None })
        };
        let call = match act {
            Act::Mkdir(path) => create(path, Body::Directory, None),
            Act::MkdirFor(path, group) => tree.resolve(path).map(|at| {
                let mut attrs = Attrs::new(0o770, user, *group);
                attrs.apply_all(attrs.membership(GROUPS[user as usize]).as_slice());
                Call::Create { at, body: Body::Directory, attrs, held_by: None, basis: basis(path) }
            }),
            Act::Symlink(path, target) => create(path, Body::Symlink(format!("to {target}").into()), None),
            Act::Mkfifo(path) => create(path, Body::Special(Special::Fifo), None),
            Act::Rmdir(path) => tree.resolve(path).map(Call::RemoveDir),
            Act::Unlink(path) => tree.resolve(path).map(|at| Call::Unlink(at, remover(path))),
            Act::Rename(from, to) => rename(from, to, RenameMode::Replace),
            Act::RenameNew(from, to) => rename(from, to, RenameMode::NoReplace),
            Act::Swap(from, to) => rename(from, to, RenameMode::Exchange),
            Act::Chmod(path, mode) => set(path, &[AttrChange::Mode(*mode)]),
            Act::Chown(path, id) => set(path, &[AttrChange::Uid(*id), AttrChange::Gid(*id)]),
            Act::Chgrp(path, group) => set(path, &[AttrChange::Gid(*group)]),
            Act::Share(path, guest) => set(path, &list_admitting(*guest).changes(0)),
            Act::Touch(path, seconds) => set(path, &[AttrChange::Mtime(Time::from_parts(*seconds, 0))]),
            Act::Xattr(path, name, value) => set(
                path,
                &[AttrChange::Xattr { name: name.clone().into(), value: value.clone().map(Into::into) }],
            ),
            Act::Resolve(path, how) => return self.resolve(site, user, path, &Resolution::ALL[*how]),
            Act::Pair(path) => return self.pair(site, user, path),
            Act::DismissUnread => {
                let reviewed = self.view(site).lasting_unread().map(|it| it.version).collect();
                return self.order(
                    site,
                    Command::CarryOut { uid: user, plan: Plan { reviewed, ..Plan::default() } },
                );
            }
            Act::Load(path) => {
                let loaded = tree.find(path).map(|node| (path.clone(), node.item.seen.into()));
                self.process(site, user).loaded.extend(loaded);
                return Ok(());
            }
            Act::Open(path) => {
                let create = create(path, Body::File(Content::EMPTY), Some(node_of(user)));
                return self.open(site, user, path, create);
            }
            Act::Close(text) => return self.save(site, user, content(text), Some(node_of(user))),
            Act::Fsync(text) => return self.save(site, user, content(text), None),
            Act::Append(path, text) => return self.append(site, user, path, text),
            Act::Release => return self.release(site, user),
            Act::Write(path, text) => {
                let acts = [Act::Open(path.clone()), Act::Close(text.clone()), Act::Release];
                return acts.iter().try_for_each(|act| self.act(site, user, act));
            }
        };
        let Some(call) = call.filter(|call| self.privacy.lets_call(tree, user, call)) else { return Ok(()) };
        let result = self.call(site, user, call)?;
        if let (Some(item), Act::Rename(from, to) | Act::RenameNew(from, to)) = (result, act) {
            let process = self.process(site, user);
            process.saved(to, &item);
            // A save counts for the name that the file has by then.
            process.open.iter_mut().filter(|open| open.1 == *from).for_each(|open| open.1 = to.clone());
        }
        Ok(())
    }

    pub(super) fn lock(&mut self, site: SiteIndex, path: &Path) -> Checked {
        let file = self.shown(site).find(path).filter(|node| node.item.body.kind() == Kind::File);
        let locked = &self.sites[site].disk.locked;
        let Some(ino) = file.map(|file| file.item.ino).filter(|ino| !locked.contains(ino)) else {
            return Ok(());
        };
        self.sites[site].disk.locked.push(ino);
        self.order(site, Command::Locked(ino, true))
    }

    /// Ends at most so many of a site's locks.
    pub(super) fn unlock(&mut self, site: SiteIndex, locks: usize) -> Checked {
        for _ in 0..locks.min(self.sites[site].disk.locked.len()) {
            let ino = self.sites[site].disk.locked.remove(0);
            self.order(site, Command::Locked(ino, false))?;
        }
        if self.sites[site].disk.locked.is_empty() {
            for call in clearing_up(&self.view(site)) {
                self.call(site, 0, call)?;
            }
        }
        Ok(())
    }

    fn pair(&mut self, site: SiteIndex, user: User, path: &Path) -> Checked {
        let (view, Some(node)) = (self.view(site), self.shown(site).find(path)) else { return Ok(()) };
        let plans = view.notes_to_make(&node.item, Pairing::Copied).into_iter().map(|(_, plan)| plan);
        let free = plans.filter(|plan| !plan.unlocked.iter().any(|it| view.is_locked(*it)));
        let Some(call) = free.flat_map(|plan| plan.calls).next() else { return Ok(()) };
        if self.privacy.lets_call(self.shown(site), user, &call) {
            self.tally.count("call: a log names its version");
            self.call(site, user, call)?;
        }
        Ok(())
    }

    /// The calls go one at a time, so that the checkers see each.
    fn resolve(&mut self, site: SiteIndex, user: User, path: &Path, how: &Resolution) -> Checked {
        let (view, Some(node)) = (self.view(site), self.shown(site).find(path)) else { return Ok(()) };
        let is_meant = |conflict: &&Conflict| {
            conflict.ino == node.item.ino || Some(&conflict.path) == view.path(node.item.ino).as_ref()
        };
        let plan = view.conflicts().iter().filter(is_meant).find_map(|it| view.plan(it, how).ok());
        let plan = plan.filter(|plan| self.privacy.lets_call(self.shown(site), user, &plan.calls[0]));
        let Some(plan) = plan else { return Ok(()) };
        // A node makes them as one command, which is dropped if one lets another site's change through.
        let whole = Command::CarryOut { uid: user, plan: plan.clone() };
        if execute(self.rows(site), self.wall_clock(site), &whole).reply
            == Err(Refusal::Call(CallError::Changed))
        {
            let is_masked = self.view(site).drafts().iter().any(|draft| draft.masking)
                || !held_back(&self.view(site)).is_empty();
            // A locked copy that has never left its draft goes at once, and with it the lock for which a change was waiting.
            let (_, copy) = &plan.premises[0];
            let is_awaited = view.frozen().iter().any(|frozen| frozen.lock == Some(copy.ino));
            let is_masked = is_masked || is_awaited && view.object(copy.seen.object).is_none();
            ensure!(is_masked, Promise::Posix, "nothing has changed, and {plan:?} is refused");
            // Whoever looks again, once all has come through, is not refused.
            let (rows, _) = self.sites[site].let_all_through(self.wall_clock(site));
            for plan in
                View::new(&rows).conflicts().iter().filter_map(|it| View::new(&rows).plan(it, how).ok())
            {
                let again = execute(&rows, self.wall_clock(site), &Command::CarryOut { uid: user, plan });
                ensure!(again.reply.is_ok(), Promise::Posix, "resolving is refused again: {:?}", again.reply);
            }
            return Ok(());
        }
        // The second premise is the original.
        let original =
            plan.premises.get(1).filter(|_| *how == Resolution::KeepOriginal).map(|(_, item)| item);
        // One that was saved over in private gives way to that save.
        let is_scrubbed = |it: &Item| {
            view.is_withheld(it)
                && view.branch_of(it.seen).is_some_and(|line| line.head.id != it.seen.version)
        };
        let kept = original
            .filter(|it| !view.is_being_written(it.ino) && !is_scrubbed(it))
            .map(|it| it.body.clone());
        let calls = view.in_safe_order(&plan.calls);
        self.tally.count("call: a conflict resolved");
        for call in calls {
            self.call(site, user, call.clone())?;
        }
        kept.into_iter().for_each(|body| self.ledger.keep(site, body));
        Ok(())
    }

    fn open(&mut self, site: SiteIndex, user: User, path: &Path, create: Option<Call>) -> Checked {
        let existing = self.sites[site].shown.find(path).map(|node| node.item.clone());
        if self.process(site, user).open.is_some() {
            self.release(site, user)?;
            return self.act(site, user, &Act::Open(path.clone()));
        }
        let tree = self.shown(site);
        let is_refused = tree.find(path).is_some_and(|node| !self.privacy.lets_write(tree, user, node));
        let create = create.filter(|call| self.privacy.lets_call(tree, user, call));
        let item = match (existing, create) {
            _ if is_refused => None,
            (Some(item), _) => Some(item).filter(|item| item.body.kind() == Kind::File),
            (None, Some(create)) => {
                let item = self.call(site, user, create)?;
                item.inspect(|item| self.process(site, user).saved(path, item))
            }
            (None, None) => None,
        };
        self.process(site, user).open = item.map(|item| (item, path.clone()));
        Ok(())
    }

    fn save(&mut self, site: SiteIndex, user: User, content: Content, held_by: Option<NodeId>) -> Checked {
        let Some((mut opened, path)) = self.process(site, user).open.clone() else { return Ok(()) };
        // A file that has merged with an equal one is shown under that one's number.
        let merged = self.view(site).stat(opened.ino).map_or(opened.ino, |item| item.ino);
        let mut former = None;
        if !self.is_open_for_another(site, user, opened.ino) {
            let holds = &mut self.sites[site].disk.holds;
            former = Some(opened.ino).filter(|ino| *ino != merged && holds.has(*ino));
            holds.renumber(node_of(user), opened.ino, merged);
        }
        opened.ino = merged;
        let loaded = self.process(site, user).loaded.get(&path).copied();
        let shown = self.sites[site].shown.node(opened.ino);
        let save = Save {
            is_blind: loaded.is_none(),
            basis: Some(loaded.unwrap_or(opened.seen.into())),
            held_by,
            reclaim: !opened.is_copy,
            last_shown: Some(Box::new(LastShown::of(&opened))),
            ..Save::new(opened.ino, content, self.wall_clock(site))
        };
        self.tally.count_if(shown.is_none(), "call: save through an old handle");
        self.sites[site].bytes.insert(content);
        self.sites[site].orphans.remove(&content);
        if let Some(item) = self.call(site, user, Call::Save(save))? {
            self.process(site, user).saved(&path, &item);
            self.process(site, user).open = Some((item, path));
        }
        // Each number has a hold of its own, and the file is now held under the new one.
        if let Some(ino) = former {
            self.call(site, user, Call::Release { ino, node: node_of(user) })?;
        }
        Ok(())
    }

    fn append(&mut self, site: SiteIndex, user: User, path: &Path, text: &str) -> Checked {
        let tree = self.shown(site);
        let node = tree.find(path).filter(|node| self.privacy.lets_write(tree, user, node));
        let Some(opened) = node.map(|node| node.item.clone()) else { return Ok(()) };
        let own_side = self.view(site).own_side(&opened).filter(|_| !opened.is_copy);
        let in_place_of = own_side.is_some().then_some(opened.ino);
        let file = own_side.unwrap_or(opened);
        let Body::File(base) = file.body else { return Ok(()) };
        let whole = String::from_utf8_lossy(&base.id.0).trim_end_matches('\0').to_owned() + text;
        let content = content(&whole[whole.len().saturating_sub(base.id.0.len())..]);
        let save = Save {
            built_on: Some(base),
            manner: Manner::Append,
            basis: Some(file.seen.into()),
            reclaim: in_place_of.is_some(),
            in_place_of,
            ..Save::new(file.ino, content, self.wall_clock(site))
        };
        self.tally.count_if(in_place_of.is_some(), "call: an append goes to its own side");
        self.sites[site].bytes.insert(content);
        self.sites[site].orphans.remove(&content);
        self.call(site, user, Call::Save(save)).map(drop)
    }

    pub(super) fn release(&mut self, site: SiteIndex, user: User) -> Checked {
        let Some((item, _)) = self.process(site, user).open.take() else { return Ok(()) };
        if !self.is_open_for_another(site, user, item.ino) {
            self.call(site, user, Call::Release { ino: item.ino, node: node_of(user) })?;
        }
        Ok(())
    }

    /// Whether another user of the same node has a file open.
    fn is_open_for_another(&self, site: SiteIndex, user: User, ino: Ino) -> bool {
        let is_neighbour = |other: User| other != user && node_of(other) == node_of(user);
        let mut neighbours = self.sites[site].processes.iter().filter(|(other, _)| is_neighbour(**other));
        neighbours.any(|(_, process)| process.open.as_ref().is_some_and(|open| open.0.ino == ino))
    }

    fn call(&mut self, site: SiteIndex, uid: User, call: Call) -> Checked<Option<Item>> {
        Ok(match self.execute(site, Command::Call { uid, call })? {
            Ok(Reply::Item(item)) => Some(item),
            _ => None,
        })
    }

    fn process(&mut self, site: SiteIndex, user: User) -> &mut Process {
        self.sites[site].processes.entry(user).or_default()
    }
}

/// Full rights for the owner and for `guest`, and none for anybody else.
fn list_admitting(guest: User) -> Acl {
    let rules: [(u16, u16, u32); 5] =
        [(0x01, 7, 0), (0x02, 7, guest), (0x04, 0, 0), (0x10, 7, 0), (0x20, 0, 0)];
    let encode = |(tag, rights, id): (u16, u16, u32)| {
        [&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat()
    };
    Acl::decode(&[2u32.to_le_bytes().to_vec(), rules.map(encode).concat()].concat()).expect("a valid list")
}

impl Process {
    fn saved(&mut self, path: &Path, item: &Item) {
        self.loaded.entry(path.clone()).and_modify(|basis| *basis = item.seen.into());
    }
}
