# A bundle left out the latest saves without a word
Status: fixed

**How it showed.** Files that were copied in just before `bundle export` were not on the disk, nor was the last save of a file that was still open. Found by a tester of the operator's tools.
**Cause.** The export read the log without waiting for drafts to be sealed.
**Fix.** It waits for them, and names the files that are still open for writing, or whose sealing meets a bug. It exits with 0 then, since a site may always have some file open.
**Test.** `tests/defects/fleet/bundle-leaves-out-latest-saves.sh` and `bundle-is-silent-on-open-file.sh` beside it failed before and pass now.
**Cost.** An export begins a few seconds later at a busy site.
**Review.** By a tester, of the fix as it then was: Exported with open, synced, renamed and reopened files and live databases. Every save was carried or its file was named.
