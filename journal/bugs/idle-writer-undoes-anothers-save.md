# A program that had written to a file and sat idle kept another's whole save from other sites, and a restart undid it
Status: fixed

**How it showed.** In the audit. One program had a file open and had overwritten a byte. Another emptied it, wrote a new version and ended. `hawser wait` succeeded at another site, which still had the old version,
and after a restart the save was a conflict copy. From another node it was only withheld. But an append from there made the half-done rewrite keep the name after a crash.
**Cause.** Every handle that had written went on holding the file, also when none of its bytes was left. The latest save alone said whether to wait for a held file, and what a crash does to it.
**Fix.** When a handle that has emptied the file is released, those that wrote before it stop holding it (`note_finished`, `fs/src/progress.rs`), and a save that empties the file ends other nodes' holds.
A rewrite that has another program's finished append or patch in it is waited for (`Writing::includes_save`). It stays unfinished for as long as the node that said so holds it (`Hold::rewriters`).
**Test.** `tests/defects/saves/idle-writer-undoes-anothers-save.sh` and `idle-writer-meets-other-saves.sh` failed before, and pass.
**Cost.** An append to an unfinished rewrite is in one file with that half. So `hawser wait` waits until the rewrite is closed, and after a crash the append is in the conflict copy. The data format and the version of records were raised.
**Review.** By a tester, of the fix as it then was: Ran 12 stories on one and two nodes, with crashes. One regression in plain use: `echo >/dev/stderr` under `job >file 2>&1` publishes the fragment, and a crash gives it the name (reopened-output-publishes-half-a-file). The others lost no closed bytes.
