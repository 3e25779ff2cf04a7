# A restored site drops the last bytes of a log that was rotated
Status: fixed

**Found by** a tester, who read the fix to [unrelated-loss-repeats-caught-saves](unrelated-loss-repeats-caught-saves.md). That fix brought it in.
**How it showed.** A backup caught an open log. The log grew and was closed, and some seconds later it was renamed to `log.1`, with a new file under its name. The disk was lost before the bytes
had reached the office. The restored site gave `log.1` up as missing and dropped the caught draft, so no site had any of it. Before that fix it stayed as a conflict copy.
The same happens with `log.bak` and `log~`, and with a rename over another file if the name is then refilled. The backup itself still has the bytes.
**Cause.** The rotation is logged as a save of `log` and a new file, and `tree/src/local/last_bytes.rs` misses it in all three of its tests:

- The missing bytes are those of the closed log, of which the draft has only a beginning.
- The file's own unsent version has been saved over, and so is not missing.
- `entry_that_saved` looks only at the file's first save after the backup, and the missing version was made by the second.

A second way needs history from after the backup to have expired. A caught temporary file that grew and was renamed over its document is then dropped, although that save is missing:
the expiry of any version is taken for the expiry of this one.

**Fix.** Every later save of the file counts, by its entry and by its bytes. A file that has none is kept, even after history has expired, if an older file of its folder has a missing version.
Taking the whole rule out was the other option, and would have brought back the needless copies that fail the checker.
**Left,** by reading: once history has expired, bytes that went on to a file in another folder, or to a new one, are not traced.
**Test.** `tests/defects/recovery/restored-site-drops-draft-of-rotated-log.sh` and `tests/defects/mended/restored-site-drops-temporary-file-once-history-expires.sh`.
