//! Shares the fanotify groups that Linux allows one user among all of that user's labs.
//!
//! Each node's gate takes one, and a node without one can send old bytes. So a lab waits until there is a place for each of its nodes.
//! A place is a locked file, which is free again however the lab ends. The stories' runner takes places in the same way.

use std::fs::{self, File};
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread::{scope, sleep};
use std::time::Duration;

use crate::error::{Doing, Result};

/// Linux allows 128. The rest is for nodes that run outside a lab.
const PLACES: usize = 108;

/// Waits for a place for each node, or for all places if there are more nodes than that. They are held until the files are closed.
pub fn take(nodes: usize) -> Result<Vec<File>> {
    let (taking, taken) = channel::<()>();
    scope(|scope| {
        // Whoever times the lab's start reads these lines, to leave the wait out.
        scope.spawn(move || {
            if taken.recv_timeout(Duration::from_secs(1)) == Err(RecvTimeoutError::Timeout) {
                eprintln!("waiting for other labs to make room for {nodes} node(s)");
                let _ = taken.recv();
                eprintln!("the wait for room is over");
            }
        });
        let places = take_in(Path::new("/run/hawser-lab"), nodes.min(PLACES));
        drop(taking);
        places
    })
}

fn take_in(dir: &Path, wanted: usize) -> Result<Vec<File>> {
    fs::create_dir_all(dir).doing(format_args!("make {}", dir.display()))?;
    let open = |name: String| File::create(dir.join(name)).doing(format_args!("write in {}", dir.display()));
    // One lab at a time collects, or two could each hold half of what they need.
    let turn = open("turn".into())?;
    turn.lock().doing("wait for other labs")?;
    let mut places = Vec::new();
    for number in (0..PLACES).cycle() {
        if places.len() == wanted {
            break;
        }
        places.extend(Some(open(number.to_string())?).filter(|place| place.try_lock().is_ok()));
        if number == PLACES - 1 {
            sleep(Duration::from_millis(100));
        }
    }
    Ok(places)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lab_waits_until_another_has_made_room() {
        let dir = tempfile::tempdir().unwrap();
        let first = take_in(dir.path(), PLACES - 2).unwrap();
        scope(|scope| {
            let second = scope.spawn(|| take_in(dir.path(), 3).unwrap().len());
            sleep(Duration::from_millis(300));
            assert!(!second.is_finished());
            drop(first);
            assert_eq!(second.join().unwrap(), 3);
        });
    }
}
