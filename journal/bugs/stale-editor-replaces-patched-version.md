# A stale editor replaced another site's work, once its own site had saved on top of that
Status: fixed

**How it showed.** An independent review of [merged-version-passes-for-own](merged-version-passes-for-own.md) tried five pasts of a file against seven ways of saving. If a colleague had added a line to
another site's version, a stale save by delete and create, or by way of a backup, left no copy. If that version had merged with an equal one from here, nor did any other way, nor a slow save without the line.
**Cause.** The site remembered a patch by inode number, which a file loses when it leaves its name. And it asked only the first of merged files who had saved it.
**Fix.** An object notes the last version from another site that this site has saved on top of, in any manner (`Record::adopted`). An editor whose basis is older has not seen that work.
This replaces the note by inode number. A slow save that had deleted a draft brings back the version before it.
**Test.** `tests/defects/saves/stale-editor-replaces-patched-version.sh` failed before, and passes.
**Cost.** Two editors at one site leave a copy if one of them had loaded the file before another site's version came, also if the other rewrote it. The data format was raised.
