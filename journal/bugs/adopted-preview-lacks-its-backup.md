# A preview that was adopted lacked the backup which its site had made
Status: fixed

**How it showed.** Seed 1099515030367. A site renamed `c` to `c.bak` and saved a new `c`, in two entries. Only the second was previewed, and the site was then restored. The old version was in the history alone.
In 1099515032844 a preview deleted a file without the backup that it had become, so it was out of sight until the log came.
**Cause.** A preview said nothing of other files that its file's bytes had gone on as, and the log does not link them.
**Fix.** A preview has those files too. The site that renamed one knows it by its inode, wherever it has gone. Other sites look for backups' names beside the file, and [in the log](relayed-preview-lacks-moved-backup.md).
The receiver mostly has those bytes already. Keeping the old version at every adoption was not built: it would bring back versions that were rightly overwritten.
**Test.** It went [with previews](../previews.md#why-they-went). Commit 46573afe has it.
