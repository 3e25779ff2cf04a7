//! Works out a [`Route`].
//!
//! Invariant: a route is worked out from the tree as it is, so what an earlier restore has done needs no step. Say that `f` was
//! deleted and then restored. The old `f` is wanted, and the new one was made too late and is to go. It has the name, so it
//! stands in for the old one instead, and nothing differs.
//!
//! A directory's step comes before those of all that is to be in it, so no move puts a directory inside itself.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use hawser_model::{Attrs, Barriers, Body, Name, ObjectId, Place, Seen, Time};
use hawser_tree::{Companion, Imported, Ino, Item, MAX_DEPTH, Reader, View, attributed_name};

use super::databases::Databases;
use super::{Excuse, Folder, InUse, Put, Removal, Route};
use crate::rewind::{Line, Rewind, Rewound, State, Whereabouts};

/// A line as it is to be.
struct Wanted {
    line: Line,
    state: State,
    path: Vec<Name>,
    shown: Option<Item>,
}

struct Planner<'a> {
    rewind: &'a Rewind<'a>,
    view: &'a View<'a>,
    reader: Reader<'a>,
    route: Route,
    dirs: HashMap<ObjectId, Option<Whereabouts>>,
    /// What stands for each directory that has had its turn. `None` if it was left out.
    folders: HashMap<ObjectId, Option<Folder>>,
    /// The names that have been given out, and to what.
    taken: HashMap<(Folder, Vec<u8>), (Body, Attrs, Folder)>,
    /// The names of that time whose holders are left out. A lesser claim does not get them, so that a later run can.
    reserved: HashMap<(ObjectId, Vec<u8>), Vec<Line>>,
    /// The attributes and the parent that those directories are to have.
    placed: HashMap<Folder, (Attrs, Option<Folder>)>,
    /// What is to be moved, and so frees its name.
    leaving: HashSet<Ino>,
    /// What is to be removed, unless it can stand in for something.
    surplus: BTreeMap<Ino, Item>,
    databases: Databases<'a>,
    /// If the path is a database: its logs of that time.
    logs: Vec<Line>,
    /// The directories above what others have changed, which stays.
    above_kept: HashSet<ObjectId>,
    /// The directories above what has been made or saved since, by anybody.
    above_new: HashSet<ObjectId>,
    has_hidden: bool,
}

impl<'a> Rewind<'a> {
    /// The steps that make the path what it was. If nothing was there, it stands for the path that its present holder had.
    pub fn route_in_place(&'a self, reader: Reader<'a>, in_use: InUse) -> Route {
        let mut planner = Planner::new(self, reader);
        let top = planner.tops().pop();
        planner.logs = top
            .iter()
            .flat_map(|top| planner.databases.logs_of(&top.state))
            .map(|(_, line, _)| line)
            .collect();
        let top = top.map_or_else(|| self.changes.path.clone(), |top| top.path);
        let mut wanted =
            Vec::from_iter(self.lines.keys().filter_map(|line| planner.difference(*line, &top, in_use)));
        let gone: HashSet<Line> = wanted.iter().filter(|it| !it.state.exists).map(|it| it.line).collect();
        for Wanted { state, shown, .. } in &wanted {
            let Some(item) = shown else { continue };
            if state.exists {
                planner.leaving.extend((item.place != state.place).then_some(item.ino));
            } else if self.lines_of(item).iter().all(|line| line.is_some_and(|it| gone.contains(&it))) {
                planner.surplus.insert(item.ino, item.clone());
            }
        }
        wanted.extend(planner.heirs(&wanted, &top));
        wanted.retain(|it| it.state.exists);
        wanted.sort_by(|a, b| a.path.cmp(&b.path).then_with(|| self.rank(a.line).cmp(&self.rank(b.line))));
        let (directories, mut files) =
            wanted.into_iter().partition(|it| it.state.version.body.is_directory());
        planner.put_all(directories);
        planner.pass_over_equals(&mut files);
        planner.put_all(files);
        for (id, folder) in
            planner.folders.clone().into_iter().filter(|(id, _)| self.shown((*id, 0)).is_none())
        {
            let remake =
                folder.zip(planner.whereabouts(id)).map(|(folder, it)| (id, folder, it.path.clone()));
            planner.route.remakes.extend(remake);
        }
        planner.finish()
    }

    /// The steps that make a copy of what the path was, at `to`, which is in `dir`. `None` if it was nothing.
    pub fn route_to_copy(&'a self, reader: Reader<'a>, dir: Ino, to: &[Name]) -> Option<Route> {
        let mut planner = Planner::new(self, reader);
        let mut moved_in = HashMap::<ObjectId, Vec<Line>>::new();
        for (line, rewound) in self.lines.iter().filter(|(line, _)| line.0 != ObjectId::ROOT) {
            moved_in.entry(rewound.state.place.parent).or_default().push(*line);
        }
        let (occupied, mut pending, mut tops) =
            (self.above(|_, it| it.state.exists), Vec::new(), planner.tops());
        tops.sort_by_cached_key(|top| Reverse(self.rank(top.line)));
        for mut top in tops {
            let logs = planner.databases.logs_of(&top.state);
            (top.state.place.name, top.path) = (to.last()?.clone(), to.to_vec());
            for (kind, line, mut state) in logs {
                let Some(place) = kind.place_beside(&top.state.place) else {
                    planner.route.left_out.push((to.to_vec(), Excuse::NoNameForLog));
                    return Some(planner.finish());
                };
                let path = [&to[..to.len() - 1], std::slice::from_ref(&place.name)].concat();
                state.place = place;
                pending.push((Wanted { line, state, path, shown: None }, Folder::Shown(dir)));
            }
            pending.push((top, Folder::Shown(dir)));
        }
        pending.first()?;
        while let Some((wanted, folder)) = pending.pop() {
            let ((id, _), path) = (wanted.line, wanted.path.clone());
            planner.put(wanted, folder);
            let Some(&Some(folder)) = planner.folders.get(&id) else { continue };
            if !planner.whereabouts(id).is_some_and(|it| it.is_listable) {
                planner.route.left_out.push((path, Excuse::Denied));
                continue;
            }
            let mut inner = self.unchanged_in(id);
            inner.extend(moved_in.remove(&id).unwrap_or_default());
            inner.sort_by_cached_key(|line| Reverse(self.rank(*line)));
            for (line, state) in inner.into_iter().filter_map(|line| Some((line, self.state(line)?))) {
                // A directory that has been removed is shown while anything is in it.
                if state.exists || !self.lines.contains_key(&line) || occupied.contains(&line.0) {
                    let path = [&path[..], std::slice::from_ref(&state.place.name)].concat();
                    pending.push((Wanted { line, state, path, shown: None }, folder));
                }
            }
        }
        Some(planner.finish())
    }

    /// Of the lines that want one name, the least gets it, as in the tree.
    fn rank(&self, line: Line) -> impl Ord + use<> {
        let claim = self
            .branch(line)
            .map(|it| (!it.head.body.is_directory(), Reverse(it.head.claim), it.arrival.rank()));
        (self.shown(line).is_some_and(|it| it.is_copy), line.1, claim)
    }

    /// The directories above some of the lines that changes have named.
    fn above(&self, counts: impl Fn(Line, &Rewound) -> bool) -> HashSet<ObjectId> {
        let mut dirs = HashSet::new();
        for (_, rewound) in self.lines.iter().filter(|(line, it)| counts(**line, it)) {
            let mut next = Some(rewound.state.place.parent);
            while let Some(dir) = next.filter(|dir| dirs.insert(*dir)) {
                next = self.state((dir, 0)).map(|it| it.place.parent);
            }
        }
        dirs
    }

    /// Whether a line now holds what it did not then.
    fn is_new(&self, line: Line, then: &Rewound) -> bool {
        let now = self.branch(line).filter(|it| it.removal().is_none());
        now.is_some_and(|now| {
            then.has_moved_on || !then.state.exists || now.head.body != then.state.version.body
        })
    }

    /// Whether later work that no step can undo is shown at or beneath `top`: the log lacks it, or its file cannot be changed now.
    fn has_work_in_hand(&self, top: &Item, in_use: InUse) -> bool {
        let mut pending = vec![top.clone()];
        while let Some(item) = pending.pop() {
            if item.body.is_directory() {
                pending.extend(self.view.list_all(item.ino).filter_map(|it| self.view.stat(it.ino).ok()));
                continue;
            }
            let stays = |line: Option<Line>| {
                let Some((line, now)) = line.and_then(|it| Some((it, self.branch(it)?))) else { return true };
                let is_settled = item.body == now.head.body;
                let is_draft = !is_settled && self.view.branch_of(item.seen).is_none();
                let is_later = self.lines.get(&line).is_some_and(|then| {
                    self.is_new(line, then)
                        || item.ino != top.ino && then.state.place.parent != now.place.parent
                });
                is_draft || is_later && (!is_settled && !now.is_missing() || (in_use.is_busy)(&item))
            };
            if in_use.unsaved.contains(&item.ino) || self.lines_of(&item).into_iter().any(stays) {
                return true;
            }
        }
        false
    }

    /// The lines that are shown in a directory, and that no change has named.
    fn unchanged_in(&self, dir: ObjectId) -> Vec<Line> {
        let Some(shown) = self.shown((dir, 0)) else { return Vec::new() };
        let items = self.view.list_all(shown.ino).filter_map(|it| self.view.stat(it.ino).ok());
        let lines = items.flat_map(|item| self.lines_of(&item)).flatten();
        let is_in_dir = |line: &Line| self.branch(*line).is_some_and(|it| it.place.parent == dir);
        lines.filter(|line| !self.lines.contains_key(line) && is_in_dir(line)).collect()
    }
}

impl<'a> Planner<'a> {
    fn new(rewind: &'a Rewind<'a>, reader: Reader<'a>) -> Self {
        let (route, dirs, folders, taken, placed, leaving, surplus) = Default::default();
        Self {
            rewind,
            view: rewind.view,
            reader,
            route,
            dirs,
            folders,
            taken,
            reserved: HashMap::new(),
            placed,
            leaving,
            surplus,
            databases: Databases::new(rewind),
            logs: Vec::new(),
            above_kept: rewind.above(|_, it| it.has_moved_on && it.state.exists),
            above_new: rewind.above(|line, it| rewind.is_new(line, it)),
            has_hidden: false,
        }
    }

    fn whereabouts(&mut self, dir: ObjectId) -> Option<&Whereabouts> {
        self.dirs.entry(dir).or_insert_with(|| self.rewind.whereabouts(dir, self.reader)).as_ref()
    }

    /// Its path among the rewound directories, and whether the reader may know that.
    fn path(&mut self, id: ObjectId, state: &State) -> Option<(Vec<Name>, bool)> {
        let rewind = self.rewind;
        Some(rewind.path_in(self.whereabouts(state.place.parent)?, id, &state.place))
    }

    /// What was at the path, or else what is there now, as it was.
    fn tops(&mut self) -> Vec<Wanted> {
        let rewind = self.rewind;
        let branches = |id: &ObjectId| rewind.view.object(*id).map_or(0, |it| it.branches.len());
        let holders =
            rewind.changes.holders.iter().flat_map(|id| (0..branches(id)).rev().map(|at| (*id, at)));
        let as_it_was = |line: Line| {
            let state = rewind.state(line).filter(|it| it.exists)?;
            let (path, _) = self.path(line.0, &state).filter(|(_, is_known)| *is_known)?;
            Some(Wanted { line, state, path, shown: None })
        };
        let mut tops = Vec::from_iter(holders.filter_map(as_it_was));
        let asked = &rewind.changes.path;
        let was_there = |it: &Wanted| it.path.len() == asked.len() && rewind.starts_with(&it.path, asked);
        if tops.iter().any(was_there) {
            tops.retain(was_there);
        } else {
            let present = rewind.shown_at_path().map(|item| rewind.lines_of(&item)).unwrap_or_default();
            tops.retain(|it| present.contains(&Some(it.line)));
        }
        tops
    }

    /// What a line is to be, if putting back `top` has to do with it.
    fn difference(&mut self, line: Line, top: &[Name], in_use: InUse) -> Option<Wanted> {
        let (rewind, rewound) = (self.rewind, &self.rewind.lines[&line]);
        let branch = rewind.branch(line)?;
        let (now, mut state) = (State::of(&branch), rewound.state.clone());
        let stays_at =
            self.path(line.0, &now).filter(|(path, _)| now.exists && rewind.starts_with(path, top));
        let Some((path, is_known)) = self.path(line.0, &state) else {
            let path = self.view.path(rewind.shown(line)?.ino).filter(|_| state.place != now.place)?;
            return rewind.starts_with(&path, top).then(|| self.leave_out(top.to_vec(), Excuse::Cycle))?;
        };
        let was_inside = rewind.starts_with(&path, top) || !now.exists && self.logs.contains(&line);
        if !was_inside {
            // It has come in from outside, and only goes back.
            stays_at.filter(|_| state.place != now.place)?;
            state = State { place: state.place, ..now.clone() };
        }
        let is_overtaken = rewound.overtaken.as_ref().is_some_and(|body| *body != now.version.body);
        let doubts = [
            (is_overtaken, Excuse::Overtaken),
            (rewound.has_forgotten_version, Excuse::Forgotten),
            (rewound.has_unknown_attrs, Excuse::UnknownAttributes),
        ];
        let doubt = doubts.into_iter().find(|(holds, _)| *holds && was_inside && state.exists);
        if doubt.is_none() && (state == now || !state.exists && !now.exists) {
            return None;
        }
        let shown = rewind.shown(line);
        if !is_known || shown.as_ref().is_some_and(|item| !self.may_know(item)) {
            self.has_hidden = true;
            return None;
        }
        let takes_work_along = if was_inside {
            rewound.has_moved_on || self.above_kept.contains(&line.0)
        } else {
            rewind.is_new(line, rewound) || self.above_new.contains(&line.0)
        };
        if now.exists
            && self.opens_up(now.place.parent, state.place.parent)
            && (takes_work_along || shown.as_ref().is_some_and(|it| rewind.has_work_in_hand(it, in_use)))
        {
            self.reserve(line, &state);
            return self.leave_out(path, Excuse::Exposed);
        }
        let is_settled = shown.as_ref().map_or(!now.exists, |it| it.body == now.version.body);
        if !is_settled && !branch.is_missing() {
            self.reserve(line, &state);
            return self.leave_out(path, Excuse::Unsettled);
        }
        self.route.left_out.extend(doubt.map(|(_, excuse)| (path.clone(), excuse)));
        Some(Wanted { line, state, path, shown })
    }

    /// The conflict copies that need no step of their own, but may get the name that something in `wanted` leaves.
    fn heirs(&mut self, wanted: &[Wanted], top: &[Name]) -> Vec<Wanted> {
        let (rewind, view) = (self.rewind, self.view);
        let mut known: HashSet<Line> = wanted.iter().map(|it| it.line).collect();
        let leavers = wanted.iter().flat_map(|it| &it.shown).filter(|it| self.frees_its_name(it.ino));
        let copies =
            leavers.flat_map(|it| view.locate(it.ino)).flat_map(|at| view.copies_of(at.dir, &at.name));
        let copies = Vec::from_iter(copies.flatten());
        let as_wanted = |(name, item): (Name, Item)| {
            let line = rewind.lines_of(&item).into_iter().flatten().find(|it| known.insert(*it))?;
            let state = State::of(&rewind.branch(line)?);
            let (path, is_known) = self.path(line.0, &state)?;
            let is_unchanged = rewind.state(line)? == state && item.body == state.version.body;
            let is_heir =
                is_known && is_unchanged && name != state.place.name && rewind.starts_with(&path, top);
            is_heir.then_some(Wanted { line, state, path, shown: Some(item) })
        };
        copies.into_iter().filter_map(as_wanted).collect()
    }

    fn reserve(&mut self, line: Line, State { exists, place, .. }: &State) {
        if *exists {
            self.reserved.entry(self.key(place.parent, &place.name)).or_default().push(line);
        }
    }

    /// Whether `line` was a conflict copy of something that is left out.
    fn is_outranked(&self, line: Line, place: &Place) -> bool {
        let mut rivals = self.reserved.get(&self.key(place.parent, &place.name)).into_iter().flatten();
        rivals.any(|rival| self.rewind.rank(*rival) < self.rewind.rank(line))
    }

    fn frees_its_name(&self, ino: Ino) -> bool {
        self.leaving.contains(&ino) || self.surplus.contains_key(&ino)
    }

    /// Whether a name has not been given out, and whatever has it now is to leave it.
    fn is_to_be_had(&self, folder: Folder, name: &Name) -> bool {
        let stays = |dir| self.view.lookup(dir, name).is_ok_and(|there| !self.frees_its_name(there.ino));
        !self.taken.contains_key(&self.key(folder, name))
            && !matches!(folder, Folder::Shown(dir) if stays(dir))
    }

    /// Whether a move between these directories takes away something that keeps people out now.
    fn opens_up(&self, from: ObjectId, to: ObjectId) -> bool {
        let present = Rewind::new(self.view, self.rewind.changes);
        from != to && !present.barriers_needed(from).is_subset(&present.barriers(to))
    }

    /// Whether the reader may be told where something is now.
    fn may_know(&self, item: &Item) -> bool {
        let present = Rewind::new(self.view, self.rewind.changes);
        let is_known = |dir| present.path_in(&dir, item.seen.object, &item.place).1;
        self.reader.uid == 0 || present.whereabouts(item.place.parent, self.reader).is_some_and(is_known)
    }

    /// Whether the reader may have the bytes of a version, or the names in a directory.
    fn may_have(&self, Wanted { line, state, .. }: &Wanted) -> bool {
        let newest = self.rewind.branch(*line).map_or(state.version.id, |it| it.head.id);
        let (reader, seen) = (self.reader, Seen { object: line.0, version: newest });
        let could_read = reader.uid == state.attrs.uid || state.attrs.grants(reader.uid, reader.groups, 0o4);
        let is_readable = |it: hawser_tree::PastVersion| it.version.id == state.version.id && it.is_readable;
        reader.uid == 0
            || could_read
                && (state.version.body.is_directory() || self.view.versions(seen, reader).any(is_readable))
    }

    /// What stands for a directory. One that has been deleted outside the path comes back for the sake of what was in it.
    fn folder(&mut self, dir: ObjectId) -> Option<Folder> {
        let (mut deleted, mut above) = (Vec::new(), dir);
        while !self.folders.contains_key(&above) {
            if let Some(item) = self.rewind.shown((above, 0)) {
                self.surplus.remove(&item.ino);
                self.folders.insert(above, Some(Folder::Shown(item.ino)));
            } else {
                let (state, path) = (self.rewind.state((above, 0))?, self.whereabouts(above)?.path.clone());
                let line = (std::mem::replace(&mut above, state.place.parent), 0);
                deleted.push(Wanted { line, state, path, shown: None });
            }
        }
        for wanted in deleted.into_iter().rev() {
            let parent = self.folders[&wanted.state.place.parent]?;
            self.put(wanted, parent);
        }
        self.folders[&dir]
    }

    /// Takes out the files whose place already has one just like them, whichever file the log takes that for. It takes a
    /// rename that is followed by a new file under the old name for a save.
    fn pass_over_equals(&mut self, files: &mut Vec<Wanted>) {
        let (mut staying, mut spare) = (HashSet::new(), Vec::new());
        files.retain(|Wanted { state: State { place, version, attrs, .. }, shown, .. }| {
            let Some(Folder::Shown(dir)) = self.folder(place.parent) else { return true };
            let is_equal = |it: &Item| {
                (&it.place.name, &it.body, it.mtime, &it.attrs)
                    == (&place.name, &version.body, version.mtime, attrs)
            };
            let Some(there) = self.view.lookup(dir, &place.name).ok().filter(is_equal) else { return true };
            staying.insert(there.ino);
            spare.extend(shown.clone());
            false
        });
        self.surplus.extend(spare.into_iter().map(|item| (item.ino, item)));
        self.surplus.retain(|ino, _| !staying.contains(ino));
        self.leaving.retain(|ino| !staying.contains(ino) && !self.surplus.contains_key(ino));
        for file in files {
            file.shown.take_if(|item| staying.contains(&item.ino));
        }
    }

    fn put_all(&mut self, all: Vec<Wanted>) {
        for wanted in all {
            if let Some(folder) = self.folder(wanted.state.place.parent) {
                self.put(wanted, folder);
            }
        }
    }

    fn put(&mut self, wanted: Wanted, folder: Folder) {
        let (id, is_directory) = (wanted.line.0, wanted.state.version.body.is_directory());
        let result = self.add_step(wanted, folder);
        if is_directory {
            self.folders.insert(id, result);
        }
    }

    /// Adds a step, unless nothing differs. Returns what stands for the thing then.
    fn add_step(&mut self, wanted: Wanted, folder: Folder) -> Option<Folder> {
        let State { place, version, attrs, .. } = &wanted.state;
        let (name, item) = match self.name_for(&wanted, folder) {
            Seat::Free(name, stand_in) => {
                (name, wanted.shown.clone().or_else(|| self.surplus.remove(&stand_in?)))
            }
            Seat::Shared(twin) => return Some(twin),
        };
        let has_bytes = item.as_ref().is_some_and(|it| it.body == version.body);
        if !has_bytes && !self.may_have(&wanted) {
            self.reserve(wanted.line, &wanted.state);
            return self.leave_out(wanted.path, Excuse::Denied);
        }
        let own = item.as_ref().map_or(Folder::Made(self.route.puts.len()), |it| Folder::Shown(it.ino));
        self.taken.insert(self.key(folder, &name), (version.body.clone(), attrs.clone(), own));

        let is_at_home = |it: &Item| {
            self.view.locate(it.ino).is_none_or(|at| (Folder::Shown(at.dir), &at.name) == (folder, &name))
        };
        let moves = item.as_ref().is_some_and(|it| !is_at_home(it));
        let (lay_behind, standing, mut attrs) =
            (self.lay_behind(&wanted), self.standing(folder), attrs.clone());
        // What lay behind a closed directory comes back for its owner alone, unless the like will be above it.
        if !has_bytes && !lay_behind.is_subset(&standing) {
            attrs.mode &= !0o077;
        }
        let is_narrowed = attrs != wanted.state.attrs;
        if version.body.is_directory() {
            if let Some(item) = &item {
                attrs = attrs.without_membership();
                // It may be shown under another member of its group, and that is no change of owner to undo.
                let now = wanted.shown.as_ref().and_then(|_| self.view.object(wanted.line.0));
                if now.is_some_and(|now| now.trunk().attrs.uid == attrs.uid) {
                    attrs.uid = item.attrs.uid;
                }
            }
            self.placed.insert(own, (attrs.clone(), (own != folder).then_some(folder)));
        }
        let mtime = self.date(&wanted, item.as_ref());
        if !moves && has_bytes && item.as_ref().is_some_and(|it| (&it.attrs, it.mtime) == (&attrs, mtime)) {
            return Some(own);
        }
        let mut database = None;
        if (moves || !has_bytes) && matches!(version.body, Body::File(_)) && Companion::of(&name).is_some() {
            match self.databases.beside(wanted.line) {
                Ok(body) => database = body,
                Err(excuse) => return self.leave_out(wanted.path, excuse),
            }
        }
        let is_beside = name != place.name && (moves || item.is_none());
        let mut path = wanted.path.clone();
        path.last_mut().into_iter().for_each(|last| *last = name.clone());
        let now = item.map(|item| (item.clone(), self.view.path(item.ino).unwrap_or_default()));
        let thing = Imported { name, body: version.body.clone(), mtime, attrs };
        let relies_on = &lay_behind & &standing;
        self.route.puts.push(Put {
            now,
            folder,
            thing,
            path,
            moves,
            is_beside,
            is_narrowed,
            relies_on,
            database,
        });
        Some(own)
    }

    /// What will keep people out of `folder`, if all steps so far are taken.
    fn standing(&self, folder: Folder) -> Barriers {
        let mut next = Some(folder);
        let above = std::iter::from_fn(|| {
            let (attrs, parent) = self.placed.get(&next?).cloned().or_else(|| {
                let Folder::Shown(dir) = next? else { return None };
                Some((self.view.stat(dir).ok()?.attrs, self.view.locate(dir).map(|at| Folder::Shown(at.dir))))
            })?;
            next = parent;
            Some(attrs)
        });
        above.take(MAX_DEPTH).filter_map(|it| it.barrier()).collect()
    }

    /// What protected something. A symbolic link has no mode that could take their place.
    fn lay_behind(&self, Wanted { line, state, .. }: &Wanted) -> Barriers {
        if matches!(state.version.body, Body::Symlink(_)) {
            return Barriers::new();
        }
        let mut barriers = &self.rewind.barriers_needed(state.place.parent) | &state.version.confined_to;
        // Then its bytes are of a later time, when it may have been in a closed directory.
        if self.rewind.lines.get(line).is_some_and(|it| it.has_forgotten_version) {
            let own = state.attrs.file_barrier();
            barriers.extend(state.version.concealed_by.iter().copied().filter(|it| Some(*it) != own));
        }
        barriers
    }

    /// The log knows a directory's date only where somebody has set it.
    fn date(&self, Wanted { line, state, .. }: &Wanted, item: Option<&Item>) -> Time {
        let logged = state.version.mtime;
        if !state.version.body.is_directory()
            || self.rewind.branch(*line).is_some_and(|it| it.head.mtime != logged)
        {
            return logged;
        }
        let was_then = |mtime: &Time| mtime.parts().0 <= self.rewind.changes.since.parts().0;
        let of_original = || self.rewind.shown(*line).map(|it| it.mtime).filter(was_then);
        item.map(|it| it.mtime).or_else(of_original).unwrap_or(logged)
    }

    /// Its own name if that can be had, and otherwise one like a conflict copy's.
    fn name_for(&self, Wanted { line, state, shown, .. }: &Wanted, folder: Folder) -> Seat {
        let State { place, version, attrs, .. } = state;
        let pinned_from = self.rewind.branch(*line).and_then(|it| it.pinned_from);
        let is_in_place = |it: &&Item| {
            it.place == *place || it.place.parent == place.parent && pinned_from.as_ref() == Some(&place.name)
        };
        let is_outranked = self.is_outranked(*line, place);
        // A conflict copy stays one, unless the name can be had.
        let is_heir = |it: &Item| {
            let has_got_it = |taken: &(_, _, Folder)| taken.2 == Folder::Shown(it.ino);
            self.view.locate(it.ino).is_some_and(|at| at.name != place.name)
                && it.is_copy
                && !is_outranked
                && (self.is_to_be_had(folder, &place.name)
                    || self.taken.get(&self.key(folder, &place.name)).is_some_and(has_got_it))
        };
        if let Some(item) = shown.as_ref().filter(is_in_place).filter(|it| !is_heir(it)) {
            let name = self.view.locate(item.ino).map_or_else(|| place.name.clone(), |at| at.name);
            // What two sites have both made is shown as one, and needs one step.
            let own = Folder::Shown(item.ino);
            let is_done = self.taken.get(&self.key(folder, &name)).is_some_and(|(body, other, taker)| {
                let is_alike = other == attrs || other.uid != attrs.uid && other.admits_the_same(attrs);
                (body, *taker) == (&version.body, own) && is_alike
            });
            return if is_done { Seat::Shared(own) } else { Seat::Free(name, None) };
        }
        let is_twin = |body: &Body, other: &Attrs| *body == version.body && other.admits_the_same(attrs);
        let view = self.view;
        let beside = (0..).map(|later| {
            let site = view.member(version.by.site).map(|it| it.name.to_string()).unwrap_or_default();
            attributed_name(
                &place.name,
                &site,
                Time::from_parts(version.by.seconds.clamp(0, 1 << 35) + later, 0),
            )
        });
        for name in (!is_outranked).then(|| place.name.clone()).into_iter().chain(beside) {
            match self.taken.get(&self.key(folder, &name)) {
                Some((body, other, own)) if shown.is_none() && is_twin(body, other) => {
                    return Seat::Shared(*own);
                }
                Some((.., own)) if shown.as_ref().is_some_and(|it| Folder::Shown(it.ino) == *own) => {
                    return Seat::Shared(*own);
                }
                Some(_) => continue,
                None => {}
            }
            let Folder::Shown(dir) = folder else { return Seat::Free(name, None) };
            let Ok(there) = view.lookup(dir, &name) else { return Seat::Free(name, None) };
            let is_surplus = self.surplus.contains_key(&there.ino);
            if self.leaving.contains(&there.ino) {
                return Seat::Free(name, None);
            } else if shown.is_none() && is_surplus && there.body.kind() == version.body.kind() {
                return Seat::Free(name, Some(there.ino));
            } else if is_surplus {
                return Seat::Free(name, None);
            } else if shown.is_none() && there.body == version.body && self.is_remake(&there.attrs, attrs) {
                return Seat::Shared(Folder::Shown(there.ino));
            }
        }
        unreachable!("a directory has only so many names")
    }

    /// Whether something that had `old` could have been given `new` by an earlier restore.
    fn is_remake(&self, new: &Attrs, old: &Attrs) -> bool {
        let is_no_wider = new.mode & 0o077 & !old.mode == 0
            && (new.gid == old.gid || new.mode & 0o070 <= (old.mode & 0o7) << 3);
        new.same_access(old) || new.uid == self.reader.uid && new.acl().is_none() && is_no_wider
    }

    fn key<D>(&self, folder: D, name: &Name) -> (D, Vec<u8>) {
        (folder, self.view.genesis().names.key(name.as_bytes()).into_owned())
    }

    fn leave_out<T>(&mut self, path: Vec<Name>, excuse: Excuse) -> Option<T> {
        self.route.left_out.push((path, excuse));
        None
    }

    fn finish(mut self) -> Route {
        self.route
            .left_out
            .extend(self.has_hidden.then(|| (self.rewind.changes.path.clone(), Excuse::Hidden)));
        let removals = self
            .surplus
            .into_values()
            .filter_map(|item| Some(Removal { path: self.view.path(item.ino)?, item }));
        let mut removals = Vec::from_iter(removals);
        removals.sort_by(|a, b| b.path.cmp(&a.path));
        // A directory stays for the sake of whatever stays in it.
        let moved = self.route.puts.iter().filter(|it| it.moves).flat_map(|it| &it.now);
        let mut gone: HashSet<Ino> = moved.map(|(item, _)| item.ino).collect();
        removals.retain(|Removal { item, .. }| {
            self.view.list_all(item.ino).all(|it| gone.contains(&it.ino)) && gone.insert(item.ino)
        });
        Route { removals, ..self.route }
    }
}

/// Where something can go.
enum Seat {
    /// Under this name, where there may be something to stand in for it.
    Free(Name, Option<Ino>),
    /// Something equal has or gets the name, and stands for both.
    Shared(Folder),
}
