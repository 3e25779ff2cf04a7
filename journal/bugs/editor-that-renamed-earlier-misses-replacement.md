# An editor that had renamed its file replaced what another site moved over it, and left no copy
Status: fixed

**How it showed.** Found by a tester of the clients. An editor renamed its drawing, another site moved a different file over the new name, and the editor saved. That file was only in the history.
A later version of the same file went the same way if the editor saved by deleting the drawing, or by moving it aside.
**Cause.** Every rename was treated as one to a backup, where what the process knows counts only while that very file has the name.
**Fix.** That of [editor-that-renames-its-file-leaves-no-copy](editor-that-renames-its-file-leaves-no-copy.md).
**Test.** `tests/defects/saves/editor-that-renamed-earlier-misses-replacement.sh` and `editor-that-renames-saves-in-other-ways.sh` showed it before, and hold now.
**Cost.** As there. One case is left: [renamed-drawing-passes-for-backup](renamed-drawing-passes-for-backup.md).
**Review.** By a tester, of the fix as it then was: Read, and ran editor-that-renames-saves-in-other-ways, which holds on the new build and fails on start. The expected-to-fail renamed-drawing-passes-for-backup does show.
