//! A user who only makes new files, so that the loss of one says nothing about any other.

use std::process::Command;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::content::Content;
use super::session::Session;
use crate::history::{Op, Outcome, Pattern};
use crate::layout::notes;

/// Saves a note, and looks at some site's. Returns the mean pause after it, in ms.
pub fn step(session: &mut Session) -> u64 {
    // A large one is named at other sites well before its bytes are there.
    let len = if session.rng.random_ratio(1, 25) { 400_000 } else { 2000 };
    let content = Content::fresh(&mut session.rng, len);
    let path = format!("{}/{}-{}.dwg", notes(session.site()), session.now(), session.post.node);
    session.save(&path, None, &content, Pattern::Create);

    for site in session.fleet.clone().0 {
        let directory = notes(&site.name);
        let mut names = session.list(&directory);
        names.sort();
        if let Some(name) = names[names.len().saturating_sub(3)..].choose(&mut session.rng) {
            session.load(&format!("{directory}/{name}"), false);
        }
    }
    250
}

/// Asks which files have never left this site, and then which are in the archive that would rescue them.
pub fn list_unsent(session: &mut Session) {
    let post = session.post.clone();
    let lines =
        |listed: &[u8]| Outcome::Names(String::from_utf8_lossy(listed).lines().map(String::from).collect());
    session.call(Op::Unsent, |_| Ok(lines(&post.hawser(&["site", "unsent"])?)));
    session.call(Op::Unsent, |_| {
        let disk = tempfile::tempdir()?;
        let archive = disk.path().join("rescued.tar");
        post.hawser(&["site", "rescue", &archive.to_string_lossy()])?;
        Ok(lines(&Command::new("tar").arg("-tf").arg(archive).output()?.stdout))
    });
}
