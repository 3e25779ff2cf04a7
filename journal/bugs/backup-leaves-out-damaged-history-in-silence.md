# A backup left out a damaged deleted file without a word
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `create` and `verify` exited 0, and a rebuilt site could not restore the file.

**Cause.** Only files that are shown counted as lacking, since a site need not have all its history.

**Fix.** The node says which blobs it holds and cannot read. Any version that it holds and cannot give whole is named and counted.
What was saved in the last 30 s before a stop is not in the index, and a start drops it if it is damaged. The node remembers such files only until its next start.
Indexing everything at a clean stop was tried, and undone: `pilot/lost-bytes-of-shown-version-block-fleet` then fails, since a site goes on showing a version whose indexed pack has gone.

**Test.** `tests/defects/commands/backup-leaves-out-damaged-history-in-silence.sh`.

**Cost.** None.
