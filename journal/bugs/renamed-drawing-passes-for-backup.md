# An editor that renames a drawing and makes another under the old name can replace a file unseen
Status: open

**How it showed.** It is what was left of [editor-that-renamed-earlier-misses-replacement](editor-that-renamed-earlier-misses-replacement.md), and was found by whoever fixed that. One process renames
a drawing and makes another under the old name. Another site moves a different file over the renamed one, and the process saves over that without having read it. The file is then only in the history.
**Cause.** The first two steps are those of a save that keeps a backup. Editors at two sites replace each other's backups unread, and that must leave no copy.
**Not tried.** The last step could tell them apart: a backup's name gets a file that is moved aside, and a drawing's gets one that has just been written.
**Test.** `tests/defects/saves/renamed-drawing-passes-for-backup.sh`, which is expected to fail.
