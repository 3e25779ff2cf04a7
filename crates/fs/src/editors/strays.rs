//! The mount's part in copying [edits that have strayed](hawser_tree::View::strays). It asks for the copies, and tells
//! the site that a rename is the first half of a save, in case the second half never comes.
//!
//! A program has read `hull.dwg`, has written `hull.tmp`, and now moves `hull.dwg` aside. Another site's edit that follows
//! that move gets a conflict copy under the old name, even if the program or its node dies before `hull.tmp` is in place.

use std::time::Duration;

use hawser_model::Kind;
use hawser_replica::Command;
use hawser_rules::{ends_like_a_backup, is_backup_of};
use hawser_site::Site;
use hawser_tree::{At, Companion, Witness, is_lock_name};

use crate::FileSystem;
use crate::editors::{Address, Editor};

const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(crate) async fn copy_strayed_edits(site: Site) {
    site.ready().await;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        site.copy_strays().await;
    }
}

impl FileSystem {
    /// Call it before `editor` renames the file at `from`, which it knows as `name`.
    pub(crate) async fn announce_successor(&self, editor: Editor, [from, to]: [&At; 2], name: Address) {
        // No edit follows a file to a backup's name.
        if let Some(file) = self.item_at(from).filter(|_| !is_backup_of(&from.name, &to.name))
            && file.body.kind() == Kind::File
            && self.successor(editor, name).is_some_and(|at| at != *from && is_temporary(&at, from))
        {
            let witness = Witness::making_way(editor.uid(), file.seen);
            // If the site refuses this, it refuses the call too.
            drop(self.0.site.execute(Command::HoldUnseen(from.clone(), vec![witness])).await);
        }
    }

    /// Where the file is that `editor` made last, if it knows `name` and has yet to put that file in place.
    fn successor(&self, editor: Editor, name: Address) -> Option<At> {
        let editors = self.0.editors.lock();
        let file = *editors.last_made.get(&editor.process)?;
        let is_waiting = editors.is_maker(editor.process, file) && editors.sighting(editor, name).is_some();
        drop(editors);
        is_waiting.then(|| self.0.site.view().tree().locate(file))?
    }
}

/// Whether programs keep the next version of `document` in such a place: named after it, or beside it as a temporary file.
fn is_temporary(file: &At, document: &At) -> bool {
    let (name, is_beside) = (&file.name, file.dir == document.dir);
    let [text, document] =
        [name, &document.name].map(|it| String::from_utf8_lossy(it.as_bytes()).to_lowercase());
    let is_derived = text.trim_start_matches('.').starts_with(&format!("{document}."));
    let stem = |name: &str| name.split('.').find(|part| !part.is_empty()).map(str::to_owned);
    let is_namesake = text.contains(&document) || stem(&text) == stem(&document);
    let is_scratch = text.contains("tmp") || text.ends_with(".new");
    (is_derived || is_namesake && ends_like_a_backup(name) || is_scratch && (is_namesake || is_beside))
        && !is_lock_name(name)
        && Companion::of(name).is_none()
}
