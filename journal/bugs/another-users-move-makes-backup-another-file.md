# Another user's move made a fresh backup another file
Status: fixed

**How it showed.** Seeds 51162 and 1051368 of the simulator broke `SameFile`. One user gave a file its backup's name, and within 2 s another moved it on. Other sites got a delete and a new file, so their edits would not have followed it.
**Cause.** A draft is sealed before another user renames a file in it, so that the history credits the right one. Sealing takes a rename to a backup's name for half of a save.
**Fix.** It is not sealed early for a move of that very backup.
**Test.** `another-user-moves-a-fresh-backup-on.ron` and `another-user-exchanges-a-fresh-backup.ron` in `tools/sim/tests/histories`.
**Cost.** Such a move shares an entry with the first user's work.
