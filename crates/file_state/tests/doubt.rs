//! A handle whose writes are in doubt, beside another's, through every short sequence of what could finish them.

use std::time::Instant;

use hawser_file_state::{Action, Event, FileState, HandleId, Write};

const OWN: HandleId = HandleId(1);
const OTHER: HandleId = HandleId(2);
const LONGEST: usize = 4;

/// Returns whether the site is told, at any point, that the file is whole or may be.
fn is_called_whole(file: &mut FileState, event: Event) -> bool {
    let (now, mut is_whole) = (Instant::now(), false);
    file.handle(now, event);
    while let Some(action) = file.next_action() {
        is_whole |= match action {
            Action::Save { writing, finishes } => finishes || !writing.fate.is_half(),
            _ => action == Action::Release,
        };
        file.handle(now, Event::Done(action));
    }
    is_whole
}

fn lengthened_in_doubt(mut file: FileState) -> FileState {
    for event in [Event::Doubt(OWN, true), Event::Write(OWN, Write::Grow(14), 12)] {
        assert!(!is_called_whole(&mut file, event));
    }
    file
}

fn explore(file: &FileState, history: &mut Vec<Event>) {
    let events = [
        Event::Close { handle: OWN, can_map: false, is_empty: false },
        Event::Unlock(OWN),
        Event::Sync { handles: vec![OWN, OTHER], can_map: false },
        Event::FinishAll,
        Event::Flush,
        Event::Abandon(OWN),
        Event::Release(OWN),
    ];
    for event in events {
        let mut next = file.clone();
        history.push(event.clone());
        assert!(!is_called_whole(&mut next, event), "{history:?}");
        if next.has_written(OWN) && history.len() < LONGEST {
            explore(&next, history);
        }
        history.pop();
    }
}

#[test]
fn nothing_finishes_writes_that_are_in_doubt() {
    explore(&lengthened_in_doubt(FileState::default()), &mut Vec::new());
    let mut written = FileState::default();
    assert!(!is_called_whole(&mut written, Event::Write(OTHER, Write::At(4..6), 12)));
    explore(&lengthened_in_doubt(written), &mut Vec::new());
}

#[test]
fn a_doubt_takes_no_later_save_along() {
    for write in [Write::At(4..6), Write::Append(2)] {
        for end in [Event::Abandon(OWN), Event::Release(OWN)] {
            let mut file = lengthened_in_doubt(FileState::default());
            is_called_whole(&mut file, Event::Write(OTHER, write.clone(), 14));
            is_called_whole(&mut file, Event::Sync { handles: vec![OTHER], can_map: false });
            file.handle(Instant::now(), end);
            while let Some(action) = file.next_action() {
                assert_ne!(action, Action::BreakOff);
                file.handle(Instant::now(), Event::Done(action));
            }
            assert!(!file.is_held());
        }
    }
}

#[test]
fn they_can_be_finished_once_the_doubt_has_ended() {
    let mut file = lengthened_in_doubt(FileState::default());
    assert!(!is_called_whole(&mut file, Event::Doubt(OWN, false)));
    assert!(is_called_whole(&mut file, Event::Sync { handles: vec![OWN], can_map: false }));
}
