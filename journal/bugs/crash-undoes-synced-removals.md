# A crash undoes a synced delete if its successor was open already, or is durable in part
Status: fixed

**Found by** trying variants of [the synced delete](crash-undoes-confirmed-delete.md).
**How it showed.** A job deleted a file, opened the next under its name, and synced the directory. After a crash the old file was back.
**Cause.** The successor's hold does not know of the sync, so `set_aside_rewrite` gives the name back.
**Fix.** The hold names its predecessor, and whether that has gone for good. If so, it gets no name back, and the successor fares as a new file does.
A sync after the successor was opened counts if it is by the process that opened that, or one that it started. Any other program's would cost a long rewrite its last whole version.
**Cost.** A field in the hold and one in the command, at level 4. The sync of a directory looks through the node's open files.
**Test.** `tests/defects/saves/crash-undoes-synced-removals.sh`.
