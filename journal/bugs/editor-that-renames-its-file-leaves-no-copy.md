# A stale editor that renamed its file replaced another site's version, and left no copy
Status: fixed

**How it showed.** Found by a tester of the clients. An editor loaded a drawing, another site's version arrived, and the editor renamed the drawing and saved it. That version was only in the history.
**Cause.** Under the new name, the process was taken to work from the version that it had moved, and not from the one that it had read. That is right only for a backup.
**Fix.** What it has read follows the rename (`Tie` in `fs/src/editors.rs`). The new name counts as a backup's only once the process has [saved](editor-that-renumbers-leaves-no-copy.md) under the old one again, and then the site has made the copy.
**Test.** `tests/defects/saves/editor-that-renames-its-file-leaves-no-copy.sh` and `editor-that-renames-saves-in-other-ways.sh` showed it before, and hold now.
**Cost.** If the node restarts between the two steps of a save, or another process takes the second, the backup passes for a renamed drawing. Replacing it after another site has changed it then leaves a needless copy.
No stored or sent shape has changed.
**Review.** By a tester, of the fix as it then was: Ran 19 kinds of rename by a stale editor, and editors taking turns at a backup. 14 kept the unseen version once and turns left no copy; renumbering, a swap by three renames and one order of exchange still lose it, as before (editor-that-renumbers-leaves-no-copy).
