# A backup left out a damaged deleted file without a word
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `create` and `verify` exited 0, and a rebuilt site could not restore the file.

**Cause.** Only files that are shown counted as lacking, since a site need not have all its history.

**Fix.** The node says which blobs it holds and cannot read. Any version that it holds and cannot give whole is named and counted.

**Test.** `tests/defects/commands/backup-leaves-out-damaged-history-in-silence.sh`.

**Cost.** None.
