# A stale editor that first patches the header through another open saves with no copy
Status: open

**Found by** trying a variant of [the synced flag](glance-and-synced-flag-pass-for-reading.md).
**How it showed.** An editor marked the header of another site's version dirty, closed the file, and wrote its stale drawing through a second open. Only the history has that version.
**Cause.** Whoever has saved a version is taken to know all of it, and the count of what was read ends with the handle. A fix must carry the doubt into the table of editors.
**Test.** `tests/defects/saves/glance-and-closed-flag-pass-for-reading.sh` is expected to fail.
