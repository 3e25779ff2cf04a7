//! Programs that have another process, such as `rm` or `mv`, take a step of their save.
//!
//! That process has read nothing. So a removal counts for the processes that started it, or failing those for any of its user's on
//! any node, if they have read another version. A file that is renamed into place is the save of the process that made it.

use std::pin::Pin;

use hawser_model::Seen;
use hawser_replica::Command;
use hawser_tree::{At, Basis, Companion, Ino, Remover, Witness, is_lock_name};
use serde::{Deserialize, Serialize};

use crate::FileSystem;
use crate::callers::process::lineage;
use crate::editors::{Address, Editor, guess};

/// The most processes for which one removed version is held.
const MOST_WITNESSES: usize = 16;

/// Asks a node which of a user's processes have read or saved a file under a name.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct WhoHasRead {
    uid: u32,
    name: Address,
    /// The version that is there now.
    present: Option<Seen>,
    /// Only the one that has made this file.
    maker_of: Option<Ino>,
}

/// Gets the [answers](FileSystem::who_has_read) of the site's other nodes, as far as they give any.
pub type AskForReaders =
    Box<dyn Fn(WhoHasRead) -> Pin<Box<dyn Future<Output = Vec<Witness>> + Send>> + Send + Sync>;

impl FileSystem {
    /// Says how to learn of the other nodes' processes.
    pub fn ask_for_readers_by(&self, ask: AskForReaders) {
        self.0.ask_for_readers.get_or_init(|| ask);
    }

    /// Those of this node. It blocks.
    pub fn who_has_read(&self, WhoHasRead { uid, name, present, maker_of }: WhoHasRead) -> Vec<Witness> {
        let is_meant = |it: &Editor| it.uid() == uid && maker_of.is_none_or(|file| self.is_maker(*it, file));
        self.readers(name).filter(is_meant).filter_map(|it| self.witness(it, name, present, true)).collect()
    }

    /// Has the site hold on to the file that `editor` is about to remove or empty, for those whom it may be working for.
    /// Returns the remover that the call itself is to name.
    pub(crate) async fn announce_removal(
        &self,
        editor: Option<Editor>,
        at: &At,
        name: Address,
    ) -> Option<Remover> {
        let (editor, file) = editor.zip(self.item_at(at))?;
        let present = Some(file.seen);
        self.review_rereading(editor, name).await;
        let own = self.witness(editor, name, present, false).map(|it| it.by);
        // Lock files and a database's companions are removed unread as a matter of course, and get no copy for that.
        if is_lock_name(&at.name) || Companion::of(&at.name).is_some() || file.body.is_directory() {
            return own.filter(|own| own.read == file.seen);
        }
        let ancestors = self.ancestors(editor, name);
        for ancestor in &ancestors {
            self.review_rereading(*ancestor, name).await;
        }
        let mut others =
            Vec::from_iter(ancestors.iter().filter_map(|it| self.witness(*it, name, None, false)));
        // A process that knows the file, or works for one that does, is not working for a stranger.
        if others.is_empty() && self.0.editors.lock().basis(Some(editor), name).is_none() {
            let question = WhoHasRead { uid: editor.uid(), name, present, maker_of: None };
            let is_foreign = self.0.site.view().tree().may_hold_foreign_work(&file);
            others = self.who_has_read(question);
            if let Some(ask) = self.0.ask_for_readers.get().filter(|_| is_foreign) {
                others.extend(ask(question).await);
            }
        }
        others.retain(|it| it.by.read != file.seen);
        others.truncate(MOST_WITNESSES);
        if !others.is_empty() {
            // If the site refuses this, it refuses the call too.
            drop(self.0.site.execute(Command::HoldUnseen(at.clone(), others)).await);
        }
        own
    }

    /// The editor for whom `mover` renames `file`: itself, unless it does not know the new name, and the file's maker does.
    pub(crate) fn renaming_editor(&self, mover: Editor, file: Ino, to: Address) -> Editor {
        if self.0.editors.lock().basis(Some(mover), to).is_some() {
            return mover;
        }
        let strangers = self.readers(to).filter(|it| it.uid() == mover.uid());
        self.ancestors(mover, to)
            .into_iter()
            .chain(strangers)
            .find(|it| self.is_maker(*it, file))
            .unwrap_or(mover)
    }

    fn is_maker(&self, editor: Editor, file: Ino) -> bool {
        self.0.editors.lock().is_maker(editor.process(), file)
    }

    /// What the maker of the file at `from` has read at `to`, if it is on another node and that may matter.
    pub(crate) async fn basis_of_distant_maker(
        &self,
        uid: u32,
        [from, to]: [&At; 2],
        name: Address,
    ) -> Option<Basis> {
        let (file, target, rows) = (self.item_at(from)?, self.item_at(to), self.0.site.view());
        let may_matter = self.has_neighbours()
            && !file.body.is_directory()
            && !self.0.editors.lock().was_filled_here(file.ino)
            && !rows.tree().may_hold_foreign_work(&file)
            && target
                .as_ref()
                .map_or_else(|| rows.tree().has_removals(), |it| rows.tree().may_hold_foreign_work(it));
        let ask = self.0.ask_for_readers.get().filter(|_| may_matter)?;
        let question = WhoHasRead { uid, name, present: None, maker_of: Some(file.ino) };
        // That process will not hear of this save, so what it knows may be older than its last.
        ask(question).await.first().map(|maker| guess(maker.by.read))
    }

    /// The ancestors of `mover` that have missed nothing under `name`, where `present` is. What it puts there does not come to them unasked.
    pub(crate) fn replacers(&self, mover: Editor, name: Address, present: Option<Seen>) -> Vec<Editor> {
        let (rows, mut ancestors) = (self.0.site.view(), self.ancestors(mover, name));
        let is_current = |it: Basis| {
            present.is_none_or(|seen| seen == it.seen) && rows.tree().removals_after(it.seen).is_empty()
        };
        ancestors.retain(|it| self.0.editors.lock().basis(Some(*it), name).is_some_and(is_current));
        ancestors
    }

    fn witness(
        &self,
        editor: Editor,
        name: Address,
        present: Option<Seen>,
        is_bystander: bool,
    ) -> Option<Witness> {
        let by = self.0.editors.lock().remover(editor, self.0.site.node(), name, present)?;
        Some(Witness { uid: editor.uid(), by, is_bystander })
    }

    /// The processes of this node that have read or saved a file under `name`.
    fn readers(&self, name: Address) -> impl Iterator<Item = Editor> + use<> {
        let readers = self.0.editors.lock().readers(name);
        readers.into_iter().filter_map(|process| Editor::new(Some(process), process.user()?))
    }

    /// Those of them that have started `editor`, nearest first.
    fn ancestors(&self, editor: Editor, name: Address) -> Vec<Editor> {
        let mut readers = self.0.editors.lock().readers(name);
        readers.retain(|process| *process != editor.process());
        let lineage = if readers.is_empty() { Vec::new() } else { lineage(editor.process().pid()) };
        let ancestors = lineage.iter().filter_map(|pid| readers.iter().find(|it| it.pid() == *pid));
        ancestors.filter_map(|process| Editor::new(Some(*process), process.user()?)).collect()
    }
}
