# A slow stale editor leaves no copy of a version whose bytes are reclaimed during its pause
Status: tried and failed

**How it showed.** It is what is left of [slow-editor-outlasts-the-retention](slow-editor-outlasts-the-retention.md). An editor deleted a version that it had not seen, and made the file anew
after the fleet had forgotten that. [A disk that fills](slow-editor-on-full-disk-leaves-no-copy.md) during the pause does the same. By reading, so does a restart of the node for an editor that keeps a backup.
**Cause.** Until the name is filled again, the first step is a plain delete, and the retention or a full disk may take its bytes.
**Fix.** The copy is made from the deleted version, or else from the editor's backup. Where there is neither, the bytes would have to outlast the retention after every delete by a process that had once read that name. That was not built.
**Test.** `tests/defects/audited/slow-editor-of-reclaimed-version-leaves-no-copy.sh`, which is expected to fail.
**Cost.** None.
