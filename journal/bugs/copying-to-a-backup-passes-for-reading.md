# An editor that copies the file to a backup overwrites an unseen version without a trace
Status: fixed

**How it showed.** Found with vim and `backupcopy=yes`, by a tester of [the rule for unread work](../unread-work.md). The other site's version was only in the history.
**Cause.** The editor reads the file to copy it, and any read was proof.
**Fix.** A read is only a guess if the process knew an earlier version, and has opened another file for writing between opening this one and reading it. Its save then leaves a record.
A copy would be wrong for a filter that runs twice in one process, which makes the same calls. To doubt every second reading, as behind Samba, would give each honest reload a record. Neither was built.
**Test.** `tests/defects/saves/copying-to-a-backup-passes-for-reading.sh`.
**Cost.** Such a filter leaves a needless record. A backup outside the tree, or one that is opened after the read, still looks like a reload.
