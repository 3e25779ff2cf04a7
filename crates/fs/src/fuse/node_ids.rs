//! The numbers by which the kernel knows inodes.
//!
//! A node id is the inode number, but a directory may have several, because of two rules of the kernel's:
//!
//! - It keeps each directory under one parent. When a lookup finds it under another, the kernel moves it too if it
//!   can get two locks at once, and otherwise fails the call with `ESTALE`. Inside a `rename` it never can.
//! - It takes the directory that it found at the target of an `rmdir` or `rename` for removed, whatever the site
//!   found there a moment later, and lists it as empty for as long as it keeps it.
//!
//! So an id is given out only in the parent that the kernel surely has it under, and never after a removal. Anywhere
//! else the directory gets another id, and the kernel takes it for a new one.
//!
//! The kernel looks up the names of a `rename` or `rmdir` in the calling thread, with their directories locked.
//! So it acts on the last answers that this thread had for them, whatever other threads have been told since.
//!
//! A process may stand in a directory that has moved, and the kernel answers `..` by itself. So the node has the
//! kernel [move](super::moves) the old id too.
//!
//! An *alias* is an id for a directory's [other spellings](super::detours), and for all directories beneath those. It is never moved,
//! which would take the true name from the id that programs stand in.

use std::collections::HashMap;
use std::time::Instant;

use fuser::INodeNo;
use hawser_tree::Ino;

use crate::recent::Recent;

/// Inode numbers count up from 1 and stay far below this. The bits above tell ids of one inode apart.
const INO_BITS: u32 = 48;

/// The id of the directory in which the node itself [looks inodes up](super::cache).
pub(super) const BY_NUMBER: INodeNo = INodeNo((1 << INO_BITS) - 1);

/// Enough to cover every system call that is between two of its requests.
const REMEMBERED_ANSWERS: usize = 32_768;
pub(super) const REMEMBERED_THREADS: usize = 1024;

/// The kernel may ask twice for each name of a `rename`, and both may be the same.
const LOOKUPS_PER_TRY: usize = 4;

/// What the kernel calls every thread outside the node's process namespace.
pub(super) const HIDDEN_THREAD: u32 = 0;

/// The inode that the kernel means.
pub(crate) fn ino(id: INodeNo) -> Ino {
    Ino(id.0 & ((1 << INO_BITS) - 1))
}

/// A name in a directory, as the kernel knows them.
pub(super) type Place = (INodeNo, Vec<u8>);

/// Where the kernel has each directory.
pub(super) struct Directories {
    /// Those in the kernel's cache, oldest first.
    ids: HashMap<Ino, Vec<Known>>,
    answers: Recent<(u32, Place), Answer>,
    /// The id that each thread has just been given, until a further request shows that the kernel has acted on it.
    /// With it is the time at which the answer was sent, once it has been.
    under_way: Recent<u32, (INodeNo, Option<Instant>)>,
    /// Threads that have been answered `ESTALE`, each with its call's target and how often it has looked that up since.
    refused: Recent<u32, (Place, usize)>,
    /// By the thread of this node's that makes it.
    movers: HashMap<u32, Move>,
}

/// One try to have the kernel move an id.
struct Move {
    id: INodeNo,
    /// What lookups find for it, which is another number if it has merged.
    dir: Ino,
    /// Where the last lookup has found it.
    parent: Option<INodeNo>,
}

struct Known {
    id: INodeNo,
    /// Answers with this id that the kernel has not yet forgotten, and one more while the node is moving it.
    lookups: u64,
    state: State,
    /// The site may have moved it already, and the kernel is about to.
    is_being_renamed: bool,
    /// A hidden thread's call may have moved or removed it. It serves those who have it, but is not given out again.
    is_in_doubt: bool,
    is_alias: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// The kernel has it under this parent, if anywhere.
    Under(INodeNo),
    /// The node is having the kernel move it, and no other lookup gets it.
    Moving { is_overdue: bool },
    /// The kernel takes it for removed, or the node may not look where it has gone. That is for good.
    GivenUp,
}

/// What a thread's lookup found under a name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Answer {
    /// `None` if it was no directory.
    pub id: Option<INodeNo>,
    /// Hidden threads cannot be told apart, so it may have been any of these instead.
    earlier: Vec<INodeNo>,
}

impl Answer {
    pub fn ids(&self) -> impl Iterator<Item = INodeNo> {
        self.id.into_iter().chain(self.earlier.iter().copied())
    }
}

impl Directories {
    pub fn new() -> Self {
        let (answers, under_way) = (Recent::new(REMEMBERED_ANSWERS), Recent::new(REMEMBERED_THREADS));
        Self {
            ids: HashMap::new(),
            answers,
            under_way,
            refused: Recent::new(REMEMBERED_THREADS),
            movers: HashMap::new(),
        }
    }

    /// The id with which to tell `thread` that `dir` is at `place`, and whether it is a new one. [`Self::sent`] must follow.
    pub fn found(&mut self, thread: u32, place: Place, dir: Ino) -> (INodeNo, bool) {
        let is_alias = self.is_alias(place.0);
        self.give_id(thread, place, dir, is_alias)
    }

    /// Like [`Self::found`], for a `place` that is not spelt as `dir` is.
    pub fn found_alias(&mut self, thread: u32, place: Place, dir: Ino) -> INodeNo {
        self.give_id(thread, place, dir, true).0
    }

    pub fn is_alias(&mut self, id: INodeNo) -> bool {
        self.known(id).is_some_and(|known| known.is_alias)
    }

    fn give_id(&mut self, thread: u32, place: Place, dir: Ino, is_alias: bool) -> (INodeNo, bool) {
        let moving = self.movers.get(&thread).filter(|it| it.dir == dir).map(|it| it.id);
        let (ids, state) = (self.ids.entry(moving.map_or(dir, ino)).or_default(), State::Under(place.0));
        let fits = |known: &&Known| known.state == state && known.is_alias == is_alias && !known.is_in_doubt;
        let here = || ids.iter().find(fits).map(|known| known.id);
        let mut all =
            (u64::from(is_alias)..=u64::MAX >> INO_BITS).map(|high| INodeNo(high << INO_BITS | dir.0));
        let unused = || all.find(|id| ids.iter().all(|known| known.id != *id));
        let id = moving.or_else(here).or_else(unused).unwrap_or(INodeNo(dir.0));
        let known = ids.iter_mut().find(|known| known.id == id);
        let is_new = known.is_none();
        match known {
            Some(known) => known.lookups += 1,
            None => ids.push(Known {
                id,
                lookups: 1,
                state,
                is_being_renamed: false,
                is_in_doubt: false,
                is_alias,
            }),
        }
        self.note_answer(thread, place, Some(id));
        (id, is_new)
    }

    /// `thread` is being told that no directory is at `place`.
    pub fn found_none(&mut self, thread: u32, place: Place) {
        self.note_answer(thread, place, None);
    }

    fn note_answer(&mut self, thread: u32, place: Place, id: Option<INodeNo>) {
        let mut is_moving_it = false;
        if let Some(Move { id: moving, parent, .. }) = self.movers.get_mut(&thread) {
            is_moving_it = id == Some(*moving);
            *parent = is_moving_it.then_some(place.0);
        }
        match id.filter(|_| !is_moving_it) {
            Some(id) => self.under_way.insert(thread, (id, None)),
            None => self.under_way.remove(&thread),
        };
        let (state, key) = (State::Under(place.0), (thread, place));
        if self.refused.get(&thread).is_some_and(|(target, _)| *target == key.1)
            && let Some((target, lookups @ ..LOOKUPS_PER_TRY)) = self.refused.remove(&thread)
        {
            self.refused.insert(thread, (target, lookups + 1));
        }
        let last = self.answers.remove(&key).filter(|_| thread == HIDDEN_THREAD).unwrap_or_default();
        let earlier = last.earlier.into_iter().chain(last.id);
        let earlier = earlier.filter(|other| Some(*other) != id && self.state(*other) == Some(state));
        let answer = Answer { id, earlier: earlier.collect() };
        if answer != Answer::default() {
            self.answers.insert(key, answer);
        }
    }

    /// The kernel has been given the answer with `id`, and has woken `thread`.
    pub fn sent(&mut self, thread: u32, id: INodeNo) {
        if self.under_way.get(&thread) == Some(&(id, None)) {
            self.under_way.insert(thread, (id, Some(Instant::now())));
        }
    }

    /// `thread` has gone on from its last lookup.
    pub fn heard_from(&mut self, thread: u32) {
        self.under_way.remove(&thread);
    }

    /// The threads in which the kernel may yet act on an answer with `id`, and when each was sent.
    pub fn under_way(&self, id: INodeNo) -> Vec<(u32, Option<Instant>)> {
        let given = self.under_way.iter().filter(|(_, (given, _))| *given == id);
        given.map(|(thread, (_, at))| (*thread, *at)).collect()
    }

    /// What the kernel acts on in the `rename` or `rmdir` that `thread` has just asked for. [`Self::end_change`] must follow.
    pub fn begin_change(&mut self, thread: u32, place: &Place) -> Answer {
        self.heard_from(thread);
        let answer = self.answers.remove(&(thread, place.clone())).unwrap_or_default();
        answer.id.and_then(|id| self.known(id)).into_iter().for_each(|known| known.is_being_renamed = true);
        answer
    }

    /// The kernel is about to be told how that call went.
    pub fn end_change(&mut self, answer: &Answer, outcome: Outcome) {
        if outcome != Outcome::Unchanged {
            for id in &answer.earlier {
                self.known(*id).into_iter().for_each(|known| known.is_in_doubt = true);
            }
            // The kernel may undo a move that the node has just had it make.
            self.movers.retain(|_, it| Some(it.id) != answer.id);
        }
        let Some(known) = answer.id.and_then(|id| self.known(id)) else { return };
        known.is_being_renamed = false;
        known.state = match (outcome, known.state) {
            (Outcome::Removed, _) => State::GivenUp,
            (Outcome::MovedTo(parent), State::Under(_)) => State::Under(parent),
            (_, state) => state,
        };
    }

    /// The kernel will make the call again, but only once. That need not come as far as a request.
    pub fn note_refusal(&mut self, thread: u32, target: Place) {
        self.refused.insert(thread, (target, 0));
    }

    /// Whatever its target is now: the same path may lead to another directory.
    pub fn is_second_try(&mut self, thread: u32) -> bool {
        self.refused.remove(&thread).is_some()
    }

    /// The directories that the kernel has.
    pub fn all(&self) -> Vec<Ino> {
        self.ids.keys().copied().collect()
    }

    /// The ids of `dir` that are at rest, each with the parent that the kernel has it under.
    pub fn parents(&self, dir: Ino) -> Vec<(INodeNo, INodeNo)> {
        let at_rest = |known: &Known| match known.state {
            State::Under(parent) if !known.is_being_renamed && !known.is_alias => Some((known.id, parent)),
            _ => None,
        };
        self.ids.get(&dir).into_iter().flatten().filter_map(at_rest).collect()
    }

    /// Returns whether `id` was still at rest under `parent`. If so, [`Self::end_move`] must follow.
    pub fn begin_move(&mut self, id: INodeNo, parent: INodeNo) -> bool {
        let is_at_rest = self.parents(ino(id)).contains(&(id, parent));
        if let Some(known) = self.known(id).filter(|_| is_at_rest) {
            known.state = State::Moving { is_overdue: false };
            known.lookups += 1;
        }
        is_at_rest
    }

    /// False once the kernel has forgotten or removed it.
    pub fn is_to_be_moved(&mut self, id: INodeNo) -> bool {
        self.known(id).is_some_and(|known| matches!(known.state, State::Moving { .. }) && known.lookups > 1)
    }

    pub fn note_overdue(&mut self, id: INodeNo) {
        if let Some(Known { state: State::Moving { is_overdue }, .. }) = self.known(id) {
            *is_overdue = true;
        }
    }

    /// From now on, `thread` finds `dir` under this id.
    pub fn add_mover(&mut self, thread: u32, id: INodeNo, dir: Ino) {
        self.movers.insert(thread, Move { id, dir, parent: None });
    }

    /// Returns whether the id is at rest again, as it is if the thread's call `succeeded` and ended at it.
    pub fn remove_mover(&mut self, thread: u32, succeeded: bool) -> bool {
        let Some(Move { id, parent: Some(parent), .. }) = self.movers.remove(&thread) else { return false };
        let known = self.known(id).filter(|known| succeeded && matches!(known.state, State::Moving { .. }));
        known.map(|known| known.state = State::Under(parent)).is_some()
    }

    pub fn end_move(&mut self, id: INodeNo, is_at_rest: bool) {
        if !is_at_rest {
            self.give_up(id);
        }
        self.forget(id, 1);
    }

    /// Whether whoever stands in it would find it empty, or go astray at `..`.
    pub fn is_stale(&self, id: INodeNo) -> bool {
        matches!(self.state(id), Some(State::GivenUp | State::Moving { is_overdue: true }))
    }

    pub fn forget(&mut self, id: INodeNo, lookups: u64) {
        let Some(known) = self.known(id) else { return };
        known.lookups = known.lookups.saturating_sub(lookups);
        if known.lookups == 0 {
            let mut others = self.ids.remove(&ino(id)).unwrap_or_default();
            others.retain(|known| known.id != id);
            self.ids.extend((!others.is_empty()).then_some((ino(id), others)));
        }
    }

    fn give_up(&mut self, id: INodeNo) {
        self.known(id).into_iter().for_each(|known| known.state = State::GivenUp);
    }

    fn state(&self, id: INodeNo) -> Option<State> {
        self.ids.get(&ino(id))?.iter().find(|known| known.id == id).map(|known| known.state)
    }

    fn known(&mut self, id: INodeNo) -> Option<&mut Known> {
        self.ids.get_mut(&ino(id))?.iter_mut().find(|known| known.id == id)
    }
}

/// What the kernel does to what it found under a name, once a `rename` or `rmdir` has been answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Unchanged,
    MovedTo(INodeNo),
    Removed,
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIR: Ino = Ino(9);
    const FIRST: INodeNo = INodeNo(9);

    fn place(parent: u64, name: &str) -> Place {
        (INodeNo(parent), name.into())
    }

    fn change(directories: &mut Directories, thread: u32, place: Place, outcome: Outcome) {
        let answer = directories.begin_change(thread, &place);
        directories.end_change(&answer, outcome);
    }

    #[test]
    fn the_id_changes_only_when_the_kernel_has_the_directory_under_another_parent_or_as_removed() {
        let mut directories = Directories::new();
        assert_eq!(directories.found(1, place(1, "a"), DIR), (FIRST, true));
        assert_eq!(directories.found(1, place(1, "b"), DIR), (FIRST, false));
        change(&mut directories, 1, place(1, "b"), Outcome::MovedTo(INodeNo(2)));
        assert_eq!(directories.found(1, place(2, "c"), DIR).0, FIRST);

        let second = directories.found(1, place(4, "d"), DIR).0;
        assert!(second != FIRST && ino(second) == DIR);
        change(&mut directories, 1, place(4, "d"), Outcome::Unchanged);
        assert_eq!(directories.found(1, place(4, "d"), DIR).0, second);
        change(&mut directories, 1, place(4, "d"), Outcome::Removed);
        let third = directories.found(1, place(4, "d"), DIR).0;
        assert!(third != FIRST && third != second);

        for (id, lookups) in [(third, 1), (FIRST, 3), (second, 1)] {
            directories.forget(id, lookups);
        }
        assert_eq!(directories.ids[&DIR].len(), 1);
        directories.forget(second, 1);
        assert!(directories.ids.is_empty());
    }

    #[test]
    fn a_removal_takes_what_its_own_thread_found_whatever_others_have_been_told() {
        for (caller, other) in [(1, 2), (HIDDEN_THREAD, HIDDEN_THREAD)] {
            let mut directories = Directories::new();
            directories.found(caller, place(1, "a"), DIR);
            directories.found_none(other, place(1, "a"));
            directories.found(other, place(1, "b"), DIR);
            change(&mut directories, caller, place(1, "a"), Outcome::Removed);
            assert_ne!(directories.found(other, place(1, "b"), DIR).0, FIRST);
        }
    }

    #[test]
    fn an_id_that_is_being_moved_goes_to_nobody_else_and_comes_back_only_if_nothing_came_between() {
        for between in [Outcome::Unchanged, Outcome::MovedTo(INodeNo(3)), Outcome::Removed] {
            let mut directories = Directories::new();
            directories.found(1, place(1, "a"), DIR);
            assert!(directories.begin_move(FIRST, INodeNo(1)));
            assert_eq!(directories.under_way(FIRST).len(), 1);
            assert_ne!(directories.found(2, place(1, "a"), DIR).0, FIRST);
            directories.add_mover(7, FIRST, DIR);
            assert_eq!(directories.found(7, place(2, "b"), DIR).0, FIRST);
            change(&mut directories, 1, place(1, "a"), between);
            assert!(directories.under_way(FIRST).is_empty());
            let is_back = between == Outcome::Unchanged;
            assert_eq!(directories.remove_mover(7, true), is_back);
            assert_eq!(directories.found(2, place(2, "b"), DIR).0 == FIRST, is_back);
        }
    }

    #[test]
    fn a_second_try_may_have_another_target_and_is_over_after_more_lookups_than_one_try_makes() {
        for (parent, lookups, is_second) in [(1, 4, true), (2, 9, true), (1, 5, false)] {
            let mut directories = Directories::new();
            directories.note_refusal(1, place(1, "a"));
            (0..lookups).for_each(|_| directories.found_none(1, place(parent, "a")));
            assert_eq!([directories.is_second_try(1), directories.is_second_try(1)], [is_second, false]);
        }
    }

    #[test]
    fn a_move_whose_last_lookup_found_something_else_has_not_happened() {
        let mut directories = Directories::new();
        directories.found(1, place(1, "a"), DIR);
        directories.begin_move(FIRST, INodeNo(1));
        directories.add_mover(7, FIRST, DIR);
        directories.found(7, place(2, "b"), DIR);
        directories.found(7, place(2, "b"), Ino(10));
        assert!(!directories.remove_mover(7, true) && directories.is_to_be_moved(FIRST));
    }
}
