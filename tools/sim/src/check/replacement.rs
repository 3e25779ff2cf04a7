//! A save by replacement makes a new version of the same file, and any other rename moves the file that it names.

use std::collections::HashMap;

use hawser_model::{ObjectId, Seen};
use hawser_tree::{At, Call, Ino, Item, RenameMode, View};

use super::called::Called;
use super::{Checked, Promise::SameFile, ensure};
use crate::history::User;
use crate::shown::{Node, Tree};

/// How long a file stays new after it is closed.
const NEW_MS: u64 = 2_000;

/// How long a name waits for a node that has stalled.
const STALL_MS: u64 = 5_000;

const STICKY: u16 = 0o1000;

/// The name that the last call at a site took from a file which other sites know by that name.
#[derive(Clone, Default)]
pub struct Vacated(Option<Vacancy>);

#[derive(Clone)]
struct Vacancy {
    by: User,
    at: At,
    ino: Ino,
    object: ObjectId,
    owner: u32,
    /// If it is the first step of a save on a node that has stalled, how long ago that was.
    stalled_ms: Option<u64>,
}

/// The files that were created at a site, and have had no other name.
#[derive(Clone, Default)]
pub struct Created(HashMap<Ino, Age>);

#[derive(Clone)]
struct Age {
    by: User,
    since_saved_ms: u64,
    /// `None` while it may be open.
    since_closed_ms: Option<u64>,
}

impl Created {
    pub fn pass(&mut self, elapsed_ms: u64) {
        for age in self.0.values_mut() {
            age.since_saved_ms += elapsed_ms;
            age.since_closed_ms = age.since_closed_ms.map(|ms| ms + elapsed_ms);
        }
    }

    /// Whether a call that has yet to be checked is a rename that may be the last step of a save.
    pub fn may_end_save(&self, called: &Called) -> bool {
        let Call::Rename { from, to, .. } = called.call else { return false };
        called.before.holder(from).is_some_and(|source| self.0.contains_key(&source.item.ino))
            || called.before.holder(to).is_some()
            || called.predecessors().next().is_some()
    }

    /// Checks a call that succeeded. Returns whether what it puts under a name is surely a new file.
    pub fn check(
        &mut self,
        user: User,
        called: &Called,
        is_open: impl Fn(Ino) -> bool,
        view: &View,
    ) -> Checked<bool> {
        let is_new = match called.call {
            Call::Create { .. } => {
                let age = Age { by: user, since_saved_ms: 0, since_closed_ms: None };
                self.0.extend(called.result.ok().flatten().map(|ino| (ino, age)));
                true
            }
            Call::Save(save) => {
                // A file that the log had dropped is created again, under another number.
                let is_made = |ino: &Ino| {
                    let is_first = |it: &Node| it.item.seen.object.0 == it.item.seen.version;
                    *ino != save.ino
                        && called.before.node(*ino).is_none()
                        && called.after.node(*ino).is_some_and(is_first)
                };
                let age = Age { by: user, since_saved_ms: 0, since_closed_ms: None };
                self.0.extend(called.result.ok().flatten().filter(is_made).map(|ino| (ino, age)));
                let age = self.0.get_mut(&save.ino);
                age.into_iter().for_each(|age| (age.since_saved_ms, age.since_closed_ms) = (0, None));
                false
            }
            Call::Rename { from, to, mode, basis, just_closed, .. } => {
                let (source, target) = (called.before.holder(from), called.before.holder(to));
                let source = source.expect("the call succeeded");
                if target.is_some_and(|target| target.item.ino == source.item.ino) {
                    return Ok(false);
                }
                let swapped = target.filter(|_| *mode == RenameMode::Exchange);
                let ages = [Some(source), swapped].map(|node| self.0.remove(&node?.item.ino));
                let ages = ages.map(|age| age.filter(|age| age.by == user));
                let is_old = |age: &Age| !just_closed && age.since_closed_ms.is_some_and(|ms| ms >= NEW_MS);
                // A merged file has several makers, and a copy is a version of the file that it is a copy of.
                let is_plain = |node: &Node| node.members.len() == 1 && !node.item.is_copy;
                let is_plain = is_plain(source) && swapped.is_none_or(is_plain);
                // What a stale editor has just deleted, or renamed to a backup's name, is a target too.
                let is_backup =
                    |node: &Node| [".bak", ".tmp", "~"].iter().any(|end| node.path.ends_with(end));
                let is_going = |left: &&Node| {
                    let now = called.before.node(left.item.ino);
                    let may_be_unseen =
                        basis.is_some_and(|basis| !is_own_successor(view, called, &left.item, basis.seen));
                    target.is_none() && ages[0].is_some() && now.is_none_or(is_backup) && may_be_unseen
                };
                let mut targets = target.into_iter().chain(called.predecessors().filter(is_going));
                let has_seen_target = basis.is_none_or(|basis| targets.all(|it| it.item.seen == basis.seen));
                if is_plain && has_seen_target && ages.iter().flatten().all(is_old) && !called.unmasked {
                    for moved in [Some(source), swapped].into_iter().flatten() {
                        let now = called.after.node(moved.item.ino).map(|node| &node.members);
                        let is_same =
                            now.is_some_and(|now| now.iter().any(|it| it.object == moved.item.seen.object));
                        ensure!(is_same, SameFile, "{:?} makes {} another file", called.call, moved.path);
                    }
                }
                is_plain && ages[0].as_ref().is_some_and(|age| *just_closed || age.since_saved_ms < NEW_MS)
            }
            _ => false,
        };
        let closed = self.0.iter_mut().filter(|(ino, age)| age.since_closed_ms.is_none() && !is_open(**ino));
        closed.for_each(|(_, age)| age.since_closed_ms = Some(0));
        Ok(is_new)
    }
}

/// Whether this site has saved `item` in its present life, and not on another side of a conflict than `basis`,
/// nor on top of a newer version from another site.
fn is_own_successor(view: &View, called: &Called, item: &Item, basis: Seen) -> bool {
    item.seen.version.origin == view.origin()
        && item.author == view.site()
        && descends(view, item.seen, basis)
        && !called.has_missed_foreign_save(view)
}

fn descends(view: &View, seen: Seen, basis: Seen) -> bool {
    let Some(object) = view.object(basis.object).filter(|_| seen.object == basis.object) else {
        return false;
    };
    let both = view.find(&object, seen).zip(view.find(&object, basis));
    both.is_some_and(|(later, read)| object.descends(later.position(), read.position()))
}

impl Called<'_> {
    /// Whether this site has shown another's save on top of the version that the caller works from.
    pub fn has_missed_foreign_save(&self, view: &View) -> bool {
        let Some(basis) = self.target().0 else { return false };
        let mut foreign = self.past.read.iter().filter(|(seen, _)| seen.version.origin.site != self.site);
        // Another site's new file may also have had the name since.
        let (arrival, name) = (|seen| self.past.arrivals.get(seen), self.target().1.map(|it| &it.at));
        let took_name = |seen| {
            arrival(seen).zip(arrival(&basis)).is_some_and(|(it, read)| it.0 > read.0 && Some(&it.1) == name)
        };
        // Or a colleague may have saved on top of another site's file, and then moved that over the name.
        let was_moved_in = |seen: Seen| {
            seen.object != basis.object
                && self.past.arrivals.get(&seen).is_some_and(|it| Some(&it.1) != name)
                && self.target().1.is_some_and(|there| descends(view, there.item.seen, seen))
        };
        foreign.any(|(seen, _)| {
            *seen != basis && (descends(view, *seen, basis) || took_name(seen) || was_moved_in(*seen))
        })
    }
}

impl Vacated {
    /// A draft has been sealed, so no name is sure to be still waiting.
    pub fn expire(&mut self) {
        self.0 = None;
    }

    /// Time has passed. Returns whether that would have ended the wait, but for a stall.
    pub fn pass(&mut self, elapsed_ms: u64, is_stalled: impl Fn(User) -> bool, view: &View) -> Checked<bool> {
        let Some(mut left) = self.0.take().filter(|left| is_stalled(left.by)) else { return Ok(false) };
        let Some(ms) = left.stalled_ms.map(|ms| ms + elapsed_ms).filter(|ms| *ms < STALL_MS) else {
            return Ok(false);
        };
        let waits = view.drafts().iter().any(|draft| draft.objects.contains(&left.object));
        ensure!(waits, SameFile, "{} does not wait for a node that has stalled", left.at.name);
        left.stalled_ms = Some(ms);
        self.0 = Some(left);
        Ok(ms >= NEW_MS)
    }

    /// No other site's file comes between the steps. A conflict name is derived, so it can come anywhere.
    pub fn check_still_vacant(&self, before: &Tree, tree: &Tree) -> Checked {
        // A file that has not moved can be there, if its directory has merged with the name's.
        let has_come =
            |node: &&Node| before.node(node.item.ino).is_none_or(|was| was.item.place != node.item.place);
        let holder = self.0.as_ref().and_then(|left| tree.holder(&left.at)).filter(has_come);
        let intruder = holder.filter(|node| !node.item.body.is_directory() && !node.item.is_copy);
        intruder.map_or(Ok(()), |node| {
            Err(SameFile.broken(format!("{} was refilled by another site", node.path)))
        })
    }

    /// Checks a call that succeeded, and left the site as `view` shows it. A name that it vacates `must_wait` for a stalled node.
    pub fn check(
        &mut self,
        (user, must_wait): (User, bool),
        called: &Called,
        is_new: bool,
        view: &View,
    ) -> Checked {
        let (left, filled) = match called.call {
            Call::Create { at, basis: None, .. } => (None, Some(at)),
            Call::Rename { from, to, mode: RenameMode::Replace, basis, .. } => {
                (Some(from), (is_new && basis.is_none()).then_some(to))
            }
            Call::Unlink(at, _) => (Some(at), None),
            _ => (None, None),
        };
        let file = |at: &At| {
            called.before.holder(at).map(|node| &node.item).filter(|item| !item.body.is_directory())
        };
        let vacated = self.0.take().filter(|left| left.by == user && Some(&left.at) == filled);
        let original = filled.and_then(file).map(|item| (item.ino, item.seen.object, item.attrs.uid));
        let original = original.or(vacated.map(|left| (left.ino, left.object, left.owner)));
        let saved = called.result.ok().flatten().and_then(|ino| called.after.node(ino));
        if let (Some((ino, object, owner)), Some(saved)) =
            (original, saved.filter(|node| !node.item.body.is_directory()))
        {
            let members = view.members_of(saved.item.ino).unwrap_or_default();
            let same = ino == saved.item.ino || members.iter().any(|(seen, _)| seen.object == object);
            // In a sticky directory, a file that replaces another user's is a new file.
            let is_sticky = |at: &At| view.stat(at.dir).is_ok_and(|dir| dir.attrs.mode & STICKY != 0);
            let changes_hands = filled.is_some_and(is_sticky) && owner != saved.item.attrs.uid;
            ensure!(
                same != changes_hands || called.unmasked,
                SameFile,
                "{:?} makes {} {} file",
                called.call,
                saved.path,
                if same { "another user's" } else { "a new" }
            );
        }
        let logged_there = |(at, item): &(&At, &Item)| {
            view.object(item.seen.object).is_some_and(|object| {
                object
                    .branches
                    .iter()
                    .any(|line| line.place.name == at.name && line.place.parent == item.place.parent)
            })
        };
        // A file that goes back to a name which it has left only undoes that rename.
        let goes_back =
            saved.is_some_and(|saved| called.predecessors().any(|left| left.item.ino == saved.item.ino));
        let left = left.filter(|at| called.after.holder(at).is_none() && !goes_back);
        let known = left.and_then(|at| Some((at, file(at)?))).filter(logged_there);
        // A draft whose calls cancel out can be sealed without an entry.
        let waits = |object| view.drafts().iter().any(|draft| draft.timed && draft.objects.contains(&object));
        // The name of a locked database's companion waits for nothing once that has been removed.
        let is_exempt =
            |item: &Item| matches!(called.call, Call::Unlink(..)) && view.is_companion_in_use(&item.place);
        let known = known.filter(|(_, item)| waits(item.seen.object) && !is_exempt(item));
        let stalled_ms = must_wait.then_some(0);
        self.0 = known.map(|(at, item)| Vacancy {
            by: user,
            at: at.clone(),
            ino: item.ino,
            object: item.seen.object,
            owner: item.attrs.uid,
            stalled_ms,
        });
        Ok(())
    }
}
