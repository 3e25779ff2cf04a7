//! Programs that have another process, such as `rm` or `mv`, take a step of their save.
//!
//! That process has read nothing. So a removal counts for the processes that started it, or failing those for any of its user's on
//! this node, if they have read another version. A file that is renamed into place is the save of the process that made it.

use hawser_model::Seen;
use hawser_replica::Command;
use hawser_tree::{At, Companion, Ino, Remover, Witness};

use crate::editors::{Address, Editor};
use crate::lock_files::is_lock_name;
use crate::process::{Process, lineage};
use crate::{Caller, FileSystem};

/// The most processes for which one removed version is held.
const MOST_WITNESSES: usize = 16;

impl FileSystem {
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
        let (ancestors, bystanders) = self.other_readers(editor, name);
        let mut witnesses =
            Vec::from_iter(ancestors.iter().filter_map(|it| self.witness(*it, name, present, false)));
        // A process that knows the file, or works for one that does, is not working for a stranger.
        if own.is_none() && witnesses.is_empty() {
            let bystanders = bystanders.into_iter().filter(|it| it.uid() == editor.uid());
            witnesses.extend(bystanders.filter_map(|it| self.witness(it, name, present, true)));
        }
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
        let ancestors = self.other_readers(editor, name).0.into_iter();
        let witnesses = ancestors.filter_map(|it| self.witness(it, name, present, false)).collect();
        self.hold_for(witnesses, &at, present).await;
    }

    /// The editor for whom `caller` renames a file: itself, unless only a process that started it knows both names, and made the file.
    pub(crate) fn renaming_editor(&self, caller: Caller, [from, to]: [Address; 2]) -> Option<Editor> {
        let own = Editor::new(self.0.threads.process_of(caller.thread), caller.uid)?;
        if self.0.editors.lock().basis(Some(own), to, None).is_some() {
            return Some(own);
        }
        let ancestors = self.other_readers(own, to).0;
        ancestors.into_iter().find(|it| self.0.editors.lock().has_made(*it, from)).or(Some(own))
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
