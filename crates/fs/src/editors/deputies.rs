//! Programs that have another process, such as `rm` or `mv`, take a step of their save.
//!
//! That process has read nothing. So a removal counts for the processes that started it, or failing those for any of its user's on
//! any node, if they have read another version. A file that is renamed into place is the save of the process that made it.

use std::pin::Pin;

use hawser_model::Seen;
use hawser_replica::Command;
use hawser_tree::{At, Basis, Companion, Ino, Item, Remover, Witness};
use serde::{Deserialize, Serialize};

use crate::callers::process::{Process, lineage};
use crate::editors::{Address, Editor};
use crate::locks::lock_files::is_lock_name;
use crate::{Caller, FileSystem};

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
        let mut readers = self.0.editors.lock().readers(name);
        readers.retain(|process| {
            maker_of.is_none_or(|file| self.0.editors.lock().is_maker(*process, file) == Some(true))
        });
        let editors = readers.into_iter().filter(|process| process.user() == Some(uid));
        editors.filter_map(|it| self.witness(Editor::new(Some(it), uid)?, name, present, true)).collect()
    }

    /// Has the site hold on to what `editor` is about to take from a name, for the others who have not seen it.
    /// Returns the remover that the call itself is to name.
    pub(crate) async fn announce_removal(
        &self,
        editor: Option<Editor>,
        at: &At,
        name: Address,
    ) -> Option<Remover> {
        let editor = editor.filter(|_| may_hold_work(at))?;
        let present = self.version_at(at);
        let own = self.witness(editor, name, present, false);
        let mut witnesses = self.other_witnesses(editor, own.is_some(), at, name).await;
        // The call looks for itself, and so also meets a version that comes at the last moment.
        let named =
            own.or(witnesses.first().filter(|it| !it.is_bystander && it.uid == editor.uid()).copied());
        witnesses.retain(|it| Some(*it) != named);
        self.hold_for(witnesses, at, present).await;
        named.map(|it| it.by)
    }

    /// The same, for a file that `editor` is about to save empty without having read it.
    pub(crate) async fn announce_emptying(&self, editor: Editor, ino: Ino) {
        let rows = self.0.site.view();
        let Some(at) = rows.tree().locate(ino).filter(may_hold_work) else { return };
        let (name, present) = (Address::new(&rows.tree(), &at, |_| None), self.version_at(&at));
        let witnesses = self.other_witnesses(editor, false, &at, name).await;
        self.hold_for(witnesses, &at, present).await;
    }

    /// The editor for whom `caller` renames a file: itself, unless it does not know the new name, and the file's maker does.
    pub(crate) fn renaming_editor(
        &self,
        caller: Caller,
        file: &At,
        [from, to]: [Address; 2],
    ) -> Option<Editor> {
        let own = Editor::new(self.0.threads.process_of(caller.thread), caller.uid)?;
        if self.0.editors.lock().basis(Some(own), to, None).is_some() {
            return Some(own);
        }
        let (ancestors, others) = self.other_readers(own, to);
        let stranger =
            others.into_iter().find(|it| it.uid() == own.uid() && self.is_maker_at(*it, file) == Some(true));
        ancestors.into_iter().find(|it| self.has_made(*it, file, from)).or(stranger).or(Some(own))
    }

    /// Whether `editor` has made the file that is now `at` a `name`. Only its first name is remembered across a restart.
    pub(crate) fn has_made(&self, editor: Editor, at: &At, name: Address) -> bool {
        // Samba may have made it for the same program in an earlier connection.
        let known = self.is_maker_at(editor, at).filter(|is_maker| *is_maker || !editor.process().is_samba());
        known.unwrap_or_else(|| self.0.editors.lock().has_made(editor, name))
    }

    fn is_maker_at(&self, editor: Editor, at: &At) -> Option<bool> {
        let file = self.item_at(at)?;
        self.0.editors.lock().is_maker(editor.process(), file.ino)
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
        let question = WhoHasRead { uid, name, present: target.map(|it| it.seen), maker_of: Some(file.ino) };
        // That process will not hear of this save, so what it knows may be older than its last.
        ask(question).await.first().map(|maker| Basis { seen: maker.by.read, may_be_outdated: true })
    }

    /// Those for whom `editor` may be taking the file from a name.
    async fn other_witnesses(
        &self,
        editor: Editor,
        knows_file: bool,
        at: &At,
        name: Address,
    ) -> Vec<Witness> {
        let file = self.item_at(at);
        let present = file.as_ref().map(|file| file.seen);
        let ancestors = self.other_readers(editor, name).0.into_iter();
        let ancestors = Vec::from_iter(ancestors.filter_map(|it| self.witness(it, name, present, false)));
        // A process that knows the file, or works for one that does, is not working for a stranger.
        if knows_file || !ancestors.is_empty() {
            return ancestors;
        }
        let question = WhoHasRead { uid: editor.uid(), name, present, maker_of: None };
        let mut bystanders = self.who_has_read(question);
        let is_foreign =
            |file: Item| !file.body.is_directory() && self.0.site.view().tree().may_hold_foreign_work(&file);
        if let Some(ask) = self.0.ask_for_readers.get().filter(|_| file.is_some_and(is_foreign)) {
            bystanders.extend(ask(question).await);
        }
        bystanders
    }

    /// Those who give up their own file by choice if `mover` puts `source` under `name`, where `present` is: itself and the
    /// processes that started it, if they have missed nothing there, nor where it comes `from`.
    /// Their next save meets no version that came unasked.
    pub(crate) fn replacers(
        &self,
        mover: Editor,
        source: &Item,
        [from, name]: [Address; 2],
        present: Option<Seen>,
    ) -> Vec<Editor> {
        let rows = self.0.site.view();
        let view = rows.tree();
        if source.is_copy || !view.may_hold_foreign_work(source) {
            return Vec::new();
        }
        let mut editors = self.other_readers(mover, name).0;
        editors.push(mover);
        editors.retain(|editor| {
            let Some(basis) = self.0.editors.lock().basis(Some(*editor), name, present) else { return false };
            let read = self.0.editors.lock().basis(Some(*editor), from, Some(source.seen));
            basis.seen.object != source.seen.object
                && read.is_none_or(|read| read.seen == source.seen)
                && present.is_none_or(|present| present == basis.seen)
                && view.removals_after(basis.seen).is_empty()
        });
        editors
    }

    fn witness(
        &self,
        editor: Editor,
        name: Address,
        present: Option<Seen>,
        is_bystander: bool,
    ) -> Option<Witness> {
        let by = self.0.editors.lock().remover(Some(editor), self.0.site.node(), name, present)?;
        Some(Witness { uid: editor.uid(), by, is_bystander })
    }

    async fn hold_for(&self, mut witnesses: Vec<Witness>, at: &At, present: Option<Seen>) {
        witnesses.retain(|it| Some(it.by.read) != present);
        witnesses.truncate(MOST_WITNESSES);
        if !witnesses.is_empty() {
            // If the site refuses this, it refuses the call too.
            drop(self.0.site.execute(Command::HoldUnseen(at.clone(), witnesses)).await);
        }
    }

    /// Those besides `editor` who have read or saved a file under `name`: its ancestors, nearest first, and the rest.
    fn other_readers(&self, editor: Editor, name: Address) -> (Vec<Editor>, Vec<Editor>) {
        let mut readers = self.0.editors.lock().readers(name);
        readers.retain(|process| *process != editor.process());
        let lineage = if readers.is_empty() { Vec::new() } else { lineage(editor.process().pid()) };
        let distance = |process: Process| lineage.iter().position(|pid| *pid == process.pid());
        readers.sort_by_key(|process| distance(*process));
        let editors = readers.into_iter().filter_map(|process| Editor::new(Some(process), process.user()?));
        editors.partition(|it| distance(it.process()).is_some())
    }
}

/// Lock files and a database's companions hold nobody's work, and are removed unread as a matter of course.
fn may_hold_work(at: &At) -> bool {
    !is_lock_name(&at.name) && Companion::of(&at.name).is_none()
}
