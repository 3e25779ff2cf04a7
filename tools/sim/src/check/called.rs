//! What the checkers are told about one call.

use std::collections::{HashMap, HashSet};

use hawser_model::{Body, Content, Seen, SiteId, Time};
use hawser_tree::{At, Call, CallError, Companion, Ino, LogNote, RenameMode};

use crate::history::User;
use crate::shown::{Node, Tree};

const MARK_DIGITS: usize = 13;

/// What stands for a name in the names of its conflict copies, after a `~`, if those have to be shortened.
fn mark_of(key: &[u8]) -> String {
    let digit = |byte: &u8| char::from(b"0123456789abcdefghjkmnpqrstvwxyz"[usize::from(byte % 32)]);
    blake3::hash(key).as_bytes()[..MARK_DIGITS].iter().map(digit).collect()
}

/// What a site has shown, and what earlier calls there have done.
#[derive(Clone, Default)]
pub struct Past {
    /// The inodes that they unlinked or renamed over.
    pub(super) unlinked: HashSet<Ino>,
    /// The versions that those were, if they had merged. A member may never have shown under its own number.
    pub(super) unlinked_versions: HashSet<Seen>,
    /// The inodes whose version a stale editor's save then kept as a conflict copy. Their handles follow that.
    pub(super) kept: HashSet<Ino>,
    /// The number of each version when it last showed as a file of its own.
    numbers: HashMap<Seen, Ino>,
    /// Files that may have gone before they left their draft: with their node, or under a stale editor's save.
    pub(super) abandoned: HashSet<Ino>,
    /// The files that they took from a name, as they were then.
    left: Vec<Node>,
    /// The files that users took from names where they had read another version, and have not replaced.
    pub unseen: Vec<(User, Seen, Node)>,
    /// What could have been read as each version. A draft's content changes under one version.
    pub(super) read: HashSet<(Seen, Body)>,
    /// Each version that has been shown: how many were before it, and its name then.
    pub(super) arrivals: HashMap<Seen, (usize, Option<At>)>,
    /// The versions that a rename took, each with the one that it went on as.
    renamed: Vec<(Seen, Seen)>,
    /// The ids that drafted versions had under an earlier leader, each with the one that it has now.
    former: Vec<(Seen, Seen)>,
}

impl Past {
    /// Notes what the site shows.
    pub fn show(&mut self, tree: &Tree) {
        self.read.extend(tree.nodes().map(|node| (node.item.seen, node.item.body.clone())));
        for (former, now) in &self.former {
            let nodes = tree.nodes().filter(|node| node.item.seen == *now);
            self.read.extend(nodes.map(|node| (*former, node.item.body.clone())));
        }
        let earlier = self.arrivals.len();
        for node in tree.nodes() {
            self.arrivals.entry(node.item.seen).or_insert_with(|| (earlier, node.at.clone()));
        }
        let alone = tree.nodes().filter(|node| node.members.len() == 1);
        self.numbers.extend(alone.map(|node| (node.item.seen, node.item.ino)));
    }

    /// Notes a change of leader, which gives the drafts other ids and leaves the inodes as they are.
    pub fn new_leader(&mut self, before: &Tree, after: &Tree) {
        let ids = before.nodes().filter_map(|old| Some((old.item.seen, after.node(old.item.ino)?.item.seen)));
        for (old, new) in ids.filter(|(old, new)| old != new) {
            self.former.iter_mut().filter(|(_, now)| *now == old).for_each(|(_, now)| *now = new);
            self.former.push((old, new));
        }
    }

    /// Notes that the log no longer knows the file which a handle has open.
    pub fn abandon(&mut self, ino: Ino) {
        self.abandoned.insert(ino);
    }

    /// Notes what the death of a node took with it.
    pub fn node_died(&mut self, before: &Tree, after: &Tree) {
        let empty = before.nodes().filter(|node| node.item.body == Body::File(Content::EMPTY));
        self.abandoned.extend(empty.map(|node| node.item.ino).filter(|ino| after.node(*ino).is_none()));
    }

    /// Notes which files a call that filled a name has kept as conflict copies, though they had lost that name.
    pub fn record_kept(&mut self, call: &Call, before: &Tree, after: &Tree) {
        if !matches!(call, Call::Create { basis: Some(_), .. } | Call::Rename { basis: Some(_), .. }) {
            return;
        }
        let was_copy = |node: &Node| before.node(node.item.ino).is_some_and(|was| was.item.is_copy);
        let copies = after.nodes().filter(|node| node.item.is_copy && !was_copy(node));
        for member in copies.flat_map(|copy| &copy.members) {
            let left = self.left.iter().filter(|left| left.members.contains(member));
            self.kept.extend(left.map(|left| left.item.ino).chain(self.numbers.get(member).copied()));
            let replaced = before.nodes().filter(|was| was.members.contains(member));
            self.kept.extend(replaced.map(|was| was.item.ino));
        }
    }

    /// Notes that a rename has made the version `from` go on as `to`.
    pub fn record_rename(&mut self, from: Seen, to: Seen) {
        self.renamed.extend((from != to).then_some((from, to)));
    }

    /// Notes a call that succeeded on `before`. If it has `unmasked` other sites' changes, they are mixed into `after`.
    pub fn record(
        &mut self,
        call: &Call,
        before: &Tree,
        after: &Tree,
        unmasked: bool,
        own_copy: Option<Ino>,
    ) {
        self.abandoned.extend(own_copy);
        if matches!(call, Call::Save(_)) && !unmasked {
            self.abandoned
                .extend(before.nodes().map(|node| node.item.ino).filter(|ino| after.node(*ino).is_none()));
        }
        let (source, target) = match call {
            Call::Unlink(at, _) => (before.holder(at), before.holder(at)),
            Call::Rename { mode: RenameMode::Exchange, .. } => (None, None),
            Call::Rename { from, to, .. } => (
                before.holder(from),
                before.holder(to).filter(|_| from.dir != to.dir || !before.rules.same(&from.name, &to.name)),
            ),
            _ => (None, None),
        };
        self.left.extend(source.cloned());
        self.unlinked.extend(target.map(|node| node.item.ino));
        // Files that had merged go together.
        self.unlinked_versions
            .extend(target.filter(|node| node.members.len() > 1).into_iter().flat_map(|node| &node.members));
        let was_unlinked = |it: &&(Seen, Seen)| target.is_some_and(|node| node.members.contains(&it.1));
        self.unlinked_versions.extend(self.renamed.iter().filter(was_unlinked).map(|it| it.0));
        let members = target.into_iter().flat_map(|node| &node.members);
        let numbers = members.filter_map(|member| self.numbers.get(member));
        // A delete that gives way to another site's move shows the version there, under a new number.
        self.unlinked
            .extend(numbers.filter(|ino| before.node(**ino).is_none() && after.node(**ino).is_none()));
    }
}

/// A call, and what came of it.
pub struct Called<'a> {
    pub site: SiteId,
    pub user: User,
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
    pub(super) fn target(&self) -> (Option<Seen>, Option<&Node>) {
        match self.call {
            Call::Rename { mode: RenameMode::Exchange, .. } => (None, None),
            Call::Create { basis, at, .. } | Call::Rename { basis, to: at, .. } => {
                (basis.map(|basis| basis.seen), self.before.holder(at))
            }
            Call::Save(save) => (save.basis.map(|basis| basis.seen), self.before.node(save.ino)),
            Call::Unlink(at, _) => (None, self.before.holder(at)),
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

    /// Whether the call has made a conflict copy of the file that was there, which its caller had not read.
    pub fn sets_aside(&self) -> bool {
        let (Some(basis), Some(there)) = self.target() else { return false };
        let copies = |tree: &Tree| {
            tree.nodes().filter(|node| node.item.is_copy && node.item.body == there.item.body).count()
        };
        there.item.seen != basis && copies(self.after) > copies(self.before)
    }

    /// The files that the call takes from names where its caller had read another version, each with that version.
    fn removes_unseen(&self) -> Vec<(Seen, &Node)> {
        let mut ends = Vec::new();
        if let Call::Unlink(at, Some(by)) | Call::Rename { from: at, remover: Some(by), .. } = self.call {
            ends.push((by.read, at));
        }
        if let Call::Rename { to, mode: RenameMode::Exchange, basis: Some(basis), .. } = self.call {
            ends.push((basis.seen, to));
        }
        let files = ends.into_iter().filter_map(|(read, at)| Some((read, self.before.holder(at)?)));
        files.filter(|(read, file)| file.item.seen != *read && !file.item.body.is_directory()).collect()
    }

    /// The names that the call has filled with files, each with the version that its caller had read there.
    fn fills(&self) -> Vec<(Seen, &At)> {
        let (basis, at) = match self.call {
            Call::Create { basis, at, .. } | Call::Rename { basis, to: at, .. } => (basis, Some(at)),
            Call::Save(save) => {
                (&save.basis, self.result.ok().flatten().and_then(|ino| self.after.node(ino)?.at.as_ref()))
            }
            _ => return Vec::new(),
        };
        let mut names = Vec::from_iter(basis.map(|basis| basis.seen).zip(at));
        if let Call::Rename { from, mode: RenameMode::Exchange, remover: Some(by), .. } = self.call {
            names.push((by.read, from));
        }
        names.retain(|(_, at)| self.after.holder(at).is_some_and(|it| !it.item.body.is_directory()));
        names
    }

    /// The versions that the caller has taken, without reading them, from the names that it now fills. If it moves a
    /// directory, or deletes from one that another has replaced, the name is any that has got a copy.
    pub fn removed_unseen(&self) -> Vec<(Seen, &Node, Option<&At>)> {
        let earlier = self.past.unseen.iter().filter(|(user, ..)| *user == self.user);
        let removed = earlier.map(|(_, read, file)| (*read, file)).chain(self.removes_unseen());
        let is_directory = |at| self.after.holder(at).is_some_and(|it| it.item.body.is_directory());
        let refill = |(read, file): (Seen, _)| {
            let filled = self.fills().iter().find(|it| it.0 == read).map(|it| it.1);
            let may_be_part = match self.call {
                Call::Unlink(_, by) => by.is_some_and(|by| by.read == read),
                Call::Rename { from, to, .. } => is_directory(from) || is_directory(to),
                _ => false,
            };
            let is_new_copy = |it: &Node| it.item.is_copy && self.before.node(it.item.ino).is_none();
            (filled.is_some() || may_be_part && self.after.nodes().any(is_new_copy))
                .then_some((read, file, filled))
        };
        removed.filter_map(refill).collect()
    }

    /// What users have removed unseen after the call, and may yet replace.
    pub fn still_unseen(&self) -> Vec<(User, Seen, Node)> {
        let mut unseen = self.past.unseen.clone();
        unseen.extend(self.removes_unseen().into_iter().map(|(read, file)| (self.user, read, file.clone())));
        // If other sites' changes are mixed into the call, it may not have found the name as it is now.
        let is_refilled = |read: &Seen| !self.unmasked && self.fills().iter().any(|it| it.0 == *read);
        unseen.retain(|(user, read, _)| *user != self.user || !is_refilled(read));
        unseen
    }

    /// The files that the call may overwrite or remove: the one named, and the caller's own last save.
    pub fn victims(&self) -> impl Iterator<Item = &Node> {
        self.target().1.or_else(|| self.equal_successor()).into_iter().chain(self.own_copy())
    }

    /// If the call unlinks one side of a conflict, a side that it leaves: the original if it can, or else a copy.
    pub fn other_side(&self) -> Option<&Node> {
        let Call::Unlink(at, _) = self.call else { return None };
        let mark = |name: &str| mark_of(&self.before.rules.key(name.as_bytes()));
        let name_of = |node: &Node| Some(node.at.as_ref()?.name.to_string());
        let original = |node: &Node| {
            let name = name_of(node)?;
            let Some((stem, tail)) = name.rsplit_once(" (conflict from ") else { return Some(mark(&name)) };
            let whole = || mark(&format!("{stem}{}", tail.split_once(')').unwrap_or_default().1));
            let shortened = stem.rsplit_once('~').map(|(_, end)| end).filter(|end| end.len() == MARK_DIGITS);
            node.item.is_copy.then(|| shortened.map_or_else(whole, str::to_owned))
        };
        let gone = self.before.holder(at)?;
        let name = original(gone)?;
        let files = self
            .before
            .within(at.dir)
            .map(|(_, node)| node)
            .filter(|it| it.item.ino != gone.item.ino && !it.item.body.is_directory());
        // The original may itself be a copy of another name.
        let has_name = |file: &Node| name_of(file).is_some_and(|it| mark(&it) == name);
        // The log of another version of a database is no alternative. A rival log of the same version is one.
        let database =
            Companion::of_log(&at.name).and_then(|(_, name)| self.before.holder(&At { name, ..*at }));
        let is_foreign_log = |Node { item, .. }: &Node| {
            LogNote::on(&item.body, &item.attrs)
                .is_some_and(|note| !database.is_some_and(|it| note.names(&it.item.body)))
        };
        let is_copy_of_it =
            |file: &Node| original(file).is_some_and(|it| it == name) && !is_foreign_log(file);
        files.filter(|file| has_name(file) || is_copy_of_it(file)).min_by_key(|file| !has_name(file))
    }

    /// For a save through an old handle, the version that had taken its name with the very bytes that it read.
    fn equal_successor(&self) -> Option<&Node> {
        let saved = self.after.node(self.result.ok()??).filter(|_| matches!(self.call, Call::Save(_)))?;
        self.before.holder(saved.at.as_ref()?).filter(|old| self.read().any(|body| *body == old.item.body))
    }

    /// The conflict copy that the caller's own last save had become, if the call has done away with it.
    pub fn own_copy(&self) -> Option<&Node> {
        let basis = self.target().0?;
        let mut gone =
            self.before.nodes().filter(|node| node.item.is_copy && self.after.node(node.item.ino).is_none());
        gone.find(|node| self.past.read.contains(&(basis, node.item.body.clone())))
    }

    /// What the caller had read, and now builds on.
    pub fn read(&self) -> impl Iterator<Item = &Body> {
        let basis = self.target().0;
        self.past.read.iter().filter(move |(seen, _)| Some(*seen) == basis).map(|(_, body)| body)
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
}
