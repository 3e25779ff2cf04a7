//! Compares the state machine with a plain model, on every short sequence of calls by two handles.
//!
//! A version is a number: how many of the writes so far it has. After each call, both must agree on which version is durable, which
//! is finished, and which would have the name if the node crashed there. A pause is a call too: time passes, and nothing else happens.

use std::time::{Duration, Instant};

use hawser_file_state::{
    Action, Event, FileState, HandleId, LAST_CLOSE_WITHIN, SAVE_AFTER, SHARE_AFTER, Write,
};
use hawser_tree::Writing;

const LONGEST: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Edit {
    Empty,
    Append,
    /// Changes the last byte, or adds the first.
    Patch,
}

#[derive(Clone, Copy, Debug)]
enum Call {
    Edit(usize, Edit),
    Close(usize),
    Sync(usize),
    /// The last close and the release, after which the handle is opened again.
    End(usize),
    Abandon(usize),
    Flush,
    Pause(Duration),
}

fn calls() -> Vec<Call> {
    let of = |it| {
        let edits = [Edit::Empty, Edit::Append, Edit::Patch].map(|edit| Call::Edit(it, edit));
        edits.into_iter().chain([Call::Close(it), Call::Sync(it), Call::End(it), Call::Abandon(it)])
    };
    let pauses = [LAST_CLOSE_WITHIN, SAVE_AFTER, SHARE_AFTER].map(Call::Pause);
    of(0).chain(of(1)).chain([Call::Flush]).chain(pauses).collect()
}

/// The machine, and a site that does as it says.
#[derive(Clone)]
struct Node {
    file: FileState,
    now: Instant,
    handles: [HandleId; 2],
    written: usize,
    durable: usize,
    finished: usize,
    shared: usize,
    hold: Option<Writing>,
    is_broken_off: bool,
}

impl Node {
    fn tell(&mut self, event: Event) {
        self.file.handle(self.now, event);
        for _ in 0..5 {
            let Some(action) = self.file.next_action() else { return };
            match action {
                Action::Save { .. } if self.written == self.durable && self.hold.is_none() => {
                    self.file.handle(self.now, Event::Skipped);
                    continue;
                }
                Action::Save { writing, finishes } => {
                    (self.durable, self.hold) = (self.written, (!finishes).then_some(writing))
                }
                Action::Release => assert!(self.hold.take().is_some(), "there is no hold to release"),
                Action::BreakOff => self.is_broken_off = true,
                Action::Share => self.shared = self.durable,
                Action::Discard => panic!("no write has failed"),
            }
            self.finished = if self.hold.is_none() { self.durable } else { self.finished };
            self.file.handle(self.now, Event::Done(action));
        }
        panic!("the actions do not end");
    }

    fn call(&mut self, call: Call, size: u64) {
        let close = |handle| Event::Close { handle, can_map: false, is_empty: size == 0 };
        match call {
            Call::Edit(it, edit) => {
                let write = match edit {
                    Edit::Empty => Write::Truncate(0),
                    Edit::Append => Write::Append(2),
                    Edit::Patch if size == 0 => Write::At(1..2),
                    Edit::Patch => Write::At(size - 1..size),
                };
                self.written += 1;
                self.tell(Event::Write(self.handles[it], write, size));
            }
            Call::Close(it) => self.tell(close(self.handles[it])),
            Call::Sync(it) => self.tell(Event::Sync { handles: vec![self.handles[it]], can_map: false }),
            Call::End(it) | Call::Abandon(it) => {
                let handle = self.handles[it];
                self.tell(if matches!(call, Call::End(_)) { close(handle) } else { Event::Abandon(handle) });
                self.tell(Event::Release(handle));
                self.handles[it].0 += 2;
            }
            Call::Flush => self.tell(Event::Flush),
            Call::Pause(time) => {
                self.now += time;
                if time >= SAVE_AFTER {
                    self.tell(Event::Flush);
                }
                self.tell(Event::Tick { stays_here: false });
            }
        }
    }
}

/// One write that its handle has yet to vouch for.
#[derive(Clone, Copy)]
struct Pending {
    by: usize,
    /// The first version that has it.
    version: usize,
    edit: Edit,
    /// The file had no bytes, nor does this take over the other handle's overwrite.
    was_empty: bool,
    /// Its handle has since appended the first bytes.
    begins_log: bool,
    /// The version in which the other handle has emptied the file. From that on, this write is gone.
    wiped_in: Option<usize>,
}

impl Pending {
    /// Whether a file that has only this write may be half of what its program means.
    fn needs_more(&self) -> bool {
        self.edit != Edit::Append && !self.begins_log
    }
}

/// The rules of the crate's documentation, kept as a list of writes.
#[derive(Clone, Default)]
struct Model {
    size: u64,
    written: usize,
    pending: Vec<Pending>,
    /// The version that each handle has last closed, if nothing else has happened since but other closes and writes.
    just_closed: [Option<usize>; 2],
    /// The latest version with bytes that a program has been told is saved, and how long ago the first such was that is not finished.
    saved: Option<(usize, Duration)>,
}

impl Model {
    fn of(&self, handle: usize) -> impl Iterator<Item = &Pending> {
        self.pending.iter().filter(move |it| it.by == handle && it.wiped_in.is_none())
    }

    fn has_emptied(&self, handle: usize) -> bool {
        self.of(handle).any(|it| it.edit == Edit::Empty)
    }

    fn halves(&self, version: usize) -> impl Iterator<Item = &Pending> {
        let is_in =
            move |it: &Pending| it.version <= version && it.wiped_in.is_none_or(|wiped| wiped > version);
        self.pending.iter().filter(move |it| it.needs_more() && is_in(it))
    }

    fn is_half(&self, version: usize) -> bool {
        self.halves(version).next().is_some()
    }

    fn keeps_records(&self, handle: usize) -> bool {
        !self.has_emptied(handle) && self.of(handle).any(|it| it.edit == Edit::Patch)
    }
}

#[derive(Clone)]
struct Both {
    node: Node,
    model: Model,
    history: Vec<Call>,
}

impl Both {
    fn call(&mut self, call: Call) {
        self.history.push(call);
        let before = self.node.clone();
        self.node.call(call, self.model.size);
        let Self { node, model, history } = self;
        let check = |holds: bool, what: &str| assert!(holds, "{what}: {history:?}");
        let is_whole = |model: &Model| !model.is_half(model.written);

        let mut has_vouched = false;
        match call {
            Call::Edit(by, edit) => {
                let is_cut = |it: &Pending| it.edit != Edit::Append && !it.was_empty;
                let takes_over = edit == Edit::Empty && model.of(1 - by).any(is_cut);
                let (spares_other, was_empty) = (model.has_emptied(1 - by), model.size == 0 && !takes_over);
                for it in
                    model.pending.iter_mut().filter(|it| edit == Edit::Empty && it.by != by && !spares_other)
                {
                    it.wiped_in.get_or_insert(model.written + 1);
                }
                // A handle that has only given an empty file a length, and appends the first bytes, keeps a log.
                let is_log =
                    |it: &Pending| it.by == by && it.wiped_in.is_none() && edit == Edit::Append && was_empty;
                if model.of(by).all(|it| it.was_empty || it.edit == Edit::Append) {
                    model.pending.iter_mut().filter(|it| is_log(it)).for_each(|it| it.begins_log = true);
                }
                model.written += 1;
                model.pending.push(Pending {
                    by,
                    version: model.written,
                    edit,
                    was_empty,
                    begins_log: false,
                    wiped_in: None,
                });
                model.size = match edit {
                    Edit::Empty => 0,
                    Edit::Append => model.size + 2,
                    Edit::Patch => model.size.max(2),
                };
                check(
                    (node.durable, node.finished) == (before.durable, before.finished),
                    "a write has saved",
                );
            }
            Call::Close(by) | Call::Sync(by) | Call::End(by) => {
                let last = model.of(by).map(|it| it.version).max();
                check(last <= Some(node.durable), "a handle's writes are not durable");
                if let Some(last) = last.filter(|_| model.size > 0) {
                    model.saved = Some((last, model.saved.map_or(Duration::ZERO, |(_, age)| age)));
                }
                let has_cut = model.of(by).any(|it| it.edit != Edit::Append && !it.was_empty);
                model.just_closed[by] = last.filter(|_| model.size > 0 || !has_cut).or(model.just_closed[by]);
                has_vouched = !matches!(call, Call::Close(_)) && last.is_some();
                let shares = matches!(call, Call::Sync(_)) && model.of(by).any(Pending::needs_more);
                let is_shared = shares && !model.has_emptied(1 - by);
                model
                    .pending
                    .retain(|it| it.wiped_in.is_some() || !(has_vouched && it.by == by || is_shared));
                check(
                    !matches!(call, Call::Sync(_)) || node.durable == model.written,
                    "a sync has left writes",
                );
            }
            Call::Abandon(by) => {
                let is_half = model.of(by).any(Pending::needs_more);
                check(is_half || !node.is_broken_off, "a handle with no half has broken the file off");
                check(
                    !is_half || node.is_broken_off || model.keeps_records(by),
                    "an abandoned rewrite stands",
                );
                check(model.of(by).all(|it| it.version <= node.durable), "abandoned writes are lost");
                if node.is_broken_off {
                    return check(node.finished == before.finished, "what was broken off is finished");
                }
                model.pending.retain(|it| it.by != by || it.wiped_in.is_some());
            }
            Call::Flush => check(node.durable == model.written, "a flush has left writes"),
            Call::Pause(time) => {
                model.just_closed = [None; 2];
                model.saved.iter_mut().for_each(|(_, age)| *age += time);
                let has_appended = model.of(0).chain(model.of(1)).any(|it| it.edit == Edit::Append);
                has_vouched = time >= SAVE_AFTER && has_appended && is_whole(model);
            }
        }

        check(!model.is_half(node.finished), "half a version is finished");
        let is_due = has_vouched && !model.is_half(node.durable);
        check(!is_due || node.finished == node.durable, "a whole version is held back");
        let goes_on = [0, 1].map(|by| model.of(by).any(|it| it.version > node.finished));
        model.pending.retain(|it| it.version > node.finished || goes_on[it.by] && it.wiped_in.is_none());
        model.saved.take_if(|(version, _)| *version <= node.finished.max(node.shared));

        // The node crashes here.
        if node.hold.is_some_and(|hold| !hold.fate.is_half()) {
            let mut halves = model.halves(node.durable);
            check(
                halves.all(|it| model.just_closed[it.by] >= Some(it.version)),
                "a crash would give a half the name",
            );
        }
        if let Some((_, age)) = model.saved {
            let is_awaited = node.hold.is_some_and(|hold| !hold.is_unasked || hold.includes_save);
            check(is_awaited, "`wait` would not wait for a save");
            check(age < SHARE_AFTER, "a save has stayed at its site");
        }
    }

    /// Returns how many sequences it has tried.
    fn explore(&self, calls: &[Call]) -> usize {
        if self.history.len() == LONGEST || self.node.is_broken_off {
            return 1;
        }
        let after = |call: &Call| {
            let mut next = self.clone();
            next.call(*call);
            next.explore(calls)
        };
        calls.iter().map(after).sum()
    }
}

#[test]
fn every_short_sequence_of_calls_by_two_handles_keeps_the_rules() {
    let node = Node {
        file: FileState::default(),
        now: Instant::now(),
        handles: [HandleId(0), HandleId(1)],
        written: 0,
        durable: 0,
        finished: 0,
        shared: 0,
        hold: None,
        is_broken_off: false,
    };
    let mut tried = 0;
    // The handles are alike, and nothing matters before the first write.
    for (size, edit) in
        [0, 4].into_iter().flat_map(|size| [Edit::Empty, Edit::Append, Edit::Patch].map(|it| (size, it)))
    {
        let mut both =
            Both { node: node.clone(), model: Model { size, ..Model::default() }, history: Vec::new() };
        both.call(Call::Edit(0, edit));
        tried += both.explore(&calls());
    }
    assert!(tried > 5_000_000, "only {tried} sequences were tried");
}
