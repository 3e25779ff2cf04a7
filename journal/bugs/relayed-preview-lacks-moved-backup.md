# A preview that a third site makes lacks a backup which is not beside its file
Status: fixed

**How it showed.** In a history written by hand. Both the site that saved and the site that previewed must lose their logs. Otherwise the backup is only out of sight until the log comes.
**Cause.** Only the site that renames a file knows which file its bytes go on as. The log may have the two in separate entries, and no table finds a file by its bytes.
**Tried.** A search by name [mends it](adopted-preview-lacks-its-backup.md) for a backup beside its file. It misses one that has been moved or renamed, or has an unlike name in a large directory.
Reading the save's entry cannot do, since a trace showed the backup in an earlier one. Declining would stop every relayed preview of an edit. A link in the log needs a new operation, and a level.
**Fix.** The link needs no new operation after all. A save whose backup is in the log already names that, by a `Conceal` with no barriers, which changes nothing in any release. So the entry that takes bytes from a file always names the one that has them.
A preview reads the entries by which other sites have saved over or deleted the file, which it finds by their timestamps, and goes on with each backup's own (`tree/src/ahead/backups.rs`). An index of files by their bytes would have cost every catch-up a row for each file.
The search by name stays for grafts, which have no entries, and for slow saves that older releases have logged.
**Cost.** One operation in a slow save with a backup. A file with over 4,096 old versions, some of them another site's, waits for the log.
**Test.** It went [with previews](../previews.md#why-they-went). Commit 46573afe has it.
