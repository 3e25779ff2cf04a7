# An editor that renames a drawing and makes another under the old name can replace a file unseen
Status: fixed

**How it showed.** It is what was left of [editor-that-renamed-earlier-misses-replacement](editor-that-renamed-earlier-misses-replacement.md), and was found by whoever fixed that. One process renames
a drawing and makes another under the old name. Another site moves a different file over the renamed one, and the process saves over that without having read it. The file is then only in the history.
**Cause.** The first two steps are those of a save that keeps a backup. Editors at two sites replace each other's backups unread, and that must leave no copy.
**Fix.** The last step tells them apart. A backup's name gets a file that is moved there, and a drawing's gets one that the program has written. The node no longer follows which renames have made backups.
**Test.** `tests/defects/saves/renamed-drawing-passes-for-backup.sh`.
