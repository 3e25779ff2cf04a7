//! A user who brings back old versions of a document, and the document itself after deleting it.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Deserialize;

use super::content::{Content, recognise};
use super::session::Session;
use crate::history::{Op, Outcome, Pattern, Seen};
use crate::layout::archive;

/// Changes that follow each other sooner may count as one in the history.
const APART: Duration = Duration::from_millis(2500);

/// The answer of `hawser history --json`.
#[derive(Deserialize)]
pub struct Past {
    pub versions: Vec<OldVersion>,
}

#[derive(Deserialize)]
pub struct OldVersion {
    pub id: String,
    state: String,
    /// Whether this site has its bytes. Asking for others would wait for the link.
    pub here: bool,
}

/// Returns the mean pause after it, in ms.
pub fn step(session: &mut Session) -> u64 {
    let path = archive(&session.post.node);
    let Some(loaded) = session.load(&path, false) else { return 500 };
    sleep(APART);
    match (loaded.version(), session.rng.random_range(0..4)) {
        (Some(version), 0) => {
            if session.change(Op::Delete(path.clone()), |path| fs::remove_file(path)) {
                sleep(APART);
                let args = ["restore", &session.post.full(&path)];
                session.ask(Op::Restore(path, version), &args, |()| Outcome::Done);
            }
        }
        (Some(_), 1) => restore_a_version(session, path),
        _ => {
            let content = Content::fresh(&mut session.rng, 3000);
            session.save(&path, Some(loaded), &content, Pattern::Replace);
        }
    }
    50
}

fn restore_a_version(session: &mut Session, path: String) {
    let (post, mut id) = (session.post.clone(), String::new());
    let full = post.full(&path);
    let recalled = session.call(Op::Recall(path.clone()), |_| {
        let mut versions = post.answer::<Past>(&["history", &full, "--json"])?.versions;
        versions.retain(|version| version.here && version.state == "old");
        let Some(version) = versions.choose(&mut rand::rng()) else { return Ok(Outcome::Done) };
        id.clone_from(&version.id);
        Ok(Outcome::Saw(recognise(&post.hawser(&["history", &full, "--cat", &id])?)))
    });
    if let Outcome::Saw(Seen::Whole(version)) = recalled {
        session.ask(Op::Restore(path, version), &["restore", &full, "--version", &id], |()| Outcome::Done);
    }
}
