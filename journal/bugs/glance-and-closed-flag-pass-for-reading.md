# A stale editor that first patched the header through another open saved with no copy or record
Status: fixed

**Found by** trying a variant of [the synced flag](glance-and-synced-flag-pass-for-reading.md).
**How it showed.** An editor marked the header of another site's version dirty, closed the file, and wrote its stale drawing through a second open. Only the history had that version.
**Cause.** Whoever had saved a version was taken to know all of it, and the count of what was read ended with the handle.
**Fix.** A save that keeps unread bytes of another site's work enters the table of editors as a guess, and not as proof. Whatever replaces or removes the file next leaves a record.
**Test.** `tests/defects/saves/glance-and-closed-flag-pass-for-reading.sh` and `patch-passes-for-reading.sh`.
**Cost.** A program that goes on to patch unread bytes through another open leaves a record, as it does through the same open.
