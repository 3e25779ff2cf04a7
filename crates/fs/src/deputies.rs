//! Programs that have another process, such as `rm` or `mv`, take a step of their save.
//!
//! That process has read nothing. So a removal counts for every process on this node that has read an earlier version, and a file
//! that is renamed into place is the save of the process that made it.

use hawser_replica::Command;
use hawser_tree::{At, Companion, Remover, Witness};

use crate::editors::{Address, Editor};
use crate::lock_files::is_lock_name;
use crate::process::{Process, lineage};
use crate::{Caller, FileSystem};

/// The most processes for which one removed version is held. Those that started the caller come first.
const MOST_READERS: usize = 16;

impl FileSystem {
    /// Has the site hold on to what `editor` is about to take from a name, for the others who have not seen it.
    /// Returns the remover that the call itself is to name.
    pub(crate) async fn announce_removal(
        &self,
        caller: Caller,
        editor: Option<Editor>,
        at: &At,
        name: Address,
    ) -> Option<Remover> {
        // Those hold nobody's work, and are removed unread as a matter of course.
        if is_lock_name(&at.name) || Companion::of(&at.name).is_some() {
            return None;
        }
        let (node, present) = (self.0.site.node(), self.version_at(at));
        let remover = |editor| self.0.editors.lock().remover(editor, node, name, present);
        let (ancestors, bystanders) = self.other_readers(caller, editor, name);
        let ancestors = ancestors.into_iter().map(|it| (it, false));
        let bystanders = bystanders.into_iter().filter(|it| it.uid() == caller.uid).map(|it| (it, true));
        let reader = |(it, is_bystander): (Editor, bool)| {
            Some(Witness { uid: it.uid(), by: remover(Some(it))?, is_bystander })
        };
        let mut readers = Vec::from_iter(ancestors.chain(bystanders).filter_map(reader));
        // The call looks for itself, and so also meets a version that comes at the last moment.
        let nearest = readers.first().filter(|it| !it.is_bystander && it.uid == caller.uid).map(|it| it.by);
        let named = remover(editor).or(nearest);
        readers.retain(|it| Some(it.by) != named && Some(it.by.read) != present);
        readers.truncate(MOST_READERS);
        if !readers.is_empty() {
            // If the site refuses this, it refuses the call too.
            drop(self.0.site.execute(Command::HoldUnseen(at.clone(), readers)).await);
        }
        named
    }

    /// The editor for whom `caller` renames a file: itself, unless only a process that started it knows both names, and made the file.
    pub(crate) fn renaming_editor(&self, caller: Caller, [from, to]: [Address; 2]) -> Option<Editor> {
        let own = Editor::new(self.0.threads.process_of(caller.thread), caller.uid);
        if self.0.editors.lock().basis(own, to, None).is_some() {
            return own;
        }
        let ancestors = self.other_readers(caller, own, to).0;
        ancestors.into_iter().find(|it| self.0.editors.lock().has_made(*it, from)).or(own)
    }

    /// Those besides `editor` who have read or saved a file under `name`: the caller's ancestors, nearest first, and the rest.
    fn other_readers(
        &self,
        caller: Caller,
        editor: Option<Editor>,
        name: Address,
    ) -> (Vec<Editor>, Vec<Editor>) {
        let mut readers = self.0.editors.lock().readers(name);
        readers.retain(|process| Some(*process) != editor.map(Editor::process));
        let lineage = if readers.is_empty() { Vec::new() } else { lineage(caller.thread) };
        let distance = |process: Process| lineage.iter().position(|pid| *pid == process.pid());
        readers.sort_by_key(|process| distance(*process));
        let editors = readers.into_iter().filter_map(|process| Editor::new(Some(process), process.user()?));
        editors.partition(|it| distance(it.process()).is_some())
    }
}
