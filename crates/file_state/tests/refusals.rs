//! Plays every short sequence of overwrites by three handles, some of whose writes are refused, against a plain model of the bytes.
//!
//! A rewrite that lacks a refused write never gets the name, whoever else has emptied the file. One that lacks none does.

use std::time::Instant;

use hawser_file_state::{Action, Event, FileState, HandleId, Write};

const LONGEST: usize = 8;
const ENOSPC: i32 = 28;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Call {
    Empty,
    /// Writes the handle's next byte.
    Write,
    /// Tries to.
    Refused,
    /// Closes a duplicate, as a shell does.
    Close,
    /// The last close, and the release.
    End,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Version {
    /// Who has written each byte. `None` is a hole.
    bytes: Vec<Option<usize>>,
    /// Who has emptied the file last.
    emptier: Option<usize>,
}

#[derive(Clone, Copy, Default)]
struct Program {
    has_begun: bool,
    /// It has ended, or its writes were thrown away.
    is_over: bool,
    offset: usize,
    /// Its last write was refused.
    lacks_write: bool,
}

#[derive(Clone, Default)]
struct World {
    file: FileState,
    programs: [Program; 3],
    staged: Version,
    durable: Version,
    finished: Version,
    is_held: bool,
    /// A write was refused while the file was empty, and none has been accepted since.
    is_empty_in_vain: bool,
    /// A program has ended with the file empty, and with no refusal to explain that.
    is_emptied_on_purpose: bool,
    history: Vec<(usize, Call)>,
}

impl World {
    fn tell(&mut self, now: Instant, event: Event) {
        self.file.handle(now, event);
        while let Some(action) = self.file.next_action() {
            match action {
                Action::Save { finishes, .. } => {
                    (self.durable, self.is_held) = (self.staged.clone(), !finishes)
                }
                Action::Release => self.is_held = false,
                Action::Discard | Action::BreakOff => {
                    if action == Action::BreakOff {
                        (self.durable, self.is_held) = (self.finished.clone(), false);
                    }
                    self.staged = self.durable.clone();
                    self.is_empty_in_vain &= self.is_held;
                    for (by, program) in self.programs.iter_mut().enumerate() {
                        program.is_over |= self.file.has_written(HandleId(by as u64));
                    }
                }
                Action::Share => panic!("no time has passed"),
            }
            if !self.is_held && self.finished != self.durable {
                self.finished = self.durable.clone();
                let is_short = self.finished.emptier.is_some_and(|by| self.programs[by].lacks_write);
                assert!(!is_short, "a rewrite that lacks a write has the name: {:?}", self.history);
                let is_lost = self.is_empty_in_vain && self.finished.bytes.is_empty();
                assert!(!is_lost, "refused saves have emptied the file: {:?}", self.history);
            }
            self.file.handle(now, Event::Done(action));
        }
    }

    fn call(&mut self, now: Instant, by: usize, call: Call) {
        self.history.push((by, call));
        let (handle, size, offset) = (HandleId(by as u64), self.staged.bytes.len(), self.programs[by].offset);
        let next_byte = Write::At(offset as u64..offset as u64 + 1);
        match call {
            Call::Empty => {
                self.programs[by] = Program { has_begun: true, ..Program::default() };
                self.staged = Version { bytes: Vec::new(), emptier: Some(by) };
                self.tell(now, Event::Write(handle, Write::Truncate(0), size as u64));
            }
            Call::Write => {
                self.staged.bytes.resize(size.max(offset + 1), None);
                self.staged.bytes[offset] = Some(by);
                self.programs[by] = Program { offset: offset + 1, lacks_write: false, ..self.programs[by] };
                self.is_empty_in_vain = false;
                self.tell(now, Event::Write(handle, next_byte, size as u64));
            }
            Call::Refused => {
                self.programs[by].lacks_write = true;
                self.is_empty_in_vain |= size == 0 && !self.is_emptied_on_purpose;
                self.tell(now, Event::Refuse(handle, next_byte, ENOSPC));
            }
            Call::Close | Call::End => {
                match self.file.refusal(handle, false) {
                    Some(_) => self.tell(now, Event::CloseFailed(handle)),
                    None => self.tell(now, Event::Close { handle, can_map: false, is_empty: size == 0 }),
                }
                if call == Call::End {
                    self.programs[by].is_over = true;
                    self.is_emptied_on_purpose |= size == 0 && !self.is_empty_in_vain;
                    self.tell(now, Event::Release(handle));
                }
            }
        }
    }

    /// Returns how many sequences it has tried. They end with the first version that is finished.
    fn explore(&self, now: Instant) -> usize {
        if self.history.len() == LONGEST || self.finished.emptier.is_some() {
            return 1;
        }
        let mut tried = 0;
        for (by, program) in self.programs.iter().enumerate().filter(|(_, it)| !it.is_over) {
            let all = [Call::Empty, Call::Write, Call::Refused, Call::Close, Call::End];
            for call in if program.has_begun { &all[..] } else { &all[..1] } {
                let mut next = self.clone();
                next.call(now, by, *call);
                tried += next.explore(now);
            }
            // The handles are alike.
            if !program.has_begun {
                break;
            }
        }
        tried
    }
}

fn committed_file() -> World {
    let old = Version { bytes: vec![None; 4], emptier: None };
    World { staged: old.clone(), durable: old.clone(), finished: old, ..World::default() }
}

#[test]
fn no_order_of_refused_overwrites_gives_one_the_name() {
    let tried = committed_file().explore(Instant::now());
    assert!(tried > 100_000, "only {tried} sequences were tried");
}

#[test]
fn a_second_try_that_fits_gets_the_name_whenever_the_first_is_closed() {
    for has_written_part in [false, true] {
        for first_ends_at in 1..=3 {
            let mut calls = vec![(0, Call::Empty)];
            calls.extend(has_written_part.then_some((0, Call::Write)));
            calls.push((0, Call::Refused));
            let mut second = vec![(1, Call::Empty), (1, Call::Write), (1, Call::End)];
            second.insert(first_ends_at, (0, Call::End));
            let (mut world, now) = (committed_file(), Instant::now());
            calls.into_iter().chain(second).for_each(|(by, call)| world.call(now, by, call));
            assert_eq!(world.finished.bytes, [Some(1)], "{:?}", world.history);
        }
    }
}

#[test]
fn a_log_whose_writer_is_refused_can_be_emptied_again_and_again() {
    let (mut world, now) = (committed_file(), Instant::now());
    [Call::Empty, Call::Write].into_iter().for_each(|call| world.call(now, 0, call));
    for by in [1, 2] {
        [(0, Call::Refused), (by, Call::Empty), (by, Call::End)]
            .into_iter()
            .for_each(|(by, call)| world.call(now, by, call));
    }
    assert!(!world.programs[0].is_over, "the log's writer has been broken off");
}

#[test]
fn a_second_try_that_is_refused_and_cuts_the_file_leaves_the_last_save() {
    use Call::*;
    let (mut world, now) = (committed_file(), Instant::now());
    let calls =
        [(0, Empty), (0, Write), (0, Refused), (1, Empty), (0, End), (1, Refused), (1, Empty), (1, End)];
    calls.into_iter().for_each(|(by, call)| world.call(now, by, call));
    assert_eq!(world.finished, committed_file().finished);
}
